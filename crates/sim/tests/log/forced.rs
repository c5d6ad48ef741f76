//! A forced start leaves out no node that can be heard, however slow, and one that has died only on the operator's word.

use crate::{cut_all_power, start_all};
use harbor_core::views::Command;
use harbor_core::{Format, Lane, NodeId, Rare};
use harbor_known_bugs::expect_failure;
use harbor_sim::{DiskTrouble, Setup, Story, ms, txn};

const EMPTIED: [NodeId; 2] = [NodeId(0), NodeId(1)];
const SURVIVOR: NodeId = NodeId(2);

/// Of three disks, only the survivor's is left.
fn with_one_copy(setup: Setup) -> Story {
    let mut story = Story::with(setup);
    story.commit(SURVIVOR, txn().set("berth", 7));
    story.run_for(ms(100));
    cut_all_power(&mut story);
    EMPTIED.into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    story
}

/// Repeats the order, as an operator's tool does.
fn force_until(story: &mut Story, condition: impl Fn(&Story) -> bool) {
    for _ in 0..40 {
        story.command(EMPTIED[0], Command::ForceStart);
        if story.happens_within(ms(2000), &condition) {
            return;
        }
    }
    panic!("the start was forced in vain\n{}", story.describe());
}

fn serves(story: &Story) -> bool {
    story.is_serving(EMPTIED[0])
}

fn has_view(story: &Story) -> bool {
    story.node(EMPTIED[0]).is_some_and(|node| node.view().is_some())
}

/// Runs until a forced view is about to have the survivor's report. The link is slow so that it gets no role.
fn forced_until_the_report(setup: Setup) -> Story {
    let mut story = with_one_copy(setup);
    story.slow(SURVIVOR, ms(150));
    force_until(&mut story, has_view);
    assert!(!story.view().needs(SURVIVOR));
    story
}

#[test]
fn a_forced_start_keeps_a_survivor_whose_link_is_slow() {
    for delay in [300, 450, 700] {
        let mut story = with_one_copy(Setup::new(3));
        story.slow(SURVIVOR, ms(delay));
        story.run_for(ms(6000));
        force_until(&mut story, serves);
        story.heal();
        assert_eq!(story.view().members.len(), 3, "with a delay of {delay} ms");
        story.expect("berth", 7);
    }
}

#[test]
fn a_survivor_that_is_too_slow_for_any_recovery_holds_a_forced_start_up() {
    let mut story = with_one_copy(Setup::new(3));
    story.slow(SURVIVOR, ms(1500));
    story.run_for(ms(6000));
    force_until(&mut story, has_view);
    story.run_for(ms(40_000));
    story.heal();
    story.expect("berth", 7);
    assert_eq!(story.view().members.len(), 3);
}

#[test]
fn a_forced_view_waits_for_the_report_of_a_survivor_that_answers_the_leader() {
    let mut story = forced_until_the_report(Setup::new(3));
    EMPTIED.into_iter().for_each(|node| story.hold(SURVIVOR, node, Lane::Data));
    story.run_for(ms(40_000));
    story.heal();
    story.expect("berth", 7);
}

#[test]
fn a_forced_view_waits_for_a_survivor_that_stalls_or_restarts_before_it_reports() {
    for restarts in [false, true] {
        let mut story = forced_until_the_report(Setup::new(3));
        if restarts {
            story.kill(SURVIVOR)
        } else {
            story.pause(SURVIVOR)
        }
        story.run_for(ms(5000));
        if restarts {
            story.start(SURVIVOR)
        } else {
            story.resume(SURVIVOR)
        }
        story.expect("berth", 7);
    }
}

fn in_format(format: Format) -> Setup {
    Setup::new(3).with(|settings| settings.newest_format = format)
}

#[test]
fn a_forced_start_goes_on_without_a_survivor_that_dies_before_it_reports_once_it_is_told_to() {
    for format in [Format::OLDEST, Format::NEWEST] {
        for order in [Command::ForceStartWith(EMPTIED.to_vec()), Command::WriteOff(vec![SURVIVOR])] {
            let mut story = forced_until_the_report(in_format(format));
            story.kill(SURVIVOR);
            story.command(EMPTIED[1], order);
            story.run_until("it serves", serves);
        }
    }
}

#[test]
fn a_forced_view_does_not_open_if_one_that_it_has_written_off_is_heard_again() {
    let mut story = forced_until_the_report(Setup::new(3));
    story.pause(SURVIVOR);
    story.command(EMPTIED[0], Command::WriteOff(vec![SURVIVOR]));
    story.run_until("it is written off", |story| story.view().written_off.contains(&SURVIVOR));
    // The recovery needs what the other member stores. So it lasts until the leader has heard the survivor.
    let root = story.view().root;
    let other = EMPTIED.into_iter().find(|&node| node != root).unwrap();
    story.hold(other, root, Lane::Data);
    story.hold(SURVIVOR, root, Lane::Data);
    story.resume(SURVIVOR);
    story.run_for(ms(500));
    story.release(other, root);
    story.run_for(ms(2000));
    story.heal();
    story.expect("berth", 7);
}

#[test]
fn a_forced_start_keeps_a_survivor_that_takes_half_a_minute_to_restart() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut story = forced_until_the_report(in_format(format));
        story.kill(SURVIVOR);
        story.run_for(ms(30_000));
        story.start(SURVIVOR);
        story.expect("berth", 7);
    }
}

#[test]
fn a_survivor_that_an_order_names_is_kept_whenever_it_falls_silent() {
    let order = Command::ForceStartWith(vec![EMPTIED[0], EMPTIED[1], SURVIVOR]);
    for (step, delay) in (0..60).flat_map(|step| [(step, 0), (step, 150)]) {
        let mut story = with_one_copy(Setup::new(3));
        story.slow(SURVIVOR, ms(delay));
        story.command(EMPTIED[0], order.clone());
        story.run_until("a group is founded", |story| story.reached(Rare::ForcedColdStart) > 0);
        story.run_for(ms(step * (1 + delay / 2)));
        story.kill(SURVIVOR);
        for _ in 0..10 {
            story.command(EMPTIED[0], order.clone());
            story.run_for(ms(3000));
        }
        story.start(SURVIVOR);
        story.expect("berth", 7);
    }
}

#[test]
fn a_survivor_that_was_being_removed_is_kept_though_it_restarts() {
    let mut story = Story::new(3);
    story.commit(SURVIVOR, txn().set("berth", 7));
    // The power fails before a view has carried out the removal.
    story.set_disk_trouble(SURVIVOR, Some(DiskTrouble::Slow(ms(50))));
    story.command(EMPTIED[0], Command::Remove(vec![EMPTIED[1], SURVIVOR]));
    story.run_for(ms(50));
    cut_all_power(&mut story);
    story.set_disk_trouble(SURVIVOR, None);
    EMPTIED.into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    story.slow(SURVIVOR, ms(200));
    force_until(&mut story, |story| story.leader().is_some());
    story.run_for(ms(500));
    story.kill(SURVIVOR);
    story.run_for(ms(100));
    story.start(SURVIVOR);
    story.expect("berth", 7);
}

#[test]
fn a_forced_start_says_which_silent_survivor_it_waits_for() {
    let mut story = forced_until_the_report(Setup::new(3));
    story.kill(SURVIVOR);
    story.run_for(ms(30_000));
    let troubles = EMPTIED.map(|node| story.node(node).unwrap().status().views.trouble);
    assert!(troubles.iter().flatten().any(|trouble| trouble.contains("waits for node 2")), "{troubles:?}");
}

#[test]
fn a_forced_view_of_an_older_format_waits_as_long_for_a_slow_link() {
    let mut story = forced_until_the_report(in_format(Format::OLDEST));
    EMPTIED.into_iter().for_each(|node| story.hold(SURVIVOR, node, Lane::Data));
    story.run_for(ms(40_000));
    story.heal();
    story.expect("berth", 7);
}

#[test]
fn a_forced_view_of_an_older_format_waits_as_long_for_a_report() {
    let mut story = forced_until_the_report(in_format(Format::OLDEST));
    story.set_disk_trouble(SURVIVOR, Some(DiskTrouble::Slow(ms(25_000))));
    story.run_for(ms(20_000));
    story.set_disk_trouble(SURVIVOR, None);
    story.expect("berth", 7);
}

/// The root of a view that is forced by `EMPTIED[0]`, when all but `new` run an older release.
fn root_beside_older_nodes(new: NodeId) -> NodeId {
    let mut story = with_one_copy(in_format(Format::OLDEST));
    story.install_build(Format::NEWEST);
    story.restart(new);
    story.run_for(ms(2000));
    force_until(&mut story, has_view);
    story.view().root
}

#[test]
fn a_node_of_an_older_release_is_not_made_the_root_of_a_forced_view() {
    assert_eq!(root_beside_older_nodes(EMPTIED[0]), EMPTIED[0]);
}

#[test]
fn not_even_by_a_leader_of_an_older_release() {
    let root = root_beside_older_nodes(SURVIVOR);
    expect_failure(235, "an older release", || assert!(root == SURVIVOR, "the root runs an older release"));
}

/// Of five nodes, only `left` start again.
fn with_only(left: &[NodeId], emptied: &[NodeId]) -> Story {
    with_only_in(Format::NEWEST, left, emptied)
}

fn with_only_in(format: Format, left: &[NodeId], emptied: &[NodeId]) -> Story {
    let mut story = Story::with(Setup::new(5).with(|settings| settings.newest_format = format));
    story.commit(left[0], txn().set("berth", 7));
    story.run_for(ms(100));
    cut_all_power(&mut story);
    emptied.iter().for_each(|&node| story.wipe(node));
    left.iter().for_each(|&node| story.start(node));
    story.run_for(ms(2000));
    story
}

#[test]
fn a_member_that_was_missing_is_counted_on_once_it_is_back() {
    count_on_one_that_is_back(Format::NEWEST);
}

#[test]
fn so_it_is_in_an_older_format() {
    expect_failure(235, "it went on without", || count_on_one_that_is_back(Format::OLDEST));
}

fn count_on_one_that_is_back(format: Format) {
    let (left, late) = ([NodeId(0), NodeId(1), NodeId(2), NodeId(3)], NodeId(4));
    let mut story = with_only_in(format, &left, &[]);
    story.command(left[0], Command::ForceStartWith(left.to_vec()));
    story.run_until("a group is founded", |story| story.reached(Rare::ForcedColdStart) > 0);
    story.kill(left[3]);
    story.start(late);
    story.run_for(ms(5000));
    story.kill(late);
    story.command(left[0], Command::ForceStartWith(vec![left[0], left[1], left[2], late]));
    assert!(!story.happens_within(ms(30_000), serves), "it went on without one that the order names");
    story.start(late);
    story.expect("berth", 7);
}

#[test]
fn and_so_is_one_that_did_not_have_to_rejoin() {
    let mut story = forced_until_the_report(Setup::new(3));
    EMPTIED.into_iter().for_each(|node| story.hold(SURVIVOR, node, Lane::Data));
    story.command(EMPTIED[0], Command::WriteOff(vec![SURVIVOR]));
    story.run_for(ms(2000));
    story.command(EMPTIED[0], force_with(0..3));
    story.run_for(ms(1000));
    expect_a_wait_for_the_survivor(&mut story);
}

fn force_with(nodes: std::ops::Range<u16>) -> Command {
    Command::ForceStartWith(nodes.map(NodeId).collect())
}

fn expect_a_wait_for_the_survivor(story: &mut Story) {
    story.kill(SURVIVOR);
    assert!(!story.happens_within(ms(30_000), serves), "it went on without one that the order names");
    story.heal();
    story.start(SURVIVOR);
    story.expect("berth", 7);
}

#[test]
fn a_write_off_that_has_failed_does_not_hold_in_a_forced_start() {
    for (format, told) in [Format::OLDEST, Format::NEWEST].into_iter().flat_map(|f| EMPTIED.map(|n| (f, n))) {
        let mut story = with_one_copy(in_format(format));
        story.slow(SURVIVOR, ms(150));
        story.run_for(ms(2000));
        story.command(told, Command::WriteOff(vec![SURVIVOR]));
        story.command(EMPTIED[0], force_with(0..3));
        story.run_until("it has a leader", |story| story.leader().is_some());
        expect_a_wait_for_the_survivor(&mut story);
    }
}

#[test]
fn nor_does_that_of_an_earlier_forced_start() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut story = forced_until_the_report(in_format(format));
        story.kill(SURVIVOR);
        story.command(EMPTIED[0], force_with(0..2));
        story.run_for(ms(2000));
        cut_all_power(&mut story);
        start_all(&mut story);
        story.command(EMPTIED[0], force_with(0..3));
        story.run_until("it has a leader", |story| story.leader().is_some());
        expect_a_wait_for_the_survivor(&mut story);
    }
}

/// Nodes 0 to 2 of seven have missed a view, and a write. A start is forced with them, and fails, since node 2 dies.
/// Then the other four turn up.
fn with_latecomers_from_a_later_view() -> Story {
    let mut story = Story::new(7);
    story.run_for(ms(1000));
    let before = story.view().id;
    (0..3).for_each(|node| story.kill(NodeId(node)));
    story.commit(NodeId(3), txn().set("berth", 7));
    assert!(story.view().id > before);
    story.run_for(ms(100));
    cut_all_power(&mut story);
    (0..3).for_each(|node| story.start(NodeId(node)));
    story.slow(NodeId(2), ms(100));
    story.command(NodeId(0), force_with(0..3));
    story.run_until("it has a leader", |story| story.leader().is_some());
    story.run_for(ms(150));
    story.kill(NodeId(2));
    story.run_for(ms(20_000));
    (3..7).for_each(|node| story.start(NodeId(node)));
    story.run_for(ms(4000));
    story
}

#[test]
fn a_forced_start_that_has_failed_does_not_go_on_over_the_later_writes_of_a_latecomer() {
    for is_forced_again in [true, false] {
        let mut story = with_latecomers_from_a_later_view();
        match is_forced_again {
            true => story.command(NodeId(0), Command::ForceStartWith([0, 1, 3, 4, 5, 6].map(NodeId).into())),
            false => story.start(NodeId(2)),
        }
        assert!(!story.happens_within(ms(30_000), serves), "it has dropped the later writes");
        let trouble = story.node(NodeId(3)).unwrap().status().views.trouble.unwrap();
        assert!(trouble.contains("would lose them"), "{trouble}");

        // The latecomers are a majority, so they need no other disk.
        cut_all_power(&mut story);
        (0..3).for_each(|node| story.wipe(NodeId(node)));
        start_all(&mut story);
        story.expect("berth", 7);
    }
}

#[test]
fn it_does_once_the_operator_has_stopped_that_one() {
    let mut story = with_latecomers_from_a_later_view();
    (3..7).for_each(|node| story.kill(NodeId(node)));
    story.command(NodeId(0), force_with(0..2));
    story.run_until("it serves", serves);
}

#[test]
fn a_latecomer_with_later_writes_is_kept_though_it_restarts() {
    let mut story = with_latecomers_from_a_later_view();
    (3..7).for_each(|node| story.restart(NodeId(node)));
    story.start(NodeId(2));
    assert!(!story.happens_within(ms(30_000), serves), "it has dropped the later writes");
}

#[test]
fn or_falls_silent_until_a_new_order_gives_it_up() {
    for leader_restarts in [false, true] {
        let mut story = with_latecomers_from_a_later_view();
        (3..7).for_each(|node| story.kill(NodeId(node)));
        story.start(NodeId(2));
        if leader_restarts {
            story.run_for(ms(2000));
            let leader = story.leader().unwrap();
            story.restart(leader);
        }
        assert!(!story.happens_within(ms(60_000), serves), "it has dropped the later writes");
        story.command(NodeId(0), force_with(0..3));
        story.run_until("it serves", serves);
    }
}

const STALE: NodeId = NodeId(1);
const DEAD: NodeId = NodeId(0);
const LATE: NodeId = NodeId(2);

fn stale_serves(story: &Story) -> bool {
    story.is_serving(STALE)
}

/// Only `LATE` has a write. A start is forced without it, in so many foundings, and fails, since `DEAD` dies.
/// There is a story for each moment of that death, with a way to put back the disk of `STALE`.
fn failed_starts(foundings: usize) -> impl Iterator<Item = (Story, impl FnOnce(&mut Story))> {
    (0..20).map_while(move |step| {
        let mut story = Story::new(3);
        story.run_for(ms(1000));
        let before = story.view().id;
        story.kill(STALE);
        story.commit(LATE, txn().set("berth", 7));
        assert!(story.view().id > before, "{}", story.describe());
        story.run_for(ms(100));
        cut_all_power(&mut story);
        story.wipe(DEAD);
        let copy = story.save_disk(STALE);
        story.slow(DEAD, ms(200));
        for _ in 0..foundings {
            cut_all_power(&mut story);
            [STALE, DEAD].into_iter().for_each(|node| story.start(node));
            story.command(STALE, Command::ForceStartWith(vec![STALE, DEAD]));
            story.run_until("it has a forced view", |story| story.node(STALE).unwrap().view().is_some());
        }
        let has_opened = story.happens_within(ms(150 * step), stale_serves);
        story.kill(DEAD);
        let has_opened = has_opened || story.happens_within(ms(15_000), stale_serves);
        story.heal();
        (!has_opened).then_some((story, move |story: &mut Story| story.rewind(STALE, copy)))
    })
}

#[test]
fn a_latecomer_keeps_out_however_late_the_first_forced_start_has_failed() {
    for (mut story, put_back) in failed_starts(1) {
        story.start(LATE);
        story.run_for(ms(3000));
        story.command(STALE, Command::ForceStartWith(vec![STALE, LATE]));
        assert!(!story.happens_within(ms(30_000), stale_serves), "it has dropped the later writes");

        cut_all_power(&mut story);
        put_back(&mut story);
        story.wipe(DEAD);
        start_all(&mut story);
        story.expect("berth", 7);
    }
}

#[test]
fn and_is_not_passed_over_if_the_dead_node_comes_back() {
    for (mut story, _) in failed_starts(1) {
        story.start(LATE);
        story.run_for(ms(3000));
        story.start(DEAD);
        assert!(!story.happens_within(ms(30_000), stale_serves), "it has dropped the later writes");
    }
}

/// The failed start is undone but for the disk of `DEAD`, which is written off. After a new write, all start cold.
fn undone_but_for_the_dead_node() -> impl Iterator<Item = Story> {
    failed_starts(2).map(|(mut story, put_back)| {
        cut_all_power(&mut story);
        put_back(&mut story);
        [STALE, LATE].into_iter().for_each(|node| story.start(node));
        story.command(STALE, Command::WriteOff(vec![DEAD]));
        story.run_until("it serves", stale_serves);
        story.commit(LATE, txn().set("berth", 8));
        story.run_for(ms(100));
        cut_all_power(&mut story);
        start_all(&mut story);
        story
    })
}

#[test]
fn the_dead_node_of_a_forced_start_that_was_undone_costs_no_write() {
    for mut story in undone_but_for_the_dead_node() {
        if !story.happens_within(ms(30_000), stale_serves) {
            cut_all_power(&mut story);
            story.wipe(DEAD);
            start_all(&mut story);
        }
        story.expect("berth", 8);
    }
}

#[test]
fn nor_does_it_stop_the_next_cold_start() {
    let starts =
        undone_but_for_the_dead_node().all(|mut story| story.happens_within(ms(30_000), stale_serves));
    expect_failure(235, "stays stopped", || assert!(starts, "the cluster stays stopped"));
}

#[test]
fn a_disk_of_a_forced_start_that_was_undone_after_several_views_costs_no_write() {
    for (views, cold_starts) in [(0, 2), (1, 1), (1, 2), (3, 2)] {
        let mut story = Story::new(3);
        story.commit(LATE, txn().set("berth", 7));
        story.run_for(ms(1000));
        cut_all_power(&mut story);
        let copies = [STALE, LATE].map(|node| (node, story.save_disk(node)));
        [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        force_until(&mut story, stale_serves);
        change_views(&mut story, views);
        cut_all_power(&mut story);
        copies.into_iter().for_each(|(node, copy)| story.rewind(node, copy));
        for _ in 0..cold_starts {
            start_without(&mut story, DEAD);
            story.commit(LATE, txn().set("berth", 8));
            story.run_for(ms(1000));
            cut_all_power(&mut story);
        }
        start_all(&mut story);
        if !story.happens_within(ms(30_000), stale_serves) {
            cut_all_power(&mut story);
            story.wipe(DEAD);
            start_all(&mut story);
        }
        story.expect("berth", 8);
    }
}

fn change_views(story: &mut Story, times: usize) {
    story.run_for(ms(2000));
    for _ in 0..times {
        let root = story.view().root;
        story.restart(root);
        story.commit(STALE, txn().add("crane", 1));
        story.run_for(ms(2000));
    }
}

/// A cold start of the others.
fn start_without(story: &mut Story, missing: NodeId) {
    let others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != missing));
    others.iter().for_each(|&node| story.start(node));
    story.run_for(ms(1000));
    story.command(others[0], Command::WriteOff(vec![missing]));
    story.run_until("it serves", |story| story.is_serving(others[0]));
}

#[test]
fn a_disk_from_before_a_forced_start_that_has_served_does_not_stop_a_cold_start() {
    let mut story = Story::new(3);
    story.run_for(ms(1000));
    story.kill(STALE);
    story.commit(LATE, txn().set("berth", 7));
    story.run_for(ms(100));
    cut_all_power(&mut story);
    let copy = story.save_disk(LATE);
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    story.commit(STALE, txn().set("berth", 8));
    story.run_for(ms(2000));
    cut_all_power(&mut story);
    story.rewind(LATE, copy);
    start_all(&mut story);
    let starts = story.happens_within(ms(30_000), stale_serves);
    if !starts {
        // The node's advice ends the stop, and keeps the write.
        let trouble = story.node(LATE).unwrap().status().views.trouble.unwrap();
        assert!(trouble.contains("write this node off and erase its disk"), "{trouble}");
        story.command(STALE, Command::WriteOff(vec![LATE]));
        story.run_until("it serves", stale_serves);
        story.kill(LATE);
        story.wipe(LATE);
        story.start(LATE);
    }
    story.expect("berth", 8);
    expect_failure(235, "stays stopped", || assert!(starts, "the cluster stays stopped"));
}

/// The survivor has missed three cold starts, so it does not know the number of the old disk's group.
#[test]
fn nor_does_such_a_disk_outrank_that_start() {
    for (views, comes_back_while_it_serves) in [(0, false), (2, false), (0, true)] {
        let mut story = Story::new(3);
        story.commit(STALE, txn().set("berth", 7));
        story.run_for(ms(1000));
        for _ in 0..3 {
            cut_all_power(&mut story);
            start_without(&mut story, STALE);
            story.commit(LATE, txn().add("berth", 10));
            story.run_for(ms(1000));
        }
        cut_all_power(&mut story);
        let copy = story.save_disk(LATE);
        [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        force_until(&mut story, stale_serves);
        story.commit(STALE, txn().set("berth", 8));
        change_views(&mut story, views);
        story.kill(LATE);
        story.rewind(LATE, copy);
        if comes_back_while_it_serves {
            story.start(LATE);
            story.run_until("it has joined", |story| story.is_serving(LATE));
        }
        cut_all_power(&mut story);
        start_all(&mut story);
        if !story.happens_within(ms(30_000), stale_serves) {
            story.command(STALE, Command::WriteOff(vec![LATE]));
            story.run_until("the write-off has ended the stop", stale_serves);
        }
        assert_eq!(story.read_on(STALE, "berth"), 8);
    }
}

/// A start is forced from `STALE`, which has missed so many cold starts, and serves. Then the disk of `LATE` is found,
/// and a second start is forced from that. `DEAD` keeps its disk from the first. After a write, all start cold.
fn after_two_forced_starts(cold_starts: usize, meanwhile: impl FnOnce(&mut Story)) -> Story {
    after_two_forced_starts_in(Format::NEWEST, cold_starts, meanwhile)
}

fn after_two_forced_starts_in(
    format: Format,
    cold_starts: usize,
    meanwhile: impl FnOnce(&mut Story),
) -> Story {
    let mut story = Story::with(in_format(format));
    story.commit(STALE, txn().set("berth", 7));
    story.run_for(ms(1000));
    for _ in 0..cold_starts {
        cut_all_power(&mut story);
        start_without(&mut story, STALE);
        story.run_for(ms(1000));
    }
    cut_all_power(&mut story);
    let copy = story.save_disk(LATE);
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    meanwhile(&mut story);
    cut_all_power(&mut story);
    story.rewind(LATE, copy);
    story.wipe(STALE);
    [STALE, LATE].into_iter().for_each(|node| story.start(node));
    story.command(STALE, Command::ForceStartWith(vec![STALE, LATE]));
    story.run_until("it serves", stale_serves);
    story.commit(LATE, txn().set("berth", 8));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    start_all(&mut story);
    story
}

/// Follows the advice, if the cluster stays stopped.
fn berth_in_the_end(mut story: Story) -> i64 {
    if !story.happens_within(ms(30_000), stale_serves) {
        cut_all_power(&mut story);
        story.wipe(DEAD);
        start_all(&mut story);
        story.run_until("the empty disk has ended the stop", stale_serves);
    }
    story.read_on(STALE, "berth")
}

fn late_keeps_out(story: &Story) -> bool {
    story.node(LATE).unwrap().status().views.is_ahead_of_forced_start
}

#[test]
fn of_two_forced_starts_the_one_from_the_later_group_is_kept() {
    for (cold_starts, views) in [(1, 1), (1, 3), (2, 3)] {
        let mut story = after_two_forced_starts(cold_starts, |story| change_views(story, views));
        assert!(!story.happens_within(ms(30_000), late_keeps_out), "it was offered the undone log");
        assert_eq!(berth_in_the_end(story), 8);
    }
}

#[test]
fn and_the_second_is_kept_if_both_are_from_the_same_group() {
    for views in [0, 1, 3, 8] {
        let story = after_two_forced_starts(0, |story| change_views(story, views));
        assert_eq!(berth_in_the_end(story), 8, "after {views} views");
    }
}

#[test]
fn even_if_the_first_was_forced_twice() {
    let story = after_two_forced_starts(0, |story| {
        story.run_for(ms(1000));
        cut_all_power(story);
        [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
        start_all(story);
        force_until(story, stale_serves);
        story.run_for(ms(1000));
    });
    assert_eq!(berth_in_the_end(story), 8);
}

#[test]
fn even_if_the_first_has_changed_its_members() {
    let story = after_two_forced_starts(0, change_members);
    assert_eq!(berth_in_the_end(story), 8);
}

#[test]
fn and_has_done_so_in_an_older_format() {
    let berth = berth_in_the_end(after_two_forced_starts_in(Format::OLDEST, 0, change_members));
    expect_failure(257, "has won", || assert!(berth == 8, "the undone start has won"));
}

fn change_members(story: &mut Story) {
    change_views(story, 3);
    story.command(STALE, Command::Remove(vec![LATE]));
    story.run_until("it is removed", |story| story.view().members.len() == 2);
    change_views(story, 1);
}

/// `DEAD` has an empty disk in a forced start, and is then `left` out. A second start undoes the first, and takes a write.
/// These are the stories in which the first has drawn the higher view ids.
fn undone_by_lower_views(left: fn(&mut Story)) -> Vec<Story> {
    let stories = (0..8).filter_map(|seed| {
        let mut story = Story::with(Setup::new(3).seed(seed));
        story.commit(LATE, txn().set("berth", 7));
        story.run_for(ms(1000));
        cut_all_power(&mut story);
        let copy = story.save_disk(LATE);
        [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        force_until(&mut story, stale_serves);
        story.run_for(ms(1000));
        let first = story.view().id;
        left(&mut story);
        [STALE, LATE].into_iter().for_each(|node| story.cut_power(node));
        story.rewind(LATE, copy);
        story.wipe(STALE);
        [STALE, LATE].into_iter().for_each(|node| story.start(node));
        story.command(STALE, Command::ForceStartWith(vec![STALE, LATE]));
        story.run_until("it serves", stale_serves);
        story.commit(LATE, txn().set("berth", 8));
        story.run_for(ms(1000));
        // Its group now outranks the first.
        [STALE, LATE].into_iter().for_each(|node| story.cut_power(node));
        start_without(&mut story, DEAD);
        story.run_for(ms(1000));
        (story.node(STALE).unwrap().view().unwrap().id < first).then_some(story)
    });
    let stories = Vec::from_iter(stories);
    assert!(!stories.is_empty(), "the first start never drew the higher view ids");
    stories
}

#[test]
fn a_disk_of_an_undone_start_counts_once_it_has_caught_up() {
    for mut story in undone_by_lower_views(|story| story.cut_power(DEAD)) {
        story.start(DEAD);
        story.run_until("it has joined", serves);
        story.run_for(ms(3000));
        cut_all_power(&mut story);
        story.wipe(STALE);
        start_all(&mut story);
        assert!(story.happens_within(ms(30_000), serves), "it counts as lost\n{}", story.describe());
        story.expect("berth", 8);
    }
}

#[test]
fn a_process_that_was_paused_in_an_undone_start_stops() {
    for mut story in undone_by_lower_views(|story| story.pause(DEAD)) {
        story.resume(DEAD);
        let stops = story.happens_within(ms(30_000), |story| story.node(DEAD).is_none());
        assert!(stops, "it stays, and enters no view\n{}", story.describe());
        story.wipe(DEAD);
        story.start(DEAD);
        story.run_until("it has joined", serves);
        story.run_for(ms(3000));
        story.kill(LATE);
        story.commit(DEAD, txn().add("berth", 1));
        assert_eq!(story.read_on(DEAD, "berth"), 9);
    }
}

/// In format 27, `paused` is paused in a forced start. A second start undoes that, with a view of the same
/// id, and takes a write. Then the process goes on.
fn resumed_beside_a_namesake(
    seed: u64,
    paused: impl Fn(&Story) -> Option<NodeId>,
) -> Option<(Story, NodeId)> {
    let mut story = Story::with(in_format(Format::OLDEST).seed(seed));
    story.commit(LATE, txn().set("berth", 7));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    let mut copies = Vec::from_iter([STALE, DEAD, LATE].map(|node| (node, story.save_disk(node))));
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    story.run_for(ms(1000));
    let (first, paused) = (story.view().id, paused(&story)?);
    story.pause(paused);
    copies.retain(|(node, _)| *node != paused);
    let [(kept, copy), (emptied, _)] = copies.try_into().ok().unwrap();
    [kept, emptied].into_iter().for_each(|node| story.cut_power(node));
    story.rewind(kept, copy);
    story.wipe(emptied);
    [kept, emptied].into_iter().for_each(|node| story.start(node));
    story.command(kept, Command::ForceStartWith(vec![kept, emptied]));
    story.run_until("it serves", |story| story.node(kept).unwrap().status().serving);
    story.commit(kept, txn().set("berth", 8));
    story.run_for(ms(1000));
    let second = story.node(kept).unwrap().view().unwrap().id;
    story.resume(paused);
    (first == second).then_some((story, paused))
}

fn leader(story: &Story) -> Option<NodeId> {
    story.node(STALE).unwrap().status().views.leader
}

#[test]
fn so_does_one_whose_view_has_the_same_id_as_the_cluster_s() {
    let follower = |story: &Story| {
        [STALE, DEAD, LATE].into_iter().find(|&node| Some(node) != leader(story) && node != story.view().root)
    };
    let stories = Vec::from_iter((0..8).filter_map(|seed| resumed_beside_a_namesake(seed, follower)));
    assert!(!stories.is_empty(), "the views never had the same id");
    for (mut story, paused) in stories {
        let stops = story.happens_within(ms(30_000), |story| story.node(paused).is_none());
        assert!(stops, "it stays in the view that was undone\n{}", story.describe());
    }
}

#[test]
fn the_paused_leader_of_an_undone_start_stops_no_sound_node() {
    let stories = Vec::from_iter((0..8).filter_map(|seed| resumed_beside_a_namesake(seed, leader)));
    assert!(!stories.is_empty(), "the views never had the same id");
    let stops_another = |(mut story, paused): (Story, NodeId)| {
        let is_stopped = |story: &Story, node| node != paused && story.node(node).is_none();
        story.happens_within(ms(30_000), |story| [STALE, DEAD, LATE].iter().any(|&it| is_stopped(story, it)))
    };
    let stopped = stories.into_iter().any(stops_another);
    expect_failure(257, "has stopped", || assert!(!stopped, "a sound node has stopped"));
}

/// The start is forced again, from the disk of `STALE` alone.
fn force_again(story: &mut Story) {
    story.run_for(ms(1000));
    cut_all_power(story);
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(story);
    force_until(story, stale_serves);
    story.run_for(ms(1000));
}

#[test]
fn even_if_the_first_was_forced_three_times() {
    let story = after_two_forced_starts(0, |story| (0..2).for_each(|_| force_again(story)));
    assert_eq!(berth_in_the_end(story), 8);
}

/// Disks are copied, and so many views later a start is forced so many times. It is undone with the copies, but for the
/// disk of `DEAD`. The others serve, and take a write. Then all are stopped.
fn undone_with_copies(views: usize, times: usize) -> Story {
    let mut story = Story::new(3);
    story.commit(STALE, txn().set("berth", 7));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    let copies = [STALE, LATE].map(|node| (node, story.save_disk(node)));
    start_all(&mut story);
    story.run_until("it serves", stale_serves);
    change_views(&mut story, views);
    (0..times).for_each(|_| force_again(&mut story));
    cut_all_power(&mut story);
    copies.into_iter().for_each(|(node, copy)| story.rewind(node, copy));
    start_without(&mut story, DEAD);
    story.commit(LATE, txn().set("berth", 8));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    story
}

#[test]
fn a_disk_of_a_start_that_was_forced_twice_and_undone_costs_no_write() {
    for times in [2, 3] {
        let mut story = undone_with_copies(0, times);
        start_all(&mut story);
        assert_eq!(berth_in_the_end(story), 8, "forced {times} times");
    }
}

#[test]
fn nor_if_it_was_undone_with_older_copies() {
    let mut story = undone_with_copies(3, 1);
    start_all(&mut story);
    assert_eq!(berth_in_the_end(story), 8);
}

#[test]
fn nor_if_the_others_have_begun_a_forced_start_of_their_own() {
    let mut story = undone_with_copies(0, 2);
    [STALE, LATE].into_iter().for_each(|node| story.start(node));
    story.slow(LATE, ms(100));
    story.command(STALE, Command::ForceStartWith(vec![STALE, LATE]));
    story.run_until("it has a forced view", |story| story.node(STALE).unwrap().view().is_some());
    cut_all_power(&mut story);
    story.heal();
    start_all(&mut story);
    assert_eq!(berth_in_the_end(story), 8);
}

#[test]
fn nor_if_an_empty_disk_has_taken_its_log() {
    let mut story = undone_with_copies(0, 2);
    story.wipe(STALE);
    start_all(&mut story);
    assert!(!story.happens_within(ms(30_000), stale_serves), "it has dropped the later writes");

    cut_all_power(&mut story);
    EMPTIED.into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    story.expect("berth", 8);
}

#[test]
fn in_an_older_format_a_disk_from_before_a_forced_start_costs_no_write() {
    let mut story = with_an_old_disk_in_an_older_format();
    story.run_for(ms(30_000));
    cut_all_power(&mut story);
    story.wipe(LATE);
    start_all(&mut story);
    story.expect("berth", 8);
}

/// An older release would take that disk's log.
#[test]
fn nor_does_it_outrank_that_start_there() {
    let mut story = with_an_old_disk_in_an_older_format();
    let keeps_out = |story: &Story| story.node(STALE).unwrap().status().views.is_ahead_of_forced_start;
    let is_outranked = story.happens_within(ms(30_000), keeps_out);
    expect_failure(257, "the old log", || assert!(!is_outranked, "a sound node was offered the old log"));
}

/// The survivor has missed cold starts, and its forced start skips no group.
fn with_an_old_disk_in_an_older_format() -> Story {
    let mut story = Story::with(in_format(Format::OLDEST));
    story.commit(STALE, txn().set("berth", 7));
    story.run_for(ms(1000));
    for _ in 0..3 {
        cut_all_power(&mut story);
        start_without(&mut story, STALE);
        story.run_for(ms(1000));
    }
    cut_all_power(&mut story);
    let copy = story.save_disk(LATE);
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    story.commit(STALE, txn().set("berth", 8));
    story.run_for(ms(2000));
    cut_all_power(&mut story);
    story.rewind(LATE, copy);
    start_all(&mut story);
    story
}

#[test]
fn the_lone_node_of_a_forced_start_that_was_undone_does_not_serve() {
    let mut story = Story::new(3);
    story.commit(DEAD, txn().set("berth", 7));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    story.start(DEAD);
    force_until(&mut story, serves);
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    start_without(&mut story, DEAD);
    story.commit(LATE, txn().set("berth", 8));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    start_all(&mut story);
    let is_stale = story.happens_within(ms(30_000), serves) && story.read_on(DEAD, "berth") != 8;

    cut_all_power(&mut story);
    story.wipe(DEAD);
    start_all(&mut story);
    story.expect("berth", 8);
    expect_failure(257, "old data", || assert!(!is_stale, "it serves old data"));
}

/// An older release refuses no log, so there the order of the logs is the only guard.
#[test]
fn in_an_older_format_a_forced_start_that_was_undone_is_outranked_by_later_cold_starts() {
    let mut story = Story::with(in_format(Format::OLDEST));
    story.commit(LATE, txn().set("berth", 7));
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    let copies = [STALE, LATE].map(|node| (node, story.save_disk(node)));
    [DEAD, LATE].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    force_until(&mut story, stale_serves);
    story.run_for(ms(1000));
    cut_all_power(&mut story);
    copies.into_iter().for_each(|(node, copy)| story.rewind(node, copy));
    for _ in 0..2 {
        start_without(&mut story, DEAD);
        story.run_for(ms(1000));
        cut_all_power(&mut story);
    }
    start_all(&mut story);
    assert!(!story.happens_within(ms(30_000), late_keeps_out), "it was offered the undone log");
}

#[test]
fn a_forced_start_ends_beside_a_hung_disk() {
    // The library's order, and that of a `force-start` that has not seen the hang yet.
    for order in [Command::ForceStart, force_with(0..5)] {
        let all = [0, 1, 2, 3, 4].map(NodeId);
        let mut story = with_only(&all, &all[1..4]);
        story.set_disk_trouble(all[4], Some(DiskTrouble::Slow(ms(3_600_000))));
        let has_started = (0..30).any(|_| {
            story.command(all[0], order.clone());
            story.happens_within(ms(2000), serves)
        });
        expect_failure(226, "in vain", || assert!(has_started, "the start was forced in vain"));
    }
}

#[test]
fn a_node_in_a_crash_loop_does_not_hold_up_a_forced_start_that_removes_it() {
    let (left, late) = ([NodeId(0), NodeId(1)], NodeId(3));
    for life in [300, 800, 1500] {
        let mut story = with_only(&left, &[late]);
        story.slow(left[1], ms(400));
        force_until(&mut story, |story| {
            story.node(left[0]).is_some_and(|node| node.status().views.leader.is_some())
        });
        let start = story.now();
        while !serves(&story) {
            assert!(story.now() - start < ms(45_000), "held up by lives of {life} ms\n{}", story.describe());
            story.start(late);
            story.run_for(ms(life));
            story.kill(late);
            story.run_for(ms(1000));
        }
    }
}

#[test]
fn nor_if_the_latecomers_are_as_many_as_the_survivors() {
    let (left, late) = (NodeId(0), NodeId(3));
    for life in [300, 800, 1500] {
        let mut story = with_only(&[left], &[]);
        story.set_disk_trouble(left, Some(DiskTrouble::Slow(ms(250))));
        force_until(&mut story, |story| story.leader().is_some());
        let start = story.now();
        while !serves(&story) {
            assert!(story.now() - start < ms(45_000), "held up by lives of {life} ms\n{}", story.describe());
            story.start(late);
            story.run_for(ms(life));
            story.kill(late);
            story.run_for(ms(1000));
        }
        story.expect("berth", 7);
    }
}

#[test]
fn a_latecomer_that_stays_gives_its_log_to_the_start_that_removes_it() {
    let (left, late) = (NodeId(0), NodeId(2));
    let mut story = Story::new(3);
    story.isolate(&[left]);
    story.commit(late, txn().set("berth", 7));
    cut_all_power(&mut story);
    story.heal();
    story.start(left);
    story.set_disk_trouble(left, Some(DiskTrouble::Slow(ms(250))));
    force_until(&mut story, |story| story.leader().is_some());
    story.start(late);
    story.run_until("it serves", serves);
    assert_eq!(story.read_on(left, "berth"), 7);
    assert_eq!(story.view().members.len(), 1);
}

#[test]
fn a_bare_majority_with_a_slow_node_is_forced_to_start_within_a_minute() {
    let left = [NodeId(2), NodeId(3), NodeId(4)];
    let mut story = with_only(&left, &left[2..]);
    story.slow(left[0], ms(700));
    story.run_for(ms(2000));
    let has_started = (0..30).any(|_| {
        story.command(left[1], Command::ForceStartWith(left.to_vec()));
        story.happens_within(ms(2000), |story| story.is_serving(left[1]))
    });
    expect_failure(226, "in vain", || assert!(has_started, "the start was forced in vain"));
}
