//! Telling a process that is gone from a connection that has merely closed.

use crate::types::packet::Lane;

/// How often the control link to a node has broken since that node was last heard.
#[derive(Clone, Copy, Default)]
pub(super) struct Breaks(u8);

impl Breaks {
    pub fn note(&mut self, lane: Lane) {
        self.0 = self.0.saturating_add(u8::from(lane == Lane::Control));
    }

    /// After the first break the node is dialled again. If that fails too, nobody is listening.
    pub fn show_refusal(self) -> bool {
        self.0 >= 2
    }
}
