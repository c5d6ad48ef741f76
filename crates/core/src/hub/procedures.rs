//! Procedures: running a member's call here, so that a wanted object need not visit that member.
//!
//! The turn is the member's, and is admitted, queued and dropped like any other. Only when it is about to be granted,
//! and others wait for its objects, may the hub *host* it: run the body on its own node, and accept the writes as it
//! would a record. In any doubt the call *goes home*: the member gets an ordinary grant, and runs the body itself. So
//! errors, panics, discoveries and time limits all happen there, as for a closure.
//!
//! Invariant: a call's result is logged in the same epoch as its writes, among the member's accepted records. A turn is
//! hosted once at most, and never after the member has been sent a grant for it.
//!
//! `journal/procedures.md` has the alternatives and the measurements.

use super::Hub;
use crate::context::Context;
use crate::table::Map;
use crate::types::client::{Call, HostedRun, MAX_HELD_BYTES, MAX_MOVED_BYTES, Mode, ProcedureId, RunId};
use crate::types::memory::Memory;
use crate::types::messages::{CallOffer, ToMember};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Effect, MemberIndex, Rare, Time};
use std::time::Duration;

/// A body this short costs the hub no more than a few grants would.
const FREE_TIME: Duration = Duration::from_micros(50);
/// Beyond that, bodies may take one part in so many of the hub's time, after a burst of an eighth of a turn's deadline.
const TIME_SHARE: u32 = 8;
/// A procedure that overran, or that the node would not run, is not hosted for so many turn deadlines.
const BARRED_FOR: u32 = 10;
/// A call may end the process that runs it: first the hub's, and then its caller's.
const NODES_AT_RISK: usize = 2;

#[derive(Default)]
pub(super) struct Procedures {
    /// In the whole cluster. Calls are hosted only while a majority would outlast the nodes at risk.
    pub sound_members: usize,
    majority: usize,
    /// By turn.
    runs: Map<u64, RunAtHub>,
    /// When each procedure will have paid for the time that it has taken. Those with no debt are dropped.
    debts: Map<ProcedureId, Time>,
    /// By member, on its own clock: calls with a deadline up to this must not commit here.
    expired: Map<MemberIndex, u64>,
}

struct RunAtHub {
    id: RunId,
    procedure: ProcedureId,
    began: Option<Time>,
    /// It was under way at the last check. Counting checks means that a hub that was stalled blames no body.
    was_seen: bool,
}

impl Procedures {
    pub fn new(view: &View) -> Procedures {
        Procedures { majority: view.members.len() - view.f(), ..Procedures::default() }
    }

    pub fn needs_watching(&self) -> bool {
        !self.runs.is_empty()
    }

    pub fn forget_session(&mut self, member_index: MemberIndex) {
        self.expired.remove(&member_index);
    }

    fn has_time_for(&self, cx: &Context, procedure: ProcedureId) -> bool {
        self.debts.get(&procedure).is_none_or(|&paid| paid <= cx.now + cx.settings.timing.turn_deadline)
    }

    /// The procedures in debt divide the share between them.
    fn charge(&mut self, now: Time, procedure: ProcedureId, span: Duration) {
        if span > FREE_TIME {
            self.debts.retain(|_, paid| *paid > now);
            let paid = self.debts.remove(&procedure).unwrap_or(now);
            let debtors = self.debts.len() as u32 + 1;
            self.debts.insert(procedure, paid + (span - FREE_TIME) * TIME_SHARE * debtors);
        }
    }

    fn bar(&mut self, cx: &Context, procedure: ProcedureId) {
        self.debts.retain(|_, paid| *paid > cx.now);
        self.debts.insert(procedure, cx.now + cx.settings.timing.turn_deadline * BARRED_FOR);
    }

    fn run(&mut self, id: RunId) -> Option<&mut RunAtHub> {
        self.runs.get_mut(&id.hosted_turn()?).filter(|run| run.id == id)
    }
}

impl Hub {
    /// Called for a turn that could be granted. Returns false if it should be.
    pub(super) fn try_to_host(&mut self, cx: &mut Context, number: u64) -> bool {
        let Some((member_index, offer)) = self.turns.offer_of(number) else { return false };
        let (turn, procedure) = (self.turns.turn(number), offer.call.procedure);
        let bytes = |least| {
            let locks = turn.locks.iter().filter(|lock| lock.mode >= least);
            locks.map(|lock| self.table[lock].size()).sum::<usize>()
        };
        let may = turn.is_awaited(number, &self.table)
            && !turn.is_expired(cx.now)
            && !self.sessions.stands_still(cx.now)
            && self.procedures.sound_members >= self.procedures.majority + NODES_AT_RISK
            && self.procedures.has_time_for(cx, procedure)
            && self.may_commit(cx, member_index, offer)
            // Judged before it is first, too: a call that keeps its offer takes no handoff.
            && bytes(Mode::Write) <= cx.settings.limits.light_bytes()
            && bytes(Mode::Read) <= MAX_HELD_BYTES;
        if !may {
            self.turns.drop_offer(number);
        } else if turn.is_first() {
            let id = RunId::hosted(number, cx.outbox.view());
            let objects = turn.locks.iter().map(|lock| (lock.object, self.table[lock].value().clone()));
            cx.effects.push(Effect::Client(Call::Host(id, offer.call.clone(), objects.collect())));
            self.procedures.runs.insert(number, RunAtHub { id, procedure, began: None, was_seen: false });
            self.turns.host(cx.now, number);
        }
        may
    }

    /// Results stay among a member's accepted records until it has collected them, so there is room for only so many.
    fn may_commit(&self, cx: &Context, member_index: MemberIndex, offer: &CallOffer) -> bool {
        let expired =
            self.procedures.expired.get(&member_index).filter(|_| !cx.planted(Bug::HostExpiredCall));
        offer.deadline.zip(expired).is_none_or(|(deadline, &expired)| deadline > expired)
            && self.sessions.result_bytes(member_index) < cx.settings.limits.result_bytes()
            && self.sessions.memory().is_some_and(Memory::takes_anything)
    }

    /// A thread has come to a hosted run. Returns whether it may start.
    pub fn hosted_run_begins(&mut self, cx: &mut Context, id: RunId) -> bool {
        let Some(run) = self.procedures.run(id) else { return false };
        run.began = Some(cx.now);
        let procedure = run.procedure;
        let may = self.procedures.has_time_for(cx, procedure);
        if let (false, Some(number)) = (may, id.hosted_turn()) {
            self.procedures.runs.remove(&number);
            cx.effects.push(Effect::Client(Call::Abandon(id)));
            self.send_home(cx, number, false);
        }
        may
    }

    pub fn hosted_run_ended(&mut self, cx: &mut Context, id: RunId, end: HostedRun) {
        let (Some(_), Some(number)) = (self.procedures.run(id), id.hosted_turn()) else { return };
        let run = self.procedures.runs.remove(&number).expect("it was just found");
        self.procedures.charge(cx.now, run.procedure, cx.now - run.began.unwrap_or(cx.now));
        match end {
            HostedRun::Returned { writes, result }
                if result.len() <= MAX_MOVED_BYTES
                    && writes.iter().map(|(_, value)| value.len()).sum::<usize>()
                        <= cx.settings.limits.light_bytes()
                    && self.turns.may_write(number, &writes)
                    && !(self.view.feed.is_on() && self.turns.has_hollow_objects(number, &self.table)) =>
            {
                let notes = self.describe(cx, number, &writes);
                self.turns.hold_result(number, writes, notes, result)
            }
            HostedRun::Returned { .. } | HostedRun::Failed => self.send_home(cx, number, true),
            HostedRun::Refused => {
                cx.reached(Rare::HostRefusesProcedure);
                self.procedures.bar(cx, run.procedure);
                self.send_home(cx, number, false);
            }
        }
    }

    /// Called for a turn that is ready to end. If it was hosted, this is its commit point. Returns false if it goes home
    /// instead.
    pub(super) fn commit_if_hosted(&mut self, cx: &mut Context, number: u64) -> bool {
        let Some((member_index, offer)) = self.turns.offer_of(number) else { return true };
        if !self.may_commit(cx, member_index, offer) {
            self.send_home(cx, number, true);
            return false;
        }
        let (writes, notes, result) = self.turns.take_result(cx.now, number);
        cx.counters.hosted_calls += 1;
        self.apply(cx, writes, &notes, &[]);
        let accepted = self.sessions.accepted(member_index);
        self.epochs.note_result(member_index, accepted, result.clone());
        accepted.add_result(result);
        true
    }

    /// The member wants to fail its calls whose deadline has passed, and must first know which have committed.
    pub(super) fn expire_calls(&mut self, cx: &mut Context, member_index: MemberIndex, until: u64) {
        let expired = self.procedures.expired.entry(member_index).or_default();
        *expired = until.max(*expired);
        let accepted = Box::new(self.sessions.accepted(member_index).clone());
        cx.send_now(self.sessions.id(member_index), ToMember::CallsExpired { until, accepted });
    }

    /// Sends home the calls whose bodies are still running, or have still no thread.
    pub(super) fn stop_late_runs(&mut self, cx: &mut Context) {
        let late = self.procedures.runs.extract_if(|_, run| std::mem::replace(&mut run.was_seen, true));
        for (number, run) in Vec::from_iter(late) {
            cx.reached(Rare::HostedRunIsLate);
            cx.effects.push(Effect::Client(Call::Abandon(run.id)));
            self.procedures.bar(cx, run.procedure);
            self.send_home(cx, number, run.began.is_some());
        }
    }

    /// The view is over.
    pub fn abandon_hosted_runs(&mut self, cx: &mut Context) {
        let runs = self.procedures.runs.drain();
        cx.effects.extend(runs.map(|(_, run)| Effect::Client(Call::Abandon(run.id))));
    }

    fn send_home(&mut self, cx: &mut Context, number: u64, has_run: bool) {
        if let (Some((member_index, ask)), true) = (self.turns.stop_hosting(number), has_run) {
            cx.reached(Rare::HostedCallGoesHome);
            cx.send(self.sessions.id(member_index), ToMember::RunDiscarded(ask));
        }
    }
}
