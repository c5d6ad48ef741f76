//! When one node's transactions are due. The loop is open: nothing here depends on any answer.

use crate::{Micros, Random, SECOND, Stream, Workload, micros, mix};
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use std::ops::Range;

/// One node's arrivals from all streams, in order of time, the warm-up's first.
#[derive(Clone, Debug)]
pub struct Arrivals {
    clocks: Vec<StreamClock>,
    next_number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Counts this node's arrivals, from 0.
    pub number: u64,
    pub stream: u16,
    pub due: Micros,
}

impl Arrival {
    /// The stream of the transactions that read every object at the end.
    pub const CENSUS: u16 = u16::MAX;
}

impl Arrivals {
    pub fn new(workload: &Workload, seed: u64, node: usize) -> Arrivals {
        let mut clocks = Vec::new();
        for (index, stream) in workload.streams.iter().enumerate() {
            if !stream.submitters(workload).contains(&node) {
                continue;
            }
            let warm_up = (stream.start_s == 0.0).then(|| workload.begin()..0);
            for period in warm_up.into_iter().chain([stream.period(workload)]) {
                let seed = mix(mix(mix(seed, node as u64), index as u64), period.start as u64);
                let process = Process::new(workload, stream, node, &period, seed);
                let mut clock = StreamClock { stream: index as u16, end: period.end, process, due: None };
                clock.advance();
                clocks.push(clock);
            }
        }
        Arrivals { clocks, next_number: 0 }
    }

    pub fn next_due(&self) -> Option<Micros> {
        self.clocks.iter().filter_map(|clock| clock.due).min()
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let due = self.next_due()?;
        let clock = self.clocks.iter_mut().find(|clock| clock.due == Some(due))?;
        clock.advance();
        self.next_number += 1;
        Some(Arrival { number: self.next_number - 1, stream: clock.stream, due })
    }
}

/// One stream, in the warm-up or after it.
#[derive(Clone, Debug)]
struct StreamClock {
    stream: u16,
    end: Micros,
    process: Process,
    due: Option<Micros>,
}

#[derive(Clone, Debug)]
enum Process {
    /// The time is kept as a fraction, or rounding would bias high rates.
    Poisson {
        time: f64,
        mean_gap: f64,
        random: Random,
    },
    Bursts {
        time: Micros,
        every: Option<Micros>,
        size: u64,
        left: u64,
    },
}

impl Process {
    fn new(workload: &Workload, stream: &Stream, node: usize, period: &Range<Micros>, seed: u64) -> Process {
        let submitters = stream.submitters(workload);
        if let Some(rate) = stream.rate {
            let mean_gap = SECOND as f64 * submitters.len() as f64 / rate;
            return Process::Poisson {
                time: period.start as f64,
                mean_gap,
                random: Random::seed_from_u64(seed),
            };
        }
        let share_of = |nodes: usize| stream.burst.unwrap_or(0) * nodes as u64 / submitters.len() as u64;
        let rank = node - submitters.start;
        let size = share_of(rank + 1) - share_of(rank);
        Process::Bursts { time: period.start, every: stream.every_s.map(micros), size, left: size }
    }
}

impl StreamClock {
    fn advance(&mut self) {
        let due = match &mut self.process {
            Process::Poisson { time, mean_gap, random } => {
                *time += random.sample::<f64, _>(Exp1) * *mean_gap;
                Some(time.floor() as Micros)
            }
            Process::Bursts { time, every, size, left } => {
                if let (0, Some(every)) = (*left, every) {
                    (*time, *left) = (*time + *every, *size);
                }
                left.checked_sub(1).map(|fewer| {
                    *left = fewer;
                    *time
                })
            }
        };
        self.due = due.filter(|&due| due < self.end);
    }
}
