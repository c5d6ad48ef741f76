//! The snapshots in which readers may go on. The homes keep old values back to the oldest of them.
//!
//! Nobody says when it has finished with one, for it may have died. Each lapses once it goes unused.

use crate::context::Context;
use crate::types::{Epoch, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct KeptSnapshots {
    last_used: BTreeMap<Epoch, Time>,
    announced: Option<Epoch>,
}

impl KeptSnapshots {
    pub fn keep(&mut self, cx: &Context, as_of: Epoch) {
        self.last_used.insert(as_of, cx.now);
    }

    /// Returns false if it has lapsed.
    pub fn renew(&mut self, cx: &Context, as_of: Epoch) -> bool {
        self.last_used.get_mut(&as_of).map(|used| *used = cx.now).is_some()
    }

    /// Returns whether the oldest has changed, which all homes must then be told.
    pub fn review(&mut self, cx: &Context) -> bool {
        while let Some(oldest) = self.last_used.first_entry()
            && cx.now - *oldest.get() > cx.settings.timing.longest_turn()
        {
            oldest.remove();
        }
        let oldest = self.last_used.keys().next().copied();
        std::mem::replace(&mut self.announced, oldest) != oldest
    }

    /// As of the last review.
    pub fn oldest(&self) -> Option<Epoch> {
        self.announced
    }
}
