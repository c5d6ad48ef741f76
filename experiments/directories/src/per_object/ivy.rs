//! Ivy (Li and Hudak; Naimi and Trehel): each node guesses who the tail is. A request follows the guesses, and
//! leaves every one of them pointing at the requester.
//!
//! A new object's guesses form a star, and cost what a home would. They reach their lasting shape only after
//! many requests from every node, far more than a run holds, so each object starts from a tree that we aged.

use super::{Locator, Request};
use crate::network::Node;
use crate::traffic::{Object, Traffic};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

const AGED_TREES: usize = 251;
const AGEING_REQUESTS_PER_NODE: usize = 20;

pub struct Ivy {
    /// Every node's guess, with the tail at node 0. An object's tree is one of these, renumbered.
    aged: Vec<Vec<Node>>,
    changed: FxHashMap<(Node, Object), Node>,
}

impl Ivy {
    pub fn new(nodes: usize, seed: u64) -> Ivy {
        let mut rng = SmallRng::seed_from_u64(seed);
        Ivy {
            aged: (0..AGED_TREES).map(|_| aged_tree(nodes, &mut rng)).collect(),
            changed: FxHashMap::default(),
        }
    }

    fn first_guess(&self, traffic: &Traffic, at: Node, object: Object) -> Node {
        let (tree, tail) = (&self.aged[object as usize % AGED_TREES], traffic.first_writer(object));
        let nodes = tree.len() as Node;
        (tree[((at + nodes - tail) % nodes) as usize] + tail) % nodes
    }
}

impl Locator for Ivy {
    fn visit(&mut self, traffic: &Traffic, at: Node, request: Request) -> Option<Node> {
        let guess = self.changed.insert((at, request.object), request.requester);
        Some(guess.unwrap_or_else(|| self.first_guess(traffic, at, request.object)))
            .filter(|&next| next != at)
    }
}

fn aged_tree(nodes: usize, rng: &mut SmallRng) -> Vec<Node> {
    let mut guesses = vec![0; nodes];
    let requesters = (0..nodes * AGEING_REQUESTS_PER_NODE).map(|_| rng.random_range(0..nodes as Node));
    for requester in requesters.chain([0]) {
        let mut at = requester;
        loop {
            let next = std::mem::replace(&mut guesses[at as usize], requester);
            if next == at {
                break;
            }
            at = next;
        }
    }
    guesses
}
