//! Calls of procedures: transactions whose body the hub may run. `hub/procedures.rs` is the other half.
//!
//! A call is *offered* with its transaction's first request, and never again: one that crashed a hub must not crash the
//! next. If such a call fails before it has run here, its caller may send it again. So its procedure is then not
//! offered for a while.
//!
//! Invariant: an offer is in doubt like a record. The member neither runs that body nor fails it for its deadline until
//! the hub, or after a view change the log, has said that the offer did not commit and never will.

use super::LocalMember;
use super::hold::Hold;
use super::session::SessionStage;
use super::txn::Txn;
use crate::context::Context;
use crate::table::Map;
use crate::types::client::{Call, Failure, MAX_MOVED_BYTES, ProcedureCall, ProcedureId, TxnId};
use crate::types::messages::{AcceptedRecords, CallOffer, CallResult, ToHub};
use crate::types::planted::Bug;
use crate::types::{Effect, NodeId, Rare, Time};
use std::time::Duration;

/// Far longer than a caller waits before it sends a call again.
const WITHHELD_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Calls {
    /// The procedures that may have ended a hub, and until when they are not offered.
    withheld: Map<ProcedureId, Time>,
    unoffered: Map<TxnId, ProcedureCall>,
    /// The last result that it has, if the hub has not been told so.
    collected: Option<TxnId>,
}

impl Calls {
    pub fn add(&mut self, id: TxnId, call: ProcedureCall) {
        if call.args.len() <= MAX_MOVED_BYTES {
            self.unoffered.insert(id, call);
        }
    }

    /// For a request that is about to go to `hub`.
    pub fn offer(&mut self, cx: &Context, hub: Option<NodeId>, txn: &mut Txn) -> Option<Box<CallOffer>> {
        let call = self.take(txn.id).filter(|_| hub != Some(cx.me) && !txn.has_run())?;
        if self.withheld.get(&call.procedure).is_some_and(|&until| cx.now < until) {
            return None;
        }
        let deadline = Some(txn.bounds.deadline).filter(|&deadline| deadline != Time::NEVER);
        (txn.is_offered, txn.procedure) = (true, Some(call.procedure));
        Some(Box::new(CallOffer { call, deadline: deadline.map(|deadline| deadline.0) }))
    }

    pub fn note_failure(&mut self, now: Time, txn: &Txn) {
        if let Some(procedure) = txn.procedure.filter(|_| txn.rare.may_have_ended_hub) {
            self.withheld.insert(procedure, now + WITHHELD_FOR);
        }
    }

    /// Those that it has now will run here.
    pub fn offer_none(&mut self) {
        self.unoffered.clear();
    }

    pub fn take(&mut self, id: TxnId) -> Option<ProcedureCall> {
        if self.unoffered.is_empty() { None } else { self.unoffered.remove(&id) }
    }
}

impl LocalMember {
    pub(super) fn has_offers(&self) -> bool {
        self.txns.values().any(|txn| txn.is_offered)
    }

    /// Ends the calls that the hub has run, and that are durable.
    pub(super) fn collect_results(&mut self, cx: &mut Context, durable: &AcceptedRecords) {
        let results = durable.results(cx.incarnation);
        for result in results {
            if let Some(txn) = self.txns.get_mut(result.txn).filter(|txn| txn.is_offered) {
                self.lease.note_progress();
                txn.book_hosted_run(cx.now, result);
                cx.effects.push(Effect::Client(Call::Returned(result.txn, result.value.clone())));
                self.finish(cx, result.txn, Ok(()));
            } else if let Some((_, place)) = self.orphans.remove(&result.txn) {
                self.places.leave(&place);
            }
        }
        self.calls.collected = results.last().map(|result| result.txn);
        // A few can wait for the next request, and spare the hub a packet.
        if durable.result_bytes() > cx.settings.limits.result_bytes() / 8 {
            self.report_collected(cx);
        }
    }

    pub(super) fn report_collected(&mut self, cx: &mut Context) {
        if let Some(txn) = self.calls.collected.take() {
            self.session.send(cx, false, ToHub::Collected(txn));
        }
    }

    /// The session in which the offers were made is over. Those that are not in `accepted` never will be.
    pub(super) fn void_offers(&mut self, cx: &mut Context, accepted: &AcceptedRecords) {
        let is_forgetful = cx.planted(Bug::RerunHostedCall);
        for txn in self.txns.values_mut().filter(|txn| txn.is_offered) {
            if !accepted.has_result(cx.incarnation, txn.id) || is_forgetful {
                txn.is_offered = false;
                txn.set_hold(Hold::Nothing);
            }
        }
    }

    /// Asks the hub to run no more of the calls whose deadline has passed.
    pub(super) fn expire_offers(&mut self, cx: &mut Context, past_deadline: &[TxnId]) {
        let now = cx.now;
        if self.session.stage() == SessionStage::Serving
            && past_deadline.iter().filter_map(|&id| self.txns.get(id)).any(|txn| txn.has_expired_offer(now))
        {
            self.session.send(cx, true, ToHub::ExpireCalls { until: now.0 });
        }
    }

    /// The hub's answer.
    pub(super) fn offers_expired(&mut self, cx: &mut Context, until: Time, accepted: &AcceptedRecords) {
        for id in self.txns.past_deadline(until) {
            if !self.txns.get(id).is_some_and(|txn| txn.has_expired_offer(until)) {
                continue;
            }
            if accepted.has_result(cx.incarnation, id) {
                self.txns[id].set_hold(Hold::Reported);
            } else {
                cx.reached(Rare::OfferedCallMissesDeadline);
                self.txns[id].is_offered = false;
                self.fail(cx, id, Failure::DeadlineMissed);
            }
        }
    }
}

impl Txn {
    fn has_expired_offer(&self, now: Time) -> bool {
        self.is_offered && matches!(self.hold(), Hold::Asked) && self.bounds.deadline <= now
    }

    fn book_hosted_run(&mut self, now: Time, result: &CallResult) {
        let mut left = self.lap(now);
        let mut take = |micros| {
            let span = Duration::from_micros(micros).min(left);
            left -= span;
            span
        };
        self.trace.contended = true;
        self.trace.travel += take(result.travel_us);
        self.trace.wait_queue += take(result.wait_queue_us);
        self.trace.directory +=
            take(result.age_us.saturating_sub(result.travel_us).saturating_sub(result.wait_queue_us));
        self.trace.log += left;
    }
}
