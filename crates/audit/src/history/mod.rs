//! What clients sent and got back, and what was being done to the cluster meanwhile.
//!
//! Every write appends its transaction's id to a list. So one read reveals the order of all writes to that
//! key, and no search is needed to check a history (the idea of Kingsbury and Alvaro's Elle).

pub mod collections;
pub mod streams;

use std::iter::once;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use collections::{CollectionCall, Listing};
use streams::StreamCall;

/// All times are since the start of the run, on one monotonic clock.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub requests: Vec<Request>,
    pub watch_loops: Vec<WatchLoop>,
    pub periods: Vec<Period>,
    pub queue_calls: Vec<QueueCall>,
    pub collection_calls: Vec<CollectionCall>,
    pub stream_calls: Vec<StreamCall>,
    pub listings: Vec<Listing>,
    /// What each reader of the feed got. A gap begins its next stretch.
    pub mirrors: Vec<Vec<FedStretch>>,
    pub hearings: Vec<Hearing>,
}

/// What one subscriber's connection was sent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hearing {
    /// When its subscription was confirmed.
    pub since: Duration,
    pub ids: Vec<TxnId>,
    /// Whether it has heard a message that was published after the last transaction.
    pub reached_end: bool,
}

impl Txn {
    /// Whether it publishes its id, in a run that has subscribers.
    pub fn publishes(&self) -> bool {
        use Way::{Chasing, Discovering, Failing, Multi, Script, Slow, Watch};
        !self.appends.is_empty()
            && matches!(self.way, Multi | Watch | Script | Discovering | Chasing | Slow | Failing)
    }
}

pub type FedStretch = Vec<FedCommit>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FedCommit {
    pub appends: Vec<FedAppend>,
    /// The accounts that it has changed, as it left them.
    pub balances: Vec<(usize, i64)>,
}

/// A list as a commit left it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FedAppend {
    pub key: Key,
    pub length: usize,
    pub last: TxnId,
}

pub type NodeId = u32;
pub type TxnId = u32;
pub type Key = u64;

/// In a history, guests are nodes with ids from here on.
pub const FIRST_GUEST: NodeId = 100_000;
/// Accounts start at zero, and transfers keep their sum there.
pub const ACCOUNTS: usize = 32;
/// How many lists a chasing script reads.
pub const HOPS: usize = 3;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Request {
    pub txn: Txn,
    pub node: NodeId,
    /// When its connection was opened.
    pub connected: Duration,
    pub sent: Duration,
    pub answered: Duration,
    pub answer: Answer,
    /// Only the library tells.
    pub retries: u32,
    /// Another process ran its body. Only the library tells, and not for a token.
    pub moved: bool,
}

/// Reads some lists, then appends its id to some, then perhaps moves money.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Txn {
    /// Shared only by requests that carry the same idempotency token.
    pub id: TxnId,
    pub way: Way,
    pub token: bool,
    pub reads: Vec<Key>,
    pub appends: Vec<Key>,
    pub transfer: Option<Transfer>,
    /// It makes the lock key. A `WATCH` loop watches that key alone, which is mostly missing.
    pub locks: bool,
    /// It also writes nearly as much as a transaction may.
    pub large: bool,
    /// It also reads and writes nearly as many keys as a transaction may. Each holds the last id of its list.
    pub wide: bool,
    /// For how long it computes, or as a body sleeps, after its first read.
    pub dawdle_ms: u64,
    pub deadline_ms: Option<u64>,
}

impl Txn {
    /// The key of each list in its answer. A chase works this out as `txn.lua` does.
    pub fn keys_of(&self, lists: &[Vec<TxnId>]) -> Vec<Key> {
        if self.way != Way::Chasing {
            return self.reads.clone();
        }
        let next = (1..).zip(lists).map(|(hop, list)| hop + list.last().map_or(0, |&id| id as usize));
        once(0).chain(next).map(|place| self.reads[place % self.reads.len()]).take(HOPS).collect()
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Way {
    /// One `MGET`, or one `APPEND`.
    #[default]
    Command,
    Multi,
    Script,
    /// A script that declares no keys.
    Discovering,
    /// A script that declares no keys, and reads only some of its lists: the end of each decides which is next.
    Chasing,
    /// A script that declares its first key only, and outstays its turn before it goes on to the others.
    Slow,
    /// A script that does its work and then raises an error, which says what it read.
    Failing,
    /// The `EXEC` of a `WATCH` loop. Its reads were made earlier, under the watch.
    Watch,
    /// One `MGET` of all accounts.
    Balances,
    /// A body with typed values, which the program `library_node` runs, or a guest.
    Library {
        declares: Declares,
        /// It is the call of a procedure, which a hub may run.
        is_call: bool,
    },
    /// A `WATCH` alone. It is recorded only if it fails.
    WatchOnly,
    /// Commands on queues, collections or streams. What they did and saw is recorded apart, under the same id.
    Collection,
    /// The same, but it may wait for an item.
    BlockingPop,
    /// `KEYS`, `DBSIZE`, or a page of `SCAN`.
    AllKeys,
    /// No client's: an operator saved a backup, or restored one.
    Backup,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Declares {
    Nothing,
    /// So it begins on a snapshot, or at a hub, and has to leave that if it writes.
    Reads,
    All,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Transfer {
    pub from: usize,
    pub to: usize,
    pub amount: i64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Acknowledged, with a list for each read.
    Lists(Vec<Vec<TxnId>>),
    Balances(Vec<i64>),
    /// `EXEC` found a watched key changed.
    Conflict,
    /// A script passed its time limit, as any may on a node that is paused or starved.
    Overran,
    DeadlineMissed,
    TryAgain(String),
    Unknown(String),
    /// The connection broke, or stayed silent until the client gave up.
    Broken,
    /// The client did not wait for one.
    HungUp {
        may_apply: bool,
    },
    /// Nothing that the documents allow.
    Strange(String),
}

impl Answer {
    pub fn is_acknowledgement(&self) -> bool {
        matches!(self, Answer::Lists(_) | Answer::Balances(_))
    }

    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Answer::Conflict
                | Answer::Overran
                | Answer::DeadlineMissed
                | Answer::TryAgain(_)
                | Answer::HungUp { may_apply: false }
        )
    }
}

/// Commands that were sent once, or else with one token until they were acknowledged.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Call {
    pub id: TxnId,
    /// For the first time.
    pub sent: Duration,
    /// For the last time.
    pub answered: Duration,
    /// It was never acknowledged, but may have been applied.
    pub in_doubt: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueueCall {
    pub call: Call,
    pub queue: usize,
    pub op: QueueOp,
}

/// A queue has one pusher, which numbers its items from zero.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum QueueOp {
    Push(Range<u32>),
    /// With no timeout, it waits for ever.
    Pop {
        timeout: Option<Duration>,
        item: Option<u32>,
    },
    /// `EXISTS` found the queue missing.
    FindEmpty,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WatchLoop {
    pub began: Duration,
    pub ended: Duration,
    pub conflicts: u32,
    /// No attempt on this connection took long enough to overrun a turn, so the published bound applies.
    pub prompt: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Period {
    pub from: Duration,
    pub to: Duration,
    pub state: State,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum State {
    /// For the whole period at least, these nodes could not reach a majority that has its data.
    CutOff(Vec<NodeId>),
    /// For the whole period at most, these nodes were stopped.
    Paused(Vec<NodeId>),
    /// This node's links were slow, in a `crawl`, or a disk that it needs was bad. The period ends just before the mending.
    Crawling(NodeId),
    /// For the whole period at most, these nodes could reach only some of the others.
    Severed(Vec<NodeId>),
    /// These nodes were left alone, and reached a majority.
    Spared(Vec<NodeId>),
    /// Every fault in this period lies within a `Faulty` one.
    Supervised,
    /// Faults were in force for the whole period at most. Only these nodes were stopped, or may have lacked a majority.
    Faulty(Vec<NodeId>),
    /// Every node was up, and no fault in force.
    Calm,
    /// All clients had finished, and everything was read one last time.
    Census,
}

impl Period {
    pub fn covers(&self, from: Duration, to: Duration) -> bool {
        self.from <= from && to <= self.to
    }

    pub fn overlaps(&self, from: Duration, to: Duration) -> bool {
        self.from <= to && from <= self.to
    }
}
