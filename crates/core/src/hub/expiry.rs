//! Deleting what has ended, for a guest that may only read.
//!
//! Nobody may call an object gone and leave it stored, since a slower clock would find it again. So the hub makes that
//! write, in the guest's turn, with a confirmation.
//!
//! Invariant: whatever date the guest names, nothing goes that has yet to end by the hub's own.

use super::Hub;
use super::postponed::PostponedStep;
use crate::context::Context;
use crate::types::client::Mode;
use crate::types::messages::{Report, ToMember};

impl Hub {
    /// For a turn that is about to confirm. Returns false if it must wait.
    pub(super) fn expire_if_asked(&mut self, cx: &mut Context, number: u64) -> bool {
        let (turn, appraiser) = (self.turns.turn(number), cx.settings.appraiser);
        let Some(&Report { grant: Some(grant), expire_before: Some(asked), .. }) = turn.report() else {
            return true;
        };
        if self.turns.has_hollow_objects(number, &self.table) {
            self.turns.refill(cx, number, &mut self.table);
            return false;
        }
        let (before, member) = (asked.min((appraiser.date)()), self.sessions.id(turn.member_index));
        let locks = turn.locks.iter().filter(|lock| lock.mode == Mode::Write);
        let writes =
            Vec::from_iter(locks.filter_map(|lock| {
                Some((lock.object, (appraiser.expire)(self.table[lock].value(), before)?))
            }));
        let notes = self.describe(cx, number, &writes);
        if !self.epochs.make_room(self.epochs.bytes_of(&writes, &notes)) {
            self.postponed.push(PostponedStep::Turn(number));
            return false;
        }
        cx.send(member, ToMember::Expired { grant, before, writes: writes.clone().into() });
        self.apply(cx, writes, &notes, &[]);
        true
    }
}
