//! Deliberate bugs. Each must be caught by the simulator, which shows that its checks can fail.
//! Without the `planted-bugs` feature none can be switched on.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    // Log
    AcknowledgeOneShort,
    SkipSeal,
    SkipSync,
    CountUnheardSharer,
    CountWithoutBookmark,
    /// A member reads its store as it enters a view, but leaves no seal there.
    LeaveStoreUnsealed,
    ReportBeforeFollowing,
    /// A member reports with its bookmarks open.
    LeaveBookmarksOpen,
    /// An emptied member lists the packs from before its bookmark.
    ListBeforeBookmark,
    /// A member makes a bookmark while it has yet to write earlier epochs itself.
    BookmarkBeforeOwnWrites,
    /// A member takes a store that is gone, or older than its directory knows, for a sound one.
    TrustAnyStore,
    /// A member that is put back lists what the store has gained since.
    TrustOldBookmark,
    /// A running member never compares its index with what a start would find in its store.
    TrustIndex,
    /// A running member overlooks a mark that has gone back.
    TrustFallenMark,
    /// Of two copies of a batch, a start takes the one whose segment was opened later.
    TrustLaterSegment,
    /// What a start finds in a sealed store counts toward the proof of another branch.
    WitnessAfterSeal,
    /// No hub's directory notes which epochs are durable.
    ForgetWatermark,
    /// These two are a driver's.
    MarkBeforeSync,
    LookForSealFirst,
    ScanWithoutEpoch,
    /// A restarted node takes its disk for complete.
    TrustOldDisk,
    /// A member takes a donor's fragment for its own.
    RepairWithDonorsIndex,
    CaughtUpBeforeRepairIsSynced,
    PaceByOwnShard,
    MeasureOwnDisk,
    NewSegmentAtEachStart,
    /// A hub takes a record whatever its member had heard of the room.
    TrustOldNewsOfRoom,
    /// The root plans from the hubs' words, though an epoch was under way as they left.
    TakeAnyEndForClean,
    /// A hub that serves ahead closes epochs.
    AcknowledgeBeforeRecoveryPoint,
    /// As a table splits, each child takes the waiting updates of the next.
    TakeSiblingsUpdates,
    // Views
    ServeWithoutMajority,
    HideLoad,
    HideHungDisk,
    CallAllSound,
    AnswerBeforeCatchingUp,
    TrustRestartedNode,
    ReadmitReplacedProcess,
    HearReplacedProcess,
    // Hubs and members
    AcceptFencedRecord,
    AcceptRevokedRecord,
    AcknowledgeBeforeDurable,
    RerunWithoutSettling,
    /// Turns keep their grants when the one that handed off to them is dropped.
    SpareFollowers,
    /// A member that has lost its session runs its offered calls itself, whatever became of them.
    RerunHostedCall,
    HostExpiredCall,
    /// A body that waits for objects keeps its thread, and one that waits for a thread is charged for it.
    WaitOnThreads,
    RefuseHalf,
    OverfillEpoch,
    /// No object is made hollow.
    KeepEveryValue,
    /// Runs keep their values between turns, however many there are.
    KeepEveryRun,
    NeverGiveUp,
    // Waiting
    /// A hub does not fetch again what its waiters have read.
    LoseWatchedCopy,
    WakeOnlyOne,
    /// A hub lets no other cell's waiters go first.
    NeverYield,
    SleepThroughLostSession,
    NeverPingHub,
    /// A woken transaction that writes nothing is acknowledged with no record.
    AnswerWaiterEarly,
    // Snapshots
    AnswerAtWatermark,
    /// A home gives a reader that goes on in its snapshot the latest values.
    ReadOnInThePresent,
    /// A long read that has lost its snapshot goes on in another.
    ReadLongAcrossSnapshots,
    MixSnapshotWithTable,
    AnswerReaderEarly,
    AnswerFormerSession,
    AnswerRollCallAlone,
    AnswerRollCallDespiteWrites,
    // The feed
    YieldBeforeEveryHome,
    /// A hub logs the notes of a record whose turn it has revoked.
    KeepNotesOfVoidRecord,
    DropChangesWithoutFloor,
    /// Objects leave a hub without its stamp.
    LeaveUnstamped,
    KeepNoPatchOfDeletion,
    /// A body that has only read and published commits as a reader does, with no record.
    PublishOnSnapshot,
    // Links
    NeverSplit,
    // Guests
    /// A guest takes a later tenant's list in its old seat to mean that its own records were not accepted.
    RerunAfterLaterTenancy,
    /// A guest takes any list for its own that has its tenancy's number.
    TrustTenancyAlone,
    /// A guest that is in doubt is seated by a second hub of the same view, and reads its old seat there.
    SettleAtSecondHub,
    // Directory
    WriteDespiteCopies,
    /// A round begins with the owners of the last.
    KeepOwners,
    // Expiry
    /// A run calls a key gone by its own clock, however old its value is.
    TrustOldExpiry,
    /// A body is shown objects that came after a key which it found alive had expired.
    RunOnBehindTheTime,
    // Tables
    /// A range of a rising index leaves out one stripe.
    SkipStripe,
    /// A row that changes keeps its old entries in the indexes.
    LeaveOldIndexEntry,
    /// A writer of a table does not end the load that has put its indexes off.
    WriteUnseenByLoad,
    // Streams
    /// A group delivers several entries, and does not list the first as pending.
    DeliveryIsNotPending,
    // Redis
    WatchWithoutConfirming,
    KeepMarksUncommitted,
    ForgetRefusedWatch,
    /// The commands behind a `SELECT` in a block keep to the connection's database.
    SelectAfterTheBlock,
}

impl Bug {
    /// For code outside the core, which has no [`Settings`](crate::Settings) to ask.
    pub fn is(self, planted: Option<Bug>) -> bool {
        cfg!(feature = "planted-bugs") && planted == Some(self)
    }
}
