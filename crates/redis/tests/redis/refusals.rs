//! What a session does around an outage, on a node whose faults the test decides.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::faults::{is_refusal, isolate};
use crate::tampered::{self, say};
use harbor::internal::Fault;
use harbor::{Failure, Harbor, NodeId, Trace};
use harbor_redis::Session;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// Its node refuses one transaction each time that the flag is set.
fn fickle_session(cluster: &Cluster) -> (Session, Arc<AtomicBool>) {
    let refuses = Arc::<AtomicBool>::default();
    let flag = refuses.clone();
    let session = tampered::session(cluster, move |body, done| {
        if !refuses.swap(false, SeqCst) {
            return Some((body, done));
        }
        done(Err(Failure::Unavailable.into()), Trace::default());
        None
    });
    (session, flag)
}

#[test]
fn nothing_that_was_sent_behind_a_refusal_runs() {
    let cluster = Cluster::start(1);
    let (mut session, refuses) = fickle_session(&cluster);
    say(&mut session, "RPUSH jobs a");
    refuses.store(true, SeqCst);
    let pipeline = "INCR fees; ".repeat(2000) + "BLPOP jobs 0; MULTI; INCR fees; EXEC; FLUSHALL";
    assert_eq!(say(&mut session, &pipeline).matches("-TRYAGAIN ").count(), 2003);
    cluster.client(0).converse("INCR fees -> :1\nLLEN jobs -> :1");
}

/// So a pool has nothing to lend, and neither a guard nor the lack of one can meet a later block.
#[test]
fn a_refusal_ends_the_connection_and_no_later_block_runs_on_it() {
    let cluster = Cluster::start(1);
    let cases = [
        ("PING", "WATCH berth"),
        ("PING", "WATCH berth; MULTI; INCR berth; EXEC"),
        ("WATCH berth", "GET berth"),
        ("WATCH berth", "MULTI; SET copy 1; EXEC"),
    ];
    for (before, refused) in cases {
        for behind in ["PING", "MULTI; INCR audit; EXEC", "WATCH crane", "UNWATCH", "MULTI; DISCARD", "RESET"]
        {
            let (mut session, refuses) = fickle_session(&cluster);
            say(&mut session, before);
            refuses.store(true, SeqCst);
            let said = say(&mut session, &format!("{refused}; {behind}"));
            assert!(said.ends_with(" closed"), "{refused}; {behind} got {said}");
            refuses.store(false, SeqCst);
            for block in ["MULTI; SET copy 1; EXEC", "MULTI; INCR berth; EXEC"] {
                assert!(say(&mut session, block).starts_with("+OK +QUEUED -TRYAGAIN "));
            }
        }
    }
    cluster.client(0).converse("EXISTS berth copy audit -> :0");
}

#[test]
fn nothing_runs_behind_the_exec_of_a_watch_that_was_wrong() {
    let cluster = Cluster::start_with(1, |config, _| config.users = crate::security::users());
    let login = "AUTH default-secret";
    for start in [[login, "ONCE token WATCH berth"], ["WATCH berth", login]] {
        let mut client = cluster.client(0);
        let replies = client.pipeline(&[&start[..], &["MULTI", "INCR berth", "EXEC", "INCR fees"]].concat());
        assert!(replies[4..].iter().all(|reply| is_refusal(reply)), "{replies:?}");
        assert_eq!(client.reply(), "closed");
    }
}

/// The outage ends in the middle of a request.
#[test]
fn a_refusal_covers_the_rest_of_a_pipeline_that_is_still_on_its_way() {
    let cluster = Cluster::start(3);
    let mut client = cluster.client(2);
    isolate(&cluster, 2);
    eventually("it is cut off", || is_refusal(&cluster.client(2).ask("PING")));
    client.send(b"PING\r\nINCR ");
    assert!(is_refusal(&client.reply()));
    cluster.nodes[2].internal().inject(Fault::Heal).unwrap();
    eventually("it serves", || cluster.client(2).ask("SET fees 0") == "+OK");
    client.send(b"fees\r\n");
    assert!(is_refusal(&client.reply()));
    assert_eq!(cluster.client(2).ask("INCR fees"), ":1");
}

#[test]
fn a_hub_without_its_majority_takes_no_write_that_its_client_could_not_withdraw() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(120_000.0));
    let hub = usize::from(cluster.nodes[0].internal().view().unwrap().cells[0].hub.0);
    let mut witness = cluster.client(hub);
    witness.converse("RPUSH jobs a -> :1");
    (0..3).for_each(|node| isolate(&cluster, node));
    eventually("it is cut off", || is_refusal(&cluster.client(hub).ask("PING")));
    let clients = ["INCR fees\r\n", "BLPOP jobs 0\r\n"].map(|line| {
        let mut client = cluster.client(hub);
        client.send(line.as_bytes());
        client
    });
    let has_clients = |witness: &mut Client, count: usize| {
        witness.ask("INFO clients").contains(&format!(r"connected_clients:{count}\r"))
    };
    eventually("they have come", || has_clients(&mut witness, 3));
    // Their timeout.
    std::thread::sleep(Duration::from_millis(500));
    drop(clients);
    std::thread::sleep(Duration::from_secs(1));
    cluster.nodes.iter().for_each(|node| node.internal().inject(Fault::Heal).unwrap());
    eventually("they have gone", || has_clients(&mut witness, 1));
    witness.converse("INCRBY fees 0 -> :0\nLLEN jobs -> :1");
}

#[test]
fn a_node_that_has_yet_to_join_fails_its_health_checks() {
    let (mut config, _dir) = Cluster::configure(3);
    // So that an election could take long.
    config.settings.suspect_after_ms = Some(5000.0);
    let node = Harbor::start(config, NodeId(0)).unwrap();
    let server = harbor_redis::serve(&node).unwrap();
    for _ in 0..10 {
        Client::connect(server.address()).converse("ROLE -> *[\"slave\"...\nPING -> -TRYAGAIN ...");
        std::thread::sleep(Duration::from_millis(100));
    }
    node.halt();
}

/// What is submitted in this outage commits, but its client never hears so.
#[test]
fn a_write_that_is_sent_just_after_an_outage_has_begun_and_then_again_counts_once() {
    let (cluster, is_out) = (Cluster::start(1), Arc::<AtomicBool>::default());
    let flag = is_out.clone();
    let mut session = tampered::session(&cluster, move |body, done| match flag.load(SeqCst) {
        true => Some((body, Box::new(|_, trace| done(Err(Failure::Unknown.into()), trace)))),
        false => Some((body, done)),
    });
    say(&mut session, "SET fees 0");
    is_out.store(true, SeqCst);
    say(&mut session, "INCR fees");
    let retry = cluster.client(0).ask("INCR fees");
    assert_ne!(retry, ":2", "it counts twice");
}

#[test]
fn a_refusal_covers_the_rest_of_a_pipeline_whose_client_stalls_between_two_requests() {
    let (config, _dir) = Cluster::configure(3);
    let first = Harbor::start(config.clone(), NodeId(0)).unwrap();
    let server = harbor_redis::serve(&first).unwrap();
    let mut client = Client::connect(server.address());
    client.send(b"PING\r\n");
    // The refusal stays unread.
    client.0.get_ref().peek(&mut [0]).unwrap();
    let others = [1, 2].map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap());
    eventually("it serves", || Client::connect(server.address()).ask("SET fees 0") == "+OK");
    client.send(b"INCR fees\r\n");
    let replies = [client.reply(), client.reply(), Client::connect(server.address()).ask("INCR fees")];
    others.iter().chain([&first]).for_each(Harbor::halt);
    assert!(is_refusal(&replies[0]) && replies[1..] == ["closed", ":1"], "the rest ran: {replies:?}");
}

#[test]
fn a_refusal_covers_the_rest_of_a_pipeline_that_never_pauses() {
    let (config, _dir) = Cluster::configure(3);
    let first = Harbor::start(config.clone(), NodeId(0)).unwrap();
    let server = harbor_redis::serve(&first).unwrap();
    let mut client = Client::connect(server.address());
    client.send(b"PING\r\nINCR ");
    assert!(is_refusal(&client.reply()));
    let others = [1, 2].map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap());
    eventually("it serves", || Client::connect(server.address()).ask("SET fees 0") == "+OK");
    let mut witness = Client::connect(server.address());
    while client.0.get_mut().write_all(b"fees\r\n").is_ok() {
        assert_eq!(witness.ask("INCRBY fees 0"), ":0", "the rest ran");
        _ = client.0.get_mut().write_all(b"INCR ");
    }
    others.iter().chain([&first]).for_each(Harbor::halt);
}

/// As while the shard of every other key is rebuilt.
#[test]
fn a_write_needs_no_key_but_its_own() {
    let cluster = Cluster::start(1);
    cluster.nodes[0].atomically(|_| Ok(())).unwrap();
    let mut session = tampered::session(&cluster, |body, done| {
        let lacks_a_key = |tx: &harbor::Tx| tx.object_count() > 0 && !tx.has_at_hand("berth");
        Some((
            Box::new(move |tx| if lacks_a_key(tx) { Err(Failure::Unavailable.into()) } else { body(tx) }),
            done,
        ))
    });
    let reply = say(&mut session, "SET berth Aurora");
    assert_eq!(reply, "+OK ", "it needed another key");
}
