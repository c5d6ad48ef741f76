//! Pipelines, tokens, expiry and scans, across the nodes of a cluster.

use crate::client::{Client, encode, number, strings};
use crate::cluster::{Cluster, eventually};
use std::collections::BTreeSet;

#[test]
fn what_harbor_lacks_is_refused_with_the_reason() {
    let cluster = Cluster::start(1);
    cluster.client(0).converse(
        "PFADD log a -> -ERR unknown command 'pfadd': this is Harbor, which does not have...
         FUNCTION LOAD x -> -ERR unknown command 'function': functions are not transactional memory...
         EVAL redis.call('pfcount',1) 0 -> -ERR unknown command 'pfcount': this is Harbor...
         CONFIG SET appendonly no -> -ERR CONFIG SET cannot change 'appendonly'...
         CONFIG RESETSTAT -> +OK
         INFO stats -> \"# Stats\\r\\ntotal_connections_received:0...",
    );
}

#[test]
fn a_pipeline_keeps_its_order_without_a_commit_between_commands() {
    let cluster = Cluster::start(3);
    let commits = || cluster.nodes[0].internal().counters().committed;
    let before = commits();
    let replies = cluster.client(0).pipeline(&["INCR moves"; 2000]);
    assert!(replies.iter().map(|reply| number(reply)).eq(1..=2000));
    assert!(commits() - before < 500, "{} commits", commits() - before);
    assert_eq!(cluster.client(1).ask("GET moves"), "\"2000\"");
}

#[test]
fn a_command_over_a_limit_fails_alone_and_changes_nothing() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let too_large = format!("MSET b 1 c {}", "x".repeat(1 << 20));
    let too_many = (0..10_001).fold(String::from("MSET"), |line, key| line + &format!(" k{key} 1"));
    let too_much =
        (0..20).fold(String::from("MULTI"), |lines, key| lines + &format!("\nSETRANGE big{key} 1000000 x"));
    let lines = format!("SET a 1\n{too_large}\nINCR a\n{too_many}\nINCR a\n{too_much}\nEXEC\nINCR a\nDBSIZE");
    let replies = client.pipeline(&lines.lines().collect::<Vec<_>>());
    let replies =
        replies.iter().filter(|reply| *reply != "+QUEUED").map(|reply| &reply[..reply.len().min(4)]);
    assert_eq!(replies.collect::<Vec<_>>(), ["+OK", "-ERR", ":2", "-ERR", ":3", "+OK", "-ERR", ":4", ":1"]);
}

#[test]
fn a_client_may_write_a_long_pipeline_before_it_reads_anything() {
    let cluster = Cluster::start(1);
    let (mut client, message) = (cluster.client(0), "x".repeat(10_000));
    client.send(&encode(&["ECHO", &message]).repeat(3000));
    assert!((0..3000).all(|_| client.reply().len() == message.len() + 2));
}

#[test]
fn transfers_from_all_nodes_keep_the_total() {
    const TRANSFER: &str = "redis.call('decr', KEYS[1]) redis.call('incr', ARGV[1])";
    let cluster = Cluster::start(5);
    cluster.client(0).ask("MSET 0 100 1 100 2 100 3 100");
    std::thread::scope(|scope| {
        for mut client in (0..10).map(|node| cluster.client(node)) {
            scope.spawn(move || {
                for _ in 0..30 {
                    let [from, to] = [(); 2].map(|()| fastrand::u8(..4).to_string());
                    assert!(
                        client
                            .exec(&[&format!("DECRBY {from} 3"), &format!("INCRBY {to} 3")])
                            .starts_with("*[:")
                    );
                    assert_eq!(client.call(&["EVAL", TRANSFER, "1", &from, &to]), "$-1");
                    assert_eq!(
                        strings(&client.ask("MGET 0 1 2 3")).iter().map(|n| number(n)).sum::<i64>(),
                        400
                    );
                }
            });
        }
    });
}

#[test]
fn a_token_applies_once_and_any_node_repeats_the_first_reply() {
    let cluster = Cluster::start(3);
    let (mut first, mut second) = (cluster.client(0), cluster.client(1));
    first.converse(
        "ONCE t1 RPUSH queue a  -> :1
         ONCE t2 INCR queue     -> -WRONGTYPE...
         ONCE t2 INCR moves     -> :1
         ONCE t3 FLUSHALL       -> -ERR ONCE takes...",
    );
    second.converse(
        "ONCE t1 RPUSH queue a  -> :1
         ONCE t2 INCR moves     -> :1
         LLEN queue             -> :1
         DBSIZE                 -> :2",
    );
    // The repeat's `EXEC` would fail if the receipt did not come first.
    assert_eq!([first.ask("WATCH moves"), second.ask("WATCH moves")], ["+OK", "+OK"]);
    assert_eq!(first.exec(&["ONCE t4", "INCR moves"]), "*[+OK, :2]");
    assert_eq!(second.exec(&["ONCE t4", "INCR moves"]), "*[+OK, :2]");
    assert_eq!(second.ask("GET moves"), "\"2\"");
}

#[test]
fn a_used_token_gets_its_first_reply_after_a_watch_of_a_reserved_key() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    assert_eq!(client.exec(&["ONCE used", "INCR moves"]), "*[+OK, :1]");
    for (token, reply) in [("ONCE used", "*[+OK, :1]"), ("ONCE new", "-EXECABORT ")] {
        client.call(&[&b"WATCH"[..], b"\xffharbor:x"]);
        assert!(client.exec(&[token, "INCR moves"]).starts_with(reply), "after {token}");
    }
}

#[test]
fn a_used_token_gets_its_first_reply_after_a_watch_that_was_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let (used, new) = (["ONCE used", "INCR moves"], ["ONCE new", "INCR moves"]);
    let refuse_watch = |client: &mut Client| assert!(client.ask("ONCE token WATCH moves").starts_with('-'));
    assert_eq!(client.exec(&used), "*[+OK, :1]");
    for refusals in 0..2 {
        refuse_watch(&mut client);
        for _ in 0..refusals {
            assert!(client.exec(&new).starts_with("-TRYAGAIN"));
            client = cluster.client(0);
        }
        assert_eq!(client.exec(&used), "*[+OK, :1]");
        assert_eq!(client.exec(&["PING"]), "*[+PONG]", "that ends the attempt");
    }
    // A new token runs no more than a block with none does, and is not used up.
    refuse_watch(&mut client);
    let block = ["MULTI", new[0], new[1], "EXEC"].map(String::from);
    let replies = client.pipeline(&[block.clone(), block].concat());
    assert!(replies[3].starts_with("-TRYAGAIN") && replies[7].starts_with("-TRYAGAIN"), "{replies:?}");
    client = cluster.client(0);
    assert_eq!(client.exec(&new), "*[+OK, :2]");
}

#[test]
fn a_used_token_gets_its_first_reply_with_a_command_that_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.converse(
        "ONCE used INCR moves -> :1
         ONCE used INCR       -> :1
         ONCE used FLUSHALL   -> :1
         ONCE new INCR        -> -ERR wrong number...",
    );
    for (token, reply) in [("used", ":1"), ("new", "-EXECABORT...")] {
        client.converse(&format!("MULTI -> +OK\nINCR -> -ERR...\nONCE {token} -> +QUEUED\nEXEC -> {reply}"));
    }
    client.converse("ONCE new INCR moves -> :2\nONCE used WATCH moves -> :1");
    assert!(client.exec(&["INCR moves"]).starts_with("-TRYAGAIN"));
}

#[test]
fn a_used_token_gets_its_first_reply_though_its_keys_have_grown_too_large_to_fetch() {
    let cluster = Cluster::start(1);
    let (mut client, keys) = (cluster.client(0), Vec::from_iter((0..70).map(|key| key.to_string())));
    let delete = |token: &str| format!("ONCE {token} DEL {}", keys.join(" "));
    client.ask("SET 0 small");
    assert_eq!(client.ask(&delete("used")), ":1");
    keys.iter().for_each(|key| assert_eq!(client.call(&["SET", key, &"x".repeat(1_000_000)]), "+OK"));
    let replies = client.pipeline(&[delete("used"), delete("new"), "ONCE new DEL 0 1".into()]);
    assert!(
        replies[0] == ":1" && replies[1].contains("over a size limit") && replies[2] == ":2",
        "{replies:?}"
    );
}

#[test]
fn expired_keys_and_receipts_go_though_nobody_looks() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.token_retention_s = Some(0.1));
    let mut client = cluster.client(2);
    client.pipeline(&(0..2000).map(|key| format!("ONCE {key} SET {key} x PX 100")).collect::<Vec<_>>());
    client.ask("SET stays x EX 1000");
    eventually("only one object is left", || cluster.objects() == 1);
    assert_eq!(client.ask("KEYS *"), "*[\"stays\"]");
}

#[test]
fn the_read_that_finds_a_key_expired_deletes_it() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.ask("SET berth taken PX 50");
    // A failing script must not take the deletion back with its own writes.
    let look = ["EVAL", "error(tostring(redis.call('get', 'berth')), 0)", "0"];
    eventually("it expires", || client.call(&look).starts_with("-ERR false"));
    assert!(cluster.nodes[0].atomically(|tx| tx.get_stored("berth")).unwrap().is_none());
}

#[test]
fn a_scan_may_go_on_at_any_node_and_finds_each_key_once() {
    let cluster = Cluster::start(5);
    let mut clients: Vec<_> = (0..5).map(|node| cluster.client(node)).collect();
    clients[0].pipeline(&(0..500).map(|key| format!("SET s{key} x")).collect::<Vec<_>>());
    clients[0].pipeline(&["RPUSH s x", "SET other x", "WATCH s-missing", "SCRIPT LOAD return"]);
    let (mut found, mut cursor) = (Vec::new(), "0".to_owned());
    for node in (0..5).cycle() {
        found.extend(
            strings(&clients[node].ask(&format!("SCAN {cursor} MATCH s* TYPE string COUNT 40")))
                .into_iter()
                .rev(),
        );
        cursor = found.pop().unwrap();
        if cursor == "0" {
            break;
        }
    }
    assert_eq!((found.len(), found.iter().collect::<BTreeSet<_>>().len()), (500, 500));
    assert_eq!(clients[3].ask("DBSIZE"), ":502");
}

#[test]
fn what_the_library_wrote_reads_as_a_string() {
    let cluster = Cluster::start(1);
    let set = |value| cluster.nodes[0].atomically(move |tx| tx.set_raw("ship", value)).unwrap();
    let mut client = cluster.client(0);
    set("Aurora");
    client.converse("WATCH ship -> +OK\nGET ship -> \"Aurora\"");
    set("Borealis");
    assert_eq!(client.exec(&["DEL ship"]), "*-1");
}
