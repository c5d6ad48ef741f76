//! What a session does around an outage, on a node whose faults the test decides.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::faults::{is_refusal, isolate};
use futures_lite::future::block_on;
use harbor::internal::{Fault, Reads};
use harbor::{Cancel, Config, Failure, Harbor, Mode, NodeId, Trace};
use harbor_redis::host::{Body, Clock, Declared, Done, Host};
use harbor_redis::{Service, Session};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// It refuses one transaction each time that the flag is set.
struct Fickle(Harbor, Arc<AtomicBool>);

impl Host for Fickle {
    fn submit(
        &self,
        keys: &mut dyn Iterator<Item = (Declared, Mode)>,
        reads: Reads,
        cancel: Option<Cancel>,
        body: Body,
        done: Done,
    ) {
        match self.1.swap(false, SeqCst) {
            true => done(Err(Failure::Unavailable.into()), Trace::default()),
            false => Host::submit(&self.0, keys, reads, cancel, body, done),
        }
    }

    fn id(&self) -> NodeId {
        self.0.id()
    }

    fn is_serving(&self) -> bool {
        true
    }

    fn config(&self) -> &Config {
        self.0.config()
    }

    fn clock(&self) -> Arc<dyn Clock> {
        Host::clock(&self.0)
    }

    fn library(&self) -> Option<&Harbor> {
        Some(&self.0)
    }
}

fn fickle_session(cluster: &Cluster) -> (Session, Arc<AtomicBool>) {
    let refuses = Arc::<AtomicBool>::default();
    (Session::new(&Service::on(Fickle(cluster.nodes[0].clone(), refuses.clone()))), refuses)
}

fn say(session: &mut Session, commands: &str) -> String {
    let (bytes, mut replies) = (commands.replace("; ", "\r\n") + "\r\n", Vec::new());
    _ = block_on(session.receive(bytes.as_bytes(), &mut replies)).unwrap();
    String::from_utf8(replies).unwrap().replace("\r\n", " ")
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
