//! Protection for a body that discovers its objects, once it has lost a run to a conflict.
//!
//! Such a body gives its turn back to ask for one more object, and whoever writes in between costs it the
//! run. So while its turn lasts, the root holds back *younger* writers of its objects. Its next request
//! travels ahead of the news that the turn is over, and takes the guards on without a gap.
//!
//! Invariant: a guard lasts only as long as an admitted turn, and one who waits for it claims nothing. So
//! guards cannot deadlock. Nobody waits for a younger transaction, so nobody starves.

use crate::client::{Mode, TxnId};
use crate::directory::{Claim, Request, Ticket};
use crate::table::Map;
use crate::{NodeId, ObjectId, Time};
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

#[derive(Default)]
pub(super) struct Guards {
    guards: Map<ObjectId, Guard>,
    /// Their guard is gone. Oldest first.
    released: BTreeMap<(i64, Ticket), Box<Request>>,
}

struct Guard {
    turn: Ticket,
    owner: (NodeId, Option<TxnId>),
    born: i64,
    waiting: Vec<(i64, Box<Request>)>,
}

impl Guards {
    /// Returns the request, unless it must wait.
    pub fn pass(&mut self, now: Time, request: Box<Request>) -> Option<Box<Request>> {
        if self.guards.is_empty() {
            return Some(request);
        }
        let born = request.born(now);
        let bars = |guard: &Guard| guard.born < born && guard.owner != (request.member, request.guarded);
        let mut writes = request.claims.iter().filter(|claim| claim.mode == Mode::Write);
        let Some(claim) = writes.find(|claim| self.guards.get(&claim.object).is_some_and(bars)) else {
            return Some(request);
        };
        self.guards.get_mut(&claim.object)?.waiting.push((born, request));
        None
    }

    pub fn post(&mut self, now: Time, request: &Request) {
        for claim in &request.claims {
            let (turn, owner, born) = (request.ticket, (request.member, request.guarded), request.born(now));
            let guard =
                self.guards.entry(claim.object).or_insert(Guard { turn, owner, born, waiting: Vec::new() });
            if guard.owner == owner {
                guard.turn = turn;
            } else if born < guard.born {
                (guard.turn, guard.owner, guard.born) = (turn, owner, born);
            }
        }
    }

    pub fn lift(&mut self, turn: Ticket, claims: &[Claim]) {
        for claim in claims {
            if let Entry::Occupied(guard) = self.guards.entry(claim.object)
                && guard.get().turn == turn
            {
                let waiting = guard.remove().waiting.into_iter();
                self.released.extend(waiting.map(|(born, request)| ((born, request.ticket), request)));
            }
        }
    }

    pub fn next_released(&mut self, now: Time) -> Option<Box<Request>> {
        let ((born, _), mut request) = self.released.pop_first()?;
        request.age_us = now.0.saturating_add_signed(born.saturating_neg());
        Some(request)
    }
}
