//! What every piece of the control plane is handed: its own clock, its timeouts, and a way to send.

use crate::context::Context;
use crate::types::membership::Member;
use crate::types::messages::{ControlMessage, Load};
use crate::types::settings::Timing;
use crate::types::{NodeId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// No disk is believed to take longer for every write.
pub(super) const SLOWEST_WRITE: Duration = Duration::from_mins(1);

pub(super) struct ControlContext<'a> {
    pub node: &'a mut Context,
    /// By the [`Clock`], not by `node_cx.now`.
    pub now: Time,
    pub timeouts: Timeouts,
    pub to_self: VecDeque<ControlMessage>,
}

impl<'a> ControlContext<'a> {
    pub fn new(node_cx: &'a mut Context, clock: &mut Clock, members: usize) -> ControlContext<'a> {
        let (now, timeouts) = (clock.read(node_cx.now), Timeouts::new(&node_cx.settings.timing, members));
        ControlContext { node: node_cx, now, timeouts, to_self: VecDeque::new() }
    }

    /// For the answer to a heartbeat. A write of Raft's log has been out for `saving_for`. The wait for a hub's flush
    /// counts once it is over, since only the hub may be stuck; and if it was slow, since the hub tells of few.
    pub fn load(&self, saving_for: Duration) -> Load {
        let (ended, waited) = self.node.sync_timer.last_flush();
        let counts = waited >= self.timeouts.slow_write && self.node.now - ended < self.timeouts.slow_write;
        self.node.load(if counts { saving_for.max(waited) } else { saving_for })
    }

    pub fn send(&mut self, to: NodeId, message: ControlMessage) {
        if to == self.node.me {
            self.to_self.push_back(message);
        } else {
            self.node.send_control(to, message);
        }
    }

    /// This node's address goes with every message that may be the first that a peer hears of it.
    pub fn me(&self) -> Member {
        let me = self.node.settings.members.iter().find(|member| member.id == self.node.me);
        me.expect("a node's settings list the node itself").clone()
    }
}

/// Time that this node was there to see. It stands still while the node is paused or starved, and ignores
/// jumps, so a node never takes its own absence for the silence of others.
#[derive(Default)]
pub(super) struct Clock {
    awake: Time,
    outside: Time,
    /// The clock goes no further than this before the next tick.
    alarm: Time,
}

impl Clock {
    pub fn read(&mut self, outside: Time) -> Time {
        self.awake = (self.awake + (outside - self.outside)).min(self.alarm);
        self.outside = outside;
        self.awake
    }

    pub fn last_read(&self) -> Time {
        self.awake
    }

    /// Returns the alarm in the driver's time.
    pub fn set_alarm(&mut self, alarm: Time) -> Time {
        self.alarm = alarm.max(self.awake);
        self.outside + (self.alarm - self.awake)
    }
}

/// Every span of the control plane, as a multiple of [`Timing::suspect_after`].
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// How long a node may leave a question unanswered.
    pub timeout: Duration,
    /// The same, once there is other evidence against it. Also the gap between two ranks' campaigns.
    pub grace: Duration,
    /// How long a link may be stalled before it counts as dead, though both its ends are up.
    pub longest_stall: Duration,
    /// A disk that takes longer over one write hangs. Good ones stall for a second.
    pub longest_write: Duration,
    /// One that takes this long is slow.
    pub slow_write: Duration,
    /// How long a write is known to take, on a slow disk that this node must wait for: its own, or one that a cold
    /// start needs. Whoever waits for writes allows that much more for each. It is zero for a good disk.
    pub write: Duration,
    own_write: Duration,
    /// A node that lags by this much is not waited for.
    pub lag: Duration,
    /// Everybody waits for a role holder, so it may lag by only this much.
    pub holder_lag: Duration,
    /// Lag is averaged over this span.
    pub lag_period: Duration,
    /// Between heartbeats to the few whose failure, or whose help, cannot wait.
    pub fast_heartbeat: Duration,
    /// Between heartbeats to everybody else. It grows with the cluster, to bound the cost of idling.
    pub slow_heartbeat: Duration,
    /// How long things must be quiet before a view is changed merely to improve it.
    pub calm: Duration,
    /// From near 0 in a small cluster to 1 in a large one, where every campaign is costly.
    pub size: f32,
}

impl Timeouts {
    pub fn new(timing: &Timing, members: usize) -> Timeouts {
        let unit = timing.suspect_after.max(Duration::from_millis(1));
        Timeouts {
            timeout: unit + timing.widest_rtt,
            grace: unit / 4 + timing.widest_rtt,
            longest_stall: unit * 4 + timing.widest_rtt,
            longest_write: unit * 6,
            slow_write: unit * 3,
            write: Duration::ZERO,
            own_write: Duration::ZERO,
            lag: unit / 4 + 2 * timing.widest_rtt,
            holder_lag: unit / 20 + timing.widest_rtt,
            lag_period: unit / 2,
            fast_heartbeat: unit / 8,
            slow_heartbeat: unit / 8 * (members as u32 / 60).clamp(2, 16),
            calm: unit * 10,
            size: (members as f32 / 500.0).min(1.0),
        }
    }

    pub fn allow_for_writes(&mut self, own: Duration, others: Duration) {
        [self.own_write, self.write] = [own, own.max(others)]
            .map(|it| if it >= self.slow_write { it.min(SLOWEST_WRITE) } else { Duration::ZERO });
    }

    /// A disk hangs if one operation takes that long. One that is steadily slow does not.
    pub fn own_longest_write(&self) -> Duration {
        self.longest_write.max(2 * self.own_write)
    }

    /// The candidate saves its vote, and then each voter does. Either may find a write under way.
    pub fn writes_of_election(&self) -> Duration {
        4 * self.write
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_skips_pauses_and_jumps() {
        let mut clock = Clock::default();
        assert_eq!(clock.read(Time(7_000)), Time(0));
        assert_eq!(clock.set_alarm(Time(50)), Time(7_050));
        assert_eq!(clock.read(Time(7_020)), Time(20));
        assert_eq!(clock.read(Time(9_000_000)), Time(50), "a pause counts only up to the alarm");
        clock.set_alarm(Time(100));
        assert_eq!(clock.read(Time(5)), Time(50), "a jump back counts for nothing");
        assert_eq!(clock.read(Time(15)), Time(60));
    }
}
