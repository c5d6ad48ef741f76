//! A paused process finds requests in its sockets whose clients have long given up.

use crate::support::{Cluster, eventually, expect, signal};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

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
        signal(pid, Signal::STOP);
        eventually(|| {
            let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let mut states = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("stat")));
            expect(states.all(|state| state.contains(") T ")), || "it still runs".into())
        });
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
