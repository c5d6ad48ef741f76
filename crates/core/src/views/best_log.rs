//! The most advanced log that a cold start has found, and whether it may start with those who are here.

use super::cluster_file::{self, checksum};
use super::context::ControlContext;
use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::messages::{Presence, RaftLog, VoterId};
use crate::types::quorum::{has_heard_enough, largest_minority, may_hide_growth, write_quorum};
use crate::types::trouble::{Trouble, Wait};
use crate::types::witness::Witness;
use std::collections::{BTreeMap, BTreeSet};

/// The most advanced log so far, with every entry applied, as a new leader would commit them.
pub(super) struct Best {
    pub log: RaftLog,
    /// Each set of nodes that may have decided anything in it, the final members last.
    electorates: Vec<BTreeSet<NodeId>>,
    /// Those, and any who were just leaving: all who may still hold a voter id that counts.
    pub logged: BTreeSet<NodeId>,
    /// Those, and any who may have joined since.
    pub needed: BTreeSet<NodeId>,
}

impl Best {
    pub fn new(mut log: RaftLog) -> Best {
        let nodes =
            |voter_ids: &[VoterId]| voter_ids.iter().map(|voter_id| voter_id.node()).collect::<BTreeSet<_>>();
        log.apply_all_vouched_for();
        let mut electorates = vec![nodes(&log.state.voter_config.voters)];
        let mut logged = nodes(&log.state.voter_config.outgoing);
        while log.apply_next() {
            logged.extend(nodes(&log.state.voter_config.voters));
        }
        electorates.push(log.state.members().iter().map(|member| member.id).collect());
        electorates.retain(|nodes| !nodes.is_empty());
        logged.extend(electorates.iter().flatten());
        Best { log, electorates, needed: logged.clone(), logged }
    }

    /// The nodes that may be members by now, whatever the log says. Joiners are left out if they are too few for that,
    /// but only if every member's disk is here, and none may have left.
    pub fn may_have_joined<'a>(
        &self,
        cx: &ControlContext,
        presence_of: impl Fn(NodeId) -> Option<&'a Presence>,
    ) -> BTreeSet<NodeId> {
        let state = &self.log.state;
        // It has refused every order to add, or an older release has stored one in vain.
        if !cx.node.settings.has_network {
            return BTreeSet::new();
        }
        let here = self.logged.iter().filter_map(|&node| presence_of(node));
        let [members, mut all] = cluster_file::unplaced(cx, state, here);
        all.extend(
            state
                .joining
                .iter()
                .chain(state.view_members())
                .map(|joiner| joiner.id)
                .filter(|&node| !state.is_member(node)),
        );
        all.extend(&members);
        let is_gone = |member: &Member| presence_of(member.id).is_none_or(|presence| presence.blank);
        let lacks_a_disk = state.lineage.cluster_id.is_some() && state.members().iter().any(is_gone);
        if lacks_a_disk || state.has_leavers() || may_hide_growth(state.members().len(), all.len()) {
            all
        } else {
            members
        }
    }

    /// Whether that node has a log of this cluster, and this log has never heard of it. They have then forked.
    pub fn is_unaware_of(&self, presence: &Presence) -> bool {
        let state = &self.log.state;
        state.lineage.is_shared_with(&presence.lineage) && !state.has_heard_of(presence.member.id)
    }

    fn too_many_lost(&self, here: &BTreeMap<NodeId, Presence>, written_off: &[NodeId]) -> Option<Trouble> {
        // With every disk here, the recovery can tell better whether damage has hidden anything.
        let lacks_one = self.needed.iter().any(|node| written_off.contains(node) && !here.contains_key(node));
        let is_lost = |node: &NodeId| {
            here.get(node).map_or(written_off.contains(node), |it| it.blank || it.damaged && lacks_one)
        };
        self.electorates.iter().find_map(|nodes| {
            let (lost, members) = (Vec::from_iter(nodes.iter().copied().filter(is_lost)), nodes.len());
            (2 * lost.len() >= members).then_some(Trouble::DisksLost { lost, members })
        })
    }

    /// A cold start puts this log in the place of all others. So it must be stopped first, if marks show that one of
    /// those has the true history.
    fn lacks_writes(&self, here: &BTreeMap<NodeId, Presence>) -> Option<Trouble> {
        let (point, mut all) = (self.log.state.last_recovery_point()?, Witness::default());
        let counts = |presence: &&Presence| !presence.witness.is_unmarked || !self.log.state.awaits_upgrade();
        here.values().filter(counts).for_each(|presence| all.extend(&presence.witness));
        let leads = |node: &NodeId| {
            here.get(node).is_some_and(|it| it.position.group_number == self.log.group_number)
        };
        let later_apart = all.later_than(point).filter(|node| !leads(node));
        let witnesses =
            BTreeSet::from_iter(all.strangers_to(point).chain(all.overrunning(point)).chain(later_apart));
        // Each view is in a majority's logs, so only copies can leave one that far behind.
        let is_behind =
            |it: &&Presence| it.witness.last_view.is_some_and(|view| point.history.has_forgotten(view));
        let behind = here.values().filter(is_behind).map(|it| it.member.id);
        let behind = Vec::from_iter(behind.filter(|&node| self.log.state.is_member(node)));
        let leading = here.keys().copied().filter(|node| leads(node) && !behind.contains(node)).collect();
        if !witnesses.is_empty() {
            Some(Trouble::Branched { leading, witnesses: witnesses.into_iter().collect() })
        } else if 2 * behind.len() > self.log.state.members().len() {
            Some(Trouble::FarApart { leading, behind })
        } else {
            all.later_than(point).next().map(Trouble::LaterWrites)
        }
    }

    /// A store that is put back by a few epochs looks sound to its members. A recovery would close their bookmarks, and
    /// the right store would then be of no use. So the cold start is stopped.
    fn lacks_durable_epochs(&self, here: &BTreeMap<NodeId, Presence>) -> Option<Trouble> {
        let span = self.log.state.last_recovery_point()?.history.view_spans.last()?;
        let durable = here.values().map(|it| it.witness.durable).filter(|it| it.view == span.tag.view);
        let last = durable.max()?.epoch;
        let mut reached = Vec::from_iter(here.iter().map(|(&node, it)| it.witness.reached(node, span.tag)));
        reached.sort_unstable();
        let first = reached.into_iter().nth_back(span.k - 1)?.min(last).next().max(span.first);
        // The recovery refuses those too, and can say more.
        let are_most_damaged = 2 * here.values().filter(|it| it.damaged).count() > here.len();
        (first <= last && !are_most_damaged).then_some(Trouble::Gap { first, last })
    }

    /// The witness of the disk that has this log. Marks that a hub has made, and older formats, do not store the quorum.
    pub fn completed(&self, mut witness: Witness) -> Witness {
        let state = &self.log.state;
        let last = state.last_recovery_point().and_then(|point| point.history.view_spans.last());
        // In a format with marks, a batch without one may have come after the seal.
        let last = last.filter(|_| witness.is_unmarked == state.awaits_upgrade());
        if witness.is_unmarked {
            witness.held.retain(|(_, (tag, _))| last.is_some_and(|span| span.tag == *tag));
        }
        // A pair's marks count singly, and say so themselves.
        let members = state.members().len();
        witness
            .quorums
            .extend(last.filter(|_| members > 2).map(|span| (span.tag, write_quorum(members, span.k))));
        witness
    }

    /// Whether neither the log nor any cluster file hints at other members. After a change, a missing member may
    /// be the only one whose disk tells of it.
    fn is_settled(&self, here: &BTreeMap<NodeId, Presence>) -> bool {
        let expected = checksum(self.needed.iter().copied());
        !self.log.state.has_leavers()
            && self.electorates.iter().all(|nodes| *nodes == self.needed)
            && here.values().all(|presence| presence.file == expected)
    }
}

pub(super) fn forked(best: &Best, stranger: &Presence) -> Trouble {
    Trouble::Forked { members: best.logged.iter().copied().collect(), stranger: stranger.member.id }
}

/// Why the cluster must not start with those who are `here`.
pub(super) fn objection(
    best: &Best,
    here: &BTreeMap<NodeId, Presence>,
    written_off: &[NodeId],
) -> Option<Trouble> {
    let lineage = &best.log.state.lineage;
    if lineage.is_unfinished() {
        return Some(Trouble::UnfinishedForcedStart);
    }
    let foreigners = here.iter().filter(|(_, presence)| presence.lineage.is_foreign_to(lineage));
    let foreigners = Vec::from_iter(foreigners.map(|(&node, _)| node));
    if !foreigners.is_empty() {
        return Some(Trouble::TwoClusters(foreigners));
    }
    let founded = best.log.group_number > 0 || here.values().any(|presence| presence.knows_of_a_cluster);
    let missing: Vec<NodeId> = best.needed.iter().copied().filter(|node| !here.contains_key(node)).collect();
    let awaited = missing.iter().filter(|node| !written_off.contains(node)).count();
    let members = best.needed.len();
    let is_minority = best.log.group_number > 0 && missing.len() <= largest_minority(members);
    // A member that has refused an upgrade needs the old release, which cannot open the others' disks once they have started.
    let may_leave_out = best.is_settled(here) && !best.log.state.awaits_upgrade();
    let can_spare =
        is_minority && (awaited == 0 || may_leave_out && has_heard_enough(members, awaited, members));
    if !missing.is_empty() && !can_spare {
        let restarted =
            here.values().filter(|presence| !best.log.state.voter_config.contains(presence.voter_id)).count();
        // With a majority here, the missing may have written with one who has restarted since, on a disk that has
        // forgotten it. That one does not count as `restarted` if an entry that is not committed has its new voter id.
        let why = if !founded {
            Wait::Founding
        } else if missing.iter().all(|node| !best.logged.contains(node)) {
            Wait::MayHaveGrown
        } else if 2 * restarted >= best.log.state.members().len() || 2 * here.len() > members {
            Wait::Restarted
        } else {
            Wait::NoMajority
        };
        let can_spare = is_minority && best.too_many_lost(here, &missing).is_none();
        return Some(Trouble::Waits { missing, why, can_spare });
    }
    if founded && best.log.group_number == 0 {
        return Some(Trouble::NoLog);
    }
    let too_many_lost = best.too_many_lost(here, written_off).filter(|_| founded);
    too_many_lost.or_else(|| best.lacks_writes(here)).or_else(|| best.lacks_durable_epochs(here))
}
