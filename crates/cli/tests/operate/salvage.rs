//! From a cluster that cannot start to a new one: `save-tables`, `salvage` and `restore`.

use crate::stores::{await_keepers, files_under};
use crate::support::{Bank, Cluster, Samples, connect, eventually, expect, signal};
use harbor::{Harbor, NodeId};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const ACCEPT: &str = "--accept-data-loss";

fn disks(cluster: &Cluster, nodes: impl IntoIterator<Item = u16>) -> Vec<PathBuf> {
    let config = cluster.config();
    nodes.into_iter().map(|node| config.node(NodeId(node)).unwrap().data_dir.clone()).collect()
}

fn all_disks(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.config().nodes.into_iter().map(|node| node.data_dir).collect()
}

fn files_in(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Returns all that it printed, either way. It checks that no source has changed.
fn salvage_to(cluster: &Cluster, sources: &[PathBuf], out: &str, flags: &str) -> Result<String, String> {
    let contents = || {
        let files = sources.iter().flat_map(|path| files_under(path));
        BTreeMap::from_iter(files.map(|file| (file.clone(), fs::read(file).ok())))
    };
    let before = contents();
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.args(["salvage", "--out", out, "--config"]).arg(cluster.dir().join("cluster.toml"));
    let output = command.args(flags.split_whitespace()).args(sources).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains("in use") || before == contents(), "a source has changed");
    if output.status.success() { Ok(said) } else { Err(said) }
}

/// Into a new cluster, which it returns with what the salvage printed.
#[track_caller]
fn salvage_and_restore(cluster: &Cluster, sources: &[PathBuf], flags: &str) -> (Cluster, String) {
    let new = Cluster::only_a_file(1);
    let mut config = new.config();
    config.settings.token_retention_s = cluster.config().settings.token_retention_s;
    config.save(new.dir().join("cluster.toml")).unwrap();
    let file = new.scratch("salvaged");
    let said = salvage_to(cluster, sources, &file, flags).unwrap_or_else(|said| panic!("{said}"));
    new.run("cluster up");
    new.run(&format!("restore {file}"));
    (new, said)
}

#[track_caller]
fn refuses(cluster: &Cluster, sources: &[PathBuf], flags: &str, words: &str) {
    let file = cluster.scratch("refused");
    let said = salvage_to(cluster, sources, &file, flags).unwrap_err();
    assert!(said.contains(words) && !Path::new(&file).exists(), "{said}");
}

#[test]
fn a_cluster_that_was_killed_under_load_is_salvaged_whole_and_a_minority_of_it_only_by_consent() {
    let old = Cluster::up("--nodes 7");
    let samples = Samples::write(&old.resp_address(0), "old");
    let mut bank = Bank::open(&old, 0..7);
    old.run("cluster fault kill nodes:0-7");

    let (new, said) = salvage_and_restore(&old, &all_disks(&old), "");
    assert!(said.contains("Complete"), "{said}");
    bank.close_and_audit(&new, 0);
    samples.check(&new.resp_address(0));

    refuses(&old, &disks(&old, 3..7), "", "The disk is missing, or was emptied, of nodes 0 to 2");
    let (new, said) = salvage_and_restore(&old, &disks(&old, 3..7), ACCEPT);
    assert!(said.contains("No gap") && !said.contains("Complete"), "{said}");
    bank.close_and_audit(&new, 0);

    refuses(&old, &disks(&old, [6]), "", "Gap: epochs");
    // Nothing has happened to the old cluster.
    old.run("cluster up");
    bank.close_and_audit(&old, 0);
}

#[test]
fn a_cluster_in_stores_is_salvaged_whole_with_them_and_the_report_names_any_that_was_not_given() {
    let old = Cluster::up("--nodes 7 --sites 3 --stores");
    await_keepers(&old);
    let samples = Samples::write(&old.resp_address(0), "old");
    let mut bank = Bank::open(&old, 0..7);
    old.run("cluster down");
    let stores = [0, 1, 2].map(|site| old.dir().join(format!("store-{site}-0")));
    let with = |stores: &[PathBuf]| [&all_disks(&old), stores].concat();

    let (new, said) = salvage_and_restore(&old, &with(&stores), "");
    assert!(said.contains("Complete") && !said.contains("lacks"), "{said}");
    bank.close_and_audit(&new, 0);
    samples.check(&new.resp_address(0));

    let advice = format!("Look for {} on that disk, and give it as a further source", stores[0].display());
    refuses(&old, &with(&[]), "", &advice);
    let (new, said) = salvage_and_restore(&old, &with(&stores[1..]), ACCEPT);
    assert!(said.contains("The log of nodes 0 to 2 is partly in a store that was not given"), "{said}");
    assert!(said.contains("lacks its store") && said.contains(&advice), "{said}");
    bank.close_and_audit(&new, 0);

    // A store has its members' fragments, whatever has become of their directories, or of its own identity.
    fs::remove_file(stores[0].join("store.toml")).unwrap();
    let (new, _) = salvage_and_restore(&old, &[&disks(&old, [6]), &stores[..]].concat(), ACCEPT);
    bank.close_and_audit(&new, 0);
    samples.check(&new.resp_address(0));
}

#[test]
fn the_tables_of_running_nodes_are_saved_without_a_quorum_and_need_no_disk() {
    let old = Cluster::up("--nodes 7");
    let samples = Samples::write(&old.resp_address(0), "old");
    let mut bank = Bank::open(&old, 0..7);
    let view: serde_json::Value = serde_json::from_str(&old.http(0, "GET /api/view", None).1).unwrap();
    let homes = Vec::from_iter(
        view["shards"].as_array().unwrap().iter().map(|shard| shard["home"].as_u64().unwrap()),
    );
    let lost = Vec::from_iter((0..7).filter(|node| !homes.contains(node)));
    assert!(lost.len() > 3);
    let nodes = old.nodes();
    lost.iter().for_each(|&node| signal(nodes[node as usize]["pid"].as_u64().unwrap(), Signal::KILL));
    eventually(|| {
        expect(old.http(homes[0] as u16, "GET /api/serving", None).1 == "false", || "it serves".into())
    });

    let folder = old.scratch("tables");
    assert_eq!(old.http(homes[0] as u16, "POST /api/tables", None).0, 403);
    assert!(old.run(&format!("save-tables {folder}")).contains("No answer from nodes"));
    old.refuses(&format!("save-tables {folder}"), "is not empty");
    let tables = files_in(&folder);
    refuses(&old, &tables, "", ACCEPT);
    let (new, _) = salvage_and_restore(&old, &tables, ACCEPT);
    bank.close_and_audit(&new, 0);
    samples.check(&new.resp_address(0));

    let bytes = fs::read(&tables[0]).unwrap();
    fs::write(&tables[0], &bytes[..bytes.len() - 1]).unwrap();
    refuses(&old, &tables, ACCEPT, "damaged, or cut short");
    refuses(&new, &tables, ACCEPT, "from this cluster");
}

#[test]
fn the_directories_of_every_older_format_are_salvaged_whole() {
    for name in
        ["26-one", "26-seven", "27-seven", "28-seven", "28-changed", "28-upgraded", "27-forced", "28-forced"]
    {
        let (old, manifest) = Cluster::old(name);
        let was_forced = name.ends_with("forced");
        let (new, said) = salvage_and_restore(&old, &all_disks(&old), if was_forced { ACCEPT } else { "" });
        assert_eq!(said.contains("forced this cluster to start"), was_forced, "{name}: {said}");
        assert!(!said.contains("was damaged"), "{name}: {said}");
        manifest.check(&new.resp_address(0));
        new.run("cluster down");
        manifest.check_typed(&Harbor::start(new.config(), NodeId(0)).unwrap());
    }
}

#[test]
fn a_neighbours_records_change_no_value_in_a_salvage_of_an_old_format() {
    let (old, manifest) = Cluster::old("29-seven");
    let disks = all_disks(&old);
    fs::copy(disks[0].join("segment-2"), disks[1].join("segment-2")).unwrap();
    let (new, _) = salvage_and_restore(&old, &disks, "");
    manifest.check(&new.resp_address(0));
}

#[test]
fn disks_from_both_sides_of_a_forced_start_are_never_mixed_and_each_side_can_be_had() {
    for name in ["27-split", "28-split"] {
        let (old, manifest) = Cluster::old(name);
        let apart = [0, 2, 4].map(|node| old.dir().join(format!("apart-{node}")));
        let both = [&apart[..], &all_disks(&old)].concat();
        refuses(&old, &both, "", "marked `apart`");
        let (new, said) = salvage_and_restore(&old, &both, ACCEPT);
        let marked = said.lines().filter(|line| line.ends_with("apart"));
        assert_eq!(marked.filter(|line| line.contains("apart-")).count(), 3, "{said}");
        manifest.check(&new.resp_address(0));
        assert_eq!(new.redis::<usize>(0, "EXISTS side").unwrap(), 0);

        let (new, _) = salvage_and_restore(&old, &apart, ACCEPT);
        let found: [Option<String>; 3] = new.redis(0, "MGET side first:text last:text").unwrap();
        assert_eq!(found, [Some("majority".into()), Some("Aurora".into()), None]);
    }
}

#[test]
fn a_collection_that_a_forced_start_has_broken_is_named_and_works() {
    // The lone node's left no other trace.
    for name in ["28-holed", "28-one-holed"] {
        let (old, _) = Cluster::old(name);
        let (new, said) = salvage_and_restore(&old, &all_disks(&old), ACCEPT);
        let fields: Vec<String> = new.redis(0, "HKEYS holed").unwrap();
        assert_eq!(new.redis::<usize>(0, "HLEN holed").unwrap(), fields.len());
        assert!(fields.len() >= 1800, "{}", fields.len());
        assert!(said.contains("The collection holed was damaged") && !said.contains("No gap"), "{said}");
        assert!(!said.contains("Complete"), "{said}");
    }
}

#[test]
fn a_new_cluster_on_the_old_addresses_refuses_the_old_disks_and_nodes() {
    let old = Cluster::up("--nodes 3");
    old.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    old.run("cluster down");
    let file = old.scratch("salvaged");
    salvage_to(&old, &all_disks(&old), &file, "").unwrap();

    let (new, mut nodes) = (Cluster::not_yet(), old.config().nodes);
    nodes.iter_mut().for_each(|node| node.data_dir = new.dir().join(format!("node-{}", node.id)));
    let mut config = harbor::Config::new(nodes);
    config.test_cluster = true;
    fs::create_dir_all(new.dir().join("logs")).unwrap();
    config.save(new.dir().join("cluster.toml")).unwrap();
    (0..3).for_each(|node| Harbor::found(&config, NodeId(node)).unwrap());
    new.run("cluster up");
    new.run(&format!("restore {file}"));
    new.redis::<()>(0, "SET berth:2 Borealis").unwrap();

    new.run("cluster fault kill 2");
    let mut on_old_disk = config.clone();
    on_old_disk.nodes[2].data_dir = disks(&old, [2]).remove(0);
    let refusal = Harbor::start(on_old_disk, NodeId(2)).err().unwrap().to_string();
    assert!(refusal.contains("it belongs to node 2 of cluster"), "{refusal}");
    let latecomer = Harbor::start(old.config(), NodeId(2)).unwrap();
    eventually(|| expect(latecomer.internal().refusal().is_some(), || "nobody has hung up".into()));
    assert!(!latecomer.inspect().is_serving());
    let berths: Vec<String> = eventually(|| new.redis(1, "MGET berth:1 berth:2"));
    assert_eq!(berths, ["Aurora", "Borealis"]);
}

#[test]
fn a_mistaken_salvage_says_why_and_writes_nothing() {
    let (cluster, other) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let disk = all_disks(&cluster);
    refuses(&cluster, &disk, ACCEPT, "in use by another node; save its tables");
    [&cluster, &other].iter().for_each(|it| _ = it.run("cluster down"));
    refuses(&cluster, &all_disks(&other), ACCEPT, "it belongs to node 0 of cluster");
    refuses(&cluster, &[cluster.dir().join("logs")], ACCEPT, "damaged or not Harbor's");
    refuses(&cluster, &[cluster.dir().join("cluster.toml")], ACCEPT, "no file of tables");
    let (missing, empty) =
        (PathBuf::from(cluster.scratch("missing")), PathBuf::from(cluster.scratch("empty")));
    refuses(&cluster, std::slice::from_ref(&missing), ACCEPT, "No such file");
    assert!(!missing.exists());
    fs::create_dir(&empty).unwrap();
    refuses(&cluster, std::slice::from_ref(&empty), ACCEPT, "none of these holds");

    let identity = all_disks(&other)[0].join("identity.toml");
    fs::write(identity, "rubbish").unwrap();
    refuses(&other, &all_disks(&other), ACCEPT, "leave it out, or give a copy of it that file");

    let inside = disk[0].join("salvaged");
    assert!(salvage_to(&cluster, &disk, inside.to_str().unwrap(), "").unwrap_err().contains("elsewhere"));
    let file = cluster.scratch("backup");
    salvage_to(&cluster, &[disk[0].clone(), empty, disk[0].clone()], &file, "").unwrap();
    assert!(salvage_to(&cluster, &disk, &file, "").unwrap_err().contains("exists"));
}

#[test]
fn collections_that_have_lost_parts_are_named_and_work() {
    let old = Cluster::up("--nodes 1");
    let mut connection = connect(&old.resp_address(0)).unwrap();
    let item = |batch: usize, n: usize| format!("batch {batch:02} item {n:03} {}", "x".repeat(60));
    for batch in 0..20 {
        let mut all = redis::pipe();
        for n in 0..200 {
            let item = item(batch, n);
            all.rpush("list", &item).hset("hash", &item, n).sadd("set", &item).zadd(
                "sorted",
                &item,
                batch * 200 + n,
            );
        }
        all.atomic()
            .set(format!("batch:{batch}"), format!("the mark of batch {batch}"))
            .exec(&mut connection)
            .unwrap();
    }
    old.run("cluster down");
    let mark = b"the mark of batch 12";
    for file in files_in(&all_disks(&old)[0]) {
        let mut bytes = fs::read(&file).unwrap();
        let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(mark)));
        places.into_iter().for_each(|at| bytes[at] ^= 1);
        fs::write(file, bytes).unwrap();
    }

    let (new, said) = salvage_and_restore(&old, &all_disks(&old), ACCEPT);
    assert!(said.contains("Gap: epochs") && said.contains("The collection list was damaged"), "{said}");
    assert_eq!(new.redis::<usize>(0, "EXISTS batch:11 batch:12 batch:13").unwrap(), 2);
    for (list, count, remove) in [
        ("LRANGE list 0 -1", "LLEN list", "DEL list"),
        ("HKEYS hash", "HLEN hash", "DEL hash"),
        ("SMEMBERS set", "SCARD set", "DEL set"),
        ("ZRANGE sorted 0 -1", "ZCARD sorted", "DEL sorted"),
    ] {
        let items: Vec<String> = new.redis(0, list).unwrap();
        assert_eq!(new.redis::<usize>(0, count).unwrap(), items.len(), "{count}");
        assert!(items.len() > 3000 && items.contains(&item(19, 199)), "{list} has {}", items.len());
        assert!(list.starts_with(['H', 'S']) || items.is_sorted_by(|a, b| a < b), "{list} is out of order");
        assert_eq!(new.redis::<usize>(0, remove).unwrap(), 1);
    }
}
