//! A workload file's transactions, drawn once, so that every directory meets exactly the same ones.

use crate::network::{Nanos, Node, Place, Topology};
use anyhow::ensure;
use harbor_workload::{AccessKind, Arrivals, Generator, Micros, Workload};
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Range;

pub type Object = u32;
/// An index into [`Traffic::txns`], so a lower one is older.
pub type TxnId = u32;

pub struct Traffic {
    pub topology: Topology,
    pub objects: Object,
    pub seed: u64,
    /// In order of time, the warm-up's first.
    pub txns: Vec<Txn>,
    pub measured: Range<Nanos>,
}

pub struct Txn {
    pub due: Nanos,
    pub node: Node,
    pub stream: u16,
    /// Highest first. The workloads' hot objects have low numbers, so a rival that takes objects in this order
    /// holds the hot ones for the shortest time.
    pub objects: SmallVec<[Object; 8]>,
}

impl Traffic {
    pub fn new(workload: &Workload, seed: u64) -> anyhow::Result<Traffic> {
        let plain = workload
            .streams
            .iter()
            .all(|stream| stream.reads[1] == 0 && stream.access == AccessKind::Declared);
        ensure!(plain && workload.faults.is_empty(), "only declared writes are modelled, and no faults");
        let writes = workload.streams.iter().all(|stream| stream.writes[0] > 0);
        ensure!(writes, "every transaction must write something");
        ensure!(workload.nodes >= 3 * workload.network.sites, "every site needs three nodes or more");

        let clock = |time: Micros| (time - workload.begin()) as Nanos * 1000;
        let mut txns = Vec::new();
        for node in 0..workload.nodes {
            let generator = Generator::new(workload, seed, node);
            txns.extend(Arrivals::new(workload, seed, node).map(|arrival| {
                let transaction = generator.transaction(arrival);
                let mut objects: SmallVec<_> = transaction.declared().map(|access| access.object).collect();
                objects.sort_by(|a: &Object, b| b.cmp(a));
                Txn { due: clock(arrival.due), node: node as Node, stream: arrival.stream, objects }
            }));
        }
        // A burst is due all at once. Its ages must not follow the nodes' numbers, or they would be a tour.
        txns.sort_by_key(|txn| (txn.due, scatter(txn.objects[0].into())));
        let measured = clock(0)..clock(workload.end());
        Ok(Traffic { topology: topology(workload), objects: workload.objects, seed, txns, measured })
    }

    /// Objects start scattered, as a long run without locality would leave them.
    pub fn first_writer(&self, object: Object) -> Node {
        (scatter(self.seed << 32 | u64::from(object)) % self.topology.nodes() as u64) as Node
    }
}

fn scatter(number: u64) -> u64 {
    let hash = |number: u64| rustc_hash::FxBuildHasher.hash_one(number);
    hash(hash(number))
}

fn topology(workload: &Workload) -> Topology {
    let (layout, rtt) = (workload.topology(), workload.network.rtt_ms);
    let place = |node| Place { site: layout.site_of(node), rack: layout.rack_of(node) };
    let [rack_rtt, site_rtt, wide_rtt] = [rtt.rack, rtt.site, rtt.wide].map(|ms| (ms * 1e6) as Nanos);
    let places = (0..workload.nodes).map(place).collect();
    Topology { places, rack_rtt, site_rtt, wide_rtt, jitter: workload.network.jitter }
}
