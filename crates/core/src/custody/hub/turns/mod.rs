//! Each request of this cell, from its arrival until its turn is over.

mod relays;

use super::curfew::Curfew;
use super::freight::Window;
use super::leaps::{Era, Leap, Leaps};
use super::roster::{Roster, Seat};
use super::shelf::{Ahead, Shelf};
use crate::client::{FREE_CONFIRMATIONS, Failure, MAX_READ_BYTES, Mode};
use crate::custody::{Allowance, Grant, GrantId, Record, Report, Request, ToMember};
use crate::directory::{Claim, Level};
use crate::inspect::{HotObject, Waiter};
use crate::io::Io;
use crate::table::Map;
use crate::{ObjectId, Round, Time, Value};
use smallvec::SmallVec;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

pub(super) struct Turns {
    leaps: Leaps,
    turns: Map<u64, Turn>,
    /// Turns that may be able to take their next step.
    stirred: VecDeque<u64>,
    /// By member: the objects that are out with it, and the turns that wait for some to come back.
    windows: Map<Seat, Window<u64>>,
    deadlines: BTreeSet<(Time, u64)>,
    /// Relays to make up for, if their turn is still open by then.
    relays: VecDeque<(Time, GrantId, ObjectId)>,
    /// Turns whose deadline stands still until a round is durable.
    confirming: VecDeque<(Round, u64)>,
}

pub(super) struct Turn {
    pub seat: Seat,
    pub request: Request,
    pub counted_by: Option<Level>,
    stage: Stage,
    /// How many lines it is not yet cleared on. `None` until it is admitted.
    uncleared: Option<usize>,
    /// Unfinished turns whose writes it must see.
    after: SmallVec<[(ObjectId, u64); 1]>,
    /// Objects that are heralded, and have yet to come.
    awaited: SmallVec<[ObjectId; 1]>,
    /// Turns that have this one in `after`.
    followers: SmallVec<[u64; 1]>,
    /// The `Pass` orders given under the current grant, in order. A leap has no grant in this cell.
    passes: SmallVec<[(ObjectId, Option<GrantId>); 1]>,
    /// To be ordered once it is granted.
    leaps: Vec<Leap>,
    /// When another hub was last told to count on the current grant.
    heralded: Option<Era>,
    attempt: u32,
    /// The size of its objects, as of the current grant.
    bytes: usize,
    deadline: Option<Time>,
    /// What was left until the deadline when its clock was last stopped, under the current grant.
    time_left: Option<Duration>,
    confirmations: u32,
    hot: bool,
    opened: Time,
    pub admitted: Time,
    pub granted: Time,
    /// What its member's link adds to its deadline.
    slowness_us: u32,
    last_arrival: Time,
}

enum Stage {
    Waiting,
    Granted,
    /// Held until the turns ahead are accepted.
    Reported(Report),
    /// It runs empty. It must still wait for its objects and their copies, or the next writer never gets them.
    Dropped,
}

pub(super) enum Next {
    Wait,
    Grant,
    Confirm,
    Finish,
}

impl Turn {
    pub fn mode_of(&self, object: ObjectId) -> Option<Mode> {
        let wants = &self.request.wants;
        wants.binary_search_by_key(&object, |want| want.object).ok().map(|index| wants[index].mode)
    }

    fn is_first(&self) -> bool {
        self.after.is_empty() && self.awaited.is_empty()
    }

    /// What its member's link added to its deadline.
    pub fn slowness(&self) -> Duration {
        Duration::from_micros(self.slowness_us.into())
    }

    fn is_awaited(&self, number: u64, shelf: &Shelf) -> bool {
        self.hot || self.request.wants.iter().any(|want| shelf.is_awaited_after(want.object, number))
    }

    fn is_out(&self) -> bool {
        matches!(self.stage, Stage::Granted | Stage::Reported(_))
    }

    /// A relay can cost a retry, so only a first try risks one.
    fn takes_relays(&self) -> bool {
        self.attempt == 0 && self.request.retries == 0
    }
}

impl Turns {
    pub fn new(leaps: Leaps) -> Turns {
        Turns {
            leaps,
            turns: Map::default(),
            stirred: VecDeque::new(),
            windows: Map::default(),
            deadlines: BTreeSet::new(),
            relays: VecDeque::new(),
            confirming: VecDeque::new(),
        }
    }

    pub fn open(&mut self, now: Time, number: u64, seat: Seat, request: Request) {
        let turn = Turn {
            seat,
            request,
            counted_by: None,
            stage: Stage::Waiting,
            uncleared: None,
            after: SmallVec::new(),
            awaited: SmallVec::new(),
            followers: SmallVec::new(),
            passes: SmallVec::new(),
            leaps: Vec::new(),
            heralded: None,
            attempt: 0,
            bytes: 0,
            deadline: None,
            time_left: None,
            confirmations: 0,
            hot: false,
            opened: now,
            admitted: Time(0),
            granted: Time(0),
            slowness_us: 0,
            last_arrival: Time(0),
        };
        self.turns.insert(number, turn);
    }

    /// Returns false if the claims are not those of a request that awaits admission.
    pub fn admit(&mut self, now: Time, number: u64, claims: &[Claim], counted_by: Option<Level>) -> bool {
        let Some(turn) = self.turns.get_mut(&number).filter(|turn| turn.uncleared.is_none()) else {
            return false;
        };
        let wanted = turn.request.wants.iter().map(|want| (want.object, want.mode));
        if !wanted.eq(claims.iter().map(|claim| (claim.object, claim.mode))) {
            return false;
        }
        (turn.uncleared, turn.counted_by, turn.admitted) = (Some(claims.len()), counted_by, now);
        turn.hot = claims.iter().any(|claim| claim.hot);
        if claims.is_empty() {
            self.stirred.push_back(number);
        }
        true
    }

    /// The request will never be admitted. Its member keeps a place for it until it hears so.
    pub fn withdraw(&mut self, io: &mut Io, number: u64, roster: &mut Roster) {
        if self.turns.get(&number).is_some_and(|turn| turn.uncleared.is_none())
            && let Some(Turn { stage, seat, request, .. }) = self.turns.remove(&number)
        {
            roster.close_turn(seat);
            if matches!(stage, Stage::Waiting) {
                io.send(roster.id(seat), ToMember::Withdrawn(request.ask));
            }
        }
    }

    pub fn clear(&mut self, number: u64, object: ObjectId, after: Option<Ahead>) {
        let turn = self.turns.get_mut(&number).expect("a turn that is in line is open");
        turn.uncleared = turn.uncleared.map(|lines| lines - 1);
        if turn.uncleared == Some(0) {
            self.stirred.push_back(number);
        }
        match after {
            Some(Ahead::Turn(ahead)) => {
                turn.after.push((object, ahead));
                self.get(ahead).followers.push(number);
            }
            Some(Ahead::Afar(era)) => {
                turn.awaited.push(object);
                turn.attempt += u32::from(era != self.leaps.era());
            }
            None => {}
        }
    }

    pub fn next_stirred(&mut self) -> Option<u64> {
        self.stirred.pop_front()
    }

    /// Those of its record, if that has come.
    pub fn writes(&self, number: u64) -> &[(ObjectId, Value)] {
        match &self.turns[&number].stage {
            Stage::Reported(Report { record: Some(record), .. }) => &record.writes,
            _ => &[],
        }
    }

    pub fn next_step(&self, io: &Io, number: u64) -> Next {
        let Some(turn) = self.turns.get(&number).filter(|turn| turn.uncleared == Some(0)) else {
            return Next::Wait;
        };
        match &turn.stage {
            Stage::Waiting => {
                let can_pass = |&(_, ahead): &(ObjectId, u64)| {
                    let ahead = &self.turns[&ahead];
                    ahead.is_out() && (io.settings.relay || ahead.seat == turn.seat)
                };
                let is_ready = turn.is_first() || turn.takes_relays() && turn.after.iter().all(can_pass);
                if is_ready { Next::Grant } else { Next::Wait }
            }
            _ if !turn.is_first() => Next::Wait,
            Stage::Granted => Next::Wait,
            Stage::Reported(Report { record: Some(record), .. }) if record.confirms => Next::Confirm,
            Stage::Reported(_) | Stage::Dropped => Next::Finish,
        }
    }

    /// Lets a slow member's turn run empty, if it is ready and others wait for it. Returns its request, to be made anew.
    pub fn give_way(
        &mut self,
        io: &mut Io,
        number: u64,
        shelf: &Shelf,
        roster: &mut Roster,
        curfew: &Curfew,
    ) -> Option<(Seat, Request)> {
        let turn = self.turns.get(&number).filter(|turn| roster.is_slow(turn.seat) && turn.attempt == 0)?;
        if !curfew.must_give_way(io, &turn.request, turn.admitted) || !turn.is_awaited(number, shelf) {
            return None;
        }
        io.reached("hub: a slow member's turn gives way");
        let age_us = turn.request.age_us.saturating_add(io.now.0 - turn.opened.0);
        let again = (turn.seat, Request { age_us, ..turn.request.clone() });
        self.drop_turn(io, number, roster);
        Some(again)
    }

    /// Grants a turn that is ready, if its objects fit on the link to its member.
    pub fn offer(&mut self, io: &mut Io, number: u64, shelf: &Shelf, roster: &mut Roster) {
        let turn = self.turns.get_mut(&number).expect("a turn that is ready is open");
        turn.request.wants.iter().for_each(|want| shelf.warm(want.object));
        turn.request.wants.iter().for_each(|want| shelf.warm_value(want.object));
        turn.bytes = turn.request.wants.iter().map(|want| shelf.size(want.object)).sum();
        let window = self.windows.entry(turn.seat).or_default();
        if turn.bytes > MAX_READ_BYTES {
            io.send(roster.id(turn.seat), ToMember::Refused(turn.request.ask, Failure::TooLarge));
            self.drop_turn(io, number, roster);
        } else if window.has_room(io) || turn.bytes <= io.settings.limits.light_bytes() {
            window.fill(turn.bytes);
            self.grant(io, number, shelf, roster);
        } else {
            io.reached("hub: a turn waits for room on its member's link");
            window.waiting.push_back(number);
        }
    }

    /// A grant is over, one way or another.
    fn take_back(&mut self, io: &Io, seat: Seat, bytes: usize, roster: &mut Roster) {
        roster.end_turn(seat);
        let window = self.windows.entry(seat).or_default();
        window.release(bytes);
        if window.has_room(io) {
            self.stirred.extend(window.waiting.drain(..));
        }
    }

    fn grant(&mut self, io: &mut Io, number: u64, shelf: &Shelf, roster: &mut Roster) {
        let turn = self.turns.get_mut(&number).expect("a turn that is granted is open");
        (turn.stage, turn.granted, turn.time_left) = (Stage::Granted, io.now, None);
        turn.hot |= (turn.request.wants.iter())
            .any(|want| want.mode == Mode::Write && shelf.is_awaited_after(want.object, number));
        turn.slowness_us = roster.slowness(io, turn.seat).as_micros() as u32;
        roster.lend_turn(io.now, turn.seat);
        let (id, member) = (GrantId { turn: number, attempt: turn.attempt }, roster.id(turn.seat));
        let at_hand = (turn.request.wants.iter()).filter(|want| {
            turn.after.iter().all(|ahead| ahead.0 != want.object) && !turn.awaited.contains(&want.object)
        });
        let arrived = turn.last_arrival.max(turn.admitted);
        let grant = Grant {
            ask: turn.request.ask,
            id,
            objects: at_hand.map(|want| (want.object, shelf.value(want.object).clone())).collect(),
            hot: turn.hot,
            travel_us: arrived.0 - turn.admitted.0,
            line_us: io.now.0.saturating_sub(arrived.0),
        };
        io.counters.object_hops += if member == io.me { 0 } else { grant.objects.len() as u64 };
        io.send_if(turn.hot, member, ToMember::Grant(Box::new(grant)));
        self.stirred.extend(&turn.followers);
        let (after, leaps, hot) = (turn.after.clone(), std::mem::take(&mut turn.leaps), turn.hot);
        for &(object, ahead_number) in &after {
            let ahead = self.get(ahead_number);
            ahead.passes.push((object, Some(id)));
            let from = GrantId { turn: ahead_number, attempt: ahead.attempt };
            io.send_if(hot, roster.id(ahead.seat), ToMember::Pass { from, object, member, to: id });
        }
        leaps.into_iter().for_each(|leap| self.plan_leap(io, number, leap, roster));
        self.start_deadline(io, number);
    }

    /// Time spent waiting for objects does not count, so the clock starts only when nobody is ahead.
    fn start_deadline(&mut self, io: &Io, number: u64) {
        let Some(turn) = self.turns.get_mut(&number) else { return };
        if matches!(turn.stage, Stage::Granted) && turn.is_first() && turn.deadline.is_none() {
            let timing = &io.settings.timing;
            let allowed = match turn.request.allowance {
                Allowance::Short => timing.turn_deadline,
                Allowance::Long => timing.turn_deadline * 5,
                // A body may wait for a thread for as long as it may run.
                Allowance::Full => timing.body_limit * 2 + timing.turn_deadline * 10,
            };
            let deadline = io.now + turn.time_left.unwrap_or(allowed + turn.slowness());
            self.deadlines.insert((*turn.deadline.insert(deadline), number));
        }
    }

    fn stop_deadline(&mut self, number: u64) {
        if let Some(deadline) = self.get(number).deadline.take() {
            self.deadlines.remove(&(deadline, number));
        }
    }

    /// The turn, if this grant is its current one and has not been reported on.
    pub fn granted(&self, grant: GrantId, seat: Seat) -> Option<&Turn> {
        let turn = self.turns.get(&grant.turn)?;
        (matches!(turn.stage, Stage::Granted) && turn.attempt == grant.attempt && turn.seat == seat)
            .then_some(turn)
    }

    pub fn hold_report(&mut self, now: Time, number: u64, report: Report) {
        let turn = self.get(number);
        let left = turn.deadline.map(|deadline| deadline - now);
        (turn.stage, turn.time_left) = (Stage::Reported(report), left.or(turn.time_left));
        self.stop_deadline(number);
        self.stirred.push_back(number);
    }

    /// Takes a record that keeps its turn, for the hub to accept in `round`.
    pub fn confirm(&mut self, io: &Io, number: u64, round: Round) -> (Seat, Record) {
        let turn = self.get(number);
        let Stage::Reported(Report { record: Some(record), .. }) =
            std::mem::replace(&mut turn.stage, Stage::Granted)
        else {
            unreachable!("a turn that confirms has a record");
        };
        turn.confirmations += 1;
        let seat = turn.seat;
        match turn.confirmations <= FREE_CONFIRMATIONS {
            true => {
                turn.time_left =
                    turn.time_left.map(|left| left + io.settings.timing.widest_rtt + turn.slowness());
                self.confirming.push_back((round, number));
            }
            false => self.start_deadline(io, number),
        }
        (seat, record)
    }

    pub fn resume_confirmed(&mut self, io: &Io, watermark: Round) {
        while let Some((_, number)) = self.confirming.pop_front_if(|(round, _)| *round <= watermark) {
            self.start_deadline(io, number);
        }
    }

    pub fn close(&mut self, io: &Io, number: u64, roster: &mut Roster) -> (Turn, Option<Report>) {
        let mut turn = self.turns.remove(&number).expect("a turn that ends is open");
        roster.close_turn(turn.seat);
        match std::mem::replace(&mut turn.stage, Stage::Dropped) {
            Stage::Reported(report) => {
                self.take_back(io, turn.seat, turn.bytes, roster);
                (turn, Some(report))
            }
            _ => (turn, None),
        }
    }

    /// A member that has been probed is left for the roster to judge: it may be silent, not slow.
    /// While its link is busy the grant or the report may still be on its way, and to start again would only add to that.
    /// The member itself ends a body that overruns its limit.
    pub fn revoke_overdue(&mut self, io: &mut Io, roster: &mut Roster) {
        let overdue: Vec<u64> =
            self.deadlines.range(..=(io.now, u64::MAX)).map(|&(_, number)| number).collect();
        for number in overdue {
            let turn = &self.turns[&number];
            let timing = &io.settings.timing;
            let is_under_way = io.now < io.post.flow.busy_at(roster.id(turn.seat)) + timing.turn_deadline;
            if !roster.is_probed(turn.seat) && !is_under_way {
                io.counters.revocations += 1;
                io.send_now(roster.id(turn.seat), ToMember::Revoked(turn.request.ask));
                self.drop_turn(io, number, roster);
            }
        }
    }

    pub fn drop_all_of(&mut self, io: &mut Io, seat: Seat, roster: &mut Roster) {
        let own: Vec<u64> =
            self.turns.iter().filter(|(_, turn)| turn.seat == seat).map(|(&number, _)| number).collect();
        for number in own {
            self.drop_turn(io, number, roster);
        }
    }

    fn get(&mut self, number: u64) -> &mut Turn {
        self.turns.get_mut(&number).expect("a turn that is referred to is open")
    }
}

/// Looking, without touching.
impl Turns {
    pub fn waiter(&self, now: Time, number: u64, object: ObjectId, roster: &Roster) -> Option<Waiter> {
        let turn = self.turns.get(&number)?;
        let running = turn.is_out() && turn.is_first();
        Some(Waiter {
            node: roster.id(turn.seat),
            mode: turn.mode_of(object)?,
            running,
            waited: now - turn.admitted,
        })
    }

    pub fn waits(&self, now: Time) -> impl Iterator<Item = HotObject> {
        self.turns.values().filter(|turn| turn.uncleared.is_some()).flat_map(move |turn| {
            let wants = turn.request.wants.iter();
            wants.map(move |want| HotObject::awaited(want.object, want.mode, now - turn.admitted))
        })
    }
}
