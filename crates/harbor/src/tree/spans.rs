//! Reading several ranges of a table's tree as one, with the next leaves of all of them in one trip.
//!
//! The ranges are the same but for a prefix, which names a stripe. They are merged by the rest of their keys. Each is read
//! by the leaves that the hints suggest, as far as those leaves' fences adjoin. If that gets no further, the inner nodes
//! are read. Either way every leaf that could hold one of the answer's keys is read, so there are no phantoms.

use super::btree::Tree;
use super::node::Node;
use super::parts::{PartId, Parts, TOP, malformed};
use super::range::{Direction, Query};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::Mode;

/// A guess at the entries in a leaf.
const LEAF_ENTRIES: usize = 32;
const MOST_LEAVES_A_TRIP: usize = 2048;

/// What is left to read of all the ranges.
pub(super) struct Spans {
    left: Vec<Span>,
    prefix_bytes: usize,
    direction: Direction,
    limit: usize,
    found: Vec<(Bytes, Bytes)>,
}

struct Span {
    start: Vec<u8>,
    /// Excluded.
    end: Vec<u8>,
    /// The hints have led nowhere.
    is_stuck: bool,
}

/// The next few nodes of one level that a span meets, in its direction.
struct Window {
    /// Each with the least key that belongs below it.
    nodes: Vec<(u64, Bytes)>,
    /// Where the last of them ends, if the span goes on beyond that.
    edge: Option<Bytes>,
}

impl Spans {
    /// The first `limit` entries that have one of the `prefixes`, and then a key from `start` and below `end`.
    pub fn new<const N: usize>(
        prefixes: impl Iterator<Item = [u8; N]>,
        (start, end): (&[u8], &[u8]),
        direction: Direction,
        limit: usize,
    ) -> Spans {
        let span = |prefix: [u8; N]| Span {
            start: [&prefix, start].concat(),
            end: [&prefix, end].concat(),
            is_stuck: false,
        };
        let left = prefixes.filter(|_| start < end && limit > 0).map(span).collect();
        Spans { left, prefix_bytes: N, direction, limit, found: Vec::new() }
    }

    /// What the first trip would fetch.
    pub fn foresee(&self, tree: &Tree) -> Vec<(PartId, Mode)> {
        to_read(tree, &self.hinted(tree))
    }

    pub fn read(mut self, tree: &Tree, parts: &mut dyn Parts) -> Result<Vec<(Bytes, Bytes)>> {
        while !self.left.is_empty() {
            if self.left.iter().any(|span| span.is_stuck) {
                self.read_by_inner_nodes(tree, parts)?;
            } else {
                self.read_by_fences(tree, parts)?;
            }
            self.narrow();
        }
        let (skip, direction) = (self.prefix_bytes, self.direction);
        self.found.sort_by(|a, b| order(skip, direction, a, b));
        Ok(self.found)
    }

    /// How many leaves each span should fetch now.
    fn share(&self) -> usize {
        let entries = (self.limit - self.found.len()).max(self.limit / 4);
        (entries.div_ceil(LEAF_ENTRIES).min(MOST_LEAVES_A_TRIP) / self.left.len().max(1)).max(1)
    }

    fn hinted(&self, tree: &Tree) -> Vec<Window> {
        let hint = |number| tree.root.hints.as_ref()?.node(tree.part(number));
        let (share, height) = (self.share(), hint(TOP).map_or(0, |top| top.header.height));
        let descend = |span| {
            (0..height).rev().fold(Window::top(), |window, below| {
                let nodes = window.nodes.iter().map_while(|&(number, _)| hint(number));
                window.below(&Vec::from_iter(nodes), span, self.direction, enough(share, below))
            })
        };
        self.left.iter().map(descend).collect()
    }

    fn read_by_fences(&mut self, tree: &Tree, parts: &mut dyn Parts) -> Result<()> {
        let windows = self.hinted(tree);
        parts.prefetch_parts(&to_read(tree, &windows))?;
        for (span, window) in std::iter::zip(&mut self.left, windows) {
            span.is_stuck = true;
            for (number, _) in window.nodes {
                let leaf = parts.part(tree.part(number), Mode::Read)?.map(Node::parse).transpose()?;
                let Some(leaf) = leaf.filter(|leaf| span.begins_in(leaf, self.direction)) else { break };
                let (low, high) = leaf.fences();
                let edge = Some(if self.direction == Direction::Forward { high } else { low });
                span.take(
                    &[&leaf],
                    edge.filter(|edge| !edge.is_empty()),
                    self.direction,
                    self.limit,
                    &mut self.found,
                );
                span.is_stuck = false;
            }
        }
        Ok(())
    }

    fn read_by_inner_nodes(&mut self, tree: &Tree, parts: &mut dyn Parts) -> Result<()> {
        let share = self.share();
        let mut spans = Vec::from_iter(self.left.iter_mut().filter(|span| span.is_stuck));
        let mut windows = Vec::from_iter(spans.iter().map(|_| Window::top()));
        for height in (0..=tree.load(parts, TOP, Mode::Read)?.header.height).rev() {
            parts.prefetch_parts(&to_read(tree, &windows))?;
            for (span, window) in std::iter::zip(&mut spans, &mut windows) {
                let nodes = window.nodes.iter().map(|&(number, _)| tree.load(parts, number, Mode::Read));
                let nodes = nodes.collect::<Result<Vec<_>>>()?;
                if nodes.iter().any(|node| node.header.height != height) {
                    return Err(malformed());
                } else if height > 0 {
                    *window = window.below(&nodes, span, self.direction, enough(share, height - 1));
                } else if window
                    .edge
                    .as_deref()
                    .is_none_or(|edge| span.start[..] < *edge && *edge < span.end[..])
                {
                    let leaves = Vec::from_iter(&nodes);
                    span.take(&leaves, window.edge.as_deref(), self.direction, self.limit, &mut self.found);
                    span.is_stuck = false;
                } else {
                    return Err(malformed());
                }
            }
        }
        Ok(())
    }

    /// Once there are enough entries, only what comes before the last of them is of interest.
    fn narrow(&mut self) {
        let (skip, direction) = (self.prefix_bytes, self.direction);
        if self.found.len() >= self.limit {
            let (_, (last, _), _) =
                self.found.select_nth_unstable_by(self.limit - 1, |a, b| order(skip, direction, a, b));
            for span in &mut self.left {
                let bound = [span.start.get(..skip).unwrap_or_default(), &last[skip..]].concat();
                match direction {
                    Direction::Forward if bound < span.end => span.end = bound,
                    Direction::Backward if bound > span.start => span.start = bound,
                    _ => {}
                }
            }
            self.found.truncate(self.limit);
        }
        self.left.retain(|span| span.start < span.end);
    }
}

impl Span {
    /// Whether the leaf has the span's near end, and tells exactly where the next leaf takes over.
    fn begins_in(&self, leaf: &Node, direction: Direction) -> bool {
        let is_near = match direction {
            Direction::Forward => leaf.covers(&self.start),
            Direction::Backward => leaf.reaches_up_to(Some(&self.end)) && *leaf.fences().0 < self.end[..],
        };
        leaf.is_leaf() && leaf.has_exact_fences() && is_near && self.start < self.end
    }

    /// Takes its entries from the next leaves, which reach to `edge`, or else to its far end.
    fn take(
        &mut self,
        leaves: &[&Node],
        edge: Option<&[u8]>,
        direction: Direction,
        limit: usize,
        found: &mut Vec<(Bytes, Bytes)>,
    ) {
        let mut own = Vec::new();
        let query =
            Query { start: &self.start, end: Some(&self.end), ranks: 0..usize::MAX, direction, limit };
        leaves.iter().for_each(|leaf| query.collect(leaf, 0, &mut own));
        found.append(&mut own);
        match (edge.filter(|&edge| self.start[..] < *edge && *edge < self.end[..]), direction) {
            (Some(edge), Direction::Forward) => self.start = edge.to_vec(),
            (Some(edge), Direction::Backward) => self.end = edge.to_vec(),
            (None, _) => self.end = self.start.clone(),
        }
    }
}

impl Window {
    fn top() -> Window {
        Window { nodes: vec![(TOP, Bytes::default())], edge: None }
    }

    /// At most so many of the children of its `nodes`.
    fn below(&self, nodes: &[Node], span: &Span, direction: Direction, most: usize) -> Window {
        let mut met = Vec::new();
        for (node, (_, low)) in std::iter::zip(nodes, &self.nodes) {
            let first = met.len();
            for (at, (least, child)) in node.children().enumerate() {
                if at > 0 && *least >= span.end[..] {
                    break;
                } else if *least <= span.start[..] {
                    met.truncate(first);
                }
                met.push((child.number, if at == 0 { low.clone() } else { node.bytes.share(least) }));
            }
            if direction == Direction::Backward {
                met[first..].reverse();
            }
        }
        let at_edge = met.get(most).map(|_| most - usize::from(direction == Direction::Backward));
        let edge = at_edge.map(|at| met[at].1.clone()).or(self.edge.clone());
        met.truncate(most);
        Window { nodes: met, edge }
    }
}

/// How many nodes of this height are likely to have so many leaves of a span below them.
fn enough(leaves: usize, height: u8) -> usize {
    if height == 0 || leaves == 1 {
        leaves
    } else {
        1 + leaves.div_ceil(LEAF_ENTRIES.saturating_pow(height.into()))
    }
}

fn to_read(tree: &Tree, windows: &[Window]) -> Vec<(PartId, Mode)> {
    let mut numbers =
        Vec::from_iter(windows.iter().flat_map(|window| &window.nodes).map(|&(number, _)| number));
    numbers.dedup();
    numbers.into_iter().map(|number| (tree.part(number), Mode::Read)).collect()
}

fn order(
    skip: usize,
    direction: Direction,
    (a, _): &(Bytes, Bytes),
    (b, _): &(Bytes, Bytes),
) -> std::cmp::Ordering {
    let order = a[skip..].cmp(&b[skip..]);
    if direction == Direction::Forward { order } else { order.reverse() }
}
