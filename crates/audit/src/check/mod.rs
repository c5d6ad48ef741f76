//! Holds a history against the promises.

mod collections;
mod effects;
mod feed;
mod messages;
mod order;
mod service;
mod streams;
#[cfg(test)]
mod tests;
mod waiting;

use std::time::Duration;

use crate::history::History;
use effects::Effects;
pub(crate) use service::{longest_wait, most_conflicts};
pub(crate) use waiting::longest_waking;

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    AcknowledgedWritesSurvive,
    StrictlySerializable,
    /// All reads of a key are prefixes of one list, which holds only what was sent to that key.
    OneVersion,
    RefusedIsNotApplied,
    AppliedAtMostOnce,
    TokenGivesFirstResult,
    MoneyIsConserved,
    CutOffNodesRefuse,
    CutOffNodesHoldRequests,
    MajorityHasNoDoubt,
    /// Not for overload, nor on a slow link, nor just after a fault.
    MajorityRefusesNobody,
    DeadlineIsTheCallers,
    AnswersInTime,
    OnlyDocumentedAnswers,
    CommitsOnceFaultsStop,
    RetriesAreBounded,
    NoNodePanics,
    NoWakeUpIsLost,
    ItemIsDeliveredOnce,
    /// A pop takes the first item. It gets nil only if there was none at some moment after its timeout.
    PopSeesTheQueue,
    /// It holds just what some number of each writer's steps leave.
    CollectionIsWhole,
    /// It has each job that was added, once, in the order of time. No reader skips one, or sees another.
    StreamIsWhole,
    /// A group delivers each entry anew once, and just one acknowledgement finds it pending.
    EntryIsPendingUntilAcknowledged,
    /// `KEYS`, `SCAN` and `DBSIZE` show every collection, and none of its parts.
    OnlyKeysAreListed,
    /// Once and whole, in an order that explains what they read; or else it says that there is a gap, after a restore.
    FeedHasEveryCommit,
    /// A subscriber hears each commit's messages once and in order, and no others, until its connection is closed.
    MessagesAreOfCommits,
    /// The audit's own: without a last read of everything, a loss could go unseen.
    CensusIsComplete,
}

impl Promise {
    pub(crate) fn broken(self, evidence: String) -> Violation {
        Violation { promise: self, evidence }
    }
}

/// Every broken promise that `history` shows. A running node must answer within `answer_within`.
pub fn check(history: &History, answer_within: Duration) -> Vec<Violation> {
    let mut found = Vec::new();
    let effects = check_lists(history, &mut found);
    effects.check_census(history, &mut found);
    feed::check(history, &effects, &mut found);
    messages::check(history, &effects, &mut found);
    service::check(history, answer_within, &mut found);
    waiting::check(history, answer_within, &mut found);
    collections::check(history, &mut found);
    streams::check(history, &mut found);
    found
}

fn check_lists<'h>(history: &'h History, found: &mut Vec<Violation>) -> Effects<'h> {
    let known = found.len();
    let effects = Effects::gather(history, found);
    // A cycle among lists that are already known to be wrong would only repeat that.
    if found.len() == known {
        found.extend(order::find_cycle(&effects));
    }
    effects
}
