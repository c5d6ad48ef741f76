//! Runs one directory over one stretch of traffic, referees it, and keeps the score.
//!
//! The referee knows where every object really is. A directory that sends an object it does not have, or
//! runs a transaction without all of its objects, stops the run.

use crate::network::{Nanos, Network, Node, Path};
use crate::traffic::{Object, Traffic, Txn, TxnId};

/// A run is abandoned this long after its last transaction was due.
const PATIENCE: Nanos = 10_000_000_000;

pub trait Directory {
    type Message;

    /// Where an object lies at the start, if `writer` was the last to write it.
    fn resting_place(&self, writer: Node) -> Node {
        writer
    }
    fn submit(&mut self, world: &mut World<Self::Message>, txn: TxnId);
    fn handle(&mut self, world: &mut World<Self::Message>, message: Self::Message);
}

pub struct World<'a, M> {
    pub net: Network<M>,
    pub traffic: &'a Traffic,
    /// By object; `None` while it travels.
    places: Vec<Option<Node>>,
    last_writers: Vec<Node>,
    score: Score,
}

/// Covers only what came after the warm-up.
#[derive(Default)]
pub struct Score {
    /// By transaction, from due until run; `None` if it never ran.
    pub waits: Vec<Option<Nanos>>,
    pub moves: u64,
    /// The sum over all moves.
    pub paths: Path,
    pub aborts: u64,
    /// Packets that each node received while traffic was being offered.
    pub received: Vec<u64>,
}

pub fn run<D: Directory>(mut directory: D, traffic: &Traffic) -> Score {
    let last_writers: Vec<Node> = (0..traffic.objects).map(|object| traffic.first_writer(object)).collect();
    let mut world = World {
        net: Network::new(traffic.topology.clone(), traffic.seed),
        traffic,
        places: last_writers.iter().map(|&writer| Some(directory.resting_place(writer))).collect(),
        last_writers,
        score: Score { waits: vec![None; traffic.txns.len()], ..Score::default() },
    };
    let warm = traffic.txns.partition_point(|txn| txn.due < traffic.measured.start) as TxnId;
    world.offer(&mut directory, 0..warm);
    world.net.received.fill(0);
    world.offer(&mut directory, warm..traffic.txns.len() as TxnId);
    world.score.received = world.net.received.clone();
    world.run_until(&mut directory, traffic.measured.end + PATIENCE);

    let all_ran = world.score.waits.iter().all(Option::is_some);
    assert!(all_ran || world.net.next_arrival().is_some(), "deadlock: transactions wait, and nothing moves");
    world.score
}

impl<'a, M> World<'a, M> {
    pub fn txn(&self, txn: TxnId) -> &'a Txn {
        &self.traffic.txns[txn as usize]
    }

    pub fn is_here(&self, object: Object) -> bool {
        self.places[object as usize] == Some(self.net.here())
    }

    pub fn depart(&mut self, object: Object) {
        assert!(self.is_here(object), "object {object} was sent by a node that does not have it");
        self.places[object as usize] = None;
    }

    pub fn arrive(&mut self, object: Object) {
        let before = self.places[object as usize].replace(self.net.here());
        assert!(before.is_none(), "object {object} is in two places");
    }

    /// Runs a body, which takes no time. `paths` says how each of its objects was fetched.
    pub fn commit(&mut self, id: TxnId, paths: impl IntoIterator<Item = Path>) {
        let txn = self.txn(id);
        assert_eq!(self.net.here(), txn.node, "a transaction runs where it was submitted");
        for (&object, path) in txn.objects.iter().zip(paths) {
            assert!(self.is_here(object), "transaction {id} ran without object {object}");
            let moved = std::mem::replace(&mut self.last_writers[object as usize], txn.node) != txn.node;
            if moved && self.traffic.measured.contains(&txn.due) {
                self.score.moves += 1;
                self.score.paths.hops += path.hops;
                self.score.paths.delay += path.delay;
            }
        }
        let before = self.score.waits[id as usize].replace(self.net.now - txn.due);
        assert!(before.is_none(), "transaction {id} ran twice");
    }

    pub fn count_abort(&mut self, txn: TxnId) {
        self.score.aborts += u64::from(self.traffic.measured.contains(&self.txn(txn).due));
    }

    fn offer(&mut self, directory: &mut impl Directory<Message = M>, txns: std::ops::Range<TxnId>) {
        for id in txns {
            let txn = self.txn(id);
            self.run_until(directory, txn.due);
            self.net.begin_step(txn.due, txn.node);
            directory.submit(self, id);
            self.finish_step(directory);
        }
    }

    fn run_until(&mut self, directory: &mut impl Directory<Message = M>, time: Nanos) {
        while self.net.next_arrival().is_some_and(|arrival| arrival <= time) {
            self.net.deliver();
            self.finish_step(directory);
        }
    }

    fn finish_step(&mut self, directory: &mut impl Directory<Message = M>) {
        while let Some(message) = self.net.next_message() {
            directory.handle(self, message);
        }
    }
}
