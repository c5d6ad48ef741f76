//! Giving voter ids to the nodes that ask to join, and the log to those that have them.

use super::Leader;
use super::detector::{Peer, Standing};
use crate::types::Rare;
use crate::types::messages::{ControlMessage, VoterConfig, VoterId};
use crate::views::consensus::{ClusterEntry, Group, VoterChange, voters};
use crate::views::context::ControlContext;
use std::sync::Arc;

impl Leader {
    /// Whether some ask to join, and the voters' majority needs one that may save nothing. Only a cold start helps then.
    pub(super) fn can_admit_nobody(&self, group: &Group) -> bool {
        let works = |voter_id, peer: &Peer| peer.may_hold(voter_id) && !peer.is_down() && !peer.is_unready();
        self.is_admitting(group) && !self.has_majority(&group.state().voter_config, works)
    }

    /// Whether a node asks to join, or waits for its old voter id to be dropped.
    pub(super) fn is_admitting(&self, group: &Group) -> bool {
        let outgoing = &group.state().voter_config.outgoing;
        self.detector.peers.iter().filter(|(_, peer)| !peer.is_down()).any(|(&node, peer)| {
            let has_old_id = voters::find(outgoing, node).is_some_and(|old| !peer.may_hold(old));
            peer.standing == Standing::Requesting || peer.standing == Standing::Joined && has_old_id
        })
    }

    /// The entry that changes the voter ids, if they should change. It names the process that gets each new one.
    pub(super) fn admission(&self, cx: &mut ControlContext, group: &Group) -> Option<ClusterEntry> {
        let change = self.change_voters(group)?;
        cx.node.reached(Rare::ChangedVoterIds);
        let is_new = |voter_id: &&VoterId| !group.state().voter_config.contains(**voter_id);
        let joined = change.voters.iter().chain(&change.learners).filter(is_new).filter_map(|&voter_id| {
            let (process, _) =
                self.detector.peers[&voter_id.node()].identity.filter(|&(_, own)| own == voter_id)?;
            Some((voter_id.node(), process))
        });
        let joined = joined.collect();
        Some(ClusterEntry::ChangeVoters(change, joined))
    }

    /// Every member votes and every joiner learns, each from the newest voter id that it has asked for.
    fn change_voters(&self, group: &Group) -> Option<VoterChange> {
        let (state, mut next) = (group.state(), VoterConfig::default());
        let (voter_config, me) = (&state.voter_config, group.voter_id().node());
        for (&node, peer) in &self.detector.peers {
            // Any other join request is from before the newest process joined, maybe from one that is long
            // dead.
            let requests_join = peer.standing == Standing::Requesting
                && peer.requested_after == state.generations.newest(node);
            let asked_for = peer.identity.filter(|_| requests_join).map(|(_, voter_id)| voter_id);
            // A removed leader leaves its own removal from Raft to its successor, but may first have to admit
            // a node that restarted.
            let votes_still = !state.is_member(me) && voters::find(&voter_config.voters, node).is_some();
            if state.is_member(node) || votes_still {
                next.voters
                    .push(asked_for.or(voter_config.voter_id_of(node)).unwrap_or(VoterId::vacant(node)));
            } else if state.expects(node) {
                let voter_id = asked_for.or(voters::find(&voter_config.learners, node));
                next.learners.extend(voter_id.filter(|&voter_id| !voter_config.votes(voter_id)));
            }
        }
        let workable = self.has_majority(&next, |voter_id, peer| peer.may_hold(voter_id) && !peer.is_down());
        (next != *voter_config && workable && next.votes(group.voter_id()))
            .then(|| voter_config.difference_to(&next))
    }
}

pub(super) fn install_snapshot(
    cx: &mut ControlContext,
    group: &Group,
    voter_ids: impl IntoIterator<Item = VoterId>,
) {
    let mut log = None;
    for to in voter_ids {
        let log = log.get_or_insert_with(|| Arc::new(group.log().clone())).clone();
        cx.send(
            to.node(),
            ControlMessage::InstallSnapshot { from: group.voter_id(), to, term: group.term(), log },
        );
    }
}
