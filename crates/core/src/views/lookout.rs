//! Finding out that those who are ahead in the line of succession are gone too.
//!
//! A node far down the line waits minutes for its turn, so that hundreds never campaign at once. When it has heard
//! neither a leader nor a candidate for a while, it calls a few members with lower ids: the one before it, the second,
//! the fourth, and so on. If none is sound, it goes to the head of the line. The lowest survivor always does, and few others.

use super::context::ControlContext;
use crate::types::Time;
use crate::types::membership::Member;
use crate::types::messages::ControlMessage;

/// No connectivity probe has this one.
pub(super) const NONCE: u64 = 0;
/// So many timeouts of silence come before each round of calls.
const PATIENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Lookout {
    /// The last sign of somebody else who could lead.
    last_sign: Time,
    /// When it will stand, unless somebody replies to its calls.
    stand_at: Option<Time>,
}

impl Lookout {
    pub fn note_sign(&mut self, at: Time) {
        *self = Lookout { last_sign: at, stand_at: None };
    }

    /// Returns when to call again. If that is now, the node should stand for election: its `turn` has come, or nobody is ahead.
    pub fn tick(&mut self, cx: &mut ControlContext, members: &[Member], led_until: Time, turn: Time) -> Time {
        let wait = cx.timeouts.timeout;
        let call_at = self.last_sign.max(led_until) + wait * PATIENCE + cx.timeouts.writes_of_election();
        if self.stand_at.is_none() && call_at + 2 * wait >= turn {
            return turn;
        }
        if self.stand_at.is_none() && cx.now >= call_at {
            let place = members.partition_point(|member| member.id < cx.node.me);
            for ahead in (0..usize::BITS).map_while(|step| place.checked_sub(1 << step)) {
                cx.send(members[ahead].id, ControlMessage::Call(NONCE));
            }
            // With a bare majority, two who stand at once split the vote.
            self.stand_at = Some(cx.now + wait.mul_f32(1.0 + cx.node.rng.f32()));
        }
        self.stand_at.unwrap_or(call_at).min(turn)
    }
}
