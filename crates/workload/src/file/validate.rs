//! Finds impossible values, and names their keys.

use super::{AccessKind, Network, Pick, Stream, Workload};
use crate::{Action, Fault, Target};
use harbor_core::client::{MAX_OBJECT_BYTES, MAX_OBJECTS, MAX_READ_BYTES, MAX_WRITE_BYTES};

/// The history keeps node and stream numbers in 16 bits.
const MAX_NODES: usize = u16::MAX as usize;
const MAX_STREAMS: usize = 1000;
/// An object's key is stored beside its value, and counts toward Harbor's limit.
const MAX_VALUE_BYTES: usize = MAX_OBJECT_BYTES - 64;
/// A week.
const MAX_SECONDS: f64 = 604_800.0;

#[derive(Debug, thiserror::Error)]
pub enum Invalid {
    /// The message quotes the line, and so names the key.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("`{key}` {rule}")]
    Value { key: String, rule: String },
}

/// One table of the file: the path that leads to its keys.
struct Table(String);

impl Table {
    fn require(&self, holds: bool, key: &str, rule: &str) -> Result<(), Invalid> {
        if holds {
            Ok(())
        } else {
            Err(Invalid::Value { key: format!("{}{key}", self.0), rule: rule.into() })
        }
    }

    /// Also refuses NaN.
    fn between(
        &self,
        key: &str,
        value: impl Into<Option<f64>>,
        least: f64,
        most: f64,
    ) -> Result<(), Invalid> {
        let holds = value.into().is_none_or(|value| (least..=most).contains(&value));
        self.require(holds, key, &format!("must be between {least} and {most}"))
    }

    fn bounds(&self, key: &str, [least, most]: [usize; 2], limit: usize) -> Result<(), Invalid> {
        self.require(least <= most && most <= limit, key, &format!("must be [least, most], up to {limit}"))
    }
}

impl Workload {
    pub fn validate(&self) -> Result<(), Invalid> {
        let top = Table(String::new());
        top.between("nodes", self.nodes as f64, 1.0, MAX_NODES as f64)?;
        top.require(self.objects > 0, "objects", "must be at least 1")?;
        top.require(self.key_prefix.len() <= 12, "key_prefix", "must be at most 12 bytes")?;
        top.bounds("value_bytes", self.value_bytes, MAX_VALUE_BYTES)?;
        top.between("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        top.between("duration_s", self.duration_s, 0.001, MAX_SECONDS)?;
        top.between("evict_after_s", self.evict_after_s, 0.0, MAX_SECONDS)?;
        self.validate_network(&Table("network.".into()), &self.network)?;
        let streams = (1..=MAX_STREAMS).contains(&self.streams.len());
        top.require(streams, "stream", &format!("must appear from 1 to {MAX_STREAMS} times"))?;
        for (index, stream) in self.streams.iter().enumerate() {
            let table = Table(format!("stream[{index}]."));
            let unique = self.streams[..index].iter().all(|earlier| earlier.name != stream.name);
            table.require(unique, "name", "is that of an earlier stream")?;
            self.validate_arrivals(&table, stream)?;
            self.validate_objects(&table, stream)?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(&Table(format!("fault[{index}].")), fault)?;
        }
        Ok(())
    }

    fn validate_network(&self, table: &Table, network: &Network) -> Result<(), Invalid> {
        table.between("sites", network.sites as f64, 1.0, self.nodes as f64)?;
        table.between("racks_per_site", network.racks_per_site as f64, 1.0, MAX_NODES as f64)?;
        table.between("rtt_ms.rack", network.rtt_ms.rack, 0.0, 60e3)?;
        table.between("rtt_ms.site", network.rtt_ms.site, 0.0, 60e3)?;
        table.between("rtt_ms.wide", network.rtt_ms.wide, 0.0, 60e3)?;
        table.between("jitter", network.jitter, 0.0, 100.0)
    }

    fn validate_arrivals(&self, table: &Table, stream: &Stream) -> Result<(), Invalid> {
        let one = stream.rate.is_some() != stream.burst.is_some();
        table.require(one, "rate", "or `burst` must be given, and not both")?;
        table.require(stream.rate.is_none_or(|rate| rate > 0.0), "rate", "must be above 0")?;
        table.between("rate", stream.rate, 0.0, 1e9)?;
        table.between("burst", stream.burst.map(|burst| burst as f64), 1.0, 1e9)?;
        table.require(stream.every_s.is_none() || stream.burst.is_some(), "every_s", "needs `burst`")?;
        table.between("every_s", stream.every_s, 1e-6, MAX_SECONDS)?;
        let starts = (0.0..self.duration_s).contains(&stream.start_s);
        table.require(starts, "start_s", "must be at least 0, and less than `duration_s`")?;
        let stops = stream.stop_s.is_none_or(|stop_s| stream.start_s < stop_s && stop_s <= self.duration_s);
        table.require(stops, "stop_s", "must be after `start_s`, and at most `duration_s`")?;
        let submitters = stream.submitters(self);
        let exist = !submitters.is_empty() && submitters.end <= self.nodes;
        table.require(
            exist,
            "from_nodes",
            &format!("must be [first, beyond last], within {} nodes", self.nodes),
        )
    }

    fn validate_objects(&self, table: &Table, stream: &Stream) -> Result<(), Invalid> {
        table.bounds("writes", stream.writes, MAX_OBJECTS)?;
        table.bounds("reads", stream.reads, MAX_OBJECTS)?;
        let most = stream.most_objects();
        let limit = MAX_OBJECTS.min(self.objects as usize);
        let count = format!("and `reads` must together come to at least 1 object, and at most {limit}");
        table.require((1..=limit).contains(&most), "writes", &count)?;
        let fits = stream.writes[1] * (self.value_bytes[1] + 64) <= MAX_WRITE_BYTES;
        table.require(fits, "writes", &format!("times `value_bytes` must be under {MAX_WRITE_BYTES}"))?;
        let fits = most * (self.value_bytes[1] + 64) <= MAX_READ_BYTES;
        table.require(
            fits,
            "reads",
            &format!("and `writes`, times `value_bytes`, must be under {MAX_READ_BYTES}"),
        )?;
        for (index, object) in stream.always.iter().enumerate() {
            let fresh = *object < self.objects && !stream.always[..index].contains(object);
            table.require(fresh, "always", "must list distinct objects, each below `objects`")?;
        }
        for (index, object) in stream.always_reads.iter().enumerate() {
            let fresh = *object < self.objects
                && !stream.always.contains(object)
                && !stream.always_reads[..index].contains(object);
            table.require(
                fresh,
                "always_reads",
                "must list distinct objects, each below `objects` and not in `always`",
            )?;
            table.require(stream.access != AccessKind::Discovered, "always_reads", "cannot be discovered")?;
        }
        let fixed = stream.always.len() + stream.always_reads.len();
        table.between("deadline_s", stream.deadline_s.unwrap_or(1.0), 1e-6, 1e6)?;
        table.between("work_us", stream.work_us, 0.0, 60e6)?;
        for (index, pick) in stream.picks.iter().enumerate() {
            self.validate_pick(&Table(format!("{}pick[{index}].", table.0)), stream, pick)?;
        }
        if most > fixed {
            let drawn = stream.picks.iter().filter(|pick| pick.share > 0.0);
            table.require(drawn.clone().count() > 0, "pick", "must be given, with a `share` above 0")?;
            let offered =
                |node| drawn.clone().map(|pick| pick.slice(&self.topology(), node).len()).sum::<usize>();
            let enough = stream.submitters(self).all(|node| offered(node) + fixed >= most);
            table.require(
                enough,
                "pick.range",
                &format!("is too small for the {most} objects of `writes` and `reads`"),
            )?;
        }
        Ok(())
    }

    fn validate_pick(&self, table: &Table, stream: &Stream, pick: &Pick) -> Result<(), Invalid> {
        table.between("share", pick.share, 0.0, 1e9)?;
        let within = pick.range[0] < pick.range[1] && pick.range[1] <= self.objects;
        table.require(
            within,
            "range",
            &format!("must be [first, beyond last], within {} objects", self.objects),
        )?;
        table.between("zipf", pick.zipf, 0.0, 100.0)?;
        table.between("drift_per_s", pick.drift_per_s, 0.0, 1e12)?;
        let shared_out = stream.submitters(self).all(|node| !pick.slice(&self.topology(), node).is_empty());
        table.require(shared_out, "affinity", "cuts `range` into more slices than it has objects")
    }

    fn validate_fault(&self, table: &Table, fault: &Fault) -> Result<(), Invalid> {
        table.between("at_s", fault.at_s, 0.0, self.duration_s)?;
        table.between("for_s", fault.for_s, 0.0, MAX_SECONDS)?;
        let slow = fault.action == Action::Slow;
        table.require(
            slow == fault.delay_ms.is_some(),
            "delay_ms",
            "must be given with \"slow\", and only then",
        )?;
        table.between("delay_ms", fault.delay_ms, 0.0, 600e3)?;
        let is_whole_racks = matches!(fault.target, Target::Rack(_) | Target::Site(_) | Target::All);
        table.require(
            is_whole_racks || fault.action != Action::WipeStore,
            "target",
            "must be rack:N, site:N or all with \"wipe-store\", since a store is for a whole rack",
        )?;
        let object_exists = !matches!(fault.target, Target::Holder(object) if object >= self.objects);
        let rule =
            format!("is \"{}\", which this cluster of {} nodes does not have", fault.target, self.nodes);
        table.require(object_exists && fault.target.fits(&self.topology()), "target", &rule)
    }
}
