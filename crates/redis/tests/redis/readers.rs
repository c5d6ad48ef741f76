//! Commands, blocks and scripts that only read run on snapshots.

use crate::cluster::Cluster;

#[test]
fn whatever_is_known_only_to_read_runs_on_a_snapshot() {
    let cluster = Cluster::start(3);
    let (mut writer, mut reader) = (cluster.client(0), cluster.client(1));
    let snapshots = || cluster.nodes[1].internal().counters().snapshot_commits;
    let script = "return redis.call('get', KEYS[1])";
    let flagged = format!("#!lua flags=no-writes\n{script}");
    let digest = writer.call(&["SCRIPT", "LOAD", script]);
    writer.call(&["SCRIPT", "LOAD", &flagged]);
    let readers: [&[&[&str]]; 6] = [
        &[&["GET", "berth"]],
        &[&["MGET", "crane", "berth"]],
        &[&["MULTI"], &["EXISTS", "crane"], &["GET", "berth"], &["EXEC"]],
        &[&["EVAL_RO", script, "1", "berth"]],
        &[&["EVALSHA_RO", digest.trim_matches('"'), "1", "berth"]],
        &[&["EVAL", &flagged, "1", "berth"]],
    ];
    for (ship, commands) in readers.iter().enumerate() {
        writer.ask(&format!("SET berth ship{ship}"));
        let before = snapshots();
        let reply = Vec::from_iter(commands.iter().map(|words| reader.call(words))).concat();
        assert!(reply.contains(&format!("ship{ship}")), "{commands:?} gave {reply}");
        assert!(snapshots() > before, "{commands:?} took a turn");
    }
}

/// Each epoch is a sync on every node. The search for expired keys may close a few meanwhile.
#[test]
fn gets_alone_close_no_epoch() {
    let cluster = Cluster::start(5);
    let epochs = || cluster.nodes.iter().map(|node| node.internal().status().log.watermark.0).max().unwrap();
    cluster.client(0).ask("SET berth 1");
    let before = epochs();
    for mut client in (0..5).map(|node| cluster.client(node)) {
        (0..40).for_each(|_| client.converse("GET berth -> \"1\" \n GET missing -> $-1"));
    }
    assert!(epochs() - before < 100, "400 reads took {} epochs", epochs() - before);
}

/// For a missing key it would only find that it has to write a mark, and start again.
#[test]
fn a_watch_takes_no_snapshot() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let outgrown =
        || cluster.nodes[0].internal().counters().rare.get("member: a reader outgrows its snapshot").copied();
    client.ask("SET berth 1");
    let before = outgrown();
    assert_eq!(client.pipeline(&["WATCH missing", "GET missing"]), ["+OK", "$-1"]);
    assert_eq!(outgrown(), before);
}

#[test]
fn a_script_that_only_reads_keeps_to_its_snapshot_though_its_text_is_new() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let outgrown =
        || cluster.nodes[0].internal().counters().rare.get("member: a reader outgrows its snapshot").copied();
    client.ask("SET berth 1");
    let before = outgrown();
    assert_eq!(client.call(&["EVAL_RO", "return redis.call('get', KEYS[1])", "1", "berth"]), "\"1\"");
    assert!(outgrown() == before, "it took a turn");
    let digest = "4e6d8fc8bb01276962cce5371fa795a7763657ae";
    assert_eq!(cluster.client(0).call(&["EVALSHA_RO", digest, "1", "berth"]), "\"1\"");
}

#[test]
fn a_script_may_discover_thousands_of_keys_and_if_it_only_reads_takes_no_turn() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let fill = "for i = 1, 3000 do redis.call('set', 'account:' .. i, 2) end return 1";
    let sum =
        "local sum = 0 for i = 1, 3000 do sum = sum + redis.call('get', 'account:' .. i) end return sum";
    assert_eq!([fill, sum].map(|script| client.call(&["EVAL", script, "0"])), [":1", ":6000"]);
    let counters = || cluster.nodes[0].internal().counters();
    let before = counters().snapshot_commits;
    assert_eq!(client.call(&["EVAL", sum, "0"]), ":6000");
    assert!(counters().snapshot_commits > before);
    assert!(counters().objects_handled < 100 * 3000);
}
