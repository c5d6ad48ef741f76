//! `WATCH` means what it does in Redis, and its loops end.

use crate::client::{Client, number};
use crate::cluster::{Cluster, eventually};
use crate::security::users;
use futures_lite::future::block_on;
use harbor::{NodeId, internal::Fault};
use harbor_redis::{Service, Session, host::Output};
use std::io::{self, Write};

/// The most `EXEC`s that fail in one loop, as `docs/redis.md` publishes it.
pub const BOUND: usize = harbor::MAX_RETRIES as usize;

#[test]
fn any_write_fails_the_exec_even_one_that_is_undone() {
    let cluster = Cluster::start(3);
    let mut rival = cluster.client(1);
    let cases: [(&str, &[&str], bool); 9] = [
        ("SET K a", &["SET K b", "SET K a"], true),
        ("SET K a", &["SET K a"], true),
        ("SET K a", &["DEL K", "SET K a"], true),
        ("SET K a", &["EXPIRE K 1000"], true),
        ("DEL K", &["SET K a", "DEL K"], true),
        ("DEL K", &["SET K a", "DEL K", "WATCH K", "UNWATCH"], true),
        ("SET K a", &["FLUSHALL"], true),
        ("DEL K", &["WATCH K", "DEL K", "FLUSHALL", "UNWATCH"], false),
        ("SET K a", &["GET K", "SETNX K b", "LPUSH K b", "PERSIST K"], false),
    ];
    for (case, (before, meanwhile, fails)) in cases.into_iter().enumerate() {
        let own_key = |line: &str| line.replace(" K", &format!(" key{case}"));
        let mut watcher = cluster.client(0);
        watcher.pipeline(&[own_key(before), own_key("WATCH K")]);
        meanwhile.iter().for_each(|line| drop(rival.ask(&own_key(line))));
        assert_eq!(
            watcher.exec(&["PING"]),
            if fails { "*-1" } else { "*[+PONG]" },
            "{before}, then {meanwhile:?}"
        );
    }
}

#[test]
fn a_key_that_expires_fails_the_exec() {
    let cluster = Cluster::start(1);
    let mut watcher = cluster.client(0);
    // In one pipeline they could be two transactions, so the key's life must be long enough for both.
    eventually("the key is watched while it lives", || {
        watcher.ask("UNWATCH");
        let began = std::time::Instant::now();
        watcher.pipeline(&["SET lease x PX 1500", "WATCH lease"]);
        began.elapsed().as_millis() < 1499
    });
    std::thread::sleep(std::time::Duration::from_millis(1600));
    assert_eq!(watcher.exec(&["PING"]), "*-1");
}

/// Returns the most failed `EXEC`s of any loop. `attempt` is given the counter's value, and makes the block.
fn contend(attempt: fn(&mut Client, i64) -> String) -> usize {
    let (cluster, clients, loops) = (Cluster::start(5), 15, 8);
    cluster.client(0).ask("SET counter 0");
    let worst = std::thread::scope(|scope| {
        let threads = (0..clients).map(|node| cluster.client(node)).map(|mut client| {
            let mut fails = move || {
                assert_eq!(client.ask("WATCH counter"), "+OK");
                let seen = number(&client.ask("GET counter"));
                attempt(&mut client, seen) == "*-1"
            };
            scope.spawn(move || (0..loops).map(|_| (0..).take_while(|_| fails()).count()).max().unwrap())
        });
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).max().unwrap()
    });
    assert_eq!(number(&cluster.client(1).ask("GET counter")), (clients * loops) as i64);
    println!("at most {worst} failures in a loop");
    assert!(worst > 0, "nobody contended");
    worst
}

#[test]
fn a_loop_ends_within_the_bound() {
    assert!(contend(|client, seen| client.exec(&[&format!("SET counter {}", seen + 1)])) <= BOUND);
}

#[test]
fn a_loop_that_writes_a_new_key_each_time_ends_within_the_bound() {
    let worst = contend(|client, seen| {
        client.exec(&[&format!("SET counter {}", seen + 1), &format!("SET order:{seen} x")])
    });
    assert!(worst <= BOUND, "{worst}");
}

#[test]
fn a_loop_that_reads_and_writes_other_keys_before_its_multi_ends_within_the_bound() {
    let worst = contend(|client, seen| {
        client.ask(&format!("MGET counter order:{seen}"));
        client.ask("INCR attempts");
        let reply = client.exec(&[&format!("SET counter {}", seen + 1)]);
        client.ask("UNWATCH");
        reply
    });
    assert!(worst <= BOUND, "{worst}");
}

#[test]
fn a_loop_that_retries_on_another_connection_ends_within_the_bound() {
    let worst = contend(|client, seen| {
        let reply = client.exec(&[&format!("SET counter {}", seen + 1)]);
        *client = Client::connect(client.0.get_ref().peer_addr().unwrap());
        reply
    });
    assert!(worst <= BOUND, "{worst}");
}

#[test]
fn a_watch_shares_its_commit_with_the_reads_that_come_with_it() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.ask("MSET berth 1 crane 2");
    let before = cluster.nodes[0].internal().counters().committed;
    for _ in 0..100 {
        let replies = client.pipeline(&["WATCH berth crane", "GET berth", "GET crane", "UNWATCH"]);
        assert_eq!(replies, ["+OK", "\"1\"", "\"2\"", "+OK"]);
    }
    let commits = cluster.nodes[0].internal().counters().committed - before;
    assert!((100..150).contains(&commits), "{commits}");
}

#[test]
fn a_whole_attempt_may_come_in_one_pipeline() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    for (meanwhile, outcome) in [("GET berth", "*[+PONG]"), ("SET berth 1", "*-1")] {
        let replies = client.pipeline(&["WATCH berth", "GET berth", meanwhile, "MULTI", "PING", "EXEC"]);
        assert_eq!(replies[5], outcome);
    }
}

/// Each loop watches the hot key and one of its own, and writes both, so no two have the same keys.
#[test]
fn loops_that_share_one_key_of_several_do_not_fail_in_their_turns() {
    let (cluster, clients, loops) = (Cluster::start(3), 6, 40);
    cluster.client(0).ask("SET counter 0");
    let failures: usize = std::thread::scope(|scope| {
        let threads =
            (0..clients).map(|number| (number, cluster.client(number))).map(|(number, mut client)| {
                let mut fails = move |step| {
                    let own = format!("own:{number}:{step}");
                    let seen = client.pipeline(&[format!("WATCH counter {own}"), "GET counter".into()]);
                    client.exec(&[&format!("MSET counter {} {own} x", self::number(&seen[1]) + 1)]) == "*-1"
                };
                scope.spawn(move || {
                    (0..loops).map(|step| (0..).take_while(|_| fails(step)).count()).sum::<usize>()
                })
            });
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert_eq!(number(&cluster.client(1).ask("GET counter")), (clients * loops) as i64);
    assert!(failures < clients * loops / 2, "{failures}");
}

#[test]
fn a_client_that_falls_asleep_in_its_turn_loses_it() {
    let cluster = Cluster::start(3);
    let (mut sleeper, mut rival) = (cluster.client(0), cluster.client(1));
    for expected in [":1", ":2", ":3"] {
        sleeper.pipeline(&["WATCH berth", "GET berth"]);
        assert_eq!(rival.ask("INCR berth"), expected);
        assert_eq!(sleeper.exec(&["SET berth 0"]), "*-1");
    }
    drop(sleeper);
    assert_eq!(rival.ask("INCR berth"), ":4");
}

#[test]
fn a_write_inside_a_turn_is_committed_before_its_reply() {
    let cluster = Cluster::start(3);
    let (mut watcher, mut other) = (cluster.client(0), cluster.client(1));
    for value in ["\"1\"", "\"2\"", "\"3\""] {
        watcher.pipeline(&["WATCH berth", "INCR berth"]);
        assert_eq!(other.ask("GET berth"), value);
        assert_eq!(watcher.exec(&["SET berth 0"]), "*-1");
    }
}

/// Fails one attempt on `key`, so that the next has a turn.
fn earn_a_turn(watcher: &mut Client, rival: &mut Client, key: &str) {
    watcher.ask(&format!("WATCH {key}"));
    rival.pipeline(&[format!("SET {key} 1"), format!("DEL {key}")]);
    assert_eq!(watcher.exec(&["PING"]), "*-1");
}

#[test]
fn a_key_that_comes_and_goes_during_a_turn_fails_the_exec() {
    let cluster = Cluster::start(1);
    let (mut seller, mut rival) = (cluster.client(0), cluster.client(0));
    rival.ask("SET stock 10");
    earn_a_turn(&mut seller, &mut rival, "lock");
    seller.converse("WATCH lock -> +OK \n GET lock -> $-1 \n GET stock -> \"10\"");
    rival.converse("SET lock 1 NX -> +OK \n DECR stock -> :9 \n DEL lock -> :1");
    assert_eq!(seller.exec(&["SET stock 9"]), "*-1");
}

#[test]
fn a_key_that_the_library_changes_and_changes_back_during_a_turn_fails_the_exec() {
    let cluster = Cluster::start(1);
    let (mut watcher, mut rival) = (cluster.client(0), cluster.client(0));
    let set = |value| cluster.nodes[0].atomically(move |tx| tx.set_raw("tide", value)).unwrap();
    earn_a_turn(&mut watcher, &mut rival, "tide");
    set("low");
    assert_eq!(watcher.ask("WATCH tide"), "+OK");
    set("high");
    set("low");
    assert_eq!(watcher.exec(&["PING"]), "*-1");
}

#[test]
fn a_client_that_keeps_timing_out_keeps_one_place_in_line() {
    struct Closed;
    impl Write for Closed {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    impl Output for Closed {
        async fn has_hung_up(&mut self) {}
    }
    let cluster = Cluster::start(3);
    let (service, mut rival) = (Service::new(&cluster.nodes[0]), cluster.client(0));
    let say = |session: &mut Session, lines: &str| {
        let mut replies = Vec::new();
        _ = block_on(session.receive(lines.as_bytes(), &mut replies)).unwrap();
        String::from_utf8(replies).unwrap()
    };
    let mut gone = Session::new(&service);
    assert!(
        say(&mut gone, "WATCH berth\r\nSET berth 1\r\nMULTI\r\nSET berth 2\r\nEXEC\r\n").ends_with("*-1\r\n")
    );
    let open = || cluster.nodes[0].internal().status().open_txns;
    // No line moves while the node is cut off.
    cluster.nodes[0].internal().inject(Fault::Isolate { nodes: vec![NodeId(0)] }).unwrap();
    for _ in 0..20 {
        _ = block_on(gone.receive(b"WATCH berth\r\n", &mut Closed)).unwrap();
        gone = Session::new(&service);
    }
    eventually("the turn is queued", || open() > 0);
    assert!(open() <= 2, "{} turns are queued for one client", open());
    cluster.nodes[0].internal().inject(Fault::Heal).unwrap();
    eventually("the turn that nobody wants has ended", || open() == 0);
    assert_eq!(rival.ask("INCR berth"), ":2");
}

#[test]
fn no_block_runs_after_a_watch_that_was_refused_for_any_reason() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    let (long, login) = (vec![b'k'; 1 << 20], "AUTH default-secret");
    let cases: [(&str, &[&[u8]], &str); 4] = [
        (login, &[b"WATCH", b"balance", b"\xffharbor:x"], "-EXECABORT"),
        (login, &[b"WATCH", b"balance", &long], "-EXECABORT"),
        (login, &[b"ONCE", b"token", b"WATCH", b"balance"], "-TRYAGAIN"),
        ("RESET", &[b"WATCH", b"balance"], "-TRYAGAIN"),
    ];
    for (before, watch, error) in cases {
        let mut client = cluster.client(0);
        client.ask(before);
        let reply = client.call(watch);
        client.ask(login);
        assert!(client.exec(&["SET balance 0"]).starts_with(error), "after {reply}");
        let mut client = cluster.client(0);
        client.ask(login);
        client.converse("EXISTS balance -> :0\nWATCH balance -> +OK");
        assert_eq!(client.exec(&["PING"]), "*[+PONG]");
    }
}

fn viewer_and_writer(cluster: &Cluster) -> [Client; 2] {
    ["AUTH viewer viewer-secret", "AUTH default-secret"].map(|login| {
        let mut client = cluster.client(0);
        assert_eq!(client.ask(login), "+OK");
        client
    })
}

#[test]
fn a_read_only_user_s_watch_of_a_missing_key_is_like_any_other() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    let [mut viewer, mut writer] = viewer_and_writer(&cluster);
    viewer.ask("WATCH idle");
    writer.pipeline(&["WATCH idle", "UNWATCH"]);
    let left_alone = viewer.exec(&["PING"]);
    viewer.ask("WATCH lock");
    writer.converse("SET lock 1 -> +OK\nDEL lock -> :1");
    assert_eq!([left_alone, viewer.exec(&["PING"])], ["*[+PONG]", "*-1"]);
}
