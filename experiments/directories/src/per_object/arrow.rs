//! Arrow (Demmer and Herlihy): every node of one spanning tree points to the neighbour on the way to the tail,
//! and a request turns each arrow that it follows back the way it came.

use super::{Locator, Request};
use crate::network::{Node, Topology};
use crate::traffic::{Object, Traffic};
use rustc_hash::FxHashMap;
use std::ops::Range;

pub struct Arrow {
    tree: SpanningTree,
    /// Only for objects that have been asked for.
    objects: FxHashMap<Object, Arrows>,
}

/// One object's arrows. With no request under way they all lead to the tail, so we store only those turned since.
struct Arrows {
    quiet_tail: Node,
    turned: FxHashMap<Node, Node>,
    under_way: usize,
}

impl Arrow {
    pub fn new(topology: &Topology) -> Arrow {
        Arrow { tree: SpanningTree::new(topology), objects: FxHashMap::default() }
    }
}

impl Locator for Arrow {
    fn visit(&mut self, traffic: &Traffic, at: Node, request: Request) -> Option<Node> {
        let arrows = self.objects.entry(request.object).or_insert_with(|| Arrows {
            quiet_tail: traffic.first_writer(request.object),
            turned: FxHashMap::default(),
            under_way: 0,
        });
        arrows.under_way += usize::from(request.visited == 0);
        let next = arrows.turned.insert(at, request.came_from);
        let next = next.unwrap_or_else(|| self.tree.toward(at, arrows.quiet_tail));
        if next != at {
            return Some(next);
        }
        arrows.under_way -= 1;
        if arrows.under_way == 0 {
            let tail = std::mem::take(&mut arrows.turned).into_iter().find(|(node, next)| node == next);
            arrows.quiet_tail = tail.expect("some requester is the tail").0;
        }
        None
    }
}

/// A balanced binary tree that follows the network: each subtree is a range of nodes headed by its first, and is
/// split between sites if it can be, or else between racks. So it crosses the slow links as seldom as a tree can.
struct SpanningTree {
    parents: Vec<Node>,
    /// Where each node's right subtree begins and ends. Its left one begins just after the node.
    right: Vec<Range<Node>>,
}

impl SpanningTree {
    fn new(topology: &Topology) -> SpanningTree {
        let nodes = topology.nodes();
        let mut tree = SpanningTree { parents: vec![0; nodes], right: vec![0..0; nodes] };
        tree.grow(topology, 0, 0..nodes as Node);
        tree
    }

    fn grow(&mut self, topology: &Topology, parent: Node, nodes: Range<Node>) {
        if nodes.is_empty() {
            return;
        }
        let (head, middle) = (nodes.start, (nodes.start + 1 + nodes.end) / 2);
        let splits = head + 1..nodes.end;
        let best =
            splits.max_by_key(|&at| (topology.one_way(at - 1, at), std::cmp::Reverse(at.abs_diff(middle))));
        let split = best.unwrap_or(nodes.end);
        self.parents[head as usize] = parent;
        self.right[head as usize] = split..nodes.end;
        self.grow(topology, head, head + 1..split);
        self.grow(topology, head, split..nodes.end);
    }

    fn toward(&self, at: Node, goal: Node) -> Node {
        let right = &self.right[at as usize];
        if goal == at {
            at
        } else if right.contains(&goal) {
            right.start
        } else if (at..right.start).contains(&goal) {
            at + 1
        } else {
            self.parents[at as usize]
        }
    }
}
