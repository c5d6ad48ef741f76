//! Checks the promises that are about one transaction's answer.

use super::chaos::{Chaos, Kind};
use super::memory::Memory;
use crate::clients::Job;
use crate::{Body, Ended, Outcome};
use harbor_core::client::{Failure, MAX_RETRIES};
use harbor_core::settings::Scheduler;
use harbor_core::{NodeId, Settings, Time};

pub(super) struct Judge<'a> {
    pub settings: &'a Settings,
    pub chaos: &'a Chaos,
    pub memory: Option<&'a Memory>,
    pub calm_since: Time,
}

impl Judge<'_> {
    /// Whether the node had no excuse to refuse what it was asked then.
    pub fn is_spared(&self, node: NodeId, asked_at: Time, answered_at: Time) -> bool {
        (asked_at >= self.calm_since && self.chaos.is_member(node))
            || self.chaos.stayed_with_majority(node, asked_at..answered_at)
    }

    pub fn examine(&self, ended: &Ended<Job>) {
        let (overruns, writes) = match &ended.body {
            Job::Work(work) => {
                (work.transaction.work > self.settings.timing.body_limit, work.record.writes > 0)
            }
            // A `WATCH` turn may wait too long for its client. Any other overrun is an error that a client
            // gets.
            Job::Real(..) => (true, true),
            Job::Story(_) => (false, true),
            _ => return,
        };
        let Ended { ticket, node, outcome, runs, waits, .. } = *ended;
        let is_calm = ended.submitted_at >= self.calm_since;
        let is_spared = self.is_spared(node, ended.submitted_at, ended.ended_at);
        let allowed = match outcome {
            Outcome::Committed => true,
            Outcome::Failed(Failure::DeadlineMissed) => {
                let has_jumped = !is_calm
                    && !self.chaos.has_spared(node)
                    && self.chaos.struck.contains_key(&Kind::ClockJump);
                let is_over = |span| ended.ended_at - ended.submitted_at >= span || has_jumped;
                let heeds_cancel = waits > 0 || matches!(ended.body, Job::Real(..));
                ended.body.within().is_some_and(is_over) || ended.is_cancelled && heeds_cancel
            }
            Outcome::Failed(Failure::TimeLimit) => overruns || !(is_calm || self.chaos.has_spared(node)),
            Outcome::Failed(Failure::Unknown | Failure::Unavailable) | Outcome::Lost => !is_spared,
            Outcome::Failed(Failure::OutOfMemory) => {
                writes && self.memory.is_some_and(|memory| memory.may_have_stopped(ended))
            }
            Outcome::Failed(Failure::TooLarge) => false,
        };
        assert!(allowed, "{outcome:?} with no excuse, for {ticket:?} on node {node}");
        // The rivals promise no bound.
        if is_calm && matches!(self.settings.scheduler, Scheduler::Rounds | Scheduler::Fifo) {
            // The bound holds afresh after each wait.
            let runs = if waits == 0 { runs } else { ended.most_runs_in_a_row };
            let retries = runs.saturating_sub(1).max(ended.trace.retries.into());
            assert!(
                retries <= MAX_RETRIES.into(),
                "too many retries: {retries}, for {ticket:?} on node {node}"
            );
        }
    }
}
