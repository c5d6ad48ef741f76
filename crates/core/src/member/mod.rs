//! A member: runs this node's transactions, on objects that its hub grants or that it caches.
//!
//! | part | owns |
//! |---|---|
//! | [`txn`] | one transaction, with what it [`wants`], its [`hold`] and its body's [`run`] |
//! | [`rare`] | the part of those that only a retry, a discovery, a clock or the token needs |
//! | [`open_txns`] | the table of those |
//! | [`opening`] | (no state) its beginning and its end |
//! | [`running`] | (no state) the loop that takes a transaction from request to record, by way of [`turns`], [`bodies`], [`steps`] and [`records`] |
//! | [`shelf`] | what finished runs have read and written, until their records are settled |
//! | [`extensions`] | when a body that discovers an object keeps its turn |
//! | [`crowds`] | when undeclared bodies find their objects in a snapshot, and not in turns |
//! | [`refusals`] | (no state) failures that tell of the data, and so wait for the log |
//! | [`snapshots`] | (no state) the short way of a transaction that only reads |
//! | [`reading_on`] | (no state) discovering objects within a snapshot |
//! | [`waiting`] | transactions that sleep until something that they read is different |
//! | [`pinned`] | transactions that have the priority token from the start |
//! | [`timing`] | bodies that run too long, or wait too long for a thread |
//! | [`contention`] | how a transaction meets a conflict; the [`rivals`] are behind it |
//! | [`session`] | the link to the hub, and the records whose fate is not yet known |
//! | [`attaching`] | (no state) what a lost session, and a new one, mean for the transactions |
//! | [`as_guest`] | (no state) what differs in a guest |
//! | [`calls`] | calls of procedures, which it offers to its hub to run |
//! | [`cache`] | the objects that it may use without asking |
//! | [`read_ahead`] | which discovery has followed which |
//! | [`scans`] | the pages of scans that it has asked for |
//! | [`hush`] | transactions that wait while a listing catches up with expiry |
//! | [`standstill`] | a last run, during which nobody else writes |
//! | [`heartbeat`] | whether the hub still answers, while transactions sleep |
//! | [`stalls`] | whether the link to the hub gets anything done, and the way around it |
//! | [`patience`] | (no state) the periodic look at deadlines, bodies and the lease |
//! | [`check`] | (no state) the invariants between all of these |
//! | [`lease`] | when to give up on a cluster that shows no sign of working |
//!
//! Invariant: a transaction has at most one record that may yet be accepted. It is run again only once the
//! hub, or after a view change the log, has said that its record never will be.

mod as_guest;
mod attaching;
mod bodies;
mod cache;
mod calls;
mod check;
mod contention;
mod crowds;
mod extensions;
mod heartbeat;
mod hold;
mod hush;
mod lease;
mod long_reads;
mod open_txns;
mod opening;
mod patience;
mod pinned;
mod rare;
mod read_ahead;
mod reading_on;
mod records;
mod refusals;
mod rivals;
mod run;
mod running;
mod scans;
mod session;
mod shelf;
mod snapshots;
mod stalls;
mod standstill;
mod steps;
mod timing;
mod turns;
mod txn;
mod waiting;
mod wants;

pub(crate) use attaching::Posting;

use crate::admission::{Asking, Budget, BudgetGrantee, KeptValues, Place, Places, Threads};
use crate::context::Context;
use crate::table::Map;
use crate::types::client::{Failure, TxnId};
use crate::types::memory::Memory;
use crate::types::messages::{Answer, Ask, GrantId, OWN_BUSINESS, Report, ToHub, ToMember};
use crate::types::scan::{Scan, ScanId};
use crate::types::{NodeId, ObjectId, Time, Value};
use cache::Cache;
use calls::Calls;
use crowds::Crowds;
use extensions::Extensions;
use heartbeat::HubHeartbeat;
use hold::Hold;
use hush::Hushes;
use lease::Lease;
use open_txns::OpenTxns;
use read_ahead::ReadAhead;
use scans::Asker;
use session::{Session, SessionStage};
use stalls::Stalls;
use standstill::Standstill;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use txn::Txn;
use waiting::Suspended;

/// On a full machine ticks are often late, and waking without one would fill it more.
const LATE_TICKS: u32 = 3;

#[derive(Default)]
pub(crate) struct LocalMember {
    txns: OpenTxns,
    last_txn: u64,
    session: Session,
    cached: Cache,
    calls: Calls,
    read_ahead: ReadAhead,
    crowds: Crowds,
    extensions: Extensions,
    asking: Asking,
    budget: Budget,
    kept: KeptValues,
    places: Places,
    threads: Threads,
    /// Transactions that failed while their request was out. Each keeps its place until the hub replies, or
    /// such requests could pile up there without bound.
    orphans: Map<TxnId, (Ask, Place)>,
    /// Transactions that wait in `places` for a second time. They have no run, and hold nothing.
    stepped_back: Map<TxnId, Box<Txn>>,
    suspended: Suspended,
    heartbeat: HubHeartbeat,
    stalls: Stalls,
    lease: Lease,
    /// They share the session and the lease with the transactions.
    scans: Asker,
    hushes: Hushes,
    standstill: Option<Standstill>,
    /// The hub of its cell in the current view, live or not.
    hub: Option<NodeId>,
    /// See [`Posting`].
    has_lone_hub: bool,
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
    pub memory: Memory,
    /// See [`ToMember::Overdrawn`].
    is_overdrawn: bool,
    /// When its hub last told it of a durable epoch.
    acknowledged_at: Option<Time>,
    /// Until when it counts on the tick that its hub has promised.
    tick_by: Time,
    /// Whether it has ever sent [`ToHub::WantEpoch`]. That may be lost with a session, so it then begins each with one.
    has_wanted_sync: bool,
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
    pub fn scan(&mut self, cx: &mut Context, scan: Scan, max_objects: usize) -> ScanId {
        self.scans.ask(cx, scan, max_objects)
    }

    pub fn end_snapshot(&mut self, cx: &mut Context, cursor: u64) {
        self.scans.end_snapshot(cx, cursor);
    }

    pub fn receive_page(&mut self, cx: &mut Context, answer: Answer) {
        if let Some((id, summary)) = self.scans.receive(cx, answer) {
            self.take_summary(cx, id, summary);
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
        if let ToMember::Attached { attempt, accepted, durable, watched } = message {
            self.session.watched = *watched;
            return self.attached(cx, attempt, &accepted, &durable);
        }
        if self.session.stage() == SessionStage::Attaching {
            return;
        }
        if !self.suspended.is_empty()
            && let Some(ask) = message.ask()
        {
            if matches!(message, ToMember::Refused(_, Failure::OutOfMemory)) && self.suspended.relieve(ask) {
                return;
            }
            self.wake_for(cx, ask);
        }
        match message {
            ToMember::Grant(grant) if grant.ask.txn != OWN_BUSINESS => self.take_grant(cx, *grant),
            ToMember::Durable(durable) => {
                self.acknowledged_at = Some(cx.now);
                self.lease.note_progress();
                self.acknowledge(cx, &durable);
            }
            ToMember::Tick { next_us } => {
                let patience = |us: u32| cx.now + Duration::from_micros(us.into()) * LATE_TICKS;
                self.tick_by = next_us.map_or(Time(0), patience);
            }
            rarer => self.receive_rarer(cx, from, rarer),
        }
    }

    #[inline(never)]
    fn receive_rarer(&mut self, cx: &mut Context, from: NodeId, message: ToMember) {
        match message {
            ToMember::Fenced => self.link_broken(cx, from),
            ToMember::Grant(grant) => self.settle_from_log(cx, &grant),
            ToMember::Snapshot { ask, values, is_counted, kept_as_of } => {
                self.take_snapshot(cx, ask, values, is_counted, kept_as_of)
            }
            ToMember::OrderHandoff { from, object, member, to } => {
                if let Some(turn) =
                    self.turn_of(from).and_then(|id| self.txns.get_mut(id)?.hold_mut().turn_mut())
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
            ToMember::NoRoomYet(ask) if self.is_current(ask) => self.wait_for_room(cx, ask.txn),
            ToMember::Refused(ask, failure) if self.is_current(ask) => self.refused(cx, ask.txn, failure),
            ToMember::RunDiscarded(ask) if self.is_current(ask) => self.txns[ask.txn].count_retry(cx),
            ToMember::CallsExpired { until, accepted } => self.offers_expired(cx, Time(until), &accepted),
            ToMember::Cache(object, mode, value) => {
                self.cached.insert(cx, &self.session, object, mode, value)
            }
            ToMember::Recall(object) => self.cached.give_back(cx, &self.session, object),
            ToMember::Expired { grant, before, writes } => self.take_expiries(cx, grant, before, &writes),
            ToMember::Hush { what, asker, millis } => self.hushes.hear(cx, what, asker, millis),
            ToMember::Memory(memory) => self.memory = memory,
            ToMember::ShortDisks(memory, bytes) => {
                self.memory = Memory { largest_record: Some(bytes), ..memory }
            }
            ToMember::Overdrawn(is_overdrawn) => self.is_overdrawn = is_overdrawn,
            ToMember::Crowd(object) => self.crowds.hear_of(object),
            ToMember::Overdue(id) => self.end_overdue(cx, id),
            ToMember::Refused(ask, _) | ToMember::Withdrawn(ask) | ToMember::NoRoomYet(ask) => {
                self.forget(ask)
            }
            ToMember::Revoked(_)
            | ToMember::RunDiscarded(_)
            | ToMember::Handoff { .. }
            | ToMember::HeadCount(_)
            | ToMember::Durable(_)
            | ToMember::Tick { .. }
            | ToMember::Attached { .. } => {}
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context, node: NodeHealth) -> Time {
        (self.places.is_open, self.is_led) = (node.has_caught_up, node.is_led);
        match self.next_check(cx) {
            Some(check) if self.is_calm(cx) => check,
            _ => self.tend(cx, node),
        }
    }

    /// Whether transactions are open, and wait for nothing but their hub and their bodies. None of the parts that
    /// [`LocalMember::tend`] calls then has anything to do.
    fn is_calm(&self, cx: &Context) -> bool {
        self.is_serving()
            && self.places.all_have_one()
            && self.sleepers.is_empty()
            && self.hushes.hold_nobody()
            && self.standstill.is_none()
            && self.suspended.is_empty()
            && self.heartbeat.is_idle()
            && self.stalls.is_idle(cx, self.hub)
            && self.budget.is_idle()
            && self.asking.is_idle()
            && self.threads.is_idle(cx)
            && self.scans.follows(self.session.id())
    }

    #[inline(never)]
    fn tend(&mut self, cx: &mut Context, node: NodeHealth) -> Time {
        while let Some(&(_, id)) = self.sleepers.first().filter(|(due, _)| *due <= cx.now) {
            self.sleepers.pop_first();
            self.wake(cx, id);
        }
        self.wake_the_hushed(cx);
        let alarm = if self.suspended.is_empty() { Time::NEVER } else { self.wake_those_due(cx) };
        let ping = self.heartbeat.tick(cx, !self.suspended.is_empty());
        let check_timeouts = self.check_timeouts(cx, node).min(self.watch_link(cx));
        self.share_out_budget(cx);
        while let Some((id, bounds, place)) = self.places.next(cx) {
            self.open(cx, id, bounds, place);
        }
        while self.session.stage() == SessionStage::Serving
            && let Some(id) = self.threads.next(cx).or_else(|| self.asking.next(cx))
        {
            self.wake(cx, id);
        }
        let hushed = self.wake_the_hushed(cx).min(self.renew_standstill(cx));
        let sleepers = self.sleepers.first().map_or(Time::NEVER, |&(due, _)| due).min(hushed);
        let wake = sleepers.min(self.session.tick(cx)).min(check_timeouts).min(alarm).min(ping);
        if self.lease.has_run_out() {
            self.scans.give_up(cx);
        }
        self.scans.follow(cx, self.session.id().filter(|_| node.has_caught_up));
        wake
    }

    fn share_out_budget(&mut self, cx: &mut Context) {
        while let Some(grantee) = self
            .budget
            .next(cx.now, &cx.settings.limits, |id| self.txns.get(id).is_some_and(|txn| txn.record.is_some()))
        {
            match grantee {
                BudgetGrantee::Holder(id) if self.txns.get(id).is_some() => self.proceed(cx, id),
                BudgetGrantee::Holder(id) | BudgetGrantee::Sleeper(id) => self.wake(cx, id),
            }
        }
    }

    fn wake(&mut self, cx: &mut Context, id: TxnId) {
        let Some(txn) = self.txns.get_mut(id) else { return self.budget.release(id) };
        txn.set_hold(Hold::Nothing);
        self.proceed(cx, id);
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
        self.txns.get(ask.txn).is_some_and(|txn| txn.has_asked(ask))
    }

    fn turn_of(&self, grant: GrantId) -> Option<TxnId> {
        let id = *self.grants.get(&grant.turn)?;
        matches!(self.txns.get(id)?.hold(), Hold::Turn(turn) if turn.id == grant).then_some(id)
    }
}

/// Read-only inspection.
impl LocalMember {
    pub fn is_serving(&self) -> bool {
        self.places.is_open && self.session.stage() == SessionStage::Serving && !self.lease.has_run_out()
    }

    pub fn hub(&self) -> Option<NodeId> {
        self.session.hub()
    }

    pub fn tick_by(&self) -> Time {
        self.tick_by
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
        self.sleepers.iter().filter(|(due, id)| *due > now && self.txns.get(*id).is_some()).count()
    }

    pub fn objects_cached(&self) -> usize {
        self.cached.len()
    }
}
