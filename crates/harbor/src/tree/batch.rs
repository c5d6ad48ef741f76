//! Changing many entries of a map at once. Each leaf is rewritten once, and all that split share one trip.

use super::map::RawMap;
use super::node::{INNER_BYTES, Node};
use super::parts::{PartId, Parts, TOP, fresh_number};
use super::path::{Path, Step, Target};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::Mode;
use std::collections::BTreeMap;

/// Each key's new value, or `None` if it is to go.
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;
type KeyEdit<'a> = (&'a [u8], Option<&'a [u8]>);

/// So few changes to a plain map are made one by one. That reads no inner node, and so conflicts with no distant split.
const FEW: usize = 64;

impl RawMap {
    /// Makes all the changes. Returns by how many entries it has grown.
    pub fn change(&mut self, parts: &mut dyn Parts, changes: &Changes) -> Result<isize> {
        let changes = Vec::from_iter(changes.iter().map(|(key, value)| (&key[..], value.as_deref())));
        for (key, value) in &changes {
            value.map_or(Ok(()), |value| self.root().check_room(key.len() + value.len()))?;
        }
        let (keys, mut growth) = (Vec::from_iter(changes.iter().map(|&(key, _)| key)), 0);
        if changes.len() <= FEW && !self.0.is_counted() {
            self.prefetch(parts, &keys, Mode::Write)?;
            for (key, value) in changes {
                growth += isize::from(value.is_some()) - isize::from(self.set(parts, key, value)?.is_some());
            }
            return Ok(growth);
        }
        self.prefetch_paths(parts, &keys, Mode::Write)?;
        let (mut planned, mut names, mut splits) = (Vec::new(), Vec::new(), Vec::new());
        for (number, leaf, group) in self.leaves_of(parts, &changes, |change| change.0, Mode::Write)? {
            let new = changed(&leaf, group);
            let before = names.len();
            names.extend(self.0.names_for(number, &new).map(|name| (name, Mode::Write)));
            splits.extend((names.len() > before).then_some((group[0].0, names.len() - before)));
            planned.extend((new.bytes != leaf.bytes).then_some((group, leaf, new)));
        }
        names.extend(self.names_for_parents(parts, &splits)?);
        parts.prefetch_new_parts(&names)?;
        for (mut rest, seen, new) in planned {
            // An earlier group's change may have merged this leaf, or lifted it to the top and split it.
            while !rest.is_empty() {
                let (path, leaf, group) =
                    self.first_leaf(parts, &mut rest, |change| change.0, Mode::Write)?;
                let new = if leaf.bytes == seen.bytes && rest.is_empty() {
                    new.clone()
                } else {
                    changed(&leaf, group)
                };
                growth += new.len() as isize - leaf.len() as isize;
                self.replace_leaf(parts, path, leaf, new)?;
            }
        }
        Ok(growth)
    }

    /// The names that inner nodes are likely to give out, if the leaves of these keys each gain so many siblings.
    fn names_for_parents(
        &self,
        parts: &mut dyn Parts,
        splits: &[(&[u8], usize)],
    ) -> Result<Vec<(PartId, Mode)>> {
        let mut parents = BTreeMap::new();
        for &(key, siblings) in splits {
            if let Some(Step { number, node, .. }) =
                self.0.find(parts, Target::Key(key), Mode::Write)?.0.steps.pop()
            {
                parents.entry(number).or_insert((node, 0)).1 += siblings;
            }
        }
        let names = parents.into_iter().flat_map(|(number, (node, added))| {
            let size = node.size() + added * node.size() / node.len().max(1);
            // Its entries' sizes are only a guess, and a top gives out one more.
            let count = if size > INNER_BYTES * 9 / 10 { size / INNER_BYTES + 1 } else { 0 };
            (0..count as u32).map(move |nth| fresh_number(number, node.header.named.wrapping_add(nth)))
        });
        Ok(names.map(|number| (self.0.part(number), Mode::Write)).collect())
    }

    /// The values of many keys, with one trip for each level of the tree. The map must be ranked.
    pub(super) fn get_all(
        &self,
        parts: &mut dyn Parts,
        keys: &[Vec<u8>],
        mode: Mode,
    ) -> Result<Vec<Option<Bytes>>> {
        self.prefetch(parts, keys, mode)?;
        self.get_at_hand(parts, keys, mode)
    }

    /// The same for any map, once the way to those keys has been fetched.
    pub(super) fn get_at_hand(
        &self,
        parts: &mut dyn Parts,
        keys: &[Vec<u8>],
        mode: Mode,
    ) -> Result<Vec<Option<Bytes>>> {
        let (mut order, mut values) = (Vec::from_iter(keys.iter().zip(0..)), vec![None; keys.len()]);
        order.sort_unstable();
        for (_, leaf, group) in self.leaves_of(parts, &order, |(key, _)| key, mode)? {
            group.iter().for_each(|&(key, at): &(_, usize)| values[at] = leaf.search(key).1);
        }
        Ok(values)
    }

    /// Divides items that are sorted by `key` among their leaves. Each leaf comes with its number.
    pub(super) fn leaves_of<'a, T>(
        &self,
        parts: &mut dyn Parts,
        mut items: &'a [T],
        key: impl Fn(&T) -> &[u8],
        mode: Mode,
    ) -> Result<Vec<(u64, Node, &'a [T])>> {
        let mut leaves = Vec::new();
        while !items.is_empty() {
            let (path, leaf, group) = self.first_leaf(parts, &mut items, &key, mode)?;
            leaves.push((path.leaf, leaf, group));
        }
        Ok(leaves)
    }

    /// The leaf of the first of these sorted items. It takes those from them that belong there.
    fn first_leaf<'a, T>(
        &self,
        parts: &mut dyn Parts,
        items: &mut &'a [T],
        key: impl Fn(&T) -> &[u8],
        mode: Mode,
    ) -> Result<(Path, Node, &'a [T])> {
        let (path, leaf) = self.0.find(parts, Target::Key(key(&items[0])), mode)?;
        let high = path.fences().1;
        let group;
        (group, *items) = items
            .split_at(1 + items[1..].iter().take_while(|item| high.is_empty() || key(item) < high).count());
        Ok((path, leaf, group))
    }

    /// Fetches every node on the way to these keys, in one trip for each level.
    pub(super) fn prefetch_paths<K: AsRef<[u8]>>(
        &self,
        parts: &mut dyn Parts,
        keys: &[K],
        mode: Mode,
    ) -> Result<()> {
        let mut keys = Vec::from_iter(keys.iter().map(K::as_ref));
        keys.sort_unstable();
        let (inner_mode, mut level) = (self.0.inner_mode(mode), vec![(TOP, &keys[..])]);
        for height in (1..=self.0.load(parts, TOP, inner_mode)?.header.height).rev() {
            for (number, mut keys) in std::mem::take(&mut level) {
                let node = self.0.load(parts, number, inner_mode)?;
                let mut children = node.children().peekable();
                while let Some((_, child)) = children.next().filter(|_| !keys.is_empty()) {
                    let next = children.peek().map(|&(least, _)| least);
                    let count = keys.iter().take_while(|&&key| next.is_none_or(|next| key < next)).count();
                    level.extend((count > 0).then_some((child.number, &keys[..count])));
                    keys = &keys[count..];
                }
            }
            let mode = if height == 1 { mode } else { inner_mode };
            parts.prefetch_parts(&Vec::from_iter(
                level.iter().map(|&(number, _)| (self.0.part(number), mode)),
            ))?;
        }
        Ok(())
    }
}

/// A copy of `leaf`, with these sorted changes.
pub(super) fn changed(leaf: &Node, changes: &[KeyEdit]) -> Node {
    let start = leaf.search(changes[0].0).0;
    let (mut old, mut end, mut new) = (leaf.iter().skip(start).peekable(), start, Vec::new());
    for &(key, value) in changes {
        while let Some(entry) = old.next_if(|&(other, _)| other <= key) {
            new.extend((entry.0 != key).then_some(entry));
            end += 1;
        }
        new.extend(value.map(|value| (key, value)));
    }
    leaf.splice(start..end, new)
}
