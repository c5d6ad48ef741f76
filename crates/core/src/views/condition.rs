//! Whether this node can do its work. The leader cannot see that: a node answers heartbeats whatever its disk does.

use super::consensus::RaftStore;
use super::context::ControlContext;
use crate::types::Time;
use crate::types::messages::Condition;
use crate::types::planted::Bug;

/// What the log says of itself.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct LogCondition {
    pub is_loading: bool,
    /// It holds all that it may have acknowledged, so that a recovery can rely on its report.
    pub is_caught_up: bool,
    /// It has found that it lacks some of that.
    pub lacks_epoch: bool,
    /// When the write that is under way began, or a read for a recovery if that is older.
    pub busy_since: Option<Time>,
}

#[derive(Default)]
pub(super) struct SelfCheck {
    log: LogCondition,
    /// When the log's operation began, by the control plane's clock. So a pause of this node is not held against its disk.
    waiting_since: Option<Time>,
}

impl SelfCheck {
    /// Returns whether anything has changed.
    pub fn note(&mut self, now: Time, log: LogCondition) -> bool {
        if log.busy_since != self.log.busy_since {
            self.waiting_since = log.busy_since.map(|_| now);
        }
        std::mem::replace(&mut self.log, log) != log
    }

    pub fn lacks_epoch(&self) -> bool {
        self.log.lacks_epoch
    }

    pub fn condition(&self, cx: &ControlContext, store: &RaftStore) -> Condition {
        let waiting_for = store.busy_for(cx.now).max(cx.now - self.waiting_since.unwrap_or(cx.now));
        if waiting_for >= cx.timeouts.longest_write && !cx.node.planted(Bug::HideHungDisk) {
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
