//! What passes between a node and the transactions that it runs.
//!
//! The driver keeps the bodies; the node says when to run them:
//!
//! ```text
//! submit ─► Run ─► Step::Finished ─► Done
//!            │ ▲
//!  Step::Need▼ │Resume              (a body that discovers its objects waits here)
//! ```
//!
//! After a `Run` or a `Resume`, the driver says when a thread takes the body up
//! ([`Node::body_begins`](crate::Node::body_begins)). Only from then until its next step is the body charged
//! for its time: by the clock, unless the driver knows better ([`Node::charge_body`](crate::Node::charge_body)).
//!
//! A body may end with `Step::Wait` instead. `Abandon` follows, and some time later another `Run`.
//!
//! `Abandon` may come at any point after `Run`, and is followed by another `Run` or by `Done`.
//! A committed transaction's result is that of its last run.
//!
//! A call of a procedure may instead be run by the member's hub. Its own driver then sees only `Returned` and `Done`,
//! and the hub's sees `Host`, which it answers with a [`HostedRun`] unless `Abandon` comes first.

use super::ids::{ObjectId, Time, Value, ViewId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::time::Duration;

/// Once failures stop, no transaction is retried more often than this. `journal/discovery.md` has the
/// argument.
pub const MAX_RETRIES: u8 = 8;
/// How many bodies may be running or blocked at once on one node. One that waits for objects is neither.
pub const MAX_BUSY_BODIES: usize = 32;
/// How often a body may wait for a confirmation before those waits count against its turn and its time limit.
/// A few waits are due to the disks; many are due to the body.
pub const FREE_CONFIRMATIONS: u32 = 8;
/// The most that one object may hold.
pub const MAX_OBJECT_BYTES: usize = 1 << 20;
/// The most keys that one transaction may use. One that writes nothing may discover as many more as it may have parts.
pub const MAX_OBJECTS: usize = 10_000;
/// With those that Harbor may add: a token's receipt, the marker of a restore, and the texts of scripts.
pub const MAX_KEYS: usize = MAX_OBJECTS + 64;
/// The parts of large collections that it may use besides.
pub const MAX_PARTS: usize = 40_000;
/// The protocol cannot tell a key from a part. The library counts the keys.
pub(crate) const MAX_WANTS: usize = MAX_KEYS + MAX_PARTS;
/// The most that one transaction's objects may hold together, as it finds them.
pub const MAX_READ_BYTES: usize = 64 << 20;
/// With a list of receipts and a result that it has spilled, which may be another token's. The protocol cannot tell them from keys.
pub(crate) const MAX_HELD_BYTES: usize = MAX_READ_BYTES + RECEIPT_BYTES;
const RECEIPT_BYTES: usize = 2 * MAX_OBJECT_BYTES;
/// The most that one transaction may write.
pub const MAX_WRITE_BYTES: usize = 16 << 20;
/// With the parts of large collections, which hold their items' framing too, and with receipts. The library counts the rest.
pub(crate) const MAX_RECORD_BYTES: usize = MAX_WRITE_BYTES + (4 << 20) + RECEIPT_BYTES;
/// A call of a procedure moves only if its arguments and its result each fit in this.
pub const MAX_MOVED_BYTES: usize = 1024;

/// Unique within one incarnation of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId(pub u64);

/// One run of a body. Steps of an abandoned run are ignored. Threads take the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunId {
    /// When its transaction was submitted or last woken. By their ids, old waiters would pass every newcomer for ever.
    pub since: Time,
    pub txn: TxnId,
    pub run: u32,
}

impl RunId {
    const HOSTED: u64 = 1 << 63;

    /// A hub's run of a member's call. No transaction of the hub's own node has such an id.
    pub(crate) fn hosted(turn: u64, view: ViewId) -> RunId {
        RunId { since: Time::NEVER, txn: TxnId(Self::HOSTED | turn), run: view.0 as u32 }
    }

    pub(crate) fn hosted_turn(self) -> Option<u64> {
        self.is_hosted().then_some(self.txn.0 & !Self::HOSTED)
    }

    /// Whether it came with [`Call::Host`].
    pub fn is_hosted(self) -> bool {
        self.txn.0 & Self::HOSTED != 0
    }
}

/// Means the same code on every node that knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcedureId(#[serde(with = "postcard::fixint::le")] pub u64);

/// All that another node needs to run a transaction's body.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcedureCall {
    pub procedure: ProcedureId,
    pub args: Value,
}

/// How a run that came with [`Call::Host`] ended. Unless it returned, the caller's own node runs the call.
#[derive(Debug)]
pub enum HostedRun {
    Returned {
        writes: Vec<(ObjectId, Value)>,
        result: Value,
    },
    /// It failed, panicked, or would have had to wait for something.
    Failed,
    /// It was not started: this node does not know the procedure, or will not run it now.
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Want {
    pub object: ObjectId,
    pub mode: Mode,
}

/// How a transaction that declares only reads gets its objects. Any other locks them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reads {
    /// It neither waits for writers nor delays them. If its body then writes, confirms or waits for a change, it
    /// takes a turn, and starts over if what it read has changed.
    #[default]
    Snapshot,
    Locked,
    /// It locks them too, but its body waits for a client. So its turn is as short as that of a body that has strayed.
    Revocable,
    /// Whatever it declares, it runs under the priority token from the start, and so loses no run. Once it has
    /// waited for a change, it is only revocable.
    Pinned,
    /// It locks them, and deletes what has ended. So no [hush](crate::ClientSide::hush) holds it up.
    Sweeping,
    /// As for a snapshot. If it declares nothing, its answer shows only that the cluster works, and may come before that of
    /// an earlier write.
    ForProof,
}

/// What the driver knows of a body before it runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct BodyTraits {
    /// It is likely to take long. See [`Hushing::SlowBodies`].
    pub is_slow: bool,
    /// Nothing else can use its thread while it is paused. See [`MAX_PAUSED_BODIES`].
    pub keeps_thread: bool,
}

/// How many Rust bodies of one node wait at once for keys that they have not declared, by default. Each keeps a thread meanwhile.
pub const MAX_PAUSED_BODIES: usize = 72;

/// What a [hush](crate::Client::hush) holds up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hushing {
    /// No turn begins.
    Turns,
    /// None begins for a body whose like have been slow.
    SlowBodies,
    /// No turn begins, and nothing is written but by the priority token's holder.
    Writes,
}

pub type Wants = SmallVec<[Want; 8]>;

/// Objects and their values, sorted by id.
pub type Objects = Vec<(ObjectId, Value)>;

/// What the node asks of the driver, for one transaction.
#[derive(Debug)]
pub enum Call {
    /// Start the body. It may read any of these objects; they are one consistent state.
    Run(RunId, Objects, Thread, Handing),
    /// Let a body go on after its `Need`. Unless they are a piece, these objects replace those that it had: they include
    /// what it asked for, and all that it has read so far, unchanged.
    Resume(RunId, Objects, Handing),
    /// This run's result will not be used. If it waits for objects, make it fail and return.
    Abandon(RunId),
    /// Run another node's call on these objects.
    Host(RunId, ProcedureCall, Objects),
    /// The hub has deleted what had ended before this date, as the run's [`Step::Verify`] asked. The date is the hub's
    /// own, if that is earlier than the run's.
    Expired(RunId, i64),
    /// The hub has run this call, with this result. `Done` follows.
    Returned(TxnId, Value),
    /// The end. Nothing further is said of this transaction.
    Done(TxnId, Result<(), Failure>, Trace),
}

/// What the objects are that a body is handed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handing {
    /// All that it has, from a turn or a plain snapshot.
    Plain,
    /// All that it has. No other transaction has written any since it was last handed objects.
    Held,
    /// All that it has, from a snapshot that has just been taken, and in which it may read on for long.
    KeptSnapshot,
    /// More of that snapshot: only what it asked for. It keeps all that it had. If its next step is a `Need`, that may
    /// leave out of `read` what an earlier one has listed.
    Piece,
    /// All that it has, after a `Confirm` whose writes a full cluster has refused.
    Refused,
    /// As `Plain`, for a new run after one that had its objects again too late for its time.
    AfterLateRun,
}

/// The times on which a run's answers rest, by its node's clock.
#[derive(Clone, Debug)]
pub struct Timeliness {
    /// It must come after no write that is later than this.
    pub stands_until: Time,
    /// It has told how long these objects had left, so they must still have been current then. Sorted.
    pub timed: Vec<ObjectId>,
}

impl Timeliness {
    pub const ANY: Timeliness = Timeliness { stands_until: Time::NEVER, timed: Vec::new() };
}

/// A run stays on the thread that began it, where a long body can hold it up until it has to start over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Shared,
    /// This run must not have to start over, so no other may use its thread. A cluster has only one such run
    /// at a time.
    Own,
}

/// What a body did with its `Run` or `Resume`. `read` lists every object that the run has looked at so far,
/// sorted.
#[derive(Debug)]
pub enum Step {
    /// It cannot go on without further objects.
    Need { read: Vec<ObjectId>, wants: Wants },
    /// The same, for one that has written nothing. If that is more than a transaction may have, it is run again in a
    /// snapshot, with no limit. A piece may then lack some of its `wants`, for which it must ask again.
    Read { read: Vec<ObjectId>, wants: Wants },
    /// It has read nothing yet, and will write these of the objects that it was given. That is no discovery.
    Upgrade(Wants),
    /// These objects, which it was given, seem to have [ended](super::memory::Appraisal::ends). It takes them for writing,
    /// which is no discovery, and then waits as in a `Confirm` with no writes, which is not counted. A run that may not
    /// write can have the hub delete what ends before a date.
    Verify { read: Vec<ObjectId>, wants: Wants, expire_before: Option<i64> },
    /// It has read nothing yet. It gives up what it holds, and after `pause` asks for a snapshot in which it can read on.
    Snapshot { pause: Duration },
    /// The clock has overtaken what it read. `Abandon` follows, and another `Run`, which is a retry.
    Outdated,
    /// It ends like a `Wait` with no time limit. But what it waits for holds up all of its node's transactions that take
    /// this step, and each has read it. So the hub keeps only one of them.
    HeldUp { read: Vec<ObjectId> },
    /// It gives its turn back, and asks for the same objects again after `span`. That is not charged to the body.
    Sleep { read: Vec<ObjectId>, span: Duration },
    /// It is about to reveal what it has read, and keeps its turn meanwhile. `Resume` comes once all of that
    /// is durable, and was still current at some moment after this step. `writes`, which are among `read`,
    /// are committed with it, at most once, and stand whatever becomes of the transaction.
    /// A `Resume` says that they were acknowledged, unless it is [`Handing::Refused`].
    Confirm { read: Vec<ObjectId>, writes: Vec<(ObjectId, Value)> },
    /// It returned. A body that failed or panicked finishes with no writes: its error reveals state, so it
    /// commits like any reader. `writes` may name objects that it was not given, each once.
    Finished { read: Vec<ObjectId>, writes: Vec<(ObjectId, Value)> },
    /// It returned, but has nothing to commit or to reveal. It is to run again once any of `read` is different, and
    /// after `at_most` in any case. It may run sooner.
    Wait { read: Vec<ObjectId>, at_most: Option<Duration> },
}

/// Every failure but `Unknown` means that the transaction certainly changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("the transaction was still waiting at the deadline that its caller set")]
    DeadlineMissed,
    #[error(
        "this node is stopping, or cannot reach a working majority of the cluster; try again, or try another node"
    )]
    Unavailable,
    #[error("this node lost the majority before it learned whether the transaction committed")]
    Unknown,
    #[error("the transaction's body ran past the time limit")]
    TimeLimit,
    #[error(
        "the transaction is over a size limit (1 MiB an object; 10,000 objects, 64 MiB read, 16 MiB written)"
    )]
    TooLarge,
    #[error(
        "the cluster is at its memory limit, or its disks are nearly full; delete something, or make room (or else a guest has too many keys in open transactions)"
    )]
    OutOfMemory,
}

/// Where a transaction's time went. The parts add up to the time from `submit` to `Done`. If it has waited for a change, all
/// this begins with its last waking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// Runs beyond the first, and turns given up.
    pub retries: u8,
    /// Whether the scheduler saw other writers waiting for one of its objects.
    pub contended: bool,
    /// From the request until it joined the hub's wait queues: the way up and down the tree, and any parking.
    pub directory: Duration,
    /// Behind other transactions at the hub.
    pub wait_queue: Duration,
    /// At the head of its wait queues, waiting for objects on their way.
    pub travel: Duration,
    /// Running, or waiting for a thread to run on.
    pub body: Duration,
    /// From its record until that was durable; or from its request until it had a snapshot.
    pub log: Duration,
}

impl Trace {
    /// The sum of its parts.
    pub fn total(&self) -> Duration {
        self.directory + self.wait_queue + self.travel + self.body + self.log
    }
}
