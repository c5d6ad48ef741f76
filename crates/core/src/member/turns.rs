//! A turn at its member: from the grant and the handoffs that complete it, until it is ended or taken away.

use super::LocalMember;
use super::hold::{HANDOFF_BYTES, HeldTurn, Hold, value_in, write_into};
use crate::context::Context;
use crate::types::client::{Failure, Mode, TxnId, Want};
use crate::types::messages::{Grant, GrantId, Record, Report, ToHub, ToMember};
use crate::types::{ObjectId, Rare, Value};
use std::time::Duration;

impl LocalMember {
    pub(super) fn take_grant(&mut self, cx: &mut Context, grant: Grant) {
        let id = grant.ask.txn;
        self.txns.prefetch(id);
        // Grants come nearly in order.
        self.txns.prefetch(TxnId(id.0.wrapping_add(1)));
        if !self.is_current(grant.ask) {
            self.forget(grant.ask);
            return self.hand_back(cx, grant.id);
        }
        let txn = &mut self.txns[id];
        txn.is_offered = false;
        txn.rare.edit_if_set(|rare| rare.refusal = None);
        self.session.void(txn);
        let waited = txn.lap(cx.now);
        let travel = Duration::from_micros(grant.travel_us).min(waited);
        let wait_queue = Duration::from_micros(grant.wait_queue_us).min(waited - travel);
        txn.trace.contended |= grant.hot;
        txn.trace.travel += travel;
        txn.trace.wait_queue += wait_queue;
        txn.trace.directory += waited - travel - wait_queue;
        // The hub may grant a reader a turn in place of a snapshot.
        txn.place.takes_snapshot = false;
        txn.set_hold(Hold::Turn(HeldTurn {
            id: grant.id,
            objects: grant.objects,
            handoff_orders: Vec::new(),
            hot: grant.hot,
            is_revocable: !txn.keeps_its_objects(),
            since: cx.now,
            supplied: cx.now,
            began: None,
        }));
        txn.note_objects(cx.now);
        self.grants.insert(grant.id.turn, id);
        self.proceed(cx, id);
        if !self.stray_handoffs.is_empty() {
            self.supply_strays(cx, grant.id);
        }
    }

    #[cold]
    fn supply_strays(&mut self, cx: &mut Context, to: GrantId) {
        for (object, value) in self.stray_handoffs.remove(&to).unwrap_or_default() {
            self.supply(cx, to, object, value);
        }
    }

    pub(super) fn end_turn(&mut self, cx: &mut Context, mut turn: HeldTurn, record: Option<Record>) {
        self.grants.remove(&turn.id.turn);
        let (handed_off, stays) = if turn.handoff_orders.is_empty() {
            (0, false)
        } else {
            hand_off(cx, &mut turn, record.as_ref())
        };
        let report = Report {
            grant: Some(turn.id),
            handed_off,
            held_us: cx.now.0 - turn.since.0,
            body_us: (cx.now.0 - turn.supplied.0).try_into().unwrap_or(u32::MAX),
            record,
            expire_before: None,
        };
        // While the object stays with this member, the hub can do nothing with the news.
        self.session.send(cx, turn.hot && !stays, ToHub::Report(Box::new(report)));
    }

    #[inline(never)]
    pub(super) fn supply(&mut self, cx: &mut Context, to: GrantId, object: ObjectId, value: Value) {
        let Some(id) = self.turn_of(to) else {
            if !self.txns.is_empty() {
                self.stray_handoffs.entry(to).or_default().push((object, value));
            }
            return;
        };
        let txn = &mut self.txns[id];
        let wanted = txn.has(Want { object, mode: Mode::Read });
        let HeldTurn { objects, supplied, .. } = txn.hold_mut().turn_mut().expect("it has this turn");
        if let (true, Err(place)) = (wanted, objects.binary_search_by_key(&object, |(id, _)| *id)) {
            objects.insert(place, (object, value));
            *supplied = cx.now;
            txn.note_objects(cx.now);
            let waited = txn.lap(cx.now);
            txn.trace.wait_queue += waited;
            self.proceed(cx, id);
        }
    }

    /// Gives up whatever it holds, having changed nothing.
    #[inline(never)]
    pub(super) fn let_go(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &mut self.txns[id];
        self.asking.release(id);
        self.session.void(txn);
        match txn.set_hold(Hold::Nothing) {
            Hold::Turn(turn) => self.end_turn(cx, turn, None),
            Hold::Cached(objects) => self.cached.release(cx, &self.session, &objects),
            Hold::Snapshot { counted_bytes, .. } => self.drop_snapshot(cx, counted_bytes),
            Hold::Nothing | Hold::Asleep | Hold::Hushed | Hold::Asked | Hold::Reported => {}
        }
        self.txns[id].join_pieces();
    }

    /// The hub took its request for expired. But only this node's clock can say so. If it has its turn, then it was the
    /// extension that was withdrawn.
    #[cold]
    pub(super) fn withdrawn(&mut self, cx: &mut Context, id: TxnId) {
        if matches!(self.txns[id].hold(), Hold::Turn(_)) {
            return self.extension_withdrawn(cx, id);
        }
        self.let_go(cx, id);
        self.txns[id].is_offered = false;
        if self.txns[id].is_overdue(cx.now) {
            self.fail(cx, id, Failure::DeadlineMissed)
        } else {
            self.proceed(cx, id)
        }
    }

    /// The body is left to run: if nothing has changed when the transaction next has a turn, it has lost
    /// nothing.
    #[cold]
    pub(super) fn revoked(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::TurnRevoked);
        let txn = &mut self.txns[id];
        self.session.void(txn);
        if let Hold::Turn(turn) = txn.set_hold(Hold::Nothing) {
            self.grants.remove(&turn.id.turn);
        }
        self.asking.release(id);
        txn.count_revocation(cx);
        if !self.may_keep_values(cx, id) {
            self.drop_run(cx, id);
        }
        if self.txns[id].needs_token() { self.resort_to_token(cx, id) } else { self.proceed(cx, id) }
    }

    /// Takes recalled objects from bodies that are slow and may lose them, and from those that have no thread. No body
    /// keeps them for longer than the longest turn: one that is kept from running never meets its time limit.
    pub(super) fn stop_slow_borrowers(&mut self, cx: &mut Context) {
        let timing = &cx.settings.timing;
        let outstayed = self.cached.overdue_borrowers(cx.now, timing.longest_turn());
        let past_deadline = self.cached.overdue_borrowers(cx.now, timing.turn_deadline);
        for id in self.cached.overdue_borrowers(cx.now, timing.turn_deadline / 2) {
            let txn = &mut self.txns[id];
            // One that has offered to be revoked counts on a whole turn, as the hub would give it.
            let has_time_left = txn.place.is_revocable && !past_deadline.contains(&id);
            if !(txn.keeps_its_objects() || has_time_left) || outstayed.contains(&id) {
                cx.reached(Rare::SlowBodyLosesCachedObjects);
                self.let_go(cx, id);
                self.txns[id].count_revocation(cx);
                self.proceed(cx, id);
            } else if txn.run.as_ref().is_some_and(|run| !run.has_begun) {
                self.stand_aside(cx, id);
            }
        }
    }
}

/// Returns how many of the turn's orders it has carried out, and whether all of those were for this member itself.
#[inline(never)]
fn hand_off(cx: &mut Context, turn: &mut HeldTurn, record: Option<&Record>) -> (u32, bool) {
    // It may just have been revoked, and then whoever it fed would lose a run.
    let is_late = |began| cx.now - began >= cx.settings.timing.turn_deadline / 2;
    if turn.is_revocable && turn.began.is_some_and(is_late) {
        return (0, false);
    }
    write_into(&mut turn.objects, record.map_or(&[], |record| &record.writes));
    let (mut bytes, mut count, mut has_left) = (0, 0, false);
    for &(object, member, to) in &turn.handoff_orders {
        let Some(value) =
            value_in(&turn.objects, object).filter(|value| bytes + value.len() <= HANDOFF_BYTES)
        else {
            break;
        };
        (bytes, count) = (bytes + value.len(), count + 1);
        if member != cx.me {
            has_left = true;
            cx.counters.handoffs += 1;
            cx.counters.object_hops += 1;
        }
        cx.send_now(member, ToMember::Handoff { to, object, value: value.clone() });
    }
    (count, count > 0 && !has_left)
}
