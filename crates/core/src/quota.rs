//! A bound on the objects that one part works on in one poll. A node answers no heartbeat until its poll ends.
//!
//! A part that has spent its *quota* puts the rest off, and the next poll follows at once. Each part has its own, so
//! that none can starve another. For the same reason wide requests and narrow ones are counted apart.

use crate::context::Context;

/// Whether a request names more than `Limits::narrow_objects`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Width {
    Narrow,
    Wide,
}

#[derive(Default)]
pub(crate) struct Quota {
    poll: u64,
    /// By width, in that poll.
    spent: [usize; 2],
}

impl Width {
    pub const BOTH: [Width; 2] = [Width::Narrow, Width::Wide];

    pub fn of(cx: &Context, objects: usize) -> Width {
        if objects > cx.settings.limits.narrow_objects() { Width::Wide } else { Width::Narrow }
    }
}

impl Quota {
    /// Any room is room for one more, however wide.
    pub fn has_room(&self, cx: &Context, width: Width) -> bool {
        self.poll != cx.polls() || self.spent[width as usize] < cx.settings.limits.poll_objects()
    }

    /// For a part that does not know what comes next.
    pub fn has_room_for_any(&self, cx: &Context) -> bool {
        Width::BOTH.into_iter().all(|width| self.has_room(cx, width))
    }

    /// For one request's objects.
    pub fn spend(&mut self, cx: &mut Context, objects: usize) {
        if self.poll != cx.polls() {
            *self = Quota { poll: cx.polls(), spent: [0; 2] };
        }
        let width = Width::of(cx, objects);
        self.spent[width as usize] += objects;
        if !self.has_room(cx, width) {
            cx.poll_again(width == Width::Wide);
        }
    }
}
