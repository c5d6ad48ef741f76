//! Walking a member's tenures from the disk alone, as a start would, to learn what its index lists in vain.
//!
//! It runs beside the passes, and changes no bookmark. So no seal and no report waits for it.

use super::walk::PackWalk;
use crate::context::Context;
use crate::types::disk::{OpId, Tenure};
use crate::types::recovery_point::Span;

pub(super) struct StoreCheck {
    /// Each with the epochs that the member has listed. The last is under way.
    walks: Vec<(PackWalk, Span)>,
}

/// A start would find no pack of these epochs in that tenure.
pub(in crate::log) struct Unreachable {
    pub tenure: Tenure,
    /// In order.
    pub epochs: Vec<Span>,
}

impl StoreCheck {
    pub fn new(walks: Vec<(PackWalk, Span)>) -> StoreCheck {
        StoreCheck { walks }
    }

    pub fn is_over(&self) -> bool {
        self.walks.is_empty()
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.walks.last()?.0.awaited()
    }

    pub fn disk_done(&mut self, cx: &Context, op: OpId, data: &[u8]) {
        if let Some((walk, _)) = self.walks.last_mut().filter(|(walk, _)| walk.awaited() == Some(op)) {
            walk.take_head(cx, data);
        }
    }

    /// Call it again if it returns something.
    pub fn go_on(&mut self, cx: &mut Context) -> Option<Unreachable> {
        while self.awaited().is_none()
            && let Some((walk, listed)) = self.walks.pop_if(|(walk, _)| !walk.read_next(cx))
        {
            let found = walk.entries.keys().copied().filter(|&epoch| listed.contains(epoch));
            let epochs = Vec::from_iter(listed.without(found));
            if !epochs.is_empty() {
                return Some(Unreachable { tenure: walk.tenure, epochs });
            }
        }
        None
    }
}
