//! The loads: the main job's 150,000 transactions a second, with heat laid on in several ways.

use crate::network::NODES;
use fastrand::Rng;
use harbor_core::client::Mode;
use smallvec::SmallVec;

pub const OBJECTS: usize = 5_000_000;
const LUKEWARM: usize = 50_000;
const PER_MS: f64 = 150.0;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Load {
    /// shift-change: 1% of objects draw 40% of writes, evenly.
    Flat,
    /// shift-peak: the same, with Zipf 0.6 inside that 1%.
    Peak,
    /// Peak, but other objects are the hot ones every 300 ms.
    Drift,
    Zipf80,
    Zipf99,
    /// one-berth: flat, and a special stream of 3,000 at once on one object.
    Storm,
    /// Peak, and the same storm on an object of its own.
    PeakStorm,
    /// Peak, and a special stream that offers one object 4,000 bodies of 1 ms a second.
    Overload,
    /// The same with 10,000 bodies of 0.2 ms.
    Flood,
    /// Flat, and a special stream of 30,000 a second on one object, of which 1% write it.
    Readers,
}

pub struct Txn {
    pub due: f64,
    pub node: usize,
    pub objects: SmallVec<[(u32, Mode); 8]>,
    pub body: f64,
    /// Whether it belongs to the load's special stream.
    pub special: bool,
}

impl Load {
    /// All times are in milliseconds. A storm comes at `event`.
    pub fn draw(self, rng: &mut Rng, span: f64, event: f64) -> Vec<Txn> {
        let mut all: Vec<_> = arrivals(rng, PER_MS, span).into_iter().map(|due| self.txn(rng, due)).collect();
        let special = match self {
            Load::Storm | Load::PeakStorm => vec![event; 3000],
            Load::Overload => arrivals(rng, 4.0, span),
            Load::Flood => arrivals(rng, 10.0, span),
            Load::Readers => arrivals(rng, 30.0, span),
            _ => Vec::new(),
        };
        for due in special {
            let mut txn = Txn { special: true, ..self.txn(rng, due) };
            let reads = self == Load::Readers && rng.f64() > 0.01;
            txn.objects[0] = (OBJECTS as u32, if reads { Mode::Read } else { Mode::Write });
            match self {
                Load::Overload => txn.body = 1.0,
                Load::Flood => txn.body = 0.2,
                _ => {}
            }
            all.push(txn);
        }
        all
    }

    fn txn(self, rng: &mut Rng, due: f64) -> Txn {
        let (count, mut objects) = (rng.usize(2..=8), SmallVec::new());
        while objects.len() < count {
            let want = (self.pick(rng, due) as u32, Mode::Write);
            if !objects.contains(&want) {
                objects.push(want);
            }
        }
        Txn { due, node: rng.usize(..NODES), objects, body: 0.01, special: false }
    }

    fn pick(self, rng: &mut Rng, due: f64) -> usize {
        match self {
            Load::Zipf80 => zipf(rng, OBJECTS, 0.8),
            Load::Zipf99 => zipf(rng, OBJECTS, 0.99),
            _ if rng.f64() >= 0.4 => rng.usize(LUKEWARM..OBJECTS),
            Load::Peak | Load::PeakStorm | Load::Overload | Load::Flood => zipf(rng, LUKEWARM, 0.6),
            Load::Drift => (zipf(rng, LUKEWARM, 0.6) + (due / 300.0) as usize * 7919) % LUKEWARM,
            Load::Flat | Load::Storm | Load::Readers => rng.usize(..LUKEWARM),
        }
    }
}

fn arrivals(rng: &mut Rng, per_ms: f64, span: f64) -> Vec<f64> {
    let dues = std::iter::successors(Some(0.0), |due| Some(due - (1.0 - rng.f64()).ln() / per_ms));
    dues.take_while(|&due| due < span).collect()
}

/// The continuous approximation.
fn zipf(rng: &mut Rng, count: usize, skew: f64) -> usize {
    let (low, high) = (0.5f64.powf(1.0 - skew), (count as f64).powf(1.0 - skew));
    ((low + rng.f64() * (high - low)).powf(1.0 / (1.0 - skew)) - 0.5) as usize
}
