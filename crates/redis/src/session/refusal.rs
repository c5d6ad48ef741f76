//! **A connection that has been refused runs nothing more, and is closed.**
//!
//! What comes after a `TRYAGAIN` or an `UNKNOWN` may be the rest of a pipeline that will be sent again,
//! a block that counts on its guard, or the request of a pool's next user. They are the same bytes.
//!
//! Only the moment of the close is a guess, and nothing runs by it. `journal/abandoned-requests.md` has the reasons.

use super::Session;
use super::host::Output;
use crate::limits;
use harbor::internal::planted::Bug;

#[derive(Default)]
pub(super) struct Refusal {
    has_begun: bool,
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
    /// Whether it has been refused, and its client seems to have sent all that it will without the replies.
    pub(super) async fn is_spent(&mut self, out: &mut impl Output) -> bool {
        let Refusal { has_begun, has_written, jobs_together } = self.refusal;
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
        out.has_paused(patience).await
    }
}
