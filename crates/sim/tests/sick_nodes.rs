//! A *sick* node answers every heartbeat and call, but its data links carry nothing.

use harbor_core::{Lane, NodeId, Rare, Time};
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};

fn start(nodes: usize) -> Story {
    Story::with(Setup { thorough: false, ..Setup::new(nodes) })
}

fn all_but(story: &Story, left_out: NodeId) -> Vec<NodeId> {
    story.nodes().into_iter().filter(|&node| node != left_out).collect()
}

fn sicken(story: &mut Story, sick: NodeId) {
    for node in all_but(story, sick) {
        story.hold(sick, node, Lane::Data);
        story.hold(node, sick, Lane::Data);
    }
}

/// The `clients` write in turn for so many seconds. Returns how many writes did not commit.
fn write_for(story: &mut Story, clients: &[NodeId], seconds: usize) -> usize {
    let tickets = Vec::from_iter(clients.iter().cycle().take(2 * seconds).map(|&client| {
        story.run_for(ms(500));
        story.submit(client, txn().add("berth", 1))
    }));
    story.happens_within(ms(20_000), |story| tickets.iter().all(|&ticket| story.outcome(ticket).is_some()));
    tickets.iter().filter(|&&ticket| story.outcome(ticket) != Some(Outcome::Committed)).count()
}

/// Every node is sick, until the leader has fallen back on itself alone. Then all but the leader recover.
fn with_every_role_on_a_sick_leader(nodes: usize) -> (Story, NodeId) {
    let mut story = start(nodes);
    let (leader, first) = (story.leader().unwrap(), story.view());
    story.commit(leader, txn().set("crane", 7));
    story.nodes().into_iter().for_each(|node| sicken(&mut story, node));
    story.submit(first.root, txn().add("berth", 1));
    story.run_until("the last fallback", |story| story.view().id.0 >= first.id.0 + 5);
    assert!(story.view().holders.keys().eq([&leader]));
    let others = all_but(&story, leader);
    others.iter().for_each(|&from| others.iter().for_each(|&to| story.release(from, to)));
    (story, leader)
}

#[test]
fn a_leader_whose_views_fail_with_every_role_on_itself_gives_way() {
    for nodes in [3, 5, 9, 40] {
        let (mut story, sick) = with_every_role_on_a_sick_leader(nodes);
        let others = all_but(&story, sick);
        let failed = write_for(&mut story, &others, 15);
        assert_eq!(failed, 0, "the others refused, of {nodes} nodes\n{}", story.describe());
        assert_ne!(story.leader(), Some(sick));
        assert_eq!(story.read_on(others[0], "crane"), 7);
    }
}

/// These fall sick, and all nodes write for so many seconds.
fn write_beside(story: &mut Story, sick: &[NodeId], seconds: usize) {
    sick.iter().for_each(|&node| sicken(story, node));
    write_for(story, &story.nodes(), seconds);
}

#[test]
fn a_sound_leader_does_not_give_way_to_sick_nodes() {
    for nodes in [7, 9, 15] {
        let mut story = start(nodes);
        let leader = story.leader().unwrap();
        let sick = all_but(&story, leader)[..nodes / 2].to_vec();
        write_beside(&mut story, &sick, 100);
        assert_eq!(story.reached(Rare::HandedOverLeadership), 0, "{nodes} nodes");
    }
}

/// The next by rank are as sick as the leader.
#[test]
fn the_lead_does_not_stay_among_a_sick_minority() {
    for seed in 0..4 {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(9).seed(seed) });
        let all = story.nodes();
        let (sick, sound) = all.split_at(4);
        assert!(sick.contains(&story.leader().unwrap()));
        write_beside(&mut story, sick, 200);
        assert!(sound.contains(&story.leader().unwrap()), "seed {seed}\n{}", story.describe());
        assert!(write_for(&mut story, sound, 60) < 60, "seed {seed}\n{}", story.describe());
    }
}

#[test]
fn nobody_else_refuses_while_the_roles_leave_a_sick_minority() {
    let mut story = start(9);
    let (all, leader) = (story.nodes(), story.leader().unwrap());
    let sick = all_but(&story, leader)[..4].to_vec();
    sick.iter().for_each(|&node| sicken(&mut story, node));
    let sound = Vec::from_iter(all.into_iter().filter(|node| !sick.contains(node)));
    assert_eq!(write_for(&mut story, &sound, 60), 0, "the majority refused");
}

/// The home and its standby die, and the disks take 20 s to read the log back.
#[test]
fn one_sick_member_does_not_end_every_long_recovery() {
    let mut story = start(7);
    let (view, leader) = (story.view(), story.leader().unwrap());
    for number in 0..100 {
        story.commit(leader, txn().set(&format!("chart {number}"), 1).padded_to(200_000));
    }
    let sick = story.plain_members().into_iter().rfind(|&node| node != leader).unwrap();
    sicken(&mut story, sick);
    for node in story.nodes() {
        story.set_disk_trouble(node, Some(DiskTrouble::SlowReadsUntil(Time::NEVER, ms(500))));
    }
    story.kill(view.shards[0].home);
    story.kill(view.shards[0].standby.unwrap());
    let ticket = story.submit(leader, txn().add("berth", 1));
    story.happens_within(ms(90_000), |story| story.outcome(ticket).is_some());
    assert_eq!(story.outcome(ticket), Some(Outcome::Committed), "{}", story.describe());
}

/// No request reaches it, so it has no epoch that could stall.
#[test]
fn a_sick_hub_that_has_no_clients_of_its_own_loses_its_roles() {
    for nodes in [3, 5, 9] {
        for (out, back) in [(true, true), (true, false), (false, true)] {
            let mut story = start(nodes);
            let hub = story.view().root;
            let others = all_but(&story, hub);
            others.iter().filter(|_| out).for_each(|&node| story.hold(hub, node, Lane::Data));
            others.iter().filter(|_| back).for_each(|&node| story.hold(node, hub, Lane::Data));
            let failed = write_for(&mut story, &others[..1], 7);
            assert_eq!(failed, 0, "{nodes} nodes, out: {out}, back: {back}");
        }
    }
}

#[test]
fn a_root_that_hears_nobody_and_accuses_each_in_turn_loses_its_roles() {
    for nodes in [9, 16] {
        let mut story = start(nodes);
        let first = story.view();
        let others = all_but(&story, first.root);
        others.iter().for_each(|&node| story.hold(node, first.root, Lane::Data));
        write_for(&mut story, &others, 15);
        let view = story.view();
        assert!(
            !view.holders.contains_key(&first.root) && view.id.0 <= first.id.0 + 3,
            "{}",
            story.describe()
        );
    }
}

/// The hub, its standby and one more lose them. The leader and three others are sound.
#[test]
fn a_recovery_ends_beside_a_minority_that_loses_large_packets() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(7).seed(0) });
    let (all, leader, root) = (story.nodes(), story.leader().unwrap(), story.view().root);
    let (sick, sound): (Vec<NodeId>, Vec<NodeId>) = all.iter().partition(|node| (1..=3).contains(&node.0));
    assert!(sound.contains(&leader) && sick.contains(&root));
    for number in 0..20 {
        story.commit(all[number % 7], txn().set(&format!("chart {number}"), 1).padded_to(5000));
    }
    story.submit(root, txn().add("chart", 1).padded_to(5000));
    story.run_for(ms(50));
    for &a in &sick {
        for b in all_but(&story, a) {
            story.lose_large_packets(a, b);
            story.lose_large_packets(b, a);
        }
    }
    for number in 0..300 {
        let chart = txn().set(&format!("chart {}", number % 20), 1);
        story.submit(all[number % 7], if number % 3 == 2 { chart } else { txn().add("berth", 1) });
        story.run_for(ms(150));
    }
    assert_eq!(write_for(&mut story, &sound, 10), 0, "the majority refused\n{}", story.describe());
}

/// The leader's probe finds nothing, since it calls on the control lane.
#[test]
fn a_member_that_has_no_data_link_to_its_next_hub_takes_a_detour() {
    let mut story = start(5);
    let (view, member) = (story.view(), story.leader().unwrap());
    let heir = view.shards[0].standby.unwrap();
    story.hold(member, heir, Lane::Data);
    story.hold(heir, member, Lane::Data);
    story.kill(view.root);
    assert_eq!(write_for(&mut story, &[member], 30), 0);
    assert_eq!(story.hub_of(member), heir);
    assert!(story.reached(Rare::DetourTaken) > 0);
}

/// Only the hub has stored a large epoch, and no disk can be vouched for.
fn refusals_after_a_cold_start(fault: impl Fn(&mut Story, NodeId, NodeId)) -> usize {
    let mut story = start(5);
    let hub = story.view().root;
    let others = all_but(&story, hub);
    story.commit(hub, txn().set("crane", 7));
    others.iter().for_each(|&node| fault(&mut story, hub, node));
    story.submit(hub, txn().set("chart", 1).padded_to(20_000));
    story.run_for(ms(500));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    story.nodes().into_iter().for_each(|node| story.start(node));
    write_for(&mut story, &others, 40);
    write_for(&mut story, &others, 10)
}

#[test]
fn a_cold_start_ends_beside_a_node_that_loses_large_packets() {
    let refusals = refusals_after_a_cold_start(|story, from, to| story.lose_large_packets(from, to));
    assert_eq!(refusals, 0, "the majority refused");
}

#[test]
fn a_cold_start_ends_beside_a_node_whose_large_packets_stick_in_a_proxy() {
    assert_eq!(refusals_after_a_cold_start(|story, from, to| story.lose_large_packets_unseen(from, to)), 0);
}

#[test]
fn a_cold_start_ends_beside_a_node_whose_mtu_is_wrong() {
    assert_eq!(refusals_after_a_cold_start(|story, from, to| story.lose_large_segments(from, to)), 0);
}

/// Its root, which the operator prefers for roles, falls sick after 20 s. Returns the others too.
fn with_a_sick_favourite(nodes: usize) -> (Story, NodeId, Vec<NodeId>) {
    let favourite = NodeId(1);
    let mut story =
        Story::with(Setup { thorough: false, prefer_roles: [favourite].into(), ..Setup::new(nodes) });
    story.run_for(ms(20_000));
    assert_eq!(story.view().root, favourite);
    sicken(&mut story, favourite);
    let others = all_but(&story, favourite);
    (story, favourite, others)
}

#[test]
fn a_sick_hub_loses_its_roles_as_soon_in_an_old_view_as_in_a_young_one() {
    for nodes in [9, 16, 3] {
        let (mut story, _, others) = with_a_sick_favourite(nodes);
        let first = story.view().id;
        assert_eq!(write_for(&mut story, &others, 7), 0, "{nodes} nodes");
        assert_eq!(story.view().id.0, first.0 + 1, "{nodes} nodes");
    }
}

#[test]
fn a_sick_node_is_not_tried_again_until_its_links_are_mended() {
    let (mut story, sick, others) = with_a_sick_favourite(9);
    write_for(&mut story, &others, 12);
    let view = story.view();
    assert!(!view.holders.contains_key(&sick));
    assert_eq!(write_for(&mut story, &others, 150), 0);
    assert_eq!(story.view().id, view.id);
    story.heal();
    assert_eq!(write_for(&mut story, &others, 60), 0);
    assert!(story.view().holders.contains_key(&sick), "it was never tried again");
}

/// Each new connection passes a call, so no probe shows this fault.
#[test]
fn a_hub_whose_data_connections_keep_being_reset_loses_its_roles() {
    for nodes in [3, 5, 9] {
        let mut story = start(nodes);
        let hub = story.view().cells[0].hub;
        let others = all_but(&story, hub);
        let mut tickets = Vec::new();
        for step in 0..20_000 {
            others.iter().for_each(|&node| story.break_link(hub, node, Lane::Data));
            if step % 500 == 0 && step < 10_000 {
                tickets.push(story.submit(others[0], txn().add("berth", 1)));
            }
            story.run_for(ms(1));
        }
        let has_committed = |&ticket| story.outcome(ticket) == Some(Outcome::Committed);
        assert!(tickets.iter().all(has_committed), "{nodes} nodes\n{}", story.describe());
    }
}

/// While no majority has data links, the lead goes round, and may be with the sick node when the outage ends.
#[test]
fn a_sick_leader_gives_way_soon_however_long_the_outage_was() {
    let mut story = start(3);
    let (sound, away, sick) = (story.leader().unwrap(), NodeId(1), NodeId(2));
    sicken(&mut story, sick);
    let cut = story.isolate(&[away]);
    story.submit(sound, txn().add("berth", 1));
    story.run_for(ms(600_000));
    assert!(story.happens_within(ms(600_000), |story| story.leader() == Some(sound)));
    assert!(story.happens_within(ms(600_000), |story| story.leader() == Some(sick)));
    story.run_for(ms(20_000));
    assert!(story.leader() == Some(sick) && story.view().holders.keys().eq([&sick]), "{}", story.describe());
    story.mend(cut);
    story.run_for(ms(20_000));
    assert_eq!(write_for(&mut story, &[sound, away], 2), 0, "the majority refused\n{}", story.describe());
}

/// Whoever shares the roles loses the links to the others who do. No probe foresees that, so only the last resort serves.
#[test]
fn a_sick_leader_gives_way_when_only_the_last_resort_is_left() {
    for seed in 0..8 {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(15).seed(seed) });
        let sick = story.leader().unwrap();
        sicken(&mut story, sick);
        let client = story.plain_members().into_iter().rfind(|&node| node != sick).unwrap();
        let mut ticket = None;
        for step in 0..12_000 {
            let holders = Vec::from_iter(story.view().holders.keys().copied());
            for (at, &a) in holders.iter().enumerate() {
                holders[..at].iter().for_each(|&b| story.break_link(a, b, Lane::Data));
            }
            if step == 500 {
                ticket = Some(story.submit(client, txn().add("berth", 1)));
            }
            story.run_for(ms(1));
        }
        assert_ne!(story.leader(), Some(sick), "seed {seed}");
        assert_eq!(story.outcome(ticket.unwrap()), Some(Outcome::Committed), "seed {seed}");
    }
}
