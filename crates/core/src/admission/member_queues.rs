//! A queue for each member of a cell. The members take turns to send one, so none can crowd out the others.
//! Each has its oldest transaction first, and bounds its own queue by how many it has open.

use super::deadline_queue::{DeadlineQueue, TimeBounds};
use crate::types::client::TxnId;
use crate::types::{MemberIndex, Time};
use std::collections::VecDeque;

/// In the order of their turns. None is empty.
pub(super) struct MemberQueues<T>(VecDeque<(MemberIndex, DeadlineQueue<T>)>);

impl<T> MemberQueues<T> {
    pub fn push(&mut self, member_index: MemberIndex, id: TxnId, bounds: TimeBounds, item: T) {
        let place = self.0.iter().position(|(other, _)| *other == member_index).unwrap_or_else(|| {
            self.0.push_back((member_index, DeadlineQueue::default()));
            self.0.len() - 1
        });
        self.0[place].1.push(id, bounds, item);
    }

    pub fn pop(&mut self, now: Time) -> Option<(TxnId, TimeBounds, T)> {
        let (member_index, mut queue) = self.0.pop_front()?;
        let first = queue.pop(now);
        if !queue.is_empty() {
            self.0.push_back((member_index, queue));
        }
        first
    }

    /// Lets `prune` take what it will out of each.
    pub fn prune(&mut self, mut prune: impl FnMut(&mut DeadlineQueue<T>)) {
        self.0.retain_mut(|(_, queue)| {
            prune(queue);
            !queue.is_empty()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<T> Default for MemberQueues<T> {
    fn default() -> MemberQueues<T> {
        MemberQueues(VecDeque::new())
    }
}
