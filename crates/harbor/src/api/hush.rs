//! What a [listing](super::survey) does about writers that keep it from catching up with expiry.
//!
//! Quick ones are *hushed*: members begin no turn until the listing is done. A slow body that holds an expired key is
//! waited for with no hush, and only its like are lined up behind it. If it meets such bodies again, no body begins
//! whose like have been slow. Only if that fails too is the hush of all kept up until they have ended.
//!
//! Invariant: a listing hushes quick writers for `longest_hush` at most, and then not for twice as long.

use super::handle::Harbor;
use crate::config::random_bytes;
use harbor_core::client::Hushing;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A hush is ended as soon as it has served. This bounds it if its asker is held up, and doubles whenever it is renewed.
const FIRST_HUSH: Duration = Duration::from_millis(100);
/// Lining slow bodies up is tried so often, at most, before all writers are hushed for them.
const LINE_UPS: usize = 5;
/// With more sweeps that are slow, it is not just those bodies that were under way. The machine may be to blame.
const SLOW_SWEEPS: usize = 3;
/// A hush of slow bodies is renewed so often, and each time is for as long as may be.
const RENEWAL: Duration = Duration::from_millis(200);

/// Holds writers up until it is dropped, or runs out.
pub(super) struct Hush<'a> {
    harbor: &'a Harbor,
    walk: u64,
    /// When it was last asked for, and for how long.
    asked: Option<(Instant, Duration)>,
    /// For how long it had lasted before that, since its last rest.
    spent: Duration,
    rests_until: Option<Instant>,
    /// The expired keys that slow bodies have held, and how many were new each time.
    slow_keys: BTreeSet<Vec<u8>>,
    newly_slow: Vec<usize>,
    /// When it first asked for a hush of slow bodies, and when last.
    of_slow: Option<(Instant, Instant)>,
}

impl Hush<'_> {
    /// It holds nobody up yet.
    pub fn new(harbor: &Harbor) -> Hush<'_> {
        let (asked, spent, rests_until, slow_keys, newly_slow) = Default::default();
        Hush {
            harbor,
            walk: u64::from_le_bytes(random_bytes()),
            asked,
            spent,
            rests_until,
            slow_keys,
            newly_slow,
            of_slow: None,
        }
    }

    pub fn keep_up(&mut self) {
        self.keep_slow_bodies_waiting();
        let span = match self.asked {
            _ if self.rests_until.is_some_and(|until| Instant::now() < until) => return,
            Some((since, span)) if since.elapsed() < span / 2 => return,
            Some((_, span)) => span * 2,
            None => FIRST_HUSH,
        };
        self.book();
        let longest = self.harbor.runtime().timing.longest_hush();
        let span = span.min(longest.saturating_sub(self.spent));
        if span.as_millis() > 0 {
            self.asked = Some((Instant::now(), span));
            self.ask(Hushing::Turns, span);
        } else {
            // The members ration those of a guest that may only read.
            let rests = self.harbor.node().may_write();
            (self.spent, self.rests_until) = (Duration::ZERO, rests.then(|| Instant::now() + 2 * longest));
        }
    }

    /// Keeps it up, if it has begun or is due to.
    pub fn renew(&mut self) {
        self.keep_slow_bodies_waiting();
        if self.asked.is_some() || self.outwaits_slow_bodies() {
            self.keep_up();
        }
    }

    /// A sweep waits for slow bodies that hold these keys. Returns all keys that have been held so.
    pub fn note_slow(&mut self, keys: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
        let known = self.slow_keys.len();
        self.slow_keys.extend(keys);
        self.newly_slow.push(self.slow_keys.len() - known);
        self.keep_slow_bodies_waiting();
        if !self.outwaits_slow_bodies() {
            self.end();
        }
        self.slow_keys.iter().cloned().collect()
    }

    /// A guest that may only read is granted no such hush.
    fn keep_slow_bodies_waiting(&mut self) {
        let (now, is_due) = (Instant::now(), self.of_slow.is_none_or(|(_, last)| last.elapsed() > RENEWAL));
        if is_due && self.newly_slow.len() > 1 && self.harbor.node().may_write() {
            self.of_slow = Some((self.of_slow.map_or(now, |(first, _)| first), now));
            self.ask(Hushing::SlowBodies, self.harbor.runtime().timing.longest_hush());
        }
    }

    /// Whether nothing less has helped.
    pub fn outwaits_slow_bodies(&self) -> bool {
        let body_limit = self.harbor.runtime().timing.body_limit;
        let is_young = self.of_slow.is_some_and(|(first, _)| first.elapsed() < body_limit + RENEWAL);
        if is_young && self.newly_slow.len() <= SLOW_SWEEPS {
            return false;
        }
        let Some((first, later)) = self.newly_slow.split_first() else { return false };
        later.len() >= LINE_UPS || later.iter().any(|new| new * 2 > *first)
    }

    fn book(&mut self) {
        self.spent += self.asked.take().map_or(Duration::ZERO, |(since, span)| since.elapsed().min(span));
    }

    fn end(&mut self) {
        if self.asked.is_some() {
            self.book();
            self.ask(Hushing::Turns, Duration::ZERO);
        }
    }

    fn ask(&self, what: Hushing, span: Duration) {
        self.harbor.runtime().with_driver(|driver, now| driver.client_mut().hush(now, what, self.walk, span));
    }
}

impl Drop for Hush<'_> {
    fn drop(&mut self) {
        self.end();
        self.of_slow.inspect(|_| self.ask(Hushing::SlowBodies, Duration::ZERO));
    }
}
