//! A hub's part: bundle all shards' fragments of a round into one message for each member of its cell,
//! count their acknowledgements, and work out the watermark.

mod feed;
mod tally;

use super::history::Progress;
use super::message::{CellState, Piece, ToHub, ToLoader, ToMember, ToRoot};
use super::objects::overlapping;
use super::{block, code};
use crate::io::Io;
use crate::planted::Bug;
use crate::views::{Complaint, View};
use crate::{NodeId, Round, Time};
use feed::Feed;
use serde_bytes::ByteBuf;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tally::Tally;

pub(super) struct Hub {
    /// In the order of the cell's members.
    feeds: Vec<Feed>,
    /// The rounds from `first` on. Each stays until it is both complete and durable.
    slots: VecDeque<Slot>,
    /// `None` until recovery says where this view's log begins.
    first: Option<Round>,
    tally: Tally,
    /// `None` until the view is live: rounds that recovery carries are no facts before then.
    progress: Option<Progress>,
    /// The size of all shards' tables together, once a round has told.
    table_bytes: Option<u64>,
    state: CellState,
    told: CellState,
    /// When to tell the tellers what has changed.
    tell_at: Time,
    check_at: Time,
    /// Since when the watermark has stood still with a round waiting.
    stuck_since: Option<Time>,
}

struct Slot {
    /// By shard.
    pieces: Vec<Option<Piece>>,
    missing: usize,
    /// With k = 1, every member's bundle.
    common: Option<Arc<ByteBuf>>,
    /// By member.
    stored: Vec<bool>,
    count: u16,
    told: u16,
}

impl Hub {
    pub fn new(io: &Io, view: &View, cell: usize) -> Hub {
        // With k = 1, k + f is just half of an even cluster. That would be safe, but we promise a majority.
        let need = (view.k + view.f()).max(view.members.len() / 2 + 1)
            - usize::from(io.planted(Bug::AcknowledgeOneShort));
        Hub {
            feeds: view.cells[cell].members.iter().map(|&member| Feed::new(member)).collect(),
            slots: VecDeque::new(),
            first: None,
            tally: Tally::new(view, &view.cells[cell], need),
            progress: None,
            table_bytes: None,
            state: CellState::default(),
            told: CellState::default(),
            tell_at: Time::NEVER,
            check_at: Time::NEVER,
            stuck_since: None,
        }
    }

    /// This view's log follows on round `durable`.
    pub fn open(&mut self, durable: Round) {
        (self.first, self.tally.durable) = (Some(durable.next()), durable);
    }

    pub fn go_live(&mut self, progress: Progress) {
        self.progress = Some(progress);
    }

    pub fn durable(&self) -> Round {
        self.tally.durable
    }

    pub fn progress(&self) -> Option<Progress> {
        self.progress.map(|progress| Progress { durable: self.tally.durable, ..progress })
    }

    pub fn table_bytes(&self) -> Option<u64> {
        self.table_bytes
    }

    /// All cells as one.
    pub fn cluster(&self) -> CellState {
        self.tally.cluster
    }

    /// Whether a member of this cell waits for the log to be trimmed, which takes rounds.
    pub fn has_needy_member(&self) -> bool {
        self.state.needs.is_some()
    }

    pub fn set_full(&mut self, io: &Io, full: bool) {
        if std::mem::replace(&mut self.state.full, full) != full {
            self.tell_at = io.now;
        }
    }

    /// How many members answer and how many must, if too few do.
    pub fn shortfall(&self) -> Option<(usize, usize)> {
        let answering = usize::from(self.tally.cluster.answering);
        (self.stuck_since.is_some() && answering < self.tally.need).then_some((answering, self.tally.need))
    }

    pub fn receive(&mut self, io: &mut Io, view: &View, from: NodeId, message: ToHub) {
        let feed = self.feeds.binary_search_by_key(&from, |feed| feed.member).ok();
        let durable = self.tally.durable;
        match (message, feed) {
            (ToHub::Piece(piece), _) => self.add_piece(io, view, from, piece),
            (ToHub::Counts(counts, state), _) => self.tally.take_counts(io, view, from, &counts, state),
            (ToHub::Sum(durable, cluster), _) => self.tally.take_sum(from, durable, cluster),
            (ToHub::Hello(to), feed) => {
                // A member that this view removes has no feed, but reports and supplies fragments.
                let sent = feed.map_or(Round(0), |feed| self.feeds[feed].sent);
                io.send_now(from, ToMember::Welcome { to, sent });
                if let Some(feed) = feed {
                    self.feeds[feed].attach();
                    self.send_bundles(io, view, feed);
                    self.review_cell(io);
                }
            }
            (ToHub::Stored(rounds), Some(feed)) => self.count(io, view, feed, &rounds),
            (ToHub::Needs(needs), Some(feed)) => {
                self.feeds[feed].needs = needs;
                self.review_cell(io);
            }
            (ToHub::Stored(_) | ToHub::Needs(_), None) => {}
            (ToHub::Report(report), _) => io.send(view.root, ToRoot::Report(from, report)),
            (ToHub::Fetch(members, fetch), _) if from == view.root => {
                members.into_iter().for_each(|member| io.send_now(member, ToMember::Fetch(fetch.clone())));
            }
            (ToHub::Fetch(..), _) => {}
            (ToHub::Fetched { first, shards }, _) => pass_to_homes(io, view, from, first, shards),
        }
        if self.tally.durable > durable {
            self.stuck_since = None;
            self.retire();
        }
    }

    pub fn link_broken(&mut self, io: &Io, peer: NodeId) {
        if self.feeds.iter_mut().any(|feed| feed.member == peer && feed.break_off()) {
            self.review_cell(io);
            self.plan_check(io);
        }
    }

    pub fn tick(&mut self, io: &mut Io, view: &View) -> Time {
        if io.now >= self.check_at {
            self.check(io, view);
        }
        if io.now >= self.tell_at {
            self.tell(io);
        }
        self.check_at.min(self.tell_at)
    }

    fn add_piece(&mut self, io: &mut Io, view: &View, from: NodeId, piece: Piece) {
        let (shard, block_len) = (usize::from(piece.shard), piece.block_len as usize);
        let copies = if code::is_replicated(block_len, view.k) { 1 } else { self.feeds.len() };
        let sound = view.shards.get(shard).is_some_and(|shard| shard.home == from)
            && piece.fragments.len() == copies * code::fragment_len(block_len, view.k);
        let Some(index) = self.index_of(piece.round).filter(|&index| sound && index <= self.slots.len())
        else {
            return;
        };
        if index == self.slots.len() {
            let (shards, stored) = (view.shards.len(), vec![false; self.feeds.len()]);
            self.slots.push_back(Slot {
                pieces: vec![None; shards],
                missing: shards,
                common: None,
                stored,
                count: 0,
                told: 0,
            });
        }
        let slot = &mut self.slots[index];
        slot.missing -= usize::from(slot.pieces[shard].replace(piece).is_none());
        if slot.missing == 0 {
            self.table_bytes =
                slot.pieces.iter().flatten().map(|piece| piece.table_bytes).reduce(u64::saturating_add);
            (0..self.feeds.len()).for_each(|feed| self.send_bundles(io, view, feed));
            self.plan_check(io);
            self.retire();
        }
    }

    fn send_bundles(&mut self, io: &mut Io, view: &View, member: usize) {
        let (Some(first), progress) = (self.first, self.progress()) else { return };
        let feed = &mut self.feeds[member];
        while feed.has_room(io) {
            let round = feed.next.max(first);
            let slot = self.slots.get_mut((round.0 - first.0) as usize);
            let Some(bundle) = slot.and_then(|slot| slot.bundle(member, view.k)) else { return };
            feed.note_sent(io.now, round, bundle.len());
            io.send_now(feed.member, ToMember::Store { round, bundle, progress: progress.map(Box::new) });
        }
    }

    /// An acknowledgement stands even if its sender is then wiped: the next incarnation is not whole until it
    /// holds the round again or the round is trimmed, and so counts among the f that the round can lose.
    fn count(&mut self, io: &mut Io, view: &View, member: usize, rounds: &[Round]) {
        let was_answering = self.feeds[member].is_answering();
        self.feeds[member].note_stored(io.now, rounds);
        if !was_answering {
            self.review_cell(io);
        }
        let (quota, everyone) = (self.tally.quota(self.state.answering), self.state.answering);
        for &round in rounds.iter().filter(|&&round| round > self.tally.durable) {
            let Some(slot) = self.index_of(round).and_then(|index| self.slots.get_mut(index)) else {
                continue;
            };
            if !std::mem::replace(&mut slot.stored[member], true) {
                slot.count += 1;
                // Telling wakes other hubs, and a cell's answers come close together, so try to tell only once.
                let wait = match slot.count {
                    count if count >= everyone => Duration::ZERO,
                    count if count >= quota && slot.told < quota => linger(io) / 4,
                    _ => linger(io),
                };
                self.tell_at = self.tell_at.min(io.now + wait);
            }
        }
        self.send_bundles(io, view, member);
        self.plan_check(io);
    }

    fn tell(&mut self, io: &mut Io) {
        self.tell_at = Time::NEVER;
        let rounds = (self.first.unwrap_or_default().0..).map(Round).zip(&mut self.slots);
        let news = rounds.filter(|(round, slot)| *round > self.tally.durable && slot.count > slot.told);
        let counts = news.map(|(round, slot)| {
            slot.told = slot.count;
            (round, slot.count)
        });
        let counts: Vec<_> = counts.collect();
        if !counts.is_empty() || self.told != self.state {
            self.told = self.state;
            self.tally.tell(io, &counts, self.state);
        }
    }

    fn retire(&mut self) {
        while let Some(first) = self.first.filter(|&first| first <= self.tally.durable)
            && let Some(slot) = self.slots.front().filter(|slot| slot.missing == 0)
        {
            let base = slot.pieces.iter().flatten().map(|piece| piece.base).min().unwrap_or_default();
            self.progress.iter_mut().for_each(|progress| progress.base = progress.base.max(base));
            self.slots.pop_front();
            self.first = Some(first.next());
        }
    }

    fn review_cell(&mut self, io: &Io) {
        let answering = || self.feeds.iter().filter(|feed| feed.is_answering());
        let needs = || answering().filter_map(|feed| feed.needs);
        let (answering, needy) = (answering().count() as u16, needs().count() as u16);
        let state = CellState { answering, needy, needs: needs().max(), ..self.state };
        if std::mem::replace(&mut self.state, state) != state {
            self.tell_at = self.tell_at.min(io.now + linger(io));
        }
    }

    fn plan_check(&mut self, io: &Io) {
        self.check_at = self.check_at.min(io.now + io.settings.timing.suspect_after / 4);
    }

    /// Looks for silent members, and for a log that stands still. An idle hub sets no timer.
    fn check(&mut self, io: &mut Io, view: &View) {
        self.check_at = Time::NEVER;
        self.feeds.iter_mut().for_each(|feed| feed.check(io));
        self.review_cell(io);
        if !self.slots.is_empty() || self.feeds.iter().any(Feed::is_waiting) {
            self.plan_check(io);
        }
        if self.slots.front().is_none_or(|slot| slot.missing > 0) {
            return;
        }
        // While links are busy, the bundles may still be on their way.
        let stuck = io.now - io.post.flow.any_busy_at().max(*self.stuck_since.get_or_insert(io.now));
        let patience = io.settings.timing.suspect_after;
        // Members that answer and do not store have slow disks. Only a smaller k could do without them.
        if (self.shortfall().is_some() && stuck >= patience) || (view.k > 1 && stuck >= patience * 10) {
            io.reached("ledger: too few members store");
            io.complaints.push(Complaint::Stalled);
            self.stuck_since = Some(io.now);
        }
    }

    fn index_of(&self, round: Round) -> Option<usize> {
        round.0.checked_sub(self.first?.0).map(|index| index as usize)
    }
}

impl Slot {
    fn bundle(&mut self, member: usize, k: usize) -> Option<Arc<ByteBuf>> {
        if self.missing > 0 || self.common.is_some() {
            return self.common.clone();
        }
        let fragments = self.pieces.iter().flatten().map(|piece| {
            let (block_len, len) =
                (piece.block_len as usize, code::fragment_len(piece.block_len as usize, k));
            let start = if code::is_replicated(block_len, k) { 0 } else { member * len };
            (block_len, &piece.fragments[start..][..len])
        });
        let mut bundle = Vec::with_capacity(fragments.clone().map(|(_, fragment)| 5 + fragment.len()).sum());
        fragments.for_each(|(block_len, fragment)| block::pack(&mut bundle, block_len, fragment));
        let bundle = Arc::new(ByteBuf::from(bundle));
        self.common = (k == 1).then(|| bundle.clone());
        Some(bundle)
    }
}

/// How long news that is unlikely to decide a round may wait for more.
fn linger(io: &Io) -> Duration {
    (io.settings.timing.round_pace / 3).max(Duration::from_micros(250))
}

/// Bundling in reverse: one member's fragments go to the homes that are loading each old shard.
fn pass_to_homes(io: &mut Io, view: &View, member: NodeId, first: Round, shards: Vec<(usize, ByteBuf)>) {
    let old_shards = view.previous.as_ref().map_or(0, |cut| cut.history.shards);
    for (shard, bundle) in shards.into_iter().filter(|&(shard, _)| shard < old_shards) {
        let heirs = &view.shards[overlapping(shard, old_shards, view.shards.len())];
        let message = ToLoader::Fragments { member, shard: shard as u16, first, bundle };
        for (heir, message) in heirs.iter().zip(std::iter::repeat_n(message, heirs.len())) {
            io.send(heir.home, message);
        }
    }
}
