//! What is kept of a map, a hash or a set: for each key, what the newest leaf that covers it says.
//!
//! A leaf is written without its parent, so leaves of any age may be kept side by side. But a lost split or merge may
//! have moved a key out of an old leaf, to one where it was then removed. So an old leaf must be proved not to have been
//! reshaped, or else what no newer leaf speaks for is set aside. So is a key of which a newer leaf's cut fence cannot tell.

use super::{Dated, Items, Remains, Wreckage};
use crate::encoding::bytes::Bytes;
use crate::tree::btree::Tree;
use crate::tree::node::{FENCE_BYTES, Node};
use crate::tree::parts::{TALLIES, TOP};
use crate::tree::path::{Shape, Target};
use harbor_core::client::Mode;
use harbor_core::salvage::Moment;
use std::collections::BTreeMap;

/// How the top leads to a part.
#[derive(Clone, Copy)]
enum Linkage {
    /// It has not been reshaped until this moment.
    Holds(Moment),
    /// It has been, by a write that its parent is too old to know.
    Ahead,
    /// It may have been, since. Or so may a part above it.
    Behind,
}

/// Until when a leaf is proved to have kept its keys, if at all.
type ProvedUntil = Option<Moment>;
/// An entry, after its leaf's moment and proof.
type DatedItem = (Moment, ProvedUntil, (Bytes, Bytes));

pub(super) fn sort_out(wreckage: &Wreckage) -> Remains {
    let (kind, (links, lacks_parts)) = (wreckage.kind, follow(wreckage));
    let in_tree = || links.keys().map(|number| &wreckage.parts[number]);
    let leaves_in_tree = || in_tree().filter(|(_, node)| node.is_leaf());
    let adds_up = !lacks_parts && wreckage.stored_len() == Some(leaves_in_tree().map(|it| it.1.len()).sum());
    let sound_since = in_tree().map(|&(moment, _)| moment).min().filter(|_| adds_up);
    let strays = wreckage.parts.range(TALLIES + 1..).filter(|(number, _)| !links.contains_key(number));
    let is_damaged = !adds_up || strays.clone().any(|(_, it)| it.1.is_leaf() && Some(it.0) >= sound_since);
    // A stray that is older than all of such a tree has been freed, unless it adds up by chance.
    let holds = wreckage.last_gap.is_none() || links.values().all(|link| matches!(link, Linkage::Holds(_)));
    let strays = strays.filter(|(_, (moment, _))| !holds || Some(*moment) >= sound_since);
    let linked = links.values().copied().map(Some).zip(in_tree());
    let nodes = Vec::from_iter(linked.chain(strays.map(|(_, stray)| (None, stray))));
    let leaves = nodes.iter().filter(|(_, (_, node))| node.is_leaf());

    let Some(last_gap) = wreckage.last_gap else {
        let (kept, aside) = by_lookups(wreckage, leaves.map(|&(_, leaf)| leaf).collect());
        return Remains { kind, is_damaged: is_damaged || !aside.is_empty(), kept, aside, former: None };
    };
    // A part that no link holds shows that a reshaping is lost, which may have taken keys from any older leaf.
    let last_unlinked = |is_leaf| {
        let unlinked = nodes.iter().filter(|(link, _)| !matches!(link, Some(Linkage::Holds(_))));
        unlinked.filter(|(_, (_, node))| node.is_leaf() == is_leaf).map(|(_, dated)| dated.0).max()
    };
    let (unlinked_leaf, unlinked_inner) = (last_unlinked(true), last_unlinked(false));
    let last_gap = Moment { epoch: last_gap, ..wreckage.newest };
    let proved_until = |link, moment| {
        let until = match link {
            Some(Linkage::Holds(until)) => until,
            Some(Linkage::Ahead) => moment,
            Some(Linkage::Behind) | None => return Some(moment).filter(|_| moment == wreckage.newest),
        };
        // A leaf's fences tell which keys it has taken, unless a further gap hides that it has passed them on.
        (Some(until) >= unlinked_inner && (Some(until) >= unlinked_leaf || until >= last_gap))
            .then_some(until)
    };
    let mut leaves = Vec::from_iter(leaves.map(|&(link, leaf)| (leaf, proved_until(link, leaf.0))));
    leaves.sort_by_key(|((moment, _), _)| moment);
    // The newest leaf with each fence. One that was cut may or may not have taken any key that begins with it.
    let mut last_with_fence = BTreeMap::new();
    for &((moment, leaf), _) in &leaves {
        last_with_fence.extend(<[_; 2]>::from(leaf.fences()).map(|fence| (fence, *moment)));
    }
    let mut remains = Remains { kind, kept: Vec::new(), aside: Vec::new(), former: None, is_damaged };
    for (key, (_, until, entry)) in newest_entries(&leaves) {
        let in_doubt = key.get(..FENCE_BYTES).and_then(|cut| last_with_fence.get(cut).copied());
        let is_proved = until.is_some() && until >= in_doubt;
        if is_proved { &mut remains.kept } else { &mut remains.aside }.push(entry);
    }
    remains.is_damaged |= !remains.aside.is_empty();
    remains
}

/// With no gap the parts are as the cluster had them, and their moments prove nothing. But a forced start may have gone
/// over one. So it keeps what that cluster would have found, and sets the rest aside.
fn by_lookups(wreckage: &Wreckage, mut leaves: Vec<&Dated>) -> (Items, Items) {
    let (root, mut parts) = wreckage.open(..);
    let tree = Tree { root, shape: Shape::Plain };
    let mut leaf_of = |key: &[u8]| tree.find(&mut parts, Target::Key(key), Mode::Read).ok().map(|it| it.1);
    let (mut kept, mut aside) = (Vec::new(), BTreeMap::new());
    leaves.sort_by_key(|(moment, _)| moment);
    for (_, leaf) in leaves {
        let mut outermost = leaf.iter().take(1).chain(leaf.iter().last());
        let is_whole = outermost.all(|(key, _)| leaf_of(key).is_some_and(|it| it.bytes == leaf.bytes));
        for (key, value) in leaf.iter() {
            let has_it = |found: Node| found.search(key).1.as_deref() == Some(value);
            let entry = (leaf.bytes.share(key), leaf.bytes.share(value));
            if is_whole || leaf_of(key).is_some_and(has_it) {
                kept.push(entry);
            } else {
                aside.insert(key, entry);
            }
        }
    }
    (kept, aside.into_values().collect())
}

/// All parts that the top leads to, and whether it leads to one that is missing.
fn follow(wreckage: &Wreckage) -> (BTreeMap<u64, Linkage>, bool) {
    let (mut links, mut lacks_parts) = (BTreeMap::new(), !wreckage.parts.contains_key(&TOP));
    let mut due = Vec::from_iter(wreckage.parts.get(&TOP).map(|top| (TOP, top, Linkage::Holds(top.0))));
    while let Some((number, (of_parent, parent), above)) = due.pop() {
        links.insert(number, above);
        for (child, checksum) in parent.links().take_while(|_| !parent.is_leaf()) {
            let found = wreckage.parts.get(&child.number).filter(|_| !links.contains_key(&child.number));
            let Some(dated @ (moment, node)) = found else {
                lacks_parts = true;
                continue;
            };
            let matches = checksum.map_or(moment == of_parent, |it| it == Shape::Plain.checksum(node));
            let link = match above {
                Linkage::Behind if moment < &wreckage.newest => Linkage::Behind,
                _ if matches => Linkage::Holds(*moment.max(of_parent)),
                _ if moment > of_parent => Linkage::Ahead,
                _ => Linkage::Behind,
            };
            due.push((child.number, dated, link));
        }
    }
    (links, lacks_parts)
}

/// Each key that the last of these leaves to cover it has.
fn newest_entries<'a>(leaves: &[(&'a Dated, ProvedUntil)]) -> BTreeMap<&'a [u8], DatedItem> {
    let mut entries = BTreeMap::<&[u8], DatedItem>::new();
    for &((moment, leaf), proof) in leaves {
        let (low, high) = leaf.fences();
        let within = entries.range(low..).take_while(|(key, _)| high.is_empty() || **key < high);
        let outdated = within.filter(|(key, (older, ..))| older < moment && leaf.covers(key));
        Vec::from_iter(outdated.map(|(key, _)| *key)).iter().for_each(|key| _ = entries.remove(key));
        let own = leaf.iter().zip(leaf.shared(0..leaf.len()));
        entries.extend(own.map(|((key, _), entry)| (key, (*moment, proof, entry))));
    }
    entries
}
