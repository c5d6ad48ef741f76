//! This build on the data directories of released ones.

use crate::stores::await_keepers;
use crate::support::{Cluster, Manifest, Samples, VolatileDisks, eventually, expect};
use harbor::{Format, Harbor};
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

#[test]
fn a_lone_node_of_each_format_opens_whole() {
    ["26-one", "27-one", "28-one", "29-one", "30-one", "31-one"].into_iter().for_each(opens_whole);
}

#[test]
fn an_erasure_coded_cluster_of_each_format_opens_whole() {
    ["26-seven", "27-seven", "28-seven", "29-seven", "30-seven", "31-seven"]
        .into_iter()
        .for_each(opens_whole);
}

#[test]
fn a_cluster_that_was_once_forced_to_start_opens_whole() {
    ["27-forced", "28-forced"].into_iter().for_each(opens_whole);
}

#[test]
fn a_cluster_whose_members_had_changed_opens_whole() {
    ["28-changed", "29-changed", "30-changed"].into_iter().for_each(opens_whole);
}

#[test]
fn a_cluster_whose_hub_wrote_its_members_files_opens_whole() {
    opens_whole("30-lent");
}

/// Its manifest has lines of the feed, and a key that was written during a flush.
#[test]
fn a_cluster_with_a_store_and_a_feed_opens_whole_and_so_does_its_archive() {
    let (cluster, manifest) = Cluster::old("31-followed");
    cluster.run("cluster up");
    is_whole(&cluster, &manifest);

    let (new, archive) = (Cluster::up("--nodes 1"), cluster.dir().join("apart-archive"));
    new.run(&format!("restore {}", archive.display()));
    Samples("pinned").check(&new.resp_address(0));
    let found = ["EXISTS flushed:0", "EXISTS spared", "LLEN last:list", "STRLEN last:large"];
    assert_eq!(found.map(|command| new.redis::<usize>(0, command).unwrap()), [0, 1, 400, 100_000]);
}

/// `formats/directories/spoil.rs` says what each stream has been through.
#[test]
fn streams_that_format_31_spoiled_open_and_lose_no_more() {
    let (cluster, manifest) = Cluster::old("31-spoiled");
    cluster.run("cluster up");
    is_whole(&cluster, &manifest);
    let new = Cluster::up("--nodes 1");
    new.run(&format!("restore {}", cluster.dir().join("apart-backup").display()));
    cluster.run("cluster start --node 0");
    cluster.wait_until_healthy();
    for (name, entries) in [("hidden", 800), ("shortened", 600), ("jammed", 1), ("groupless", 1110)] {
        assert_eq!(new.run(&format!("export {name}")).matches("\"key\"").count(), entries, "{name}");
    }
    for cluster in [cluster, new] {
        let count = |command: &str| cluster.redis::<usize>(0, command).unwrap();
        for (name, left) in
            [("hidden", 200..1000), ("shortened", 400..1000), ("jammed", 1000..1001), ("groupless", 0..1110)]
        {
            let numbers = || {
                let entries =
                    cluster.redis::<Vec<Vec<redis::Value>>>(0, &format!("XRANGE {name} - +")).unwrap();
                let number =
                    |entry: &Vec<_>| redis::from_redis_value::<(String, usize)>(&entry[1]).unwrap().1;
                Vec::from_iter(entries.iter().map(number))
            };
            assert_eq!(
                (numbers(), count(&format!("XLEN {name}"))),
                (Vec::from_iter(left.clone()), left.len())
            );
            cluster.redis::<String>(0, &format!("XADD {name} * value {}", left.end)).unwrap();
            assert_eq!(count(&format!("XTRIM {name} MAXLEN {}", left.len())), 1);
            assert_eq!(numbers(), Vec::from_iter(left.start + 1..=left.end));
        }
        cluster.redis::<()>(0, "XGROUP CREATE groupless cranes $").unwrap();
        let summary = cluster.redis::<Vec<redis::Value>>(0, "XPENDING groupless cranes").unwrap();
        assert_eq!(summary[0], redis::Value::Int(8));
    }
}

#[test]
fn the_exports_of_format_31_are_imported_whole() {
    let (cluster, _) = Cluster::old("31-spoiled");
    let import = |new: &Cluster, file| {
        new.run(&format!("import {}", cluster.dir().join("apart-exports").join(file).display()))
    };
    let new = Cluster::up("--nodes 1");
    let text = |command| new.redis::<String>(0, command).unwrap();
    for file in ["ships.jsonl", "sound.jsonl", "first-text.csv", "first-lasting.jsonl"] {
        import(&new, file);
    }
    assert_eq!(new.redis::<Vec<String>>(0, "LRANGE ships 0 -1").unwrap(), ["Aurora", "007"]);
    assert_eq!(new.redis::<u64>(0, "XLEN sound").unwrap(), 300);
    assert_eq!([text("GET first:text"), text("GET first:lasting")], ["Aurora", "Borealis"]);
    assert_eq!(new.redis::<u64>(0, "PEXPIRETIME first:lasting").unwrap(), 99_000_000_000_000);
    for file in ["leases.jsonl", "leases.csv --table leases"] {
        import(&new, file);
        assert_eq!(text("TABLE.GET leases 2"), r#"{"until":"2031-01-31","holder":"02.10"}"#, "{file}");
        assert_eq!(text("TABLE.GET leases 3"), r#"{"until":"+262142-12-31","holder":"03.10"}"#, "{file}");
        new.redis::<()>(0, "DEL leases").unwrap();
    }
}

#[test]
fn a_cluster_may_be_given_stores_as_it_is_upgraded() {
    for name in ["30-lent", "30-changed", "26-seven"] {
        let (cluster, manifest) = Cluster::old(name);
        let mut config = cluster.config();
        config.use_stores(true);
        config.save(cluster.dir().join("cluster.toml")).unwrap();
        cluster.run("cluster up");
        await_keepers(&cluster);
        cluster.redis::<()>(config.nodes[0].id.0, "DEL tide").unwrap();
        is_whole(&cluster, &manifest);
    }
}

#[test]
fn the_data_of_an_older_format_spreads_and_stays_whole() {
    for name in ["26-seven", "30-changed"] {
        let (cluster, manifest) = Cluster::old(name);
        cluster.adjust(|settings| settings.spread_mb = Some(0));
        cluster.run("cluster up");
        eventually(|| {
            let nodes = cluster.nodes();
            let has_table = |role: &serde_json::Value| role == "home" || role == "deputy";
            let all_hold = nodes.iter().all(|node| node["roles"].as_array().unwrap().iter().any(has_table));
            expect(all_hold, || format!("{nodes:?}"))
        });
        is_whole(&cluster, &manifest);
    }
}

#[test]
fn a_cluster_that_has_used_every_format_opens_whole() {
    opens_whole("28-upgraded");
}

#[test]
fn the_first_start_does_without_the_disks_of_a_minority() {
    let (cluster, manifest) = Cluster::old("26-seven");
    (0..3).for_each(|node| fs::remove_dir_all(cluster.dir().join(format!("node-{node}"))).unwrap());
    cluster.run("cluster up");
    is_whole(&cluster, &manifest);
}

#[test]
fn a_neighbours_records_change_no_value_in_an_upgrade() {
    for victim in 1..7 {
        let (cluster, manifest) = Cluster::old("29-seven");
        let segment_of = |node| cluster.dir().join(format!("node-{node}/segment-2"));
        fs::copy(segment_of(victim - 1), segment_of(victim)).unwrap();
        cluster.run("cluster up");
        manifest.check(&cluster.resp_address(0));
    }
}

/// Each node in turn is killed as it enters its first view, which the others are then recovering.
#[test]
fn any_node_may_die_in_the_first_start() {
    for victim in 1..=5 {
        let (cluster, manifest) = Cluster::old("28-changed");
        let mut processes = start_by_hand(&cluster);
        let log = BufReader::new(processes[victim - 1].stderr.take().unwrap());
        assert!(log.lines().any(|line| line.unwrap().contains("entered a view")));
        processes[victim - 1].kill().unwrap();
        processes[victim - 1].wait().unwrap();
        cluster.run(&format!("cluster start --node {victim}"));
        cluster.wait_until_healthy();
        manifest.check(&cluster.resp_address(1));
        kill_all(processes);
        cluster.run("cluster down");
        cluster.run("cluster up");
        manifest.check(&cluster.resp_address(1));
    }
}

/// Every pair in turn, so a home and its standby are among them.
#[test]
fn a_minority_may_lose_its_disks_in_the_first_start() {
    for victims in (1..=5).flat_map(|one| (1..one).map(move |other| [one, other])) {
        let (cluster, manifest) = Cluster::old("28-changed");
        let mut processes = start_by_hand(&cluster);
        let log = BufReader::new(processes[victims[0] - 1].stderr.take().unwrap());
        assert!(log.lines().any(|line| line.unwrap().contains("entered a view")));
        victims.iter().for_each(|victim| processes[victim - 1].kill().unwrap());
        for victim in victims {
            processes[victim - 1].wait().unwrap();
            fs::remove_dir_all(cluster.dir().join(format!("node-{victim}"))).unwrap();
            cluster.run(&format!("cluster start --node {victim}"));
        }
        cluster.wait_until_healthy();
        manifest.check(&cluster.resp_address(1));
        kill_all(processes);
    }
}

/// So the operator who has replaced one program by mistake can put the old one back.
#[test]
fn a_node_that_meets_no_other_changes_nothing() {
    let (cluster, _) = Cluster::old("28-seven");
    let disk = cluster.dir().join("node-0");
    // A free segment that is too large to be used again.
    fs::write(disk.join("segment-20"), vec![0; 6 << 20]).unwrap();
    let before = files_in(&disk);
    cluster.run("cluster start --node 0");
    eventually(|| expect(cluster.log(0).contains("started"), || cluster.log(0)));
    std::thread::sleep(Duration::from_secs(3));
    cluster.run("cluster down");
    assert!(files_in(&disk) == before);
}

#[test]
fn bug_861_an_upgrade_that_cannot_fit_on_one_disk_leaves_all_as_they_were() {
    let (cluster, manifest) = Cluster::old("29-seven");
    let Some(disks) = VolatileDisks::new(1) else { return };
    let (nodes, moved) = (cluster.config().nodes, disks.mount_point(0).join("data"));
    assert!(Command::new("mv").arg(&nodes[0].data_dir).arg(&moved).status().unwrap().success());
    std::os::unix::fs::symlink(&moved, &nodes[0].data_dir).unwrap();
    let (ballast, stats) = (disks.mount_point(0).join("ballast"), rustix::fs::statvfs(&moved).unwrap());
    fs::write(&ballast, vec![1; (stats.f_bavail * stats.f_frsize) as usize - (1 << 20)]).unwrap();
    let contents = || Vec::from_iter(nodes.iter().map(|node| files_in(&node.data_dir)));
    let before = contents();

    (1..7).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    cluster.refuses("cluster start --node 0", "MiB of free disk space");
    eventually(|| {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        expect(status.contains("write-off"), || status.clone())
    });
    assert!(contents() == before);

    fs::remove_file(ballast).unwrap();
    rustix::fs::syncfs(fs::File::open(&moved).unwrap()).unwrap();
    cluster.run("cluster start --node 0");
    cluster.wait_until_healthy();
    manifest.check(&cluster.resp_address(0));
    cluster.run("cluster down");
}

#[test]
fn an_upgrade_does_not_fill_the_disk_of_an_emptied_node() {
    let (cluster, _) = Cluster::old("29-seven");
    let Some(disks) = VolatileDisks::new(1) else { return };
    let (path, moved) = (cluster.dir().join("node-0"), disks.mount_point(0).join("data"));
    fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&moved)).unwrap();
    std::os::unix::fs::symlink(&moved, path).unwrap();
    let (ballast, stats) = (disks.mount_point(0).join("ballast"), rustix::fs::statvfs(&moved).unwrap());
    fs::write(&ballast, vec![1; (stats.f_bavail * stats.f_frsize) as usize - (256 << 10)]).unwrap();
    // Root may use what the file system keeps back.
    let mut reserve = fs::File::create(disks.mount_point(0).join("reserve")).unwrap();
    _ = std::io::copy(&mut std::io::repeat(1), &mut reserve);
    reserve.set_len(reserve.metadata().unwrap().len().saturating_sub(256 << 10)).unwrap();
    rustix::fs::syncfs(&reserve).unwrap();

    // It may refuse to start.
    cluster.command("cluster start --node 0").output().unwrap();
    (1..7).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    let has_filled = eventually(|| match cluster.log(0) {
        log if log.contains("No space left") => Ok(true),
        log if log.contains("free disk space") => Ok(false),
        log => Err(log),
    });
    cluster.run("cluster down");
    assert!(!has_filled, "its disk has filled");
}

/// Each cut comes later than the last, and the next start finds what that one has left.
#[test]
fn power_cuts_all_through_the_first_start_lose_nothing() {
    for name in ["26-one", "27-seven", "28-changed", "29-changed", "30-lent"] {
        let (cluster, manifest) = Cluster::old(name);
        let nodes = cluster.config().nodes;
        let Some(mut disks) = VolatileDisks::new(nodes.len()) else { return };
        for (disk, node) in nodes.iter().enumerate() {
            let moved = disks.mount_point(disk).join("data");
            assert!(Command::new("mv").arg(&node.data_dir).arg(&moved).status().unwrap().success());
            rustix::fs::syncfs(fs::File::open(&moved).unwrap()).unwrap();
            std::os::unix::fs::symlink(moved, &node.data_dir).unwrap();
        }
        let originals = Vec::from_iter(nodes.iter().map(|node| files_in(&node.data_dir)));
        let (mut delay, mut has_served) = (Duration::from_millis(10), false);
        while !has_served {
            let processes = start_by_hand(&cluster);
            std::thread::sleep(delay);
            disks.cut_power();
            has_served = kill_all(processes).contains("\"serving\"");
            disks.power_on().unwrap();
            for (node, original) in nodes.iter().zip(&originals) {
                assert!(
                    is_marked(&node.data_dir) || files_in(&node.data_dir) == *original,
                    "node {}",
                    node.id
                );
            }
            println!("{name}: the power was cut after {delay:?}");
            delay = delay.mul_f64(1.2);
            assert!(delay < crate::support::TIMEOUT, "it never serves");
        }
        cluster.run("cluster up");
        is_whole(&cluster, &manifest);
    }
}

/// All at the same moment, with their logs in pipes.
fn start_by_hand(cluster: &Cluster) -> Vec<Child> {
    Vec::from_iter(cluster.config().nodes.iter().map(|node| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.args(["node", "--config", "cluster.toml", "--id", &node.id.to_string()]);
        command.args(["--die-with", &std::process::id().to_string()]).current_dir(cluster.dir());
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    }))
}

/// Returns their logs.
fn kill_all(mut processes: Vec<Child>) -> String {
    processes.iter_mut().for_each(|process| process.kill().unwrap());
    let logs = processes.into_iter().flat_map(|process| process.wait_with_output().unwrap().stderr);
    String::from_utf8_lossy(&Vec::from_iter(logs)).into()
}

/// All but the draft of an identity, which every release passes over.
fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let kept = paths.filter(|path| path.extension().is_none_or(|extension| extension != "new"));
    kept.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Whether older releases leave it alone.
fn is_marked(data_dir: &Path) -> bool {
    let identity = fs::read_to_string(data_dir.join("identity.toml")).unwrap();
    identity.contains(&format!("disk_version = {}\n", Format::NEWEST))
}

fn opens_whole(name: &str) {
    println!("opening {name}");
    let (cluster, manifest) = Cluster::old(name);
    cluster.run("cluster up");
    is_whole(&cluster, &manifest);
}

/// It also takes new writes, and has both after another cold start, in which the library plays the first node.
fn is_whole(cluster: &Cluster, manifest: &Manifest) {
    cluster.wait_until_healthy();
    let config = cluster.config();
    let address = cluster.resp_address(config.nodes.last().unwrap().id.0);
    manifest.check(&address);
    let samples = Samples::write(&address, "new");
    assert!(config.nodes.iter().all(|node| is_marked(&node.data_dir)));

    cluster.run("cluster down");
    for node in &config.nodes[1..] {
        cluster.run(&format!("cluster start --node {}", node.id));
    }
    let harbor = Harbor::start(config.clone(), config.nodes[0].id).unwrap();
    let listener = harbor::listen(config.nodes[0].resp.as_ref().unwrap()).unwrap();
    let _server = harbor_redis::serve_on(&harbor, listener).unwrap();
    eventually(|| harbor.atomically(|_| Ok(())));
    cluster.wait_until_healthy();
    manifest.check(&address);
    manifest.check_typed(&harbor);
    let view = serde_json::to_value(harbor.internal().view()).unwrap();
    let expected = if manifest.format.has_older_log() { Format::NEWEST } else { manifest.format };
    assert_eq!(view["previous"]["history"]["format"], expected.0, "only an older log is written afresh");
    samples.check(&address);
}
