//! Relays from a member of one cell straight to a member of another.
//!
//! By way of both hubs, a hot object's step between cells takes ten times as long as a relay. So its hub may *herald*
//! the object to the next hub, which grants the turn there without it, and the value *leaps* from member to member.
//! The object itself follows from hub to hub as ever, and no record is accepted before it has come.
//!
//! If a turn falls after it was heralded, its hub *recants*, and every hub voids all grants that wait for a leap.
//!
//! Invariant: a hub that recants, or first hears of it, tells all hubs before it sends them anything else. So what
//! comes after a turn's fall reaches no hub that still trusts that turn, and no body mixes values from before and after.
//! `journal/leaps.md` has the measurements.

use crate::custody::ToHub;
use crate::directory::{CellId, Ticket};
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, ObjectId};
use std::sync::Arc;

/// Objects leap only so many cells ahead, in the order of a tour. That bounds each member's links.
const REACH: usize = 3;

pub(super) struct Leaps {
    view: Arc<View>,
    cell: CellId,
    era: Era,
}

/// Counts the recantations of this view. A herald is good only in the era in which it was sent.
pub(super) type Era = u64;

#[derive(Clone, Copy)]
pub(super) struct Leap {
    pub object: ObjectId,
    pub to: Ticket,
    pub taker: NodeId,
}

impl Leaps {
    pub fn new(view: Arc<View>, cell: CellId) -> Leaps {
        Leaps { view, cell, era: 0 }
    }

    pub fn era(&self) -> Era {
        self.era
    }

    /// Tells the taker's hub that the object will leap from `giver`. Returns false if it may not.
    pub fn herald(&self, io: &mut Io, giver: NodeId, Leap { object, to, taker }: Leap) -> bool {
        let cells = &self.view.cells;
        let ahead = (usize::from(to.cell) + cells.len() - usize::from(self.cell)) % cells.len();
        // A view ends if a link between two role holders fails, so it should depend on no more of them.
        let risks_view = [giver, taker].iter().all(|node| self.view.holders.contains_key(node));
        let cell = cells.get(usize::from(to.cell)).filter(|_| (1..=REACH).contains(&ahead) && !risks_view);
        cell.inspect(|cell| io.send_now(cell.hub, ToHub::Herald { object, turn: to.number, era: self.era }))
            .is_some()
    }

    /// Returns whether that era is news.
    pub fn enter(&mut self, io: &mut Io, era: Era) -> bool {
        if era <= self.era {
            return false;
        }
        self.era = era;
        for cell in &self.view.cells {
            io.send_now(cell.hub, ToHub::Recant { era });
        }
        true
    }
}
