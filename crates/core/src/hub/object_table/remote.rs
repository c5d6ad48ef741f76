//! The wait queues' part in [remote handoffs](crate::hub::remote_handoffs).

use super::{Ahead, ObjectTable, QueueEntry, QueueStep};
use crate::hub::remote_handoffs::{CancelCount, RemoteHandoff};
use crate::types::ObjectId;
use crate::types::client::Mode;
use crate::types::messages::{Delivery, Destination};

/// Larger objects are not handed off remotely, since nobody would know how much is on its way to a member.
const MAX_REMOTE_HANDOFF_BYTES: usize = 4 << 10;

impl ObjectTable {
    pub fn expect(&mut self, object: ObjectId, turn: u64, cancel_count: CancelCount) {
        self.pre_grants.insert((object, turn), cancel_count);
        self.mark_ready(object);
    }

    /// A writer at the head of its wait queue need not wait for an object whose value will be handed off to
    /// it.
    pub(super) fn clear_on_pre_grant(&mut self, object: ObjectId) -> Option<QueueStep> {
        if self.pre_grants.is_empty() || self.has(object) {
            return None;
        }
        let wait_queue = self.wait_queues.get_mut(object).filter(|wait_queue| wait_queue.cleared == 0)?;
        let QueueEntry::Turn { number, mode: Mode::Write } = wait_queue.entries[0] else { return None };
        let cancel_count = self.pre_grants.remove(&(object, number))?;
        (wait_queue.cleared, wait_queue.writer) = (1, Some(number));
        Some(QueueStep::Cleared { turn: number, object, after: Some(Ahead::Afar(cancel_count)) })
    }

    /// The remote handoff of the order that follows the cleared turns. Each order gives one at most.
    pub(super) fn take_remote_handoff(&mut self, object: ObjectId) -> Option<RemoteHandoff> {
        let is_small = self.size(object) <= MAX_REMOTE_HANDOFF_BYTES;
        let wait_queue = self.wait_queues.get_mut(object)?;
        let QueueEntry::Give(Delivery { to: Destination::Turn(to), taker, .. }) =
            &mut wait_queue.entries[wait_queue.cleared]
        else {
            return None;
        };
        taker.take().filter(|_| is_small).map(|taker| RemoteHandoff { object, to: *to, taker })
    }
}
