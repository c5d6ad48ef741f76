//! Waiters in processes of their own, which are killed and frozen; and what a child inherits.

use crate::{TIMEOUT, add, describe, eventually};
use harbor::{Config, Harbor, NodeId, Object, Queue};
use rustix::net::{getsockname, sockopt::socket_acceptconn};
use rustix::process::{Pid, Signal, kill_process};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const CRANES: u16 = 4;

/// A node with a queue of its own, so that no other can make up for a wake-up that it loses.
struct Crane(Child);

impl Crane {
    fn start(file: &Path, id: u16) -> Crane {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "--ignored", "processes::be_a_crane"]).env("CLUSTER", file);
        Crane(
            command.env("CRANE", id.to_string()).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap(),
        )
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Crane {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
#[ignore = "it is a process that another test starts"]
fn be_a_crane() {
    let (Ok(file), Ok(id)) = (std::env::var("CLUSTER"), std::env::var("CRANE")) else { return };
    let node = Harbor::start(Config::load(file).unwrap(), NodeId(id.parse().unwrap())).unwrap();
    for _ in 0..3 {
        let (node, id) = (node.clone(), id.clone());
        let work = move |tx: &mut harbor::Tx| match Queue::<i64>::new(format!("jobs/{id}")).pop_front(tx)? {
            Some(weight) => add(tx, "lifted", weight),
            None => tx.retry(),
        };
        std::thread::spawn(move || {
            loop {
                _ = node.atomically(work.clone());
            }
        });
    }
    // It ends with the test.
    std::io::stdin().lines().for_each(drop);
}

#[test]
fn each_job_is_taken_once_while_each_process_is_frozen_and_killed_in_turn() {
    let dir = tempfile::tempdir().unwrap();
    let (mut config, file) = (describe(CRANES + 1, &dir), dir.path().join("cluster.toml"));
    config.settings.cell_size = Some(3);
    config.nodes.iter().for_each(|node| Harbor::found(&config, node.id).unwrap());
    config.save(&file).unwrap();
    let mut cranes = Vec::from_iter((0..CRANES).map(|id| Crane::start(&file, id)));
    let planner = Harbor::start(config, NodeId(CRANES)).unwrap();
    planner.wait_until_serving(TIMEOUT).unwrap();
    let (mut lifted, mut planned) = (planner.follow(&Object::<i64>::new("lifted")), 0);
    let mut plan = || {
        let weight = fastrand::i64(1..1 << 40);
        let push = move |tx: &mut harbor::Tx| {
            (0..CRANES).try_for_each(|id| Queue::new(format!("jobs/{id}")).push_back(tx, &weight))
        };
        eventually(|| planner.transaction().token(weight.to_le_bytes()).run(push).is_ok());
        planned += weight * i64::from(CRANES);
        planned
    };
    let mut await_lifting = |planned| loop {
        match lifted.next_within(TIMEOUT).unwrap() {
            Ok(Some(sum)) if sum >= planned => break assert_eq!(sum, planned, "a job was taken twice"),
            Ok(_) => {}
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
    };
    for id in 0..CRANES {
        await_lifting(plan());
        cranes[usize::from(id)].signal(Signal::STOP);
        let planned = plan();
        // For long enough to be fenced, or to lose its roles.
        std::thread::sleep(Duration::from_millis(700));
        cranes[usize::from(id)].signal(Signal::CONT);
        await_lifting(planned);
        cranes[usize::from(id)].signal(Signal::KILL);
        let planned = plan();
        cranes[usize::from(id)] = Crane::start(&file, id);
        await_lifting(planned);
    }
}

/// A child has copies of its parent's descriptors from `fork` until `exec`.
fn copy_of_listener(address: &str) -> OwnedFd {
    let address = address.parse::<SocketAddr>().unwrap();
    let names = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().file_name());
    let numbers = names.map(|name| name.to_str().unwrap().parse().unwrap());
    // SAFETY: each is only asked what it is, which fails harmlessly if it has been closed. The one that is copied stays
    // open for as long as its node runs.
    let mut all = numbers.map(|number| unsafe { BorrowedFd::borrow_raw(number) });
    let listens = |fd: &BorrowedFd| {
        getsockname(fd).is_ok_and(|name| name == address.into()) && socket_acceptconn(fd) == Ok(true)
    };
    all.find(listens).unwrap().try_clone_to_owned().unwrap()
}

#[test]
fn a_node_starts_again_though_its_program_was_starting_a_child_as_it_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = describe(1, &dir);
    let peer = config.nodes[0].peer.clone().unwrap();
    let http = config.nodes[0].metrics.insert(peer.replace(":7100", ":9100")).clone();
    let node = Harbor::start(config.clone(), NodeId(0)).unwrap();
    let copies = [&peer, &http].map(|address| copy_of_listener(address));
    node.halt();
    assert!(TcpStream::connect(&http).is_err(), "the HTTP port is still open");
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        drop(copies);
    });
    Harbor::start(config, NodeId(0)).unwrap();
}
