//! Paying for a reply, or a script's memory, before more of it is made.

use super::Keyspace;
use crate::error::{Outcome, REPLY_TOO_LARGE};
use crate::limits;
use crate::resp::Reply;

/// A reply is charged to the budget in such steps.
const HELD_AT_ONCE: usize = 64 << 10;

impl Keyspace<'_> {
    /// Charges the budget for a script's memory, and for the writes so far.
    pub fn hold(&self, script_bytes: usize) -> harbor::Result<()> {
        self.budget.iter().try_for_each(|budget| budget.grow_to(script_bytes + self.written_bytes()))
    }

    /// Pays for each item of the running command's reply as it is made. A reply can be far larger than its keys: it may repeat
    /// members, and each takes more room there. So all of a command's calls add up.
    pub fn reply(&self, items: impl IntoIterator<Item = Reply>) -> Outcome<Vec<Reply>> {
        let pay = |item: Reply| {
            let (size, weight) = self.replied.get();
            let (size, more_weight) = (size + item.size(), weight + item.weight());
            self.replied.set((size, more_weight));
            (size <= limits::REPLY_BYTES).then_some(()).ok_or(REPLY_TOO_LARGE)?;
            if more_weight / HELD_AT_ONCE > weight / HELD_AT_ONCE {
                self.hold(more_weight)?;
            }
            Ok(item)
        };
        items.into_iter().map(pay).collect()
    }

    /// The same, beforehand, for so many items that are to be read for a reply.
    pub fn expect_reply(&self, items: usize) -> Outcome<()> {
        (items <= limits::REPLY_BYTES / Reply::FRAMING).then_some(()).ok_or(REPLY_TOO_LARGE)?;
        Ok(self.hold(items * Reply::OVERHEAD)?)
    }

    /// For each command.
    pub fn begin_reply(&self) {
        self.replied.take();
    }
}
