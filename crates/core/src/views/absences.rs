//! Learning from other nodes that this one was away. A paused machine's own clock may stand still, and show nothing.
//!
//! A follower sees the leader's clock leap ahead of its own. A leader finds that it has been replaced.

use crate::types::{Incarnation, Time};
use std::time::Duration;

const LEAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Absences {
    pub count: u64,
    last: Option<LeadersClock>,
}

struct LeadersClock {
    leader: Incarnation,
    at: Time,
    /// By how many microseconds the leader's clock is taken to be ahead.
    lead: i64,
}

impl Absences {
    /// The heartbeats of a pause come all at once, each a little ahead of the last. So the lead follows them only as
    /// time passes here. It falls slowly, since a heartbeat that is late says nothing of the clocks.
    pub fn hear_heartbeat(&mut self, now: Time, leader: Incarnation, sent: Time) {
        let mut lead = sent.0.wrapping_sub(now.0) as i64;
        if let Some(last) = self.last.as_ref().filter(|last| last.leader == leader) {
            let (passed, gain) = ((now - last.at).as_micros() as i64, lead.saturating_sub(last.lead));
            if gain > LEAP.as_micros() as i64 {
                self.count += 1;
            } else {
                lead = last.lead.saturating_add(gain.clamp(-passed / 100, passed / 2));
            }
        }
        self.last = Some(LeadersClock { leader, at: now, lead });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A heartbeat leaves every 100 ms for a minute. `arrival` gives this node's time for the leader's, in milliseconds.
    fn count(arrival: impl Fn(u64) -> u64) -> u64 {
        let mut absences = Absences::default();
        for sent in (0..60_000).step_by(100) {
            absences.hear_heartbeat(Time(1000 * arrival(sent)), Incarnation(1), Time(1000 * sent));
        }
        absences.count
    }

    #[test]
    fn a_clock_that_stood_still_is_told_from_drift_and_from_late_heartbeats() {
        assert!(count(|sent| sent.min(10_000) + sent.saturating_sub(11_000)) > 0);
        assert_eq!(count(|sent| sent * 9 / 10), 0);
        assert_eq!(count(|sent| sent * 11 / 10), 0);
        assert_eq!(count(|sent| if (10_000..15_000).contains(&sent) { 15_000 } else { sent }), 0);
    }
}
