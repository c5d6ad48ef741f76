//! Seats: Raft's voters are not nodes, but single stretches of a node's life.
//!
//! Invariant: a seat is taken at most once, and dies with the process that took it. To Raft, then, no server
//! ever comes back with less than it had; a restart is one server's death and another's joining.

use crate::NodeId;
use serde::{Deserialize, Serialize};

/// A node's id above 48 random bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Seat(#[serde(with = "postcard::fixint::le")] pub u64);

impl Seat {
    pub fn draw(node: NodeId, random: u64) -> Seat {
        Seat(u64::from(node.0) << 48 | random >> 16 | 2)
    }

    /// Stands for a member that has not been seen, so that majorities are still counted among all members.
    pub fn vacant(node: NodeId) -> Seat {
        Seat(u64::from(node.0) << 48 | 1)
    }

    pub fn node(self) -> NodeId {
        NodeId((self.0 >> 48) as u16)
    }
}

/// Raft's configuration. Each list is sorted, and has one seat for a node at most.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seating {
    pub voters: Vec<Seat>,
    /// Nodes that are joining.
    pub learners: Vec<Seat>,
    /// During a change, the voters from before it. A decision then needs a majority of both.
    pub outgoing: Vec<Seat>,
}

/// The difference between two seatings. It is what the log holds, being so much smaller than either.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reseat {
    pub voters: Vec<Seat>,
    pub learners: Vec<Seat>,
    pub removed: Vec<Seat>,
}

impl Seating {
    pub fn of_voters(voters: Vec<Seat>) -> Seating {
        Seating { voters, ..Seating::default() }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn contains(&self, seat: Seat) -> bool {
        self.votes(seat) || has(&self.learners, seat)
    }

    pub fn votes(&self, seat: Seat) -> bool {
        has(&self.voters, seat) || has(&self.outgoing, seat)
    }

    /// The node's newest seat.
    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        [&self.voters, &self.learners, &self.outgoing].into_iter().find_map(|seats| find(seats, node))
    }

    pub fn has_majority(&self, counts: impl Fn(Seat) -> bool) -> bool {
        let majority = |seats: &[Seat]| 2 * seats.iter().filter(|&&seat| counts(seat)).count() > seats.len();
        majority(&self.voters) && (!self.is_joint() || majority(&self.outgoing))
    }

    pub fn difference_to(&self, next: &Seating) -> Reseat {
        let missing_from = |seats: &[Seat], old: &[Seat]| -> Vec<Seat> {
            seats.iter().copied().filter(|&seat| !has(old, seat)).collect()
        };
        let stays = |seat| has(&next.voters, seat) || has(&next.learners, seat);
        Reseat {
            voters: missing_from(&next.voters, &self.voters),
            learners: missing_from(&next.learners, &self.learners),
            removed: self.voters.iter().chain(&self.learners).copied().filter(|&seat| !stays(seat)).collect(),
        }
    }

    /// The joint seating that `change` leads to, if it makes sense.
    pub fn changed_by(&self, change: &Reseat) -> Option<Seating> {
        let mut removed = change.removed.clone();
        removed.sort_unstable();
        let merged = |old: &[Seat], added: &[Seat]| {
            let mut seats: Vec<Seat> =
                old.iter().chain(added).copied().filter(|&s| !has(&removed, s)).collect();
            seats.sort_unstable();
            seats
        };
        let voters = merged(&self.voters, &change.voters);
        let mut learners = merged(&self.learners, &change.learners);
        learners.retain(|&seat| !has(&voters, seat));
        let next = Seating { voters, learners, outgoing: self.voters.clone() };
        (!self.is_joint() && next.is_valid()).then_some(next)
    }

    pub fn is_valid(&self) -> bool {
        let sound =
            |seats: &Vec<Seat>| seats.is_sorted_by(|a, b| a.node() < b.node()) && !has(seats, Seat(0));
        !self.voters.is_empty()
            && [&self.voters, &self.learners, &self.outgoing].into_iter().all(sound)
            && self.learners.iter().all(|&seat| !self.votes(seat))
    }
}

pub(crate) fn has(seats: &[Seat], seat: Seat) -> bool {
    seats.binary_search(&seat).is_ok()
}

pub(crate) fn find(seats: &[Seat], node: NodeId) -> Option<Seat> {
    seats.binary_search_by_key(&node, |seat| seat.node()).ok().map(|at| seats[at])
}
