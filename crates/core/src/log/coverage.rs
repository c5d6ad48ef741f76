//! The last answer to whether a disk holds all that it may have acknowledged.
//!
//! Finding one walks the whole log, and a node that is not caught up asks after each disk operation.

use crate::types::recovery_point::{Coverage, History, LogPosition, ViewTag};
use crate::types::{Epoch, NodeId};

/// Forget it when the history changes, or the disk loses anything but by trimming.
#[derive(Default)]
pub(super) struct LastCoverage(Option<(Epoch, LogPosition, Coverage)>);

impl LastCoverage {
    pub fn forget(&mut self) {
        self.0 = None;
    }

    /// As [`History::coverage`].
    pub fn renew(
        &mut self,
        history: &History,
        node: NodeId,
        log_start: Epoch,
        to: LogPosition,
        holds: impl Fn(ViewTag, Epoch) -> bool,
    ) -> Coverage {
        let is_filled = |epoch| history.view_span_of(epoch).is_some_and(|span| holds(span.tag, epoch));
        let last = self.0.filter(|last| (last.0, last.1) == (log_start, to)).map(|last| last.2);
        let last = last.filter(|&last| !matches!(last, Coverage::Lacks(epoch) if is_filled(epoch)));
        let coverage = last.unwrap_or_else(|| history.coverage(node, log_start, to, &holds));
        self.0 = Some((log_start, to, coverage));
        coverage
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn the_log_is_walked_again_only_when_the_answer_may_differ() {
        let (history, mut last) = (History::begun_by(ViewTag::default(), 1, 1), LastCoverage::default());
        let (to, looks) = (LogPosition { epoch: Epoch(1000), ..LogPosition::default() }, Cell::new(0));
        let mut ask = |log_start, lacks| {
            let holds = |_, epoch| {
                looks.set(looks.get() + 1);
                epoch != Epoch(lacks)
            };
            (last.renew(&history, NodeId(0), Epoch(log_start), to, holds), looks.take() > 1)
        };
        assert_eq!(ask(1, 5), (Coverage::Lacks(Epoch(5)), true));
        assert_eq!(ask(1, 5), (Coverage::Lacks(Epoch(5)), false));
        assert_eq!(ask(1, 3), (Coverage::Lacks(Epoch(3)), true));
        assert_eq!(ask(4, 3), (Coverage::Complete, true));
        assert_eq!(ask(4, 3), (Coverage::Complete, false));
    }
}
