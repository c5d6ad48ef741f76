//! What a transaction has done to a collection, told from its root and its parts as they were and as they are.
//!
//! No operation need say what it does, so none can forget to, and what is rolled back leaves no trace. Only the parts that
//! the transaction holds are known. That is enough: it has written every leaf that it changed, and has read the parent of
//! every subtree that it dropped.

use super::node::Node;
use super::parts::{PartId, TOP, is_row_number};
use super::path::{End, Shape};
use super::root::id_of;
use super::sorted::{BY_SCORE, score_and_member};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::notes::EditNote;
use std::collections::{BTreeMap, BTreeSet};
use stream::StreamDiff;

/// So many bytes of a hash begin each key of a Redis hash or set.
const NAME_HASH_BYTES: usize = 4;
/// How many places are tried at which a queue's old items may lie among the new.
const SHIFTS: usize = 16;
const OLD: usize = 0;
const NEW: usize = 1;

/// The parts that a transaction holds, each as it was and as it is.
#[derive(Default)]
pub(crate) struct HeldParts(BTreeMap<PartId, [Option<Bytes>; 2]>);

/// What is known of a collection before and after, in order.
pub(crate) struct Diff {
    kind: Kind,
    sides: [Vec<Piece>; 2],
    /// In place of those, for a stream.
    streams: [StreamDiff; 2],
    /// The old one was another collection, which is not known. So this begins with an empty one.
    pub starts_afresh: bool,
}

enum Piece {
    Leaf(Node),
    Unread(Unread),
}

/// A subtree, or an end of a queue, that is not held. So it is unchanged, unless it was dropped whole.
#[derive(Clone, Copy)]
struct Unread {
    number: u64,
    count: Option<usize>,
}

/// Some items of a queue that follow each other, and what is unread before them.
#[derive(Default)]
struct Stretch<'a> {
    items: Vec<&'a [u8]>,
    /// With those that were dropped unread, which lie somewhere among them.
    count: usize,
    anchor: Option<Unread>,
}

impl HeldParts {
    pub fn insert(&mut self, id: PartId, old: Option<Bytes>, new: Option<Bytes>) {
        self.0.insert(id, [old, new]);
    }

    pub fn has_changed(&self, collection: u64) -> bool {
        self.0.range(PartId::all_of(collection)).any(|(_, [old, new])| old != new)
    }

    pub fn forget(&mut self, collection: u64) {
        self.0.extract_if(PartId::all_of(collection), |_, _| true).for_each(drop);
    }

    /// `None` if what it holds does not tell. `old` is the key's root before, if that was of the same kind.
    pub fn diff(&self, kind: Kind, old: Option<&Bytes>, new: &Bytes) -> Option<Diff> {
        if kind == Kind::Stream {
            return self.diff_streams(old, new);
        } else if !kind.is_collection() {
            return None;
        }
        let streams = Default::default();
        let id = id_of(kind, new);
        if let Some(id) = id.filter(|_| old.and_then(|old| id_of(kind, old)) == id) {
            let side = |side| match Shape::of(kind) {
                Shape::Plain => leaves(self.with_entries(kind, id).filter(|[old, new]| old != new), side),
                // A leaf that was only read divides a queue as an unread one does.
                _ => self.walk(kind, id, side, |[old, new]| kind != Kind::List || old != new),
            };
            return Some(Diff { kind, sides: [side(OLD)?, side(NEW)?], streams, starts_afresh: false });
        }
        let (known, new) = (old.and_then(|old| self.whole(kind, old, OLD)), self.whole(kind, new, NEW)?);
        let starts_afresh = old.is_some() && known.is_none();
        Some(Diff { kind, sides: [known.unwrap_or_default(), new], streams, starts_afresh })
    }

    fn diff_streams(&self, old: Option<&Bytes>, new: &Bytes) -> Option<Diff> {
        let (kind, id) = (Kind::Stream, |root| id_of(Kind::Stream, root));
        let side = |root, side| {
            StreamDiff::side(
                root,
                id(root).map_or(Some(Vec::new()), |id| self.walk(kind, id, side, |_| true))?,
            )
        };
        let is_same = id(new).is_some() && old.and_then(|old| id(old)) == id(new);
        let is_known = |it: &StreamDiff| is_same || it.is_whole();
        let (known, new) =
            (old.and_then(|old| side(old, OLD)).filter(is_known), side(new, NEW).filter(is_known)?);
        let starts_afresh = old.is_some() && known.is_none();
        let streams = [if is_same { known? } else { known.unwrap_or_default() }, new];
        Some(Diff { kind, sides: Default::default(), streams, starts_afresh })
    }

    /// The parts that may have entries. A table's tree has only its indexes.
    fn with_entries(&self, kind: Kind, collection: u64) -> impl Iterator<Item = &[Option<Bytes>; 2]> {
        let parts = self.0.range(PartId::all_of(collection));
        parts.filter(move |(id, _)| kind != Kind::Table || is_row_number(id.number())).map(|(_, sides)| sides)
    }

    /// All of a collection, if all is held.
    fn whole(&self, kind: Kind, root: &Bytes, side: usize) -> Option<Vec<Piece>> {
        let Some(id) = id_of(kind, root) else {
            return Some(vec![Piece::Leaf(Node::parse(root.clone()).ok()?)]);
        };
        if Shape::of(kind) != Shape::Plain {
            return self.walk(kind, id, side, |_| true).filter(|pieces| unread(pieces).next().is_none());
        }
        // Whoever makes or deletes the top of such a tree has made or deleted each of its leaves.
        let top = self.0.get(&PartId::top(id))?;
        (top[side].is_some() && top[1 - side].is_none()).then(|| leaves(self.with_entries(kind, id), side))?
    }

    /// For a tree that keeps counts, whose writers hold the whole path to each leaf. A leaf that it does not look into is unread.
    fn walk(
        &self,
        kind: Kind,
        id: u64,
        side: usize,
        looks_into: impl Fn(&[Option<Bytes>; 2]) -> bool,
    ) -> Option<Vec<Piece>> {
        let tops = if kind == Kind::List { &[End::Back as u64, TOP, End::Front as u64][..] } else { &[TOP] };
        let mut to_do = Vec::from_iter(tops.iter().map(|&number| Unread { number, count: None }));
        let (mut pieces, mut visits) = (Vec::new(), 0..self.0.len());
        while let Some(next) = to_do.pop() {
            let Some(sides) = self.0.get(&PartId::new(id, next.number)) else {
                pieces.push(Piece::Unread(next));
                continue;
            };
            // Only a damaged tree leads to a part twice.
            visits.next()?;
            let node = Node::parse(sides[side].clone()?).ok()?;
            if node.is_leaf() {
                pieces.push(match looks_into(sides) {
                    true => Piece::Leaf(node),
                    false => Piece::Unread(Unread { count: Some(node.iter().count()), ..next }),
                });
                continue;
            }
            let first = to_do.len();
            to_do.extend(node.children().map(|(_, it)| Unread { number: it.number, count: Some(it.count) }));
            to_do[first..].reverse();
        }
        Some(pieces)
    }
}

fn leaves<'a>(parts: impl Iterator<Item = &'a [Option<Bytes>; 2]>, side: usize) -> Option<Vec<Piece>> {
    let nodes = parts.filter_map(|sides| sides[side].clone()).map(|bytes| Node::parse(bytes).ok());
    nodes.filter(|node| node.as_ref().is_none_or(Node::is_leaf)).map(|node| node.map(Piece::Leaf)).collect()
}

fn unread(pieces: &[Piece]) -> impl Iterator<Item = u64> {
    pieces.iter().filter_map(|piece| if let Piece::Unread(it) = piece { Some(it.number) } else { None })
}

impl Diff {
    /// The edits that make the new collection of the old, one after another. `None` if they cannot be told.
    pub fn edits(&self) -> Option<Vec<EditNote<'_>>> {
        if self.kind == Kind::Stream {
            return self.streams[OLD].edits_to(&self.streams[NEW]);
        }
        let kept = BTreeSet::from_iter(unread(&self.sides[NEW]));
        if !unread(&self.sides[OLD]).filter(|number| kept.contains(number)).eq(unread(&self.sides[NEW])) {
            return None;
        }
        if self.kind == Kind::List {
            return self.splices(&kept);
        }
        let mut edits = self.dropped_ranks(&kept)?;
        let [old, new] = [OLD, NEW].map(|side| self.entries(side));
        edits.extend(
            old.keys().filter(|name| !new.contains_key(*name)).map(|&name| EditNote::Remove(name.into())),
        );
        let put = new.into_iter().filter(|(name, value)| old.get(name) != Some(value));
        edits.extend(put.map(|(name, value)| EditNote::Put(name.into(), value.into())));
        Some(edits)
    }

    /// By their names, as users know those.
    fn entries(&self, side: usize) -> BTreeMap<&[u8], &[u8]> {
        let leaves = self.sides[side]
            .iter()
            .filter_map(|it| if let Piece::Leaf(leaf) = it { Some(leaf) } else { None });
        let named = leaves.flat_map(Node::iter).filter_map(|(key, value)| match self.kind {
            Kind::SortedSet => {
                let (score, member) = score_and_member(key);
                Some((member, score.strip_prefix(BY_SCORE)?))
            }
            Kind::Set => Some((key.get(NAME_HASH_BYTES..)?, value)),
            // Before a field's value comes its place in the hash's order.
            Kind::Hash => {
                Some((key.get(NAME_HASH_BYTES..)?, postcard::take_from_bytes::<u64>(value).ok()?.1))
            }
            _ => Some((key, value)),
        });
        named.collect()
    }

    /// The members of a sorted set that went with whole subtrees.
    fn dropped_ranks(&self, kept: &BTreeSet<u64>) -> Option<Vec<EditNote<'_>>> {
        let (mut edits, mut rank) = (Vec::new(), Some(0));
        for piece in &self.sides[OLD] {
            match (piece, edits.last_mut()) {
                (Piece::Leaf(leaf), _) => rank = rank.map(|rank| rank + leaf.len()),
                (Piece::Unread(it), _) if kept.contains(&it.number) => {
                    rank = rank.zip(it.count).map(|(a, b)| a + b)
                }
                (Piece::Unread(it), Some(EditNote::Splice { skipped, removed, .. }))
                    if rank == Some(*skipped) =>
                {
                    *removed += it.count?
                }
                (Piece::Unread(it), _) => edits.push(EditNote::Splice {
                    from_back: false,
                    skipped: rank?,
                    removed: it.count?,
                    items: vec![],
                }),
            }
        }
        Some(edits)
    }

    /// What is unread and kept divides both sides of a queue alike. Each stretch between is compared by itself.
    fn splices(&self, kept: &BTreeSet<u64>) -> Option<Vec<EditNote<'_>>> {
        let (old, new) = (stretches(&self.sides[OLD], kept)?, stretches(&self.sides[NEW], kept)?);
        let length = |stretch: &Stretch| Some(stretch.count + stretch.anchor.map_or(Some(0), |it| it.count)?);
        // The items that are still to come on the old side, after each stretch.
        let mut behind = vec![Some(0); old.len()];
        for at in (1..old.len()).rev() {
            behind[at - 1] = behind[at].zip(length(&old[at])).map(|(a, b)| a + b);
        }
        let (mut edits, mut ahead) = (Vec::new(), Some(0));
        for (((old, new), behind), ends) in old.iter().zip(&new).zip(behind).zip(self.known_ends(kept)) {
            ahead = ahead.zip(length(new)).map(|(a, b)| a + b);
            let (start, mut growth) = (ahead.map(|end| end - new.count), 0);
            for (removed, added) in changes_in(old, &new.items, ends) {
                let from_front = start.map(|start| (start + removed.start).saturating_add_signed(growth));
                let from_back = behind.map(|behind| behind + old.count - removed.end);
                growth += added.len() as isize - removed.len() as isize;
                let is_at_back = from_front.is_none()
                    || from_back == Some(0) && (from_front != Some(0) || removed.is_empty());
                let skipped = if is_at_back { from_back? } else { from_front? };
                let items = added.iter().map(|&item| item.into()).collect();
                edits.push(EditNote::Splice {
                    from_back: is_at_back,
                    skipped,
                    removed: removed.len(),
                    items,
                });
            }
        }
        Some(edits)
    }

    /// For each old stretch, how many of its items come before the first that was dropped unread, and after the last.
    fn known_ends(&self, kept: &BTreeSet<u64>) -> impl Iterator<Item = [usize; 2]> {
        let is_anchor = |piece: &Piece| matches!(piece, Piece::Unread(it) if kept.contains(&it.number));
        let len =
            |piece: &Piece| if let Piece::Leaf(leaf) = piece { Some(leaf.iter().count()) } else { None };
        let stretches = self.sides[OLD].split(is_anchor);
        stretches
            .map(move |pieces| [pieces.iter().map_while(len).sum(), pieces.iter().rev().map_while(len).sum()])
    }
}

fn stretches<'a>(pieces: &'a [Piece], kept: &BTreeSet<u64>) -> Option<Vec<Stretch<'a>>> {
    let (mut all, mut last) = (Vec::new(), Stretch::default());
    for piece in pieces {
        match piece {
            Piece::Leaf(leaf) => {
                last.items.extend(leaf.iter().map(|(_, item)| item));
                last.count += leaf.iter().count();
            }
            Piece::Unread(it) if kept.contains(&it.number) => {
                all.push(std::mem::replace(&mut last, Stretch { anchor: Some(*it), ..Stretch::default() }))
            }
            Piece::Unread(it) => last.count += it.count?,
        }
    }
    all.push(last);
    Some(all)
}

type Replacement<'a, 'b> = (std::ops::Range<usize>, &'b [&'a [u8]]);

/// Which of the old items go, and what comes in their place, from the front on. Only the `known` items at each end of the
/// old stretch can be compared.
fn changes_in<'a, 'b>(old: &Stretch<'a>, new: &'b [&'a [u8]], known: [usize; 2]) -> Vec<Replacement<'a, 'b>> {
    let same = |(old, new): &(&&[u8], &&[u8])| old == new;
    let head = old.items.iter().zip(new).take(known[0]).take_while(same).count();
    let tail =
        old.items[head..].iter().rev().zip(new[head..].iter().rev()).take(known[1]).take_while(same).count();
    let (gone, come) = (head..old.count - tail, &new[head..new.len() - tail]);
    // A queue that has gained at one end and lost at the other has only shifted.
    let rest = &old.items[head..old.items.len() - tail];
    let (front, back) =
        (&rest[..rest.len().min(known[0] - head)], &rest[rest.len().saturating_sub(known[1] - tail)..]);
    let changes = match (overlap(back, come), overlap(come, front)) {
        (0, 0) => vec![(gone, come)],
        (up, down) if up >= down => {
            vec![(head..gone.end - up, &come[..0]), (gone.end..gone.end, &come[up..])]
        }
        (_, down) => vec![(head..head, &come[..come.len() - down]), (head + down..gone.end, &come[..0])],
    };
    changes.into_iter().filter(|(gone, come)| !gone.is_empty() || !come.is_empty()).collect()
}

/// How many items end the first, and begin the second.
fn overlap(first: &[&[u8]], second: &[&[u8]]) -> usize {
    let starts = (first.len().saturating_sub(second.len())..first.len()).filter(|&at| first[at] == second[0]);
    starts.take(SHIFTS).find(|&at| second.starts_with(&first[at..])).map_or(0, |at| first.len() - at)
}

mod stream;
#[cfg(test)]
mod tests;
