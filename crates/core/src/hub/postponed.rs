//! What waits for room in an epoch, or for credit. It is all tried again, oldest first, whenever the epochs have moved on.
//!
//! Invariant: what a member says of its cached objects takes effect in the order in which it said it. So once
//! one of its records waits, its later records and returns wait behind it.

use crate::table::Set;
use crate::types::messages::Record;
use crate::types::{Epoch, MemberIndex, ObjectId};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Postponed {
    waiting: VecDeque<PostponedStep>,
    /// The members that have a step in `waiting` about cached objects.
    member_indexes: Set<MemberIndex>,
    /// To be tried again now.
    due: VecDeque<PostponedStep>,
    /// The open epoch and the watermark, as of the last try.
    tried_at: (Epoch, Epoch),
}

pub(super) enum PostponedStep {
    /// It is ready to begin or to end.
    Turn(u64),
    /// The record of a run on cached objects.
    Record(MemberIndex, Record),
    Return(MemberIndex, ObjectId),
}

impl Postponed {
    pub fn push(&mut self, step: PostponedStep) {
        self.member_indexes.extend(step.member_index());
        self.waiting.push_back(step);
    }

    pub fn holds_up(&self, member_index: MemberIndex) -> bool {
        !self.member_indexes.is_empty() && self.member_indexes.contains(&member_index)
    }

    /// Returns whether anything has become due.
    #[inline]
    pub fn wake(&mut self, open: Epoch, watermark: Epoch) -> bool {
        if std::mem::replace(&mut self.tried_at, (open, watermark)) != (open, watermark)
            && !self.waiting.is_empty()
        {
            self.due.append(&mut self.waiting);
            self.member_indexes.clear();
        }
        !self.due.is_empty()
    }

    /// Something else than the epochs may have made room.
    pub fn note_change(&mut self) {
        self.tried_at = Default::default();
    }

    pub fn next_due(&mut self) -> Option<PostponedStep> {
        self.due.pop_front()
    }

    /// The member is fenced, so its records never count, and it caches nothing.
    pub fn drop_all_of(&mut self, member_index: MemberIndex) {
        self.waiting.retain(|step| step.member_index() != Some(member_index));
        self.due.retain(|step| step.member_index() != Some(member_index));
        self.member_indexes.remove(&member_index);
    }
}

impl PostponedStep {
    fn member_index(&self) -> Option<MemberIndex> {
        match *self {
            PostponedStep::Turn(_) => None,
            PostponedStep::Record(member_index, _) | PostponedStep::Return(member_index, _) => {
                Some(member_index)
            }
        }
    }
}
