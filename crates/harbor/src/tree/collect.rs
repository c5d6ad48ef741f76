//! One step of the collector, which works through the [garbage list](super::garbage).

use super::garbage::{decode, load, store};
use super::node::Node;
use super::parts::{PartId, Parts, TALLIES, TOP};
use super::root::below;
use super::sorted;
use crate::encoding::keys::unless_spoiled;
use crate::error::Result;
use harbor_core::client::Mode;

/// Deletes about so many parts. Returns whether there were any.
pub(crate) fn collect_some(parts: &mut dyn Parts, at_once: usize) -> Result<bool> {
    let mut doomed = load(parts)?;
    let mut now = Vec::new();
    while let Some(id) = doomed.pop_if(|_| now.len() < at_once) {
        // A top takes the fixed parts with it, so that no step adds more to the list than it frees.
        let last = if id.number() == TOP { TALLIES } else { id.number() };
        now.extend((id.number()..=last).map(|number| PartId::new(id.collection(), number)));
        // More pages would only have to be written back.
        if id.collection() == 0 {
            break;
        }
    }
    parts.prefetch_parts(&Vec::from_iter(now.iter().map(|&id| (id, Mode::Write))))?;
    let mut nodes = Vec::new();
    for &id in &now {
        // What cannot be read has no children that could be found.
        nodes.push((
            id,
            unless_spoiled(parts.part(id, Mode::Write))?.and_then(|bytes| Node::parse(bytes).ok()),
        ));
    }
    let unfinished = sorted::remove_stale_names(parts, &mut nodes, at_once.div_ceil(4))?;
    doomed.extend(unfinished);
    for (id, node) in nodes {
        parts.set_part(id, None)?;
        let sibling = |number| PartId::new(id.collection(), number);
        match node {
            Some(list) if id.collection() == 0 => doomed.extend(decode(&list)),
            Some(node) => doomed.extend(below(id.number(), &node).into_iter().map(sibling)),
            None => {}
        }
    }
    store(parts, doomed).map(|()| !now.is_empty())
}
