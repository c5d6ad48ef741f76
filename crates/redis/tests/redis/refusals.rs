//! What a session does around an outage, on a node whose faults the test decides.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::faults::{is_refusal, isolate};
use crate::tampered::{self, say};
use harbor::internal::Fault;
use harbor::{Failure, Harbor, NodeId, Trace};
use harbor_known_bugs::expect_failure;
use harbor_redis::Session;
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
    assert_eq!(say(&mut session, "INCR fees; LLEN jobs"), ":1 :1 ");
}

#[test]
fn a_refusal_spoils_no_block_of_the_next_user_of_the_connection() {
    let cluster = Cluster::start(1);
    let cases = [
        ("PING", "WATCH berth"),
        ("PING", "WATCH berth; MULTI; INCR berth; EXEC"),
        ("WATCH berth", "MULTI; INCR berth; EXEC"),
    ];
    for (before, refused) in cases {
        for next in ["PING", "WATCH other"] {
            let (mut session, refuses) = fickle_session(&cluster);
            say(&mut session, before);
            refuses.store(true, SeqCst);
            assert!(say(&mut session, refused).contains("-TRYAGAIN "));
            cluster.client(0).pipeline(&["INCR berth", "SET orders 0"]);
            say(&mut session, next);
            assert_eq!(
                say(&mut session, "MULTI; INCR orders; EXEC"),
                "+OK +QUEUED *1 :1 ",
                "after {refused}"
            );
        }
    }
}

/// It may be a careless watcher's, or a next user's. So it must neither run nor get nil.
#[test]
fn a_block_on_the_key_of_a_refused_watch_gets_an_error() {
    let cluster = Cluster::start(1);
    let (mut session, refuses) = fickle_session(&cluster);
    refuses.store(true, SeqCst);
    assert!(say(&mut session, "WATCH berth").contains("-TRYAGAIN "));
    for reply in ["-TRYAGAIN ", "-EXECABORT ", "*1 :1 "] {
        let said = say(&mut session, "MULTI; INCR berth; EXEC");
        assert!(said.contains(reply), "{said}");
    }
}

#[test]
fn a_refused_block_stays_guarded_if_it_is_sent_again_or_worked_out_anew() {
    let cluster = Cluster::start(1);
    for again in ["MULTI; SET copy 1; EXEC", "MULTI; SET berth 2; EXEC"] {
        let (mut session, refuses) = fickle_session(&cluster);
        say(&mut session, "WATCH berth");
        refuses.store(true, SeqCst);
        assert!(say(&mut session, "MULTI; SET copy 1; EXEC").contains("-TRYAGAIN "));
        cluster.client(0).ask("INCR berth");
        assert_eq!(say(&mut session, again), "+OK +QUEUED *-1 ");
    }
}

#[test]
fn nothing_that_was_sent_behind_a_refused_block_takes_its_guard_away() {
    let cluster = Cluster::start(1);
    for behind in ["MULTI; INCR audit; EXEC", "WATCH crane", "UNWATCH", "MULTI; DISCARD"] {
        let (mut session, refuses) = fickle_session(&cluster);
        say(&mut session, "WATCH berth");
        refuses.store(true, SeqCst);
        assert!(say(&mut session, &format!("MULTI; SET berth 9; EXEC; {behind}")).contains("-TRYAGAIN "));
        cluster.client(0).ask("INCR berth");
        assert_eq!(say(&mut session, "MULTI; SET berth 9; EXEC"), "+OK +QUEUED *-1 ", "after {behind}");
    }
}

/// The outage ends in the middle of a request.
#[test]
fn a_refusal_covers_the_rest_of_a_pipeline_that_is_still_on_its_way() {
    let cluster = Cluster::start(3);
    let mut client = cluster.client(2);
    isolate(&cluster, 2);
    eventually("it is cut off", || is_refusal(&client.ask("PING")));
    client.send(b"PING\r\nINCR ");
    assert!(is_refusal(&client.reply()));
    cluster.nodes[2].internal().inject(Fault::Heal).unwrap();
    eventually("it serves", || cluster.client(2).ask("SET fees 0") == "+OK");
    client.send(b"fees\r\n");
    assert!(is_refusal(&client.reply()));
    assert_eq!(client.ask("INCR fees"), ":1");
}

#[test]
fn a_hub_without_its_majority_takes_no_write_that_its_client_could_not_withdraw() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(120_000.0));
    let hub = usize::from(cluster.nodes[0].internal().view().unwrap().cells[0].hub.0);
    let mut witness = cluster.client(hub);
    witness.converse("RPUSH jobs a -> :1");
    (0..3).for_each(|node| isolate(&cluster, node));
    eventually("it is cut off", || is_refusal(&witness.ask("PING")));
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
    let mut client = Client::connect(server.address());
    for _ in 0..10 {
        client.converse("PING -> -TRYAGAIN ...\nROLE -> *[\"slave\"...");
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
    expect_failure(1312, "twice", || assert_ne!(retry, ":2", "it counts twice"));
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
    let replies = [client.reply(), client.reply()];
    others.iter().chain([&first]).for_each(Harbor::halt);
    expect_failure(1313, "the rest ran", || {
        assert!(!is_refusal(&replies[0]) || is_refusal(&replies[1]), "the rest ran: {replies:?}")
    });
}

#[test]
fn no_guard_that_a_refusal_has_left_fails_the_next_user_of_the_connection() {
    let cluster = Cluster::start(1);
    for (before, refused) in [("WATCH berth", "MULTI; SET copy 1; EXEC"), ("PING", "WATCH berth")] {
        let (mut session, refuses) = fickle_session(&cluster);
        say(&mut session, before);
        refuses.store(true, SeqCst);
        say(&mut session, refused);
        cluster.client(0).ask("SET berth 0");
        let said = say(&mut session, "MULTI; INCR berth; EXEC");
        expect_failure(1314, "it got", || assert!(said.ends_with("*1 :1 "), "it got {said}"));
    }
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
    expect_failure(1062, "another key", || assert_eq!(reply, "+OK ", "it needed another key"));
}
