//! Links that are not dead, but lose large packets, or many of any size. And links that are only narrow.

use harbor_core::line::Rights;
use harbor_core::{Lane, NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Txn, ms, txn};

fn chart() -> Txn {
    txn().add("chart", 1).padded_to(5000)
}

fn lose_both_ways(story: &mut Story, a: NodeId, b: NodeId) {
    story.lose_large_packets(a, b);
    story.lose_large_packets(b, a);
}

fn lose_however_cut(story: &mut Story, a: NodeId, b: NodeId) {
    story.lose_large_packets_however_cut(a, b);
    story.lose_large_packets_however_cut(b, a);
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
}

#[test]
fn a_member_whose_hub_is_the_leader_gets_around_a_link_that_loses_large_packets() {
    let mut story = Story::new(6);
    story.nodes().chunks(2).for_each(|pair| _ = story.partition(&pair[..1], &pair[1..]));
    story.nodes().into_iter().for_each(|node| _ = story.commit(node, chart()));
    let leader = story.leader().unwrap();
    let member = story.nodes().into_iter().rfind(|node| node.0 / 2 != leader.0 / 2).unwrap();
    assert_eq!(story.hub_of(member), leader);
    lose_both_ways(&mut story, member, leader);
    expect_recovery(&mut story, member, "the leader");
}

#[test]
fn a_member_whose_every_link_loses_large_packets_refuses_and_the_others_carry_on() {
    for nodes in [5, 40] {
        let mut story = Story::new(nodes);
        let (member, view) = (story.plain_members()[0], story.view());
        story.nodes().into_iter().for_each(|node| lose_however_cut(&mut story, member, node));
        for _ in 0..3 {
            let ticket = story.submit(member, chart());
            assert!(story.happens_within(ms(20_000), |story| story.outcome(ticket).is_some()), "no answer");
            assert_ne!(story.outcome(ticket), Some(Outcome::Committed));
            story.commit(view.root, chart());
        }
        assert!(story.view().id.0 <= view.id.0 + 1);
    }
}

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

/// A member that the view does not need, and its hub.
fn member_and_hub(story: &Story) -> (NodeId, NodeId) {
    let (view, leader) = (story.view(), story.leader().unwrap());
    let member = story.nodes().into_iter().rfind(|&node| node != leader && !view.needs(node)).unwrap();
    (member, story.hub_of(member))
}

#[test]
fn the_first_large_request_commits_and_no_view_ends() {
    for (out, back) in [(true, true), (true, false), (false, true)] {
        let mut story = Story::new(5);
        let ((member, hub), view) = (member_and_hub(&story), story.view().id);
        story.commit(hub, chart());
        if out {
            story.lose_large_packets(member, hub);
        }
        if back {
            story.lose_large_packets(hub, member);
        }
        story.commit(member, chart());
        assert_eq!((story.view().id, story.reached(Rare::DetourTaken)), (view, 1));
    }
}

#[test]
fn a_detour_outlasts_the_loss_of_the_node_between() {
    for victim in (0..5).map(NodeId) {
        for fault in ["kill", "power", "first hop", "second hop", "large, first hop", "large, second hop"] {
            let mut story = Story::new(5);
            let (member, hub) = member_and_hub(&story);
            if [member, hub].contains(&victim) {
                continue;
            }
            lose_both_ways(&mut story, member, hub);
            story.commit(member, chart());
            match fault {
                "kill" => story.kill(victim),
                "power" => story.cut_power(victim),
                "first hop" => _ = story.partition(&[member], &[victim]),
                "second hop" => _ = story.partition(&[hub], &[victim]),
                "large, first hop" => lose_both_ways(&mut story, member, victim),
                _ => lose_both_ways(&mut story, hub, victim),
            }
            let ticket = story.submit(member, chart());
            assert_eq!(story.wait_for(ticket).outcome, Outcome::Committed, "{fault}, {victim:?}");
        }
    }
}

#[test]
fn a_member_gets_around_a_route_whose_second_hop_loses_large_packets() {
    for via in (0..6).map(NodeId) {
        let mut story = Story::new(6);
        story.nodes().chunks(2).for_each(|pair| _ = story.partition(&pair[..1], &pair[1..]));
        story.nodes().into_iter().for_each(|node| _ = story.commit(node, chart()));
        let leader = story.leader().unwrap();
        let member = NodeId(leader.0 ^ 1);
        if ![leader, member].contains(&via) {
            lose_both_ways(&mut story, via, member);
            story.commit(member, chart());
        }
    }
}

#[test]
fn an_idle_member_ends_its_detour() {
    let mut story = Story::new(5);
    let (member, hub) = member_and_hub(&story);
    lose_both_ways(&mut story, member, hub);
    story.commit(member, chart());
    story.run_for(ms(65_000));
    let before = story.reached(Rare::PacketRelayed);
    story.commit(member, txn().add("berth", 1));
    story.run_for(ms(5000));
    assert_eq!(story.reached(Rare::PacketRelayed), before);
}

#[test]
fn a_large_request_is_answered_though_no_way_carries_it() {
    for nodes in [2, 3, 5] {
        for (out, back) in [(true, true), (true, false), (false, true)] {
            let mut story = Story::new(nodes);
            let member = story.nodes().into_iter().rfind(|&node| !story.view().needs(node)).unwrap();
            story.commit(story.hub_of(member), chart());
            for node in story.nodes() {
                if out {
                    story.lose_large_packets(member, node);
                }
                if back {
                    story.lose_large_packets(node, member);
                }
            }
            let ticket = story.submit(member, chart());
            let is_answered = story.happens_within(ms(20_000), |story| story.outcome(ticket).is_some());
            assert!(is_answered, "{nodes} nodes, out: {out}, back: {back}: no answer");
        }
    }
}

/// All nodes write in turn for a minute.
fn expect_no_refusal(nodes: u16, seed: u64, (a, b): (u16, u16), loss: f64) {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(nodes.into()).seed(seed) });
    story.lose_packets(NodeId(a), NodeId(b), loss);
    let tickets = Vec::from_iter((0..600).map(|number| {
        story.run_for(ms(100));
        story.submit(NodeId(number % nodes), txn().add(&format!("berth {}", number % 7), 1))
    }));
    for ticket in tickets {
        let outcome = story.wait_for(ticket).outcome;
        assert_eq!(outcome, Outcome::Committed, "{nodes} nodes, seed {seed}, {loss} between {a} and {b}");
    }
}

#[test]
fn nobody_refuses_whichever_link_loses_half_its_packets() {
    for seed in [0, 137] {
        (0..5).for_each(|a| (0..a).for_each(|b| expect_no_refusal(5, seed, (b, a), 0.5)));
    }
}

/// The leader's probe then more often finds nothing wrong. Node 1 is the hub.
#[test]
fn nobody_refuses_if_the_link_to_a_hub_loses_under_a_third_of_its_packets() {
    (0..60).for_each(|seed| expect_no_refusal(3, seed, (1, 2), 0.3));
}

/// Each detour gets it a turn that it cannot end, and its hub waits twice as long for each.
#[test]
fn a_member_whose_every_detour_fails_does_not_keep_holding_the_others_up() {
    let mut story = Story::new(5);
    let (member, hub) = member_and_hub(&story);
    story.nodes().into_iter().for_each(|node| lose_both_ways(&mut story, member, node));
    let mut tickets = Vec::new();
    for _ in 0..1000 {
        if story.open_txns(member).is_empty() {
            story.submit(member, chart());
        }
        tickets.push(story.submit(hub, chart()));
        story.run_for(ms(50));
    }
    let waits = tickets.into_iter().map(|ticket| {
        let ended = story.expect_commit(ticket);
        ended.ended_at - ended.submitted_at
    });
    let longest = waits.max().unwrap();
    assert!(longest < ms(1000), "the hub waited {longest:?}");
}

#[test]
fn the_others_serve_if_every_link_of_their_hub_loses_large_packets() {
    let mut story = Story::new(5);
    let hub = story.view().root;
    story.nodes().into_iter().for_each(|node| lose_both_ways(&mut story, hub, node));
    let others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != hub));
    let tickets = Vec::from_iter((0..300).map(|number| {
        story.run_for(ms(100));
        story.submit(others[number % others.len()], chart())
    }));
    story.run_for(ms(30_000));
    let failed = tickets.iter().filter(|&&ticket| story.outcome(ticket) != Some(Outcome::Committed)).count();
    assert_eq!(failed, 0, "so many were refused\n{}", story.describe());
}

/// Its connection to the node between breaks again and again, as in a rolling restart.
#[test]
fn detours_that_work_do_not_add_up_to_a_refusal() {
    let mut story = Story::new(9);
    let (member, hub) = member_and_hub(&story);
    lose_however_cut(&mut story, member, hub);
    story.commit(member, chart());
    let waiter = story.submit(member, txn().await_value("jobs", 1..=1));
    // A record may pass just before the member hears of the break, and then that round needs no detour.
    for _ in 0..20 {
        for node in story.nodes().into_iter().filter(|node| ![member, hub].contains(node)) {
            story.break_link(member, node, Lane::Data);
        }
        story.commit(member, chart());
        story.run_for(ms(3000));
    }
    assert!(story.reached(Rare::DetourTaken) > 10);
    assert_eq!(story.outcome(waiter), None);
}

/// The member's links to its hub and to three others lose large packets. It has sound ones to a majority.
fn spoil_four_links(first: usize) -> (Story, NodeId) {
    let mut story = Story::new(9);
    let (member, hub) = member_and_hub(&story);
    let others = story.nodes().into_iter().filter(|node| ![member, hub].contains(node));
    for node in others.cycle().skip(first).take(3).chain([hub]) {
        lose_both_ways(&mut story, member, node);
    }
    (story, member)
}

#[test]
fn a_member_tries_a_fourth_way() {
    for first in 0..7 {
        let (mut story, member) = spoil_four_links(first);
        let ticket = story.submit(member, chart());
        story.wait_for(ticket);
        story.commit(member, chart());
    }
}

#[test]
fn a_member_with_several_bad_ways_refuses_nothing() {
    for first in 0..7 {
        let (mut story, member) = spoil_four_links(first);
        story.commit(member, chart());
    }
}

/// It tests only every third node. Its links to a third of all are bad.
#[test]
fn a_member_whose_every_tested_way_is_bad_refuses_nothing() {
    for first in 0..3 {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(23) });
        let (member, hub) = member_and_hub(&story);
        let others = story.nodes().into_iter().filter(|node| ![member, hub].contains(node));
        for node in others.skip(first).step_by(3).chain([hub]) {
            lose_both_ways(&mut story, member, node);
        }
        story.commit(member, chart());
    }
}

fn narrow_member(bytes_a_second: u32) -> (Story, NodeId) {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(5) });
    let (member, _) = member_and_hub(&story);
    story.nodes().into_iter().for_each(|node| story.narrow_link(member, node, bytes_a_second));
    (story, member)
}

#[test]
fn a_member_on_a_narrow_line_takes_no_detour() {
    for (bytes_a_second, bytes) in [(16_000, 30_000), (50_000, 100_000), (500_000, 1_000_000)] {
        let (mut story, member) = narrow_member(bytes_a_second);
        // The first may be refused: that is a known issue.
        let first = story.submit(member, txn().set("chart", 1).padded_to(bytes));
        story.wait_for(first);
        story.commit(member, txn().set("chart", 2).padded_to(bytes));
        assert_eq!(story.reached(Rare::DetourTaken), 0, "{bytes_a_second} bytes a second");
    }
}

/// It cannot at once tell such a link from a narrow one.
#[test]
fn a_member_whose_link_loses_a_large_value_takes_a_detour() {
    for (out, back) in [(true, true), (true, false), (false, true)] {
        let mut story = Story::new(5);
        let (member, hub) = member_and_hub(&story);
        story.commit(hub, chart().padded_to(100_000));
        if out {
            story.lose_large_packets(member, hub);
        }
        if back {
            story.lose_large_packets(hub, member);
        }
        story.commit(member, chart().padded_to(100_000));
    }
}

#[test]
fn a_member_on_a_narrow_line_keeps_committing_large_values() {
    let (mut story, member) = narrow_member(500_000);
    (0..10).for_each(|_| _ = story.commit(member, txn().set("chart", 1).padded_to(1_000_000)));
}

/// It takes 5 s, which is longer than a hub ever waits for a silent member.
#[test]
fn a_value_that_is_too_large_for_its_line_is_answered() {
    let (mut story, member) = narrow_member(50_000);
    for _ in 0..3 {
        let ticket = story.submit(member, txn().set("chart", 1).padded_to(250_000));
        assert!(story.happens_within(ms(45_000), |story| story.outcome(ticket).is_some()), "no answer");
    }
}

#[test]
fn a_value_that_is_too_large_for_its_line_commits() {
    let (mut story, member) = narrow_member(50_000);
    let ticket = story.submit(member, txn().set("chart", 1).padded_to(250_000));
    story.happens_within(ms(45_000), |story| story.outcome(ticket).is_some());
    assert_eq!(story.outcome(ticket), Some(Outcome::Committed), "it did not commit");
}

/// Another node writes ten times as much as its line carries.
#[test]
fn a_member_on_a_narrow_line_refuses_nothing_for_the_writes_of_others() {
    let (mut story, member) = narrow_member(50_000);
    let hub = story.hub_of(member);
    let waiter = story.submit(member, txn().await_value("jobs", 1..=1));
    let mut tickets = Vec::from_iter((0..40).map(|_| {
        story.commit(hub, txn().set("chart", 1).padded_to(500_000));
        story.run_for(ms(1000));
        story.submit(member, txn().add("berth", 1))
    }));
    story.commit(hub, txn().set("jobs", 1));
    tickets.push(waiter);
    story.run_for(ms(60_000));
    for ticket in tickets {
        assert_eq!(story.outcome(ticket), Some(Outcome::Committed), "it did not commit");
    }
}

#[test]
fn a_narrow_line_carries_a_large_value_each_way_at_the_first_attempt() {
    for is_guest in [false, true] {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(5) });
        let (member, hub) = member_and_hub(&story);
        let client = if is_guest { story.start_guest(0, 0, Rights::ReadWrite) } else { member };
        story.commit(client, txn().add("berth", 1));
        story.commit(hub, chart().padded_to(600_000));
        story.narrow_link(client, hub, 50_000);
        let ticket = story.submit(client, chart().padded_to(600_000));
        // Each crossing takes 12 s: the grant's, the record's, and at a member the log's.
        story.happens_within(ms(37_000), |story| story.outcome(ticket).is_some());
        assert_eq!(story.outcome(ticket), Some(Outcome::Committed), "a guest: {is_guest}");
    }
}

/// Its grants wait for 10 s behind the log, which moves all the while.
#[test]
fn nobody_waits_for_the_log_to_cross_the_narrow_line_of_another() {
    let (mut story, member) = narrow_member(50_000);
    let hub = story.hub_of(member);
    story.commit(hub, txn().set("chart", 1).padded_to(500_000));
    story.submit(member, txn().add("berth", 1));
    story.run_for(ms(50));
    let ended = story.commit(hub, txn().add("berth", 1));
    assert!(ended.ended_at - ended.submitted_at < ms(400));
}

/// Each link must time out first, and again when it tries large segments once more.
#[test]
fn large_writes_come_to_commit_though_the_mtu_of_every_link_is_wrong() {
    for nodes in [2, 3, 5] {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(nodes) });
        let all = story.nodes();
        all.iter().for_each(|&from| all.iter().for_each(|&to| story.lose_large_segments(from, to)));
        for (second, &node) in all.iter().cycle().take(240).enumerate() {
            let ticket = story.submit(node, chart());
            story.run_for(ms(1000));
            assert!(
                second < 120 || story.outcome(ticket) == Some(Outcome::Committed),
                "{nodes} nodes, {second} s"
            );
        }
    }
}
