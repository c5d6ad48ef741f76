//! The root's protection for bodies that discover their objects.
//!
//! Such a body gives its turn back to ask for one more object, and whoever writes in between costs it the
//! run. So the root makes it a *ward*, and holds back writers of its objects until its latest turn is over. Its
//! next request travels ahead of that news, so the guards pass from turn to turn without a gap, and need no timer.
//!
//! Invariant: a request waits only for a ward of higher rank, and claims nothing meanwhile. So guards cannot
//! deadlock. Rank is by age, with a fixed head start for wards, so only so many can ever outrank a request.

use super::{Claim, Request, Seniority, Ticket};
use crate::client::{Mode, TxnId};
use crate::settings::Timing;
use crate::table::Map;
use crate::{NodeId, ObjectId, Time};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};

/// A ward ranks as if it were older by so many turn deadlines. Or else it would lose to all who had queued longer.
const HEAD_START: u32 = 5;

pub(super) struct Guards {
    head_start_us: i64,
    wards: Map<Owner, Ward>,
    /// By each ward's latest request, whose end is the ward's.
    latest: Map<Ticket, Owner>,
    objects: Map<ObjectId, Guarded>,
    /// A guard that they waited for is gone.
    released: BTreeMap<Seniority, Box<Request>>,
    /// Guards that are gone, of which the vertices below have yet to hear.
    lifted: VecDeque<Posting>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Owner {
    /// Whoever holds the pin token. It outranks everyone.
    Token,
    Txn(NodeId, TxnId),
}

struct Ward {
    rank: Rank,
    latest: Ticket,
    /// Of its last request that was admitted.
    posting: Posting,
}

/// The objects that were guarded on the way to one turn.
pub(crate) struct Posting {
    pub ticket: Ticket,
    pub claims: Box<[Claim]>,
}

/// The least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Token,
    Aged(Seniority),
}

#[derive(Default)]
struct Guarded {
    by: SmallVec<[(Rank, Mode); 1]>,
    waiting: Vec<(Seniority, Box<Request>)>,
}

impl Guards {
    pub fn new(timing: &Timing) -> Guards {
        Guards {
            head_start_us: (timing.turn_deadline * HEAD_START).as_micros() as i64,
            wards: Map::default(),
            latest: Map::default(),
            objects: Map::default(),
            released: BTreeMap::new(),
            lifted: VecDeque::new(),
        }
    }

    /// An object for which the request must wait, and the highest rank that it waits for there.
    pub fn obstacle(&self, now: Time, request: &Request) -> Option<(ObjectId, Rank)> {
        if self.is_empty() {
            return None;
        }
        let rank = self.ward_of(request).map_or(Rank::Aged(request.seniority(now)), |ward| ward.rank);
        request.claims.iter().find_map(|claim| {
            // A reader harms no ward. But if it is to be a ward itself, it would lose to one that writes.
            let clashes =
                |mode| claim.mode == Mode::Write || (mode == Mode::Write && request.guarded.is_some());
            let guards = self.objects.get(&claim.object)?.by.iter();
            let barring = guards.filter(|&&(other, mode)| other < rank && clashes(mode));
            Some((claim.object, barring.map(|&(other, _)| other).min()?))
        })
    }

    /// A ward keeps its guards while it waits.
    pub fn wait(&mut self, now: Time, object: ObjectId, request: Box<Request>) {
        if let Some(owner) = owner_of(&request)
            && let Some(ward) = self.wards.get_mut(&owner)
        {
            self.latest.remove(&std::mem::replace(&mut ward.latest, request.ticket));
            self.latest.insert(request.ticket, owner);
        }
        let guarded = self.objects.get_mut(&object).expect("a request waits only for what is guarded");
        guarded.waiting.push((request.seniority(now), request));
    }

    /// Guards the objects of a request that is being admitted, in place of those of its transaction's last.
    pub fn post(&mut self, now: Time, request: &Request) {
        let owner = owner_of(request).expect("only a request that asks for guards gets them");
        let rank = match (self.wards.get(&owner), owner) {
            (Some(ward), _) => ward.rank,
            (None, Owner::Token) => Rank::Token,
            (None, Owner::Txn(..)) => {
                let own = request.seniority(now);
                Rank::Aged(Seniority { born: own.born.saturating_sub(self.head_start_us), ..own })
            }
        };
        for claim in &request.claims {
            self.objects.entry(claim.object).or_default().by.push((rank, claim.mode));
        }
        self.lift(owner);
        let posting = Posting { ticket: request.ticket, claims: request.claims[..].into() };
        self.wards.insert(owner, Ward { rank, latest: request.ticket, posting });
        if owner != Owner::Token {
            self.latest.insert(request.ticket, owner);
        }
    }

    pub fn turn_ended(&mut self, ticket: Ticket) {
        if let Some(&owner) = self.latest.get(&ticket) {
            self.lift(owner);
        }
    }

    pub fn lift(&mut self, owner: Owner) {
        let Some(Ward { rank, latest, posting }) = self.wards.remove(&owner) else { return };
        self.latest.remove(&latest);
        for claim in &posting.claims {
            let guarded = self.objects.get_mut(&claim.object).expect("a ward's objects are guarded");
            let place = guarded.by.iter().position(|&guard| guard == (rank, claim.mode));
            guarded.by.swap_remove(place.expect("a ward has a guard on each of its objects"));
            // Unless it has just posted the same again.
            if !guarded.by.contains(&(rank, claim.mode)) {
                self.released.extend(guarded.waiting.drain(..));
            }
            if guarded.by.is_empty() {
                self.objects.remove(&claim.object);
            }
        }
        self.lifted.push_back(posting);
    }

    pub fn next_lifted(&mut self) -> Option<Posting> {
        self.lifted.pop_front()
    }

    /// It may yet meet another guard.
    pub fn next_released(&mut self, now: Time) -> Option<Box<Request>> {
        self.released.pop_first().map(|(seniority, request)| request.aged(seniority, now))
    }

    pub fn is_ward(&self, request: &Request) -> bool {
        self.ward_of(request).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    pub fn is_guarded(&self, object: ObjectId) -> bool {
        self.objects.contains_key(&object)
    }

    pub fn is_pinned(&self, object: ObjectId) -> bool {
        let holder = self.wards.get(&Owner::Token);
        holder.is_some_and(|ward| ward.posting.claims.iter().any(|claim| claim.object == object))
    }

    fn ward_of(&self, request: &Request) -> Option<&Ward> {
        self.wards.get(&owner_of(request)?)
    }
}

fn owner_of(request: &Request) -> Option<Owner> {
    request.pin.map(|_| Owner::Token).or(request.guarded.map(|txn| Owner::Txn(request.member, txn)))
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
            guarded: None,
            lag_us: 0,
            pin: None,
        }
    }

    /// The bound on retries rests on this. The token's stories run without guards, and so meet no ward.
    #[test]
    fn the_holder_of_the_token_outranks_an_older_ward() {
        let ward = |objects| Request { guarded: Some(TxnId(1)), ..request(1, 30_000_000, objects) };
        let holder = |objects| Request { pin: Some(Ticket { cell: 0, number: 2 }), ..request(2, 0, objects) };
        let mut guards = Guards::new(&Timing::default());
        guards.post(NOW, &ward(&[1]));
        guards.post(NOW, &holder(&[2]));
        assert!(guards.obstacle(NOW, &ward(&[1, 2])) == Some((ObjectId(2), Rank::Token)));
        assert!(guards.obstacle(NOW, &holder(&[1, 2])).is_none());
    }
}
