//! A shard that has lost its home and its standby is rebuilt while the others serve.

use super::*;
use harbor_core::Rare;
use harbor_core::scan::Scan;
use harbor_core::trouble::Trouble;
use harbor_sim::{DiskTrouble, ms, named};

const CRATES: i64 = 200;

/// Much data on slow disks, so that a rebuild takes seconds.
fn large_and_slow() -> Story {
    let mut story = Story::with(small_log(three_cells()));
    let root = story.view().root;
    (0..CRATES)
        .for_each(|n| _ = story.commit(root, txn().set(&format!("crate{n}"), n + 1).padded_to(30_000)));
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(60)))));
    story
}

/// Returns once the next view serves, with the nodes that it has wiped.
fn lose_shard(story: &mut Story, shard: usize) -> [NodeId; 2] {
    let view = story.view();
    let lost = [view.shards[shard].home, view.shards[shard].standby.expect("the shard has a standby")];
    lost.into_iter().for_each(|node| story.wipe(node));
    story.run_until("the next view serves", |story| {
        story.view().id > view.id && story.serves_newest(story.view().root)
    });
    lost
}

fn is_rebuilt(story: &Story) -> bool {
    story.reached(Rare::ShardRebuiltInLiveView) > 0
}

fn crate_in(story: &Story, shard: usize) -> (String, i64) {
    let mut crates = (0..CRATES).map(|n| (format!("crate{n}"), n + 1));
    crates.find(|(name, _)| story.view().shard_of(named(name)) == shard).expect("every shard has some")
}

fn expect_crates(story: &mut Story) {
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, None));
    story.settle();
    let root = story.view().root;
    (0..CRATES).for_each(|n| assert_eq!(story.read_on(root, &format!("crate{n}")), n + 1, "crate{n}"));
}

#[test]
fn other_shards_serve_and_those_who_wait_hold_nothing() {
    let mut story = large_and_slow();
    let ((lost, lost_value), (kept, kept_value)) = (crate_in(&story, 0), crate_in(&story, 1));
    lose_shard(&mut story, 0);
    let client = story.view().root;
    let both = story.submit(client, txn().read(&lost).add(&kept, 1000));
    let reading = story.submit(client, harbor_sim::reader().read(&lost));
    let scan = story.scan(client, Scan::Live { cursor: 0 }, 1);
    story.commit(client, txn().add(&kept, 100));
    assert!(!is_rebuilt(&story) && story.outcome(both).is_none() && story.take_page(client, scan).is_none());
    let trouble = status(&story, story.view().shards[0].home).trouble;
    assert_eq!(trouble, Some(Trouble::Rebuilding { shard: 0, shards: 3 }));

    assert_eq!(story.expect_commit(both).body.saw(&lost), lost_value);
    assert_eq!(story.expect_commit(reading).body.saw(&lost), lost_value);
    story.expect(&kept, kept_value + 1100);
    assert!(story.take_page(client, scan).is_some_and(|page| page.is_ok()));
}

#[test]
fn the_rebuilt_shard_gets_a_standby_that_can_take_over() {
    let mut story = large_and_slow();
    lose_shard(&mut story, 0);
    story.run_until("it is rebuilt", is_rebuilt);
    story.run_for(ms(2000));
    let view = story.view();
    story.kill(view.shards[0].home);
    await_view_after(&mut story, view.id);
    expect_crates(&mut story);
    assert_eq!(story.reached(Rare::ShardRebuiltFromFragments), 1);
}

#[test]
fn a_rebuild_goes_on_when_its_view_ends() {
    let mut story = large_and_slow();
    lose_shard(&mut story, 0);
    let (view, (kept, _)) = (story.view(), crate_in(&story, 1));
    (0..3).for_each(|_| _ = story.commit(view.root, txn().add(&kept, 0)));
    assert!(!is_rebuilt(&story));
    story.kill(view.root);
    await_view_after(&mut story, view.id);
    expect_crates(&mut story);
    assert_eq!(story.reached(Rare::RebuildWentOnInLaterView), 1);
}

/// Members that come back empty make the homes hurry their checkpoints.
#[test]
fn members_that_return_during_a_rebuild_catch_up() {
    let mut story = large_and_slow();
    lose_shard(&mut story, 0).into_iter().for_each(|node| story.start(node));
    story.run_until("it is rebuilt", is_rebuilt);
    expect_crates(&mut story);
    power_cycle(&mut story);
    expect_crates(&mut story);
}

#[test]
fn trap_54_a_member_whose_outcomes_are_in_the_lost_shard_waits_and_runs_nothing_twice() {
    let waits = (0..3).filter(|&shard| {
        let mut story = large_and_slow();
        story.set_give_up_after(ms(1500));
        let (client, (kept, value)) = (story.plain_members()[0], crate_in(&story, (shard + 1) % 3));
        story.commit(client, txn().add(&kept, 1));
        let booking = story.submit(client, txn().add(&kept, 1));
        story.run_for(ms(30));
        lose_shard(&mut story, shard);
        story.run_for(ms(2000));
        let waits = story.outcome(booking).is_none();
        assert!(!is_rebuilt(&story));
        story.expect_commit(booking);
        story.expect(&kept, value + 2);
        waits
    });
    assert_eq!(waits.count(), 1, "its outcomes are in one shard");
}

/// One epoch of 15 MB, at 125 kB a second.
#[test]
fn a_rebuild_waits_for_a_batch_that_takes_minutes_to_read() {
    let mut setup = Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(3));
    setup.disk.read_megabyte = ms(8000);
    let mut story = Story::with(setup);
    let root = story.view().root;
    let large = (0..15).fold(txn(), |txn, n| txn.set(&format!("crate{n}"), n + 1));
    story.commit(root, large.padded_to(1_000_000));
    story.commit(root, txn().set("berth", 1));
    story.run_for(ms(1000));
    lose_shard(&mut story, 0);
    let view = story.view().id;
    story.happens_within(ms(600_000), |story| is_rebuilt(story) || story.view().id > view);
    assert!(is_rebuilt(&story), "a new view begins the read again");
}

/// Each survivor is the slow one in turn, whatever role it gets. Alone it would take a minute.
#[test]
fn a_rebuild_is_not_paced_by_a_disk_that_reads_slowly() {
    for (nodes, cell_size) in [(5, None), (9, Some(3)), (16, Some(16))] {
        for slow in 0..nodes - 2 {
            let mut story = Story::with(Setup::new(nodes).with(|settings| settings.cell_size = cell_size));
            let (root, shard) = (story.view().root, story.view().shards[0].clone());
            (0..40)
                .for_each(|n| _ = story.commit(root, txn().set(&format!("crate{n}"), 1).padded_to(500_000)));
            let (name, lost) = (story.name_at(shard.home, "berth"), [shard.home, shard.standby.unwrap()]);
            let survivors = Vec::from_iter(story.nodes().into_iter().filter(|node| !lost.contains(node)));
            let trouble = harbor_sim::DiskTrouble::SlowReadsUntil(harbor_core::Time::NEVER, ms(600));
            story.set_disk_trouble(survivors[slow], Some(trouble));
            lost.into_iter().for_each(|node| story.kill(node));
            let start = story.now();
            story.commit(survivors[0], txn().add(&name, 1));
            let took = story.now() - start;
            assert!(took < ms(3000), "{took:?} on {nodes} nodes, with node {} slow", survivors[slow]);
        }
    }
}

#[test]
fn a_rebuild_beside_busy_links_does_not_wait_long_for_a_member_that_has_died() {
    rebuild_beside_busy_links(|story, reader| story.kill(reader));
}

#[test]
fn a_rebuild_beside_busy_links_does_not_wait_long_for_a_member_that_has_restarted() {
    rebuild_beside_busy_links(|story, reader| {
        story.kill(reader);
        story.run_for(ms(500));
        story.start(reader);
    });
}

#[test]
fn a_rebuild_beside_busy_links_does_not_wait_long_for_a_member_whose_fragments_have_rotted() {
    rebuild_beside_busy_links(|story, reader| (0..200).for_each(|_| story.rot(reader)));
}

#[test]
fn a_rebuild_does_not_wait_long_for_a_member_whose_read_hangs_while_its_own_link_is_busy() {
    let hang = |story: &mut Story, reader| {
        let trouble = harbor_sim::DiskTrouble::SlowReadsUntil(harbor_core::Time::NEVER, ms(3_600_000));
        story.set_disk_trouble(reader, Some(trouble));
    };
    rebuild_beside_writes_of(|_, reader| reader, hang);
}

/// Beside idle links it takes about a second.
fn rebuild_beside_busy_links(strike: impl FnOnce(&mut Story, NodeId)) {
    rebuild_beside_writes_of(|root, _| root, strike);
}

/// The `writer` is chosen from the root and the member that is struck.
fn rebuild_beside_writes_of(writer: fn(NodeId, NodeId) -> NodeId, strike: impl FnOnce(&mut Story, NodeId)) {
    let setup = Setup::new(15).spread(3, 1);
    let mut story =
        Story::with(setup.with(|settings| (settings.cell_size, settings.max_k) = (Some(5), Some(3))));
    let root = story.view().root;
    (0..CRATES)
        .for_each(|n| _ = story.commit(root, txn().set(&format!("crate{n}"), n + 1).padded_to(300_000)));
    let (lost, value) = crate_in(&story, 0);
    let names = (0..).map(|n| format!("berth{n}"));
    let kept = Vec::from_iter(names.filter(|name| story.view().shard_of(named(name)) == 1).take(3));
    let wiped = lose_shard(&mut story, 0);
    let reader = story.plain_members().into_iter().find(|node| !wiped.contains(node));
    let reader = reader.expect("some member has no role");
    strike(&mut story, reader);

    let (client, start) = (story.view().root, story.now());
    let reading = story.submit(client, txn().read(&lost));
    while story.outcome(reading).is_none() {
        assert!(story.now() - start < ms(20_000), "the rebuild does not end");
        story.submit(
            writer(client, reader),
            kept.iter().fold(txn(), |txn, name| txn.set(name, 1)).padded_to(1_000_000),
        );
        story.run_for(ms(300));
    }
    let took = story.now() - start;
    assert_eq!(story.expect_commit(reading).body.saw(&lost), value);
    assert!(took < ms(3000), "the rebuild took {took:?}");
}
