//! The log of one collection's parts, and what is left of them once some of its records are lost.

use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::tree::memory::MemoryParts;
use crate::tree::mending::{Items, LoggedLives, OldParts, items_of};
use crate::tree::node::Node;
use crate::tree::parts::TALLIES;
use crate::tree::path::Shape;
use crate::tree::{PartId, Root};
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};

pub const KEY: &[u8] = b"key";

pub type Lost = BTreeSet<usize>;

/// What a history meets beside its own writes.
#[derive(Clone, Copy, Debug)]
pub enum Setting {
    Quiet,
    /// Each record carries a tenth of the parts as a checkpoint.
    Checkpoints,
    /// So many records are written as formats before 31 did.
    UpgradeAfter(usize),
    /// One of two shards has lost nothing. The seed decides which parts it has.
    OneShardLeft(u64),
}

pub struct Log {
    pub parts: MemoryParts,
    pub records: Vec<Vec<(PartId, Option<Bytes>)>>,
    /// What the key held after each record.
    roots: Vec<Option<Bytes>>,
    committed: BTreeMap<PartId, Bytes>,
    shape: Shape,
    setting: Setting,
}

/// Salvages, the items that were alive at the end of their histories, and how many of those were kept in place.
#[derive(Default, Debug)]
pub struct Score {
    pub salvages: usize,
    pub alive: usize,
    pub kept: usize,
}

impl Setting {
    pub fn all(seed: u64) -> [Setting; 4] {
        let upgrade = Setting::UpgradeAfter([20, 60, usize::MAX][seed as usize % 3]);
        [Setting::Quiet, Setting::Checkpoints, upgrade, Setting::OneShardLeft(seed)]
    }
}

impl Log {
    pub fn new(shape: Shape, setting: Setting) -> Log {
        let (parts, records, roots, committed) = Default::default();
        Log { parts, records, roots, committed, shape, setting }
    }

    pub fn commit(&mut self, root: &Root) {
        self.roots.push(root.bytes());
        let mut written = std::mem::take(&mut self.parts.written);
        match self.setting {
            Setting::Checkpoints => {
                written.extend(self.parts.parts.keys().skip(self.records.len() % 10).step_by(10));
            }
            Setting::UpgradeAfter(records) if self.records.len() < records => {
                for id in written.iter().filter(|id| !id.lists_garbage()) {
                    self.parts
                        .parts
                        .entry(*id)
                        .and_modify(|bytes| *bytes = in_older_format(self.shape, *id, bytes));
                }
                // An inner node was not written for its checksums alone.
                let is_leaf = |bytes: &Bytes| Node::parse(bytes.clone()).unwrap().is_leaf();
                written.retain(|id| {
                    self.parts
                        .parts
                        .get(id)
                        .is_none_or(|new| is_leaf(new) || self.committed.get(id) != Some(new))
                });
                self.committed = self.parts.parts.clone();
            }
            Setting::Quiet | Setting::UpgradeAfter(_) | Setting::OneShardLeft(_) => {}
        }
        self.records.push(written.into_iter().map(|id| (id, self.parts.parts.get(&id).cloned())).collect());
        self.parts.begin();
    }

    fn is_spared(&self, id: &PartId) -> bool {
        matches!(self.setting, Setting::OneShardLeft(seed) if fastrand::Rng::with_seed(seed ^ id.number()).bool())
    }

    /// Each part's last value that is left, which is known until the next record that is lost.
    pub fn left_without(&self, lost: &Lost) -> Vec<(PartId, Moment, Bytes)> {
        let mut left = BTreeMap::new();
        for (at, record) in self.records.iter().enumerate() {
            let epoch = *lost.range(at + 1..).next().unwrap_or(&self.records.len()) as u64;
            let record = record.iter().filter(|(id, _)| !lost.contains(&at) || self.is_spared(id));
            left.extend(record.map(|(id, bytes)| (*id, (Moment { log: 1, epoch }, bytes.clone()))));
        }
        left.into_iter().filter_map(|(id, (moment, bytes))| Some((id, moment, bytes?))).collect()
    }

    /// The leaves among them that are of this collection.
    pub fn leaves_without(&self, lost: &Lost, id: u64) -> Vec<(Moment, Node)> {
        let parts = self.left_without(lost).into_iter().filter(|(part, ..)| part.collection() == id);
        let nodes = parts.map(|(_, moment, bytes)| (moment, Node::parse(bytes).unwrap()));
        nodes.filter(|(_, node)| node.is_leaf()).collect()
    }

    pub fn without(&self, lost: &Lost) -> OldParts {
        let last_gap = lost.iter().rfind(|&&at| at == 0 || !lost.contains(&(at - 1)));
        OldParts::new(self.left_without(lost).into_iter(), last_gap.map(|&at| at as u64))
    }

    /// What the key is left with, if the last write to the key itself is lost.
    pub fn kept_by_an_old_root(&self, lost: &Lost, kind: Kind) -> Option<Items> {
        let is_written = |&at: &usize| at == 0 || self.roots[at] != self.roots[at - 1];
        let mut writes = (0..self.roots.len()).rev().filter(is_written).peekable();
        writes.next_if(|at| lost.contains(at))?;
        let at = writes.find(|at| !lost.contains(at))?;
        let (root, moment) =
            (self.roots[at].clone()?, Moment { log: 1, epoch: *lost.range(at..).next()? as u64 });
        let mut lives = LoggedLives::default();
        lives.note(Key::plain(KEY), kind, &root, stretch_of(at, lost));
        for (at, record) in self.records.iter().enumerate() {
            for (id, bytes) in record.iter().filter(|(id, _)| !lost.contains(&at) || self.is_spared(id)) {
                bytes.iter().for_each(|it| lives.note(id.key(), Kind::String, it, stretch_of(at, lost)));
            }
        }
        let rootless = lives.rootless();
        let mut old = self.without(lost).knowing(&rootless);
        let remains = match rootless.verdict(KEY, kind, &root, moment) {
            Some(_) => old.take_outlived(kind, &root),
            None => old.take_by_root(kind, &root, Moment::default()),
        };
        let as_it_is = || items_of([&(moment, Node::parse(root.clone()).unwrap())]);
        Some(remains.map_or_else(as_it_is, |remains| remains.kept))
    }

    /// Draws 16 ways to lose records.
    pub fn losses(&self, random: &mut fastrand::Rng) -> Vec<Lost> {
        // Those that make an inner part are few, and matter most.
        let inner = |at: usize| {
            let nodes = self.records[at].iter().filter_map(|(_, bytes)| Node::parse(bytes.clone()?).ok());
            nodes.filter(|node| !node.is_leaf()).count()
        };
        let records = self.records.len();
        let mut likeliest = Vec::from_iter(0..records);
        likeliest.sort_by_cached_key(|&at| inner(at).saturating_sub(inner(at.max(1) - 1)));
        let draw = |round: usize| {
            let mut lost = BTreeSet::from([match round % 2 {
                0 => likeliest[records - 1 - round / 4],
                _ => records - 1 - random.usize(..records.min(4 * round)),
            }]);
            if round % 4 >= 2 {
                for _ in 0..random.usize(1..4) {
                    let start = random.usize(..records);
                    lost.extend(start..start + [1, 1, 3, 40][random.usize(..4)]);
                }
            }
            lost
        };
        (0..16).map(draw).collect()
    }
}

/// When the stretch began that has what this record left.
pub fn stretch_of(record: usize, lost: &Lost) -> Moment {
    Moment { log: 1, epoch: lost.range(..=record).last().map_or(0, |&at| at as u64 + 1) }
}

/// With no checksums, and no numbers of visits.
pub fn in_older_format(shape: Shape, id: PartId, bytes: &Bytes) -> Bytes {
    let mut node = Node::parse(bytes.clone()).unwrap();
    if !node.is_leaf() {
        let links = Vec::from_iter(node.children().map(|(least, child)| (least, child.encode(None))));
        node = node.splice(0..node.len(), links.iter().map(|(least, link)| (*least, &link[..])));
    }
    if shape == Shape::Plain && id.number() > TALLIES {
        node.bytes
    } else {
        node.with_fences((&[], &[])).bytes
    }
}

/// `HARBOR_SALVAGE_SEEDS=FROM..TO` names other seeds.
pub fn seeds_or(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    std::env::var("HARBOR_SALVAGE_SEEDS").map_or(usual, |seeds| {
        let (from, to) = seeds.split_once("..").expect("FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

impl Score {
    /// Runs these seeds in each setting, and shows the scores.
    pub fn of(seeds: std::ops::Range<u64>, run: impl Fn(u64, Setting, &mut Score)) -> [Score; 4] {
        let mut scores = <[Score; 4]>::default();
        for seed in seeds_or(seeds) {
            Setting::all(seed)
                .into_iter()
                .zip(&mut scores)
                .for_each(|(setting, score)| run(seed, setting, score));
        }
        println!("{}: {scores:?}", std::thread::current().name().unwrap_or_default());
        scores
    }

    pub fn add(&mut self, alive: usize, kept: usize) {
        (self.salvages, self.alive, self.kept) = (self.salvages + 1, self.alive + alive, self.kept + kept);
    }

    pub fn percent_kept(&self) -> usize {
        100 * self.kept / self.alive
    }
}
