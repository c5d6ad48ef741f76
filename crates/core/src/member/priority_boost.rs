//! Whether a hot object is passing through this member. The driver then raises the priority of its process.
//!
//! Such an object takes one step at a time, so a delay here delays all who wait for it anywhere.

use crate::context::Context;
use crate::types::Time;
use std::time::Duration;

/// About as long as a tour admits ahead of its objects.
const SPAN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct PriorityBoost {
    until: Time,
}

impl PriorityBoost {
    pub fn note_grant(&mut self, cx: &Context, is_handed_off: bool) {
        if is_handed_off && cx.settings.optimizations.priority_boost {
            self.until = cx.now + SPAN.max(cx.settings.timing.link_interval * 8);
        }
    }

    pub fn is_wanted(&self, now: Time) -> bool {
        now < self.until
    }
}
