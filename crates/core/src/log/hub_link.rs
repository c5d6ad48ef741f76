//! The state of a log server's exchange with its hub, in one view.

use super::hub_of;
use super::marking::Marking;
use super::recovery::rewrite;
use super::repair::{self, Donor, Repair};
use super::space::Meter;
use super::store::FragmentStore;
use crate::context::Context;
use crate::types::disk::Tenure;
use crate::types::messages::{Lack, ToFanout};
use crate::types::recovery_point::{LogPosition, Progress, RecoveryPoint, Span, ViewTag};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};

pub(super) struct HubLink {
    pub tag: ViewTag,
    pub hub: NodeId,
    pub live: bool,
    pub greeted: bool,
    /// Since the last hello: what the hub has been told of this member's wish for a seat in its store, and of its bookmark.
    wants_seat: Option<bool>,
    bookmarked: Option<(Tenure, Epoch)>,
    /// A tenure in this view for which the member has files. It says so once.
    prepared: Option<Tenure>,
    /// When to say hello or report again.
    pub repeat_at: Time,
    /// What the hub was last told that this member lacks.
    pub lack: Option<Lack>,
    pub repair: Repair,
    /// The repair goes up to this epoch, whatever the member owes.
    fills_gaps_to: Option<Epoch>,
    pub donor: Donor,
    pub heard_from_hub: bool,
    /// Whether the hub is known to have the root's plan, so that nobody reads this member's report any more.
    pub has_plan: bool,
    pub may_rewrite: bool,
    /// Whether it has freed the dead fragments, as it does before it stores the first of this view.
    pub has_made_room: bool,
    /// How many members there are.
    pub members: usize,
    pub marking: Marking,
    pub meter: Meter,
}

impl HubLink {
    pub fn new(cx: &Context, view: &View, prepared: Option<Tenure>) -> HubLink {
        let (tag, hub) = (ViewTag::of(view), hub_of(view, cx.me));
        HubLink {
            tag,
            hub,
            live: false,
            greeted: false,
            wants_seat: None,
            bookmarked: None,
            prepared: prepared.filter(|tenure| tenure.view == view.id),
            repeat_at: cx.now,
            lack: None,
            repair: Repair::Idle,
            fills_gaps_to: None,
            donor: Donor::default(),
            heard_from_hub: false,
            has_plan: false,
            may_rewrite: rewrite::is_possible(view),
            has_made_room: false,
            members: view.members.len(),
            marking: Marking::new(view, cx.me),
            meter: Meter::default(),
        }
    }

    /// A hello makes the hub forget the member's store, and what it lacks.
    pub fn note_greeting(&mut self, store: &mut FragmentStore) {
        (self.wants_seat, self.bookmarked) = (None, None);
        (self.lack, self.repair) = (None, Repair::Idle);
        self.marking.note_greeting();
        store.set_offer(None);
    }

    /// In a pair a member marks only what the other has, so it takes no seat. Its store needs a keeper all the same, who frees
    /// the files of earlier ones.
    pub fn join_store(&mut self, cx: &mut Context, store: &mut FragmentStore) {
        let Some(id) = cx.store.filter(|_| self.greeted) else { return };
        let wants_seat = self.members > 2 && store.has_room_for_bookmark();
        if self.wants_seat.replace(wants_seat) != Some(wants_seat) {
            cx.send(self.hub, ToFanout::InStore { store: id, prepared: self.prepared.take(), wants_seat });
        }
        if self.live
            && let Some((tenure, epoch)) = store.join(cx).filter(|&news| Some(news) != self.bookmarked)
        {
            let is_first = self.bookmarked.replace((tenure, epoch)).is_none();
            cx.send_if(is_first, self.hub, ToFanout::Bookmarked(tenure, epoch));
        }
    }

    /// `newest` is the last epoch that the member lacks.
    pub fn tell_lack(
        &mut self,
        cx: &mut Context,
        store: &FragmentStore,
        point: &RecoveryPoint,
        newest: Option<Epoch>,
    ) {
        if self.greeted && self.lack.map(|lack| lack.end) != newest.map(Epoch::next) {
            let first = store.log_start(&point.history);
            let count = |last| repair::count_lacking(store, point, cx.me, Span { first, last });
            let epochs = newest.filter(|_| !self.repair.has_failed()).map_or(0, count);
            self.lack = newest.map(|newest| Lack { end: newest.next(), epochs });
            cx.send_now(self.hub, ToFanout::Needs(self.lack));
        }
    }

    pub fn begin_repair(
        &mut self,
        cx: &mut Context,
        view: &View,
        store: &mut FragmentStore,
        progress: Progress,
    ) {
        if self.greeted {
            store.note_progress(progress);
            self.repair.begin(cx, view);
        }
    }

    pub fn fill_gaps(
        &mut self,
        cx: &mut Context,
        view: &View,
        store: &mut FragmentStore,
        progress: Progress,
    ) {
        self.fills_gaps_to = self.greeted.then(|| progress.durable.next());
        self.begin_repair(cx, view, store, progress);
        store.follow();
    }

    /// Its own, and its part in others'. `point` is the newest that the member has heard of. Returns when to call again.
    pub fn go_on_with_repairs(
        &mut self,
        cx: &mut Context,
        store: &mut FragmentStore,
        point: Option<&RecoveryPoint>,
    ) -> Time {
        self.donor.tick(cx, store);
        // What its store has gained is no gap.
        let awaits_store = self.fills_gaps_to.is_some() && store.is_following();
        let Some(point) = point.filter(|_| self.live && !awaits_store) else { return Time::NEVER };
        let end = self.lack.map(|lack| lack.end).max(self.fills_gaps_to).unwrap_or_default();
        let wake = self.repair.tick(cx, store, point, end);
        cx.has_filled_gaps |=
            self.fills_gaps_to.take_if(|_| !matches!(self.repair, Repair::Running(_))).is_some();
        if let Some(lack) = self.lack.as_mut().filter(|lack| lack.epochs > 0 && self.repair.has_failed()) {
            lack.epochs = 0;
            cx.send(self.hub, ToFanout::Needs(self.lack));
        }
        wake
    }

    /// Whether the member's marks have reached `owed`, or the last durable epoch before it. If not, they soon will.
    ///
    /// An earlier process may have acknowledged that epoch, and its marks be gone. Without new ones, damage to the log's
    /// end would pass for a torn write.
    pub fn has_marked(&self, store: &mut FragmentStore, owed: LogPosition) -> bool {
        let (progress, view) = (store.progress(), self.tag.view);
        let epoch = owed.epoch.min(progress.durable);
        if (owed.view, progress.view) != (view, view) || !self.live || !store.holds(self.tag, epoch) {
            return true;
        }
        store.marks.note_held((self.tag, epoch), self.marking.quorum);
        store.marks.synced.held >= Some((self.tag, epoch))
    }

    pub fn tell_room(&mut self, cx: &mut Context, store: &mut FragmentStore) {
        if self.greeted
            && self.live
            && let Some(room) =
                self.meter.news(cx, store, self.wants_seat == Some(true) || self.bookmarked.is_some())
        {
            cx.send(self.hub, room);
        }
    }
}
