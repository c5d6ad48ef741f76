//! Raising the cluster's format, among builds that speak different ones.

use super::harness::{Cluster, members, ms};
use crate::types::membership::Command;
use crate::types::{Format, NodeId};

const OLD: Format = Format::NEWEST;
const NEW: Format = Format(OLD.0 + 1);

fn run_build(cluster: &mut Cluster, node: usize, newest: Format) {
    cluster.machines[node].settings.newest_format = newest;
    cluster.restart(node, None);
}

fn upgrade_nodes(cluster: &mut Cluster, nodes: std::ops::Range<usize>) {
    for node in nodes {
        run_build(cluster, node, NEW);
        cluster.settle(ms(5000));
    }
}

fn format_after_an_order(cluster: &mut Cluster) -> Format {
    cluster.command(1, Command::Upgrade(NEW));
    cluster.run(ms(30_000));
    cluster.view().format
}

#[test]
fn the_format_rises_only_on_an_order_that_every_member_can_follow() {
    let mut cluster = Cluster::serving(5, 1, 1);
    upgrade_nodes(&mut cluster, 0..4);
    assert_eq!(format_after_an_order(&mut cluster), OLD, "node 4 is old");
    upgrade_nodes(&mut cluster, 4..5);
    cluster.run(ms(30_000));
    assert_eq!(cluster.view().format, OLD, "the order has lapsed");

    cluster.kill(4);
    cluster.run(ms(5000));
    assert_eq!(format_after_an_order(&mut cluster), OLD, "node 4 may come back with any build");
    run_build(&mut cluster, 4, OLD);
    assert_eq!(format_after_an_order(&mut cluster), OLD, "node 4 was rolled back");

    cluster.command(1, Command::Remove(vec![NodeId(4)]));
    cluster.run(ms(30_000));
    let before = cluster.view();
    assert_eq!(format_after_an_order(&mut cluster), NEW);
    assert!(cluster.view().id > before.id && cluster.views[&before.id].format == OLD);
}

#[test]
fn the_format_outlasts_a_cold_start_and_never_falls() {
    let mut cluster = Cluster::serving(3, 1, 1);
    upgrade_nodes(&mut cluster, 0..3);
    assert_eq!(format_after_an_order(&mut cluster), NEW);
    cluster.command(0, Command::Upgrade(OLD));
    cluster.run(ms(1000));
    (0..3).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(5000));
    assert_eq!(cluster.view().format, NEW);
}

#[test]
fn a_new_build_on_an_empty_disk_takes_the_format_that_the_cluster_has() {
    let mut cluster = Cluster::serving(3, 1, 1);
    cluster.machines[0].settings.newest_format = NEW;
    (1..3).for_each(|node| cluster.restart(node, None));
    cluster.restart(0, Some(Default::default()));
    cluster.settle(ms(5000));
    assert_eq!((cluster.view().format, cluster.status(0).format), (OLD, Some(OLD)));
}

#[test]
fn a_build_that_is_too_old_stays_out() {
    let mut cluster = Cluster::new(1, &members(3, 1, 1), 3, |settings| settings.newest_format = NEW);
    cluster.settle(ms(1000));
    cluster.machines[2].settings.newest_format = OLD;
    cluster.restart(2, Some(Default::default()));
    cluster.run(ms(5000));
    assert!(cluster.is_settled(&[2]) && !cluster.status(2).admitted);
    assert!(cluster.status(2).trouble.unwrap().contains("run a newer release"));
}

#[test]
fn a_node_that_is_rolled_back_as_the_format_rises_enters_no_view_in_it() {
    let mut rose = 0;
    for delay in 0..40 {
        let mut cluster = Cluster::serving(3, 1, 1);
        upgrade_nodes(&mut cluster, 0..3);
        let (leader, other) = (cluster.leader(), (cluster.leader() + 1) % 3);
        cluster.command(leader, Command::Upgrade(NEW));
        cluster.run(ms(delay) / 2);
        run_build(&mut cluster, other, OLD);
        cluster.run(ms(5000));
        rose += usize::from(cluster.view().format == NEW);
        assert!(cluster.views.get(&cluster.status(other).view).is_none_or(|view| view.format == OLD));
    }
    assert!(rose > 0);
}
