//! What a hub has sent to one member of its cell, and whether that member keeps up.
//!
//! A member is sent only a window of fragment batches beyond its acknowledgements. One that falls further
//! behind misses the epochs that became durable without it, so it holds up nobody and fills no queue.

use super::remedies::Remedy;
use crate::context::Context;
use crate::log::space::is_short;
use crate::log::store::QUEUE_BYTES;
use crate::types::Rare;
use crate::types::disk::Tenure;
use crate::types::messages::{DiskRoom, Lack, RoomLeft, ToLogServer};
use crate::types::recovery_point::Progress;
use crate::types::{Epoch, NodeId, Time};

pub(super) struct MemberStream {
    pub member: NodeId,
    state: StreamState,
    /// It has said that it does not hear this hub, and has stored nothing since. So what it sends is no answer.
    pub is_deaf: bool,
    /// The next epoch to send.
    pub next: Epoch,
    /// Whether that waits only for the next poll.
    pub is_put_off: bool,
    /// The highest epoch sent in this view, to any incarnation.
    pub sent: Epoch,
    /// What that was when it last said hello.
    sent_before: Epoch,
    /// The log start that went with its last new batch, since it said hello.
    log_start: Epoch,
    /// Oldest first.
    pub unacknowledged: Vec<Dealt>,
    /// Since when it has owed an answer: to a batch, or to the news that its stream is broken.
    owes_since: Time,
    /// Its store, by its place among the cell's. `None` until it has named one, and once its stream is broken.
    pub share: Option<(usize, PlaceInStore)>,
    pub wants_seat: bool,
    /// The tenure that it would like, if it is to be the keeper.
    pub prepared: Option<Tenure>,
    /// It was last told to follow that when this epoch was marked.
    pub followed: Epoch,
    /// It was last pinged when this epoch was the next.
    pub pinged_before: Epoch,
    pub lack: Option<(Lack, Remedy)>,
    pub room: Option<DiskRoom>,
    /// What the log had [written](super::ledger::Ledger::written) when it last told that, or was sent to look.
    pub measured_at: u64,
    pub is_tight: bool,
    pub room_for_rewrite: u64,
}

/// A batch that was sent to the member, or to its store's keeper.
pub(super) struct Dealt {
    pub epoch: Epoch,
    pub at: Time,
    pub bytes: usize,
    pub is_packed: bool,
}

/// A member's part in the present tenure of its store. It writes for itself until it has joined.
#[derive(Clone, Copy)]
pub(super) enum PlaceInStore {
    Waiting,
    /// The packs from that epoch on have a slice for it.
    Seated {
        seat: u16,
        from: Epoch,
    },
    Offered(Epoch),
    Joined(Epoch),
}

#[derive(Clone, Copy, PartialEq)]
enum StreamState {
    /// It has not said hello in this view. It will keep trying by itself.
    Absent,
    Answering,
    Silent,
    /// Messages were lost. It must say hello again, and may not know.
    Broken,
}

impl MemberStream {
    pub fn new(member: NodeId) -> MemberStream {
        MemberStream {
            member,
            state: StreamState::Absent,
            is_deaf: false,
            next: Epoch(0),
            is_put_off: false,
            sent: Epoch(0),
            sent_before: Epoch(0),
            log_start: Epoch(0),
            unacknowledged: Vec::new(),
            owes_since: Time(0),
            share: None,
            wants_seat: false,
            prepared: None,
            followed: Epoch(0),
            pinged_before: Epoch(0),
            lack: None,
            room: None,
            measured_at: 0,
            is_tight: false,
            room_for_rewrite: 0,
        }
    }

    pub fn is_answering(&self) -> bool {
        self.state == StreamState::Answering
    }

    pub fn is_waiting(&self) -> bool {
        self.is_answering() && self.has_unacknowledged()
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.unacknowledged.is_empty()
    }

    pub fn is_attached(&self) -> bool {
        matches!(self.state, StreamState::Answering | StreamState::Silent)
    }

    pub fn store(&self) -> Option<usize> {
        self.share.map(|(store, _)| store)
    }

    /// Its store, if its batch of that epoch goes there.
    pub fn store_for(&self, epoch: Epoch) -> Option<usize> {
        self.share
            .filter(|(_, share)| matches!(*share, PlaceInStore::Joined(from) if from <= epoch))
            .map(|it| it.0)
    }

    /// What it has not been counted for is to be sent again.
    pub fn leave_tenure(&mut self) {
        self.share.iter_mut().for_each(|(_, share)| *share = PlaceInStore::Waiting);
        let packed = self.unacknowledged.extract_if(.., |sent| sent.is_packed);
        self.next = packed.map(|sent| sent.epoch).fold(self.next, Epoch::min);
    }

    pub fn attach(&mut self) {
        let (state, &mut MemberStream { sent, room, room_for_rewrite, .. }) =
            (StreamState::Answering, &mut *self);
        *self = MemberStream {
            state,
            sent,
            sent_before: sent,
            room,
            room_for_rewrite,
            ..MemberStream::new(self.member)
        };
    }

    /// Marks the stream as broken. Returns false if it already was.
    pub fn break_off(&mut self) -> bool {
        let attached = self.is_attached();
        if attached {
            // It is told at the next check.
            (self.state, self.owes_since) = (StreamState::Broken, Time(0));
            self.leave_tenure();
            self.share = None;
        }
        attached
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        // Its grants would queue behind all that a narrow line has yet to carry.
        let is_on_narrow_line = |oldest: &Dealt| {
            let overdue_at = oldest.at + cx.settings.timing.suspect_after;
            cx.now > overdue_at && cx.outbox.narrow_at(self.member) > overdue_at
        };
        self.is_answering()
            && !self.unacknowledged.first().is_some_and(is_on_narrow_line)
            && (self.unacknowledged.len() as u64) < cx.settings.limits.epochs_in_flight.max(1)
            && self.unacknowledged.iter().map(|sent| sent.bytes).sum::<usize>() < QUEUE_BYTES / 2
    }

    /// Whether it has stored all that it was sent, and has not heard of this trim.
    pub fn has_missed(&self, log_start: Epoch) -> bool {
        self.is_answering() && !self.has_unacknowledged() && self.log_start < log_start
    }

    /// A member in a store writes nothing, so it measures its room only when it follows that. Returns whether it should now.
    pub fn is_due_to_measure(&mut self, cx: &Context, written: u64, is_trimmed: bool) -> bool {
        let Some(DiskRoom::Left(RoomLeft { free, log, .. })) = self.room else { return false };
        let is_due = written - self.measured_at > free / 32 || is_trimmed && is_short(cx, free, log);
        self.measured_at = if is_due { written } else { self.measured_at };
        is_due
    }

    pub fn tell_of_trim(&mut self, cx: &mut Context, progress: Progress) {
        if self.room == Some(DiskRoom::Spent) && self.is_attached() && self.log_start < progress.log_start {
            self.log_start = progress.log_start;
            cx.send(self.member, ToLogServer::Trim(Box::new(progress)));
        }
    }

    pub fn note_sent(&mut self, dealt: Dealt, log_start: Epoch) {
        let Dealt { epoch, at: now, .. } = dealt;
        // It may hold an older batch already, and would then write nothing.
        if epoch > self.sent_before || dealt.is_packed {
            self.log_start = log_start;
        }
        if self.unacknowledged.is_empty() {
            self.owes_since = now;
        }
        self.unacknowledged.push(dealt);
        (self.next, self.sent) = (epoch.next(), self.sent.max(epoch));
    }

    pub fn note_stored(&mut self, now: Time, epochs: &[Epoch]) {
        self.unacknowledged.retain(|sent| !epochs.contains(&sent.epoch));
        self.is_deaf = false;
        // Only a hello answers the news of a break. An idle hub checks once, and must tell it then.
        if self.state != StreamState::Broken {
            self.owes_since = now;
        }
        if self.state == StreamState::Silent {
            self.state = StreamState::Answering;
        }
    }

    pub fn check(&mut self, cx: &mut Context) {
        let timeout = cx.settings.timing.suspect_after;
        if cx.now < self.owes_since + timeout / 2 {
            return;
        }
        if self.state == StreamState::Broken {
            self.owes_since = cx.now;
            cx.send(self.member, ToLogServer::Broken);
        } else if self.has_unacknowledged() {
            let is_silent = cx.watch(self.member, timeout / 2) >= timeout || self.is_deaf;
            if is_silent && self.is_answering() {
                cx.reached(Rare::MemberFellSilent);
            }
            self.state = if is_silent { StreamState::Silent } else { StreamState::Answering };
        }
    }
}
