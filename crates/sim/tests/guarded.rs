//! A body that has declared a large collection fetches its parts under firm reservations.

use harbor_core::NodeId;
use harbor_sim::{Setup, Story, Ticket, Txn, guarded, ms, txn};

/// One cell, three cells, and three sites of two cells each.
fn layouts() -> [Story; 3] {
    let of_three = |setup: Setup| setup.with(|settings| settings.cell_size = Some(3));
    let mut far = of_three(Setup::new(18).spread(3, 2));
    (far.network.wide_rtt, far.settings.timing.widest_rtt) = (ms(10), ms(10));
    [Setup::new(5), of_three(Setup::new(9)), far].map(|setup| Story::with(Setup { thorough: false, ..setup }))
}

fn push(n: usize) -> Txn {
    guarded().add("queue", 1).add("count", 1).discover().add("end", 1).add(&format!("leaf {}", n % 7), 1)
}

/// Declared, with a part as a Redis command has, and undeclared.
fn rival(n: usize) -> Txn {
    match n % 3 {
        0 => txn().add("count", 1),
        1 => txn().read("queue").add("end", 1),
        _ => txn().discover().read("queue").add("end", 1),
    }
}

fn node(story: &Story, n: usize) -> NodeId {
    story.nodes()[n * 7 % story.nodes().len()]
}

#[track_caller]
fn expect_one_run(story: &mut Story, tickets: Vec<Ticket>) {
    let runs = Vec::from_iter(tickets.into_iter().map(|ticket| story.expect_commit(ticket).runs));
    assert!(runs.iter().all(|&runs| runs == 1), "they had these runs: {runs:?}");
}

/// The burst takes so long that the rivals outlast any head start.
#[test]
fn no_rival_costs_a_guarded_body_a_run() {
    for mut story in layouts() {
        let (mut pushes, mut rivals) = (Vec::new(), Vec::new());
        for n in 0..240 {
            let (here, there) = (node(&story, n), node(&story, n + 1));
            pushes.push(story.submit(here, push(n).work(ms(10))));
            rivals.push(story.submit(there, rival(n)));
            story.run_for(ms(1));
        }
        expect_one_run(&mut story, pushes);
        rivals.into_iter().for_each(|rival| _ = story.expect_commit(rival));
        story.expect("end", 400);
    }
}

#[test]
fn a_guarded_body_has_its_objects_for_its_whole_time_limit() {
    for mut story in layouts() {
        let (here, there) = (node(&story, 0), node(&story, 1));
        let slow = story.submit(here, push(0).work(ms(3000)));
        story.run_for(ms(150));
        story.commit(there, rival(0));
        expect_one_run(&mut story, vec![slow]);
    }
}

#[test]
fn a_long_walk_over_parts_stays_in_turns() {
    for mut story in layouts() {
        let (here, there) = (node(&story, 0), node(&story, 1));
        let walk = (0..100).fold(push(0), |walk, n| walk.read(&format!("part {n}")));
        let walk = story.submit(here, walk);
        while story.outcome(walk).is_none() {
            story.submit(there, rival(0));
            story.run_for(ms(5));
        }
        expect_one_run(&mut story, vec![walk]);
    }
}

#[test]
fn guarded_bodies_that_keep_coming_starve_nobody() {
    for mut story in layouts() {
        let here = node(&story, 0);
        let mut pushes = Vec::from_iter((0..8).map(|n| story.submit(here, push(n).work(ms(2)))));
        story.run_for(ms(100));
        let rivals =
            Vec::from_iter(story.nodes().into_iter().zip(0..).map(|(at, n)| story.submit(at, rival(n))));
        let limit = story.now() + ms(5000);
        while rivals.iter().any(|&rival| story.outcome(rival).is_none()) {
            assert!(story.now() < limit, "a rival starves");
            for (n, ticket) in pushes.iter_mut().enumerate() {
                if story.outcome(*ticket).is_some() {
                    *ticket = story.submit(here, push(n).work(ms(2)));
                }
            }
            story.run_for(ms(1));
        }
    }
}

#[test]
fn a_guarded_body_whose_node_pauses_freezes_nobody() {
    for mut story in layouts() {
        let (hub, member) = story.hub_and_member();
        let paused = story.submit(member, push(0).work(ms(1000)));
        story.run_for(ms(300));
        story.pause(member);
        story.commit(hub, rival(0));
        story.resume(member);
        story.expect_commit(paused);
        story.expect("count", 2);
    }
}
