//! What a wrong clock or a pause must not change. Each test is expected to fail.

use crate::cluster::Cluster;
use crate::tampered::{self, say};
use harbor::Tx;
use harbor_known_bugs::expect_failure;
use harbor_redis::Session;
use std::time::{Duration, SystemTime};

const DAY: i64 = 24 * 3_600_000;

fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

fn three_days_ahead(cluster: &Cluster) -> Session {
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
    expect_failure(833, "ran again", || assert_ne!(repeat, ":2", "it ran again after {first}"));
}

#[test]
fn anothers_wrong_clock_fails_no_exec() {
    let cluster = Cluster::start(1);
    let mut watcher = cluster.client(0);
    watcher.ask("WATCH berth");
    say(&mut three_days_ahead(&cluster), "GET berth");
    let reply = watcher.exec(&["INCR berth"]);
    expect_failure(834, "nobody wrote", || assert_ne!(reply, "*-1", "nobody wrote"));
}

#[test]
fn a_wrong_clock_leaves_no_lasting_placeholder() {
    let cluster = Cluster::start(1);
    say(&mut three_days_ahead(&cluster), "WATCH berth; UNWATCH");
    let mut stored = cluster.nodes[0].internal().snapshot_stored().flatten().flatten();
    let lasts = stored.any(|entry| entry.envelope.expires > Some(unix_millis() + DAY));
    expect_failure(834, "for days", || assert!(!lasts, "it stays for days"));
}
