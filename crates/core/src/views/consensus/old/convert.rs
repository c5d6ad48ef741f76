//! From each frozen type to today's.

use super::types::*;
use crate::types::ids::LARGEST_COUNT;
use crate::types::membership::{Command, Generation, Growth, Member};
use crate::types::messages::{ClusterState, Generations, Lineage, Newest, VoterConfig, VoterId};
use crate::types::quorum::fewest_to_start;
use crate::types::recovery_point::{History, RecoveryPoint, ViewSpan, ViewTag};
use crate::types::view::{Cell, Placement, Reason, Shard};
use crate::types::{Epoch, Format, Incarnation, NodeId, ViewId};
use crate::views::consensus::{ClusterEntry, VoterChange};

/// For whatever may hold a history. That needs the cluster's `format`, and is `None` if an epoch is out of range.
pub trait Convert<T> {
    fn convert(self, format: u32) -> Option<T>;
}

impl<Old: Convert<New>, New> Convert<Option<New>> for Option<Old> {
    fn convert(self, format: u32) -> Option<Option<New>> {
        self.map_or(Some(None), |old| old.convert(format).map(Some))
    }
}

impl Convert<ClusterState> for OldClusterState {
    fn convert(self, format: u32) -> Option<ClusterState> {
        let OldVoterConfig { voters, learners, outgoing } = self.voter_config;
        let generations = self.generations.into_iter();
        let mut state = ClusterState {
            lineage: Lineage { cluster_id: self.cluster_id.map(incarnation), forced_views: None },
            voter_config: VoterConfig {
                voters: voter_ids(voters),
                learners: voter_ids(learners),
                outgoing: voter_ids(outgoing),
            },
            generations: Generations(
                generations
                    .map(|(node, (nth, of))| (NodeId(node), (Generation(nth), incarnation(of))))
                    .collect(),
            ),
            resizing: self.resizing,
            members_before: members(self.members_before),
            recovery_point_before: self.recovery_point_before.convert(format)?,
            newest: self.newest.convert(format)?,
            last_view: ViewId(self.last_view),
            former: members(self.former),
            orders: self.orders.into_iter().map(|(node, number)| (NodeId(node), number)).collect(),
            joining: members(self.joining),
            leaving: nodes(self.leaving),
            feed: Default::default(),
            growth: Growth::default(),
            written_off: nodes(self.written_off),
        };
        // These formats kept no smallest size. But a member that no order has ever named was in every membership.
        let founders = state.members().iter().filter(|member| !state.orders.contains_key(&member.id));
        state.reckon_veterans(fewest_to_start(founders.count().max(1)));
        Some(state)
    }
}

impl Convert<Newest> for OldNewest {
    fn convert(self, format: u32) -> Option<Newest> {
        Some(Newest {
            placement: placement(self.placement),
            members: self.members.map(members),
            recovery_point: self.recovery_point.convert(format)?,
            void: self.void,
        })
    }
}

impl Convert<RecoveryPoint> for OldRecoveryPoint {
    fn convert(self, format: u32) -> Option<RecoveryPoint> {
        let epoch = |number| (number <= LARGEST_COUNT).then_some(Epoch(number));
        let tag = |old: OldViewTag| ViewTag { view: ViewId(old.view), root: incarnation(old.root) };
        let span = |old: OldViewSpan| {
            Some(ViewSpan { tag: tag(old.tag), first: epoch(old.first)?, k: old.k, opening: None })
        };
        let OldHistory { log_id, shards, log_start, view_spans, unheard } = self.history;
        let history = History {
            log_id: tag(log_id),
            format: Format(format),
            shards,
            log_start: epoch(log_start)?,
            view_spans: view_spans.into_iter().map(span).collect::<Option<_>>()?,
            rosters: Vec::new(),
            unheard: nodes(unheard),
        };
        Some(RecoveryPoint { members: members(self.members), first_epoch: epoch(self.first_epoch)?, history })
    }
}

impl Convert<ClusterEntry> for OldClusterEntry {
    fn convert(self, format: u32) -> Option<ClusterEntry> {
        Some(match self {
            Self::View { placement: old, members: changed, assigner } => ClusterEntry::View {
                placement: placement(old),
                members: changed.map(members),
                assigner: incarnation(assigner),
            },
            Self::RecoveryPoint(view, point) => {
                ClusterEntry::RecoveryPoint(ViewId(view), point.convert(format)?)
            }
            Self::ChangeVoters(OldVoterChange { voters, learners, removed }, joined) => {
                let [voters, learners, removed] = [voters, learners, removed].map(voter_ids);
                let joined = joined.into_iter().map(|(node, process)| (NodeId(node), incarnation(process)));
                ClusterEntry::ChangeVoters(VoterChange { voters, learners, removed }, joined.collect())
            }
            Self::Settle => ClusterEntry::Settle,
            Self::Proceed => ClusterEntry::Proceed,
            Self::Command(old) => ClusterEntry::Command(command(old)),
        })
    }
}

fn command(old: OldCommand) -> Command {
    use OldCommand::{Add, ForceStart, ForceStartWith, Remove, StepDown, Upgrade, WriteOff};
    match old {
        Add(added) => Command::Add(members(added)),
        Remove(removed) => Command::Remove(nodes(removed)),
        WriteOff(lost) => Command::WriteOff(nodes(lost)),
        // In a log it changes nothing, and keeps the record's place.
        StepDown | Upgrade { .. } | ForceStart | ForceStartWith { .. } => Command::StepDown,
    }
}

fn placement(old: OldPlacement) -> Placement {
    let cell = |old: OldCell| Cell { hub: NodeId(old.hub), site: old.site, members: nodes(old.members) };
    let shard = |old: OldShard| Shard { home: NodeId(old.home), standby: old.standby.map(NodeId) };
    Placement {
        id: ViewId(old.id),
        cells: old.cells.into_iter().map(cell).collect(),
        sites: nodes(old.sites),
        root: NodeId(old.root),
        shards: old.shards.into_iter().map(shard).collect(),
        holders: old
            .holders
            .into_iter()
            .map(|(node, process)| (NodeId(node), incarnation(process)))
            .collect(),
        k: old.k,
        written_off: nodes(old.written_off),
        reason: match old.reason {
            OldReason::ColdStart => Reason::ColdStart,
            OldReason::HolderLost => Reason::HolderLost,
            OldReason::TooFewForK => Reason::TooFewForK,
            OldReason::Complaints => Reason::Complaints,
            OldReason::Membership => Reason::Membership,
            OldReason::Forced => Reason::WriteOff,
            OldReason::Improvement | OldReason::Upgrade => Reason::Improvement,
            OldReason::HolderSlow => Reason::HolderSlow,
            OldReason::DeadLinks => Reason::DeadLinks,
            OldReason::Restore => Reason::Restore,
        },
        lopsided: old.lopsided,
    }
}

fn members(old: Vec<OldMember>) -> Vec<Member> {
    let member = |OldMember { id, site, rack, address }| Member { id: NodeId(id), site, rack, address };
    old.into_iter().map(member).collect()
}

fn nodes<C: FromIterator<NodeId>>(old: impl IntoIterator<Item = OldNodeId>) -> C {
    old.into_iter().map(NodeId).collect()
}

fn voter_ids(old: Vec<OldVoterId>) -> Vec<VoterId> {
    old.into_iter().map(|bytes| VoterId(u64::from_le_bytes(bytes))).collect()
}

fn incarnation(bytes: OldIncarnation) -> Incarnation {
    Incarnation(u64::from_le_bytes(bytes))
}
