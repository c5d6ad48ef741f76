//! Waiters in processes of their own, which are killed and frozen.

use crate::{TIMEOUT, add, describe, eventually};
use harbor::{Config, Harbor, NodeId, Object, Queue};
use rustix::process::{Pid, Signal, kill_process};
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
