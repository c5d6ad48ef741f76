//! Recovery, which opens every view. The root leads it.
//!
//! 1. Each node seals older views and reports what it holds.
//! 2. [`reports`]: with enough reports, the root knows every epoch that can have been durable.
//! 3. [`loader`]: each home brings its tables up to the last epoch *known* durable, from its own, from
//!    another node's, or from fragments, which all hubs [decode](decoder). It also rebuilds the *tail*: the epochs that only may have been.
//! 4. The homes *carry* the tail into the new view, by logging it again under the new k. Older epochs
//!    keep their code, even if the members change. Where they [cannot](rewrite), the homes log their whole tables as well,
//!    if there is [`room`].
//! 5. Once that is durable, the root proposes the *recovery point*, which says which old epochs count.
//! 6. A shard that had no table left is rebuilt from fragments in the live view, while the others serve.
//!
//! After a [clean end](clean_end) it needs no reports, and there is nothing to load or to carry.
//!
//! Nothing old is changed or dropped until a recovery point commits, so a recovery that fails leaves no
//! trace. `journal/recovery.md` has the argument for safety.

pub(super) mod clean_end;
mod decoder;
mod fetcher;
mod headway;
mod loader;
mod reports;
pub(super) mod rewrite;
mod room;
mod sources;
mod supplier;

pub(super) use fetcher::run_bytes;
pub(super) use headway::Headway;
pub(super) use loader::Loader;
pub(super) use supplier::Supplier;

use crate::context::Context;
use crate::types::messages::{Complaint, HandoverWord, LogMessage, Plan, ToLoader, ToRoot};
use crate::types::recovery_point::{History, RecoveryPoint, ViewSpan, ViewTag};
use crate::types::trouble::Trouble;
use crate::types::view::View;
use crate::types::{Epoch, Format, NodeId, Rare, Time};
use clean_end::Partings;
use fetcher::Fetcher;
use reports::Reports;
use std::collections::BTreeMap;

/// The root's part.
#[derive(Default)]
pub(super) struct RecoveryCoordinator {
    reports: Reports,
    partings: Partings,
    plan: Option<Plan>,
    /// Whether that was made from the partings.
    is_clean: bool,
    fetcher: Fetcher,
    /// What each hub last said.
    hubs: BTreeMap<NodeId, LoadStage>,
    /// The last carried epoch, once all homes have loaded.
    carried: Option<Epoch>,
    has_proposed: bool,
    /// Why this view carries nothing.
    pub lack_of_room: Option<Trouble>,
    /// The shards that are left to the live view, with the next epoch that each lacks.
    rebuilding: BTreeMap<usize, Epoch>,
}

enum LoadStage {
    Loading(Vec<(usize, Epoch)>),
    Loaded { rewrite_epochs: u64, bytes: u64 },
    Ready,
}

impl RecoveryCoordinator {
    pub fn receive(&mut self, cx: &mut Context, view: &View, from: NodeId, message: ToRoot) {
        let stage = match message {
            ToRoot::Parting(parting) => return self.partings.add(from, *parting),
            _ if !view.is_hub(from) => return,
            ToRoot::Report(member, report) if self.plan.is_none() => {
                return self.reports.add(member, *report);
            }
            ToRoot::Report(..) => return,
            ToRoot::Headway => return self.fetcher.note_headway(cx),
            ToRoot::Reading(member) => return self.fetcher.note_reading(cx, member),
            ToRoot::Unanswered(member, number) => return self.fetcher.note_unanswered(member, number),
            ToRoot::Undecodable(number) => return self.fetcher.note_undecodable(number),
            ToRoot::Rebuilding(shard, Some(next)) => {
                self.rebuilding.insert(shard.into(), next);
                return;
            }
            ToRoot::Rebuilding(shard, None) => {
                self.rebuilding.remove(&shard.into());
                return self.announce_rebuilds(cx, view);
            }
            ToRoot::Loading(wants) => LoadStage::Loading(wants),
            ToRoot::Loaded { rewrite_epochs, bytes } => LoadStage::Loaded { rewrite_epochs, bytes },
            ToRoot::Ready => LoadStage::Ready,
        };
        self.hubs.insert(from, stage);
    }

    pub fn is_done(&self) -> bool {
        self.has_proposed && self.rebuilding.is_empty()
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View, is_live: bool) -> Time {
        let Some(plan) = &self.plan else {
            let clean = self.partings.plan(cx, view);
            self.is_clean = clean.is_some();
            self.plan = clean.or_else(|| self.reports.plan(cx, view));
            if let Some(plan) = &self.plan {
                tell_hubs(cx, view, ToLoader::Plan(Box::new(plan.clone())));
                if self.is_clean {
                    cx.reached(Rare::NothingToRecover);
                    self.carried = Some(plan.last);
                    tell_hubs(cx, view, ToLoader::Carry(plan.last, None));
                }
            }
            return self.reports.wake();
        };
        if is_live {
            let wants = Vec::from_iter(self.rebuilding.iter().map(|(&shard, &next)| (shard, next)));
            return self.fetcher.tick(cx, view, plan, &self.reports, &wants);
        }
        if self.hubs.len() < view.cells.len() || self.carried.is_some() || self.lack_of_room.is_some() {
            return Time::NEVER;
        }
        let (mut wants, mut longest_rewrite, mut all_bytes) = (Vec::new(), 0, 0u64);
        for stage in self.hubs.values() {
            match stage {
                LoadStage::Loading(more) => wants.extend(more),
                LoadStage::Loaded { rewrite_epochs, bytes } => {
                    all_bytes = all_bytes.saturating_add(*bytes);
                    longest_rewrite = longest_rewrite.max(*rewrite_epochs)
                }
                LoadStage::Ready => {}
            }
        }
        if !wants.is_empty() {
            return self.fetcher.tick(cx, view, plan, &self.reports, &wants);
        }
        // At least one epoch, so that a new log id always begins with something durable, and new members show that they
        // store while the change can still be taken back.
        let added = if plan.rewrite { longest_rewrite.max(1) } else { view.changes_members().into() };
        let carried = Epoch(plan.last.0.saturating_add(added));
        let epochs = carried.0 - plan.durable.0;
        let room =
            match plan.rewrite.then(|| room::check(cx, view, &self.reports, all_bytes, epochs)).transpose() {
                Ok(room) => room,
                Err(lack) => {
                    self.lack_of_room = Some(lack);
                    cx.complain(Complaint::NoRoom);
                    return Time::NEVER;
                }
            };
        self.carried = Some(carried);
        if !self.rebuilding.is_empty() {
            self.fetcher.turn_to_rebuilds();
            self.announce_rebuilds(cx, view);
        }
        tell_hubs(cx, view, ToLoader::Carry(carried, room));
        Time::NEVER
    }

    fn announce_rebuilds(&self, cx: &mut Context, view: &View) {
        tell_hubs(cx, view, ToLoader::Rebuilding(self.rebuilding.keys().copied().collect()));
    }

    /// Once every hub has seen the carried epochs become durable. It lacks its members, which are the view's.
    pub fn take_recovery_point(&mut self, cx: &mut Context, view: &View) -> Option<RecoveryPoint> {
        let (plan, carried) = (self.plan.as_ref()?, self.carried?);
        if self.has_proposed || !view.hubs().all(|hub| matches!(self.hubs.get(&hub), Some(LoadStage::Ready)))
        {
            return None;
        }
        self.has_proposed = true;
        let view_span =
            ViewSpan { tag: ViewTag::of(view), first: plan.durable.next(), k: view.k, opening: None };
        let mut history = match &view.previous {
            Some(previous) if !plan.rewrite => previous.continued(plan.log_start, view_span, &view.members),
            previous => History {
                log_id: view_span.tag,
                format: Format::NEWEST,
                shards: view.shards.len(),
                log_start: view_span.first,
                view_spans: previous.as_ref().map_or(vec![view_span], |it| it.spans_after_rewrite(view_span)),
                rosters: Vec::new(),
                unheard: view.members.iter().map(|member| member.id).collect(),
            },
        };
        history.shards = view.shards.len();
        history.unheard.retain(|&member| !self.reports.has_heard(member));
        let point = RecoveryPoint { members: Vec::new(), first_epoch: carried.next(), history };
        for hub in view.hubs().filter(|_| self.is_clean) {
            cx.send_now(hub, LogMessage::Handover(HandoverWord::Proposed(Box::new(point.clone()))));
        }
        Some(point)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.reports.trouble().cloned()
    }
}

fn tell_hubs(cx: &mut Context, view: &View, message: ToLoader) {
    view.hubs().for_each(|hub| cx.send_now(hub, message.clone()));
}
