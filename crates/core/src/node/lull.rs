//! A *lull* is a span in which a plain member's views and log have nothing to do, so that a poll can leave them out.
//!
//! Invariant: any input that may change them ends it, and so does the time that those parts last asked for.

use super::Node;
use crate::member::NodeHealth;
use crate::roles::Roles;
use crate::types::Time;
use crate::types::messages::{LogMessage, Message, ToLogServer};

#[derive(Clone, Copy)]
pub(super) struct Lull {
    until: Time,
    health: NodeHealth,
}

/// For a message to the log or a role. A store's member is pinged in every epoch, and only answers.
pub(super) fn is_ended_by(message: &Message) -> bool {
    !matches!(message, Message::Log(LogMessage::Member(ToLogServer::Ping)))
}

impl Node {
    /// All parts have just been ticked. Bulk work that waits for the next poll names no time for that.
    pub(super) fn begin_lull(&mut self, until: Time, health: NodeHealth) {
        let is_plain = self.roles.as_ref().is_some_and(Roles::is_empty);
        self.lull = (is_plain && !self.client.cx.has_put_off_work()).then_some(Lull { until, health });
    }

    /// For an input that is not the client's.
    pub(super) fn rouse(&mut self, now: Time) {
        self.client.cx.advance(now);
        self.lull = None;
    }

    /// `None` unless there is a lull, and it goes on.
    pub(super) fn tick_in_lull(&mut self) -> Option<Time> {
        let lull = self.lull.filter(|lull| self.client.cx.now < lull.until)?;
        let wake = self.client.member.tick(&mut self.client.cx, lull.health);
        (!self.client.cx.has_notices() && !self.client.cx.outbox.has_to_self())
            .then_some(wake.min(lull.until))
    }
}
