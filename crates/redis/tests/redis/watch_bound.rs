//! Unusual `WATCH` loops, beside a client that never stops writing their key.
//!
//! Those whose bound depends on time are in the simulator: `crates/sim/src/random/redis/watch_bound.rs`.

use crate::client::Client;
use crate::cluster::Cluster;
use crate::watch::BOUND;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

/// The failed `EXEC`s of one loop on the hash `hot`, which has so many fields. It gives up beyond the bound.
fn failures(fields: usize, attempt: impl Fn(&mut Client, usize) -> String) -> usize {
    failures_in(Cluster::start(1), fields, attempt)
}

fn failures_in(cluster: Cluster, fields: usize, attempt: impl Fn(&mut Client, usize) -> String) -> usize {
    let (mut client, mut writer, is_over) = (cluster.client(0), cluster.client(0), AtomicBool::new(false));
    writer.ask(&format!("HSET hot{}", String::from_iter((0..fields).map(|field| format!(" {field} 0")))));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                writer.ask("HINCRBY hot 0 1");
            }
        });
        scopeguard::defer!(is_over.store(true, SeqCst));
        let fails = |number: &usize| {
            client.ask("WATCH hot");
            attempt(&mut client, *number) == "*-1"
        };
        let failures = (0..=BOUND).take_while(fails).count();
        println!("{failures} failures");
        failures
    })
}

fn think(millis: u64) {
    thread::sleep(Duration::from_millis(millis));
}

/// It fails only once unless this thread is kept from running. The simulator checks that.
#[test]
fn a_loop_on_one_large_collection_ends() {
    let failures = failures(20_000, |client, number| {
        think(50);
        client.ask(&format!("HGET hot {}", 1 + number));
        client.exec(&["HINCRBY hot 0 1"])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

/// Outside the turn, the script would wait for it.
#[test]
fn a_loop_may_read_its_key_by_a_script_that_does_not_declare_it() {
    let failures = failures(1, |client, _| {
        client.call(&["EVAL", "return redis.call('hget', 'hot', '0')", "0"]);
        think(50);
        client.exec(&["HINCRBY hot 0 1"])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_loop_may_write_before_its_multi_what_its_block_uses() {
    let failures = failures(1, |client, _| {
        client.ask("SET busy 1");
        think(50);
        client.exec(&["HINCRBY hot 0 1", "DEL busy"])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_watch_loop_whose_turns_meet_the_time_limit_is_told_so() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(150.0));
    let failures = failures_in(cluster, 1, |client, _| {
        think(50);
        let reply = client.exec(&["EVAL repeat\tuntil(false) 1 hot"]);
        assert!(reply == "*-1" || reply.contains("time limit"), "{reply}");
        reply
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}
