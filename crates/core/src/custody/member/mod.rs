//! A member: runs this node's transactions, on objects that its hub grants or that it keeps.
//!
//! | part | owns |
//! |---|---|
//! | [`txn`] | one transaction: what it wants, what it holds, and how far its body has got |
//! | [`running`] | (no state) the loop that takes a transaction from request to record |
//! | [`timing`] | (no state) bodies that run too long, or wait too long for a thread |
//! | [`session`] | the link to the hub, and the records whose fate is not yet known |
//! | [`kept`] | the objects that it may use without asking |
//! | [`read_ahead`] | which discovery has followed which |
//! | [`budget`] | the bytes that it has written and that are not yet durable |
//! | [`admission`] | the transactions that wait for room, and which goes next |
//! | [`strain`] | how far the tour has fallen behind |
//! | [`patience`] | when to take itself for cut off, and give up |
//!
//! Invariant: a transaction has at most one record that may yet be accepted. It is run again only once the
//! hub, or after a view change the log, has said that its record never will be.

mod admission;
mod budget;
mod kept;
mod patience;
mod read_ahead;
mod running;
mod session;
mod strain;
mod timing;
mod txn;

use super::outcome::Outcome;
use super::queue::Term;
use super::{Allowance, Ask, Grant, GrantId, OWN_BUSINESS, Report, Request, ToHub, ToMember};
use crate::client::{Call, Failure, MAX_OBJECTS, Mode, Trace, TxnId, Want, Wants};
use crate::io::Io;
use crate::planted::Bug;
use crate::table::{Map, Set};
use crate::{Effect, NodeId, ObjectId, Time, Value};
use admission::{Admission, Place};
use budget::Budget;
use kept::Kept;
use patience::Patience;
use read_ahead::ReadAhead;
use session::{Session, Stage};
use std::collections::BTreeSet;
use std::time::Duration;
use strain::Strain;
use txn::{Hold, Txn};

#[derive(Default)]
pub(crate) struct Member {
    txns: Map<TxnId, Box<Txn>>,
    last_txn: u64,
    session: Session,
    kept: Kept,
    read_ahead: ReadAhead,
    budget: Budget,
    admission: Admission,
    /// Transactions that failed while their request was out. Each keeps its place until the hub replies, or such
    /// requests could pile up there without bound.
    orphans: Map<TxnId, (Ask, Place)>,
    pub patience: Patience,
    /// A scan tries that patience as an open transaction does.
    pub scans_wait: bool,
    /// Whose grant each of the hub's turns is.
    grants: Map<u64, TxnId>,
    /// Relays that came before their grant, or after its end. The hub makes up for any that are dropped.
    stray_relays: Map<GrantId, Vec<(ObjectId, Value)>>,
    /// Transactions that wait out a random delay.
    sleepers: BTreeSet<(Time, TxnId)>,
    memory_full: bool,
    strain: Strain,
    /// `None` while there is nothing to watch.
    last_patrol: Option<Time>,
}

impl Member {
    pub fn submit(
        &mut self,
        io: &mut Io,
        declared: Wants,
        within: Option<Duration>,
    ) -> Result<TxnId, Failure> {
        let declared = txn::tidy(declared);
        if declared.len() > MAX_OBJECTS {
            return Err(Failure::TooLarge);
        }
        if within == Some(Duration::ZERO) {
            return Err(Failure::DeadlineMissed);
        }
        self.last_txn += 1;
        let id = TxnId(self.last_txn);
        let term = Term { submitted: io.now, deadline: within.map_or(Time::NEVER, |span| io.now + span) };
        if let Some(place) = self.admission.arrive(io, id, term, declared) {
            self.open(io, id, term, place);
        }
        Ok(id)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, io: &mut Io, unwanted: &[TxnId]) {
        let unwanted = Set::from_iter(unwanted.iter().copied());
        self.fail_waiting(io, Failure::DeadlineMissed, |id, _| unwanted.contains(&id));
    }

    fn open(&mut self, io: &mut Io, id: TxnId, term: Term, place: Place) {
        self.txns.insert(id, Box::new(Txn::new(io, id, term, place)));
        if term.deadline <= io.now {
            self.fail(io, id, Failure::DeadlineMissed)
        } else {
            self.proceed(io, id)
        }
    }

    pub fn ignore_memory_limit(&mut self, id: TxnId) {
        if let Some(txn) = self.txns.get_mut(&id) {
            txn.ignores_memory_limit = true;
        }
    }

    /// A new view: there is no hub until it is live.
    pub fn leave_view(&mut self) {
        self.session.leave_view();
        self.lose_session();
    }

    pub fn join(&mut self, io: &Io, hub: NodeId) {
        self.session.join(io, hub);
    }

    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        if self.session.hub() == Some(peer) && self.session.restart(io) {
            self.lose_session();
        }
    }

    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: ToMember) {
        if let ToMember::Supply { to, object, value } = message {
            return self.supply(io, to, object, value);
        }
        if self.session.hub() != Some(from) {
            return;
        }
        if let ToMember::Attached { attempt, accepted, durable } = message {
            return self.attached(io, attempt, &accepted, &durable);
        }
        if self.session.stage() == Stage::Attaching {
            return;
        }
        match message {
            ToMember::Fenced => self.link_broken(io, from),
            ToMember::Grant(grant) if grant.ask.txn == OWN_BUSINESS => self.settle_from_log(io, &grant),
            ToMember::Grant(grant) => self.take_grant(io, *grant),
            ToMember::Pass { from, object, member, to } => {
                if let Some(turn) = self.turn_of(from).and_then(|id| self.txns.get_mut(&id)?.hold.turn_mut())
                {
                    turn.passes.push((object, member, to));
                    // Opening a link takes longer than the relay saves, so do it while the object is on its way.
                    if !io.post.has_link(member) {
                        io.send_now(member, ToMember::Ping);
                    }
                }
            }
            ToMember::Revoked(ask) if self.is_current(ask) => self.revoked(io, ask.txn),
            ToMember::Refused(ask, failure) if self.is_current(ask) => {
                self.refused(io, ask.txn, failure);
                self.forget(ask);
            }
            ToMember::Keep(object, mode, value) => self.kept.insert(io, &self.session, object, mode, value),
            ToMember::Recall(object) => self.kept.give_back(io, &self.session, object),
            ToMember::Committed(outcome) => {
                self.patience.note_progress();
                self.acknowledge(io, &outcome);
            }
            ToMember::MemoryFull(full) => self.memory_full = full,
            ToMember::Ping => self.session.send(io, true, ToHub::Pong),
            ToMember::Stopwatch { started_us } => {
                self.session.send(io, true, ToHub::Stopwatch { started_us })
            }
            ToMember::Refused(ask, _) | ToMember::Withdrawn(ask) => self.forget(ask),
            ToMember::Revoked(_) | ToMember::Supply { .. } | ToMember::Attached { .. } => {}
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        while let Some(&(_, id)) = self.sleepers.first().filter(|(due, _)| *due <= io.now) {
            self.sleepers.pop_first();
            self.wake(io, id);
        }
        while let Some(id) = self.budget.next(&io.settings.limits) {
            self.wake(io, id);
        }
        let patrol = self.patrol(io);
        while let Some((id, term, place)) = self.admission.next(io) {
            self.open(io, id, term, place);
        }
        let sleepers = self.sleepers.first().map_or(Time::NEVER, |&(due, _)| due);
        sleepers.min(self.session.tick(io)).min(patrol)
    }

    fn wake(&mut self, io: &mut Io, id: TxnId) {
        let Some(txn) = self.txns.get_mut(&id) else { return self.budget.release(id) };
        txn.hold = Hold::Nothing;
        self.proceed(io, id);
    }

    /// Looks for missed deadlines, overrun bodies and a stalled cluster. It goes early if the node is awake anyway.
    fn patrol(&mut self, io: &mut Io) -> Time {
        if self.admission.is_idle() && !self.scans_wait && !self.patience.has_run_out() {
            self.last_patrol = None;
            self.patience.note_progress();
            return Time::NEVER;
        }
        let interval = io.settings.timing.turn_deadline / 2;
        let last = *self.last_patrol.get_or_insert(io.now);
        if io.now - last < interval / 2 {
            return last + interval;
        }
        self.last_patrol = Some(io.now);
        // Time for which this node was paused counts against nobody.
        let elapsed = (io.now - last).min(interval * 2);
        self.stray_relays.clear();
        let now = io.now;
        self.fail_open(io, Failure::DeadlineMissed, |txn| txn.is_overdue(now));
        self.fail_waiting(io, Failure::DeadlineMissed, |_, term| term.deadline <= now);
        self.time_bodies(io);
        self.stop_slow_borrowers(io);
        if self.patience.wait(elapsed, io.settings.timing.give_up_after) {
            self.session.test_cluster(io);
        }
        if self.patience.has_run_out() {
            // Each gets the whole time: it may have been submitted just as the fault ended.
            let limit = io.settings.timing.give_up_after;
            self.fail_open(io, Failure::Unavailable, |txn| now - txn.term.submitted >= limit);
            self.fail_waiting(io, Failure::Unavailable, |_, term| now - term.submitted >= limit);
        }
        io.now + interval
    }

    fn lose_session(&mut self) {
        self.kept = Kept::default();
        self.grants.clear();
        self.stray_relays.clear();
        self.orphans.drain().for_each(|(_, (_, place))| self.admission.leave(&place));
        for txn in self.txns.values_mut() {
            if !matches!(txn.hold, Hold::Reported | Hold::Asleep) {
                txn.hold = Hold::Nothing;
                self.session.void(txn.record.take());
            }
        }
    }

    fn attached(&mut self, io: &mut Io, attempt: u32, accepted: &Outcome, durable: &Outcome) {
        if !self.session.confirm(io, attempt, accepted.incarnation) {
            return;
        }
        if self.patience.has_run_out() {
            self.patience.note_progress();
        }
        if self.session.stage() == Stage::Serving {
            self.acknowledge(io, durable);
            return self.resume_after(io, accepted);
        }
        // The hub that had this member's records is gone. What became of them is in the log.
        let request = Request {
            ask: Ask { txn: OWN_BUSINESS, number: attempt },
            wants: vec![Want { object: ObjectId::outcomes_of(io.me), mode: Mode::Read }],
            retries: 1,
            allowance: Allowance::Full,
            pins: false,
            guarded: false,
            age_us: 0,
            deadline_ms: None,
        };
        self.session.send(io, true, ToHub::Request(Box::new(request)));
    }

    fn settle_from_log(&mut self, io: &mut Io, grant: &Grant) {
        self.hand_back(io, grant.id);
        if let (Stage::Settling, [(_, logged)]) = (self.session.stage(), &grant.objects[..]) {
            io.reached("member: records are settled from the log");
            let forgetful = io.planted(Bug::RerunWithoutSettling);
            let outcome = if forgetful { Outcome::default() } else { Outcome::from_value(logged) };
            self.session.settled(io);
            self.acknowledge(io, &outcome);
            self.resume_after(io, &outcome);
        }
    }

    /// Starts everything again, but for the records in `accepted`.
    fn resume_after(&mut self, io: &mut Io, accepted: &Outcome) {
        for id in self.session.take_records(io, accepted, false) {
            let txn = self.txns.get_mut(&id).expect("a transaction is open while its record is");
            (txn.record, txn.hold) = (None, Hold::Nothing);
        }
        for id in self.open_txns() {
            self.proceed(io, id);
        }
    }

    fn acknowledge(&mut self, io: &mut Io, durable: &Outcome) {
        for id in self.session.take_records(io, durable, true) {
            let txn = self.txns.get_mut(&id).expect("a transaction is open while its record is");
            txn.record = None;
            if matches!(txn.hold, Hold::Reported) {
                let place = self.finish(io, id, Ok(()));
                self.admission.leave(&place);
            } else {
                txn.resume_confirmed(io);
            }
        }
    }

    /// Fails every open transaction whose time `is_up`. One that may have written is in doubt.
    fn fail_open(&mut self, io: &mut Io, failure: Failure, is_up: impl Fn(&Txn) -> bool) {
        let mut ids = Vec::from_iter(self.txns.values().filter(|txn| is_up(txn)).map(|txn| txn.id));
        ids.sort_unstable();
        for id in ids {
            self.fail(io, id, if self.txns[&id].may_have_written() { Failure::Unknown } else { failure });
        }
    }

    fn fail_waiting(&mut self, io: &mut Io, failure: Failure, unwanted: impl Fn(TxnId, Term) -> bool + Copy) {
        for (id, term) in self.admission.remove_all(unwanted) {
            io.counters.failed += 1;
            let trace = Trace { directory: io.now - term.submitted, ..Trace::default() };
            io.effects.push(Effect::Client(Call::Done(id, Err(failure), trace)));
        }
    }

    fn fail(&mut self, io: &mut Io, id: TxnId, failure: Failure) {
        let unanswered = self.txns[&id].unanswered();
        self.let_go(io, id);
        self.txn(id).abandon_run(io);
        self.unpin(io, id);
        let place = self.finish(io, id, Err(failure));
        match unanswered {
            Some(ask) => _ = self.orphans.insert(id, (ask, place)),
            None => self.admission.leave(&place),
        }
    }

    /// Gives back the pin token, or its place in the queue for that.
    fn unpin(&mut self, io: &mut Io, id: TxnId) {
        if self.txn(id).pins && self.session.stage() == Stage::Serving {
            self.session.send(io, false, ToHub::Unpin(id));
        }
    }

    /// The hub has replied to a request that nobody waits for.
    fn forget(&mut self, ask: Ask) {
        if self.orphans.get(&ask.txn).is_some_and(|(orphan, _)| *orphan == ask) {
            self.orphans.remove(&ask.txn).inspect(|(_, place)| self.admission.leave(place));
        }
    }

    fn finish(&mut self, io: &mut Io, id: TxnId, result: Result<(), Failure>) -> Place {
        let mut txn = self.txns.remove(&id).expect("a transaction ends once");
        self.budget.release(id);
        *(if result.is_ok() { &mut io.counters.committed } else { &mut io.counters.failed }) += 1;
        io.effects.push(Effect::Client(Call::Done(id, result, txn.close_trace(io.now))));
        txn.place
    }

    /// Ends a turn that no transaction has a use for.
    fn hand_back(&self, io: &mut Io, grant: GrantId) {
        self.session.send(
            io,
            false,
            ToHub::Report(Box::new(Report { grant: Some(grant), ..Report::default() })),
        );
    }

    fn is_current(&self, ask: Ask) -> bool {
        self.txns.get(&ask.txn).is_some_and(|txn| txn.has_asked(ask))
    }

    fn turn_of(&self, grant: GrantId) -> Option<TxnId> {
        let id = *self.grants.get(&grant.turn)?;
        matches!(&self.txns.get(&id)?.hold, Hold::Turn(turn) if turn.id == grant).then_some(id)
    }

    /// Oldest first.
    fn open_txns(&self) -> Vec<TxnId> {
        let mut ids: Vec<TxnId> = self.txns.keys().copied().collect();
        ids.sort_unstable();
        ids
    }
}

/// Looking, without touching.
impl Member {
    pub fn is_serving(&self) -> bool {
        self.session.stage() == Stage::Serving && !self.patience.has_run_out()
    }

    /// Its hub, and a number that changes whenever a message between the two may have been lost.
    pub fn session(&self) -> Option<(NodeId, u32)> {
        self.session.id()
    }

    /// With those that wait for room.
    pub fn open_count(&self) -> usize {
        self.txns.len() + self.admission.waiting()
    }

    pub fn strain(&self) -> f64 {
        self.strain.get()
    }

    pub fn objects_kept(&self) -> usize {
        self.kept.len()
    }
}
