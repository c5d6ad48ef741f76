//! Bodies that discover their objects within a snapshot.

use super::*;
use harbor_sim::random::{self, Campaign, Skew};
use harbor_sim::{Ticket, Txn};
use rayon::prelude::*;

const ACCOUNTS: usize = 200;
const FIRST: &str = "account 0";
const LAST: &str = "account 199";

fn accounts(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|number| format!("account {number}"))
}

fn sum() -> Txn {
    accounts(ACCOUNTS).fold(txn().discover(), |sum, name| sum.read(&name).work(ms(4)))
}

/// Returns once it is in its snapshot.
fn begin(story: &mut Story, node: NodeId, txn: Txn) -> Ticket {
    let ticket = story.submit(node, txn);
    story.run_until("it reads on", |story| story.reached(Rare::BodyReadsOnInSnapshot) > 0);
    ticket
}

fn transfer() -> Txn {
    txn().add(FIRST, -1).add(LAST, 1)
}

/// Its runs, and what it saw of those two.
fn result(story: &mut Story, ticket: Ticket) -> (u32, [i64; 2]) {
    let ended = story.expect_commit(ticket);
    (ended.runs, [FIRST, LAST].map(|name| ended.body.saw(name)))
}

#[test]
fn a_long_sum_sees_one_state_and_delays_no_writer() {
    let tell = |planted| {
        let (mut story, [here, there, ..]) = five_cells(|settings| settings.planted = planted);
        let member = member_of(&story, here);
        let sum = begin(&mut story, member, sum());
        (0..3).for_each(|_| _ = story.commit(there, transfer()));
        assert_eq!(story.outcome(sum), None);
        result(&mut story, sum)
    };
    assert_eq!([None, Some(Bug::ReadOnInThePresent)].map(tell), [(1, [0, 0]), (1, [0, 3])]);
}

#[test]
fn a_long_body_that_then_writes_or_confirms_is_checked_in_a_turn() {
    for body in [sum().add("total", 1), sum().reveal(LAST)] {
        let (mut story, [here, there, ..]) = five_cells(|_| {});
        let body = begin(&mut story, here, body);
        story.commit(there, txn().add(LAST, 1));
        assert_eq!(result(&mut story, body).1, [0, 1]);
    }
}

#[test]
fn a_long_body_is_checked_though_it_writes_only_what_it_has_declared() {
    let (mut story, [here, there, ..]) = five_cells(|_| {});
    let start = txn().add("total", 1).discover();
    let body =
        begin(&mut story, here, accounts(ACCOUNTS).fold(start, |sum, name| sum.read(&name).work(ms(1))));
    story.commit(there, txn().add("total", 10));
    story.expect_commit(body);
    story.expect("total", 11);
}

#[test]
fn a_reader_takes_a_new_snapshot_if_the_homes_run_out_of_room_or_the_view_ends() {
    for ends_view in [false, true] {
        let mut story = Story::with(Setup::new(5).with(|settings| settings.limits.window_bytes = 64 << 10));
        let (hub, member) = story.hub_and_member();
        let sum = begin(&mut story, member, sum());
        story.commit(hub, transfer());
        match ends_view {
            true => story.kill(hub),
            false => (0..5).for_each(|_| _ = story.commit(hub, txn().add("chart", 1).padded_to(100_000))),
        }
        assert_eq!(result(&mut story, sum), (2, [-1, 1]));
        assert_eq!(story.reached(Rare::SnapshotNoLongerKept), u64::from(!ends_view));
    }
}

/// A sum of more bytes than a transaction may have. It has begun again as a long read, and is halfway.
fn long_read(planted: Option<Bug>, body: fn(Txn) -> Txn) -> (Story, NodeId, Ticket) {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.planted = planted));
    let (hub, member) = story.hub_and_member();
    for name in accounts(ACCOUNTS).skip(1).take(70) {
        story.commit(hub, txn().add(&name, 1).padded_to(1 << 20));
    }
    let ticket = story.submit(member, body(sum()));
    story
        .run_until("it is halfway", |story| story.reached(Rare::BodyReadsOnInSnapshot) > ACCOUNTS as u64 / 2);
    (story, hub, ticket)
}

#[test]
fn a_long_read_sees_one_state_though_its_snapshot_is_lost() {
    let tell = |planted, ends_view| {
        let (mut story, hub, sum) = long_read(planted, Txn::reading_long);
        story.commit(hub, transfer());
        if ends_view {
            story.kill(hub);
        }
        result(&mut story, sum)
    };
    assert_eq!([tell(None, false), tell(None, true)], [(2, [0, 0]), (3, [-1, 1])]);
    assert_eq!(tell(Some(Bug::ReadLongAcrossSnapshots), true).1, [0, 1]);
}

#[test]
fn a_long_read_that_comes_to_write_is_too_large() {
    let (mut story, _, sum) = long_read(None, |sum| sum.reading_long().add("total", 1));
    story.run_until("it ends", |story| story.outcome(sum).is_some());
    assert_eq!(story.outcome(sum), Some(harbor_sim::Outcome::Failed(harbor_core::client::Failure::TooLarge)));
    story.expect("total", 0);
}

#[test]
fn ten_times_the_discoveries_take_ten_times_the_work() {
    for (nodes, writes) in [(1, false), (1, true), (9, false), (9, true)] {
        let [few, many] = [300, 3000].map(|count| {
            let mut story = Story::new(nodes);
            let step = |body: Txn, name: String| if writes { body.add(&name, 1) } else { body.read(&name) };
            let ended = story.commit(NodeId(nodes as u16 - 1), accounts(count).fold(txn().discover(), step));
            (ended.trace.total(), story.counters().objects_handled)
        });
        assert!(many.0 <= few.0 * 12 && many.1 <= few.1 * 12, "{few:?}, and then {many:?}");
    }
}

#[test]
fn a_long_sum_that_is_repeated_takes_few_trips_and_ends_in_a_snapshot() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    let sum = || accounts(3000).fold(txn().discover(), |sum, name| sum.read(&name));
    story.commit(member, sum());
    story.commit(hub, txn().set("account 2999", 7));
    assert_eq!(story.commit(member, sum()).body.saw("account 2999"), 7);
    assert!((3000..3020).contains(&story.reached(Rare::BodyAsksForMoreObjects)));
    assert_eq!(story.counters().snapshot_commits, 2);
}

fn read_on_at_once(setup: &mut Setup) {
    setup.settings.limits.discoveries_in_turns = 0;
}

#[test]
fn random_runs_keep_the_promises_though_every_discovery_is_in_a_snapshot() {
    for skew in [Skew::None, Skew::Waiting, Skew::Collections, Skew::Guests] {
        let campaign = Campaign::run(0..40, skew, read_on_at_once, |_| {});
        assert!(campaign.failed.is_empty(), "{campaign}");
        assert!(campaign.rare.contains_key(Rare::BodyReadsOnInSnapshot.text()), "{campaign}");
    }
}

#[test]
fn random_runs_catch_a_home_that_keeps_no_old_values() {
    let plant = |setup: &mut Setup| {
        read_on_at_once(setup);
        setup.settings.planted = Some(Bug::ReadOnInThePresent);
    };
    let is_caught = |seed| {
        random::run(seed, Skew::None, plant).is_err()
            && random::run(seed, Skew::None, read_on_at_once).is_ok()
    };
    assert!((0..300).par_bridge().any(is_caught));
}
