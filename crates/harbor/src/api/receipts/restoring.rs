//! How a restore writes receipts.
//!
//! Invariant: however a restore ends, a token of the backup gives its result only if all of the backup's keys were
//! written. So each receipt is written twice: first [withheld](withhold), which keeps its token from being applied again, and as
//! it is after all else.

use super::{Receipt, ReceiptList, encode, is_of_one_token};
use crate::api::stamp::{Stamp, Stamper};
use crate::body::Tx;
use crate::encoding::age::Age;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::error::Result;
use harbor_core::client::Mode;
use ring::digest::{SHA256, digest};

/// Only forged lists hold more receipts, and those might not fit in one object.
const MOST_MERGED: usize = 1024;
/// Stands for a result that is not known. Neither a typed value nor a reply of Redis can be read from it.
const UNREADABLE: [u8; 1] = [u8::MAX];
/// Begins what stands for a result that a restore has yet to write. No typed value or receipt of Redis begins so.
pub const WITHHELD: &[u8] = &[u8::MAX; 2];

/// What one attempt knows beyond the stamps.
#[derive(Clone, Copy)]
pub(crate) struct Restoring {
    /// For a token of whose two uses the order is not known.
    pub stamp: Stamp,
    /// Whether the cluster has gone on from the backup's state, so that none of its receipts is the earlier one.
    pub is_of_this_cluster: bool,
    /// That of a lone member, which [sights](crate::api::sighting) each receipt as it gets its result.
    pub sighter: Option<Stamper>,
}

/// One use of a token.
struct Use {
    kind: Kind,
    result: Vec<u8>,
    stamp: Stamp,
}

impl Use {
    fn of((Receipt { kind, result, .. }, stamp): &(Receipt, Stamp)) -> Use {
        Use { kind: *kind, result: result.clone(), stamp: *stamp }
    }

    fn listed(self, digest: [u8; 32]) -> (Receipt, Stamp) {
        (Receipt::new(digest, self.kind, self.result), self.stamp)
    }

    /// The one under the key of one token. A receipt that expires is from an older format.
    fn stored(envelope: Envelope, value: &[u8]) -> Option<Use> {
        let (result, stamp) = match envelope.unix_expiry() {
            Some(expires) => (value, Stamp::unstamped(expires)),
            None => value.split_last_chunk().map(|(result, stamp)| (result, Stamp::from_bytes(*stamp)))?,
        };
        Some(Use { kind: envelope.kind, result: result.into(), stamp })
    }

    fn into_stored(self) -> (Envelope, Vec<u8>) {
        (Envelope::of(self.kind), [&self.result[..], &self.stamp.to_bytes()].concat())
    }

    fn is_withheld(&self) -> bool {
        self.kind == Kind::Typed && self.result.starts_with(WITHHELD)
    }

    /// It keeps a digest, by which two results can still be compared.
    fn withheld(&self) -> Use {
        let result = match self.is_withheld() {
            true => self.result.clone(),
            false => [WITHHELD, &[self.kind as u8], &digest(&SHA256, &self.result).as_ref()[..16]].concat(),
        };
        Use { kind: Kind::Typed, result, stamp: self.stamp }
    }
}

/// The same tokens with none of their results, for a key that [holds receipts](super::holds_receipts). `None` if they are forged.
pub(crate) fn withhold(key: Key, envelope: Envelope, value: &[u8]) -> Option<(Envelope, Vec<u8>)> {
    if let Some(list) = ReceiptList::at(key) {
        let withheld = |stamped: &(Receipt, Stamp)| Use::of(stamped).withheld().listed(stamped.0.digest);
        let receipts = list.decode(value).ok().filter(|receipts| receipts.len() <= MOST_MERGED)?;
        return Some((envelope, encode(&Vec::from_iter(receipts.iter().map(withheld)))));
    }
    let withheld = Use::stored(envelope, value)?.withheld();
    Some(match envelope.unix_expiry() {
        Some(_) => (Envelope { kind: withheld.kind, ..envelope }, withheld.result),
        None => withheld.into_stored(),
    })
}

/// What stays of two uses of one token.
enum Verdict {
    Kept,
    Saved,
    Neither(Use),
}

impl Restoring {
    /// Writes an entry of a backup. A list of receipts is added to the one that is stored, whose tokens the backup may lack.
    pub fn write(self, tx: &mut Tx, key: Key, envelope: Envelope, value: &[u8]) -> Result<()> {
        if let Some(list) = ReceiptList::at(key)
            && let Some((_, stored)) = tx.read(key, Mode::Write)?
            && let (Ok(mut receipts), Ok(saved)) = (list.decode(&stored), list.decode(value))
            && receipts.len() + saved.len() <= MOST_MERGED
        {
            for saved in saved {
                let Some(kept) = receipts.iter_mut().find(|(kept, _)| kept.digest == saved.0.digest) else {
                    receipts.push(saved);
                    continue;
                };
                let sighter = self.sighter.filter(|_| !Use::of(&saved).is_withheld());
                match self.judge(Use::of(kept), Use::of(&saved)) {
                    Verdict::Kept => {}
                    Verdict::Saved => *kept = saved,
                    Verdict::Neither(other) => *kept = other.listed(saved.0.digest),
                }
                (kept.0.expires, kept.0.sighting) = (Age::NEW, sighter.map(Stamper::both_clocks));
            }
            return list.write_or_spill(tx, &mut receipts);
        }
        if is_of_one_token(key)
            && let Some((kept_envelope, kept)) = tx.read(key, Mode::Write)?
            && let (Some(kept), Some(saved)) =
                (Use::stored(kept_envelope, &kept), Use::stored(envelope, value))
        {
            match self.judge(kept, saved) {
                Verdict::Kept => return Ok(()),
                Verdict::Saved => {}
                Verdict::Neither(other) => {
                    let (envelope, value) = other.into_stored();
                    return tx.write(key, Some((envelope, &value)));
                }
            }
        }
        tx.write(key, Some((envelope, value)))
    }

    /// The later stays. If nothing tells which that is, the token keeps a result only if both have the same.
    fn judge(self, kept: Use, saved: Use) -> Verdict {
        let have_one_result = || kept.withheld().result == saved.withheld().result;
        match kept.stamp.is_before(saved.stamp) {
            Some(true) => Verdict::Saved,
            Some(false) if kept.stamp == saved.stamp && kept.is_withheld() => Verdict::Saved,
            Some(false) => Verdict::Kept,
            None if self.is_of_this_cluster && !kept.is_withheld() => Verdict::Kept,
            None if have_one_result() => Verdict::Neither(Use { stamp: self.stamp, ..saved }),
            None => {
                // Without a result it still says that the token has committed, which a withheld one must not.
                let unreadable = Use { kind: Kind::Typed, result: UNREADABLE.into(), stamp: self.stamp };
                Verdict::Neither(if saved.is_withheld() { unreadable.withheld() } else { unreadable })
            }
        }
    }
}
