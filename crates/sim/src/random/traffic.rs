//! Draws a small workload with much conflict, and sends it in waves.

use super::dice::Dice;
use crate::clients::{Clients, Job, Quirks};
use crate::world::Agenda;
use crate::{Setup, World, ms};
use fastrand::Rng;
use harbor_core::{NodeId, Time};
use harbor_workload::{AccessKind, Affinity, Arrival, Network, Pick, Stream, Workload};
use std::time::Duration;

pub(super) struct Traffic {
    rng: Rng,
    pub workload: Workload,
    pub shadowed: u32,
    has_deadlines: bool,
    confirms: bool,
    hides_writes: bool,
    /// Decides which transactions are calls of procedures, in the runs that have any.
    calls: Option<Rng>,
    /// The streams before this one have quick bodies. The others would clog every wait queue if they were
    /// common.
    slow_from: u16,
    /// The last stream, which only reads, and has waves of its own.
    readers: u16,
    due: Agenda<(NodeId, u16)>,
    sent: u64,
}

const TARDY: &str = "tardy";

/// Whether most transactions of this seed's run are calls of procedures.
pub fn has_procedures(seed: u64) -> bool {
    seed % 11 < 3
}

impl Traffic {
    pub fn draw(setup: &Setup, mut rng: Rng) -> Traffic {
        let objects = rng.scale(8..=300) as u32;
        let mut streams: Vec<_> = (0..rng.usize(1..=4)).map(|_| quick_stream(&mut rng, objects)).collect();
        let timing = &setup.settings.timing;
        if timing.turn_deadline < ms(30) && rng.one_in(3) {
            streams = vec![tardy_stream(&mut rng, objects, timing.turn_deadline)];
        }
        let slow_from = streams.len() as u16;
        if rng.one_in(3) {
            let slow = rng.span(timing.turn_deadline / 4..=timing.body_limit / 2);
            for work in [slow, slow, 2 * timing.body_limit] {
                let stream = quick_stream(&mut rng, objects);
                streams.push(Stream { work_us: work.as_micros() as f64, ..stream });
            }
        }
        let readers = streams.len() as u16;
        let all = Pick { share: 1.0, range: [0, objects], zipf: 1.0, ..Pick::default() };
        streams.push(Stream { name: "readers".into(), reads: [1, 6], picks: vec![all], ..Stream::default() });
        let largest = match rng.u32(..50) {
            0 if setup.settings.members.len() < 10 => 200_000,
            0..5 => 8000,
            _ => 100,
        };
        let workload = Workload {
            name: "random".into(),
            nodes: setup.settings.members.len().min(objects as usize / 4),
            objects,
            key_prefix: String::new(),
            value_bytes: [8, rng.scale(largest / 12..=largest) as usize],
            warmup_s: 0.0,
            duration_s: 0.0,
            evict_after_s: None,
            network: Network::default(),
            streams,
            faults: Vec::new(),
        };
        let shadowed = if rng.bool() { rng.scale(1..=objects.into()) as u32 } else { 0 };
        Traffic {
            has_deadlines: rng.one_in(4),
            confirms: rng.one_in(4),
            hides_writes: rng.one_in(3),
            calls: has_procedures(setup.seed).then(|| Rng::with_seed(setup.seed)),
            rng,
            workload,
            shadowed,
            slow_from,
            readers,
            due: Agenda::default(),
            sent: 0,
        }
    }

    /// Makes the first stream write many objects that its members cache, which no turn holds back.
    pub fn write_cached_objects(&mut self) {
        let (range, affinity) = ([0, self.workload.objects], Affinity::Node);
        let own = Pick { share: 1.0, range, affinity, ..Pick::default() };
        self.workload.streams[0] =
            Stream { name: "stack".into(), writes: [2, 4], picks: vec![own], ..Stream::default() };
    }

    /// Plans up to `most` transactions within `span`, from some of `nodes`.
    pub fn add_wave(&mut self, now: Time, span: Duration, most: u64, nodes: &[NodeId]) {
        let rng = &mut self.rng;
        let senders = if rng.bool() { nodes.len() } else { rng.scale(1..=nodes.len() as u64) as usize };
        let nodes = rng.some(nodes, senders);
        let only = rng.bool().then(|| rng.u16(..self.slow_from));
        let streams = self.readers;
        let slow = (streams > self.slow_from && rng.one_in(3)).then(|| rng.u16(self.slow_from..streams));
        for number in 0..rng.scale(most.div_ceil(16)..=most) {
            let stream = slow.filter(|_| number == 0).or(only).unwrap_or_else(|| rng.u16(..self.slow_from));
            self.due.add(now + span.mul_f64(rng.f64()), (rng.pick(&nodes), stream));
        }
    }

    pub fn add_readers(&mut self, now: Time, span: Duration, count: u64, nodes: &[NodeId]) {
        for _ in 0..count {
            self.due.add(now + span.mul_f64(self.rng.f64()), (self.rng.pick(nodes), self.readers));
        }
    }

    pub fn next_due(&self) -> Time {
        self.due.next_at()
    }

    pub fn submit_due(&mut self, world: &mut World<Job>, clients: &mut Clients) {
        while self.due.next_at() <= world.now() {
            let Some((due, (node, stream))) = self.due.pop() else { break };
            self.sent += 1;
            let quirks = Quirks {
                may_publish: false,
                shadowed: self.shadowed,
                has_no_deadline: !self.has_deadlines || self.rng.bool(),
                locks_reads: self.sent.is_multiple_of(5),
                is_revocable: self.workload.streams[usize::from(stream)].name == TARDY
                    || self.sent.is_multiple_of(3),
                reads_shadows: self.rng.one_in(3),
                declares_shadows: !self.rng.one_in(4),
                may_fail: self.rng.one_in(10),
                hides_writes: self.hides_writes && self.rng.bool(),
                works_first: self.rng.bool(),
                confirms_after: (self.confirms && self.rng.one_in(5)).then(|| self.rng.usize(1..=3)),
                is_call: self.calls.as_mut().is_some_and(|rng| !rng.one_in(4)),
                is_unknown_to_hubs: self.calls.as_mut().is_some_and(|rng| rng.one_in(50)),
            };
            if world.is_up(node) {
                clients.submit(
                    world,
                    node,
                    Arrival { number: self.sent, stream, due: clients.micros(due) },
                    quirks,
                );
            }
        }
    }
}

/// Bodies that end, or discover an object, just as their turn is revoked, mostly on objects that their member
/// caches.
fn tardy_stream(rng: &mut Rng, objects: u32, deadline: Duration) -> Stream {
    let own =
        Pick { share: 1.0, range: [0, objects], zipf: 1.5, affinity: Affinity::Node, ..Pick::default() };
    Stream {
        name: TARDY.into(),
        writes: [0, 1],
        reads: [1, 1],
        access: rng.pick(&[AccessKind::Declared, AccessKind::Discovered]),
        work_us: deadline.as_micros() as f64 * (0.95 + 0.3 * rng.f64()) * f64::from(rng.u8(1..=2)),
        picks: vec![own],
        ..Stream::default()
    }
}

fn quick_stream(rng: &mut Rng, objects: u32) -> Stream {
    let all = Pick { share: 1.0, range: [0, objects], ..Pick::default() };
    let hot =
        Pick { range: [0, rng.scale(2..=objects.into()) as u32], zipf: rng.pick(&[0.0, 1.0]), ..all.clone() };
    let own = Pick { share: 20.0, affinity: Affinity::Node, ..all.clone() };
    let plain = Stream {
        writes: [1, rng.usize(1..=5)],
        reads: [0, rng.usize(0..=3)],
        work_us: if rng.bool() { 0.0 } else { rng.scale(1..=500) as f64 },
        deadline_s: Some(rng.span(ms(1)..=ms(2000)).as_secs_f64()),
        picks: vec![hot.clone(), all.clone()],
        ..Stream::default()
    };
    let (name, stream) = match rng.u32(..8) {
        0 => ("storm", Stream { always: vec![rng.u32(..2)], ..plain }),
        1 => ("yard", Stream { writes: [1, 2], reads: [0, 1], picks: vec![own, all], ..plain }),
        2 => (
            "board",
            Stream { writes: [0, 0], reads: [1, rng.scale(1..=objects.min(64).into()) as usize], ..plain },
        ),
        3 => ("single", Stream { writes: [0, 1], reads: [0, 0], always: vec![rng.u32(..2)], ..plain }),
        // Few objects, each found from the last: whatever commits changes which objects every other body
        // needs.
        4 => ("chase", Stream { access: AccessKind::Discovered, writes: [2, 5], picks: vec![hot], ..plain }),
        5 => ("browse", Stream { access: AccessKind::Discovered, writes: [0, 2], reads: [1, 5], ..plain }),
        _ => ("plan", plain),
    };
    Stream { name: name.into(), ..stream }
}
