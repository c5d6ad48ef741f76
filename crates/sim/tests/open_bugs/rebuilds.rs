//! While a shard is rebuilt, only those wait who want its objects, or have a commit in doubt there.

use super::standstills::{RUN, TOKEN_FROM, begin_standstill};
use super::time_of;
use harbor_core::{Node, NodeId, Rare};
use harbor_known_bugs::expect_failure;
use harbor_sim::{DiskTrouble, Setup, Story, ms, named, txn};
use std::time::Duration;

/// Nine nodes in three cells, whose disks take so long to read the log that a rebuild lasts for half a minute.
fn slow_to_read() -> Story {
    let mut setup = Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(3));
    (setup.disk.read_megabyte, setup.thorough) = (ms(8000), false);
    let mut story = Story::with(setup);
    let root = story.view().root;
    (0..160).for_each(|n| _ = story.commit(root, txn().set(&format!("crate {n}"), 1).padded_to(100_000)));
    story.run_for(ms(1000));
    story
}

/// Returns once the next view serves.
fn lose_shard(story: &mut Story, shard: usize) {
    let view = story.view();
    [view.shards[shard].home, view.shards[shard].standby.unwrap()]
        .into_iter()
        .for_each(|node| story.kill(node));
    story.run_until("the next view serves", |story| {
        story.view().id > view.id && story.serves_newest(story.view().root)
    });
}

fn rebuilding() -> (Story, [NodeId; 2]) {
    let mut story = slow_to_read();
    lose_shard(&mut story, 0);
    story.run_for(ms(500));
    let hubs = Vec::from_iter(story.view().hubs());
    (story, [hubs[0], hubs[1]])
}

fn is_rebuilt(story: &Story) -> bool {
    story.reached(Rare::ShardRebuiltInLiveView) > 0
}

fn names_in(story: &Story, shard: usize) -> impl Iterator<Item = String> + use<> {
    let view = story.view();
    (0..).map(|number| format!("berth {number}")).filter(move |name| view.shard_of(named(name)) == shard)
}

/// One in each shard. The first is in the one that is lost.
fn names(story: &Story) -> [String; 3] {
    [0, 1, 2].map(|shard| names_in(story, shard).next().unwrap())
}

#[track_caller]
fn expect_quick(wait: Duration) {
    assert!(wait < ms(1000), "a write to a sound shard waits for {wait:?}");
}

#[test]
fn bug_4111_calls_that_have_missed_their_deadlines_give_their_places_back() {
    let (mut story, [node, _]) = rebuilding();
    let ([_, sound, _], mut lost) = (names(&story), names_in(&story, 0));
    for _ in 0..30 {
        lost.by_ref()
            .take(400)
            .for_each(|name| _ = story.submit(node, txn().add(&name, 1).deadline_in(ms(100))));
        story.run_for(ms(200));
    }
    assert!(!is_rebuilt(&story));
    let wait = time_of(&mut story, node, txn().add(&sound, 1));
    expect_quick(wait);
}

#[test]
fn bug_4113_a_body_with_reservations_holds_nothing_while_it_waits() {
    let (mut story, [node, other]) = rebuilding();
    let [lost, busy, quiet] = names(&story);
    // The rival overtakes it while it discovers the quiet key, which costs it a run.
    let body = txn().discover().add(&busy, 1).work(ms(50)).add(&quiet, 1).add(&lost, 1);
    let wanderer = story.submit(node, body);
    story.run_for(ms(20));
    story.commit(other, txn().add(&busy, 1));
    story.run_for(ms(2000));
    assert!(!is_rebuilt(&story));
    let wait = time_of(&mut story, other, txn().add(&busy, 1));
    assert!(story.expect_commit(wanderer).trace.retries > 0);
    story.expect(&busy, 3);
    expect_quick(wait);
}

#[test]
fn bug_4170_the_tokens_holder_holds_nothing_while_it_waits() {
    let (mut story, [node, other]) = rebuilding();
    let [lost, busy, _] = names(&story);
    story.submit(node, txn().add(&busy, 1).discover().add(&lost, 1).outdated(TOKEN_FROM));
    story.run_for(ms(2000));
    assert!(!is_rebuilt(&story));
    let wait = time_of(&mut story, other, txn().add(&busy, 1));
    expect_failure(4170, "sound shard waits", || expect_quick(wait));
}

/// Those that would fail `/ready` or `PING` at some moment of the next 15 s.
fn ever_unready(story: &mut Story, nodes: &[NodeId]) -> Vec<NodeId> {
    let fails = |node: &Node| !node.is_serving() || node.is_cut_off();
    let mut found = std::collections::BTreeSet::new();
    story.happens_within(ms(15_000), |story| {
        found.extend(nodes.iter().filter(|&&id| fails(story.node(id).unwrap())));
        false
    });
    assert!(!is_rebuilt(story));
    Vec::from_iter(found)
}

fn survivors(story: &Story) -> Vec<NodeId> {
    Vec::from_iter(story.nodes().into_iter().filter(|&node| story.is_up(node)))
}

#[test]
fn bug_4114_nodes_whose_clients_wait_for_the_lost_shard_stay_ready() {
    let (mut story, _) = rebuilding();
    let ([lost, ..], nodes) = (names(&story), survivors(&story));
    nodes.iter().for_each(|&node| _ = story.submit(node, txn().add(&lost, 1)));
    let unready = ever_unready(&mut story, &nodes);
    assert_eq!(unready, [], "sound nodes are not ready");
}

#[test]
fn bug_4114_nodes_with_commits_in_doubt_do_not_make_the_others_unready() {
    let mut story = slow_to_read();
    for (node, name) in story.nodes().into_iter().zip(names_in(&story, 2)) {
        story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(100))));
        story.submit(node, txn().add(&name, 1));
    }
    story.run_for(ms(80));
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, None));
    lose_shard(&mut story, 1);
    story.run_for(ms(2000));
    let sound = Vec::from_iter(survivors(&story).into_iter().filter(|&node| story.is_serving(node)));
    assert_eq!(sound.len(), 4, "three have their outcomes in the lost shard");
    let unready = ever_unready(&mut story, &sound);
    assert_eq!(unready, [], "sound nodes are not ready");
}

#[test]
fn bug_4115_a_standstill_on_sound_shards_does_not_wait_for_the_rebuild() {
    let (mut story, [node, other]) = rebuilding();
    let [_, lease, berth] = names(&story);
    begin_standstill(&mut story, node, &lease);
    assert!(!is_rebuilt(&story));
    let wait = time_of(&mut story, other, txn().add(&berth, 1));
    expect_failure(4115, "sound shard waits", || expect_quick(wait.saturating_sub(RUN)));
}
