//! Draws a workload in which no object is over half busy, with its bystanders and its disturbance.

use super::busy::{busiest, rate, turn};
use crate::random::dice::Dice;
use fastrand::Rng;
use harbor_workload::{AccessKind, Action, Affinity, Fault, Network, Pick, Rtt, Stream, Target, Workload};
use serde::Serialize;
use std::ops::Range;

/// The streams, by their index: the bystanders, then those of the workload itself, and last any surge.
pub(super) const BYSTANDERS: u16 = 0;
/// Each period that is compared is this long, and holds a whole number of bursts.
pub(super) const PERIOD_S: f64 = 2.0;
/// The disturbance leaves the first period a second to be answered.
const ONSET_S: f64 = PERIOD_S + 1.0;
/// How long after its end all must be as before.
pub(super) const RECOVERY_S: f64 = 5.0;
const MOST_BUSY: f64 = 0.5;
const OVERLOAD_S: f64 = 3.0;

const BYSTANDERS_OBJECTS: [u32; 2] = [0, 8000];
const COLD_OBJECTS: [u32; 2] = [8000, 20_000];

pub struct Draw {
    pub workload: Workload,
    pub disturbance: Disturbance,
    /// In seconds. Those of a view change or a cold start only begin with it: they last until all serve again.
    pub disturbed: Range<f64>,
    /// The share of its time for which the busiest object is taken, the disturbance aside.
    pub busy: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Disturbance {
    /// All nodes lose power.
    ColdStart,
    /// One node is paused for a second.
    Stall,
    /// A holder of a role dies.
    ViewChange,
    /// For three seconds, the busiest object is offered more than it can do.
    Overload,
}

impl Draw {
    pub fn new(seed: u64) -> Draw {
        let rng = &mut Rng::with_seed(crate::object_id(seed).0);
        let mut workload = cluster(rng, seed);
        let spots = Vec::from_iter((0..rng.pick(&[1, 1, 2, 3])).map(|_| spot(rng, &mut workload)));
        // The simulator's time goes into transactions, so most draws have few.
        let (count, most_rate) = (rng.usize(1..=3).max(spots.len()), rng.pick(&[1e3, 2e3, 2e3, 3e3, 8e3]));
        for number in 0..count {
            let stream =
                stream(rng, &workload, number, &spots[number % spots.len()], most_rate / count as f64);
            workload.streams.push(stream);
        }
        let excess = busiest(&workload, &workload.streams).1 / MOST_BUSY;
        workload.streams.iter_mut().for_each(|stream| scale(stream, excess.max(1.0).recip()));
        let (hottest, busy) = busiest(&workload, &workload.streams);
        workload.streams.insert(BYSTANDERS.into(), bystanders());
        let disturbance = rng.pick(&[
            Disturbance::ColdStart,
            Disturbance::Stall,
            Disturbance::ViewChange,
            Disturbance::Overload,
        ]);
        let disturbed = ONSET_S..ONSET_S + disturb(rng, &mut workload, disturbance, (hottest, busy));
        // The last transactions of a run have it easy, so the traffic outlasts the period that is judged.
        workload.duration_s = disturbed.end + RECOVERY_S + PERIOD_S + 0.25;
        workload.validate().expect("every draw is valid");
        Draw { workload, disturbance, disturbed, busy }
    }

    pub(super) fn bystanders_alone(&self) -> Workload {
        let streams = vec![self.workload.streams[usize::from(BYSTANDERS)].clone()];
        let objects = BYSTANDERS_OBJECTS[1];
        Workload {
            streams,
            objects,
            faults: Vec::new(),
            warmup_s: 0.5,
            duration_s: PERIOD_S,
            ..self.workload.clone()
        }
    }
}

fn cluster(rng: &mut Rng, seed: u64) -> Workload {
    let nodes = match rng.u32(0..40) {
        0 => rng.pick(&[300, 600]),
        1..6 => rng.usize(60..=150),
        _ => rng.scale(3..=60) as usize,
    };
    let sites = rng.pick(&[1, 2, 3, 3, 5]).min(nodes);
    let racks_per_site = (nodes / sites).div_ceil(rng.pick(&[8, 25, 25]).max(nodes.isqrt()));
    let rtt_ms = Rtt {
        rack: 0.2,
        site: 0.5,
        wide: if sites == 1 { 0.5 } else { rng.pick(&[2.0, 4.0, 4.0, 10.0, 30.0, 80.0]) },
    };
    Workload {
        name: format!("draw-{seed}"),
        nodes,
        objects: COLD_OBJECTS[1],
        key_prefix: String::new(),
        value_bytes: rng.pick(&[[64, 192], [64, 192], [8, 16], [200, 800]]),
        warmup_s: 1.5,
        duration_s: 0.0,
        evict_after_s: None,
        network: Network { sites, racks_per_site, rtt_ms, jitter: 0.1 },
        streams: Vec::new(),
        faults: Vec::new(),
    }
}

/// A range of contended objects, after all the others, with room to drift.
fn spot(rng: &mut Rng, workload: &mut Workload) -> Pick {
    let (topology, affinity) =
        (workload.topology(), rng.pick(&[Affinity::Site, Affinity::Rack, Affinity::Node]));
    let (affinity, slices) = match affinity {
        _ if !rng.one_in(3) => (Affinity::None, 1),
        Affinity::Site => (affinity, topology.sites),
        Affinity::Rack => (affinity, topology.racks()),
        _ => (affinity, topology.nodes),
    };
    let size = (rng.scale(20..=2000) as u32).min(6000 / slices as u32).max(20) * slices as u32;
    let drift_per_s = rng.pick(&[0.0, 0.0, 0.0, 2.0, 20.0, 200.0]);
    let range = [workload.objects, workload.objects + size];
    workload.objects = range[1] + (drift_per_s * 15.0) as u32;
    Pick { share: 1.0, range, zipf: rng.pick(&[0.0, 0.5, 0.7, 0.9, 1.2]), affinity, drift_per_s }
}

fn stream(rng: &mut Rng, workload: &Workload, number: usize, spot: &Pick, most_rate: f64) -> Stream {
    let (discovers, only_reads) = (rng.one_in(4), number > 0 && rng.one_in(4));
    let (writes, reads) = match (discovers, only_reads) {
        (true, true) => ([0, 0], [1, 4]),
        (true, false) => (rng.pick(&[[1, 3], [2, 5]]), [0, 0]),
        (false, true) => ([0, 0], rng.pick(&[[1, 4], [8, 30]])),
        (false, false) => {
            (rng.pick(&[[1, 1], [1, 3], [2, 8], [2, 8]]), rng.pick(&[[0, 0], [0, 0], [1, 4], [4, 12]]))
        }
    };
    let (is_berth, share) = (rng.one_in(4), rng.pick(&[0.1, 0.4, 0.8, 1.0]));
    let is_too_small = spot.slice(&workload.topology(), 0).len() < writes[1] + reads[1];
    let share = match share {
        _ if is_berth => 0.0,
        1.0 if is_too_small => 0.8,
        _ => share,
    };
    let submitters =
        rng.pick(&[workload.nodes, workload.nodes, workload.nodes, workload.nodes.div_ceil(4), 1]);
    let first = rng.usize(0..=workload.nodes - submitters);
    let mut stream = Stream {
        name: format!("s{number}"),
        rate: Some(most_rate),
        from_nodes: Some([first, first + submitters]),
        writes,
        reads,
        always: Vec::from_iter(is_berth.then_some(spot.range[0])),
        access: if discovers { AccessKind::Discovered } else { AccessKind::Declared },
        work_us: rng.pick(&[0.0, 0.0, 0.0, 0.0, 100.0, 1000.0, 5000.0, 20_000.0]),
        picks: vec![Pick { share, ..spot.clone() }, Pick { share: 1.0 - share, ..uniform(COLD_OBJECTS) }],
        ..Stream::default()
    };
    // Its bodies take half a core of each rack that they run in, at most.
    let racks = (workload.topology().racks() * submitters / workload.nodes).max(1);
    let by_cores = (0.5 * racks as f64 / (most_rate * stream.work_us / 1e6)).min(1.0);
    let by_objects = rng.pick(&[0.1, 0.25, 0.4, MOST_BUSY]) / busiest(workload, &[stream.clone()]).1;
    scale(&mut stream, by_cores.min(by_objects));
    if rng.one_in(5) {
        let (mean, every_s) = (rate(&stream), rng.pick(&[PERIOD_S / 4.0, PERIOD_S / 2.0]));
        if mean * every_s >= 10.0 {
            (stream.rate, stream.burst, stream.every_s) =
                (None, Some((mean * every_s) as u64), Some(every_s));
        }
    }
    stream
}

fn scale(stream: &mut Stream, factor: f64) {
    stream.rate = stream.rate.map(|rate| (rate * factor * 10.0).floor() / 10.0);
    stream.burst = stream.burst.map(|burst| (burst as f64 * factor) as u64);
}

fn bystanders() -> Stream {
    let picks = vec![uniform(BYSTANDERS_OBJECTS)];
    Stream { name: "bystanders".into(), rate: Some(250.0), writes: [1, 3], picks, ..Stream::default() }
}

fn uniform(range: [u32; 2]) -> Pick {
    Pick { share: 1.0, range, ..Pick::default() }
}

/// Returns how many seconds it lasts.
fn disturb(
    rng: &mut Rng,
    workload: &mut Workload,
    disturbance: Disturbance,
    (hottest, busy): (u32, f64),
) -> f64 {
    let role = Target::Role(rng.pick(&["root", "hub"]).into());
    let (action, target, for_s) = match disturbance {
        Disturbance::ColdStart => (Action::Kill, Target::All, Some(0.1)),
        Disturbance::Stall => {
            (Action::Pause, rng.pick(&[role.clone(), role, Target::Holder(hottest)]), Some(1.0))
        }
        Disturbance::ViewChange => (Action::Kill, role, None),
        Disturbance::Overload => {
            let mut surge = Stream {
                name: "surge".into(),
                start_s: ONSET_S,
                stop_s: Some(ONSET_S + OVERLOAD_S),
                from_nodes: rng.one_in(3).then(|| rng.usize(..workload.nodes)).map(|node| [node, node + 1]),
                writes: [1, 3],
                always: vec![hottest],
                work_us: rng.pick(&[0.0, 300.0, 300.0, 2000.0]),
                picks: vec![uniform(COLD_OBJECTS)],
                ..Stream::default()
            };
            // The object's spare time works off the backlog in half the time allowed.
            let spare = 1.0 - busy;
            surge.rate =
                Some((spare * (1.0 + RECOVERY_S / 2.0 / OVERLOAD_S) / turn(workload, &surge)).floor());
            workload.streams.push(surge);
            return OVERLOAD_S;
        }
    };
    workload.faults.push(Fault { at_s: ONSET_S, action, target, for_s, delay_ms: None });
    for_s.unwrap_or(0.0)
}
