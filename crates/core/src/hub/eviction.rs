//! Which idle objects to send home, so that neither this hub nor the arrows above it grow without bound.

use super::object_table::ObjectTable;
use super::sessions::SessionTable;
use super::turns::Turns;
use crate::context::Context;
use crate::directory::VertexAddress;
use crate::table::Set;
use crate::types::messages::Up;
use crate::types::{ObjectId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// How long an object that does not exist may stay here: long enough to be created, or looked for again.
const ABSENT_STAY: Duration = Duration::from_secs(1);
/// The clock hand passes over one part of the table per step.
const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Eviction {
    absent: VecDeque<(Time, ObjectId)>,
    noted: Set<ObjectId>,
    hand: usize,
    next_step: Time,
}

impl Eviction {
    pub fn note_absent(&mut self, now: Time, object: ObjectId) {
        if self.noted.insert(object) {
            self.absent.push_back((now + ABSENT_STAY, object));
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        table: &mut ObjectTable,
        turns: &Turns,
        sessions: &SessionTable,
        parent: VertexAddress,
    ) -> Time {
        if cx.now < self.next_step {
            // Whatever has entered the object table meanwhile is looked at then.
            return self.next_step;
        }
        for _ in 0..cx.settings.limits.poll_objects() {
            let Some((_, object)) = self.absent.pop_front_if(|(due, _)| *due <= cx.now) else { break };
            self.noted.remove(&object);
            if table.is_absent(object) && !table.is_watched(object) {
                // The order would wait for that turn, and its user would have to rest for it.
                let first = table.queued_turns(object).next();
                if !first.is_some_and(|turn| sessions.only_reads(turns.turn(turn).member_index)) {
                    parent.send_up(cx, Up::Evict(object));
                }
                // The root may ignore the request, so look again.
                self.note_absent(cx.now, object);
            }
        }
        self.next_step = cx.now + STEP;
        if table.bytes() <= cx.settings.limits.resting_bytes {
            return self.absent.front().map_or(Time::NEVER, |&(due, _)| due.max(self.next_step));
        }
        self.hand += 1;
        for object in table.take_idle(self.hand, sessions) {
            parent.send_up(cx, Up::Evict(object));
        }
        self.next_step
    }
}
