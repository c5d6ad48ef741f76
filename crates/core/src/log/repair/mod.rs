//! Repair: a member makes its own fragments of the epochs that it lacks. See `journal/repair.md`.
//!
//! It asks k other members, its *donors*, for theirs, a *haul* of epochs at a time. It decodes them, checks the seals,
//! and stores its own fragments under the original tag. Nobody else writes anything, and no hub handles the bytes.
//!
//! Invariant: only durable epochs are repaired. So they count toward no quorum, and a disk that shows an epoch has
//! still had all earlier ones that were not durable: see `reports.rs::check_end`.

mod donor;
mod haul;

pub(super) use donor::Donor;

use super::store::FragmentStore;
use crate::context::Context;
use crate::types::membership::Member;
use crate::types::messages::Wanted;
use crate::types::recovery_point::{RecoveryPoint, Span, ViewSpan, before};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Rare, Time};
use haul::{Haul, HaulEnd};
use serde_bytes::ByteBuf;

const EPOCHS_IN_HAUL: u64 = 1024;
/// After so many hauls in a row that bring nothing, only a checkpoint is left.
const FAILED_HAULS: u32 = 3;

/// It lasts until the member next says hello.
#[derive(Default)]
pub(super) enum Repair {
    /// The hub has not called for one, or it is done.
    #[default]
    Idle,
    Running(Box<Repairer>),
    Failed,
}

pub(super) struct Repairer {
    /// The best first.
    donors: Vec<NodeId>,
    /// It has dealt with the epochs before this one.
    next: Epoch,
    haul: Option<Haul>,
    failures: u32,
    resume_at: Time,
}

impl Repair {
    pub fn begin(&mut self, cx: &mut Context, view: &View) {
        if let Repair::Idle = self {
            let donors = donors(cx, view);
            let repairer = Repairer { donors, next: Epoch(0), haul: None, failures: 0, resume_at: cx.now };
            *self = Repair::Running(Box::new(repairer));
        }
    }

    pub fn has_failed(&self) -> bool {
        matches!(self, Repair::Failed)
    }

    pub fn take_answer(&mut self, cx: &Context, donor: NodeId, wanted: &Wanted, mut batches: Vec<ByteBuf>) {
        if let Repair::Running(repairer) = self {
            repairer.haul.iter_mut().for_each(|haul| haul.take_answer(cx, donor, wanted, &mut batches));
        }
    }

    /// `point` has opened the view, and the member lacks nothing from `end` on. Returns when to call again.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        store: &mut FragmentStore,
        point: &RecoveryPoint,
        end: Epoch,
    ) -> Time {
        let Repair::Running(repairer) = self else { return Time::NEVER };
        let last = before(end).min(store.progress().durable);
        match repairer.go_on(cx, store, point, last) {
            Ok(wake) => return wake,
            Err(over) => *self = over,
        }
        if self.has_failed() {
            cx.reached(Rare::RepairFails);
        }
        store.end_repairs();
        Time::NEVER
    }
}

impl Repairer {
    /// Returns when to call again, or else how it has ended.
    fn go_on(
        &mut self,
        cx: &mut Context,
        store: &mut FragmentStore,
        point: &RecoveryPoint,
        last: Epoch,
    ) -> Result<Time, Repair> {
        let progress = store.progress();
        let log_start = progress.log_start.max(point.history.log_start);
        // Its donors have trimmed that epoch, or it has come some other way.
        self.haul.take_if(|haul| !(log_start..=last).contains(&haul.first()));
        loop {
            if let Some(haul) = &mut self.haul {
                match haul.go_on(cx, store, point) {
                    HaulEnd::NotBefore(wake) => return Ok(wake),
                    HaulEnd::Reached(next) => (self.next, self.failures) = (next, 0),
                    // The donors may know of a trim that this member has yet to hear of.
                    HaulEnd::Failed => {
                        self.failures += 1;
                        self.resume_at = cx.now + cx.settings.timing.probe_period() / 2;
                    }
                }
                self.donors.sort_by_key(|&donor| haul.rank(donor));
                self.haul = None;
            }
            if cx.now < self.resume_at && self.failures < FAILED_HAULS {
                return Ok(self.resume_at);
            }
            if store.unwritten_repairs() > cx.settings.limits.segment_bytes {
                return Ok(Time::NEVER);
            }
            let rest = Span { first: self.next.max(log_start), last };
            let Some((view_span, gaps)) = first_gaps(store, point, cx.me, rest) else {
                if store.unwritten_repairs() > 0 {
                    return Ok(Time::NEVER);
                }
                // Meanwhile it may have found damage in what it had passed.
                match std::mem::take(&mut self.next) {
                    Epoch(0) => return Err(Repair::Idle),
                    _ => continue,
                }
            };
            let is_coded_for = |&donor: &NodeId| point.place_of(donor, gaps[0].first).is_some();
            let donors = Vec::from_iter(self.donors.iter().copied().filter(is_coded_for));
            if self.failures >= FAILED_HAULS || donors.len() < view_span.k || !has_room(cx, store) {
                return Err(Repair::Failed);
            }
            let bytes = cx.settings.limits.segment_bytes / view_span.k as u64;
            self.haul = Some(Haul::new(cx, Wanted { tag: view_span.tag, gaps, bytes }, view_span.k, donors));
        }
    }
}

/// How many of these epochs the member would repair.
pub(super) fn count_lacking(store: &FragmentStore, point: &RecoveryPoint, me: NodeId, epochs: Span) -> u64 {
    let gaps = own_spans(point, me, epochs).flat_map(|(view_span, span)| store.gaps(view_span.tag, span));
    gaps.map(|gap| gap.last.0 - gap.first.0 + 1).sum()
}

/// Enough for one haul, and all of one view span.
fn first_gaps(
    store: &FragmentStore,
    point: &RecoveryPoint,
    me: NodeId,
    epochs: Span,
) -> Option<(ViewSpan, Vec<Span>)> {
    own_spans(point, me, epochs).find_map(|(view_span, span)| {
        let mut left = EPOCHS_IN_HAUL;
        let gaps = Vec::from_iter(store.gaps(view_span.tag, span).map_while(|gap| {
            let last = gap.last.min(Epoch(gap.first.0 + left.checked_sub(1)?));
            left -= last.0 - gap.first.0 + 1;
            Some(Span { last, ..gap })
        }));
        (!gaps.is_empty()).then_some((view_span, gaps))
    })
}

/// Those of the epochs that are coded for the member.
fn own_spans(point: &RecoveryPoint, me: NodeId, epochs: Span) -> impl Iterator<Item = (ViewSpan, Span)> {
    let spans = point.history.spans(epochs.first);
    spans
        .map(move |(view_span, span)| (view_span, Span { last: span.last.min(epochs.last), ..span }))
        .filter(move |(_, span)| span.first <= span.last && point.place_of(me, span.first).is_some())
}

/// A member may have had room only because it missed those epochs. The checkpoint that is then left needs room too.
fn has_room(cx: &Context, store: &FragmentStore) -> bool {
    store.room_left(cx, false).free > store.log_bytes() / 4 + 6 * cx.settings.limits.segment_bytes
}

/// The nearest first, and among those the ones that no commit waits for.
fn donors(cx: &mut Context, view: &View) -> Vec<NodeId> {
    let site = Member::find(&view.members, cx.me).map(|me| me.site);
    let mut others = Vec::from_iter(view.members.iter().filter(|member| member.id != cx.me));
    cx.rng.shuffle(&mut others);
    others.sort_by_key(|member| (Some(member.site) != site, view.needs(member.id)));
    others.into_iter().map(|member| member.id).collect()
}
