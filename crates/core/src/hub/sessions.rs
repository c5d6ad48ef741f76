//! The members of the cell: their sessions, what became of their records, and who has fallen silent.
//! A *session* begins when a member *attaches*, by sending `Attach`. The answer says which of its records were accepted.
//!
//! The hub expects no heartbeats. A member is watched only while it owes something that others may be waiting for.
//! Its link is timed by its turns, and by a probe while it waits for turns and gets none.

use crate::context::Context;
use crate::link::LinkSpeed;
use crate::table::Map;
use crate::types::client::Hushing;
use crate::types::client::TxnId;
use crate::types::feed::Prefixes;
use crate::types::line::Rights;
use crate::types::memory::Memory;
use crate::types::messages::{AcceptedRecords, Ticket, ToMember};
use crate::types::seats::{Tenancy, Tenant};
use crate::types::settings::Timing;
use crate::types::{Incarnation, MemberIndex, NodeId, ObjectId, Time};
use std::collections::hash_map::Entry;
use std::time::Duration;

/// A member that was fenced for silence gets twice as long the next time, or a slow link would never get a
/// turn. That is forgotten after a prompt turn, or this many turn deadlines without a fencing.
const FORGIVE_AFTER: u32 = 100;
const MAX_DOUBLINGS: u32 = 5;
/// On a machine that is short of processor time, a sound member's round trip is often this many times the usual one.
const SPREAD_UNDER_LOAD: u32 = 6;

pub(super) struct SessionTable {
    /// The cell's members, and then the seats that have been lent to guests.
    members: Vec<MemberSession>,
    /// How many of those are the cell's members.
    cell_size: usize,
    indexes: Map<NodeId, MemberIndex>,
    /// Who has last asked that nothing be written, and until when.
    standstill: Option<(NodeId, Time)>,
    /// All who owe something or wait for turns, and some who lately did. No walk looks at others, so an idle guest is free.
    watched: Vec<MemberIndex>,
    /// `None` until the homes have been heard in this view. Members meanwhile go by what they were last told.
    memory: Option<Memory>,
    /// A round trip of up to this is put down to the load, and not to the link.
    excused: Duration,
    /// One that needs longer deadlines is slow, whatever the cause.
    most_excused: Duration,
}

#[derive(Default)]
struct MemberSession {
    id: NodeId,
    attached: bool,
    /// Rises at every fencing.
    session: u32,
    accepted: AcceptedRecords,
    durable: AcceptedRecords,
    debts: Debts,
    owes_since: Time,
    /// Since when it must show that it lives, though it may owe nothing.
    doubted_at: Option<Time>,
    /// Whether it is a guest that may only read.
    only_reads: bool,
    doublings: u32,
    /// The way by which it attached. Another has yet to show that it is slow.
    detour: Option<NodeId>,
    last_silence: Time,
    /// Its requests that have been let in, and whose turns are not over.
    open_turns: usize,
    /// When its link was last timed, or it began to have open turns.
    timed: Time,
    /// As the table of link health last said, since every request needs it.
    link: LinkSpeed,
    /// Whether a request has gone up as a slow member's, and the root has not heard since that it has recovered.
    may_rest: bool,
    is_watched: bool,
}

#[derive(Default)]
pub(super) struct Debts {
    turns: usize,
    /// Each with when it was made.
    pub recalls: Map<ObjectId, Time>,
    pub tokens: Map<TxnId, Ticket>,
}

impl MemberSession {
    fn waits(&self) -> bool {
        self.attached && self.open_turns > 0
    }

    /// Its round trip, or zero if that is no longer than `excused`.
    fn lag_us(&self, excused: Duration) -> u32 {
        let lag = self.link.round_trip();
        if lag > excused { lag.as_micros().try_into().unwrap_or(u32::MAX) } else { 0 }
    }

    /// A slow link's round trip, to be added to each deadline. Otherwise every turn would be revoked, and
    /// taken again.
    fn slowness(&self, timing: &Timing) -> Duration {
        let lag = self.link.round_trip();
        if lag > longest_plain_lag(timing) { lag.min(timing.longest_round_trip()) } else { Duration::ZERO }
    }
}

/// The longest round trip that the plain deadlines allow for.
fn longest_plain_lag(timing: &Timing) -> Duration {
    timing.turn_deadline / 2
}

impl Debts {
    fn any(&self) -> bool {
        self.turns > 0 || !self.recalls.is_empty() || !self.tokens.is_empty()
    }
}

impl SessionTable {
    pub fn new(cx: &Context, members: &[NodeId]) -> SessionTable {
        SessionTable {
            members: members
                .iter()
                .map(|&id| MemberSession { id, link: cx.outbox.peers.speed(id), ..MemberSession::default() })
                .collect(),
            cell_size: members.len(),
            indexes: members.iter().copied().zip((0..).map(MemberIndex)).collect(),
            standstill: None,
            watched: Vec::new(),
            memory: cx.settings.memory_limit.is_none().then(Memory::default),
            excused: Duration::ZERO,
            most_excused: longest_plain_lag(&cx.settings.timing),
        }
    }

    pub fn member_index_of(&self, id: NodeId) -> Option<MemberIndex> {
        self.indexes.get(&id).copied()
    }

    pub fn add_seat(&mut self, id: NodeId) -> MemberIndex {
        let member_index = MemberIndex(self.members.len() as u16);
        self.members.push(MemberSession { id, ..MemberSession::default() });
        self.indexes.insert(id, member_index);
        member_index
    }

    /// The seat has a new tenant, or is lent to nobody.
    pub fn begin_tenancy(&mut self, member_index: MemberIndex, tenancy: Tenancy, tenant: Option<Tenant>) {
        let member = self.at_mut(member_index);
        (member.link, member.doublings, member.durable) = Default::default();
        member.accepted = AcceptedRecords::new(tenancy.incarnation);
        member.accepted.tenant = tenant;
    }

    /// Whether neither is a guest, which has no link but to its hub.
    pub fn are_members(&self, pair: [MemberIndex; 2]) -> bool {
        pair.iter().all(|&member_index| !self.is_guest(member_index))
    }

    pub fn is_guest(&self, member_index: MemberIndex) -> bool {
        self.place_of_seat(member_index).is_some()
    }

    pub fn place_of_seat(&self, member_index: MemberIndex) -> Option<usize> {
        usize::from(member_index.0).checked_sub(self.cell_size)
    }

    pub fn only_reads(&self, member_index: MemberIndex) -> bool {
        self.is_guest(member_index) && self.at(member_index).only_reads
    }

    pub fn set_rights(&mut self, member_index: MemberIndex, rights: Rights) {
        self.at_mut(member_index).only_reads = rights == Rights::Read;
    }

    pub fn id(&self, member_index: MemberIndex) -> NodeId {
        self.at(member_index).id
    }

    pub fn session(&self, member_index: MemberIndex) -> u32 {
        self.at(member_index).session
    }

    pub fn is_attached(&self, member_index: MemberIndex) -> bool {
        self.at(member_index).attached
    }

    pub fn owes(&self, member_index: MemberIndex) -> bool {
        self.at(member_index).debts.any()
    }

    pub fn accepted(&mut self, member_index: MemberIndex) -> &mut AcceptedRecords {
        &mut self.at_mut(member_index).accepted
    }

    /// The bytes of its longer list of refused records. It frees the room that a list no longer needs.
    pub fn weigh_refusals(&mut self, member_index: MemberIndex) -> usize {
        let MemberSession { accepted, durable, .. } = self.at_mut(member_index);
        accepted.shrink();
        durable.shrink();
        accepted.refusal_bytes().max(durable.refusal_bytes())
    }

    pub fn result_bytes(&self, member_index: MemberIndex) -> usize {
        self.at(member_index).accepted.result_bytes()
    }

    pub fn memory(&self) -> Option<Memory> {
        self.memory
    }

    pub fn attach(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        incarnation: Incarnation,
        attempt: u32,
        watched: Prefixes,
    ) {
        let memory = self.memory;
        let member = self.at_mut(member_index);
        if member.accepted.incarnation != incarnation {
            member.accepted = AcceptedRecords::new(incarnation);
        }
        let detour = cx.outbox.detours.via(member.id);
        if std::mem::replace(&mut member.detour, detour) != detour {
            member.doublings = 0;
        }
        member.attached = true;
        let (accepted, durable) = (Box::new(member.accepted.clone()), Box::new(member.durable.clone()));
        cx.send_now(member.id, ToMember::Attached { attempt, accepted, durable, watched: Box::new(watched) });
        if let Some(memory) = memory {
            cx.send_now(member.id, ToMember::from(memory));
        }
        if let Some((asker, until)) = self.standstill.filter(|_| self.stands_still(cx.now)) {
            let millis = (until - cx.now).as_millis() as u32;
            let hush = ToMember::Hush { what: Hushing::Writes, asker: Some(asker), millis };
            cx.send_now(self.id(member_index), hush);
        }
    }

    pub fn note_standstill(&mut self, cx: &Context, asker: NodeId, millis: u32) {
        let span = Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush());
        self.standstill = Some((asker, cx.now + span));
    }

    pub fn stands_still(&self, now: Time) -> bool {
        self.standstill.is_some_and(|(_, until)| now < until)
    }

    /// Ends the session, if there is one, and returns what the member still owed.
    pub fn detach(&mut self, cx: &mut Context, member_index: MemberIndex) -> Option<Debts> {
        if !std::mem::take(&mut self.at_mut(member_index).attached) {
            return None;
        }
        // Guests come and go as they like.
        cx.counters.fencings += u64::from(usize::from(member_index.0) < self.cell_size);
        let member = self.at_mut(member_index);
        cx.send(member.id, ToMember::Fenced);
        (member.session, member.doubted_at) = (member.session + 1, None);
        let turns = member.debts.turns;
        Some(std::mem::replace(&mut member.debts, Debts { turns, ..Debts::default() }))
    }

    pub fn tell_durable(&mut self, cx: &mut Context, member_index: MemberIndex, records: AcceptedRecords) {
        let member = self.at_mut(member_index);
        if member.attached {
            cx.send(member.id, ToMember::Durable(Box::new(records.clone())));
        }
        member.durable = records;
    }

    pub fn tell_all(&self, cx: &mut Context, message: &ToMember) {
        for member in self.members.iter().filter(|member| member.attached) {
            cx.send_now(member.id, message.clone());
        }
    }

    pub fn tell_memory(&mut self, cx: &mut Context, memory: Memory) {
        if self.memory.replace(memory) != Some(memory) {
            for member in self.members.iter().filter(|member| member.attached) {
                cx.send(member.id, ToMember::from(memory));
            }
        }
    }

    pub fn open_turn(&mut self, now: Time, member_index: MemberIndex, lags: bool) {
        self.keep_an_eye_on(member_index);
        let member = self.at_mut(member_index);
        member.may_rest |= lags;
        if member.open_turns == 0 {
            member.timed = now;
        }
        member.open_turns += 1;
    }

    pub fn close_turn(&mut self, member_index: MemberIndex) {
        self.at_mut(member_index).open_turns -= 1;
    }

    pub fn lend_turn(&mut self, now: Time, member_index: MemberIndex) {
        self.debts(now, member_index).turns += 1;
    }

    pub fn end_turn(&mut self, member_index: MemberIndex) {
        self.at_mut(member_index).debts.turns -= 1;
    }

    /// A round trip: of a probe, or from a grant to its report, less the time at the member. It may span a freeze, or
    /// rest on a guest's word, so this is where it is bounded.
    pub fn note_lag(&mut self, cx: &mut Context, member_index: MemberIndex, lag: Duration) {
        let member = self.at_mut(member_index);
        member.link =
            cx.outbox.peers.note_round_trip(member.id, lag.min(cx.settings.timing.longest_round_trip()));
        member.timed = cx.now;
    }

    /// The same for a turn. One that was prompt shows that the member needs no more patience than any other.
    pub fn note_turn(&mut self, cx: &mut Context, member_index: MemberIndex, lag: Duration) {
        self.note_lag(cx, member_index, lag);
        if lag <= longest_plain_lag(&cx.settings.timing) {
            self.at_mut(member_index).doublings = 0;
        }
    }

    /// Probes the links of members that wait. Otherwise slow members would be found one by one, each by the
    /// turns with which it holds up the rest. And one whose requests rest could never show that its link has recovered.
    pub fn time_waiting_members(&mut self, cx: &mut Context) {
        for index in &self.watched {
            let member = &mut self.members[usize::from(index.0)];
            if member.waits() && cx.now - member.timed >= cx.settings.timing.turn_deadline {
                member.timed = cx.now;
                cx.probe(member.id);
            }
        }
    }

    /// Compares the links with each other. Returns the members whose requests may be resting, though their links are
    /// slow no longer.
    ///
    /// Load delays every member, so only one that stands out is slow. But only the quick ones say what is usual: links
    /// that are all slow do not excuse each other.
    pub fn take_recovered(&mut self, is_slow: impl Fn(u32) -> bool) -> Vec<MemberIndex> {
        let guests =
            self.watched.iter().map(|index| usize::from(index.0)).filter(|&index| index >= self.cell_size);
        let lags_us = (0..self.cell_size)
            .chain(guests)
            .map(|index| &self.members[index])
            .map(|member| member.lag_us(Duration::ZERO));
        let mut quick = Vec::from_iter(lags_us.filter(|&lag_us| !is_slow(lag_us)));
        quick.sort_unstable();
        let usual_us = quick.get(quick.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        self.excused = (Duration::from_micros(usual_us.into()) * SPREAD_UNDER_LOAD).min(self.most_excused);
        let mut recovered = Vec::new();
        for &index in &self.watched {
            let member = &mut self.members[usize::from(index.0)];
            if member.may_rest && !is_slow(member.lag_us(self.excused)) {
                member.may_rest = false;
                recovered.push(index);
            }
        }
        recovered
    }

    pub fn lag_us(&self, member_index: MemberIndex) -> u32 {
        self.at(member_index).lag_us(self.excused)
    }

    /// The member found its link slow when it attached. That is enough, so that its backlog of requests finds it
    /// known for slow.
    pub fn set_lag(&mut self, cx: &mut Context, member_index: MemberIndex, lag: Duration) {
        self.note_lag(cx, member_index, lag);
        self.note_lag(cx, member_index, lag);
    }

    pub fn slowness(&self, cx: &Context, member_index: MemberIndex) -> Duration {
        self.at(member_index).slowness(&cx.settings.timing)
    }

    /// Whether one more such round trip would show that the member's link is slow.
    pub fn may_be_turning_slow(&self, cx: &Context, member_index: MemberIndex) -> bool {
        let (link, longest) = (self.at(member_index).link, longest_plain_lag(&cx.settings.timing));
        link.last_round_trip() > longest && link.round_trip() <= longest
    }

    pub fn recall(&mut self, cx: &mut Context, member_index: MemberIndex, object: ObjectId) {
        if let Entry::Vacant(recall) = self.debts(cx.now, member_index).recalls.entry(object) {
            recall.insert(cx.now);
            cx.send(self.id(member_index), ToMember::Recall(object));
        }
    }

    /// The recalls that guests have yet to answer, with when each was made.
    pub fn recalls_from_guests(&self) -> impl Iterator<Item = (MemberIndex, ObjectId, Time)> {
        let guests = self.watched.iter().copied().filter(|&index| self.is_guest(index));
        guests.flat_map(|index| self.at(index).debts.recalls.iter().map(move |(&id, &at)| (index, id, at)))
    }

    pub fn returned(&mut self, member_index: MemberIndex, object: ObjectId) {
        self.at_mut(member_index).debts.recalls.remove(&object);
    }

    /// The name under which `txn` holds the priority token or queues for it.
    pub fn note_token(&mut self, now: Time, member_index: MemberIndex, txn: TxnId, ticket: Ticket) -> Ticket {
        *self.debts(now, member_index).tokens.entry(txn).or_insert(ticket)
    }

    pub fn wants_token(&self, member_index: MemberIndex) -> bool {
        !self.at(member_index).debts.tokens.is_empty()
    }

    pub fn token_of(&self, member_index: MemberIndex, txn: TxnId) -> Option<Ticket> {
        self.at(member_index).debts.tokens.get(&txn).copied()
    }

    pub fn release_token(&mut self, member_index: MemberIndex, txn: TxnId) -> Option<Ticket> {
        self.at_mut(member_index).debts.tokens.remove(&txn)
    }

    fn debts(&mut self, now: Time, member_index: MemberIndex) -> &mut Debts {
        self.keep_an_eye_on(member_index);
        let member = self.at_mut(member_index);
        if !member.debts.any() {
            member.owes_since = now;
        }
        &mut member.debts
    }

    #[inline]
    fn keep_an_eye_on(&mut self, member_index: MemberIndex) {
        if !std::mem::replace(&mut self.at_mut(member_index).is_watched, true) {
            self.watched.insert(self.watched.partition_point(|other| other.0 < member_index.0), member_index);
        }
    }

    /// Also lets go of those that need none.
    pub fn needs_watching(&mut self) -> bool {
        let mut needs = false;
        self.watched.retain(|index| {
            let member = &mut self.members[usize::from(index.0)];
            let is_busy = member.debts.any() || member.waits() || member.doubted_at.is_some();
            (needs, member.is_watched) = (needs || is_busy, is_busy || member.may_rest);
            member.is_watched
        });
        needs
    }

    /// Its link has lost messages. So that was not merely slow, and a longer wait would only hold the others up.
    pub fn note_loss(&mut self, member_index: MemberIndex) {
        self.at_mut(member_index).doublings = 0;
    }

    /// Somebody has fallen silent, and others may have with it. Those who have `waiters`, and guests that wait for turns,
    /// must answer now. Otherwise each would be found out by a grant of its own, one after the other.
    pub fn doubt(&mut self, now: Time, waiters: impl Iterator<Item = MemberIndex>) {
        let waits = |&index: &MemberIndex| self.is_guest(index) && self.at(index).waits();
        for index in waiters.chain(Vec::from_iter(self.watched.iter().copied().filter(waits))) {
            self.keep_an_eye_on(index);
            self.at_mut(index).doubted_at.get_or_insert(now);
        }
    }

    /// The members that owe something or are doubted, and do not answer.
    pub fn find_silent(&mut self, cx: &mut Context) -> Vec<MemberIndex> {
        let deadline = cx.settings.timing.turn_deadline;
        let mut silent = Vec::new();
        for &index in &self.watched {
            let member = &mut self.members[usize::from(index.0)];
            member.doubted_at.take_if(|at| member.id == cx.me || cx.outbox.peers.heard_at(member.id) >= *at);
            if !member.debts.any() && member.doubted_at.is_none() {
                continue;
            }
            if cx.now - member.last_silence > deadline * FORGIVE_AFTER {
                member.doublings = 0;
            }
            if cx.now - member.owes_since < deadline / 4 {
                continue;
            }
            let silence = cx.watch(member.id, deadline / 4);
            if silence >= (deadline * 3 / 4) * (1 << member.doublings) + member.slowness(&cx.settings.timing)
            {
                (member.doublings, member.last_silence) = (MAX_DOUBLINGS.min(member.doublings + 1), cx.now);
                silent.push(index);
            }
        }
        silent
    }

    fn at(&self, member_index: MemberIndex) -> &MemberSession {
        &self.members[usize::from(member_index.0)]
    }

    fn at_mut(&mut self, member_index: MemberIndex) -> &mut MemberSession {
        &mut self.members[usize::from(member_index.0)]
    }
}
