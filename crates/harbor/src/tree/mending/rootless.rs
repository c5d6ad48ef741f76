//! Which keys' values a lost write may have replaced by a large collection, from which items were then removed.
//!
//! Such removals do not touch the key, and the parts that they write may have been overwritten or freed since. So this
//! looks at every value that is left in the log. A collection is *rootless* in a stretch of the log that shows its parts
//! and not its root. An older value of the key that such parts name is outlived. If they name none, every value of their
//! shape may be that is older than the collection. `journal/salvage-of-rootless-collections.md` has the reasons.

use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::tree::key_sum::KeySum;
use crate::tree::node::Node;
use crate::tree::parts::{PartId, TALLIES, TOP};
use crate::tree::path::Shape;
use crate::tree::root::id_of;
use crate::tree::sorted::{BY_NAME, BY_SCORE};
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};

/// What the log shows of each large collection, by its id.
#[derive(Default)]
pub(crate) struct LoggedLives(BTreeMap<u64, LoggedLife>);

/// Each stretch of the log is known by [its start](harbor_core::salvage::LoggedValue::since).
#[derive(Default)]
struct LoggedLife {
    /// The stretches that show any part of it.
    seen: BTreeSet<Moment>,
    /// Those that show its root, and the keys that held it there.
    rooted: BTreeSet<Moment>,
    keys: BTreeSet<KeySum>,
    /// Those that show a part with this name.
    named: BTreeMap<KeySum, BTreeSet<Moment>>,
    /// Those that show a part with none, such as a removal writes in this shape.
    nameless: BTreeSet<(Shape, Moment)>,
    /// The last that shows a part which the collection loses when it becomes small.
    still_large: Option<Moment>,
}

/// For each key and each shape, the values from before these moments are outlived.
#[derive(Default)]
pub(crate) struct Rootless {
    named: BTreeMap<KeySum, Moment>,
    nameless: BTreeMap<Shape, Moment>,
    still_large: BTreeMap<u64, Moment>,
    /// For every large collection, the last stretch that shows a part of it. That may have been freed since.
    pub last_written: BTreeMap<u64, Moment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outlived {
    /// A rootless collection names its key.
    Surely,
    /// One of its shape names no key.
    Perhaps,
}

impl LoggedLives {
    /// They may come in any order.
    pub fn note(&mut self, key: Key, kind: Kind, value: &[u8], since: Moment) {
        let Some(part) = PartId::of(key) else {
            if let Some(id) = id_of(kind, value) {
                let life = self.0.entry(id).or_default();
                life.rooted.insert(since);
                life.keys.insert(KeySum::of(key.name));
            }
            return;
        };
        if part.lists_garbage() {
            return;
        }
        let (life, number) = (self.0.entry(part.collection()).or_default(), part.number());
        life.seen.insert(since);
        if number > TALLIES {
            return;
        }
        life.still_large = life.still_large.max(Some(since));
        let Ok(node) = Node::parse(value.into()) else { return };
        match KeySum::in_part(number, &node) {
            Some(name) => _ = life.named.entry(name).or_default().insert(since),
            None => life.nameless.extend(removals_write(number, &node).map(|shape| (shape, since))),
        }
    }

    pub fn rootless(self) -> Rootless {
        let mut rootless = Rootless::default();
        let raise = |last: &mut Moment, moment: Option<&Moment>| {
            *last = moment.copied().unwrap_or_default().max(*last)
        };
        for (id, life) in self.0 {
            for (name, stretches) in life.named.iter().filter(|(name, _)| !life.keys.contains(name)) {
                if !stretches.is_subset(&life.rooted) {
                    raise(rootless.named.entry(*name).or_default(), stretches.first());
                }
            }
            // It did not grow out of a value that lasted until it existed.
            let born = life.seen.first().into_iter().chain(life.rooted.first()).min();
            for (shape, _) in life.nameless.iter().filter(|(_, since)| !life.rooted.contains(since)) {
                raise(rootless.nameless.entry(*shape).or_default(), born);
            }
            rootless.still_large.extend(life.still_large.map(|last| (id, last)));
            rootless.last_written.extend(life.seen.last().map(|&last| (id, last)));
        }
        rootless
    }
}

impl Rootless {
    /// `key` is known to have held this value at this moment, and a gap hides what it held later.
    pub fn verdict(&self, key: &[u8], kind: Kind, value: &[u8], moment: Moment) -> Option<Outlived> {
        if !kind.is_collection() {
            return None;
        }
        if self.named.get(&KeySum::of(key)).is_some_and(|&since| since > moment) {
            return Some(Outlived::Surely);
        }
        // The items of a large one pass to another only if it becomes small, which a table never does. A stream's removals
        // all write its key.
        let still_large = id_of(kind, value).and_then(|id| self.still_large.get(&id));
        let moment = still_large.map_or(moment, |&last| last.max(moment));
        let since =
            self.nameless.get(&Shape::of(kind)).filter(|_| !matches!(kind, Kind::Table | Kind::Stream))?;
        (*since > moment).then_some(Outlived::Perhaps)
    }
}

/// The shape in which every removal writes such a part: a queue's end, a map's tally or a sorted set's top.
fn removals_write(number: u64, node: &Node) -> Option<Shape> {
    if number != TOP {
        return Some(if node.len() > 0 { Shape::Sequence } else { Shape::Plain });
    }
    // The first key of an inner node means nothing. A queue's top has the number of a visit for a fence.
    let mut keys = node.iter().skip(usize::from(!node.is_leaf())).map(|(key, _)| key);
    let is_ranked = node.fences().0.is_empty()
        && node.count() > 0
        && keys.all(|key| key.starts_with(BY_SCORE) || key.starts_with(BY_NAME));
    is_ranked.then_some(Shape::Ranked)
}
