//! How a feature is timed, and the inputs that all clients share.

use anyhow::Result;
use std::time::{Duration, Instant};

/// Items to a transaction in a load, and transactions in flight on a hot key.
pub const BATCH: usize = 100;
/// For waiters to begin waiting. It is not timed.
pub const SETTLE: Duration = Duration::from_millis(50);
const BUDGET: Duration = Duration::from_millis(250);

/// Both functions are given the round's number. Only `work` is timed.
pub fn time<T: PartialEq, E: Into<anyhow::Error>>(
    feature: &str,
    mut work: impl FnMut(u64) -> Result<T, E>,
    expected: impl Fn(u64) -> T,
) -> Result<()> {
    repeat(feature, |round| {
        let began = Instant::now();
        let (answer, span) = (work(round).map_err(Into::into)?, began.elapsed());
        assert!(answer == expected(round), "{feature}: a wrong answer in round {round}");
        Ok(span)
    })
}

/// Runs rounds until the budget is spent, and three at least unless they are very slow.
pub fn repeat(feature: &str, mut round: impl FnMut(u64) -> Result<Duration>) -> Result<()> {
    let (began, mut spans) = (Instant::now(), Vec::new());
    while spans.is_empty() || began.elapsed() < BUDGET * if spans.len() < 3 { 4 } else { 1 } {
        spans.push(round(spans.len() as u64)?);
    }
    spans.sort();
    println!("{feature}\t{}", spans[spans.len() / 2].as_secs_f64());
    Ok(())
}

/// The numbers below `n`, out of order.
pub fn scattered(n: u64) -> Vec<u64> {
    (0..n).map(|at| at * 7919 % n).collect()
}

pub fn key(number: u64) -> String {
    format!("key:{number}")
}

/// Differs from one round to the next: to write the same again may cost no log.
pub fn text(n: u64, round: u64) -> String {
    format!("{round:010}").repeat(n as usize)
}
