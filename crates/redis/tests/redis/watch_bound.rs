//! Unusual `WATCH` loops, beside a client that never stops writing their key.

use crate::client::Client;
use crate::cluster::Cluster;
use crate::security::users;
use crate::watch::BOUND;
use harbor_known_bugs::expect_failure;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

const WRITER: &str = "AUTH default-secret";
/// The bound is for clients that take less than this for an attempt.
const TURN: Duration = Duration::from_millis(500);

/// The failed `EXEC`s of one loop on the hash `hot`, which has so many fields. It gives up beyond the bound.
fn failures(login: &str, fields: usize, attempt: impl Fn(&mut Client, usize) -> String) -> usize {
    // A busy machine can make any client too slow. Such a loop shows nothing if it loses.
    let mut loops = (0..10).map(|_| one_loop(login, fields, &attempt));
    loops.find(|&(failures, slowest)| failures <= BOUND || slowest < TURN).expect("every loop was too slow").0
}

/// Its failures, and how long its slowest attempt took.
fn one_loop(login: &str, fields: usize, attempt: impl Fn(&mut Client, usize) -> String) -> (usize, Duration) {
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
        let mut slowest = Duration::ZERO;
        let fails = |number: &usize| {
            let began = Instant::now();
            client.ask("WATCH hot");
            let reply = attempt(&mut client, *number);
            slowest = slowest.max(began.elapsed());
            reply == "*-1"
        };
        let failures = (0..=BOUND).take_while(fails).count();
        is_over.store(true, SeqCst);
        println!("{failures} failures");
        (failures, slowest)
    })
}

fn think(millis: u64) {
    thread::sleep(Duration::from_millis(millis));
}

#[test]
fn a_client_may_think_for_longer_than_a_first_turn_lasts() {
    let failures = failures(WRITER, 1, |client, _| {
        think(250);
        client.exec(&["HINCRBY hot 0 1"])
    });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn no_client_earns_a_turn_that_keeps_a_writer_out_for_long() {
    let cluster = Cluster::start(1);
    let (mut client, mut writer) = (cluster.client(0), cluster.client(0));
    for attempt in 0..=BOUND {
        client.ask("WATCH hot");
        writer.send(b"INCR hot\r\n");
        think(1200);
        assert_eq!(client.exec(&["PING"]), "*-1", "the writer waited for all of attempt {attempt}");
        writer.reply();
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
        let (failures, _) = one_loop(WRITER, 20_000, |client, number| {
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
        let (failures, _) = one_loop(WRITER, 1, |client, _| {
            client.ask("SET busy 1");
            think(50);
            client.exec(&["HINCRBY hot 0 1", "DEL busy"])
        });
        assert!(failures <= BOUND, "it lost {failures} times");
    });
}
