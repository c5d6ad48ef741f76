//! What the cluster can lose after a change of members, while some of its log is still coded for the earlier ones.

use super::{ClusterPoll, NodeStatus, Problem, State};
use crate::NodeId;
use harbor_core::quorum::spare_disks;
use std::collections::BTreeSet;

pub(super) struct Recoding {
    /// How many of the members that are up those epochs can do without. `None` if they may need others too.
    pub spare: Option<usize>,
}

impl Recoding {
    /// It lasts until the disk of every member that is up says otherwise, since a recovery may have no other's word.
    pub fn of(poll: &ClusterPoll, nodes: &[NodeStatus]) -> Option<Recoding> {
        let up = nodes.iter().filter(|node| node.member && node.state == State::Up);
        let up = BTreeSet::from_iter(up.map(|node| node.id));
        let reports = up.iter().filter_map(|id| poll.reports.get(id));
        let earlier = BTreeSet::from_iter(reports.flat_map(|report| &report.status.log.earlier_members));
        let spare = |members: &Vec<NodeId>| {
            spare_disks(members.len(), members.iter().filter(|id| !up.contains(id)).count())
        };
        earlier.into_iter().map(spare).min().map(|spare| Recoding { spare })
    }

    pub fn problem(&self) -> Problem {
        Problem {
            what: "The members have changed, and the data is still being spread over their disks.".into(),
            advice: Some("This ends by itself. Another change before then may pause commits.".into()),
        }
    }
}
