//! What guests add to a cluster that is at the ceiling of its memory.
//!
//! A sound guest may not have heard of that yet, and some of its writes are excused. The hub cannot check either, so it
//! bounds the sum. A guest whose record would pass the bound is fenced. All guests are told, and themselves refuse whatever
//! would add anything, until as much has been freed.

use crate::context::Context;
use crate::hub::Hub;
use crate::types::memory::AddedBytes;
use crate::types::messages::ToMember;
use crate::types::{MemberIndex, ObjectId, Value};

/// Since the cluster came to the ceiling.
#[derive(Default)]
pub(in crate::hub) struct Overdraft {
    of_guests: AddedBytes,
    /// What the cell's members free makes up for this first, and then for the guests'.
    of_members: AddedBytes,
    /// The record that did not fit.
    refused: Option<AddedBytes>,
}

impl Overdraft {
    fn has_room_for(&self, cx: &Context, growth: AddedBytes) -> bool {
        !(self.of_guests + growth).exceeds(cx.settings.limits.guest_bytes)
    }
}

impl Hub {
    /// For writes that are next to be accepted. `None` below the ceiling.
    #[inline]
    pub(in crate::hub) fn growth(&self, writes: &[(ObjectId, Value)]) -> Option<AddedBytes> {
        let sizes = writes.iter().map(|(object, value)| (self.table.size(*object), value.len()));
        self.is_at_ceiling().then(|| AddedBytes::of(sizes))
    }

    /// If it may not, fence it.
    pub(in crate::hub) fn may_add(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        growth: Option<AddedBytes>,
    ) -> bool {
        let may = growth.is_none_or(|growth| {
            !self.sessions.is_guest(member_index) || self.overdraft.has_room_for(cx, growth)
        });
        if !may {
            self.set_refused(cx, growth);
        }
        may
    }

    pub(in crate::hub) fn note_growth(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        writes: &[(ObjectId, Value)],
    ) {
        let Some(growth) = self.growth(writes) else { return };
        let overdraft = &mut self.overdraft;
        let mut for_guests = growth;
        if !self.sessions.is_guest(member_index) {
            (overdraft.of_members, for_guests) = (overdraft.of_members + growth).split();
        }
        let before = overdraft.of_guests;
        overdraft.of_guests = (before + for_guests).split().0;
        if overdraft.of_guests != before
            && overdraft.refused.is_some_and(|refused| overdraft.has_room_for(cx, refused))
        {
            self.set_refused(cx, None);
        }
    }

    pub(in crate::hub) fn review_overdraft(&mut self, cx: &mut Context) {
        if !self.is_at_ceiling() {
            self.set_refused(cx, None);
            self.overdraft = Overdraft::default();
        }
    }

    /// For a new session.
    pub(in crate::hub) fn tell_if_overdrawn(&self, cx: &mut Context, member_index: MemberIndex) {
        if self.overdraft.refused.is_some() && self.sessions.is_guest(member_index) {
            cx.send_now(self.sessions.id(member_index), ToMember::Overdrawn(true));
        }
    }

    fn is_at_ceiling(&self) -> bool {
        self.sessions.memory().is_some_and(|memory| memory.is_at_ceiling())
    }

    fn set_refused(&mut self, cx: &mut Context, refused: Option<AddedBytes>) {
        if std::mem::replace(&mut self.overdraft.refused, refused).is_some() != refused.is_some() {
            for seat in self.seats.seats.iter().filter(|seat| self.sessions.is_attached(seat.member_index)) {
                cx.send(seat.tenancy.seat, ToMember::Overdrawn(refused.is_some()));
            }
        }
    }
}
