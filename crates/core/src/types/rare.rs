//! The unusual paths through the protocol that are counted: for metrics, and for tests to show that they get
//! there.

macro_rules! rare_events {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rare { $($name,)* }

        impl Rare {
            /// Its name in metrics and reports.
            pub fn text(self) -> &'static str {
                match self { $(Rare::$name => $text,)* }
            }

            #[cfg(test)]
            const ALL: &[Rare] = &[$(Rare::$name,)*];
        }
    };
}

rare_events! {
    LinkFellSilent: "a link fell silent",
    PacketCameFromProcessBeenReplaced: "a packet came from a process that has been replaced",
    ExtensionMeetsRival: "directory: an extension meets a rival",
    HeldRequestClimbs: "directory: a held request climbs",
    RequestWaitsForTokenHolder: "directory: a request waits for the token's holder",
    MessageWaitsForNextPoll: "directory: a message waits for the next poll",
    RequestWaitsInLobby: "directory: a request waits in the lobby",
    WriterWaitsForReservation: "directory: a writer waits for a reservation",
    PriorityTokenPassesDownQueue: "directory: the priority token passes down its queue",
    GuestFindsItsSeatLentAgain: "guest: finds that its seat has been lent again",
    GuestFindsNoSeat: "guest: finds no seat",
    GuestFindsNoRoom: "guest: a request or a waiter finds no room at the hub",
    GuestHoldsTooLong: "guest: keeps something from others for too long",
    ReadOnlyGuestGivesWay: "guest: one that may only read goes to the back of the queue",
    ReadOnlyGuestRests: "guest: one that may only read waits, since its user has held others up",
    GuestExpelled: "guest: is expelled",
    GuestSentElsewhere: "guest: is sent elsewhere",
    GuestLeavesSilentHub: "guest: leaves a member that is silent or cut off",
    SeatOfVanishedGuestLentAgain: "guest: the seat of one that vanished is lent again",
    FencedMemberTokenReleased: "hub: a fenced member's priority token is released",
    HandedOffTurnFallsWithOneBefore: "hub: a handed-off turn falls with the one before",
    RecordWaitsForCheckpoint: "hub: a record waits for a checkpoint to make room",
    RecordWaitsForCredit: "hub: a record waits for credit",
    RecordWasJudgedByOldNews: "hub: a record was judged by old news of the room",
    RecordOnCachedObjectsWaitsForRoomInEpoch: "hub: a record on cached objects waits for room in an epoch",
    ObjectMadeHollow: "hub: an object is made hollow",
    TurnWaitsForRoomToRefill: "hub: a turn waits for room to refill its objects",
    ReaderIsLeftShort: "hub: a reader that is left short waits for room to gather its values",
    ReaderWaitsForLaterSnapshot: "hub: a reader waits for a later snapshot",
    ReaderWaitsForRoomOnMemberLink: "hub: a reader waits for room on its member's link",
    RequestMissesDeadlineInAdmissionQueue: "hub: a request misses its deadline in the admission queue",
    RequestWaitsForObjectShare: "hub: a request waits for its object's share",
    CellTicks: "hub: a busy cell ticks",
    RequestWaitsInAdmissionQueue: "hub: a request waits in the admission queue",
    WaiterFindsNothingChanged: "hub: a waiter finds nothing changed",
    WatchedObjectFetchedAgain: "hub: a watched object is fetched again",
    SeveralWaitersWokenAtOnce: "hub: several waiters are woken at once",
    RoundOfWaitersTakesLong: "hub: a round of waiters takes long",
    HostedCallGoesHome: "hub: a hosted call goes home",
    HostRefusesProcedure: "hub: its node refuses to run a procedure",
    HostedRunIsLate: "hub: a hosted run is late",
    RollCallGivesWayToEpoch: "hub: a roll call gives way to an epoch",
    SilentMemberFenced: "hub: a silent member is fenced",
    SlowMemberTurnGivesWay: "hub: a slow member's turn gives way",
    TurnExtended: "hub: a turn is extended",
    ExtensionIsLate: "hub: an extension is late",
    TurnOutgrowsItsGrant: "hub: a turn outgrows its grant",
    TurnWaitsForNextPoll: "hub: a turn waits for the next poll",
    WideRequestWaitsForRoom: "hub: a wide request waits for room",
    TurnWaitsForRoomInEpoch: "hub: a turn waits for room in an epoch",
    TurnWaitsForRoomOnMemberLink: "hub: a turn waits for room on its member's link",
    VoidTurnReportComesLate: "hub: a void turn's report comes late",
    EvictedObjectHome: "hub: an evicted object is home",
    ObjectWaitsForRoomOnLink: "hub: an object waits for room on its link",
    LinkWaitsForCredit: "link: a link waits for credit",
    MessageCameInParts: "link: a message came in parts",
    PathTried: "link: a path is tried with a large packet",
    PieceTrickled: "link: a piece is sent on a link that loses large packets",
    PacketRelayed: "link: a packet is relayed around a dead link",
    PacketLacksProof: "link: a packet that a third node brought lacks proof of its sender",
    PacketsRerouted: "link: packets are rerouted",
    ChangesDropped: "log: the oldest changes of the feed are dropped",
    ReaderOfChangesIsTooLate: "log: a reader of the feed needs changes that were dropped",
    CheckpointFinished: "log: a checkpoint finished",
    CheckpointHurriedForMember: "log: a member can catch up only by a checkpoint, or more cheaply",
    EpochsRepaired: "log: a member repairs epochs that it lacked",
    RepairFails: "log: a member gives up its repair",
    FetchTimedOut: "log: a fetch timed out",
    FragmentRottedOnDisk: "log: a fragment rotted on disk",
    FragmentRefuted: "log: an intact record held a wrong fragment",
    HomeCopiedTable: "log: a home copied a table",
    HomeOwnTableNoUse: "log: a home's own table was of no use",
    PackKept: "log: a keeper writes for the members of its store",
    DiskRefusesRecord: "log: the disk has no room for a record",
    DiskFills: "log: a member has no room left to store in",
    KeeperDismissed: "log: a store's keeper is dismissed",
    KeeperResigns: "log: a keeper meets a seal, or loses a file",
    KeeperAdoptsSegment: "log: a keeper uses a segment of an earlier one again",
    KeeperRemovesOldFile: "log: a keeper removes a file of an earlier one",
    StoreIsNotAsBookmarked: "log: a store is lost or put back, or a member's directory is",
    StoreReadFindsDamage: "log: a member finds damage in its store",
    MajorityCannotReachHubs: "log: a majority cannot reach its hubs",
    MemberFellSilent: "log: a member fell silent",
    MemberQueueOverflowed: "log: a member's queue overflowed",
    ShardRebuiltInLiveView: "log: a shard was rebuilt while others served",
    RequestWaitsForRebuild: "hub: a request waits for a shard to be rebuilt",
    RebuildWentOnInLaterView: "log: a rebuild went on in a later view",
    NothingToRecover: "log: a view opens with nothing to recover",
    RecoveryWaitsForAbsentees: "log: a recovery waits for absentees",
    MembersFillGaps: "log: members filled their gaps before a change of members",
    TableSplit: "log: a table split",
    ShardRebuiltFromFragments: "log: a shard was rebuilt from fragments",
    StandbyBeganAgain: "log: a standby began again",
    TableSourceFellSilent: "log: a table's source fell silent",
    ViewNeverWentLive: "log: a view never went live",
    AuditFoundDamage: "log: an audit found damage",
    RecoveryPointOnAllMembersReports: "log: recovery point on all members' reports",
    RecoveryPointOnDoubtfulReports: "log: recovery point on doubtful reports, with members missing",
    ScrubFoundDamage: "log: the scrub found damage",
    TooFewMembersStore: "log: too few members store",
    WaiterTakesTurn: "member: a body that waits takes a turn for that",
    BodyAsksForMoreObjects: "member: a body asks for more objects",
    BodyResortsToPriorityToken: "member: a body resorts to the priority token",
    BodyHeldUpOnThreadStartsOver: "member: a body that is held up on its thread starts over",
    LateRunOutlivesItsSession: "member: a run that is out of time has outlived its session",
    BodyWithNoThreadGivesUpObjects: "member: a body with no thread gives up its objects",
    BodyReadsOnInSnapshot: "member: a body discovers an object in its snapshot",
    SnapshotNoLongerKept: "hub: a reader cannot go on in its snapshot",
    ReaderOutgrowsSnapshot: "member: a reader outgrows its snapshot",
    TransactionWaitsToAsk: "member: a transaction waits to ask for its objects",
    RefusalNoLongerHolds: "member: a refusal no longer holds when it is acknowledged",
    RecordWaitsForBudget: "member: a record waits for the budget",
    RunDroppedToSaveMemory: "member: a run is dropped to save memory",
    SlowBodyLosesCachedObjects: "member: a slow body loses cached objects",
    BodyInCrowdTakesSnapshot: "member: a body in a crowd finds its objects in a snapshot",
    BodyWaitsForThreadPermit: "member: a body waits to begin, since so many keep threads",
    BodyGivesUpThread: "member: a paused body gives up its run, and so its thread",
    BodyStepsBackFromBacklog: "member: a body steps back from a backlog that it has discovered",
    TransactionWaitsForPlace: "member: a transaction waits for a place",
    TransactionWaitsForObjectShare: "member: a transaction waits for its object's share",
    TurnRevoked: "member: a turn is revoked",
    CachedObjectsEvicted: "member: cached objects are evicted",
    ObjectsFetchedAhead: "member: objects are fetched ahead",
    RecordsSettledFromLog: "member: records are settled from the log",
    OfferedCallMissesDeadline: "member: an offered call misses its deadline",
    HostedCallSettledFromLog: "member: the result of a hosted call comes from the log",
    DetourTaken: "member: it takes a detour to its hub",
    LinkToHubSlow: "member: the link to its hub is slow",
    WhatFetchedAheadTooLarge: "member: what was fetched ahead is too large",
    SlowMemberRequestRests: "scheduler: a slow member's request rests",
    RequestGoesInBundle: "scheduler: a request goes in a bundle of long bodies",
    TourGoesOn: "scheduler: the tour goes on by a leg",
    RoundTakesParkedRequests: "scheduler: a round takes parked requests",
    LateTurnLeftBehind: "scheduler: a late turn is left behind",
    CandidateGivenBetterLog: "views: a candidate was given a better log",
    ColdStartAbandoned: "views: a cold start was abandoned",
    ConnectivityProbeFoundDeadLinks: "views: a connectivity probe found dead links",
    DoubtPassed: "views: a doubt about a role holder passed",
    FollowerFellBehindLog: "views: a follower fell behind the log",
    LeaderGaveUp: "views: a leader gave up",
    ProcessFoundItReplaced: "views: a process found that it was replaced",
    SilentNodeAnsweredByAnotherWay: "views: a silent node answered by another way",
    AssignedAfterColdStart: "views: assigned after a cold start",
    AssignedAroundDeadLinks: "views: assigned around dead links",
    AssignedForWriteOff: "views: assigned for a write-off",
    AssignedForLostRoleHolder: "views: assigned for a lost role holder",
    AssignedForSlowRoleHolder: "views: assigned for a slow role holder",
    AssignedForStoppingRoleHolder: "views: assigned for a role holder that stops",
    HubEndsViewCleanly: "views: a hub ends its view cleanly",
    HandoverIsLate: "views: a hub gives up waiting for a clean end",
    AssignedInFallback: "views: assigned in fallback",
    AssignedOnComplaints: "views: assigned on complaints",
    AssignedToChangeMembership: "views: assigned to change the membership",
    AssignedForFeed: "views: assigned for a change to the feed",
    AssignedForRestore: "views: assigned for a restore",
    AssignedToImprove: "views: assigned to improve",
    AssignedToLowerK: "views: assigned to lower k",
    Campaign: "views: campaign",
    ChangedVoterIds: "views: changed voter ids",
    ColdStart: "views: cold start",
    ColdStartWithoutOne: "views: cold start without one member",
    ColdStartWithoutWrittenOff: "views: cold start without members that were written off",
    Elected: "views: elected",
    Evicted: "views: evicted",
    GaveUpVoterId: "views: gave up a voter id",
    HandedOverLeadership: "views: handed over the leadership",
    TookConnectivityProbe: "views: took a connectivity probe",
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::path::Path;

    fn source_of(path: &Path) -> String {
        match std::fs::read_dir(path) {
            _ if path.ends_with("tests") => String::new(),
            Ok(entries) => entries.map(|entry| source_of(&entry.unwrap().path())).collect(),
            Err(_) => std::fs::read_to_string(path).unwrap(),
        }
    }

    /// Otherwise a test that expects none of it could not fail.
    #[test]
    fn each_is_counted_somewhere() {
        let source = source_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        let words = Vec::from_iter(source.split(|c: char| !c.is_alphanumeric() && c != ':'));
        let unused = Rare::ALL.iter().filter(|rare| !words.contains(&format!("Rare::{rare:?}").as_str()));
        assert_eq!(Vec::from_iter(unused), [&Rare::ALL[0]; 0]);
    }
}
