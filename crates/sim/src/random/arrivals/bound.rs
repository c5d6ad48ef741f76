//! For how long the oldest transaction may go without a step. `journal/starvation.md` derives it.
//!
//! Nobody is older than the oldest. So at each queue it waits for one *round* at most: for each other client to have one
//! transaction. Or it is passed for a time that a rule fixes. If that holds, every transaction ends: it becomes the oldest
//! in the end, and has only so many steps. One that is overtaken without bound becomes the oldest too, and then breaks it.

use super::crowd::Crowd;
use crate::Setup;
use harbor_core::NodeId;
use harbor_core::settings::Timing;
use std::time::Duration;

/// The rows of the journal's table that cost a round.
const QUEUES: u32 = 16;
/// Reservations, and parking, may hold a request at its hub, its site and the root.
const LEVELS: u32 = 3;
/// Slow members that want one object have a visit each, so many round trips apart. A lone one rests for longer.
const VISIT: u32 = 8;
const LONGEST_REST: Duration = Duration::from_secs(3);

/// The `slow` nodes have `delay` added to their links.
pub(super) fn longest_wait(setup: &Setup, crowds: &[Crowd], slow: &[NodeId], delay: Duration) -> Duration {
    let timing = &setup.settings.timing;
    let (head_starts, overtaking) = (timing.turn_deadline * 5 * 4, trip(timing) * 100);
    let rest = if slow.is_empty() { Duration::ZERO } else { LONGEST_REST };
    (round(setup, crowds, slow, delay) + rest) * QUEUES + (head_starts + overtaking) * LEVELS
}

/// Where two sides take turns, the one that passes may be the longest each time. So all count as that.
pub(super) fn round(setup: &Setup, crowds: &[Crowd], slow: &[NodeId], delay: Duration) -> Duration {
    let timing = &setup.settings.timing;
    let commit = timing.longest_epoch_interval + timing.widest_rtt + setup.disk.sync;
    let (mut clients, mut longest, mut visits) = (0, Duration::ZERO, Duration::ZERO);
    for crowd in crowds {
        clients += crowd.clients as u32;
        longest = longest
            .max(crowd.work + trip(timing) * crowd.stops() as u32 + commit * crowd.confirmations as u32);
        if crowd.nodes.iter().any(|node| slow.contains(node)) {
            visits += delay * 2 * VISIT * (crowd.stops() * crowd.clients) as u32;
        }
    }
    longest * clients + visits + commit
}

/// Up to the root and down, and then the objects from another site.
fn trip(timing: &Timing) -> Duration {
    timing.widest_rtt * 3 / 2 + Duration::from_millis(4)
}
