//! Learning from other nodes that this one was away. A paused machine's own clock may stand still, and show nothing.
//!
//! A follower sees the leader's clock leap ahead of its own, and a leader a follower's. Or it finds that it has been replaced.

use crate::types::{Incarnation, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const LEAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Absences {
    pub count: u64,
    leader: PeersClock,
    followers: BTreeMap<NodeId, PeersClock>,
}

#[derive(Default)]
struct PeersClock {
    peer: Option<Incarnation>,
    at: Time,
    /// By how many microseconds it is taken to be ahead.
    lead: i64,
}

impl Absences {
    pub fn hear_heartbeat(&mut self, now: Time, leader: Incarnation, sent: Time) {
        self.count += u64::from(self.leader.leaps(now, leader, sent));
    }

    pub fn hear_follower(&mut self, now: Time, node: NodeId, follower: Incarnation, sent: Time) {
        self.count += u64::from(self.followers.entry(node).or_default().leaps(now, follower, sent));
    }

    pub fn end_lead(&mut self, is_willing: bool) {
        self.count += u64::from(!is_willing);
        self.followers.clear();
    }
}

impl PeersClock {
    /// The messages of a pause come all at once, each a little ahead of the last. So the lead follows them only as
    /// time passes here. It falls slowly, since a message that is late says nothing of the clocks.
    fn leaps(&mut self, now: Time, peer: Incarnation, sent: Time) -> bool {
        let (mut lead, mut has_leapt) = (sent.0.wrapping_sub(now.0) as i64, false);
        if self.peer == Some(peer) {
            let (passed, gain) = ((now - self.at).as_micros() as i64, lead.saturating_sub(self.lead));
            has_leapt = gain > LEAP.as_micros() as i64;
            if !has_leapt {
                lead = self.lead.saturating_add(gain.clamp(-passed / 100, passed / 2));
            }
        }
        *self = PeersClock { peer: Some(peer), at: now, lead };
        has_leapt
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
