//! What is kept of a queue or a sorted set: a part of one state, that of its top.
//!
//! Every write to such a tree reaches the top, so no later removal from it is left. A queue's end is written without the
//! top, and belongs with it if both have the same number for its last visit.

use super::{Dated, Items, Remains, Wreckage, items_of};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::tree::parts::TOP;
use crate::tree::path::{End, Shape};
use crate::tree::sorted::{BY_NAME, BY_SCORE, by_name};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

/// The leaves that the top and the ends lead to, each group in order.
#[derive(Default)]
struct Walk<'a> {
    proved: Vec<&'a Dated>,
    unproved: Vec<&'a Dated>,
    seen: BTreeSet<u64>,
    /// Whether some part is missing or unproved.
    has_holes: bool,
    /// How many unproved leaves come before the first part that is missing.
    first_missing: Option<usize>,
}

pub(super) fn sort_out(wreckage: &Wreckage) -> Remains {
    let is_whole = |walk: &Walk| {
        !walk.has_holes && wreckage.stored_len() == Some(walk.proved.iter().map(|(_, leaf)| leaf.len()).sum())
    };
    let as_one_state = wreckage.last_gap.is_none().then(|| Walk::of(wreckage, true)).filter(is_whole);
    let Walk { proved, mut unproved, seen, has_holes, first_missing } =
        as_one_state.unwrap_or_else(|| Walk::of(wreckage, false));

    // A leaf that a whole tree lacks had been freed by then.
    let top = wreckage.parts.get(&TOP);
    let freed_until = top.filter(|_| !has_holes && wreckage.last_gap.is_some()).map(|&(moment, _)| moment);
    let strays = wreckage.parts.iter().filter(|(number, (moment, node))| {
        node.is_leaf() && !seen.contains(number) && Some(*moment) > freed_until
    });
    let mut strays = Vec::from_iter(strays.map(|(_, stray)| stray));
    // Nothing rests on this order. Pushes at the back come close to it.
    strays.sort_by_key(|(_, leaf)| leaf.header.named);
    let place = first_missing.unwrap_or(unproved.len());
    unproved.splice(place..place, strays);

    let (kind, is_damaged) = (wreckage.kind, has_holes || !unproved.is_empty());
    if kind == Kind::List {
        return Remains { kind, kept: items_of(proved), aside: items_of(unproved), former: None, is_damaged };
    }
    unproved.sort_by_key(|(moment, _)| moment);
    let (older, newer) =
        unproved.into_iter().partition::<Vec<_>, _>(|leaf| Some(leaf.0) <= top.map(|top| top.0));
    let (mut kept, mut aside) = (items_of(proved), items_of(older));
    // A name proves a member only if none is stale. Where an entry by score is missing, its name may be either.
    if top.is_some_and(|(_, top)| top.header.stale_names() != 0) {
        let names = kept.extract_if(.., |(key, _)| key.starts_with(BY_NAME));
        aside.extend(names.filter(|_| has_holes));
    }
    if is_damaged {
        // A member that is kept is set aside too only with a score that is newer than the top.
        let members = members(&kept);
        aside.retain(|entry| member(entry).is_some_and(|(name, _)| !members.contains_key(name)));
        let differs =
            |entry: &_| member(entry).is_some_and(|(name, score)| members.get(name) != Some(&score));
        aside.extend(items_of(newer).into_iter().filter(differs));
    }
    Remains { kind, kept, aside, former: None, is_damaged }
}

impl<'a> Walk<'a> {
    /// If the parts are known to be of one state, their moments do not matter.
    fn of(wreckage: &'a Wreckage, is_one_state: bool) -> Walk<'a> {
        let part = |number| wreckage.parts.get(&number);
        let is_newest = |(moment, _): &Dated| is_one_state || *moment == wreckage.newest;
        let top_is_newest = part(TOP).is_some_and(is_newest);
        let mut due = if wreckage.kind == Kind::List {
            let [front, back] = End::BOTH.map(|end| compare(end, part(end as u64), part(TOP), is_one_state));
            // An end that is ahead may have taken any item from the tree, or through it, and lost it to a pop.
            let stands = front.max(back).is_le();
            let (front, back) = (stands && front.is_eq(), stands && back.is_eq());
            vec![(End::Back as u64, back), (TOP, stands), (End::Front as u64, front)]
        } else {
            // In an older format a lost write may have split such a top, and a later one not have reached it.
            vec![(TOP, top_is_newest || part(TOP).is_some_and(|(_, top)| !top.is_leaf()))]
        };
        let (mut walk, shape) = (Walk::default(), Shape::of(wreckage.kind));
        while let Some((number, is_proved)) = due.pop() {
            let found = part(number).filter(|_| walk.seen.insert(number));
            walk.has_holes |= found.is_none() || !is_proved;
            match found {
                Some(leaf) if leaf.1.is_leaf() => {
                    if is_proved { &mut walk.proved } else { &mut walk.unproved }.push(leaf)
                }
                Some((_, inner)) => {
                    let links = inner.links().map(|(child, checksum)| {
                        let matches = part(child.number).is_some_and(|dated @ (_, node)| match checksum {
                            Some(checksum) => checksum == shape.checksum(node),
                            None => top_is_newest && is_newest(dated) && child.count == node.count(),
                        });
                        (child.number, is_proved && matches)
                    });
                    due.extend(Vec::from_iter(links).into_iter().rev());
                }
                None => _ = walk.first_missing.get_or_insert(walk.unproved.len()),
            }
        }
        walk
    }
}

/// Whether what is left of an end is from before the last visit that the top knows of, or from after a later one.
fn compare(end: End, part: Option<&Dated>, top: Option<&Dated>, is_one_state: bool) -> Ordering {
    let Some((part, top)) = part.zip(top) else { return part.is_some().cmp(&top.is_some()) };
    match (end.visit_in(&part.1), end.visit_in(&top.1)) {
        (None, None) if !is_one_state => part.0.cmp(&top.0),
        (own, tops) => own.cmp(&tops),
    }
}

/// The members that a sorted set's entries of either sort name, each with its last score.
pub(super) fn members(entries: &Items) -> BTreeMap<&[u8], u64> {
    entries.iter().filter_map(member).collect()
}

fn member((key, value): &(Bytes, Bytes)) -> Option<(&[u8], u64)> {
    let (score, name) = match key.strip_prefix(BY_SCORE) {
        Some(rest) => rest.split_first_chunk()?,
        None => (value.first_chunk()?, key.get(by_name(b"").len()..)?),
    };
    Some((name, u64::from_be_bytes(*score)))
}
