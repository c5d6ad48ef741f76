//! What waits for room in a round. It is all tried again, oldest first, whenever the rounds have moved on.
//!
//! Invariant: what a member says of its kept objects takes effect in the order in which it said it. So once one of its
//! records waits, its later records and returns wait behind it.

use super::roster::Seat;
use crate::custody::Record;
use crate::table::Set;
use crate::{ObjectId, Round};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Postponed {
    waiting: VecDeque<Step>,
    /// The members of whom something in `waiting` is about kept objects.
    seats: Set<Seat>,
    /// To be tried again now.
    due: VecDeque<Step>,
    /// The open round and the watermark, as of the last try.
    tried_at: (Round, Round),
}

pub(super) enum Step {
    /// It is ready to begin or to end.
    Turn(u64),
    /// Of a run on kept objects.
    Record(Seat, Record),
    Return(Seat, ObjectId),
}

impl Postponed {
    pub fn push(&mut self, step: Step) {
        self.seats.extend(step.seat());
        self.waiting.push_back(step);
    }

    pub fn holds_up(&self, seat: Seat) -> bool {
        !self.seats.is_empty() && self.seats.contains(&seat)
    }

    /// Returns whether anything has become due.
    #[inline]
    pub fn wake(&mut self, open: Round, watermark: Round) -> bool {
        if std::mem::replace(&mut self.tried_at, (open, watermark)) != (open, watermark)
            && !self.waiting.is_empty()
        {
            self.due.append(&mut self.waiting);
            self.seats.clear();
        }
        !self.due.is_empty()
    }

    pub fn next_due(&mut self) -> Option<Step> {
        self.due.pop_front()
    }

    /// The member is fenced, so its records never count, and it keeps nothing.
    pub fn drop_all_of(&mut self, seat: Seat) {
        self.waiting.retain(|step| step.seat() != Some(seat));
        self.due.retain(|step| step.seat() != Some(seat));
        self.seats.remove(&seat);
    }
}

impl Step {
    fn seat(&self) -> Option<Seat> {
        match *self {
            Step::Turn(_) => None,
            Step::Record(seat, _) | Step::Return(seat, _) => Some(seat),
        }
    }
}
