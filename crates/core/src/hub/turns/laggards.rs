//! *Laggards:* the oldest of a busy cell's transactions. Their grants and acknowledgements do not wait for their members' ticks.
//!
//! A packet that leaves early does duty for the tick, so the member's next transactions meet the other steps better too.
//! `journal/laggards.md` has the measurements.

use super::Turn;
use crate::context::Context;
use crate::hub::sessions::SessionTable;
use crate::types::{Epoch, MemberIndex, Time};
use std::collections::VecDeque;

/// One in so many is a laggard.
const PART: u64 = 5;
/// Each age moves the bar by about one part in so many.
const INERTIA: u64 = 1000;

#[derive(Default)]
pub(in crate::hub) struct Laggards {
    at_grant: AgeBar,
    when_durable: AgeBar,
    /// Each record's epoch and member, and when its transaction was submitted.
    undurable: VecDeque<(Epoch, MemberIndex, Time)>,
    /// By member index: until when it is not hurried again.
    spared_until: Vec<Time>,
}

/// Follows the age that one in [`PART`] exceeds.
#[derive(Default)]
struct AgeBar {
    ns: u64,
}

impl AgeBar {
    fn is_exceeded_by(&mut self, age_us: u64) -> bool {
        let (exceeds, step) = (age_us.saturating_mul(1000) > self.ns, 1000.max(self.ns / INERTIA));
        self.ns = if exceeds { self.ns + step * (PART - 1) } else { self.ns.saturating_sub(step) };
        exceeds
    }
}

fn may_hurry(cx: &Context) -> bool {
    cx.settings.timing.hurries_laggards && cx.outbox.pace.is_in_step()
}

impl Laggards {
    /// Once in a tick, however many transactions the member has.
    fn take_chance(&mut self, cx: &Context, member_index: MemberIndex) -> bool {
        let index = usize::from(member_index.0);
        self.spared_until.resize(self.spared_until.len().max(index + 1), Time(0));
        let may = cx.now >= self.spared_until[index];
        if may {
            self.spared_until[index] = cx.now + cx.outbox.pace.steps.tick;
        }
        may
    }

    pub(super) fn hurries_grant(&mut self, cx: &Context, turn: &Turn) -> bool {
        may_hurry(cx)
            && self.at_grant.is_exceeded_by(turn.age_us(cx.now))
            && self.take_chance(cx, turn.member_index)
    }

    pub fn note_record(&mut self, cx: &Context, epoch: Epoch, turn: &Turn) {
        if may_hurry(cx) {
            let submitted = Time(cx.now.0.saturating_sub(turn.age_us(cx.now)));
            self.undurable.push_back((epoch, turn.member_index, submitted));
        }
    }

    /// Call it after the acknowledgements have been sent.
    pub fn hurry_durable(&mut self, cx: &mut Context, last: Epoch, sessions: &SessionTable) {
        while let Some((_, member_index, submitted)) = self.undurable.pop_front_if(|it| it.0 <= last) {
            if self.when_durable.is_exceeded_by(cx.now.0 - submitted.0) && self.take_chance(cx, member_index)
            {
                cx.outbox.hurry(sessions.id(member_index));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bar_finds_the_oldest_fifth_as_ages_rise_and_fall() {
        let (mut bar, mut rng) = (AgeBar::default(), fastrand::Rng::with_seed(1));
        for oldest_us in [40_000, 2_000_000, 10_000] {
            let mut count = || (0..10_000).filter(|_| bar.is_exceeded_by(rng.u64(..oldest_us))).count();
            let [_, settled] = [count(), count()];
            assert!((1900..2100).contains(&settled), "{settled}");
        }
    }
}
