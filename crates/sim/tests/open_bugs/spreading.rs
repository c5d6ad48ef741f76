//! With spread data, each of N nodes stands for 2/N of it.

use harbor_core::{NodeId, Rare};
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, ms, txn};

/// It has just passed the size from which data is spread.
fn filled(setup: Setup) -> Story {
    let mut story = Story::with(setup.with(|settings| settings.spread_from = 150_000));
    // The first standby gets its copy.
    story.run_for(ms(2000));
    let stow = (0..1000).fold(txn().padded_to(1000), |stow, number| stow.set(&format!("crate {number}"), 1));
    story.commit(NodeId(0), stow);
    story
}

/// Tables move only while somebody writes.
fn write_until(story: &mut Story, what: &str, condition: impl Fn(&Story) -> bool) {
    let has_happened = (0..3000).any(|_| {
        let root = story.view().root;
        story.submit(root, txn().add("berth", 1));
        story.happens_within(ms(20), &condition)
    });
    assert!(has_happened, "waited in vain until {what}");
}

/// How many shards are rebuilt from the log, of how many, if the first home is killed so long after the tables begin to move.
fn rebuilt_by_crash_after(delay: u64) -> (u64, u64) {
    // With so narrow a window, the copies take a while.
    let mut story = filled(Setup::new(6).with(|settings| settings.limits.window_bytes = 8 << 10));
    let home = story.view().shards[0].home;
    write_until(&mut story, "the tables begin to move", |story| {
        let view = story.view();
        view.shards.iter().any(|shard| shard.standby != view.shards[0].standby) && story.serves_newest(home)
    });
    let end = story.now() + ms(delay);
    write_until(&mut story, "it is time", |story| story.now() >= end);
    let view = story.view();
    story.kill(home);
    story.run_for(ms(5000));
    (story.reached(Rare::ShardRebuiltFromFragments), view.shards.len() as u64)
}

#[test]
fn bug_3141_one_crash_in_the_first_spreading_leaves_most_shards_a_warm_copy() {
    let rebuilt = [1, 3, 5, 10, 20, 40].map(rebuilt_by_crash_after);
    expect_failure(3141, "were rebuilt", || {
        assert!(
            rebuilt.iter().all(|(lost, all)| *lost <= all / 3),
            "so many shards were rebuilt: {rebuilt:?}"
        )
    });
}

/// The fullest node decides how much the cluster takes.
#[test]
fn bug_3184_nineteen_nodes_each_hold_two_nineteenths() {
    let mut story = filled(Setup::new(19));
    let end = story.now() + ms(25_000);
    write_until(&mut story, "the tables are at rest", |story| story.now() >= end);
    let view = story.view();
    let tables = |node| view.shards.iter().filter(|it| it.home == node || it.standby == Some(node)).count();
    assert!(story.nodes().into_iter().all(|node| tables(node) > 0), "the data is spread");
    let takes = view.shards.len() as f64 / story.nodes().into_iter().map(tables).max().unwrap() as f64;
    expect_failure(3184, "times the limit", || assert!(takes > 9.0, "they take {takes} times the limit"));
}
