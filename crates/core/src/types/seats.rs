//! Seats: the ids that hubs lend to guests.
//!
//! A seat is a [`NodeId`] that no member has. Its hub logs which of its tenant's records it accepted, as for a member,
//! and the tenant must read that list before a later one overwrites it. So each view lends the seats in an order of its
//! own: their *rank*, with the bits of the view's id mirrored onto it. Two views that follow each other share no seat. In
//! general, if one seat in 2^n is in use, none is lent again for 2^n views.

use super::ids::{Incarnation, NodeId, ViewId};
use serde::{Deserialize, Serialize};

impl NodeId {
    /// In a cluster that has guests, members' ids are below this.
    pub const FIRST_SEAT: NodeId = NodeId(1 << 15);

    pub fn is_seat(self) -> bool {
        self >= NodeId::FIRST_SEAT
    }
}

/// Names a guest's process, which draws it as it starts. So nothing that befalls the members can give it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenant(#[serde(with = "postcard::fixint::le")] pub u64);

/// Numbers one guest's stay in one seat, its *tenancy*. A cluster whose disks are all rolled back uses these again, so
/// only together with its [`Tenant`] is it a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenancy {
    pub seat: NodeId,
    /// The view, and then a count of the seat's tenants in it. So those of one seat rise.
    pub incarnation: Incarnation,
}

impl Tenancy {
    pub fn new(seat: NodeId, view: ViewId, count: u32) -> Tenancy {
        Tenancy { seat, incarnation: Incarnation(view.0 << 32 | u64::from(count)) }
    }

    pub fn view(self) -> ViewId {
        ViewId(self.incarnation.0 >> 32)
    }
}

/// Which seats each hub of a view may lend.
#[derive(Clone, Copy)]
pub(crate) struct SeatingPlan {
    mask: usize,
    /// How many the view has.
    seats: usize,
    cells: usize,
}

impl SeatingPlan {
    /// `seats` is a power of two.
    pub fn new(view: ViewId, cells: usize, seats: usize) -> SeatingPlan {
        let mask = (view.0.reverse_bits() >> (63 - seats.ilog2())) as usize;
        SeatingPlan { mask, seats, cells }
    }

    /// The seat at that `place` among a cell's, if it has so many.
    pub fn seat(self, cell: usize, place: usize) -> Option<NodeId> {
        let rank = place * self.cells + cell;
        (rank < self.seats).then(|| NodeId(NodeId::FIRST_SEAT.0 + (rank ^ self.mask) as u16))
    }

    /// A seat's cell and place, if the view has that seat.
    pub fn find(self, seat: NodeId) -> Option<(usize, usize)> {
        let rank = usize::from(seat.0.checked_sub(NodeId::FIRST_SEAT.0)?) ^ self.mask;
        (rank < self.seats).then(|| (rank % self.cells, rank / self.cells))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn first_seats(view: u64, places: usize) -> BTreeSet<NodeId> {
        let plan = SeatingPlan::new(ViewId(view), 4, 1 << 14);
        let all = (0..4).flat_map(|cell| (0..places).map(move |place| (cell, place)));
        let seat = |(cell, place)| {
            plan.seat(cell, place).inspect(|&seat| assert_eq!(plan.find(seat), Some((cell, place))))
        };
        all.filter_map(seat).collect()
    }

    #[test]
    fn the_fewer_seats_are_in_use_the_more_views_pass_before_one_is_lent_again() {
        for (places, views) in [(5000, 2), (2048, 4), (32, 256)] {
            let used = first_seats(7, places);
            assert_eq!(used.len(), (1 << 15) / views);
            assert!((1..views).all(|later| used.is_disjoint(&first_seats(7 + later as u64, places))));
        }
    }
}
