//! The simulated network that every directory runs on: FIFO links, three distances, and a count of the load.
//!
//! All that a node sends to one neighbour in answer to one packet travels as one packet, so a protocol that
//! asks for each object apart pays no more packets than its routes force. Nodes are infinitely fast: we report
//! their load, and let the reader judge whether a real one could bear it.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use smallvec::{SmallVec, smallvec};
use std::collections::{BTreeMap, VecDeque};

pub type Node = u16;
pub type Nanos = u64;

/// The time that a process takes to notice a packet.
const WAKE: Nanos = 60_000;

pub struct Network<M> {
    pub now: Nanos,
    pub topology: Topology,
    /// Packets that each node has received.
    pub received: Vec<u64>,
    /// Keyed by arrival, then by the order of sending.
    in_flight: BTreeMap<(Nanos, u64), Packet<M>>,
    sent: u64,
    /// The latest arrival on each link, which no later packet may precede.
    link_clear: Vec<Nanos>,
    /// The node whose step this is, what it has yet to handle, and what it has said so far.
    at: Node,
    inbox: VecDeque<M>,
    outbox: Vec<Packet<M>>,
    rng: SmallRng,
}

struct Packet<M> {
    to: Node,
    /// Otherwise it is a node's reminder to itself.
    crossed_a_link: bool,
    messages: SmallVec<[M; 1]>,
}

impl<M> Network<M> {
    pub fn new(topology: Topology, seed: u64) -> Self {
        let nodes = topology.nodes();
        Network {
            now: 0,
            topology,
            received: vec![0; nodes],
            in_flight: BTreeMap::new(),
            sent: 0,
            link_clear: vec![0; nodes * nodes],
            at: 0,
            inbox: VecDeque::new(),
            outbox: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// The node that is taking its step.
    pub fn here(&self) -> Node {
        self.at
    }

    /// Sends from the node that is taking its step. A message to itself costs nothing.
    pub fn send(&mut self, to: Node, message: M) {
        if to == self.at {
            self.inbox.push_back(message);
        } else if let Some(packet) = self.outbox.iter_mut().find(|packet| packet.to == to) {
            packet.messages.push(message);
        } else {
            self.outbox.push(Packet { to, crossed_a_link: true, messages: smallvec![message] });
        }
    }

    pub fn remind(&mut self, after: Nanos, message: M) {
        self.launch(
            self.now + after,
            Packet { to: self.at, crossed_a_link: false, messages: smallvec![message] },
        );
    }

    /// `path`, and then the link from here to `to`.
    pub fn onward(&self, path: Path, to: Node) -> Path {
        if to == self.at {
            return path;
        }
        let mean = self.topology.one_way(self.at, to) as f64 * (1.0 + self.topology.jitter / 2.0);
        Path { hops: path.hops + 1, delay: path.delay + mean as Nanos + WAKE }
    }

    pub fn next_arrival(&self) -> Option<Nanos> {
        self.in_flight.first_key_value().map(|((time, _), _)| *time)
    }

    /// Begins a step in which the earliest packet is handled.
    pub fn deliver(&mut self) {
        let ((time, _), packet) = self.in_flight.pop_first().expect("a packet is in flight");
        self.begin_step(time, packet.to);
        self.received[packet.to as usize] += u64::from(packet.crossed_a_link);
        self.inbox.extend(packet.messages);
    }

    pub fn begin_step(&mut self, now: Nanos, at: Node) {
        (self.now, self.at) = (now, at);
    }

    /// The step's next message. When there is none, the step ends and its packets leave.
    pub fn next_message(&mut self) -> Option<M> {
        let message = self.inbox.pop_front();
        if message.is_none() {
            while let Some(packet) = self.outbox.pop() {
                let stretch = 1.0 + self.topology.jitter * self.rng.random::<f64>();
                let delay = (self.topology.one_way(self.at, packet.to) as f64 * stretch) as Nanos + WAKE;
                let clear =
                    &mut self.link_clear[self.at as usize * self.topology.nodes() + packet.to as usize];
                let arrival = (self.now + delay).max(*clear);
                *clear = arrival;
                self.launch(arrival, packet);
            }
        }
        message
    }

    fn launch(&mut self, arrival: Nanos, packet: Packet<M>) {
        self.sent += 1;
        self.in_flight.insert((arrival, self.sent), packet);
    }
}

/// The links that a request, and then the object that answers it, have crossed. Waiting is no part of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub hops: u64,
    pub delay: Nanos,
}

#[derive(Clone, Debug)]
pub struct Topology {
    /// By node. Nodes are numbered site by site, and rack by rack.
    pub places: Vec<Place>,
    pub rack_rtt: Nanos,
    pub site_rtt: Nanos,
    pub wide_rtt: Nanos,
    pub jitter: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub site: usize,
    pub rack: usize,
}

impl Topology {
    pub fn nodes(&self) -> usize {
        self.places.len()
    }

    pub fn one_way(&self, a: Node, b: Node) -> Nanos {
        let (a, b) = (self.places[a as usize], self.places[b as usize]);
        let rtt = match (a.site == b.site, a.rack == b.rack) {
            (true, true) => self.rack_rtt,
            (true, false) => self.site_rtt,
            (false, _) => self.wide_rtt,
        };
        rtt / 2
    }
}
