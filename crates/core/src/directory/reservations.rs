//! Protection for bodies that discover their objects.
//!
//! Such a body gives its turn back to ask for one more object, and whoever writes in between costs it the
//! run. So it becomes a *reservation holder*: a vertex holds back writers of its objects until its latest
//! turn is over. Its next request travels ahead of that news, so the reservations pass from turn to turn
//! without a gap, and need no timer.
//!
//! A request reserves at the vertices that it passes, and a writer waits at the one that would admit it. So a
//! conflict within a cell is settled at its hub, however far away the holder's next object is.
//!
//! Invariant: a request waits only for a reservation holder of higher rank, and claims nothing meanwhile. So
//! reservations cannot deadlock. Rank is by age, with a bounded head start for reservation holders, so only so
//! many can ever outrank a request.

use super::Seniority;
use crate::table::{Map, Set};
use crate::types::client::{Mode, TxnId};
use crate::types::messages::{Claim, Request, Ticket};
use crate::types::settings::Timing;
use crate::types::{NodeId, ObjectId, Time};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};

/// A holder ranks as if it were older by this many turn deadlines. Otherwise it would lose to all who had
/// queued longer.
const HEAD_START: u32 = 5;
/// Against others who want reservations, each retry after the second earns another head start, up to this many. By age alone the youngest of a crowd would
/// lose to each of the others in turn, and end at the token.
const MOST_HEAD_STARTS: u8 = 4;

pub(super) struct Reservations {
    head_start_us: i64,
    reservers: Map<Owner, ReservationHolder>,
    /// By each holder's latest request. Its reservations end when that turn does.
    latest: Map<Ticket, Owner>,
    objects: Map<ObjectId, ReservedObject>,
    /// Requests that waited for a reservation that has ended.
    released: BTreeMap<Seniority, Box<Request>>,
    /// The token's reservations that have ended, of which the vertices below have yet to hear.
    lifted: VecDeque<ReservedSet>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Owner {
    /// Whoever holds the priority token. It outranks everyone.
    Token,
    Txn(NodeId, TxnId),
}

struct ReservationHolder {
    seniority: Seniority,
    ranks: Ranks,
    latest: Ticket,
    /// What its last request to be admitted, or to climb, reserved.
    reserved_set: ReservedSet,
}

/// The objects that were reserved on the way to one turn.
#[derive(Clone)]
pub(crate) struct ReservedSet {
    pub ticket: Ticket,
    /// Sorted.
    pub claims: Box<[Claim]>,
    /// The turn has asked for more.
    is_extended: bool,
}

impl ReservedSet {
    pub fn has(&self, object: ObjectId) -> bool {
        self.claims.binary_search_by_key(&object, |claim| claim.object).is_ok()
    }

    /// Whether the request wants just what the turn had, and in the same modes.
    pub fn is_all_of(&self, request: &Request) -> bool {
        let want = |claim: &Claim| (claim.object, claim.mode);
        !self.is_extended && self.claims.iter().map(want).eq(request.claims.iter().map(want))
    }
}

/// The least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReservationRank {
    Token,
    Aged(Seniority),
}

/// A holder's rank against a plain request, and against one that wants reservations.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Ranks {
    plain: ReservationRank,
    rival: ReservationRank,
}

#[derive(Default)]
struct ReservedObject {
    by: SmallVec<[(Ranks, Mode); 1]>,
    waiting: Vec<(Seniority, Box<Request>)>,
}

impl Reservations {
    pub fn new(timing: &Timing) -> Reservations {
        Reservations {
            head_start_us: (timing.turn_deadline * HEAD_START).as_micros() as i64,
            reservers: Map::default(),
            latest: Map::default(),
            objects: Map::default(),
            released: BTreeMap::new(),
            lifted: VecDeque::new(),
        }
    }

    /// An object for which the request must wait, and the highest rank that it waits for there.
    pub fn obstacle(&self, now: Time, request: &Request) -> Option<(ObjectId, ReservationRank)> {
        if self.objects.is_empty() {
            return None;
        }
        let rank = match self.is_reserver(request) {
            true => self.holder_ranks(now, request).1.rival,
            false => ReservationRank::Aged(request.seniority(now)),
        };
        request.claims.iter().find_map(|claim| {
            // A reader harms no holder. But a reader that wants reservations itself would lose to a holder
            // that writes.
            let clashes =
                |mode| claim.mode == Mode::Write || (mode == Mode::Write && request.reserved.is_some());
            let clashing = self.objects.get(&claim.object)?.by.iter().filter(|&&(_, mode)| clashes(mode));
            let ranks = clashing
                .map(|(ranks, _)| if request.wants_reservations() { ranks.rival } else { ranks.plain });
            Some((claim.object, ranks.min().filter(|&other| other < rank)?))
        })
    }

    /// A reservation holder keeps its reservations while it waits.
    pub fn wait(&mut self, now: Time, object: ObjectId, request: Box<Request>) {
        if let Some(owner) = owner_of(&request)
            && let Some(reserver) = self.reservers.get_mut(&owner)
        {
            self.latest.remove(&std::mem::replace(&mut reserver.latest, request.ticket));
            self.latest.insert(request.ticket, owner);
        }
        let reserved = self.objects.get_mut(&object).expect("a request waits only for what is reserved");
        assert!(!reserved.by.is_empty(), "a request waits for {object:?}, which nobody will release");
        reserved.waiting.push((request.seniority(now), request));
    }

    /// Reserves the objects of a request that is admitted or climbs, in place of those of its transaction's last
    /// request.
    pub fn reserve(&mut self, now: Time, request: &Request) {
        let owner = owner_of(request).expect("only a request that asks for reservations gets them");
        let (seniority, ranks) = self.holder_ranks(now, request);
        for claim in &request.claims {
            self.objects.entry(claim.object).or_default().by.push((ranks, claim.mode));
        }
        self.lift(owner);
        let reserved_set =
            ReservedSet { ticket: request.ticket, claims: request.claims[..].into(), is_extended: false };
        self.reservers
            .insert(owner, ReservationHolder { seniority, ranks, latest: request.ticket, reserved_set });
        if owner != Owner::Token {
            self.latest.insert(request.ticket, owner);
        }
    }

    pub fn note_extended(&mut self, ticket: Ticket) {
        if let Some(holder) = self.latest.get(&ticket).and_then(|owner| self.reservers.get_mut(owner)) {
            holder.reserved_set.is_extended = true;
        }
    }

    /// Those who wait for that request's reservations are looked at again. Returns the reservations, which stand.
    pub fn release_those_behind(&mut self, ticket: Ticket) -> Option<ReservedSet> {
        let reserved_set = &self.reservers.get(self.latest.get(&ticket)?)?.reserved_set;
        for claim in &reserved_set.claims {
            self.released.extend(self.objects.get_mut(&claim.object)?.waiting.drain(..));
        }
        Some(reserved_set.clone())
    }

    /// Whether any reservations will end with that turn.
    pub fn end_with(&self, ticket: Ticket) -> bool {
        self.latest.contains_key(&ticket)
    }

    /// Returns the reservations that end with it.
    pub fn turn_ended(&mut self, ticket: Ticket) -> Option<ReservedSet> {
        self.end(*self.latest.get(&ticket)?)
    }

    pub fn lift(&mut self, owner: Owner) {
        let ended = self.end(owner);
        self.lifted.extend(ended.filter(|_| owner == Owner::Token));
    }

    fn end(&mut self, owner: Owner) -> Option<ReservedSet> {
        let ReservationHolder { ranks, latest, reserved_set, .. } = self.reservers.remove(&owner)?;
        self.latest.remove(&latest);
        for claim in &reserved_set.claims {
            let reserved =
                self.objects.get_mut(&claim.object).expect("a reservation holder's objects are reserved");
            let place = reserved.by.iter().position(|&reservation| reservation == (ranks, claim.mode));
            reserved
                .by
                .swap_remove(place.expect("a reservation holder has a reservation on each of its objects"));
            // Unless it has just made the same reservation again.
            if !reserved.by.contains(&(ranks, claim.mode)) {
                self.released.extend(reserved.waiting.drain(..));
            }
            if reserved.by.is_empty() {
                self.objects.remove(&claim.object);
            }
        }
        Some(reserved_set)
    }

    /// Takes out those of these requests that it holds, and returns them.
    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> Vec<Ticket> {
        let withdrawn =
            self.held().map(|request| request.ticket).filter(|ticket| tickets.contains(ticket)).collect();
        for object in self.objects.values_mut() {
            object.waiting.retain(|(_, request)| !tickets.contains(&request.ticket));
        }
        self.released.retain(|_, request| !tickets.contains(&request.ticket));
        withdrawn
    }

    pub fn next_lifted(&mut self) -> Option<ReservedSet> {
        self.lifted.pop_front()
    }

    /// It may yet meet another reservation.
    pub fn next_released(&mut self, now: Time) -> Option<Box<Request>> {
        self.released.pop_first().map(|(seniority, request)| request.aged(seniority, now))
    }

    /// The requests that wait, or have yet to be handed out.
    pub fn held(&mut self) -> impl Iterator<Item = &mut Box<Request>> {
        let waiting = self.objects.values_mut().flat_map(|object| &mut object.waiting);
        waiting.map(|(_, request)| request).chain(self.released.values_mut())
    }

    pub fn is_reserver(&self, request: &Request) -> bool {
        self.reserver_of(request).is_some()
    }

    pub fn is_reserved(&self, object: ObjectId) -> bool {
        self.objects.contains_key(&object)
    }

    pub fn is_held_by_token(&self, object: ObjectId) -> bool {
        let holder = self.reservers.get(&Owner::Token);
        holder.is_some_and(|reserver| reserver.reserved_set.has(object))
    }

    /// The age and the ranks that the request has as a holder. They never fall, even for a request of an earlier
    /// session. Otherwise that could wait for its own reservations.
    fn holder_ranks(&self, now: Time, request: &Request) -> (Seniority, Ranks) {
        let holder = self.reserver_of(request);
        let seniority = holder.map_or(request.seniority(now), |holder| holder.seniority);
        let ahead_by = |head_starts: u8| {
            let born = seniority.born.saturating_sub(self.head_start_us * i64::from(head_starts));
            request
                .token_id
                .map_or(ReservationRank::Aged(Seniority { born, ..seniority }), |_| ReservationRank::Token)
        };
        let earned = ahead_by(request.priority.saturating_sub(1).clamp(1, MOST_HEAD_STARTS));
        let rival = holder.map_or(earned, |holder| holder.ranks.rival.min(earned));
        (seniority, Ranks { plain: ahead_by(1), rival })
    }

    fn reserver_of(&self, request: &Request) -> Option<&ReservationHolder> {
        self.reservers.get(&owner_of(request)?)
    }
}

fn owner_of(request: &Request) -> Option<Owner> {
    request.token_id.map(|_| Owner::Token).or(request.reserved.map(|txn| Owner::Txn(request.member, txn)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(60_000_000);

    /// Wants to write these objects.
    fn request(number: u64, age_us: u64, objects: &[u64]) -> Request {
        let claim = |&id| Claim { object: ObjectId(id), mode: Mode::Write, hot: false };
        Request {
            ticket: Ticket { cell: 0, number },
            member: NodeId(0),
            claims: objects.iter().map(claim).collect(),
            priority: 0,
            age_us,
            reserved: None,
            is_urgent: false,
            lag_us: 0,
            token_id: None,
        }
    }

    /// The bound on retries rests on this. The token's stories run without reservations, and so meet no
    /// reservation holder.
    #[test]
    fn the_holder_of_the_token_outranks_an_older_reserver() {
        let reserver = |objects| Request { reserved: Some(TxnId(1)), ..request(1, 30_000_000, objects) };
        let holder =
            |objects| Request { token_id: Some(Ticket { cell: 0, number: 2 }), ..request(2, 0, objects) };
        let mut reservations = Reservations::new(&Timing::default());
        reservations.reserve(NOW, &reserver(&[1]));
        reservations.reserve(NOW, &holder(&[2]));
        assert!(
            reservations.obstacle(NOW, &reserver(&[1, 2])) == Some((ObjectId(2), ReservationRank::Token))
        );
        assert!(reservations.obstacle(NOW, &holder(&[1, 2])).is_none());
    }

    #[test]
    fn a_holder_with_more_retries_outranks_an_older_one_and_never_waits_for_itself() {
        let holder = |txn, priority, age_us, objects| Request {
            reserved: Some(TxnId(txn)),
            priority,
            ..request(txn, age_us, objects)
        };
        let mut reservations = Reservations::new(&Timing::default());
        reservations.reserve(NOW, &holder(1, 2, 500_000, &[1]));
        reservations.reserve(NOW, &holder(2, 2, 0, &[2]));
        assert!(reservations.obstacle(NOW, &holder(2, 2, 0, &[1, 2])).is_some());
        assert!(reservations.obstacle(NOW, &holder(2, 3, 0, &[1, 2])).is_none());
        reservations.reserve(NOW, &holder(2, 3, 0, &[1, 2]));
        // A request that it made before it was fenced may come by again.
        assert!(reservations.obstacle(NOW, &holder(2, 2, 0, &[1, 2])).is_none());
    }
}
