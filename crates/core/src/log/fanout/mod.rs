//! A hub's part: batch all hubs' fragments of an epoch into one message for each member of its cell,
//! count their acknowledgements, and work out the watermark.

mod aggregators;
mod fetches;
mod keeping;
mod ledger;
mod member_stream;
mod quorum;
mod remedies;
mod room;
mod slot;
mod spare_disk;
mod stores;

use super::code;
use crate::context::Context;
use crate::types::Rare;
use crate::types::memory::Memory;
use crate::types::messages::{CellFragments, CellState, Complaint, ToFanout, ToLogServer, ToRoot};
use crate::types::planted::Bug;
use crate::types::recovery_point::{ENDLESS, Progress};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};
use fetches::FetchRelay;
use keeping::StoreStream;
use ledger::Ledger;
use member_stream::{Dealt, MemberStream};
use quorum::Quorum;
use remedies::Remedy;
use room::Rooms;
use slot::EpochSlot;
use spare_disk::SpareDisk;
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Fanout {
    /// In the order of the cell's members.
    streams: Vec<MemberStream>,
    stores: Vec<StoreStream>,
    /// Until then members [wait for their keepers](Fanout::open_stores).
    stores_open_by: Time,
    /// Whether any member may have stored an epoch, or have a pack that is marked, and not be counted for it.
    has_uncounted: bool,
    rooms: Rooms,
    fetches: FetchRelay,
    pub ledger: Ledger,
    /// The epochs from `first` on. Each stays until it is both complete and durable.
    slots: VecDeque<EpochSlot>,
    /// `None` until recovery says where this view's log begins.
    first: Option<Epoch>,
    quorum: Quorum,
    /// `None` until the view is live: the epochs that recovery logs again do not count before then.
    progress: Option<Progress>,
    /// The log start as of the last epoch of the live view. Members that keep up have heard of it.
    announced_start: Epoch,
    state: CellState,
    told: CellState,
    /// When to tell the aggregators what has changed.
    tell_at: Time,
    check_at: Time,
    /// Since when the watermark has stood still with an epoch waiting.
    stuck_since: Option<Time>,
    spare_disk: SpareDisk,
}

impl Fanout {
    pub fn new(cx: &Context, view: &View, cell: usize) -> Fanout {
        let need = view.write_quorum() - usize::from(cx.planted(Bug::AcknowledgeOneShort));
        Fanout {
            streams: view.cells[cell].members.iter().map(|&member| MemberStream::new(member)).collect(),
            stores: Vec::new(),
            stores_open_by: Time(0),
            has_uncounted: false,
            rooms: Rooms::new(view),
            fetches: FetchRelay::default(),
            ledger: Ledger::default(),
            slots: VecDeque::new(),
            first: None,
            quorum: Quorum::new(view, &view.cells[cell], need),
            progress: None,
            announced_start: Epoch(0),
            state: CellState::default(),
            told: CellState::default(),
            tell_at: Time::NEVER,
            check_at: Time::NEVER,
            stuck_since: None,
            spare_disk: SpareDisk::NotWanted,
        }
    }

    /// This view's log follows on epoch `durable`.
    pub fn open(&mut self, durable: Epoch) {
        (self.first, self.quorum.durable) = (Some(durable.next()), durable);
    }

    pub fn go_live(&mut self, progress: Progress) {
        self.progress = Some(progress);
        self.ask_room_for_rewrite(None);
        // A recovery may have logged all the tables again. That must not set the pace of a checkpoint.
        self.ledger.logged = 0;
    }

    pub fn durable(&self) -> Epoch {
        self.quorum.durable
    }

    pub fn progress(&self) -> Option<Progress> {
        self.progress.map(|progress| Progress { durable: self.quorum.durable, ..progress })
    }

    pub fn log_start(&self) -> Epoch {
        self.progress.map_or(Epoch(0), |progress| progress.log_start)
    }

    /// The sum of all cells' states.
    pub fn cluster(&self) -> CellState {
        self.quorum.cluster
    }

    /// Whether one has missed the epochs of a trim. It hears of that only with another.
    pub fn has_untrimmed_member(&self) -> bool {
        self.has_member_that_starts_before(self.announced_start)
    }

    /// Whether one has stored all that it was sent, and has yet to hear that the log starts at this epoch.
    pub fn has_member_that_starts_before(&self, log_start: Epoch) -> bool {
        log_start > Epoch(0) && self.streams.iter().any(|stream| stream.has_missed(log_start))
    }

    pub fn set_memory(&mut self, cx: &Context, memory: Memory) {
        if std::mem::replace(&mut self.state.memory, memory) != memory {
            self.tell_at = cx.now;
        }
    }

    /// How many members answer and how many must, if too few do.
    pub fn shortfall(&self) -> Option<(usize, usize)> {
        let answering = usize::from(self.quorum.cluster.answering);
        (self.stuck_since.is_some() && answering < self.quorum.need).then_some((answering, self.quorum.need))
    }

    pub fn receive(&mut self, cx: &mut Context, view: &View, from: NodeId, message: ToFanout) {
        let stream = self.streams.binary_search_by_key(&from, |stream| stream.member).ok();
        let durable = self.quorum.durable;
        match (message, stream) {
            (ToFanout::CellFragments(cell_fragments), _) => {
                self.add_cell_fragments(cx, view, from, cell_fragments)
            }
            (ToFanout::Counts(counts, state), _) => self.quorum.take_counts(cx, view, from, &counts, state),
            (ToFanout::Sum(durable, cluster), _) => self.quorum.take_sum(from, durable, cluster),
            (ToFanout::Busy, _) => cx.outbox.hear_of_busy_link(cx.now),
            (ToFanout::Reading, _) => {
                cx.outbox.hear_of_busy_link(cx.now);
                self.fetches.note_headway(cx, from);
                cx.send(view.root, ToRoot::Reading(from));
            }
            (ToFanout::Hello(to), stream) => {
                self.fetches.give_up(cx, view, from, None);
                // A member that this view removes has no stream, but reports and supplies fragments.
                let owed = stream.map_or(Epoch(0), |it| self.owed_after(cx, view, self.streams[it].sent));
                cx.send_now(from, ToLogServer::HelloReply { to, owed });
                if let Some(stream) = stream {
                    self.streams[stream].attach();
                    self.store_kept_by(stream)
                        .into_iter()
                        .for_each(|it| self.dismiss_keeper(cx, view, it, false));
                    self.send_batches(cx, view, stream);
                    self.review_cell(cx);
                }
            }
            (ToFanout::Stored(epochs), Some(stream)) => self.count(cx, view, stream, &epochs),
            (ToFanout::InStore { store, prepared, wants_seat }, Some(stream)) => {
                self.streams[stream].prepared = prepared.filter(|tenure| tenure.view == view.id);
                self.streams[stream].wants_seat = wants_seat;
                self.note_store(cx, view, stream, store)
            }
            (ToFanout::Bookmarked(tenure, epoch), Some(stream)) => {
                self.note_bookmark(cx, stream, tenure, epoch)
            }
            (ToFanout::Kept(tenure, epoch), Some(stream)) => self
                .store_in(stream, tenure)
                .into_iter()
                .for_each(|store| self.note_kept(cx, view, store, epoch)),
            (ToFanout::Resigned { tenure, lacks_room }, Some(stream)) => self
                .store_in(stream, tenure)
                .into_iter()
                .for_each(|store| self.dismiss_keeper(cx, view, store, lacks_room)),
            (ToFanout::Needs(lack), Some(stream)) => {
                self.streams[stream].lack = lack.map(|lack| (lack, Remedy::Undecided));
                self.review_cell(cx);
            }
            (ToFanout::Room(room), Some(stream)) => {
                (self.streams[stream].room, self.streams[stream].measured_at) =
                    (Some(room), self.ledger.written);
                self.review_cell(cx);
            }
            (ToFanout::Stored(_) | ToFanout::Needs(_) | ToFanout::Room(_) | ToFanout::Kept(..), None) => {}
            (ToFanout::InStore { .. } | ToFanout::Bookmarked(..) | ToFanout::Resigned { .. }, None) => {}
            (ToFanout::Report(report), _) => cx.send(view.root, ToRoot::Report(from, report)),
            (ToFanout::Fetch(members, fetch), _) if from == view.root => {
                self.fetches.ask(cx, members, &fetch)
            }
            (ToFanout::Refute(member, epoch), _) if view.is_hub(from) => {
                cx.send_now(member, ToLogServer::Refuted(epoch))
            }
            (ToFanout::Fetch(..) | ToFanout::Refute(..), _) => {}
            (ToFanout::Fetched(fetched), _) => self.fetches.pass_answer(cx, view, from, fetched),
            (ToFanout::Lacks(number), _) => self.fetches.give_up(cx, view, from, Some(number)),
        }
        self.follow_watermark(cx, durable);
    }

    fn follow_watermark(&mut self, cx: &mut Context, before: Epoch) {
        if self.quorum.durable > before {
            self.retire();
            // On slow disks, a member's own epoch may be so far behind that it would give up first.
            let was_slow = |since| cx.now - since >= cx.settings.timing.suspect_after * 3;
            if self.stuck_since.take().is_some_and(was_slow) && !self.slots.is_empty() {
                let answering = self.streams.iter().filter(|stream| stream.is_answering());
                answering.for_each(|stream| cx.send(stream.member, ToLogServer::Recovering));
            }
        }
    }

    pub fn link_broken(&mut self, cx: &mut Context, view: &View, peer: NodeId) {
        let Ok(member) = self.streams.binary_search_by_key(&peer, |stream| stream.member) else { return };
        if self.streams[member].break_off() {
            self.store_kept_by(member).into_iter().for_each(|it| self.dismiss_keeper(cx, view, it, false));
            self.review_cell(cx);
            self.plan_check(cx);
        }
    }

    pub fn note_deaf_member(&mut self, member: NodeId) {
        if let Some(stream) = self.streams.iter_mut().find(|stream| stream.member == member) {
            (stream.is_deaf, stream.pinged_before) = (true, Epoch(0));
        }
    }

    /// Goes on with what the last poll left undone.
    pub fn resume(&mut self, cx: &mut Context, view: &View) {
        if self.put_off().next().is_some() {
            self.send_to_all(cx, view);
        }
    }

    /// The next epoch of each member and keeper that waits only for the next poll.
    fn put_off(&self) -> impl Iterator<Item = Epoch> {
        let keepings = self.stores.iter().filter_map(|store| store.keeping.as_ref());
        let members = self.streams.iter().filter(|stream| stream.is_put_off).map(|stream| stream.next);
        members.chain(keepings.filter(|keeping| keeping.is_put_off).map(|keeping| keeping.next))
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View) -> Time {
        if self.has_uncounted {
            self.count_sharers(cx, view);
            self.recount(cx);
        }
        self.choose_remedies(cx, view);
        self.heed_spare_disk(cx);
        self.tell_of_trim(cx);
        cx.quorum_is_in_stores = usize::from(self.quorum.cluster.in_stores) >= self.quorum.need;
        if cx.now >= self.check_at {
            self.check(cx, view);
        }
        if cx.now >= self.tell_at {
            self.tell(cx);
        }
        self.check_at.min(self.tell_at).min(self.fetches.tick(cx, view))
    }

    fn add_cell_fragments(
        &mut self,
        cx: &mut Context,
        view: &View,
        from: NodeId,
        cell_fragments: CellFragments,
    ) {
        let Some(origin) = view.cell_of_hub(from) else { return };
        let block_len = cell_fragments.block_len as usize;
        let copies = if code::is_replicated(block_len, view.k) { 1 } else { self.streams.len() };
        let sound = cell_fragments.fragments.len() == copies * code::fragment_len(block_len, view.k);
        let Some(index) =
            self.index_of(cell_fragments.epoch).filter(|&index| sound && index <= self.slots.len())
        else {
            return;
        };
        if index == self.slots.len() {
            self.slots.push_back(EpochSlot::new(view.cells.len(), self.streams.len()));
        }
        let (slot, epoch) = (&mut self.slots[index], cell_fragments.epoch);
        slot.missing -= usize::from(slot.cell_fragments[origin].replace(cell_fragments).is_none());
        if slot.missing == 0 {
            let fragments = slot.block_lens().map(|len| code::fragment_len(len, view.k)).sum::<usize>();
            let is_packed = self.state.in_stores >= self.state.answering.max(1);
            let sharers = if is_packed {
                u64::from(self.state.in_stores).div_ceil(self.stores.len() as u64)
            } else {
                1
            };
            self.ledger.add(epoch, slot.block_lens().sum::<usize>() as u64, fragments as u64, sharers);
            let sizes = slot.cell_fragments.iter().flatten().map(|it| (it.table_bytes, it.rebuilding));
            if self.rooms.note_tables(sizes, view.shards.len()) {
                self.review_cell(cx);
            }
            self.announced_start = self.log_start();
            self.send_to_all(cx, view);
        }
        self.plan_check(cx);
    }

    fn send_to_all(&mut self, cx: &mut Context, view: &View) {
        (0..self.stores.len()).for_each(|store| self.send_packs(cx, view, store));
        (0..self.streams.len()).for_each(|stream| self.send_batches(cx, view, stream));
        self.retire();
    }

    fn send_batches(&mut self, cx: &mut Context, view: &View, member: usize) {
        let (Some(first), progress) = (self.first, self.progress()) else { return };
        let (log_start, stream) = (self.log_start(), &mut self.streams[member]);
        stream.is_put_off = false;
        while stream.has_room(cx) && !self.rooms.leaves_out(stream) {
            let epoch = stream.next.max(first);
            let slot = self.slots.get_mut((epoch.0 - first.0) as usize);
            let Some(slot) = slot.filter(|slot| slot.missing == 0) else { break };
            if let Some(keeping) =
                stream.store_for(epoch).and_then(|store| self.stores[store].keeping.as_ref())
            {
                if epoch >= keeping.next {
                    break;
                }
                stream.note_sent(Dealt { epoch, at: cx.now, bytes: 0, is_packed: true }, keeping.sent_start);
                self.has_uncounted |= epoch <= keeping.confirmed;
                if !cx.outbox.peers.is_held_for_tick(cx.now, stream.member) {
                    stream.ping(cx);
                }
                continue;
            }
            let awaits_keeper =
                cx.now < self.stores_open_by && stream.awaits_first_tenure(cx, &self.stores, epoch);
            if awaits_keeper || slot.common.is_none() && !cx.may_copy() {
                stream.is_put_off = true;
                break;
            }
            let batch = slot.common.clone().unwrap_or_else(|| slot.batch(cx, member, view.k));
            stream.note_sent(Dealt { epoch, at: cx.now, bytes: batch.len(), is_packed: false }, log_start);
            cx.send_now(stream.member, ToLogServer::Store { epoch, batch, progress: progress.map(Box::new) });
        }
        self.offer_store(cx, member);
    }

    /// An acknowledgement stands even if its sender is then wiped: the next incarnation is not caught up
    /// until it holds the epoch again or the epoch is trimmed, and so counts among the f that the epoch can
    /// lose.
    fn count(&mut self, cx: &mut Context, view: &View, member: usize, epochs: &[Epoch]) {
        let was_answering = self.streams[member].is_answering();
        self.streams[member].note_stored(cx.now, epochs);
        if !was_answering {
            self.review_cell(cx);
        }
        for &epoch in epochs.iter().filter(|&&epoch| epoch > self.quorum.durable) {
            if let Some(slot) = self.index_of(epoch).and_then(|index| self.slots.get_mut(index)) {
                slot.heard += u16::from(!std::mem::replace(&mut slot.stored[member], true));
                self.has_uncounted = true;
            }
        }
        self.send_batches(cx, view, member);
        self.plan_check(cx);
    }

    /// Telling wakes other hubs, and a cell's answers come close together, so try to tell only once.
    fn recount(&mut self, cx: &Context) {
        let (quota, everyone) = (self.quorum.quota(self.state.answering), self.state.answering);
        for slot in &mut self.slots {
            let count = self.quorum.count_for(slot.heard, std::mem::take(&mut slot.unheard));
            if count > slot.count {
                slot.count = count;
                let wait = match count {
                    _ if count >= everyone => Duration::ZERO,
                    _ if count >= quota && slot.told < quota => linger(cx) / 4,
                    _ => linger(cx),
                };
                self.tell_at = self.tell_at.min(cx.now + wait);
            }
        }
    }

    fn tell(&mut self, cx: &mut Context) {
        self.tell_at = Time::NEVER;
        let epochs = (self.first.unwrap_or_default().0..).map(Epoch).zip(&mut self.slots);
        let news = epochs.filter(|(epoch, slot)| *epoch > self.quorum.durable && slot.count > slot.told);
        let counts = news.map(|(epoch, slot)| {
            slot.told = slot.count;
            (epoch, slot.count)
        });
        let counts: Vec<_> = counts.collect();
        if !counts.is_empty() || self.told != self.state {
            self.told = self.state;
            self.quorum.tell(cx, &counts, self.state);
        }
    }

    /// A member must not miss an epoch only because its batch was put off.
    fn retire(&mut self) {
        while let Some(first) = self.first.filter(|&first| first <= self.quorum.durable)
            && let Some(slot) = self.slots.front().filter(|slot| slot.missing == 0)
            && !self.put_off().any(|next| next <= first)
        {
            let log_start = slot
                .cell_fragments
                .iter()
                .flatten()
                .filter_map(|cell_fragments| cell_fragments.log_start)
                .min()
                .unwrap_or_default();
            self.progress
                .iter_mut()
                .for_each(|progress| progress.log_start = progress.log_start.max(log_start));
            self.ledger.trim(log_start);
            self.slots.pop_front();
            self.first = Some(first.next());
        }
    }

    fn review_cell(&mut self, cx: &Context) {
        let shortage = self.review_rooms(cx);
        let answering = || self.streams.iter().filter(|stream| stream.is_answering());
        let lacks = || answering().filter_map(|stream| stream.lack);
        let needs = lacks().filter(|it| it.1 == Remedy::Checkpoint).map(|(lack, _)| lack.end).max();
        let (answering, needy) = (answering().count() as u16, lacks().count() as u16);
        let is_joined = |stream: &&MemberStream| stream.is_answering() && stream.store_for(ENDLESS).is_some();
        let in_stores = self.streams.iter().filter(is_joined).count() as u16;
        let state = CellState { answering, in_stores, needy, needs, shortage, ..self.state };
        if std::mem::replace(&mut self.state, state) != state {
            self.tell_at = self.tell_at.min(cx.now + linger(cx));
        }
    }

    fn plan_check(&mut self, cx: &Context) {
        self.check_at = self.check_at.min(cx.now + cx.settings.timing.suspect_after / 4);
    }

    /// Looks for silent members, and for a log that stands still. An idle hub sets no timer.
    fn check(&mut self, cx: &mut Context, view: &View) {
        self.check_at = Time::NEVER;
        self.streams.iter_mut().for_each(|stream| stream.check(cx));
        let has_busy_store = self.check_stores(cx, view);
        self.tell_file_systems(cx);
        self.review_cell(cx);
        if !self.slots.is_empty() || self.streams.iter().any(MemberStream::is_waiting) || has_busy_store {
            self.plan_check(cx);
        }
        // A large epoch reaches its origin's cell first, which must then wait for the others.
        if !self.slots.is_empty() && cx.now < cx.outbox.own_busy_at() + cx.settings.timing.suspect_after / 4 {
            view.hubs().for_each(|hub| cx.send(hub, ToFanout::Busy));
        }
        if self.slots.front().is_none_or(|slot| slot.missing > 0) {
            return;
        }
        // While links are busy, the fragment batches may still be on their way.
        let stuck = cx.now - cx.outbox.any_busy_at().max(*self.stuck_since.get_or_insert(cx.now));
        let timeout = cx.settings.timing.suspect_after;
        // Members that answer and do not store have slow disks. Only a smaller k could do without them. But
        // none would if all disks are like that, as this node's own suggests. An epoch may wait for two records and two marks.
        let longest_wait =
            (timeout * 10).max(5 * cx.sync_timer.latest(cx.now).max(self.slowest_pack(cx.now)));
        if (self.shortfall().is_some() && stuck >= timeout) || (view.k > 1 && stuck >= longest_wait) {
            cx.reached(Rare::TooFewMembersStore);
            cx.complain(Complaint::Stalled);
            self.stuck_since = Some(cx.now);
        }
    }

    fn index_of(&self, epoch: Epoch) -> Option<usize> {
        epoch.0.checked_sub(self.first?.0).map(|index| index as usize)
    }
}

/// How long to hold back counts that are unlikely to make an epoch durable, so that more can join them.
fn linger(cx: &Context) -> Duration {
    (cx.outbox.pace.epoch.max(cx.settings.timing.epoch_interval) / 3).max(Duration::from_micros(250))
}
