//! Nodes that an operator would like to hold the roles.

use harbor_core::NodeId;
use harbor_sim::{Setup, Story, ms, txn};
use std::collections::BTreeSet;
use std::time::Duration;

/// Enough for six hubs, three sites and the root.
fn preferred() -> BTreeSet<NodeId> {
    (0..60).filter(|id| id % 10 >= 8).map(NodeId).collect()
}

fn port() -> Setup {
    Setup::new(60).spread(3, 2).with(|settings| settings.cell_size = Some(10))
}

fn only_preferred_hold_roles(story: &Story) -> bool {
    story.view().holders.keys().all(|holder| preferred().contains(holder))
}

/// Returns how many transactions it committed meanwhile.
fn work_until_only_preferred_hold_roles(story: &mut Story) -> i64 {
    let mut committed = 0;
    while !only_preferred_hold_roles(story) {
        assert!(committed < 1000, "{:?}", story.view());
        story.commit(NodeId(committed as u16 % 8), txn().add("berth", 1));
        story.run_for(ms(100));
        committed += 1;
    }
    // And then they stay.
    story.settle();
    let view = story.view().id;
    story.run_for(Duration::from_secs(40));
    assert_eq!(story.view().id, view);
    committed
}

#[test]
fn others_hold_the_roles_only_while_the_preferred_are_down() {
    let mut story = Story::with(Setup { prefer_roles: preferred(), ..port() });
    assert!(only_preferred_hold_roles(&story));
    story.commit(NodeId(0), txn().add("berth", 1));
    preferred().into_iter().for_each(|node| story.kill(node));
    story.commit(NodeId(0), txn().add("berth", 1));
    assert!(!only_preferred_hold_roles(&story));
    preferred().into_iter().for_each(|node| story.start(node));
    let committed = work_until_only_preferred_hold_roles(&mut story);
    story.expect("berth", 2 + committed);
}

#[test]
fn a_running_cluster_follows_a_new_preference() {
    let mut story = Story::with(port());
    for node in preferred() {
        story.prefer_roles_on(node);
        story.restart(node);
        story.settle();
    }
    let committed = work_until_only_preferred_hold_roles(&mut story);
    assert!(committed > 0);
    story.expect("berth", committed);
}

#[test]
fn a_preferred_node_that_is_slow_loses_its_roles_and_does_not_get_them_back() {
    let mut story = Story::with(Setup { prefer_roles: preferred(), ..port() });
    let root = story.view().root;
    story.slow(root, ms(150));
    story.run_until("it has lost them", |story| !story.view().holders.contains_key(&root));
    assert!(!story.happens_within(Duration::from_secs(30), |story| story.view().holders.contains_key(&root)));
}

#[test]
fn a_preferred_node_that_is_slow_only_in_a_role_is_tried_ever_more_seldom() {
    let weak = NodeId(19);
    let mut story = Story::with(Setup { prefer_roles: [weak].into(), ..port() });
    let (mut tries, mut held) = (0, false);
    for _ in 0..1800 {
        let holds = story.view().needs(weak);
        tries += u32::from(holds && !held);
        held = holds;
        story.slow(weak, ms(if holds { 60 } else { 0 }));
        story.run_for(ms(100));
    }
    assert!((2..=3).contains(&tries), "{tries}");
}
