//! The least driver that keeps a cluster of [`Node`]s busy. Unlike the simulator, it checks no promise:
//! none holds once packets or files lie.

use fastrand::Rng;
use harbor_core::client::{Call, Mode, Objects, RunId, Step, Want};
use harbor_core::disk::{File, Op};
use harbor_core::scan::Scan;
use harbor_core::views::Member;
use harbor_core::{Boot, Effect, Incarnation, Lane, Node, NodeId, ObjectId, Packet, Settings, Time, Value};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A node that has effects after this many polls at one moment will never stop.
const MOST_POLLS: usize = 100_000;

pub type Disk = BTreeMap<File, Vec<u8>>;

pub struct Cluster {
    pub rng: Rng,
    pub disks: Vec<Disk>,
    /// From, to, what.
    pub in_flight: VecDeque<(NodeId, NodeId, Packet)>,
    pub commits: u64,
    now: Time,
    /// Each running node, and when it wants to be polled.
    nodes: Vec<Option<(Node, Time)>>,
}

impl Cluster {
    pub fn start(rng: Rng, disks: Vec<Disk>) -> Cluster {
        let nodes = disks.iter().map(|_| None).collect();
        let mut cluster =
            Cluster { rng, disks, in_flight: VecDeque::new(), commits: 0, now: Time(1 << 40), nodes };
        cluster.ids().for_each(|id| cluster.boot(id));
        cluster
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.disks.len() as u16).map(NodeId)
    }

    pub fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.u16(..self.disks.len() as u16))
    }

    /// Starts a node, or starts it again.
    pub fn boot(&mut self, id: NodeId) {
        let member = |id: NodeId| Member { id, site: id.0 / 4, rack: id.0 / 2 % 2, address: String::new() };
        let mut settings = Settings::new(id, self.ids().map(member).collect());
        // Disks here take no time, so only this keeps epochs apart.
        settings.timing.epoch_interval = Duration::from_millis(1);
        settings.cell_size = Some(3);
        settings.limits.segment_bytes = 32 << 10;
        settings.limits.resting_bytes = 400;
        let files =
            self.disks[usize::from(id.0)].iter().map(|(&file, bytes)| (file, bytes.len() as u64)).collect();
        let boot =
            Boot { incarnation: Incarnation(self.rng.u64(..)), seed: self.rng.u64(..), files, store: None };
        if self.nodes[usize::from(id.0)].replace((Node::new(self.now, settings, boot), self.now)).is_some() {
            self.in_flight.retain(|(from, to, _)| ![*from, *to].contains(&id));
            self.ids().filter(|&peer| peer != id).for_each(|peer| self.break_links(peer, id));
        }
    }

    /// Tells `id` that it has lost its connections to `peer`.
    pub fn break_links(&mut self, id: NodeId, peer: NodeId) {
        self.give(id, |node, now| {
            [Lane::Control, Lane::Data].into_iter().for_each(|lane| node.link_broken(now, peer, lane))
        });
    }

    /// Submits a transaction on a few of a few objects, or now and then a scan.
    pub fn offer_work(&mut self) {
        let (id, cursor) = (self.any_node(), self.rng.u64(..));
        let wants = (0..self.rng.usize(1..4)).map(|_| self.any_want()).collect();
        match self.rng.u8(..40) {
            0 => self.give(id, |node, now| _ = node.client_mut().scan(now, Scan::Live { cursor }, 5)),
            1 => self.give(id, |node, now| _ = node.client_mut().scan(now, Scan::Snapshot, 5)),
            _ => self.give(id, |node, now| {
                _ = node.client_mut().submit(now, wants, Default::default(), None, None)
            }),
        }
    }

    pub fn deliver(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        self.give(to, |node, now| node.receive(now, from, packet));
    }

    pub fn pass(&mut self, span: Duration) {
        self.now = self.now + span;
        for id in self.ids() {
            if self.nodes[usize::from(id.0)].as_ref().is_some_and(|(_, wake)| *wake <= self.now) {
                self.give(id, |_, _| {});
            }
        }
    }

    /// Lets time pass, and delivers every packet as it was sent.
    pub fn run_honestly(&mut self, span: Duration) {
        self.pass(span);
        for _ in 0..self.in_flight.len() {
            let (from, to, packet) = self.in_flight.pop_front().expect("it was counted");
            self.deliver(from, to, packet);
        }
    }

    fn any_want(&mut self) -> Want {
        let object = ObjectId::from_hash(Rng::with_seed(self.rng.u64(..30) % self.rng.u64(1..30)).u64(..));
        Want { object, mode: if self.rng.u8(..3) == 0 { Mode::Read } else { Mode::Write } }
    }

    /// Gives a node an input, and carries out all that follows from it on that node.
    fn give(&mut self, id: NodeId, input: impl FnOnce(&mut Node, Time)) {
        let Some((mut node, _)) = self.nodes.get_mut(usize::from(id.0)).and_then(Option::take) else {
            return;
        };
        input(&mut node, self.now);
        for polls in 0.. {
            let mut effects = Vec::new();
            let wake = node.poll(self.now, &mut effects);
            if effects.is_empty() {
                return self.nodes[usize::from(id.0)] = Some((node, wake));
            }
            assert!(polls < MOST_POLLS, "node {id} never comes to rest: {:?}", effects[0]);
            for effect in effects {
                match effect {
                    Effect::Send(to, packet) => self.in_flight.push_back((id, to, packet)),
                    Effect::Disk(op_id, file, op) => {
                        let read = operate(&mut self.disks[usize::from(id.0)], file, op);
                        node.disk_done(self.now, op_id, file, Ok(read));
                    }
                    Effect::Client(Call::Run(run, objects, ..) | Call::Resume(run, objects, _)) => {
                        self.play(&mut node, run, objects)
                    }
                    Effect::Client(Call::Done(_, result, _)) => self.commits += u64::from(result.is_ok()),
                    Effect::Stop(_) => return,
                    _ => {}
                }
            }
        }
    }

    /// A body that mostly writes what it was given, and sometimes wants more, or waits.
    fn play(&mut self, node: &mut Node, run: RunId, objects: Objects) {
        let read: Vec<ObjectId> = objects.iter().map(|(object, _)| *object).collect();
        let step = match self.rng.u8(..16) {
            0 => Step::Need { read, wants: [self.any_want()].into_iter().collect() },
            1 => Step::Confirm { read, writes: Vec::new() },
            2 => Step::Wait {
                read,
                at_most: self.rng.bool().then(|| Duration::from_millis(self.rng.u64(..50))),
            },
            6 => Step::Sleep { read, span: Duration::from_millis(self.rng.u64(..50)) },
            7 => Step::HeldUp { read },
            3..=5 => Step::Finished { read, writes: Vec::new() },
            _ => {
                let value = Value::from(&self.rng.u64(..).to_le_bytes()[..self.rng.usize(..8)]);
                Step::Finished { writes: read.iter().map(|&object| (object, value.clone())).collect(), read }
            }
        };
        node.body_begins(self.now, run);
        node.client_mut().body_stepped(self.now, run, step);
    }
}

fn operate(disk: &mut Disk, file: File, op: Op) -> Vec<u8> {
    let mut grown = |len: usize| {
        let bytes = disk.entry(file).or_default();
        bytes.resize(bytes.len().max(len), 0);
    };
    match op {
        Op::Allocate { len } | Op::Reserve { len } => grown(len as usize),
        Op::Keep { .. } | Op::Adopt(_) | Op::Survey { .. } | Op::ReadStore { .. } => {
            unreachable!("it has no store")
        }
        Op::Write { offset, data, .. } => {
            grown(offset as usize + data.len());
            disk.entry(file).or_default()[offset as usize..][..data.len()].copy_from_slice(&data);
        }
        Op::Read { offset, len } => {
            let rest = disk.get(&file).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or_default();
            return rest[..len.min(rest.len())].to_vec();
        }
        Op::Remove => drop(disk.remove(&file)),
    }
    Vec::new()
}
