//! A forked child keeps none of its node's locks.

use crate::{Cluster, add, alone};
use harbor_known_bugs::expect_failure;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::fs;
use std::path::PathBuf;

/// The files that a process has open with a lock.
fn locked_by(process: Pid) -> Vec<PathBuf> {
    let folder = PathBuf::from(format!("/proc/{}", process.as_raw_nonzero()));
    let numbers = fs::read_dir(folder.join("fd")).unwrap().map(|entry| entry.unwrap().file_name());
    let is_locked = |number: &_| {
        fs::read_to_string(folder.join("fdinfo").join(number)).is_ok_and(|info| info.contains("FLOCK"))
    };
    numbers.filter(is_locked).flat_map(|number| fs::read_link(folder.join("fd").join(number))).collect()
}

#[test]
fn bug_3182_a_forked_child_keeps_no_lock_on_a_store() {
    alone(|| {
        let cluster = Cluster::start(3, |config, dir| {
            config.nodes.iter_mut().for_each(|node| node.store = Some(dir.path().join("store")));
        });
        cluster.nodes[0].atomically(|tx| add(tx, "berth", 1)).unwrap();
        // SAFETY: the child only makes system calls.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::raise(libc::SIGSTOP);
                libc::_exit(0);
            }
            Pid::from_raw(child).unwrap()
        };
        waitpid(Some(child), WaitOptions::UNTRACED).unwrap();
        let locked = locked_by(child);
        kill_process(child, Signal::KILL).and_then(|()| waitpid(Some(child), WaitOptions::empty())).unwrap();
        expect_failure(3182, "keeps locks", || assert!(locked.is_empty(), "it keeps locks on {locked:?}"));
    });
}
