//! What a wrong clock or a pause must not change.

use crate::cluster::{Cluster, eventually};
use crate::tampered::{self, say};
use harbor::Tx;
use harbor_redis::Session;
use std::time::{Duration, SystemTime};

const DAY: i64 = 24 * 3_600_000;

fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

pub fn three_days_ahead(cluster: &Cluster) -> Session {
    tampered::session(cluster, |body, done| {
        let ahead = move |tx: &mut Tx| {
            tx.simulate(|| unix_millis() + 3 * DAY, fastrand::Rng::new());
            body(tx)
        };
        Some((Box::new(ahead), done))
    })
}

/// The pause comes when the run has stamped its receipt, and before the commit.
#[test]
fn a_token_is_remembered_for_its_retention_from_its_commit() {
    let retention = Duration::from_secs(1);
    let cluster = Cluster::start_with(1, |config, _| config.settings.token_retention_s = Some(1.0));
    let mut paused = tampered::session(&cluster, move |body, done| {
        let pausing = move |tx: &mut Tx| body(tx).inspect(|_| std::thread::sleep(retention * 11 / 10));
        Some((Box::new(pausing), done))
    });
    let first = say(&mut paused, "ONCE invoice INCR fees");
    let repeat = cluster.client(0).ask("ONCE invoice INCR fees");
    assert_ne!(repeat, ":2", "it ran again after {first}");
}

#[test]
fn anothers_wrong_clock_fails_no_exec() {
    let cluster = Cluster::start(1);
    let mut watcher = cluster.client(0);
    watcher.ask("WATCH berth");
    say(&mut three_days_ahead(&cluster), "GET berth");
    let reply = watcher.exec(&["INCR berth"]);
    assert_ne!(reply, "*-1", "nobody wrote");
}

#[test]
fn a_wrong_clock_leaves_no_lasting_placeholder() {
    let cluster = Cluster::start(1);
    say(&mut three_days_ahead(&cluster), "WATCH berth; UNWATCH");
    let mut stored = cluster.nodes[0].internal().snapshot_stored().flatten().flatten();
    let lasts = stored.any(|entry| entry.envelope.expires > Some(unix_millis() + DAY));
    assert!(!lasts, "it stays for days");
}

/// Its node is paused for nine hours once it has the snapshot, and the lease is renewed at once.
#[test]
fn a_paused_reader_is_told_a_ttl_that_the_key_has_had() {
    let cluster = Cluster::start(1);
    cluster.client(0).ask("SET lease mine EX 36000");
    let holder = std::sync::Arc::new(std::sync::Mutex::new(Some(cluster.client(0))));
    let mut paused = tampered::session(&cluster, move |body, done| {
        let holder = holder.clone();
        let late = move |tx: &mut Tx| {
            holder.lock().unwrap().take().map(|mut holder| holder.ask("EXPIRE lease 360000"));
            tx.simulate(|| unix_millis() + 9 * DAY / 24, fastrand::Rng::new());
            body(tx)
        };
        Some((Box::new(late), done))
    });
    let told = say(&mut paused, "TTL lease");
    let left: i64 = told.trim_matches(|it: char| !it.is_ascii_digit()).parse().unwrap();
    assert!(left > 9 * 3600, "it was told {told}");
}

#[test]
fn anothers_wrong_clock_forgets_no_script() {
    let cluster = Cluster::start(1);
    cluster.client(0).ask("EVAL return(7) 0");
    let again = format!("EVALSHA {} 0", sha1_smol::Sha1::from("return(7)").hexdigest());
    say(&mut three_days_ahead(&cluster), &again);
    assert_eq!(cluster.client(0).ask(&again), ":7");
}

#[test]
fn no_client_notices_that_the_sweeper_has_dated_what_it_uses() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.pipeline(&["EVAL return(7) 0", "ONCE invoice INCR fees", "WATCH berth"]);
    let stored = || Vec::from_iter(cluster.nodes[0].internal().snapshot_stored().flatten().flatten());
    let is_dated = |entry: &harbor::Entry| match entry.envelope.kind {
        harbor::Kind::Placeholder => !entry.value.is_empty(),
        _ => entry.key == b"fees" || entry.envelope.expires > Some(harbor::internal::Age::NEW),
    };
    eventually("all is dated", || stored().iter().all(is_dated));
    let dated = stored();
    cluster.client(0).converse("EVAL return(7) 0 -> :7\nONCE invoice INCR fees -> :1\nWATCH berth -> +OK");
    assert_eq!(stored(), dated, "none of that needs a write");
    assert_eq!(client.exec(&["INCR berth"]), "*[:1]");
}
