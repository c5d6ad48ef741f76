//! A body that takes longer than its limit is given up.

use super::cluster_for_guests;
use harbor::{Error, Failure, Result, Tx};
use harbor_known_bugs::expect_failure;
use std::time::{Duration, Instant};

/// How many of five such bodies commit.
fn commits(limit_ms: f64, body: fn(&mut Tx) -> Result<()>) -> usize {
    let cluster = cluster_for_guests(1, |config| config.settings.body_limit_ms = Some(limit_ms));
    let commits = |_: &u8| match cluster.nodes[0].transaction().writes(["berth"]).run(body) {
        Err(Error::Failed(Failure::TimeLimit)) => false,
        outcome => outcome.map(|()| true).unwrap(),
    };
    (0..5).filter(commits).count()
}

#[test]
fn bug_4206_a_body_cannot_take_three_times_a_short_limit() {
    let commits = commits(10.0, |tx| {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(30) {}
        tx.set_raw("berth", "Aurora")
    });
    expect_failure(4206, "past the limit", || assert_eq!(commits, 0, "they ran past the limit"));
}

#[test]
fn bug_4216_a_body_is_charged_for_short_naps_between_its_discoveries() {
    let commits = commits(200.0, |tx| {
        (0..400).try_for_each(|page| {
            std::thread::sleep(Duration::from_millis(1));
            tx.get_raw(format!("page {page}")).map(drop)
        })
    });
    expect_failure(4216, "past the limit", || assert_eq!(commits, 0, "they ran past the limit"));
}
