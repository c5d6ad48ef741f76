//! A paused process finds requests in its sockets whose clients have long given up.

use crate::support::{Cluster, eventually, expect, signal};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

fn threads(pid: u64, file: &str) -> impl Iterator<Item = String> {
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    tasks.flat_map(move |task| std::fs::read_to_string(task.path().join(file)))
}

fn pause(pid: u64) {
    signal(pid, Signal::STOP);
    eventually(|| {
        expect(threads(pid, "stat").all(|state| state.contains(") T ")), || "it still runs".into())
    });
}

#[test]
fn a_server_with_no_client_sleeps_and_yet_tells_a_pause_from_a_client_that_only_sends() {
    let cluster = Cluster::up("--nodes 1");
    let pid = cluster.nodes()[0]["pid"].as_u64().unwrap();
    let send_and_close =
        || TcpStream::connect(cluster.resp_address(0)).unwrap().write_all(b"INCR fees\r\n").unwrap();
    let switches = || {
        let status = threads(pid, "status").find(|status| status.starts_with("Name:\tredis\n")).unwrap();
        status.lines().find(|line| line.starts_with("voluntary_ctxt_switches")).unwrap().to_owned()
    };
    let await_sleep = || {
        eventually(|| {
            let before = switches();
            std::thread::sleep(Duration::from_secs(1));
            expect(switches() == before, || "it still wakes".into())
        })
    };
    await_sleep();
    send_and_close();
    await_sleep();
    pause(pid);
    (0..100).for_each(|_| send_and_close());
    std::thread::sleep(Duration::from_secs(1));
    signal(pid, Signal::CONT);
    await_sleep();
    assert_eq!(cluster.redis::<i64>(0, "GET fees").unwrap(), 1);
}

#[test]
fn a_node_that_was_paused_runs_nothing_for_a_client_that_has_hung_up_meanwhile() {
    for (flags, node) in [("--nodes 1", 0), ("--nodes 3", 2)] {
        let cluster = Cluster::up(flags);
        let pid = cluster.nodes()[usize::from(node)]["pid"].as_u64().unwrap();
        let connect = || TcpStream::connect(cluster.resp_address(node)).unwrap();
        let increment = |mut stream: TcpStream| stream.write_all(b"INCR fees\r\n").map(|()| stream).unwrap();
        let reply = |stream: &TcpStream| BufReader::new(stream).lines().next().unwrap().unwrap();
        let old = increment(connect());
        assert_eq!(reply(&old), ":1");
        pause(pid);
        drop(increment(old));
        (0..100).for_each(|_| drop(increment(connect())));
        let stayer = increment(connect());
        std::thread::sleep(Duration::from_secs(1));
        signal(pid, Signal::CONT);
        assert!(reply(&stayer).starts_with(':'));
        eventually(|| {
            let clients: String = cluster.redis(node, "INFO clients").unwrap();
            expect(clients.contains("connected_clients:2\r"), || clients)
        });
        assert_eq!(cluster.redis::<i64>(node, "GET fees").unwrap(), 2);
    }
}

#[test]
fn a_node_that_had_no_client_runs_nothing_that_was_abandoned_at_the_end_of_its_pause() {
    let cluster = Cluster::up("--nodes 1");
    let (pid, address) = (cluster.nodes()[0]["pid"].as_u64().unwrap(), cluster.resp_address(0));
    pause(pid);
    std::thread::sleep(Duration::from_secs(1));
    let mut client = TcpStream::connect(address).unwrap();
    client.write_all(b"INCR fees\r\n").unwrap();
    client.shutdown(std::net::Shutdown::Write).unwrap();
    signal(pid, Signal::CONT);
    let reply = BufReader::new(client).lines().next().unwrap().unwrap();
    assert!(reply.starts_with("-TRYAGAIN "), "{reply}");
}
