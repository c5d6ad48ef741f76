//! Turns: what passes between a hub and its members, and between hubs.
//!
//! On its turn a member gets the objects in one `Grant`, runs the body, and sends one `Report` back. The hub
//! adds the record to its open epoch, updates its own copy, and passes the objects on without waiting for the
//! disk.
//!
//! Invariant: a write counts only once its hub has accepted the record. Whatever else a member does, with
//! objects that it caches or hands off, the hub can undo by refusing records. So the hub can always carry on
//! from its own copies, and a member's failure is its hub's business alone.

use super::accepted_records::AcceptedRecords;
use super::directory::{Destination, Ticket};
use super::snapshots::{Cutoff, HomeAnswer};
use crate::types::charge::Charge;
use crate::types::client::{Failure, Hushing, Mode, Objects, ProcedureCall, TxnId, Want};
use crate::types::feed::Prefixes;
use crate::types::ids::{CellId, Epoch, Incarnation, NodeId, ObjectId, Value};
use crate::types::memory::{Fullness, Memory};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToHub {
    /// Ends any earlier session. The member sends nothing more until this attempt is answered.
    Attach {
        incarnation: Incarnation,
        attempt: u32,
    },
    Request(Box<TurnRequest>),
    /// The member has finished with a snapshot that was counted.
    SnapshotDropped {
        bytes: usize,
    },
    /// Ends a turn, or with no turn, reports a run on cached objects.
    Report(Box<Report>),
    /// Goes before a report with no record: keep the turn's request, and grant it again once any of these is different.
    Wait {
        grant: GrantId,
        read: Vec<ObjectId>,
    },
    StopWaiting(TxnId),
    /// Gives back a cached object. It follows every record that used the object.
    Return(ObjectId),
    /// An empty record, to see whether the cluster commits anything. It waits behind no other.
    Test(Box<Record>),
    ReleaseToken(TxnId),
    /// The member has the results up to this call's, so they need be logged no longer.
    Collected(TxnId),
    /// No call with a deadline up to this time may commit at the hub from now on.
    ExpireCalls {
        until: u64,
    },
    /// The answer to `Attach` took this long, which is longer than a turn may.
    Slow {
        round_trip_us: u32,
    },
    /// From another hub, or from a home.
    Move {
        object: ObjectId,
        to: Destination,
        transfer: ObjectTransfer,
    },
    Answer(Box<HomeAnswer>),
    /// From any hub: is that epoch still without writes, and does the view still stand?
    RollCall(Cutoff),
    /// Yes to both, as far as the sender's cell goes. There is no "no".
    RollCallAnswer(Cutoff),
    /// The answer to `HeadCount`.
    Present(u64),
    /// From another hub: so much more of what it was sent by `Move` has arrived.
    Landed {
        bytes: usize,
    },
    /// The transaction has ended while its request was out.
    Abandoned(TxnId),
    /// Like `Move`, but its value, of so many bytes, is left out.
    MoveHollow {
        object: ObjectId,
        to: Destination,
        transfer: ObjectTransfer,
        bytes: u32,
    },
    /// To a home, from a hub that has the object hollow: send its value.
    Refill {
        object: ObjectId,
        to: Ticket,
    },
    /// Add these objects to a turn. They come by `Handoff`, or else its request is `Withdrawn`.
    Extend {
        ask: Ask,
        grant: GrantId,
        wants: Vec<Want>,
    },
    /// From another hub: its waiters for this object have been passed over for so long. Let them go first, once.
    Claim {
        object: ObjectId,
        hunger_ms: u32,
    },
    WithdrawClaim(ObjectId),
    /// Ask every member to hold that up for so long. Zero ends that.
    Hush {
        what: Hushing,
        millis: u32,
    },
    /// From any hub to the first: a guest that may only read has said that.
    RationHush {
        asker: NodeId,
        millis: u32,
    },
    /// From any hub: one of its members has said that, or with no asker, the ration allows it.
    HushFor {
        what: Hushing,
        asker: Option<NodeId>,
        millis: u32,
    },
    /// Close the open epoch, even if a roll call would do: the member wants to know that the disks work.
    WantEpoch,
    /// From any hub: this user, who may only read, keeps objects of these lanes from others.
    HeldByReader {
        user: u64,
        lanes: Vec<u16>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    /// `accepted` settles every record of earlier sessions in this view: what it does not cover never will
    /// be.
    Attached {
        attempt: u32,
        accepted: Box<AcceptedRecords>,
        durable: Box<AcceptedRecords>,
        /// What the session's records must have notes on.
        watched: Box<Prefixes>,
    },
    /// The session is over. The member's cache and requests are void.
    Fenced,
    /// A second grant for one request voids the first, and any record made under it. It also wakes a waiter.
    Grant(Box<Grant>),
    /// In place of a grant: the request's values, in its order. They are durable, and were current at some moment
    /// after it was made. If they are counted against the member's window, it must say when it has dropped them.
    Snapshot {
        ask: Ask,
        values: Box<[Value]>,
        is_counted: bool,
        /// For [`ValueSource::SnapshotAsOf`], if the reader may go on in it.
        kept_as_of: Option<Epoch>,
    },
    /// When `from` ends, hand `object` straight to the member that has the next turn.
    OrderHandoff {
        from: GrantId,
        object: ObjectId,
        member: NodeId,
        to: GrantId,
    },
    /// An object that a grant left out: handed off by the member before, or else sent by the hub.
    Handoff {
        to: GrantId,
        object: ObjectId,
        value: Value,
    },
    /// The turn ran past its deadline. Any record made under it is void.
    Revoked(Ask),
    /// The request gets no turn: its deadline has passed, or its objects together are too large. Or it is a guest's, and
    /// finds no room, or has had its turn for too long. Any record made under that is void.
    Refused(Ask, Failure),
    /// The request is gone: its transaction had ended, or its deadline had passed by the hub's clock. Or it has its turn,
    /// which is not extended.
    Withdrawn(Ask),
    /// The hub ran the offered call in vain. A grant follows.
    RunDiscarded(Ask),
    /// The answer to `ExpireCalls`: of those calls, only the ones in `accepted` have committed.
    CallsExpired {
        until: u64,
        accepted: Box<AcceptedRecords>,
    },
    Cache(ObjectId, Mode, Value),
    Recall(ObjectId),
    /// These records are durable.
    Durable(Box<AcceptedRecords>),
    Memory(Memory),
    /// Is the member still in this view?
    HeadCount(u64),
    /// This packet is one of the cell's tick. Unless it is the last, the next follows after about so long.
    Tick {
        next_us: Option<u32>,
    },
    /// See [`ToHub::Hush`].
    Hush {
        what: Hushing,
        asker: Option<NodeId>,
        millis: u32,
    },
    /// What the hub has written for [`Report::expire_before`], and by which date.
    Expired {
        grant: GrantId,
        before: i64,
        writes: Box<[(ObjectId, Value)]>,
    },
    /// To a guest, which is about to be fenced: this transaction has had the priority token for too long.
    Overdue(TxnId),
    /// To a guest: whether the hub takes no record that adds anything, whatever its excuse. It holds for the session.
    Overdrawn(bool),
    /// To a guest: there is no room for this request until others have ended. It should ask again.
    NoRoomYet(Ask),
    /// Several bodies of this cell have just discovered that object, as their first.
    Crowd(ObjectId),
    /// In place of [`ToMember::Memory`], with its largest record.
    ShortDisks(Memory, u32),
}

impl ToHub {
    /// Whether it is the first that a hub hears of a run. One on cached objects asks for nothing.
    pub fn begins_transaction(&self) -> bool {
        matches!(self, ToHub::Request(_)) || matches!(self, ToHub::Report(report) if report.grant.is_none())
    }
}

impl ToMember {
    /// The request for a turn that it answers, if any.
    pub fn ask(&self) -> Option<Ask> {
        match self {
            ToMember::Grant(grant) => Some(grant.ask),
            ToMember::Revoked(ask)
            | ToMember::Refused(ask, _)
            | ToMember::Withdrawn(ask)
            | ToMember::NoRoomYet(ask) => Some(*ask),
            _ => None,
        }
    }
}

/// Stands for the member itself, when it asks for its logged list of accepted records.
pub(crate) const OWN_BUSINESS: TxnId = TxnId(0);

/// One of a transaction's requests for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub txn: TxnId,
    pub number: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TurnRequest {
    pub ask: Ask,
    /// Sorted by object, each once.
    pub wants: Vec<Want>,
    pub source: ValueSource,
    pub retries: u8,
    pub allowance: Allowance,
    /// Whether it runs under the priority token.
    pub uses_token: bool,
    /// Whether it asks the vertices that it passes to hold younger writers back.
    pub reserved: bool,
    pub age_us: u64,
    /// The age at which it is given up, if it has a deadline and this is its first request.
    pub deadline_ms: Option<u32>,
    pub offer: Option<Box<CallOffer>>,
    #[serde(skip)]
    pub charge: Charge,
}

/// Where a request's values are to come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ValueSource {
    Turn,
    /// A new snapshot. The hub may grant a turn instead.
    Snapshot,
    /// The same, and the reader may go on in it.
    KeptSnapshot,
    /// More of such a one. If that cannot be had, the request is `Withdrawn`.
    SnapshotAsOf(Epoch),
}

/// Lets the hub run the transaction's body, in place of granting the turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CallOffer {
    pub call: ProcedureCall,
    /// On the member's clock. The hub compares it only with the member's own `ExpireCalls`.
    pub deadline: Option<u64>,
}

impl TurnRequest {
    /// As for a first try, with no deadline.
    pub fn plain(ask: Ask, wants: Vec<Want>) -> TurnRequest {
        TurnRequest {
            ask,
            wants,
            source: ValueSource::Turn,
            retries: 0,
            allowance: Allowance::Short,
            uses_token: false,
            reserved: false,
            age_us: 0,
            deadline_ms: None,
            offer: None,
            charge: Charge::default(),
        }
    }

    /// If it is not, it asks for the member's logged list of accepted records, and all of the member's transactions wait for
    /// it.
    pub fn is_for_client(&self) -> bool {
        self.ask.txn != OWN_BUSINESS
    }
}

/// How long a turn may last. A body that keeps to its declared objects has the last. For others, each revocation earns the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Allowance {
    Short,
    Long,
    /// Beyond the body's time limit, so that the body fails before the turn is revoked.
    Full,
}

/// Unique within a hub and a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GrantId {
    pub turn: u64,
    pub attempt: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub ask: Ask,
    pub id: GrantId,
    /// Sorted. Those of the request's objects that are missing here come by `Handoff`.
    pub objects: Objects,
    /// Others are waiting: report at once.
    pub hot: bool,
    pub travel_us: u64,
    pub wait_queue_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub grant: Option<GrantId>,
    /// How many `OrderHandoff` orders the member carried out. The hub makes up for the rest.
    pub handed_off: u32,
    /// The time since the grant came. The rest of the time that the hub saw pass was spent on the link.
    pub held_us: u64,
    /// The time since its body began, or the last of its objects came. A wait behind other bodies is not its objects' fault.
    pub body_us: u32,
    /// `None` if the turn is just handed back.
    pub record: Option<Record>,
    /// With a confirmation: the hub is to delete what the turn holds for writing, and ends before this date and its own.
    pub expire_before: Option<i64>,
}

impl Report {
    pub fn written(&self) -> impl Iterator<Item = ObjectId> {
        self.record.iter().flat_map(|record| &record.writes).map(|&(object, _)| object)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Rises through a member's incarnation, across sessions and views.
    pub number: u64,
    /// The member knows the fate of all its records below this one.
    pub settled_below: u64,
    pub writes: Vec<(ObjectId, Value)>,
    /// For the feed. Mostly there are none.
    pub notes: Value,
    pub manner: RecordManner,
    #[serde(skip)]
    pub charge: Charge,
}

/// It travels as one byte.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct RecordManner {
    /// The body keeps its turn, and goes on once what it has read and written so far is durable.
    pub confirms: bool,
    /// [The verdict](Memory::verdict_on) of what its member had heard.
    pub judged_by: Fullness,
}

impl From<RecordManner> for u8 {
    fn from(manner: RecordManner) -> u8 {
        (manner.judged_by as u8) << 1 | u8::from(manner.confirms)
    }
}

impl From<u8> for RecordManner {
    fn from(byte: u8) -> RecordManner {
        let verdicts = [Fullness::OverLimit, Fullness::OverCeiling, Fullness::DisksFull];
        let judged_by = verdicts.into_iter().find(|&verdict| verdict as u8 == byte >> 1);
        RecordManner { confirms: byte & 1 == 1, judged_by: judged_by.unwrap_or_default() }
    }
}

impl From<Memory> for ToMember {
    fn from(memory: Memory) -> ToMember {
        memory.largest_record.map_or(ToMember::Memory(memory), |bytes| ToMember::ShortDisks(memory, bytes))
    }
}

/// An object, or a copy of it, as it leaves a hub.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObjectTransfer {
    pub value: Value,
    /// Rises with each write, so that a home can order those of one epoch. It also carries the sender's stamp, for the feed.
    pub version: u64,
    /// For a shared copy, the cell that lent it. `None` for the exclusive copy.
    pub shared_by: Option<CellId>,
    /// Cells that were lent a copy from this one.
    pub lent: Box<[CellId]>,
    /// If the object is hollow: the size of the value that it lacks.
    #[serde(skip)]
    pub left_out: u32,
}
