//! From the members' reports to a plan.
//!
//! A durable epoch was synced by a write quorum. Once [enough](has_heard_enough) members have reported, k of
//! them have reported it. So every epoch that fewer than k report was never durable, and never will be, since
//! those members have sealed its view.
//!
//! An epoch that k report may still be on too few disks to be durable, and those may be unable to supply it. So once a
//! recovery has failed, the next leaves out [whatever it safely can](may_be_durable).

use super::rewrite;
use super::sources::BestTables;
use crate::context::Context;
use crate::log::store::MARKED_FROM;
use crate::types::Rare;
use crate::types::membership::Member;
use crate::types::messages::{Complaint, Plan, RecoveryReport};
use crate::types::planted::Bug;
use crate::types::quorum::{has_heard_enough, largest_minority, may_be_durable, may_have_been_acknowledged};
use crate::types::recovery_point::{Progress, RecoveryPoint, Span, before};
use crate::types::trouble::{Trouble, Wait};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Reports {
    reports: BTreeMap<NodeId, RecoveryReport>,
    /// Whether the reports need judging again.
    changed: bool,
    /// How long it waits for more reports than it needs, and whether that time has come.
    grace: Option<(Time, bool)>,
    /// When to complain, if too few have reported and no more do.
    complain_at: Option<Time>,
    trouble: Option<Trouble>,
}

impl Reports {
    pub fn add(&mut self, member: NodeId, report: RecoveryReport) {
        if self.reports.insert(member, report).is_none() {
            self.complain_at = None;
        }
        self.changed = true;
    }

    pub fn has_heard(&self, member: NodeId) -> bool {
        self.reports.contains_key(&member)
    }

    pub fn runs_of(&self, member: NodeId) -> &[Span] {
        self.reports.get(&member).map_or(&[], |report| &report.runs)
    }

    pub fn room_of(&self, member: NodeId) -> Option<u64> {
        self.reports.get(&member)?.room
    }

    pub fn trouble(&self) -> Option<&Trouble> {
        self.trouble.as_ref()
    }

    pub fn wake(&self) -> Time {
        let grace = self.grace.filter(|&(_, over)| !over).map(|(until, _)| until);
        grace.into_iter().chain(self.complain_at).min().unwrap_or(Time::NEVER)
    }

    pub fn plan(&mut self, cx: &mut Context, view: &View) -> Option<Plan> {
        if let Some((_, over @ false)) = self.grace.as_mut().filter(|(until, _)| cx.now >= *until) {
            (*over, self.changed) = (true, true);
        }
        if self.complain_at.is_some_and(|at| cx.now >= at) {
            self.complain(cx, view);
        }
        // Hubs have the newest tables and watermarks. If a needed node is dead, the view is over anyway.
        let changed = std::mem::take(&mut self.changed);
        if !changed || view.holders.keys().any(|&holder| !self.has_heard(holder) && view.needs(holder)) {
            return None;
        }
        let verdict = self.judge(cx, view);
        let missing = self.missing(&view.members);
        if verdict.is_err() && missing > 0 {
            // Ending the view costs more than changing its leader.
            let waits = if missing > view.f() { 5 } else { 2 };
            self.complain_at.get_or_insert(cx.now + cx.settings.timing.suspect_after * waits);
        }
        self.trouble = verdict.as_ref().err().cloned();
        let timing = &cx.settings.timing;
        let (plan, grace) = match (verdict, &view.previous) {
            (Ok(plan), None) => return Some(plan),
            // A late member may make the rewrite needless, or lack the room for it.
            (Ok(plan), Some(_)) if plan.rewrite && missing > 0 => {
                let (_, over) =
                    *self.grace.get_or_insert((cx.now + timing.widest_rtt * 2 + timing.suspect_after, false));
                if !over {
                    return None;
                }
                let previous = view.previous.as_ref().filter(|_| follows_failed_recovery(view));
                return Some(
                    previous.into_iter().fold(plan, |plan, previous| self.shorten_tail(previous, plan)),
                );
            }
            // A late member may show that the tail can be shorter still.
            (Ok(plan), Some(previous)) if plan.last > plan.durable && follows_failed_recovery(view) => {
                (self.shorten_tail(previous, plan), timing.widest_rtt * 2 + timing.suspect_after / 8)
            }
            (Ok(plan), _) if plan.sources.iter().all(Option::is_some) => return Some(plan),
            // A late member's table would save a rebuild.
            (Ok(plan), _) => (plan, timing.widest_rtt * 2 + timing.suspect_after / 8),
            (Err(_), _) => return None,
        };
        let (_, over) = *self.grace.get_or_insert((cx.now + grace, false));
        let everyone =
            view.previous.as_ref().is_none_or(|recovery_point| self.missing(&recovery_point.members) == 0);
        (over || everyone).then_some(plan)
    }

    fn complain(&mut self, cx: &mut Context, view: &View) {
        self.complain_at = Some(Time::NEVER);
        // A majority agreed on this view. If it does not report, other hubs may be within its reach.
        if self.missing(&view.members) > view.f() {
            cx.reached(Rare::MajorityCannotReachHubs);
            cx.complain(Complaint::Stalled);
        } else {
            cx.reached(Rare::RecoveryWaitsForAbsentees);
            cx.complain(Complaint::Absentees);
        }
    }

    /// A plan that certainly loses nothing, or why there is none.
    fn judge(&self, cx: &mut Context, view: &View) -> Result<Plan, Trouble> {
        let last_live = view
            .previous
            .as_ref()
            .map(|recovery_point| recovery_point.history.tag().view)
            .unwrap_or_default();
        let is_later = |report: &RecoveryReport| {
            report.progress.view > last_live || report.marks.iter().any(|(_, (tag, _))| tag.view > last_live)
        };
        if let Some((member, _)) = self.reports.iter().find(|(_, report)| is_later(report)) {
            return Err(Trouble::LaterWrites(*member));
        }
        if !cx.planted(Bug::SkipSeal) {
            if self.missing(&view.members) > view.f() {
                let missing = view.members.iter().map(|member| member.id).filter(|&id| !self.has_heard(id));
                return Err(Trouble::Waits {
                    missing: missing.collect(),
                    why: Wait::NoMajority,
                    can_spare: false,
                });
            }
            view.previous.iter().try_for_each(|previous| self.check_quorum(cx, view, previous))?;
        }
        let Some(previous) = &view.previous else { return Ok(founding()) };
        match self.read_log(view, previous) {
            (plan, gaps) if gaps.is_empty() => self.check_end(view, previous, plan.last).map(|()| plan),
            (_, gaps) => Err(Trouble::Gap { first: gaps[0].first, last: gaps[0].last }),
        }
    }

    /// The epoch after `last` is too rare to have been durable, unless more than f disks have lost it.
    ///
    /// A member is sent the epochs in order, but for those that are durable, and writes one record at a time. So one
    /// that has had a later epoch has lost this one, or else others have.
    fn check_end(&self, view: &View, previous: &RecoveryPoint, last: Epoch) -> Result<(), Trouble> {
        let (first, tag) = (last.next(), previous.history.tag());
        let mut marked = BTreeMap::<NodeId, Epoch>::new();
        for &(member, (_, epoch)) in self.reports.values().flat_map(|it| &it.marks).filter(|it| it.1.0 == tag)
        {
            marked.entry(member).and_modify(|known| *known = epoch.max(*known)).or_insert(epoch);
        }
        let (mut lost, mut newest) = (0, last);
        for member in &previous.members {
            let Some(report) = self.reports.get(&member.id) else {
                lost += usize::from(view.written_off.contains(&member.id));
                continue;
            };
            let marked = marked.get(&member.id).copied().max(report.has_lost_marks.then_some(first));
            let reached = report.runs.iter().map(|run| run.last).chain(marked).fold(last, Epoch::max);
            if !report.runs.iter().any(|run| run.contains(first)) {
                lost += usize::from(report.wiped || reached > last);
                newest = newest.max(reached);
            }
        }
        let is_marked = previous.history.format < MARKED_FROM || marked.values().any(|&epoch| epoch > last);
        let is_gap = newest > last && may_have_been_acknowledged(previous.members.len(), lost, is_marked);
        if is_gap { Err(Trouble::Gap { first, last: newest }) } else { Ok(()) }
    }

    fn check_quorum(&self, cx: &mut Context, view: &View, previous: &RecoveryPoint) -> Result<(), Trouble> {
        let members = &previous.members;
        let (n, f) = (members.len(), largest_minority(members.len()));
        let absent = members.iter().map(|member| member.id).filter(|id| !self.reports.contains_key(id));
        // One that is written off counts as if it had reported an empty disk. That takes the operator's word.
        let (mut lost, missing): (Vec<_>, Vec<_>) = absent.partition(|id| view.written_off.contains(id));
        let doubtful = self.reports_of(members).filter(|(_, report)| !report.caught_up).count();
        let written_off = lost.len();
        lost.extend(
            members
                .iter()
                .map(|member| member.id)
                .filter(|id| self.reports.get(id).is_some_and(|report| report.wiped)),
        );
        let is_beyond_repair = lost.len() > f;
        lost.extend(self.damaged(previous));
        // With every disk here, half of them still show each durable epoch. A lone node has its own record of that.
        let most = if written_off > 0 { f } else { (n / 2).max(1) };
        if is_beyond_repair || lost.len() > most && missing.is_empty() {
            Err(Trouble::DisksLost { lost, members: n })
        } else if !has_heard_enough(n, missing.len(), doubtful + written_off)
            || lost.len() > f && !missing.is_empty()
        {
            Err(Trouble::Waits { can_spare: lost.len() + missing.len() <= f, missing, why: Wait::Restarted })
        } else {
            if doubtful > f {
                // Too few disks are known to be good, but at most f are bad.
                cx.reached(match self.missing(members) {
                    0 => Rare::RecoveryPointOnAllMembersReports,
                    _ => Rare::RecoveryPointOnDoubtfulReports,
                });
            }
            Ok(())
        }
    }

    /// Those that have found damage. If all have reported: only if it is after the last epoch that they show. The loss of
    /// an earlier one would leave a gap.
    fn damaged(&self, previous: &RecoveryPoint) -> Vec<NodeId> {
        let reports = self.reports_of(&previous.members).filter(|(_, report)| !report.wiped);
        let damaged = Vec::from_iter(reports.filter_map(|(&node, report)| Some((node, report.damaged?))));
        if damaged.is_empty() || self.missing(&previous.members) > 0 {
            return damaged.into_iter().map(|(node, _)| node).collect();
        }
        let end = (
            previous.history.tag().view,
            self.extent(previous, &previous.members, self.progress(previous), 0).0,
        );
        damaged
            .into_iter()
            .filter(|(_, bound)| (bound.view, bound.epoch) > end)
            .map(|(node, _)| node)
            .collect()
    }

    fn progress(&self, previous: &RecoveryPoint) -> Progress {
        let mut progress = previous.progress();
        let reported = self.reports.values().map(|report| report.progress);
        reported.filter(|it| it.log_id == previous.history.log_id).for_each(|it| progress.merge(it));
        progress
    }

    /// The plan, and the needed epochs of which too few fragments were reported.
    fn read_log(&self, view: &View, previous: &RecoveryPoint) -> (Plan, Vec<Span>) {
        let (mut progress, tables) = (self.progress(previous), BestTables::among(view, &self.reports));
        progress.durable = progress.durable.max(tables.durable());
        let (log_start, durable) = (progress.log_start, progress.durable);
        let (last, gaps) = self.extent(previous, &previous.members, progress, 0);
        let is_whole_without = |spare| self.extent(previous, &view.members, progress, spare).1.is_empty();
        let rewrite = rewrite::is_needed(view, previous, log_start, &self.reports, is_whole_without);
        (Plan { log_start, durable, last, sources: tables.sources(view, log_start), rewrite }, gaps)
    }

    /// By the reports of these members: the last epoch that counts, and the gaps before it, with fragments to `spare`.
    fn extent(
        &self,
        previous: &RecoveryPoint,
        members: &[Member],
        progress: Progress,
        spare: usize,
    ) -> (Epoch, Vec<Span>) {
        let Progress { log_start, durable, .. } = progress;
        let (mut next, mut gaps) = (log_start, Vec::new());
        for span in
            self.rebuildable(previous, members, spare).into_iter().filter(|span| span.last >= log_start)
        {
            if span.first > next.max(durable.next()) {
                break;
            }
            gaps.extend((span.first > next).then(|| Span { first: next, last: before(span.first) }));
            next = span.last.next();
        }
        gaps.extend((next <= durable).then_some(Span { first: next, last: durable }));
        (before(next).max(durable), gaps)
    }

    /// Ends the tail before the first epoch that cannot be durable. Any majority that has caught up can supply the rest.
    fn shorten_tail(&self, previous: &RecoveryPoint, plan: Plan) -> Plan {
        let is_undurable = |&epoch: &Epoch| {
            let lacks = |report: &RecoveryReport| !report.runs.iter().rev().any(|run| run.contains(epoch));
            let reports = self.reports_of(&previous.members);
            let lack = reports.filter(|(_, report)| report.caught_up && lacks(report)).count();
            let view_span = previous.history.view_span_of(epoch);
            view_span.is_some_and(|view_span| !may_be_durable(previous.members.len(), view_span.k, lack))
        };
        // A report may claim any number of epochs. But the first such one begins the tail or a view, or follows a run.
        let tail = Span { first: plan.durable.next(), last: plan.last };
        let runs = self.reports.values().flat_map(|report| &report.runs);
        let first_dropped = runs
            .map(|run| Epoch(run.last.0.saturating_add(1)))
            .chain(previous.history.view_spans.iter().map(|view_span| view_span.first))
            .chain([tail.first])
            .filter(|epoch| tail.contains(*epoch) && is_undurable(epoch))
            .min();
        Plan { last: first_dropped.map_or(plan.last, before), ..plan }
    }

    /// The epochs of which these members have reported k fragments and so many to `spare`, in order.
    fn rebuildable(&self, previous: &RecoveryPoint, members: &[Member], spare: usize) -> Vec<Span> {
        let mut changes: BTreeMap<Epoch, isize> =
            previous.history.view_spans.iter().map(|view_span| (view_span.first, 0)).collect();
        for run in self.reports_of(members).flat_map(|(_, report)| &report.runs) {
            *changes.entry(run.first).or_default() += 1;
            *changes.entry(Epoch(run.last.0.saturating_add(1))).or_default() -= 1;
        }
        let mut holders = 0;
        let steps = changes.iter().zip(changes.keys().skip(1)).filter_map(|((&first, change), &end)| {
            holders += change;
            let k = previous.history.view_span_of(first)?.k;
            (holders >= (k + spare) as isize).then_some(Span { first, last: before(end) })
        });
        steps.collect()
    }

    fn reports_of<'a>(
        &'a self,
        members: &'a [Member],
    ) -> impl Iterator<Item = (&'a NodeId, &'a RecoveryReport)> {
        members.iter().filter_map(|member| self.reports.get_key_value(&member.id))
    }

    fn missing(&self, members: &[Member]) -> usize {
        members.len() - self.reports_of(members).count()
    }
}

fn follows_failed_recovery(view: &View) -> bool {
    view.previous.as_ref().is_some_and(|previous| previous.views_since(view.id) > 1)
}

fn founding() -> Plan {
    Plan { log_start: Epoch(1), durable: Epoch(0), last: Epoch(0), sources: Vec::new(), rewrite: false }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::recovery_point::{History, ViewSpan, ViewTag};

    #[test]
    fn a_tail_of_any_length_is_shortened_at_once() {
        let (tag, first, long) = (ViewTag::default(), Epoch(1), Epoch(1 << 60));
        let members =
            (0..3).map(|id| Member { id: NodeId(id), site: 0, rack: 0, address: Default::default() });
        let history = History {
            log_id: tag,
            format: crate::Format::NEWEST,
            shards: 1,
            log_start: first,
            view_spans: vec![ViewSpan { tag, first, k: 1, opening: None }],
            rosters: Vec::new(),
            unheard: Default::default(),
        };
        let previous = RecoveryPoint { members: members.collect(), first_epoch: first, history };
        let (mut reports, longer) = (Reports::default(), Epoch(2 * long.0));
        for (id, last) in [(0, first), (1, long), (2, longer)] {
            let runs = vec![Span { first, last }];
            reports.add(NodeId(id), RecoveryReport { caught_up: true, runs, ..Default::default() });
        }
        assert_eq!(reports.shorten_tail(&previous, Plan { last: longer, ..founding() }).last, long);
    }
}
