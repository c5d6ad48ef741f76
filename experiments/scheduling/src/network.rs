//! What a message costs, in milliseconds: 600 nodes in 24 cells and 3 sites, the root in the first.

use fastrand::Rng;

pub const NODES: usize = 600;
pub const CELL: usize = 25;
pub const CELLS_IN_SITE: usize = 8;

#[derive(Clone, Copy, clap::Args)]
pub struct Network {
    /// The round trip between sites.
    #[arg(long, default_value_t = 4.0)]
    pub wide: f64,
    /// What a process takes to notice a message.
    #[arg(long, default_value_t = 0.06)]
    wake: f64,
    /// The mean of a further, exponential delay. One message in a hundred gets ten times as much.
    #[arg(long, default_value_t = 0.0)]
    noise: f64,
    /// A message that is not hot waits for its link's next packet, which leaves this often.
    #[arg(long, default_value_t = 0.0)]
    pub pace: f64,
    /// Added each way to the links of one member.
    #[arg(long, default_value_t = 0.0)]
    slow_member: f64,
    #[arg(long)]
    pub no_relay: bool,
    #[arg(long)]
    no_leaps: bool,
}

const SLOW_MEMBER: usize = 310;

impl Network {
    fn hop(&self, rng: &mut Rng, flight: f64, pace: f64) -> f64 {
        let tail = if rng.u8(..100) == 0 { 10.0 } else { 1.0 };
        let noise = if self.noise > 0.0 { -(1.0 - rng.f64()).ln() * self.noise * tail } else { 0.0 };
        flight + self.wake + noise + rng.f64() * pace
    }

    pub fn leaps(&self) -> bool {
        !self.no_relay && !self.no_leaps
    }

    fn pace_unless(&self, hot: bool) -> f64 {
        if hot { 0.0 } else { self.pace }
    }

    pub fn lag_us(&self, node: usize) -> u32 {
        if node == SLOW_MEMBER { (self.slow_member * 2e3) as u32 } else { 0 }
    }

    /// Between a member and its hub, or a neighbour.
    pub fn leaf(&self, rng: &mut Rng, node: usize, hot: bool) -> f64 {
        self.hop(rng, 0.1, self.pace_unless(hot)) + if node == SLOW_MEMBER { self.slow_member } else { 0.0 }
    }

    pub fn mesh(&self, rng: &mut Rng, from: usize, to: usize, hot: bool) -> f64 {
        let flight = if from / CELLS_IN_SITE == to / CELLS_IN_SITE { 0.25 } else { self.wide / 2.0 };
        if from == to { 0.0 } else { self.hop(rng, flight, (self.pace_unless(hot) * 2.5).min(6.0)) }
    }

    /// Between the root and a hub, by way of its site.
    pub fn trunk(&self, rng: &mut Rng, cell: usize) -> f64 {
        let flight = if cell < CELLS_IN_SITE { 0.25 } else { self.wide / 2.0 };
        self.hop(rng, flight, self.pace / 2.0) + self.hop(rng, 0.25, self.pace / 2.0)
    }
}
