//! How often a user who may only read can hold others up. [Each hold](super::holds) is bounded, but another may follow it.
//!
//! Invariant: in the long run, all of such a user's guests keep an object, or the priority token, from others for about a
//! third of the time at most. Each hub looks at what they hold at random moments, and tells every hub, so that another
//! hub is no way out. Once the user is too deep in debt for an object, its requests for that *rest* here, claiming nothing.
//!
//! One that has rested for long may go deeper, or one with many objects would never find them all paid for at once.
//!
//! Its other requests go on, and so do its snapshots, which hold nobody up.

use crate::admission::Waiting;
use crate::context::Context;
use crate::hub::Hub;
use crate::table::{Map, Set};
use crate::types::client::{TxnId, Want};
use crate::types::line::UserId;
use crate::types::messages::{Ask, ToHub, ToMember, TurnRequest};
use crate::types::{MemberIndex, ObjectId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// A hold is paid for by a rest that is so many times as long. The first body's time limit of holds is on credit.
const RECOVERY: u32 = 2;
/// A transaction earns further credit, for one longest hold at most, so many times more slowly than it waits.
const SENIORITY_DISCOUNT: u32 = 4;
/// Objects share so many debts, which bounds those and the messages. The one after the last is the token's.
const LANES: u16 = 4096;
const TOKEN: u16 = LANES;
/// A hub checks its timeouts eight times in a turn's deadline. So this averages one look in each.
const MOST_CHECKS_BETWEEN_LOOKS: u8 = 14;

#[derive(Default)]
pub(in crate::hub) struct Rations {
    checks_to_skip: u8,
    debts: BTreeMap<(UserId, u16), Debt>,
    requests: Vec<Waiting>,
    /// The latest of those that asks for the token, for each transaction that still wants it.
    for_token: Map<(MemberIndex, TxnId), Ask>,
    seniors: Map<(MemberIndex, TxnId), Senior>,
}

/// A transaction that has had to rest. It is forgotten once it has been out of sight for a body's time limit.
struct Senior {
    since: Time,
    seen: Time,
}

#[derive(Default)]
struct Debt {
    paid_at: Time,
    /// Holds at several hubs may overlap, and count once.
    counted_until: Time,
}

pub(super) fn lane_of(object: ObjectId) -> u16 {
    (object.0 % u64::from(LANES)) as u16
}

impl Rations {
    pub fn needs_watching(&self) -> bool {
        !self.requests.is_empty()
    }

    /// A hub has seen that the user holds these.
    pub fn charge(&mut self, cx: &Context, user: UserId, lanes: &[u16]) {
        let period = cx.settings.timing.turn_deadline;
        for &lane in lanes {
            let debt = self.debts.entry((user, lane)).or_default();
            if debt.counted_until <= cx.now + period * 2 {
                debt.counted_until = debt.counted_until.max(cx.now) + period;
                debt.paid_at = debt.paid_at.max(cx.now) + period * (1 + RECOVERY);
            }
        }
    }

    /// By when a debt must be paid, if it is not to hold that transaction up.
    fn credit(&self, cx: &Context, txn: (MemberIndex, TxnId)) -> Time {
        let timing = &cx.settings.timing;
        let waited = cx.now - self.seniors.get(&txn).map_or(cx.now, |senior| senior.since);
        cx.now
            + timing.body_limit * RECOVERY
            + (waited / SENIORITY_DISCOUNT).min(timing.longest_hold() * RECOVERY)
    }

    fn note_seniors(&mut self, cx: &Context, with_turns: impl Iterator<Item = (MemberIndex, TxnId)>) {
        for Waiting { member_index, request, .. } in &self.requests {
            let new = Senior { since: cx.now, seen: cx.now };
            self.seniors.entry((*member_index, request.ask.txn)).or_insert(new).seen = cx.now;
        }
        for txn in with_turns {
            self.seniors.entry(txn).and_modify(|senior| senior.seen = cx.now);
        }
        self.seniors.retain(|_, senior| cx.now - senior.seen < cx.settings.timing.body_limit);
    }

    pub fn add(&mut self, waiting: Waiting) {
        if let TurnRequest { uses_token: true, ask, .. } = waiting.request {
            self.for_token.insert((waiting.member_index, ask.txn), ask);
        }
        self.requests.push(waiting);
    }

    /// A request that got the token after this would never give it back.
    pub fn release_token(&mut self, member_index: MemberIndex, txn: TxnId) {
        self.for_token.remove(&(member_index, txn));
    }

    /// Takes out the requests that are `unwanted`. It looks at each.
    pub fn remove_all(&mut self, unwanted: impl Fn(MemberIndex, &TurnRequest) -> bool) -> Vec<Waiting> {
        let is_unwanted = |waiting: &mut Waiting| unwanted(waiting.member_index, &waiting.request);
        let removed = Vec::from_iter(self.requests.extract_if(.., is_unwanted));
        removed.iter().for_each(|waiting| _ = self.take_wish_for_token(waiting));
        removed
    }

    fn take_wish_for_token(&mut self, Waiting { member_index, request, .. }: &Waiting) -> bool {
        let txn = (*member_index, request.ask.txn);
        self.for_token.get(&txn) == Some(&request.ask) && self.for_token.remove(&txn).is_some()
    }
}

impl Hub {
    /// `None` unless it is a guest that may only read.
    fn reading_user(&self, member_index: MemberIndex) -> Option<UserId> {
        let place = self.sessions.place_of_seat(member_index)?;
        self.sessions.only_reads(member_index).then(|| self.seats.seats[place].user)
    }

    /// Whether its user is too deep in debt for any of these.
    pub(in crate::hub) fn is_in_debt(
        &self,
        cx: &Context,
        (member_index, txn): (MemberIndex, TxnId),
        wants: &[Want],
        uses_token: bool,
    ) -> bool {
        let debts = &self.resting.debts;
        !debts.is_empty()
            && self.reading_user(member_index).is_some_and(|user| {
                let most = self.resting.credit(cx, (member_index, txn));
                let mut lanes =
                    wants.iter().map(|want| lane_of(want.object)).chain(uses_token.then_some(TOKEN));
                lanes.any(|lane| debts.get(&(user, lane)).is_some_and(|debt| debt.paid_at > most))
            })
    }

    /// Others would wait for one that has the token, or a place in the queue for it.
    pub(in crate::hub) fn must_rest(&self, cx: &Context, waiting: &Waiting) -> bool {
        let Waiting { member_index, request, .. } = waiting;
        self.is_in_debt(cx, (*member_index, request.ask.txn), &request.wants, request.uses_token)
            && request.is_for_client()
            && !(request.uses_token && self.sessions.token_of(*member_index, request.ask.txn).is_some())
    }

    /// Call it at each check of timeouts. Those stop while a hub is idle, so they count the time in which it is not.
    pub(in crate::hub) fn ration_readers(&mut self, cx: &mut Context) {
        if let Some(left) = self.resting.checks_to_skip.checked_sub(1) {
            return self.resting.checks_to_skip = left;
        }
        self.resting.debts.retain(|_, debt| debt.paid_at > cx.now);
        if !self.seats.seats.iter().any(|seat| self.sessions.only_reads(seat.member_index)) {
            self.resting.seniors = Map::default();
            return self.resting.checks_to_skip = MOST_CHECKS_BETWEEN_LOOKS;
        }
        self.resting.checks_to_skip = cx.rng.u8(..=MOST_CHECKS_BETWEEN_LOOKS);
        let turns = self.turns.of_guests(&self.sessions);
        self.resting.note_seniors(cx, turns.map(|(_, turn)| (turn.member_index, turn.request.ask.txn)));
        for (UserId(user), lanes) in self.held_by_readers() {
            let message = ToHub::HeldByReader { user, lanes: lanes.into_iter().collect() };
            self.view.hubs().for_each(|hub| cx.send_now(hub, message.clone()));
        }
        for waiting in std::mem::take(&mut self.resting.requests) {
            if self.must_rest(cx, &waiting) {
                self.resting.requests.push(waiting);
            } else if waiting.request.uses_token && !self.resting.take_wish_for_token(&waiting) {
                cx.send(self.sessions.id(waiting.member_index), ToMember::Withdrawn(waiting.request.ask));
            } else {
                self.take_request(cx, waiting);
            }
        }
    }

    /// The lanes of all that each user keeps from others just now.
    fn held_by_readers(&self) -> BTreeMap<UserId, BTreeSet<u16>> {
        let mut held = BTreeMap::<UserId, BTreeSet<u16>>::new();
        let mut hold = |member_index, lane| {
            if let Some(user) = self.reading_user(member_index) {
                held.entry(user).or_default().insert(lane);
            }
        };
        let may_write = |number| !self.sessions.only_reads(self.turns.turn(number).member_index);
        // Thousands may read one object together, and its queue is searched once.
        let (mut searched, mut wanted) = (Set::default(), Set::default());
        for (number, turn) in self.turns.of_guests(&self.sessions) {
            let is_running = turn.running_grant(number).is_some();
            for lock in turn.locks.iter().filter(|_| self.sessions.only_reads(turn.member_index)) {
                let slot = &self.table[lock];
                if !(is_running || slot.is_first(number)) {
                    continue;
                }
                if searched.insert(lock.object) && slot.holds_up(may_write) {
                    wanted.insert(lock.object);
                }
                // Those who wait for a hot or a reserved object are parked, out of sight.
                if lock.is_hot || turn.request.reserved || wanted.contains(&lock.object) {
                    hold(turn.member_index, lane_of(lock.object));
                }
            }
        }
        for (member_index, object, _) in self.sessions.recalls_from_guests() {
            hold(member_index, lane_of(object));
        }
        for (member_index, lanes) in self.holds.under_tokens(&self.sessions) {
            lanes.iter().chain([&TOKEN]).for_each(|&lane| hold(member_index, lane));
        }
        held
    }
}
