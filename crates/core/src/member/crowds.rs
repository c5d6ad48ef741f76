//! Bodies that declare nothing, and all begin by discovering one object, to write it.
//!
//! In a *crowd* of them somebody always writes that object between two turns of another. So each would lose a run for
//! each further object that it discovers. Instead they find their objects in a [snapshot](super::reading_on), and lose
//! one run at most: the next has them all in one turn.
//!
//! A body that needs no further object loses none in a turn. So the first of a crowd goes ahead as its *scout*, and the
//! rest wait to see which kind they are. Nothing here affects safety. See `journal/crowds.md`.

use super::LocalMember;
use super::hold::Hold;
use super::rare::Beginning;
use super::run::{Run, RunState};
use super::txn::Txn;
use crate::context::Context;
use crate::table::{Map, Set};
use crate::types::client::{Mode, TxnId, Want};
use crate::types::{ObjectId, Rare, Time};

/// So many of this member's bodies at one object are a crowd. So is one, if its hub has seen others and its turn is contended.
const CROWD: usize = 4;
/// Beyond this many, all are forgotten.
const MOST_NOTED: usize = 1024;

#[derive(Default)]
pub(super) struct Crowds {
    /// Invariant: an entry lasts exactly as long as a transaction [begins at](Txn::begins_at) its object.
    by_object: Map<ObjectId, Crowd>,
    /// The objects at which the last body of a crowd needed no other.
    sufficient: Set<ObjectId>,
}

#[derive(Default)]
struct Crowd {
    bodies: usize,
    has_formed: bool,
    /// The hub has seen more, at other members.
    is_in_cell: bool,
    /// The last body to get past the object went on to another.
    goes_on: bool,
    scout: Option<TxnId>,
    /// Their entries among the sleepers.
    waiting: Vec<(Time, TxnId)>,
}

impl Crowds {
    pub fn hear_of(&mut self, object: ObjectId) {
        self.by_object.entry(object).and_modify(|crowd| crowd.is_in_cell = true);
    }
}

impl LocalMember {
    /// Its body has strayed, and wants what it needs.
    pub(super) fn join_crowd(&mut self, id: TxnId) {
        let txn = &mut self.txns[id];
        if let (true, &[Want { object, .. }]) = (txn.may_join_crowd(), txn.wants()) {
            txn.rare.edit().begins_at = Some(Beginning { object, has_waited: false });
            let crowd = self.crowds.by_object.entry(object).or_default();
            crowd.bodies += 1;
            crowd.has_formed |= crowd.bodies >= CROWD;
        }
    }

    /// Returns whether it has been sent another way than into a turn. If it has one, it gives that back unread.
    #[inline(never)]
    pub(super) fn follow_crowd(&mut self, cx: &mut Context, id: TxnId) -> bool {
        let txn = &mut self.txns[id];
        let may_choose = txn.may_join_crowd() && matches!(txn.hold(), Hold::Nothing | Hold::Turn(_));
        let meets_rivals = matches!(txn.hold(), Hold::Turn(turn) if turn.hot);
        let Some(Beginning { object, has_waited }) =
            txn.rare.edit().begins_at.as_mut().filter(|_| may_choose)
        else {
            return false;
        };
        let crowd = self.crowds.by_object.get_mut(object).expect("it is counted");
        crowd.has_formed |= crowd.is_in_cell && meets_rivals;
        if !crowd.has_formed || self.crowds.sufficient.contains(object) {
            return false;
        }
        if !crowd.goes_on && *crowd.scout.get_or_insert(id) != id {
            // A slow scout holds the rest up for no longer than its turn would have.
            if std::mem::replace(has_waited, true) {
                return false;
            }
            let patience = cx.settings.timing.turn_deadline + cx.settings.timing.widest_rtt * 4;
            crowd.waiting.push((cx.now + patience, id));
            self.sleep(cx, id, patience);
            return true;
        }
        // A lone hub's reservations keep every rival out, so with those a scout loses no run at all.
        let reserves = self.has_lone_hub && !crowd.goes_on;
        self.let_go(cx, id);
        if reserves {
            self.txns[id].rare.edit().has_met_storm = true;
        } else {
            cx.reached(Rare::BodyInCrowdTakesSnapshot);
            self.txns[id].place.takes_snapshot = true;
        }
        self.proceed(cx, id);
        true
    }

    /// Its body has taken its next step, and `goes_on` to another object or does not. Or else it has ended.
    #[inline(never)]
    pub(super) fn leave_crowd(&mut self, cx: &Context, id: TxnId, goes_on: Option<bool>) {
        let Some(Beginning { object, .. }) = self.txns[id].rare.edit().begins_at.take() else { return };
        let Crowds { by_object, sufficient } = &mut self.crowds;
        let crowd = by_object.get_mut(&object).expect("it is counted");
        crowd.goes_on = goes_on.unwrap_or(crowd.goes_on);
        if crowd.goes_on {
            sufficient.remove(&object);
        } else if goes_on.is_some() && crowd.has_formed {
            if sufficient.len() >= MOST_NOTED {
                sufficient.clear();
            }
            sufficient.insert(object);
        }
        if crowd.scout.take_if(|scout| *scout == id).is_some() || goes_on.is_some() {
            for sleeper @ (_, id) in crowd.waiting.drain(..) {
                if self.sleepers.remove(&sleeper) {
                    self.sleepers.insert((cx.now, id));
                }
            }
        }
        crowd.bodies -= 1;
        if crowd.bodies == 0 {
            by_object.remove(&object);
        }
    }
}

impl Txn {
    /// Whether its first run waits for its first object, to write it, and it has no reason to insist on a turn.
    pub fn may_join_crowd(&self) -> bool {
        let is_fresh = |run: &Run| {
            let wants_one = matches!(run.rare.needed[..], [Want { mode: Mode::Write, .. }]);
            matches!(run.state, RunState::NeedsObjects)
                && wants_one
                && run.read.is_empty()
                && run.rare.strays == 1
        };
        self.run.as_ref().is_some_and(is_fresh)
            && self.trace.retries == 0
            && self.place.declared.is_empty()
            && !(self.place.takes_snapshot || self.place.is_revocable || self.uses_token())
            && !(self.rare.has_met_storm || self.rare.discovers_to_write)
            && self.contention.runs_in_turn()
    }
}
