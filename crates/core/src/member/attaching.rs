//! Losing a session and gaining the next, and what that means for the open transactions.
//!
//! A record of an earlier session is settled by the hub that took it, or after a view change by the log.

use super::LocalMember;
use super::cache::Cache;
use super::extensions::Extensions;
use super::heartbeat::HubHeartbeat;
use super::hold::Hold;
use super::session::SessionStage;
use crate::context::Context;
use crate::types::Rare;
use crate::types::Time;
use crate::types::client::{Mode, Want};
use crate::types::messages::{AcceptedRecords, Allowance, Ask, Grant, OWN_BUSINESS, ToHub, TurnRequest};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{NodeId, ObjectId};

use super::stalls;
use crate::types::ViewId;

/// All that a member needs to know of a view.
pub(crate) struct Posting {
    pub view: ViewId,
    /// `None` if the view has no place for it.
    pub hub: Option<NodeId>,
    /// Nodes by way of which it may reach that hub, should the link stall.
    pub ways: Vec<NodeId>,
    /// Its hub is known to be the only one, and so to see every rival.
    pub has_lone_hub: bool,
}

impl Posting {
    pub fn of(view: &View, member: NodeId) -> Posting {
        let hub = view.cell_of(member).map(|cell| view.cells[cell].hub);
        Posting {
            view: view.id,
            hub,
            ways: stalls::ways(view, member, hub),
            has_lone_hub: view.cells.len() == 1,
        }
    }
}

impl LocalMember {
    /// There is no session until the view is live.
    pub fn enter(&mut self, cx: &mut Context, posting: Posting) {
        let former = std::mem::replace(&mut self.hub, posting.hub);
        self.heartbeat = HubHeartbeat::new(cx, self.hub);
        self.stalls.enter(cx, posting.ways, self.hub, former);
        (self.extensions, self.has_lone_hub) = (Extensions::new(), posting.has_lone_hub);
        self.session.leave_view();
        // A question may come before the next poll, and a guest must send nothing behind its knock.
        self.scans.follow(cx, None);
        self.lose_session(cx);
    }

    pub fn go_live(&mut self, cx: &Context) {
        self.hub.inspect(|&hub| self.session.join(cx, hub));
    }

    pub fn want_sync(&mut self, cx: &mut Context) {
        self.has_wanted_sync = true;
        if self.session.stage() != SessionStage::Attaching {
            self.session.send(cx, false, ToHub::WantEpoch);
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

    pub(super) fn restart_session(&mut self, cx: &Context) {
        if self.session.restart(cx) {
            self.lose_session(cx);
        }
    }

    pub(super) fn lose_session(&mut self, cx: &Context) {
        if !cx.planted(Bug::SleepThroughLostSession) {
            self.suspended.ring_all_alarms();
        }
        (self.cached, self.tick_by, self.is_overdrawn) = (Cache::default(), Time(0), false);
        self.asking.release_all();
        self.drop_standstill();
        self.hushes.forget_standstills(cx.now);
        self.grants.clear();
        self.stray_handoffs.clear();
        self.orphans.drain().for_each(|(_, (_, place))| self.places.leave(&place));
        for txn in self.txns.values_mut() {
            txn.note_token_gone();
            txn.run.iter_mut().for_each(|run| run.rare.edit().has_lost_session = true);
            if txn.is_offered {
                txn.set_hold(Hold::Reported);
                txn.rare.edit().may_have_ended_hub = true;
            }
            match txn.hold_mut() {
                Hold::Reported | Hold::Asleep | Hold::Hushed => {}
                // It is acknowledged already, and outlasts the session's window.
                Hold::Snapshot { counted_bytes, kept_as_of, .. } => (*counted_bytes, *kept_as_of) = (0, None),
                _ => {
                    txn.set_hold(Hold::Nothing);
                    self.session.void(txn);
                }
            }
        }
    }

    #[cold]
    pub(super) fn attached(
        &mut self,
        cx: &mut Context,
        attempt: u32,
        accepted: &AcceptedRecords,
        durable: &AcceptedRecords,
    ) {
        if !self.session.take_attached(cx, attempt, accepted.incarnation, self.has_offers()) {
            return;
        }
        if self.has_wanted_sync {
            self.want_sync(cx);
        }
        // The hub may be cut off together with this node.
        if self.lease.has_run_out() && self.is_led {
            self.lease.start_over();
        }
        if self.session.stage() == SessionStage::Serving {
            self.void_offers(cx, accepted);
            self.acknowledge(cx, durable);
            return self.resume_after(cx, accepted);
        }
        // The hub that had this member's records is gone. What became of them is in the log.
        let ask = Ask { txn: OWN_BUSINESS, number: attempt };
        let wants =
            vec![Want { object: ObjectId::outcomes_of(self.session.recorded_as().seat), mode: Mode::Read }];
        let request =
            TurnRequest { retries: 1, allowance: Allowance::Full, ..TurnRequest::plain(ask, wants) };
        self.session.send(cx, true, ToHub::Request(Box::new(request)));
    }

    pub(super) fn settle_from_log(&mut self, cx: &mut Context, grant: &Grant) {
        self.hand_back(cx, grant.id);
        if let (SessionStage::Settling, [(_, logged)]) = (self.session.stage(), &grant.objects[..]) {
            cx.reached(Rare::RecordsSettledFromLog);
            let forgetful = cx.planted(Bug::RerunWithoutSettling);
            let accepted =
                if forgetful { AcceptedRecords::default() } else { AcceptedRecords::from_value(logged) };
            let accepted = self.adopt_outcomes(cx, accepted);
            self.session.settled(cx);
            if accepted.results(cx.incarnation).iter().any(|result| self.txns.get(result.txn).is_some()) {
                cx.reached(Rare::HostedCallSettledFromLog);
            }
            self.void_offers(cx, &accepted);
            self.acknowledge(cx, &accepted);
            self.resume_after(cx, &accepted);
        }
    }

    /// Starts everything again, but for the records in `accepted`.
    pub(super) fn resume_after(&mut self, cx: &mut Context, accepted: &AcceptedRecords) {
        for id in self.session.take_records(cx, accepted, false) {
            let txn = &mut self.txns[id];
            self.session.void(txn);
            txn.set_hold(Hold::Nothing);
        }
        for id in self.txns.ids(|_| true) {
            self.txns[id].forget_what_was_weighed(cx);
            self.proceed(cx, id);
        }
    }
}
