//! Harbor's directory, cut down to writes: one tree of arrows, which admits all of a transaction's objects at once.
//!
//! A request climbs to the lowest vertex that covers all its objects, and flows down from there, turning arrows.
//! The tree's leaves keep the lines. There is no scheduler here (requests are admitted as they arrive), and a
//! member keeps nothing after its turn.

use crate::network::{Node, Path, Topology};
use crate::traffic::{Object, TxnId};
use crate::world::{Directory, World};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

pub struct Tree {
    /// For each node, the hosts of the vertices above it, from the root to its leaf. A vertex is known by its
    /// depth and its host.
    ancestors: Vec<Vec<Node>>,
    leaf_depth: usize,
    /// For (depth, host, object): the node that will have it last, or `None` if it is outside that subtree.
    /// Only what differs from the start is stored.
    arrows: FxHashMap<(u8, Node, Object), Option<Node>>,
    lines: FxHashMap<(Node, Object), VecDeque<Entry>>,
    /// How each object that has left a leaf was asked for, until its next turn.
    fetched: FxHashMap<Object, Path>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Leaves {
    /// A hub in each rack keeps the lines and the idle objects, as in Harbor.
    Hubs,
    /// The tree is one level deeper, and objects go from node to node, as under the rivals.
    Nodes,
}

#[derive(Clone, Copy)]
enum Entry {
    Turn(TxnId, Path),
    Give(TxnId, Path),
}

pub enum Message {
    Request { depth: usize, txn: TxnId, path: Path },
    Admit { depth: usize, txn: TxnId, path: Path },
    Give { depth: usize, txn: TxnId, path: Path, object: Object },
    Move(Object),
    Grant(TxnId, Vec<Path>),
    Record(TxnId),
}

impl Tree {
    /// A rack's first node is its hub; a site's second holds the site's vertex; the third of all is the root.
    pub fn new(topology: &Topology, leaves: Leaves) -> Tree {
        let places = &topology.places;
        let nth = |start: Option<usize>, n: usize| (start.expect("a node is in its own rack") + n) as Node;
        let ancestors_of = |node: usize| {
            let site = nth(places.iter().position(|place| place.site == places[node].site), 1);
            let hub = nth(places.iter().position(|&place| place == places[node]), 0);
            [2, site, hub].into_iter().chain((leaves == Leaves::Nodes).then_some(node as Node)).collect()
        };
        let ancestors: Vec<Vec<Node>> = (0..places.len()).map(ancestors_of).collect();
        Tree {
            leaf_depth: ancestors[0].len() - 1,
            ancestors,
            arrows: FxHashMap::default(),
            lines: FxHashMap::default(),
            fetched: FxHashMap::default(),
        }
    }

    fn host(&self, node: Node, depth: usize) -> Node {
        self.ancestors[node as usize][depth]
    }

    fn first_arrow(&self, world: &World<Message>, depth: usize, object: Object) -> Option<Node> {
        Some(world.traffic.first_writer(object))
            .filter(|&writer| self.host(writer, depth) == world.net.here())
    }

    fn arrow(&self, world: &World<Message>, depth: usize, object: Object) -> Option<Node> {
        let turned = self.arrows.get(&(depth as u8, world.net.here(), object));
        turned.copied().unwrap_or_else(|| self.first_arrow(world, depth, object))
    }

    /// Returns where the arrow pointed before.
    fn turn(
        &mut self,
        world: &World<Message>,
        depth: usize,
        object: Object,
        to: Option<Node>,
    ) -> Option<Node> {
        let (key, first) = ((depth as u8, world.net.here(), object), self.first_arrow(world, depth, object));
        let before = if to == first { self.arrows.remove(&key) } else { self.arrows.insert(key, to) };
        before.unwrap_or(first)
    }

    fn request(&mut self, world: &mut World<Message>, depth: usize, txn: TxnId, path: Path) {
        if world.txn(txn).objects.iter().all(|&object| self.arrow(world, depth, object).is_some()) {
            return self.admit(world, depth, txn, path);
        }
        let parent = self.host(world.txn(txn).node, depth - 1);
        let path = world.net.onward(path, parent);
        world.net.send(parent, Message::Request { depth: depth - 1, txn, path });
    }

    fn admit(&mut self, world: &mut World<Message>, depth: usize, txn: TxnId, path: Path) {
        let (node, objects) = (world.txn(txn).node, &world.txn(txn).objects);
        if depth == self.leaf_depth {
            for &object in objects {
                self.turn(world, depth, object, Some(node));
                self.lines.entry((world.net.here(), object)).or_default().push_back(Entry::Turn(txn, path));
            }
            return self.advance(world, objects[0]);
        }
        let child = self.host(node, depth + 1);
        for &object in objects {
            let holder = self.turn(world, depth, object, Some(node));
            if let Some(holder) = holder.filter(|&holder| self.host(holder, depth + 1) != child) {
                self.send_give(world, holder, depth + 1, txn, path, object);
            }
        }
        let path = world.net.onward(path, child);
        world.net.send(child, Message::Admit { depth: depth + 1, txn, path });
    }

    fn give(&mut self, world: &mut World<Message>, depth: usize, txn: TxnId, path: Path, object: Object) {
        let holder = self.turn(world, depth, object, None).expect("the parent's arrow led here");
        if depth == self.leaf_depth {
            self.lines.entry((world.net.here(), object)).or_default().push_back(Entry::Give(txn, path));
            self.advance(world, object);
        } else {
            self.send_give(world, holder, depth + 1, txn, path, object);
        }
    }

    fn send_give(
        &self,
        world: &mut World<Message>,
        holder: Node,
        depth: usize,
        txn: TxnId,
        path: Path,
        object: Object,
    ) {
        let host = self.host(holder, depth);
        let path = world.net.onward(path, host);
        world.net.send(host, Message::Give { depth, txn, path, object });
    }

    /// The head of an object's line at this leaf, if the object is here to serve it.
    fn ready(&self, world: &World<Message>, object: Object) -> Option<Entry> {
        let head = self.lines.get(&(world.net.here(), object))?.front().copied();
        head.filter(|_| world.is_here(object))
    }

    fn advance(&mut self, world: &mut World<Message>, object: Object) {
        match self.ready(world, object) {
            Some(Entry::Give(txn, path)) => {
                let leaf = self.host(world.txn(txn).node, self.leaf_depth);
                self.fetched.insert(object, world.net.onward(path, leaf));
                self.leave_line(world, object);
                world.net.send(leaf, Message::Move(object));
            }
            Some(Entry::Turn(txn, admitted)) => {
                let heads =
                    |&object| matches!(self.ready(world, object), Some(Entry::Turn(head, _)) if head == txn);
                if world.txn(txn).objects.iter().all(heads) {
                    self.grant(world, txn, admitted);
                }
            }
            None => {}
        }
    }

    fn grant(&mut self, world: &mut World<Message>, txn: TxnId, admitted: Path) {
        let node = world.txn(txn).node;
        let mut paths = Vec::new();
        for &object in &world.txn(txn).objects {
            paths.push(world.net.onward(self.fetched.remove(&object).unwrap_or(admitted), node));
            self.leave_line(world, object);
        }
        world.net.send(node, Message::Grant(txn, paths));
    }

    fn leave_line(&mut self, world: &mut World<Message>, object: Object) {
        let key = (world.net.here(), object);
        let line = self.lines.get_mut(&key).expect("its line was just looked at");
        line.pop_front();
        if line.is_empty() {
            self.lines.remove(&key);
        }
        world.depart(object);
    }

    fn run_turn(&mut self, world: &mut World<Message>, txn: TxnId, paths: Vec<Path>) {
        let objects = &world.txn(txn).objects;
        objects.iter().for_each(|&object| world.arrive(object));
        world.commit(txn, paths);
        objects.iter().for_each(|&object| world.depart(object));
        world.net.send(self.host(world.net.here(), self.leaf_depth), Message::Record(txn));
    }

    fn receive(&mut self, world: &mut World<Message>, object: Object) {
        world.arrive(object);
        self.advance(world, object);
    }
}

impl Directory for Tree {
    type Message = Message;

    fn resting_place(&self, writer: Node) -> Node {
        self.host(writer, self.leaf_depth)
    }

    fn submit(&mut self, world: &mut World<Message>, txn: TxnId) {
        let leaf = self.host(world.net.here(), self.leaf_depth);
        let path = world.net.onward(Path::default(), leaf);
        world.net.send(leaf, Message::Request { depth: self.leaf_depth, txn, path });
    }

    fn handle(&mut self, world: &mut World<Message>, message: Message) {
        match message {
            Message::Request { depth, txn, path } => self.request(world, depth, txn, path),
            Message::Admit { depth, txn, path } => self.admit(world, depth, txn, path),
            Message::Give { depth, txn, path, object } => self.give(world, depth, txn, path, object),
            Message::Move(object) => self.receive(world, object),
            Message::Grant(txn, paths) => self.run_turn(world, txn, paths),
            Message::Record(txn) => {
                world.txn(txn).objects.iter().for_each(|&object| self.receive(world, object))
            }
        }
    }
}
