//! A home for each object, chosen by its number: the home knows the tail, and passes each request on to it.
//! This is Arrow on a star, with a different centre for each object.

use super::{Locator, Request};
use crate::network::Node;
use crate::traffic::{Object, Traffic};
use rustc_hash::FxHashMap;

/// Both tables hold only what has changed since the start.
#[derive(Default)]
pub struct Home {
    /// What each object's home knows.
    tails: FxHashMap<Object, Node>,
    /// What each node knows. One that has heard of no successor uses the object without asking.
    is_tail: FxHashMap<(Node, Object), bool>,
}

impl Locator for Home {
    fn visit(&mut self, traffic: &Traffic, at: Node, request: Request) -> Option<Node> {
        let (object, first) = (request.object, traffic.first_writer(request.object));
        match request.visited {
            0 => {
                let was_tail = self.is_tail.insert((at, object), true).unwrap_or(at == first);
                (!was_tail).then_some((object as usize % traffic.topology.nodes()) as Node)
            }
            1 => Some(self.tails.insert(object, request.requester).unwrap_or(first)),
            _ => {
                self.is_tail.insert((at, object), false);
                None
            }
        }
    }
}
