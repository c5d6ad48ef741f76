//! The blocking pops, where they do wait. `against_redis.rs` compares what they say when they need not.

use crate::client::{Client, encode, number, strings};
use crate::cluster::{Cluster, eventually};
use crate::faults::{is_refusal, isolate};
use harbor::internal::Fault;
use std::io::Write;
use std::net::Shutdown;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

pub fn begin(cluster: &Cluster, node: usize, line: &str) -> Client {
    let mut client = cluster.client(node);
    client.send(&encode(&Vec::from_iter(line.split(' '))));
    client
}

pub fn await_waiters(cluster: &Cluster, count: usize) {
    let waiting = || cluster.nodes.iter().map(|node| node.internal().status().waiting_txns).sum::<usize>();
    eventually(&format!("{count} pops wait"), || waiting() == count);
}

#[test]
fn each_pop_is_woken_by_a_write_through_another_node() {
    let cluster = Cluster::start(3);
    let mut producer = cluster.client(0);
    for (pop, writes, reply) in [
        ("BLPOP a b 0", &["RPUSH b 1 2"][..], r#"*["b", "1"]"#),
        ("BRPOP c 9000000000000000", &["RENAME b c"], r#"*["c", "2"]"#),
        ("BLMOVE a b LEFT RIGHT 0", &["EVAL redis.call('rpush','a',3) 0"], r#""3""#),
        ("BRPOPLPUSH a c 600", &["LMOVE b a LEFT LEFT"], r#""3""#),
        ("BLMPOP 0 2 a b RIGHT COUNT 2", &["RPUSH a 4", "LPOP a", "RPUSH b 5 6"], r#"*["b", *["6", "5"]]"#),
        ("BZPOPMIN y z 0", &["ZADD z 1 one 2 two 3 three"], r#"*["z", "one", "1"]"#),
        ("BZPOPMAX y 0", &["ZUNIONSTORE y 1 z"], r#"*["y", "three", "3"]"#),
        ("BZMPOP 0 1 x MIN", &["COPY y x"], r#"*["x", *[*["two", "2"]]]"#),
        ("BLPOP a 0", &["SET a text"], "-WRONGTYPE Operation against a key holding the wrong kind of value"),
    ] {
        let mut consumer = begin(&cluster, 1, pop);
        await_waiters(&cluster, 1);
        producer.exec(writes);
        assert_eq!(consumer.reply(), reply, "{pop}");
    }
}

#[test]
fn the_library_wakes_a_pop_and_a_node_that_stops_ends_one() {
    let cluster = Cluster::start(3);
    let mut consumer = begin(&cluster, 2, "BLPOP jobs 0");
    await_waiters(&cluster, 1);
    let jobs = harbor::Queue::<String>::new("jobs");
    cluster.nodes[0].atomically(move |tx| jobs.push_back(tx, &"unload".into())).unwrap();
    assert_eq!(consumer.reply(), r#"*["jobs", "unload"]"#);
    consumer.send(b"BLPOP jobs 0\r\n");
    await_waiters(&cluster, 1);
    cluster.nodes[2].shutdown().unwrap();
    assert_eq!(consumer.reply(), "closed");
    cluster.client(0).converse("RPUSH jobs load -> :1 \n LLEN jobs -> :1");
}

#[test]
fn a_pop_gives_up_at_its_timeout_and_never_waits_in_a_block_or_a_script() {
    let cluster = Cluster::start(3);
    let (mut client, began) = (cluster.client(1), Instant::now());
    assert_eq!(client.ask("BLMOVE a b LEFT LEFT 0.3"), "*-1");
    assert!(began.elapsed() >= Duration::from_millis(300));
    assert_eq!(client.exec(&["BLPOP a 0", "BRPOPLPUSH a b 0", "BZPOPMIN z 0"]), "*[*-1, $-1, *-1]");
    let script = "local none = redis.call('blpop', 'a', 0) redis.call('rpush', 'a', 1) \
                  return {none, redis.call('blpop', 'a', 0)}";
    assert_eq!(client.call(&["EVAL", script, "0"]), r#"*[$-1, *["a", "1"]]"#);
}

#[test]
fn replies_before_a_pop_are_sent_and_commands_after_it_wait() {
    let cluster = Cluster::start(1);
    let (mut client, mut other) = (cluster.client(0), cluster.client(0));
    client.send(b"SET stage 1\r\nBLPOP jobs 0\r\nSET stage 2\r\n");
    assert_eq!(client.reply(), "+OK");
    await_waiters(&cluster, 1);
    client.send(b"GET stage\r\n");
    other.converse("GET stage -> \"1\"\nRPUSH jobs a -> :1");
    assert_eq!([(); 3].map(|()| client.reply()), [r#"*["jobs", "a"]"#, "+OK", "\"2\""]);
}

#[test]
fn a_client_that_hangs_up_takes_nothing_and_its_later_commands_do_not_run() {
    let cluster = Cluster::start(3);
    let mut gone = cluster.client(1);
    gone.send(b"BLPOP jobs 0\r\nSET ran 1\r\n");
    await_waiters(&cluster, 1);
    let mut half_closed = begin(&cluster, 1, "BLPOP jobs 0");
    let mut patient = begin(&cluster, 2, "BLPOP jobs 0");
    await_waiters(&cluster, 3);
    drop(gone);
    half_closed.0.get_ref().shutdown(Shutdown::Write).unwrap();
    await_waiters(&cluster, 1);
    let mut producer = cluster.client(0);
    producer.ask("RPUSH jobs a b");
    assert_eq!(patient.reply(), r#"*["jobs", "a"]"#);
    assert!(half_closed.reply().starts_with('-'));
    producer.converse("LRANGE jobs 0 -1 -> *[\"b\"]\nEXISTS ran -> :0");
}

/// The pop runs on a hub that is cut off, so its record is lost.
#[test]
fn a_client_that_hangs_up_during_a_failover_takes_nothing_after_it() {
    let cluster = Cluster::start_with(3, |config, _| {
        (config.settings.give_up_after_ms, config.settings.suspect_after_ms) =
            (Some(120_000.0), Some(3000.0));
    });
    let view = cluster.nodes[0].internal().view().unwrap();
    let hub = usize::from(view.cells[0].hub.0);
    let mut gone = cluster.client(hub);
    gone.converse("RPUSH jobs a -> :1");
    isolate(&cluster, hub);
    gone.send(b"BLPOP jobs 0\r\n");
    std::thread::sleep(Duration::from_millis(200));
    gone.0.get_ref().shutdown(Shutdown::Write).unwrap();
    let mut other = cluster.client(hub + 1);
    other.converse("LLEN jobs -> :1");
    cluster.nodes[hub].internal().inject(Fault::Heal).unwrap();
    assert!(gone.reply().starts_with('-'));
    other.converse("LLEN jobs -> :1");
}

#[test]
fn a_pop_that_is_sent_twice_with_one_token_takes_one_item() {
    let cluster = Cluster::start(3);
    let clients = [1, 2].map(|node| begin(&cluster, node, "ONCE token BLPOP jobs 0"));
    await_waiters(&cluster, 2);
    cluster.client(0).ask("RPUSH jobs a b");
    assert_eq!(clients.map(|mut client| client.reply()), [r#"*["jobs", "a"]"#; 2]);
    assert_eq!(cluster.client(0).ask("LLEN jobs"), ":1");
}

#[test]
fn many_blocked_clients_hold_nobody_up_and_are_served_one_item_each() {
    const CLIENTS: usize = 300;
    let cluster = Cluster::start(3);
    let mut blocked = Vec::from_iter((0..CLIENTS).map(|node| begin(&cluster, node, "BLPOP jobs 0")));
    await_waiters(&cluster, CLIENTS);
    for node in 0..3 {
        cluster.client(node).converse("LLEN jobs -> :0\nSET other 1 -> +OK");
        assert!(cluster.client(node).ask("INFO clients").contains("blocked_clients:100"));
    }
    let mut producer = cluster.client(0);
    producer.ask("RPUSH jobs 0");
    await_waiters(&cluster, CLIENTS - 1);
    producer.pipeline(&Vec::from_iter((1..CLIENTS).map(|job| format!("RPUSH jobs {job}"))));
    let mut taken = Vec::from_iter(blocked.iter_mut().map(|client| number(&strings(&client.reply())[1])));
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter(0..CLIENTS as i64));
}

/// Consumers wait with no timeout, so one wake-up lost would leave this waiting for ever.
#[test]
fn every_job_is_delivered_once_while_the_hub_is_cut_off() {
    const EACH: usize = 40;
    let cluster = Cluster::start_with(5, |config, _| config.settings.give_up_after_ms = Some(2000.0));
    let insist = |mut node: usize, line: String| {
        let began = Instant::now();
        loop {
            let reply = cluster.client(node).ask(&line);
            node += 1;
            if !is_refusal(&reply) {
                return reply;
            }
            assert!(began.elapsed() < Duration::from_secs(300), "{line} is still refused: {reply}");
        }
    };
    let delivered = AtomicUsize::new(0);
    let mut taken = std::thread::scope(|scope| {
        let (insist, delivered) = (&insist, &delivered);
        let consumers = [0, 1, 2, 3, 4].map(|node| {
            let (push, pop) =
                if node < 3 { ("RPUSH list", "BLPOP list") } else { ("ZADD set 1", "BZPOPMIN set") };
            let jobs = node * EACH..(node + 1) * EACH;
            let to_push = jobs.clone();
            scope.spawn(move || {
                to_push.for_each(|job| drop(insist(job, format!("ONCE push-{job} {push} {job}"))))
            });
            let take = move |turn| {
                let reply = insist(node, format!("ONCE pop-{turn} {pop} 0"));
                delivered.fetch_add(1, SeqCst);
                number(&strings(&reply)[1])
            };
            scope.spawn(move || Vec::from_iter(jobs.map(take)))
        });
        let await_deliveries = |count| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while delivered.load(SeqCst) < count && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        await_deliveries(EACH / 2);
        isolate(&cluster, cluster.nodes[0].internal().view().unwrap().cells[0].hub.0.into());
        await_deliveries(delivered.load(SeqCst) + 10);
        cluster.nodes.iter().for_each(|node| node.internal().inject(Fault::Heal).unwrap());
        consumers.map(|consumer| consumer.join().unwrap()).concat()
    });
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter(0..5 * EACH as i64));
    assert_eq!(insist(0, "EXISTS list set".into()), ":0");
}

/// Its close cannot arrive before all that it has sent is read.
#[test]
fn a_client_that_hangs_up_takes_nothing_though_it_has_sent_more_than_the_sockets_hold() {
    let cluster = Cluster::start(1);
    let later = encode(&["SET", "ran", &"x".repeat(100_000)]);
    // The second is more than is kept for it.
    for count in [100, 1000] {
        let mut gone = begin(&cluster, 0, "BLPOP jobs 0");
        await_waiters(&cluster, 1);
        gone.0.get_ref().set_write_timeout(Some(Duration::from_secs(2))).unwrap();
        _ = gone.0.get_mut().write_all(&later.repeat(count));
        drop(gone);
        await_waiters(&cluster, 0);
        cluster.client(0).converse("RPUSH jobs a -> :1\nLPOP jobs -> \"a\"\nEXISTS ran -> :0");
    }
}

#[test]
fn all_that_is_sent_while_a_pop_waits_runs_after_it() {
    let cluster = Cluster::start(1);
    let mut client = begin(&cluster, 0, "BLPOP jobs 0");
    await_waiters(&cluster, 1);
    for _ in 0..100 {
        client.send(&encode(&["RPUSH", "log", &"x".repeat(100_000)]));
    }
    cluster.client(0).converse("LLEN log -> :0\nRPUSH jobs a -> :1");
    assert_eq!(client.reply(), r#"*["jobs", "a"]"#);
    (1..=100).for_each(|length| assert_eq!(number(&client.reply()), length));
}
