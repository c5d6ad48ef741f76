//! Walks over all objects while the traffic runs, and enters what each walk shows in the history. A snapshot
//! is one large reader. A live page is a reader for each object in its range, between its question and its
//! answer.

use super::dice::Dice;
use super::judge::Judge;
use crate::World;
use crate::clients::{Clients, Job, ballast, check_shadow, id_of, shadow_of};
use fastrand::Rng;
use harbor::internal::simulation::holds_part;
use harbor_core::scan::{Page, Scan, ScanFailure, ScanId};
use harbor_core::{NodeId, ObjectId, Time, Value};
use harbor_workload::{Micros, Seen};
use std::collections::BTreeMap;
use std::ops::Range;

pub(super) struct Snapshots {
    rng: Rng,
    objects: u32,
    shadowed: u32,
    walks: Vec<Walk>,
    pub completed: u64,
    /// Of the objects on all pages. Each counts once for each walk.
    pub bytes_seen: usize,
    /// Parts of collections, on any page.
    pub parts_seen: usize,
    /// Otherwise it drops some snapshots halfway.
    pub walks_to_the_end: bool,
}

struct Walk {
    node: NodeId,
    /// When the node's process began. The walk ends with it.
    process: Time,
    scan: Scan,
    asked: ScanId,
    asked_at: Time,
    /// The highest object that it has.
    reached: Option<ObjectId>,
    /// When the snapshot was asked for, or this page of a live walk.
    since: Micros,
    found: BTreeMap<ObjectId, Value>,
}

impl Snapshots {
    pub fn new(rng: Rng, objects: u32, shadowed: u32) -> Snapshots {
        Snapshots {
            rng,
            objects,
            shadowed,
            walks: Vec::new(),
            completed: 0,
            bytes_seen: 0,
            parts_seen: 0,
            walks_to_the_end: false,
        }
    }

    pub fn is_walking(&self) -> bool {
        !self.walks.is_empty()
    }

    /// Perhaps begins a walk or two, on any nodes, cut off or not.
    pub fn begin_some(&mut self, world: &mut World<Job>, clients: &Clients, nodes: &[NodeId]) {
        while self.rng.bool() {
            let (node, scan) =
                (self.rng.pick(nodes), self.rng.pick(&[Scan::Snapshot, Scan::Live { cursor: 0 }]));
            self.begin(world, clients, node, scan);
        }
    }

    pub fn begin(&mut self, world: &mut World<Job>, clients: &Clients, node: NodeId, scan: Scan) {
        if world.is_awake(node) {
            let (asked, since) =
                (world.scan(node, scan.clone(), self.page_size()), clients.micros(world.now()));
            let process = world.started_at(node);
            self.walks.push(Walk {
                node,
                process,
                scan,
                asked,
                asked_at: world.now(),
                reached: None,
                since,
                found: BTreeMap::new(),
            });
        }
    }

    pub fn tend(&mut self, world: &mut World<Job>, clients: &mut Clients, judge: &Judge) {
        for walk in std::mem::take(&mut self.walks) {
            let node = walk.node;
            if !world.is_up(node) || world.started_at(node) != walk.process {
                continue;
            }
            match world.is_awake(node).then(|| world.take_page(node, walk.asked)).flatten() {
                None => self.walks.push(walk),
                Some(Ok(page)) => self.take(walk, page, world, clients),
                Some(Err(ScanFailure::SnapshotLost)) => {
                    assert!(!matches!(walk.scan, Scan::Live { .. }), "a live walk has no snapshot to lose");
                }
                Some(Err(ScanFailure::Unavailable)) => assert!(
                    !judge.is_spared(node, walk.asked_at, world.now()),
                    "{:?} is refused with no excuse, on node {node}",
                    walk.scan
                ),
            }
        }
    }

    fn take(&mut self, mut walk: Walk, page: Page, world: &mut World<Job>, clients: &mut Clients) {
        let now = clients.micros(world.now());
        let new = page.objects.iter().filter(|&&(object, _)| Some(object) > walk.reached);
        self.bytes_seen += new.map(|(_, value)| size_of::<ObjectId>() + value.len()).sum::<usize>();
        walk.reached = walk.reached.max(page.objects.iter().map(|&(object, _)| object).max());
        let is_part = |(id, value): &&(_, Value)| world.was_written_by_real(*id) && holds_part(value);
        self.parts_seen += page.objects.iter().filter(is_part).count();
        for (object, value) in page.objects.into_iter().filter(|(id, _)| !world.was_written_by_real(*id)) {
            assert!(walk.found.insert(object, value).is_none(), "a walk lists {object:?} twice");
        }
        if let Scan::Live { cursor: from } = walk.scan {
            let is_covered = |object: &u32| {
                let id = id_of(*object).0;
                from <= id && page.cursor.is_none_or(|next| id < next)
            };
            for object in (0..self.objects).filter(is_covered) {
                let seen = walk.read(object..object + 1, clients);
                clients.note_revealed(walk.since, now, &seen);
            }
        }
        let Some(cursor) = page.cursor else { return self.finish(walk, now, clients) };
        match walk.scan {
            Scan::Live { .. } => (walk.scan, walk.since) = (Scan::Live { cursor }, now),
            _ if self.rng.one_in(16) && !self.walks_to_the_end => {
                return world.end_snapshot(walk.node, cursor);
            }
            _ => walk.scan = Scan::SnapshotFrom { cursor },
        }
        walk.asked = world.scan(walk.node, walk.scan.clone(), self.page_size());
        walk.asked_at = world.now();
        self.walks.push(walk);
    }

    fn finish(&mut self, mut walk: Walk, now: Micros, clients: &mut Clients) {
        if matches!(walk.scan, Scan::Live { .. }) {
            (0..self.shadowed).for_each(|object| _ = walk.found.remove(&shadow_of(object)));
        } else {
            let seen = walk.read(0..self.objects, clients);
            for &seen in &seen[..self.shadowed as usize] {
                check_shadow(seen, &walk.found.remove(&shadow_of(seen.object)).unwrap_or_default());
            }
            clients.note_revealed(walk.since, now, &seen);
        }
        super::waiting::objects().chain([ballast()]).for_each(|object| _ = walk.found.remove(&object));
        assert!(walk.found.is_empty(), "a walk lists objects that nobody wrote: {:?}", walk.found);
        self.completed += 1;
    }

    fn page_size(&mut self) -> usize {
        self.rng.scale(u64::from(self.objects / 8)..=u64::from(2 * self.objects)) as usize
    }
}

impl Walk {
    /// Takes these objects out of what it has found.
    fn read(&mut self, objects: Range<u32>, clients: &Clients) -> Vec<Seen> {
        clients.read_all(self.node, objects, self.since, |object| {
            self.found.remove(&id_of(object)).unwrap_or_default()
        })
    }
}
