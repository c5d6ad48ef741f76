//! Who gets which role.

use super::harness::members;
use crate::types::membership::Member;
use crate::types::view::{Placement, Reason, Shard};
use crate::types::{Incarnation, NodeId, ViewId};
use crate::views::placement::{PlacementInput, assign};
use std::collections::BTreeSet;
use std::time::Duration;

const FAR: Duration = Duration::from_millis(30);

fn assign_to(
    members: &[Member],
    down: &[NodeId],
    last: Option<&Placement>,
    cell_size: Option<usize>,
) -> Placement {
    assign_apart(Duration::ZERO, members, down, last, cell_size)
}

fn assign_apart(
    widest_rtt: Duration,
    members: &[Member],
    down: &[NodeId],
    last: Option<&Placement>,
    cell_size: Option<usize>,
) -> Placement {
    let up = members.iter().filter(|member| !down.contains(&member.id));
    let eligible: std::collections::BTreeMap<_, _> = up.map(|member| (member.id, Incarnation(1))).collect();
    let assigned = assign(&PlacementInput {
        data: Default::default(),
        id: ViewId(1),
        members,
        eligible: &eligible,
        preferred: &BTreeSet::new(),
        unpreferred: &Default::default(),
        up: eligible.len(),
        leader: *eligible.keys().next().unwrap(),
        last,
        cell_size,
        widest_rtt,
        max_k: None,
        ample_slack: None,
        rebalance: down.is_empty(),
        written_off: &Default::default(),
        reason: Reason::HolderLost,
    });
    assert!(assigned.fits(members), "{assigned:?}");
    assert!(assigned.holders.keys().all(|holder| eligible.contains_key(holder)));
    let rack = |node: NodeId| (members[usize::from(node.0)].site, members[usize::from(node.0)].rack);
    if BTreeSet::from_iter(eligible.keys().copied().map(rack)).len() > 1 {
        let is_apart = |shard: &Shard| shard.standby.is_some_and(|standby| rack(standby) != rack(shard.home));
        assert!(assigned.shards.iter().all(is_apart), "a home shares its standby's rack: {assigned:?}");
    }
    assigned
}

#[test]
fn the_main_job_gets_a_cell_a_rack_and_a_node_for_each_role() {
    let members = members(600, 3, 8);
    let assigned = assign_to(&members, &[], None, None);
    assert_eq!((assigned.cells.len(), assigned.sites.len(), assigned.k), (24, 0, 200));
    assert_eq!(assigned.holders.len(), 24 + 1 + 24);
    assert_eq!(assign_apart(FAR, &members, &[], None, None).holders.len(), 24 + 3 + 1 + 24);
    assert!(assigned.holders.keys().all(|node| node.0 != 0 && node.0 % 25 < 4));
    for (shard, cell) in assigned.shards.iter().zip(&assigned.cells) {
        assert_eq!((shard.home, cell.members.len()), (cell.hub, 25));
        assert_ne!(shard.home.0 / 200, shard.standby.unwrap().0 / 200);
    }
}

#[test]
fn cells_follow_the_size_of_the_cluster_or_the_setting() {
    let cases = [
        ((3, 3, 1), None, 1),
        ((8, 1, 1), None, 1),
        ((9, 1, 1), Some(9), 1),
        ((9, 3, 1), Some(3), 3),
        ((48, 3, 1), None, 3),
        ((150, 3, 2), None, 6),
        ((600, 1, 1), None, 24),
        ((600, 3, 40), None, 30),
        ((1000, 3, 10), None, 30),
        ((600, 3, 8), Some(1), 600),
        ((600, 3, 8), Some(5), 120),
        ((600, 3, 8), Some(100), 6),
        ((600, 3, 8), Some(600), 1),
    ];
    for ((nodes, sites, racks), cell_size, cells) in cases {
        let assigned = assign_to(&members(nodes, sites, racks), &[], None, cell_size);
        assert_eq!((assigned.cells.len(), assigned.shards.len()), (cells, cells), "{nodes} {sites} {racks}");
    }
}

#[test]
fn in_a_small_cluster_the_holders_are_hubs_and_some_members_stay_plain() {
    for ((nodes, sites), shards, hubs) in [((9, 1), 1, 3), ((25, 1), 1, 3), ((9, 3), 3, 7), ((24, 3), 3, 7)] {
        let members = members(nodes, sites, 1);
        let first = assign_to(&members, &[], None, None);
        assert_eq!((first.shards.len(), first.cells.len(), first.holders.len()), (shards, hubs, hubs));
        assert_eq!(assign_to(&members, &[], Some(&first), None), first);
        for &lost in first.holders.keys() {
            let next = assign_to(&members, &[lost], Some(&first), None);
            assert!(next.cells.len() == next.holders.len() && next.cells.len() <= hubs + 1, "{next:?}");
        }
    }
}

#[test]
fn one_failure_moves_only_the_roles_that_it_must() {
    let members = members(600, 3, 8);
    let first = assign_to(&members, &[], None, None);
    for &lost in first.holders.keys() {
        let next = assign_to(&members, &[lost], Some(&first), None);
        let holders = |placement: &Placement| placement.holders.keys().copied().collect::<BTreeSet<_>>();
        assert_eq!(Vec::from_iter(&holders(&first) - &holders(&next)), [lost]);
        assert!(next.k == first.k && (next.root == first.root || first.root == lost));
        for (old, new) in first.shards.iter().zip(&next.shards) {
            assert_eq!(Some(new.home), if old.home == lost { old.standby } else { Some(old.home) });
        }
    }
}

#[test]
fn after_any_failures_a_warm_node_is_home_and_calm_spreads_the_homes() {
    for seed in 0..400 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let members = members(rng.usize(1..120), rng.usize(1..5), rng.usize(1..5));
        let cell_size = rng.bool().then(|| rng.usize(1..=members.len()));
        let mut last = assign_to(&members, &[], None, cell_size);
        for _ in 0..6 {
            let count = rng.usize(..members.len());
            let down = rng.choose_multiple(members.iter().map(|member| member.id), count);
            let next = assign_to(&members, &down, Some(&last), cell_size);
            for (old, new) in last.shards.iter().zip(&next.shards) {
                let warm = Vec::from_iter(
                    [Some(old.home), old.standby].into_iter().flatten().filter(|n| !down.contains(n)),
                );
                assert!(warm.is_empty() || warm.contains(&new.home), "seed {seed}");
            }
            last = next;
        }
        for _ in 0..3 {
            last = assign_to(&members, &[], Some(&last), cell_size);
        }
        assert!(!last.lopsided, "seed {seed}");
        assert!(
            !assign_to(&members, &[], Some(&last), cell_size).improves_on(&last, &members, &BTreeSet::new()),
            "seed {seed}"
        );
    }
}

#[test]
fn after_any_failures_each_distant_site_has_one_vertex_among_its_own_members() {
    for seed in 0..400 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let most = [4, 12, 120][rng.usize(..3)];
        let members = members(rng.usize(1..most), rng.usize(1..5), rng.usize(1..5));
        let cell_size = rng.bool().then(|| rng.usize(1..=members.len()));
        let site_of = |node: NodeId| members[usize::from(node.0)].site;
        let mut last = None;
        for _ in 0..8 {
            let count = rng.usize(..members.len());
            let down = rng.choose_multiple(members.iter().map(|member| member.id), count);
            let assigned = assign_apart(FAR, &members, &down, last.as_ref(), cell_size);

            let below = Vec::from_iter(assigned.cells.chunk_by(|a, b| site_of(a.hub) == site_of(b.hub)));
            assert!(below.iter().map(|cells| cells[0].site).eq(0..assigned.sites.len()), "seed {seed}");
            for cell in &assigned.cells {
                assert_eq!(site_of(assigned.sites[cell.site]), site_of(cell.hub), "seed {seed}");
            }
            last = Some(assigned);
        }
    }
}
