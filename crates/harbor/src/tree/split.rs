//! Splitting a leaf in a transaction of its own.
//!
//! A writer that splits needs the leaf's parent and new names, and loses its run if the leaf changes while it fetches
//! them. So do all who are queued behind it. Instead it leaves the leaf overfull, and asks for a [`Split`], which declares
//! all that it needs.
//!
//! A request may be lost, so writers ask again as the leaf grows. At [`MOST_OVERFULL`] they split it themselves.

use super::btree::Tree;
use super::hints::Hints;
use super::node::{INNER_BYTES, MAP_LEAF_BYTES, Node};
use super::parts::{PartId, Parts, Split, TOP, fresh_number};
use super::path::{Path, Shape, Target};
use super::root::{Root, large_root};
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::Mode;
use std::sync::Arc;

/// As a multiple of a leaf's usual size. A split queues behind all of a busy leaf's writers, and each adds an entry.
const MOST_OVERFULL: usize = 16;
/// For a run that has asked for a split already, and so may be filling the leaf by itself.
const MOST_OVERFULL_ALONE: usize = 4;
/// The leaf may have grown by the time that it is split, and need so many more names.
const SPARE_NAMES: u32 = 2;

impl Tree {
    /// Whether the leaf at the end of `path`, which may be a guess, is to be stored though it has become overfull.
    pub fn puts_off_split(
        &self,
        parts: &mut dyn Parts,
        path: &Path,
        key: &[u8],
        (old, new): (&Node, &Node),
    ) -> bool {
        if !new.is_overfull(MAP_LEAF_BYTES) {
            return false;
        }
        let is_modest = match self.later_splits(parts).is_some_and(|splits| splits.is_empty()) {
            true => new.size() <= MOST_OVERFULL * MAP_LEAF_BYTES,
            false => !new.is_overfull(MOST_OVERFULL_ALONE * MAP_LEAF_BYTES),
        };
        // A leaf whose range has grown gets its new fences only by way of its parent.
        let (Shape::Plain, true, Some(_), Some(splits)) =
            (self.shape, is_modest && old.covers(key), path.steps.last(), self.later_splits(parts))
        else {
            return false;
        };
        let halves = |leaf: &Node| leaf.size() / (MAP_LEAF_BYTES / 2);
        if old.is_overfull(MAP_LEAF_BYTES) && halves(new) <= halves(old) {
            return true;
        }
        let names = |number, node: &Node, count| {
            let named = node.header.named;
            (0..count).map(move |nth| (self.part(fresh_number(number, named.wrapping_add(nth))), Mode::Write))
        };
        let mut wanted = vec![(self.part(path.leaf), Mode::Write)];
        wanted.extend(names(path.leaf, new, self.runs(new).len() as u32 + SPARE_NAMES));
        // The parent changes, and so does each node above one that may split too.
        let mut mode = Mode::Write;
        for step in path.steps.iter().rev() {
            wanted.push((self.part(step.number), mode));
            let (len, size) = (step.node.len(), step.node.size());
            if mode == Mode::Write && size + 2 * size / len.max(1) > INNER_BYTES {
                wanted.extend(names(step.number, &step.node, SPARE_NAMES));
            } else {
                mode = Mode::Read;
            }
        }
        let (collection, hints, key) = (self.part(TOP).collection(), self.root.hints.clone(), key.to_vec());
        let rises = new.search(&key).0 >= new.len() * 3 / 4;
        splits.push(Split {
            wanted,
            stream: None,
            body: Arc::new(move |parts, _| {
                split(parts, collection, hints.clone(), &key, rises).map(|()| None)
            }),
        });
        true
    }

    fn later_splits<'a>(&self, parts: &'a mut dyn Parts) -> Option<&'a mut Vec<Split>> {
        if self.root.kind == Kind::Table { parts.later_spills() } else { parts.later_splits() }
    }
}

/// It needs no root. While a tree's top exists, the collector has not begun on it, and will find the new leaves too.
fn split(
    parts: &mut dyn Parts,
    collection: u64,
    hints: Option<Arc<Hints>>,
    key: &[u8],
    rises: bool,
) -> Result<()> {
    if parts.part(PartId::top(collection), Mode::Read)?.is_none() {
        return Ok(());
    }
    // A table is never moved into its root.
    let root = Root::open(b"", Kind::Table, Some(large_root(collection)), None)?;
    let mut tree = Tree { root, shape: Shape::Plain };
    tree.root.hints = hints;
    let (path, leaf) = tree.find(parts, Target::Key(key), Mode::Write)?;
    if !leaf.is_overfull(MAP_LEAF_BYTES) {
        return Ok(());
    }
    // The piece that keeps the leaf's number is that with the key. Where keys rise, those who wait have later ones by now.
    let at = if rises { leaf.len() - 1 } else { leaf.search(key).0 };
    tree.replace(parts, path, leaf.splice(at..at + 1, []), leaf)
}
