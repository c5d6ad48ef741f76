//! Epochs (group commit). A hub puts each record that it accepts in its open epoch, and acknowledges it to
//! the member once that epoch is durable: see [`Epochs::acknowledge`].
//!
//! A hub closes an epoch when something waits and the epoch interval has passed, or as soon as it hears that
//! another has. Closing tells every hub, over the same ordered links that carry objects. If only reads wait, a roll
//! call will do instead (`hub/roll_calls.rs`).
//!
//! Invariant: an object written in epoch e reaches another hub only after that hub has closed all epochs
//! before e. So nobody reads from a later epoch than its own, and any prefix of epochs is a consistent state.
//!
//! Invariant: an epoch's bytes are bounded, however many hubs there are. Each hub has a share of it, and one
//! record may overstep that. Records that are larger than a whole share go only in their hub's *own* epochs,
//! which the hubs have in rotation; and only once those of its earlier own epoch are durable.

use super::chunks::OpenChunk;
use super::feed::retention::Retention;
use super::{Log, block, epoch_allowance};
use crate::context::Context;
use crate::types::messages::{AcceptedRecords, CallResult, Cutoff, LogMessage, Write, Writes};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{CellId, Epoch, MemberIndex, NodeId, ObjectId, Time, Value};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// What a write costs beyond its value, roughly.
const WRITE_BYTES: usize = 16;
/// A busy hub's epoch lasts this long for each other hub, at least, since it sends each of them a packet.
const SPAN_FOR_A_PEER: Duration = Duration::from_micros(500);

pub(crate) struct Epochs {
    view: Arc<View>,
    cell: CellId,
    /// By shard: the cell whose hub is its home.
    homes: Vec<usize>,
    open: Epoch,
    /// Those of the open epoch.
    writes: Vec<Write>,
    chunk: OpenChunk,
    retention: Retention,
    bytes: usize,
    /// This hub's share of an epoch. An epoch this large closes early. If it cannot, records wait until it
    /// has.
    full_bytes: usize,
    /// An own epoch takes large records until it has this many bytes.
    own_bytes: usize,
    /// The last epoch that took a large record.
    last_large: Epoch,
    watermark: Epoch,
    /// This hub's roll calls in the open epoch.
    calls: u64,
    /// Members with a record since the last cutoff, and their outcomes as of the last. These are copies, because
    /// a member index may pass to another incarnation before the epoch closes.
    member_indexes: Vec<(MemberIndex, AcceptedRecords)>,
    /// By member index: its id, and its place in `member_indexes` if it is there.
    ids: Vec<NodeId>,
    places: Vec<usize>,
    /// By member index: the bytes of refused records in the last list that was logged in this view.
    refusal_bytes: Vec<usize>,
    /// Something other than a record waits for the open epoch.
    wanted: bool,
    next_close: Time,
    /// The epoch that is being timed, with when it closed; and how long epochs have lately taken to be durable.
    timed: Option<(Epoch, Time)>,
    latency: Duration,
    /// Oldest first: what to tell a member once that cutoff is acknowledged.
    undurable: VecDeque<(Cutoff, MemberIndex, AcceptedRecords)>,
}

impl Epochs {
    pub fn new(cx: &Context, view: Arc<View>, cell: CellId, first: Epoch) -> Epochs {
        let cell_of = |home| view.cell_of_hub(home).expect("every home is a hub");
        let ids = view.cells[usize::from(cell)].members.clone();
        Epochs {
            places: vec![0; ids.len()],
            refusal_bytes: vec![0; ids.len()],
            ids,
            homes: view.shards.iter().map(|shard| cell_of(shard.home)).collect(),
            writes: Vec::new(),
            chunk: OpenChunk::default(),
            retention: Retention::new(first),
            full_bytes: epoch_allowance(&view).min(cx.settings.limits.window_bytes / 8),
            own_bytes: cx.settings.limits.window_bytes / 2,
            last_large: Epoch(0),
            watermark: Epoch(0),
            view,
            cell,
            open: first,
            bytes: 0,
            calls: 0,
            member_indexes: Vec::new(),
            wanted: false,
            next_close: Time(0),
            timed: None,
            latency: Duration::ZERO,
            undurable: VecDeque::new(),
        }
    }

    /// It has the next member index.
    pub fn add_seat(&mut self, seat: NodeId) {
        self.ids.push(seat);
        self.places.push(0);
        self.refusal_bytes.push(0);
    }

    pub fn open(&self) -> Epoch {
        self.open
    }

    pub fn watermark(&self) -> Epoch {
        self.watermark
    }

    pub fn open_bytes(&self) -> usize {
        self.bytes
    }

    fn is_full(&self) -> bool {
        self.bytes >= self.full_bytes
    }

    /// What a record takes in an epoch.
    pub fn bytes_of(&self, writes: &[(ObjectId, Value)], notes: &[u8]) -> usize {
        let written = writes.iter().map(|(_, value)| value.len() + WRITE_BYTES).sum::<usize>();
        notes.len() + (written << u8::from(self.view.feed.policy.has_patches()))
    }

    /// Whether a record of so many bytes goes only in an own epoch.
    pub fn is_large(&self, bytes: usize) -> bool {
        bytes > self.full_bytes
    }

    /// Whether the open epoch has room for a record of so many bytes. If not, it makes sure that a later one will.
    pub fn make_room(&mut self, bytes: usize) -> bool {
        if !self.is_large(bytes) {
            return !self.is_full();
        }
        if self.watermark < self.last_large && self.last_large < self.open {
            return false;
        }
        self.wanted = true;
        let is_own = self.open.0 % self.view.cells.len() as u64 == u64::from(self.cell);
        let has_room = is_own && self.bytes < self.own_bytes;
        if has_room {
            self.last_large = self.open;
        }
        has_room
    }

    pub fn append(&mut self, object: ObjectId, version: u64, value: Value) {
        self.bytes += value.len() + WRITE_BYTES;
        self.writes.push(Write { object, version, value });
    }

    pub fn add_notes(&mut self, stamp: u64, notes: &Value) {
        self.bytes += notes.len();
        self.chunk.add(stamp, notes);
    }

    /// As a home: drops what the feed is to keep no longer. Returns when it next needs a call.
    #[inline]
    pub fn trim_feed(&mut self, cx: &mut Context, log: &Log) -> Time {
        if self.retention.is_due(cx.now, log.applied()) {
            // Its close brings another call.
            if self.is_full() {
                return Time::NEVER;
            }
            let (epochs, most) = ((log.applied(), self.open), (self.full_bytes / 64).clamp(2, 1024));
            let room = log.room_for_tables();
            let writes = self.retention.look(cx, &self.view, log.own_shards(), epochs, most, room);
            writes.into_iter().for_each(|(object, value)| self.append(object, 0, value));
        }
        self.retention.next_look()
    }

    pub fn note_record(&mut self, member_index: MemberIndex, outcome: &AcceptedRecords) {
        self.noted(member_index, outcome);
    }

    pub fn refusal_bytes(&self, member_index: MemberIndex) -> usize {
        self.refusal_bytes[usize::from(member_index.0)]
    }

    /// Logs this list, though no record needs it.
    pub fn overwrite_outcomes(&mut self, member_index: MemberIndex, outcome: &AcceptedRecords) {
        self.noted(member_index, outcome);
        self.refusal_bytes[usize::from(member_index.0)] = outcome.refusal_bytes();
        self.wanted = true;
    }

    /// `outcome` does not have the result yet.
    pub fn note_result(&mut self, member_index: MemberIndex, outcome: &AcceptedRecords, result: CallResult) {
        self.noted(member_index, outcome).add_result(result);
    }

    fn noted(&mut self, member_index: MemberIndex, outcome: &AcceptedRecords) -> &mut AcceptedRecords {
        let place = &mut self.places[usize::from(member_index.0)];
        match self.member_indexes.get_mut(*place).filter(|(noted, _)| *noted == member_index) {
            Some((_, earlier)) => earlier.follow(outcome),
            None => {
                *place = self.member_indexes.len();
                self.member_indexes.push((member_index, outcome.clone()));
            }
        }
        &mut self.member_indexes[*place].1
    }

    /// Makes sure that the open epoch will close, and returns it.
    pub fn want(&mut self) -> Epoch {
        self.wanted = true;
        self.open
    }

    /// Another hub has closed `epoch`.
    pub fn witness(&mut self, cx: &mut Context, from: NodeId, epoch: Epoch) {
        if epoch > self.open {
            return cx.protocol_violation("a hub skipped an epoch");
        }
        if epoch == self.open {
            self.close(cx);
            // News from another site is old. Allowing for that brings all hubs into step, and an epoch is
            // then durable one wide hop sooner.
            let site = self.view.cells[usize::from(self.cell)].site;
            if self.view.cells.iter().any(|cell| cell.hub == from && cell.site != site) {
                let span = cx.outbox.pace.epoch;
                self.next_close = cx.now + (span - cx.settings.timing.widest_rtt.min(span) / 2);
            }
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty() || !self.chunk.is_empty()
    }

    /// Whether something waits for which no roll call will do.
    pub fn must_close(&self, log: &Log) -> bool {
        self.has_writes() || self.wanted || log.wants_epoch()
    }

    pub fn has_records(&self) -> bool {
        !self.member_indexes.is_empty()
    }

    /// Nothing that is accepted now is acknowledged before this.
    pub fn next_cutoff(&self) -> Cutoff {
        Cutoff { epoch: self.open, call: self.calls + 1 }
    }

    /// For a roll call. The records so far have no writes, so the log need not have them: if the view ends before
    /// they are acknowledged, they are run again.
    pub fn cut_off(&mut self) -> Cutoff {
        assert!(!self.has_writes(), "a roll call would acknowledge writes");
        let cutoff = self.next_cutoff();
        self.calls += 1;
        self.undurable.extend(self.member_indexes.drain(..).map(|(index, outcome)| (cutoff, index, outcome)));
        cutoff
    }

    /// When the open epoch may close.
    pub fn due(&self, cx: &Context, log: &Log, view_is_ending: bool) -> Time {
        let in_flight = self.open.0.saturating_sub(log.watermark().0 + 1);
        // An epoch that is in flight when the view ends must be recovered and logged again, which delays
        // everyone.
        if view_is_ending || in_flight >= self.view.epochs_in_flight(cx.settings.limits.epochs_in_flight) {
            return Time::NEVER;
        }
        match &cx.outbox.pace {
            _ if self.is_full() => cx.now,
            _ if log.has_spent_disks() && !self.has_writes() => Time::NEVER,
            pace if pace.is_in_step() => pace.steps.nearest_exchange(self.next_close).max(pace.next_exchange),
            _ => self.next_close,
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        for (member_index, outcome) in std::mem::take(&mut self.member_indexes) {
            self.append(ObjectId::outcomes_of(self.ids[usize::from(member_index.0)]), 0, outcome.to_value());
            self.refusal_bytes[usize::from(member_index.0)] = outcome.refusal_bytes();
            self.undurable.push_back((Cutoff::closing(self.open), member_index, outcome));
        }
        let add_writes = if self.chunk.is_empty() { block::add_writes } else { block::add_writes_with_notes };
        if !self.chunk.is_empty() {
            let pieces = self.chunk.close(self.open, self.cell, (cx.settings.appraiser.date)());
            pieces.into_iter().for_each(|(object, piece)| self.append(object, 0, piece));
        }
        block::keep_last_writes(&mut self.writes);
        let mut block = Vec::new();
        add_writes(&mut block, &self.writes);
        // The log writer codes it before this poll ends, so its fragments share their packets with `Closed`.
        cx.send_now(cx.me, LogMessage::OwnBlock(block.into()));
        let mut by_cell = vec![Writes::default(); self.view.cells.len()];
        let (shard_of, mut scratch) = (|write: &Write| self.view.shard_of(write.object), Vec::new());
        for writes in self.writes.chunk_by(|one, next| shard_of(one) == shard_of(next)) {
            match self.homes[shard_of(&writes[0])] {
                // Its own table shares the values with the hub's.
                own if own == usize::from(self.cell) => {
                    writes.iter().for_each(|write| by_cell[own].push(write.clone()))
                }
                cell => by_cell[cell].pack(writes, &mut scratch),
            }
        }
        self.writes.clear();
        for (cell, writes) in self.view.cells.iter().zip(by_cell) {
            cx.send_now(cell.hub, LogMessage::Closed { epoch: self.open, writes });
        }
        self.timed.get_or_insert((self.open, cx.now));
        (self.open, self.calls, self.bytes, self.wanted) = (self.open.next(), 0, 0, false);
        cx.outbox.pace.epoch = self.interval(cx);
        self.next_close = cx.now + cx.outbox.pace.epoch;
    }

    /// Epochs are slow when some machine is short of time, and then there must be fewer. Every hub sees that
    /// alike. Its own machine's load would not do, since the quickest hub sets the pace for all.
    fn interval(&self, cx: &Context) -> Duration {
        let timing = &cx.settings.timing;
        let if_packed = timing.packed_epoch_interval.filter(|_| cx.quorum_is_in_stores);
        let peers = if cx.outbox.pace.is_in_step() { self.view.cells.len() as u32 - 1 } else { 0 };
        let for_the_load = (self.latency.saturating_sub(timing.widest_rtt) / 2).max(SPAN_FOR_A_PEER * peers);
        for_the_load.min(timing.longest_epoch_interval).max(if_packed.unwrap_or(timing.epoch_interval))
    }

    /// The acknowledgement point. A transaction is acknowledged when the watermark reaches its epoch. That covers every
    /// write that it read, and means that a hub that is cut off acknowledges nothing. A roll call that all hubs have
    /// `answered` shows the same, once the epochs before it are durable. Returns the last cutoff that is acknowledged.
    pub fn acknowledge(
        &mut self,
        cx: &mut Context,
        watermark: Epoch,
        answered: Cutoff,
        mut tell: impl FnMut(&mut Context, MemberIndex, AcceptedRecords),
    ) -> Cutoff {
        assert!(
            watermark >= self.watermark,
            "the watermark went back from {:?} to {watermark:?}",
            self.watermark
        );
        self.watermark = watermark;
        if let Some((_, closed_at)) = self.timed.take_if(|(epoch, _)| *epoch <= watermark) {
            // One stall must not count for long.
            let longest = cx.settings.timing.widest_rtt + cx.settings.timing.longest_epoch_interval * 2;
            self.latency = (self.latency * 3 + (cx.now - closed_at).min(longest)) / 4;
        }
        let acknowledged =
            if answered.epoch == watermark.next() { answered } else { Cutoff::closing(watermark) };
        let last =
            if cx.planted(Bug::AcknowledgeBeforeDurable) { Cutoff::closing(self.open) } else { acknowledged };
        while let Some((_, member_index, outcome)) =
            self.undurable.pop_front_if(|(cutoff, ..)| *cutoff <= last)
        {
            tell(cx, member_index, outcome);
        }
        acknowledged
    }
}
