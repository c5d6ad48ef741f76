//! Whether the cluster can do without the disks of the nodes that are down.
//!
//! This is the only advice that gives up a disk. It counts every disk that may be lost already, so that it is safe even
//! if it is followed for all the nodes that it names at once.

use super::{ClusterPoll, NodeStatus, Problem, State};
use crate::NodeId;
use crate::http::words;
use crate::troubles::SALVAGE;
use harbor_core::quorum::largest_minority;
use harbor_core::trouble::{Trouble, Wait};

pub(super) struct Disks {
    down: Vec<NodeId>,
    pub outlook: Outlook,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outlook {
    /// The cluster serves, and a majority has caught up.
    Safe,
    /// It serves, but that majority needs nodes that have yet to catch up.
    NotYet,
    /// It does not serve, and no more than a minority is down or known to have lost its disk. Nodes that have restarted
    /// cannot show that theirs are current, and nobody can show who the members are.
    Minority,
    Needed,
}

impl Disks {
    pub fn of(poll: &ClusterPoll, nodes: &[NodeStatus], serving: bool) -> Disks {
        let members = nodes.iter().filter(|node| node.member);
        let is_minority = |count: usize| count <= largest_minority(members.clone().count().max(1));
        let not_up = members.clone().filter(|node| node.state != State::Up).count();
        let down =
            Vec::from_iter(members.clone().filter(|node| node.state == State::Down).map(|node| node.id));
        let statuses = poll.reports.values().map(|report| &report.status);
        let troubles = statuses.flat_map(|status| status.views.trouble.iter().chain(&status.log.trouble));
        // Only the nodes know which of them have lost their disks. One that is cut off sees too few.
        let can_spare = |trouble: &Trouble| matches!(trouble, Trouble::Waits { can_spare: true, .. });
        let is_dire = troubles.clone().any(Trouble::stops_the_cluster) && !troubles.clone().any(can_spare);
        let outlook = match serving {
            true if is_minority(not_up) => Outlook::Safe,
            true => Outlook::NotYet,
            false if is_minority(down.len()) && !is_dire => Outlook::Minority,
            false => Outlook::Needed,
        };
        let is_new =
            troubles.clone().any(|trouble| matches!(trouble, Trouble::Waits { why: Wait::Founding, .. }));
        Disks { down: if is_new && !serving { Vec::new() } else { down }, outlook }
    }

    /// Those whose disks may be emptied, all at once.
    pub fn spare(&self) -> Vec<NodeId> {
        if self.outlook == Outlook::Safe { self.down.clone() } else { Vec::new() }
    }

    pub fn problem(&self) -> Option<Problem> {
        let down = words::nodes(self.down.clone());
        let (what, advice) = match self.outlook {
            _ if self.down.is_empty() => return None,
            Outlook::Safe => (
                format!("The others hold all the data, without {down}."),
                "If a disk is gone or unusable, move it aside, and start its node on an empty disk. If a machine is \
                 gone for good: `harbor cluster replace` or `harbor cluster remove`."
                    .into(),
            ),
            Outlook::NotYet => (
                format!("The cluster may still need what is on {down}."),
                "Erase nothing until the others have caught up, and then ask again.".into(),
            ),
            Outlook::Minority => (
                format!("The cluster may still need what is on {down}."),
                "Erase nothing until it serves, and then ask again.".into(),
            ),
            Outlook::Needed => (
                format!("Acknowledged writes may exist only on {down}."),
                format!(
                    "Erase nothing: each must come back on its own disk, and `harbor status` says when the rest can \
                     be spared. {SALVAGE}."
                ),
            ),
        };
        Some(Problem { what, advice: Some(advice) })
    }
}
