//! Disks that have no room even for an overwrite.

use crate::disks::cluster_on;
use crate::support::{Cluster, VolatileDisks, eventually, expect};
use harbor::{Harbor, NodeId};
use std::fs;
use std::path::Path;
use std::process::Command;

/// Less than a node keeps in reserve.
const LEFT: u64 = 1 << 20;

fn fill(disk: &Path) {
    fill_but_for(disk, LEFT);
}

fn fill_but_for(disk: &Path, left: u64) {
    let stats = rustix::fs::statvfs(disk).unwrap();
    fs::write(disk.join("ballast"), vec![1; (stats.f_bavail * stats.f_frsize - left) as usize]).unwrap();
    rustix::fs::syncfs(fs::File::open(disk).unwrap()).unwrap();
}

#[test]
fn a_cluster_whose_disks_are_full_can_be_flushed() {
    let Some(disks) = VolatileDisks::new(1) else { return };
    let cluster = cluster_on(&disks, 1);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    fill(disks.mount_point(0));
    eventually(|| {
        let refusal = cluster.redis::<()>(0, "SET berth:1 Corona").err();
        expect(refusal.is_some_and(|it| it.code() == Some("OOM")), || "it still overwrites".to_owned())
    });
    cluster.redis::<()>(0, "FLUSHALL").unwrap();
    assert_eq!(cluster.redis::<u64>(0, "DBSIZE").unwrap(), 0);
}

#[test]
fn a_node_whose_disk_fills_says_so_and_comes_back_once_there_is_room() {
    let Some(disks) = VolatileDisks::new(3) else { return };
    let cluster = cluster_on(&disks, 3);
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    fill(disks.mount_point(2));
    let mut numbers = 0..;
    eventually(|| {
        for number in numbers.by_ref().take(5) {
            _ = cluster.redis::<()>(0, &format!("SET berth:{number} {}", "x".repeat(100_000)));
        }
        expect(status().contains("the disk is full"), status)
    });
    fs::remove_file(disks.mount_point(2).join("ballast")).unwrap();
    cluster.wait_until_healthy();
    cluster.redis::<()>(2, "SET crane idle").unwrap();
}

#[test]
fn a_restore_that_full_disks_refuse_can_be_given_up() {
    let Some(disks) = VolatileDisks::new(1) else { return };
    let node = Harbor::open(disks.mount_point(0).join("data")).unwrap();
    node.atomically(|tx| tx.set_raw("berth:1", "Aurora")).unwrap();
    let entries = Vec::from_iter(node.admin().backup().flat_map(Result::unwrap));
    let restore = node.admin().restore(1);
    restore.begin().and_then(|()| restore.end_tokens()).unwrap();
    fill(disks.mount_point(0));
    eventually(|| expect(restore.write(entries.clone()).is_err(), || "it still takes data".to_owned()));
    assert!(node.admin().abort_restore().unwrap());
    assert!(node.atomically(|tx| tx.get_raw("berth:1")).unwrap().is_some());
}

/// As LXC does. Call it only in the mount namespace of [`VolatileDisks`].
fn mount_boot_id(scratch: &Path, id: NodeId) {
    let file = scratch.join(format!("boot-{id}"));
    fs::write(&file, format!("{:036}\n", id.0)).unwrap();
    let mount = Command::new("mount").arg("--bind").arg(file).arg("/proc/sys/kernel/random/boot_id").status();
    assert!(mount.unwrap().success());
}

/// As in containers, each node sees only its own directory, and has a boot id of its own.
#[test]
fn nodes_that_share_a_disk_unseen_refuse_data_as_soon_as_those_that_see_each_other() {
    let [seen, unseen] = [false, true].map(|is_unseen| {
        let (disks, cluster) = (VolatileDisks::new(1)?, Cluster::unfounded(3));
        let nodes = [0, 1, 2].map(NodeId).map(|id| {
            let mut config = cluster.config();
            for node in config.nodes.iter_mut().filter(|node| node.id == id || !is_unseen) {
                node.data_dir = disks.mount_point(0).join(node.id.to_string());
            }
            Harbor::found(&config, id).unwrap();
            (config, id)
        });
        let scratch = tempfile::tempdir().unwrap();
        let nodes = nodes.map(|(config, id)| {
            if is_unseen {
                mount_boot_id(scratch.path(), id);
            }
            Harbor::start(config, id).unwrap()
        });
        cluster.wait_until_healthy();
        let is_taken = |n: &u32| {
            let key = format!("berth:{n}");
            nodes[0].atomically(move |tx| tx.set_raw(&key, vec![7; 20_000])).is_ok()
        };
        Some((0..).take_while(is_taken).count())
    });
    let Some((seen, unseen)) = seen.zip(unseen) else { return };
    assert!(unseen <= seen + 50, "each counts the same space: {unseen} values were taken, not {seen}");
}

#[test]
fn bug_1976_an_upgrade_waits_for_room_for_all_nodes_that_share_a_disk_unseen() {
    let (cluster, _) = Cluster::old("29-seven");
    let Some(disks) = VolatileDisks::new(1) else { return };
    let (disk, mut held) = (disks.mount_point(0), 0);
    let configs = [0, 1].map(|place| {
        let mut config = cluster.config();
        let (node, moved) = (&mut config.nodes[place], disk.join(place.to_string()));
        assert!(Command::new("mv").arg(&node.data_dir).arg(&moved).status().unwrap().success());
        held = held.max(fs::read_dir(&moved).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum());
        node.data_dir = moved;
        (node.id, config)
    });
    // Enough for either, but not for both.
    fill_but_for(disk, held * 17 / 16 + (9 << 20));
    let nodes = configs.map(|(id, config)| Harbor::start(config, id));
    (2..7).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    let waits = || nodes.iter().any(Result::is_err) || status().contains("of free disk space");
    eventually(|| expect(waits() || cluster.redis::<u64>(2, "DBSIZE").is_ok(), status));
    assert!(waits(), "the upgrade went ahead");
}

#[test]
fn bug_4005_an_upgrade_that_needs_no_copy_starts_on_a_full_disk() {
    let (cluster, manifest) = Cluster::old("31-seven");
    let Some(disks) = VolatileDisks::new(1) else { return };
    let (path, disk) = (cluster.config().nodes[0].data_dir.clone(), disks.mount_point(0));
    assert!(Command::new("mv").arg(&path).arg(disk.join("data")).status().unwrap().success());
    std::os::unix::fs::symlink(disk.join("data"), &path).unwrap();
    let ballast = fs::File::create(disk.join("ballast")).unwrap();
    rustix::fs::syncfs(&ballast).unwrap();
    for step in [1 << 20, 1 << 10] {
        let end = || ballast.metadata().unwrap().len();
        while rustix::fs::fallocate(&ballast, rustix::fs::FallocateFlags::empty(), end(), step).is_ok() {}
    }

    (0..7).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    let mark = format!("disk_version = {}", harbor::Format::NEWEST);
    eventually(|| {
        expect(fs::read_to_string(path.join("identity.toml")).unwrap().contains(&mark), || cluster.log(0))
    });
    ballast.set_len(0).unwrap();
    rustix::fs::syncfs(&ballast).unwrap();
    cluster.wait_until_healthy();
    manifest.check(&cluster.resp_address(0));
    cluster.run("cluster down");
}
