//! The directory: arrows on one tree, turned for all of a transaction's objects at once.
//!
//! A request climbs to the lowest vertex that covers all its objects. There it is admitted in one step and
//! flows down: `Admit` toward the requester, `Give` or `Lend` toward the holders. Hubs, the leaves, append
//! what comes down to each object's wait queue.
//!
//! Invariant: every vertex keeps its parent's order, and interleaves only work that is wholly its own. So all
//! wait queues agree with one total order, and no transaction ever waits in a cycle or aborts.

mod arrows;
mod fork;
mod gate;
mod precedence;
mod reservations;
mod scheduler;
mod token;
mod tree;
mod vertex;

pub(crate) use gate::{Decision, Gate};
pub(crate) use tree::{Tree, VertexAddress};
pub(crate) use vertex::Vertex;

use crate::types::Time;
use crate::types::messages::{Request, Ticket};
use std::time::Duration;

impl Request {
    pub fn wants_reservations(&self) -> bool {
        self.token_id.is_some() || self.reserved.is_some()
    }

    fn lag(&self) -> Duration {
        Duration::from_micros(self.lag_us.into())
    }

    fn seniority(&self, now: Time) -> Seniority {
        Seniority { born: (now.0 as i64).saturating_sub_unsigned(self.age_us), ticket: self.ticket }
    }

    /// Brings its age up to date, after a wait.
    fn aged(mut self: Box<Self>, seniority: Seniority, now: Time) -> Box<Self> {
        self.age_us = seniority.age(now).as_micros() as u64;
        self
    }
}

/// Orders requests, the oldest transaction's first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seniority {
    /// When it was submitted, roughly, by this node's clock.
    born: i64,
    ticket: Ticket,
}

impl Seniority {
    fn age(self, now: Time) -> Duration {
        Duration::from_micros(now.0.saturating_add_signed(self.born.saturating_neg()))
    }
}
