//! Passing a [hush](crate::Client::hush) on to every member.
//!
//! Invariant: all guests that may only read have one [ration](Ration) between them, of a ninth of the time. The view's first hub
//! keeps it, since a listing needs all members to be hushed at once. Any other hush ends with its asker's session.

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

/// Until when this hub's members have asked for hushes that are not rationed.
#[derive(Default)]
pub(super) struct Askers(Vec<(MemberIndex, Hushing, Time)>);

impl Askers {
    fn note(&mut self, cx: &Context, asker: MemberIndex, what: Hushing, millis: u32) {
        self.0.retain(|&(of, kind, until)| until > cx.now && (of, kind) != (asker, what));
        self.0.extend((millis > 0).then(|| (asker, what, end_of_hush(cx, millis))));
    }

    fn take_all_of(&mut self, now: Time, asker: MemberIndex) -> Vec<Hushing> {
        let own = self.0.extract_if(.., |(of, ..)| *of == asker);
        own.filter(|&(.., until)| until > now).map(|(_, what, _)| what).collect()
    }
}

fn end_of_hush(cx: &Context, millis: u32) -> Time {
    cx.now + Duration::from_millis(millis.into()).min(cx.settings.timing.longest_hush())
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
            self.hush_askers.note(cx, member_index, what, millis);
            self.tell_hubs(cx, what, Some(asker), millis);
        }
    }

    pub(super) fn end_hushes_of(&mut self, cx: &mut Context, member_index: MemberIndex) {
        for what in self.hush_askers.take_all_of(cx.now, member_index) {
            self.tell_hubs(cx, what, Some(self.sessions.id(member_index)), 0);
        }
    }

    pub(super) fn ration_hush(&mut self, cx: &mut Context, asker: NodeId, millis: u32) {
        let granted = self.hush_ration.ask(cx, asker, end_of_hush(cx, millis)) - cx.now;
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
