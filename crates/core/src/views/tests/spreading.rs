//! Where large data goes.

use super::harness::members;
use crate::types::membership::Member;
use crate::types::view::{Placement, Reason};
use crate::types::{Incarnation, NodeId, ViewId};
use crate::views::placement::{DataSize, PlacementInput, assign};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const GB: u64 = 1 << 30;

struct Cluster {
    members: Vec<Member>,
    down: BTreeSet<NodeId>,
    preferred: BTreeSet<NodeId>,
    data: DataSize,
    widest_rtt: Duration,
    view: Option<Placement>,
    /// The largest share in any view so far.
    fullest: f64,
}

impl Cluster {
    fn with_a_gigabyte(members: Vec<Member>) -> Cluster {
        Cluster::apart(members, Duration::ZERO)
    }

    fn apart(members: Vec<Member>, widest_rtt: Duration) -> Cluster {
        let data = DataSize { bytes: GB, spread_from: GB / 2, memory_limit: None };
        let (down, preferred) = Default::default();
        let mut cluster = Cluster { members, down, preferred, data, widest_rtt, view: None, fullest: 0.0 };
        cluster.change(Reason::ColdStart);
        cluster
    }

    fn draft(&self, reason: Reason) -> Placement {
        let up = self.members.iter().filter(|member| !self.down.contains(&member.id));
        let eligible = BTreeMap::from_iter(up.map(|member| (member.id, Incarnation(1))));
        assign(&PlacementInput {
            id: ViewId(1),
            members: &self.members,
            eligible: &eligible,
            preferred: &(&self.preferred - &self.down),
            unpreferred: &self
                .members
                .iter()
                .map(|it| it.id)
                .filter(|id| !self.preferred.is_empty() && !self.preferred.contains(id))
                .collect(),
            up: eligible.len(),
            leader: *eligible.keys().next().unwrap(),
            last: self.view.as_ref(),
            data: self.data,
            cell_size: None,
            widest_rtt: self.widest_rtt,
            max_k: None,
            ample_slack: None,
            rebalance: reason.may_move_tables(),
            written_off: &Default::default(),
            reason,
        })
    }

    fn change(&mut self, reason: Reason) {
        let next = self.draft(reason);
        assert!(next.fits(&self.members), "{next:?}");
        for (shard, new) in next.shards.iter().enumerate() {
            let Some(last) = &self.view else { break };
            let old = &last.shards[shard * last.shards.len() / next.shards.len()];
            let stays =
                |node: &NodeId| !self.down.contains(node) && Member::find(&self.members, *node).is_some();
            let warm = Vec::from_iter([Some(old.home), old.standby].into_iter().flatten().filter(stays));
            assert!(warm.is_empty() || warm.contains(&new.home), "a shard moves cold: {last:?} {next:?}");
        }
        self.view = Some(next);
        self.fullest = self.fullest.max(self.largest_share());
    }

    /// As the leader would. Returns how many views that took.
    fn rest(&mut self) -> usize {
        for views in 0..8 {
            let better = self.draft(Reason::Improvement);
            if !self.view().lopsided
                && !better.improves_on(self.view(), &self.members, &(&self.preferred - &self.down))
            {
                return views;
            }
            self.change(Reason::Improvement);
        }
        panic!("it never comes to rest: {:?}", self.view);
    }

    fn lose(&mut self, nodes: &[NodeId]) {
        self.down = nodes.iter().copied().collect();
        self.change(Reason::HolderLost);
    }

    fn view(&self) -> &Placement {
        self.view.as_ref().unwrap()
    }

    /// Of all the data, as a home or a standby.
    fn largest_share(&self) -> f64 {
        let shards = &self.view().shards;
        let tables = |node| shards.iter().filter(|it| it.home == node || it.standby == Some(node)).count();
        self.members.iter().map(|member| tables(member.id)).max().unwrap() as f64 / shards.len() as f64
    }

    fn assert_even(&self) {
        let nodes = self.members.len();
        assert!(self.largest_share() <= 2.5 / nodes as f64, "{nodes} nodes: {:?}", self.view().shards);
        assert!(self.view().shards.iter().all(|shard| shard.standby.is_some()));
    }
}

#[test]
fn from_3_nodes_to_24_none_holds_over_two_and_a_half_shares() {
    for (nodes, (sites, racks)) in
        (3..=24).flat_map(|it| [(1, 1), (1, 3), (3, 1), (3, 2)].map(|layout| (it, layout)))
    {
        let mut cluster = Cluster::with_a_gigabyte(members(nodes, sites, racks));
        assert!(cluster.rest() <= 3);
        cluster.assert_even();
        let place = |node| Member::find(&cluster.members, node).map(|it| (it.site, it.rack));
        let in_rack = |node| cluster.members.iter().filter(|it| place(it.id) == place(node)).count();
        for shard in cluster.view().shards.iter().filter(|shard| 2 * in_rack(shard.home) <= nodes) {
            assert_ne!(place(shard.home), place(shard.standby.unwrap()), "{nodes} {sites} {racks}");
        }
        let pairs =
            BTreeSet::from_iter(cluster.view().shards.iter().map(|shard| (shard.home, shard.standby)));
        assert!(pairs.len() <= nodes, "most double failures need no rebuild");
    }
}

#[test]
fn small_data_a_pair_and_the_main_job_are_not_spread() {
    for (members, bytes) in
        [(members(5, 1, 1), GB / 2), (members(2, 1, 1), 100 * GB), (members(600, 3, 8), 100 * GB)]
    {
        let mut cluster = Cluster::with_a_gigabyte(members);
        cluster.data.bytes = bytes;
        assert_eq!(cluster.rest(), 0);
    }
}

#[test]
fn each_member_that_joins_or_leaves_changes_the_room_of_all() {
    let mut cluster = Cluster::with_a_gigabyte(members(3, 1, 1));
    for nodes in (3..=24).chain((3..24).rev()) {
        cluster.members = members(nodes, 1, 1);
        cluster.change(Reason::Membership);
        assert!(cluster.rest() <= 3);
        cluster.assert_even();
    }
}

#[test]
fn after_any_failures_the_tables_return_to_their_places() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut cluster =
            Cluster::with_a_gigabyte(members(rng.usize(3..60), rng.usize(1..4), rng.usize(1..4)));
        let ids = Vec::from_iter(cluster.members.iter().map(|member| member.id));
        (cluster.data.spread_from, cluster.data.memory_limit) = (0, rng.bool().then(|| rng.u64(..2 * GB)));
        cluster.preferred = ids.iter().copied().filter(|_| seed % 4 == 0 && rng.bool()).collect();
        cluster.rest();
        let at_rest = cluster.view().shards.clone();
        for _ in 0..4 {
            let count = rng.usize(..ids.len());
            cluster.lose(&rng.choose_multiple(ids.iter().copied(), count));
            if rng.bool() {
                cluster.rest();
            }
        }
        cluster.down.clear();
        cluster.rest();
        if at_rest.len() >= 48 && cluster.preferred.len() != 1 {
            assert_eq!(cluster.view().shards, at_rest, "seed {seed}");
        }
    }
}

#[test]
fn a_lost_member_s_tables_get_new_standbys_only_where_those_leave_room_for_writes() {
    let mut cluster = Cluster::with_a_gigabyte(members(3, 1, 1));
    cluster.data.memory_limit = Some(2 * GB);
    cluster.rest();
    cluster.lose(&[NodeId(0)]);
    assert_eq!(cluster.largest_share(), 1.0);
    cluster.data.bytes = 2 * GB;
    assert_eq!(cluster.rest(), 1);
    assert!(cluster.largest_share() <= 0.75);

    cluster.down.clear();
    cluster.rest();
    cluster.assert_even();
    cluster.lose(&[NodeId(0)]);
    assert_eq!((cluster.rest(), cluster.largest_share()), (0, 2.0 / 3.0));
}

#[test]
fn a_cluster_that_outgrows_its_shards_splits_them_where_they_lie() {
    let mut cluster = Cluster::with_a_gigabyte(members(8, 3, 1));
    cluster.data.bytes = 0;
    cluster.members = members(30, 3, 1);
    cluster.change(Reason::Membership);
    cluster.rest();
    let homes = BTreeSet::from_iter(cluster.view().shards.iter().map(|shard| shard.home));
    assert_eq!((cluster.view().shards.len(), homes.len()), (3, 3));
}

/// At rest, with a memory limit that is just enough for the data, now and on `fewest` holders.
fn nearly_full(nodes: usize, preferred: usize, fewest: usize) -> (Cluster, f64) {
    let mut cluster = Cluster::with_a_gigabyte(members(nodes, 1, 1));
    cluster.data.spread_from = 0;
    cluster.preferred = cluster.members.iter().map(|member| member.id).take(preferred).collect();
    cluster.rest();
    let shards = cluster.view().shards.len();
    let share = (2 * shards).div_ceil(fewest.min(48)).min(shards) as f64 / shards as f64;
    (cluster.data.memory_limit, cluster.fullest) = (Some((share * GB as f64) as u64 + 1), 0.0);
    (cluster, share)
}

#[test]
fn bug_3037_no_step_after_any_one_loss_takes_a_node_past_the_limit() {
    for (nodes, preferred) in (3..=50).flat_map(|nodes| [(nodes, 0), (nodes, 3), (nodes, nodes.min(7))]) {
        for lost in (0..nodes as u16).map(NodeId) {
            let (mut cluster, share) =
                nearly_full(nodes, preferred, if preferred > 0 { preferred } else { nodes });
            if !cluster.view().is_spread() {
                continue;
            }
            let at_rest = cluster.view().shards.clone();
            cluster.lose(&[lost]);
            cluster.rest();
            cluster.down.clear();
            cluster.rest();
            assert!(
                cluster.fullest <= share,
                "{nodes} nodes, {preferred} preferred, {lost} lost: {}",
                cluster.fullest
            );
            assert_eq!(cluster.view().shards, at_rest);
        }
    }
}

#[test]
fn bug_3038_no_step_of_any_one_change_of_members_takes_a_node_past_the_limit() {
    for nodes in 4..=50 {
        for (leaver, is_replaced) in (0..nodes).flat_map(|leaver| [(leaver, false), (leaver, true)]) {
            let (mut cluster, share) = nearly_full(nodes, 0, nodes - usize::from(!is_replaced));
            let gone = cluster.members.remove(leaver);
            if is_replaced {
                cluster.members.push(Member { id: NodeId(nodes as u16), ..gone });
            }
            cluster.change(Reason::Membership);
            cluster.rest();
            assert!(cluster.fullest <= share, "{nodes} nodes, {leaver} leaves: {}", cluster.fullest);
            assert!(cluster.view().shards.iter().all(|shard| shard.standby.is_some()));
        }
    }
}

#[test]
fn bug_3036_no_failure_spreads_data_over_fewer_homes_than_it_has() {
    for nodes in 3..=6 {
        for lost in (0..nodes as u16).map(NodeId) {
            let mut cluster = Cluster::apart(members(nodes, 3, 1), Duration::from_millis(10));
            cluster.rest();
            cluster.lose(&[lost]);
            cluster.rest();
            cluster.down.clear();
            cluster.rest();
            assert_eq!(cluster.view().shards.len(), 3, "{nodes} nodes, {lost} lost");
        }
    }
}

#[test]
fn bug_4024_data_goes_to_preferred_nodes_alone_only_if_it_fits_there() {
    for memory_limit in [None, Some(GB / 2)] {
        let mut cluster = Cluster::apart(members(7, 3, 1), Duration::from_millis(10));
        (cluster.preferred, cluster.data.memory_limit) = ([NodeId(0)].into(), memory_limit);
        cluster.rest();
        cluster.lose(&[NodeId(0)]);
        cluster.rest();
        cluster.down.clear();
        cluster.rest();
        assert_eq!(cluster.view().is_spread(), memory_limit.is_some());
        assert!(memory_limit.is_none() || cluster.largest_share() <= 0.5, "{:?}", cluster.view().shards);
    }
}
