//! Many of one machine's links stand still together, and then deliver all that waited. Nobody has failed.

use harbor_core::Rare;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Setup, Story, ms, txn};
use std::time::Duration;

const MACHINES: usize = 24;

/// A rack is a machine.
fn port(nodes_a_machine: usize) -> Story {
    let mut setup = Setup::new(MACHINES * nodes_a_machine).spread(3, MACHINES / 3).with(|settings| {
        settings.cell_size = Some(nodes_a_machine);
        (settings.timing.epoch_interval, settings.timing.reroute_after) = (ms(15), Some(ms(25)));
    });
    setup.thorough = false;
    let mut story = Story::with(setup);
    load(&mut story, ms(500));
    story
}

fn load(story: &mut Story, span: Duration) {
    let nodes = story.nodes();
    for step in 0..span.as_millis() as usize / 2 {
        story.submit(nodes[step * 7 % nodes.len()], txn().add(&format!("berth {step}"), 1));
        story.run_for(ms(2));
    }
}

/// Both lanes and both ways, between the machine of `node` and so many others: the leader's first.
fn links(story: &Story, node: NodeId, machines: usize) -> Vec<(NodeId, NodeId)> {
    let nodes = story.nodes();
    let mut others = Vec::from_iter(nodes.chunks(nodes.len() / MACHINES));
    let own = others.remove(others.iter().position(|machine| machine.contains(&node)).unwrap());
    fastrand::Rng::with_seed(machines as u64).shuffle(&mut others);
    others.sort_by_key(|machine| !machine.contains(&story.leader().unwrap()));
    let far = others[..machines].concat();
    own.iter().flat_map(|&a| far.iter().flat_map(move |&b| [(a, b), (b, a)])).collect()
}

fn hold(story: &mut Story, links: &[(NodeId, NodeId)]) {
    for &(from, to) in links {
        [Lane::Control, Lane::Data].into_iter().for_each(|lane| story.hold(from, to, lane));
    }
}

fn expect_no_harm(story: &mut Story, node: NodeId, machines: usize, stall: Duration) {
    let before = (story.view().id, story.leader(), story.reached(Rare::Campaign));
    let links = links(story, node, machines);
    hold(story, &links);
    load(story, stall);
    links.into_iter().for_each(|(from, to)| story.release(from, to));
    load(story, ms(600));
    let after = (story.view().id, story.leader(), story.reached(Rare::Campaign));
    assert_eq!((after, story.counters().fencings), (before, 0), "{machines} links of {node}, for {stall:?}");
}

#[test]
fn a_machine_whose_links_stand_still_loses_no_role_and_not_the_lead() {
    let mut story = port(5);
    let view = story.view();
    for node in [view.cells[13].hub, view.root, story.leader().unwrap()] {
        for (machines, stall) in [(1, 1500), (6, 700), (17, 1500)] {
            expect_no_harm(&mut story, node, machines, ms(stall));
        }
    }
}

#[test]
fn a_machine_whose_links_stand_still_loses_no_role_at_full_size() {
    let mut story = port(25);
    let leader = story.leader().unwrap();
    [8, 17].into_iter().for_each(|machines| expect_no_harm(&mut story, leader, machines, ms(1500)));
}

#[test]
fn a_hub_that_stops_while_its_links_stand_still_is_replaced_as_soon_as_ever() {
    let mut story = port(5);
    let (view, hub) = (story.view().id, story.view().cells[13].hub);
    let links = links(&story, hub, 1);
    hold(&mut story, &links);
    load(&mut story, ms(600));
    story.pause(hub);
    assert!(story.happens_within(ms(600), |story| story.view().id > view));
}

#[test]
fn a_hub_whose_link_to_the_leader_stays_silent_is_replaced_after_all() {
    let mut story = port(5);
    let (view, hub) = (story.view().id, story.view().cells[13].hub);
    let leader = story.leader().unwrap();
    story.partition(&[hub], &[leader]);
    assert!(story.happens_within(ms(2300), |story| story.view().id > view));
    assert!(story.roles(hub).is_empty());
}
