//! Lets a program that only ever runs for moments reuse a token. Its [sweeper](super::sweeper) never gets far enough.
//!
//! Before a lone member answers for a token, it stores with the receipt a *sighting*: both its clocks, as of a moment at which
//! the receipt had committed. It does so once in each boot of its machine, whoever wrote the receipt. A restore does so too.
//! If it starts a term after a sighting, by both clocks, it ignores that receipt. A sighting that cannot be stored only lengthens the time.
//!
//! Invariant: a term counts from after the commit, as in [ageing](super::ageing).

use super::local_node::LocalNode;
use super::receipts::ReceiptList;
use super::stamp::Stamper;
use crate::body::Tx;
use crate::os::Mutex;
use crate::runtime::{Outcome, Submission};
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

/// For a transaction with this token.
pub(super) fn with_sighting(node: &LocalNode, first: Submission, digest: [u8; 32]) -> Submission {
    let (Some(stamper), runtime) = (node.sighter(), &node.runtime) else { return first };
    let (list, inbox) = (ReceiptList::of(&digest), runtime.inbox.clone());
    let receipt = Want { object: runtime.hasher.id(list.key()), mode: Mode::Write };
    let (body, done, clock, unsighted) = (first.body, first.done, runtime.clock, Arc::new(Mutex::new(None)));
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
        let sighting = stamper.both_clocks();
        let store = move |tx: &mut Tx| Ok(Box::new(list.sight(tx, digest, stamp, sighting)?) as _);
        inbox.submit_sequel(Submission {
            declared: [receipt].into_iter().collect(),
            ignores_memory_limit: true,
            done: Box::new(move |_, _| done(outcome, trace)),
            ..Submission::bare(clock.now(), Arc::new(store))
        });
    };
    Submission { body: Arc::new(look), done: Box::new(sight), ..first }
}
