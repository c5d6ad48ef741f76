//! A minority whose links turn very slow, but never fall silent. The majority must not wait for it.

use harbor_core::NodeId;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, txn};
use std::time::Duration;

/// The longest that a quick node waits for a commit, while all nodes contend for a few objects.
fn longest_wait(story: &mut Story, slow: &[NodeId], span: Duration) -> Duration {
    let (nodes, end) = (story.nodes(), story.now() + span);
    let mut tickets = Vec::new();
    for (number, &node) in nodes.iter().cycle().enumerate() {
        if story.now() >= end {
            break;
        }
        let ticket = story.submit(node, txn().add(&format!("berth {}", number % 17), 1));
        tickets.extend((!slow.contains(&node)).then_some(ticket));
        story.run_for(ms(25));
    }
    let waits = tickets.into_iter().map(|ticket| {
        let ended = story.expect_commit(ticket);
        ended.ended_at - ended.submitted_at
    });
    waits.max().expect("some node is quick")
}

/// The largest minority: the leader if it is to be among them, then role holders.
fn minority(story: &Story, with_leader: bool) -> Vec<NodeId> {
    let (mut nodes, view, leader) = (story.nodes(), story.view(), story.leader().unwrap());
    nodes.sort_by_key(|&id| ((id == leader) != with_leader, !view.holders.contains_key(&id)));
    nodes.truncate(view.f());
    nodes
}

fn expect_no_office(story: &Story, slow: &[NodeId]) {
    assert!(slow.iter().all(|&id| story.roles(id).is_empty()), "{slow:?} are slow\n{}", story.describe());
}

/// Half of what a node waits before it concludes that it is cut off.
const BEARABLE: Duration = Duration::from_secs(4);

#[test]
fn a_slow_leader_does_not_stall_the_majority_however_new_it_is() {
    for (size, in_office) in [(3, ms(100)), (3, ms(10_000)), (9, ms(100)), (24, ms(10_000)), (60, ms(100))] {
        let mut story = Story::with(Setup::new(size).spread(3, 1));
        story.run_for(in_office);
        let slow = minority(&story, true);
        slow.iter().for_each(|&id| story.slow(id, ms(225)));
        let wait = longest_wait(&mut story, &slow, ms(10_000));
        assert!(wait < BEARABLE, "{wait:?} on {size} nodes");
        expect_no_office(&story, &slow);
    }
}

#[test]
fn a_leader_that_turns_slow_alone_ends_no_view() {
    for (size, delay) in [(3, 225), (9, 225), (9, 300), (60, 225), (200, 225)] {
        let mut story = Story::with(Setup::new(size).spread(3, 1));
        story.run_for(ms(1000));
        let (leader, view) = (story.leader().unwrap(), story.view());
        assert!(!view.holders.contains_key(&leader));
        story.slow(leader, ms(delay));
        story.run_for(ms(5000));
        expect_no_office(&story, &[leader]);
        assert_eq!(story.view().id, view.id, "on {size} nodes");
    }
}

#[test]
fn role_holders_that_are_slow_but_never_silent_lose_their_roles() {
    let mut story = Story::with(Setup::new(24).spread(3, 1));
    let slow = minority(&story, false);
    slow.iter().for_each(|&id| story.slow(id, ms(150)));
    let wait = longest_wait(&mut story, &slow, ms(10_000));
    assert!(wait < BEARABLE, "{wait:?}");
    expect_no_office(&story, &slow);
}

#[test]
fn where_every_link_is_slow_the_view_stays_and_leaders_seldom_change() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    let view = story.view().id;
    story.nodes().into_iter().for_each(|id| story.slow(id, ms(50)));
    story.run_for(ms(60_000));
    story.commit(NodeId(0), txn().add("berth", 1));
    assert_eq!(story.view().id, view);
    assert!(story.reached(Rare::Elected) < 15, "{:?}", story.counters().rare);
}

#[test]
fn a_link_too_slow_for_any_turn_costs_one_fencing() {
    let mut story = Story::with(Setup::new(5).with(|settings| settings.timing.turn_deadline = ms(1)));
    let (hub, member) = story.hub_and_member();
    // Too little to cost the hub its role.
    story.slow(hub, ms(40));
    for _ in 0..5 {
        assert_eq!(story.commit(member, txn().add("berth", 1)).trace.retries, 0);
    }
    assert_eq!(story.counters().fencings, 1);
}

#[test]
fn a_minority_that_stays_slow_costs_one_view_and_soon_holds_nobody_up_for_long() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    let (slow, view) = (minority(&story, true), story.view().id);
    slow.iter().for_each(|&id| story.slow(id, ms(300)));
    let wait = longest_wait(&mut story, &slow, ms(30_000));
    assert!(wait < BEARABLE, "{wait:?}");
    assert_eq!(story.view().id.0, view.0 + 1);
}

#[test]
fn k_falls_if_no_epoch_could_be_durable_without_a_slow_member() {
    let mut story = Story::with(Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(9)));
    let (slow, hub) = (story.plain_members()[..4].to_vec(), story.view().cells[0].hub);
    slow.iter().for_each(|&id| story.slow(id, ms(150)));
    story.run_for(ms(3000));
    let log = story.commit(hub, txn().add("berth", 1)).trace.log;
    assert!(log < ms(100), "{log:?}");
}

/// Reads and writes a few keys, most of which many others want too.
fn contended(rng: &mut fastrand::Rng) -> Txn {
    let reads = rng.usize(0..4);
    (0..reads + rng.usize(usize::from(reads == 0)..3)).fold(txn(), |body, step| {
        let keys = [0..3, 3..40, 3..40, 40..10_000][rng.usize(0..4)].clone();
        let key = format!("key {}", rng.u32(keys));
        if step < reads { body.read(&key) } else { body.add(&key, 1) }
    })
}

/// Four nodes of nine turn slow. Each of 800 clients looks every 20 ms whether it has had its answer, and then asks
/// again. Those of the slow nodes set this `deadline`. Returns the slow nodes too.
fn crowd(cell_size: usize, steps: usize, deadline: Option<Duration>) -> (Story, Vec<NodeId>, Vec<Ticket>) {
    let setup = Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(cell_size));
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let (nodes, mut rng) = (story.nodes(), fastrand::Rng::with_seed(1));
    let mut slow = nodes.clone();
    slow.sort_by_key(|&id| story.roles(id).len());
    slow.truncate(4);
    let (mut clients, mut tickets) = ([None; 800], Vec::new());
    for step in 0..steps {
        if step == 50 {
            slow.iter().for_each(|&id| story.slow(id, ms(155)));
        }
        for (number, open) in clients.iter_mut().enumerate() {
            if open.is_none_or(|ticket| story.outcome(ticket).is_some()) {
                let (node, body) = (nodes[number % 9], contended(&mut rng));
                let body = deadline.filter(|_| slow.contains(&node)).into_iter().fold(body, Txn::deadline_in);
                tickets.push(*open.insert(story.submit(node, body)));
            }
        }
        story.run_for(ms(20));
    }
    (story, slow, tickets)
}

#[test]
fn slow_members_with_many_clients_do_not_jam_the_wait_queues() {
    for cell_size in [9, 3] {
        let (mut story, slow, tickets) = crowd(cell_size, 1000, Some(ms(4000)));
        for ticket in tickets {
            let ended = story.wait_for(ticket);
            let wait = ended.ended_at - ended.submitted_at;
            assert!(wait < ms(10_000), "{wait:?} in cells of {cell_size}");
            let is_late = ended.outcome == Outcome::Failed(Failure::DeadlineMissed) && wait >= ms(4000);
            assert!(ended.outcome == Outcome::Committed || (slow.contains(&ended.node) && is_late));
        }

        slow.iter().for_each(|&id| story.slow(id, Duration::ZERO));
        story.run_for(ms(2000));
        slow.iter().for_each(|&id| _ = story.commit(id, txn().add("key 0", 1)));
    }
}

/// In a minute nearly all of their transactions grow old.
#[test]
fn slow_members_with_no_deadlines_neither_jam_the_wait_queues_nor_starve() {
    for cell_size in [9, 3] {
        let (mut story, slow, tickets) = crowd(cell_size, 3000, None);
        let (healed, mut starved) = (story.now(), slow.clone());
        slow.iter().for_each(|&id| story.slow(id, Duration::ZERO));
        for ticket in tickets {
            let ended = story.expect_commit(ticket);
            let wait = ended.ended_at - ended.submitted_at;
            assert!(wait < ms(10_000) || slow.contains(&ended.node), "{wait:?} in cells of {cell_size}");
            assert!(ended.ended_at - healed < ms(10_000), "{wait:?} in cells of {cell_size}");
            starved.retain(|&id| !(id == ended.node && wait > ms(20_000) && ended.ended_at < healed));
        }
        assert_eq!(starved, [], "no old transaction of theirs was served, in cells of {cell_size}");
    }
}

#[test]
fn a_member_whose_link_has_recovered_is_served_though_wait_queues_stay_long() {
    let mut story = Story::with(Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(3)));
    let mut nodes = story.nodes();
    nodes.sort_by_key(|&id| story.roles(id).len());
    let member = nodes.remove(0);
    story.slow(member, ms(155));
    (0..8).for_each(|number| _ = story.commit(member, txn().add(&format!("crane {number}"), 1)));

    // Three long bodies always want the berth, so a turn on it comes too late for a slow member.
    let (mut clients, mut tickets) = ([None; 3], Vec::new());
    for step in 0..1500 {
        for (open, &node) in clients.iter_mut().zip(&nodes) {
            if open.is_none_or(|ticket| story.outcome(ticket).is_some()) {
                *open = Some(story.submit(node, txn().add("berth", 1).work(ms(1500))));
            }
        }
        if step == 500 {
            story.slow(member, Duration::ZERO);
        }
        if step % 25 == 0 {
            tickets.push(story.submit(member, txn().add("berth", 1)));
        }
        story.run_for(ms(20));
    }
    assert!(story.reached(Rare::SlowMemberRequestRests) > 0);
    tickets.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
}

#[test]
fn where_nothing_is_in_its_way_a_slow_member_may_take_as_many_trips_as_it_needs() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    let member = story.plain_members()[0];
    story.slow(member, ms(300));
    let body = (0..12).fold(txn().discover(), |body, number| body.read(&format!("crane {number}")));
    let ended = story.commit(member, body);
    assert!(ended.ended_at - ended.submitted_at > ms(7000));
}

#[test]
fn a_member_that_turns_slow_in_a_long_wait_queue_is_answered_by_its_deadline() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    let [member, holder, ..] = story.plain_members()[..] else { panic!("nine nodes have plain members") };
    // A long body loses two runs. Its third has a turn that is not taken away.
    story.submit(holder, txn().add("berth", 1).work(ms(4900)).revocable());
    for _ in 0..2 {
        story.run_for(ms(2000));
        story.submit(member, txn().add("berth", 1));
        story.run_for(ms(2950));
    }
    let slow = story.submit(member, txn().add("berth", 1).deadline_in(ms(4000)));
    let quick = story.submit(holder, txn().add("berth", 1));
    story.run_for(ms(100));
    story.slow(member, ms(300));
    let ended = story.wait_for(slow);
    assert_eq!(ended.outcome, Outcome::Failed(Failure::DeadlineMissed));
    assert!(ended.ended_at - ended.submitted_at < ms(4500));
    story.expect_commit(quick);
}

/// With one hub for all sites, most members are far from it. That is no fault, and never ends.
#[test]
fn a_member_that_is_merely_far_away_is_refused_nothing() {
    for (nodes, far) in [(3, ms(150)), (5, ms(150)), (3, ms(300))] {
        let mut setup = Setup::new(nodes).spread(nodes, 1).with(|settings| settings.cell_size = Some(nodes));
        (setup.network.wide_rtt, setup.settings.timing.widest_rtt) =
            (far, far.mul_f64(1.0 + setup.network.jitter));
        let mut story = Story::with(setup);
        for _ in 0..20 {
            let asks = story.nodes().into_iter().flat_map(|node| (0..8).map(move |number| (node, number)));
            let add = |number| {
                txn().add(&format!("berth {}", number % 3), 1).add(&format!("crane {}", number % 2), 1)
            };
            let tickets = Vec::from_iter(asks.map(|(node, number)| story.submit(node, add(number))));
            tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
        }
    }
}

#[test]
fn distant_sites_each_have_a_hub_however_few_their_nodes() {
    for (far, hubs) in [(ms(4), 1), (ms(10), 3), (ms(150), 3)] {
        let mut setup = Setup::new(5).spread(3, 1);
        (setup.network.wide_rtt, setup.settings.timing.widest_rtt) = (far, far);
        assert_eq!(Story::with(setup).view().cells.len(), hubs);
    }
}

/// Otherwise a link that is good for only a second or two at a time might never be used.
#[test]
fn the_requests_of_a_member_whose_link_has_recovered_rest_no_longer() {
    let mut story = Story::with(Setup::new(9).spread(3, 1).with(|settings| settings.cell_size = Some(3)));
    let mut nodes = story.nodes();
    nodes.sort_by_key(|&id| story.roles(id).len());
    let member = nodes.remove(0);
    story.slow(member, ms(40));
    (0..8).for_each(|number| _ = story.commit(member, txn().add(&format!("crane {number}"), 1)));

    let (mut tickets, mut healed) = (Vec::new(), story.now());
    for step in 0..1000 {
        story.submit(nodes[step % nodes.len()], txn().add("berth", 1));
        if step == 300 {
            story.slow(member, Duration::ZERO);
            healed = story.now();
        }
        if step % 20 == 0 {
            tickets.push(story.submit(member, txn().add("berth", 1)));
        }
        story.run_for(ms(5));
    }
    assert!(story.reached(Rare::SlowMemberRequestRests) > 1);
    for ticket in tickets {
        let ended = story.expect_commit(ticket);
        let wait = ended.ended_at - ended.submitted_at.max(healed);
        assert!(wait < ms(700), "{wait:?}");
    }
}
