//! How busy each object is, by a workload's own arithmetic. Nothing here knows how Harbor does.
//!
//! In the best order, an object goes from each writer to a neighbour in its rack, and its long moves are shared by a
//! whole batch. So a write keeps it for the body and one round trip in a rack. A body that discovers its objects must
//! also keep each while it fetches the rest. Readers share copies: those that write nothing cost nothing, and the others
//! cost one turn between two writes at most.

use harbor_workload::{AccessKind, Affinity, Stream, Workload};
use std::collections::BTreeMap;

/// The share of its time for which the busiest object is taken, and which that is.
pub(super) fn busiest(workload: &Workload, streams: &[Stream]) -> (u32, f64) {
    let mut uses = vec![Uses::default(); workload.objects as usize];
    streams.iter().for_each(|stream| add(&mut uses, workload, stream));
    (0..).zip(uses.iter().map(Uses::busy)).max_by(|a, b| a.1.total_cmp(&b.1)).expect("there are objects")
}

/// A second, on average.
pub(super) fn rate(stream: &Stream) -> f64 {
    stream.rate.unwrap_or_else(|| stream.burst.unwrap_or(0) as f64 / stream.every_s.unwrap_or(f64::INFINITY))
}

/// For how many seconds one of its transactions keeps an object.
pub(super) fn turn(workload: &Workload, stream: &Stream) -> f64 {
    let rtt = &workload.network.rtt_ms;
    let reach = |affinity| match affinity {
        Affinity::None if workload.network.sites > 1 => rtt.wide,
        Affinity::None | Affinity::Site => rtt.site,
        Affinity::Node | Affinity::Rack => rtt.rack,
    };
    // To the directory, from there to the object, and back.
    let shares = stream.picks.iter().map(|pick| pick.share * (1.5 * reach(pick.affinity) + 2.0 * rtt.rack));
    let fetch = shares.sum::<f64>() / stream.picks.iter().map(|pick| pick.share).sum::<f64>();
    let others = mean(stream.writes) + mean(stream.reads) - 1.0;
    let fetches = match stream.access {
        AccessKind::Discovered if stream.always.is_empty() => others / 2.0,
        AccessKind::Discovered => others,
        _ => 0.0,
    };
    stream.work_us / 1e6 + (rtt.rack + fetches * fetch) / 1e3
}

/// Each a second.
#[derive(Clone, Copy, Default)]
struct Uses {
    writes: f64,
    writing_time: f64,
    reads: f64,
    reading_time: f64,
}

impl Uses {
    fn busy(&self) -> f64 {
        self.writing_time + self.reading_time * (self.writes / self.reads).min(1.0)
    }
}

/// A range that drifts is taken where it begins: its heat moves, and stays the same.
fn add(uses: &mut [Uses], workload: &Workload, stream: &Stream) {
    if stream.writes[1] == 0 {
        return;
    }
    let (rate, turn) = (rate(stream), turn(workload, stream));
    let mut count = |object: u32, writes: f64, reads: f64| {
        let uses = &mut uses[object as usize];
        (uses.writes, uses.writing_time) = (uses.writes + writes, uses.writing_time + writes * turn);
        (uses.reads, uses.reading_time) = (uses.reads + reads, uses.reading_time + reads * turn);
    };
    stream.always.iter().for_each(|&object| count(object, rate, 0.0));
    let (writes, reads) = ((mean(stream.writes) - stream.always.len() as f64).max(0.0), mean(stream.reads));
    let (submitters, shares) =
        (stream.submitters(workload), stream.picks.iter().map(|pick| pick.share).sum::<f64>());
    for pick in &stream.picks {
        let mut rates = BTreeMap::<_, f64>::new();
        for slice in submitters.clone().map(|node| pick.slice(&workload.topology(), node)) {
            *rates.entry((slice.start, slice.end)).or_default() += rate / submitters.len() as f64;
        }
        for ((from, to), rate) in rates {
            let weight = |object: u32| f64::from(object - from + 1).powf(-pick.zipf);
            let unit = pick.share / shares / (from..to).map(weight).sum::<f64>();
            for object in from..to {
                let chance = |picks: f64| (picks * unit * weight(object)).min(1.0);
                count(object, rate * chance(writes), rate * chance(reads));
            }
        }
    }
}

fn mean([least, most]: [usize; 2]) -> f64 {
    (least + most) as f64 / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_of_the_main_job_keeps_its_berth_a_third_busy() {
        let mut peak = Workload::parse(include_str!("../../../../workloads/shift-peak.toml")).unwrap();
        peak.set_objects(100_000);
        let (object, busy) = busiest(&peak, &peak.streams);
        assert!(object == 0 && (0.31..0.33).contains(&busy), "object {object} is {busy} busy");
        peak.streams[0].work_us = 400.0;
        assert!((0.93..0.99).contains(&busiest(&peak, &peak.streams).1));
    }
}
