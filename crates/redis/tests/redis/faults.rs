//! What a node may say while it is cut off: nothing that it has not made sure of.

use crate::cluster::{Cluster, eventually};
use harbor::NodeId;
use harbor::internal::Fault;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

fn cluster() -> Cluster {
    Cluster::start_with(5, |config, _| config.settings.give_up_after_ms = Some(2000.0))
}

pub fn isolate(cluster: &Cluster, node: usize) {
    cluster.nodes[node].internal().inject(Fault::Isolate { nodes: vec![NodeId(node as u16)] }).unwrap();
}

pub fn is_refusal(reply: &str) -> bool {
    reply.starts_with("-TRYAGAIN ") || reply.starts_with("-UNKNOWN ")
}

/// Repeats a command that is harmless to repeat until the cluster has recovered.
fn insist(cluster: &Cluster, node: usize, line: &str) -> String {
    let mut reply = String::new();
    eventually(line, || {
        reply = cluster.client(node).ask(line);
        !is_refusal(&reply)
    });
    reply
}

/// Eight run at once. One after another, these would take 20 s.
#[test]
fn commands_over_all_keys_do_not_queue_to_be_refused() {
    let cluster = cluster();
    let clients = Vec::from_iter((0..80).map(|_| cluster.client(4)));
    isolate(&cluster, 4);
    let start = std::time::Instant::now();
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || assert!(client.ask("SCAN 0").starts_with("-TRYAGAIN ")));
        }
    });
    assert!(start.elapsed() < Duration::from_secs(12), "the last was refused after {:?}", start.elapsed());
}

/// They take their turns one at a time, with pauses. One after another, these would take over two minutes.
#[test]
fn the_watch_loops_of_read_only_users_do_not_queue_to_be_refused() {
    let cluster = Cluster::start_with(5, |config, _| {
        (config.settings.give_up_after_ms, config.users) = (Some(2000.0), crate::security::users())
    });
    let log_in = |user| {
        let mut client = cluster.client(4);
        assert_eq!(client.ask(&format!("AUTH {user} {user}-secret")), "+OK");
        client
    };
    let (mut viewers, mut writer) = (Vec::from_iter((0..40).map(|_| log_in("viewer"))), log_in("default"));
    viewers.iter_mut().for_each(|viewer| assert_eq!(viewer.ask("WATCH berth"), "+OK"));
    writer.ask("INCR berth");
    viewers.iter_mut().for_each(|viewer| assert_eq!(viewer.exec(&["GET berth"]), "*-1"));
    isolate(&cluster, 4);
    let start = std::time::Instant::now();
    std::thread::scope(|scope| {
        for mut viewer in viewers {
            scope.spawn(move || {
                viewer.ask("WATCH berth");
                assert!(viewer.exec(&["GET berth"]).starts_with("-TRYAGAIN "))
            });
        }
    });
    assert!(start.elapsed() < Duration::from_secs(12), "the last was refused after {:?}", start.elapsed());
}

/// The node has each key in hand, and could work out every one of these errors by itself.
#[test]
fn trap_13_an_error_reveals_state_and_so_waits_like_a_read() {
    for node in [0, 4] {
        let cluster = cluster();
        let mut clients = [(); 4].map(|()| cluster.client(node));
        assert_eq!(clients[3].ask("WATCH watched"), "+OK");
        for _ in 0..5 {
            clients[0].pipeline(&[
                "SET text x",
                "SET watched x",
                "EVAL error(redis.call('get',KEYS[1])) 1 text",
            ]);
        }
        isolate(&cluster, node);
        let [wrong_type, script, scan, watcher] = &mut clients;
        std::thread::scope(|scope| {
            let replies = [
                scope.spawn(|| wrong_type.ask("LPUSH text a")),
                scope.spawn(|| script.ask("EVAL error(redis.call('get',KEYS[1])) 1 text")),
                scope.spawn(|| scan.ask("DBSIZE")),
                scope.spawn(|| watcher.exec(&["PING"])),
            ];
            for reply in replies.map(|thread| thread.join().unwrap()) {
                assert!(is_refusal(&reply), "node {node} said {reply}");
            }
        });
    }
}

#[test]
fn a_turn_on_a_node_that_is_cut_off_reveals_nothing() {
    for node in [0, 4] {
        let cluster = cluster();
        let mut client = cluster.client(node);
        client.pipeline(&["WATCH berth", "SET berth old"]);
        assert_eq!(client.exec(&["PING"]), "*-1");
        assert_eq!(client.ask("WATCH berth"), "+OK");
        isolate(&cluster, node);
        let reply = client.ask("GET berth");
        assert!(is_refusal(&reply), "node {node} said {reply}");
    }
}

#[test]
fn an_exec_does_not_run_unguarded_when_its_watch_was_refused() {
    let cluster = cluster();
    let mut client = cluster.client(4);
    isolate(&cluster, 4);
    // An unfinished request keeps the connection open.
    client.send(b"WATCH berth\r\nPING");
    assert_eq!(client.reply(), "+OK");
    cluster.nodes[4].internal().inject(Fault::Heal).unwrap();
    insist(&cluster, 4, "GET berth");
    client.send(b"\r\nMULTI\r\nSET berth mine\r\nEXEC\r\n");
    assert!([(); 4].map(|()| client.reply())[3].starts_with("-TRYAGAIN "));
    assert_eq!(insist(&cluster, 4, "GET berth"), "$-1");
}

#[test]
fn an_exec_does_not_run_unguarded_when_it_is_sent_again_after_a_refusal() {
    let cluster = cluster();
    let (mut watcher, mut refused) = (cluster.client(4), cluster.client(4));
    assert_eq!(watcher.ask("WATCH berth"), "+OK");
    isolate(&cluster, 4);
    let replies = refused.pipeline(&["WATCH berth", "MULTI", "SET berth mine", "EXEC"]);
    assert!(replies[3].starts_with("-TRYAGAIN "));
    assert!(watcher.exec(&["SET berth mine"]).starts_with("-TRYAGAIN "));
    insist(&cluster, 0, "SET berth taken");
    cluster.nodes[4].internal().inject(Fault::Heal).unwrap();
    for client in [&mut watcher, &mut refused] {
        insist(&cluster, 4, "GET berth");
        assert!(client.exec(&["SET berth mine"]).ends_with("begin again from WATCH"));
        assert_eq!(client.reply(), "closed");
        assert_eq!(insist(&cluster, 4, "GET berth"), "\"taken\"");
    }
}

#[test]
fn clients_that_resend_their_tokens_elsewhere_count_exactly() {
    let cluster = cluster();
    std::thread::scope(|scope| {
        for client_number in 0..10 {
            let cluster = &cluster;
            scope.spawn(move || {
                let mut clients: Vec<_> = (0..5).map(|node| cluster.client(node)).collect();
                for step in 0..50 {
                    let mut node = client_number + step;
                    eventually("some node answers", || {
                        node += 1;
                        let reply = clients[node % 5].ask(&format!("ONCE {client_number}-{step} INCR moves"));
                        if is_refusal(&reply) {
                            clients[node % 5] = cluster.client(node);
                        }
                        !is_refusal(&reply)
                    });
                    if (client_number, step) == (0, 10) {
                        isolate(cluster, cluster.nodes[0].internal().view().unwrap().root.0.into());
                    }
                    if (client_number, step) == (0, 15) {
                        cluster.nodes.iter().for_each(|node| node.internal().inject(Fault::Heal).unwrap());
                    }
                }
            });
        }
    });
    assert_eq!(insist(&cluster, 0, "GET moves"), "\"500\"");
}

#[test]
fn a_change_of_view_ends_no_command_over_all_keys_on_a_node_that_stays() {
    const KEYS: usize = 40_000;
    let cluster = Cluster::start(5);
    let hub = usize::from(cluster.nodes[0].internal().view().unwrap().cells[0].hub.0);
    let mut clients = [(); 4].map(|()| cluster.client(hub + 1));
    let pairs = Vec::from_iter((0..KEYS).map(|key| format!("k{key} x")));
    pairs
        .chunks(5000)
        .for_each(|pairs| assert_eq!(clients[0].ask(&format!("MSET {}", pairs.join(" "))), "+OK"));
    let (has_left, begun) = (AtomicBool::new(false), Barrier::new(clients.len() + 1));
    std::thread::scope(|scope| {
        for client in &mut clients {
            scope.spawn(|| {
                begun.wait();
                while !has_left.load(SeqCst) {
                    client.converse(&format!("DBSIZE -> :{KEYS}\nKEYS k7 -> *[\"k7\"]"));
                }
            });
        }
        scopeguard::defer!(has_left.store(true, SeqCst));
        begun.wait();
        std::thread::sleep(Duration::from_millis(100));
        cluster.nodes[hub].shutdown().unwrap();
    });
}
