//! Draws transactions.
//!
//! Keys are drawn from slots: a few hot, some warm, many cold, and some that one node has to itself. A slot
//! moves on to a fresh key as its list grows, which keeps reads short and leaves old keys for the cluster to
//! look after.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use fastrand::Rng;

use crate::history::{ACCOUNTS, Declares, Key, NodeId, Transfer, Txn, Way};

const HOT: Range<u64> = 0..3;
const WARM: Range<u64> = 3..40;
/// Whoever appends to one of these makes the lock key too.
const LOCKED: Range<u64> = 40..60;
/// Only wide transactions use these, and stay with their first keys.
const WIDE: Range<u64> = 60..64;
const LOCAL: Range<u64> = 100..500;
const LOCAL_TO_EACH: u64 = 4;
const COLD: Range<u64> = 500..SLOTS;
const SLOTS: u64 = 10_000;
const APPENDS_TO_A_KEY: u64 = 48;
const CHASED_AMONG: usize = 16;

pub struct Mix {
    next_id: AtomicU32,
    appends_by_slot: Vec<AtomicU64>,
}

impl Mix {
    pub fn new() -> Self {
        Mix { next_id: AtomicU32::new(1), appends_by_slot: (0..SLOTS).map(|_| AtomicU64::new(0)).collect() }
    }

    /// A transaction that does nothing yet, with an id of its own.
    pub fn blank(&self, way: Way) -> Txn {
        Txn { id: self.next_id.fetch_add(1, Relaxed), way, ..Txn::default() }
    }

    pub fn any(&self, node: NodeId, rng: &mut Rng) -> Txn {
        let (way, reads, appends) = match rng.u32(0..100) {
            0..18 => (Way::Command, 1..=4, 0..=0),
            18..30 => (Way::Command, 0..=0, 1..=1),
            30..55 => (Way::Multi, 1..=3, 0..=3),
            55..68 => (Way::Script, 0..=3, 1..=3),
            68..83 => (Way::Discovering, 1..=3, 0..=3),
            83..87 => (Way::Failing, 1..=2, 1..=2),
            87..98 => (Way::Watch, 1..=3, 1..=2),
            _ => return self.blank(Way::Balances),
        };
        let mut txn = self.blank(way);
        let local = rng.u32(0..5) == 0;
        let slot = |rng: &mut Rng| if local { local_slot(node, rng) } else { shared_slot(rng) };
        let read_slots: Vec<_> = (0..rng.usize(reads)).map(|_| slot(rng)).collect();
        txn.reads = read_slots.iter().map(|&slot| self.key_to_read(slot, rng)).collect();
        for _ in 0..rng.usize(appends) {
            let slot = rng.choice(&read_slots).copied().filter(|_| rng.bool()).unwrap_or_else(|| slot(rng));
            txn.appends.push(self.key_to_append(slot));
        }
        txn.appends.sort_unstable();
        txn.appends.dedup();
        if !txn.appends.is_empty() && !local {
            txn.token = !matches!(way, Way::Watch | Way::Failing) && rng.u32(0..4) == 0;
            txn.transfer = (way != Way::Command && rng.u32(0..5) == 0).then(|| transfer(rng));
        }
        txn
    }

    /// A read of a key that every node probably has a copy of, and that others keep writing.
    pub fn probe(&self, rng: &mut Rng) -> Txn {
        Txn { reads: vec![self.key_to_read(rng.u64(HOT.start..WARM.end), rng)], ..self.blank(Way::Command) }
    }

    /// It starts on a key that others want, so that its turn is taken away, and ends on its node's own.
    pub fn slow(&self, node: NodeId, rng: &mut Rng) -> Txn {
        let reads = vec![self.key_to_read(rng.u64(WARM), rng)];
        Txn { reads, appends: vec![self.key_to_append(local_slot(node, rng))], ..self.blank(Way::Slow) }
    }

    /// It starts on a hot key, so that its path has often changed by the time that its turn comes.
    pub fn chase(&self, rng: &mut Rng) -> Txn {
        let mut reads = vec![self.key_to_read(rng.u64(HOT), rng)];
        reads.extend((1..CHASED_AMONG).map(|_| self.key_to_read(shared_slot(rng), rng)));
        let appends = vec![self.key_to_append(shared_slot(rng))];
        Txn { reads, appends, token: rng.u32(0..4) == 0, ..self.blank(Way::Chasing) }
    }

    /// A plain writer, or a `WATCH` loop that can notice writers only by the lock key that comes and goes.
    pub fn locking(&self, rng: &mut Rng) -> Txn {
        let keys = vec![self.key_to_append(rng.u64(LOCKED))];
        let way = if rng.bool() { Way::Watch } else { Way::Multi };
        Txn { reads: keys.clone(), appends: keys, locks: true, ..self.blank(way) }
    }

    pub fn large(&self, rng: &mut Rng) -> Txn {
        let reads = vec![self.key_to_read(shared_slot(rng), rng)];
        Txn { reads, way: Way::Multi, large: true, ..self.write(rng) }
    }

    pub fn wide(&self, rng: &mut Rng) -> Txn {
        let keys = vec![rng.u64(WIDE)];
        Txn { reads: keys.clone(), appends: keys, wide: true, ..self.blank(Way::Script) }
    }

    /// A script or a body that outstays its turn, within its time limit.
    pub fn long(&self, is_body: bool, rng: &mut Rng) -> Txn {
        let declares = if rng.bool() { Declares::All } else { Declares::Nothing };
        let (way, most_ms) = match declares {
            _ if is_body => (Way::Library { declares, is_call: rng.bool() }, 1500),
            Declares::All => (Way::Script, 600),
            _ => (Way::Discovering, 600),
        };
        Txn { way, dawdle_ms: rng.u64(40..most_ms), ..self.two_writes(rng) }
    }

    /// It moves no money, so the census holds even if it lands late.
    pub fn two_writes(&self, rng: &mut Rng) -> Txn {
        let (warm, cold) = (rng.u64(WARM), rng.u64(COLD));
        let appends = vec![self.key_to_append(warm), self.key_to_append(cold)];
        Txn { reads: vec![self.key_to_read(warm, rng)], appends, ..self.blank(Way::Multi) }
    }

    /// Any transaction's keys. A token is sent again until it is answered, so it goes with no deadline.
    pub fn library(&self, node: NodeId, rng: &mut Rng) -> Txn {
        let txn = self.any(node, rng);
        let deadline_ms = (!txn.token && rng.u32(0..3) == 0).then(|| 1 << rng.u32(0..10));
        let declares = match rng.u32(0..8) {
            0..3 => Declares::Nothing,
            3 => Declares::Reads,
            _ => Declares::All,
        };
        Txn { way: Way::Library { declares, is_call: rng.bool() }, deadline_ms, ..txn }
    }

    /// What is left of a transaction that may not write.
    pub fn read_only(&self, txn: Txn, rng: &mut Rng) -> Txn {
        match txn.way {
            Way::Library { .. } => Txn { appends: Vec::new(), transfer: None, token: false, ..txn },
            _ => self.probe(rng),
        }
    }

    pub fn write(&self, rng: &mut Rng) -> Txn {
        Txn { appends: vec![self.key_to_append(shared_slot(rng))], ..self.blank(Way::Command) }
    }

    fn key_to_read(&self, slot: u64, rng: &mut Rng) -> Key {
        let newest = self.appends_by_slot[slot as usize].load(Relaxed) / APPENDS_TO_A_KEY;
        let generation = match rng.u32(0..20) {
            0 => rng.u64(0..=newest),
            1 => newest.saturating_sub(1),
            _ => newest,
        };
        generation * SLOTS + slot
    }

    fn key_to_append(&self, slot: u64) -> Key {
        self.appends_by_slot[slot as usize].fetch_add(1, Relaxed) / APPENDS_TO_A_KEY * SLOTS + slot
    }
}

fn shared_slot(rng: &mut Rng) -> u64 {
    let class = [HOT, WARM, WARM, COLD][rng.usize(0..4)].clone();
    rng.u64(class)
}

fn local_slot(node: NodeId, rng: &mut Rng) -> u64 {
    LOCAL.start + (u64::from(node) * LOCAL_TO_EACH + rng.u64(0..LOCAL_TO_EACH)) % (LOCAL.end - LOCAL.start)
}

fn transfer(rng: &mut Rng) -> Transfer {
    Transfer { from: rng.usize(0..ACCOUNTS), to: rng.usize(0..ACCOUNTS), amount: rng.i64(1..=2) }
}
