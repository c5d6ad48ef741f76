//! When a body that discovers an object keeps its turn, and asks its hub for an extension (`hub/extensions.rs`).
//!
//! Only a second run does. A first gives its turn back, which holds nobody up, and the second then often needs no more
//! than the first had found. A third has met rivals head-on, which only reservations can settle.
//! A reader that has asked for locks extends from its first run on.
//!
//! A run that gives its turn back after all has held others up in vain. Where that is common, a member stops asking.

use super::LocalMember;
use super::hold::Hold;
use super::txn::Txn;
use super::wants::tidied;
use crate::admission::{Credit, MOST_EXTENSIONS};
use crate::context::Context;
use crate::quota::Width;
use crate::types::client::{Mode, TxnId, Want};
use crate::types::messages::{GrantId, ToHub};

#[derive(Default)]
pub(super) struct Extensions {
    /// Each extension earns, and pays more if it is withdrawn.
    credit: Credit,
}

impl Extensions {
    pub fn new() -> Extensions {
        Extensions { credit: Credit::FULL }
    }

    /// Whether a run that has had so many may ask for another.
    fn may_ask(&mut self, had: u8) -> bool {
        if had == MOST_EXTENSIONS {
            self.credit.forfeit();
            return false;
        }
        let may = had > 0 || self.credit.allows_one();
        if may {
            self.credit.earn();
        }
        may
    }
}

impl LocalMember {
    /// Returns false if it must give its turn back. Otherwise it waits for the new objects as it would for handoffs.
    pub(super) fn extend_turn(&mut self, cx: &mut Context, id: TxnId) -> bool {
        let txn = &mut self.txns[id];
        let Some((grant, wants)) = txn.extension(cx) else { return false };
        let run = txn.run.as_mut().expect("it has stepped");
        run.rare.edit().extensions =
            run.rare.extensions.filter(|&had| self.extensions.may_ask(had)).map(|had| had + 1);
        if run.rare.extensions.is_none() {
            return false;
        }
        self.cached.give_back_conflicting(cx, &self.session, &wants);
        txn.want_also(&wants);
        self.session.send(cx, true, ToHub::Extend { ask: txn.latest_ask(), grant, wants });
        true
    }

    /// It gives its turn back after all.
    pub(super) fn extension_withdrawn(&mut self, cx: &mut Context, id: TxnId) {
        self.extensions.credit.pay();
        self.let_go(cx, id);
        let txn = &mut self.txns[id];
        txn.run.iter_mut().for_each(|run| run.rare.edit().extensions = None);
        txn.want_what_its_run_needs();
        self.proceed_out_of_turn(cx, id);
    }
}

impl Txn {
    /// The turn to extend, and by what, if that could save its run.
    fn extension(&self, cx: &Context) -> Option<(GrantId, Vec<Want>)> {
        let (Hold::Turn(turn), Some(run)) = (self.hold(), &self.run) else { return None };
        let is_at_risk = turn.hot && self.contention.conflicts() == 1 && !self.uses_token();
        // Readers with reservations go side by side anyway, and an extended turn would keep its writers waiting in line.
        let writes = self.wants().iter().any(|want| want.mode == Mode::Write);
        // Its grant may have been replaced while it ran.
        let keeps_locks = self.place.locks_reads && !self.rare.strayed && !self.uses_token();
        if !(is_at_risk && writes || keeps_locks)
            || !self.objects().is_some_and(|objects| self.agrees_with(objects))
        {
            return None;
        }
        let wants = tidied(run.needs().filter(|&want| !self.has(want)));
        // A reader that has come to write would wait for its own turn.
        let is_new = |want: &Want| !self.has(Want { mode: Mode::Read, ..*want });
        let is_narrow = Width::of(cx, self.wants().len() + wants.len()) == Width::Narrow;
        (is_narrow && wants.iter().all(is_new)).then_some((turn.id, wants))
    }
}
