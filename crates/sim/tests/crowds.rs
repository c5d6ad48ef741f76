//! Storms of bodies that declare nothing, and all begin at one object.

use harbor_core::Rare;
use harbor_sim::{Setup, Story, Txn, ms, txn};
use std::time::Duration;

/// All but the berth are wanted by a few dozen others each.
fn moor(n: usize, objects: usize) -> Txn {
    let others = [50, 37, 23, 61].into_iter().take(objects - 1);
    let body =
        others.fold(txn().discover().add("berth", 1), |body, of| body.add(&format!("{} of {of}", n % of), 1));
    body.work(Duration::from_micros(50))
}

fn three_sites(nodes: usize) -> Story {
    Story::with(Setup { thorough: false, ..Setup::new(nodes).spread(3, 1) })
}

/// How many runs each loses. They come from so many nodes, at random.
fn storm(story: &mut Story, bodies: usize, from: usize, objects: usize) -> Vec<u32> {
    let (nodes, mut rng) = (story.nodes(), fastrand::Rng::with_seed(1));
    let mut submit = |n| story.submit(nodes[rng.usize(..from) * nodes.len() / from], moor(n, objects));
    let tickets = Vec::from_iter((0..bodies).map(&mut submit));
    let lost = tickets.into_iter().map(|ticket| story.expect_commit(ticket).runs - 1).collect();
    story.expect("berth", bodies as i64);
    lost
}

#[test]
fn no_body_loses_two_runs_however_the_storm_is_spread() {
    for (nodes, from, bodies) in [(24, 24, 3000), (24, 3, 3000), (24, 2, 3000), (150, 150, 450)] {
        let lost = storm(&mut three_sites(nodes), bodies, from, 5);
        assert_eq!(lost.iter().max(), Some(&1), "from {from} of {nodes} nodes");
    }
}

#[test]
fn of_bodies_that_need_no_second_object_only_the_scouts_lose_a_run() {
    let lost: u32 = storm(&mut three_sites(24), 3000, 24, 1).iter().sum();
    assert!(lost <= 24, "3000 commits had {lost} aborts");
}

#[test]
fn a_slow_scout_holds_its_crowd_up_for_no_longer_than_a_turn() {
    let mut story = three_sites(9);
    let (hub, member) = story.hub_and_member();
    story.submit(hub, txn().add("berth", 1).work(ms(50)));
    story.run_for(ms(20));
    let mut crowd = Vec::from_iter((0..3).map(|n| story.submit(member, moor(n, 1))));
    let scout = story.submit(member, moor(3, 1).work(ms(4000)));
    story.run_until("the scout sets out", |story| story.reached(Rare::BodyInCrowdTakesSnapshot) == 1);
    crowd.extend((0..20).map(|n| story.submit(member, moor(n, 1))));
    story.run_for(ms(500));
    assert!(story.outcome(scout).is_none() && crowd.iter().all(|&body| story.outcome(body).is_some()));
}

#[test]
fn members_that_pause_in_a_crowd_freeze_nobody() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(24) });
    let nodes = story.nodes();
    let tickets = Vec::from_iter((0..480).map(|n| story.submit(nodes[n % 24], moor(n, 3))));
    story.run_until("crowds have formed", |story| story.reached(Rare::BodyInCrowdTakesSnapshot) > 20);
    let paused = Vec::from_iter(story.plain_members().into_iter().take(8));
    paused.iter().for_each(|&node| story.pause(node));
    let hub = story.hub_and_member().0;
    story.commit(hub, txn().add("berth", 1));
    paused.iter().for_each(|&node| story.resume(node));
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("berth", 481);
}
