//! What Harbor's own crates need, and no other program should use: the protocol's layout, and hooks for the
//! benchmark, the simulator and the Redis layer. Any of it may change in any release.

use crate::api::scan::Listing;
use crate::api::{Harbor, Snapshot, Transaction};
use crate::encoding::keys::Key;
use crate::error::{Error, Result};
use crate::os::MutexGuard;
use crate::runtime::Input;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use crate::api::ageing::SCRIPT_TERM;
pub use crate::api::alone::{Alone, Listed};
pub use crate::api::flush::Flushed;
pub use crate::api::load::{BackgroundLoad, LOAD_BATCH};
pub use crate::api::receipts::WITHHELD;
pub use crate::api::stamp::{Stamp, Stamper};
pub use crate::body::handle::RunHandle;
pub use crate::body::interpreter_lock::{
    keep_interpreter_lock, locate_interpreter_lock, probe_interpreter_lock,
};
pub use crate::body::moment::Moment;
pub use crate::encoding::age::Age;
pub use crate::encoding::database::{Database, REDIS_RESERVED};
pub use crate::encoding::keys::REDIS_RECEIPTS;
pub use crate::encoding::typed::{AMBIGUOUS, Fit, MapKeys, TypeReading, keeps};
#[cfg(feature = "faults")]
pub use crate::net::Fault;
pub use crate::net::Strangers;
pub use crate::os::{Mutex, PerProcess, ProcessMark, fill_standard_streams, free_disk_bytes};
pub use crate::runtime::{Duties, Pulse, WatchedPrefixes};
pub use crate::users::{Login, Roster};
pub use harbor_core::ObjectId;
pub use harbor_core::client::Reads;
pub use harbor_core::feed::Prefixes;
pub use harbor_core::inspect::{Counters, HotObject, Sighting, Status, Waiter};
pub use harbor_core::planted;
pub use harbor_core::quorum::witnesses;
pub use harbor_core::views::{Command, Member, View};

/// Real bodies, for a driver other than ours.
#[cfg(feature = "simulation")]
pub mod simulation {
    pub use crate::body::appraisal::APPRAISER;
    pub use crate::body::handle::{Pause, RunHandle};
    pub use crate::body::run::{Progress, Run};
    pub use crate::body::stack::Stack;
    pub use crate::collections::load_steps::TableLoad;
    pub use crate::encoding::keys::{Hasher, Names};

    /// The body as a transaction runs it, as far as expiry and rights go.
    pub fn with_expiry<T>(
        only_reads: bool,
        planted: Option<super::planted::Bug>,
        body: impl Fn(&mut crate::Tx) -> crate::Result<T>,
    ) -> impl Fn(&mut crate::Tx) -> crate::Result<T> {
        let losses = crate::body::Losses::default();
        move |tx| {
            (tx.only_reads, tx.expiry.planted) = (only_reads, planted);
            tx.at_one_moment(&losses, |tx| {
                let value = body(tx)?;
                if only_reads {
                    tx.check_written_bytes()?;
                }
                Ok(value)
            })
        }
    }

    /// Lets the run put off splits, which the caller must take from it.
    pub fn begin_table_work(tx: &mut crate::Tx, planted: Option<super::planted::Bug>) {
        (tx.later_splits, tx.expiry.planted) = (Some(Vec::new()), planted);
    }

    /// The splits that the run has put off.
    pub fn end_table_work(tx: &mut crate::Tx) -> crate::Result<Vec<crate::tree::Split>> {
        tx.settle_tables().map(|()| tx.later_splits.take().unwrap_or_default())
    }

    /// One step of the garbage collector. Returns whether it found anything.
    pub fn collect_garbage(tx: &mut crate::Tx) -> crate::Result<bool> {
        crate::tree::collect_some(tx, crate::tree::garbage::FEW_AT_ONCE)
    }

    /// Whether an object's value holds a part of a collection.
    pub fn holds_part(bucket: &[u8]) -> bool {
        crate::encoding::keys::entries(bucket)
            .flatten()
            .any(|(key, ..)| crate::tree::PartId::of(key).is_some())
    }
}

/// Short enough for `harbor status`, which must answer in two seconds.
const RESTORE_CHECK_TIMEOUT: Duration = Duration::from_millis(300);
/// A search for names holds the node up for about this long, and then leaves it alone for as long.
const SEARCH_SLICE: Duration = Duration::from_millis(1);

/// Lets other jobs use the body's thread while it is paused, so that it keeps none.
///
/// # Safety
/// Scopes on that thread then need not nest. So at each call on its [`Tx`](crate::Tx), the body must be inside no scope
/// of a thread-local, and hold no re-entrant lock.
pub unsafe fn share_thread(mut transaction: Transaction<'_>) -> Transaction<'_> {
    transaction.shares_thread = true;
    transaction
}

/// From `Harbor::internal`.
#[derive(Clone, Copy)]
pub struct Internal<'a>(&'a Harbor);

impl Harbor {
    #[doc(hidden)]
    pub fn internal(&self) -> Internal<'_> {
        Internal(self)
    }
}

/// The protocol's state, for `harbor status`, `top` and `why`. None of it waits for other nodes.
impl Internal<'_> {
    pub fn status(self) -> Status {
        self.0.runtime().status()
    }

    pub fn roster(self) -> Roster {
        self.0.runtime().roster.clone()
    }

    /// The newest view that this node has entered.
    pub fn view(self) -> Option<Arc<View>> {
        self.0.runtime().view()
    }

    /// False while every thread that it may have is stuck: in a callback, or in a body that was given up.
    pub fn can_run_bodies(self) -> bool {
        let runtime = self.0.runtime();
        runtime.driver.lock().workers.can_run_bodies(runtime.clock.now(), runtime.timing.body_limit)
    }

    pub fn counters(self) -> Counters {
        self.0.runtime().driver.lock().node.counters().clone()
    }

    /// Why the last peer that this node could not greet refused it or was refused, such as another format.
    pub fn refusal(self) -> Option<String> {
        self.0.runtime().refusal()
    }

    pub fn object_id(self, key: impl AsRef<[u8]>) -> ObjectId {
        self.0.runtime().hasher.id(Key::plain(&key))
    }

    /// An object's key, if a transaction on this node that is open, or was slow, has named it.
    /// Keys travel only inside objects, so to name one that is being waited for, ask a node that waits.
    pub fn key_of(self, object: ObjectId) -> Option<Vec<u8>> {
        self.keys_of(&[object]).pop().flatten()
    }

    /// There may be gigabytes of names to hash, so it lets the node go on in between.
    fn keys_of(self, objects: &[ObjectId]) -> Vec<Option<Vec<u8>>> {
        let mut keys = vec![None; objects.len()];
        let look_at = |name: &[u8], keys: &mut [Option<Vec<u8>>]| {
            let id = self.object_id(name);
            if let Some(index) = objects.iter().position(|&object| object == id) {
                keys[index].get_or_insert_with(|| name.to_vec());
            }
        };
        let (mut driver, mut since) = (self.0.runtime().driver.lock(), Instant::now());
        for txn in driver.runs.ids() {
            if keys.iter().all(Option::is_some) {
                return keys;
            }
            driver.runs.names(txn).for_each(|name| look_at(name, &mut keys));
            if since.elapsed() > SEARCH_SLICE {
                MutexGuard::unlocked(&mut driver, || std::thread::sleep(SEARCH_SLICE));
                since = Instant::now();
            }
        }
        driver.stats.slow.iter().flat_map(|slow| &slow.keys).for_each(|name| look_at(name, &mut keys));
        keys
    }

    /// What this node knows of where an object is, and of who waits for it.
    pub fn sighting(self, key: impl AsRef<[u8]>) -> Sighting {
        self.sighting_of(self.object_id(key))
    }

    pub fn sighting_of(self, object: ObjectId) -> Sighting {
        self.0.runtime().driver.lock().node.as_member().map(|node| node.sighting(object)).unwrap_or_default()
    }

    /// The objects with the most waiters at this node, hottest first, each with its [key](Self::key_of) if known.
    pub fn hot_objects(self, most: usize) -> Vec<(HotObject, Option<Vec<u8>>)> {
        let hot = self
            .0
            .runtime()
            .driver
            .lock()
            .node
            .as_member()
            .map(|node| node.hot_objects(most))
            .unwrap_or_default();
        let keys = self.keys_of(&hot.iter().map(|hot| hot.object).collect::<Vec<_>>());
        std::iter::zip(hot, keys).collect()
    }
}

/// For the admin port.
impl Internal<'_> {
    /// Passes an operator's command to the cluster. Watch the status and the view for its effect.
    pub fn command(self, command: Command) {
        self.0.runtime().command(command);
    }

    /// Like [`Admin::unfinished_restore`](crate::Admin::unfinished_restore), but it usually knows already, and never
    /// waits long. `None` if it cannot tell yet.
    pub fn restore_is_unfinished(self) -> Option<bool> {
        if !self.0.node().restore_check.has_passed() && !self.status().serving {
            return None;
        }
        match self.0.check_for_restore(RESTORE_CHECK_TIMEOUT) {
            Ok(()) => Some(false),
            Err(Error::Restoring) => Some(true),
            Err(_) => None,
        }
    }

    /// Whether the restore that it has just found unfinished lets clients use the keys outside its prefix.
    pub(crate) fn serves_beside_restore(self) -> bool {
        self.0.node().restore_check.has_seen_wall.load(std::sync::atomic::Ordering::Relaxed)
    }
}

/// For the Redis layer, and its tests.
impl<'a> Internal<'a> {
    /// Holds all other transactions up, for one that lists the keys with this prefix.
    pub fn alone(self, prefix: &[u8], cancel: &crate::Cancel) -> Result<Alone<'a>> {
        Alone::begin(self.0, prefix, cancel)
    }

    /// Whether the node could commit just now, for all that it knows.
    pub fn is_in_touch(self) -> bool {
        !self.0.node().restore_check.holds_any() && self.0.runtime().driver.lock().node.is_in_touch()
    }

    /// Has whatever is submitted from now on wait for a sync, even if it only reads.
    pub fn want_sync(self) {
        self.0.runtime().with_driver(|driver, now| driver.client_mut().want_sync(now));
    }

    /// What tells of its pauses.
    pub fn pulse(self) -> std::sync::Arc<Pulse> {
        self.0.runtime().driver.lock().share_pulse()
    }

    /// Whether it has yet to join, or has been without a working majority for longer than a failover explains.
    pub fn is_cut_off(self) -> bool {
        self.0.runtime().driver.lock().node.is_cut_off()
    }

    /// Whether it has begun to stop, or has stopped.
    pub fn is_stopping(self) -> bool {
        self.0.runtime().inbox.is_draining()
    }

    /// For how long a node that has lost its majority holds its transactions.
    pub fn give_up_after(self) -> std::time::Duration {
        self.0.runtime().timing.give_up_after
    }

    pub fn watched_prefixes(self) -> WatchedPrefixes {
        self.0.runtime().driver.lock().watchers.prefixes.clone()
    }

    /// The letters that come to this member from now on, with their senders. The reader is woken under the node's lock.
    pub fn letters(self) -> impl futures_core::Stream<Item = (crate::NodeId, harbor_core::Value)> + use<> {
        self.0.runtime().driver.lock().watchers.add_letterbox()
    }

    /// To the Redis port of a member. It costs no write, and may be lost.
    pub fn send_letter(self, to: crate::NodeId, body: &[u8]) {
        self.0.runtime().with_driver(|driver, now| {
            driver.node_mut().as_member_mut().map(|node| node.send_letter(now, to, body.into()))
        });
    }

    /// How many keys database 0 has in one consistent state.
    pub fn count_keys(self) -> Result<u64> {
        self.0.count_keys()
    }

    /// Like [`Harbor::scan`], for any database. The keys have their stored names.
    pub fn scan_of(self, database: Database, cursor: u64, count: usize) -> Result<crate::Page> {
        self.0.scan_of(database, cursor, count)
    }

    /// The same for [`Harbor::snapshot`].
    pub fn snapshot_of(self, database: Database) -> Snapshot {
        Snapshot::new(self.0, Listing::Values(database))
    }

    /// Deletes keys or scripts, atomically. `is_wanted` is asked last before that is decided.
    pub fn flush(
        self,
        what: Flushed,
        cancel: &crate::Cancel,
        is_wanted: impl Fn() -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        crate::api::flush::flush(self.0, what, cancel, is_wanted)
    }

    /// Like [`Harbor::snapshot`], with all that [`Tx::get_stored`](crate::Tx::get_stored) would find.
    pub fn snapshot_stored(self) -> Snapshot {
        Snapshot::new(self.0, Listing::Stored)
    }
}

/// For a process that sets its own priority. Watchers are called on the node's own thread.
impl Internal<'_> {
    /// Calls `watcher` with the present view if there is one, and with each later one. It is called again when this
    /// node's duties change.
    pub fn watch_views(self, watcher: impl Fn(&View, Duties) + Send + Sync + 'static) {
        let watcher = Arc::new(watcher);
        self.0.runtime().with_driver(|driver, _| {
            driver.watchers.add(watcher.clone(), &driver.node, &mut driver.workers);
        });
    }

    /// Has a ticking member call `prefetch` whenever it wakes. Only the first call counts.
    pub fn prefetch_with(self, prefetch: fn()) {
        _ = self.0.runtime().programs_prefetch.set(prefetch);
    }
}

/// For the benchmark, and for tests.
impl Internal<'_> {
    /// Calls `callback` on one of the node's threads from `when` on. Like a submission, it waits for the hub's tick if one
    /// is coming. If the node stops first, the callback is dropped.
    pub fn at(self, when: Instant, callback: impl FnOnce() + Send + 'static) {
        let runtime = self.0.runtime();
        runtime.inbox.post(Input::Timer(runtime.clock.time_of(when), Box::new(callback)));
    }

    /// How many this process has made for waits, wake-ups, timers, peers' sockets and the log.
    pub fn system_calls(self) -> u64 {
        crate::os::system_calls()
    }

    /// Only a cluster with `test_cluster = true` obeys.
    #[cfg(feature = "faults")]
    pub fn inject(self, fault: Fault) -> Result<()> {
        if !self.0.config().test_cluster {
            return Err(Error::Config("faults can be injected only where `test_cluster = true`".into()));
        }
        self.0.runtime().with_driver(|driver, now| {
            driver.resources.as_mut().map(|resources| resources.net.inject(now, fault)).is_ok()
        });
        Ok(())
    }
}
