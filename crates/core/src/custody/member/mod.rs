//! A member: runs this node's transactions, on objects that its hub grants or that it keeps.
//!
//! | part | owns |
//! |---|---|
//! | [`txn`] | one transaction: what it wants, what it holds, and how far its body has got |
//! | [`running`] | (no state) the loop that takes a transaction from request to record |
//! | [`timing`] | (no state) bodies that run too long, or wait too long for a thread |
//! | [`session`] | the link to the hub, and the records whose fate is not yet known |
//! | [`kept`] | the objects that it may use without asking |
//! | [`budget`] | the bytes that it has written and that are not yet durable |
//! | [`intake`] | whether to accept more work |
//! | [`strain`] | how far the tour has fallen behind |
//! | [`patience`] | when to take itself for cut off, and give up |
//!
//! Invariant: a transaction has at most one record that may yet be accepted. It is run again only once the
//! hub, or after a view change the log, has said that its record never will be.

mod budget;
mod intake;
mod kept;
mod patience;
mod running;
mod session;
mod strain;
mod timing;
mod txn;

use super::outcome::Outcome;
use super::{Allowance, Ask, Grant, GrantId, OWN_BUSINESS, Report, Request, ToHub, ToMember};
use crate::client::{Call, Failure, MAX_OBJECTS, Mode, TxnId, Want, Wants};
use crate::io::Io;
use crate::planted::Bug;
use crate::table::Map;
use crate::{Effect, NodeId, ObjectId, Time, Value};
use budget::Budget;
use intake::Intake;
use kept::Kept;
use patience::Patience;
use session::{Session, Stage};
use std::collections::BTreeSet;
use strain::Strain;
use txn::{Hold, Txn};

#[derive(Default)]
pub(crate) struct Member {
    txns: Map<TxnId, Box<Txn>>,
    last_txn: u64,
    session: Session,
    kept: Kept,
    budget: Budget,
    intake: Intake,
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
    pub fn submit(&mut self, io: &mut Io, declared: Wants) -> Result<TxnId, Failure> {
        let declared = txn::tidy(declared);
        if declared.len() > MAX_OBJECTS {
            return Err(Failure::TooLarge);
        }
        if self.patience.has_run_out() {
            return Err(Failure::Unavailable);
        }
        if !self.intake.has_room(self.txns.len(), io.settings.limits.open_txns) {
            return Err(Failure::Overloaded);
        }
        self.last_txn += 1;
        let id = TxnId(self.last_txn);
        self.txns.insert(id, Box::new(Txn::new(io, id, declared)));
        self.proceed(io, id);
        Ok(id)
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
            ToMember::Refused(ask, failure) if self.is_current(ask) => self.fail(io, ask.txn, failure),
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
            ToMember::Revoked(_)
            | ToMember::Refused(..)
            | ToMember::Supply { .. }
            | ToMember::Attached { .. } => {}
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
        let sleepers = self.sleepers.first().map_or(Time::NEVER, |&(due, _)| due);
        sleepers.min(self.session.tick(io)).min(self.patrol(io))
    }

    fn wake(&mut self, io: &mut Io, id: TxnId) {
        let Some(txn) = self.txns.get_mut(&id) else { return self.budget.release(id) };
        txn.hold = Hold::Nothing;
        self.proceed(io, id);
    }

    /// Looks for overrun bodies and a stalled cluster. It goes early if the node is awake anyway.
    fn patrol(&mut self, io: &mut Io) -> Time {
        if self.txns.is_empty() && !self.scans_wait && !self.patience.has_run_out() {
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
        if self.intake.review(io.now, self.txns.len(), io.settings.timing.widest_rtt) {
            io.reached("member: overload narrows the intake");
        }
        self.time_bodies(io);
        self.stop_slow_borrowers(io);
        if self.patience.wait(elapsed, io.settings.timing.give_up_after) {
            self.session.test_cluster(io);
        }
        if self.patience.has_run_out() {
            for id in self.open_txns() {
                let in_doubt = self.txns[&id].may_have_written();
                self.fail(io, id, if in_doubt { Failure::Unknown } else { Failure::Unavailable });
            }
        }
        io.now + interval
    }

    fn lose_session(&mut self) {
        self.kept = Kept::default();
        self.grants.clear();
        self.stray_relays.clear();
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
        self.intake.restart(io.now);
        for id in self.open_txns() {
            self.proceed(io, id);
        }
    }

    fn acknowledge(&mut self, io: &mut Io, durable: &Outcome) {
        for id in self.session.take_records(io, durable, true) {
            let txn = self.txns.get_mut(&id).expect("a transaction is open while its record is");
            txn.record = None;
            if matches!(txn.hold, Hold::Reported) {
                self.intake.note_commit();
                self.finish(io, id, Ok(()));
            } else {
                txn.resume_confirmed(io);
            }
        }
    }

    fn fail(&mut self, io: &mut Io, id: TxnId, failure: Failure) {
        self.let_go(io, id);
        self.txn(id).abandon_run(io);
        self.unpin(io, id);
        self.finish(io, id, Err(failure));
    }

    /// Gives back the pin token, or its place in the queue for that.
    fn unpin(&mut self, io: &mut Io, id: TxnId) {
        if self.txn(id).pins && self.session.stage() == Stage::Serving {
            self.session.send(io, false, ToHub::Unpin(id));
        }
    }

    fn finish(&mut self, io: &mut Io, id: TxnId, result: Result<(), Failure>) {
        let mut txn = self.txns.remove(&id).expect("a transaction ends once");
        self.budget.release(id);
        *(if result.is_ok() { &mut io.counters.committed } else { &mut io.counters.failed }) += 1;
        io.effects.push(Effect::Client(Call::Done(id, result, txn.close_trace(io.now))));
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

    pub fn open_count(&self) -> usize {
        self.txns.len()
    }

    pub fn strain(&self) -> f64 {
        self.strain.get()
    }

    pub fn objects_kept(&self) -> usize {
        self.kept.len()
    }
}
