//! Stores on disks that forget what was not flushed, or fill up.

use super::moves::move_all;
use super::{await_keepers, files_under, harm};
use crate::support::{Bank, Cluster, Flushes, VolatileDisks, eventually, expect, fail_syncfs};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

/// Each site is on a disk of its own, with its store.
fn stores_on(disks: &VolatileDisks, nodes: usize, sites: usize) -> Cluster {
    let cluster = Cluster::not_yet();
    fs::create_dir(cluster.dir()).unwrap();
    let data_dirs = (0..nodes).map(|node| (node * sites / nodes, format!("node-{node}")));
    for (site, folder) in data_dirs.chain((0..sites).map(|site| (site, format!("store-{site}-0")))) {
        fs::create_dir(disks.mount_point(site).join(&folder)).unwrap();
        symlink(disks.mount_point(site).join(&folder), cluster.dir().join(folder)).unwrap();
    }
    cluster.run(&format!("cluster up --nodes {nodes} --sites {sites} --stores"));
    cluster
}

fn cut_the_power(disks: &mut VolatileDisks, cluster: &Cluster) {
    disks.cut_power();
    cluster.run("cluster down");
    disks.power_on().unwrap();
}

/// The cut comes while the others replace the keeper, once they have, or as it goes on with a write of long ago.
fn power_cuts_around(fault: &str, nodes: u16, sites: u16) {
    let Some(mut disks) = VolatileDisks::new(sites.into()) else { return };
    let cluster = stores_on(&disks, nodes.into(), sites.into());
    let mut bank = Bank::open(&cluster, 0..nodes);
    for round in 0..4 {
        let keepers = await_keepers(&cluster);
        let keeper = keepers[round % keepers.len()];
        harm(&cluster, fault, keeper);
        if round == 0 {
            std::thread::sleep(Duration::from_millis(fastrand::u64(..600)));
        } else {
            let target = bank.acknowledged().iter().sum::<i64>() + 50;
            eventually(|| {
                expect(bank.acknowledged().iter().sum::<i64>() >= target, || cluster.run("status"))
            });
        }
        if round >= 2 {
            cluster.run(&match fault {
                "kill" => format!("cluster start --node {keeper}"),
                _ => "cluster fault heal".to_owned(),
            });
        }
        cut_the_power(&mut disks, &cluster);
        if round % 2 == 1 {
            // The keeper's own directory must not be needed.
            let files = fs::read_dir(cluster.dir().join(format!("node-{keeper}"))).unwrap();
            files.for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
        }
        cluster.run("cluster up");
        let is_sound = |node| cluster.metric(node, "harbor_log_damaged_total") == 0.0;
        assert!((0..nodes).all(is_sound), "a torn write passes for damage");
    }
    bank.close_and_audit(&cluster, 0);
}

#[test]
fn power_cuts_around_killed_keepers_lose_nothing() {
    power_cuts_around("kill", 3, 1);
    power_cuts_around("kill", 7, 3);
}

#[test]
fn power_cuts_around_frozen_keepers_lose_nothing() {
    power_cuts_around("pause", 3, 1);
    power_cuts_around("pause", 7, 3);
}

/// Shows that the tests above can fail.
#[test]
fn a_store_whose_disk_feigns_its_flushes_loses_acknowledged_writes() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = stores_on(&disks, 3, 1);
    await_keepers(&cluster);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    disks.set_flushes(Flushes::Feigned);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    cut_the_power(&mut disks, &cluster);
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn another_programs_failed_writes_stop_no_member_of_a_store() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = stores_on(&disks, 3, 1);
    cluster.run("cluster down");
    fail_syncfs();
    cluster.run("cluster up");
    await_keepers(&cluster);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cut_the_power(&mut disks, &cluster);
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn a_copy_of_a_store_outlasts_a_power_cut_once_its_members_have_started_on_it() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = Cluster::up("--nodes 3 --stores");
    await_keepers(&cluster);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    for folder in ["node-0", "node-1", "node-2", "store-0-0"] {
        let (old, copy) = (cluster.dir().join(folder), disks.mount_point(0).join("moved").join(folder));
        super::copy(&old, &copy);
        fs::remove_dir_all(&old).and_then(|()| symlink(copy, old)).unwrap();
    }
    cluster.run("cluster up");
    cluster.redis::<()>(0, "SET berth:2 Borealis").unwrap();
    cut_the_power(&mut disks, &cluster);
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<Vec<String>>(0, "MGET berth:1 berth:2").unwrap(), ["Aurora", "Borealis"]);
}

#[test]
fn a_store_on_another_file_system_than_its_members_is_refused() {
    let Some(disks) = VolatileDisks::new(1) else { return };
    let cluster = Cluster::not_yet();
    fs::create_dir(cluster.dir()).unwrap();
    symlink(disks.mount_point(0), cluster.dir().join("store-0-0")).unwrap();
    cluster.refuses("cluster up --nodes 3 --stores", "same file system as the node's `data_dir`");
}

/// Writes new values until one is refused, and then writes those again. Returns how many there are.
/// For the first `least` it waits until there is room.
fn fill(cluster: &Cluster, least: usize) -> usize {
    let cargo = "x".repeat(40_000);
    let is_taken = |&hold: &usize| match cluster.redis::<()>(0, &format!("SET hold:{hold} {cargo}")) {
        Err(error) if error.code() == Some("OOM") => false,
        answer => answer.map(|()| true).unwrap_or_else(|error| panic!("{error}\n{}", cluster.run("status"))),
    };
    let size = |file: PathBuf| {
        (
            fs::metadata(&file).map_or(0, |it| it.len() >> 10),
            file.strip_prefix(cluster.dir()).unwrap().to_owned(),
        )
    };
    let sizes =
        || Vec::from_iter(files_under(&cluster.dir()).into_iter().map(size).filter(|(kib, _)| *kib > 1000));
    (0..least).for_each(|hold| {
        eventually(|| expect(is_taken(&hold), || format!("only {hold} of {least} fit, beside {:?}", sizes())))
    });
    let count = least + (least..).take_while(is_taken).count();
    (0..count).cycle().take(400).for_each(|hold| _ = is_taken(&hold));
    assert!(cluster.nodes().iter().all(|node| !node["pid"].is_null()), "{}", cluster.run("status"));
    count
}

/// The nodes first fill their own files, so that those have spare segments which no keeper can use. Stores must then
/// take a third as much at least, as each keeper's open segment is a large part of such a disk.
/// All disks have as many nodes, since nothing keeps a minority's from filling.
fn full_stores(nodes: usize, sites: usize) {
    let Some(mut disks) = VolatileDisks::new(sites) else { return };
    let cluster = stores_on(&disks, nodes, sites);
    let mut least = 1;
    for has_stores in [false, true, true] {
        move_all(&cluster, has_stores);
        let count = fill(&cluster, least);
        println!("{nodes} nodes took [{count}] values");
        cut_the_power(&mut disks, &cluster);
        cluster.run("cluster up");
        assert_eq!(cluster.redis::<usize>(0, &format!("STRLEN hold:{}", count - 1)).unwrap(), 40_000);
        cluster.redis::<()>(0, "FLUSHALL").unwrap();
        if !has_stores {
            least = count / 3;
        }
    }
}

#[test]
fn one_store_that_fills_its_disk_refuses_data_and_stops_no_node() {
    full_stores(3, 1);
}

#[test]
fn stores_of_fragments_that_fill_their_disks_refuse_data_and_stop_no_node() {
    full_stores(9, 3);
}
