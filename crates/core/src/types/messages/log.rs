//! What the log's parts say to each other. Everything is sent within one view, in order.

use super::{DiskRoom, HomeQuestion, Lack, Message, Repairing, Shortage, TrimStep, Writes};
use crate::types::charge::Charge;
use crate::types::disk::{FileSystemId, StoreId, Tenure};
use crate::types::ids::{Epoch, Incarnation, NodeId, ObjectId, UserId, Value};
use crate::types::memory::Memory;
use crate::types::recovery_point::{LogPosition, Progress, RecoveryPoint, Span, ViewTag};
use crate::types::scan::{Page, Scan, ScanId, Summary};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LogMessage {
    /// The sender has closed `epoch`, and these are its writes for the receiver's shards. Every hub sends
    /// this to every hub, itself included, for every epoch, in order.
    Closed {
        epoch: Epoch,
        writes: Writes,
    },
    /// From a hub to itself, as it closes an epoch: all its writes, encoded as a block.
    OwnBlock(ByteBuf),
    Question(Box<HomeQuestion>),
    Hub(ToFanout),
    Member(ToLogServer),
    Keeper(Box<ToKeeper>),
    Standby(ToStandby),
    /// From a standby to its home, which answers with [`ToStandby::Follow`].
    StandbyAdrift {
        shard: u16,
    },
    Root(ToRoot),
    Loader(ToLoader),
    Scan(Scanning),
    Page(Box<Answer>),
    /// From a home or standby that lacks a shard's table, to a node that has it.
    Copy(Box<CopyRequest>),
    Copied(Box<Copied>),
    /// From a member to its hub. Nodes in containers cannot see who shares their disk space.
    FileSystem(FileSystemId),
    /// From the hub: all that it has heard of its cell.
    FileSystems(Vec<(NodeId, FileSystemId)>),
    /// Between any two members.
    Repair(Box<Repairing>),
    Handover(HandoverWord),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HandoverWord {
    /// Between the old view's hubs: the sender closes only the epochs that others have.
    Stopped,
    /// From such a hub to its members and standbys: it has nothing more for them.
    Done,
    /// From the new root to its hubs: there was nothing to recover. The point lacks its members.
    Proposed(Box<RecoveryPoint>),
    /// From such a hub to its members.
    Attach,
}

/// What a hub of either view says as it enters a planned one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parting {
    /// As a hub of the old view, it has closed the epochs through this one.
    pub closed: Option<Epoch>,
    pub progress: Progress,
    /// As a home of the new view, it has all its tables, and their updates through this epoch.
    pub reach: Option<Epoch>,
}

/// An object's value, logged again by a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointEntry {
    pub object: ObjectId,
    /// The object had this value at the start of this epoch. The entry itself is stored in that or a later one.
    pub epoch: Epoch,
    pub value: Value,
}

/// What one epoch holds for one shard, from all hubs together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardUpdate {
    pub writes: Writes,
    pub checkpoint: Vec<CheckpointEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToFanout {
    /// From every hub, for every epoch, in order.
    CellFragments(CellFragments),
    /// From a hub to the aggregators: how many of its cell have synced each of these epochs.
    Counts(Vec<(Epoch, u16)>, CellState),
    /// From an aggregator: the watermark, and the sum of all cells' states.
    Sum(Epoch, CellState),
    /// From a hub with an epoch under way: one of its links is busy.
    Busy,
    /// From a member that is new to the view, or may have missed something.
    Hello(Incarnation),
    /// From a member: these epochs are synced. With none, it answers a ping.
    Stored(SmallVec<[Epoch; 2]>),
    /// From a member: it could keep this store, and may have the files for such a tenure. If it `wants_seat`, its fragments may go there.
    InStore { store: StoreId, prepared: Option<Tenure>, wants_seat: bool },
    /// From a member: its directory has an open bookmark of that tenure, which has come to this epoch.
    Bookmarked(Tenure, Epoch),
    /// From a keeper: its packs through this epoch are marked, and no seal came before that. With none, it is ready.
    Kept(Tenure, Option<Epoch>),
    /// From a keeper: it has met a seal or lost a file, unless it `lacks_room` for a pack.
    Resigned { tenure: Tenure, lacks_room: bool },
    /// From a member that has not caught up.
    Needs(Option<Lack>),
    /// From a member.
    Room(DiskRoom),
    /// From a member, for the root.
    Report(Box<RecoveryReport>),
    /// From the root, for these members.
    Fetch(Vec<NodeId>, Box<Fetch>),
    /// From a member, for the fetch's decoder.
    Fetched(Box<Fetched>),
    /// From a member: it is still reading for a fetch.
    Reading,
    /// From a member: it cannot answer the fetch of this number.
    Lacks(u32),
    /// From a decoder, for this member: the batch that it supplied of this epoch is wrong.
    Refute(NodeId, Epoch),
}

/// One cell's fragments of the sender's block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CellFragments {
    pub epoch: Epoch,
    pub block_len: u32,
    /// Once this epoch is durable, the sender's shards need no epoch before this one. `None` if it has none.
    pub log_start: Option<Epoch>,
    /// The size of those shards' tables, but for so many that are being rebuilt.
    pub table_bytes: u64,
    pub rebuilding: u16,
    /// In the order of the cell's members; one for all if the block is replicated.
    pub fragments: ByteBuf,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CellState {
    pub answering: u16,
    /// How many of those have their fragments go to a store.
    pub in_stores: u16,
    /// How many of those wait to be caught up, and the log start for which those wait that a checkpoint is to help.
    pub needy: u16,
    pub needs: Option<Epoch>,
    /// Where the hub would have the log start, while it is far too long here. Other cells may store it in far fewer pages.
    pub trims_to: Epoch,
    /// `None` while the disks have room for a whole checkpoint, and from a hub that is no home.
    pub step: Option<TrimStep>,
    /// `None` while all have ample disk space. Every count carries it, so it is short then.
    pub shortage: Option<Shortage>,
    /// The hub's, as a home.
    pub memory: Memory,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToLogServer {
    /// Answers `Hello`. It must hold this view's epochs through `owed`. No earlier incarnation was sent a later one.
    HelloReply {
        to: Incarnation,
        owed: Epoch,
    },
    /// Answers `Needs`: all that it lacks is durable, and it is to repair that.
    Repair(Box<Progress>),
    /// It is to repair all that it lacks of the durable epochs, though it owes none of them.
    FillGaps(Box<Progress>),
    /// To a member whose room is [spent](DiskRoom::Spent), which gets no batch that could tell it.
    Trim(Box<Progress>),
    /// To a member in a store that has been quiet.
    Ping,
    /// The packs of that tenure have a slice for this member, from this epoch on. It has been sent all earlier ones that
    /// are not durable. The hub counts nothing more of any other tenure.
    Offer {
        tenure: Tenure,
        seat: u16,
        from: Epoch,
    },
    /// There are new packs in the member's store. The last took so long to be marked.
    Follow {
        took_us: u32,
    },
    /// The keeper of that tenure is dismissed, and has marked this epoch.
    Marked(Tenure, Epoch),
    Store {
        epoch: Epoch,
        /// Shared, because with k = 1 it is the whole epoch, and the same for every member.
        batch: Arc<ByteBuf>,
        progress: Option<Box<Progress>>,
    },
    /// Messages were lost, and the hub waits for a new `Hello`.
    Broken,
    Fetch(Box<Fetch>),
    /// Recovery is making progress. It answers a repeated `RecoveryReport`, and comes unasked during a rebuild.
    /// It also says that an epoch has become durable after a long wait.
    Recovering,
    /// The batch that it supplied of this epoch is wrong.
    Refuted(Epoch),
    /// From the other member of a pair: it has synced all through this epoch. It may ask to be told the same.
    PartnerHolds {
        epoch: Epoch,
        asks: bool,
    },
}

/// From a hub, to the member that writes a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToKeeper {
    /// With the tenures of this view that it replaces, and for each an epoch beyond all that it was sent.
    /// Unless it `expects_packs`, it takes no room for them.
    Appoint {
        tenure: Tenure,
        dismissed: Vec<(Tenure, Epoch)>,
        expects_packs: bool,
    },
    Pack(Tenure, Pack),
    /// While no pack comes: it is to mark this, and then free what the log no longer needs.
    Trim {
        tenure: Tenure,
        progress: Progress,
        is_short_of_room: bool,
    },
    Dismiss(Tenure),
}

impl ToKeeper {
    pub fn tenure(&self) -> Tenure {
        let (ToKeeper::Appoint { tenure, .. }
        | ToKeeper::Pack(tenure, _)
        | ToKeeper::Trim { tenure, .. }
        | ToKeeper::Dismiss(tenure)) = self;
        *tenure
    }
}

/// One epoch's fragment batches for the members of one store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub epoch: Epoch,
    pub progress: Progress,
    /// Each with the last epoch that its directory is known to have a bookmark at.
    pub roster: Vec<(NodeId, Epoch)>,
    /// One for each of the roster, all of one length; or one for all.
    pub slices: Arc<ByteBuf>,
    pub are_same: bool,
    /// Some member's disk is, so the keeper should have no files to spare.
    pub is_short_of_room: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetch {
    /// Counts the fetches of one recovery.
    pub number: u32,
    pub epochs: Span,
    /// The hub that is to decode them, and the shards of this view that it is to supply.
    pub decoder: NodeId,
    pub shards: Vec<usize>,
    /// No home lacks an epoch before this one, so fetches of those are void.
    pub slowest: Epoch,
    /// How many members are asked.
    pub readers: usize,
}

/// One member's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetched {
    pub fetch: Fetch,
    /// Its fragment batch of each epoch.
    pub batches: Vec<ByteBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToStandby {
    /// The updates to come follow on a table of `log_id` as of `after`, and belong to `next_log_id`.
    Follow { shard: u16, after: Epoch, log_id: Box<ViewTag>, next_log_id: Box<ViewTag> },
    /// The shard's update of that epoch. The home has applied those through `applied`.
    Update { shard: u16, epoch: Epoch, update: Box<ShardUpdate>, applied: Epoch },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToRoot {
    Report(NodeId, Box<RecoveryReport>),
    Parting(Box<Parting>),
    /// The next epoch that the sender lacks of each shard that it is loading.
    Loading(Vec<(usize, Epoch)>),
    /// The sender has all that it needs. Rewriting its tables would take this many epochs.
    Loaded {
        rewrite_epochs: u64,
        /// Those of its tables and their tails.
        bytes: u64,
    },
    /// The next epoch that the sender lacks of a shard that it rebuilds in the live view. `None` once it is done.
    Rebuilding(u16, Option<Epoch>),
    /// The sender has seen the last carried epoch become durable.
    Ready,
    /// The sender has lately seen the recovery get further.
    Headway,
    /// This member of the sender's cell is still reading for a fetch.
    Reading(NodeId),
    /// The sender no longer expects this member to answer the fetch of this number.
    Unanswered(NodeId, u32),
    /// The answers to the fetch of this number do not add up, so it takes more of them.
    Undecodable(u32),
}

/// Which of how many shards.
pub(crate) type TableId = (usize, usize);

/// What a node holds once it has sealed all earlier views.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    /// It holds every needed epoch that it may ever have acknowledged.
    pub caught_up: bool,
    /// Its disk was found empty, and the log has not yet been trimmed past that time.
    pub wiped: bool,
    /// The newest batch of a live view that its disk is known to have had whole. In format 30 a hub's had those of its members too.
    pub marks: Vec<(NodeId, (ViewTag, Epoch))>,
    /// Damage has taken its marks, and it has not caught up since.
    pub has_lost_marks: bool,
    /// It has found damage, and has not caught up since. This is the newest batch that it has lost.
    pub damaged: Option<LogPosition>,
    pub progress: Progress,
    /// The epochs of the previous recovery point's history that it holds, in runs small enough to fetch at
    /// once.
    pub runs: Vec<Span>,
    /// Each as of some epoch.
    pub tables: Vec<(TableId, Epoch)>,
    /// How many bytes of this view it can store. It says so only if the view may log the state afresh.
    pub room: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToLoader {
    Plan(Box<Plan>),
    /// From a member's hub, to the fetch's decoder.
    Fragments(NodeId, Box<Fetched>),
    /// From a decoder: a shard's updates of consecutive epochs.
    Updates {
        shard: u16,
        first: Epoch,
        updates: Vec<ShardUpdate>,
    },
    /// Every home is loaded. Write the tail again, and any tables, in the epochs through this one.
    /// A rewrite goes only to members that have reported so much room.
    Carry(Epoch, Option<u64>),
    /// These shards have yet to be rebuilt, while the rest serve.
    Rebuilding(Vec<usize>),
    /// From any hub: it has lately seen the recovery get further.
    Headway,
}

/// What the root made of the reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub log_start: Epoch,
    /// Epochs through this one are known to be durable, and stay as they are.
    pub durable: Epoch,
    /// The last epoch that counts. Those after `durable` are the *tail*.
    pub last: Epoch,
    /// For each of the view's shards: the best tables that together have all of it, and who has them.
    pub sources: Vec<Option<Vec<(TableId, NodeId)>>>,
    /// Whether the whole state is written afresh, which starts a new log id.
    pub rewrite: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyRequest {
    /// The asker's shard, in this view.
    pub shard: usize,
    pub source: TableId,
    pub from: ObjectId,
    /// The source may first apply its blocks through this epoch.
    pub durable: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Copied {
    pub shard: usize,
    /// Where the page begins.
    pub from: ObjectId,
    /// The epoch as of which these objects are current. `None`: there is no such table here.
    pub through: Option<Epoch>,
    pub objects: Vec<(ObjectId, Epoch, Value)>,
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
    /// From a hub to every home: keep the state as of this epoch, which the hub has not closed yet.
    BeginSnapshot(u32, Epoch),
    EndSnapshot(u32),
    /// From a hub to every home: send the feed's pieces from this epoch on, once it is applied.
    WantChunks(Epoch),
    Chunks(Box<Chunks>),
}

/// All of a home's pieces of the epochs from `first` through `through`, and perhaps some later ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunks {
    pub first: Epoch,
    pub through: Epoch,
    /// It has dropped some, so the rest are of no use.
    pub has_dropped: bool,
    pub pieces: Vec<Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub id: ScanId,
    pub scan: Scan,
    pub max_objects: usize,
    #[serde(skip)]
    pub charge: Charge,
    /// If it is a guest's. The hub fills that in.
    #[serde(skip)]
    pub user: Option<UserId>,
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
    /// A home answers once it has applied this epoch.
    pub after: Epoch,
    pub sought: Sought,
    /// Empty, unless it is of [`Scan::ByPrefix`].
    pub prefix: Vec<u8>,
    pub snapshot_id: Option<u32>,
    /// By the homes of earlier shards.
    pub found: Vec<(ObjectId, Value)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Sought {
    All,
    Ended {
        from: i64,
        before: i64,
    },
    /// `earlier` is that of the earlier shards.
    Summary {
        earlier: Summary,
        keeps_snapshot: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub id: ScanId,
    pub snapshot_id: Option<u32>,
    /// `None` if the snapshot is gone.
    pub page: Option<Page>,
}

macro_rules! addressed {
    ($($variant:ident($message:ty),)*) => {$(
        impl From<$message> for Message {
            fn from(message: $message) -> Self { LogMessage::$variant(message.into()).into() }
        }
    )*};
}

addressed! {
    Question(HomeQuestion),
    Hub(ToFanout),
    Member(ToLogServer),
    Keeper(ToKeeper),
    Standby(ToStandby),
    Root(ToRoot),
    Loader(ToLoader),
    Scan(Scanning),
    Page(Answer),
    Copy(CopyRequest),
    Copied(Copied),
}
