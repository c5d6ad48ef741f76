//! Every node has dead links, and yet each reaches a majority. So no leader reaches everybody, and nobody may refuse.

use harbor_core::views::Command;
use harbor_core::{NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, ms, txn};
use std::collections::BTreeSet;

/// All nodes write in turn for 20 s, and none may refuse.
#[track_caller]
fn expect_all_serve(story: &mut Story, case: &str) {
    let nodes = Vec::from_iter(story.nodes().into_iter().filter(|&node| story.is_up(node)));
    let tickets = Vec::from_iter((0..400).map(|number| {
        story.run_for(ms(50));
        story.submit(nodes[number % nodes.len()], txn().add(&format!("berth {}", number % 7), 1))
    }));
    let ended = tickets.into_iter().map(|ticket| {
        let ended = story.wait_for(ticket);
        (ended.outcome != Outcome::Committed).then_some(ended.node)
    });
    let refusers = BTreeSet::from_iter(ended.flatten());
    assert!(refusers.is_empty(), "{case}: {refusers:?} refuse\n{}", story.describe());
}

/// Each node loses its link to one neighbour.
fn cut_in_pairs(story: &mut Story) {
    story.nodes().chunks(2).for_each(|pair| _ = story.partition(&pair[..1], &pair[1..]));
}

/// Each node loses up to so many links.
fn cut_at_random(story: &mut Story, most: usize, seed: u64) {
    let (mut rng, mut nodes) = (fastrand::Rng::with_seed(seed), story.nodes());
    for _ in 0..most {
        rng.shuffle(&mut nodes);
        nodes.chunks(2).for_each(|pair| _ = story.partition(&pair[..1], &pair[1..]));
    }
}

fn relayed() -> Story {
    let mut story = Story::new(6);
    cut_in_pairs(&mut story);
    expect_all_serve(&mut story, "at first");
    story
}

/// The node whose link to the leader is dead.
fn stranded(story: &Story) -> NodeId {
    NodeId(story.leader().unwrap().0 ^ 1)
}

#[test]
fn a_member_that_is_cut_from_the_leader_serves_though_every_node_has_a_dead_link() {
    let mut story = Story::new(4);
    cut_in_pairs(&mut story);
    story.run_for(ms(20_000));
    for node in story.nodes() {
        story.commit(node, txn().add("berth", 1));
    }
}

#[test]
fn nobody_refuses_and_the_lead_comes_to_rest_whichever_links_are_dead() {
    for (nodes, most) in [(4, 1), (5, 2), (6, 2), (9, 2), (9, 4), (24, 3), (24, 11), (80, 4), (80, 20)] {
        for seed in 0..2 {
            let case = format!("{nodes} nodes, {most} links each, seed {seed}");
            let mut story = Story::with(Setup { thorough: nodes < 80, ..Setup::new(nodes).spread(3, 1) });
            cut_at_random(&mut story, most, seed);
            expect_all_serve(&mut story, &case);
            let before = (story.leader(), story.view().id);
            expect_all_serve(&mut story, &case);
            assert_eq!((story.leader(), story.view().id), before, "{case}");
        }
    }
}

/// It has lost the leader, the two who would coordinate a cold start, and all whom it asks first.
#[test]
fn a_member_of_a_large_cluster_asks_on_until_somebody_hears_it() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(80) });
    let mut lost = story.nodes();
    lost.retain(|node| node.0 < 2 || node.0 % 5 == 4 && node.0 < 79);
    story.partition(&[NodeId(79)], &lost);
    story.restart(NodeId(79));
    story.commit(NodeId(79), txn().add("berth", 1));
}

#[test]
fn a_cold_start_reaches_everybody_by_routes() {
    for (nodes, most) in [(4, 1), (5, 2), (9, 4), (24, 8)] {
        let mut story = Story::new(nodes);
        story.commit(NodeId(0), txn().set("crane", 7));
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        cut_at_random(&mut story, most, 1);
        story.nodes().into_iter().for_each(|node| story.start(node));
        story.run_until("it serves", |story| story.is_serving(NodeId(0)));
        expect_all_serve(&mut story, &format!("{nodes} nodes"));
        story.expect("crane", 7);
    }
}

#[test]
fn a_member_that_the_leader_cannot_hear_serves_too() {
    let mut story = Story::new(6);
    story.nodes().chunks(2).for_each(|pair| _ = story.partition_one_way(&pair[1..], &pair[..1]));
    let hub = story.view().root;
    story.restart(hub);
    expect_all_serve(&mut story, "one way");
}

#[test]
fn a_route_outlasts_the_death_of_any_node() {
    for victim in (0..6).map(NodeId) {
        let mut story = relayed();
        story.cut_power(victim);
        expect_all_serve(&mut story, &format!("without node {victim}"));
    }
}

#[test]
fn a_node_catches_up_by_a_route() {
    let mut story = relayed();
    let node = stranded(&story);
    story.wipe(node);
    story.start(node);
    expect_all_serve(&mut story, "on an empty disk");
    assert!(story.is_caught_up(node));
}

/// The simulator checks the bounds on each frame and each queue.
#[test]
fn large_values_go_by_a_route() {
    let mut story = relayed();
    let (node, view) = (stranded(&story), story.view().id);
    assert_eq!(Some(story.hub_of(node)), story.leader());
    let tickets = Vec::from_iter((0..6).map(|chart| {
        let body = (0..15).fold(txn(), |body, part| body.set(&format!("chart {chart} {part}"), 1));
        story.submit(node, body.padded_to(1_000_000))
    }));
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert_eq!(story.view().id, view);
}

#[test]
fn routes_close_when_the_links_are_back() {
    let mut story = relayed();
    story.heal();
    expect_all_serve(&mut story, "while it heals");
    let before = story.reached(Rare::PacketRelayed);
    expect_all_serve(&mut story, "afterwards");
    assert!(before > 0 && story.reached(Rare::PacketRelayed) == before);
}

/// The live links make a ring, so each two nodes have only one neighbour in common.
#[test]
fn a_cold_start_goes_by_way_of_a_node_whose_disk_is_empty() {
    for wiped in (0..5).map(NodeId) {
        let mut story = Story::new(5);
        story.commit(NodeId(0), txn().set("crane", 7));
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        story.wipe(wiped);
        for (a, b) in [(0, 1), (0, 3), (2, 3), (2, 4), (1, 4)] {
            story.partition(&[NodeId(a)], &[NodeId(b)]);
        }
        story.nodes().into_iter().for_each(|node| story.start(node));
        assert!(story.happens_within(ms(40_000), |story| story.is_serving(NodeId(0))), "{wiped:?} is empty");
        expect_all_serve(&mut story, &format!("{wiped:?} was empty"));
        story.expect("crane", 7);
    }
}

/// The two who would coordinate are gone, and the node that gets the order has a dead link.
#[test]
fn a_cold_start_by_the_operators_order_goes_by_routes() {
    let mut story = Story::new(9);
    story.commit(NodeId(0), txn().set("crane", 7));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    cut_in_pairs(&mut story);
    story.nodes().into_iter().skip(2).for_each(|node| story.start(node));
    story.run_for(ms(1000));
    story.command(NodeId(4), Command::WriteOff(vec![NodeId(0), NodeId(1)]));
    assert!(story.happens_within(ms(15_000), |story| story.is_serving(NodeId(4))));
    assert_eq!(story.read_on(NodeId(5), "crane"), 7);
}

/// Its admission takes a vote from the far side, which only it can pass on.
#[test]
fn the_only_node_between_two_halves_restarts() {
    for (nodes, is_wiped) in [(3, false), (3, true), (5, false), (5, true), (9, false)] {
        for middle in (0..3).map(NodeId) {
            let case = format!("{middle:?} of {nodes}, wiped: {is_wiped}");
            let mut story = Story::new(nodes);
            let others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != middle));
            story.partition(&others[..nodes / 2], &others[nodes / 2..]);
            story.run_for(ms(8000));
            story.commit(middle, txn().set("crane", 7));
            story.kill(middle);
            if is_wiped {
                story.wipe(middle);
            }
            story.start(middle);
            assert!(story.happens_within(ms(30_000), |story| story.is_serving(middle)), "{case}");
            expect_all_serve(&mut story, &case);
            story.expect("crane", 7);
        }
    }
}

#[test]
fn all_serve_again_after_any_restarts_whichever_links_are_dead() {
    for (nodes, most) in [(4, 1), (5, 2), (6, 2), (7, 3), (9, 4)] {
        // With 149, no successor wins its election. With 546, the majority needs a vote that a restarted node passes on.
        for seed in (0..12).chain([149, 546]) {
            let (mut story, mut rng) =
                (Story::with(Setup::new(nodes).seed(seed)), fastrand::Rng::with_seed(seed));
            story.commit(NodeId(0), txn().set("crane", 7));
            cut_at_random(&mut story, most, seed);
            story.run_for(ms(8000));
            let mut victims = story.nodes();
            rng.shuffle(&mut victims);
            victims.truncate(rng.usize(1..=nodes));
            victims.iter().for_each(|&node| story.kill(node));
            victims.iter().take(rng.usize(..nodes.div_ceil(2))).for_each(|&node| story.wipe(node));
            victims.iter().for_each(|&node| story.start(node));
            let case = format!("{nodes} nodes, seed {seed}");
            let all_serve = |story: &Story| story.nodes().into_iter().all(|node| story.serves_newest(node));
            assert!(story.happens_within(ms(40_000), all_serve), "{case}\n{}", story.describe());
            story.expect("crane", 7);
        }
    }
}

/// No probe calls the node between, and few members of the far half ask it.
#[test]
fn two_large_halves_find_the_only_node_between_them_within_the_lease() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(81) });
    let others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != NodeId(41)));
    story.partition(&others[..40], &others[40..]);
    expect_all_serve(&mut story, "two halves");
}

#[test]
fn halves_of_any_size_find_the_node_between_them_whichever_it_is() {
    for (nodes, middle) in [(65, 0), (65, 33), (81, 80), (151, 77), (301, 200)] {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(nodes) });
        let mut others = Vec::from_iter(story.nodes().into_iter().filter(|node| node.0 != middle));
        fastrand::Rng::with_seed(1).shuffle(&mut others);
        story.partition(&others[..nodes / 2], &others[nodes / 2..]);
        expect_all_serve(&mut story, &format!("node {middle} of {nodes}"));
    }
}

/// The halves are joined by many links, but no node has more than one of them.
#[test]
fn halves_in_which_each_member_has_a_neighbour_of_its_own_all_serve() {
    for nodes in [66, 80, 150] {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(nodes) });
        let mut all = story.nodes();
        fastrand::Rng::with_seed(1).shuffle(&mut all);
        let (near, far) = all.split_at(nodes / 2);
        for (&node, neighbour) in near.iter().zip(far) {
            story.partition(&[node], &Vec::from_iter(far.iter().copied().filter(|other| other != neighbour)));
        }
        expect_all_serve(&mut story, &format!("{nodes} nodes"));
    }
}

#[test]
fn signed_packets_go_by_routes() {
    let mut story = Story::with(Setup { key_of: Some(|node| node), ..Setup::new(6) });
    cut_in_pairs(&mut story);
    expect_all_serve(&mut story, "signed");
    assert!(story.reached(Rare::PacketRelayed) > 0 && story.reached(Rare::PacketLacksProof) == 0);
}

/// To its receiver, each relayed packet looks as if node 2 had made it up.
#[test]
fn a_relayed_packet_counts_only_with_its_senders_key() {
    let mut story = Story::with(Setup { key_of: Some(|_| NodeId(2)), ..Setup::new(6) });
    cut_in_pairs(&mut story);
    story.run_for(ms(20_000));
    let node = stranded(&story);
    let ticket = story.submit(node, txn().add("berth", 1));
    assert_ne!(story.wait_for(ticket).outcome, Outcome::Committed);
    assert!(story.reached(Rare::PacketLacksProof) > 0);
}
