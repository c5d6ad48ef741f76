//! What holds for a member between any two inputs. The simulator asks.

use super::LocalMember;
use super::hold::Hold;
use super::run::RunState;
use super::txn::Txn;

impl LocalMember {
    /// Panics unless every turn, loan, record and place belongs to a live transaction, and the other way round.
    pub fn check(&self) {
        self.txns.check();
        self.txns.values().for_each(|txn| self.check_txn(txn));
        let count = |is_one: fn(&Txn) -> bool| self.txns.values().filter(|txn| is_one(txn)).count();
        let turns = count(|txn| matches!(txn.hold(), Hold::Turn(_)));
        assert_eq!(self.grants.len(), turns, "a grant outlives its turn");
        let records = count(|txn| txn.record.is_some());
        assert_eq!(self.session.unsettled().len(), records, "a record outlives its transaction");
        assert_eq!(self.places.taken(), self.txns.len() + self.orphans.len(), "a place has no owner");
        for id in self.kept.holders() {
            assert!(self.txns.get(id).is_some(), "values are kept for {id:?}, which is not open");
        }
        for (id, has_permit) in self.threads.claimants() {
            let txn = self.txns.get(id).unwrap_or_else(|| panic!("{id:?} claims a thread, and is not open"));
            assert!(has_permit || txn.run.is_none(), "{id:?} has a run while it waits for a permit");
        }
        if let Some(id) = self.standstill.as_ref().map(|standstill| standstill.txn) {
            let has_token = self.txns.get(id).is_some_and(Txn::uses_token);
            assert!(has_token, "{id:?} has a standstill without the token");
        }
        for (object, id) in self.cached.loans() {
            let holds_it = matches!(self.txns.get(id).map(Txn::hold), Some(Hold::Cached(_)));
            assert!(holds_it, "{object:?} is lent to {id:?}, which does not hold it");
        }
    }

    fn check_txn(&self, txn: &Txn) {
        let id = txn.id;
        if let Hold::Turn(turn) = txn.hold() {
            assert_eq!(self.grants.get(&turn.id.turn), Some(&id), "a turn is not listed");
        }
        if let Some(number) = txn.record {
            let is_listed = self.session.unsettled().binary_search(&(number, id)).is_ok();
            assert!(is_listed, "nothing would settle the record of {id:?}");
        }
        let Some(run) = &txn.run else { return };
        let has_values = run.given.is_some() || txn.hold().objects().is_some();
        assert!(has_values, "the run of {id:?} has lost what it was given");
        let is_shelved = matches!(run.state, RunState::Shelved(_));
        assert!(!is_shelved || txn.record.is_some(), "the run of {id:?} is on the shelf with no record out");
    }

    pub fn paused_bodies(&self) -> usize {
        let runs = self.txns.values().flat_map(|txn| &txn.run);
        runs.filter(|run| matches!(run.state, RunState::NeedsObjects)).count()
    }

    /// How many open transactions have [rare](super::rare) state.
    pub fn troubled(&self) -> usize {
        self.txns.values().filter(|txn| !txn.has_no_rare_state()).count()
    }
}
