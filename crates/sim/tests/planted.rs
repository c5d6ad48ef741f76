//! Shows that the simulator's checks can fail: the ordinary random runs must catch each planted bug.
//! Run with `--nocapture` to see which seed caught it, and how.

use harbor_core::planted::Bug;
use harbor_sim::random::{self, Skew};
use rayon::prelude::*;

/// Far more than any bug needs, so that a change that shuffles the seeds' fates does not fail the test.
const MOST_SEEDS: u64 = 20_000;

fn is_caught(bug: Bug) {
    let hunt = |seed| random::run(seed, Skew::None, |setup| setup.settings.planted = Some(bug)).err();
    let failed = (0..MOST_SEEDS).par_bridge().find_map_any(hunt);
    let failed = failed.unwrap_or_else(|| panic!("{MOST_SEEDS} seeds did not catch {bug:?}"));
    println!("{bug:?}: {failed}");
    assert!(
        random::run(failed.seed, Skew::None, |_| {}).is_ok(),
        "seed {} fails without {bug:?} too",
        failed.seed
    );
}

macro_rules! caught {
    ($($test:ident: $bug:ident,)*) => {
        $(#[test]
        fn $test() {
            is_caught(Bug::$bug);
        })*

        /// Does not compile if a bug is planted and not listed here. Ordinary runs seldom or never meet the last two,
        /// so `leaps_that_fall.rs` and `slices.rs` hunt those.
        const _: fn(Bug) = |bug| match bug { $(Bug::$bug)|* | Bug::SkipRecanting | Bug::MergeEarly | Bug::WatchWithoutConfirming | Bug::KeepMarksUncommitted | Bug::ForgetRefusedWatch => {} };
    };
}

caught! {
    acknowledging_one_fragment_short: AcknowledgeOneShort,
    skipping_the_seal: SkipSeal,
    skipping_a_sync: SkipSync,
    scanning_without_a_round: ScanWithoutRound,
    trusting_a_restarted_node: TrustRestartedNode,
    accepting_a_fenced_record: AcceptFencedRecord,
    accepting_a_revoked_record: AcceptRevokedRecord,
    acknowledging_before_durable: AcknowledgeBeforeDurable,
    rerunning_without_settling: RerunWithoutSettling,
    waiting_on_threads: WaitOnThreads,
    refusing_for_no_reason: RefuseHalf,
    writing_despite_copies: WriteDespiteCopies,
}
