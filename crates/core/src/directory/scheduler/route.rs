//! The ring that tours go round, and what each step along it costs.

use crate::types::messages::Request;
use crate::types::{CellId, NodeId};
use std::time::Duration;

/// A guess at one message inside a cell. Windows are learnt, so only its ratio to a wide hop matters.
pub(super) const HOP: Duration = Duration::from_micros(200);

/// Where a request runs. Stops sort in tree order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stop {
    pub cell: CellId,
    member: NodeId,
}

/// Measures in hops: one is a handoff from member to member.
pub(super) struct Route {
    /// By cell.
    sites: Vec<usize>,
    between_sites: f32,
}

impl Stop {
    pub fn of(request: &Request) -> Stop {
        Stop { cell: request.ticket.cell, member: request.member }
    }

    pub fn end_of_cell(self) -> Stop {
        Stop { member: NodeId(u16::MAX), ..self }
    }
}

impl Route {
    /// Another turn at the same member, or another reader beside the last.
    pub const STAY: f32 = 1.0 / 16.0;
    /// Up to the hub, across to the next, and down.
    const BETWEEN_CELLS: f32 = 4.0;

    pub fn new(sites: Vec<usize>, widest_rtt: Duration) -> Route {
        Route { sites, between_sites: Route::BETWEEN_CELLS + Route::hops_in(widest_rtt / 2) }
    }

    /// The most that a tour serves in one cell before it goes on: a few milliseconds of a hub's time. Each lap
    /// pays for the way between the sites, so where that is long, a quantum must be larger to be worth it.
    pub fn quantum(&self) -> usize {
        300.max(((self.between_sites - Route::BETWEEN_CELLS) * 30.0) as usize)
    }

    pub fn hops_in(span: Duration) -> f32 {
        span.div_duration_f32(HOP)
    }

    pub fn distance(&self, from: Stop, to: Stop) -> f32 {
        let site = |stop: Stop| self.sites.get(usize::from(stop.cell));
        match () {
            _ if from == to => Route::STAY,
            _ if from.cell == to.cell => 1.0,
            _ if site(from) == site(to) => Route::BETWEEN_CELLS,
            _ => self.between_sites,
        }
    }
}
