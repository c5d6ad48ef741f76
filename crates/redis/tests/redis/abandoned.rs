//! Clients that hang up before their replies: those that give up on a node, and those that only send.

use crate::client::{Client, encode};
use crate::cluster::{Cluster, eventually, private_host};
use crate::faults::isolate;
use futures_lite::future::{block_on, or};
use harbor::internal::Fault;
use harbor::{Harbor, NodeId};
use harbor_redis::{Service, Session};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

/// Ample for a node to find that it is out of service, and to look at its connections.
pub const NOTICE: Duration = Duration::from_secs(2);

fn send(client: &mut Client, lines: &[&str]) {
    client.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(&Vec::from_iter(line.split(' '))))));
}

fn half_close(client: &Client) {
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
}

/// So no request is refused merely for its wait.
fn patient_cluster() -> Cluster {
    Cluster::start_with(5, |config, _| config.settings.give_up_after_ms = Some(120_000.0))
}

/// Waits until all its other connections have ended, and with them all that they could run.
fn settle(client: &mut Client) {
    eventually("the others have gone", || client.ask("INFO clients").contains(r"connected_clients:1\r"));
}

#[test]
fn a_cut_off_node_runs_nothing_for_a_client_that_has_hung_up() {
    let cluster = patient_cluster();
    let (mut witness, mut watcher, mut stayer) = (cluster.client(0), cluster.client(4), cluster.client(4));
    assert_eq!(witness.ask("SET kept 1"), "+OK");
    // The second attempt has a turn.
    watcher.ask("WATCH berth");
    witness.ask("SET berth 0");
    assert_eq!(watcher.exec(&["INCR berth"]), "*-1");
    assert_eq!(watcher.ask("WATCH berth"), "+OK");
    isolate(&cluster, 4);
    sleep(NOTICE);
    send(&mut watcher, &["MULTI", "INCR berth", "EXEC"]);
    send(&mut stayer, &["INCR stayed"]);
    let pipeline = vec!["INCR fees"; 3000];
    let requests: [&[&str]; 7] = [
        &["INCR fees"],
        &pipeline,
        &["MULTI", "INCR fees", "EXEC"],
        &["EVAL return(redis.call('INCR',KEYS[1])) 1 fees"],
        &["ONCE receipt INCR fees"],
        &["GET fees", "CLIENT SETNAME late", "INCR fees"],
        &["FLUSHALL"],
    ];
    let mut clients = requests.map(|_| cluster.client(4));
    clients.iter_mut().zip(requests).for_each(|(client, lines)| send(client, lines));
    let mut half = cluster.client(4);
    send(&mut half, &["INCR fees"]);
    sleep(Duration::from_millis(200));
    // The node has no reason to read this yet.
    send(&mut half, &["INCR fees"]);
    half_close(&half);
    drop((clients, watcher));
    sleep(NOTICE);
    cluster.nodes[4].internal().inject(Fault::Heal).unwrap();
    assert_eq!(stayer.reply(), ":1");
    (0..2).for_each(|_| assert!(half.reply().starts_with("-TRYAGAIN ")));
    settle(&mut stayer);
    let expected = ["GET fees", "GET berth", "GET kept"].map(|line| witness.ask(line));
    assert_eq!(expected, ["GET none", "ECHO 0", "ECHO 1"].map(|line| witness.ask(line)));
}

/// The body has ended by then, so only a withdrawal can keep its record from being sent again.
#[test]
fn a_write_to_a_cached_key_whose_record_was_lost_in_the_cut_is_not_sent_again() {
    let cluster = patient_cluster();
    let has_no_role = |&id: &usize| !cluster.nodes[0].internal().view().unwrap().needs(NodeId(id as u16));
    let id = (0..5).rev().find(has_no_role).unwrap();
    let (node, mut client) = (&cluster.nodes[id], cluster.client(id));
    let before = node.internal().counters().local_commits;
    eventually("it has the key cached", || {
        (0..10).for_each(|_| _ = client.ask("SET fees 0"));
        node.internal().counters().local_commits > before
    });
    isolate(&cluster, id);
    send(&mut client, &["SET fees 1"]);
    drop(client);
    // Any other's request for the key has the hub shut the node out, and so void that record.
    let mut witness = cluster.client(id + 1);
    assert_eq!(witness.ask("SET fees 0"), "+OK");
    sleep(NOTICE);
    node.internal().inject(Fault::Heal).unwrap();
    settle(&mut cluster.client(id));
    assert_eq!(witness.ask("GET fees"), witness.ask("ECHO 0"));
}

#[test]
fn a_node_that_has_yet_to_start_runs_nothing_for_a_client_that_has_hung_up() {
    let (mut config, _dir) = Cluster::configure(3);
    config.settings.give_up_after_ms = Some(120_000.0);
    let first = Harbor::start(config.clone(), NodeId(0)).unwrap();
    let server = harbor_redis::serve(&first).unwrap();
    let mut stayer = Client::connect(server.address());
    send(&mut Client::connect(server.address()), &["INCR fees"]);
    send(&mut stayer, &["INCR fees"]);
    sleep(NOTICE);
    let others = [1, 2].map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap());
    stayer.reply();
    settle(&mut stayer);
    assert_eq!(stayer.ask("INCRBY fees 0"), ":1");
    others.iter().chain([&first]).for_each(Harbor::halt);
}

#[test]
fn a_node_that_serves_runs_all_that_a_client_sent_before_it_closed_however_long_that_takes() {
    let cluster = Cluster::start(3);
    let (began, has_begun) = std::sync::mpsc::channel();
    let holder = cluster.nodes[0].transaction().writes(["fees"]).run_async(move |_| {
        _ = began.send(());
        sleep(Duration::from_secs(3));
        Ok(())
    });
    has_begun.recv().unwrap();
    send(&mut cluster.client(2), &["INCR fees"]);
    send(&mut cluster.client(2), &["MULTI", "INCR fees", "EXEC"]);
    let mut half = cluster.client(2);
    send(&mut half, &vec!["INCR fees"; 20_000]);
    half_close(&half);
    holder.wait().unwrap();
    for number in 0..20_000 {
        let (reply, events) = (half.reply(), || cluster.nodes[2].internal().counters().rare);
        assert!(reply.starts_with(':'), "reply {number} is {reply}, after {:?}", events());
    }
    let mut witness = cluster.client(2);
    settle(&mut witness);
    assert_eq!(witness.ask("INCRBY fees 0"), ":20002");
}

/// Holds the key `fees`, by a slow loop's long turn. The client's `EXEC` ends that.
pub fn long_turn<S: Read + Write>(mut client: Client<S>) -> Client<S> {
    client.converse("WATCH fees -> +OK");
    sleep(Duration::from_millis(300));
    client.ask("SET fees 0");
    assert_eq!(client.exec(&["INCRBY fees 0"]), "*-1");
    client.converse("WATCH fees -> +OK");
    client
}

/// The first client closes as stock clients do when they time out. The second only sends, and its last request is late.
#[test]
fn a_write_behind_a_long_turn_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(3);
    let (mut slow, mut impatient, mut sender) =
        (long_turn(cluster.client(0)), cluster.client(2), cluster.client(2));
    send(&mut impatient, &["INCRBY fees 100"]);
    send(&mut sender, &["INCR fees"]);
    sleep(NOTICE);
    send(&mut sender, &["INCR fees"]);
    [&impatient, &sender].into_iter().for_each(half_close);
    let reply = impatient.reply();
    assert!(reply.starts_with("-TRYAGAIN "), "it got {reply}");
    slow.exec(&["INCRBY fees 0"]);
    assert_eq!([sender.reply(), sender.reply(), slow.ask("INCRBY fees 0")], [":1", ":2", ":2"]);
}

/// A stock client sends a long pipeline in pieces, so the rest lies unread while the first waits.
#[test]
fn a_pipeline_of_several_pieces_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(3);
    let (mut slow, mut impatient) = (long_turn(cluster.client(0)), cluster.client(2));
    send(&mut impatient, &["INCRBY fees 100"]);
    sleep(NOTICE / 10);
    send(&mut impatient, &["INCR dues"]);
    sleep(NOTICE);
    half_close(&impatient);
    let replies = [impatient.reply(), impatient.reply()];
    assert!(replies.iter().all(|reply| reply.starts_with("-TRYAGAIN ")), "it got {replies:?}");
    slow.exec(&["INCRBY fees 0"]);
    slow.converse("INCRBY fees 0 -> :0 \n EXISTS dues -> :0");
}

#[test]
fn a_block_behind_a_watch_that_waits_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(3);
    let (mut slow, mut impatient) = (long_turn(cluster.client(0)), cluster.client(0));
    send(&mut impatient, &["WATCH fees", "MULTI", "INCR dues", "EXEC"]);
    sleep(NOTICE);
    half_close(&impatient);
    let replies = [(); 4].map(|()| impatient.reply());
    assert!(replies[3].starts_with('-'), "it got {replies:?}");
    slow.converse("EXISTS dues -> :0");
}

/// Has a body hold the key, until the result is called.
pub fn hold(node: &Harbor, key: &str) -> impl FnOnce() + use<> {
    let ((began, has_begun), (end, has_ended)) =
        (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let has_ended = parking_lot::Mutex::new(has_ended);
    let holder = node.transaction().writes([key]).run_async(move |_| {
        _ = began.send(());
        _ = has_ended.lock().recv();
        Ok(())
    });
    has_begun.recv().unwrap();
    move || {
        drop(end);
        _ = holder.wait();
    }
}

/// The client closes early in the second wait. On a busy machine it may be too late for that, so there are several tries.
#[test]
fn a_pipeline_that_waits_twice_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(3);
    let has_run = (0..5).any(|_| {
        runs_after_two_waits(&cluster, [&["INCR fees", "CLIENT SETNAME late", "INCR dues"], &[]], &[])
    });
    assert!(!has_run, "it has run");
}

#[test]
fn a_second_wait_counts_with_the_first_unless_a_request_has_come_between_them() {
    let (cluster, first, rest) = (Cluster::start(3), ["INCR fees"], ["CLIENT SETNAME late", "INCR dues"]);
    assert!(!runs_after_two_waits(&cluster, [&first, &rest], &[]), "a pipeline of two pieces has run");
    assert!(runs_after_two_waits(&cluster, [&first, &rest], &["PING"]), "a sender's was withdrawn");
}

/// Whether the third request runs. The client sends two pieces, and the `last` just before it closes.
fn runs_after_two_waits(cluster: &Cluster, pieces: [&[&str]; 2], last: &[&str]) -> bool {
    let [end_first, end_second] = ["fees", "dues"].map(|key| hold(&cluster.nodes[0], key));
    let mut impatient = cluster.client(2);
    send(&mut impatient, pieces[0]);
    sleep(NOTICE / 10);
    send(&mut impatient, pieces[1]);
    sleep(NOTICE);
    end_first();
    sleep(NOTICE / 10);
    send(&mut impatient, last);
    half_close(&impatient);
    sleep(NOTICE / 2);
    end_second();
    [(); 3].map(|()| impatient.reply())[2].starts_with(':')
}

/// The node's sweeps look at both connections alike.
#[test]
fn a_pop_that_sleeps_does_not_keep_looking_for_a_close() {
    let cluster = Cluster::start(1);
    let (service, looks) = (Service::new(&cluster.nodes[0]), Arc::new(AtomicIsize::new(0)));
    let [mut sleeper, _idler] = [1, -1].map(|weight| {
        let looks = looks.clone();
        Session::over(&service, move || {
            looks.fetch_add(weight, SeqCst);
            false
        })
    });
    let pop = async { _ = sleeper.receive(b"BLPOP queue 5\r\n", &mut Vec::new()).await.unwrap() };
    block_on(or(pop, service.watch_clients()));
    assert!(looks.load(SeqCst) < 20, "it looked {looks:?} times");
}

/// A first `WATCH` has no turn, and so waits as any read would.
#[test]
fn a_block_behind_a_first_watch_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(3);
    let end = hold(&cluster.nodes[0], "fees");
    let mut clients = [(); 3].map(|()| cluster.client(2));
    let [impatient, in_pieces, sender] = &mut clients;
    send(impatient, &["WATCH fees", "MULTI", "INCR dues", "EXEC"]);
    send(in_pieces, &["WATCH fees"]);
    send(sender, &["WATCH fees"]);
    sleep(NOTICE / 10);
    send(in_pieces, &["MULTI", "INCR dues", "EXEC"]);
    sleep(NOTICE);
    send(sender, &["INCR sent"]);
    clients.iter().for_each(half_close);
    sleep(NOTICE / 4);
    end();
    let mut witness = cluster.client(2);
    settle(&mut witness);
    witness.converse("EXISTS dues -> :0 \n EXISTS sent -> :1");
}

/// Each script uses up its second of processor time. `CLIENT` keeps the write out of the reads' transaction.
#[test]
fn a_write_behind_a_slow_read_is_withdrawn_only_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start(1);
    let (mut impatient, mut sender) = (cluster.client(0), cluster.client(0));
    let script = "EVAL_RO repeat\tuntil(false) 0";
    let read = ["MULTI", script, script, script, script, "EXEC", "CLIENT SETNAME late"];
    send(&mut sender, &[&read[..], &["INCR fees"]].concat());
    half_close(&sender);
    assert_eq!([(); 8].map(|()| sender.reply())[7], ":1");
    send(&mut impatient, &[&read[..], &["INCR fees"]].concat());
    sleep(NOTICE);
    half_close(&impatient);
    let replies = [(); 8].map(|()| impatient.reply());
    assert!(replies[5].contains("time limit") && replies[7].starts_with("-TRYAGAIN "), "it got {replies:?}");
    cluster.client(0).converse("INCRBY fees 0 -> :1");
}

/// A listing waits for a body that holds an expired key. On a busy machine the key may be swept before it is held.
#[test]
fn a_write_behind_a_slow_listing_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let mut witness = cluster.client(0);
    let is_withdrawn = |_| {
        witness.converse("SET lease 1 PX 500 -> +OK");
        let (end, mut impatient) = (hold(&cluster.nodes[0], "lease"), cluster.client(0));
        sleep(NOTICE / 3);
        send(&mut impatient, &["KEYS *", "INCR fees"]);
        sleep(NOTICE);
        half_close(&impatient);
        sleep(NOTICE / 4);
        let was_slow = witness.ask("DEL fees") == ":0";
        end();
        let replies = [impatient.reply(), impatient.reply()];
        assert!(
            !replies[0].starts_with('-') && replies[1].starts_with("-TRYAGAIN ") == was_slow,
            "it got {replies:?}"
        );
        witness.converse("EXISTS fees -> :0");
        was_slow
    };
    assert!((0..5).any(is_withdrawn), "no listing was slow");
}

/// The flush waits for the marker of restores, which a node's first transaction reads.
#[test]
fn a_flush_that_is_held_up_is_withdrawn_if_its_client_waits_and_then_closes() {
    let cluster = Cluster::start_with(3, |config, _| {
        config.nodes.iter_mut().for_each(|node| node.guest = Some(format!("{}:8379", private_host())));
    });
    let (mut impatient, mut other) = (cluster.client(0), cluster.client(1));
    let address = cluster.nodes[2].config().nodes[2].guest.as_ref().unwrap();
    let guest = Harbor::connect(&format!("harbor://{address}")).unwrap();
    let ((began, has_begun), (end, has_ended)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let has_ended = parking_lot::Mutex::new(has_ended);
    let holder = guest.transaction().writes(["own"]).run_async(move |_| {
        _ = began.send(());
        _ = has_ended.lock().recv();
        Ok(())
    });
    other.converse("SET berth Aurora -> +OK");
    has_begun.recv().unwrap();
    send(&mut impatient, &["FLUSHALL"]);
    sleep(NOTICE);
    half_close(&impatient);
    let reply = impatient.reply();
    drop::<std::sync::mpsc::Sender<()>>(end);
    _ = holder.wait();
    assert!(reply.starts_with("-TRYAGAIN "), "it got {reply}");
    other.converse("EXISTS berth -> :1");
}

#[test]
fn what_is_sent_behind_a_long_flush_runs_though_its_client_closes_at_once() {
    let cluster = Cluster::start(1);
    let mut sender = cluster.client(0);
    for piece in 0..120 {
        let pairs = String::from_iter((0..2000).map(|number| format!(" {piece}:{number} 1")));
        sender.converse(&format!("MSET{pairs} -> +OK"));
    }
    send(&mut sender, &["FLUSHALL"]);
    // A close that came before the flush began would be spared anyway.
    sleep(Duration::from_millis(20));
    send(&mut sender, &["INCR fees"]);
    half_close(&sender);
    assert_eq!([sender.reply(), sender.reply()], ["+OK", ":1"]);
}

/// A server that stops shuts its sockets for reading, which looks like a close.
#[test]
fn a_healthy_server_that_stops_takes_no_client_for_gone() {
    let cluster = Cluster::start(1);
    let (node, (began, has_begun)) = (&cluster.nodes[0], std::sync::mpsc::channel());
    let server = harbor_redis::serve(node).unwrap();
    let _holder = node.transaction().writes(["fees"]).run_async(move |_| {
        _ = began.send(());
        sleep(Duration::from_millis(800));
        Ok(())
    });
    has_begun.recv().unwrap();
    let mut client = Client::connect(server.address());
    send(&mut client, &["INCR fees"]);
    eventually("it is held", || node.internal().status().open_txns != 1);
    drop(server);
    // On a slow machine, the time for stopping may run out first.
    let reply = client.reply();
    assert!(reply == ":1" || reply == "closed", "{reply}");
}

#[test]
fn health_checks_tell_an_idle_node_that_is_cut_off() {
    let cluster = Cluster::start_with(3, |_, _| {});
    let says = |words: [&str; 4]| {
        let checks = ["PING", "ROLE", "INFO replication", "HELLO"];
        checks.into_iter().zip(words).all(|(check, word)| cluster.client(2).ask(check).contains(word))
    };
    let sound = ["+PONG", "master", "role:master", "master"];
    eventually("it looks sound", || says(sound));
    isolate(&cluster, 2);
    eventually("it looks cut off", || says(["-TRYAGAIN ", "slave", "master_link_status:down", "replica"]));
    cluster.nodes[2].internal().inject(Fault::Heal).unwrap();
    eventually("it looks sound again", || says(sound));
}
