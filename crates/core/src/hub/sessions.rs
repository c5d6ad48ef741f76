//! The members of the cell: their sessions, what became of their records, and who has fallen silent.
//! A *session* begins when a member *attaches*, by sending `Attach`. The answer says which of its records were accepted.
//!
//! There are no heartbeats. A member is watched only while it owes something that others may be waiting for.
//! Its link is timed by its turns, and by an RTT probe while it waits for turns and gets none.

use crate::context::Context;
use crate::table::{Map, Set};
use crate::types::client::TxnId;
use crate::types::messages::{AcceptedRecords, Ticket, ToMember};
use crate::types::settings::Timing;
use crate::types::{Incarnation, MemberIndex, NodeId, ObjectId, Time};
use std::time::Duration;

/// A member that was fenced for silence gets twice as long the next time, or a slow link would never get a
/// turn. That is forgotten after this many turn deadlines without a fencing.
const FORGIVE_AFTER: u32 = 100;
/// A member is slow once all its round trips have been long for this many turn deadlines.
const STEADY: u32 = 4;
const MAX_DOUBLINGS: u32 = 5;

pub(super) struct SessionTable {
    /// Sorted by id.
    members: Vec<MemberSession>,
    memory_full: bool,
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
    /// When it was last heard from, or began to owe something.
    quiet_since: Time,
    probed: Option<Time>,
    doublings: u32,
    last_silence: Time,
    /// Its requests that have been let in, and whose turns are not over.
    open_turns: usize,
    /// When its link was last timed, or it began to have open turns.
    timed: Time,
    /// The last two round trips: of an RTT probe, or from a grant to its report, less the time at the member.
    lags: [Duration; 2],
    /// Since when every round trip has been long, and whether that has lasted.
    lagging_since: Option<Time>,
    is_slow: bool,
    /// When the ping went out for which it was fenced, unless a round trip has been timed since.
    unanswered: Option<Time>,
}

#[derive(Default)]
pub(super) struct Debts {
    turns: usize,
    pub recalls: Set<ObjectId>,
    pub tokens: Map<TxnId, Ticket>,
}

impl MemberSession {
    /// A slow link's round trip, to be added to each deadline. Otherwise every turn would be revoked, and
    /// taken again.
    fn slowness(&self, timing: &Timing) -> Duration {
        let lag = self.lags[0].min(self.lags[1]);
        if lag > timing.turn_deadline / 2 { lag.min(timing.longest_round_trip()) } else { Duration::ZERO }
    }
}

impl Debts {
    fn any(&self) -> bool {
        self.turns > 0 || !self.recalls.is_empty() || !self.tokens.is_empty()
    }
}

impl SessionTable {
    pub fn new(members: &[NodeId]) -> SessionTable {
        SessionTable {
            members: members.iter().map(|&id| MemberSession { id, ..MemberSession::default() }).collect(),
            memory_full: false,
        }
    }

    pub fn member_index_of(&self, id: NodeId) -> Option<MemberIndex> {
        self.members.binary_search_by_key(&id, |member| member.id).ok().map(|index| MemberIndex(index as u16))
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

    pub fn accepted(&mut self, member_index: MemberIndex) -> &mut AcceptedRecords {
        &mut self.at_mut(member_index).accepted
    }

    pub fn result_bytes(&self, member_index: MemberIndex) -> usize {
        self.at(member_index).accepted.result_bytes()
    }

    pub fn is_memory_full(&self) -> bool {
        self.memory_full
    }

    pub fn hear(&mut self, now: Time, from: NodeId) -> Option<MemberIndex> {
        let member_index = self.member_index_of(from)?;
        let member = self.at_mut(member_index);
        (member.quiet_since, member.probed) = (now, None);
        Some(member_index)
    }

    pub fn attach(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        incarnation: Incarnation,
        attempt: u32,
    ) {
        let memory_full = self.memory_full;
        let member = self.at_mut(member_index);
        if member.accepted.incarnation != incarnation {
            member.accepted = AcceptedRecords::new(incarnation);
        }
        member.attached = true;
        let (accepted, durable) = (Box::new(member.accepted.clone()), Box::new(member.durable.clone()));
        cx.send_now(member.id, ToMember::Attached { attempt, accepted, durable });
        cx.send_now(member.id, ToMember::MemoryFull(memory_full));
    }

    /// Ends the session, if there is one, and returns what the member still owed.
    pub fn detach(&mut self, cx: &mut Context, member_index: MemberIndex) -> Option<Debts> {
        let member = self.at_mut(member_index);
        if !std::mem::take(&mut member.attached) {
            return None;
        }
        cx.counters.fencings += 1;
        cx.send(member.id, ToMember::Fenced);
        member.session += 1;
        member.probed = None;
        let turns = member.debts.turns;
        Some(std::mem::replace(&mut member.debts, Debts { turns, ..Debts::default() }))
    }

    pub fn tell_durable(&mut self, cx: &mut Context, member_index: MemberIndex, records: AcceptedRecords) {
        let member = self.at_mut(member_index);
        if member.attached {
            cx.send_now(member.id, ToMember::Durable(Box::new(records.clone())));
        }
        member.durable = records;
    }

    pub fn tell_memory(&mut self, cx: &mut Context, full: bool) {
        if std::mem::replace(&mut self.memory_full, full) != full {
            for member in self.members.iter().filter(|member| member.attached) {
                cx.send(member.id, ToMember::MemoryFull(full));
            }
        }
    }

    pub fn open_turn(&mut self, now: Time, member_index: MemberIndex) {
        let member = self.at_mut(member_index);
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

    pub fn note_lag(&mut self, cx: &Context, member_index: MemberIndex, lag: Duration) {
        let (member, deadline) = (self.at_mut(member_index), cx.settings.timing.turn_deadline);
        (member.lags, member.timed, member.unanswered) = ([lag, member.lags[0]], cx.now, None);
        // Distance is not slowness: it never ends, so the member would be refused for ever.
        let is_long = lag > deadline / 2 + cx.settings.timing.widest_rtt;
        member.lagging_since = is_long.then(|| member.lagging_since.unwrap_or(cx.now));
        member.is_slow = member.lagging_since.is_some_and(|since| cx.now - since >= deadline * STEADY);
    }

    /// Probes the links of members that wait. Otherwise slow members would be found one by one, each by the
    /// turns with which it holds up the rest. And one that is held `in_admission_queue` could never show that
    /// its link has recovered.
    pub fn time_waiting_members(
        &mut self,
        cx: &mut Context,
        in_admission_queue: impl Fn(MemberIndex) -> bool,
    ) {
        for (index, member) in self.members.iter_mut().enumerate().filter(|(_, member)| member.attached) {
            let waits =
                member.open_turns > 0 || (member.is_slow && in_admission_queue(MemberIndex(index as u16)));
            if waits && cx.now - member.timed >= cx.settings.timing.turn_deadline {
                member.timed = cx.now;
                cx.send_now(member.id, ToMember::RttProbe { started_us: cx.now.0 });
            }
        }
    }

    /// A stall makes many round trips long at once, and is not enough.
    pub fn is_slow(&self, member_index: MemberIndex) -> bool {
        self.at(member_index).is_slow
    }

    /// One slow round trip is chance.
    pub fn lag_us(&self, member_index: MemberIndex) -> u32 {
        let [last, before] = self.at(member_index).lags;
        last.min(before).as_micros().try_into().unwrap_or(u32::MAX)
    }

    /// The member found its link slow when it attached, before any turn could show it. So a silence just
    /// before was not a passing stall, and the member counts as slow before its backlog of requests arrives.
    pub fn set_lag(&mut self, cx: &Context, member_index: MemberIndex, lag: Duration) {
        let member = self.at_mut(member_index);
        member.lagging_since = member.lagging_since.or(member.unanswered);
        self.note_lag(cx, member_index, lag);
        self.at_mut(member_index).lags = [lag; 2];
    }

    pub fn slowness(&self, cx: &Context, member_index: MemberIndex) -> Duration {
        self.at(member_index).slowness(&cx.settings.timing)
    }

    pub fn recall(&mut self, cx: &mut Context, member_index: MemberIndex, object: ObjectId) {
        if self.debts(cx.now, member_index).recalls.insert(object) {
            cx.send(self.id(member_index), ToMember::Recall(object));
        }
    }

    pub fn returned(&mut self, member_index: MemberIndex, object: ObjectId) {
        self.at_mut(member_index).debts.recalls.remove(&object);
    }

    /// The name under which `txn` holds the priority token or queues for it.
    pub fn note_token(&mut self, now: Time, member_index: MemberIndex, txn: TxnId, ticket: Ticket) -> Ticket {
        *self.debts(now, member_index).tokens.entry(txn).or_insert(ticket)
    }

    pub fn release_token(&mut self, member_index: MemberIndex, txn: TxnId) -> Option<Ticket> {
        self.at_mut(member_index).debts.tokens.remove(&txn)
    }

    fn debts(&mut self, now: Time, member_index: MemberIndex) -> &mut Debts {
        let member = self.at_mut(member_index);
        if !member.debts.any() {
            (member.quiet_since, member.probed) = (now, None);
        }
        &mut member.debts
    }

    pub fn needs_watching(&self) -> bool {
        self.members.iter().any(|member| member.debts.any() || member.attached && member.open_turns > 0)
    }

    pub fn is_probed(&self, member_index: MemberIndex) -> bool {
        self.at(member_index).probed.is_some()
    }

    /// Pings quiet members that owe something, and returns those that have not answered. Asking first means
    /// that a hub that was itself stalled accuses nobody.
    pub fn probe(&mut self, cx: &mut Context) -> Vec<MemberIndex> {
        let deadline = cx.settings.timing.turn_deadline;
        let mut silent = Vec::new();
        for (index, member) in self.members.iter_mut().enumerate().filter(|(_, member)| member.debts.any()) {
            if cx.now - member.last_silence > deadline * FORGIVE_AFTER {
                member.doublings = 0;
            }
            // Its answer may be behind large values, and a link that carries those is not silent.
            let busy_at = cx.outbox.busy_at(member.id);
            if busy_at > member.quiet_since {
                (member.quiet_since, member.probed) = (busy_at, None);
            }
            let timeout = (deadline * 3 / 4) * (1 << member.doublings) + member.slowness(&cx.settings.timing);
            match member.probed {
                None if cx.now - member.quiet_since >= deadline / 4 => {
                    member.probed = Some(cx.now);
                    cx.send_now(member.id, ToMember::Ping);
                }
                Some(probed) if cx.now - probed >= timeout => {
                    (member.doublings, member.last_silence) =
                        (MAX_DOUBLINGS.min(member.doublings + 1), cx.now);
                    member.unanswered = Some(probed);
                    silent.push(MemberIndex(index as u16));
                }
                _ => {}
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
