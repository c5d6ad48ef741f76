//! Runs with a memory limit.
//!
//! The limit is more than the workload can ever hold, and less than one further object, the *ballast*. So
//! whether it has been reached is known without asking Harbor: exactly while the ballast is there.

use super::dice::Dice;
use crate::clients::Job;
use crate::{Ended, Outcome, Ticket, World};
use fastrand::Rng;
use harbor_core::{NodeId, Time};
use harbor_workload::Workload;
use std::cell::Cell;

/// A run whose workload may hold more gets no limit: so large a ballast would only slow it down.
const LARGEST_LIMIT: usize = 128 << 10;

pub(super) struct Memory {
    pub limit: usize,
    /// When the ballast was first submitted, and from when every node must know that it is gone for good.
    loaded_at: Time,
    pub relieved_at: Time,
    /// The answer to the last job on the ballast, and how large it found the ballast.
    answer: Cell<Option<(Outcome, usize)>>,
    last: Option<Ticket>,
}

impl Memory {
    pub fn draw(workload: &Workload, nodes: usize, rng: &mut Rng) -> Option<Memory> {
        // An object and its shadow; and what hubs log of members' records.
        let limit = workload.objects as usize * (workload.value_bytes[1] + 32) + 64 * nodes + (8 << 10);
        let memory = Memory {
            limit,
            loaded_at: Time::NEVER,
            relieved_at: Time::NEVER,
            answer: Cell::new(None),
            last: None,
        };
        (rng.one_in(4) && limit <= LARGEST_LIMIT).then_some(memory)
    }

    /// Submits a job that gives the ballast this size.
    pub fn resize(&mut self, world: &mut World<Job>, node: NodeId, bytes: usize) {
        if bytes > 0 {
            self.loaded_at = self.loaded_at.min(world.now());
        }
        self.answer.set(None);
        self.last = Some(world.submit(node, Job::Ballast { bytes, found: 0 }));
    }

    pub fn note(&self, ended: &Ended<Job>) {
        if let Job::Ballast { found, .. } = ended.body
            && self.last == Some(ended.ticket)
        {
            self.answer.set(Some((ended.outcome, found)));
        }
    }

    pub fn answer(&self) -> Option<(Outcome, usize)> {
        self.answer.get()
    }

    /// Whether the limit can have been reached while this transaction was open.
    pub fn may_have_stopped(&self, ended: &Ended<Job>) -> bool {
        self.loaded_at <= ended.ended_at && ended.submitted_at < self.relieved_at
    }
}
