//! One hot spot's sweep: parked requests go in tree order, a batch at a time, round and round.
//!
//! The depth, how many batches are admitted ahead, is a congestion window. Too shallow, and the hot object
//! waits for news to reach this vertex and for the next batch's cold objects to arrive. Too deep, and those
//! cold objects wait in line, and late arrivals miss a lap that they could have made.
//!
//! Invariant: the cursor never skips a stop, and takes only what was there when it came. So a request waits
//! for one lap at most.

use crate::Time;
use crate::directory::Request;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const FIRST_DEPTH: f32 = 4.0;
const MAX_DEPTH: f32 = 64.0;
const BATCH_SIZES: (usize, usize) = (4, 512);
/// A backlog that would take this long to serve is refused more.
const OVERLOAD: Duration = Duration::from_secs(2);

pub(super) struct Tour {
    /// By cell; at a hub, by member. Oldest first.
    stops: BTreeMap<u16, Vec<Parked>>,
    cursor: u16,
    /// What is left of the stop at the cursor, in order of admission.
    visiting: VecDeque<Parked>,
    parked: usize,
    /// In flight, oldest first. The front one has the number `first_batch`.
    batches: VecDeque<Batch>,
    first_batch: u64,
    /// How many of `visiting` still belong to the newest batch.
    to_admit: usize,
    depth: f32,
    last_landing: Time,
    /// The time that the hot object takes for each request, when it has not had to wait for any.
    service: Duration,
    pub stirred: bool,
}

pub(super) struct Parked {
    pub since: Time,
    pub request: Box<Request>,
}

struct Batch {
    size: u32,
    unfinished: u32,
    admitted: Time,
    landed: Option<Time>,
}

impl Parked {
    pub fn age(&self, now: Time) -> Duration {
        (now - self.since) + Duration::from_micros(self.request.age_us)
    }
}

impl Tour {
    pub fn new() -> Tour {
        Tour {
            stops: BTreeMap::new(),
            cursor: 0,
            visiting: VecDeque::new(),
            parked: 0,
            batches: VecDeque::new(),
            first_batch: 0,
            to_admit: 0,
            depth: FIRST_DEPTH,
            last_landing: Time(0),
            service: Duration::from_micros(50),
            stirred: false,
        }
    }

    pub fn park(&mut self, stop: u16, parked: Parked) {
        self.stops.entry(stop).or_default().push(parked);
        self.parked += 1;
    }

    /// The next request to admit, and its batch, if the depth allows one.
    pub fn next(&mut self, now: Time, turnaround: Duration) -> Option<(u64, Parked)> {
        if self.to_admit == 0 {
            if self.parked == 0 || self.batches.len() >= self.depth as usize {
                return None;
            }
            if self.visiting.is_empty() {
                self.advance();
            }
            // A batch claims its cold objects until it has run, so it must not run for long.
            let fits = turnaround.div_duration_f32(self.service) as usize;
            self.to_admit = self.visiting.len().min(fits.clamp(BATCH_SIZES.0, BATCH_SIZES.1));
            let size = self.to_admit as u32;
            self.batches.push_back(Batch { size, unfinished: size, admitted: now, landed: None });
        }
        self.to_admit -= 1;
        self.parked -= 1;
        let parked = self.visiting.pop_front().expect("a batch is cut from what is being visited");
        Some((self.first_batch + self.batches.len() as u64 - 1, parked))
    }

    fn advance(&mut self) {
        let ahead = self.stops.range(self.cursor.wrapping_add(1)..).next();
        self.cursor = *ahead.or(self.stops.first_key_value()).expect("something is parked").0;
        let mut waiting = self.stops.remove(&self.cursor).expect("the cursor is at a stop");
        waiting.sort_by_key(|parked| (parked.request.member, Reverse(parked.request.priority)));
        self.visiting = waiting.into();
    }

    /// One request of `batch` is over: it ran at that time, or was withdrawn.
    pub fn landed(&mut self, batch: u64, ran: Option<Time>, turnaround: Duration) {
        let batch = &mut self.batches[(batch - self.first_batch) as usize];
        batch.unfinished -= 1;
        batch.landed = batch.landed.max(ran);
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.unfinished == 0) {
            self.first_batch += 1;
            if let Some(landed) = batch.landed {
                self.adapt(&batch, landed, turnaround);
            }
        }
    }

    fn adapt(&mut self, batch: &Batch, landed: Time, turnaround: Duration) {
        let could_begin = batch.admitted + turnaround;
        if self.last_landing < could_begin {
            // The object waited for this batch. That is the depth's fault only if requests are waiting too.
            if self.parked > 0 {
                self.depth = MAX_DEPTH.min(self.depth + 0.5);
            }
        } else if self.last_landing > could_begin + turnaround / 2 {
            self.depth = 1f32.max(self.depth - 0.5);
        }
        let each = (landed - self.last_landing.max(could_begin)) / batch.size;
        self.service = ((self.service * 7 + each) / 8).max(Duration::from_micros(1));
        self.last_landing = self.last_landing.max(landed);
    }

    /// A burst may be large for a moment, and one slow body may hold up a few; neither is overload.
    pub fn is_overloaded(&self, now: Time) -> bool {
        let long_waited = |parked: &Parked| now - parked.since > OVERLOAD / 2;
        self.parked > BATCH_SIZES.1
            && self.service.saturating_mul(self.parked as u32) > OVERLOAD
            && self
                .stops
                .values()
                .filter_map(|stop| stop.first())
                .chain(self.visiting.back())
                .any(long_waited)
    }

    pub fn is_over(&self) -> bool {
        self.parked == 0 && self.batches.is_empty()
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.visiting.iter().chain(self.stops.values().flatten())
    }
}
