//! What a member does only if its process is a guest, whose seat changes and which may be frozen at any time.

use super::LocalMember;
use super::session::SessionStage;
use crate::context::Context;
use crate::types::client::{Failure, TxnId};
use crate::types::messages::AcceptedRecords;
use crate::types::planted::Bug;
use crate::types::seats::{Tenancy, Tenant};
use crate::types::{Rare, Time};

impl LocalMember {
    pub fn begin_as_guest(&mut self, tenant: Tenant) {
        self.session.tenant = Some(tenant);
        self.asking.bounds_narrow = true;
        self.scans.count_from(tenant.0);
    }

    /// The last tenancy in which it may have made records.
    pub fn ticket(&self) -> Option<Tenancy> {
        Some(self.session.recorded_as()).filter(|tenancy| tenancy.seat.is_seat())
    }

    /// It is of another cluster, and could pass for somebody else's in this one.
    pub fn forget_ticket(&mut self) {
        self.session.forget_tenancy();
    }

    pub fn is_in_doubt(&self) -> bool {
        self.txns.values().any(|txn| txn.may_have_written())
    }

    /// Whether it expects its hub to say anything soon.
    pub fn awaits_hub(&self) -> bool {
        !self.places.is_idle() || self.scans.is_waiting() || !self.is_serving()
    }

    /// Nobody can tell it what became of its records. Those that wrote nothing are run again.
    pub fn forsake_records(&mut self, cx: &mut Context) {
        self.fail_those_in_doubt(cx);
        self.void_offers(cx, &AcceptedRecords::default());
        self.resume_after(cx, &AcceptedRecords::default());
    }

    /// Otherwise it would take the priority token again, and lose it again, without end.
    pub(super) fn end_overdue(&mut self, cx: &mut Context, id: TxnId) {
        match self.txns.get_mut(id) {
            Some(txn) if txn.is_in_doubt() => txn.rare.edit().is_cancelled = true,
            Some(_) => self.fail(cx, id, Failure::TimeLimit),
            None => {}
        }
    }

    /// It asks again when another of this guest's has ended. With none to wait for, or with the token, it does after a pause.
    pub(super) fn wait_for_room(&mut self, cx: &mut Context, id: TxnId) {
        self.let_go(cx, id);
        let txn = &mut self.txns[id];
        txn.is_offered = false;
        if self.asking.shrink(cx, txn.need()) && !txn.uses_token() || txn.is_overdue(cx.now) {
            self.withdrawn(cx, id)
        } else {
            self.sleep(cx, id, cx.settings.timing.turn_deadline / 4)
        }
    }

    fn fail_those_in_doubt(&mut self, cx: &mut Context) {
        if self.is_in_doubt() && !cx.planted(Bug::RerunAfterLaterTenancy) {
            cx.reached(Rare::GuestFindsItsSeatLentAgain);
            self.fail_open(cx, Failure::Unknown, |txn| txn.may_have_written());
        }
    }

    /// Reads what the log holds for the seat in which it made its records, as if that were its present one.
    ///
    /// | The list is of | So |
    /// |---|---|
    /// | its own tenancy | it is final |
    /// | an earlier one, or there is none | no record of its was durable |
    /// | a later one, or another guest's of the same number | nobody can tell |
    pub(super) fn adopt_outcomes(
        &mut self,
        cx: &mut Context,
        mut logged: AcceptedRecords,
    ) -> AcceptedRecords {
        let own = self.session.recorded_as().incarnation;
        if logged.incarnation == own
            && (logged.tenant == self.session.tenant || cx.planted(Bug::TrustTenancyAlone))
        {
            logged.incarnation = cx.incarnation;
            return logged;
        }
        // A member never changes its incarnation, and theirs are in no order.
        if own != cx.incarnation && logged.incarnation >= own {
            self.fail_those_in_doubt(cx);
        }
        AcceptedRecords::default()
    }

    /// Otherwise each guest that is frozen between two requests would hold somebody up, until its hub has fenced it.
    /// Returns when it next needs a call.
    pub fn return_idle_objects(&mut self, cx: &mut Context) -> Time {
        if self.cached.len() == 0 || !self.txns.is_empty() || self.session.stage() != SessionStage::Serving {
            return Time::NEVER;
        }
        let due = self.acknowledged_at.unwrap_or_default() + cx.settings.timing.turn_deadline / 2;
        if cx.now < due {
            return due;
        }
        self.cached.give_all_back(cx, &self.session);
        Time::NEVER
    }
}
