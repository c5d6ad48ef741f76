//! Transactions that write objects of their own, and only read a popular one.

use super::*;
use harbor_sim::{Ticket, Txn};

fn invoice(number: usize) -> Txn {
    txn().read("tariff").add(&format!("invoice{number}"), 1)
}

fn new_tariff(_: usize) -> Txn {
    txn().add("tariff", 1)
}

/// A node has room for a small part of the backlog, so most of that waits at members, and the rest at the root.
fn three_cells() -> Story {
    Story::with(
        Setup::new(9)
            .spread(3, 1)
            .with(|settings| (settings.cell_size, settings.limits.open_txns) = (Some(3), 512)),
    )
}

/// Submits a backlog of one kind, and then one of the other kind on each node. Returns how much of the backlog has
/// committed by the time that they all have.
fn done_meanwhile(backlog: impl Fn(usize) -> Txn, count: usize, latecomer: fn(usize) -> Txn) -> f64 {
    let mut story = three_cells();
    let nodes = story.nodes();
    (0..40).for_each(|number| _ = story.submit(nodes[number % 9], new_tariff(number)));
    let backlog: Vec<Ticket> =
        (0..count).map(|number| story.submit(nodes[number % 9], backlog(number))).collect();
    story.run_for(ms(5));
    let latecomers =
        Vec::from_iter((0..9).map(|number| story.submit(nodes[number], latecomer(count + number))));
    latecomers.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    let done = backlog.iter().filter(|&&ticket| story.outcome(ticket).is_some()).count();
    backlog.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    done as f64 / count as f64
}

#[test]
fn a_backlog_of_an_objects_writers_does_not_starve_its_readers() {
    let done = done_meanwhile(|number| new_tariff(number).work(ms(1)), 4000, invoice);
    assert!(done < 0.4, "{done}");
}

#[test]
fn a_backlog_of_an_objects_readers_does_not_starve_its_writers() {
    let done = done_meanwhile(|number| invoice(number).work(ms(10)), 20_000, new_tariff);
    assert!(done < 0.4, "{done}");
}

#[test]
fn a_batch_has_a_hot_objects_writers_first() {
    let mut story = three_cells();
    let nodes = story.nodes();
    let bodies = (0..900).map(|number| if number % 2 == 0 { new_tariff(number) } else { invoice(number) });
    let tickets =
        Vec::from_iter(bodies.enumerate().map(|(number, body)| story.submit(nodes[number % 9], body)));
    let invoices = tickets.into_iter().skip(1).step_by(2);
    let tariffs: std::collections::BTreeSet<_> =
        invoices.map(|ticket| story.expect_commit(ticket).body.saw("tariff")).collect();
    assert!(tariffs.len() < 30, "the readers ran in {} groups", tariffs.len());
}
