//! When the steps of the tick fall. Ticks begin at whole multiples of their length on the root's clock, which each hub
//! learns from the root's packets (`roles/metronome.rs`). A hub that has it wrong is only out of step.

use crate::types::Time;
use std::time::Duration;

/// Each further look costs a commit 1 µs at the hubs, and three of them save it 2 ms. See `journal/steady-hubs.md`.
pub(crate) const LOOKS_IN_A_TICK: u32 = 8;

/// What a busy hub does at fixed points of each tick.
#[derive(Clone, Copy)]
pub(crate) enum TickStep {
    /// It reads its sockets, passes requests on to the root, and sends a share of its members their packets.
    Look,
    /// At the first look, it also closes its epoch and sends each other hub one packet.
    Exchange,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Steps {
    /// As the root has last said. Zero if the cluster has no tick.
    pub tick: Duration,
    /// The root's clock less this node's, in microseconds. It wraps.
    pub offset_us: u64,
}

impl Steps {
    /// The first such step that is later than `time`.
    pub fn after(&self, time: Time, step: TickStep) -> Time {
        let looks = match step {
            TickStep::Look => 1,
            TickStep::Exchange => u64::from(LOOKS_IN_A_TICK),
        };
        let every = looks * (self.between_looks().as_micros() as u64).max(1);
        time + Duration::from_micros(every - time.0.wrapping_add(self.offset_us) % every)
    }

    /// Which look of its tick that time is in. The exchange is 0.
    pub fn look_at(&self, time: Time) -> u32 {
        let gap = (self.between_looks().as_micros() as u64).max(1);
        (time.0.wrapping_add(self.offset_us) / gap % u64::from(LOOKS_IN_A_TICK)) as u32
    }

    pub fn between_looks(&self) -> Duration {
        self.tick / LOOKS_IN_A_TICK
    }

    /// The exchange that is nearest to `time`.
    pub fn nearest_exchange(&self, time: Time) -> Time {
        self.after(Time(time.0.saturating_sub(self.tick.as_micros() as u64 / 2)), TickStep::Exchange)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(8);

    #[test]
    fn hubs_whose_clocks_differ_take_each_step_at_one_moment() {
        for ahead_us in [0, 1234, 987_654_321] {
            let steps = Steps { tick: TICK, offset_us: 0u64.wrapping_sub(ahead_us) };
            let at = |step| steps.after(Time(ahead_us + 80_100), step).0 - ahead_us;
            assert_eq!([TickStep::Look, TickStep::Exchange].map(at), [81_000, 88_000]);
        }
    }

    #[test]
    fn a_step_that_is_taken_on_time_is_not_taken_again() {
        let steps = Steps { tick: TICK, offset_us: 0 };
        assert_eq!(steps.after(Time(8000), TickStep::Exchange), Time(16_000));
        assert_eq!([11_900, 12_100].map(|us| steps.nearest_exchange(Time(us)).0), [8000, 16_000]);
    }
}
