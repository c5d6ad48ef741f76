//! Transactions with many objects. However many come at once, each poll works on only a few.

use harbor_core::client::MAX_RETRIES;
use harbor_core::settings::Scheduler;
use harbor_core::{NodeId, Rare};
use harbor_sim::{Setup, Story, Ticket, Txn, ms, reader, txn};

const WIDTH: usize = 1000;
/// Six parts, each with a quota of less than one such transaction, and room for narrow ones beside them.
const MOST_IN_A_POLL: u64 = 8 * WIDTH as u64;

fn story(nodes: usize, cell_size: usize) -> Story {
    let setup = Setup::new(nodes).with(|settings| {
        (settings.cell_size, settings.limits.window_objects) = (Some(cell_size), 3 * WIDTH);
    });
    Story::with(Setup { thorough: false, ..setup })
}

fn each(first: Txn, prefix: &str, step: impl Fn(Txn, &str) -> Txn) -> Txn {
    (0..WIDTH).fold(first, |txn, number| step(txn, &format!("{prefix}/{number}")))
}

fn add_to_all(prefix: &str) -> Txn {
    each(txn(), prefix, |txn, name| txn.add(name, 1))
}

fn submit_all(story: &mut Story, nodes: &[NodeId], count: usize, body: impl Fn(usize) -> Txn) -> Vec<Ticket> {
    (0..count).map(|number| story.submit(nodes[number % nodes.len()], body(number))).collect()
}

#[track_caller]
fn expect_short_polls(story: &mut Story, tickets: Vec<Ticket>) {
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.longest_poll() <= MOST_IN_A_POLL, "one poll worked on {} objects", story.longest_poll());
}

#[test]
fn a_burst_of_wide_transactions_is_spread_over_many_polls() {
    for (nodes, cell_size) in [(1, 1), (3, 3), (24, 2)] {
        let mut story = story(nodes, cell_size);
        let (nodes, view) = (story.nodes(), story.view().id);
        let tickets = submit_all(&mut story, &nodes, 72, |ship| add_to_all(&format!("ship{ship}")));
        expect_short_polls(&mut story, tickets);
        assert_eq!(story.view().id, view);
    }
}

#[test]
fn a_new_view_asks_for_a_backlog_of_wide_transactions_a_few_at_a_time() {
    let mut story = story(5, 5);
    let (hub, member) = story.hub_and_member();
    story.kill(hub);
    let body = |ship| match ship % 3 {
        0 => add_to_all(&format!("ship{ship}")),
        1 => each(reader(), &format!("ship{ship}"), Txn::read),
        _ => each(txn().discover(), &format!("ship{ship}"), |txn, name| txn.set(name, 1)),
    };
    let tickets = submit_all(&mut story, &[member], 60, body);
    expect_short_polls(&mut story, tickets);
}

#[test]
fn wide_readers_that_one_writer_lets_go_are_spread_over_many_polls() {
    let mut story = story(12, 12);
    let nodes = story.nodes();
    let mut tickets = vec![story.submit(nodes[0], add_to_all("slot").work(ms(2000)))];
    story.run_for(ms(50));
    tickets.extend(submit_all(&mut story, &nodes, 48, |_| each(txn(), "slot", Txn::read)));
    expect_short_polls(&mut story, tickets);
}

#[test]
fn a_narrow_transaction_does_not_wait_for_wide_ones() {
    let mut story = story(3, 3);
    let (_, member) = story.hub_and_member();
    let wide = submit_all(&mut story, &[member], 30, |_| add_to_all("slot").work(ms(50)));
    story.commit(member, txn().add("berth", 1));
    assert!(wide.iter().filter(|&&ticket| story.outcome(ticket).is_some()).count() < 3);
}

/// Each fills its member's window, so the next must wait. It is weighed a few times, and not once for each object.
#[test]
fn large_transactions_on_the_same_objects_cost_their_hub_no_more_than_on_different_ones() {
    for window_objects in [3 * WIDTH, 512 * WIDTH] {
        let setup = Setup::new(3).with(|settings| {
            (settings.limits.window_bytes, settings.limits.window_objects) = (64 << 10, window_objects);
        });
        let mut story = Story::with(Setup { thorough: false, ..setup });
        let (hub, member) = story.hub_and_member();
        // They must be large already when the first turn is weighed.
        story.commit(hub, add_to_all("slot").padded_to(100));
        let tickets = submit_all(&mut story, &[member], 8, |_| add_to_all("slot").padded_to(100));
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
        let objects = story.counters().objects_handled;
        assert!(objects < 8 * 20 * WIDTH as u64, "{objects} objects were worked on");
    }
}

/// There is no room to keep their runs, so each discovery costs a retry, and they all queue for the token.
#[test]
fn a_new_view_asks_again_for_the_priority_token_a_few_at_a_time() {
    let setup = Setup::new(5).with(|settings| {
        (settings.limits.window_bytes, settings.limits.window_objects) = (1 << 10, 3 * WIDTH);
    });
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let (hub, member) = story.hub_and_member();
    story.commit(hub, add_to_all("slot"));
    let tickets = submit_all(&mut story, &[member], 30, |ship| {
        let body = each(txn(), "slot", Txn::read).discover();
        (0..8).fold(body, |body, step| body.read(&format!("plan {ship}.{step}"))).work(ms(100))
    });
    story.run_until("many have come to the token", |story| story.counters().retries >= 6 * 25);
    assert!(story.reached(Rare::RunDroppedToSaveMemory) >= 6 * 25);
    story.kill(hub);
    tickets.iter().for_each(|&ticket| assert!(story.expect_commit(ticket).trace.retries <= MAX_RETRIES));
    expect_short_polls(&mut story, tickets);
}

#[test]
fn wide_waiters_are_woken_a_few_at_a_time() {
    for changes_view in [false, true] {
        let mut story = story(5, 5);
        let (hub, member) = story.hub_and_member();
        let body = |_| each(txn(), "slot", Txn::read).await_value("gate", 1..=1);
        let tickets = submit_all(&mut story, &[member], 60, body);
        story.run_for(ms(2000));
        if changes_view {
            story.kill(hub);
        }
        story.commit(member, txn().set("gate", 1));
        expect_short_polls(&mut story, tickets);
    }
}

/// A body that draws new objects in each run, as one that makes a collection large does, would otherwise never end.
#[test]
fn bug_2460_under_a_rival_scheduler_too_the_token_ends_runs_that_are_dropped_for_room() {
    let setup = Setup::new(5).with(|settings| {
        (settings.limits.window_bytes, settings.scheduler) = (1 << 10, Scheduler::Backoff);
    });
    let mut story = Story::with(setup);
    let (hub, member) = story.hub_and_member();
    story.commit(hub, txn().add("chart", 1).padded_to(10 << 10));
    let takes_all_room = story.submit(member, txn().read("chart").add("berth", 1).work(ms(1000)));
    story.run_for(ms(50));
    let plans = (0..100).map(|step| format!("plan {step}"));
    let body = plans.fold(txn().read("chart").add("crane", 1).discover(), |body, plan| body.read(&plan));
    let retries = story.commit(member, body).trace.retries;
    assert!(story.reached(Rare::RunDroppedToSaveMemory) > 0);
    assert!(retries <= MAX_RETRIES, "{retries} retries");
    story.expect_commit(takes_all_room);
}
