//! Data links that break each time that a connectivity probe has called on them.
//!
//! A connection that keeps being reset passes a call while it is new, and breaks after the probe has ended. An idle link is
//! not opened again, so how often it breaks shows only how often it is probed. Breaks are therefore counted by the call.

use super::context::Timeouts;
use crate::types::{NodeId, Time};
use std::collections::BTreeMap;

/// One break may be chance.
const BREAKS: u8 = 2;
/// For how many calm periods a call is remembered. While it finds bad links, the leader probes once in each.
const MEMORY: u32 = 3;

#[derive(Default)]
pub(super) struct BrokenCalls {
    last: BTreeMap<NodeId, LastCall>,
}

struct LastCall {
    sent: Time,
    /// How many calls in a row a break had followed, before this one.
    earlier: u8,
    has_broken: bool,
}

impl LastCall {
    fn breaks_in_a_row(&self) -> u8 {
        if self.has_broken { self.earlier.saturating_add(1) } else { 0 }
    }
}

impl BrokenCalls {
    pub fn forget_old(&mut self, now: Time, timeouts: Timeouts) {
        self.last.retain(|_, call| now - call.sent < MEMORY * timeouts.calm);
    }

    pub fn note_call(&mut self, now: Time, peer: NodeId) {
        let earlier = self.last.get(&peer).map_or(0, LastCall::breaks_in_a_row);
        self.last.insert(peer, LastCall { sent: now, earlier, has_broken: false });
    }

    pub fn note_break(&mut self, now: Time, timeouts: Timeouts, peer: NodeId) {
        if let Some(call) = self.last.get_mut(&peer) {
            call.has_broken |= now - call.sent < timeouts.longest_stall;
        }
    }

    /// Whether the next call would prove nothing by passing.
    pub fn keeps_breaking(&self, peer: NodeId) -> bool {
        self.last.get(&peer).is_some_and(|call| call.breaks_in_a_row() >= BREAKS)
    }
}
