//! Bursts of large objects: more than fit in one packet, or in one link's queue.

use crate::{Cluster, TIMEOUT};
use harbor::{Error, Failure, Harbor, Result, Tx};
use std::sync::mpsc;

const OBJECTS: usize = 300;
const BYTES: usize = 1_000_000;

/// Two cells of two. A node of each wants it all, and is not its hub.
fn cluster() -> (Cluster, Vec<Harbor>) {
    let cluster = Cluster::start(4, |config, _| {
        config.settings.cell_size = Some(2);
        // With a long timeout, only an overflowing link ends the view, and no slow machine does.
        config.settings.suspect_after_ms = Some(10_000.0);
        // The lease would grow with it, and hide a stall.
        config.settings.give_up_after_ms = Some(8000.0);
    });
    let view = cluster.nodes[0].internal().view().unwrap();
    let member_of = |cell: &harbor_core::views::Cell| {
        let member = cell.members.iter().find(|&&member| member != cell.hub).unwrap();
        cluster.nodes[usize::from(member.0)].clone()
    };
    let members = view.cells.iter().map(member_of).collect();
    (cluster, members)
}

fn key(number: usize) -> String {
    format!("chart/{number}")
}

/// One transaction for each of these objects, all at once.
fn burst(
    node: &Harbor,
    objects: &[usize],
    body: fn(&mut Tx, usize) -> Result<()>,
) -> Vec<(usize, Result<()>)> {
    let (tell, told) = mpsc::channel();
    for &number in objects {
        let (transaction, tell) = (node.transaction().writes([key(number)]), tell.clone());
        transaction.submit(move |tx| body(tx, number), move |result, _| _ = tell.send((number, result)));
    }
    objects.iter().map(|_| told.recv_timeout(TIMEOUT).expect("the cluster is stuck")).collect()
}

fn write(tx: &mut Tx, number: usize) -> Result<()> {
    tx.set_raw(key(number), vec![number as u8; BYTES])
}

fn check(tx: &mut Tx, number: usize) -> Result<()> {
    assert_eq!(tx.get_raw(key(number))?.map(|bytes| (bytes.len(), bytes[0])), Some((BYTES, number as u8)));
    Ok(())
}

#[test]
fn large_objects_that_are_all_wanted_at_once_break_no_link() {
    let (_cluster, members) = cluster();
    let view = members[0].internal().view().unwrap();
    let broken: Vec<_> = members.iter().map(|member| member.inspect().usage().links_broken).collect();
    let all: Vec<usize> = (0..OBJECTS).collect();
    burst(&members[1], &all, write).into_iter().for_each(|(_, result)| result.unwrap());
    for member in &members {
        burst(member, &all, check).into_iter().for_each(|(_, result)| result.unwrap());
    }
    // Undeclared, they are a long read.
    let all_at_once = |tx: &mut Tx| tx.prefetch((0..OBJECTS / 2).map(key), harbor::Mode::Read);
    members[0]
        .atomically(move |tx| {
            all_at_once(tx).and_then(|()| (0..OBJECTS / 2).try_for_each(|it| check(tx, it)))
        })
        .unwrap();
    let whole = members[0].transaction().reads(all.iter().copied().map(key)).run(|_| Ok(()));
    assert!(matches!(whole, Err(Error::Failed(Failure::TooLarge))), "{whole:?}");
    assert_eq!(members[0].internal().view().unwrap().id, view.id);
    assert_eq!(
        members.iter().map(|member| member.inspect().usage().links_broken).collect::<Vec<_>>(),
        broken
    );
}
