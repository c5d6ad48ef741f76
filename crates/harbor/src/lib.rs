//! Harbor, embedded.
#![allow(unused, clippy::all)]

pub mod config;
mod error;

pub use config::{Config, NodeConfig};
pub use error::{Error, Result};
pub use harbor_core::client::{
    Failure, MAX_OBJECT_BYTES, MAX_OBJECTS, MAX_RETRIES, MAX_WRITE_BYTES, Mode, Trace,
};
pub use harbor_core::inspect::{Counters, Sighting, Status, Waiter};
pub use harbor_core::settings::Scheduler;
pub use harbor_core::views::{Command, Member, View};
pub use harbor_core::{NodeId, ObjectId};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    marker::PhantomData,
    path::Path,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

/// A node in this process. The node stops when the last clone is dropped.
#[derive(Clone)]
pub struct Harbor(Arc<()>);

impl Harbor {
    /// A durable one-node cluster with no sockets. Returns once it serves.
    pub fn open(dir: impl AsRef<Path>) -> Result<Harbor> {
        todo!()
    }
    /// Starts node `id`, and returns at once. It listens only on `peer`.
    pub fn start(config: Config, id: NodeId) -> Result<Harbor> {
        todo!()
    }
    /// `Failure::Unavailable` after `timeout`.
    pub fn wait_until_serving(&self, timeout: Duration) -> Result<()> {
        todo!()
    }
    pub fn id(&self) -> NodeId {
        todo!()
    }
    pub fn config(&self) -> &Config {
        todo!()
    }
    pub fn atomically<T: Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        todo!()
    }
    pub fn transaction(&self) -> Transaction<'_> {
        todo!()
    }
    /// Runs `callback` on the loop, at its first wake-up from `when` on, and by `when + slack` at the latest.
    pub fn at(&self, when: Instant, slack: Duration, callback: impl FnOnce() + Send + 'static) {
        todo!()
    }
    /// Blocks. The first cursor is 0; any node can go on from a cursor. A page may be empty before the end.
    pub fn scan(&self, cursor: u64, count: usize) -> Result<Page> {
        todo!()
    }
    /// One consistent state, page by page, without hidden keys.
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }
    /// The same with hidden keys.
    pub fn backup(&self) -> Snapshot {
        todo!()
    }
    /// Writes entries of a backup, hidden ones too, in one transaction.
    pub fn restore(&self, entries: Vec<Entry>) -> Result<()> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    pub fn usage(&self) -> Usage {
        todo!()
    }
    pub fn view(&self) -> Option<Arc<View>> {
        todo!()
    }
    pub fn object_id(&self, key: impl AsRef<[u8]>) -> ObjectId {
        todo!()
    }
    /// The key of an object, if an open transaction of this node declared it.
    pub fn key_of(&self, object: ObjectId) -> Option<Vec<u8>> {
        todo!()
    }
    pub fn sighting(&self, key: impl AsRef<[u8]>) -> Sighting {
        todo!()
    }
    pub fn hot_objects(&self, most: usize) -> Vec<HotObject> {
        todo!()
    }
    /// The latest, oldest first.
    pub fn slow_transactions(&self) -> Vec<SlowTransaction> {
        todo!()
    }
    pub fn command(&self, command: Command) {
        todo!()
    }
    /// An error outside a test cluster.
    pub fn inject(&self, fault: Fault) -> Result<()> {
        todo!()
    }
    /// Graceful: refuses new transactions, finishes open ones, hands over roles, stops. Blocks.
    pub fn shutdown(&self) -> Result<()> {
        todo!()
    }
    /// Stops at once, as in a crash.
    pub fn halt(&self) {
        todo!()
    }
    /// Blocks until the node has stopped. `Error::Stopped` if it stopped itself.
    pub fn wait(&self) -> Result<()> {
        todo!()
    }
}

pub struct Transaction<'a>(&'a Harbor);
impl<'a> Transaction<'a> {
    pub fn reads<K: AsRef<[u8]>>(self, keys: impl IntoIterator<Item = K>) -> Self {
        todo!()
    }
    pub fn writes<K: AsRef<[u8]>>(self, keys: impl IntoIterator<Item = K>) -> Self {
        todo!()
    }
    /// Comes last. The body's `Ok` result is stored, and a repeat of the token on any node returns it.
    pub fn token(self, token: impl AsRef<[u8]>) -> Idempotent<'a> {
        todo!()
    }
    pub fn run<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        todo!()
    }
    pub fn run_async<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Pending<T> {
        todo!()
    }
    /// `done` is called exactly once: on the loop, or on the caller's thread if the node is stopping or swamped.
    pub fn submit<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) {
        todo!()
    }
}
pub struct Idempotent<'a>(&'a Harbor);
impl Idempotent<'_> {
    pub fn run<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        todo!()
    }
    pub fn run_async<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Pending<T> {
        todo!()
    }
    pub fn submit<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) {
        todo!()
    }
}
pub struct Pending<T>(PhantomData<T>);
impl<T> Future for Pending<T> {
    type Output = Result<T>;
    fn poll(self: std::pin::Pin<&mut Self>, _: &mut std::task::Context) -> std::task::Poll<Result<T>> {
        todo!()
    }
}

/// One run of a body. It has no lifetime parameter.
pub struct Tx(());
impl Tx {
    pub fn get<T: DeserializeOwned>(&mut self, object: &Object<T>) -> Result<Option<T>> {
        todo!()
    }
    pub fn get_for_update<T: DeserializeOwned>(&mut self, object: &Object<T>) -> Result<Option<T>> {
        todo!()
    }
    pub fn set<T: Serialize>(&mut self, object: &Object<T>, value: &T) -> Result<()> {
        todo!()
    }
    pub fn delete<T>(&mut self, object: &Object<T>) -> Result<bool> {
        todo!()
    }
    pub fn get_raw(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        todo!()
    }
    pub fn get_raw_for_update(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        todo!()
    }
    /// An empty value is a value.
    pub fn set_raw(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        todo!()
    }
    /// Whether it existed.
    pub fn delete_raw(&mut self, key: impl AsRef<[u8]>) -> Result<bool> {
        todo!()
    }
    /// Discovers several keys in one trip.
    pub fn prefetch<K: AsRef<[u8]>>(&mut self, keys: impl IntoIterator<Item = K>, mode: Mode) -> Result<()> {
        todo!()
    }
    /// Forgets this run's writes so far.
    pub fn rollback(&mut self) {
        todo!()
    }
    /// `Error::Abandoned` if this run is no longer wanted. For long bodies to poll.
    pub fn check(&self) -> Result<()> {
        todo!()
    }
    /// Says that the body is about to block, so that another thread takes the loop over at once.
    pub fn about_to_block(&self) {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bytes(Vec<u8>);
impl std::ops::Deref for Bytes {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.0
    }
}
impl AsRef<[u8]> for Bytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub struct Object<T>(Arc<[u8]>, PhantomData<fn() -> T>);
impl<T> Object<T> {
    pub fn new(key: impl AsRef<[u8]>) -> Object<T> {
        todo!()
    }
}
impl<T> Clone for Object<T> {
    fn clone(&self) -> Self {
        todo!()
    }
}
impl<T> AsRef<[u8]> for Object<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub hidden: bool,
}
#[derive(Clone, Debug)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub cursor: Option<u64>,
}
/// Blocks for each page. After an error it ends: take a new snapshot.
pub struct Snapshot(Harbor);
impl Iterator for Snapshot {
    type Item = Result<Vec<Entry>>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotObject {
    pub object: ObjectId,
    pub key: Option<Vec<u8>>,
    pub waiting: usize,
    pub longest_wait: Duration,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowTransaction {
    pub finished: SystemTime,
    pub total: Duration,
    pub trace: Trace,
    pub keys: Vec<Vec<u8>>,
    pub failure: Option<Failure>,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub links: usize,
    pub links_broken: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub syncs: u64,
    pub bytes_written: u64,
    pub threads: usize,
    pub wakeups: u64,
    pub handovers: u64,
}

/// Each target enforces a fault in both directions, so it is enough to tell the targets; others ignore it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    Isolate { nodes: Vec<NodeId> },
    Slow { nodes: Vec<NodeId>, delay: Duration },
    Heal,
}

pub mod tls {
    use super::*;
    pub use rustls;
    /// Makes an authority (or reuses the one in `dir`) and a certificate for each node that has none.
    pub fn generate(config: &Config, dir: &Path) -> Result<config::Tls> {
        todo!()
    }
    /// For a node's client-facing listeners: `None` unless `[tls]` has `clients` on.
    pub fn acceptor(config: &Config, id: NodeId) -> Result<Option<Arc<rustls::ServerConfig>>> {
        todo!()
    }
    /// For connecting to those listeners, with `server_name(id)`.
    pub fn connector(config: &Config) -> Result<Option<Arc<rustls::ClientConfig>>> {
        todo!()
    }
    pub fn server_name(id: NodeId) -> rustls::pki_types::ServerName<'static> {
        todo!()
    }
}

/// How long this node's commits took. `counts[i]` took at most `BOUNDS[i]` and more than the bound before;
/// the last count is of all slower ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    pub counts: [u64; 15],
    pub sum: Duration,
    pub stages: Trace,
}
impl Latencies {
    pub const BOUNDS: [Duration; 14] = [Duration::ZERO; 14];
}
impl Harbor {
    pub fn latencies(&self) -> Latencies {
        todo!()
    }
}
