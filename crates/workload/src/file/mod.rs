//! The workload file: one whole experiment. `docs/workloads.md` explains each key.

mod validate;

use crate::{Fault, Micros, Target, Topology, micros};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub use validate::Invalid;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub nodes: usize,
    pub objects: u32,
    /// An object's key is this and then its number.
    #[serde(default)]
    pub key_prefix: String,
    /// Inclusive.
    pub value_bytes: [usize; 2],
    #[serde(default)]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub evict_after_s: Option<f64>,
    #[serde(default)]
    pub network: Network,
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub sites: usize,
    pub racks_per_site: usize,
    pub rtt_ms: Rtt,
    /// Each one-way delay grows by up to this fraction.
    pub jitter: f64,
}

/// Round trips: inside a rack, between the racks of a site, and between sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rtt {
    pub rack: f64,
    pub site: f64,
    pub wide: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    /// A second, from the whole cluster. A stream has either this or `burst`.
    pub rate: Option<f64>,
    pub burst: Option<u64>,
    pub every_s: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
    pub stop_s: Option<f64>,
    /// Half-open.
    pub from_nodes: Option<[usize; 2]>,
    /// Inclusive.
    #[serde(default)]
    pub writes: [usize; 2],
    /// Inclusive.
    #[serde(default)]
    pub reads: [usize; 2],
    #[serde(default)]
    pub always: Vec<u32>,
    #[serde(default)]
    pub always_reads: Vec<u32>,
    #[serde(default)]
    pub access: AccessKind,
    /// A transaction that still waits for its objects this long after it was due is given up.
    pub deadline_s: Option<f64>,
    #[serde(default)]
    pub work_us: f64,
    #[serde(default, rename = "pick")]
    pub picks: Vec<Pick>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessKind {
    #[default]
    Declared,
    /// Only the first object is named ahead. Each next one depends on the value just read.
    Discovered,
    /// Declared, and a call of a procedure: Harbor may run it on another node.
    Procedure,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pick {
    /// Relative to the sum of the stream's shares.
    pub share: f64,
    /// Half-open.
    pub range: [u32; 2],
    #[serde(default)]
    pub zipf: f64,
    #[serde(default)]
    pub affinity: Affinity,
    #[serde(default)]
    pub drift_per_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Affinity {
    #[default]
    None,
    Node,
    Rack,
    Site,
}

impl Workload {
    pub fn parse(text: &str) -> Result<Workload, Invalid> {
        let workload: Workload = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// A file that [`Workload::parse`] turns back into this.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a form in TOML")
    }

    pub fn topology(&self) -> Topology {
        Topology { nodes: self.nodes, sites: self.network.sites, racks_per_site: self.network.racks_per_site }
    }

    /// When the warm-up begins.
    pub fn begin(&self) -> Micros {
        -micros(self.warmup_s)
    }

    pub fn end(&self) -> Micros {
        micros(self.duration_s)
    }

    /// Multiplies every rate, except those of streams that come from a single node.
    pub fn scale_rates(&mut self, factor: f64) {
        for stream in &mut self.streams {
            if stream.from_nodes.is_none_or(|[from, to]| to - from > 1) {
                stream.rate = stream.rate.map(|rate| rate * factor);
            }
        }
    }

    /// Moves the experiment to a cluster of another size. Ranges of nodes keep their relative place, and
    /// a single node stays a single node. Call [`Workload::validate`] afterwards.
    pub fn resize(&mut self, nodes: usize) {
        let old = std::mem::replace(&mut self.nodes, nodes);
        let moved = |from: usize, to: usize| {
            let start = from * nodes / old;
            start..if to - from == 1 { start + 1 } else { (to * nodes / old).max(start + 1) }
        };
        self.network.sites = self.network.sites.min(nodes);
        for range in self.streams.iter_mut().filter_map(|stream| stream.from_nodes.as_mut()) {
            let Range { start, end } = moved(range[0], range[1]);
            *range = [start, end];
        }
        for fault in &mut self.faults {
            match &mut fault.target {
                Target::Nodes(range) => *range = moved(range.start, range.end),
                Target::Random(count) | Target::Busiest(count) => *count = nodes.min(*count),
                _ => {}
            }
        }
    }

    /// If so, its nodes have stores, however few they are.
    pub fn loses_stores(&self) -> bool {
        self.faults.iter().any(|fault| fault.action == crate::Action::WipeStore)
    }

    /// Cuts every range short at that many objects. Call [`Workload::validate`] afterwards.
    pub fn set_objects(&mut self, objects: u32) {
        self.objects = objects;
        for pick in self.streams.iter_mut().flat_map(|stream| &mut stream.picks) {
            pick.range = pick.range.map(|edge| edge.min(objects));
        }
    }

    /// Makes the run longer or shorter, dropping the streams and faults that would begin too late.
    pub fn set_duration(&mut self, duration_s: f64) {
        self.duration_s = duration_s;
        self.faults.retain(|fault| fault.at_s < duration_s);
        self.streams.retain(|stream| stream.start_s < duration_s);
        for stream in &mut self.streams {
            stream.stop_s = stream.stop_s.map(|stop_s| stop_s.min(duration_s));
        }
    }
}

impl Default for Network {
    fn default() -> Network {
        Network { sites: 1, racks_per_site: 1, rtt_ms: Rtt::default(), jitter: 0.0 }
    }
}

impl Stream {
    pub fn submitters(&self, workload: &Workload) -> Range<usize> {
        self.from_nodes.map_or(0..workload.nodes, |[from, to]| from..to)
    }

    pub fn deadline(&self) -> Micros {
        micros(self.deadline_s.unwrap_or(10.0))
    }

    /// When its measured transactions are due.
    pub fn period(&self, workload: &Workload) -> Range<Micros> {
        micros(self.start_s)..self.stop_s.map_or(workload.end(), micros)
    }

    /// The most objects that one of its transactions uses.
    pub fn most_objects(&self) -> usize {
        self.always_reads.len()
            + match self.writes[1] {
                0 => self.reads[1].max(self.always.len()),
                writes => writes.max(self.always.len()) + self.reads[1],
            }
    }
}

impl Pick {
    /// The part of the range that this node draws from, before any drift.
    pub fn slice(&self, topology: &Topology, node: usize) -> Range<u32> {
        let (own, slices) = match self.affinity {
            Affinity::None => (0, 1),
            Affinity::Node => (node, topology.nodes),
            Affinity::Rack => (topology.rack_of(node), topology.racks()),
            Affinity::Site => (topology.site_of(node), topology.sites),
        };
        let [from, to] = self.range;
        let edge = |slice: usize| from + (u64::from(to - from) * slice as u64 / slices as u64) as u32;
        edge(own)..edge(own + 1)
    }
}
