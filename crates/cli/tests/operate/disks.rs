//! Disks that lose power, rot, or were written by another release.

use crate::stores::await_keepers;
use crate::support::{
    Bank, Cluster, Flushes, VolatileDisks, eventually, expect, fail_syncfs, feign_an_old_kernel, feign_calls,
    move_blocks, refuse_fiemap,
};
use std::fs;
use std::os::unix::fs::{FileExt, symlink};

pub fn cluster_on(disks: &VolatileDisks, nodes: usize) -> Cluster {
    let cluster = Cluster::not_yet();
    fs::create_dir(cluster.dir()).unwrap();
    for node in 0..nodes {
        symlink(disks.mount_point(node), cluster.dir().join(format!("node-{node}"))).unwrap();
    }
    cluster.run(&format!("cluster up --nodes {nodes}"));
    cluster
}

fn power_cycle(disks: &mut VolatileDisks, cluster: &Cluster) {
    disks.cut_power();
    cluster.run("cluster down");
    disks.power_on().unwrap();
    cluster.run("cluster up");
}

#[test]
fn every_acknowledged_write_was_flushed() {
    for nodes in [1, 3] {
        let Some(mut disks) = VolatileDisks::new(nodes) else { return };
        let cluster = cluster_on(&disks, nodes);
        let mut bank = Bank::open(&cluster, 0..nodes as u16);
        for _ in 0..3 {
            bank.wait_for_progress();
            power_cycle(&mut disks, &cluster);
        }
        bank.close_and_audit(&cluster, 0);
    }
}

#[test]
fn bug_521_every_acknowledged_write_was_flushed_by_an_old_kernel_without_a_journal() {
    for has_store in [false, true] {
        let Some(mut disks) = VolatileDisks::without_journals(1) else { return };
        feign_an_old_kernel();
        let cluster = three_nodes_on_one(&disks, has_store);
        let mut bank = Bank::open(&cluster, 0..3);
        for _ in 0..2 {
            bank.wait_for_progress();
            power_cycle(&mut disks, &cluster);
        }
        bank.close_and_audit(&cluster, 0);
    }
}

#[test]
fn another_programs_failed_writes_stop_no_node() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = cluster_on(&disks, 1);
    cluster.run("cluster down");
    fail_syncfs();
    cluster.run("cluster up");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    power_cycle(&mut disks, &cluster);
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn a_copy_of_a_data_directory_outlasts_a_power_cut_once_a_node_has_started_on_it() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = Cluster::up("--nodes 1");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    let (old, copy) = (cluster.dir().join("node-0"), disks.mount_point(0).join("moved/node-0"));
    fs::create_dir_all(&copy).unwrap();
    for entry in fs::read_dir(&old).unwrap().map(Result::unwrap) {
        fs::write(copy.join(entry.file_name()), fs::read(entry.path()).unwrap()).unwrap();
    }
    fs::remove_dir_all(&old).unwrap();
    symlink(copy, old).unwrap();
    cluster.run("cluster up");
    cluster.redis::<()>(0, "SET berth:2 Borealis").unwrap();
    power_cycle(&mut disks, &cluster);
    assert_eq!(cluster.redis::<Vec<String>>(0, "MGET berth:1 berth:2").unwrap(), ["Aurora", "Borealis"]);
}

/// Role holders sync in another way. Here only the plain member's disk is left to show the writes.
#[test]
fn every_acknowledged_write_was_flushed_by_a_member_with_no_role() {
    let Some(mut disks) = VolatileDisks::new(3) else { return };
    let cluster = cluster_on(&disks, 3);
    let nodes = cluster.nodes();
    let holder_of = |role: &str| {
        nodes.iter().position(|node| node["roles"].as_array().unwrap().contains(&role.into())).unwrap()
    };
    let (hub, standby) = (holder_of("hub"), holder_of("deputy"));
    cluster.run(&format!("cluster fault pause nodes:{standby}-{}", standby + 1));
    let mut bank = Bank::open(&cluster, [hub as u16]);
    disks.cut_power();
    cluster.run("cluster down");
    disks.power_on().unwrap();
    for entry in fs::read_dir(disks.mount_point(hub)).unwrap() {
        // All but `lost+found`.
        let _ = fs::remove_file(entry.unwrap().path());
    }
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
}

fn three_nodes_on_one(disks: &VolatileDisks, has_store: bool) -> Cluster {
    let cluster = Cluster::not_yet();
    fs::create_dir(cluster.dir()).unwrap();
    for folder in ["node-0", "node-1", "node-2", "store-0-0"] {
        fs::create_dir(disks.mount_point(0).join(folder)).unwrap();
        symlink(disks.mount_point(0).join(folder), cluster.dir().join(folder)).unwrap();
    }
    cluster.run(if has_store { "cluster up --nodes 3 --stores" } else { "cluster up --nodes 3" });
    if has_store {
        await_keepers(&cluster);
    }
    cluster
}

#[test]
fn every_acknowledged_write_was_flushed_when_a_keeper_writes_for_all() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = three_nodes_on_one(&disks, true);
    let mut bank = Bank::open(&cluster, 0..3);
    for _ in 0..3 {
        await_keepers(&cluster);
        bank.wait_for_progress();
        power_cycle(&mut disks, &cluster);
    }
    bank.close_and_audit(&cluster, 0);
}

#[test]
fn a_write_outlasts_a_power_cut_though_its_file_was_just_defragmented() {
    defragment_and_cut_the_power(false, &[]);
}

#[test]
fn a_write_that_a_keeper_flushed_outlasts_defragmenting_and_a_power_cut() {
    defragment_and_cut_the_power(true, &[]);
}

/// As with ext4's `fast_commit` on older kernels.
#[test]
fn a_write_outlasts_defragmenting_and_a_power_cut_though_fsync_commits_no_move() {
    defragment_and_cut_the_power(false, &[libc::SYS_fsync]);
}

#[test]
fn a_write_that_a_keeper_flushed_outlasts_defragmenting_though_fsync_commits_no_move() {
    defragment_and_cut_the_power(true, &[libc::SYS_fsync]);
}

/// As with ext4's journal on another device, on older kernels.
#[test]
fn a_write_that_makes_a_segment_grow_outlasts_a_power_cut_though_its_files_syncs_flush_nothing() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let (cluster, cargo) = (three_nodes_on_one(&disks, false), "x".repeat(900_000));
    feign_calls(&[libc::SYS_fsync, libc::SYS_fdatasync]);
    cluster.run("cluster down");
    cluster.run("cluster up");
    cluster.redis::<()>(0, &format!("MSET hold:1 {cargo} hold:2 {cargo} hold:3 {cargo}")).unwrap();
    power_cycle(&mut disks, &cluster);
    assert_eq!(cluster.redis::<usize>(0, "STRLEN hold:3").unwrap(), cargo.len());
}

#[test]
fn a_write_in_a_container_outlasts_defragmenting_and_a_power_cut() {
    VolatileDisks::new(1).into_iter().for_each(defragment_beneath_an_overlay);
}

#[test]
fn a_write_outlasts_defragmenting_and_a_power_cut_where_the_kernel_hides_its_blocks() {
    let Some(disks) = VolatileDisks::new(1) else { return };
    refuse_fiemap();
    defragment_beneath_an_overlay(disks);
}

fn defragment_beneath_an_overlay(mut disks: VolatileDisks) {
    let [lower, upper, work, merged] =
        ["lower", "upper", "work", "merged"].map(|name| disks.mount_point(0).join(name));
    [&lower, &upper, &work, &merged].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let layers =
        format!("lowerdir={},upperdir={},workdir={}", lower.display(), upper.display(), work.display());
    let mount = || {
        let mut mount = std::process::Command::new("mount");
        assert!(
            mount.args(["-t", "overlay", "overlay", "-o", &layers]).arg(&merged).status().unwrap().success()
        );
    };
    mount();
    let cluster = Cluster::not_yet();
    fs::create_dir(cluster.dir()).unwrap();
    symlink(&merged, cluster.dir().join("node-0")).unwrap();
    cluster.run("cluster up --nodes 1");
    (0..20).for_each(|_| cluster.redis::<()>(0, "SET berth:1 nobody").unwrap());
    assert!(move_blocks(&upper.join("segment-0")));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    disks.cut_power();
    cluster.run("cluster down");
    disks.power_on().unwrap();
    mount();
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

/// The hub's own copy is erased, as one of three may be. From the second round on, the `feigned` calls do nothing.
fn defragment_and_cut_the_power(has_store: bool, feigned: &[libc::c_long]) {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = three_nodes_on_one(&disks, has_store);
    feign_calls(feigned);
    let is_hub = |node: &serde_json::Value| node["roles"].as_array().unwrap().contains(&"hub".into());
    for ship in ["Aurora", "Borealis", "Corona"] {
        cluster.wait_until_healthy();
        let hub = cluster.nodes().iter().position(is_hub).unwrap();
        let files_of = |node| {
            fs::read_dir(cluster.dir().join(format!("node-{node}")))
                .unwrap()
                .map(|entry| entry.unwrap().path())
        };
        // A node's first writes to a file are synced in any case.
        (0..20).for_each(|_| cluster.redis::<()>(hub as u16, "SET berth:1 nobody").unwrap());
        if has_store {
            await_keepers(&cluster);
            for folder in ["segments", "marks"] {
                let files = fs::read_dir(cluster.dir().join("store-0-0").join(folder)).unwrap();
                assert!(files.filter(|file| move_blocks(&file.as_ref().unwrap().path())).count() > 0);
            }
        }
        for member in (0..3).filter(|node| *node != hub) {
            let segments = files_of(member).filter(|path| path.to_string_lossy().contains("segment-"));
            assert!(segments.filter(|path| move_blocks(path)).count() > 0);
        }
        cluster.redis::<()>(hub as u16, &format!("SET berth:1 {ship}")).unwrap();
        disks.cut_power();
        cluster.run("cluster down");
        disks.power_on().unwrap();
        files_of(hub).for_each(|path| fs::remove_file(path).unwrap());
        cluster.run("cluster up");
        assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), ship);
    }
}

/// Shows that the tests above can fail.
#[test]
fn a_disk_that_feigns_its_flushes_loses_acknowledged_writes() {
    let Some(mut disks) = VolatileDisks::new(1) else { return };
    let cluster = cluster_on(&disks, 1);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    disks.set_flushes(Flushes::Feigned);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    // They lie on an honest disk, and would tell of the loss.
    disks.cut_power();
    cluster.run("cluster down");
    fs::write(cluster.dir().join("node-0.kept-marks"), "").unwrap();
    fs::remove_file(crate::older_copies::spare_marks(&cluster)).unwrap();
    disks.power_on().unwrap();
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

/// Flips a bit in every copy of `text` in a running node's log. A cluster of three stores values as they are.
fn rot(cluster: &Cluster, node: u16, text: &str) {
    for entry in fs::read_dir(cluster.dir().join(format!("node-{node}"))).unwrap() {
        let path = entry.unwrap().path();
        let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        for (at, _) in bytes.windows(text.len()).enumerate().filter(|(_, found)| *found == text.as_bytes()) {
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        }
        file.sync_all().unwrap();
    }
}

#[test]
fn the_identity_of_every_node_may_rot_in_turn() {
    let cluster = Cluster::up_with("--nodes 3", |settings| settings.scrub_every_s = Some(1.0));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    for node in 0..3 {
        let path = cluster.dir().join(format!("node-{node}/identity.toml"));
        fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0; 16], 0).unwrap();
        eventually(|| expect(!fs::read(&path).unwrap().contains(&0), || "it is still rotten".into()));
    }
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(1, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn rot_is_found_and_mended_before_it_reaches_the_last_copy() {
    let cluster = Cluster::up_with("--nodes 3", |settings| settings.scrub_every_s = Some(1.0));
    cluster.redis::<()>(0, "SET berth:1 Aurora-Borealis").unwrap();
    for node in 0..3 {
        // Until it is found: a slow node may not have written the value yet.
        eventually(|| {
            rot(&cluster, node, "Aurora-Borealis");
            expect(cluster.metric(node, "harbor_log_damaged_total") > 0.0, || cluster.log(node))
        });
        cluster.wait_until_healthy();
    }
    assert!(cluster.run("status").contains("Found damage on disk: nodes 0 to 2."));
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(1, "GET berth:1").unwrap(), "Aurora-Borealis");
}

#[test]
fn a_disk_of_another_version_is_refused_and_left_alone() {
    let cluster = Cluster::up("--nodes 1");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    let identity = cluster.dir().join("node-0/identity.toml");
    let ours = fs::read_to_string(&identity).unwrap();
    fs::write(&identity, ours.replace("disk_version = ", "disk_version = 9")).unwrap();
    cluster.refuses("cluster start --node 0", "run the release that wrote it");

    fs::write(&identity, ours).unwrap();
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}
