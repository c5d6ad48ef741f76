//! How a guest finds out that the member on its line is frozen, waits for its disk, or is cut off from it or from the cluster.
//!
//! While it waits for anything, it asks for news now and then. After a few questions with no good answer it tries
//! another member. An idle guest asks nothing, and costs its hub nothing.

use crate::context::Context;
use crate::types::line::News;
use crate::types::{NodeId, Time};

/// It doubles for each line in a row that brought no news, or a slow link would never do.
const PATIENCE: u32 = 3;
const MOST_DOUBLINGS: u32 = 2;

#[derive(Default)]
pub(super) struct HubWatch {
    /// [`News::is_led`], as far as the guest knows.
    pub is_led: bool,
    due: Option<Time>,
    /// Whether anything has waited since the last question.
    has_waited: bool,
    /// A count, and not a span, so that a guest that was itself frozen accuses nobody.
    unanswered: u32,
    doublings: u32,
    headway: Option<u64>,
}

pub(super) enum Verdict {
    Wait,
    Ask,
    Leave,
}

impl HubWatch {
    /// For a new line.
    pub fn begin(&mut self) {
        *self = HubWatch { doublings: self.doublings, ..HubWatch::default() };
    }

    pub fn look(&mut self, cx: &Context, peer: NodeId, awaits_answer: bool, has_sleepers: bool) -> Verdict {
        let timing = &cx.settings.timing;
        self.has_waited |= awaits_answer || has_sleepers;
        let mut verdict = Verdict::Wait;
        if self.due.take_if(|due| *due <= cx.now).is_some() {
            // The answers may be behind large values.
            if self.is_led && cx.now - cx.outbox.busy_at(peer) < timing.longest_round_trip() {
                self.unanswered = 0;
            }
            if self.unanswered >= PATIENCE << self.doublings {
                let was_silent = self.headway.is_none() || self.is_led;
                self.doublings = MOST_DOUBLINGS.min(self.doublings + u32::from(was_silent));
                return Verdict::Leave;
            }
            if std::mem::take(&mut self.has_waited) || self.unanswered > 0 {
                (verdict, self.unanswered) = (Verdict::Ask, self.unanswered + 1);
            }
        }
        // One that only sleeps asks seldom, so long as it is answered.
        let is_keen = awaits_answer || self.unanswered > 1;
        if is_keen || has_sleepers || self.unanswered > 0 {
            let period = if is_keen { timing.suspect_after / 2 } else { timing.longest_round_trip() };
            self.due = Some(self.next_look().min(cx.now + period));
        }
        verdict
    }

    pub fn next_look(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Returns whether a recovery has got further.
    pub fn take_news(&mut self, news: News) -> bool {
        (self.is_led, self.doublings) = (news.is_led, 0);
        if news.is_led {
            self.unanswered = 0;
        }
        self.headway.replace(news.headway).is_some_and(|before| before != news.headway) && news.is_led
    }
}
