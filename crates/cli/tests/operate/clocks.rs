//! A node whose wall clock is wrong.

use crate::support::{Cluster, connect, eventually};
use std::process::Command;
use std::time::UNIX_EPOCH;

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

/// And one that sets it back by a second whenever it is read.
const SLIP: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static _Atomic long readings;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= readings++;
    return result;
}"#;

/// And one that is an hour ahead while a file exists.
const AHEAD: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("AHEAD_IF"), F_OK)) time->tv_sec += 3600;
    return result;
}"#;

fn compile(cluster: &Cluster, code: &str) -> String {
    let (source, library) = (cluster.scratch("clock.c"), cluster.scratch("clock.so"));
    std::fs::write(&source, code).unwrap();
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source]).status().unwrap().success()
    );
    library
}

#[test]
fn top_goes_on_after_the_clock_is_put_back() {
    let cluster = Cluster::only_a_file(1);
    let (library, switch) = (compile(&cluster, AHEAD), cluster.scratch("ahead"));
    std::fs::write(&switch, "").unwrap();
    let mut start = cluster.command("cluster start --node 0");
    assert!(start.env("LD_PRELOAD", library).env("AHEAD_IF", &switch).output().unwrap().status.success());
    cluster.wait_until_healthy();
    let newest_sample_is_ahead = || {
        let top = cluster.command("top --json").output().unwrap().stdout;
        let at = serde_json::from_slice::<serde_json::Value>(&top).ok()?["history"].as_array()?.last()?["at"]
            .as_f64()?;
        Some(at > UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 1800.0)
    };
    eventually(|| newest_sample_is_ahead().filter(|&is| is).ok_or("the clock did not move"));
    std::fs::remove_file(switch).unwrap();
    eventually(|| newest_sample_is_ahead().filter(|&is| !is).ok_or("it shows an old sample"));
}

#[test]
fn time_runs_on_in_a_script_though_the_clock_steps_back() {
    let cluster = Cluster::up("--nodes 1");
    let library = compile(&cluster, SLIP);
    cluster.run("cluster down");
    assert!(
        cluster
            .command("cluster start --node 0")
            .env("LD_PRELOAD", library)
            .output()
            .unwrap()
            .status
            .success()
    );
    let script = "local function now() local t = redis.call('TIME') return t[1] * 1e6 + t[2] end
                  local began = now() while now() - began < 10000 do end return 1";
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    let mut connection = connect(&cluster.resp_address(0)).unwrap();
    assert_eq!(redis::cmd("EVAL").arg(script).arg(0).query::<i64>(&mut connection).unwrap(), 1);
}

#[test]
fn a_token_applies_once_though_a_clock_is_an_hour_out() {
    let cluster = Cluster::up("--nodes 3");
    let library = compile(&cluster, SHIFT);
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

#[test]
fn nodes_with_tls_serve_though_their_clocks_are_at_1970() {
    let cluster = Cluster::only_a_file(3);
    let (library, mut config) = (compile(&cluster, SHIFT), cluster.config());
    let tls = harbor::tls::generate(&config, &cluster.dir().join("tls")).unwrap();
    config.tls = Some(harbor::config::Tls { clients: false, ..tls });
    config.save(cluster.dir().join("cluster.toml")).unwrap();
    let shift = format!("-{}", UNIX_EPOCH.elapsed().unwrap().as_secs() - 60);
    for node in 0..3 {
        let mut start = cluster.command(&format!("cluster start --node {node}"));
        assert!(start.env("LD_PRELOAD", &library).env("SHIFT_S", &shift).output().unwrap().status.success());
    }
    cluster.wait_until_healthy();
    assert!(cluster.redis::<(i64, i64)>(0, "TIME").unwrap().0 < 86_400, "the clock did not move");
    eventually(|| cluster.redis::<()>(1, "SET berth:1 Aurora"));
}
