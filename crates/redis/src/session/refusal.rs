//! **A connection that has been refused runs nothing more, and is closed.**
//!
//! What comes after a `TRYAGAIN` or an `UNKNOWN` may be the rest of a pipeline that will be sent again,
//! a block that counts on its guard, or the request of a pool's next user. They are the same bytes.
//!
//! But a close takes a guard away, and many clients connect again unasked. So a connection that watches keys *lingers*
//! for one more request, and is closed once its client has given the guard up, or has had an error that invites no retry.
//!
//! Only the moment of the close is a guess, and nothing runs by it. `journal/abandoned-requests.md` has the reasons.

use super::Session;
use super::host::Output;
use crate::commands::{Control, Handler};
use crate::error::{BEHIND_REFUSAL, GUARD_LOST};
use crate::limits;
use harbor::internal::planted::Bug;

#[derive(Default)]
pub(super) struct Refusal {
    has_begun: bool,
    lingers: bool,
    /// Whether the guard is that of a refused `EXEC`. Some clients lend such a connection on, with no `UNWATCH`.
    pub may_be_lent: bool,
    has_written: bool,
    /// How many jobs have been answered since one began a piece of input, before any refusal.
    jobs_together: usize,
}

impl Refusal {
    pub fn begin(&mut self) {
        self.has_begun = true;
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    pub fn lingers(&self) -> bool {
        self.lingers
    }

    /// What any further request on keys gets.
    pub fn reply(&self) -> Option<&'static str> {
        self.has_begun.then_some(if self.lingers { GUARD_LOST } else { BEHIND_REFUSAL })
    }

    pub fn note_fresh_input(&mut self) {
        if !self.has_begun {
            self.jobs_together = 0;
        }
    }

    pub fn note_answer(&mut self, may_have_written: bool) {
        self.jobs_together += 1;
        self.has_written |= may_have_written;
    }
}

impl Session {
    /// Whether this request shows that nobody counts on the guard any more. It gets no reply, as if the close had come first.
    pub(super) fn has_moved_on(&self, handler: Option<Handler>) -> bool {
        let is_between_blocks = self.refusal.lingers && self.block.is_none();
        match handler {
            Some(Handler::Control(Control::Watch)) => is_between_blocks,
            Some(Handler::Control(Control::Multi | Control::Unwatch | Control::Reset)) => false,
            _ => is_between_blocks && self.refusal.may_be_lent,
        }
    }

    /// Whether it has been refused, and its client seems to have sent all that it will without the replies.
    pub(super) async fn is_spent(&mut self, out: &mut impl Output) -> bool {
        let Refusal { has_begun, lingers, has_written, jobs_together, .. } = self.refusal;
        if !has_begun || !self.parser.is_empty() {
            return false;
        }
        if Bug::ForgetRefusedWatch.is(self.service.host.planted()) {
            self.refusal = Refusal::default();
            self.watch.clear();
            return false;
        }
        // A client whose connection breaks within a pipeline may send all of it again, also the part that has run.
        let patience =
            if has_written && jobs_together > 1 { limits::HALF_RUN_PATIENCE } else { limits::PATIENCE };
        if !self.watch.is_in_attempt() {
            return out.has_paused(patience).await;
        }
        self.refusal.lingers = lingers || out.has_paused(patience).await;
        false
    }
}
