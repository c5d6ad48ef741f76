//! What a driver drives: a member of the cluster, or a guest.

use crate::client_side::Client;
use crate::guest::Guest;
use crate::node::Node;
use crate::types::client::{HostedRun, RunId};
use crate::types::inspect::{Counters, Status};
use crate::types::line::{Frame, LineId};
use crate::types::view::View;
use crate::types::{Effect, Time};
use std::sync::Arc;

/// Has the methods that both kinds have. [`Node`] says what they do.
#[expect(clippy::large_enum_variant, reason = "a process has one, and a member's should be no pointer away")]
pub enum Party {
    Member(Node),
    Guest(Guest),
}

macro_rules! either {
    ($party:expr, $it:ident => $action:expr) => {
        match $party {
            Party::Member($it) => $action,
            Party::Guest($it) => $action,
        }
    };
}

impl Party {
    pub fn as_member(&self) -> Option<&Node> {
        if let Party::Member(node) = self { Some(node) } else { None }
    }

    pub fn as_member_mut(&mut self) -> Option<&mut Node> {
        if let Party::Member(node) = self { Some(node) } else { None }
    }

    pub fn as_guest(&self) -> Option<&Guest> {
        if let Party::Guest(guest) = self { Some(guest) } else { None }
    }

    pub fn as_guest_mut(&mut self) -> Option<&mut Guest> {
        if let Party::Guest(guest) = self { Some(guest) } else { None }
    }

    pub fn client(&self) -> &Client {
        either!(self, it => it.client())
    }

    pub fn client_mut(&mut self) -> &mut Client {
        either!(self, it => it.client_mut())
    }

    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        either!(self, it => it.poll(now, effects))
    }

    /// Appends the effects that the inputs so far have had by themselves. A poll is still due. But bodies that run
    /// before it have their records sent in one packet with all else.
    pub fn take_effects(&mut self, effects: &mut Vec<Effect>) {
        let from = effects.len();
        self.client_mut().take_early_effects(effects);
        either!(self, it => it.put_on_lines(effects, from))
    }

    pub fn receive_frame(&mut self, now: Time, line: LineId, frame: Frame) {
        either!(self, it => it.receive_frame(now, line, frame))
    }

    pub fn line_closed(&mut self, now: Time, line: LineId) {
        either!(self, it => it.line_closed(now, line))
    }

    pub fn body_begins(&mut self, now: Time, run: RunId) -> bool {
        match self {
            Party::Member(node) => node.body_begins(now, run),
            Party::Guest(guest) => guest.client_mut().body_begins(now, run),
        }
    }

    pub fn hosted_run_ended(&mut self, now: Time, run: RunId, end: HostedRun) {
        self.as_member_mut().expect("only a hub hosts runs").hosted_run_ended(now, run, end);
    }

    pub fn counters(&self) -> &Counters {
        either!(self, it => it.counters())
    }

    pub fn status(&self) -> Status {
        either!(self, it => it.status())
    }

    pub fn is_serving(&self) -> bool {
        either!(self, it => it.is_serving())
    }

    pub fn is_in_touch(&self) -> bool {
        self.as_member().map_or_else(|| self.is_serving(), Node::is_in_touch)
    }

    pub fn is_cut_off(&self) -> bool {
        either!(self, it => it.is_cut_off())
    }

    /// A guest lets no packets gather.
    pub fn next_look(&self, last: Time) -> Time {
        self.as_member().map_or(Time(0), |node| node.next_look(last))
    }

    /// A guest is never told one.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.as_member()?.view()
    }
}
