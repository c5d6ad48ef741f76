//! What the ledger's parts say to each other. Everything is sent within one view, in order.

use super::history::{Progress, Span, Tag};
use super::{Page, Scan, ScanId};
use crate::{Incarnation, NodeId, ObjectId, Round, Value};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender has closed `round`, and these are its writes for the receiver's shards. Every hub sends
    /// this to every hub, itself included, for every round, in order.
    Closed {
        round: Round,
        writes: Vec<Write>,
    },
    Hub(ToHub),
    Member(ToMember),
    Deputy(ToDeputy),
    Root(ToRoot),
    Loader(ToLoader),
    Scan(Scanning),
    Page(Box<Answer>),
    /// From a home or deputy that lacks a shard's table, to a node that has it.
    Copy(Box<CopyRequest>),
    Copied(Box<Copied>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub object: ObjectId,
    /// Orders the writes to one object within one round. Across rounds it means nothing.
    pub version: u64,
    pub value: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToHub {
    /// From a home.
    Piece(Piece),
    /// From a hub to the tellers: how many of its cell have synced each of these rounds.
    Counts(Vec<(Round, u16)>, CellState),
    /// From a teller: the watermark, and all cells as one.
    Sum(Round, CellState),
    /// From a member that is new to the view, or may have missed something.
    Hello(Incarnation),
    /// From a member: these rounds are synced. With none, it answers a knock.
    Stored(SmallVec<[Round; 2]>),
    /// From a member: the base that would make it whole.
    Needs(Option<Round>),
    /// From a member, for the root.
    Report(Box<Report>),
    /// From the root, for these members.
    Fetch(Vec<NodeId>, Box<Fetch>),
    /// From a member, for the homes: for each shard, a bundle of consecutive rounds.
    Fetched { first: Round, shards: Vec<(usize, ByteBuf)> },
}

/// One cell's fragments of one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub round: Round,
    pub shard: u16,
    pub block_len: u32,
    /// Once this round is durable, the shard needs no round before this one.
    pub base: Round,
    /// The size of the shard's table.
    pub table_bytes: u64,
    /// In the order of the cell's members; one for all if the block is replicated.
    pub fragments: ByteBuf,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CellState {
    pub answering: u16,
    /// How many of those wait to be whole, and the base that would make them all so.
    pub needy: u16,
    pub needs: Option<Round>,
    /// Whether the hub, as a home, is over the memory limit.
    pub full: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    /// Answers `Hello`. No earlier incarnation was sent a round of this view beyond `sent`.
    Welcome {
        to: Incarnation,
        sent: Round,
    },
    Store {
        round: Round,
        /// Shared, because with k = 1 it is the whole round, and the same for every member.
        bundle: Arc<ByteBuf>,
        progress: Option<Box<Progress>>,
    },
    /// The hub has heard nothing for a while. If not `attached`, it waits for a new `Hello`.
    Knock {
        attached: bool,
    },
    Fetch(Box<Fetch>),
    /// Answers a repeated `Report`: enough members have reported, and recovery is making headway.
    Recovering,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub rounds: Span,
    /// As the previous cut numbers them, in order.
    pub shards: Vec<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToDeputy {
    /// The blocks to come follow on a table of `lineage` as of `after`, and belong to `next_lineage`.
    Follow { shard: u16, after: Round, lineage: Box<Tag>, next_lineage: Box<Tag> },
    /// The shard's next block. The home has applied those through `applied`.
    Block { shard: u16, block: ByteBuf, applied: Round },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToRoot {
    Report(NodeId, Box<Report>),
    /// The next round that the sender lacks of each old shard that it is loading.
    Loading(Vec<(usize, Round)>),
    /// The sender has all that it needs. Rewriting its tables would take this many rounds.
    Loaded {
        rewrite_rounds: u64,
    },
    /// The sender has seen the last carried round become durable.
    Ready,
    /// The sender has lately seen the recovery get further.
    Headway,
}

/// What a node holds once it has sealed all earlier views.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// It holds every needed round that it may ever have acknowledged.
    pub whole: bool,
    /// Its disk was found empty, and the log has not yet been trimmed past that time.
    pub wiped: bool,
    pub progress: Progress,
    /// The rounds of the previous cut's history that it holds, in runs small enough to fetch at once.
    pub runs: Vec<Span>,
    /// The shards of which it has a table, each as of some round.
    pub tables: Vec<(usize, Round)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToLoader {
    Plan(Box<Plan>),
    /// One member's fragments of an old shard's blocks, from `first` on.
    Fragments {
        member: NodeId,
        shard: u16,
        first: Round,
        bundle: ByteBuf,
    },
    /// Every home is loaded. Write the tail again, and any tables, in the rounds through this one.
    Carry(Round),
    /// From any hub: it has lately seen the recovery get further.
    Headway,
}

/// What the root made of the reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub base: Round,
    /// Rounds through this one are known to be durable, and stay as they are.
    pub durable: Round,
    /// The last round that counts. Those after `durable` are the *tail*.
    pub last: Round,
    /// For each old shard, who has the best table.
    pub sources: Vec<Option<NodeId>>,
    /// Whether the whole state is written afresh, which starts a new lineage.
    pub rewrite: bool,
    /// In a forced start that may lose something: the rounds known to be beyond rebuilding, if any.
    pub losses: Option<Vec<Span>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyRequest {
    /// The asker's shard, in this view.
    pub shard: usize,
    /// The table to copy from: which of how many shards.
    pub source: (usize, usize),
    pub from: ObjectId,
    /// The source may first apply its blocks through this round.
    pub durable: Round,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Copied {
    pub shard: usize,
    /// The round as of which these objects are current. `None`: there is no such table here.
    pub through: Option<Round>,
    pub objects: Vec<(ObjectId, Round, Value)>,
    pub next: Option<ObjectId>,
}

/// A scan goes from the asker to its hub, on to a home, and back the same way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Scanning {
    Ask(Question),
    /// From the asker to its hub: it has no more use for this snapshot.
    Release(u32),
    Read(Box<Read>),
    /// `None` if the snapshot is gone.
    Found(Box<Read>, Option<Box<Page>>),
    /// From a hub to every home: keep the state as of this round, which the hub has not closed yet.
    Pin(u32, Round),
    Unpin(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub id: ScanId,
    pub scan: Scan,
    pub max_objects: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Read {
    pub asker: NodeId,
    pub id: ScanId,
    pub hub: NodeId,
    /// Where the page begins, and where this home's part of it does.
    pub start: ObjectId,
    pub from: ObjectId,
    pub max_objects: usize,
    /// A home answers once it has applied this round.
    pub after: Round,
    pub pin: Option<u32>,
    /// By the homes of earlier shards.
    pub found: Vec<(ObjectId, Value)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub id: ScanId,
    pub pin: Option<u32>,
    /// `None` if the snapshot is gone.
    pub page: Option<Page>,
}

macro_rules! addressed {
    ($($variant:ident($message:ty),)*) => {$(
        impl From<$message> for crate::post::Message {
            fn from(message: $message) -> Self { Message::$variant(message.into()).into() }
        }
    )*};
}

addressed! {
    Hub(ToHub),
    Member(ToMember),
    Deputy(ToDeputy),
    Root(ToRoot),
    Loader(ToLoader),
    Scan(Scanning),
    Page(Answer),
    Copy(CopyRequest),
    Copied(Copied),
}
