//! Disks that take longer for every write than a hung one is given.

use harbor_core::NodeId;
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};
use std::ops::Range;

fn slow_down(story: &mut Story, slow: Range<u16>, each: u64) {
    slow.for_each(|node| story.set_disk_trouble(NodeId(node), Some(DiskTrouble::Slow(ms(each)))));
}

fn with_berth(nodes: u16, seed: u64) -> Story {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(nodes.into()).seed(seed) });
    story.commit(NodeId(0), txn().set("berth", 7));
    story
}

/// Returns the outcomes of five writes, one after another.
fn write(story: &mut Story, client: NodeId) -> Vec<Option<Outcome>> {
    Vec::from_iter((0..5).map(|_| {
        let ticket = story.submit(client, txn().add("berth", 1));
        story.happens_within(ms(300_000), |story| story.outcome(ticket).is_some());
        story.outcome(ticket)
    }))
}

fn expect_cold_start(nodes: u16, slow: Range<u16>, each: u64, seed: u64) {
    let (mut story, client) = (with_berth(nodes, seed), NodeId(slow.end % nodes));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    story.nodes().into_iter().for_each(|node| story.start(node));
    slow_down(&mut story, slow.clone(), each);
    let case = format!("{slow:?} of {nodes}, {each} ms, seed {seed}");
    let serves = story.happens_within(ms(100 * each), |story| story.is_serving(client));
    assert!(serves, "{case}");
    assert_eq!(write(&mut story, client), [Some(Outcome::Committed); 5], "{case}");
}

#[test]
fn a_cluster_starts_and_commits_however_slow_all_its_disks_are() {
    for nodes in [1, 2, 3, 5, 9] {
        [3000, 4200, 5000, 7000, 15_000]
            .into_iter()
            .for_each(|each| expect_cold_start(nodes, 0..nodes, each, each));
    }
}

#[test]
fn an_odd_cluster_starts_whichever_disk_is_slow() {
    for (nodes, slow) in [3, 5].into_iter().flat_map(|nodes| (0..nodes).map(move |slow| (nodes, slow))) {
        [2500, 3500, 7000].into_iter().for_each(|each| expect_cold_start(nodes, slow..slow + 1, each, each));
    }
}

#[test]
fn a_running_cluster_commits_though_all_its_disks_become_that_slow() {
    for nodes in [1, 2, 3, 9] {
        for each in [4200, 7000, 15_000] {
            let mut story = with_berth(nodes, each);
            slow_down(&mut story, 0..nodes, each);
            // A write that takes as long as the lease looks like a hung one, until some have ended.
            let outcomes = write(&mut story, NodeId(0)).split_off(if each < 5000 { 0 } else { 3 });
            assert!(
                outcomes.iter().all(|&it| it == Some(Outcome::Committed)),
                "{nodes} nodes, {each} ms: {outcomes:?}"
            );
        }
    }
}
