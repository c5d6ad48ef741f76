//! What is remembered of transactions that have ended: histograms of their latencies, and the slow log.

use crate::encoding::keys::Names;
use harbor_core::Time;
use harbor_core::client::{Failure, Trace};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

const SLOW_LOG_LENGTH: usize = 128;
const SLOW_LOG_KEYS: usize = 16;
const SLOW_LOG_KEY_BYTES: usize = 128;
/// When one transaction is slow, thousands are, and the log must not add to that.
const SLOW_WARNING_GAP: Duration = Duration::from_secs(5);

/// An entry of the slow log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowTransaction {
    pub finished: SystemTime,
    /// From its submission to its answer.
    pub total: Duration,
    /// Where that time went.
    pub trace: Trace,
    /// The first few, each cut short if it is long.
    pub keys: Vec<Vec<u8>>,
    /// `None` if it committed.
    pub failure: Option<Failure>,
}

/// How long this node's commits took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    /// `counts[i]` took at most `BOUNDS[i]`, and more than the bound before. The last is of all slower ones.
    pub counts: [u64; Latencies::BOUNDS.len() + 1],
    /// Of all of them.
    pub sum: Duration,
    /// The sum of each stage. `retries` is not kept here, but in
    /// [`TransactionCounts`](crate::inspect::TransactionCounts).
    pub stages: Trace,
}

impl Latencies {
    /// Closest together where a large cluster's commits fall.
    #[rustfmt::skip]
    pub const BOUNDS: [Duration; 18] = {
        const fn ms(millis: u64) -> Duration {
            Duration::from_millis(millis)
        }
        [
            Duration::from_micros(500), ms(1), ms(2), ms(5), ms(10), ms(20), ms(35), ms(50), ms(70), ms(100),
            ms(130), ms(175), ms(250), ms(350), ms(500), ms(1000), ms(2500), ms(5000),
        ]
    };
}

/// The transactions that ended on this node in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Commits, by how long they took, as in [`Latencies::counts`].
    pub counts: [u32; Latencies::BOUNDS.len() + 1],
    pub failed: u32,
}

impl Second {
    /// How many a node remembers.
    pub const KEPT: usize = 300;
}

pub(crate) struct TransactionStats {
    pub latencies: Latencies,
    /// The latest first. That one is not over, and is number `second` of the node's life.
    seconds: VecDeque<Second>,
    second: u64,
    slow_after: Duration,
    pub slow: VecDeque<SlowTransaction>,
    last_warning: Option<Instant>,
}

impl TransactionStats {
    pub fn new(slow_after: Duration) -> TransactionStats {
        TransactionStats {
            latencies: Latencies::default(),
            seconds: VecDeque::from([Second::default()]),
            second: 0,
            slow_after,
            slow: VecDeque::new(),
            last_warning: None,
        }
    }

    /// The last `count` seconds that are over, the latest first.
    pub fn last_seconds(&mut self, now: Time, count: usize) -> Vec<Second> {
        self.advance(now);
        self.seconds.iter().skip(1).take(count).cloned().collect()
    }

    /// No timer does this, so an idle node pays nothing for its history.
    fn advance(&mut self, now: Time) {
        let passed = (now.0 / 1_000_000).saturating_sub(self.second);
        self.second += passed;
        for _ in 0..passed.min(Second::KEPT as u64 + 1) {
            self.seconds.truncate(Second::KEPT);
            self.seconds.push_front(Second::default());
        }
    }

    pub fn record(
        &mut self,
        now: Time,
        total: Duration,
        trace: Trace,
        failure: Option<Failure>,
        names: &Names,
    ) {
        self.advance(now);
        self.seconds[0].failed += u32::from(failure.is_some());
        if failure.is_none() {
            let Latencies { counts, sum, stages } = &mut self.latencies;
            let bucket = Latencies::BOUNDS.partition_point(|&bound| bound < total);
            counts[bucket] += 1;
            self.seconds[0].counts[bucket] += 1;
            *sum += total;
            stages.directory += trace.directory;
            stages.wait_queue += trace.wait_queue;
            stages.travel += trace.travel;
            stages.body += trace.body;
            stages.log += trace.log;
        }
        if total > self.slow_after {
            self.note_slow(total, trace, failure, names);
        }
    }

    #[cold]
    #[inline(never)]
    fn note_slow(&mut self, total: Duration, trace: Trace, failure: Option<Failure>, names: &Names) {
        if self.last_warning.is_none_or(|last| last.elapsed() > SLOW_WARNING_GAP) {
            self.last_warning = Some(Instant::now());
            warn_of(total, trace, failure);
        }
        if self.slow.len() == SLOW_LOG_LENGTH {
            self.slow.pop_front();
        }
        let keys =
            names.iter().take(SLOW_LOG_KEYS).map(|key| key[..key.len().min(SLOW_LOG_KEY_BYTES)].to_vec());
        self.slow.push_back(SlowTransaction {
            finished: SystemTime::now(),
            total,
            trace,
            keys: keys.collect(),
            failure,
        });
    }
}

fn warn_of(total: Duration, trace: Trace, failure: Option<Failure>) {
    let ms = |span: Duration| span.as_millis() as u64;
    tracing::warn!(
        total_ms = ms(total),
        directory_ms = ms(trace.directory),
        queue_ms = ms(trace.wait_queue),
        travel_ms = ms(trace.travel),
        body_ms = ms(trace.body),
        log_ms = ms(trace.log),
        retries = trace.retries,
        failure = failure.map(tracing::field::debug),
        "a transaction was slow"
    );
}
