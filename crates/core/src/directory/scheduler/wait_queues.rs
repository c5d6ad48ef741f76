//! This vertex's picture of each object's wait queue: the counted turns that are not yet known to be over.

use super::scales::Scales;
use crate::table::{Map, ObjectMap};
use crate::types::client::Mode;
use crate::types::messages::{Claim, Request, Ticket};
use crate::types::{NodeId, ObjectId, Time};
use smallvec::SmallVec;
use std::time::Duration;

/// What a turn takes at the least, apart from its body.
pub(super) const LEAST_TURN: Duration = Duration::from_micros(30);
/// A body of this length costs more than moving its objects within a cell.
const LONG_BODY_US: u32 = 1000;
/// So many turns and parked requests make an object hot.
const BUSY: u32 = 6;
/// A body of less than this costs less than a handoff.
const SHORT_BODY: Duration = Duration::from_micros(250);
/// Counting a turn costs table entries and a message, so of those with no hot object only a *sample* is counted: up to
/// this many under way. Whoever meets one is counted too, which finds the objects that have queues though they are seldom written.
const SAMPLE: usize = 128;
/// Any counted turn opens entries for all its objects while fewer than this are under way.
const WATCHED: usize = 512;

#[derive(Default)]
pub(super) struct QueueEstimates {
    /// Invariant: an entry lasts exactly as long as a turn is in its wait queue, or a request is parked under it.
    queues: ObjectMap<QueueEstimate>,
    turns: Map<Ticket, CountedTurn>,
    /// How many of those want no hot object.
    cold_turns: usize,
    /// Of the turns that do. They stand in for an object's own, until one of those has been timed.
    hot_bodies: Bodies,
    late_turns: usize,
}

#[derive(Default)]
pub(super) struct QueueEstimate {
    all: Count,
    /// Turns that want a hot object, this one or another.
    hot: Count,
    /// Turns that rounds have given up waiting for, or that are at slow members.
    late: Count,
    pub parked: u32,
    /// Whose turn joined last.
    last: NodeId,
    overtaking: Option<Overtaking>,
    bodies: Bodies,
}

/// How long some bodies usually take, and how long the last one did: zero until one has.
#[derive(Clone, Copy, Default)]
struct Bodies {
    usual_us: u32,
    last_us: u32,
    are_long: Option<bool>,
}

/// From when a full wait queue first keeps out those parked under its object, until they next find room.
#[derive(Clone, Copy)]
struct Overtaking {
    since: Time,
    /// How many more turns have joined it from elsewhere than from among them.
    lead: u32,
}

#[derive(Clone, Copy, Default)]
struct Count {
    writers: u32,
    readers: u32,
}

struct CountedTurn {
    claims: SmallVec<[Claim; 8]>,
    is_hot: bool,
    is_late: bool,
}

impl QueueEstimates {
    pub fn prefetch(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.queues.prefetch(claim.object));
    }

    pub fn prefetch_turn(&self, ticket: Ticket) {
        self.turns.get(&ticket).inspect(|turn| self.prefetch(&turn.claims));
    }

    /// Whether it counts that request even if it meets nobody.
    pub fn samples(&self, request: &Request) -> bool {
        self.cold_turns < SAMPLE || request.reserved.is_some()
    }

    /// How long the counted turns would take at the least, one after another.
    pub fn least_work(&self) -> Duration {
        LEAST_TURN * self.turns.len() as u32
    }

    /// How long the bodies in one wait queue may take. A queue must hold all unfinished rounds' turns, and the more is
    /// under way, the longer those take.
    pub fn most_work(&self, scales: &Scales) -> Duration {
        scales.work + self.least_work() / 4
    }

    pub fn has_late_turns(&self) -> bool {
        self.late_turns > 0
    }

    pub fn get(&self, object: ObjectId) -> Option<&QueueEstimate> {
        self.queues.get(object)
    }

    /// Whether they are long, or nothing is known of them.
    pub fn may_have_long_bodies(&self, object: ObjectId) -> bool {
        let own = self.get(object).and_then(|queue| queue.bodies.are_long);
        own.or(self.hot_bodies.are_long).unwrap_or(true)
    }

    /// Of an object under which a request is parked.
    pub fn of_parked(&mut self, object: ObjectId) -> &mut QueueEstimate {
        self.queues.get_mut(object).expect("an entry lasts while a request is parked under it")
    }

    pub fn park(&mut self, object: ObjectId) {
        self.queues.get_or_insert_with(object, QueueEstimate::default).parked += 1;
    }

    pub fn unpark(&mut self, object: ObjectId) {
        self.change(object, |queue| {
            queue.parked -= 1;
            queue.overtaking.take_if(|_| queue.parked == 0);
        });
    }

    /// Counts a request that is admitted, and was parked `under` that object. At a slow member it `is_late` from the start.
    ///
    /// One that has merely met somebody is counted only where others are. If it opened entries for its other objects,
    /// the count would spread to ever more turns as they took longer, and a backlog would make each request dearer.
    pub fn join(&mut self, request: &Request, under: Option<ObjectId>, is_late: bool) {
        let mut claims = SmallVec::<[Claim; 8]>::from_slice(&request.claims);
        if !(self.turns.len() < WATCHED || is_late || self.samples(request)) {
            claims.retain(|claim| {
                claim.hot || under == Some(claim.object) || self.queues.get(claim.object).is_some()
            });
        }
        let turn = CountedTurn { claims, is_hot: request.wants_hot_object(), is_late };
        for claim in &turn.claims {
            let queue = self.queues.get_or_insert_with(claim.object, QueueEstimate::default);
            queue.count(claim.mode, &turn, 1);
            queue.last = request.member;
            if let Some(Overtaking { lead, .. }) = &mut queue.overtaking {
                *lead = lead.saturating_add_signed(if under == Some(claim.object) { -1 } else { 1 });
            }
        }
        self.late_turns += usize::from(is_late);
        self.cold_turns += usize::from(!turn.is_hot);
        self.turns.insert(request.ticket, turn);
    }

    /// Of a counted turn that was not late so far.
    pub fn make_late(&mut self, ticket: Ticket) {
        let turn = self.turns.get_mut(&ticket).expect("rounds wait only for counted turns");
        (turn.is_late, self.late_turns) = (true, self.late_turns + 1);
        for claim in turn.claims.clone() {
            self.change(claim.object, |queue| queue.late.add(claim.mode, 1));
        }
    }

    /// `body` is `None` if the turn never took place. Returns whether it shows that an object sets no pace after all.
    pub fn leave(&mut self, ticket: Ticket, body: Option<Duration>, scales: &Scales) -> bool {
        let Some(turn) = self.turns.remove(&ticket) else { return false };
        self.late_turns -= usize::from(turn.is_late);
        self.cold_turns -= usize::from(!turn.is_hot);
        body.filter(|_| turn.is_hot).inspect(|&body| self.hot_bodies.note(body));
        let mut shows = false;
        for claim in &turn.claims {
            self.change(claim.object, |queue| {
                let set_pace = queue.sets_pace(scales);
                queue.count(claim.mode, &turn, -1);
                body.filter(|_| claim.mode == Mode::Write).inspect(|&body| queue.bodies.note(body));
                shows |= set_pace && !queue.sets_pace(scales);
            });
        }
        shows
    }

    /// Whether all the objects of a counted turn [do](QueueEstimate::sets_pace).
    pub fn sets_pace(&self, ticket: Ticket, scales: &Scales) -> bool {
        let mut queues = self.turns[&ticket].claims.iter().filter_map(|claim| self.get(claim.object));
        queues.all(|queue| queue.sets_pace(scales))
    }

    fn change(&mut self, object: ObjectId, change: impl FnOnce(&mut QueueEstimate)) {
        let queue = self.queues.get_mut(object).expect("an entry lasts while anyone is counted in it");
        change(queue);
        if queue.demand() == 0 {
            self.queues.remove(object);
        }
    }
}

impl QueueEstimate {
    /// Whether a newcomer would wait for anybody, or be waited for. One turn of its own member's does not count: each step
    /// of a body that discovers objects meets the last.
    pub fn is_contended(&self, mode: Mode, member: NodeId) -> bool {
        self.parked > 0 || self.all.conflicts_with(mode) && (self.last != member || self.demand() > 1)
    }

    /// Readers are no rivals to each other.
    pub fn has_rivals(&self, mode: Mode) -> bool {
        mode == Mode::Write || self.all.writers > 0
    }

    /// Whether it has a writer that wants no hot object.
    pub fn has_cold_writer(&self) -> bool {
        self.all.writers > self.hot.writers
    }

    pub fn is_late(&self, mode: Mode) -> bool {
        self.late.conflicts_with(mode)
    }

    pub fn is_full(&self, mode: Mode, most_work: Duration) -> bool {
        self.is_late(mode) || self.body() * self.all.writers >= most_work
    }

    /// How many of those parked under it may join now.
    ///
    /// Others can keep it full for ever: requests that are parked under other objects or not at all, and slow members'
    /// visits. So once that has gone on for `patience`, one may join for each that has overtaken them.
    pub fn room(&mut self, now: Time, mode: Mode, most_work: Duration, patience: Duration) -> usize {
        if !self.is_full(mode, most_work) {
            self.overtaking = None;
            return usize::MAX;
        }
        let Overtaking { since, lead } = *self.overtaking.get_or_insert(Overtaking { since: now, lead: 0 });
        if now - since >= patience { lead as usize } else { 0 }
    }

    /// Whether they are long, and usually take this long too.
    pub fn has_bodies_of(&self, least: Duration) -> bool {
        self.bodies.are_long == Some(true) && self.body() >= least
    }

    /// Whether a newcomer must wait outside. Those that have found it full go first, when there is room again.
    pub fn keeps_out(&self, mode: Mode, most_work: Duration) -> bool {
        self.is_full(mode, most_work) || self.overtaking.is_some()
    }

    /// Whether so many wait for it, in its queue or parked, that each delay of a turn adds to a chain.
    pub fn is_busy(&self) -> bool {
        self.all.writers + self.parked >= BUSY
    }

    /// An object with a backlog of long bodies goes as fast as its wait queue has room, and rounds do not wait for it.
    pub fn sets_pace(&self, scales: &Scales) -> bool {
        self.body() < SHORT_BODY || self.backlog() < scales.work
    }

    /// How long one of its turns usually takes. Unlike any time seen from here, that is nobody else's fault.
    pub fn body(&self) -> Duration {
        Duration::from_micros(self.bodies.usual_us.into()) + LEAST_TURN
    }

    /// How long its writers will take, with those that are parked under it.
    pub fn backlog(&self) -> Duration {
        self.body() * (self.all.writers + self.parked)
    }

    pub fn demand(&self) -> u32 {
        self.all.writers + self.all.readers + self.parked
    }

    fn count(&mut self, mode: Mode, turn: &CountedTurn, change: i32) {
        self.all.add(mode, change);
        self.hot.add(mode, change * i32::from(turn.is_hot));
        self.late.add(mode, change * i32::from(turn.is_late));
    }
}

impl Bodies {
    fn note(&mut self, body: Duration) {
        let body_us = body.as_micros().try_into().unwrap_or(u32::MAX).max(1);
        // One long body may only have been preempted.
        let confirmed = body_us.min(std::mem::replace(&mut self.last_us, body_us));
        self.usual_us = self.usual_us - self.usual_us.div_ceil(4) + confirmed / 4;
        let likely_us = if confirmed == 0 { body_us } else { confirmed.max(self.usual_us) };
        self.are_long = Some(likely_us >= LONG_BODY_US);
    }
}

impl Count {
    fn add(&mut self, mode: Mode, change: i32) {
        let count = if mode == Mode::Write { &mut self.writers } else { &mut self.readers };
        *count = count.strict_add_signed(change);
    }

    fn conflicts_with(self, mode: Mode) -> bool {
        self.writers > 0 || (mode == Mode::Write && self.readers > 0)
    }
}
