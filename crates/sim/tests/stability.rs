//! A few of the draws of `harbor sim --stability`, what the draws cover, and one case for each known cause of long waits.

use harbor_core::NodeId;
use harbor_known_bugs::expect_failure;
use harbor_sim::stability::{Disturbance, Draw, Finding, examine};
use harbor_sim::{Outcome, Setup, Story, Txn, World, ms, txn};
use harbor_workload::{AccessKind, Affinity, Stream};
use std::collections::HashMap;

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

/// A wrong answer is never excused, whatever limits are missed with it.
#[track_caller]
fn expect_stable(seed: u64) {
    let finding = examine(seed, |setup| setup);
    assert_eq!(finding.violation, None);
    assert!(finding.breaches().is_empty(), "{:?}\n{finding}", finding.breaches());
}

/// They all begin at one object, which is half busy, and a stall leaves them a backlog. It stayed at 1.7 s while each
/// lost runs, and then waited for reservations.
#[test]
fn a_backlog_of_undeclared_bodies_does_not_keep_itself_up() {
    let finding = examine(20163, |setup| setup);
    assert!(finding.violation.is_none() && finding.given_up == 0 && finding.after_ms < 200.0, "{finding}");
}

/// Bursts of undeclared bodies from one node. It was the hub, and after a stall another is.
#[test]
fn undeclared_bodies_drain_their_backlog() {
    expect_failure(73, "not recovered", || expect_stable(20124));
}

/// They want the same 20 objects as a declared stream, between distant sites, and go one after another.
#[test]
fn undeclared_bodies_that_meet_head_on_keep_up() {
    expect_failure(73, "collapsed", || expect_stable(20112));
}

/// Each holds some of 26 objects while it queues for the rest.
#[test]
fn long_bodies_on_several_of_a_few_objects_drain_their_backlog() {
    expect_failure(73, "not recovered", || expect_stable(20057));
}

/// It drains, if not in time. Without bundles it stayed at over 5 s.
#[test]
fn long_bodies_on_several_of_a_few_objects_do_not_collapse() {
    let finding = examine(20057, |setup| setup);
    assert!(finding.violation.is_none() && finding.given_up == 0 && finding.after_ms < 1000.0, "{finding}");
}

#[test]
fn bug_506_one_node_s_bursts_of_undeclared_bodies_keep_up_between_near_sites() {
    expect_stable(61026);
}

/// Each turn keeps its objects for a round trip between sites.
#[test]
fn one_hub_for_three_sites_keeps_up() {
    expect_failure(73, "collapsed", || expect_stable(20141));
}

#[test]
fn the_view_that_takes_a_node_back_spares_bystanders() {
    expect_failure(73, "not isolated", || expect_stable(20097));
}

/// The audit's fifth finding, with its limit: 256 clients on five sites that are 150 ms apart. A fifth of the bodies
/// declare nothing.
#[test]
fn a_small_distant_cluster_answers_within_12_seconds() {
    let mut setup = Setup { thorough: false, ..Setup::new(5).spread(5, 1) };
    (setup.network.wide_rtt, setup.settings.timing.widest_rtt) = (ms(150), ms(150));
    let (mut story, mut rng) = (Story::with(setup), fastrand::Rng::with_seed(1));
    let mut body = || {
        let mut body = if rng.u32(0..5) == 0 { txn().discover() } else { txn() };
        for step in 0..4 {
            let spot = [0..3, 3..40, 3..40, 500..10_000][rng.usize(0..4)].clone();
            let key = format!("key {}", rng.u32(spot));
            body = if step < 2 { body.read(&key) } else { body.add(&key, 1) };
        }
        body
    };
    let world: &mut World<Txn> = &mut story;
    let mut open: HashMap<_, _> =
        (0..256).map(|n| (world.submit(NodeId(n % 5), body()), world.now())).collect();
    let mut longest = ms(0);
    for _ in 0..4000 {
        world.run_for(ms(10));
        for ended in world.take_ended() {
            assert_eq!(ended.outcome, Outcome::Committed);
            longest = longest.max(world.now() - open.remove(&ended.ticket).unwrap());
            open.insert(world.submit(ended.node, body()), world.now());
        }
    }
    expect_failure(73, "waited", || assert!(longest <= ms(12_000), "one waited {longest:?}"));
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
