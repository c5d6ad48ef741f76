//! A *hush*: a moment in which no member asks for a turn, so that a listing can catch up with the keys that expire.
//!
//! No answer rests on it, since the listing finds out from the homes whether anything was written. Turns that are under
//! way go on, and so do snapshots.
//!
//! Invariant: however many ask for a hush, none holds a transaction up beyond `longest_hush` from when the first did.
//! All guests that may only read have one [ration](Ration) between them, of a ninth of the time.

use super::LocalMember;
use super::hold::Hold;
use super::session::SessionStage;
use crate::context::Context;
use crate::types::client::TxnId;
use crate::types::messages::ToHub;
use crate::types::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A ration comes back so many times more slowly than it is used.
const RECOVERY: u32 = 8;
/// A listing that needs more must still end. So the ration doubles whenever it is used up, so often, to `longest_hush`.
const DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Hushes {
    /// Until when each of this node's walks wants one.
    wanted: BTreeMap<u64, Time>,
    /// The same for each node, and under `None` for all that are rationed.
    heard: BTreeMap<Option<NodeId>, Time>,
    ration: Ration,
    /// The transactions that wait, each with its limit.
    held: BTreeSet<(Time, TxnId)>,
}

#[derive(Default)]
struct Ration {
    /// Until when each guest wants a hush.
    wanted: BTreeMap<NodeId, Time>,
    /// The last hush that it has granted, from when and until when.
    granted: (Time, Time),
    /// As of that one's start.
    used: Duration,
    /// If so, it grants nothing until all of it is back.
    is_used_up: bool,
    doublings: u32,
}

impl Ration {
    /// Returns until when there is a hush for such guests.
    fn ask(&mut self, cx: &Context, asker: NodeId, until: Time) -> Time {
        let whole = |doublings: u32| cx.settings.timing.longest_hush() / 2u32.pow(DOUBLINGS - doublings);
        let end = self.granted.1.min(cx.now);
        self.used += end - self.granted.0;
        self.is_used_up |= self.used.as_millis() >= whole(self.doublings).as_millis();
        self.used = self.used.saturating_sub((cx.now - end) / RECOVERY);
        if self.used.is_zero() && end < cx.now {
            let is_in_need = std::mem::take(&mut self.is_used_up);
            self.doublings = if is_in_need { DOUBLINGS.min(self.doublings + 1) } else { 0 };
        }
        self.wanted.insert(asker, until);
        let left = if self.is_used_up { Duration::ZERO } else { whole(self.doublings) - self.used };
        self.granted = (cx.now, last_end(&mut self.wanted, cx.now).unwrap_or(cx.now).min(cx.now + left));
        self.granted.1
    }
}

impl Hushes {
    pub fn hear(&mut self, cx: &Context, asker: NodeId, millis: u32, only_reads: bool) {
        let until = cx.now + Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush());
        match only_reads {
            true => self.heard.insert(None, self.ration.ask(cx, asker, until)),
            false => self.heard.insert(Some(asker), until),
        };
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
