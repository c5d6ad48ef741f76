//! Batching more as the machine fills up.
//!
//! Most of what a crowded machine does is waking processes, so longer paces make it able to do more, and shorter
//! ones make it quicker while it can keep up. All nodes on a machine read the same gauge, and so agree on the paces
//! without a word. `journal/pacing.md` has the measurements.

use harbor_core::Time;
use harbor_core::settings::Timing;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(300);
/// A node that has woken less often than this since it last looked has nothing to batch, and does not look.
const WAKEUPS: u64 = 30;
/// Paces stretch from not at all to the most between these shares of the machine's time.
const COMFORTABLE: f64 = 0.82;
const FULL: f64 = 0.97;
/// Hot objects go one step at a time, and each step waits for a core. Under full strain so much more is left spare.
const HEADROOM: f64 = 0.3;
const MOST_STRETCH: f64 = 4.0;
const NAPS_IN_A_PACE: u32 = 7;

pub(super) struct Pacer {
    /// `None` if there are no paces, or the operator has set them.
    usual: Option<Timing>,
    link_pace: Duration,
    stretch: f64,
    /// When it last looked, with the node's wake-ups and the machine's ticks until then.
    looked: (Time, u64, Ticks),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl Pacer {
    pub fn new(timing: &Timing, fixed: bool) -> Pacer {
        let usual = (!fixed && !timing.link_pace.is_zero()).then(|| timing.clone());
        Pacer { usual, link_pace: timing.link_pace, stretch: 1.0, looked: Default::default() }
    }

    /// How long a role holder lets packets gather between two looks at its sockets.
    ///
    /// On a crowded machine each wake-up finds the caches cold, and costs more than the packet that caused it.
    /// Unchecked, a hub would have thousands a second.
    pub fn nap(&self) -> Duration {
        self.link_pace / NAPS_IN_A_PACE
    }

    /// Returns new paces, now and then.
    pub fn review(&mut self, now: Time, wakeups: u64, strain: f64) -> Option<Timing> {
        let (then, woken, before) = self.looked;
        let usual = self.usual.as_ref().filter(|_| now - then >= PERIOD && wakeups - woken >= WAKEUPS)?;
        self.looked = (now, wakeups, Ticks::read().unwrap_or_default());
        // Only half way, or the relief that it brings would swing it back.
        self.stretch =
            f64::midpoint(self.stretch, stretch_for(self.looked.2.busy_since(before)? + strain * HEADROOM));
        let timing = usual.stretched(self.stretch, strain);
        self.link_pace = timing.link_pace;
        Some(timing)
    }
}

fn stretch_for(busy: f64) -> f64 {
    MOST_STRETCH.powf(((busy - COMFORTABLE) / (FULL - COMFORTABLE)).clamp(0.0, 1.0))
}

impl Ticks {
    fn read() -> Option<Ticks> {
        let allowed = sched_getaffinity(None).ok()?;
        let stat = std::fs::read_to_string("/proc/stat").ok()?;
        Some(Ticks::parse(&stat, |core| core < CpuSet::MAX_CPU && allowed.is_set(core)))
    }

    /// Time that the host gave to others counts as busy: it was not to be had.
    fn parse(stat: &str, is_ours: impl Fn(usize) -> bool) -> Ticks {
        let cores = stat.lines().map_while(|line| line.strip_prefix("cpu")?.split_once(' '));
        let mut ticks = Ticks::default();
        for (_, fields) in cores.filter(|(core, _)| core.parse().is_ok_and(&is_ours)) {
            // user, nice, system, idle, iowait, irq, softirq, steal
            for (field, count) in fields.split(' ').take(8).flat_map(str::parse::<u64>).enumerate() {
                ticks.idle += if matches!(field, 3 | 4) { count } else { 0 };
                ticks.all += count;
            }
        }
        ticks
    }

    fn busy_since(self, before: Ticks) -> Option<f64> {
        let all = self.all.checked_sub(before.all).filter(|&all| all > 0 && before.all > 0)?;
        Some(1.0 - self.idle.saturating_sub(before.idle) as f64 / all as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_node_may_use_count() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 60 0 20 5 5 0 5 5 7 7\ncpu1 0 0 0 100 0 0 0 0 0 0\nintr 5 5";
        assert_eq!(Ticks::parse(stat, |core| core == 0), Ticks { idle: 10, all: 100 });
        assert_eq!(Ticks::parse(stat, |_| true), Ticks { idle: 110, all: 200 });
        assert!(Ticks::read().is_some_and(|ticks| ticks.all > 0));
    }

    #[test]
    fn paces_stretch_only_on_a_nearly_full_machine() {
        assert_eq!([0.1, 0.8, 1.0].map(stretch_for), [1.0, 1.0, MOST_STRETCH]);
    }
}
