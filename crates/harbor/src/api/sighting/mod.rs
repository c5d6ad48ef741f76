//! Lets a program that only ever runs for moments reuse a token. Its [sweeper](super::sweeper) never gets far enough.
//!
//! Before a lone member answers for a token, it stores with the receipt a *sighting*: both its clocks, as of a moment at which
//! the receipt had committed. It does so once in each boot of its machine, whoever wrote the receipt. A restore does so too.
//! If it starts a term after a sighting, by both clocks, it ignores that receipt. A sighting that cannot be stored only lengthens the time.
//!
//! Another boot's clock tells it nothing. So [`FIRST_SIGHTING`] has the first by its own, which stands for all such receipts.
//!
//! Invariants:
//! - A term counts from after the commit, as in [ageing](super::ageing).
//! - Whatever stores a sighting leaves `FIRST_SIGHTING` with the same clock. So all sightings by other clocks are older than
//!   that, wherever the disk has been.

use super::local_node::LocalNode;
use super::own_keys::FIRST_SIGHTING;
use super::receipts::ReceiptList;
use super::stamp::{BothClocks, Stamper};
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::error::Result;
use crate::os::{Clock, Mutex};
use crate::runtime::{Inbox, Outcome, Submission};
use harbor_core::client::{Mode, Want};
use std::sync::Arc;

impl LocalNode {
    /// `None` unless it is a lone member.
    pub(crate) fn sighter(&self) -> Option<Stamper> {
        let is_lone =
            self.runtime.view().is_some_and(|it| it.members.len() == 1 && it.root == self.runtime.id);
        is_lone.then_some(self.stamper)
    }
}

pub(super) fn stored_first(tx: &mut Tx) -> Result<Option<BothClocks>> {
    unless_spoiled(tx.read_record(FIRST_SIGHTING, Mode::Read))
}

/// The first by this clock since another's, which may be now. Every transaction that stores a sighting must call it.
pub(crate) fn first_sighting(tx: &mut Tx, stamper: Stamper) -> Result<BothClocks> {
    if let Some(first) = stored_first(tx)?.filter(|&(at, _)| stamper.has_taken(at)) {
        return Ok(first);
    }
    let first = stamper.both_clocks();
    let bytes = postcard::to_stdvec(&first).expect("numbers can be serialized");
    tx.write(FIRST_SIGHTING, Some((Envelope::default(), &bytes))).map(|()| first)
}

/// For a transaction with this token.
pub(super) fn with_sighting(node: &LocalNode, first: Submission, digest: [u8; 32]) -> Submission {
    let Some(stamper) = node.sighter() else { return first };
    let (list, runtime) = (ReceiptList::of(&digest), &node.runtime);
    let want = |key, mode| Want { object: runtime.hasher.id(key), mode };
    let wants = [want(list.key(), Mode::Write), want(FIRST_SIGHTING, Mode::Read)];
    Sighter { stamper, digest, wants, inbox: runtime.inbox.clone(), clock: runtime.clock }.follow(first)
}

/// Sights the receipt of one token.
struct Sighter {
    stamper: Stamper,
    digest: [u8; 32],
    wants: [Want; 2],
    inbox: Arc<Inbox>,
    clock: Clock,
}

impl Sighter {
    fn follow(self, first: Submission) -> Submission {
        let Sighter { stamper, digest, .. } = self;
        let (list, again) = (ReceiptList::of(&digest), first.repeat());
        let (body, done, unsighted) = (first.body, first.done, Arc::new(Mutex::new(None)));
        let found = unsighted.clone();
        let look = move |tx: &mut Tx| {
            let value = body(tx)?;
            // Under the lock, since a run that was given up may outlast the next. It can read nothing.
            let mut found = found.lock();
            *found = list.unsighted(tx, digest, stamper)?;
            Ok(value)
        };
        let sight = move |outcome: Outcome, trace| {
            let Some(stamp) = unsighted.lock().take().filter(|_| outcome.is_ok()) else {
                return done(outcome, trace);
            };
            let now = stamper.both_clocks();
            let store = move |tx: &mut Tx| {
                let first = first_sighting(tx, stamper)?;
                let sighting = list.sight(tx, digest, stamp, |old| match old {
                    Some(own) if stamper.has_taken(own.0) => own,
                    Some(_) => first,
                    None => now,
                })?;
                Ok(Box::new(sighting.is_some_and(|sighting| stamper.has_outlived(sighting))) as _)
            };
            let (inbox, wants, since) = (self.inbox.clone(), self.wants, self.clock.now());
            let answer = move |has_outlived: Outcome, _| {
                if !has_outlived.is_ok_and(|it| it.downcast_ref() == Some(&true)) {
                    return done(outcome, trace);
                }
                // That was the result of a use which has had its time.
                self.inbox.clone().submit_sequel(self.follow(Submission { done, ..again }));
            };
            inbox.submit_sequel(Submission {
                declared: wants.into_iter().collect(),
                ignores_memory_limit: true,
                done: Box::new(answer),
                ..Submission::bare(since, Arc::new(store))
            });
        };
        Submission { body: Arc::new(look), done: Box::new(sight), ..first }
    }
}

#[cfg(test)]
mod tests;
