//! Copies of disks that were started apart, and came back.

use super::{await_view_after, cut_all_power, power_cycle, start_all, three_cells};
use harbor_core::NodeId;
use harbor_core::trouble::{Halt, Trouble};
use harbor_sim::{Files, Setup, Story, ms, txn};

type Disks = Vec<(NodeId, Files)>;

/// The disks of a copy that has had so many cold starts, and of the original, which has had so many and then a write.
fn branches(setup: Setup, starts: [usize; 2]) -> [Disks; 2] {
    let mut story = Story::with(setup.clone());
    story.commit(NodeId(0), txn().set("tide", 1));
    let copy = story.save_disks(&story.nodes());
    (0..starts[1]).for_each(|_| power_cycle(&mut story));
    (2..20).for_each(|tide| _ = story.commit(NodeId(0), txn().set("tide", tide)));
    story.run_for(ms(100));
    let original = story.save_disks(&story.nodes());
    story.roll_back(&copy);
    story.settle();
    (1..starts[0]).for_each(|_| power_cycle(&mut story));
    story.run_for(ms(100));
    [story.save_disks(&story.nodes()), original]
}

fn refusal(story: &Story) -> Option<Trouble> {
    let troubles = story.nodes().into_iter().filter_map(|id| story.node(id)?.status().views.trouble);
    troubles.into_iter().find(Trouble::stops_the_cluster).filter(|it| !matches!(it, Trouble::Waits { .. }))
}

#[test]
fn one_disk_of_a_copy_that_was_started_overrules_nobody_and_spoils_nothing() {
    for setup in [Setup::new(2), Setup::new(3), Setup::new(4), Setup::new(5), three_cells()] {
        for starts in [[1, 0], [3, 0], [2, 1], [3, 2]] {
            let [copy, mut disks] = branches(setup.clone(), starts);
            let (own, stray) = (disks.pop().unwrap(), copy.last().unwrap().clone());
            let mut story = Story::with(setup.clone());
            cut_all_power(&mut story);
            disks.push(stray);
            story.roll_back(&disks);
            story.run_until("it refuses", |story| refusal(story).is_some());
            let case = format!("{} nodes, {starts:?}: {:?}", disks.len(), refusal(&story));
            let names_it =
                |trouble| matches!(trouble, Trouble::Branched { leading, .. } if leading == [own.0]);
            assert!(refusal(&story).is_some_and(names_it), "{case}");
            story.run_for(ms(10_000));
            assert!(story.nodes().into_iter().all(|id| !story.is_serving(id)), "{case}");
            cut_all_power(&mut story);
            if disks.len() > 2 {
                story.wipe(own.0)
            } else {
                story.rewind(own.0, own.1)
            }
            start_all(&mut story);
            story.settle();
            assert_eq!(story.commit(NodeId(0), txn().read("tide")).body.saw("tide"), 19, "{case}");
        }
    }
}

#[test]
fn a_copy_of_any_disk_overrules_no_cluster_whose_hub_writes_for_its_members() {
    for (nodes, stray) in [3, 5].into_iter().flat_map(|nodes| (0..nodes).map(move |stray| (nodes, stray))) {
        let setup = Setup { stores: true, ..Setup::new(nodes) };
        let [mut copy, mut disks] = branches(setup.clone(), [2, 0]);
        disks[stray] = copy.swap_remove(stray);
        let mut story = Story::with(setup);
        cut_all_power(&mut story);
        story.roll_back(&disks);
        story.run_until("it refuses", |story| matches!(refusal(story), Some(Trouble::Branched { .. })));
    }
}

#[test]
fn a_disk_that_has_stored_for_another_branch_does_not_join_a_running_cluster() {
    let mut story = Story::new(3);
    story.commit(NodeId(0), txn().set("tide", 1));
    let copy = story.save_disks(&story.nodes());
    power_cycle(&mut story);
    story.commit(NodeId(0), txn().set("tide", 2));
    story.run_for(ms(100));
    let stray = story.save_disk(NodeId(2));
    story.roll_back(&copy);
    story.settle();
    power_cycle(&mut story);
    story.rewind(NodeId(2), stray);
    story.start(NodeId(2));
    story.run_until("it stops", |story| story.why_stopped(NodeId(2)).is_some());
    assert_eq!(story.why_stopped(NodeId(2)), Some(&Halt::OtherBranch));
}

/// More than a history names.
const MANY_VIEWS: usize = 40;

fn write_in_views(story: &mut Story, views: usize, writes: usize) {
    for _ in 0..views {
        power_cycle(story);
        (0..writes).for_each(|_| _ = story.commit(NodeId(0), txn().add("tide", 1)));
    }
    // A history names every view that has epochs left, so the log must be trimmed.
    (0..100).for_each(|_| _ = story.commit(NodeId(0), txn().add("chart", 1).padded_to(500_000)));
    story.run_for(ms(3000));
    power_cycle(story);
    story.run_for(ms(100));
}

#[test]
fn a_disk_that_is_too_far_ahead_or_behind_to_be_placed_does_not_join_a_running_cluster() {
    // The views of the copy, with the writes in each, and then those of the original.
    for [apart, own] in [[(8, 1), (0, 0)], [(1, 200), (MANY_VIEWS, 0)]] {
        let mut story = Story::new(3);
        story.commit(NodeId(0), txn().set("berth", 7));
        let copy = story.save_disks(&story.nodes());
        for _ in 0..apart.0 {
            let (hub, old) = (story.hub_and_member().0, story.view().id);
            story.cut_power(hub);
            await_view_after(&mut story, old);
            story.start(hub);
            story.settle();
            (0..apart.1).for_each(|_| _ = story.commit(NodeId(0), txn().add("tide", 1)));
        }
        story.run_for(ms(100));
        let stray = story.save_disk(NodeId(2));
        story.roll_back(&copy);
        story.settle();
        write_in_views(&mut story, own.0, own.1);
        story.rewind(NodeId(2), stray);
        story.start(NodeId(2));
        story.run_until("it stops", |story| story.why_stopped(NodeId(2)).is_some());
        assert_eq!(story.why_stopped(NodeId(2)), Some(&Halt::OtherBranch), "{apart:?}");
        story.expect("berth", 7);
    }
}

#[test]
fn one_disk_of_a_long_history_that_was_given_up_overrules_no_majority() {
    let mut story = Story::new(3);
    story.commit(NodeId(0), txn().set("berth", 1));
    let copy = story.save_disks(&story.nodes());
    write_in_views(&mut story, MANY_VIEWS, 1);
    let stray = story.save_disk(NodeId(2));
    story.roll_back(&copy);
    story.settle();
    story.commit(NodeId(0), txn().set("berth", 2));
    cut_all_power(&mut story);
    story.rewind(NodeId(2), stray);
    start_all(&mut story);
    story.run_until("it refuses", |story| refusal(story).is_some());
    let trouble = Trouble::FarApart { leading: vec![NodeId(2)], behind: vec![NodeId(0), NodeId(1)] };
    assert_eq!(refusal(&story), Some(trouble));
    cut_all_power(&mut story);
    story.wipe(NodeId(2));
    start_all(&mut story);
    story.expect("berth", 2);
}

#[test]
fn a_cluster_starts_after_any_number_of_views_though_a_minority_is_put_back_to_the_first() {
    let setups = [Setup::new(3), Setup { stores: true, ..Setup::new(5) }, three_cells()];
    for (setup, writes) in setups.into_iter().flat_map(|setup| [(setup.clone(), 0), (setup, 1)]) {
        let mut story = Story::with(setup);
        story.commit(NodeId(0), txn().set("berth", 7));
        let old = story.save_disks(&story.nodes()[..story.nodes().len() / 2]);
        write_in_views(&mut story, MANY_VIEWS, writes);
        cut_all_power(&mut story);
        old.into_iter().for_each(|(node, files)| story.rewind(node, files));
        start_all(&mut story);
        story.settle();
        story.expect("berth", 7);
    }
}
