//! A model of one shard's log under the main job's writes: how long is it, and how much does trimming add?
//!
//! All objects have one size, so lengths are counted in objects.

use std::collections::VecDeque;

const OBJECTS: usize = 200_000;
const HOT: usize = 2_000;
const WRITES_PER_ROUND: usize = 1_100;
const ROUNDS: usize = 20_000;

#[derive(Clone, Copy)]
enum Policy {
    /// Log the whole table over and over, at this share of the writes. Trim after each pass.
    WholeTable(f64),
    /// The same, but leave out what has been written since the pass began.
    SkipWritten(f64),
    /// Harbor's: once the log is this many times the table, log again only what its old end still holds.
    OldEnd(f64),
}

pub fn run() {
    println!("policy,setting,mean_log_over_table,peak_log_over_table,added_percent");
    for share in [0.125, 0.25, 0.5, 1.0] {
        measure("whole table", share, Policy::WholeTable(share));
        measure("skip written", share, Policy::SkipWritten(share));
    }
    for growth in [1.5, 2.0, 2.5, 3.0, 4.0] {
        measure("old end", growth, Policy::OldEnd(growth));
    }
}

fn measure(name: &str, setting: f64, policy: Policy) {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut logged = vec![0; OBJECTS];
    // The length of each round from `base` on.
    let (mut log, mut base) = (VecDeque::from([OBJECTS]), 0);
    let (mut target, mut cursor) = (0, OBJECTS);
    let (mut lengths, mut added) = (Vec::new(), 0);
    for round in 1..ROUNDS {
        for _ in 0..WRITES_PER_ROUND {
            logged[if rng.f64() < 0.4 { rng.usize(..HOT) } else { rng.usize(HOT..OBJECTS) }] = round;
        }
        let length: usize = log.iter().sum();
        let (share, next_target) = match policy {
            Policy::WholeTable(share) | Policy::SkipWritten(share) => (share, round),
            Policy::OldEnd(growth) => {
                let budget = growth * OBJECTS as f64;
                let excess = length as f64 / budget - 1.0;
                let trimmed = if excess > 0.0 { rounds_in(&log, (excess + 0.125) * budget) } else { 0 };
                (0.125 + 2.0 * excess.clamp(0.0, 1.0), base + trimmed)
            }
        };
        if cursor == OBJECTS && next_target > base {
            (target, cursor) = (next_target, 0);
        }
        let mut slice = 0;
        while cursor < OBJECTS && (slice as f64) < share * WRITES_PER_ROUND as f64 {
            if logged[cursor] < target || matches!(policy, Policy::WholeTable(_)) {
                logged[cursor] = round;
                slice += 1;
            }
            cursor += 1;
        }
        log.push_back(WRITES_PER_ROUND + slice);
        if cursor == OBJECTS {
            log.drain(..target - base);
            base = target;
        }
        if round >= ROUNDS / 4 {
            lengths.push(length as f64 / OBJECTS as f64);
            added += slice;
        }
    }
    let mean = lengths.iter().sum::<f64>() / lengths.len() as f64;
    let peak = lengths.iter().copied().fold(0.0, f64::max);
    let percent = 100.0 * added as f64 / (lengths.len() * WRITES_PER_ROUND) as f64;
    println!("{name},{setting},{mean:.2},{peak:.2},{percent:.1}");
}

/// How many of the oldest rounds it takes to hold this many objects.
fn rounds_in(log: &VecDeque<usize>, objects: f64) -> usize {
    let mut sum = 0;
    let enough = log.iter().position(|length| {
        sum += length;
        sum as f64 >= objects
    });
    enough.map_or(log.len(), |last| last + 1)
}
