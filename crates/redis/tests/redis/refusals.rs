//! What a session does around an outage, on a node whose faults the test decides.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::faults::{is_refusal, isolate};
use crate::tampered::{self, say};
use harbor::internal::Fault;
use harbor::{Failure, Harbor, NodeId, Trace};
use harbor_known_bugs::expect_failure;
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

/// The first is answered, and the second meets a fault.
const GUARDED_CASES: [(&str, &str); 4] = [
    ("PING", "WATCH berth; GET berth"),
    ("PING", "WATCH berth; MULTI; INCR berth; EXEC"),
    ("WATCH berth", "GET berth"),
    ("WATCH berth", "MULTI; SET copy 1; EXEC"),
];

fn refused_session(cluster: &Cluster, before: &str, refused: &str) -> (Session, String) {
    let (mut session, refuses) = fickle_session(cluster);
    say(&mut session, before);
    refuses.store(true, SeqCst);
    let said = say(&mut session, refused);
    assert!(said.contains("-TRYAGAIN "), "{refused} got {said}");
    (session, said)
}

#[test]
fn no_later_block_runs_on_a_connection_that_was_refused() {
    let cluster = Cluster::start(1);
    for (before, refused) in GUARDED_CASES {
        for behind in ["PING", "MULTI; INCR audit; EXEC", "WATCH crane", "UNWATCH", "MULTI; DISCARD", "RESET"]
        {
            for block in ["MULTI; SET copy 1; EXEC", "MULTI; INCR berth; EXEC"] {
                let (mut session, _) = refused_session(&cluster, before, &format!("{refused}; {behind}"));
                let said = say(&mut session, block);
                assert!(said.starts_with("+OK +QUEUED -") && said.ends_with(" closed"), "{said}");
            }
        }
    }
    cluster.client(0).converse("EXISTS berth copy audit -> :0");
}

/// Its library connects again unasked, and its program sends again whatever got `TRYAGAIN`.
#[test]
fn a_client_that_reconnects_by_itself_runs_no_block_without_its_guard() {
    let (cluster, attempt) = (Cluster::start(1), ["WATCH berth", "GET berth", "MULTI; SET berth mine; EXEC"]);
    for refused in 0..attempt.len() {
        let (mut session, refuses) = fickle_session(&cluster);
        let mut ask = |step: usize, is_first: bool| {
            refuses.store(is_first && step == refused, SeqCst);
            let said = say(&mut session, attempt[step]);
            cluster.client(0).ask("SET berth taken");
            if said.ends_with("closed") {
                session = tampered::session(&cluster, |body, done| Some((body, done)));
            }
            said
        };
        let goes_on = |step| {
            let mut said = ask(step, true);
            // It does not look at the reply to `WATCH`.
            while step > 0 && said.contains("-TRYAGAIN ") {
                said = ask(step, false);
            }
            assert!(
                !said.contains("*1 +OK"),
                "the block ran unguarded, after a refused {}",
                attempt[refused]
            );
            !said.contains("-ERR ")
        };
        assert!(!(0..attempt.len()).all(goes_on), "it was never told to begin again");
    }
}

/// So a pool has nothing to lend. Its clients say `UNWATCH` if they have had an `OK` to a `WATCH`.
#[test]
fn a_refusal_ends_the_connection_once_nobody_counts_on_its_guard() {
    let cluster = Cluster::start(1);
    assert!(refused_session(&cluster, "PING", "INCR fees").1.ends_with(" closed"));
    for (before, refused) in GUARDED_CASES {
        let next = |line| say(&mut refused_session(&cluster, before, refused).0, line);
        assert_eq!([next("UNWATCH"), next("WATCH berth")], ["+OK closed", "closed"], "after {refused}");
        assert_eq!(next("INCR fees") == "closed", refused.ends_with("EXEC"), "after {refused}");
    }
    cluster.client(0).converse("EXISTS fees -> :0");
}

#[test]
fn a_watch_that_fails_spoils_no_block_of_the_next_user_of_its_connection() {
    let cluster = Cluster::start(1);
    let (mut session, refuses) = fickle_session(&cluster);
    for (is_refused, watch) in [(true, "WATCH berth"), (false, r#"WATCH "\xffharbor:x""#)] {
        refuses.store(is_refused, SeqCst);
        if say(&mut session, watch) == "+OK " {
            say(&mut session, "UNWATCH");
        }
        assert_eq!(say(&mut session, "MULTI; SET berth 1; EXEC"), "+OK +QUEUED *1 +OK ", "after {watch}");
    }
}

#[test]
fn no_block_runs_after_a_watch_of_more_keys_than_a_transaction_may_have() {
    let cluster = Cluster::start(1);
    let watch = format!("WATCH{}", String::from_iter((0..11_000).map(|key| format!(" {key}"))));
    let replies = cluster.client(0).pipeline(&[&watch, "SET 0 taken", "MULTI", "SET 0 mine", "EXEC"]);
    assert!(replies[4].starts_with("-EXECABORT "), "{replies:?}");
}

/// The key comes free in the outage, while its client still waits.
#[test]
fn a_write_that_has_waited_for_its_key_into_an_outage_can_be_withdrawn() {
    let cluster = Cluster::start_with(3, |config, _| {
        (config.settings.give_up_after_ms, config.settings.body_limit_ms) =
            (Some(120_000.0), Some(120_000.0));
        config.settings.suspect_after_ms = Some(5000.0);
    });
    let hub = usize::from(cluster.nodes[0].internal().view().unwrap().cells[0].hub.0);
    let (mut witness, mut client, node) = (cluster.client(hub), cluster.client(hub), &cluster.nodes[hub]);
    let ([has_key, is_over], transaction) =
        ([(); 2].map(|()| Arc::<AtomicBool>::default()), node.transaction());
    let (holds, ends) = (has_key.clone(), is_over.clone());
    let hold = move |_: &mut harbor::Tx| {
        holds.store(true, SeqCst);
        eventually("the key is to be freed", || ends.load(SeqCst));
        Ok(())
    };
    transaction.writes(["fees"]).submit(hold, |_, _| {});
    eventually("the key is held", || has_key.load(SeqCst));
    client.send(b"INCR fees\r\n");
    // Nothing shows that it has passed the gate. If it has not, it only waits there.
    std::thread::sleep(Duration::from_millis(300));
    (0..3).for_each(|node| isolate(&cluster, node));
    std::thread::sleep(Duration::from_millis(700));
    is_over.store(true, SeqCst);
    eventually("it is cut off", || is_refusal(&cluster.client(hub).ask("PING")));
    drop(client);
    std::thread::sleep(Duration::from_secs(1));
    cluster.nodes.iter().for_each(|node| node.internal().inject(Fault::Heal).unwrap());
    eventually("it has gone", || witness.ask("INFO clients").contains(r"connected_clients:1\r"));
    witness.converse("INCRBY fees 0 -> :0");
}

#[test]
fn a_client_that_has_read_a_refusal_may_send_again_on_that_connection() {
    let cluster = Cluster::start(1);
    let said = say(&mut refused_session(&cluster, "PING", "INCR fees").0, "INCR fees");
    expect_failure(1623, "-TRYAGAIN", || assert_eq!(said, ":1 "));
}

/// A stock client sends all of a pipeline again if its connection breaks.
#[test]
fn a_pipeline_that_stalls_after_its_start_has_run_keeps_its_connection() {
    let cluster = Cluster::start(1);
    let (_, said) = refused_session(&cluster, "INCR fees", "INCR fees");
    expect_failure(1621, "closed", || assert!(!said.ends_with("closed"), "{said}"));
}

#[test]
fn nothing_runs_behind_the_exec_of_a_watch_that_was_wrong() {
    let cluster = Cluster::start_with(1, |config, _| config.users = crate::security::users());
    let login = "AUTH default-secret";
    for start in [[login, "ONCE token WATCH berth"], ["WATCH berth", login]] {
        let mut client = cluster.client(0);
        let replies = client.pipeline(&[&start[..], &["MULTI", "INCR berth", "EXEC", "INCR fees"]].concat());
        assert!(replies[4..].iter().all(|reply| is_refusal(reply)), "{replies:?}");
        assert_eq!([client.ask("UNWATCH"), client.reply()], ["+OK", "closed"]);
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
