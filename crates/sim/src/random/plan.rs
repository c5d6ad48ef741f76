//! Draws a cluster: its size, network, disks, limits and timing, and how badly it will be treated.

use super::dice::Dice;
use super::memory::Memory;
use super::traffic::Traffic;
use crate::{DiskModel, MachineModel, NetworkModel, Setup, ms};
use fastrand::Rng;
use harbor_core::settings::{Limits, Scheduler, Timing};
use std::time::Duration;

const MICRO: Duration = Duration::from_micros(1);

/// What the faults of one run may do, and so which promises it can check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// No faults, though nodes may join, leave, or step down and restart.
    Calm,
    /// A majority is always up, caught up and connected. The others may stay down for good.
    Minority,
    /// Anything, power cuts of the whole cluster included, but at most a minority of disks is lost at once.
    Rough,
    /// More disks are wiped than the promise allows. Harbor may refuse, but never answer wrongly.
    Beyond,
}

/// Which faults a campaign favours. A seed names a run only together with this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Skew {
    None,
    /// Partial partitions that overlap, and last about as long as a node waits before it refuses. A majority
    /// always stays, so every refusal is judged.
    Partitions,
    /// Stand-ins for frozen nodes, in clusters small enough for one disk to matter.
    StandIns,
    /// The usual faults, with transactions that wait for a change among the traffic.
    Waiting,
    /// The usual faults, with Redis clients of large collections among the traffic.
    Collections,
    /// Disks that hang, and logs that load, for longer than a node waits before it refuses. A majority always stays sound.
    Disks,
    /// No faults, and clients that keep coming. These runs are drawn and judged in a way of their own.
    Arrivals,
    /// Guests that come, freeze and vanish, while a minority of the members fails. These too have a way of their own.
    Guests,
    /// Changes of members, with disks lost and the power cut just after each.
    Resizing,
    /// Mirrors that follow the feed of changes, under the faults of any of the other kinds.
    Feed,
    /// Role holders that step down, with the faults of any of those kinds in the midst of their handovers.
    Handovers,
}

impl Skew {
    /// What decides the faults and the traffic.
    pub(super) fn of_faults(self, seed: u64) -> Skew {
        use Skew::{Collections, Disks, Feed, Handovers, Partitions, Resizing, StandIns, Waiting};
        let others = [Resizing, Partitions, StandIns, Disks, Waiting, Collections];
        match self {
            Feed | Handovers => others.get(seed as usize % 19).copied().unwrap_or(Skew::None),
            _ => self,
        }
    }

    pub(super) fn has_waiters(self, seed: u64) -> bool {
        self == Skew::Waiting
            || has_more_waiters(seed) && matches!(self, Skew::Partitions | Skew::StandIns | Skew::Disks)
    }
}

/// In a fifth of the seeds, waiters meet the rarer faults too, and with those a limit on memory. And some have alarms
/// that ring again and again.
pub(super) fn has_more_waiters(seed: u64) -> bool {
    seed % 500 >= 400
}

pub(super) fn draw(seed: u64, skew: Skew, rng: &mut Rng) -> (Setup, Severity) {
    let nodes = match rng.u32(..1000) {
        0 => 600,
        1..100 => rng.usize(21..=60),
        100..350 => rng.usize(8..=20),
        350..930 => rng.usize(3..=7),
        _ => rng.usize(1..=2),
    };
    // Fewer cannot spare two nodes, and so not two cuts at once.
    let nodes = if skew == Skew::Partitions { nodes.clamp(5, 60) } else { nodes };
    let nodes = if matches!(skew, Skew::StandIns | Skew::Guests) { nodes.clamp(3, 9) } else { nodes };
    let nodes = if skew == Skew::Disks { nodes.clamp(3, 30) } else { nodes };
    let nodes = if skew == Skew::Resizing { nodes.min(12) } else { nodes };
    let severity = match rng.u32(..100) {
        _ if matches!(skew, Skew::Partitions | Skew::Disks | Skew::Guests) => Severity::Minority,
        _ if matches!(skew, Skew::StandIns | Skew::Resizing) => {
            rng.pick(&[Severity::Minority, Severity::Rough, Severity::Rough])
        }
        0..10 => Severity::Calm,
        10..50 => Severity::Minority,
        50..54 if nodes > 1 && !matches!(skew, Skew::Waiting | Skew::Collections) => Severity::Beyond,
        _ => Severity::Rough,
    };
    let mut setup = Setup::new(nodes).seed(seed).spread(rng.usize(1..=3), rng.usize(1..=3));
    setup.network = network(rng);
    setup.disk =
        DiskModel { sync: rng.span(50 * MICRO..=ms(5)), jitter: rng.pick(&[0.0, 0.5, 4.0]), ..setup.disk };
    setup.loop_time = rng.span(MICRO..=500 * MICRO);
    setup.settings.timing = timing(rng, &setup, severity);
    let settings = &mut setup.settings;
    settings.limits = limits(rng);
    if nodes <= 60 {
        let smallest = nodes.div_ceil(12);
        settings.cell_size = rng.bool().then(|| rng.scale(smallest as u64..=nodes as u64) as usize);
        settings.max_k = rng.one_in(4).then(|| rng.usize(1..=4));
    }
    settings.cache = !rng.one_in(6);
    settings.handoff = !rng.one_in(6);
    if rng.one_in(8) {
        settings.scheduler =
            rng.pick(&[Scheduler::Fifo, Scheduler::Naive, Scheduler::Backoff, Scheduler::Window]);
    }
    if severity == Severity::Minority
        && matches!(skew, Skew::None | Skew::Waiting | Skew::Collections)
        && rng.one_in(12)
    {
        settings.evict_after = Some(settings.timing.suspect_after * rng.u32(3..10));
    }
    if seed.is_multiple_of(3) {
        settings.limits.window = 8;
    }
    // A request for more than one object is then wide, and each part takes a few of them in one poll.
    if seed % 11 == 10 {
        settings.limits.window_objects = 16;
    }
    if has_long_reads(seed) {
        settings.limits.objects_before_long_read = 1;
    }
    // A hub then has room for few values or none, and most objects are hollow.
    if seed % 17 < 2 {
        settings.limits.table_bytes = [0, 1 << 10][(seed % 17) as usize];
    }
    if seed.is_multiple_of(4) {
        settings.scrub_every = settings.timing.suspect_after * 10;
    }
    // Reservations leave little work for the priority token.
    settings.reservations = !seed.is_multiple_of(5);
    setup.stores = crate::object_id(seed.rotate_left(16)).0.is_multiple_of(4);
    setup.threads = [1, 2, 3, 4].get((seed % 7) as usize).copied().unwrap_or(setup.threads);
    let kept_threads = [setup.threads, setup.threads + 4, harbor::MAX_KEPT_THREADS];
    setup.kept_threads = kept_threads.get(crate::object_id(seed.rotate_left(24)).0 as usize % 6).copied();
    let permits = [1, 3, 12, setup.settings.limits.paused_bodies];
    setup.settings.limits.paused_bodies = permits[crate::object_id(seed.rotate_left(40)).0 as usize % 4];
    if seed % 13 < 2 {
        let mut rng = Rng::with_seed(seed);
        let ids = setup.settings.members.iter().map(|member| member.id);
        let count = rng.scale(1..=nodes as u64) as usize;
        setup.prefer_roles.extend(rng.choose_multiple(ids, count));
    }
    // The data is then spread from the first calm on, or from some later one.
    let mut rng = Rng::with_seed(crate::object_id(seed.rotate_left(56)).0);
    if rng.one_in(6) && nodes <= 60 {
        setup.settings.spread_from = rng.scale(1..=8 << 10);
    }
    let mut rng = Rng::with_seed(crate::object_id(seed.rotate_left(48)).0);
    if rng.one_in(3) {
        setup.disk.read_stall = rng.span(ms(5)..=setup.settings.timing.suspect_after / 2);
    }
    (setup, severity)
}

/// Shrinks all the limits on bytes together, and may set one on memory. That is done once the workload is
/// known, so that a window holds about as many of its values as a real one does of the largest.
pub(super) fn fit_to(traffic: &mut Traffic, setup: &mut Setup, may_fill: bool) -> Option<Memory> {
    let (mut rng, settings) = (Rng::with_seed(crate::object_id(!setup.seed).0), &mut setup.settings);
    let (nodes, workload) = (settings.members.len(), &traffic.workload);
    let memory = Memory::draw(workload, nodes, &mut rng).filter(|_| may_fill);
    settings.memory_limit = memory.as_ref().map(|memory| memory.limit as u64);
    if nodes <= 60 && rng.one_in(3) {
        let least =
            (16 * workload.value_bytes[1] as u64).max(settings.memory_limit.unwrap_or(0) / 4).max(2 << 10);
        settings.limits.window_bytes = rng.scale(least..=4 * least) as usize;
        if rng.bool() {
            traffic.write_cached_objects();
        }
    }
    memory
}

/// Puts some clusters on modelled machines, where inputs come in bursts and whole processes stall.
///
/// A body's limit counts its waits for a core, and the judge cannot tell those from a wrong stop. So this is
/// only for runs whose bodies are all short, and leaves them the usual limit.
pub(super) fn draw_machines(traffic: &Traffic, setup: &mut Setup) {
    let mut rng = Rng::with_seed(crate::object_id(setup.seed.rotate_left(32)).0);
    let bodies_are_short = traffic.workload.streams.iter().all(|stream| stream.work_us <= 500.0);
    if bodies_are_short && setup.settings.members.len() <= 60 && rng.one_in(6) {
        setup.machines = Some(rng.pick(&[MachineModel::QUIET, MachineModel::SLOW, MachineModel::NOISY]));
        setup.settings.timing.body_limit = Timing::default().body_limit;
    }
}

/// How long a node must wait for a majority, to outlast a run of faults.
pub(super) fn ample_wait(suspect_after: Duration) -> Duration {
    Timing::default().give_up_after.max(20 * suspect_after)
}

fn network(rng: &mut Rng) -> NetworkModel {
    let rack_rtt = rng.span(20 * MICRO..=400 * MICRO);
    let site_rtt = rack_rtt * rng.u32(1..=4);
    let widest = if rng.one_in(8) { ms(80) } else { ms(8) };
    NetworkModel {
        rack_rtt,
        site_rtt,
        wide_rtt: rng.span(site_rtt..=widest),
        jitter: rng.pick(&[0.0, 0.1, 1.0, 3.0]),
        timeout: rng.span(ms(50)..=ms(5000)),
        retransmit: rng.span(ms(1)..=ms(200)),
        ..NetworkModel::default()
    }
}

/// Time-outs go down to a few round trips: tight enough to fire falsely, but no operator's blunder.
fn timing(rng: &mut Rng, setup: &Setup, severity: Severity) -> Timing {
    let usual = setup.settings.timing.clone();
    let widest_rtt = setup.network.wide_rtt.mul_f64(1.0 + setup.network.jitter);
    let link_interval = if rng.one_in(3) { rng.span(50 * MICRO..=ms(4)) } else { Duration::ZERO };
    let epoch_interval =
        if rng.bool() { rng.span(50 * MICRO..=ms(10)) } else { Duration::ZERO }.max(usual.epoch_interval);
    let exchange = widest_rtt + 2 * (link_interval + setup.loop_time) + 200 * MICRO;
    let sync = setup.disk.sync.mul_f64(1.0 + setup.disk.jitter);
    let turn_deadline = rng.span(4 * exchange..=usual.turn_deadline);
    let suspect_after = rng.span((8 * (exchange + sync + epoch_interval)).max(ms(50))..=usual.suspect_after);
    // As in a cluster with cores to spare, where only the tree's links are paced.
    let is_roomy = link_interval.as_micros() % 4 < 2;
    Timing {
        tick: if is_roomy { Duration::ZERO } else { link_interval },
        transfer_interval: link_interval.as_micros().is_multiple_of(2).then_some(link_interval),
        busy_gap: Duration::MAX,
        hurries_laggards: true,
        directory_looks: if link_interval.as_micros().is_multiple_of(3) { 4 } else { 1 },
        packed_epoch_interval: None,
        longest_epoch_interval: epoch_interval + link_interval * if is_roomy { 5 } else { 1 },
        reroute_after: rng.one_in(2).then(|| epoch_interval + rng.span(100 * MICRO..=ms(20))),
        link_interval,
        epoch_interval,
        widest_rtt,
        turn_deadline,
        body_limit: turn_deadline * rng.u32(2..=25),
        suspect_after,
        // Where no majority is ever lost, nobody on its side may give up, so it must outlast a run of faults.
        give_up_after: match severity {
            Severity::Calm | Severity::Minority => ample_wait(suspect_after),
            Severity::Rough | Severity::Beyond => suspect_after * rng.u32(5..=20),
        },
    }
}

fn limits(rng: &mut Rng) -> Limits {
    let usual = Limits::default();
    let mut shrink =
        |least: u64, small: u64, usual: u64| if rng.bool() { rng.scale(least..=small) } else { usual };
    let open_txns = shrink(4, 512, usual.open_txns as u64) as usize;
    Limits {
        open_txns,
        line: if open_txns < usual.open_txns { 1 + open_txns % 8 } else { usual.line },
        cached_objects: shrink(1, 32, usual.cached_objects as u64) as usize,
        resting_bytes: shrink(1, 8 << 10, usual.resting_bytes as u64) as usize,
        epochs_in_flight: shrink(1, 8, usual.epochs_in_flight),
        segment_bytes: shrink(2, 32, 64) * harbor_core::disk::ALIGN as u64,
        ..usual
    }
}

/// Whether readers that discover objects become long reads at once.
pub fn has_long_reads(seed: u64) -> bool {
    seed % 19 == 18
}
