//! Who has each object in the open round. An *owner* is one of the vertex's children: a site, a cell or a member.

use crate::table::Map;
use crate::types::ObjectId;
use crate::types::client::{Mode, Want};
use crate::types::messages::{Claim, Level, Request};
use crate::types::view::View;

/// Neighbours have neighbouring numbers.
pub(super) type OwnerId = u16;

pub(in crate::directory) enum OwnerKind {
    /// With each cell's.
    Site(Vec<OwnerId>),
    Cell,
    Member,
}

/// An object has no owner while the round only reads it.
#[derive(Default)]
pub(super) struct Owners(Map<ObjectId, Option<OwnerId>>);

impl OwnerKind {
    pub fn at(level: Level, view: &View) -> OwnerKind {
        match level {
            Level::Hub => OwnerKind::Member,
            Level::Root if view.sites.len() > 1 => {
                OwnerKind::Site(view.cells.iter().map(|cell| cell.site as OwnerId).collect())
            }
            Level::Root | Level::Site => OwnerKind::Cell,
        }
    }

    pub(super) fn owner_of(&self, request: &Request) -> OwnerId {
        match self {
            OwnerKind::Site(sites) => sites.get(usize::from(request.ticket.cell)).copied().unwrap_or(0),
            OwnerKind::Cell => request.ticket.cell,
            OwnerKind::Member => request.member.0,
        }
    }
}

impl Owners {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// A table that a wide request has grown would make each later round dear.
    pub fn clear(&mut self) {
        let used = self.0.len();
        self.0.clear();
        self.0.shrink_to(used * 4);
    }

    pub fn bars(&self, owner: OwnerId, Want { object, mode }: Want) -> bool {
        self.0.get(&object).is_some_and(|its| its.map_or(mode == Mode::Write, |its| its != owner))
    }

    /// Returns an object for which a turn on these would wait for another of the round.
    pub fn enter(&mut self, owner: OwnerId, claims: &[Claim]) -> Option<ObjectId> {
        let mut shared = None;
        for claim in claims {
            let waits = match claim.mode {
                Mode::Write => self.0.insert(claim.object, Some(owner)).is_some(),
                Mode::Read => self.0.entry(claim.object).or_default().is_some(),
            };
            shared = shared.or(waits.then_some(claim.object));
        }
        shared
    }
}
