//! For how long guests may keep things from others. A member is trusted to time itself, and a guest is not.
//!
//! Invariant: a turn that others wait for, a recalled object, reservations and the priority token each end after
//! [the longest hold](crate::types::settings::Timing::longest_hold), by the hub's clock and whatever the guest says.
//!
//! That bounds each turn, but not how many are ahead of a writer. So whenever guests that may only read have held others
//! up for a body's time limit, all that they have asked for goes to the back of its queues.
//! So it does if their user must [rest](super::resting).

use super::resting::lane_of;
use crate::context::Context;
use crate::hub::Hub;
use crate::hub::sessions::SessionTable;
use crate::table::{Map, Set};
use crate::types::client::{Failure, TxnId};
use crate::types::messages::{GrantId, Ticket, ToMember, TurnRequest, Up};
use crate::types::{MemberIndex, Rare, Time};
use std::hash::Hash;
use std::time::Duration;

/// While a writer that has the token waits for objects, its time passes so many times more slowly.
const WAITING_DISCOUNT: u32 = 8;

type GuestTxn = (MemberIndex, TxnId);

#[derive(Default)]
pub(in crate::hub) struct Holds {
    looked: Time,
    /// For how long each has been seen.
    grants: Map<GrantId, Duration>,
    reservers: Map<GuestTxn, Duration>,
    tokens: Map<Ticket, TokenHold>,
    /// For how long those who only read have held others up, since they were last sent back.
    read_for: Duration,
    sent_back: Option<Time>,
}

struct TokenHold {
    holder: GuestTxn,
    spent: Duration,
    /// The most that it has been granted at once.
    objects: usize,
    /// Those of its latest grant, which stay reserved. Only for one that may only read.
    lanes: Vec<u16>,
}

/// Keeps only those that are `seen`, each with `elapsed` more.
fn age<K: Hash + Eq>(spans: &mut Map<K, Duration>, seen: Vec<K>, elapsed: Duration) {
    let older = |key| {
        let span = spans.get(&key).map_or(Duration::ZERO, |&span| span + elapsed);
        (key, span)
    };
    *spans = seen.into_iter().map(older).collect();
}

impl Holds {
    pub(super) fn may_reserve(&self, cx: &Context, txn: GuestTxn) -> bool {
        self.reservers.get(&txn).is_none_or(|&span| span <= cx.settings.timing.longest_hold())
    }

    /// Who has been granted the token and has it still, with the lanes of its objects.
    pub(super) fn under_tokens(
        &self,
        sessions: &SessionTable,
    ) -> impl Iterator<Item = (MemberIndex, &[u16])> {
        self.tokens.iter().filter_map(|(&ticket, TokenHold { holder: (member_index, txn), lanes, .. })| {
            (sessions.token_of(*member_index, *txn) == Some(ticket)).then_some((*member_index, &lanes[..]))
        })
    }
}

impl Hub {
    /// It looks at every turn, so it does that once in each turn's deadline at most.
    pub(in crate::hub) fn time_guests(&mut self, cx: &mut Context) {
        let (period, elapsed) = (cx.settings.timing.turn_deadline, cx.now - self.holds.looked);
        if self.seats.seats.is_empty() || elapsed < period {
            return;
        }
        // A pause of the hub's own counts against nobody.
        let elapsed = elapsed.min(period * 2);
        self.holds.looked = cx.now;
        let (mut grants, mut reservers, mut readers_hold) = (Vec::new(), Vec::new(), false);
        let (mut running, mut waiting) = (Set::default(), Set::default());
        for (number, turn) in self.turns.of_guests(&self.sessions) {
            let (txn, grant) = ((turn.member_index, turn.request.ask.txn), turn.running_grant(number));
            if let Some(grant) = grant.filter(|_| turn.is_awaited(number, &self.table)) {
                grants.push(grant);
                readers_hold |= self.sessions.only_reads(turn.member_index);
            }
            reservers.extend(turn.request.reserved.then_some(txn));
            if turn.request.uses_token {
                if grant.is_some() { &mut running } else { &mut waiting }.insert(txn);
            }
        }
        let holds = &mut self.holds;
        age(&mut holds.grants, grants, elapsed);
        age(&mut holds.reservers, reservers, elapsed);
        holds
            .tokens
            .retain(|&ticket, hold| self.sessions.token_of(hold.holder.0, hold.holder.1) == Some(ticket));
        for TokenHold { holder, spent, .. } in holds.tokens.values_mut() {
            let only_reads = self.sessions.only_reads(holder.0);
            let is_excused = !only_reads && waiting.contains(holder) && !running.contains(holder);
            *spent += if is_excused { elapsed / WAITING_DISCOUNT } else { elapsed };
            readers_hold |= only_reads;
        }
        holds.read_for += if readers_hold { elapsed } else { Duration::ZERO };
        if holds.read_for > cx.settings.timing.body_limit {
            (holds.read_for, holds.sent_back) = (Duration::ZERO, Some(cx.now));
        }
        self.end_overdue_holds(cx);
    }

    fn end_overdue_holds(&mut self, cx: &mut Context) {
        let longest = cx.settings.timing.longest_hold();
        let ignored = self.sessions.recalls_from_guests().filter(|&(.., since)| cx.now - since > longest);
        let mut overdue = Vec::from_iter(ignored.map(|(member_index, ..)| member_index));
        overdue.dedup();
        for (&grant, _) in self.holds.grants.iter().filter(|&(_, &span)| span > longest) {
            let turn = self.turns.turn(grant.turn);
            if !turn.request.is_for_client() {
                overdue.push(turn.member_index);
            } else if turn.report().is_none() {
                // Had its report come, it would be the hub that is late.
                cx.reached(Rare::GuestHoldsTooLong);
                let refusal = ToMember::Refused(turn.request.ask, Failure::TimeLimit);
                cx.send_now(self.sessions.id(turn.member_index), refusal);
                self.turns.drop_turn(cx, grant.turn, &mut self.sessions);
            }
        }
        for &TokenHold { holder: (member_index, txn), .. } in
            self.holds.tokens.values().filter(|hold| hold.spent > longest)
        {
            cx.send(self.sessions.id(member_index), ToMember::Overdue(txn));
            overdue.push(member_index);
        }
        for member_index in overdue {
            cx.reached(Rare::GuestHoldsTooLong);
            self.fence(cx, member_index);
        }
    }

    /// For a guest's turn that is ready. If it may not be granted, it runs empty, and its request is made anew.
    /// The token is timed from here, though the turn may yet be hosted or put back to sleep.
    pub(in crate::hub) fn may_grant_to_guest(&mut self, cx: &mut Context, number: u64) -> bool {
        let turn = self.turns.turn(number);
        let (member_index, request) = (turn.member_index, &turn.request);
        let (txn, only_reads) = (request.ask.txn, self.sessions.only_reads(member_index));
        // It may have given the token back since it asked, and even have asked again.
        let token = self
            .sessions
            .token_of(member_index, txn)
            .filter(|ticket| request.uses_token && ticket.number <= number);
        // A run that has begun under the token counts on having had it all along.
        let may_give_way =
            only_reads && request.is_for_client() && token.is_none_or(|ticket| ticket.number == number);
        let is_sent_back = self.holds.sent_back.is_some_and(|then| turn.is_from_before(cx.now, then));
        let must_rest = self.is_in_debt(cx, (member_index, txn), &request.wants, token.is_some())
            && request.is_for_client()
            && token.is_none_or(|ticket| !self.holds.tokens.contains_key(&ticket));
        if may_give_way && is_sent_back || must_rest {
            cx.reached(Rare::ReadOnlyGuestGivesWay);
            let again = TurnRequest {
                age_us: 0,
                reserved: false,
                uses_token: token.is_some(),
                deadline_ms: None,
                ..request.clone()
            };
            self.turns.drop_turn(cx, number, &mut self.sessions);
            if let Some(ticket) = token {
                self.sessions.release_token(member_index, txn);
                self.parent.send_up(cx, Up::ReleaseToken(ticket));
            }
            self.take_request(cx, self.waiting(cx, member_index, again));
            return false;
        }
        if let Some(ticket) = token {
            let new = TokenHold {
                holder: (member_index, txn),
                spent: Duration::ZERO,
                objects: 0,
                lanes: Vec::new(),
            };
            let hold = self.holds.tokens.entry(ticket).or_insert(new);
            if only_reads {
                hold.lanes = request.wants.iter().map(|want| lane_of(want.object)).collect();
            }
            // Each discovery takes a round trip, and a body may make thousands.
            if !only_reads && request.wants.len() > hold.objects {
                let earned = cx.settings.timing.turn_deadline + turn.slowness();
                (hold.objects, hold.spent) = (request.wants.len(), hold.spent.saturating_sub(earned));
            }
        }
        true
    }
}
