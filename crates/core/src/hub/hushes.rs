//! Passing a [hush](crate::Client::hush) on to every member.
//!
//! Invariant: all guests that may only read have one [ration](Ration) between them, of a ninth of the time. The view's first hub
//! keeps it, since a listing needs all members to be hushed at once.

use super::Hub;
use crate::context::Context;
use crate::types::client::Hushing;
use crate::types::messages::{ToHub, ToMember};
use crate::types::{MemberIndex, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A ration comes back so many times more slowly than it is used.
const RECOVERY: u32 = 8;
/// A listing that needs more must still end. So the ration doubles whenever it is used up, so often, to `longest_hush`.
const DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Ration {
    /// Until when each guest wants a hush.
    wanted: BTreeMap<NodeId, Time>,
    /// The last hush that it has granted, from when and until when.
    granted: (Time, Time),
    /// As of that one's start.
    used: Duration,
    /// If so, it grants nothing until all of it is back.
    is_used_up: bool,
    doublings: u32,
}

impl Ration {
    /// Returns until when there is a hush for such guests.
    fn ask(&mut self, cx: &Context, asker: NodeId, until: Time) -> Time {
        let whole = |doublings: u32| cx.settings.timing.longest_hush() / 2u32.pow(DOUBLINGS - doublings);
        let end = self.granted.1.min(cx.now);
        self.used += end - self.granted.0;
        self.is_used_up |= self.used.as_millis() >= whole(self.doublings).as_millis();
        self.used = self.used.saturating_sub((cx.now - end) / RECOVERY);
        if self.used.is_zero() && end < cx.now {
            let is_in_need = std::mem::take(&mut self.is_used_up);
            self.doublings = if is_in_need { DOUBLINGS.min(self.doublings + 1) } else { 0 };
        }
        self.wanted.insert(asker, until);
        let left = if self.is_used_up { Duration::ZERO } else { whole(self.doublings) - self.used };
        self.wanted.retain(|_, end| *end > cx.now);
        self.granted = (cx.now, self.wanted.values().copied().max().unwrap_or(cx.now).min(cx.now + left));
        self.granted.1
    }
}

impl Hub {
    pub(super) fn take_hush(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        what: Hushing,
        millis: u32,
    ) {
        let asker = self.sessions.id(member_index);
        if self.may_only_read(asker) {
            let keeper = self.view.hubs().next().filter(|_| what != Hushing::SlowBodies);
            keeper.into_iter().for_each(|hub| cx.send_now(hub, ToHub::RationHush { asker, millis }));
        } else if what != Hushing::Writes || millis == 0 || self.sessions.wants_token(member_index) {
            self.tell_hubs(cx, what, Some(asker), millis);
        }
    }

    pub(super) fn ration_hush(&mut self, cx: &mut Context, asker: NodeId, millis: u32) {
        let until = cx.now + Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush());
        let granted = self.hush_ration.ask(cx, asker, until) - cx.now;
        self.tell_hubs(cx, Hushing::Turns, None, granted.as_millis() as u32);
    }

    fn tell_hubs(&self, cx: &mut Context, what: Hushing, asker: Option<NodeId>, millis: u32) {
        self.view.hubs().for_each(|hub| cx.send_now(hub, ToHub::HushFor { what, asker, millis }));
    }

    pub(super) fn pass_hush_on(
        &mut self,
        cx: &mut Context,
        what: Hushing,
        asker: Option<NodeId>,
        millis: u32,
    ) {
        if let (Hushing::Writes, Some(asker)) = (what, asker) {
            self.sessions.note_standstill(cx, asker, millis);
        }
        self.sessions.tell_all(cx, &ToMember::Hush { what, asker, millis });
    }
}
