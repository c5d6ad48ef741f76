//! Backups taken under load, and restored elsewhere.

use crate::archive::{Follower, await_state, now};
use crate::support::{Bank, Cluster, connect, eventually, expect, signal};
use rustix::process::Signal;
use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

/// Enough for a backup to take many pages, with transfers going on between them.
const CONTAINERS: usize = 30_000;

fn containers() -> Vec<(String, String)> {
    (0..CONTAINERS)
        .map(|number| (format!("container:{number}"), number.to_string().repeat(number % 40)))
        .collect()
}

#[test]
fn a_backup_under_load_is_one_consistent_state_and_fits_a_cluster_of_another_size() {
    let source = Cluster::up("--nodes 9");
    let mut connection = connect(&source.resp_address(0)).unwrap();
    for batch in containers().chunks(1000) {
        redis::cmd("MSET").arg(batch).exec(&mut connection).unwrap();
    }
    source.redis::<()>(1, "RPUSH crane:1 lift shift drop").unwrap();

    let (mut bank, file) = (Bank::open(&source, 0..9), source.scratch("backup"));
    let before = bank.acknowledged();
    source.run(&format!("backup {file}"));
    let after = bank.acknowledged();
    bank.close_and_audit(&source, 0);
    assert!(after.iter().sum::<i64>() > before.iter().sum(), "the load stood still");
    assert_eq!(std::fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);

    let target = Cluster::up("--nodes 2");
    target.run(&format!("restore {file}"));
    for (teller, saved) in bank.census(&target, 1).into_iter().enumerate() {
        // All that was acknowledged before it began; at most one more than was acknowledged when it ended.
        assert!((before[teller]..=after[teller] + 1).contains(&saved), "teller {teller}: {saved}");
    }
    let mut connection = connect(&target.resp_address(0)).unwrap();
    for batch in containers().chunks(1000) {
        let (keys, values): (Vec<String>, Vec<String>) = batch.iter().cloned().unzip();
        assert_eq!(redis::cmd("MGET").arg(keys).query::<Vec<String>>(&mut connection).unwrap(), values);
    }
    assert_eq!(target.redis::<Vec<String>>(0, "LRANGE crane:1 0 -1").unwrap(), ["lift", "shift", "drop"]);
    target.refuses(&format!("restore {file}"), "already holds keys");
}

#[test]
fn a_damaged_backup_is_refused_before_anything_is_written() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let file = source.scratch("backup");
    redis::cmd("MSET")
        .arg(&containers()[..5000])
        .exec(&mut connect(&source.resp_address(0)).unwrap())
        .unwrap();
    assert!(source.run(&format!("backup {file}")).starts_with("Saved 5,000 keys"));
    let intact = std::fs::read(&file).unwrap();

    source.run("cluster down");
    source.refuses(&format!("backup {file}"), "no backup was taken");
    assert!(source.run(&format!("restore {file} --check")).contains("is intact"));

    let mut flipped = intact.clone();
    flipped[intact.len() - 100] ^= 1;
    for (contents, complaint) in
        [(&flipped[..], "damaged"), (&intact[..intact.len() - 9], "cut short"), (b"hello", "not a backup")]
    {
        std::fs::write(&file, contents).unwrap();
        target.refuses(&format!("restore {file}"), complaint);
    }
    assert_eq!(target.redis::<u64>(0, "DBSIZE").unwrap(), 0);
}

/// 40 MB: far more than sockets can buffer, or a restore has in flight.
const SHIPS: usize = 400;

fn cargo(ship: usize) -> String {
    format!("{ship:05}").repeat(20_000)
}

fn load_ships(cluster: &Cluster) {
    let mut connection = connect(&cluster.resp_address(0)).unwrap();
    for ships in Vec::from_iter(0..SHIPS).chunks(20) {
        let batch = Vec::from_iter(ships.iter().map(|&ship| (format!("ship:{ship}"), cargo(ship))));
        redis::cmd("MSET").arg(batch).exec(&mut connection).unwrap();
    }
}

#[track_caller]
fn expect_ships(cluster: &Cluster, node: u16) {
    let mut connection = connect(&cluster.resp_address(node)).unwrap();
    for ships in Vec::from_iter(0..SHIPS).chunks(20) {
        let keys = Vec::from_iter(ships.iter().map(|ship| format!("ship:{ship}")));
        let found: Vec<String> = redis::cmd("MGET").arg(keys).query(&mut connection).unwrap();
        assert!(found.into_iter().eq(ships.iter().map(|&ship| cargo(ship))), "among ships {ships:?}");
    }
}

/// Runs a command in short bursts, and returns it, paused, as soon as it has got so far.
fn run_until(cluster: &Cluster, line: &str, far_enough: impl Fn() -> bool) -> Child {
    let mut child = cluster.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    eventually(|| {
        if let Some(status) = child.try_wait().unwrap() {
            let said = io::read_to_string(child.stderr.take().unwrap()).unwrap();
            panic!("`harbor {line}` has ended already, with {status}: {said}");
        }
        signal(child.id().into(), Signal::CONT);
        thread::sleep(std::time::Duration::from_millis(2));
        signal(child.id().into(), Signal::STOP);
        expect(far_enough(), || format!("`harbor {line}` gets nowhere"))
    });
    child
}

/// A copy of the cluster's file that reaches the HTTP ports through relays. While `gate` is locked, they pass only the
/// first 2 MB of an answer.
fn behind_relays(cluster: &Cluster, gate: &Arc<Mutex<()>>) -> Cluster {
    let mut config = cluster.config();
    for node in &mut config.nodes {
        let (relay, gate) = (TcpListener::bind("127.0.0.1:0").unwrap(), gate.clone());
        let address = node.metrics.replace(relay.local_addr().unwrap().to_string()).unwrap();
        thread::spawn(move || {
            for caller in relay.incoming().flatten() {
                let Ok(node) = TcpStream::connect(&address) else { continue };
                let (from, to, gate) = (caller.try_clone().unwrap(), node.try_clone().unwrap(), gate.clone());
                thread::spawn(move || (io::copy(&mut &from, &mut &to), to.shutdown(Shutdown::Both)));
                thread::spawn(move || {
                    _ = io::copy(&mut (&node).take(2 << 20), &mut &caller);
                    drop(gate.lock());
                    _ = (io::copy(&mut &node, &mut &caller), caller.shutdown(Shutdown::Both));
                });
            }
        });
    }
    let copy = Cluster::not_yet();
    std::fs::create_dir(copy.dir()).unwrap();
    config.save(copy.dir().join("cluster.toml")).unwrap();
    std::fs::copy(cluster.dir().join("operator.key"), copy.dir().join("operator.key")).unwrap();
    copy
}

#[test]
fn a_backup_outlives_a_change_of_view_and_the_death_of_its_node() {
    let source = Cluster::up("--nodes 3");
    load_ships(&source);
    let (mut bank, file) = (Bank::open(&source, 0..3), source.scratch("backup"));
    let gate = Arc::default();
    let relayed = behind_relays(&source, &gate);
    // The hub's death ends the view. The death of all takes in the node that streams, whichever it is.
    for target in ["role:hub", "all"] {
        let has_begun = || {
            let mut beside =
                std::fs::read_dir(std::path::Path::new(&file).parent().unwrap()).unwrap().flatten();
            beside.any(|it| {
                it.path().to_string_lossy().starts_with(&format!("{file}.partial"))
                    && it.metadata().is_ok_and(|draft| draft.len() > 0)
            })
        };
        let (held, mut backup) = (gate.lock(), relayed.command(&format!("backup {file}")));
        let backup = backup.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        eventually(|| expect(has_begun(), || "the backup gets nowhere".into()));
        source.run(&format!("cluster fault kill {target}"));
        drop(held);
        source.run("cluster up");
        let output = backup.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("Starting over"), "{said}");
    }
    bank.close_and_audit(&source, 0);

    let target = Cluster::up("--nodes 1");
    target.run(&format!("restore {file}"));
    bank.census(&target, 0);
    expect_ships(&target, 0);
}

#[test]
fn a_half_restored_cluster_serves_nobody_until_the_restore_is_run_again() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 3"));
    let (file, other) = (source.scratch("backup"), source.scratch("other"));
    source.run(&format!("backup {other}"));
    load_ships(&source);
    source.run(&format!("backup {file}"));

    let objects = || target.json("status")["objects"].as_u64().unwrap();
    let mut restore = run_until(&target, &format!("restore {file}"), || objects() > 5);
    restore.kill().and_then(|()| restore.wait()).unwrap();
    let expect_closed = || {
        assert!(target.run("status").starts_with("Not serving: a restore has not ended."));
        for node in 0..3 {
            for command in ["GET ship:1", "SET ship:1 empty", "DBSIZE", "SCAN 0"] {
                let refusal = target.redis::<()>(node, command).unwrap_err();
                assert!(
                    refusal.code() == Some("TRYAGAIN") && refusal.to_string().contains("part of a backup")
                );
            }
            assert_eq!(target.http(node, "GET /ready", None).0, 503);
        }
    };
    expect_closed();
    target.run("cluster down");
    target.run("cluster up");
    target.run("cluster fault wipe nodes:2-3");
    target.run("cluster up");
    expect_closed();
    target.refuses(&format!("backup {}", target.scratch("half")), "part of a backup");
    target.refuses(&format!("restore {other}"), "part of another backup");

    target.run(&format!("restore {file}"));
    target.wait_until_healthy();
    expect_ships(&target, 2);
    assert_eq!(target.redis::<usize>(1, "DBSIZE").unwrap(), SHIPS);
}

/// Sets the keys `{prefix}0`, `{prefix}1`, ..., and returns how many the cluster had room for.
fn fill(cluster: &Cluster, prefix: &str, count: usize, value: &str) -> usize {
    let mut connection = connect(&cluster.resp_address(0)).unwrap();
    let set = |key: &usize| {
        redis::cmd("SET").arg(format!("{prefix}{key}")).arg(value).exec(&mut connection).is_ok()
    };
    (0..count).take_while(set).count()
}

#[test]
fn a_restore_overwrites_values_that_have_outgrown_a_transaction() {
    let cluster = Cluster::up("--nodes 1");
    let file = cluster.scratch("backup");
    assert_eq!(fill(&cluster, "k", 70, "small"), 70);
    cluster.run(&format!("backup {file}"));
    assert_eq!(fill(&cluster, "k", 70, &"x".repeat(1_000_000)), 70);
    cluster.run(&format!("restore {file} --overwrite"));
    (0..70).for_each(|key| assert_eq!(cluster.redis::<String>(0, &format!("GET k{key}")).unwrap(), "small"));
}

#[test]
fn bug_2121_a_restore_says_how_many_keys_it_kept_and_an_exact_one_keeps_none() {
    let cluster = Cluster::up("--nodes 3");
    let file = cluster.scratch("backup");
    assert_eq!(fill(&cluster, "old:", 20, "saved"), 20);
    cluster.run(&format!("backup {file}"));
    assert!(cluster.run(&format!("restore {file} --overwrite")).contains("Kept no other key."));
    assert_eq!(fill(&cluster, "old:", 10, "changed") + fill(&cluster, "new:", 100, "newer"), 110);
    cluster.redis::<()>(1, "DEL old:19").unwrap();
    let script: String = cluster.redis(1, "SCRIPT LOAD return(1)").unwrap();
    cluster.refuses(&format!("restore {file}"), "--exact");
    let said = cluster.run(&format!("restore {file} --overwrite"));
    assert!(said.contains("Restored 20 keys") && said.contains("Kept 100 keys"), "{said}");

    cluster.redis::<()>(1, "SET old:0 changed").unwrap();
    let said = cluster.run(&format!("restore {file} --exact"));
    assert!(said.contains("Restored 20 keys") && !said.contains("Kept"), "{said}");
    assert_eq!(cluster.redis::<usize>(2, "DBSIZE").unwrap(), 20);
    (0..20).for_each(|n| assert_eq!(cluster.redis::<String>(1, &format!("GET old:{n}")).unwrap(), "saved"));
    assert_eq!(cluster.redis::<Vec<bool>>(1, &format!("SCRIPT EXISTS {script}")).unwrap(), [false]);
}

#[test]
fn a_restore_is_refused_if_it_cannot_fit_and_otherwise_finishes_whatever_the_memory_limit() {
    let source = Cluster::up("--nodes 1");
    let target = Cluster::up_with("--nodes 1", |settings| settings.memory_limit_mb = Some(4));
    let (small, large, cargo) = (source.scratch("small"), source.scratch("large"), "x".repeat(100_000));
    for (file, ships) in [(&small, 30), (&large, 50)] {
        assert_eq!(fill(&source, "ship:", ships, &cargo), ships);
        source.run(&format!("backup {file}"));
    }
    target.refuses(&format!("restore {large}"), "memory_limit_mb");
    assert_eq!(target.redis::<usize>(0, "DBSIZE").unwrap(), 0);

    let barges = fill(&target, "barge:", 100, &cargo);
    assert!(barges < 100, "the cluster is not full");
    target.run(&format!("restore {small} --overwrite"));
    assert_eq!(target.redis::<usize>(0, "DBSIZE").unwrap(), barges + 30);
    assert_eq!(target.redis::<()>(0, "SET more cargo").unwrap_err().code(), Some("OOM"));
}

#[test]
fn a_salvage_does_not_take_half_a_restore_for_a_whole_state() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let file = source.scratch("backup");
    load_ships(&source);
    source.run(&format!("backup {file}"));
    let objects = || target.json("status")["objects"].as_u64().unwrap();
    let mut restore = run_until(&target, &format!("restore {file}"), || objects() > 5);
    restore.kill().and_then(|()| restore.wait()).unwrap();
    target.run("cluster down");

    let mut salvage = std::process::Command::new(env!("CARGO_BIN_EXE_harbor"));
    salvage.args(["salvage", "--config", "cluster.toml", "--out", &target.scratch("salvaged")]);
    let output = salvage.arg(&target.config().nodes[0].data_dir).current_dir(target.dir()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("Writes are lost") && said.contains("A restore had not ended"), "{said}");
    assert!(!output.status.success());
}

#[test]
fn bug_3169_a_restore_of_the_latest_state_is_finished_though_the_archive_has_gone_on() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let archive = source.scratch("archive");
    load_ships(&source);
    let _follower = Follower::start(&source, &archive);
    await_state(&source, &archive, "latest");
    let objects = || target.json("status")["objects"].as_u64().unwrap();
    let mut restore = run_until(&target, &format!("restore {archive}"), || objects() > 5);
    restore.kill().and_then(|()| restore.wait()).unwrap();
    source.redis::<()>(0, "SET berth Aurora").unwrap();
    await_state(&source, &archive, &now().to_string());
    target.run(&format!("restore {archive}"));
    expect_ships(&target, 0);
}

#[test]
fn an_aborted_restore_lets_clients_in_to_what_is_there() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 3"));
    let file = source.scratch("backup");
    load_ships(&source);
    source.run(&format!("backup {file}"));
    assert!(target.run("restore --abort").contains("No restore"));

    let objects = || target.json("status")["objects"].as_u64().unwrap();
    let mut restore = run_until(&target, &format!("restore {file}"), || objects() > 5);
    restore.kill().and_then(|()| restore.wait()).unwrap();
    assert!(target.run("status").contains("--abort"));
    assert!(target.run("restore --abort").contains("part of the backup"));
    target.wait_until_healthy();
    assert!((1..SHIPS).contains(&target.redis(1, "DBSIZE").unwrap()));
    target.redis::<()>(2, "FLUSHALL").unwrap();
    assert_eq!(target.redis::<usize>(0, "DBSIZE").unwrap(), 0);
}

#[test]
fn a_command_whose_restore_was_aborted_joins_no_other() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let file = source.scratch("backup");
    load_ships(&source);
    source.run(&format!("backup {file}"));
    let keys = || target.json("status")["objects"].as_u64().unwrap();
    let first = run_until(&target, &format!("restore {file}"), || keys() > 5);
    target.run("restore --abort");
    target.redis::<()>(0, "FLUSHALL").unwrap();
    eventually(|| expect(keys() <= 5, || "the keys are still counted".into()));
    let second = run_until(&target, &format!("restore {file}"), || keys() > 5);

    let [first, second] = [first, second].map(|restore| {
        signal(restore.id().into(), Signal::CONT);
        restore.wait_with_output().unwrap()
    });
    let said = String::from_utf8_lossy(&first.stderr);
    assert!(!first.status.success() && said.contains("no longer under way"), "it said: {said}");
    assert!(second.status.success(), "{}", String::from_utf8_lossy(&second.stderr));
    expect_ships(&target, 0);
}

#[test]
fn a_restore_needs_no_answer_from_a_member_that_is_down() {
    let cluster = Cluster::up("--nodes 3");
    let file = cluster.scratch("backup");
    cluster.redis::<()>(0, "SET berth Aurora").unwrap();
    cluster.run(&format!("backup {file}"));
    cluster.redis::<()>(0, "SET berth Borealis").unwrap();
    // Its ports take calls and never answer, much like those of a host that is switched off.
    cluster.run("cluster fault pause nodes:2-3");
    cluster.run(&format!("restore {file} --overwrite"));
    assert_eq!(eventually(|| cluster.redis::<String>(0, "GET berth")), "Aurora");
}
