//! Receipts: the stored results of transactions that had an idempotency token.
//!
//! The library's lie in a fixed number of hidden objects. Each is a list, which the stamps of its receipts follow, and then any
//! [sightings](super::sighting). One of Redis's is a key of its own, whose value ends with its stamp.
//! Either kind counts for as long as it is stored, which the rule of [ageing](super::ageing) decides.
//!
//! A list that overflows *spills* its largest results. Each goes to a hidden object that is named by its token's digest,
//! and ends with the same stamp. The sweeper frees either only when the token has had its time.

mod restoring;

pub use restoring::WITHHELD;
pub(crate) use restoring::{Restoring, withhold};

use super::stamp::{BothClocks, Stamp, Stamper};
use crate::body::Tx;
use crate::encoding::age::Age;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::{self, Key, REDIS_RECEIPTS};
use crate::error::{Error, Result};
use harbor_core::client::{Failure, Mode};
use ring::digest::SHA256_OUTPUT_LEN;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const LISTS: u32 = 1 << 22;

#[derive(Serialize, Deserialize)]
struct Receipt {
    /// Of the token.
    digest: [u8; 32],
    /// Its [`Age`]. Earlier formats have a Unix time, which counts as no date.
    expires: i64,
    /// [`Kind::Placeholder`] if the result is spilled.
    kind: Kind,
    result: Vec<u8>,
    #[serde(skip)]
    sighting: Option<BothClocks>,
}

impl Receipt {
    fn new(digest: [u8; 32], kind: Kind, result: Vec<u8>) -> Receipt {
        Receipt { digest, expires: Age::NEW, kind, result, sighting: None }
    }

    /// No other hidden key has this length.
    fn spill_key(&self) -> Key<'_> {
        Key { name: &self.digest, hidden: true }
    }

    fn spill(&mut self, tx: &mut Tx, stamp: Stamp) -> Result<()> {
        let kind = std::mem::replace(&mut self.kind, Kind::Placeholder);
        let mut bytes = std::mem::take(&mut self.result);
        bytes.extend(stamp.to_bytes());
        tx.excuse_key();
        // This keeps room for a date.
        tx.write(self.spill_key(), Some((Envelope { expires: Some(Age::NEW), ..Envelope::of(kind) }, &bytes)))
    }

    /// `None` if it was spilled, and has been swept.
    fn result(&self, tx: &mut Tx) -> Result<Option<(Kind, Vec<u8>)>> {
        if self.kind != Kind::Placeholder {
            return Ok(Some((self.kind, self.result.clone())));
        }
        tx.excuse_key();
        let spilled = tx.read(self.spill_key(), Mode::Read)?;
        Ok(spilled.and_then(|(envelope, bytes)| {
            Some((envelope.kind, bytes.split_last_chunk::<{ Stamp::BYTES }>()?.0.to_vec()))
        }))
    }
}

/// Names a list by its number, which is also its hidden key.
#[derive(Clone, Copy)]
pub(super) struct ReceiptList([u8; 4]);

impl ReceiptList {
    pub fn of(digest: &[u8; 32]) -> ReceiptList {
        ReceiptList((u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]]) % LISTS).to_le_bytes())
    }

    /// No other hidden key has this length.
    pub fn at(key: Key) -> Option<ReceiptList> {
        key.name.try_into().ok().filter(|_| key.hidden).map(ReceiptList)
    }

    pub fn key(&self) -> Key<'_> {
        Key { name: &self.0, hidden: true }
    }

    /// Returns the result that is stored for the token. If there is none, runs `body` and stores its.
    pub fn once(
        self,
        tx: &mut Tx,
        digest: [u8; 32],
        stamper: Stamper,
        body: impl FnOnce(&mut Tx) -> Result<(Kind, Vec<u8>)>,
    ) -> Result<(Kind, Vec<u8>)> {
        let mut receipts = self.read(tx)?;
        if let Some((receipt, _)) = receipts.extract_if(.., |(receipt, _)| receipt.digest == digest).next()
            && !receipt.sighting.is_some_and(|sighting| stamper.has_outlived(sighting))
            && let Some(result) = receipt.result(tx)?
        {
            return match result {
                (Kind::Typed, bytes) if bytes.starts_with(WITHHELD) => Err(Error::PartlyRestored),
                result => Ok(result),
            };
        }
        let (kind, result) = body(tx)?;
        receipts.push((Receipt::new(digest, kind, result.clone()), stamper.stamp(tx)));
        self.write_or_spill(tx, &mut receipts).map(|()| (kind, result))
    }

    /// Whether the token has been used.
    pub fn has(self, tx: &mut Tx, digest: [u8; 32]) -> Result<bool> {
        Ok(self.read(tx)?.iter().any(|(receipt, _)| receipt.digest == digest))
    }

    /// The stamp of the token's receipt, unless that has a sighting by this clock.
    pub fn unsighted(self, tx: &mut Tx, digest: [u8; 32], stamper: Stamper) -> Result<Option<Stamp>> {
        let found = self.read(tx)?.into_iter().find(|(receipt, _)| receipt.digest == digest);
        let is_sighted = |receipt: &Receipt| receipt.sighting.is_some_and(|(at, _)| stamper.has_taken(at));
        Ok(found.filter(|(receipt, _)| !is_sighted(receipt)).map(|(_, stamp)| stamp))
    }

    /// For that use of the token, if it is still stored. Returns the sighting that `next` has made of its last.
    pub fn sight(
        self,
        tx: &mut Tx,
        digest: [u8; 32],
        stamp: Stamp,
        next: impl FnOnce(Option<BothClocks>) -> BothClocks,
    ) -> Result<Option<BothClocks>> {
        let mut receipts = self.read(tx)?;
        let found = receipts.iter_mut().find(|it| (it.0.digest, it.1) == (digest, stamp));
        let Some((receipt, _)) = found else { return Ok(None) };
        let sighting = Some(next(receipt.sighting));
        receipt.sighting = sighting;
        self.write_or_spill(tx, &mut receipts).map(|()| sighting)
    }

    fn read(self, tx: &mut Tx) -> Result<Vec<(Receipt, Stamp)>> {
        tx.read(self.key(), Mode::Write)?.map_or(Ok(Vec::new()), |(_, bytes)| self.decode(&bytes))
    }

    /// The `stored` list, in which each receipt that is also in `seen` has its `next` age, or is gone if it has none.
    /// `None` if that changes nothing.
    pub fn aged(self, seen: &[u8], stored: &[u8], next: impl Fn(Age) -> Option<Age>) -> Option<Vec<u8>> {
        let name = |(receipt, stamp): &(Receipt, Stamp)| (receipt.digest, stamp.to_bytes());
        let seen = BTreeSet::from_iter(self.decode(seen).ok()?.iter().map(name));
        let (mut receipts, mut has_changed) = (self.decode(stored).ok()?, false);
        receipts.retain_mut(|stamped| {
            let age = Age::decode(stamped.0.expires).unwrap_or_default();
            let next = if seen.contains(&name(stamped)) { next(age) } else { Some(age) };
            has_changed |= next != Some(age);
            next.map(|next| stamped.0.expires = next.encode()).is_some()
        });
        has_changed.then(|| encode(&receipts))
    }

    /// `None` if it has no date anyway.
    pub fn undated(self, stored: &[u8]) -> Option<Vec<u8>> {
        let (mut receipts, mut has_changed) = (self.decode(stored).ok()?, false);
        for (receipt, _) in &mut receipts {
            has_changed |= receipt.sighting.take().is_some();
            if Age::decode(receipt.expires).is_some() {
                has_changed |= std::mem::replace(&mut receipt.expires, Age::NEW) != Age::NEW;
            }
        }
        has_changed.then(|| encode(&receipts))
    }

    fn write_or_spill(self, tx: &mut Tx, receipts: &mut [(Receipt, Stamp)]) -> Result<()> {
        loop {
            let outcome = self.write(tx, receipts);
            let overflows = matches!(outcome, Err(Error::Failed(Failure::TooLarge)));
            match receipts.iter_mut().max_by_key(|(receipt, _)| receipt.result.len()) {
                Some((largest, stamp)) if overflows && !largest.result.is_empty() => {
                    largest.spill(tx, *stamp)?
                }
                _ => return outcome,
            }
        }
    }

    fn decode(self, bytes: &[u8]) -> Result<Vec<(Receipt, Stamp)>> {
        let (receipts, stamps): (Vec<Receipt>, &[u8]) =
            postcard::take_from_bytes(bytes).map_err(|error| self.key().encoding_error(error))?;
        let sightings = stamps.get(receipts.len() * Stamp::BYTES..).unwrap_or_default();
        let mut sightings = postcard::from_bytes::<Vec<_>>(sightings).unwrap_or_default().into_iter();
        let mut stamps = stamps.as_chunks().0.iter().copied().map(Stamp::from_bytes);
        let stamped = |mut receipt: Receipt| {
            receipt.sighting = sightings.next().flatten();
            let stamp = stamps.next().unwrap_or(Stamp::unstamped(receipt.expires));
            (receipt, stamp)
        };
        Ok(receipts.into_iter().map(stamped).collect())
    }

    fn write(self, tx: &mut Tx, stamped: &[(Receipt, Stamp)]) -> Result<()> {
        let bytes = encode(stamped);
        tx.write(self.key(), Some((Envelope::default(), &bytes[..])).filter(|_| !bytes.is_empty()))
    }
}

/// An empty list has no bytes.
fn encode(stamped: &[(Receipt, Stamp)]) -> Vec<u8> {
    if stamped.is_empty() {
        return Vec::new();
    }
    let receipts = Vec::from_iter(stamped.iter().map(|(receipt, _)| receipt));
    let mut bytes = postcard::to_stdvec(&receipts).expect("any receipt can be serialized");
    bytes.extend(stamped.iter().flat_map(|(_, stamp)| stamp.to_bytes()));
    if receipts.iter().any(|receipt| receipt.sighting.is_some()) {
        let sightings = Vec::from_iter(receipts.iter().map(|receipt| receipt.sighting));
        bytes.extend(postcard::to_stdvec(&sightings).expect("numbers can be serialized"));
    }
    bytes
}

/// Writes any key. A list of an earlier format may outgrow its object as it is dated, and then spills.
pub(crate) fn write_spilling(tx: &mut Tx, key: Key, envelope: Envelope, value: &[u8]) -> Result<()> {
    match (tx.write(key, Some((envelope, value))), ReceiptList::at(key)) {
        (Err(Error::Failed(Failure::TooLarge)), Some(list)) => {
            list.write_or_spill(tx, &mut list.decode(value)?)
        }
        (outcome, _) => outcome,
    }
}

/// A list that cannot be read would fail every token that falls into it.
pub(super) fn is_spoiled_list(key: Key, value: &[u8]) -> bool {
    ReceiptList::at(key).is_some_and(|list| list.decode(value).is_err())
}

pub(super) fn spoiled_list(bucket: &[u8]) -> Option<Key<'_>> {
    keys::entries(bucket)
        .flatten()
        .find_map(|(key, _, place)| is_spoiled_list(key, &bucket[place]).then_some(key))
}

pub(crate) fn holds_receipts(key: Key) -> bool {
    ReceiptList::at(key).is_some() || is_of_one_token(key)
}

/// Whether it is the key of a spilled result, or of a receipt of Redis.
fn is_of_one_token(key: Key) -> bool {
    if key.hidden { key.name.len() == SHA256_OUTPUT_LEN } else { key.name.starts_with(REDIS_RECEIPTS) }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::Harbor;
    use crate::encoding::typed;

    pub fn lists(list: &[u8], token: u8) -> bool {
        ReceiptList([0; 4]).decode(list).unwrap().iter().any(|(receipt, _)| receipt.digest == [token; 32])
    }

    pub fn with(list: Option<Vec<u8>>, token: u8, stamp: Stamp) -> Vec<u8> {
        let mut receipts = list.map_or(Vec::new(), |list| ReceiptList([0; 4]).decode(&list).unwrap());
        receipts.push((Receipt::new([token; 32], Kind::String, Vec::new()), stamp));
        encode(&receipts)
    }

    /// Stores the token as an earlier boot has left it. The function tells whether a node that starts a term later runs it.
    fn of_an_earlier_boot<'a>(harbor: &'a Harbor, token: &str) -> impl Fn() -> bool + use<'a> {
        let term = std::time::Duration::from_millis(1);
        let digest =
            ring::digest::digest(&ring::digest::SHA256, token.as_bytes()).as_ref().try_into().unwrap();
        let (list, earlier) = (ReceiptList::of(&digest), Stamp { clock: 7, millis: 0 });
        let (kind, result) = typed::encode(&1).unwrap();
        let receipt =
            move || Receipt { sighting: Some((earlier, 0)), ..Receipt::new(digest, kind, result.clone()) };
        harbor.atomically(move |tx| list.write(tx, &[(receipt(), earlier)])).unwrap();
        move || {
            std::thread::sleep(term * 5);
            let stamper = harbor.node().stamper.forgetting_after(term);
            harbor.atomically(move |tx| list.once(tx, digest, stamper, |_| Err(Error::abort("ran")))).is_err()
        }
    }

    #[test]
    fn a_token_of_an_earlier_boot_is_forgotten_a_term_after_its_first_repeat() {
        let dir = tempfile::tempdir().unwrap();
        let harbor = Harbor::open(dir.path()).unwrap();
        let runs_after_a_start = of_an_earlier_boot(&harbor, "nightly");
        assert!(!runs_after_a_start());
        assert_eq!(harbor.transaction().token("nightly").run(|_| Ok(2)).unwrap(), 1);
        assert!(runs_after_a_start());
    }

    #[test]
    fn a_restore_keeps_the_tokens_that_share_a_list_with_one_of_the_backup() {
        // The two large results do not fit into one list.
        for size in [1, 600_000] {
            let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let [saved, live] = [0, 1].map(|dir| Harbor::open(dirs[dir].path()).unwrap());
            let once = |harbor: &Harbor, token: u8, result: u8| {
                let stamper = harbor.node().stamper;
                let body = move |_: &mut Tx| Ok((Kind::String, vec![result; size]));
                let stored =
                    harbor.atomically(move |tx| ReceiptList([0; 4]).once(tx, [token; 32], stamper, body));
                stored.unwrap().1[0]
            };
            assert_eq!([once(&saved, 1, 1), once(&live, 2, 2)], [1, 2]);
            let file = dirs[2].path().join("backup");
            saved.admin().save_backup(&file).unwrap();
            for _ in 0..2 {
                live.admin().restore_backup(&file, true).unwrap();
            }
            assert_eq!([once(&live, 1, 0), once(&live, 2, 0)], [1, 2], "a token has run again");
            let count = live.atomically(move |tx| {
                let list = ReceiptList([0; 4]);
                Ok(list.decode(&tx.read(list.key(), Mode::Read)?.unwrap().1)?.len())
            });
            assert_eq!(count.unwrap(), 2);
        }
    }

    #[test]
    fn a_restore_keeps_the_later_use_of_a_token_that_has_a_key_of_its_own() {
        let redis = [REDIS_RECEIPTS, b"nightly"].concat().leak();
        for key in [Key { name: redis, hidden: false }, Key { name: &[7; SHA256_OUTPUT_LEN], hidden: true }] {
            let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (harbor, file) = (Harbor::open(dirs[0].path()).unwrap(), dirs[1].path().join("backup"));
            let store = |stamp: Stamp| {
                let envelope = Envelope::of(Kind::String);
                harbor.atomically(move |tx| tx.write(key, Some((envelope, &stamp.to_bytes())))).unwrap()
            };
            let restored = || {
                harbor.admin().restore_backup(&file, true).unwrap();
                let stamp = move |tx: &mut Tx| Ok(tx.read(key, Mode::Read)?.unwrap().1.last_chunk().copied());
                Stamp::from_bytes(harbor.atomically(stamp).unwrap().unwrap())
            };
            let [first, second, third] = [(); 3].map(|()| {
                std::thread::sleep(std::time::Duration::from_millis(20));
                harbor.node().stamper.now()
            });
            store(second);
            harbor.admin().save_backup(&file).unwrap();
            store(third);
            assert_eq!(restored(), third);
            store(first);
            assert_eq!(restored(), second);
        }
    }

    #[test]
    fn a_restore_gives_no_result_of_a_token_that_may_be_the_earlier_one() {
        // A large result is spilled, as the list has another.
        for size in [1, 600_000] {
            let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (harbor, file) = (Harbor::open(dirs[0].path()).unwrap(), dirs[1].path().join("backup"));
            let list = ReceiptList([0; 4]);
            let store = |stamp: Stamp, result: u8| {
                let receipt = move |token, result| {
                    (Receipt { expires: 0, ..Receipt::new([token; 32], Kind::String, result) }, stamp)
                };
                let both = move || [receipt(1, vec![result; size + 1]), receipt(2, vec![0; size])];
                harbor.atomically(move |tx| list.write_or_spill(tx, &mut both())).unwrap()
            };
            let restored = || {
                harbor.admin().restore_backup(&file, true).unwrap();
                let stamper = harbor.node().stamper;
                let read = move |tx: &mut Tx| {
                    let mut once = |token| list.once(tx, [token; 32], stamper, |_| Err(Error::abort("ran")));
                    let results = [once(1)?, once(2)?].map(|(kind, bytes)| typed::decode(kind, &bytes));
                    let stamps = Vec::from_iter(list.read(tx)?.into_iter().map(|(_, stamp)| stamp));
                    Ok((results.map(|result: Result<String, _>| Some(result.ok()?.as_bytes()[0])), stamps))
                };
                harbor.atomically(read).unwrap()
            };
            let at = |clock: u128, millis: u128| Stamp::from_bytes((clock << 64 | millis).to_le_bytes());
            store(at(7, 2), 2);
            harbor.admin().save_backup(&file).unwrap();
            store(at(8, 1), 4);
            for _ in 0..2 {
                assert_eq!(
                    restored(),
                    ([Some(4), Some(0)], vec![at(8, 1); 2]),
                    "it has gone on from the backup"
                );
            }
            // Another backup may bring earlier uses.
            let another = harbor.admin().restore(1);
            another.begin().and_then(|()| another.finish()).unwrap();
            store(at(7, 3), 3);
            assert_eq!(restored(), ([Some(3), Some(0)], vec![at(7, 3); 2]));
            store(at(7, 1), 1);
            assert_eq!(restored(), ([Some(2), Some(0)], vec![at(7, 2); 2]));
            for other in [at(8, 1), Stamp::unstamped(i64::MAX)] {
                store(other, 1);
                let (results, stamps) = restored();
                assert_eq!((results, stamps.len()), ([None, Some(0)], 2));
                assert!(stamps.iter().all(|stamp| ![at(7, 2), other].contains(stamp)), "it may end too soon");
            }
        }
    }
}
