//! A few of the draws of `harbor sim --stability`, and what the draws cover.

use harbor_known_bugs::expect_failure;
use harbor_sim::Setup;
use harbor_sim::stability::{Disturbance, Draw, Finding, examine};
use harbor_workload::{AccessKind, Affinity, Stream};

/// One small draw for each disturbance.
const SEEDS: [(u64, Disturbance); 4] = [
    (20, Disturbance::ColdStart),
    (6, Disturbance::Stall),
    (32, Disturbance::ViewChange),
    (30, Disturbance::Overload),
];

#[test]
fn drawn_workloads_recover_and_spare_their_bystanders() {
    for (seed, disturbance) in SEEDS {
        let finding = examine(seed, |setup| setup);
        assert_eq!(finding.disturbance, disturbance);
        assert!(finding.breaches().is_empty(), "\n{}\n{finding}", Finding::HEADING);
    }
}

/// Bursts of undeclared bodies that all begin at one object, after a stall.
#[test]
fn undeclared_bodies_drain_their_backlog() {
    expect_failure(73, "not recovered", || {
        let finding = examine(20124, |setup| setup);
        assert!(finding.breaches().is_empty(), "{:?}\n{finding}", finding.breaches());
    });
}

/// So few places are all taken by the surge.
#[test]
fn the_check_notices_a_member_that_does_not_isolate() {
    let finding = examine(30, |setup: Setup| setup.with(|settings| settings.limits.open_txns = 2));
    assert_eq!(finding.breaches(), ["collapsed", "not recovered", "not isolated"], "{finding}");
}

#[test]
fn draws_are_feasible_and_of_every_kind() {
    let draws = Vec::from_iter((0..100).map(Draw::new));
    assert!(draws.iter().all(|draw| draw.busy <= 0.5) && draws.iter().any(|draw| draw.busy > 0.45));
    for nodes in [3, 600] {
        assert!(draws.iter().any(|draw| draw.workload.nodes == nodes));
    }
    let kinds: [fn(&Stream) -> bool; 7] = [
        |stream| stream.writes[1] == 0,
        |stream| stream.writes[1] > 0 && stream.reads[1] > 0,
        |stream| stream.burst.is_some(),
        |stream| stream.access == AccessKind::Discovered,
        |stream| stream.work_us >= 20_000.0,
        |stream| stream.picks[0].drift_per_s > 0.0,
        |stream| stream.picks[0].affinity != Affinity::None,
    ];
    for (number, is_of_kind) in kinds.into_iter().enumerate() {
        assert!(draws.iter().flat_map(|draw| &draw.workload.streams).any(is_of_kind), "kind {number}");
    }
}

#[test]
fn a_spot_that_is_smaller_than_a_transaction_still_gives_a_valid_draw() {
    (52_180..52_240).for_each(|seed| drop(Draw::new(seed)));
}
