//! Keeps reservations from starving other requests.
//!
//! A request needs all its objects unreserved at once. If reservations could come and go on each of them,
//! that might not happen until their head start had run out. So once a request is held up, no younger body
//! may reserve its objects until it has been admitted.

use super::Seniority;
use crate::table::{Map, Set};
use crate::types::client::Mode;
use crate::types::messages::{Request, Ticket};
use crate::types::{ObjectId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Precedence {
    /// With the objects that each would write.
    delayed: Map<Ticket, (Seniority, Vec<ObjectId>)>,
    objects: Map<ObjectId, PrecedenceQueue>,
    released: BTreeMap<Seniority, Box<Request>>,
}

/// Invariant: everyone in `behind` is younger than the first of `writers`.
#[derive(Default)]
struct PrecedenceQueue {
    writers: BTreeSet<Seniority>,
    behind: BTreeMap<Seniority, Box<Request>>,
}

impl Precedence {
    pub fn note_delayed(&mut self, now: Time, request: &Request) {
        self.delayed.entry(request.ticket).or_insert_with(|| {
            let writes = request.claims.iter().filter(|claim| claim.mode == Mode::Write);
            let (seniority, objects) =
                (request.seniority(now), Vec::from_iter(writes.map(|claim| claim.object)));
            for &object in &objects {
                self.objects.entry(object).or_default().writers.insert(seniority);
            }
            (seniority, objects)
        });
    }

    /// Returns a request that wants reservations, unless it must wait.
    pub fn pass(&mut self, now: Time, request: Box<Request>) -> Option<Box<Request>> {
        let seniority = request.seniority(now);
        let is_owed = |object: &ObjectId| self.objects.get(object).is_some_and(|queue| queue.bars(seniority));
        let Some(object) = request.claims.iter().map(|claim| claim.object).find(is_owed) else {
            return Some(request);
        };
        self.objects.get_mut(&object)?.behind.insert(seniority, request);
        None
    }

    /// The request is admitted, or climbs.
    pub fn note_decided(&mut self, ticket: Ticket) {
        if self.delayed.is_empty() {
            return;
        }
        let Some((seniority, objects)) = self.delayed.remove(&ticket) else { return };
        for object in objects {
            // Only a malformed request names an object twice.
            let Some(queue) = self.objects.get_mut(&object) else { continue };
            queue.writers.remove(&seniority);
            while queue.behind.first_key_value().is_some_and(|(&next, _)| !queue.bars(next)) {
                self.released.extend(queue.behind.pop_first());
            }
            if queue.writers.is_empty() {
                assert!(queue.behind.is_empty(), "a request waits behind nobody");
                self.objects.remove(&object);
            }
        }
    }

    /// Takes out those of these requests that it holds, and returns them. They have yet to be noted as decided.
    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> Vec<Ticket> {
        let lines = self.objects.values_mut().map(|queue| &mut queue.behind).chain([&mut self.released]);
        let taken =
            lines.flat_map(|line| line.extract_if(.., |_, request| tickets.contains(&request.ticket)));
        taken.map(|(_, request)| request.ticket).collect()
    }

    pub fn next_released(&mut self, now: Time) -> Option<Box<Request>> {
        self.released.pop_first().map(|(seniority, request)| request.aged(seniority, now))
    }
}

impl PrecedenceQueue {
    fn bars(&self, seniority: Seniority) -> bool {
        self.writers.first().is_some_and(|&first| first < seniority)
    }
}
