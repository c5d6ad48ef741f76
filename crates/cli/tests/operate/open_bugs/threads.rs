//! A moment in which the system gives a node no new thread.

use super::{Process, happens_within};
use crate::support::{Cluster, signal};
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

/// Starts a lone node, and refuses it threads for a second from the `event` on.
fn at_the_limit(cluster: &Cluster, event: impl FnOnce(&Process)) -> Process {
    let [source, library, switch] = ["limit.c", "limit.so", "no-threads"].map(|name| cluster.scratch(name));
    fs::write(&source, LIMIT).unwrap();
    let compiled = Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source, "-ldl"]).status();
    assert!(compiled.unwrap().success());
    let mut node = Command::new(env!("CARGO_BIN_EXE_harbor"));
    node.args(["node", "--id", "0", "--config"]).arg(cluster.dir().join("cluster.toml"));
    node.env("LD_PRELOAD", library).env("NO_THREADS_IF", &switch).stdout(Stdio::null()).stderr(Stdio::null());
    let node = Process(node.spawn().unwrap());
    crate::support::eventually(|| TcpStream::connect(cluster.http_address(0)));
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
