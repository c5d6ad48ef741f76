//! Which idle objects to send home, so that neither this hub nor the arrows above it grow without bound.

use super::roster::Roster;
use super::shelf::Shelf;
use crate::directory::{Link, Up};
use crate::io::Io;
use crate::table::Set;
use crate::{ObjectId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// How long an object that does not exist may rest here: long enough to be created, or looked for again.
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
    pub fn tick(&mut self, io: &mut Io, shelf: &mut Shelf, roster: &Roster, parent: Link) -> Time {
        if io.now < self.next_step {
            // Whatever has been put on the shelf meanwhile is looked at then.
            return self.next_step;
        }
        while let Some((_, object)) = self.absent.pop_front_if(|(due, _)| *due <= io.now) {
            self.noted.remove(&object);
            if shelf.is_absent(object) {
                parent.send_up(io, Up::Evict(object));
                // The root may ignore the wish, so look again.
                self.note_absent(io.now, object);
            }
        }
        self.next_step = io.now + STEP;
        if shelf.bytes() <= io.settings.limits.resting_bytes {
            return self.absent.front().map_or(Time::NEVER, |&(due, _)| due);
        }
        self.hand += 1;
        for object in shelf.take_idle(self.hand, roster) {
            parent.send_up(io, Up::Evict(object));
        }
        self.next_step
    }
}
