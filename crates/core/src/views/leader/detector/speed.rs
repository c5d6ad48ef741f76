//! How late one node and its disk are, beyond what is usual and what its own work explains.

use crate::types::Time;
use crate::types::messages::Load;
use crate::views::context::ControlContext;
use crate::views::leader::lag::Lag;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(in crate::views::leader) struct Speed {
    /// That of the last heartbeat that it answered.
    pub round_trip: Duration,
    /// By how much its round trips are over twice the usual. A slow processor shows here as a slow link does.
    pub lag: Lag,
    /// The same, over periods in which any pattern of stalls comes round. Longer stalls are silences.
    long_lag: Lag,
    /// The same two for its disk.
    pub sync: Duration,
    pub disk_lag: Lag,
    slow_disk_until: Time,
    is_needed: bool,
    /// When it last answered by another way, while its link stood still. Such a stall delays no commit.
    pub vouched_at: Time,
}

/// The medians of all voters.
pub(super) struct UsualSpeed {
    pub delay: Duration,
    /// `None` while most disks are slow.
    pub sync: Option<Duration>,
}

impl Speed {
    /// `slowest` is about its slowest answer of late.
    pub(super) fn note_answer(
        &mut self,
        cx: &ControlContext,
        sent: Time,
        load: Load,
        slowest: Duration,
        usual: UsualSpeed,
    ) {
        let round_trip = cx.now - sent;
        self.round_trip = round_trip;
        self.note_sync(cx, load);
        // Whoever took over its work would be as late.
        let is_in_bulk = load.work_us == Load::IN_BULK;
        let work = Duration::from_micros(if is_in_bulk { 0 } else { load.work_us.into() });
        let late = |took: Duration, usual| took.saturating_sub(usual + work.max(usual));
        let late_by = late(round_trip, usual.delay);
        let note = |lag: &mut Lag, late_by, period| match is_in_bulk {
            true => lag.note_in_bulk(cx.now, round_trip, late_by, period),
            false => lag.note(cx.now, late_by, period),
        };
        note(&mut self.lag, late_by, cx.timeouts.lag_period);
        if sent > self.vouched_at {
            note(&mut self.long_lag, late_by, cx.timeouts.calm);
        }
        // A long poll puts off the start of a write, and the news of its end. But it delays the node's answers as much.
        let polls = if is_in_bulk { 2 * slowest } else { Duration::ZERO };
        let disk_late_by = usual.sync.map(|usual| late(self.sync.saturating_sub(polls), usual));
        // Good disks stall for a second, and no commit waits for any one.
        self.disk_lag.note(cx.now, disk_late_by.unwrap_or_default(), 5 * cx.timeouts.lag_period);
    }

    pub fn note_sync(&mut self, cx: &ControlContext, load: Load) {
        self.sync = Duration::from_micros(load.sync_us.into());
        if self.sync >= cx.timeouts.slow_write {
            self.slow_disk_until = cx.now + 3 * cx.timeouts.calm;
        }
    }

    pub fn had_slow_write(&self, now: Time) -> bool {
        now < self.slow_disk_until
    }

    /// A role holder runs at a higher priority, so how late it was before says little.
    pub(super) fn set_needed(&mut self, is_needed: bool) {
        if is_needed && !self.is_needed {
            self.long_lag = Lag::default();
        }
        self.is_needed = is_needed;
    }

    /// How long it has made others wait in the long run, on average. One bad spell counts for nothing.
    pub fn lasting_lag(&self) -> Duration {
        self.long_lag.mean_without_worst()
    }
}
