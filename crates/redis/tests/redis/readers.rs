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

/// It would only find that it has to write a mark, and start again.
#[test]
fn a_watch_takes_no_snapshot() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let outgrown =
        || cluster.nodes[0].internal().counters().rare.get("member: a reader outgrows its snapshot").copied();
    client.ask("SET berth 1");
    let before = outgrown();
    assert_eq!(client.pipeline(&["WATCH berth", "GET berth"]), ["+OK", "\"1\""]);
    assert_eq!(outgrown(), before);
}
