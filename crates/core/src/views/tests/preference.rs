//! Who gets which role, when the operator has named some nodes.

use super::harness::members;
use crate::types::membership::Member;
use crate::types::view::{Placement, Reason};
use crate::types::{Incarnation, NodeId, ViewId};
use crate::views::placement::{PlacementInput, assign};
use std::collections::{BTreeMap, BTreeSet};

struct Cluster {
    members: Vec<Member>,
    preferred: BTreeSet<NodeId>,
    down: BTreeSet<NodeId>,
    cell_size: Option<usize>,
}

impl Cluster {
    fn new(members: Vec<Member>, is_preferred: impl Fn(u16) -> bool) -> Cluster {
        let preferred = members.iter().map(|member| member.id).filter(|id| is_preferred(id.0)).collect();
        Cluster { members, preferred, down: BTreeSet::new(), cell_size: None }
    }

    fn assign(&self, last: Option<&Placement>, reason: Reason, rebalance: bool) -> Placement {
        let up = self.members.iter().filter(|member| !self.down.contains(&member.id));
        let eligible = BTreeMap::from_iter(up.map(|member| (member.id, Incarnation(1))));
        let assigned = assign(&PlacementInput {
            data: Default::default(),
            id: ViewId(1),
            members: &self.members,
            eligible: &eligible,
            preferred: &(&self.preferred - &self.down),
            unpreferred: &Default::default(),
            up: eligible.len(),
            leader: *eligible.keys().next().unwrap(),
            last,
            cell_size: self.cell_size,
            widest_rtt: std::time::Duration::ZERO,
            max_k: None,
            ample_slack: None,
            rebalance,
            written_off: &Default::default(),
            reason,
        });
        assert!(assigned.fits(&self.members), "{assigned:?}");
        let shards = last.iter().flat_map(|last| &last.shards).zip(&assigned.shards);
        for (old, new) in shards.filter(|(old, _)| !self.down.contains(&old.home)) {
            assert!(new.home == old.home || rebalance && Some(new.home) == old.standby, "a shard moves cold");
        }
        assigned
    }

    fn start(&self) -> Placement {
        self.assign(None, Reason::ColdStart, false)
    }

    /// Changes the view as a leader would while nothing fails. `None` if that never ends.
    fn settle(&self, mut current: Placement) -> Option<Placement> {
        for _ in 0..8 {
            let draft = |rebalance| self.assign(Some(&current), Reason::Improvement, rebalance);
            let is_better = |draft: &Placement| draft.improves_on(&current, &self.members, &self.preferred);
            current = match (draft(false), draft(true)) {
                (soon, _) if is_better(&soon) => soon,
                (_, warm) if is_better(&warm) || current.lopsided => warm,
                _ => return Some(current),
            };
        }
        None
    }

    fn other_holders(&self, placement: &Placement) -> usize {
        placement.holders.keys().filter(|holder| !self.preferred.contains(holder)).count()
    }
}

/// Each with just enough preferred nodes.
fn clusters() -> [Cluster; 5] {
    [
        Cluster::new(members(3, 1, 1), |id| id > 0),
        Cluster::new(members(9, 3, 1), |id| id % 3 == 2),
        Cluster::new(members(24, 1, 1), |id| id >= 22),
        Cluster::new(members(600, 3, 8), |id| id % 25 == 24 || id % 200 == 23 || id == 22),
        // All in one rack of each site.
        Cluster::new(members(600, 3, 8), |id| (100..110).contains(&(id % 200))),
    ]
}

#[test]
fn enough_preferred_nodes_hold_every_role_from_the_start() {
    for cluster in clusters() {
        let first = cluster.start();
        assert_eq!(cluster.other_holders(&first), 0, "{first:?}");
        assert!(first.shards.iter().all(|shard| shard.standby.is_some()));
        assert_eq!(cluster.settle(first.clone()), Some(first));
    }
}

#[test]
fn roles_move_to_nodes_that_come_to_be_preferred() {
    for cluster in clusters() {
        let before = Cluster::new(cluster.members.clone(), |_| false).start();
        let after = cluster.settle(before).unwrap();
        assert_eq!(cluster.other_holders(&after), 0, "{after:?}");
    }
}

#[test]
fn others_stand_in_for_preferred_nodes_until_those_return() {
    for mut cluster in clusters() {
        let first = cluster.start();
        for down in [cluster.preferred.clone(), [first.shards[0].home].into(), [first.root].into()] {
            cluster.down = down;
            let next = cluster.assign(Some(&first), Reason::HolderLost, false);
            let without = cluster.settle(next).unwrap();
            cluster.down.clear();
            let back = cluster.settle(without).unwrap();
            assert_eq!(cluster.other_holders(&back), 0, "{back:?}");
        }
    }
}

#[test]
fn a_few_preferred_nodes_are_not_given_all_the_work_of_a_large_cluster() {
    let cluster = Cluster::new(members(600, 3, 8), |id| id == 7 || id == 300);
    let first = cluster.start();
    assert_eq!(first.cells.len(), 24);
    for node in &cluster.preferred {
        assert_eq!(first.needed().filter(|holder| holder == node).count(), 1);
        assert_eq!(first.shards.iter().filter(|shard| shard.standby == Some(*node)).count(), 2);
    }
}

#[test]
fn after_any_failures_and_changes_of_preference_the_roles_come_to_rest() {
    for seed in 0..1000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let most = [6, 26, 120][rng.usize(..3)];
        let mut cluster =
            Cluster::new(members(rng.usize(1..most), rng.usize(1..5), rng.usize(1..5)), |_| false);
        let ids = Vec::from_iter(cluster.members.iter().map(|member| member.id));
        cluster.cell_size = rng.bool().then(|| rng.usize(1..=ids.len()));
        let mut last = cluster.start();
        for _ in 0..4 {
            let counts = [rng.usize(..=ids.len()) >> rng.u8(..3), rng.usize(..ids.len().div_ceil(2))];
            [cluster.preferred, cluster.down] =
                counts.map(|count| rng.choose_multiple(ids.iter().copied(), count).into_iter().collect());
            let next = cluster.assign(Some(&last), Reason::HolderLost, false);
            last = cluster.settle(next).unwrap_or_else(|| panic!("seed {seed}: the views never end"));
        }
    }
}
