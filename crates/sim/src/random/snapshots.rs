//! Takes snapshots while the traffic runs, and enters each in the history as one large reader.

use super::dice::Dice;
use crate::World;
use crate::clients::{Clients, Job, check_shadow, id_of, shadow_of};
use fastrand::Rng;
use harbor_core::ledger::{Scan, ScanId};
use harbor_core::{NodeId, ObjectId, Value};
use harbor_workload::{Micros, Outcome};
use std::collections::BTreeMap;

pub(super) struct Snapshots {
    rng: Rng,
    objects: u32,
    shadowed: u32,
    walk: Option<Walk>,
    pub completed: u64,
}

struct Walk {
    node: NodeId,
    scan: Scan,
    /// The snapshot is no older than this.
    fresh_as_of: Micros,
    asked: ScanId,
    found: BTreeMap<ObjectId, Value>,
}

impl Snapshots {
    pub fn new(rng: Rng, objects: u32, shadowed: u32) -> Snapshots {
        Snapshots { rng, objects, shadowed, walk: None, completed: 0 }
    }

    pub fn is_walking(&self) -> bool {
        self.walk.is_some()
    }

    /// Begins a walk, unless one is under way or the node has yet to acknowledge anything. A live walk counts
    /// as a snapshot too, so ask for one only while nothing is written.
    pub fn begin(&mut self, world: &mut World<Job>, clients: &Clients, node: NodeId, scan: Scan) {
        // A snapshot need only include what this process has acknowledged, and so all that came before that.
        let started = clients.micros(world.started_at(node));
        let log = clients.logs.get(usize::from(node.0)).into_iter().flatten().rev();
        let last = log
            .take_while(|record| record.submitted > started)
            .find(|record| record.outcome == Outcome::Committed);
        if let (None, Some(last), true) = (&self.walk, last, world.is_awake(node)) {
            let asked = world.scan(node, scan.clone(), self.page_size());
            self.walk = Some(Walk { node, scan, fresh_as_of: last.submitted, asked, found: BTreeMap::new() });
        }
    }

    pub fn tend(&mut self, world: &mut World<Job>, clients: &mut Clients) {
        let Some(mut walk) = self.walk.take() else { return };
        if !world.is_awake(walk.node) || clients.micros(world.started_at(walk.node)) > walk.fresh_as_of {
            return;
        }
        match world.take_page(walk.node, walk.asked) {
            None => self.walk = Some(walk),
            Some(None) => {}
            Some(Some(page)) => {
                for (object, value) in page.objects {
                    assert!(walk.found.insert(object, value).is_none(), "a snapshot lists {object:?} twice");
                }
                let Some(cursor) = page.cursor else {
                    return self.record(walk, clients.micros(world.now()), clients);
                };
                let next = if walk.scan == Scan::Snapshot {
                    Scan::SnapshotFrom { cursor }
                } else {
                    Scan::Live { cursor }
                };
                walk.asked = world.scan(walk.node, next, self.page_size());
                self.walk = Some(walk);
            }
        }
    }

    fn record(&mut self, mut walk: Walk, now: Micros, clients: &mut Clients) {
        let generator = clients.generator(walk.node);
        let mut run = generator.run(&generator.census(0..self.objects, now));
        while let Some(access) = run.next_access() {
            run.read(&walk.found.remove(&id_of(access.object)).unwrap_or_default());
        }
        for &seen in &run.seen()[..self.shadowed as usize] {
            check_shadow(seen, &walk.found.remove(&shadow_of(seen.object)).unwrap_or_default());
        }
        assert!(walk.found.is_empty(), "a snapshot lists objects that nobody wrote: {:?}", walk.found);
        self.completed += 1;
        clients.note_revealed(walk.fresh_as_of, now, run.seen());
    }

    fn page_size(&mut self) -> usize {
        self.rng.scale(u64::from(self.objects / 8)..=u64::from(2 * self.objects)) as usize
    }
}
