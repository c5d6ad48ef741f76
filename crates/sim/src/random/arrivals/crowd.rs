//! Draws a kind of client.

use super::super::dice::Dice;
use crate::{Setup, Txn, ms, reader, txn};
use fastrand::Rng;
use harbor_core::{NodeId, Time};
use std::time::Duration;

/// A crowd's clients together submit about so many objects a second at most. That only keeps a run cheap: its
/// cluster has small limits and slow bodies, and is overloaded by less.
const PACE: u32 = 600;
/// Those who sleep until the traffic ends wait for this object.
pub(super) const CLOSING_TIME: &str = "closing time";

/// Clients that are all alike. Each submits its next transaction once its last has ended.
#[derive(Debug)]
pub(super) struct Crowd {
    number: usize,
    pub nodes: Vec<NodeId>,
    pub clients: usize,
    pub habit: Habit,
    /// The hot objects that it writes, and one that it only reads. Of the `berths`, each client writes one.
    writes: Vec<usize>,
    reads: Option<usize>,
    berths: usize,
    /// Until then it leaves the hot objects alone, and so builds up a backlog on the berths.
    writes_from: Time,
    /// Objects that no other client uses. They come first, and may be new in each transaction.
    own: usize,
    reads_own: bool,
    is_own_new: bool,
    /// It declares only so many of its objects.
    declares: usize,
    pub confirmations: usize,
    pub work: Duration,
    bytes: usize,
    pub deadline: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Habit {
    Plain,
    Snapshot,
    Call,
    /// One client in four puts an item on a queue. The others wait for one, for so long at most.
    Pop(Duration),
    /// It waits for closing time, and is woken in vain by its alarm, and by whatever else it has read.
    Restless,
}

impl Crowd {
    pub fn draw(
        number: usize,
        setup: &Setup,
        nodes: Vec<NodeId>,
        hot: usize,
        longest: Duration,
        rng: &mut Rng,
    ) -> Crowd {
        let limits = &setup.settings.limits;
        let habit = match rng.u32(..12) {
            0 => Habit::Snapshot,
            1 | 2 => Habit::Call,
            3 => Habit::Pop(rng.span(ms(50)..=ms(2000))),
            4 => Habit::Restless,
            _ => Habit::Plain,
        };
        let narrow = limits.window_objects.div_ceil(512);
        let own = match rng.u32(..8) {
            0 => rng.usize(narrow + 1..=narrow + 12),
            1 => rng.usize(8..=10),
            2..5 => 1,
            _ => 0,
        };
        let count = rng.pick(&[0, 1, 1, 1, 2]);
        let writes = rng.some(&Vec::from_iter(0..hot), count);
        let reads = rng.one_in(4).then(|| rng.usize(..hot)).filter(|object| !writes.contains(object));
        let mut crowd = Crowd {
            number,
            nodes,
            clients: match rng.u32(..40) {
                0..10 => rng.usize(1..=40),
                _ => rng.usize(40..=400),
            },
            habit,
            writes,
            reads,
            berths: if rng.one_in(3) { rng.usize(2..=6) } else { 0 },
            writes_from: Time(0),
            own,
            reads_own: rng.bool(),
            is_own_new: rng.bool(),
            declares: usize::MAX,
            confirmations: if rng.one_in(6) { rng.pick(&[1, 1, 2, 5, 12]) } else { 0 },
            work: rng.pick(&[Duration::ZERO, ms(1), longest / 4, longest, longest]),
            bytes: match rng.u32(..6) {
                0 => rng.scale(8..=limits.window_bytes.min(1 << 18) as u64 / 16) as usize,
                1 => limits.window_bytes / 4096 + rng.usize(..2),
                _ => 8,
            },
            deadline: rng.one_in(8).then(|| rng.span(ms(20)..=ms(2000))),
        };
        if rng.one_in(3) && own <= 10 {
            crowd.declares = rng.pick(&[0, 0, own, own + 1]);
        }
        if matches!(habit, Habit::Pop(_) | Habit::Restless) {
            (crowd.confirmations, crowd.deadline) = (0, None);
        }
        if crowd.berths > 0 && rng.bool() {
            crowd.writes_from = Time(0) + ms(3000);
        }
        // Most ask for more than their objects, or their node's threads, can do.
        if !rng.one_in(3) {
            let side_by_side = match (crowd.writes.is_empty() || crowd.writes_from > Time(0), crowd.berths) {
                (false, _) => 1,
                (true, 0) => setup.threads,
                (true, berths) => berths,
            };
            crowd.work = crowd.work.max(crowd.pace() * 2 * side_by_side as u32);
        }
        // Its time limit is 5 s, and waits for confirmations after the eighth count against that.
        crowd.work = crowd.work.min(ms(if crowd.confirmations > 8 { 2000 } else { 4000 }));
        crowd
    }

    /// Thousands of clients of one node, with short bodies. Often all discover one object.
    pub fn make_storm(&mut self, rng: &mut Rng) {
        self.nodes.truncate(1);
        (self.clients, self.habit, self.deadline) = (rng.usize(1500..=6000), Habit::Plain, None);
        (self.own, self.confirmations) = (self.own.min(1), self.confirmations.min(1));
        if rng.bool() {
            (self.declares, self.writes) = (self.own, vec![0]);
        }
        self.work = self.pace() * 2;
    }

    /// One client that comes late, and is easily starved by this crowd: it wants the same object, or only the same node.
    pub fn bystander(&self, number: usize, setup: &Setup, anywhere: NodeId, rng: &mut Rng) -> Crowd {
        let light = setup.settings.limits.window_bytes / 4096;
        let count = usize::from(!rng.one_in(3));
        Crowd {
            number,
            nodes: vec![if rng.one_in(3) { anywhere } else { self.nodes[0] }],
            clients: 1,
            habit: Habit::Plain,
            writes: rng.some(&self.writes, count),
            reads: None,
            berths: 0,
            writes_from: Time(0),
            own: 1,
            reads_own: false,
            is_own_new: rng.bool(),
            declares: if rng.one_in(5) { 0 } else { usize::MAX },
            // Beside short bodies, those would make the longest turn.
            confirmations: if self.work >= ms(400) && rng.bool() { 12 } else { 0 },
            work: Duration::ZERO,
            bytes: if rng.one_in(4) { light + 1 } else { 8 },
            deadline: None,
        }
    }

    /// From one of a client's transactions to its next, at the least.
    pub fn gap(&self) -> Duration {
        (self.pace() * self.clients as u32).max(ms(50))
    }

    /// The same for the whole crowd.
    fn pace(&self) -> Duration {
        let weight = self.stops() + self.objects() * (1 + self.bytes / 1000) / 4;
        Duration::from_secs(1) * weight as u32 / PACE
    }

    /// How often one run of its body stops: to discover, to confirm, and at its end.
    pub fn stops(&self) -> usize {
        self.objects().saturating_sub(self.declares) + self.confirmations + 1
    }

    /// Whether nothing but a fault may cost it a run. The exceptions are those of `docs/promises.md`.
    pub fn runs_once(&self, setup: &Setup, lacks_memory: bool) -> bool {
        let is_light = self.objects() * self.bytes <= setup.settings.limits.window_bytes / 4096;
        self.habit == Habit::Plain && self.stops() == 1 && (is_light || !lacks_memory)
    }

    fn objects(&self) -> usize {
        self.own + self.writes.len() + usize::from(self.reads.is_some()) + usize::from(self.berths > 0)
    }

    /// From when its body asks to wait, until its alarm rings.
    pub fn longest_sleep(&self) -> Duration {
        if let Habit::Pop(patience) = self.habit { patience } else { self.gap() }
    }

    pub fn transaction(&self, client: usize, serial: u64, now: Time) -> Txn {
        let Crowd { number, habit, .. } = *self;
        let serial = if self.is_own_new { serial } else { 0 };
        let own = (0..self.own).map(|n| (format!("own {number}.{client}.{serial}.{n}"), !self.reads_own));
        let berth = (self.berths > 0).then(|| (format!("berth {}", client % self.berths), true));
        let reads = self.reads.map(|object| (format!("hot {object}"), false));
        let writes = self
            .writes
            .iter()
            .filter(|_| now >= self.writes_from)
            .map(|object| (format!("hot {object}"), true));
        let mut body = if habit == Habit::Snapshot { reader() } else { txn() }.padded_to(self.bytes);
        match habit {
            Habit::Pop(_) if client % 4 == 3 => body = body.add("queue", 1),
            Habit::Pop(patience) => body = body.take("queue").timeout_at(now + patience),
            Habit::Call => body = body.calling(&number.to_string()),
            _ => {}
        }
        for (index, (name, is_written)) in own.chain(berth).chain(reads).chain(writes).enumerate() {
            body = if index == self.declares { body.discover() } else { body };
            body = if is_written && habit != Habit::Snapshot { body.add(&name, 1) } else { body.read(&name) };
            body = (0..self.confirmations).filter(|_| index == 0).fold(body, |body, _| body.reveal(&name));
        }
        body = body.work(self.work);
        if habit == Habit::Restless {
            body = body.await_value(CLOSING_TIME, 1..=1).waking_after(self.gap());
        }
        self.deadline.into_iter().fold(body, Txn::deadline_in)
    }
}
