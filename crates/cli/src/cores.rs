//! Where a large cluster crowds one machine, each hub and the root may be given a core to themselves.
//!
//! Linux often queues a woken member on the core of the hub that woke it, though others are idle. It then waits for
//! as long as that hub is busy, and so does any hot object that is bound for it. See `journal/own-cores.md`.

use harbor::NodeId;
use harbor::internal::View;
use rustix::thread::{CpuSet, sched_getaffinity};

/// We have measured no smaller cluster, and no emptier machine.
const FEWEST_NODES: usize = 500;
const NODES_PER_CORE: usize = 16;

/// Set to 1 in every node's environment, this divides the cores.
///
/// In one run of the peak with a backlog, that took commits from 139,000 to 167,000 a second. It is off because it takes
/// the machine for Harbor's alone: a hub cannot leave a core that another program is using. Turn it on where 500 nodes
/// or more have one machine to themselves. See `journal/own-cores.md`.
const SWITCH: &str = "HARBOR_OWN_CORES";

/// The cores that the process was given as it started, if they may be divided.
pub struct Cores(Vec<usize>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allotment {
    /// Where this node works.
    pub own: CpuSet,
    /// Where plain members do.
    pub common: CpuSet,
}

impl Cores {
    pub fn allowed() -> Cores {
        let set = sched_getaffinity(None).unwrap_or_default();
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
        // Under a quota they are shared with strangers.
        let are_ours = std::thread::available_parallelism().is_ok_and(|usable| usable.get() == cores.len());
        let is_wanted = std::env::var_os(SWITCH).is_some_and(|value| value == "1");
        Cores(if is_wanted && are_ours { cores } else { Vec::new() })
    }

    pub fn undivided(&self) -> Allotment {
        Allotment { own: set_of(&self.0), common: set_of(&self.0) }
    }

    pub fn allot(&self, view: &View, me: NodeId) -> Allotment {
        let mut hosts = view.members.iter().map(|member| member.address.rsplit_once(':').unzip().0);
        let is_one_machine = hosts.next().is_some_and(|first| hosts.all(|host| host == first));
        if !is_one_machine {
            return self.undivided();
        }
        let holders = Vec::from_iter(view.holders.keys().copied().filter(|&holder| view.needs(holder)));
        self.divide(view.members.len(), &holders, me)
    }

    fn divide(&self, nodes: usize, holders: &[NodeId], me: NodeId) -> Allotment {
        let is_crowded = nodes >= FEWEST_NODES.max(NODES_PER_CORE * self.0.len());
        // Plain members do four sevenths of the work.
        if !is_crowded || 7 * holders.len() > 3 * self.0.len() {
            return self.undivided();
        }
        let (reserved, common) = self.0.split_at(holders.len());
        let own = holders.iter().position(|&holder| holder == me).map_or(common, |at| &reserved[at..=at]);
        Allotment { own: set_of(own), common: set_of(common) }
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holders(count: u16) -> Vec<NodeId> {
        (0..count).map(|cell| NodeId(cell * 20)).collect()
    }

    #[test]
    fn each_role_holder_has_one_of_the_allowed_cores_and_plain_members_share_the_rest() {
        let (cores, holders) = (Cores(Vec::from_iter(32..64)), holders(13));
        let common = set_of(&Vec::from_iter(45..64));
        assert_eq!(cores.divide(600, &holders, NodeId(1)), Allotment { own: common, common });
        for (core, &holder) in (32..).zip(&holders) {
            assert_eq!(cores.divide(600, &holders, holder), Allotment { own: set_of(&[core]), common });
        }
    }

    #[test]
    fn cores_are_not_divided_in_a_small_cluster_or_if_plain_members_would_have_too_few() {
        for (nodes, roles, cores) in [(9, 3, 32), (150, 3, 8), (600, 13, 24), (600, 25, 32), (600, 13, 0)] {
            let cores = Cores(Vec::from_iter(0..cores));
            assert_eq!(cores.divide(nodes, &holders(roles), NodeId(0)), cores.undivided());
        }
    }
}
