//! Unusual `WATCH` loops, beside a client that never stops writing their key.

use crate::client::Client;
use crate::cluster::Cluster;
use crate::security::users;
use crate::watch::BOUND;
use harbor_known_bugs::expect_failure;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

const WRITER: &str = "AUTH default-secret";

/// The failed `EXEC`s of one loop on the hash `hot`, which has so many fields. It gives up beyond the bound.
fn failures(login: &str, fields: usize, attempt: impl Fn(&mut Client, usize) -> String) -> usize {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    let (mut client, mut writer, is_over) = (cluster.client(0), cluster.client(0), AtomicBool::new(false));
    assert_eq!([client.ask(login), writer.ask(WRITER)], ["+OK"; 2]);
    writer.ask(&format!("HSET hot{}", String::from_iter((0..fields).map(|field| format!(" {field} 0")))));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                writer.ask("HINCRBY hot 0 1");
            }
        });
        let fails = |number: &usize| {
            client.ask("WATCH hot");
            attempt(&mut client, *number) == "*-1"
        };
        let failures = (0..=BOUND).take_while(fails).count();
        is_over.store(true, SeqCst);
        println!("{failures} failures");
        failures
    })
}

fn think(millis: u64) {
    thread::sleep(Duration::from_millis(millis));
}

#[test]
fn a_client_that_thinks_for_long_gets_a_longer_turn() {
    for millis in [250, 700] {
        let failures = failures(WRITER, 1, |client, _| {
            think(millis);
            client.exec(&["HINCRBY hot 0 1"])
        });
        assert!(failures <= BOUND, "it lost {failures} times, at {millis} ms");
    }
}

#[test]
fn a_read_only_user_gets_a_turn() {
    let failures = failures("AUTH viewer viewer-secret", 1, |client, _| {
        think(50);
        client.exec(&["HGET hot 0"])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

/// Each attempt needs an object that the turn lacks, as it may need a part of a large collection.
#[test]
fn attempts_that_the_turn_loses_do_not_use_up_the_client_s_time() {
    let failures = failures(WRITER, 1, |client, number| {
        think(190);
        client.exec(&["HINCRBY hot 0 1", &format!("SET order:{number} x")])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_loop_on_one_large_collection_fails_at_most_once() {
    expect_failure(69, "it lost", || {
        let failures = failures(WRITER, 20_000, |client, number| {
            think(50);
            client.ask(&format!("HGET hot {}", 1 + number));
            client.exec(&["HINCRBY hot 0 1"])
        });
        assert!(failures <= 1, "it lost {failures} times");
    });
}

#[test]
fn a_loop_may_write_before_its_multi_what_its_block_uses() {
    expect_failure(70, "it lost", || {
        let failures = failures(WRITER, 1, |client, _| {
            client.ask("SET busy 1");
            think(50);
            client.exec(&["HINCRBY hot 0 1", "DEL busy"])
        });
        assert!(failures <= BOUND, "it lost {failures} times");
    });
}
