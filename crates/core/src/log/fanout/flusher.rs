//! One flush for all members of a cell that share their hub's device. `journal/shared-flushes.md` has the reasons.
//!
//! Such a member *stages* its write and says so. The hub then flushes the device, and only then counts the write.
//!
//! Invariant: a flush stands only for writes that the hub had heard of when it began.

use crate::context::Context;
use crate::types::disk::{File, Op, OpId};
use crate::types::messages::StagedWrite;
use crate::types::planted::Bug;
use crate::types::{Rare, Time};

/// Each write is kept with its member's place in the cell.
#[derive(Default)]
pub(super) struct Flusher {
    waiting: Vec<(usize, StagedWrite)>,
    /// With when it began.
    flush: Option<(OpId, Time)>,
    covered: Vec<(usize, StagedWrite)>,
}

impl Flusher {
    pub fn push(&mut self, cx: &Context, member: usize, write: StagedWrite) {
        let joins = self.flush.is_some() && cx.planted(Bug::JoinFlushUnderWay);
        if joins { &mut self.covered } else { &mut self.waiting }.push((member, write));
    }

    /// The member has said hello again. It may be a new process, whose serial numbers repeat the old one's.
    pub fn forget(&mut self, member: usize) {
        self.waiting.retain(|(writer, _)| *writer != member);
        self.covered.retain(|(writer, _)| *writer != member);
    }

    pub fn began(&self) -> Option<Time> {
        self.flush.map(|(_, began)| began)
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.flush.is_none() && !self.waiting.is_empty() {
            cx.reached(Rare::HubFlushesForMembers);
            self.flush = Some((cx.disk(File::Device, Op::Flush), cx.now));
            self.covered = std::mem::take(&mut self.waiting);
        }
    }

    /// Returns the writes that the operation made durable.
    pub fn disk_done(&mut self, op: OpId) -> Vec<(usize, StagedWrite)> {
        self.flush
            .take_if(|(flush, _)| *flush == op)
            .map_or(Vec::new(), |_| std::mem::take(&mut self.covered))
    }
}
