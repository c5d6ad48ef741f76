//! Links that are dead for good, though the leader reaches everybody.

use harbor_core::views::{Cell, Command, Reason};
use harbor_core::{Lane, MessageKind, NodeId, Rare};
use harbor_sim::{MachineModel, Outcome, Setup, Story, Ticket, ms, txn};
use std::collections::BTreeSet;
use std::time::Duration;

/// Noticing a silent link, one connectivity probe, and one view.
const ONE_PAUSE: Duration = Duration::from_millis(3500);

struct Toll {
    views: u64,
    /// Of any transaction that committed, and of any that did not.
    longest_wait: Duration,
    longest_refusal: Duration,
    refusers: BTreeSet<NodeId>,
}

fn port(nodes: usize) -> Story {
    Story::with(Setup::new(nodes).spread(3, 1))
}

/// All nodes write in turn, for long enough that the leader could try to improve the view.
fn toll(story: &mut Story) -> Toll {
    toll_with(story, |_| {})
}

/// The `second_fault` strikes before the first has been noticed.
fn toll_with(story: &mut Story, second_fault: impl Fn(&mut Story)) -> Toll {
    let (nodes, first, mut tickets) = (story.nodes(), story.view().id, Vec::new());
    for number in 0..1000 {
        tickets
            .push(story.submit(nodes[number % nodes.len()], txn().add(&format!("berth {}", number % 97), 1)));
        story.run_for(ms(20));
        if number == 100 {
            second_fault(story);
        }
    }
    let views = story.view().id.0 - first.0;
    let mut toll = Toll { views, longest_wait: ms(0), longest_refusal: ms(0), refusers: BTreeSet::new() };
    for ticket in tickets {
        let ended = story.wait_for(ticket);
        let waited = ended.ended_at - ended.submitted_at;
        if ended.outcome == Outcome::Committed {
            toll.longest_wait = toll.longest_wait.max(waited);
        } else {
            toll.longest_refusal = toll.longest_refusal.max(waited);
            toll.refusers.insert(ended.node);
        }
    }
    toll
}

#[track_caller]
fn expect_all_serve(story: &mut Story, most_views: u64, pause: Duration) {
    let Toll { views, longest_wait, refusers, .. } = toll(story);
    let held = views <= most_views && longest_wait < pause && refusers.is_empty();
    assert!(
        held,
        "{views} views, a wait of {longest_wait:?}, refusals by {refusers:?}\n{}",
        story.describe()
    );
}

fn all_but(story: &Story, spared: &[NodeId]) -> Vec<NodeId> {
    story.nodes().into_iter().filter(|id| !spared.contains(id)).collect()
}

fn cut_in_halves(story: &mut Story, between: &[NodeId]) {
    let others = all_but(story, between);
    let (these, those) = others.split_at(others.len() / 2);
    story.partition(these, those);
}

#[test]
fn two_halves_with_the_leader_between_all_serve_after_one_view_and_spread_out_again_when_it_heals() {
    for nodes in [9, 24, 60, 150] {
        let mut story = port(nodes);
        let leader = story.leader().unwrap();
        cut_in_halves(&mut story, &[leader]);
        expect_all_serve(&mut story, 1, ONE_PAUSE);
        story.heal();
        assert!(
            story.happens_within(ms(10_000), |story| story.view().site_count() == 3),
            "{}",
            story.describe()
        );
    }
}

#[test]
fn beside_dead_links_only_the_view_that_a_restore_asks_for_sends_transactions_to_its_marker() {
    let mut story = port(24);
    let leader = story.leader().unwrap();
    cut_in_halves(&mut story, &[leader]);
    expect_all_serve(&mut story, 1, ONE_PAUSE);
    let around_links = story.view();
    assert!(around_links.reason == Reason::DeadLinks && !around_links.reason.may_be_restore());

    let restorer = all_but(&story, &[leader])[0];
    story.announce_restore(restorer);
    story.run_until("the next view", |story| story.view().id > around_links.id);
    assert!(story.view().reason.may_be_restore());
    expect_all_serve(&mut story, 0, ms(1000));
}

#[test]
fn a_new_leader_assigns_no_role_across_a_cut_that_it_has_never_seen() {
    let mut story = port(9);
    let leader = story.leader().unwrap();
    let between = [leader, all_but(&story, &[leader])[0]];
    cut_in_halves(&mut story, &between);
    expect_all_serve(&mut story, 1, ONE_PAUSE);
    story.command(leader, harbor_core::views::Command::StepDown);
    story.run_until("the other leads", |story| story.leader() == Some(between[1]));
    let Toll { views, longest_wait, .. } = toll(&mut story);
    assert!(views <= 1 && longest_wait < ms(1000), "{views} views, and a wait of {longest_wait:?}");
}

#[test]
fn neither_end_of_a_dead_link_between_hubs_is_left_without_a_hub() {
    for (a, b) in [(0, 1), (1, 2), (2, 0), (0, 4), (3, 4)] {
        let mut story = port(24);
        let view = story.view();
        story.partition_one_way(&[view.cells[a].hub], &[view.cells[b].hub]);
        expect_all_serve(&mut story, 2, ONE_PAUSE);
    }
}

#[test]
fn a_hub_that_reaches_only_the_leader_refuses_in_time_and_the_roles_stay_spread() {
    let mut story = port(60);
    let (leader, view) = (story.leader().unwrap(), story.view());
    let hub = view.cells[1].hub;
    let others = all_but(&story, &[leader, hub]);
    story.partition(&[hub], &others);
    let toll = toll(&mut story);
    assert_eq!((toll.views, toll.refusers), (1, [hub].into()));
    assert!(toll.longest_wait < ONE_PAUSE && toll.longest_refusal < ms(8200));
    assert!(story.view().cells.len() >= view.cells.len());
}

#[test]
fn a_plain_member_that_a_connectivity_probe_finds_parted_from_its_hub_gets_another() {
    let mut story = paused_port();
    expect_all_serve(&mut story, 1, ONE_PAUSE);
    let member = bystander(&story);
    let hub = story.hub_of(member);
    story.partition(&[member], &[hub]);
    expect_all_serve(&mut story, 1, ms(5000));
}

#[test]
fn a_view_that_never_opens_does_not_make_a_cut_off_node_hold_its_clients_longer() {
    let mut story = port(24);
    let (leader, view) = (story.leader().unwrap(), story.view());
    let (hub, others) = (view.cells[1].hub, all_but(&story, &[leader, view.cells[1].hub]));
    story.partition(&[hub], &others);
    let Toll { views, longest_wait, longest_refusal, .. } =
        toll_with(&mut story, |story| story.restart(view.root));
    assert!(
        views <= 3 && longest_wait.max(longest_refusal) < ms(8200),
        "{views}, {longest_wait:?}, {longest_refusal:?}"
    );
}

#[test]
fn a_node_that_is_cut_off_while_commits_are_paused_refuses_a_lease_after_its_last_sign() {
    for loses_leader in [true, false] {
        let mut story = without_reroutes();
        let (leader, view) = (story.leader().unwrap(), story.view());
        let is_plain = |id: &&NodeId| **id != leader && !view.holders.contains_key(id);
        let member = *view.cells[2].members.iter().find(is_plain).unwrap();
        story.partition(&[view.cells[0].hub], &[view.cells[1].hub]);
        let ticket = story.submit(member, txn().add("berth", 1));
        story.run_for(ms(2000));
        let lost = if loses_leader { vec![leader] } else { all_but(&story, &[leader, member]) };
        story.partition(&[member], &lost);
        // The others would find it another leader, if they heard it.
        if loses_leader {
            all_but(&story, &[leader, member])
                .into_iter()
                .for_each(|other| story.hold(member, other, Lane::Control));
        }
        expect_refusal_on_time(&mut story, ticket);
    }
}

fn without_reroutes() -> Story {
    Story::with(Setup::new(60).spread(3, 1).with(|settings| settings.timing.reroute_after = None))
}

/// A dead link between the first two hubs stops all commits.
fn paused_port() -> Story {
    paused(without_reroutes())
}

fn paused(mut story: Story) -> Story {
    let view = story.view();
    story.partition(&[view.cells[0].hub], &[view.cells[1].hub]);
    story
}

/// A plain member of the third cell.
fn bystander(story: &Story) -> NodeId {
    let view = story.view();
    story.plain_members().into_iter().find(|&id| view.cell_of(id) == Some(2)).unwrap()
}

/// For a node that has had no sign of a working cluster since it took the transaction.
#[track_caller]
fn expect_refusal_on_time(story: &mut Story, ticket: Ticket) {
    let ended = story.wait_for(ticket);
    assert_ne!(ended.outcome, Outcome::Committed);
    let wait = ended.ended_at - ended.submitted_at;
    assert!((ms(8000)..ms(8200)).contains(&wait), "{wait:?}");
}

#[test]
fn a_node_that_is_cut_off_just_as_a_view_is_assigned_around_others_dead_links_refuses_on_time() {
    let mut story = paused_port();
    let (member, first) = (bystander(&story), story.view().id);
    let ticket = story.submit(member, txn().add("berth", 1));
    story
        .run_until("it enters the next view", |story| story.node(member).unwrap().view().unwrap().id > first);
    story.isolate(&[member]);
    expect_refusal_on_time(&mut story, ticket);
}

#[test]
fn a_late_word_from_the_leader_neither_shortens_a_lease_nor_renews_it() {
    let mut story = paused_port();
    let (leader, old_hub) = (story.leader().unwrap(), story.view().cells[1].hub);
    let ticket = story.submit(old_hub, txn().add("berth", 1));
    story.run_for(ms(2000));
    let cut = story.partition(&[old_hub], &[leader]);
    let others = all_but(&story, &[leader, old_hub]);
    // The others would find it another leader, if they heard it.
    others.iter().for_each(|&other| story.hold(old_hub, other, Lane::Control));
    // It has been its own hub all this while, and so has heard that too.
    story.run_for(ms(3500));
    let new_hub = story.hub_of(old_hub);
    assert!(others.contains(&new_hub));
    story.partition(&[old_hub], &others);
    story.mend(cut);
    expect_refusal_on_time(&mut story, ticket);
}

#[test]
fn a_hub_that_is_cut_off_too_renews_no_lease() {
    let mut story = Story::new(7);
    let (hub, member) = story.hub_and_member();
    story.isolate(&[hub, member]);
    let cut = story.partition(&[hub], &[member]);
    story.break_link(hub, member, Lane::Data);
    let first = story.submit(member, txn().read("berth"));
    story.run_for(ms(5000));
    let second = story.submit(member, txn().read("berth"));
    expect_refusal_on_time(&mut story, first);
    story.mend(cut);
    expect_refusal_on_time(&mut story, second);
}

#[test]
fn a_commit_that_is_learnt_between_two_cuts_renews_the_lease() {
    let mut story = Story::new(7);
    let (hub, member) = story.hub_and_member();
    story.hold_from(hub, member, MessageKind::Durable);
    let first = story.submit(member, txn().add("berth", 1));
    story.run_until("it is durable", |story| story.is_holding(hub, member));
    let cut = story.isolate(&[member]);
    story.break_link(hub, member, Lane::Data);
    story.release(hub, member);
    let second = story.submit(member, txn().add("crane", 1));
    story.run_for(ms(5000));
    assert_eq!(story.outcome(first), None);
    story.mend(cut);
    let committed_at = story.expect_commit(first).ended_at;
    story.isolate(&[member]);
    let ended = story.wait_for(second);
    assert_ne!(ended.outcome, Outcome::Committed);
    let lease = ended.ended_at - committed_at;
    assert!((ms(7800)..ms(8200)).contains(&lease), "{lease:?}");
}

#[test]
fn a_node_that_is_cut_off_with_its_hub_and_the_leader_refuses_on_time() {
    let mut story = paused_port();
    let (leader, member) = (story.leader().unwrap(), bystander(&story));
    let (ticket, hub) = (story.submit(member, txn().add("berth", 1)), story.hub_of(member));
    story.run_for(ms(2000));
    story.isolate(&[leader, hub, member]);
    story.run_until("the leader gives up", |story| !story.node(leader).unwrap().is_leader());
    expect_refusal_on_time(&mut story, ticket);
}

#[test]
fn a_leader_that_knows_of_dead_links_does_not_linger_once_it_has_lost_its_majority() {
    let mut story = paused_port();
    let (leader, first) = (story.leader().unwrap(), story.view().id);
    story.submit(leader, txn().add("berth", 1));
    story.run_until("a view is assigned around the link", |story| story.view().id > first);
    story.isolate(&[leader]);
    assert!(story.happens_within(ms(1000), |story| !story.node(leader).unwrap().is_leader()));
}

#[test]
fn a_connectivity_probe_that_outlasts_its_poll_is_not_taken_twice() {
    let mut story = port(9);
    let leader = story.leader().unwrap();
    let holder = *story.view().holders.keys().find(|&&holder| holder != leader).unwrap();
    cut_in_halves(&mut story, &[leader]);
    // Its slowness starts the poll early, and makes the connectivity probe long.
    let Toll { views, longest_wait, refusers, .. } = toll_with(&mut story, |story| {
        for pause in [360, 800] {
            story.pause(holder);
            story.run_for(ms(pause));
            story.resume(holder);
            story.run_for(ms(240));
        }
    });
    assert!(views == 1 && refusers.is_empty() && longest_wait < ms(6000), "{views} views, {longest_wait:?}");
}

#[test]
fn nobody_is_given_up_whom_a_recovery_needs() {
    let mut story = port(5);
    let (leader, hub) = (story.leader().unwrap(), story.view().root);
    let others = all_but(&story, &[leader]);
    story.partition(&others[..1], &others[1..]);
    story.partition(&others[1..2], &others[2..]);
    let Toll { views, longest_wait, .. } = toll_with(&mut story, |story| story.restart(hub));
    assert!(views <= 3 && longest_wait < ms(8000), "{views} views, and a wait of {longest_wait:?}");
}

#[test]
fn a_leader_gives_way_if_it_cannot_reach_members_that_a_recovery_needs() {
    let mut story = port(9);
    let (leader, root) = (story.leader().unwrap(), story.view().root);
    let others = all_but(&story, &[leader, root]);
    story.commit(root, txn().add("berth", 1));
    for node in [root, others[2], others[3]] {
        story.wipe(node);
        story.start(node);
    }
    // Readmitted but not yet caught up, the wiped ones keep the leader in office, and cannot open a view.
    let is_admitted = |story: &Story, node| story.node(node).unwrap().status().views.admitted;
    story.run_until("they are back", |story| {
        [root, others[2], others[3]].iter().all(|&it| is_admitted(story, it))
    });
    story.partition(&[leader], &others[..2]);
    let Toll { refusers, .. } = toll(&mut story);
    assert!(story.reached(Rare::RecoveryWaitsForAbsentees) > 0);
    assert!(story.reached(Rare::HandedOverLeadership) > 0);
    assert!(refusers.is_empty(), "{refusers:?} refused");
}

/// The root comes back with an empty disk. It has a vote long before it is caught up.
fn port_with_a_wiped_root(nodes: usize) -> (Story, NodeId) {
    with_a_wiped_root(port(nodes))
}

fn with_a_wiped_root(mut story: Story) -> (Story, NodeId) {
    let root = story.view().root;
    (0..100).for_each(|n| _ = story.commit(root, txn().set(&format!("ship {n}"), 1).padded_to(100_000)));
    story.wipe(root);
    story.start(root);
    story.run_until("it is admitted", |story| {
        story.node(root).is_some_and(|node| node.status().views.admitted)
    });
    (story, root)
}

#[test]
fn a_successor_that_reaches_the_absentees_assigns_again_though_it_misses_another_node() {
    for nodes in [9, 11] {
        let (mut story, root) = port_with_a_wiped_root(nodes);
        let others = all_but(&story, &[story.leader().unwrap(), root]);
        let (between, missed, far) = (others[0], others[1], &others[nodes / 2 - 1..]);
        let near = all_but(&story, &[far, &[between]].concat());
        story.partition(&near, far);
        story.partition(&[missed], &[between]);
        expect_all_serve(&mut story, 2, ms(4500));
        assert!(story.reached(Rare::RecoveryWaitsForAbsentees) > 0);
        assert_eq!(story.reached(Rare::HandedOverLeadership), 1);
    }
}

#[test]
fn routes_reach_the_absentees_of_a_leader_with_a_bare_majority() {
    let setup = Setup::new(7).spread(3, 1);
    let (mut story, root) = with_a_wiped_root(Story::with(setup));
    let leader = story.leader().unwrap();
    let others = all_but(&story, &[leader, root]);
    // The leader keeps a bare majority, in which one is not caught up. Only `between` can do better.
    let (between, near, far) = (others[0], others[1], &others[2..]);
    story.partition(&[leader, root, near], far);
    story.partition(&[near], &[between, root]);
    let Toll { refusers, .. } = toll(&mut story);
    // Routes reach the absentees before the recovery misses them.
    assert!(story.reached(Rare::PacketRelayed) > 0);
    assert!(refusers.is_empty(), "{refusers:?} refused");
}

#[test]
fn the_lead_goes_straight_to_the_one_node_that_reaches_the_absentees() {
    for place in 0..9 {
        let (mut story, root) = port_with_a_wiped_root(21);
        let leader = story.leader().unwrap();
        let others = all_but(&story, &[leader, root]);
        let (between, far) = (others[place], &others[9..]);
        let near = all_but(&story, &[far, &[between]].concat());
        story.partition(&near, far);
        let Toll { refusers, longest_wait, .. } = toll(&mut story);
        let handovers = story.reached(Rare::HandedOverLeadership);
        assert!(refusers.is_empty() && handovers == 1, "{handovers} handovers; {refusers:?} refused");
        assert_eq!(story.leader(), Some(between));
        // The view may open at once under the successor, with some still parted from their hubs.
        assert!(longest_wait < ms(4500), "a wait of {longest_wait:?}");
    }
}

#[test]
fn a_leader_stays_if_nobody_reaches_the_absentees_and_gives_way_once_somebody_does() {
    let (mut story, root) = port_with_a_wiped_root(21);
    let others = all_but(&story, &[story.leader().unwrap(), root]);
    let (between, far) = (others[0], &others[9..]);
    let near = all_but(&story, &[far, &[between]].concat());
    story.partition(&near, far);
    let cut = story.partition(&[between], far);
    assert_eq!(toll(&mut story).refusers.len(), 21);
    assert_eq!(story.reached(Rare::HandedOverLeadership), 0);
    story.mend(cut);
    assert!(story.happens_within(ms(8000), |story| story.serves_newest(between)), "{}", story.describe());
}

#[test]
fn a_leader_that_loses_its_majority_to_a_cut_and_to_wipes_is_replaced() {
    let mut story = port(9);
    let (leader, root) = (story.leader().unwrap(), story.view().root);
    let others = all_but(&story, &[leader, root]);
    (0..100).for_each(|n| _ = story.commit(root, txn().set(&format!("ship {n}"), 1).padded_to(100_000)));
    let is_admitted = |story: &Story, id| story.node(id).is_some_and(|node| node.status().views.admitted);
    for &node in &others[2..4] {
        story.wipe(node);
        story.start(node);
    }
    story.run_until("they are admitted", |story| others[2..4].iter().all(|&id| is_admitted(story, id)));
    // Four nodes have failed, the leader among them. Without the two, it cannot readmit the wiped ones.
    story.partition(&[leader], &others[..2]);
    story.wipe(root);
    story.start(root);
    let Toll { longest_wait, refusers, .. } = toll(&mut story);
    assert!(refusers.is_empty() && longest_wait < ms(5000), "{refusers:?} refused; {longest_wait:?}");
    assert!(story.reached(Rare::RecoveryWaitsForAbsentees) > 0);
}

#[test]
fn a_link_that_carries_calls_but_no_data_costs_one_end_its_role() {
    let mut story =
        Story::with(Setup::new(60).spread(3, 1).with(|settings| settings.timing.reroute_after = None));
    let view = story.view();
    story.hold(view.cells[0].hub, view.cells[1].hub, Lane::Data);
    story.submit(view.cells[0].hub, txn().add("berth", 1));
    story.run_for(ms(7000));
    story.commit(view.cells[2].hub, txn().add("berth", 1));
    assert_eq!(story.view().id.0, view.id.0 + 1);
    assert!(view.cells[..2].iter().any(|cell| !story.view().holders.contains_key(&cell.hub)));
}

#[test]
fn a_node_that_commits_is_in_touch_though_it_hears_no_leader() {
    let mut story = Story::new(5);
    let (member, leader) = (story.plain_members()[0], story.leader().unwrap());
    story.partition(&[member], &[leader]);
    for _ in 0..100 {
        story.commit(member, txn().add("berth", 1));
        assert!(story.node(member).unwrap().is_in_touch());
        story.run_for(ms(30));
    }
}

/// Only a modelled machine sends answers before its poll, as the real driver does.
#[test]
fn answers_that_leave_before_a_poll_take_their_route() {
    let mut story = Story::with(Setup::new(4).on(MachineModel::QUIET));
    let nodes = story.nodes();
    for pair in nodes.chunks(2) {
        story.partition(&pair[..1], &pair[1..]);
    }
    story.run_for(ms(10_000));
    let leader = story.node(story.leader().unwrap()).unwrap();
    assert_eq!(leader.status().views.down, []);
    expect_all_serve(&mut story, 0, ms(1000));
    assert!(story.reached(Rare::PacketRelayed) > 0);
}

/// The probe before the view that takes the rack back opens thousands of links at once.
#[test]
fn slow_handshakes_after_the_restart_of_a_rack_are_no_partition() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(96).spread(3, 4) });
    let (view, leader) = (story.view(), story.leader().unwrap());
    let is_plain = |cell: &&Cell| !cell.members.contains(&leader) && !cell.members.contains(&view.root);
    let rack = view.cells.iter().find(is_plain).unwrap().members.clone();
    rack.iter().for_each(|&node| story.command(node, Command::StepDown));
    story.run_for(ms(1000));
    rack.iter().for_each(|&node| story.restart(node));
    story.run_for(ms(1000));
    let (probes, id) = (story.reached(Rare::TookConnectivityProbe), story.view().id);
    story.slow_handshakes(ms(1500));
    story.run_for(ms(30_000));
    assert!(story.reached(Rare::TookConnectivityProbe) > probes && story.view().id > id);
    assert_eq!(story.reached(Rare::AssignedAroundDeadLinks), 0, "{}", story.describe());
}
