//! A member: runs this node's transactions, on objects that its hub grants or that it caches.
//!
//! | part | owns |
//! |---|---|
//! | [`txn`] | one transaction: what it wants, what it holds, and how far its body has got |
//! | [`running`] | (no state) the loop that takes a transaction from request to record |
//! | [`extensions`] | when a body that discovers an object keeps its turn |
//! | [`refusals`] | (no state) failures that tell of the data, and so wait for the log |
//! | [`snapshots`] | (no state) the short way of a transaction that only reads |
//! | [`waiting`] | transactions that sleep until something that they read is different |
//! | [`pinned`] | transactions that have the priority token from the start |
//! | [`timing`] | bodies that run too long, or wait too long for a thread |
//! | [`contention`] | how a transaction meets a conflict; the [`rivals`] are behind it |
//! | [`session`] | the link to the hub, and the records whose fate is not yet known |
//! | [`calls`] | calls of procedures, which it offers to its hub to run |
//! | [`cache`] | the objects that it may use without asking |
//! | [`read_ahead`] | which discovery has followed which |
//! | [`scans`] | the pages of scans that it has asked for |
//! | [`heartbeat`] | whether the hub still answers, while transactions sleep |
//! | [`stalls`] | whether the link to the hub gets anything done, and the way around it |
//! | [`lease`] | when to give up on a cluster that shows no sign of working |
//!
//! Invariant: a transaction has at most one record that may yet be accepted. It is run again only once the
//! hub, or after a view change the log, has said that its record never will be.

mod cache;
mod calls;
mod contention;
mod extensions;
mod heartbeat;
mod lease;
mod pinned;
mod read_ahead;
mod refusals;
mod rivals;
mod running;
mod scans;
mod session;
mod snapshots;
mod stalls;
mod timing;
mod txn;
mod waiting;

use crate::admission::{Asking, Budget, BudgetGrantee, KeptValues, Place, Places, TimeBounds};
use crate::context::Context;
use crate::table::{Map, Set};
use crate::types::Rare;
use crate::types::client::{Call, Failure, MAX_WANTS, Mode, ProcedureCall, Reads, Trace, TxnId, Want, Wants};
use crate::types::messages::{
    AcceptedRecords, Allowance, Answer, Ask, Grant, GrantId, OWN_BUSINESS, Report, ToHub, ToMember,
    TurnRequest,
};
use crate::types::planted::Bug;
use crate::types::scan::{Scan, ScanId};
use crate::types::view::View;
use crate::types::{Effect, Format, NodeId, ObjectId, Time, Value};
use cache::Cache;
use calls::Calls;
use extensions::Extensions;
use heartbeat::HubHeartbeat;
use lease::Lease;
use read_ahead::ReadAhead;
use scans::Asker;
use session::{Session, SessionStage};
use stalls::Stalls;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use txn::{Hold, Txn};
use waiting::Suspended;

/// However long a turn may be. Deadlines and the lease are no more exact than this.
const CHECK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct LocalMember {
    txns: Map<TxnId, Box<Txn>>,
    last_txn: u64,
    session: Session,
    cached: Cache,
    calls: Calls,
    read_ahead: ReadAhead,
    extensions: Extensions,
    asking: Asking,
    budget: Budget,
    kept: KeptValues,
    places: Places,
    /// Transactions that failed while their request was out. Each keeps its place until the hub replies, or
    /// such requests could pile up there without bound.
    orphans: Map<TxnId, (Ask, Place)>,
    /// Whether the view's format has a message for that.
    tells_of_orphans: bool,
    /// Transactions that wait in `places` for a second time. They have no run, and hold nothing.
    stepped_back: Map<TxnId, Box<Txn>>,
    suspended: Suspended,
    heartbeat: HubHeartbeat,
    stalls: Stalls,
    lease: Lease,
    /// They share the session and the lease with the transactions.
    scans: Asker,
    /// The hub of its cell in the current view, live or not.
    hub: Option<NodeId>,
    /// The transaction that each granted turn belongs to.
    grants: Map<u64, TxnId>,
    /// Handoffs that came before their grant, or after its end. The hub makes up for any that are dropped.
    stray_handoffs: Map<GrantId, Vec<(ObjectId, Value)>>,
    /// The line of [`pinned`] transactions. All but the first sleep.
    pinned: VecDeque<TxnId>,
    /// Transactions that wait out a delay.
    sleepers: BTreeSet<(Time, TxnId)>,
    /// Transactions whose runs had long waited for their first thread, at the last check. Oldest first.
    threadless: BTreeSet<(Time, TxnId)>,
    memory_full: bool,
    /// As of the last tick.
    is_led: bool,
    /// `None` while there is nothing to watch.
    last_check: Option<Time>,
}

/// What the rest of the node tells its member.
#[derive(Clone, Copy)]
pub(crate) struct NodeHealth {
    /// It has lately heard a leader.
    pub is_led: bool,
    /// Until it has, transactions and scans wait.
    pub has_caught_up: bool,
    pub disk_hangs: bool,
}

impl LocalMember {
    pub fn submit(
        &mut self,
        cx: &mut Context,
        declared: Wants,
        reads: Reads,
        within: Option<Duration>,
        call: Option<ProcedureCall>,
    ) -> Result<TxnId, Failure> {
        let declared = txn::tidy(declared);
        if declared.len() > MAX_WANTS {
            return Err(Failure::TooLarge);
        }
        if within == Some(Duration::ZERO) {
            return Err(Failure::DeadlineMissed);
        }
        self.last_txn += 1;
        let id = TxnId(self.last_txn);
        if let Some(call) = call {
            self.calls.add(id, call);
        }
        let bounds =
            TimeBounds { submitted: cx.now, deadline: within.map_or(Time::NEVER, |span| cx.now + span) };
        if let Some(place) = self.places.arrive(cx, id, bounds, declared, reads) {
            self.open(cx, id, bounds, place);
        }
        Ok(id)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, cx: &mut Context, unwanted: &[TxnId]) {
        let unwanted = Set::from_iter(unwanted.iter().copied());
        self.fail_waiting(cx, Failure::DeadlineMissed, |id, _| unwanted.contains(&id));
    }

    fn open(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds, place: Place) {
        let txn = match self.stepped_back.remove(&id) {
            Some(mut txn) => {
                txn.place = place;
                txn
            }
            None => Box::new(Txn::new(cx, id, bounds, place)),
        };
        let is_pinned = txn.place.is_pinned;
        self.txns.insert(id, txn);
        if is_pinned {
            self.pin(id);
        }
        self.start(cx, id, bounds);
    }

    fn start(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds) {
        if bounds.deadline <= cx.now {
            self.fail(cx, id, Failure::DeadlineMissed)
        } else {
            self.proceed(cx, id)
        }
    }

    pub fn scan(&mut self, cx: &mut Context, scan: Scan, max_objects: usize) -> ScanId {
        self.scans.ask(cx, scan, max_objects)
    }

    pub fn end_snapshot(&mut self, cx: &mut Context, cursor: u64) {
        self.scans.end_snapshot(cx, cursor);
    }

    pub fn receive_page(&mut self, cx: &mut Context, answer: Answer) {
        self.scans.receive(cx, answer);
    }

    /// There is no session until the view is live.
    pub fn enter(&mut self, cx: &mut Context, view: &View) {
        let former = std::mem::replace(&mut self.hub, view.cell_of(cx.me).map(|cell| view.cells[cell].hub));
        self.heartbeat = HubHeartbeat::new(cx, view, self.hub);
        self.stalls.enter(cx, view, self.hub, former);
        self.extensions = Extensions::new(view);
        self.session.leave_view();
        self.tells_of_orphans = view.format >= Format::FIXES;
        self.lose_session(cx);
    }

    pub fn go_live(&mut self, cx: &Context) {
        self.hub.inspect(|&hub| self.session.join(cx, hub));
    }

    /// The view's recovery, or a load of the log before it, goes on. With much data either may outlast `give_up_after`.
    pub fn hear_of_recovery(&mut self, cx: &Context) {
        self.lease.note_recovery(cx.outbox.view());
    }

    /// `peer` says that its links carry large values. Over slow links that may outlast `give_up_after`.
    pub fn hear_of_transfer(&mut self, cx: &Context, peer: NodeId) {
        if self.hub == Some(peer) {
            self.lease.note_transfer(cx.outbox.view(), cx.settings.timing.give_up_after);
        }
    }

    /// `peer` has answered a ping.
    pub fn hear_from_hub(&mut self, peer: NodeId, is_attached: bool, is_behind_large: bool) {
        if is_attached {
            self.heartbeat.hear_answer(peer);
        }
        if self.hub == Some(peer) {
            self.stalls.hear_answer(is_attached, is_behind_large);
        }
    }

    pub fn hear_echo(&mut self, cx: &Context, peer: NodeId) {
        if self.hub == Some(peer) {
            let opened = self.txns.values().map(|txn| txn.patient_since());
            if self.is_led
                && self.stalls.has_waited_for_large(cx)
                && let Some(oldest) = opened.clone().min()
            {
                self.lease.note_late_packet(
                    cx.outbox.view(),
                    cx.now - oldest,
                    cx.settings.timing.give_up_after,
                );
            }
            self.stalls.hear_echo(opened.chain(self.scans.asked_at()));
        }
    }

    pub fn link_broken(&mut self, cx: &mut Context, peer: NodeId) {
        if self.hub != Some(peer) {
            return;
        }
        self.restart_session(cx);
        self.stalls.end_stall(cx, peer);
        if self.is_led && self.stalls.has_new_hope(cx) {
            self.hear_of_transfer(cx, peer);
        } else if self.stalls.is_hopeless(cx) {
            self.give_up(cx);
            self.scans.give_up(cx);
        }
    }

    fn restart_session(&mut self, cx: &Context) {
        if self.session.restart(cx) {
            self.lose_session(cx);
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: ToMember) {
        if let ToMember::Handoff { to, object, value } = message {
            return self.supply(cx, to, object, value);
        }
        if self.session.hub() != Some(from) {
            return;
        }
        if let ToMember::HeadCount(number) = message {
            return cx.send_now(from, ToHub::Present(number));
        }
        if let ToMember::Attached { attempt, accepted, durable } = message {
            return self.attached(cx, attempt, &accepted, &durable);
        }
        if self.session.stage() == SessionStage::Attaching {
            return;
        }
        if !self.suspended.is_empty()
            && let Some(ask) = message.ask()
        {
            self.wake_for(cx, ask);
        }
        match message {
            ToMember::Fenced if self.stalls.may_be_narrow(cx) => self.restart_session(cx),
            ToMember::Fenced => self.link_broken(cx, from),
            ToMember::Grant(grant) if grant.ask.txn == OWN_BUSINESS => self.settle_from_log(cx, &grant),
            ToMember::Grant(grant) => self.take_grant(cx, *grant),
            ToMember::Snapshot { ask, values, is_counted } => self.take_snapshot(cx, ask, values, is_counted),
            ToMember::OrderHandoff { from, object, member, to } => {
                if let Some(turn) = self.turn_of(from).and_then(|id| self.txns.get_mut(&id)?.hold.turn_mut())
                {
                    turn.handoff_orders.push((object, member, to));
                    // Opening a link takes longer than the handoff saves, so do it while the object is on its
                    // way.
                    if !cx.outbox.has_link(member) {
                        cx.probe(member);
                    }
                }
            }
            ToMember::Revoked(ask) if self.is_current(ask) => self.revoked(cx, ask.txn),
            ToMember::Withdrawn(ask) if self.is_current(ask) => self.withdrawn(cx, ask.txn),
            ToMember::Refused(ask, failure) if self.is_current(ask) => self.refused(cx, ask.txn, failure),
            ToMember::RunDiscarded(ask) if self.is_current(ask) => self.txn(ask.txn).count_retry(cx),
            ToMember::CallsExpired { until, accepted } => self.offers_expired(cx, Time(until), &accepted),
            ToMember::Cache(object, mode, value) => {
                self.cached.insert(cx, &self.session, object, mode, value)
            }
            ToMember::Recall(object) => self.cached.give_back(cx, &self.session, object),
            ToMember::Durable(durable) => {
                self.lease.note_progress();
                self.acknowledge(cx, &durable);
            }
            ToMember::MemoryFull(full) => self.memory_full = full,
            ToMember::Refused(ask, _) | ToMember::Withdrawn(ask) => self.forget(ask),
            ToMember::Revoked(_)
            | ToMember::RunDiscarded(_)
            | ToMember::Handoff { .. }
            | ToMember::HeadCount(_)
            | ToMember::Attached { .. } => {}
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context, node: NodeHealth) -> Time {
        (self.places.is_open, self.is_led) = (node.has_caught_up, node.is_led);
        while let Some(&(_, id)) = self.sleepers.first().filter(|(due, _)| *due <= cx.now) {
            self.sleepers.pop_first();
            self.wake(cx, id);
        }
        let alarm = if self.suspended.is_empty() { Time::NEVER } else { self.wake_those_due(cx) };
        let ping = self.heartbeat.tick(cx, !self.suspended.is_empty());
        let check_timeouts = self.check_timeouts(cx, node).min(self.watch_link(cx));
        self.share_out_budget(cx);
        while let Some((id, bounds, place)) = self.places.next(cx) {
            self.open(cx, id, bounds, place);
        }
        while self.session.stage() == SessionStage::Serving
            && let Some(id) = self.asking.next(cx)
        {
            self.wake(cx, id);
        }
        let sleepers = self.sleepers.first().map_or(Time::NEVER, |&(due, _)| due);
        let wake = sleepers.min(self.session.tick(cx)).min(check_timeouts).min(alarm).min(ping);
        if self.lease.has_run_out() {
            self.scans.give_up(cx);
        }
        self.scans.follow(cx, self.session.id().filter(|_| node.has_caught_up));
        wake
    }

    /// Returns when it next needs a call.
    fn watch_link(&mut self, cx: &mut Context) -> Time {
        let Some(hub) = self.hub else { return Time::NEVER };
        let (wake, is_lost) = self.stalls.tick(cx, hub, &self.session, self.places.is_idle());
        if is_lost {
            self.link_broken(cx, hub);
        }
        wake
    }

    fn share_out_budget(&mut self, cx: &mut Context) {
        while let Some(grantee) = self
            .budget
            .next(&cx.settings.limits, |id| self.txns.get(&id).is_some_and(|txn| txn.record.is_some()))
        {
            match grantee {
                BudgetGrantee::Holder(id) if self.txns.contains_key(&id) => self.proceed(cx, id),
                BudgetGrantee::Holder(id) | BudgetGrantee::Sleeper(id) => self.wake(cx, id),
            }
        }
    }

    fn wake(&mut self, cx: &mut Context, id: TxnId) {
        let Some(txn) = self.txns.get_mut(&id) else { return self.budget.release(id) };
        txn.hold = Hold::Nothing;
        self.proceed(cx, id);
    }

    /// Looks for missed deadlines, overrun bodies and a stalled cluster. It goes early if the node is awake
    /// anyway.
    fn check_timeouts(&mut self, cx: &mut Context, node: NodeHealth) -> Time {
        // Those that sleep expect no commit. But if the leader or the hub is not heard, the node may be cut off.
        let may_sleep = node.is_led && !self.heartbeat.is_missed() || self.suspended.is_empty();
        if self.places.is_idle() && may_sleep && !self.scans.is_waiting() && !self.lease.has_run_out() {
            self.last_check = None;
            self.lease.note_progress();
            return Time::NEVER;
        }
        let interval = (cx.settings.timing.turn_deadline / 2).min(CHECK_AT_LEAST_EVERY);
        let last = *self.last_check.get_or_insert(cx.now);
        if cx.now - last < interval / 2 {
            return last + interval;
        }
        self.last_check = Some(cx.now);
        // Time for which this node was paused counts against nobody.
        let elapsed = (cx.now - last).min(interval * 2);
        self.stray_handoffs.clear();
        let now = cx.now;
        self.fail_open(cx, Failure::DeadlineMissed, |txn| txn.is_overdue(now));
        self.fail_waiting(cx, Failure::DeadlineMissed, |_, bounds| bounds.deadline <= now);
        self.expire_offers(cx);
        self.time_bodies(cx);
        self.stop_slow_borrowers(cx);
        // A node catches up while the cluster commits, unless its own disk hangs.
        let may_answer = node.has_caught_up || !node.disk_hangs;
        if !cx.planted(Bug::NeverGiveUp)
            && self.lease.wait(elapsed, cx.settings.timing.give_up_after)
            && may_answer
        {
            self.test_cluster(cx, node.is_led);
        }
        if self.lease.has_run_out() {
            self.give_up(cx);
        }
        cx.now + interval
    }

    /// Each transaction gets the whole time: it may have been submitted just as the fault ended.
    fn give_up(&mut self, cx: &mut Context) {
        let (now, limit) = (cx.now, cx.settings.timing.give_up_after);
        let open = self.txns.len();
        self.fail_open(cx, Failure::Unavailable, |txn| now - txn.patient_since() >= limit);
        if self.txns.len() < open {
            self.stalls.note_refusal();
        }
        // The bounds of a woken waiter are newer than it is.
        let old = self.stepped_back.values().filter(|txn| now - txn.patient_since() >= limit);
        let old = Set::from_iter(old.map(|txn| txn.id));
        let is_old = |id, bounds: TimeBounds| now - bounds.submitted >= limit || old.contains(&id);
        self.fail_waiting(cx, Failure::Unavailable, is_old);
        self.give_up_on_suspended(cx);
    }

    fn test_cluster(&mut self, cx: &mut Context, is_led: bool) {
        self.session.test_cluster(cx);
        let Some(hub) = self.hub else { return };
        self.stalls.probe(cx, hub);
        if hub != cx.me && cx.now - cx.outbox.health.heard_at(hub) > cx.settings.timing.longest_round_trip() {
            cx.miss_hub();
        }
        // The echo may be far behind.
        if is_led && cx.now - cx.outbox.busy_at(hub) < cx.settings.timing.suspect_after {
            self.hear_of_transfer(cx, hub);
        }
    }

    pub fn test_as_hub(&mut self, cx: &mut Context) {
        if self.hub == Some(cx.me) {
            self.session.test_cluster(cx);
        }
    }

    fn lose_session(&mut self, cx: &Context) {
        if !cx.planted(Bug::SleepThroughLostSession) {
            self.suspended.ring_all_alarms();
        }
        self.cached = Cache::default();
        self.asking.release_all();
        self.grants.clear();
        self.stray_handoffs.clear();
        self.orphans.drain().for_each(|(_, (_, place))| self.places.leave(&place));
        for txn in self.txns.values_mut() {
            txn.note_token_gone();
            match &mut txn.hold {
                _ if txn.is_offered => (txn.hold, txn.may_have_ended_hub) = (Hold::Reported, true),
                Hold::Reported | Hold::Asleep => {}
                // It is acknowledged already, and outlasts the session's window.
                Hold::Snapshot { counted_bytes, .. } => *counted_bytes = 0,
                _ => {
                    txn.hold = Hold::Nothing;
                    self.session.void(txn.record.take());
                }
            }
        }
    }

    fn attached(
        &mut self,
        cx: &mut Context,
        attempt: u32,
        accepted: &AcceptedRecords,
        durable: &AcceptedRecords,
    ) {
        if !self.session.take_attached(cx, attempt, accepted.incarnation, self.has_offers()) {
            return;
        }
        // The hub may be cut off together with this node.
        if self.lease.has_run_out() && self.is_led {
            self.lease.note_progress();
        }
        if self.session.stage() == SessionStage::Serving {
            self.void_offers(cx, accepted);
            self.acknowledge(cx, durable);
            return self.resume_after(cx, accepted);
        }
        // The hub that had this member's records is gone. What became of them is in the log.
        let ask = Ask { txn: OWN_BUSINESS, number: attempt };
        let wants = vec![Want { object: ObjectId::outcomes_of(cx.me), mode: Mode::Read }];
        let request =
            TurnRequest { retries: 1, allowance: Allowance::Full, ..TurnRequest::plain(ask, wants) };
        self.session.send(cx, true, ToHub::Request(Box::new(request)));
    }

    fn settle_from_log(&mut self, cx: &mut Context, grant: &Grant) {
        self.hand_back(cx, grant.id);
        if let (SessionStage::Settling, [(_, logged)]) = (self.session.stage(), &grant.objects[..]) {
            cx.reached(Rare::RecordsSettledFromLog);
            let forgetful = cx.planted(Bug::RerunWithoutSettling);
            let accepted =
                if forgetful { AcceptedRecords::default() } else { AcceptedRecords::from_value(logged) };
            self.session.settled(cx);
            if accepted.results(cx.incarnation).iter().any(|result| self.txns.contains_key(&result.txn)) {
                cx.reached(Rare::HostedCallSettledFromLog);
            }
            self.void_offers(cx, &accepted);
            self.acknowledge(cx, &accepted);
            self.resume_after(cx, &accepted);
        }
    }

    /// Starts everything again, but for the records in `accepted`.
    fn resume_after(&mut self, cx: &mut Context, accepted: &AcceptedRecords) {
        for id in self.session.take_records(cx, accepted, false) {
            let txn = self.txns.get_mut(&id).expect("a transaction is open while its record is");
            (txn.record, txn.hold) = (None, Hold::Nothing);
        }
        for id in self.open_txns() {
            self.txn(id).forget_what_was_weighed(cx);
            self.proceed(cx, id);
        }
    }

    fn acknowledge(&mut self, cx: &mut Context, durable: &AcceptedRecords) {
        self.collect_results(cx, durable);
        for id in self.session.take_records(cx, durable, true) {
            let txn = self.txns.get_mut(&id).expect("a transaction is open while its record is");
            txn.record = None;
            self.lease.note_progress();
            if let Some(failure) = txn.refusal.take() {
                self.confirm_refusal(cx, id, failure);
            } else if matches!(txn.hold, Hold::Reported) {
                let place = self.finish(cx, id, Ok(()));
                self.places.leave(&place);
            } else if txn.has_refused_writes() && !self.memory_full {
                self.proceed(cx, id);
            } else {
                txn.resume_confirmed(cx);
            }
        }
    }

    /// Fails every open transaction whose time `is_up`. One that may have written is in doubt.
    fn fail_open(&mut self, cx: &mut Context, failure: Failure, is_up: impl Fn(&Txn) -> bool) {
        let mut ids = Vec::from_iter(self.txns.values().filter(|txn| is_up(txn)).map(|txn| txn.id));
        ids.sort_unstable();
        for id in ids {
            self.fail(cx, id, if self.txns[&id].may_have_written() { Failure::Unknown } else { failure });
        }
    }

    fn fail_waiting(
        &mut self,
        cx: &mut Context,
        failure: Failure,
        unwanted: impl Fn(TxnId, TimeBounds) -> bool + Copy,
    ) {
        for (id, bounds) in self.places.remove_all(unwanted) {
            self.calls.take(id);
            let unopened = Trace { directory: cx.now - bounds.submitted, ..Trace::default() };
            let trace = self.stepped_back.remove(&id).map_or(unopened, |mut txn| txn.close_trace(cx.now));
            answer(cx, id, Err(failure), trace);
        }
    }

    fn fail(&mut self, cx: &mut Context, id: TxnId, failure: Failure) {
        let unanswered = self.txns[&id].unanswered();
        self.calls.note_failure(cx.now, &self.txns[&id]);
        self.let_go(cx, id);
        self.txn(id).abandon_run(cx);
        self.release_token(cx, id);
        let place = self.finish(cx, id, Err(failure));
        match unanswered {
            Some(ask) => {
                self.orphans.insert(id, (ask, place));
                if self.tells_of_orphans && self.session.stage() == SessionStage::Serving {
                    self.session.send(cx, false, ToHub::Abandoned(id));
                }
            }
            None => self.places.leave(&place),
        }
    }

    /// Gives back the priority token, or its place in the queue for that.
    fn release_token(&mut self, cx: &mut Context, id: TxnId) {
        self.txn(id).note_token_gone();
        if self.txn(id).uses_token && self.session.stage() == SessionStage::Serving {
            self.session.send(cx, false, ToHub::ReleaseToken(id));
        }
    }

    /// The hub has replied to a request that nobody waits for.
    fn forget(&mut self, ask: Ask) {
        if self.orphans.get(&ask.txn).is_some_and(|(orphan, _)| *orphan == ask) {
            self.orphans.remove(&ask.txn).inspect(|(_, place)| self.places.leave(place));
        }
    }

    fn finish(&mut self, cx: &mut Context, id: TxnId, result: Result<(), Failure>) -> Place {
        let mut txn = self.txns.remove(&id).expect("a transaction ends once");
        self.asking.release(id);
        self.budget.release(id);
        self.kept.release(id);
        self.calls.take(id);
        if txn.place.is_pinned {
            self.unpin(cx, &mut txn);
        }
        answer(cx, id, result, txn.close_trace(cx.now));
        txn.place
    }

    /// Ends a turn that no transaction has a use for.
    fn hand_back(&self, cx: &mut Context, grant: GrantId) {
        self.session.send(
            cx,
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

/// The last that is said of a transaction.
fn answer(cx: &mut Context, id: TxnId, result: Result<(), Failure>, trace: Trace) {
    *(if result.is_ok() { &mut cx.counters.committed } else { &mut cx.counters.failed }) += 1;
    cx.effects.push(Effect::Client(Call::Done(id, result, trace)));
}

/// Read-only inspection.
impl LocalMember {
    pub fn is_serving(&self) -> bool {
        self.places.is_open && self.session.stage() == SessionStage::Serving && !self.lease.has_run_out()
    }

    /// Including those that wait for room.
    pub fn open_count(&self) -> usize {
        self.txns.len() + self.places.waiting()
    }

    pub fn suspended_count(&self) -> usize {
        self.suspended.len()
    }

    /// For each open transaction, the size of the values that it has been sent and still holds.
    pub fn held_values(&self) -> impl Iterator<Item = usize> {
        self.txns.values().map(|txn| txn.held_bytes())
    }

    pub fn backing_off(&self, now: Time) -> usize {
        self.sleepers.iter().filter(|(due, id)| *due > now && self.txns.contains_key(id)).count()
    }

    pub fn objects_cached(&self) -> usize {
        self.cached.len()
    }
}
