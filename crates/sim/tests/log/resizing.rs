//! Changes of members that leave the old epochs as they are coded.

use super::*;
use harbor_core::quorum::largest_minority;
use harbor_sim::ms;
use std::time::Duration;

const OBJECTS: i64 = 2000;

/// Its checkpoint takes many epochs.
fn filled(setup: Setup, objects: i64) -> Story {
    let mut story = Story::with(small_log(setup));
    let root = story.view().root;
    fill(&mut story, root, objects);
    story
}

fn members(story: &Story) -> Vec<NodeId> {
    story.view().members.iter().map(|member| member.id).collect()
}

/// The sizes of the earlier memberships whose epochs the root still counts on.
fn earlier(story: &Story) -> Vec<usize> {
    status(story, story.view().root).earlier_members.iter().map(Vec::len).collect()
}

/// Their disks are erased as soon as the others serve.
fn remove(story: &mut Story, leavers: &[NodeId]) {
    let (leader, left) = (story.leader().expect("there is a leader"), members(story).len() - leavers.len());
    story.command(leader, Command::Remove(leavers.to_vec()));
    await_members(story, left);
    leavers.iter().for_each(|&leaver| story.wipe(leaver));
}

/// Cuts the power, wipes so many of the oldest members, and reads everything back from the fragments that are left.
fn survives_the_loss_of(story: &mut Story, disks: usize) {
    let members = members(story);
    cut_all_power(story);
    members[..disks].iter().for_each(|&node| story.wipe(node));
    members.iter().for_each(|&node| story.start(node));
    expect_filled(story, OBJECTS);
}

#[test]
fn a_minority_may_be_lost_as_soon_as_a_member_has_joined() {
    for nodes in 1..=7 {
        let mut story = filled(Setup::new(nodes), OBJECTS);
        grow(&mut story, 1);
        assert_eq!(earlier(&story), [nodes]);
        survives_the_loss_of(&mut story, largest_minority(nodes + 1));
    }
}

#[test]
fn a_cluster_that_has_just_become_even_starts_without_one_beside_a_lost_minority() {
    // Members fill their gaps first only if the data is larger than a segment.
    for (has_missed_writes, fills_gaps) in [(false, true), (true, true), (true, false)] {
        let mut story = Story::with(if fills_gaps { small_log(Setup::new(3)) } else { Setup::new(3) });
        let (hub, others) = hub_and_others(&story);
        if has_missed_writes {
            story.pause(others[0]);
        }
        fill(&mut story, hub, OBJECTS);
        story.run_for(ms(2000));
        story.resume(others[0]);
        story.run_for(ms(2000));
        grow(&mut story, 1);
        assert_eq!(earlier(&story).is_empty(), !fills_gaps, "it is logged afresh only if it must be");
        story.run_for(ms(5));
        cut_all_power(&mut story);
        story.wipe(hub);
        [hub, others[0], NodeId(3)].into_iter().for_each(|node| story.start(node));
        expect_filled(&mut story, OBJECTS);
    }
}

#[test]
fn a_minority_may_be_lost_as_soon_as_the_home_has_left() {
    for nodes in 2..=8 {
        let mut story = filled(Setup::new(nodes), OBJECTS);
        let home = story.view().shards[0].home;
        remove(&mut story, &[home]);
        assert_eq!(earlier(&story), [nodes]);
        survives_the_loss_of(&mut story, largest_minority(nodes - 1));
    }
}

#[test]
fn epochs_of_three_memberships_are_each_read_with_their_own_code() {
    // The checkpoint that follows the first change must outlast the second.
    let mut story = filled(Setup::new(16).spread(3, 1), 2 * OBJECTS);
    remove(&mut story, &[NodeId(1)]);
    let root = story.view().root;
    story.commit(root, txn().set("berth", 7).padded_to(3000));
    grow(&mut story, 1);
    assert_eq!(earlier(&story), [16, 15]);
    survives_the_loss_of(&mut story, 7);
    expect_filled(&mut story, 2 * OBJECTS);
    story.expect("berth", 7);
}

#[test]
fn an_idle_cluster_codes_its_data_for_the_new_members_and_comes_to_rest() {
    let mut story = filled(Setup::new(3), OBJECTS);
    grow(&mut story, 1);
    assert_eq!(earlier(&story), [3]);
    await_recoding(&mut story);
    story.run_for(ms(1000));
    let watermark = |story: &Story| status(story, story.view().cells[0].hub).watermark;
    let at_rest = watermark(&story);
    story.run_for(ms(1000));
    assert_eq!(watermark(&story), at_rest);
    grow(&mut story, 2);
    assert_eq!(earlier(&story), [4]);
    survives_the_loss_of(&mut story, 2);
}

#[test]
fn the_state_is_logged_afresh_if_two_members_leave_before_a_checkpoint() {
    for steps in [&[&[NodeId(3), NodeId(4)][..]][..], &[&[NodeId(3)], &[NodeId(4)]]] {
        let mut story = filled(Setup::new(5), OBJECTS);
        steps.iter().for_each(|leavers| remove(&mut story, leavers));
        assert!(earlier(&story).is_empty());
        survives_the_loss_of(&mut story, 1);
    }
}

#[test]
fn a_dead_member_is_replaced_with_no_rewrite() {
    let mut story = filled(Setup::new(5), OBJECTS);
    let dead = story.view().shards[0].home;
    story.wipe(dead);
    let old = story.view().id;
    await_view_after(&mut story, old);
    add(&mut story, 1);
    story.run_for(ms(2000));
    let leader = story.leader().expect("there is a leader");
    story.command(leader, Command::Remove(vec![dead]));
    story.run_until("it is replaced", |story| !members(story).contains(&dead));
    story.run_until("the root serves", |story| story.serves_newest(story.view().root));
    assert_eq!(earlier(&story), [5]);
    assert!(!story.is_caught_up(NodeId(5)));
    await_members(&mut story, 5);
    survives_the_loss_of(&mut story, 2);
}

#[test]
fn bug_691_a_joiner_that_serves_stays_caught_up_when_a_dead_member_is_replaced() {
    let mut story = filled(Setup::new(4), 20 * OBJECTS);
    grow(&mut story, 1);
    let (leader, view) = (story.leader().expect("there is a leader"), story.view());
    let dead = (0..4).map(NodeId).find(|&node| node != leader && !view.needs(node)).expect("one has no role");
    story.wipe(dead);
    add(&mut story, 1);
    story.run_until("the joiner is admitted", |story| {
        story.node(NodeId(5)).is_some_and(|node| node.status().views.admitted)
    });
    story.run_for(ms(300));
    story.command(leader, Command::Remove(vec![dead]));
    story.run_until("it is replaced", |story| {
        assert!(story.is_caught_up(NodeId(4)));
        !members(story).contains(&dead) && story.serves_newest(NodeId(4))
    });
    assert_eq!((members(&story).len(), earlier(&story)), (5, vec![4, 5]));
    assert!(!story.is_caught_up(NodeId(5)));
}

/// Of one commit after another, from the order until the checkpoint has ended.
fn longest_wait_as_a_member_joins(objects: i64) -> Duration {
    let mut story = filled(Setup::new(5), objects);
    let (node, mut longest) = (story.view().root, Duration::ZERO);
    add(&mut story, 1);
    while members(&story).len() == 5 || !story.serves_newest(node) || !earlier(&story).is_empty() {
        let ended = story.commit(node, txn().add("tugs", 1));
        longest = longest.max(ended.ended_at - ended.submitted_at);
        assert!(story.now().0 < 600_000_000, "the change does not end");
    }
    longest
}

#[test]
fn the_pause_is_the_same_with_ten_times_the_data() {
    let [small, large] = [OBJECTS, 10 * OBJECTS].map(longest_wait_as_a_member_joins);
    assert!(large < small * 3 / 2, "{small:?} became {large:?}");
}

#[test]
fn bug_690_a_minority_may_be_lost_once_all_count_after_a_healthy_member_is_swapped() {
    let mut story = filled(Setup::new(5), OBJECTS);
    let (view, leader) = (story.view(), story.leader().unwrap());
    let mut nodes = members(&story);
    nodes.sort_by_key(|&n| (n == leader || view.needs(n), view.holders.contains_key(&n)));
    let (leaver, laggards, lost) = (nodes[0], &nodes[1..3], &nodes[3..]);
    let cut = story.isolate(laggards);
    story.run_for(ms(5000));
    story.commit(view.root, txn().set("berth", 7));
    (0..3).for_each(|_| fill(&mut story, view.root, 600));
    (0..300).for_each(|_| _ = story.commit(view.root, txn().add("tugs", 1)));
    story.run_for(ms(3000));
    story.mend(cut);
    story.run_for(ms(3000));
    story.settle();
    story.slow(leaver, ms(3));
    let newcomer = story.start_newcomer(0, 1);
    let (id, leader) = (newcomer.id, story.leader().unwrap());
    story.command(leader, Command::AddVouched(vec![newcomer]));
    story.command(leader, Command::Remove(vec![leaver]));
    story.run_until("it is replaced", |story| {
        !members(story).contains(&leaver) && members(story).contains(&id)
    });
    await_members(&mut story, 5);
    let now = members(&story);
    story.run_until("all count", |story| now.iter().all(|&n| story.node(n).unwrap().status().counts()));
    cut_all_power(&mut story);
    lost.iter().for_each(|&node| story.wipe(node));
    now.into_iter().for_each(|node| story.start(node));
    story.settle();
    story.expect("berth", 7);
}

/// The order waits for nodes that are down, and they come back empty. If the view `ends` just then, no leader waits for them to catch up.
#[test]
fn a_stored_removal_leaves_no_more_emptied_members_than_the_rest_can_bear() {
    for (nodes, ends) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut story = filled(Setup::new(nodes), 10 * OBJECTS);
        let (view, leader) = (story.view(), story.leader().unwrap());
        let mut all = members(&story);
        all.sort_by_key(|&node| (node == leader, view.needs(node)));
        let (emptied, leaver) = (&all[..nodes / 2], all[nodes / 2]);
        emptied.iter().for_each(|&node| story.wipe(node));
        story.run_for(ms(3000));
        story.command(leader, Command::Remove(vec![leaver]));
        story.run_for(ms(3000));
        if ends {
            cut_all_power(&mut story);
        }
        start_all(&mut story);
        story.run_until("the removal holds", |story| {
            story.node(leader).unwrap().status().views.membership.removed == [leaver]
        });
        let has_paused = status(&story, leader).earlier_members.is_empty();
        story.wipe(leaver);
        members(&story).into_iter().for_each(|node| story.restart(node));
        expect_filled(&mut story, OBJECTS);
        assert!(ends || !has_paused);
    }
}
