//! Whether enough members can work, by what the detector knows of each.

use super::detector::{FailureDetector, Peer};
use super::lag::VERDICT;
use crate::types::membership::Member;
use crate::views::context::ControlContext;

impl FailureDetector {
    /// Whether a majority of them must include some that are unready.
    pub fn majority_is_unready(&self, members: &[Member]) -> bool {
        let peers = || members.iter().filter_map(|member| self.peers.get(&member.id));
        peers().any(Peer::is_unready) && 2 * peers().filter(|peer| peer.is_ready()).count() <= members.len()
    }

    /// Whether a majority of them must include some whose disks hang, or that get nothing committed. It decides only
    /// what nodes say of their health. While the view `is_live`, nobody needs to read.
    pub fn too_few_work(&self, members: &[Member], is_live: bool) -> bool {
        let stores = |peer: &Peer| peer.is_ready() || is_live && peer.only_reads_hang && !peer.is_down();
        let peers = members.iter().filter_map(|member| self.peers.get(&member.id));
        self.peers.values().any(|peer| peer.has_hung_disk() || peer.waits_in_vain)
            && 2 * peers.filter(|peer| stores(peer) && !peer.waits_in_vain).count() <= members.len()
    }
}

/// If an epoch cannot be durable without a slow member, every commit is as slow.
pub(super) fn count_quick(cx: &ControlContext, members: &[Member], detector: &FailureDetector) -> usize {
    let is_up = |member: &Member| detector.peers.get(&member.id).is_some_and(Peer::is_up);
    members
        .iter()
        .filter(|member| is_up(member) && detector.lag_of(member.id, VERDICT) <= cx.timeouts.lag)
        .count()
}
