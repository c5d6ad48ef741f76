//! Publish/subscribe, across the nodes of a cluster.

use crate::client::{Client, encode, strings};
use crate::cluster::{Cluster, eventually};
use crate::tools::RealRedis;
use std::time::Duration;

fn subscriber(cluster: &Cluster, node: usize, line: &str) -> Client {
    let mut client = cluster.client(node);
    assert!(client.ask(line).ends_with(":1]"));
    client
}

fn payload(client: &mut Client) -> String {
    let reply = client.reply();
    strings(&reply).pop().unwrap_or(reply)
}

#[test]
fn subscribers_get_just_what_redis_gives_in_both_protocols() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    // Who sends it, and how many replies the subscriber then gets.
    let steps = [
        (true, "UNSUBSCRIBE", 1),
        (true, "PUNSUBSCRIBE a", 1),
        (true, "SUBSCRIBE", 1),
        (true, "SUBSCRIBE news tide news", 3),
        (true, "PSUBSCRIBE n[a-f]*", 1),
        (true, "SSUBSCRIBE news", 1),
        (false, "PUBLISH news one", 2),
        (false, "SPUBLISH news two", 1),
        (false, "PUBLISH nothing three", 0),
        (false, "EVAL return(redis.call('publish','tide',4)) 0", 1),
        (false, "PUBSUB NUMSUB news nobody", 0),
        (false, "PUBSUB CHANNELS t*", 0),
        (false, "PUBSUB NUMPAT", 0),
        (false, "PUBSUB SHARDCHANNELS", 0),
        (false, "PUBSUB SHARDNUMSUB news tide", 0),
        (true, "PING", 1),
        (true, "PING hello", 1),
        (true, "GET key", 1),
        (true, "NONSENSE", 1),
        (true, "UNSUBSCRIBE tide other", 2),
        (false, "PUBLISH tide five", 0),
        (true, "UNSUBSCRIBE", 1),
        (true, "SUNSUBSCRIBE", 1),
        (false, "PUBLISH news six", 1),
        (true, "RESET", 1),
        (false, "PUBLISH news seven", 0),
        (true, "GET key", 1),
    ];
    for protocol in ["HELLO 2", "HELLO 3"] {
        let [theirs, ours] = [redis.address, cluster.address(0)].map(|address| {
            let [mut listener, mut other] = [address; 2].map(Client::connect);
            listener.ask(protocol);
            steps.map(|(is_listener, line, replies)| {
                let words = Vec::from_iter(line.split(' '));
                let own = if is_listener {
                    (listener.send(&encode(&words)), None).1
                } else {
                    Some(other.call(&words))
                };
                (line, own, Vec::from_iter((0..replies).map(|_| listener.reply())))
            })
        });
        std::iter::zip(ours, theirs).for_each(|(ours, theirs)| assert_eq!(ours, theirs, "{protocol}"));
    }
}

#[test]
fn a_message_is_sent_to_all_nodes_if_and_only_if_its_transaction_commits() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.cell_size = Some(1));
    let (mut client, mut rival) = (cluster.client(0), cluster.client(1));
    client.ask("PUBLISH news early");
    let mut listeners = [subscriber(&cluster, 1, "SUBSCRIBE news"), subscriber(&cluster, 2, "PSUBSCRIBE n*")];
    let mut library = cluster.nodes[0].subscribe(["news"]).unwrap();
    client.exec(&["SET berth 1", "PUBLISH news block", "PUBLISH news again"]);
    client.pipeline(&["MULTI", "PUBLISH news discarded", "DISCARD", "WATCH berth"]);
    rival.ask("SET berth 2");
    assert_eq!(client.exec(&["PUBLISH news outrun"]), "*-1");
    client.converse(
        "EVAL redis.call('publish','news','failed');error('no') 0 -> -ERR...
         EVAL redis.call('publish','news','script');return(redis.call('get','undeclared')) 0 -> $-1
         EVAL_RO redis.call('publish','news','readonly') 0 -> -ERR...
         ONCE token PUBLISH news once -> :0
         ONCE token PUBLISH news once -> :0
         EVAL redis.call('subscribe','news') 0 -> -ERR...",
    );
    assert!(client.call(&["PUBLISH", "news", &"x".repeat(1 << 20)]).contains("size limit of 1 MiB"));
    let numbers = Vec::from_iter((0..3000).map(|number| number.to_string()));
    client.pipeline(&Vec::from_iter(numbers.iter().map(|number| format!("PUBLISH news {number}"))));
    cluster.nodes[2].atomically(|tx| tx.publish("news", &(7, true))).unwrap();

    let expected = ["block", "again", "script", "once"].into_iter().chain(numbers.iter().map(String::as_str));
    for text in expected {
        assert_eq!(listeners.each_mut().map(payload), [text; 2]);
        assert_eq!(
            library.next_within(Duration::from_secs(60)).unwrap().unwrap().value.bytes,
            text.as_bytes()
        );
    }
    assert_eq!(listeners.each_mut().map(payload), ["[7,true]"; 2]);
}

#[test]
fn the_subscribers_of_all_nodes_are_counted_and_hear_on_when_another_node_dies() {
    let cluster = Cluster::start(3);
    let mut listeners = [0, 1, 1, 2].map(|node| subscriber(&cluster, node, "SUBSCRIBE news"));
    let _others = [subscriber(&cluster, 2, "PSUBSCRIBE n*"), subscriber(&cluster, 1, "SUBSCRIBE tide")];
    cluster.client(0).converse(
        "PUBSUB NUMSUB news tide none -> *[\"news\", :4, \"tide\", :1, \"none\", :0]
         PUBSUB CHANNELS -> *[\"news\", \"tide\"]
         PUBSUB NUMPAT -> :1",
    );
    cluster.nodes[2].halt();
    assert_eq!(listeners[3].reply(), "closed");
    eventually("it is published", || cluster.client(0).ask("ONCE token PUBLISH news after") == ":1");
    listeners[..3].iter_mut().for_each(|listener| assert_eq!(payload(listener), "after"));
    cluster.client(1).converse("PUBSUB NUMSUB news -> *[\"news\", :3]");
}

#[test]
fn a_client_list_has_all_of_its_own_node_and_the_named_ones_of_others() {
    let cluster = Cluster::start(3);
    let [mut asker, mut crane, _unnamed, mut tug] = [0, 1, 1, 2].map(|node| cluster.client(node));
    crane.converse("CLIENT SETNAME crane -> +OK \n SELECT 3 -> +OK");
    tug.ask("HELLO 2 SETNAME tug");
    let mut await_list = |wanted: &[&str]| {
        eventually("the list is so", || {
            let list = asker.ask("CLIENT LIST").replace("\\n", " ");
            let is_kept = |word: &&str| ["name=", "db=", "node="].iter().any(|field| word.starts_with(field));
            let words = Vec::from_iter(list.split_whitespace().filter(is_kept));
            let mut lines = Vec::from_iter(words.chunks(3).map(|line| line.join(" ")));
            lines.sort();
            lines == wanted
        })
    };
    let lines = ["name= db=0 node=0", "name=crane db=3 node=1", "name=tug db=0 node=2"];
    await_list(&lines);
    cluster.nodes[2].halt();
    await_list(&lines[..2]);
    drop(crane);
    await_list(&lines[..1]);
}

#[test]
fn a_subscriber_that_does_not_read_is_closed_with_no_hole_and_holds_nobody_up() {
    let cluster = Cluster::start(1);
    let [mut idle, mut keen] = [0, 0].map(|node| subscriber(&cluster, node, "SUBSCRIBE news"));
    let (mut client, text) =
        (cluster.client(0), |number: usize| format!("{number:03}{}", "x".repeat(1_000_000)));
    for number in 0..130 {
        client.call(&["PUBLISH", "news", &text(number)]);
        assert!(payload(&mut keen) == text(number));
    }
    eventually("it is closed", || client.ask("PUBSUB NUMSUB news").ends_with(":1]"));
    let mut got = Vec::new();
    _ = std::io::Read::read_to_end(&mut idle.0, &mut got);
    let frame = |number| encode(&["message", "news", &text(number)]);
    assert!(Vec::from_iter((0..130).map(frame)).concat().starts_with(&got));
}

#[test]
fn a_message_between_watch_and_exec_is_sent_once_and_at_once_even_in_a_turn() {
    let cluster = Cluster::start(1);
    let (mut listener, mut client, mut rival) =
        (subscriber(&cluster, 0, "SUBSCRIBE news"), cluster.client(0), cluster.client(0));
    // After a few failures the loop has its key to itself, and the rival waits.
    for attempt in 0..8 {
        client.ask("WATCH berth");
        rival.send(&encode(&["INCR", "berth"]));
        assert_eq!(client.ask(&format!("PUBLISH news {attempt}")), ":1");
        assert_eq!(payload(&mut listener), attempt.to_string());
        if client.exec(&["INCR berth", "PUBLISH news done"]) != "*-1" {
            assert_eq!(payload(&mut listener), "done");
        }
        rival.reply();
    }
}

#[test]
fn bug_3017_what_was_acknowledged_comes_before_the_confirmation_of_any_leaving() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.cell_size = Some(1));
    let ways = [
        ("SUBSCRIBE", "PUBLISH", "UNSUBSCRIBE"),
        ("PSUBSCRIBE", "PUBLISH", "PUNSUBSCRIBE"),
        ("SSUBSCRIBE", "SPUBLISH", "SUNSUBSCRIBE"),
        ("SUBSCRIBE", "PUBLISH", "RESET"),
        ("SUBSCRIBE", "PUBLISH", "QUIT"),
    ];
    let mut publishers = [0, 1, 2].map(|node| cluster.client(node));
    for (round, (join, publish, leave)) in ways.into_iter().cycle().take(300).enumerate() {
        let mut listener = subscriber(&cluster, round, &format!("{join} news"));
        publishers[round % 3].ask(&format!("{publish} news {round}"));
        listener.send(&encode(&[leave]));
        assert_eq!(payload(&mut listener), round.to_string(), "{leave}");
        assert!(!listener.reply().contains("message"));
    }
}

#[test]
fn leaving_a_quiet_channel_does_not_wait_for_the_hubs_round() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(4_000_000.0));
    (0..6).for_each(|node| {
        assert!(subscriber(&cluster, node, "SUBSCRIBE news").ask("UNSUBSCRIBE").ends_with(":0]"))
    });
}

#[test]
fn bug_3161_a_subscription_that_a_fault_prevents_is_closed_with_no_error() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(2000.0));
    let mut client = cluster.client(0);
    cluster.nodes[1..].iter().for_each(harbor::Harbor::halt);
    assert_eq!(client.ask("SUBSCRIBE news"), "closed");
}

#[test]
fn bug_3163_a_connection_whose_patterns_are_slow_falls_behind_alone() {
    let cluster = Cluster::start(2);
    let (mut quiet, mut client) = (subscriber(&cluster, 0, "SUBSCRIBE orders"), cluster.client(1));
    let [mut by_prefix, _slow] = ["tenant-", "*tenant-"].map(|start| {
        let mut listener = cluster.client(0);
        listener.pipeline(&Vec::from_iter((0..10_000).map(|number| format!("PSUBSCRIBE {start}{number}:*"))));
        listener
    });
    let burst = vec![format!("PUBLISH tenant-gone:{} {}", "a".repeat(200), "x".repeat(1000)); 1000];
    (0..60).for_each(|_| _ = client.pipeline(&burst));
    client.pipeline(&["PUBLISH orders stop", "PUBLISH tenant-7:orders stop"]);
    assert_eq!([payload(&mut quiet), payload(&mut by_prefix)], ["stop"; 2]);
}

#[test]
fn bug_3164_a_subscriber_hears_while_it_waits_in_a_pop() {
    let cluster = Cluster::start(1);
    let (mut listener, mut client) = (cluster.client(0), cluster.client(0));
    listener.pipeline(&["HELLO 3", "SUBSCRIBE news", "PSUBSCRIBE n*"]);
    listener.send(&encode(&["BLPOP", "jobs", "0"]));
    eventually("it waits", || client.ask("INFO clients").contains("blocked_clients:1"));
    client.converse("PUBLISH news ahoy -> :2");
    assert_eq!([payload(&mut listener), payload(&mut listener)], ["ahoy"; 2]);
    client.ask("RPUSH jobs Aurora");
    assert_eq!(payload(&mut listener), "Aurora");
}

#[test]
fn bug_3165_a_short_pattern_counts_for_little() {
    let cluster = Cluster::start(1);
    let lines = Vec::from_iter((0..60_000).map(|number| format!("PSUBSCRIBE socket.io#/{number:035}#*")));
    assert!(cluster.client(0).pipeline(&lines).last().unwrap().ends_with(":60000]"));
}
