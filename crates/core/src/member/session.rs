//! A member's link to its hub, and the records whose fate it does not yet know.
//!
//! A *session* lasts from when the member *attaches* (it sends `Attach`, and the hub answers) until it is fenced, its
//! link breaks or the view ends. A record is *settled* once the member knows that it is durable, or never will be.
//!
//! Invariant: no record is made until those of earlier sessions are settled. So all unsettled records are of
//! one view, and the list of accepted records that the log holds for this member is never overwritten while it is needed.

use super::hold::bytes_of;
use super::shelf::Shelf;
use super::txn::Txn;
use crate::context::Context;
use crate::types::Rare;
use crate::types::client::TxnId;
use crate::types::feed::Prefixes;
use crate::types::memory::Memory;
use crate::types::messages::{AcceptedRecords, Record, RecordManner, ToHub};
use crate::types::seats::{Tenancy, Tenant};
use crate::types::{Incarnation, NodeId, ObjectId, Time, Value, ViewId};
use std::collections::VecDeque;
use std::time::Duration;

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LONGEST_RETRY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Session {
    hub: Option<NodeId>,
    stage: SessionStage,
    attempt: u32,
    attempted: Time,
    /// When to send `Attach` next, and how long to wait after that. Each attempt voids the one before.
    retry: Option<(Time, Duration)>,
    last_record: u64,
    /// Their numbers and transactions, oldest first.
    unsettled: VecDeque<(u64, TxnId)>,
    /// The view in which those were made.
    recorded_in: ViewId,
    /// And the id and incarnation that it had then. Only a guest's change.
    recorded_as: Tenancy,
    /// `None` for a member.
    pub tenant: Option<Tenant>,
    /// What its records must have notes on, as the hub has said.
    pub watched: Prefixes,
    shelf: Shelf,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SessionStage {
    #[default]
    Attaching,
    /// It has records of an earlier view, and has asked the log about them.
    Settling,
    Serving,
}

impl Session {
    pub fn hub(&self) -> Option<NodeId> {
        self.hub
    }

    pub fn id(&self) -> Option<(NodeId, u32)> {
        self.hub.filter(|_| self.stage != SessionStage::Attaching).map(|hub| (hub, self.attempt))
    }

    pub fn stage(&self) -> SessionStage {
        self.stage
    }

    pub fn send(&self, cx: &mut Context, urgent: bool, message: ToHub) {
        if let Some(hub) = self.hub {
            cx.send_if(urgent, hub, message);
        }
    }

    pub fn leave_view(&mut self) {
        (self.hub, self.stage, self.retry) = (None, SessionStage::Attaching, None);
    }

    pub fn join(&mut self, cx: &Context, hub: NodeId) {
        self.hub = Some(hub);
        self.retry = Some((cx.now, cx.settings.timing.longest_round_trip()));
    }

    /// Attaches anew. Returns whether there was a session to lose.
    pub fn restart(&mut self, cx: &Context) -> bool {
        let was_attached = self.stage != SessionStage::Attaching;
        if was_attached {
            self.stage = SessionStage::Attaching;
            self.retry = Some((cx.now + FIRST_RETRY, cx.settings.timing.longest_round_trip()));
        } else if let Some((due, _)) = &mut self.retry {
            // The last attempt may be lost, and the next would be seconds away.
            *due = (*due).min(cx.now + cx.settings.timing.turn_deadline);
        }
        was_attached
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context) -> Time {
        if let Some((_, wait)) = self.retry.filter(|&(due, _)| due <= cx.now) {
            // A node that is not ready may be given no transaction, whose wait would show the same.
            if wait > cx.settings.timing.longest_round_trip() {
                cx.miss_hub();
            }
            (self.attempt, self.attempted) = (self.attempt + 1, cx.now);
            self.send(cx, true, ToHub::Attach { incarnation: cx.incarnation, attempt: self.attempt });
            self.retry = Some((cx.now + wait, (wait * 3 / 2).min(LONGEST_RETRY)));
        }
        self.retry.map_or(Time::NEVER, |(due, _)| due)
    }

    /// Takes the hub's answer, if it is to the latest attempt.
    pub fn take_attached(
        &mut self,
        cx: &mut Context,
        attempt: u32,
        incarnation: Incarnation,
        has_offers: bool,
    ) -> bool {
        if self.stage != SessionStage::Attaching || (attempt, incarnation) != (self.attempt, cx.incarnation) {
            return false;
        }
        self.retry = None;
        self.report_slowness(cx);
        let is_same_hub = (self.recorded_in, self.recorded_as.seat) == (cx.outbox.view(), cx.me);
        if self.unsettled.is_empty() && !has_offers || is_same_hub {
            self.settled(cx);
        } else {
            self.stage = SessionStage::Settling;
        }
        true
    }

    /// Otherwise the hub would find out only by fencing this member, and by taking its turns away.
    fn report_slowness(&self, cx: &mut Context) {
        let round_trip = (cx.now - self.attempted).min(cx.settings.timing.longest_round_trip());
        if round_trip > cx.settings.timing.turn_deadline {
            cx.reached(Rare::LinkToHubSlow);
            self.send(cx, false, ToHub::Slow { round_trip_us: round_trip.as_micros() as u32 });
        }
    }

    pub fn settled(&mut self, cx: &Context) {
        (self.stage, self.recorded_in) = (SessionStage::Serving, cx.outbox.view());
        self.recorded_as = Tenancy { seat: cx.me, incarnation: cx.incarnation };
    }

    pub fn has_served(&self) -> bool {
        self.recorded_in != ViewId::default()
    }

    pub fn forget_tenancy(&mut self) {
        (self.recorded_in, self.recorded_as) = Default::default();
    }

    pub fn recorded_as(&self) -> Tenancy {
        self.recorded_as
    }

    pub fn record(
        &mut self,
        txn: Option<TxnId>,
        writes: Vec<(ObjectId, Value)>,
        notes: Value,
        confirms: bool,
        memory: Memory,
    ) -> Record {
        assert!(self.stage == SessionStage::Serving, "earlier records are settled before another is made");
        self.last_record += 1;
        if let Some(txn) = txn {
            self.unsettled.push_back((self.last_record, txn));
        }
        let settled_below = self.oldest_unsettled().unwrap_or(self.last_record);
        Record {
            number: self.last_record,
            settled_below,
            manner: RecordManner { confirms, judged_by: memory.verdict_on(|| bytes_of(&writes)) },
            writes,
            notes,
            charge: Default::default(),
        }
    }

    pub fn unsettled(&self) -> &VecDeque<(u64, TxnId)> {
        &self.unsettled
    }

    fn oldest_unsettled(&self) -> Option<u64> {
        self.unsettled.front().map(|&(number, _)| number)
    }

    /// The writes of a finished run, which must go in the very next record.
    pub fn last_writes(&mut self, cx: &Context, txn: &mut Txn) -> Vec<(ObjectId, Value)> {
        let next = self.last_record + 1;
        self.shelf.make_room(self.oldest_unsettled().unwrap_or(next), next);
        txn.last_writes(cx, &mut self.shelf)
    }

    /// Forgets its record, if it has one. The hub has refused that, or its fate no longer matters.
    #[inline]
    pub fn void(&mut self, txn: &mut Txn) {
        if let Some(number) = txn.record {
            self.forget(number);
            txn.lose_record(&self.shelf);
        }
    }

    #[cold]
    fn forget(&mut self, record: u64) {
        if let Ok(place) = self.unsettled.binary_search_by_key(&record, |&(number, _)| number) {
            self.unsettled.remove(place);
        }
    }

    /// Settles the records that `accepted` covers, or else those that it does not.
    pub fn take_records(&mut self, cx: &Context, accepted: &AcceptedRecords, covered: bool) -> Vec<TxnId> {
        let through = if covered { accepted.through } else { u64::MAX };
        let end = self.unsettled.partition_point(|&(number, _)| number <= through);
        let mut taken = Vec::with_capacity(end);
        for place in 0..end {
            let (number, txn) = self.unsettled[place];
            if accepted.covers(cx.incarnation, number) == covered {
                taken.push(txn);
            } else {
                self.unsettled[place - taken.len()] = (number, txn);
            }
        }
        self.unsettled.drain(end - taken.len()..end);
        taken
    }

    /// Tests whether the cluster still commits. Open transactions may just be in a long wait queue, so the
    /// test is an empty record, which waits for nothing but the log.
    pub fn test_cluster(&mut self, cx: &mut Context) {
        if self.stage == SessionStage::Serving {
            let record = self.record(None, Vec::new(), Value::ABSENT, false, Memory::default());
            self.send(cx, true, ToHub::Test(Box::new(record)));
        }
    }
}
