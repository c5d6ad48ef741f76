//! Recovery, which opens every view. The root leads it.
//!
//! 1. Each node seals older views and reports what it holds.
//! 2. [`survey`]: with enough reports, the root knows every round that can have been durable.
//! 3. [`loader`]: each home brings its tables up to the last round *known* durable, from its own, from
//!    another node's, or from fragments. It also rebuilds the *tail*: the rounds that only may have been.
//! 4. The homes *carry* the tail into the new view, by logging it again under the new k. If the membership
//!    changes, they log their whole tables as well.
//! 5. Once that is durable, the root proposes the cut.
//!
//! Nothing old is changed or dropped until a cut commits, so a recovery that fails leaves no trace.
//! `journal/recovery.md` has the argument for safety.

mod fetcher;
mod headway;
mod loader;
mod stream;
mod supplier;
mod survey;

pub(super) use headway::Headway;
pub(super) use loader::Loader;
pub(super) use supplier::Supplier;

use super::history::{Cut, Epoch, History, Tag};
use super::message::{Plan, ToLoader, ToRoot};
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, Round, Time};
use fetcher::Fetcher;
use std::collections::BTreeMap;
use survey::Survey;

/// The root's part.
#[derive(Default)]
pub(super) struct Coordinator {
    survey: Survey,
    plan: Option<Plan>,
    fetcher: Fetcher,
    /// What each hub last said.
    hubs: BTreeMap<NodeId, Stage>,
    /// The last carried round, once all homes have loaded.
    carried: Option<Round>,
}

enum Stage {
    Loading(Vec<(usize, Round)>),
    Loaded { rewrite_rounds: u64 },
    Ready,
}

impl Coordinator {
    pub fn receive(&mut self, io: &Io, view: &View, from: NodeId, message: ToRoot) {
        if !view.cells.iter().any(|cell| cell.hub == from) {
            return;
        }
        let stage = match message {
            ToRoot::Report(member, report) if self.plan.is_none() => return self.survey.add(member, *report),
            ToRoot::Report(..) => return,
            ToRoot::Headway => return self.fetcher.note_headway(io),
            ToRoot::Loading(wants) => Stage::Loading(wants),
            ToRoot::Loaded { rewrite_rounds } => Stage::Loaded { rewrite_rounds },
            ToRoot::Ready => Stage::Ready,
        };
        self.hubs.insert(from, stage);
    }

    pub fn tick(&mut self, io: &mut Io, view: &View) -> Time {
        let Some(plan) = &self.plan else {
            self.plan = self.survey.plan(io, view);
            if let Some(plan) = &self.plan {
                tell_hubs(io, view, ToLoader::Plan(Box::new(plan.clone())));
            }
            return self.survey.wake();
        };
        if self.hubs.len() < view.cells.len() || self.carried.is_some() {
            return Time::NEVER;
        }
        let (mut wants, mut longest_rewrite) = (Vec::new(), 0);
        for stage in self.hubs.values() {
            match stage {
                Stage::Loading(more) => wants.extend(more),
                Stage::Loaded { rewrite_rounds } => longest_rewrite = longest_rewrite.max(*rewrite_rounds),
                Stage::Ready => {}
            }
        }
        if !wants.is_empty() {
            return self.fetcher.tick(io, view, plan, &self.survey, &wants);
        }
        // At least one round, so that a new lineage always begins with something durable.
        let carried =
            Round(plan.last.0.saturating_add(if plan.rewrite { longest_rewrite.max(1) } else { 0 }));
        self.carried = Some(carried);
        tell_hubs(io, view, ToLoader::Carry(carried));
        Time::NEVER
    }

    /// Once every hub has seen the carried rounds become durable.
    pub fn cut(&self, view: &View) -> Option<Cut> {
        let (plan, carried) = (self.plan.as_ref()?, self.carried?);
        if !self.hubs.values().all(|stage| matches!(stage, Stage::Ready)) {
            return None;
        }
        let epoch = Epoch { tag: Tag::of(view), first: plan.durable.next(), k: view.k };
        let mut history = match &view.previous {
            Some(previous) if !plan.rewrite => previous.history.continued(plan.base, epoch),
            _ => History {
                lineage: epoch.tag,
                shards: view.shards.len(),
                base: epoch.first,
                epochs: vec![epoch],
                unheard: view.members.iter().map(|member| member.id).collect(),
            },
        };
        history.unheard.retain(|&member| !self.survey.has_heard(member));
        Some(Cut { members: view.members.clone(), first_round: carried.next(), history })
    }

    pub fn trouble(&self) -> Option<String> {
        self.survey.trouble().map(str::to_owned)
    }
}

fn tell_hubs(io: &mut Io, view: &View, message: ToLoader) {
    view.cells.iter().for_each(|cell| io.send_now(cell.hub, message.clone()));
}
