//! What a node tells an observer. All of it is this node's own knowledge, and none of it waits for others.

use crate::keys::{Key, Names};
use crate::{Counters, Failure, Harbor, HotObject, ObjectId, Sighting, Status, Trace, View};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

const SLOW_LOG_LENGTH: usize = 128;
const SLOW_LOG_KEYS: usize = 16;
const SLOW_LOG_KEY_BYTES: usize = 128;
/// When one transaction is slow, thousands are, and the log must not add to that.
const SLOW_WARNING_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowTransaction {
    pub finished: SystemTime,
    pub total: Duration,
    pub trace: Trace,
    /// The first few, each cut short if it is long.
    pub keys: Vec<Vec<u8>>,
    pub failure: Option<Failure>,
}

/// How long this node's commits took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    /// `counts[i]` took at most `BOUNDS[i]`, and more than the bound before. The last is of all slower ones.
    pub counts: [u64; Latencies::BOUNDS.len() + 1],
    pub sum: Duration,
    /// The sum of each stage. `retries` is not kept here, but in [`Counters`].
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

/// What the node has asked of its machine. All but `links` and `threads` are totals since it started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Open connections to other nodes.
    pub links: usize,
    pub links_broken: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub syncs: u64,
    pub bytes_written: u64,
    pub bytes_read: u64,
    /// Those that run the loop and the bodies.
    pub threads: usize,
    /// Times that the loop went to sleep.
    pub wakeups: u64,
    /// Times that a body or callback blocked or ran long, so that another thread took over the loop.
    pub handovers: u64,
}

impl Harbor {
    pub fn status(&self) -> Status {
        let driver = self.shared().driver.lock();
        let mut status = driver.node.status();
        status.serving &= driver.world.is_ok();
        let refusal = driver.world.as_ref().ok().and_then(|world| world.net.refusal.as_ref());
        if let Some((peer, reason)) = refusal.filter(|_| !status.serving) {
            let rest = status.views.trouble.map(|trouble| format!("; {trouble}")).unwrap_or_default();
            status.views.trouble = Some(format!("cannot talk to node {peer}: {reason}{rest}"));
        }
        status
    }

    /// Why the last peer that this node could not greet refused it or was refused, such as another wire version.
    pub fn refusal(&self) -> Option<String> {
        let driver = self.shared().driver.lock();
        driver.world.as_ref().ok()?.net.refusal.as_ref().map(|(_, reason)| reason.clone())
    }

    pub fn counters(&self) -> Counters {
        self.shared().driver.lock().node.counters().clone()
    }

    pub fn latencies(&self) -> Latencies {
        self.shared().driver.lock().diary.latencies.clone()
    }

    pub fn usage(&self) -> Usage {
        let driver = self.shared().driver.lock();
        let Ok(world) = &driver.world else { return Usage::default() };
        Usage {
            links: world.net.connection_count(),
            links_broken: world.net.traffic.links_broken,
            bytes_sent: world.net.traffic.bytes_sent,
            bytes_received: world.net.traffic.bytes_received,
            syncs: world.disk.syncs,
            bytes_written: world.disk.bytes_written,
            bytes_read: world.disk.bytes_read,
            threads: driver.crew.threads(),
            wakeups: driver.crew.wakeups,
            handovers: driver.crew.handovers,
        }
    }

    /// The newest view that this node has entered.
    pub fn view(&self) -> Option<Arc<View>> {
        self.shared().driver.lock().node.view().cloned()
    }

    /// Calls `watcher`, on the node's own thread, with the present view if there is one, and with each later one.
    /// It is also told whether this node is the leader, and is called again when that changes.
    pub fn watch_views(&self, watcher: impl Fn(&View, bool) + Send + Sync + 'static) {
        let watcher = Arc::new(watcher);
        self.shared().visit(|driver, _| driver.watch_views(watcher.clone()));
    }

    /// Calls `watcher`, on the node's own thread, with `true` when a hot object is about to pass through this node,
    /// and with `false` once it has gone. On a crowded machine, that is the time to give the thread precedence.
    /// It replaces any earlier watcher.
    pub fn watch_haste(&self, watcher: impl Fn(bool) + Send + Sync + 'static) {
        let earlier = self.shared().visit(|driver, _| driver.haste_watcher.replace(Arc::new(watcher)));
        // Only now, with the driver unlocked.
        drop(earlier);
    }

    pub fn object_id(&self, key: impl AsRef<[u8]>) -> ObjectId {
        self.shared().hasher.id(Key::plain(&key))
    }

    /// An object's key, if a transaction on this node that is open, or was slow, has named it.
    /// Keys travel only inside objects, so to name one that is being waited for, ask a node that waits.
    pub fn key_of(&self, object: ObjectId) -> Option<Vec<u8>> {
        self.keys_of(&[object]).pop().flatten()
    }

    fn keys_of(&self, objects: &[ObjectId]) -> Vec<Option<Vec<u8>>> {
        let mut keys = vec![None; objects.len()];
        let driver = self.shared().driver.lock();
        let slow = driver.diary.slow.iter().flat_map(|slow| &slow.keys).map(Vec::as_slice);
        for name in driver.runs.names().chain(slow) {
            if keys.iter().all(Option::is_some) {
                break;
            }
            let id = self.object_id(name);
            if let Some(index) = objects.iter().position(|&object| object == id) {
                keys[index].get_or_insert_with(|| name.to_vec());
            }
        }
        keys
    }

    pub fn sighting(&self, key: impl AsRef<[u8]>) -> Sighting {
        self.sighting_of(self.object_id(key))
    }

    pub fn sighting_of(&self, object: ObjectId) -> Sighting {
        self.shared().driver.lock().node.sighting(object)
    }

    /// The objects with the most waiters at this node, hottest first, each with its [key](Harbor::key_of) if known.
    pub fn hot_objects(&self, most: usize) -> Vec<(HotObject, Option<Vec<u8>>)> {
        let hot = self.shared().driver.lock().node.hot_objects(most);
        let keys = self.keys_of(&hot.iter().map(|hot| hot.object).collect::<Vec<_>>());
        std::iter::zip(hot, keys).collect()
    }

    /// The latest transactions of this node that took longer than `slow_ms`, oldest first.
    pub fn slow_transactions(&self) -> Vec<SlowTransaction> {
        self.shared().driver.lock().diary.slow.iter().cloned().collect()
    }
}

/// What is remembered of transactions that have ended.
pub(crate) struct Diary {
    latencies: Latencies,
    slow_after: Duration,
    slow: VecDeque<SlowTransaction>,
    last_warning: Option<Instant>,
}

impl Diary {
    pub fn new(slow_after: Duration) -> Diary {
        Diary { latencies: Latencies::default(), slow_after, slow: VecDeque::new(), last_warning: None }
    }

    pub fn note(&mut self, total: Duration, trace: Trace, failure: Option<Failure>, names: &Names) {
        if failure.is_none() {
            let Latencies { counts, sum, stages } = &mut self.latencies;
            counts[Latencies::BOUNDS.partition_point(|&bound| bound < total)] += 1;
            *sum += total;
            stages.directory += trace.directory;
            stages.line += trace.line;
            stages.travel += trace.travel;
            stages.body += trace.body;
            stages.ledger += trace.ledger;
        }
        if total <= self.slow_after {
            return;
        }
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
        line_ms = ms(trace.line),
        travel_ms = ms(trace.travel),
        body_ms = ms(trace.body),
        ledger_ms = ms(trace.ledger),
        retries = trace.retries,
        failure = failure.map(tracing::field::debug),
        "a transaction was slow"
    );
}
