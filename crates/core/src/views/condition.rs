//! Whether this node can do its work. The leader cannot see that: a node answers heartbeats whatever its disk does.

use super::consensus::RaftStore;
use super::context::ControlContext;
use crate::types::messages::Condition;
use crate::types::planted::Bug;
use crate::types::{Time, ViewId};
use std::time::Duration;

/// What the log says of itself.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct LogCondition {
    pub is_loading: bool,
    /// It holds all that it may have acknowledged, so that a recovery can rely on its report.
    pub is_caught_up: bool,
    /// It has found that it lacks some of that.
    pub lacks_epoch: bool,
    /// It has found damage, and has not caught up since.
    pub is_damaged: bool,
    /// It has all the tables of which it is the standby in this view.
    pub warm_in: ViewId,
    pub data_bytes: Option<u64>,
    /// For each kind of operation on the disk, when the one that is under way began: a write, a read, a flush for others.
    pub busy_since: [Option<Time>; 3],
}

#[derive(Default)]
pub(super) struct SelfCheck {
    log: LogCondition,
    /// When those began, by the control plane's clock. So a pause of this node is not held against its disk.
    waiting_since: [Option<Time>; 3],
}

impl SelfCheck {
    /// Returns whether anything has changed.
    pub fn note(&mut self, now: Time, log: LogCondition) -> bool {
        for (kind, began) in log.busy_since.into_iter().enumerate() {
            if began != self.log.busy_since[kind] {
                self.waiting_since[kind] = began.map(|_| now);
            }
        }
        std::mem::replace(&mut self.log, log) != log
    }

    pub fn lacks_epoch(&self) -> bool {
        self.log.lacks_epoch
    }

    fn waiting_for(&self, now: Time) -> Duration {
        now - self.waiting_since.into_iter().flatten().min().unwrap_or(now)
    }

    /// Whether an operation on the disk has been out for that long.
    pub fn hangs_for(&self, cx: &ControlContext, store: &RaftStore, span: Duration) -> bool {
        store.busy_for(cx.now).max(self.waiting_for(cx.now)) >= span && !cx.node.planted(Bug::HideHungDisk)
    }

    /// For a disk that hangs. Until its log is loaded, it stores nothing either way.
    pub fn only_reads_hang(&self, cx: &ControlContext, store: &RaftStore) -> bool {
        let [write, _, flush] = self.waiting_since.map(|since| cx.now - since.unwrap_or(cx.now));
        !self.log.is_loading && store.busy_for(cx.now).max(write).max(flush) < cx.timeouts.longest_write
    }

    pub fn condition(&self, cx: &ControlContext, store: &RaftStore) -> Condition {
        if self.hangs_for(cx, store, cx.timeouts.own_longest_write()) {
            Condition::DiskHangs
        } else if self.log.is_loading && !cx.node.planted(Bug::HideLoad) {
            Condition::Loading
        } else if self.log.is_caught_up || cx.node.planted(Bug::CallAllSound) {
            Condition::Sound
        } else {
            Condition::CatchingUp
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_read_does_not_set_back_the_clock_of_a_write() {
        let (mut check, read, write) = (SelfCheck::default(), Some(Time(10)), Some(Time(20)));
        for (now, busy_since) in
            [(10, [None, read, None]), (20, [write, read, None]), (90, [write, None, None])]
        {
            check.note(Time(now), LogCondition { busy_since, ..LogCondition::default() });
        }
        assert_eq!(check.waiting_for(Time(100)), Duration::from_micros(80));
    }
}
