//! A link between two role holders that stands still for a while, as TCP does after a loss.

use crate::cast;
use harbor_core::Rare;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Story, ms, txn};
use std::time::Duration;

const STALL: Duration = Duration::from_millis(300);

fn port(reroute_after: Option<Duration>, widest_rtt: Duration) -> Story {
    Story::with(cast::port().with(|settings| {
        (settings.timing.epoch_interval, settings.timing.reroute_after) = (ms(5), reroute_after);
        settings.timing.widest_rtt = widest_rtt;
    }))
}

/// The longest wait, if the link stands still both ways while all nodes add to a few counters.
fn longest_wait(story: &mut Story, [a, b]: [NodeId; 2]) -> Duration {
    let (nodes, view, mut tickets) = (story.nodes(), story.view().id, Vec::new());
    let mut load = |story: &mut Story, span: Duration| {
        for _ in 0..span.as_millis() {
            let (node, name) = (nodes[tickets.len() * 7 % nodes.len()], tickets.len() % 97);
            tickets.push(story.submit(node, txn().add(&format!("berth {name}"), 1)));
            story.run_for(ms(1));
        }
    };
    load(story, ms(200));
    [(a, b), (b, a)].into_iter().for_each(|(from, to)| story.hold(from, to, Lane::Data));
    load(story, STALL);
    [(a, b), (b, a)].into_iter().for_each(|(from, to)| story.release(from, to));
    load(story, ms(970 - 200) - STALL);
    let waits = tickets.into_iter().map(|ticket| {
        let ended = story.expect_commit(ticket);
        ended.ended_at - ended.submitted_at
    });
    let longest = waits.max().expect("there were some");
    // The originals came late, and must have been dropped.
    (0..97).for_each(|name| story.expect(&format!("berth {name}"), 10));
    assert_eq!(story.view().id, view);
    longest
}

/// The last two are there only if sites have vertices.
fn link(story: &Story, which: usize) -> [NodeId; 2] {
    let view = story.view();
    let roots_site = view.cells[view.cell_of(view.root).unwrap()].site;
    let far = view.cells.iter().find(|cell| cell.site != roots_site).expect("there are three sites");
    match which {
        0 => [view.cells[0].hub, view.cells[5].hub],
        1 => [view.root, far.hub],
        2 => [view.root, view.sites[far.site]],
        _ => [view.sites[far.site], far.hub],
    }
}

#[test]
fn a_link_that_stands_still_holds_up_nobody_for_long() {
    for (which, widest_rtt) in [4, 4, 5, 5].map(ms).into_iter().enumerate() {
        let [with, without] = [Some(ms(25)), None].map(|reroute_after| {
            let mut story = port(reroute_after, widest_rtt);
            let link = link(&story, which);
            longest_wait(&mut story, link)
        });
        assert!(with < STALL / 3 && without > STALL * 9 / 10, "link {which}: {with:?} against {without:?}");
    }
}

#[test]
fn a_cluster_that_falls_quiet_takes_no_reroute() {
    let mut story = port(Some(ms(25)), ms(4));
    for (number, node) in story.nodes().into_iter().enumerate() {
        story.submit(node, txn().add(&format!("berth {number}"), 1));
        story.run_for(ms(2));
    }
    story.run_for(ms(1000));
    assert_eq!(story.reached(Rare::PacketsRerouted), 0);
}

#[test]
fn a_copy_counts_only_with_its_senders_key() {
    let (own, other): (fn(_) -> _, fn(_) -> _) = (|node| node, |node: NodeId| NodeId(node.0 + 1));
    for (key_of, is_taken) in [(own, true), (other, false)] {
        let setup = cast::port().with(|settings| {
            (settings.timing.epoch_interval, settings.timing.reroute_after) = (ms(5), Some(ms(20)));
        });
        let mut story = Story::with(harbor_sim::Setup { key_of: Some(key_of), ..setup });
        let link = link(&story, 0);
        assert_eq!(longest_wait(&mut story, link) < STALL, is_taken);
        assert_eq!(story.counters().rerouted > 0, is_taken);
        assert_eq!(
            story.reached(harbor_core::Rare::PacketsRerouted) > 0,
            is_taken,
            "so does a request for one"
        );
    }
}

#[test]
fn no_copies_go_round_a_machine_that_stands_still() {
    let mut story = port(Some(ms(25)), ms(4));
    let (nodes, [hub, _], mut tickets) = (story.nodes(), link(&story, 0), Vec::new());
    let mut load = |story: &mut Story, span: u32| {
        for _ in 0..span {
            let (node, name) = (nodes[tickets.len() * 7 % nodes.len()], tickets.len());
            tickets.push(story.submit(node, txn().add(&format!("stack {name}"), 1)));
            story.run_for(ms(1));
        }
    };
    let others = Vec::from_iter(story.view().holders.keys().copied().filter(|&other| other != hub));
    for stall in [25, 30, 60] {
        load(&mut story, 100);
        others.iter().for_each(|&other| story.hold(hub, other, Lane::Data));
        story.pause(hub);
        load(&mut story, stall);
        story.resume(hub);
        others.iter().for_each(|&other| story.release(hub, other));
        // Now only what comes to it stands still.
        load(&mut story, 100);
        others.iter().for_each(|&other| story.hold(other, hub, Lane::Data));
        load(&mut story, stall);
        others.iter().for_each(|&other| story.release(other, hub));
    }
    load(&mut story, 100);
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert_eq!(story.reached(Rare::PacketsRerouted), 0);
}
