//! A *hush*: a moment in which no member asks for a turn, so that a listing can catch up with the keys that expire.
//!
//! No answer rests on it, since the listing finds out from the homes whether anything was written. Turns that are under
//! way go on, and so do snapshots.
//!
//! Invariant: however many ask for a hush, none holds a transaction up beyond `longest_hush` from when the first did.

use super::LocalMember;
use super::hold::Hold;
use super::session::SessionStage;
use crate::context::Context;
use crate::types::client::TxnId;
use crate::types::messages::ToHub;
use crate::types::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Hushes {
    /// Until when each of this node's walks wants one.
    wanted: BTreeMap<u64, Time>,
    /// The same for each node.
    heard: BTreeMap<NodeId, Time>,
    /// The transactions that wait, each with its limit.
    held: BTreeSet<(Time, TxnId)>,
}

impl Hushes {
    pub fn hear(&mut self, cx: &Context, asker: NodeId, millis: u32) {
        self.heard.insert(
            asker,
            cx.now + Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush()),
        );
    }

    pub fn hold_nobody(&self) -> bool {
        self.held.is_empty()
    }
}

/// Forgets those that are over.
fn last_end<K: Ord>(ends: &mut BTreeMap<K, Time>, now: Time) -> Option<Time> {
    ends.retain(|_, end| *end > now);
    ends.values().copied().max()
}

impl LocalMember {
    pub fn hush(&mut self, cx: &mut Context, walk: u64, span: Duration) {
        self.hushes.wanted.insert(walk, cx.now + span.min(cx.settings.timing.longest_hush()));
        let left = last_end(&mut self.hushes.wanted, cx.now).map_or(Duration::ZERO, |end| end - cx.now);
        if self.session.stage() == SessionStage::Serving {
            self.session.send(
                cx,
                true,
                ToHub::Hush { millis: left.as_millis().try_into().unwrap_or(u32::MAX) },
            );
        }
    }

    /// For a transaction that is about to ask for its objects. Returns whether it sleeps instead.
    #[inline]
    pub(super) fn waits_out_hush(&mut self, cx: &Context, id: TxnId) -> bool {
        if self.hushes.heard.is_empty() || last_end(&mut self.hushes.heard, cx.now).is_none() {
            return false;
        }
        let txn = &mut self.txns[id];
        // The sweep may be waiting for what the token's holder has reserved.
        if txn.place.sweeps || txn.takes_snapshot() || txn.uses_token && txn.has_run() {
            return false;
        }
        let limit = *txn.hush_limit.get_or_insert(cx.now + cx.settings.timing.longest_hush());
        if limit > cx.now {
            txn.set_hold(Hold::Hushed);
            self.asking.release(id);
            self.hushes.held.insert((limit, id));
        }
        limit > cx.now
    }

    /// Returns when it next needs a call.
    pub(super) fn wake_the_hushed(&mut self, cx: &mut Context) -> Time {
        let end = last_end(&mut self.hushes.heard, cx.now).unwrap_or(cx.now);
        while let Some(&(limit, id)) = self.hushes.held.first() {
            if limit.min(end) > cx.now {
                return limit.min(end);
            }
            self.hushes.held.pop_first();
            if self.txns.get(id).is_some_and(|txn| matches!(txn.hold(), Hold::Hushed)) {
                self.wake(cx, id);
            }
        }
        Time::NEVER
    }
}
