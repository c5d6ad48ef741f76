//! The feed of changes, as an operator and Redis clients meet it.

use crate::support::{Cluster, connect, eventually, expect, signal};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::process::Child;
use std::time::{Duration, Instant};

fn lines(output: &str) -> Vec<Value> {
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The changes of each line that has any, and the last position.
fn catch_up(cluster: &Cluster, flags: &str) -> (Vec<Value>, String) {
    let lines = lines(&cluster.run(&format!("changes yard: --catch-up {flags}")));
    let changes = lines.iter().map(|line| line["changes"].clone()).filter(|changes| *changes != json!([]));
    (changes.collect(), lines.last().unwrap()["position"].as_str().unwrap().into())
}

#[test]
fn what_redis_clients_do_is_printed_as_json_lines() {
    let cluster = Cluster::up("--nodes 1");
    let redis = |line: &str| _ = cluster.redis::<redis::Value>(0, line).unwrap();
    cluster.refuses("changes yard: --catch-up --snapshot", "does not watch the prefix");
    cluster.refuses("changes yard: --after 17", "is no position in the feed");
    assert!(cluster.run("feed").contains("watches nothing"));
    redis("SET yard:old Ærø");
    assert!(
        cluster
            .run("feed --watch yard: --keep-mb 8")
            .contains(r#"watches "yard:", and keeps 24 hours or 8.00 MiB"#)
    );
    let (state, start) = catch_up(&cluster, "--snapshot");
    assert_eq!(state, [json!([{"change": "set", "key": "yard:old", "value": "Ærø", "expires": null}])]);

    let edited = |key: &str, kind: &str, edits: Value| json!([{"change": "edited", "key": key, "kind": kind, "edits": edits, "expires": null}]);
    let steps = [
        (
            "SET yard:a 1 PXAT 99999999999999",
            json!([{"change": "set", "key": "yard:a", "value": "1", "expires": 99999999999999u64}]),
        ),
        ("DEL yard:old other", json!([{"change": "deleted", "key": "yard:old", "had_expired": false}])),
        (
            "HSET yard:h crane up",
            edited("yard:h", "hash", json!([{"edit": "put", "key": "crane", "value": "up"}])),
        ),
        ("SADD yard:s tug", edited("yard:s", "set", json!([{"edit": "add", "key": "tug", "score": null}]))),
        (
            "ZADD yard:z -1.5 tug",
            edited("yard:z", "sorted set", json!([{"edit": "add", "key": "tug", "score": -1.5}])),
        ),
        (
            "ZADD yard:z inf tug",
            edited("yard:z", "sorted set", json!([{"edit": "add", "key": "tug", "score": "inf"}])),
        ),
        (
            "RPUSH yard:l a b",
            edited(
                "yard:l",
                "queue",
                json!([{"edit": "splice", "from": "back", "skipped": 0, "removed": 0, "items": ["a", "b"]}]),
            ),
        ),
        ("RENAME large yard:large", json!([{"change": "read_again", "key": "yard:large"}])),
        ("FLUSHALL", json!([{"change": "cleared"}])),
    ];
    redis(&format!("SADD large{}", String::from_iter((0..2000).map(|number| format!(" {number}")))));
    redis("WATCH yard:old yard:missing");
    steps.iter().for_each(|(command, _)| redis(command));
    let (changes, end) = catch_up(&cluster, &format!("--after {start}"));
    assert_eq!(changes, steps.map(|(_, changes)| changes));
    assert_eq!(catch_up(&cluster, &format!("--after {end}")).0, [] as [Value; 0]);

    let (next, commits): (String, Vec<String>) =
        cluster.redis(0, &format!("CHANGES yard: {start} COUNT 2")).unwrap();
    let commits = lines(&commits.join("\n"));
    assert!(commits.iter().map(|commit| &commit["changes"]).eq(&changes[..2]));
    assert_eq!(commits[1]["position"], next);
    let (now, commits): (String, Vec<String>) = cluster.redis(0, "CHANGES yard: $").unwrap();
    assert!(now > end && commits.is_empty());
    let refusal = |line: &str| cluster.redis::<()>(0, line).unwrap_err().to_string();
    assert!(refusal("CHANGES yard: 0000000000000000-000000000001-000000").contains("FEEDGAP"));
    assert!(
        refusal("CHANGES yard: 7").contains("is no position") && refusal("CHANGES y $").contains("not watch")
    );

    assert!(cluster.run("status").contains("The feed keeps "));
    assert!(cluster.metric(0, "harbor_feed_kept_bytes") > 0.0);
    assert!(cluster.run("feed --unwatch yard:").contains("watches nothing"));
    assert_eq!(cluster.json("status")["feed"], Value::Null);
}

#[test]
fn bug_2200_a_key_that_gives_way_to_a_collection_says_that_it_had_expired() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("feed --watch yard:");
    let (_, start) = catch_up(&cluster, "--snapshot");
    cluster.redis::<()>(0, "SET yard:lease Aurora PX 20").unwrap();
    eventually(|| cluster.redis::<()>(0, "RPUSH yard:lease Borealis").map_err(|error| error.to_string()));
    let (commits, _) = catch_up(&cluster, &format!("--after {start}"));
    assert_eq!(commits[1][0], json!({"change": "deleted", "key": "yard:lease", "had_expired": true}));
}

#[test]
fn bug_3067_an_entry_keeps_its_order_and_a_field_that_it_names_twice() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("feed --watch yard:");
    let (_, start) = catch_up(&cluster, "--snapshot");
    for fields in ["box MSKU1 crane north box MSKU2", "base64 /w==", "tier 3 box MSKU3"] {
        cluster.redis::<String>(0, &format!("XADD yard:lifts * {fields}")).unwrap();
    }
    let (mut position, mut replied) = (start.clone(), Vec::new());
    while replied.len() < 3 {
        let command = format!("CHANGES yard: {position}");
        let page: (String, Vec<String>) = cluster.redis(0, &command).unwrap();
        assert!(!page.1.is_empty(), "only these came: {replied:?}");
        position = page.0;
        replied.extend(page.1);
    }
    let printed = [format!("--after {start}"), "--snapshot".into()];
    let printed = printed.map(|flags| cluster.run(&format!("changes yard: --catch-up {flags}")));
    for text in printed.into_iter().chain([replied.concat()]) {
        assert!(text.contains(r#"[["box","MSKU1"],["crane","north"],["box","MSKU2"]]"#), "{text}");
        assert!(
            text.contains(r#"[["base64","/w=="]]"#) && text.contains(r#"{"tier":"3","box":"MSKU3"}"#),
            "{text}"
        );
    }
}

#[test]
fn bug_3068_an_expired_collection_is_deleted_though_one_of_its_kind_takes_its_place() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("feed --watch yard:");
    for write in ["HSET KEY holder north", "RPUSH KEY a b", "SADD KEY a", "ZADD KEY 1 a", "XADD KEY 1-1 a b"]
    {
        let (_, start) = catch_up(&cluster, "");
        let key = format!("yard:{}", &write[..4]);
        let write = write.replace("KEY", &key);
        cluster.redis::<()>(0, &write).unwrap();
        cluster.redis::<()>(0, &format!("PEXPIRE {key} 20")).unwrap();
        // Any look at the key would delete it.
        std::thread::sleep(Duration::from_millis(25));
        cluster.redis::<()>(0, &write).unwrap();
        let (commits, _) = catch_up(&cluster, &format!("--after {start}"));
        let changes = Vec::from_iter(commits.iter().flat_map(|commit| commit.as_array().unwrap()));
        let deleted = json!({"change": "deleted", "key": key, "had_expired": true});
        assert_eq!(changes[changes.len() - 2..], [&deleted, changes[0]]);
    }
}

/// The most memory that the first node has had, in MiB.
fn peak_mib(cluster: &Cluster) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.nodes()[0]["pid"])).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// A node on which one commit after that position has made a set of so many members.
fn with_large_commit(members: usize) -> (Cluster, String) {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("feed --watch yard:");
    for first in (0..members).step_by(20_000) {
        let names = String::from_iter((first..first + 20_000).map(|number| format!(" {number:07}")));
        cluster.redis::<()>(0, &format!("SADD seen{names}")).unwrap();
    }
    let (_, start) = catch_up(&cluster, "");
    cluster.redis::<()>(0, "COPY seen yard:seen").unwrap();
    (cluster, start)
}

#[test]
fn bug_3101_a_snapshot_of_a_large_set_takes_little_of_its_node_s_memory() {
    let (cluster, _) = with_large_commit(300_000);
    let before = peak_mib(&cluster);
    assert_eq!(
        cluster.run("changes yard: --snapshot --catch-up").matches(r#""edit":"add""#).count(),
        300_000
    );
    let grown = peak_mib(&cluster) - before;
    assert!(grown < 64, "the node has grown by {grown} MiB");
}

#[test]
fn bug_3102_other_connections_go_on_while_a_large_commit_is_read() {
    let (cluster, start) = with_large_commit(300_000);
    let (before, mut counter) = (peak_mib(&cluster), connect(&cluster.resp_address(0)).unwrap());
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    std::thread::scope(|scope| {
        let read = || cluster.redis::<(String, Vec<String>)>(0, &format!("CHANGES yard: {start}")).unwrap().1;
        let readers = [(); 4].map(|()| scope.spawn(read));
        while !readers.iter().all(|reader| reader.is_finished()) {
            let asked = Instant::now();
            redis::cmd("PING").exec(&mut counter).unwrap();
            longest = longest.max(asked.elapsed());
        }
        for reader in readers {
            assert_eq!(reader.join().unwrap()[0].matches(r#""edit":"add""#).count(), 300_000);
        }
    });
    let (all, grown) = (began.elapsed(), peak_mib(&cluster) - before);
    assert!(longest < (all / 2).max(Duration::from_secs(1)), "a PING has waited {longest:?} of {all:?}");
    assert!(grown < 256, "the node has grown by {grown} MiB");
}

/// `harbor changes`, with the file that it prints to.
struct Reader(Child, String);

impl Reader {
    fn start(cluster: &Cluster, number: usize) -> Reader {
        let file = cluster.scratch(&format!("changes-{number}"));
        Reader(cluster.command("changes yard:").stdout(File::create(&file).unwrap()).spawn().unwrap(), file)
    }

    fn await_text(&self, text: &str) {
        eventually(|| expect(fs::read_to_string(&self.1).unwrap().contains(text), || format!("no {text}")));
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn bug_4123_harbor_changes_soon_leaves_a_frozen_node() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run("feed --watch yard:");
    // Each picks its node by chance.
    let readers = Vec::from_iter((0..12).map(|number| Reader::start(&cluster, number)));
    readers.iter().for_each(|reader| reader.await_text("position"));
    let pid = cluster.nodes()[2]["pid"].as_u64().unwrap();
    signal(pid, Signal::STOP);
    eventually(|| cluster.redis::<()>(0, "SET yard:berth Aurora"));
    let written = Instant::now();
    readers.iter().for_each(|reader| reader.await_text("Aurora"));
    signal(pid, Signal::CONT);
    assert!(written.elapsed() < Duration::from_secs(20), "it has taken {:?}", written.elapsed());
}

#[test]
fn bug_4124_harbor_changes_outlasts_all_the_members_that_it_knew() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("feed --watch yard:");
    let reader = Reader::start(&cluster, 0);
    reader.await_text("position");
    cluster.run("cluster replace --node 0 --old-copies-destroyed");
    eventually(|| cluster.redis::<()>(1, "SET yard:berth Aurora"));
    reader.await_text("Aurora");
}
