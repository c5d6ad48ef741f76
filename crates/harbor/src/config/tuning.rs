//! The `[settings]` and `[network]` sections. A cluster needs neither.

use harbor_core::Settings;
use harbor_core::settings::{Scheduler, Timing};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Overrides for [`Settings`], which explains each and has the defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    pub scheduler: Option<Scheduler>,
    pub cell_size: Option<usize>,
    pub max_k: Option<usize>,
    pub slices: Option<u8>,
    pub keep: Option<bool>,
    pub relay: Option<bool>,
    /// Whether nodes on one machine talk over Unix sockets, which no firewall sees. They do by default.
    pub local_sockets: Option<bool>,
    /// Whether packets go round a link that stands still. They do by default, between machines.
    pub detours: Option<bool>,
    pub evict_after_s: Option<f64>,
    pub memory_limit_mb: Option<u64>,
    pub scrub_every_s: Option<f64>,
    pub open_txns: Option<usize>,
    /// By default, from how many nodes share this machine, and how busy it is.
    pub link_pace_ms: Option<f64>,
    pub mesh_pace_ms: Option<f64>,
    pub round_pace_ms: Option<f64>,
    /// By default, from `[network]` if there is one.
    pub widest_rtt_ms: Option<f64>,
    pub turn_deadline_ms: Option<f64>,
    pub body_limit_ms: Option<f64>,
    pub suspect_after_ms: Option<f64>,
    pub give_up_after_ms: Option<f64>,
    /// A transaction that takes longer enters the slow log. 250 by default.
    pub slow_ms: Option<f64>,
    /// How long an idempotency token is remembered, at least. 600 by default.
    pub token_retention_s: Option<f64>,
}

/// Delay injected between nodes, according to where they stand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub rtt_ms: RoundTrips,
    /// Each one-way delay grows by up to this fraction.
    #[serde(default)]
    pub jitter: f64,
}

/// In milliseconds: within a rack, between racks, and between sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundTrips {
    pub rack: f64,
    pub site: f64,
    pub wide: f64,
}

impl Tuning {
    pub(super) fn apply(
        &self,
        settings: &mut Settings,
        nodes: usize,
        neighbours: usize,
        network: Option<&Network>,
    ) {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut timing = Timing::for_cluster(nodes, neighbours, cores);
        for (span, ms) in [
            (&mut timing.link_interval, self.link_pace_ms),
            (&mut timing.transfer_interval, self.mesh_pace_ms),
            (&mut timing.epoch_interval, self.round_pace_ms),
            (&mut timing.widest_rtt, self.widest_rtt_ms.or(network.map(Network::widest_rtt_ms))),
            (&mut timing.turn_deadline, self.turn_deadline_ms),
            (&mut timing.body_limit, self.body_limit_ms),
            (&mut timing.suspect_after, self.suspect_after_ms),
            (&mut timing.give_up_after, self.give_up_after_ms),
        ] {
            *span = ms.map_or(*span, millis);
        }
        timing.reroute_after = timing.reroute_after.filter(|_| self.detours.unwrap_or(true));
        settings.timing = timing;
        settings.scheduler = self.scheduler.unwrap_or(settings.scheduler);
        settings.cell_size = self.cell_size;
        settings.max_k = self.max_k;
        settings.root_shards = self.slices.map_or(0, usize::from);
        settings.cache = self.keep.unwrap_or(settings.cache);
        settings.handoff = self.relay.unwrap_or(settings.handoff);
        settings.evict_after = self.evict_after_s.map(Duration::from_secs_f64);
        settings.memory_limit = self.memory_limit_mb.map(|mb| mb.saturating_mul(1 << 20));
        settings.scrub_every = self.scrub_every_s.map_or(settings.scrub_every, Duration::from_secs_f64);
        settings.limits.open_txns = self.open_txns.unwrap_or(settings.limits.open_txns);
    }

    pub(crate) fn fixes_paces(&self) -> bool {
        self.link_pace_ms.or(self.mesh_pace_ms).or(self.round_pace_ms).is_some()
    }

    pub(crate) fn local_sockets(&self) -> bool {
        self.local_sockets.unwrap_or(true)
    }

    pub(crate) fn slow_after(&self) -> Duration {
        millis(self.slow_ms.unwrap_or(250.0))
    }

    pub fn token_retention(&self) -> Duration {
        Duration::from_secs_f64(self.token_retention_s.unwrap_or(600.0))
    }

    pub(super) fn problem(&self) -> Result<(), String> {
        let counts = [("cell_size", self.cell_size), ("max_k", self.max_k), ("open_txns", self.open_txns)];
        if let Some((key, _)) = counts.iter().find(|(_, count)| *count == Some(0)) {
            return Err(format!("`{key}` must be at least 1"));
        }
        [
            ("evict_after_s", self.evict_after_s, 0.0),
            ("scrub_every_s", self.scrub_every_s, 1.0),
            ("link_pace_ms", self.link_pace_ms, 0.0),
            ("mesh_pace_ms", self.mesh_pace_ms, 0.0),
            ("round_pace_ms", self.round_pace_ms, 0.0),
            ("widest_rtt_ms", self.widest_rtt_ms, 0.0),
            ("turn_deadline_ms", self.turn_deadline_ms, 1.0),
            ("body_limit_ms", self.body_limit_ms, 1.0),
            ("suspect_after_ms", self.suspect_after_ms, 1.0),
            ("give_up_after_ms", self.give_up_after_ms, 1.0),
            ("slow_ms", self.slow_ms, 0.0),
            ("token_retention_s", self.token_retention_s, 0.0),
        ]
        .into_iter()
        .try_for_each(|(key, value, least)| value.map_or(Ok(()), |value| in_range(key, value, least)))
    }
}

impl Network {
    fn widest_rtt_ms(&self) -> f64 {
        self.rtt_ms.wide.max(self.rtt_ms.site).max(self.rtt_ms.rack) * (1.0 + self.jitter)
    }

    pub(super) fn problem(&self) -> Result<(), String> {
        let RoundTrips { rack, site, wide } = self.rtt_ms;
        [("rack", rack), ("site", site), ("wide", wide), ("jitter", self.jitter)]
            .into_iter()
            .try_for_each(|(key, value)| in_range(key, value, 0.0))
    }
}

fn in_range(key: &str, value: f64, least: f64) -> Result<(), String> {
    const MOST: f64 = 1e9;
    let fits = (least..=MOST).contains(&value);
    fits.then_some(()).ok_or_else(|| format!("`{key}` must be between {least} and {MOST}, not {value}"))
}

fn millis(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}
