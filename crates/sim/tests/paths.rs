//! Trials of what a path carries, and links that trickle.

use harbor_core::{Lane, NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Txn, ms, txn};

type Fault = fn(&mut Story, NodeId, NodeId);

const FAULTS: [(&str, Fault); 4] = [
    ("a wrong MTU", |story, from, to| story.lose_large_segments(from, to)),
    ("beyond a proxy", |story, from, to| story.lose_large_packets(from, to)),
    ("with no timeout", |story, from, to| story.lose_large_packets_unseen(from, to)),
    ("the least MTU", |story, from, to| story.lose_packets_over(from, to, 536)),
];

fn chart() -> Txn {
    txn().add("chart", 1).padded_to(5000)
}

fn with_every_link(nodes: usize, seed: u64, fault: Fault) -> Story {
    let mut story = Story::with(Setup::new(nodes).seed(seed));
    let all = story.nodes();
    all.iter().for_each(|&from| all.iter().for_each(|&to| fault(&mut story, from, to)));
    story
}

/// All nodes write in turn, once a second. Returns how many writes did not commit within theirs.
fn late_writes(story: &mut Story, seconds: usize) -> usize {
    let nodes = story.nodes();
    let is_late = |node: &&NodeId| {
        let ticket = story.submit(**node, chart());
        story.run_for(ms(1000));
        story.outcome(ticket) != Some(Outcome::Committed)
    };
    nodes.iter().cycle().take(seconds).filter(is_late).count()
}

#[test]
fn large_writes_come_to_commit_with_no_more_pauses_whatever_loses_large_packets() {
    for (name, fault) in FAULTS {
        for (nodes, seed) in [2, 3, 5].into_iter().flat_map(|nodes| (0..3).map(move |seed| (nodes, seed))) {
            let mut story = with_every_link(nodes, seed, fault);
            late_writes(&mut story, 120);
            assert_eq!(
                late_writes(&mut story, 200),
                0,
                "{name}, {nodes} nodes, seed {seed}\n{}",
                story.describe()
            );
        }
    }
}

#[test]
fn a_link_ceases_to_trickle_once_it_is_mended_though_it_is_in_mid_packet() {
    let mut story = with_every_link(3, 0, FAULTS[1].1);
    late_writes(&mut story, 60);
    let before = story.read_on(NodeId(0), "chart");
    story.carry_large_packets();
    let (start, mut count) = (story.now(), 0);
    while story.now() - start < ms(30_000) {
        story.commit(NodeId(count as u16 % 3), chart().padded_to(100_000));
        count += 1;
    }
    let counts = |story: &Story| [Rare::PieceTrickled, Rare::PathTried].map(|rare| story.reached(rare));
    let so_far = counts(&story);
    assert_eq!(late_writes(&mut story, 60), 0);
    assert_eq!(counts(&story), so_far);
    assert_eq!(story.read_on(NodeId(0), "chart"), before + count + 60);
}

#[test]
fn no_write_is_lost_or_repeated_if_links_break_while_they_trickle() {
    let mut story = with_every_link(3, 0, FAULTS[1].1);
    late_writes(&mut story, 60);
    let (before, mut dice) = (story.read_on(NodeId(0), "chart"), fastrand::Rng::with_seed(1));
    for _ in 0..200 {
        let ticket = story.submit(NodeId(dice.u16(..3)), chart().padded_to(20_000));
        story.run_for(ms(dice.u64(..30)));
        let from = dice.u16(..3);
        story.break_link(NodeId(from), NodeId((from + 1) % 3), Lane::FOR_WORK[dice.usize(..2)]);
        story.expect_commit(ticket);
    }
    assert_eq!(story.read_on(NodeId(0), "chart"), before + 200);
}

#[test]
fn no_sound_link_trickles_after_kills_partitions_and_resets() {
    let mut story = Story::new(5);
    for (round, node) in story.nodes().into_iter().cycle().take(30).enumerate() {
        match round % 3 {
            0 => story.restart(node),
            1 => _ = story.isolate(&[node]),
            _ => Lane::FOR_WORK
                .into_iter()
                .for_each(|lane| story.break_link(node, NodeId((node.0 + 1) % 5), lane)),
        }
        late_writes(&mut story, 1 + round / 3);
        story.heal();
        late_writes(&mut story, 10);
    }
    assert!(story.reached(Rare::PathTried) > 0 && story.reached(Rare::PieceTrickled) == 0);
}

/// With no timeout, a link may still be stuck from before, and that shows only when it is next used.
#[test]
fn a_node_that_has_found_one_bad_path_tries_the_rest_before_they_get_work() {
    for (name, fault) in &FAULTS[..2] {
        let mut story = with_every_link(5, 0, *fault);
        late_writes(&mut story, 120);
        let hub = story.view().root;
        story.kill(hub);
        let client = story.nodes().into_iter().find(|&node| story.is_up(node)).unwrap();
        let ended = story.commit(client, chart());
        assert!(ended.ended_at - ended.submitted_at < ms(2000), "{name}");
    }
}
