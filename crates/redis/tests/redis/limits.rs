//! What the published limits allow, and what a full cluster still does.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use harbor_known_bugs::expect_failure;

fn call(client: &mut Client, command: &str, rest: impl IntoIterator<Item = String>) -> String {
    client.call(&Vec::from_iter(command.split(' ').map(String::from).chain(rest)))
}

#[track_caller]
fn assert_is_served(reply: String) {
    assert!(!reply.starts_with('-'), "it is refused: {reply}");
}

#[test]
fn a_full_cluster_refuses_nothing_that_adds_no_data() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.memory_limit_mb = Some(2));
    let mut client = cluster.client(0);
    assert_eq!(call(&mut client, "SADD set", (0..5000).map(|number| number.to_string())), ":5000");
    client.converse("MSET lock 1 old 1 -> +OK");
    let mut ballast = (0..).map(|number| format!("SETRANGE ballast{number} 1000000 x"));
    eventually("it is full", || client.ask(&ballast.next().unwrap()).starts_with("-OOM"));
    (0..100).for_each(|number| assert_is_served(client.ask(&format!("SREM set {}", number * 50))));
    assert_is_served(client.call(&["EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "lock"]));
    assert_is_served(client.call(&["EVAL", "return redis.call('DEL', KEYS[1])", "1", "lock"]));
    assert_is_served(client.ask("EXPIRE old 1000"));
    assert_is_served(client.ask("WATCH missing set"));
    client.converse(
        "UNWATCH -> +OK \n APPEND old x -> -OOM... \n SADD set new -> -OOM... \n SET new 1 -> -OOM...",
    );
    assert!(client.call(&["EVAL", "return redis.call('SET', KEYS[1], 1)", "1", "new"]).starts_with("-OOM"));
}

#[test]
fn the_oldest_part_of_a_large_sorted_set_can_be_trimmed() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // In the order of their entries by name, which loads quickest. Every fifth is old, and has such a leaf to itself.
    let mut names = Vec::from_iter((0..50_000).map(|number| format!("{number:0250}")));
    names.sort_by_cached_key(|name| crc32fast::hash(name.as_bytes()));
    let scores = (0..).map(|place| if place % 5 == 0 { place - 50_000 } else { place });
    let words = Vec::from_iter(scores.zip(names).flat_map(|(score, name)| [score.to_string(), name]));
    for some in words.chunks(200) {
        assert_eq!(call(&mut client, "ZADD window", some.to_vec()), ":100");
    }
    expect_failure(96, "over a size limit", || {
        assert_is_served(client.ask("ZREMRANGEBYSCORE window -inf 0"))
    });
}

#[test]
fn a_script_and_a_token_leave_room_for_ten_thousand_keys() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let keys = || (0..10_000).map(|number| format!("k{number}"));
    assert_is_served(call(&mut client, "ONCE token MSET", keys().flat_map(|key| [key, "1".into()])));
    let script =
        ["ONCE", "again", "EVAL", "for _, key in ipairs(KEYS) do redis.call('INCR', key) end", "10000"];
    assert_is_served(client.call(&Vec::from_iter(script.map(String::from).into_iter().chain(keys()))));
    let more = keys().chain(["more".into()]).flat_map(|key| [key, "1".into()]);
    assert!(call(&mut client, "ONCE third MSET", more).contains("over a size limit"));
}

#[test]
fn the_largest_item_fits_in_every_kind_of_collection() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let item = || "x".repeat((1 << 20) - 320 - 1);
    assert_is_served(call(&mut client, "RPUSH l", [item()]));
    assert_is_served(call(&mut client, "SADD s", [item()]));
    assert_is_served(call(&mut client, "ZADD z 1", [item()]));
}

#[test]
fn one_command_reads_twelve_megabytes_of_small_members() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // In the order in which they are stored, which loads quickest.
    let mut members = Vec::from_iter((0..600_000).map(|number| format!("{number:020}")));
    members.sort_by_cached_key(|member| crc32fast::hash(member.as_bytes()));
    for some in members.chunks(2000) {
        assert_eq!(call(&mut client, "SADD set", some.to_vec()), ":2000");
    }
    expect_failure(97, "over a size limit", || assert_is_served(client.ask("SMEMBERS set")));
}
