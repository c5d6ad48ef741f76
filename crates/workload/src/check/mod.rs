//! Decides whether a history is strictly serializable, from what clients read and wrote and when.
//!
//! That is NP-complete in general. It is easy here, because no write is blind and every value names its
//! writer: each transaction's predecessors can be read off its record. So we build the serial order
//! itself, and replay it on a model of the store ([`replay`]). Transactions that got no answer are
//! settled first ([`doubt`]).
//!
//! The census is a set of ordinary read-only transactions that begin after the last answer. A write that
//! was lost, or half applied, and that nobody happened to read, shows as a stale read by one of them.

mod doubt;
mod explain;
mod replay;

use crate::{Log, Micros, Outcome, Record, Workload};
use replay::{Entry, Replay};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, binary_heap::PeekMut};

/// What a sound history came to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    /// All that took effect, the warm-up and the census included.
    pub transactions: u64,
    /// Writers that ran and got no definite answer.
    pub in_doubt: u64,
    /// Those of them that turned out to have committed.
    pub in_doubt_applied: u64,
    /// Writes after the warm-up, on another node than the object's previous write.
    pub moves: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{anomaly}: {explanation}")]
pub struct Violation {
    pub anomaly: Anomaly,
    pub explanation: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Anomaly {
    #[error("lost write")]
    LostWrite,
    #[error("stale read")]
    StaleRead,
    #[error("read from the future")]
    FutureRead,
    #[error("cycle")]
    Cycle,
    #[error("a refused transaction was applied")]
    RefusedApplied,
    /// Such as the write of a run that was given up, which doubles its transaction.
    #[error("a value that no transaction committed")]
    Phantom,
    #[error("lost object")]
    LostObject,
    #[error("damaged value")]
    Damaged,
    #[error("a commit without a run")]
    NeverRan,
    /// No wrong answer was seen, but the objects could not all be read at the end.
    #[error("incomplete census")]
    IncompleteCensus,
}

/// Checks the logs of all nodes, given in the order of their numbers.
pub fn check(workload: &Workload, logs: &[impl Log]) -> Result<Verified, Violation> {
    check_with_calls(workload, logs, std::iter::empty())
}

/// The same for a history with calls of procedures. A caller that got no answer does not know what its call read, so
/// `runs` has a record from wherever one was run.
pub fn check_with_calls(
    workload: &Workload,
    logs: &[impl Log],
    runs: impl Iterator<Item = Record>,
) -> Result<Verified, Violation> {
    let doubts = doubt::settle(logs, runs);
    let mut replay = Replay::new(workload.objects);
    let explain = |stuck| explain::explain(stuck, workload, logs);
    for (node, begun, mut record) in in_order_of_submission(logs) {
        let outcome = record.outcome;
        let deadline = match outcome {
            Outcome::Committed => Some(record.answered + logs[node].clock_error()),
            Outcome::Open | Outcome::Unknown if doubts.take_applied_run(&mut record) => None,
            Outcome::Open | Outcome::Unknown | Outcome::Refused => continue,
        };
        replay.place_all_due_before(begun).map_err(explain)?;
        replay.begin(Entry { node, record }, deadline).map_err(explain)?;
    }
    let (transactions, moves) = replay.finish().map_err(explain)?;
    Ok(Verified { transactions, moves, in_doubt: doubts.count(), in_doubt_applied: doubts.applied() })
}

/// Every record with its node, and the earliest true time at which it may have been submitted.
fn in_order_of_submission(logs: &[impl Log]) -> impl Iterator<Item = (usize, Micros, Record)> {
    let begun = |node: usize, record: &Record| record.submitted - logs[node].clock_error();
    let mut rest: Vec<_> = logs.iter().map(|log| log.records().peekable()).collect();
    let heads = rest.iter_mut().enumerate();
    let heads = heads.filter_map(|(node, records)| Some(Reverse((begun(node, records.peek()?), node))));
    let mut heads: BinaryHeap<_> = heads.collect();
    std::iter::from_fn(move || {
        let mut head = heads.peek_mut()?;
        let Reverse((time, node)) = *head;
        let record = rest[node].next()?;
        match rest[node].peek() {
            Some(next) => {
                assert!(next.submitted >= record.submitted, "node {node}'s log is out of order");
                *head = Reverse((begun(node, next), node));
            }
            None => drop(PeekMut::pop(head)),
        }
        Some((node, time, record))
    })
}
