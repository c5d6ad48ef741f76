//! Voter ids: Raft's voters are not nodes, but single stretches of a node's life.
//!
//! Invariant: a voter id is taken at most once, and dies with the process that took it. To Raft, then, no
//! server ever comes back with less than it had; a restart is one server's death and another's joining.

use crate::types::NodeId;
use crate::types::messages::{VoterConfig, VoterId};
use serde::{Deserialize, Serialize};

impl VoterId {
    pub fn draw(node: NodeId, random: u64) -> VoterId {
        VoterId(u64::from(node.0) << 48 | random >> 16 | 2)
    }

    /// Stands for a member that has not been seen, so that majorities are still counted among all members.
    pub fn vacant(node: NodeId) -> VoterId {
        VoterId(u64::from(node.0) << 48 | 1)
    }

    pub fn node(self) -> NodeId {
        NodeId((self.0 >> 48) as u16)
    }
}

/// The difference between two voter configurations. It is what the log holds, being so much smaller than
/// either.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VoterChange {
    pub voters: Vec<VoterId>,
    pub learners: Vec<VoterId>,
    pub removed: Vec<VoterId>,
}

impl VoterConfig {
    pub fn of_voters(voters: Vec<VoterId>) -> VoterConfig {
        VoterConfig { voters, ..VoterConfig::default() }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn contains(&self, voter_id: VoterId) -> bool {
        self.votes(voter_id) || has(&self.learners, voter_id)
    }

    pub fn votes(&self, voter_id: VoterId) -> bool {
        has(&self.voters, voter_id) || has(&self.outgoing, voter_id)
    }

    /// The node's newest voter id.
    pub fn voter_id_of(&self, node: NodeId) -> Option<VoterId> {
        [&self.voters, &self.learners, &self.outgoing].into_iter().find_map(|voter_ids| find(voter_ids, node))
    }

    pub fn has_majority(&self, counts: impl Fn(VoterId) -> bool) -> bool {
        let majority = |voter_ids: &[VoterId]| {
            2 * voter_ids.iter().filter(|&&voter_id| counts(voter_id)).count() > voter_ids.len()
        };
        majority(&self.voters) && (!self.is_joint() || majority(&self.outgoing))
    }

    pub fn difference_to(&self, next: &VoterConfig) -> VoterChange {
        let missing_from = |voter_ids: &[VoterId], old: &[VoterId]| -> Vec<VoterId> {
            voter_ids.iter().copied().filter(|&voter_id| !has(old, voter_id)).collect()
        };
        let stays = |voter_id| has(&next.voters, voter_id) || has(&next.learners, voter_id);
        VoterChange {
            voters: missing_from(&next.voters, &self.voters),
            learners: missing_from(&next.learners, &self.learners),
            removed: self
                .voters
                .iter()
                .chain(&self.learners)
                .copied()
                .filter(|&voter_id| !stays(voter_id))
                .collect(),
        }
    }

    /// The joint voter configuration that `change` leads to, if it makes sense.
    pub fn changed_by(&self, change: &VoterChange) -> Option<VoterConfig> {
        let mut removed = change.removed.clone();
        removed.sort_unstable();
        let merged = |old: &[VoterId], added: &[VoterId]| {
            let mut voter_ids: Vec<VoterId> =
                old.iter().chain(added).copied().filter(|&s| !has(&removed, s)).collect();
            voter_ids.sort_unstable();
            voter_ids
        };
        let voters = merged(&self.voters, &change.voters);
        let mut learners = merged(&self.learners, &change.learners);
        learners.retain(|&voter_id| !has(&voters, voter_id));
        let next = VoterConfig { voters, learners, outgoing: self.voters.clone() };
        (!self.is_joint() && next.is_valid()).then_some(next)
    }

    pub fn is_valid(&self) -> bool {
        let sound = |voter_ids: &Vec<VoterId>| {
            voter_ids.is_sorted_by(|a, b| a.node() < b.node()) && !has(voter_ids, VoterId(0))
        };
        !self.voters.is_empty()
            && [&self.voters, &self.learners, &self.outgoing].into_iter().all(sound)
            && self.learners.iter().all(|&voter_id| !self.votes(voter_id))
    }
}

pub(crate) fn has(voter_ids: &[VoterId], voter_id: VoterId) -> bool {
    voter_ids.binary_search(&voter_id).is_ok()
}

pub(crate) fn find(voter_ids: &[VoterId], node: NodeId) -> Option<VoterId> {
    voter_ids.binary_search_by_key(&node, |voter_id| voter_id.node()).ok().map(|at| voter_ids[at])
}
