//! Checks the rules of [`harbor_core::quorum`] in every state of small clusters, together with sealing, the
//! recovery point and rewound disks. Each rule is then weakened, and the checker must find what that loses.

mod cluster;
mod elections;
mod growth;
mod handover;
mod log_end;
mod marks;
mod repair;
mod spans;
mod stores;

use cluster::{Cluster, ENTRIES_SURVIVE, Rules, STARTS_AFTER_WRITE_OFF, STARTS_WITHOUT_ONE, WRITE_SURVIVES};
use elections::{ALL_SERVE, Elections, NO_EARLY_VOTE, NO_EMPTY_VOTE, NO_LONGER_WAIT, SOUND_MAJORITY_SERVES};
use growth::{Growth, ONE_CLUSTER, WordEnds};
use handover::{ANSWERS_STAND, Handover, READS_ARE_FRESH};
use harbor_core::quorum::{
    early_votes, has_ended_cleanly, has_heard_enough, has_lost_nothing, is_first_disk, largest_minority,
    may_be_durable, may_hide_growth, may_keep_code, most_members, witnesses, write_quorum,
};
use marks::{EMPTIED_JOINER_IS_NEW, LOSS_IS_MENDED, LOSS_SHOWS, Marks, NO_FALSE_LOSS};
use repair::{LOST_END_IS_TOLD, MARGIN_IS_KEPT, NO_FALSE_GAP, Repair};
use spans::{MARGIN_IS_TRUE, RECOVERS, Spans};
use stateright::{Checker, HasDiscoveries, Model};
use stores::KeeperStep::{LookForSeal, Mark, Record, SyncMark, SyncRecord};
use stores::SealStep::{CloseBookmarks, Read, Seal};
use stores::{EMPTIED_LISTS_NOTHING, KEPT_WRITE_SURVIVES, NO_FALSE_BRANCH, NO_FALSE_DAMAGE, Stores};

const RULES: Rules = Rules {
    write_quorum,
    may_start: has_heard_enough,
    may_recover: has_heard_enough,
    may_be_durable,
    seals: true,
    doubts_disks: true,
    logs_again: true,
    newest_only: true,
    promises: true,
    counts_written_off: true,
};

fn cluster(members: usize, views: u8, cold_starts: u8) -> Cluster {
    Cluster { members, views, cold_starts, writes: true, restarts: false, rules: RULES }
}

fn raft_alone(members: usize) -> Cluster {
    Cluster { writes: false, ..cluster(members, 1, 3) }
}

fn holds(cluster: Cluster) {
    let checker = cluster.checker().threads(2).spawn_dfs().join();
    let Cluster { members, views, cold_starts, writes, .. } = cluster;
    println!(
        "{members} members, {views} views, {cold_starts} cold starts: {} states",
        checker.unique_state_count()
    );
    checker.assert_no_discovery(WRITE_SURVIVES);
    checker.assert_no_discovery(ENTRIES_SURVIVE);
    if writes && cold_starts > 0 {
        checker.assert_any_discovery(STARTS_AFTER_WRITE_OFF);
        assert_eq!(checker.discovery(STARTS_WITHOUT_ONE).is_some(), members.is_multiple_of(2));
    }
}

/// Prints the shortest way to break the property.
fn breaks(property: &'static str, mut cluster: Cluster, weaken: impl FnOnce(&mut Rules)) {
    weaken(&mut cluster.rules);
    let checker = cluster.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let path = checker.discovery(property).expect("the weakened rule went unnoticed");
    println!("{:?}", path.into_actions());
}

fn spares_one_more(members: usize, missing: usize, doubtful: usize) -> bool {
    has_heard_enough(members, missing.saturating_sub(1), doubtful)
}

#[test]
fn the_rules_hold_for_three_members() {
    holds(Cluster { restarts: true, ..cluster(3, 1, 1) });
    holds(cluster(3, 2, 1));
    holds(raft_alone(3));
}

#[test]
fn the_rules_hold_for_four_members() {
    holds(cluster(4, 1, 2));
    holds(raft_alone(4));
}

#[test]
fn the_rules_hold_for_five_members() {
    holds(cluster(5, 1, 1));
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_rules_hold_further() {
    holds(Cluster { restarts: true, ..cluster(4, 1, 1) });
    holds(cluster(4, 2, 1));
    holds(cluster(6, 1, 1));
}

#[test]
fn a_cold_start_can_spare_no_more() {
    // Four members need three for a majority anyway.
    for members in [3, 5, 6] {
        breaks(ENTRIES_SURVIVE, raft_alone(members), |rules| rules.may_start = spares_one_more);
    }
}

/// A majority goes on alone and acknowledges a write. One of them is then put back, and the other is missing.
#[test]
fn a_cold_start_that_spares_more_loses_a_write_though_recovery_is_strict() {
    breaks(WRITE_SURVIVES, cluster(3, 2, 1), |rules| rules.may_start = spares_one_more);
}

#[test]
fn a_recovery_can_spare_no_more() {
    for members in [3, 5] {
        breaks(WRITE_SURVIVES, cluster(members, 1, 0), |rules| rules.may_recover = spares_one_more);
    }
}

#[test]
fn a_recovery_can_leave_out_no_more() {
    for members in [3, 4, 5] {
        breaks(WRITE_SURVIVES, cluster(members, 1, 0), |rules| {
            rules.may_be_durable = |members, k, lack| may_be_durable(members, k + 1, lack)
        });
    }
}

#[test]
fn k_plus_f_is_too_few_to_start_without_one() {
    breaks(WRITE_SURVIVES, cluster(4, 1, 1), |rules| {
        rules.write_quorum = |members, k| (k + largest_minority(members)).max(members / 2 + 1)
    });
}

#[test]
fn a_group_number_must_be_on_disk_before_its_group_exists() {
    breaks(ENTRIES_SURVIVE, raft_alone(4), |rules| rules.promises = false);
}

#[test]
fn a_member_that_is_written_off_must_count_as_lost() {
    breaks(WRITE_SURVIVES, cluster(3, 1, 1), |rules| rules.counts_written_off = false);
}

#[test]
fn each_rule_of_recovery_is_needed() {
    breaks(WRITE_SURVIVES, cluster(3, 1, 0), |rules| rules.seals = false);
    breaks(WRITE_SURVIVES, cluster(3, 1, 0), |rules| rules.doubts_disks = false);
    breaks(WRITE_SURVIVES, cluster(3, 2, 0), |rules| rules.logs_again = false);
    breaks(WRITE_SURVIVES, cluster(3, 2, 0), |rules| rules.newest_only = false);
}

const HANDOVER: Handover = Handover {
    has_ended_cleanly,
    word_is_final: true,
    serves_ahead_only_if_clean: true,
    holds_epochs: true,
    calls_every_hub: true,
};

#[test]
fn a_handover_needs_no_reports_and_may_serve_ahead() {
    HANDOVER.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_of_a_handover_is_needed() {
    for (weakened, property) in [
        (Handover { has_ended_cleanly: |_, _| true, ..HANDOVER }, ANSWERS_STAND),
        (Handover { word_is_final: false, ..HANDOVER }, ANSWERS_STAND),
        (Handover { serves_ahead_only_if_clean: false, ..HANDOVER }, ANSWERS_STAND),
        (Handover { holds_epochs: false, ..HANDOVER }, ANSWERS_STAND),
        (Handover { calls_every_hub: false, ..HANDOVER }, READS_ARE_FRESH),
    ] {
        println!("{:?}", weakened.checker().spawn_bfs().join().assert_any_discovery(property).into_actions());
    }
}

const GROWTH: Growth = Growth {
    nodes: 6,
    steps: 4,
    stored_by_all: true,
    witnesses,
    most_members,
    counts_spared: true,
    follows_changes: true,
    bounds_removals: true,
    awaits_joiners: may_hide_growth,
    doubts_gaps: true,
    doubts_leavers: true,
    awaits_all: true,
    founds_once: true,
    fresh_ids: true,
    keeps_word: true,
    word_ends: WordEnds::AfterChange,
    heeds_newest_file: false,
};

const LONG: Growth = Growth { nodes: 4, steps: 6, ..GROWTH };
const WIDE: Growth = Growth { nodes: 7, steps: 3, ..GROWTH };

/// The second line of defence: the operator has kept old copies after all, but the file is the newest.
const BROKEN_WORD: Growth = Growth { nodes: 5, keeps_word: false, heeds_newest_file: true, ..GROWTH };

fn stays_one_cluster(growth: Growth) {
    let checker = growth.checker().threads(4).spawn_dfs().join();
    println!("{} nodes, {} steps: {} states", growth.nodes, growth.steps, checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn one_cluster_never_becomes_two_as_it_grows_and_shrinks() {
    [GROWTH, LONG, WIDE, Growth { nodes: 5, steps: 5, ..GROWTH }, BROKEN_WORD]
        .into_iter()
        .for_each(stays_one_cluster);
}

#[test]
fn one_cluster_never_becomes_two_though_each_command_is_killed_after_its_word() {
    for growth in [GROWTH, LONG, WIDE] {
        stays_one_cluster(Growth { word_ends: WordEnds::AfterOrder, ..growth });
    }
}

#[test]
#[ignore = "takes minutes"]
fn one_cluster_never_becomes_two_in_longer_histories() {
    for (nodes, steps) in [(8, 3), (7, 4), (6, 5), (5, 6)] {
        stays_one_cluster(Growth { nodes, steps, ..GROWTH });
    }
}

#[test]
fn each_rule_of_founding_is_needed() {
    let spares_one_more = |members, joiners: usize| may_hide_growth(members, joiners.saturating_sub(1));
    for growth in [
        Growth { stored_by_all: false, ..GROWTH },
        Growth { most_members: |_| usize::MAX, ..GROWTH },
        Growth { most_members: |fewest| most_members(fewest) + 1, ..GROWTH },
        Growth { counts_spared: false, ..GROWTH },
        Growth { follows_changes: false, ..LONG },
        Growth { awaits_joiners: spares_one_more, ..GROWTH },
        Growth { doubts_gaps: false, ..GROWTH },
        Growth { founds_once: false, ..GROWTH },
        Growth { keeps_word: false, ..GROWTH },
        Growth { word_ends: WordEnds::BeforeOrder, ..GROWTH },
        Growth { word_ends: WordEnds::UnnoticedAfterOrder, ..GROWTH },
        Growth { fresh_ids: false, ..BROKEN_WORD },
        Growth { witnesses: |members| witnesses(members) - 1, ..GROWTH },
        Growth { bounds_removals: false, ..GROWTH },
        Growth { doubts_leavers: false, ..GROWTH },
        Growth { awaits_all: false, ..GROWTH },
    ] {
        let checker =
            growth.checker().finish_when(HasDiscoveries::AnyOf([ONE_CLUSTER].into())).spawn_bfs().join();
        let path = checker.discovery(ONE_CLUSTER).expect("the weakened rule went unnoticed");
        let start = growth.second_cluster(path.last_state());
        println!("{:?}, and then {start:?}", path.into_actions());
    }
}

const SPANS: Spans = Spans {
    nodes: 6,
    changes: 2,
    k: 1,
    may_keep_code,
    counts_holders: true,
    stand_ins_owe: true,
    asks_who_stays: true,
    awaits_disks: true,
    counts_emptied: true,
};

fn keeps_the_log(spans: Spans) {
    let checker = spans.checker().threads(2).spawn_dfs().join();
    println!(
        "{} nodes, {} changes, k = {}: {} states",
        spans.nodes,
        spans.changes,
        spans.k,
        checker.unique_state_count()
    );
    checker.assert_properties();
}

#[test]
fn old_epochs_outlast_as_many_losses_as_the_status_allows() {
    [SPANS, Spans { k: 2, ..SPANS }].into_iter().for_each(keeps_the_log);
}

#[test]
#[ignore = "takes minutes"]
fn old_epochs_outlast_as_many_losses_in_longer_histories() {
    [Spans { nodes: 7, ..SPANS }, Spans { changes: 3, ..SPANS }].into_iter().for_each(keeps_the_log);
}

#[test]
fn an_even_cluster_would_have_no_disk_to_spare_if_holders_were_not_counted() {
    let (spans, property) = (Spans { counts_holders: false, ..SPANS }, spans::SPARES_ONE);
    let checker = spans.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    checker.discovery(property).expect("the weakened rule went unnoticed");
}

#[test]
fn each_rule_for_old_epochs_is_needed() {
    let one_more = |coded_for, gone, members, dead| may_keep_code(coded_for, gone, members, dead + 1);
    for spans in [
        Spans { may_keep_code: one_more, ..SPANS },
        Spans { stand_ins_owe: false, ..SPANS },
        Spans { asks_who_stays: false, ..SPANS },
        Spans { awaits_disks: false, ..SPANS },
    ] {
        let checker =
            spans.checker().finish_when(HasDiscoveries::AnyOf([MARGIN_IS_TRUE].into())).spawn_bfs().join();
        let path = checker.discovery(MARGIN_IS_TRUE).expect("the weakened rule went unnoticed");
        println!("{:?}", path.into_actions());
    }
}

#[test]
fn a_change_that_does_not_count_the_emptied_leaves_a_cluster_that_cannot_recover() {
    let checker = Spans { counts_emptied: false, ..SPANS }.checker();
    checker
        .finish_when(HasDiscoveries::AnyOf([RECOVERS].into()))
        .spawn_bfs()
        .join()
        .assert_any_discovery(RECOVERS);
}

const ELECTIONS: Elections =
    Elections { members: 3, abstains: true, cold_start_votes: true, early_votes, copies_count: true };

#[test]
fn no_member_votes_before_it_has_caught_up_and_yet_the_cluster_mends() {
    for members in 1..=6 {
        let checker = Elections { members, ..ELECTIONS }.checker().spawn_bfs().join();
        println!("{members} members: {} states", checker.unique_state_count());
        for property in [NO_EARLY_VOTE, NO_EMPTY_VOTE, ALL_SERVE, SOUND_MAJORITY_SERVES] {
            checker.assert_no_discovery(property);
        }
        // The price: of six, two are down and a third is behind. That is one more than may fail.
        assert_eq!(
            checker.discovery(NO_LONGER_WAIT).is_some(),
            members == 6,
            "{:?}",
            checker.discovery(NO_LONGER_WAIT)
        );
    }
}

#[test]
fn each_rule_of_elections_is_needed_and_none_can_be_stricter() {
    for (property, elections) in [
        (NO_EARLY_VOTE, Elections { abstains: false, ..ELECTIONS }),
        (
            NO_EMPTY_VOTE,
            Elections { early_votes: |members, others| early_votes(members, others) + 1, ..ELECTIONS },
        ),
        (
            ALL_SERVE,
            Elections { early_votes: |members, others| early_votes(members, others + 1), ..ELECTIONS },
        ),
        (ALL_SERVE, Elections { cold_start_votes: false, ..ELECTIONS }),
        (ALL_SERVE, Elections { copies_count: false, ..ELECTIONS }),
    ] {
        let path = elections.checker().spawn_bfs().join().discovery(property);
        println!("{:?}", path.expect("the changed rule went unnoticed").into_actions());
    }
}

const MARKS: Marks =
    Marks { is_first_disk, has_lost_nothing, judges_once: true, saves_new: true, awaits_birth: true };

#[test]
fn a_lost_disk_always_shows_and_a_first_disk_never_counts_as_one() {
    let checker = MARKS.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    [LOSS_SHOWS, NO_FALSE_LOSS].into_iter().for_each(|property| checker.assert_no_discovery(property));
    checker.assert_any_discovery(EMPTIED_JOINER_IS_NEW);
    checker.assert_any_discovery(LOSS_IS_MENDED);
}

#[test]
fn each_rule_of_the_marks_is_needed() {
    for (property, marks) in [
        // Any disk is excused whose node no recovery point has heard.
        (LOSS_SHOWS, Marks { has_lost_nothing: |_, has_reported| !has_reported, ..MARKS }),
        (
            LOSS_SHOWS,
            Marks {
                is_first_disk: |generation, is_placed| is_first_disk(generation - 1, is_placed),
                ..MARKS
            },
        ),
        // A disk that is marked late lacks all that came before.
        (NO_FALSE_LOSS, Marks { has_lost_nothing: |_, _| false, ..MARKS }),
        (NO_FALSE_LOSS, Marks { is_first_disk: |generation, _| is_first_disk(generation, true), ..MARKS }),
        (NO_FALSE_LOSS, Marks { is_first_disk: |_, is_placed| !is_placed, ..MARKS }),
        (NO_FALSE_LOSS, Marks { judges_once: false, ..MARKS }),
        (NO_FALSE_LOSS, Marks { saves_new: false, ..MARKS }),
        (NO_FALSE_LOSS, Marks { awaits_birth: false, ..MARKS }),
    ] {
        let checker = marks.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        let path = checker.spawn_bfs().join().discovery(property);
        println!("{:?}", path.expect("the changed rule went unnoticed").into_actions());
    }
}

const STORES: Stores = Stores {
    members: 3,
    sharers: 2,
    k: 1,
    views: 2,
    tenures: 1,
    order: [Record, SyncRecord, Mark, SyncMark, LookForSeal],
    sealing: &[Seal, Read, CloseBookmarks],
    needs_bookmark: true,
    dismisses: true,
    heeds_bookmark: true,
    closes_before_reporting: true,
    witnesses: None,
};

fn keeps_stored_write(stores: Stores) {
    let checker = stores.checker().threads(2).spawn_bfs().join();
    let Stores { members, sharers, k, views, tenures, .. } = stores;
    let states = checker.unique_state_count();
    println!("{sharers} of {members}, k = {k}, {views} views, {tenures} tenures: {states} states");
    checker.assert_properties();
}

#[test]
fn a_write_to_a_store_survives_a_keeper_that_stands_still() {
    [STORES, Stores { k: 2, ..STORES }, Stores { sharers: 3, ..STORES }]
        .into_iter()
        .for_each(keeps_stored_write);
}

#[test]
fn a_write_survives_a_second_keeper_and_the_loss_of_a_minoritys_store() {
    keeps_stored_write(Stores { sharers: 1, tenures: 2, ..STORES });
}

#[test]
fn bug_3040_a_late_mark_and_a_directory_that_is_put_back_prove_no_branch() {
    keeps_stored_write(STORES.with_witnesses(true, true));
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn a_write_to_a_store_survives_further() {
    keeps_stored_write(Stores { views: 3, ..STORES });
    keeps_stored_write(Stores { tenures: 2, ..STORES });
}

#[test]
fn each_rule_of_stores_is_needed() {
    for (property, stores) in [
        (KEPT_WRITE_SURVIVES, Stores { order: [Record, SyncRecord, LookForSeal, Mark, SyncMark], ..STORES }),
        (KEPT_WRITE_SURVIVES, Stores { order: [Record, SyncRecord, SyncMark, Mark, LookForSeal], ..STORES }),
        (NO_FALSE_DAMAGE, Stores { order: [Record, Mark, SyncRecord, SyncMark, LookForSeal], ..STORES }),
        (KEPT_WRITE_SURVIVES, Stores { sealing: &[Read, Seal, CloseBookmarks], ..STORES }),
        (KEPT_WRITE_SURVIVES, Stores { sealing: &[Read, CloseBookmarks], ..STORES }),
        (KEPT_WRITE_SURVIVES, Stores { needs_bookmark: false, ..STORES }),
        (KEPT_WRITE_SURVIVES, Stores { dismisses: false, sharers: 1, tenures: 2, ..STORES }),
        (EMPTIED_LISTS_NOTHING, Stores { heeds_bookmark: false, ..STORES }),
        (NO_FALSE_BRANCH, Stores { closes_before_reporting: false, ..STORES }),
        (NO_FALSE_BRANCH, STORES.with_witnesses(false, true)),
        (NO_FALSE_BRANCH, STORES.with_witnesses(true, false)),
    ] {
        let checker = stores.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        let path = checker.spawn_bfs().join().discovery(property);
        println!("{:?}", path.expect("the weakened rule went unnoticed").into_actions());
    }
}

const REPAIR: Repair =
    Repair { members: 3, k: 1, only_durable: true, own_index: true, awaits_sync: true, awaits_mark: true };

#[test]
fn a_member_that_is_repaired_counts_again() {
    for (members, k) in [(3, 1), (3, 2), (4, 1), (4, 2), (5, 3)] {
        let checker = Repair { members, k, ..REPAIR }.checker().spawn_bfs().join();
        println!("{members} members, k = {k}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_of_repair_is_needed() {
    for (property, repair) in [
        (NO_FALSE_GAP, Repair { only_durable: false, ..REPAIR }),
        (MARGIN_IS_KEPT, Repair { own_index: false, k: 2, ..REPAIR }),
        (MARGIN_IS_KEPT, Repair { awaits_sync: false, ..REPAIR }),
        (LOST_END_IS_TOLD, Repair { awaits_mark: false, ..REPAIR }),
    ] {
        let checker = repair.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        let path = checker.spawn_bfs().join().discovery(property);
        println!("{:?}", path.expect("the weakened rule went unnoticed").into_actions());
    }
}
