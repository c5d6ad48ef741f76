//! `status`, `/ready` and `write-off` go by evidence that a majority works now.

use crate::support::{Cluster, eventually, expect, signal};
use harbor::{Harbor, NodeId};
use rustix::process::Signal;
use std::fs::File;
use std::io::{PipeReader, PipeWriter, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

#[test]
fn status_counts_a_node_with_no_port_only_once_it_has_caught_up() {
    let cluster = Cluster::only_a_file(3);
    let mut config = cluster.config();
    config.nodes[2].metrics = None;
    config.save(cluster.dir().join("cluster.toml")).unwrap();
    let start = |id| Harbor::start(cluster.config(), NodeId(id)).unwrap();
    let mut nodes = Vec::from_iter((0..3).map(start));
    eventually(|| {
        // The leader must have a port, to speak for it.
        if nodes[2].internal().status().views.leader == Some(NodeId(2)) {
            nodes.pop();
            nodes.push(start(2));
        }
        expect(cluster.json("status")["can_lose"] == 1, || cluster.run("status"))
    });
    for key in 0..200 {
        nodes[0].atomically(move |tx| tx.set_raw(format!("crate:{key}"), vec![7; 100_000])).unwrap();
    }
    nodes.pop();
    cluster.wait_for_states("up up down");
    std::fs::remove_dir_all(&cluster.config().nodes[2].data_dir).unwrap();
    let emptied = start(2);
    eventually(|| {
        let is_counted = cluster.json("status")["can_lose"] == 1;
        let has_caught_up = emptied.internal().status().log.caught_up;
        assert!(has_caught_up || !is_counted, "status counts a node that has not caught up");
        expect(has_caught_up, || cluster.run("status"))
    });
}

/// A node of one or two hands nothing over. It refuses new transactions all the same.
#[test]
fn a_node_that_is_shutting_down_is_not_ready() {
    for size in [1, 3] {
        let cluster = Cluster::only_a_file(size);
        let mut config = cluster.config();
        config.settings.body_limit_ms = Some(600_000.0);
        let nodes = Vec::from_iter((0..size).map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap()));
        let readiness = || cluster.http(0, "GET /ready", None);
        eventually(|| expect(readiness().0 == 200, || readiness().1));
        // An open transaction keeps it running.
        let ((began, has_begun), (end, may_end)) = (mpsc::channel(), mpsc::channel::<()>());
        let may_end = std::sync::Mutex::new(may_end);
        let body = move |_: &mut harbor::Tx| {
            _ = (began.send(()), may_end.lock().unwrap().recv());
            Ok(())
        };
        nodes[0].transaction().submit(body, |_, _| {});
        has_begun.recv().unwrap();
        let node = nodes[0].clone();
        let shutdown = std::thread::spawn(move || node.shutdown());
        eventually(|| expect(readiness().1.contains("stopping"), || readiness().1));
        assert_eq!(readiness().0, 503);
        drop(end);
        _ = shutdown.join().unwrap();
    }
}

#[test]
fn idle_nodes_with_no_majority_are_not_ready_and_a_write_off_starts_them() {
    let cluster = Cluster::up("--nodes 5");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    let is_plain = |node: &&serde_json::Value| node["roles"].as_array().unwrap().is_empty();
    let plain =
        Vec::from_iter(cluster.nodes().iter().filter(is_plain).map(|node| node["id"].as_u64().unwrap()));
    let (idle, dead) = (plain[0], plain[1]);
    let others = Vec::from_iter((0..5).filter(|node| ![idle, dead].contains(node)));
    // Paused first, so that no view changes in between.
    cluster.run("cluster fault pause nodes:0-5");
    for node in [dead, others[0], others[2]] {
        cluster.run(&format!("cluster fault kill nodes:{node}-{}", node + 1));
    }
    cluster.run("cluster fault heal");
    eventually(|| expect(cluster.http(idle as u16, "GET /ready", None).0 == 503, || "it is ready".into()));
    for node in [others[0], others[2]] {
        cluster.run(&format!("cluster start --node {node}"));
    }
    assert_eq!(cluster.json("status")["health"], "unavailable");
    cluster.run(&format!("cluster write-off --node {dead}"));
    assert_eq!(eventually(|| cluster.redis::<String>(idle as u16, "GET berth:1")), "Aurora");
}

#[test]
fn a_node_whose_log_cannot_be_written_serves_and_stops() {
    let cluster = Cluster::only_a_file(1);
    let mut node = node_logging_to(&cluster, File::options().write(true).open("/dev/full").unwrap());
    eventually(|| {
        assert_eq!(node.try_wait().unwrap(), None);
        cluster.redis::<()>(0, "SET berth:1 Aurora")
    });
    signal(node.id().into(), Signal::TERM);
    assert!(eventually(|| node.try_wait().unwrap().ok_or("it still runs")).success());
}

#[test]
fn a_node_whose_log_nobody_reads_serves_and_stops() {
    let (cluster, (_unread, pipe)) = (Cluster::only_a_file(1), full_pipe());
    let mut node = node_logging_to(&cluster, pipe);
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    // A second is refused the directory, and has an error to print.
    let (_unread, pipe) = full_pipe();
    let mut second = node_logging_to(&cluster, pipe);
    assert_eq!(eventually(|| second.try_wait().unwrap().ok_or("the second still runs")).code(), Some(1));
    signal(node.id().into(), Signal::TERM);
    assert!(eventually(|| node.try_wait().unwrap().ok_or("it still runs")).success());
}

#[test]
fn a_log_that_is_read_late_has_the_first_words_and_the_last() {
    let (cluster, (reader, pipe)) = (Cluster::only_a_file(1), full_pipe());
    let mut node = node_logging_to(&cluster, pipe);
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    let log = std::thread::spawn(|| std::io::read_to_string(reader).unwrap());
    signal(node.id().into(), Signal::TERM);
    assert!(node.wait().unwrap().success());
    let log = log.join().unwrap();
    assert!(log.contains(r#""started""#) && log.lines().last().unwrap().contains(r#""stopped""#), "{log}");
}

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

fn node_logging_to(cluster: &Cluster, stderr: impl Into<Stdio>) -> Child {
    Command::new(env!("CARGO_BIN_EXE_harbor"))
        .args(["node", "--id", "0", "--die-with", &std::process::id().to_string(), "--config"])
        .arg(cluster.dir().join("cluster.toml"))
        .stderr(stderr)
        .spawn()
        .unwrap()
}
