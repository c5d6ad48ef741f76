//! Commands that are refused, or lose, though they should not.

use crate::client::{Client, encode, strings};
use crate::cluster::Cluster;
use crate::nearly_full::{fill, limited};
use harbor::config::{Role, User};
use harbor_known_bugs::expect_failure;
use std::time::Duration;

#[test]
fn a_watch_loop_that_adds_data_to_a_full_cluster_is_soon_told_so() {
    let (cluster, mut client) = limited(2);
    let mut rival = cluster.client(0);
    client.ask("SET berth 100");
    fill(&mut client);
    let is_answered = |round: u32| {
        client.pipeline(&["WATCH berth", "GET berth"]);
        rival.send(&encode(&["SET", "berth", &round.to_string()]));
        // Nothing shows that the rival has queued behind the loop's turn. If it has not, the loop only ends early.
        std::thread::sleep(Duration::from_millis(30));
        let reply = client.exec(&[&format!("SET berth {}", "x".repeat(100))]);
        rival.reply();
        reply != "*-1"
    };
    assert!((101..=109).any(is_answered), "it lost nine times");
}

#[test]
fn a_full_cluster_changes_scores_in_a_large_sorted_set() {
    let (_cluster, mut client) = limited(2);
    let jobs = String::from_iter((0..3000).map(|job| format!(" {job} job:{job}")));
    assert_eq!(client.ask(&format!("ZADD due{jobs}")), ":3000");
    fill(&mut client);
    (0..500).for_each(|job| assert_eq!(client.ask(&format!("ZADD due XX {} job:{job}", 5000 + job)), ":0"));
}

/// 3,600 members, which are more bytes than a transaction may read. Their names and scores rise together.
fn heavy_sorted_set() -> (Cluster, Client) {
    let cluster = Cluster::start(1);
    let (mut client, padding) = (cluster.client(0), "x".repeat(20_000));
    for first in (0..3600).step_by(50) {
        let members = String::from_iter((first..first + 50).map(|at| format!(" {at} {at:04}{padding}")));
        assert_eq!(client.ask(&format!("ZADD charts{members}")), ":50");
    }
    (cluster, client)
}

#[test]
fn a_long_range_is_removed_by_name_though_its_scores_differ() {
    let (_cluster, mut client) = heavy_sorted_set();
    assert_eq!(client.ask("ZREMRANGEBYLEX charts - (3598"), ":3598");
}

#[test]
fn members_are_drawn_from_what_is_left_after_a_long_range_was_removed() {
    let (_cluster, mut client) = heavy_sorted_set();
    let replies = client.pipeline(&["ZREMRANGEBYRANK charts 1 -2", "ZRANDMEMBER charts 100"]);
    assert_eq!(replies[0], ":3598");
    assert_eq!(strings(&replies[1]).len(), 2, "{:.200}", replies[1]);
}

#[test]
fn a_block_of_7_mb_may_have_a_million_small_arguments() {
    let cluster = Cluster::start(1);
    let push = format!("RPUSH boxes{}", " x".repeat(1000));
    let reply = cluster.client(0).exec(&[push.as_str(); 1020]);
    assert!(reply.ends_with(":1020000]"), "{reply}");
}

#[test]
fn a_script_s_garbage_does_not_count_as_its_memory() {
    let cluster = Cluster::start(1);
    let script = "local text = string.rep('x', 8e6) for i = 1, 20 do text = text .. '.' collectgarbage() end return #text";
    let reply = cluster.client(0).call(&["EVAL", script, "0"]);
    assert_eq!(reply, ":8000020");
}

#[test]
fn other_scripts_do_not_lower_the_number_of_arguments_that_a_call_takes() {
    let cluster = Cluster::start(1);
    let mut block = Vec::from_iter((0..55).map(|number| format!("EVAL return({number}) 0")));
    block.push(format!("EVAL return(redis.call('rpush','boxes',unpack(ARGV))) 0{}", " x".repeat(7950)));
    let reply = cluster.client(0).exec(&Vec::from_iter(block.iter().map(String::as_str)));
    assert!(reply.ends_with(":7950]"), "{reply}");
}

#[test]
fn a_call_takes_as_many_arguments_as_in_redis() {
    let cluster = Cluster::start(1);
    let call =
        |count| format!("EVAL return(redis.call('rpush','boxes',unpack(ARGV))) 0{}", " x".repeat(count));
    assert_eq!(cluster.client(0).ask(&call(7997)), ":7997");
    assert!(cluster.client(0).ask(&call(8000)).contains("too many results"));
}

#[test]
fn a_script_that_holds_most_of_its_memory_may_still_make_garbage() {
    let cluster = Cluster::start(1);
    let script = "local text, kept = string.rep('x', 1e6), {} for i = 1, 44 do kept[i] = text .. i end \
                  for i = 1, 60 do text = text .. '.' end return #kept";
    assert_eq!(cluster.client(0).call(&["EVAL", script, "0"]), ":44");
}

/// One member out of order ends a range by name, wherever it lies in its leaf. Bisecting would pass over it.
#[test]
fn a_range_by_name_ends_at_a_member_that_is_out_of_order() {
    let cluster = Cluster::start(1);
    let (mut client, padding) = (cluster.client(0), "x".repeat(200));
    let members = String::from_iter((0..80).map(|at| format!(" {at} {at:02}{padding}")));
    for at in 10..40 {
        assert_eq!(client.ask(&format!("ZADD charts{members}")), ":80");
        assert_eq!(client.ask(&format!("ZLEXCOUNT charts [{at} (75")), format!(":{}", 75 - at));
        assert_eq!(client.ask("ZCARD charts"), ":80");
        client.ask(&format!("ZADD charts {at}.5 stray"));
        assert_eq!(client.ask("ZLEXCOUNT charts - (75"), format!(":{}", at + 1));
        assert_eq!(client.ask("ZREMRANGEBYLEX charts - (75"), format!(":{}", at + 1));
        client.ask("DEL charts");
    }
}

#[test]
fn members_are_drawn_evenly_from_a_large_sorted_set() {
    let cluster = Cluster::start(1);
    let (mut client, padding) = (cluster.client(0), "x".repeat(200));
    client
        .ask(&format!("ZADD charts{}", String::from_iter((0..100).map(|at| format!(" {at} {at}{padding}")))));
    let mut seen = std::collections::BTreeSet::new();
    for _ in 0..100 {
        let reply = client.ask("ZRANDMEMBER charts 30");
        let drawn = std::collections::BTreeSet::from_iter(strings(&reply).iter().map(ToString::to_string));
        assert_eq!(drawn.len(), 30);
        seen.extend(drawn);
    }
    assert_eq!(seen.len(), 100);
}

#[test]
fn bug_3136_a_watch_loop_whose_script_lists_keys_loses_8_times_at_most() {
    let cluster = Cluster::start(1);
    let (mut client, mut rival) = (cluster.client(0), cluster.client(0));
    let wins = |_| {
        client.pipeline(&["WATCH berth", "GET berth"]);
        rival.send(&encode(&["INCR", "berth"]));
        // If the rival has not queued by then, the loop only ends early.
        std::thread::sleep(Duration::from_millis(30));
        let reply = client.exec(&["EVAL return#redis.call('keys','crane*') 0", "INCR berth"]);
        rival.reply();
        reply != "*-1"
    };
    let has_won = (0..9).any(wins);
    expect_failure(3136, "it lost", || assert!(has_won, "it lost nine times"));
}

#[test]
fn bug_3180_a_script_lists_its_keys_however_many_another_database_has() {
    let cluster = Cluster::start(1);
    let (mut client, mut other, padding) = (cluster.client(0), cluster.client(0), "x".repeat(500_000));
    client.ask("MSET berth:1 1 crane:1 1");
    other.ask("SELECT 3");
    (0..140).for_each(|number| assert_eq!(other.call(&["SET", &format!("{number}{padding}"), "1"]), "+OK"));
    let script = "return {redis.call('keys', 'berth:*'), redis.call('keys', 'crane:*')}";
    let reply = client.call(&["EVAL", script, "0"]);
    expect_failure(3180, "too many keys", || assert_eq!(reply, r#"*[*["berth:1"], *["crane:1"]]"#));
}

#[test]
fn bug_4202_a_user_who_may_only_write_cannot_end_a_view() {
    let cluster = Cluster::start_with(1, |config, _| {
        config.users = vec![User::new("clerk", "clerk-secret", Role::ReadWrite)];
    });
    let (mut client, view) = (cluster.client(0), || cluster.nodes[0].internal().view().unwrap().id);
    assert_eq!(client.pipeline(&["AUTH clerk clerk-secret", "SELECT 1", "SET page stale"]), ["+OK"; 3]);
    let before = view();
    assert_eq!(client.ask("FLUSHDB"), "+OK");
    expect_failure(4202, "ended the view", || assert_eq!(view(), before, "it has ended the view"));
}

#[test]
fn bug_4214_a_long_range_is_removed_by_name_though_the_set_was_once_out_of_order() {
    let (_cluster, mut client) = heavy_sorted_set();
    assert_eq!(client.pipeline(&["ZADD charts -1 9999", "ZREM charts 9999"]), [":1", ":1"]);
    let reply = client.ask("ZREMRANGEBYLEX charts - (3598");
    expect_failure(4214, "limit", || assert_eq!(reply, ":3598"));
}
