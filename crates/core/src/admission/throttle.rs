//! Keeps members on very slow links from jamming everybody's wait queues.
//!
//! Each of their turns keeps its objects for a round trip. If they ask for more such turns than fit, wait queues grow
//! without limit, and move so slowly that no object looks hot. So for a period after any long wait their requests
//! stay in the admission queue, and their turns that were let in already go back there. The wait queues then
//! empty, and the tours catch up. In each period one request is let through, and one of the very oldest
//! keeps its turn, so none starves.
//! `journal/slow-nodes.md` has the measurements.

use crate::context::Context;
use crate::types::Rare;
use crate::types::Time;
use std::time::Duration;

// All in turn deadlines.
/// A turn that waits so long for others is a sign of a jam.
const JAM: u32 = 2;
const PERIOD: u32 = 10;
/// A transaction of this age may keep its turn.
const OLD: u32 = 100;

#[derive(Default)]
pub(crate) struct Throttle {
    until: Time,
    /// When a slow member's request may next be let through, jam or no jam.
    next_exception: Time,
    /// When an old one may next keep its turn, and the greatest age at which any has given way since the last did.
    next_kept: Time,
    oldest_passed_over: Duration,
}

impl Throttle {
    /// Anyone's turn is over, and took this long, its body and its own round trip aside. All hubs so see one jam.
    pub fn note_wait(&mut self, cx: &Context, wait: Duration) {
        if is_long(cx, wait) {
            self.until = cx.now + cx.settings.timing.turn_deadline * PERIOD;
        }
    }

    /// Whether slow members' requests must stay in the admission queue for now.
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until && now < self.next_exception
    }

    /// Whether there is a jam, and a slow member's request that was `let_in` then is not this period's exception.
    pub fn would_keep_out(&self, cx: &Context, let_in: Time) -> bool {
        cx.now < self.until && let_in + cx.settings.timing.turn_deadline * PERIOD != self.next_exception
    }

    /// A slow member's request leaves the admission queue.
    pub fn let_through(&mut self, cx: &mut Context) {
        if cx.now < self.until {
            cx.reached(Rare::SlowMemberThrottled);
            self.next_exception = cx.now + cx.settings.timing.turn_deadline * PERIOD;
        }
    }

    /// Whether a slow member's turn that could be granted now must give way to any who wait behind it.
    /// Its transaction is of this `age`.
    pub fn must_give_way(&mut self, cx: &Context, age: Duration, admitted: Time) -> bool {
        let is_jammed = cx.now < self.until || is_long(cx, cx.now - admitted);
        if !is_jammed {
            return false;
        }
        // While the link stays slow they all grow old, and would jam the wait queues together.
        let unit = cx.settings.timing.turn_deadline;
        if cx.now >= self.next_kept && age >= self.oldest_passed_over.max(unit * OLD) {
            (self.next_kept, self.oldest_passed_over) = (cx.now + unit * PERIOD, Duration::ZERO);
            return false;
        }
        self.oldest_passed_over = self.oldest_passed_over.max(age);
        true
    }
}

fn is_long(cx: &Context, wait: Duration) -> bool {
    wait > cx.settings.timing.turn_deadline * JAM
}
