//! A *hush*: a moment in which no member asks for a turn, so that a listing can catch up with the keys that expire.
//! One of [slow bodies](Hushing::SlowBodies) lasts until those under way have ended. One of [writes](Hushing::Writes) is a
//! [standstill](super::standstill).
//!
//! No answer rests on it, since the asker finds out from the homes whether anything was written. Snapshots go on, and but
//! in a standstill so do turns that are under way.
//!
//! Invariants:
//! - However many listings ask for a hush, none holds a transaction up beyond `longest_hush` from when the first did, or a slow
//!   one beyond the longest turn.
//! - Standstills do not cost a transaction its place in a queue for ever. Of a member's that have lost it [`MOST_PLACES_LOST`]
//!   times, the oldest takes the priority token, and no standstill can begin while it has that.

use super::LocalMember;
use super::hold::Hold;
use super::session::SessionStage;
use super::txn::Txn;
use crate::context::Context;
use crate::types::client::{Hushing, TxnId};
use crate::types::messages::ToHub;
use crate::types::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const KINDS: [Hushing; 3] = [Hushing::Turns, Hushing::SlowBodies, Hushing::Writes];
/// A writer that is getting on in its queue seldom loses its place so often.
const MOST_PLACES_LOST: u8 = 3;

#[derive(Default)]
pub(super) struct Hushes {
    kinds: [Kind; KINDS.len()],
    /// From when and until when.
    pub last_standstill: (Time, Time),
    /// Those that have lost their places too often.
    pub displaced: BTreeSet<TxnId>,
}

#[derive(Default)]
struct Kind {
    /// Until when each of this node's walks wants one.
    wanted: BTreeMap<u64, Time>,
    /// The same for each node, and under `None` for all that are rationed.
    heard: BTreeMap<Option<NodeId>, Time>,
    /// The transactions that wait, each with its limit.
    held: BTreeSet<(Time, TxnId)>,
}

impl Hushes {
    pub fn hear(&mut self, cx: &Context, what: Hushing, asker: Option<NodeId>, millis: u32) {
        let until = cx.now + Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush());
        self.kinds[what as usize].heard.insert(asker, until);
        if what == Hushing::Writes {
            let (began, ends) = self.last_standstill;
            self.last_standstill = (if ends < cx.now { cx.now } else { began }, until);
        }
    }

    /// The end of a standstill is told only within a session, and the next session begins with word of any that goes on.
    pub fn forget_standstills(&mut self, now: Time) {
        self.kinds[Hushing::Writes as usize].heard.clear();
        self.last_standstill.1 = self.last_standstill.1.min(now);
    }

    pub fn hold_nobody(&self) -> bool {
        self.kinds.iter().all(|kind| kind.held.is_empty())
    }

    /// Only the token's holder gets a turn, of all that use it.
    #[inline]
    pub fn stop_writes_of(&self, txn: &Txn, now: Time) -> bool {
        self.is_on(Hushing::Writes, now) && !txn.uses_token()
    }

    #[inline]
    fn is_on(&self, what: Hushing, now: Time) -> bool {
        let heard = &self.kinds[what as usize].heard;
        !heard.is_empty() && heard.values().any(|&end| end > now)
    }
}

/// Forgets those that are over.
fn last_end<K: Ord>(ends: &mut BTreeMap<K, Time>, now: Time) -> Option<Time> {
    ends.retain(|_, end| *end > now);
    ends.values().copied().max()
}

impl LocalMember {
    pub fn hush(&mut self, cx: &mut Context, what: Hushing, walk: u64, span: Duration) {
        let wanted = &mut self.hushes.kinds[what as usize].wanted;
        wanted.insert(walk, cx.now + span.min(cx.settings.timing.longest_hush()));
        let left = last_end(wanted, cx.now).map_or(Duration::ZERO, |end| end - cx.now);
        if self.session.stage() == SessionStage::Serving {
            let millis = left.as_millis().try_into().unwrap_or(u32::MAX);
            self.session.send(cx, true, ToHub::Hush { what, millis });
        }
    }

    /// For a transaction that is about to ask for its objects. Returns whether it sleeps instead.
    #[inline]
    pub(super) fn waits_out_hush(&mut self, cx: &Context, id: TxnId) -> bool {
        if self
            .hushes
            .kinds
            .iter_mut()
            .all(|kind| kind.heard.is_empty() || last_end(&mut kind.heard, cx.now).is_none())
        {
            return false;
        }
        let (txn, timing) = (&mut self.txns[id], &cx.settings.timing);
        let is_on = |what| self.hushes.is_on(what, cx.now);
        let (what, longest) = if txn.takes_snapshot() {
            return false;
        } else if self.hushes.stop_writes_of(txn, cx.now) {
            (Hushing::Writes, None)
        } else if txn.place.sweeps || txn.uses_token() && txn.has_run() {
            // The sweep may be waiting for what the token's holder has reserved.
            return false;
        } else if txn.bounds.is_slow && is_on(Hushing::SlowBodies) {
            (Hushing::SlowBodies, Some(timing.longest_turn()))
        } else if is_on(Hushing::Turns) {
            (Hushing::Turns, Some(timing.longest_hush()))
        } else {
            return false;
        };
        let limit = longest
            .map_or(Time::NEVER, |longest| *txn.rare.edit().hushed_since.get_or_insert(cx.now) + longest);
        if limit > cx.now {
            self.hold(id, what, limit);
        }
        limit > cx.now
    }

    /// For a standstill, whose asker may want its objects. Its run stands if they are the same afterwards.
    #[cold]
    pub(super) fn hold_still(&mut self, cx: &mut Context, id: TxnId) {
        self.let_go(cx, id);
        if !self.may_keep_values(cx, id) && self.txns[id].run.is_some() {
            self.drop_run(cx, id);
        }
        if !self.is_first_of_the_displaced(id) {
            return self.hold(id, Hushing::Writes, Time::NEVER);
        }
        self.budget.give_up(id);
        self.txns[id].take_token_early();
        self.proceed(cx, id);
    }

    /// For one that has just lost its place. Only one at a time, or a whole backlog would queue for the token.
    fn is_first_of_the_displaced(&mut self, id: TxnId) -> bool {
        let txn = &mut self.txns[id];
        // One that has a run has a retry if a writer overtakes it, and so comes to the token anyway.
        if txn.run.is_some() || !txn.contention.runs_in_turn() {
            return false;
        }
        txn.rare.edit().places_lost = txn.rare.places_lost.saturating_add(1);
        let is_displaced = |id| self.txns.get(id).is_some_and(|txn| txn.rare.places_lost >= MOST_PLACES_LOST);
        let displaced = &mut self.hushes.displaced;
        displaced.extend(is_displaced(id).then_some(id));
        while displaced.first().is_some_and(|&first| !is_displaced(first)) {
            displaced.pop_first();
        }
        displaced.first() == Some(&id)
    }

    fn hold(&mut self, id: TxnId, what: Hushing, limit: Time) {
        self.txns[id].set_hold(Hold::Hushed);
        self.asking.release(id);
        // Those who wait for its share may hold what the standstill's run wants.
        if what == Hushing::Writes {
            self.budget.give_up(id);
        }
        self.hushes.kinds[what as usize].held.insert((limit, id));
    }

    /// Returns when it next needs a call.
    pub(super) fn wake_the_hushed(&mut self, cx: &mut Context) -> Time {
        let due = |kind: &mut Kind, now| {
            let end = last_end(&mut kind.heard, now).unwrap_or(now);
            kind.held.first().map_or(Time::NEVER, |&(limit, _)| limit.min(end))
        };
        for what in KINDS {
            while due(&mut self.hushes.kinds[what as usize], cx.now) <= cx.now {
                let (_, id) = self.hushes.kinds[what as usize].held.pop_first().expect("it is due");
                if self.txns.get(id).is_some_and(|txn| matches!(txn.hold(), Hold::Hushed)) {
                    self.wake(cx, id);
                }
            }
        }
        // One that was woken may be held by another kind.
        self.hushes.kinds.iter_mut().map(|kind| due(kind, cx.now)).fold(Time::NEVER, Time::min)
    }
}
