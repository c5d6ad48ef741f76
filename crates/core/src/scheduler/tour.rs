//! One hot spot's sweep: parked requests are admitted in tree order, round and round.
//!
//! How far ahead is a congestion window: the longest line that the tour may put on any one object. Too short,
//! and the object waits for news to reach this vertex and for cold objects to arrive. Too long, and those cold
//! objects wait in line, and late arrivals miss a lap that they could have made. So the window is steered
//! until a swept request takes a little longer than one that meets nobody.
//!
//! Invariant: the cursor never skips a stop, and takes only what was there when it came. So a request waits
//! for one lap at most.

use crate::Time;
use crate::directory::{Claim, Request};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const LEAST_WINDOW: f32 = 4.0;
const FIRST_WINDOW: f32 = 16.0;
const LARGEST_WINDOW: f32 = 4096.0;
/// How long a swept request should take, as a multiple of an undisturbed one's time.
const AIM: f32 = 1.75;
/// A backlog is refused more once it has this many requests, and would take two periods to serve.
const BACKLOG: usize = 512;
const PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Tour {
    /// By cell; at a hub, by member. Oldest first.
    stops: BTreeMap<u16, Vec<Parked>>,
    cursor: u16,
    /// What is left of the stop at the cursor, in order of admission.
    visiting: VecDeque<Parked>,
    parked: usize,
    in_flight: usize,
    window: f32,
    /// The least that any of its requests took. It stands in for an undisturbed one where there is none.
    quickest: Duration,
    period_began: Time,
    /// How many requests ran in this period, and in each of the two before, if the tour is that old.
    served: usize,
    served_before: [Option<usize>; 2],
    pub stirred: bool,
}

pub(super) struct Parked {
    pub since: Time,
    pub request: Box<Request>,
}

impl Parked {
    pub fn age(&self, now: Time) -> Duration {
        (now - self.since) + Duration::from_micros(self.request.age_us)
    }
}

impl Tour {
    pub fn new(now: Time) -> Tour {
        Tour {
            stops: BTreeMap::new(),
            cursor: 0,
            visiting: VecDeque::new(),
            parked: 0,
            in_flight: 0,
            window: FIRST_WINDOW,
            quickest: Duration::MAX,
            period_began: now,
            served: 0,
            served_before: [None; 2],
            stirred: false,
        }
    }

    pub fn park(&mut self, stop: u16, parked: Parked) {
        self.stops.entry(stop).or_default().push(parked);
        self.parked += 1;
    }

    /// The next request to admit, if the window allows it.
    pub fn next(&mut self, longest_line: impl Fn(&[Claim]) -> u32) -> Option<Parked> {
        // A stop is taken only when its first request can go, so that it has as many as it can get.
        let next = self.visiting.front().or_else(|| self.stops[&self.next_stop()?].first())?;
        if self.in_flight > 0 && longest_line(&next.request.claims) >= self.window as u32 {
            return None;
        }
        if self.visiting.is_empty() {
            self.cursor = self.next_stop()?;
            let mut waiting = self.stops.remove(&self.cursor)?;
            waiting.sort_by_key(|parked| (parked.request.member, Reverse(parked.request.priority)));
            self.visiting = waiting.into();
        }
        (self.parked, self.in_flight) = (self.parked - 1, self.in_flight + 1);
        self.visiting.pop_front()
    }

    fn next_stop(&self) -> Option<u16> {
        let ahead = self.stops.range(self.cursor.wrapping_add(1)..).next();
        ahead.or(self.stops.first_key_value()).map(|(&stop, _)| stop)
    }

    pub fn withdrawn(&mut self) {
        self.in_flight -= 1;
    }

    pub fn ran(&mut self, took: Duration, undisturbed: Duration) {
        self.in_flight -= 1;
        self.served += 1;
        self.quickest = self.quickest.min(took);
        let aim = undisturbed.max(self.quickest).max(Duration::from_micros(1)).mul_f32(AIM);
        let slack = (1.0 - took.div_duration_f32(aim)).max(-1.0);
        let step = match slack {
            ..0.0 => slack / 2.0,
            // A window that holds nobody back has shown nothing about a longer one.
            _ if self.parked == 0 => 0.0,
            ..0.25 => slack / 2.0,
            _ => 1.0,
        };
        self.window = (self.window + step).clamp(LEAST_WINDOW, LARGEST_WINDOW);
    }

    /// A burst may be large for a moment, and the cluster may stall for one; neither is overload.
    pub fn is_overloaded(&mut self, now: Time) -> bool {
        if now - self.period_began >= PERIOD {
            self.served_before = [Some(self.served), self.served_before[0]];
            (self.period_began, self.served) = (now, 0);
        }
        let best = self.served_before[0].max(self.served_before[1]);
        self.parked > BACKLOG && best.is_some_and(|best| self.parked / 2 > best.max(self.served))
    }

    pub fn is_over(&self) -> bool {
        self.parked == 0 && self.in_flight == 0
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.visiting.iter().chain(self.stops.values().flatten())
    }
}
