//! Watching a node: whether it serves, how long its transactions take, and what it asks of its machine.
//!
//! All of it is this node's own knowledge, and none of it waits for other nodes.

use super::handle::Harbor;
use crate::runtime::{Resources, Runtime};
use harbor_core::{Format, NodeId};
use serde::{Deserialize, Serialize};

pub use crate::runtime::GuestInfo;
pub use crate::runtime::stats::{Latencies, Second, SlowTransaction};
pub use harbor_core::views::Membership;

/// Questions about one node, from [`Harbor::inspect`].
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// let harbor = harbor::Harbor::open(dir.path())?;
/// assert!(harbor.inspect().is_serving());
/// assert_eq!(harbor.inspect().members(), [harbor.id()]);
/// # Ok::<(), harbor::Error>(())
/// ```
#[derive(Clone, Copy)]
pub struct Inspect<'a>(&'a Runtime);

/// This node's transactions. All but `open` are totals since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionCounts {
    /// Submitted, and not yet answered.
    pub open: usize,
    pub committed: u64,
    pub failed: u64,
    /// Runs of a body after its first.
    pub retries: u64,
}

/// What the node has asked of its machine. All but `links` and `threads` are totals since it started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Open connections to other nodes, and between guests and members.
    pub links: usize,
    pub links_broken: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub syncs: u64,
    pub bytes_written: u64,
    pub bytes_read: u64,
    /// Those that run the event loop and the bodies.
    pub threads: usize,
    /// Times that the event loop went to sleep.
    pub wakeups: u64,
    /// Times that a body or callback blocked or ran long, so that another thread took over the event loop.
    pub handovers: u64,
}

impl Harbor {
    /// For watching this node.
    pub fn inspect(&self) -> Inspect<'_> {
        Inspect(self.runtime())
    }
}

impl Inspect<'_> {
    /// Whether this node can run transactions now.
    pub fn is_serving(self) -> bool {
        self.0.status().serving
    }

    /// What is wrong and what to do about it, in plain words, if the node knows of anything.
    pub fn trouble(self) -> Option<String> {
        self.0.trouble()
    }

    /// The cluster's members, as far as this node has heard. Empty until it has joined, and in a guest.
    /// A change shows here only once it holds.
    pub fn members(self) -> Vec<NodeId> {
        self.membership().members
    }

    /// The members, and how far their changes have come. All empty in a guest.
    pub fn membership(self) -> Membership {
        self.0.status().views.membership
    }

    /// The format that this node sends and stores in. `None` until it has joined.
    pub fn format(self) -> Option<Format> {
        self.0.view().and(Some(Format::NEWEST))
    }

    /// The guests that have a seat at this node. Only a hub has any.
    pub fn guests(self) -> Vec<GuestInfo> {
        self.0.driver.lock().guests().into_iter().map(|(_, guest)| guest).collect()
    }

    /// In a guest: the hub at which it has a seat just now.
    pub fn hub(self) -> Option<NodeId> {
        self.0.driver.lock().node.as_guest()?.hub()
    }

    /// How many transactions this node holds, and has answered.
    pub fn transactions(self) -> TransactionCounts {
        let driver = self.0.driver.lock();
        let (open, counters) = (driver.node.status().open_txns, driver.node.counters());
        TransactionCounts {
            open,
            committed: counters.committed,
            failed: counters.failed,
            retries: counters.retries,
        }
    }

    /// How long this node's commits have taken.
    pub fn latencies(self) -> Latencies {
        self.0.driver.lock().stats.latencies.clone()
    }

    /// What ended here in each of the last `count` seconds, the latest first. It goes back no further than
    /// [`Second::KEPT`], or the node's start.
    pub fn last_seconds(self, count: usize) -> Vec<Second> {
        self.0.driver.lock().stats.last_seconds(self.0.clock.now(), count)
    }

    /// The latest transactions of this node that took longer than `slow_ms`, oldest first.
    pub fn slow_transactions(self) -> Vec<SlowTransaction> {
        self.0.driver.lock().stats.slow.iter().cloned().collect()
    }

    /// All zero once the node has stopped.
    pub fn usage(self) -> Usage {
        let driver = self.0.driver.lock();
        let Ok(Resources { net, disk, lines, .. }) = &driver.resources else { return Usage::default() };
        Usage {
            links: net.connection_count() + lines.count(),
            links_broken: net.traffic.links_broken,
            bytes_sent: net.traffic.bytes_sent + lines.bytes_sent,
            bytes_received: net.traffic.bytes_received + lines.bytes_received,
            syncs: disk.as_ref().map_or(0, |disk| disk.syncs),
            bytes_written: disk.as_ref().map_or(0, |disk| disk.bytes_written),
            bytes_read: disk.as_ref().map_or(0, |disk| disk.bytes_read),
            threads: driver.workers.threads(),
            wakeups: driver.workers.wakeups,
            handovers: driver.workers.handovers,
        }
    }
}
