//! The members of the cell: their sessions, what became of their records, and who has fallen silent.
//!
//! There are no heartbeats. A member is watched only while it owes something that others may be waiting for.
//! Its link is timed by its turns, and by a stopwatch while it waits for turns and gets none.

use crate::client::TxnId;
use crate::custody::ToMember;
use crate::custody::outcome::Outcome;
use crate::directory::Ticket;
use crate::io::Io;
use crate::settings::Timing;
use crate::table::{Map, Set};
use crate::{Incarnation, NodeId, ObjectId, Time};
use std::time::Duration;

/// A member that was fenced for silence gets twice as long the next time, or a slow link would never get a
/// turn. That is forgotten after this many turn deadlines without a fencing.
const FORGIVE_AFTER: u32 = 100;
/// A member is slow once all its round trips have been long for so many turn deadlines.
const STEADY: u32 = 4;
const MAX_DOUBLINGS: u32 = 5;

/// A member's place in the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Seat(u16);

pub(super) struct Roster {
    /// Sorted by id.
    members: Vec<Member>,
    memory_full: bool,
}

#[derive(Default)]
struct Member {
    id: NodeId,
    attached: bool,
    /// Rises at every fencing.
    session: u32,
    accepted: Outcome,
    durable: Outcome,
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
    /// The last two round trips: of a stopwatch, or from a grant to its report, less the time at the member.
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
    pub pins: Map<TxnId, Ticket>,
}

impl Member {
    /// A round trip that no deadline allows for is added to each. Or else every turn would be lost, and taken again.
    fn slowness(&self, timing: &Timing) -> Duration {
        let lag = self.lags[0].min(self.lags[1]);
        if lag > timing.turn_deadline / 2 { lag.min(timing.longest_round_trip()) } else { Duration::ZERO }
    }
}

impl Debts {
    fn any(&self) -> bool {
        self.turns > 0 || !self.recalls.is_empty() || !self.pins.is_empty()
    }
}

impl Roster {
    pub fn new(members: &[NodeId]) -> Roster {
        Roster {
            members: members.iter().map(|&id| Member { id, ..Member::default() }).collect(),
            memory_full: false,
        }
    }

    pub fn seat_of(&self, id: NodeId) -> Option<Seat> {
        self.members.binary_search_by_key(&id, |member| member.id).ok().map(|index| Seat(index as u16))
    }

    pub fn id(&self, seat: Seat) -> NodeId {
        self.at(seat).id
    }

    pub fn session(&self, seat: Seat) -> u32 {
        self.at(seat).session
    }

    pub fn is_attached(&self, seat: Seat) -> bool {
        self.at(seat).attached
    }

    pub fn outcome(&mut self, seat: Seat) -> &mut Outcome {
        &mut self.at_mut(seat).accepted
    }

    pub fn hear(&mut self, now: Time, from: NodeId) -> Option<Seat> {
        let seat = self.seat_of(from)?;
        let member = self.at_mut(seat);
        (member.quiet_since, member.probed) = (now, None);
        Some(seat)
    }

    pub fn attach(&mut self, io: &mut Io, seat: Seat, incarnation: Incarnation, attempt: u32) {
        let memory_full = self.memory_full;
        let member = self.at_mut(seat);
        if member.accepted.incarnation != incarnation {
            member.accepted = Outcome::new(incarnation);
        }
        member.attached = true;
        let (accepted, durable) = (Box::new(member.accepted.clone()), Box::new(member.durable.clone()));
        io.send_now(member.id, ToMember::Attached { attempt, accepted, durable });
        io.send_now(member.id, ToMember::MemoryFull(memory_full));
    }

    /// Ends the session, if there is one, and returns what the member still owed.
    pub fn detach(&mut self, io: &mut Io, seat: Seat) -> Option<Debts> {
        let member = self.at_mut(seat);
        if !std::mem::take(&mut member.attached) {
            return None;
        }
        io.counters.fencings += 1;
        io.send(member.id, ToMember::Fenced);
        member.session += 1;
        member.probed = None;
        let turns = member.debts.turns;
        Some(std::mem::replace(&mut member.debts, Debts { turns, ..Debts::default() }))
    }

    pub fn tell_durable(&mut self, io: &mut Io, seat: Seat, outcome: Outcome) {
        let member = self.at_mut(seat);
        if member.attached {
            io.send_now(member.id, ToMember::Committed(Box::new(outcome.clone())));
        }
        member.durable = outcome;
    }

    pub fn tell_memory(&mut self, io: &mut Io, full: bool) {
        if std::mem::replace(&mut self.memory_full, full) != full {
            for member in self.members.iter().filter(|member| member.attached) {
                io.send(member.id, ToMember::MemoryFull(full));
            }
        }
    }

    pub fn open_turn(&mut self, now: Time, seat: Seat) {
        let member = self.at_mut(seat);
        if member.open_turns == 0 {
            member.timed = now;
        }
        member.open_turns += 1;
    }

    pub fn close_turn(&mut self, seat: Seat) {
        self.at_mut(seat).open_turns -= 1;
    }

    pub fn lend_turn(&mut self, now: Time, seat: Seat) {
        self.debts(now, seat).turns += 1;
    }

    pub fn end_turn(&mut self, seat: Seat) {
        self.at_mut(seat).debts.turns -= 1;
    }

    pub fn note_lag(&mut self, io: &Io, seat: Seat, lag: Duration) {
        let (member, deadline) = (self.at_mut(seat), io.settings.timing.turn_deadline);
        (member.lags, member.timed, member.unanswered) = ([lag, member.lags[0]], io.now, None);
        // Distance is no fault. It never ends, so neither would the refusals.
        let is_long = lag > deadline / 2 + io.settings.timing.widest_rtt;
        member.lagging_since = is_long.then(|| member.lagging_since.unwrap_or(io.now));
        member.is_slow = member.lagging_since.is_some_and(|since| io.now - since >= deadline * STEADY);
    }

    /// Otherwise slow members would be found out one after another, each by the turns with which it holds up the rest.
    /// And one that is held `in_lobby` would have no way to show that its link has recovered.
    pub fn time_waiting_members(&mut self, io: &mut Io, in_lobby: impl Fn(Seat) -> bool) {
        for (index, member) in self.members.iter_mut().enumerate().filter(|(_, member)| member.attached) {
            let waits = member.open_turns > 0 || (member.is_slow && in_lobby(Seat(index as u16)));
            if waits && io.now - member.timed >= io.settings.timing.turn_deadline {
                member.timed = io.now;
                io.send_now(member.id, ToMember::Stopwatch { started_us: io.now.0 });
            }
        }
    }

    /// A stall makes many round trips long at once, and is not enough.
    pub fn is_slow(&self, seat: Seat) -> bool {
        self.at(seat).is_slow
    }

    /// One slow round trip is chance.
    pub fn lag_us(&self, seat: Seat) -> u32 {
        let [last, before] = self.at(seat).lags;
        last.min(before).as_micros().try_into().unwrap_or(u32::MAX)
    }

    /// The member has found its link slow when it attached. That is known before any turn could show it.
    /// So a silence just before was no stall, and the backlog that follows must not get in ahead of the verdict.
    pub fn set_lag(&mut self, io: &Io, seat: Seat, lag: Duration) {
        let member = self.at_mut(seat);
        member.lagging_since = member.lagging_since.or(member.unanswered);
        self.note_lag(io, seat, lag);
        self.at_mut(seat).lags = [lag; 2];
    }

    pub fn slowness(&self, io: &Io, seat: Seat) -> Duration {
        self.at(seat).slowness(&io.settings.timing)
    }

    pub fn recall(&mut self, io: &mut Io, seat: Seat, object: ObjectId) {
        if self.debts(io.now, seat).recalls.insert(object) {
            io.send(self.id(seat), ToMember::Recall(object));
        }
    }

    pub fn returned(&mut self, seat: Seat, object: ObjectId) {
        self.at_mut(seat).debts.recalls.remove(&object);
    }

    /// The name under which `txn` holds the pin token or queues for it.
    pub fn pin(&mut self, now: Time, seat: Seat, txn: TxnId, ticket: Ticket) -> Ticket {
        *self.debts(now, seat).pins.entry(txn).or_insert(ticket)
    }

    pub fn unpin(&mut self, seat: Seat, txn: TxnId) -> Option<Ticket> {
        self.at_mut(seat).debts.pins.remove(&txn)
    }

    fn debts(&mut self, now: Time, seat: Seat) -> &mut Debts {
        let member = self.at_mut(seat);
        if !member.debts.any() {
            (member.quiet_since, member.probed) = (now, None);
        }
        &mut member.debts
    }

    pub fn needs_watching(&self) -> bool {
        self.members.iter().any(|member| member.debts.any() || member.attached && member.open_turns > 0)
    }

    pub fn is_probed(&self, seat: Seat) -> bool {
        self.at(seat).probed.is_some()
    }

    /// Pings quiet debtors, and returns those who have not answered. Asking first means that a hub that was
    /// itself stalled accuses nobody.
    pub fn probe(&mut self, io: &mut Io) -> Vec<Seat> {
        let deadline = io.settings.timing.turn_deadline;
        let mut silent = Vec::new();
        for (index, member) in self.members.iter_mut().enumerate().filter(|(_, member)| member.debts.any()) {
            if io.now - member.last_silence > deadline * FORGIVE_AFTER {
                member.doublings = 0;
            }
            // Its answer may be behind large values, and a link that carries those is not silent.
            let busy_at = io.post.flow.busy_at(member.id);
            if busy_at > member.quiet_since {
                (member.quiet_since, member.probed) = (busy_at, None);
            }
            let patience =
                (deadline * 3 / 4) * (1 << member.doublings) + member.slowness(&io.settings.timing);
            match member.probed {
                None if io.now - member.quiet_since >= deadline / 4 => {
                    member.probed = Some(io.now);
                    io.send_now(member.id, ToMember::Ping);
                }
                Some(probed) if io.now - probed >= patience => {
                    (member.doublings, member.last_silence) =
                        (MAX_DOUBLINGS.min(member.doublings + 1), io.now);
                    member.unanswered = Some(probed);
                    silent.push(Seat(index as u16));
                }
                _ => {}
            }
        }
        silent
    }

    fn at(&self, seat: Seat) -> &Member {
        &self.members[usize::from(seat.0)]
    }

    fn at_mut(&mut self, seat: Seat) -> &mut Member {
        &mut self.members[usize::from(seat.0)]
    }
}
