//! Members whose link to their hub is slow.
//!
//! A hot object that visits one stands still for a round trip, and so does its tour. The visit cannot be
//! avoided, but it can be rare: a straggler's hot requests are gathered, and let go together after a rest.

use super::tour::Parked;
use crate::table::Map;
use crate::types::{NodeId, Time};
use std::time::Duration;

/// A rest lasts this many round trips, so that a straggler costs a hot object only a small part of its time.
const REST: u32 = 32;
const LONGEST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Stragglers(Map<NodeId, Straggler>);

struct Straggler {
    lag: Duration,
    rested: Time,
    gathered: Vec<Parked>,
}

impl Stragglers {
    /// Every request tells its member's lag. Returns what was gathered, if the member has recovered.
    pub fn note(&mut self, member: NodeId, lag: Option<Duration>) -> Vec<Parked> {
        match lag {
            Some(lag) => {
                self.0
                    .entry(member)
                    .or_insert(Straggler { lag, rested: Time(0), gathered: Vec::new() })
                    .lag = lag;
                Vec::new()
            }
            None if self.0.is_empty() => Vec::new(),
            None => self.0.remove(&member).map_or_else(Vec::new, |straggler| straggler.gathered),
        }
    }

    pub fn contains(&self, member: NodeId) -> bool {
        !self.0.is_empty() && self.0.contains_key(&member)
    }

    pub fn gather(&mut self, parked: Parked) {
        self.0.get_mut(&parked.request.member).expect("its member lags").gathered.push(parked);
    }

    pub fn release(&mut self, now: Time) -> Vec<Parked> {
        let mut released = Vec::new();
        for straggler in self.0.values_mut().filter(|straggler| straggler.rested <= now) {
            if !straggler.gathered.is_empty() {
                straggler.rested = now + LONGEST_REST.min(straggler.lag * REST);
                released.append(&mut straggler.gathered);
            }
        }
        released
    }

    pub fn next_release(&self) -> Time {
        let waiting = self.0.values().filter(|straggler| !straggler.gathered.is_empty());
        waiting.map(|straggler| straggler.rested).min().unwrap_or(Time::NEVER)
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.0.values().flat_map(|straggler| &straggler.gathered)
    }
}
