//! A hub's side of its members' stores: it sends each keeper one pack for an epoch, and counts the members.
//!
//! Invariant: a member counts for an epoch only if its keeper has marked that and found no seal, and the member's
//! directory has a bookmark of the tenure. That alone keeps writes safe.
//!
//! Invariant: a majority must also have been heard since the epoch was whole. So hubs that are cut off from their members
//! acknowledge nothing, though they write the stores. A busy member speaks in every tick anyway, and any other is pinged.

use super::Fanout;
use super::keeping::{Keeping, StoreStream};
use super::member_stream::{MemberStream, PlaceInStore};
use crate::context::Context;
use crate::log::shared::layout::{self, FOLLOW_EVERY};
use crate::log::space;
use crate::types::disk::{StoreId, Tenure};
use crate::types::messages::{DiskRoom, Pack, ToLogServer};
use crate::types::planted::Bug;
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, Time};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;

impl Fanout {
    pub(super) fn note_store(&mut self, cx: &mut Context, view: &View, member: usize, id: StoreId) {
        if self.streams[member].share.is_some() || !self.streams[member].is_attached() {
            return self.send_batches(cx, view, member);
        }
        let store = self.stores.iter().position(|store| store.id == id).unwrap_or_else(|| {
            self.stores.push(StoreStream::new(id));
            self.stores.len() - 1
        });
        self.streams[member].share = Some((store, PlaceInStore::Waiting));
        self.appoint_keepers(cx, view);
        self.send_batches(cx, view, member);
    }

    /// As the view goes live. Members that wrote for themselves meanwhile would give the disk many times the work, just
    /// when there is a backlog, and so hold up the keepers. So they wait for a while.
    pub fn open_stores(&mut self, cx: &mut Context, view: &View) {
        self.stores_open_by = cx.now + cx.settings.timing.suspect_after;
        self.appoint_keepers(cx, view);
    }

    /// The hub itself if it can, since that saves copying the packs. Else the same as in the last view, who has spare files.
    pub(super) fn appoint_keepers(&mut self, cx: &mut Context, view: &View) {
        for (index, store) in self.stores.iter_mut().enumerate().filter(|(_, store)| store.keeping.is_none())
        {
            let sharers = self.streams.iter().filter(|it| it.is_answering() && it.store() == Some(index));
            let has_takers = sharers.clone().any(|stream| stream.may_be_seated(cx));
            let is_own = cx.store == Some(store.id) && store.last_keeper.is_none();
            let sharers = sharers.map(|stream| stream.member).filter(|&member| member == cx.me || !is_own);
            // Those after the last one come first.
            let keeper = sharers.max_by_key(|&member| (Some(member) < store.last_keeper, member));
            if let Some(keeper) = keeper.filter(|_| cx.now >= store.appoint_at && self.progress.is_some()) {
                let prepared =
                    self.streams.iter_mut().find(|it| it.member == keeper).and_then(|it| it.prepared.take());
                let tenure = prepared.unwrap_or_else(|| Tenure { view: view.id, id: cx.rng.u64(..) });
                store.appoint(cx, tenure, keeper, has_takers);
            }
        }
        if !self.stores.is_empty() {
            self.plan_check(cx);
        }
    }

    /// Its members are sent again whatever they have not been counted for, and write that themselves.
    pub(super) fn dismiss_keeper(&mut self, cx: &mut Context, view: &View, store: usize, lacks_room: bool) {
        let log_start = self.log_start();
        let Some(&Keeping { tenure, confirmed: marked, took, .. }) = self.stores[store].keeping.as_ref()
        else {
            return;
        };
        self.stores[store].dismiss(cx, log_start, lacks_room);
        for member in 0..self.streams.len() {
            if self.streams[member].store() == Some(store) {
                // The keeper may have failed because the store is gone or put back, and no later offer would make them look.
                cx.send(self.streams[member].member, ToLogServer::Marked(tenure, marked));
                self.streams[member].followed = Epoch(0);
                self.streams[member].tell_to_follow(cx, marked, took);
                self.streams[member].leave_tenure();
                self.send_batches(cx, view, member);
            }
        }
        self.review_cell(cx);
        self.appoint_keepers(cx, view);
    }

    pub(super) fn store_kept_by(&self, member: usize) -> Option<usize> {
        let keeper = self.streams[member].member;
        self.stores.iter().position(|store| store.keeping.as_ref().is_some_and(|it| it.keeper == keeper))
    }

    pub(super) fn store_in(&self, member: usize, tenure: Tenure) -> Option<usize> {
        let is_current =
            |&store: &usize| self.stores[store].keeping.as_ref().is_some_and(|it| it.tenure == tenure);
        self.streams[member].store().filter(is_current)
    }

    /// Offers a member its store's tenure, once it has been sent all the epochs before its first slice.
    pub(super) fn offer_store(&mut self, cx: &mut Context, member: usize) {
        let (stream, first) = (&mut self.streams[member], self.first.unwrap_or_default());
        let wants_seat = stream.may_be_seated(cx);
        let Some((store, share)) = &mut stream.share else { return };
        let StoreStream { keeping, seat_at, .. } = &mut self.stores[*store];
        let Some(keeping) = keeping.as_mut().filter(|it| it.is_ready) else { return };
        if let PlaceInStore::Waiting = share
            && wants_seat
            && cx.now >= *seat_at
            && let Some(seat) = keeping.seat_of(member)
        {
            *share = PlaceInStore::Seated { seat, from: keeping.next.max(first) };
        }
        if let PlaceInStore::Seated { seat, from } = *share
            && stream.next.max(first) >= from
        {
            let offer = ToLogServer::Offer { tenure: keeping.tenure, seat, from };
            cx.send_if(cx.now < self.stores_open_by, stream.member, offer);
            *share = if cx.planted(Bug::CountWithoutBookmark) {
                PlaceInStore::Joined(from)
            } else {
                PlaceInStore::Offered(from)
            };
        }
    }

    pub(super) fn note_bookmark(&mut self, cx: &Context, member: usize, tenure: Tenure, epoch: Epoch) {
        let Some(store) = self.store_in(member, tenure) else { return };
        let roster = self.stores[store].keeping.iter_mut().flat_map(|keeping| &mut keeping.roster);
        roster.filter(|(seated, _)| *seated == member).for_each(|(_, known)| *known = epoch.max(*known));
        if let Some((_, share)) = &mut self.streams[member].share
            && let PlaceInStore::Offered(from) = *share
        {
            *share = PlaceInStore::Joined(from);
            self.review_cell(cx);
        }
    }

    pub(super) fn send_packs(&mut self, cx: &mut Context, view: &View, store: usize) {
        let (Some(first), Some(progress)) = (self.first, self.progress()) else { return };
        let Some(keeping) = &mut self.stores[store].keeping else { return };
        keeping.is_put_off = false;
        while keeping.has_room(cx) {
            let epoch = keeping.next.max(first);
            let Some(slot) = self.slots.get((epoch.0 - first.0) as usize).filter(|slot| slot.missing == 0)
            else {
                return;
            };
            if !cx.may_copy() {
                keeping.is_put_off = true;
                return;
            }
            let (key, are_same) = ((ViewTag::of(view), epoch), slot.is_same_for_all(view.k));
            let owners = &keeping.roster[..if are_same { 1 } else { keeping.roster.len() }];
            let mut slices = Vec::with_capacity(owners.len() * (slot.batch_bytes(view.k) + size_of::<u32>()));
            for &(member, _) in owners {
                let owner = (!are_same).then_some(self.streams[member].member);
                layout::add_slice(&mut slices, cx.settings.disk_salt, key, owner, |slices| {
                    slot.add_batch(slices, member, view.k)
                });
            }
            cx.note_copied(slices.len());
            let roster = keeping.roster.iter().map(|&(member, bookmarked)| {
                // Its bookmark may take that in, though it is not counted. So it must hold it before it has caught up.
                self.streams[member].sent = self.streams[member].sent.max(epoch);
                (self.streams[member].member, bookmarked)
            });
            let (roster, slices) = (roster.collect(), Arc::new(ByteBuf::from(slices)));
            let is_short_of_room =
                space::is_short(cx, self.quorum.cluster.least_room(), self.ledger.log_bytes());
            keeping.send(cx, Pack { epoch, progress, roster, slices, are_same, is_short_of_room });
        }
    }

    pub(super) fn note_kept(&mut self, cx: &mut Context, view: &View, store: usize, epoch: Option<Epoch>) {
        let Some(keeping) = &mut self.stores[store].keeping else { return };
        let (was, old_start) = (keeping.confirmed, keeping.confirmed_start);
        keeping.confirm(cx.now, epoch);
        let (confirmed, took, is_trimmed) =
            (keeping.confirmed, keeping.took, keeping.confirmed_start > old_start);
        let sharers = keeping.roster.len().max(1) as u64;
        for (seat, &(member, _)) in (0..).zip(&keeping.roster) {
            let turns = |epoch: Epoch| (epoch.0 + seat * FOLLOW_EVERY / sharers) / FOLLOW_EVERY;
            let stream = &mut self.streams[member];
            // The hub's own log sets the pace of its checkpoints.
            let is_awaited = is_trimmed && (stream.member == cx.me || stream.lack.is_some())
                || stream.lack.is_some_and(|(lack, _)| stream.followed.next() < lack.end);
            if stream.is_due_to_measure(cx, self.ledger.written, is_trimmed)
                || is_awaited
                || turns(confirmed) > turns(was)
            {
                stream.tell_to_follow(cx, confirmed, took);
            }
        }
        if was > Epoch(0) && confirmed.0 / FOLLOW_EVERY > was.0 / FOLLOW_EVERY {
            self.stores[store].forgive();
        }
        self.has_uncounted = true;
        self.send_packs(cx, view, store);
        for member in 0..self.streams.len() {
            if self.streams[member].store() == Some(store) {
                self.send_batches(cx, view, member);
            }
        }
        self.retire();
    }

    /// To those who get no epochs, which would tell them.
    pub(super) fn tell_of_trim(&mut self, cx: &mut Context) {
        let Some(progress) = self.progress() else { return };
        let is_short = space::is_short(cx, self.quorum.cluster.least_room(), self.ledger.log_bytes());
        let keepings = self.stores.iter_mut().filter_map(|store| store.keeping.as_mut());
        keepings.for_each(|keeping| keeping.tell_of_trim(cx, progress, self.slots.is_empty(), is_short));
        if self.state.shortage.is_some_and(|it| it.full > 0) {
            self.streams.iter_mut().for_each(|stream| stream.tell_of_trim(cx, progress));
        }
    }

    /// Counts the members whose packs are marked.
    pub(super) fn count_sharers(&mut self, cx: &mut Context, view: &View) {
        let mut has_unheard = false;
        for member in 0..self.streams.len() {
            let stream = &self.streams[member];
            let Some(keeping) = stream.store().and_then(|store| self.stores[store].keeping.as_ref()) else {
                continue;
            };
            let packed = stream.unacknowledged.iter().filter(|sent| sent.is_packed);
            let marked = packed.take_while(|sent| sent.epoch <= keeping.confirmed);
            let heard = marked.clone().take_while(|sent| stream.is_heard(cx, sent.at));
            let epochs: SmallVec<[Epoch; 2]> = heard.map(|sent| sent.epoch).collect();
            let mut lacks_word = false;
            for sent in marked.skip(epochs.len()) {
                lacks_word = true;
                let slot = self.index_of(sent.epoch).and_then(|index| self.slots.get_mut(index));
                if let Some(slot) = slot.filter(|slot| !slot.stored[member] && stream.is_answering()) {
                    slot.unheard += 1;
                }
            }
            if lacks_word {
                has_unheard = true;
                self.streams[member].ping(cx);
            }
            if !epochs.is_empty() {
                self.count(cx, view, member, &epochs);
            }
        }
        self.has_uncounted = has_unheard;
    }

    /// Replaces the keepers that have failed. And when packs have paused, or are slow, members hear of the last ones.
    /// Returns whether to check again.
    pub(super) fn check_stores(&mut self, cx: &mut Context, view: &View) -> bool {
        let mut is_unsettled = false;
        for store in 0..self.stores.len() {
            if self.stores[store].keeping.as_ref().is_some_and(|keeping| keeping.has_failed(cx)) {
                self.dismiss_keeper(cx, view, store, false);
            }
            let mut sharers = self.streams.iter_mut().filter(|stream| stream.store() == Some(store));
            let Some(keeping) = &mut self.stores[store].keeping else {
                is_unsettled |= sharers.any(|stream| stream.is_answering());
                continue;
            };
            let is_still =
                std::mem::replace(&mut keeping.confirmed_at_check, keeping.confirmed) == keeping.confirmed;
            if is_still {
                sharers.for_each(|stream| stream.tell_to_follow(cx, keeping.confirmed, keeping.took));
            }
            is_unsettled |= !is_still || keeping.owes();
        }
        if self.stores.iter().any(|store| store.keeping.is_none()) && is_unsettled {
            self.appoint_keepers(cx, view);
        }
        is_unsettled
    }

    /// Whether a keeper, or a member that answers, has yet to store what it was sent.
    pub fn is_writing(&self) -> bool {
        let mut answering = self.streams.iter().filter(|stream| stream.is_answering());
        answering.any(|stream| stream.unacknowledged.iter().any(|sent| !sent.is_packed))
            || self.stores.iter().any(|store| store.keeping.as_ref().is_some_and(|keeping| keeping.owes()))
    }

    /// How long the slowest store takes over a pack.
    pub(super) fn slowest_pack(&self, now: Time) -> Duration {
        self.stores
            .iter()
            .filter_map(|store| Some(store.keeping.as_ref()?.latest(now)))
            .max()
            .unwrap_or_default()
    }
}

impl MemberStream {
    /// Whether that epoch will be in a pack of its store's first keeper in this view, if all goes well.
    pub fn awaits_first_tenure(&self, cx: &Context, stores: &[StoreStream], epoch: Epoch) -> bool {
        self.share.filter(|&(store, _)| stores[store].last_keeper.is_none()).is_some_and(|(_, share)| {
            match share {
                PlaceInStore::Waiting => self.may_be_seated(cx),
                PlaceInStore::Seated { from, .. } | PlaceInStore::Offered(from) => from <= epoch,
                PlaceInStore::Joined(_) => false,
            }
        })
    }

    /// A keeper with no room for a pack resigns, and the next needs room for its marks. So one that only frees files is better.
    fn may_be_seated(&self, cx: &Context) -> bool {
        self.wants_seat
            && match self.room {
                Some(DiskRoom::Left(left)) => left.free >= cx.settings.limits.segment_bytes / 2,
                room => room.is_none(),
            }
    }

    /// Makes sure that the member will be heard after the last epoch that was dealt to it.
    pub fn ping(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.pinged_before, self.next) < self.next && self.member != cx.me {
            cx.send_if(
                !cx.outbox.peers.is_held_for_tick(cx.now, self.member),
                self.member,
                ToLogServer::Ping,
            );
        }
    }

    fn is_heard(&self, cx: &Context, since: Time) -> bool {
        let is_heard = || cx.outbox.peers.heard_at(self.member) > since && !self.is_deaf;
        self.member == cx.me || is_heard() || cx.planted(Bug::CountUnheardSharer)
    }

    fn tell_to_follow(&mut self, cx: &mut Context, marked: Epoch, took: Duration) {
        let has_offer = matches!(self.share, Some((_, PlaceInStore::Offered(_) | PlaceInStore::Joined(_))));
        if has_offer && std::mem::replace(&mut self.followed, marked) < marked {
            cx.send(
                self.member,
                ToLogServer::Follow { took_us: took.as_micros().try_into().unwrap_or(u32::MAX) },
            );
        }
    }
}
