//! One cluster never becomes two, though its first members come back with disks from before it grew.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::NodeId;
use crate::types::membership::Command;
use crate::types::trouble::{Trouble, Wait};

/// A cluster that has grown from `first` nodes to `size` on the operator's word, and then lost power. In breach of that
/// word the first nodes' disks are put back to before the order, or to just `after` it. Their files are the first ones.
fn grown_and_put_back(first: usize, size: usize, after: bool) -> Cluster {
    let all = members(size, 1, 1);
    let mut cluster = Cluster::new(1, &all, first, |_| {});
    let disks = |cluster: &mut Cluster| {
        cluster.run(ms(1000));
        Vec::from_iter(cluster.machines[..first].iter().map(|machine| machine.disk.clone()))
    };
    let before = disks(&mut cluster);
    cluster.command(0, Command::AddVouched(all[first..].to_vec()));
    let old: Vec<Disk> = if after { disks(&mut cluster) } else { before };
    (first..size).for_each(|node| cluster.start(node));
    cluster.run_until(ms(2000), |cluster| cluster.is_settled(&[]) && cluster.view().members.len() == size);
    (0..size).for_each(|node| cluster.kill(node));
    old.into_iter().enumerate().for_each(|(node, disk)| cluster.machines[node].disk = disk);
    cluster
}

/// The harness fails at any view that lacks an earlier recovery point.
fn waits_for_the_rest(mut cluster: Cluster, first: usize) {
    let (views, size) = (cluster.views.len(), cluster.machines.len());
    (0..first).for_each(|node| cluster.start(node));
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), views);
    assert!(matches!(cluster.status(0).trouble, Some(Trouble::Waits { why: Wait::MayHaveGrown, .. })));
    (first..size).for_each(|node| cluster.start(node));
    cluster.settle(ms(5000));
    assert_eq!(cluster.view().members.len(), size);
}

#[test]
fn an_old_disk_waits_for_the_joiners_of_its_file() {
    let mut cluster = grown_and_put_back(1, 3, false);
    cluster.machines[0].settings.joiners = members(3, 1, 1).split_off(1);
    waits_for_the_rest(cluster, 1);
}

#[test]
fn an_old_disk_waits_for_the_joiners_of_its_log_whatever_its_file() {
    waits_for_the_rest(grown_and_put_back(1, 3, true), 1);
}

#[test]
fn old_disks_heed_the_file_of_any_one_of_them() {
    let mut cluster = grown_and_put_back(3, 7, false);
    cluster.machines[2].settings.members = members(7, 1, 1);
    waits_for_the_rest(cluster, 3);
}

#[test]
fn old_disks_wait_for_the_members_of_the_newest_file() {
    let mut cluster = grown_and_put_back(3, 7, false);
    cluster.machines[..3].iter_mut().for_each(|machine| machine.settings.members = members(7, 1, 1));
    waits_for_the_rest(cluster, 3);
}

#[test]
fn a_joiner_that_could_not_have_made_them_a_minority_is_not_waited_for() {
    let all = members(2, 1, 1);
    let mut cluster = Cluster::new(1, &all, 1, |settings| settings.joiners = all[1..].to_vec());
    cluster.settle(ms(100));
    cluster.restart(0, None);
    cluster.settle(ms(100));
}

#[test]
fn an_id_is_not_used_again_so_an_old_log_is_right_to_ignore_it() {
    let mut cluster = Cluster::serving(3, 1, 1);
    cluster.command(0, Command::Remove(vec![NodeId(1), NodeId(2)]));
    cluster.run(ms(2000));
    (1..3).for_each(|node| cluster.restart(node, Some(Disk::new())));
    cluster.command(0, Command::Add(members(3, 1, 1).split_off(1)));
    cluster.run(ms(5000));
    assert_eq!(cluster.view().members.len(), 1);
    assert_eq!(cluster.status(0).membership.removed, [NodeId(1), NodeId(2)]);
}

/// Node 0 has run alone, on its old disk and with its old file. The harness would not allow that, so it did so in a world of its own.
fn after_it_ran_alone() -> (Cluster, Disk) {
    let mut apart = grown_and_put_back(1, 3, false);
    apart.views.clear();
    apart.recovery_points.clear();
    for _ in 0..3 {
        apart.restart(0, None);
        apart.run(ms(1000));
    }
    let mut cluster = grown_and_put_back(1, 3, false);
    cluster.machines[0].settings.members = members(3, 1, 1);
    (cluster, apart.machines[0].disk.clone())
}

#[test]
fn a_disk_that_has_run_alone_does_not_outrank_the_cluster() {
    let (mut cluster, branch) = after_it_ran_alone();
    let views = cluster.views.len();
    cluster.restart(0, Some(branch));
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), views);
    assert_eq!(
        cluster.status(0).trouble,
        Some(Trouble::Forked { members: vec![NodeId(0)], stranger: NodeId(1) })
    );
    cluster.restart(0, Some(Disk::new()));
    cluster.settle(ms(5000));
}

#[test]
#[should_panic(expected = "node 0: Stop(Outgrown)")]
fn a_node_whose_disk_has_run_alone_stops_when_it_hears_the_cluster() {
    let (mut cluster, branch) = after_it_ran_alone();
    (0..3).for_each(|node| cluster.start(node));
    cluster.settle(ms(5000));
    cluster.kill(0);
    cluster.settle(ms(5000));
    cluster.restart(0, Some(branch));
    cluster.run(ms(10_000));
}

/// As after a power cut. Node 0 needs nobody, so it is the first to start, and the others wait for it.
#[test]
#[should_panic(expected = "node 0: Stop(Outgrown)")]
fn a_node_whose_disk_has_run_alone_stops_when_the_rest_ask_it_for_a_cold_start() {
    let mut cluster = grown_and_put_back(1, 3, false);
    cluster.views.clear();
    cluster.recovery_points.clear();
    cluster.start(0);
    cluster.run(ms(1000));
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(ms(10_000));
}

/// Each side has had one cold start, so their groups have the same number. The branch's log is the longer.
#[test]
#[should_panic(expected = "node 0: Stop(Outgrown)")]
fn a_node_whose_disk_has_run_alone_stops_though_its_group_has_the_clusters_number() {
    let mut cluster = grown_and_put_back(1, 3, false);
    let (old_disk, old_file) = (cluster.machines[0].disk.clone(), cluster.machines[0].settings.clone());
    cluster.machines[0].settings.members = members(3, 1, 1);
    (0..3).for_each(|node| cluster.start(node));
    cluster.settle(ms(5000));
    cluster.kill(0);
    cluster.settle(ms(5000));
    cluster.views.clear();
    cluster.recovery_points.clear();
    cluster.machines[0].settings = old_file;
    cluster.sever(&[0], &[1, 2]);
    cluster.restart(0, Some(old_disk));
    for unknown in 100..130 {
        cluster.run(ms(200));
        cluster.command(0, Command::Remove(vec![NodeId(unknown)]));
    }
    cluster.cut_links.clear();
    cluster.run(ms(10_000));
}

/// An older release took that order from a node that had no address.
#[test]
fn a_lone_node_with_no_address_does_not_wait_for_joiners() {
    let all = members(3, 1, 1);
    let mut cluster = Cluster::new(1, &all, 1, |_| {});
    cluster.settle(ms(100));
    cluster.command(0, Command::AddVouched(all[1..].to_vec()));
    cluster.run(ms(1000));
    cluster.machines[0].settings.has_network = false;
    cluster.restart(0, None);
    cluster.settle(ms(5000));
    assert_eq!(cluster.status(0).membership.joining.len(), 2);
}
