//! Links that pass small packets, and lose large ones.

use harbor_core::NodeId;
use harbor_known_bugs::expect_failure;
use harbor_sim::{Outcome, Story, Txn, ms, txn};

fn chart() -> Txn {
    txn().add("chart", 1).padded_to(5000)
}

fn lose_both_ways(story: &mut Story, a: NodeId, b: NodeId) {
    story.lose_large_packets(a, b);
    story.lose_large_packets(b, a);
}

/// It gets an answer, and soon commits with no more changes of view.
#[track_caller]
fn expect_recovery(story: &mut Story, member: NodeId, case: &str) {
    let ticket = story.submit(member, chart());
    assert!(story.happens_within(ms(20_000), |story| story.outcome(ticket).is_some()), "{case}: no answer");
    for _ in 0..20 {
        story.commit(member, chart());
        story.run_for(ms(1000));
    }
    let view = story.view().id;
    for _ in 0..40 {
        story.commit(member, chart());
        story.run_for(ms(1000));
    }
    assert_eq!(story.view().id, view, "{case}");
}

#[test]
fn a_member_whose_link_to_its_hub_loses_large_packets_gets_another() {
    expect_failure(169, "no answer", || {
        for nodes in [3, 5, 40] {
            for (out, back) in [(true, true), (true, false), (false, true)] {
                let mut story = Story::new(nodes);
                let (leader, root) = (story.leader().unwrap(), story.view().root);
                let member = story.nodes().into_iter().rfind(|node| ![leader, root].contains(node)).unwrap();
                let hub = story.hub_of(member);
                story.commit(hub, chart());
                if out {
                    story.lose_large_packets(member, hub);
                }
                if back {
                    story.lose_large_packets(hub, member);
                }
                expect_recovery(&mut story, member, &format!("{nodes} nodes, out: {out}, back: {back}"));
            }
        }
    });
}

#[test]
fn a_member_whose_hub_is_the_leader_gets_around_such_a_link_too() {
    expect_failure(169, "no answer", || {
        let mut story = Story::new(6);
        story.nodes().chunks(2).for_each(|pair| _ = story.partition(&pair[..1], &pair[1..]));
        story.nodes().into_iter().for_each(|node| _ = story.commit(node, chart()));
        let leader = story.leader().unwrap();
        let member = story.nodes().into_iter().rfind(|node| node.0 / 2 != leader.0 / 2).unwrap();
        assert_eq!(story.hub_of(member), leader);
        lose_both_ways(&mut story, member, leader);
        expect_recovery(&mut story, member, "the leader");
    });
}

#[test]
fn a_member_whose_every_link_loses_large_packets_refuses_and_the_others_carry_on() {
    expect_failure(169, "no answer", || {
        for nodes in [5, 40] {
            let mut story = Story::new(nodes);
            let (member, view) = (story.plain_members()[0], story.view());
            story.nodes().into_iter().for_each(|node| lose_both_ways(&mut story, member, node));
            for _ in 0..3 {
                let ticket = story.submit(member, chart());
                assert!(
                    story.happens_within(ms(20_000), |story| story.outcome(ticket).is_some()),
                    "no answer"
                );
                assert_ne!(story.outcome(ticket), Some(Outcome::Committed));
                story.commit(view.root, chart());
            }
            assert!(story.view().id.0 <= view.id.0 + 1);
        }
    });
}

/// The first fix of bug 169 broke this.
#[test]
fn small_transactions_go_on_over_such_links_after_the_hub_has_restarted() {
    let mut story = Story::new(5);
    let (nodes, hub) = (story.nodes(), story.hub_and_member().0);
    nodes.iter().for_each(|&from| nodes.iter().for_each(|&to| story.lose_large_packets(from, to)));
    story.kill(hub);
    story.run_for(ms(500));
    story.start(hub);
    for _ in 0..20 {
        story.run_for(ms(1000));
        nodes
            .iter()
            .filter(|&&node| node != hub)
            .for_each(|&node| _ = story.commit(node, txn().add("berth", 1)));
    }
}
