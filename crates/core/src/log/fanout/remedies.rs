//! How a member that lacks epochs is to catch up. Its hub decides.
//!
//! A [repair](crate::log::repair) reads k fragments of each missed epoch, for one member. A hurried checkpoint writes all
//! the data again on every disk, and serves all members at once. So that is cheaper where the data is small or many lack much.

use super::Fanout;
use crate::context::Context;
use crate::log::batch_bytes;
use crate::types::disk::ALIGN;
use crate::types::messages::{Lack, ToLogServer, TrimStep};
use crate::types::recovery_point::before;
use crate::types::view::View;
use crate::types::{Epoch, Rare};

/// Repairs that read no more than so many segments' worth are cheap, however small the data.
const ALWAYS_CHEAP: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Remedy {
    Undecided,
    /// Only an epoch can tell the size of the tables.
    AwaitsSize,
    /// The member has been told that the log starts here.
    Repair(Epoch),
    Checkpoint,
}

impl Fanout {
    /// What a member that says hello must hold of this view, before it has caught up. It was `sent` so much, and so may have
    /// acknowledged that. The rest that it has missed is a margin, which is worth only a repair that would be cheap if all
    /// members needed it. Its rack may be about to come back too, and its clients wait meanwhile.
    pub(super) fn owed_after(&self, cx: &Context, view: &View, sent: Epoch) -> Epoch {
        let Some(opening) = self.progress else { return sent };
        let missed = self.durable().0.saturating_sub(sent.max(opening.durable).0);
        let lack = Lack { end: self.durable().next(), epochs: missed };
        let (repair, checkpoint, least) = self.costs(cx, view, lack);
        let is_cheap = repair <= (checkpoint / view.members.len() as f64).max(least);
        if missed > 0 && is_cheap { self.durable() } else { sent }
    }

    pub(super) fn choose_remedies(&mut self, cx: &mut Context, view: &View) {
        let Some(progress) = self.progress().filter(|_| self.state.needy > 0) else { return };
        for member in 0..self.streams.len() {
            let stream = &self.streams[member];
            let Some((lack, old)) = stream.lack.filter(|_| stream.is_answering()) else { continue };
            let remedy = match old {
                Remedy::Checkpoint => old,
                Remedy::Repair(_) => Remedy::Repair(progress.log_start),
                _ if lack.epochs == 0 => Remedy::Checkpoint,
                // The member is being sent those that are not durable.
                _ if before(lack.end) > progress.durable => Remedy::Undecided,
                _ if self.is_cheap_to_repair(cx, view, lack) => Remedy::Repair(progress.log_start),
                _ if self.known_table_bytes().is_none() => Remedy::AwaitsSize,
                _ => Remedy::Checkpoint,
            };
            if remedy != old {
                match remedy {
                    Remedy::Repair(_) => cx.send_now(stream.member, ToLogServer::Repair(Box::new(progress))),
                    Remedy::Checkpoint => cx.reached(Rare::CheckpointHurriedForMember),
                    Remedy::Undecided | Remedy::AwaitsSize => {}
                }
                self.streams[member].lack = Some((lack, remedy));
                self.review_cell(cx);
            }
        }
    }

    /// The log is trimmed only as far as every home goes, so they must hear of a cell in which it is too long, and of each
    /// other's next `step`.
    pub fn ask_for_trim(&mut self, cx: &Context, trims_to: Epoch, step: Option<TrimStep>) {
        if (self.state.trims_to, self.state.step) != (trims_to, step) {
            (self.state.trims_to, self.state.step, self.tell_at) = (trims_to, step, cx.now);
        }
    }

    /// Whether a member of this cell waits for something that takes epochs.
    pub fn has_needy_member(&self) -> bool {
        let mut lacks = self.streams.iter().filter(|stream| stream.is_answering()).filter_map(|it| it.lack);
        self.state.needy > 0
            && lacks.any(|(_, remedy)| matches!(remedy, Remedy::AwaitsSize | Remedy::Checkpoint))
    }

    /// It takes all the members that lack anything to lack as much.
    fn is_cheap_to_repair(&self, cx: &Context, view: &View, lack: Lack) -> bool {
        let (repair, checkpoint, least) = self.costs(cx, view, lack);
        repair * f64::from(self.cluster().needy.max(1)) <= checkpoint.max(least)
    }

    /// The bytes of one member's repair, those of a checkpoint, and how many are always cheap.
    fn costs(&self, cx: &Context, view: &View, lack: Lack) -> (f64, f64, f64) {
        let (tables, k) = (self.known_table_bytes().unwrap_or(0) as f64, view.k as f64);
        let in_log = |end: Epoch| end.0.saturating_sub(self.log_start().0);
        let epochs = lack.epochs.min(in_log(lack.end)) as f64;
        // However empty an epoch, a donor reads a page for it. And each donor takes a link.
        let pages = k * (epochs * ALIGN as f64 + batch_bytes(cx) as f64);
        let repair = pages.max(tables * epochs / in_log(self.durable().next()).max(1) as f64);
        let checkpoint = tables * view.members.len() as f64 / k;
        let least = (ALWAYS_CHEAP * cx.settings.limits.segment_bytes) as f64;
        (if epochs == 0.0 { 0.0 } else { repair }, checkpoint, least)
    }
}
