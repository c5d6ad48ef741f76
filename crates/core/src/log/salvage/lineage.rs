//! Which history a salvage follows.
//!
//! Of Raft logs that descend from one another, the one that ends last has all that was committed. But formats 26 to 28
//! had forced starts, each of which began a line of its own. Between lines, the latest view that opened decides. So a
//! forced start that has served wins over what it left behind, and one that has failed wins nothing.
//!
//! Old copies that were started, or disks that were founded anew, have another history too. A source that shows one is
//! *apart*, and nothing that it says of the log is believed.

use crate::types::messages::Lineage;
use crate::types::recovery_point::{History, Progress, RecoveryPoint, ViewTag};
use crate::types::{Epoch, Format, Incarnation, NodeId, ViewId};
use crate::views::saved::SavedLog;
use std::collections::{BTreeMap, BTreeSet};

/// A forced start's views began at a new multiple of this.
const VIEWS_IN_AN_ERA: u64 = 1_000_000;

/// The most advanced log of each founding and era.
#[derive(Default)]
pub(super) struct Lines(BTreeMap<(Option<Incarnation>, u64), SavedLog>);

/// The history that is salvaged.
pub(super) struct Chosen {
    pub point: RecoveryPoint,
    pub lineage: Lineage,
}

impl Lines {
    pub fn add(&mut self, log: SavedLog) {
        let line = (log.lineage.cluster_id, era(log.last_view));
        if self.0.get(&line).is_none_or(|best| best.end < log.end) {
            self.0.insert(line, log);
        }
    }

    /// The history to follow, and every node whose disk may know of a later one.
    pub fn choose<'a>(
        &'a self,
        committed: impl Iterator<Item = (&'a RecoveryPoint, &'a Lineage)>,
        listed: &[NodeId],
    ) -> Option<(Chosen, BTreeSet<NodeId>)> {
        let logged =
            self.0.values().filter_map(|log| Some((log.recovery_point.as_ref()?, &log.lineage, Some(log))));
        let committed = committed.filter(|(point, _)| point.fits(point.members.len()));
        let candidates = committed.map(|(point, lineage)| (point, lineage, None)).chain(logged);
        let (point, lineage, log) = candidates.max_by_key(|(point, ..)| rank(&point.history))?;
        let mut nodes = BTreeSet::from_iter(point.members.iter().map(|member| member.id));
        nodes.extend(listed.iter().filter(|node| !log.is_some_and(|log| log.seen_off.contains(node))));
        nodes.extend(log.iter().flat_map(|log| &log.involved));
        Some((Chosen { point: point.clone(), lineage: lineage.clone() }, nodes))
    }
}

/// A line that has served in format 29 or later was chosen over the others, whose view ids may be higher.
fn rank(history: &History) -> (bool, ViewId) {
    (history.format >= Format(29), history.tag().view)
}

impl Chosen {
    /// Whether a source may hold writes that this history does not descend from. It has `seen` so much, and holds
    /// something of the views with these `tags`.
    pub fn is_apart(&self, lineage: &Lineage, seen: Progress, tags: &BTreeSet<ViewTag>) -> bool {
        let (history, Progress { view, log_id, .. }) = (&self.point.history, seen);
        let (last, spans) = (history.tag().view, history.view_spans.iter());
        let has_other_log =
            log_id != history.log_id && (view >= history.log_id.view || lineage.is_foreign_to(&self.lineage));
        let is_namesake = |ours: ViewTag| tags.iter().any(|tag| tag.view == ours.view && *tag != ours);
        let has_namesake = spans.clone().any(|span| span.tag.view == view && is_namesake(span.tag));
        let is_unknown = history.names_all_since(view) && spans.clone().all(|span| span.tag.view != view);
        view > last
            || is_unknown
            || has_other_log
            || has_namesake
            || self.point.has_left_behind(seen)
            || view > ViewId(0) && era(view) != era(last)
    }

    /// Whether a source that has `seen` so much could be apart without showing it.
    pub fn is_too_old(&self, seen: Progress) -> bool {
        let history = &self.point.history;
        let is_recent = history.view_spans.iter().rev().take(2).any(|span| span.tag.view == seen.view);
        seen.view > ViewId(0) && !is_recent && !history.names_all_since(seen.view) && !self.has_all_of(seen)
    }

    /// The epochs before this one have the same numbers in that older history as in this, if both are of one log.
    pub fn parting_from(&self, older: &History) -> Option<Epoch> {
        (older.log_id == self.point.history.log_id).then(|| self.point.opening_after(older.tag().view))
    }

    /// Whether all that a source has `seen` to be durable lies in this history, if it is not apart. A later view may have
    /// carried the last of it over, or have put other writes in its place.
    pub fn has_all_of(&self, seen: Progress) -> bool {
        let history = &self.point.history;
        seen.log_id == history.log_id
            && history
                .spans(Epoch(0))
                .any(|(ours, span)| ours.tag.view == seen.view && seen.durable <= span.last)
    }

    /// The last epoch through which `theirs` is certainly this history. One view has one past, so that is the end of
    /// what both have kept of the newest view that they share.
    pub fn last_shared(&self, theirs: &History) -> Option<Epoch> {
        self.point.history.spans(Epoch(0)).rev().find_map(|(ours, span)| {
            let (_, their_span) = theirs
                .spans(Epoch(0))
                .find(|(it, _)| (it.tag, it.first, it.k) == (ours.tag, ours.first, ours.k))?;
            Some(span.last.min(their_span.last))
        })
    }
}

pub(super) fn was_forced(point: &RecoveryPoint) -> bool {
    era(point.history.tag().view) > 0
}

fn era(view: ViewId) -> u64 {
    view.0 / VIEWS_IN_AN_ERA
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::messages::Position;
    use crate::types::recovery_point::ViewSpan;

    const FORCED: u64 = 7 * VIEWS_IN_AN_ERA;

    fn tag(view: u64) -> ViewTag {
        ViewTag { view: ViewId(view), root: Incarnation(view) }
    }

    /// Of logs, each given by its group, the last view that it assigned, and the last that opened.
    fn chosen_view(logs: &[(u64, u64, u64)]) -> u64 {
        let mut lineage = Lines::default();
        for &(group_number, assigned, opened) in logs {
            let history = History::begun_by(tag(opened), 1, 1);
            lineage.add(SavedLog {
                end: Position { group_number, ..Position::default() },
                lineage: Lineage::default(),
                last_view: ViewId(assigned),
                recovery_point: Some(RecoveryPoint { members: Vec::new(), first_epoch: Epoch(1), history }),
                involved: BTreeSet::new(),
                seen_off: BTreeSet::new(),
            });
        }
        lineage.choose([].into_iter(), &[]).unwrap().0.point.history.tag().view.0
    }

    #[test]
    fn a_recovery_point_that_a_later_log_has_passed_over_is_not_followed() {
        assert_eq!(chosen_view(&[(1, 4, 4), (2, 5, 3)]), 3);
    }

    #[test]
    fn a_forced_start_that_has_served_wins_even_over_a_later_group() {
        assert_eq!(chosen_view(&[(2, FORCED + 1, FORCED + 1), (9, 12, 12)]), FORCED + 1);
    }

    #[test]
    fn a_forced_start_that_has_failed_does_not_hide_the_later_view_of_a_latecomer() {
        assert_eq!(chosen_view(&[(1_000_001, FORCED + 1, 3), (1, 4, 4)]), 4);
    }

    #[test]
    fn a_line_that_has_served_in_this_format_wins_over_an_older_one_with_higher_views() {
        let old = History { format: Format(28), ..History::begun_by(tag(FORCED + 5), 1, 1) };
        assert!(rank(&History::begun_by(tag(3), 1, 1)) > rank(&old));
    }

    #[test]
    fn nothing_is_believed_of_a_view_that_the_history_does_not_name() {
        let continued = |history: &History, log_start, view, first| {
            history.continued(
                Epoch(log_start),
                ViewSpan { tag: tag(view), first: Epoch(first), k: 1, opening: None },
            )
        };
        let chosen = |history| {
            let point = RecoveryPoint { members: Vec::new(), first_epoch: Epoch(400), history };
            Chosen { point, lineage: Lineage::default() }
        };
        let trunk = History::begun_by(tag(1), 1, 1);
        let (ours, theirs) = (continued(&trunk, 1, 2, 10), continued(&trunk, 1, 3, 20));
        let (whole, trimmed) = (chosen(continued(&ours, 1, 4, 400)), chosen(continued(&ours, 10, 4, 400)));
        let seen = |view| Progress {
            view: ViewId(view),
            log_id: tag(1),
            durable: Epoch(390),
            log_start: Epoch(200),
        };
        assert!(whole.has_all_of(seen(2)) && !whole.has_all_of(seen(3)));
        assert_eq!(
            [whole.last_shared(&ours), whole.last_shared(&theirs)],
            [Some(Epoch(399)), Some(Epoch(9))]
        );
        assert_eq!([trimmed.last_shared(&trunk), trimmed.last_shared(&theirs)], [None, None]);
    }

    #[test]
    fn a_disk_is_apart_unless_it_is_merely_behind() {
        let history = History::begun_by(tag(FORCED + 5), 1, 1);
        let point = RecoveryPoint { members: Vec::new(), first_epoch: Epoch(1), history };
        let chosen = Chosen { point, lineage: Lineage::default() };
        let is_apart = |view, log_id| {
            let seen = Progress { view: ViewId(view), log_id: tag(log_id), ..Progress::default() };
            chosen.is_apart(&chosen.lineage, seen, &BTreeSet::new())
        };
        assert!(!is_apart(0, 0) && !is_apart(FORCED + 4, FORCED + 1) && !is_apart(FORCED + 5, FORCED + 5));
        assert!(is_apart(12, 1) && is_apart(FORCED + 5, FORCED + 1) && is_apart(FORCED + 6, FORCED + 5));
    }
}
