//! A node whose wall clock is wrong.

use crate::support::{Cluster, eventually};
use std::process::Command;

/// A library that moves the wall clock of the process that preloads it.
const SHIFT: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("SHIFT_S"));
    return result;
}"#;

#[test]
fn a_token_applies_once_though_a_clock_is_an_hour_out() {
    let cluster = Cluster::up("--nodes 3");
    let (source, library) = (cluster.scratch("shift.c"), cluster.scratch("shift.so"));
    std::fs::write(&source, SHIFT).unwrap();
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source]).status().unwrap().success()
    );
    cluster.run("cluster down");
    for (node, shift) in [(0, "0"), (1, "-3600"), (2, "3600")] {
        let mut start = cluster.command(&format!("cluster start --node {node}"));
        assert!(start.env("LD_PRELOAD", &library).env("SHIFT_S", shift).output().unwrap().status.success());
    }
    cluster.wait_until_healthy();
    let time = |node| cluster.redis::<(i64, i64)>(node, "TIME").unwrap().0;
    assert!(time(2) - time(1) > 7000, "the clocks did not move");

    for first in 0..3 {
        for node in [first, 0, 1, 2] {
            let pay = format!("ONCE invoice{first} INCRBY fees{first} 900");
            assert_eq!(eventually(|| cluster.redis::<i64>(node, &pay)), 900);
            // A walk deletes whatever has expired by its node's clock.
            eventually(|| cluster.redis::<u64>(node, "DBSIZE"));
        }
    }
}
