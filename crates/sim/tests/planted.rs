//! Shows that the simulator's checks can fail: the ordinary random runs must catch each planted bug.
//! Run with `--nocapture` to see which seed caught it, and how.

use harbor_core::planted::Bug;
use harbor_sim::Setup;
use harbor_sim::random::{self, Skew};
use rayon::prelude::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Far more than any bug needs, so that a change that shuffles the seeds' fates does not fail the test.
const MOST_SEEDS: u64 = 20_000;

/// What a failure must say, to count: the words of the check that the bug should trip.
const APPLIED_TWICE: &[&str] = &["a value that no transaction committed"];
const MISSING_WRITE: &[&str] = &["lost write", "stale read"];
const WRONG_ANSWER: &[&str] = &[APPLIED_TWICE[0], "lost write", "stale read", "read from the future"];
const WRONG_SNAPSHOT: &[&str] = &["cycle", "an inconsistent state"];
const LOST_LOG: &[&str] = &["Gap {", "DisksLost {", TOO_FEW_COPIES[0]];
const NO_ORDER: &[&str] = &["no order explains what the Redis clients saw"];
const STANDSTILL: &[&str] = &["stuck after the faults stop", "the majority stands still"];
/// A disk has stored for a view that has no recovery point.
const WRITES_OF_NO_VIEW: &[&str] = &["no good reason: OtherBranch", "LaterWrites("];
const TOO_FEW_COPIES: &[&str] = &["a minority could lose"];

fn is_caught(bug: Bug, skew: Skew, signs: &[&str]) {
    let is_over = Arc::new(AtomicBool::new(false));
    let hunt = |seed| {
        let plant =
            |setup: &mut Setup| (setup.settings.planted, setup.is_called_off) = (Some(bug), is_over.clone());
        let failed = random::run(seed, skew, plant).err()?;
        // Only the first counts, since it calls off the others.
        let shows_it = signs.iter().any(|sign| failed.message.contains(sign));
        (shows_it && !is_over.swap(true, Ordering::SeqCst)).then_some(failed)
    };
    let can_show_it = |&seed: &u64| match bug {
        Bug::RerunHostedCall => random::has_procedures(seed),
        Bug::ReadLongAcrossSnapshots => random::has_long_reads(seed),
        _ => signs != NO_ORDER || random::has_redis_clients(seed),
    };
    let failed = (0..).filter(can_show_it).take(MOST_SEEDS as usize).par_bridge().find_map_any(hunt);
    let failed = failed.unwrap_or_else(|| panic!("{MOST_SEEDS} seeds did not catch {bug:?}"));
    println!("{bug:?}: {failed}");
    assert!(random::run(failed.seed, skew, |_| {}).is_ok(), "seed {} fails without {bug:?} too", failed.seed);
}

macro_rules! caught {
    ($($test:ident: $bug:ident => $signs:expr,)*) => {
        $(#[test]
        fn $test() {
            is_caught(Bug::$bug, Skew::None, $signs);
        })*

        /// Does not compile if a bug is planted and not listed here. Ordinary runs seldom or never meet those
        /// named here, so skewed ones, `log/stores.rs`,
        /// `handover.rs`, `cancelled_handoffs.rs`, `random/expiry.rs`, `large_values.rs`, `procedures.rs` and `waiting.rs` hunt those.
        const _: fn(Bug) = |bug| match bug { $(Bug::$bug)|* | Bug::HearReplacedProcess | Bug::SpareFollowers | Bug::HostExpiredCall | Bug::KeepEveryRun
            | Bug::TrustOldNewsOfRoom | Bug::AcknowledgeBeforeRecoveryPoint | Bug::TakeAnyEndForClean
            | Bug::CountUnheardSharer | Bug::CountWithoutBookmark | Bug::LeaveStoreUnsealed | Bug::ReportBeforeFollowing
            | Bug::LeaveBookmarksOpen | Bug::ListBeforeBookmark | Bug::BookmarkBeforeOwnWrites | Bug::TrustAnyStore
            | Bug::TrustIndex | Bug::TrustFallenMark | Bug::TrustLaterSegment | Bug::WitnessAfterSeal | Bug::ForgetWatermark
            | Bug::TrustOldBookmark | Bug::MarkBeforeSync | Bug::LookForSealFirst
            | Bug::LoseWatchedCopy | Bug::WakeOnlyOne | Bug::NeverYield | Bug::SleepThroughLostSession | Bug::NeverPingHub | Bug::AnswerWaiterEarly
            | Bug::ServeWithoutMajority | Bug::HideLoad | Bug::HideHungDisk | Bug::CallAllSound
            | Bug::PaceByOwnShard | Bug::MeasureOwnDisk | Bug::NewSegmentAtEachStart
            | Bug::ReadOnInThePresent | Bug::RerunAfterLaterTenancy | Bug::SettleAtSecondHub | Bug::TrustTenancyAlone
            | Bug::YieldBeforeEveryHome | Bug::KeepNotesOfVoidRecord | Bug::DropChangesWithoutFloor | Bug::LeaveUnstamped
            | Bug::KeepNoPatchOfDeletion | Bug::PublishOnSnapshot
            | Bug::SkipStripe | Bug::LeaveOldIndexEntry | Bug::WriteUnseenByLoad | Bug::DeliveryIsNotPending
            | Bug::TrustOldExpiry | Bug::RunOnBehindTheTime => {} };
    };
}

caught! {
    acknowledging_one_fragment_short: AcknowledgeOneShort => TOO_FEW_COPIES,
    skipping_the_seal: SkipSeal => MISSING_WRITE,
    skipping_a_sync: SkipSync => LOST_LOG,
    calling_an_old_disk_caught_up: TrustOldDisk => &["calls itself caught up"],
    repairing_with_a_donors_index: RepairWithDonorsIndex => &["found damage where none was done", "Gap {"],
    catching_up_before_a_repair_is_synced: CaughtUpBeforeRepairIsSynced => &["calls itself caught up", TOO_FEW_COPIES[0]],
    giving_a_child_its_siblings_updates: TakeSiblingsUpdates => &["differs from its home", "lost write", "stale read"],
    answering_before_catching_up: AnswerBeforeCatchingUp => &["answers before it has caught up"],
    scanning_without_an_epoch: ScanWithoutEpoch => MISSING_WRITE,
    trusting_a_restarted_node: TrustRestartedNode => WRONG_ANSWER,
    letting_a_replaced_process_run_its_transactions_again: ReadmitReplacedProcess => APPLIED_TWICE,
    accepting_a_fenced_record: AcceptFencedRecord => WRONG_ANSWER,
    accepting_a_revoked_record: AcceptRevokedRecord => APPLIED_TWICE,
    acknowledging_before_durable: AcknowledgeBeforeDurable => WRONG_ANSWER,
    rerunning_without_settling: RerunWithoutSettling => APPLIED_TWICE,
    rerunning_a_call_that_the_hub_has_run: RerunHostedCall => APPLIED_TWICE,
    waiting_on_threads: WaitOnThreads => &["Failed(TimeLimit) with no excuse"],
    refusing_for_no_reason: RefuseHalf => &["with no excuse"],
    never_giving_up: NeverGiveUp => &["does not give up"],
    overfilling_an_epoch: OverfillEpoch => &["an epoch is over the limit"],
    keeping_every_value_at_a_hub: KeepEveryValue => &["a hub holds too much"],
    never_splitting_a_packet: NeverSplit => &["a frame is over the limit"],
    keeping_the_owners_of_a_round: KeepOwners => STANDSTILL,
    writing_despite_copies: WriteDespiteCopies => MISSING_WRITE,
    answering_a_snapshot_at_the_watermark: AnswerAtWatermark => WRONG_SNAPSHOT,
    reading_long_across_snapshots: ReadLongAcrossSnapshots => WRONG_SNAPSHOT,
    mixing_a_snapshot_with_the_object_table: MixSnapshotWithTable => WRONG_SNAPSHOT,
    answering_a_reader_before_its_epoch_is_durable: AnswerReaderEarly => WRONG_ANSWER,
    answering_a_reader_of_a_former_session: AnswerFormerSession => STANDSTILL,
    answering_a_roll_call_without_the_cell: AnswerRollCallAlone => MISSING_WRITE,
    answering_a_roll_call_despite_writes: AnswerRollCallDespiteWrites => WRONG_ANSWER,
    answering_a_watch_before_its_marks_are_durable: WatchWithoutConfirming => NO_ORDER,
    keeping_the_marks_of_a_turn_uncommitted: KeepMarksUncommitted => NO_ORDER,
    forgetting_a_watch_when_its_exec_is_refused: ForgetRefusedWatch => NO_ORDER,
    selecting_a_database_only_after_its_block: SelectAfterTheBlock => NO_ORDER,
}

#[test]
fn letting_a_replaced_process_vouch_for_its_disk() {
    is_caught(Bug::ReadmitReplacedProcess, Skew::StandIns, TOO_FEW_COPIES);
}

#[test]
fn acknowledging_before_the_recovery_point() {
    is_caught(Bug::AcknowledgeBeforeRecoveryPoint, Skew::Handovers, WRITES_OF_NO_VIEW);
}

#[test]
fn losing_a_wake_up() {
    for bug in [Bug::LoseWatchedCopy, Bug::WakeOnlyOne, Bug::SleepThroughLostSession] {
        is_caught(bug, Skew::Waiting, &["a wake-up is lost"]);
    }
}

#[test]
fn keeping_no_patch_of_a_deletion() {
    is_caught(Bug::KeepNoPatchOfDeletion, Skew::Feed, &["a mirror is wrong"]);
}

#[test]
fn publishing_with_no_record() {
    is_caught(Bug::PublishOnSnapshot, Skew::Feed, &["a subscriber is wrong"]);
}

#[test]
fn feeding_a_mirror_wrongly() {
    use Bug::{DropChangesWithoutFloor, KeepNotesOfVoidRecord, LeaveUnstamped, YieldBeforeEveryHome};
    for bug in [YieldBeforeEveryHome, KeepNotesOfVoidRecord, DropChangesWithoutFloor, LeaveUnstamped] {
        is_caught(bug, Skew::Feed, &["a mirror is wrong", "a subscriber is wrong"]);
    }
}

#[test]
fn answering_a_woken_reader_with_no_record() {
    is_caught(Bug::AnswerWaiterEarly, Skew::Waiting, &["a level has fallen"]);
}

#[test]
fn hearing_a_replaced_process() {
    is_caught(Bug::HearReplacedProcess, Skew::StandIns, &[APPLIED_TWICE, TOO_FEW_COPIES].concat());
}

#[test]
fn telling_untruths_about_health() {
    is_caught(Bug::ServeWithoutMajority, Skew::Partitions, &["ServesWithoutMajority"]);
    is_caught(Bug::HideHungDisk, Skew::Disks, &["CountsThoughItsDiskHangs"]);
    is_caught(Bug::CallAllSound, Skew::Disks, &["IsSoundBeforeItHasCaughtUp"]);
}

#[test]
fn waiting_for_a_node_that_loads() {
    is_caught(Bug::HideLoad, Skew::Disks, &["the majority stands still"]);
}

#[test]
fn letting_the_log_outgrow_its_budget() {
    for bug in [Bug::PaceByOwnShard, Bug::MeasureOwnDisk, Bug::NewSegmentAtEachStart] {
        let is_over = |&seed: &u64| {
            let worn =
                std::panic::catch_unwind(|| random::wear(seed, |setup| setup.settings.planted = Some(bug)));
            worn.is_err_and(|panic| {
                panic.downcast_ref::<String>().is_some_and(|text| text.contains("over its budget"))
            })
        };
        let seed =
            (0..1000).par_bridge().find_any(is_over).unwrap_or_else(|| panic!("nothing caught {bug:?}"));
        println!("{bug:?}: seed {seed}");
        random::wear(seed, |_| {});
    }
}

#[test]
fn the_runs_with_a_stream_catch_its_planted_bug() {
    let plant = |setup: &mut harbor_sim::Setup| setup.settings.planted = Some(Bug::DeliveryIsNotPending);
    let failed =
        (500..600).find_map(|seed| random::run(seed, Skew::Collections, plant).err()).expect("it is caught");
    assert!(failed.message.contains("a stream is wrong"), "{failed}");
}

#[test]
fn the_runs_with_a_table_catch_its_planted_bugs() {
    for bug in [Bug::SkipStripe, Bug::LeaveOldIndexEntry] {
        let run = |seed| random::run(seed, Skew::Collections, |setup| setup.settings.planted = Some(bug));
        let failed =
            (300..400).find_map(|seed| run(seed).err()).unwrap_or_else(|| panic!("{bug:?} was not caught"));
        assert!(failed.message.contains("a table is wrong"), "{failed}");
    }
}
