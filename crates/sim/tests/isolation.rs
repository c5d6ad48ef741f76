//! A transaction that shares no object with a backlog does not wait for it, at its member, its hub or the root.
//!
//! Each story raises a backlog with the usual limits, beside two kinds of bystander. One wants cold objects, and comes
//! from the very member that has the backlog. The other wants a hot object of its own, and so is on the tour too.

use harbor_core::{NodeId, Settings};
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, Ticket, Txn, ms, txn};
use std::time::Duration;

const STEPS: usize = 1000;

/// Three sites of two cells, each with four nodes.
fn port(change: fn(&mut Settings)) -> Story {
    let setup = Setup::new(24).spread(3, 2).with(change).with(|settings| {
        settings.cell_size = Some(4);
        (settings.timing.epoch_interval, settings.timing.longest_epoch_interval) = (ms(4), ms(4));
    });
    Story::with(Setup { thorough: false, ..setup })
}

/// Who may submit the backlog: the bystanders' own member, or the node whose turn it is.
#[derive(Clone, Copy)]
struct Callers {
    own: NodeId,
    any: NodeId,
}

/// The p99 of each kind of bystander, while `raise` is called every millisecond. And what it submitted.
fn beside(raise: impl Fn(usize, Callers) -> Vec<(NodeId, Txn)>) -> ([Duration; 2], Story, Vec<Ticket>) {
    let mut story = port(|_| {});
    let (nodes, own) = (story.nodes(), story.plain_members()[0]);
    let (mut cold, mut hot, mut backlog) = (Vec::new(), Vec::new(), Vec::new());
    for step in 0..STEPS {
        let any = nodes[step * 7 % nodes.len()];
        backlog.extend(
            raise(step, Callers { own, any }).into_iter().map(|(node, body)| story.submit(node, body)),
        );
        cold.push(story.submit(own, txn().add(&format!("tug {step}"), 1)));
        hot.push(story.submit(any, txn().add("berth", 1)));
        story.run_for(ms(1));
    }
    let p99 = [cold, hot].map(|tickets| {
        let ended = tickets.into_iter().map(|ticket| {
            let ended = story.expect_commit(ticket);
            ended.ended_at - ended.submitted_at
        });
        let mut waits = Vec::from_iter(ended);
        waits.sort();
        waits[STEPS * 99 / 100]
    });
    (p99, story, backlog)
}

/// Returns the story, with the backlog still open.
#[track_caller]
fn expect_isolation(raise: impl Fn(usize, Callers) -> Vec<(NodeId, Txn)>) -> (Story, Vec<Ticket>) {
    let ((alone, ..), (waits, story, backlog)) = (beside(|_, _| Vec::new()), beside(raise));
    let open = backlog.iter().filter(|&&ticket| story.outcome(ticket).is_none()).count();
    assert!(open > 500, "only {open} are left of the backlog");
    assert!(
        waits[0] < alone[0] * 2 && waits[1] < alone[1] * 2,
        "cold and hot: {waits:?}, and {alone:?} alone"
    );
    (story, backlog)
}

fn burst(step: usize, node: NodeId, size: usize, body: impl Fn(usize) -> Txn) -> Vec<(NodeId, Txn)> {
    Vec::from_iter((0..if step == 100 { size } else { 0 }).map(|number| (node, body(number))))
}

fn lift(crane: usize, work_us: u64) -> Txn {
    txn().add(&format!("crane {crane}"), 1).work(Duration::from_micros(work_us))
}

#[test]
fn a_burst_of_tens_of_thousands_from_one_node_spares_bystanders() {
    let body = |number| lift(0, 30).add(&format!("box {number}"), 1);
    expect_isolation(|step, callers| burst(step, callers.own, 40_000, body));
    expect_isolation(|step, callers| burst(step, callers.any, 40_000, body));
}

#[test]
fn a_burst_of_undeclared_bodies_on_one_object_spares_bystanders() {
    let (mut story, backlog) = expect_isolation(|step, callers| {
        burst(step, callers.own, 20_000, |_| {
            txn().discover().add("crane 0", 1).work(Duration::from_micros(60))
        })
    });
    backlog.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("crane 0", 20_000);
}

#[test]
fn an_object_that_is_offered_more_than_it_can_do_spares_bystanders() {
    expect_isolation(|_, callers| vec![(callers.any, lift(0, 500)); 12]);
}

#[test]
fn an_object_that_undeclared_bodies_find_second_and_ask_too_much_of_spares_bystanders() {
    let body =
        |step, number| txn().discover().read(&format!("order {step}.{number}")).add("crane", 1).work(ms(1));
    expect_isolation(|step, callers| Vec::from_iter((0..15).map(|number| (callers.own, body(step, number)))));
}

#[test]
fn long_bodies_on_one_object_spare_bystanders() {
    for work_us in [20_000, 150_000, 700_000] {
        expect_isolation(|_, callers| vec![(callers.any, lift(0, work_us))]);
    }
}

#[test]
fn several_unrelated_hot_spots_spare_bystanders() {
    expect_isolation(|step, callers| {
        let mut all = burst(step, callers.own, 20_000, |number| lift(number % 8, 1000));
        all.extend((8..16).map(|crane| (callers.any, lift(crane, 2000))));
        all
    });
}

/// A hub needs two turns to see that a link is slow. After that the member is visited once in 3 s, and its
/// requests, which rest meanwhile, must leave the others their share at the hub.
fn expect_a_link_that_turns_slow_to_cost_little(cases: &[(usize, usize)], change: fn(&mut Settings)) {
    let (mut held_up, mut all) = (0, 0);
    for &(onset, from_afar) in cases {
        let mut story = port(change);
        let (members, far) = (story.view().cells[3].members.clone(), story.view().cells[0].hub);
        let (slow, mut others) =
            (*members.iter().find(|&&id| story.roles(id).is_empty()).unwrap(), Vec::new());
        for step in 0..4000 {
            if step == onset {
                story.slow(slow, ms(80));
            }
            // The root admits a request whose stack comes from afar, and the hub the others.
            let stack = format!("stack {}", if step % from_afar == 0 { step } else { 0 });
            story.submit(far, txn().add(&format!("stack {}", step + 20), 1));
            let member = members[step % members.len()];
            let ticket = story.submit(member, txn().add("berth", 1).add(&stack, 1));
            others.extend((member != slow).then_some(ticket));
            story.run_for(ms(1));
        }
        let waits = Vec::from_iter(others.into_iter().map(|ticket| {
            let ended = story.expect_commit(ticket);
            ended.ended_at - ended.submitted_at
        }));
        let longest = waits.iter().max().unwrap();
        assert!(*longest < ms(400), "one was held up for {longest:?}, from {onset} ms on");
        held_up += waits.iter().filter(|&&wait| wait > ms(100)).count();
        all += waits.len();
    }
    assert!(held_up < all / 8, "{held_up} of {all} were held up, the onsets included");
}

#[test]
fn a_link_that_turns_slow_costs_others_three_round_trips_at_most_and_then_a_small_share() {
    let cases = [(300, 1), (330, 1), (300, 2), (310, 3), (320, 5), (330, 7)];
    expect_a_link_that_turns_slow_to_cost_little(&cases, |_| {});
}

/// Sites have vertices from this distance on.
#[test]
fn a_link_that_turns_slow_costs_no_more_below_a_site_s_vertex() {
    expect_failure(508, "held up", || {
        let cases = [(300, 5), (315, 2), (335, 1)];
        expect_a_link_that_turns_slow_to_cost_little(&cases, |settings| settings.timing.widest_rtt = ms(5));
    });
}
