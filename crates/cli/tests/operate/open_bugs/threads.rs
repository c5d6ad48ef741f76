//! A moment in which the system gives a node no new thread.

use super::{Process, happens_within};
use crate::support::{Cluster, eventually, signal};
use rustix::process::Signal;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

/// It stands in for a limit on tasks, which does not bind root.
const LIMIT: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *start, void *argument) {
    int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("NO_THREADS_IF"), F_OK) ? create(thread, attributes, start, argument) : EAGAIN;
}"#;

/// Returns the file that refuses the command and its children threads while it exists.
fn limit(cluster: &Cluster, command: &mut Command) -> String {
    let [source, library, switch] = ["limit.c", "limit.so", "no-threads"].map(|name| cluster.scratch(name));
    fs::write(&source, LIMIT).unwrap();
    let compiled = Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source, "-ldl"]).status();
    assert!(compiled.unwrap().success());
    command.env("LD_PRELOAD", library).env("NO_THREADS_IF", &switch);
    switch
}

/// Starts a lone node, and refuses it threads for a second from the `event` on.
fn at_the_limit(cluster: &Cluster, event: impl FnOnce(&Process)) -> Process {
    let mut node = Command::new(env!("CARGO_BIN_EXE_harbor"));
    node.args(["node", "--id", "0", "--config"]).arg(cluster.dir().join("cluster.toml"));
    let switch = limit(cluster, node.stdout(Stdio::null()).stderr(Stdio::null()));
    let node = Process(node.spawn().unwrap());
    eventually(|| TcpStream::connect(cluster.http_address(0)));
    cluster.wait_until_healthy();

    fs::write(&switch, "").unwrap();
    event(&node);
    std::thread::sleep(Duration::from_secs(1));
    fs::remove_file(switch).unwrap();
    node
}

#[test]
fn the_redis_port_outlasts_a_first_client_at_the_limit_of_threads() {
    let (cluster, mut clients) = (Cluster::only_a_file(1), Vec::new());
    let _node = at_the_limit(&cluster, |_| {
        clients.extend(TcpStream::connect(cluster.resp_address(0)));
        clients.iter_mut().for_each(|client| _ = client.write_all(b"INCR visits\r\n"));
    });
    let answers = happens_within(3, || cluster.redis::<()>(0, "INCR visits").is_ok());
    assert!(answers, "the port is dead");
}

#[test]
fn a_second_signal_stops_a_node_that_had_the_first_at_the_limit_of_threads() {
    let cluster = Cluster::only_a_file(1);
    let terminate = |node: &Process| signal(node.0.id().into(), Signal::TERM);
    let mut node = at_the_limit(&cluster, terminate);
    terminate(&node);
    assert!(node.ends_within(3), "it runs on");
}

#[test]
fn sweeping_resumes_after_a_failover_at_the_limit_of_threads() {
    let cluster = Cluster::not_yet();
    let mut up = cluster.command("cluster up --nodes 3");
    let switch = limit(&cluster, &mut up);
    assert!(up.output().unwrap().status.success());
    let pids = Vec::from_iter(cluster.nodes().iter().filter_map(|node| node["pid"].as_u64()));
    let sweeps = |pid: &&u64| {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads.any(|thread| fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"harbor-sweep\n"))
    };
    let sweeper = || *eventually(|| pids.iter().find(sweeps).ok_or("nobody sweeps"));
    let root = sweeper();
    fs::write(&switch, "").unwrap();
    signal(root, Signal::KILL);
    eventually(|| (0..3).find(|&node| cluster.log(node).contains("cannot sweep")).ok_or("nobody has tried"));
    fs::remove_file(switch).unwrap();
    assert_ne!(sweeper(), root);
}
