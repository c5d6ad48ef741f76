//! Handoffs from a member of one cell straight to a member of another.
//!
//! By way of both hubs, a hot object's step between cells takes ten times as long as a handoff. So its hub
//! may *pre-grant* the object to the next hub, which grants the turn there without it, and the value is
//! handed off from member to member. The object itself follows from hub to hub as usual, and no record is
//! accepted before it has come.
//!
//! If a turn is dropped after it was pre-granted, its hub *cancels*, and every hub voids all grants that wait
//! for a remote handoff.
//!
//! Invariant: a hub that cancels, or first hears of it, tells all hubs before it sends them anything else. So
//! what follows the dropping of a turn reaches no hub that still trusts that turn, and no body mixes values
//! from before and after.
//!
//! The scheduler orders them, by naming a `taker`. The rest is in `turns/remote.rs` and
//! `object_table/remote.rs`. `journal/leaps.md` has the measurements.

use crate::context::Context;
use crate::types::messages::{Ticket, ToHub};
use crate::types::view::View;
use crate::types::{CellId, NodeId, ObjectId};
use std::sync::Arc;

/// Objects are handed off only so many cells ahead, in the order of a tour. That bounds each member's links.
const REACH: usize = 3;

pub(super) struct RemoteHandoffs {
    view: Arc<View>,
    cell: CellId,
    cancel_count: CancelCount,
}

/// Counts the cancellations of this view. A pre-grant is good only until the count rises.
pub(super) type CancelCount = u64;

#[derive(Clone, Copy)]
pub(super) struct RemoteHandoff {
    pub object: ObjectId,
    pub to: Ticket,
    pub taker: NodeId,
}

impl RemoteHandoffs {
    pub fn new(view: Arc<View>, cell: CellId) -> RemoteHandoffs {
        RemoteHandoffs { view, cell, cancel_count: 0 }
    }

    pub fn cancel_count(&self) -> CancelCount {
        self.cancel_count
    }

    /// Tells the taker's hub that the object will be handed off from `giver`. Returns false if it may not.
    pub fn pre_grant(
        &self,
        cx: &mut Context,
        giver: NodeId,
        RemoteHandoff { object, to, taker }: RemoteHandoff,
    ) -> bool {
        let cells = &self.view.cells;
        let ahead = (usize::from(to.cell) + cells.len() - usize::from(self.cell)) % cells.len();
        // A view ends if a link between two role holders fails, so it should depend on no more of them.
        let risks_view = [giver, taker].iter().all(|&node| self.view.needs(node));
        let cell = cells.get(usize::from(to.cell)).filter(|_| (1..=REACH).contains(&ahead) && !risks_view);
        cell.inspect(|cell| {
            cx.send_now(
                cell.hub,
                ToHub::PreGrant { object, turn: to.number, cancel_count: self.cancel_count },
            )
        })
        .is_some()
    }

    /// Returns whether that cancel count is news.
    pub fn enter(&mut self, cx: &mut Context, cancel_count: CancelCount) -> bool {
        if cancel_count <= self.cancel_count {
            return false;
        }
        self.cancel_count = cancel_count;
        for cell in &self.view.cells {
            cx.send_now(cell.hub, ToHub::Cancel { cancel_count });
        }
        true
    }
}
