//! Who has each object in the open round. An *owner* is one of the vertex's children: a site, a cell or a member.

use crate::table::ObjectMap;
use crate::types::ObjectId;
use crate::types::client::{Mode, Want};
use crate::types::messages::{Claim, Level, Request};
use crate::types::view::View;

pub(super) type OwnerId = u16;

pub(in crate::directory) enum OwnerKind {
    /// With each cell's.
    Site(Vec<OwnerId>),
    Cell,
    Member,
}

pub(super) struct Owners {
    kind: OwnerKind,
    /// An object has no owner while the round only reads it.
    objects: ObjectMap<Option<OwnerId>>,
}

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
}

impl Owners {
    pub fn new(kind: OwnerKind) -> Owners {
        Owners { kind, objects: ObjectMap::default() }
    }

    pub fn owner_of(&self, request: &Request) -> OwnerId {
        match &self.kind {
            OwnerKind::Site(sites) => sites.get(usize::from(request.ticket.cell)).copied().unwrap_or(0),
            OwnerKind::Cell => request.ticket.cell,
            OwnerKind::Member => request.member.0,
        }
    }

    pub fn len(&self) -> usize {
        self.objects.len()
    }

    pub fn clear(&mut self) {
        self.objects.clear();
    }

    pub fn prefetch(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.objects.prefetch(claim.object));
    }

    pub fn bars(&self, owner: OwnerId, Want { object, mode }: Want) -> bool {
        self.objects.get(object).is_some_and(|its| its.map_or(mode == Mode::Write, |its| its != owner))
    }

    /// Returns an object for which a turn on these would wait for another of the round.
    pub fn enter(&mut self, owner: OwnerId, claims: &[Claim]) -> Option<ObjectId> {
        let mut shared = None;
        for claim in claims {
            let waits = match claim.mode {
                Mode::Write => self.objects.insert(claim.object, Some(owner)).is_some(),
                Mode::Read => self.objects.get_or_insert_with(claim.object, || None).is_some(),
            };
            shared = shared.or(waits.then_some(claim.object));
        }
        shared
    }
}
