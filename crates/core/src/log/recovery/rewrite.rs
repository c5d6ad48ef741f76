//! Whether a recovery must log the whole state afresh, which pauses commits for as long as that takes.
//!
//! Invariant: each epoch that keeps its code outlasts a minority of the members, and the one more that an even cluster may
//! start without. Only a joiner that took a dead member's place counts among that minority, as the dead one did: it is not caught up while the log needs such an epoch.
//! And no more than a minority of the members counts as lost, or the next recovery would refuse.
//! `tests/model/spans.rs` checks both.

use crate::types::membership::Member;
use crate::types::messages::RecoveryReport;
use crate::types::quorum::{largest_minority, may_keep_code, most_absent, outlasts_a_minority};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::view::View;
use crate::types::{Epoch, NodeId};
use std::collections::BTreeMap;

/// Whether it can be needed, whatever the members report.
pub(in crate::log) fn is_possible(view: &View) -> bool {
    view.previous.as_ref().is_some_and(|previous| is_certain(previous) || view.changes_members())
}

fn is_certain(previous: &RecoveryPoint) -> bool {
    previous.history.format.has_older_log()
}

/// `is_whole_without` says whether the view's members have reported enough of every epoch that is known to be durable, and
/// so many fragments more.
pub(super) fn is_needed(
    view: &View,
    previous: &RecoveryPoint,
    log_start: Epoch,
    reports: &BTreeMap<NodeId, RecoveryReport>,
    is_whole_without: impl Fn(usize) -> bool,
) -> bool {
    let history = &previous.history;
    if is_certain(previous) {
        return true;
    }
    if !view.changes_members() {
        return false;
    }
    let may_be_lost = |member: &&Member| {
        reports.get(&member.id).is_none_or(|report| report.wiped || report.damaged.is_some())
    };
    if view.members.iter().filter(may_be_lost).count() > largest_minority(view.members.len()) {
        return true;
    }
    let is_gone = |node: &&NodeId| Member::find(&view.members, **node).is_none();
    let old = Vec::from_iter(previous.members.iter().map(|member| member.id));
    let leavers = Vec::from_iter(old.iter().filter(is_gone).copied());
    let replaces_the_dead =
        view.members.len() == old.len() && !leavers.iter().any(|node| reports.contains_key(node));
    let for_the_dead = if replaces_the_dead { leavers.len() } else { 0 };
    let holds_for_all = |rule: fn(usize, usize, usize, usize) -> bool| {
        let earlier = history.rosters_from(log_start).iter().map(|roster| &roster.members);
        earlier.chain([&old]).all(|coded_for| {
            rule(coded_for.len(), coded_for.iter().filter(is_gone).count(), view.members.len(), for_the_dead)
        })
    };
    if holds_for_all(may_keep_code) {
        // More than a minority of those who stay may be behind already. This is the last view that can ask the leavers.
        return !is_whole_without(0);
    }
    // Most epochs are on every disk, and not only on a write quorum.
    !(holds_for_all(outlasts_a_minority)
        && is_whole_without(most_absent(view.members.len()).saturating_sub(for_the_dead)))
}
