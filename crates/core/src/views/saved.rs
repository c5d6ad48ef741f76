//! What a stopped node's Raft file says, for a [salvage](crate::salvage).

use super::consensus::decode;
use crate::types::messages::{Lineage, Position};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{NodeId, ViewId};
use std::collections::BTreeSet;

pub(crate) struct SavedLog {
    pub end: Position,
    pub lineage: Lineage,
    pub last_view: ViewId,
    /// The newest, with its members.
    pub recovery_point: Option<RecoveryPoint>,
    /// Members, voters, and those on their way to being either.
    pub involved: BTreeSet<NodeId>,
    pub seen_off: BTreeSet<NodeId>,
}

impl SavedLog {
    /// As in a cold start, all its records count, since any may have been committed. `None` if the file is damaged.
    pub fn read(node: NodeId, file: &[u8]) -> Result<Option<SavedLog>, String> {
        let Some(mut log) = decode(node, file)?.map(|file| file.log) else { return Ok(None) };
        while log.apply_next() {}
        let state = &log.state;
        let earlier = state.recovery_point_before.clone();
        let earlier = earlier.map(|point| RecoveryPoint { members: state.members_before.clone(), ..point });
        let members = [state.members(), state.view_members(), &state.joining].into_iter().flatten();
        let voters = state.voter_config.voters.iter().chain(&state.voter_config.outgoing);
        Ok(Some(SavedLog {
            end: log.end(),
            lineage: state.lineage.clone(),
            last_view: state.last_view,
            recovery_point: state.recovery_point().or(earlier),
            involved: members.map(|member| member.id).chain(voters.map(|voter| voter.node())).collect(),
            seen_off: state.seen_off().collect(),
        }))
    }
}
