//! A hub's side of its members' loans: in each *round* it writes one record for each, and flushes their device once.
//!
//! Invariant: a lender is counted for an epoch only once it has taken the receipt. That alone keeps writes safe.
//!
//! Invariant: two marks must say that the lender had the epoch whole: the hub's, and one that the next round puts in the
//! lender's segment. The first outlasts that file, and the second the hub's disk.
//!
//! Invariant: it must also have been heard since the epoch was whole. So a hub that is cut off from its members
//! acknowledges nothing, though it has their files. A busy member speaks in every tick anyway, and any other is pinged.

use super::Fanout;
use super::member_stream::MemberStream;
use crate::context::Context;
use crate::log::store::{MarkFile, Pen};
use crate::types::disk::{ALIGN, File, LentWrite, LoanId, Op, OpId, YES};
use crate::types::messages::ToLogServer;
use crate::types::planted::Bug;
use crate::types::recovery_point::{Progress, ViewTag};
use crate::types::view::View;
use crate::types::{Epoch, Rare, Time};
use smallvec::SmallVec;
use std::time::Duration;

/// Beyond this a write costs more than a wake-up, and a round would hold up the hub. The member then writes for itself.
const LONGEST_RECORD: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Rounds {
    current: Option<Round>,
    last_took: Duration,
    /// Whether any lender has batches that are not written, and any that are written and not counted.
    pub has_unwritten: bool,
    has_uncounted: bool,
}

struct Round {
    op: OpId,
    began: Time,
    /// Each write's member, by its place in the cell, and its loan.
    writes: Vec<(usize, LoanId, Written)>,
}

/// With the last epoch.
enum Written {
    Record(Epoch),
    Mark(Epoch),
}

impl Rounds {
    pub fn under_way(&self) -> Option<(OpId, Time)> {
        self.current.as_ref().map(|round| (round.op, round.began))
    }

    /// How long the last round took, or the one under way if that is longer.
    pub fn latest(&self, now: Time) -> Duration {
        self.last_took.max(now - self.under_way().map_or(now, |(_, began)| began))
    }
}

impl Fanout {
    pub(super) fn borrow(&mut self, cx: &mut Context, member: usize, pen: Pen) {
        let stream = &mut self.streams[member];
        if !stream.may_lend {
            return cx.send_now(stream.member, ToLogServer::Returned(pen.loan));
        }
        let unwritten =
            stream.unacknowledged.iter().map(|sent| sent.epoch).filter(|&epoch| epoch > stream.written);
        stream.written =
            unwritten.take_while(|epoch| pen.synced.contains(epoch)).last().unwrap_or(stream.written);
        (stream.pen, stream.is_returning) = (Some(Box::new(pen)), false);
        self.rounds.has_unwritten = true;
    }

    pub fn disk_done(
        &mut self,
        cx: &mut Context,
        tag: ViewTag,
        marks: &mut MarkFile,
        op: OpId,
        answers: &[u8],
    ) {
        if let Some(round) = self.rounds.current.take_if(|round| round.op == op) {
            self.end_round(cx, tag, marks, round, answers);
        }
        for (lender, (_, epoch)) in marks.synced.held_by_each(cx.me).filter(|(_, key)| key.0 == tag) {
            if let Ok(member) = self.streams.binary_search_by_key(&lender, |stream| stream.member)
                && self.streams[member].marked < epoch
            {
                (self.streams[member].marked, self.rounds.has_uncounted) = (epoch, true);
            }
        }
    }

    fn end_round(
        &mut self,
        cx: &mut Context,
        tag: ViewTag,
        marks: &mut MarkFile,
        round: Round,
        answers: &[u8],
    ) {
        (self.rounds.last_took, self.rounds.has_uncounted) = (cx.now - round.began, true);
        let progress = self.progress();
        for ((member, loan, written), &answer) in round.writes.into_iter().zip(answers) {
            let stream = &mut self.streams[member];
            let Some(pen) = stream.pen.as_ref().filter(|pen| pen.loan == loan) else { continue };
            if answer != YES && !cx.planted(Bug::CountWithoutReceipt) {
                stream.return_loan(cx, progress);
                continue;
            }
            let last = match written {
                Written::Record(last) => last,
                Written::Mark(last) => {
                    stream.self_marked = last;
                    if stream.is_returning {
                        stream.return_loan(cx, progress);
                    }
                    continue;
                }
            };
            (stream.written, self.rounds.has_unwritten) = (last, true);
            marks.note_lent(stream.member, (tag, last));
            // The hub's own log sets the pace of its checkpoints.
            if pen.has_much_unread() || stream.member == cx.me {
                stream.tell_to_collect(cx, self.rounds.last_took);
            }
        }
    }

    pub(super) fn write_for_lenders(&mut self, cx: &mut Context, view: &View) {
        if std::mem::take(&mut self.rounds.has_uncounted) {
            (0..self.streams.len()).for_each(|member| self.count_lender(cx, view, member));
        }
        if self.rounds.current.is_some() || !std::mem::take(&mut self.rounds.has_unwritten) {
            return;
        }
        let (tag, progress) = (ViewTag::of(view), self.progress());
        let (mut writes, mut lent) = (Vec::new(), Vec::new());
        for (member, stream) in self.streams.iter_mut().enumerate() {
            if let Some((write, last)) = stream.next_write(cx, tag, progress) {
                self.rounds.has_unwritten |= last.next() < stream.next;
                writes.push((member, write.loan, Written::Record(last)));
                lent.push(write);
            }
            if let Some(pen) = stream.pen.as_ref().filter(|_| stream.self_marked < stream.written) {
                writes.push((member, pen.loan, Written::Mark(stream.written)));
                lent.push(pen.mark(cx.settings.disk_salt, (tag, stream.written)));
                cx.note_copied(ALIGN);
            }
        }
        if writes.iter().any(|(.., written)| matches!(written, Written::Record(_))) {
            cx.reached(Rare::HubWritesForMembers);
        }
        if !writes.is_empty() {
            let op = cx.disk(File::Borrowed, Op::WriteLent(lent));
            self.rounds.current = Some(Round { op, began: cx.now, writes });
        }
    }

    /// When rounds have paused, or are slow, lenders hear of the last ones.
    pub(super) fn update_lenders(&mut self, cx: &mut Context) {
        for stream in &mut self.streams {
            let is_still = std::mem::replace(&mut stream.written_at_check, stream.written) == stream.written;
            if is_still && stream.has_unread_receipts() {
                stream.tell_to_collect(cx, self.rounds.last_took);
            }
        }
    }

    fn count_lender(&mut self, cx: &mut Context, view: &View, member: usize) {
        let stream = &self.streams[member];
        let written = stream.unacknowledged.iter().take_while(|sent| sent.epoch <= stream.written);
        let heard = written.clone().take_while(|sent| stream.is_heard(cx, sent.at));
        let is_marked = |&epoch: &Epoch| epoch <= stream.marked.min(stream.self_marked);
        let marked = heard.clone().map(|sent| sent.epoch).take_while(is_marked);
        let epochs: SmallVec<[Epoch; 2]> = marked.collect();
        if written.count() > heard.count() {
            self.rounds.has_uncounted = true;
            self.streams[member].ping(cx);
        }
        if !epochs.is_empty() {
            self.count(cx, view, member, &epochs);
        }
    }
}

impl MemberStream {
    pub fn has_unread_receipts(&self) -> bool {
        self.pen.is_some() && self.told < self.written
    }

    /// Makes sure that the member will be heard after the last epoch that was dealt to it.
    pub fn ping(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.pinged_before, self.next) < self.next && self.member != cx.me {
            cx.send_if(!cx.outbox.pace.is_in_step(), self.member, ToLogServer::Ping);
        }
    }

    fn is_heard(&self, cx: &Context, since: Time) -> bool {
        let is_heard = || cx.outbox.peers.heard_at(self.member) > since && !self.is_deaf;
        self.member == cx.me || is_heard() || cx.planted(Bug::CountUnheardLender)
    }

    /// Also returns the write's last epoch.
    fn next_write(
        &mut self,
        cx: &mut Context,
        tag: ViewTag,
        progress: Option<Progress>,
    ) -> Option<(LentWrite, Epoch)> {
        let pen = self.pen.as_mut()?;
        let mut unwritten = self.unacknowledged.iter().filter(|sent| sent.epoch > self.written).peekable();
        unwritten.peek()?;
        let (mut bytes, loan) = (0, pen.loan);
        let fitting = unwritten.map_while(|sent| {
            bytes += sent.bytes;
            Some(((tag, sent.epoch), sent.batch.clone().filter(|_| bytes <= LONGEST_RECORD)?))
        });
        let batches: SmallVec<[_; 2]> = fitting.collect();
        let last = batches.last().map(|&((_, epoch), _)| epoch);
        let write = last.and_then(|_| pen.write(cx.settings.disk_salt, progress, &batches));
        match &write {
            Some(write) => cx.note_copied(write.data.len()),
            None if self.self_marked < self.written => (pen.loan, self.is_returning) = (loan, true),
            None => self.return_loan(cx, progress),
        }
        write.zip(last)
    }

    /// Only with no write under way.
    fn return_loan(&mut self, cx: &mut Context, progress: Option<Progress>) {
        let Some(pen) = self.pen.take() else { return };
        cx.send_now(self.member, ToLogServer::Returned(pen.loan));
        self.written = self.written.min(self.self_marked);
        for sent in self.unacknowledged.iter().filter(|sent| sent.epoch > self.written) {
            let (epoch, batch) = (sent.epoch, sent.batch.clone().expect("a lender's batches are kept"));
            cx.send_now(self.member, ToLogServer::Store { epoch, batch, progress: progress.map(Box::new) });
        }
    }

    fn tell_to_collect(&mut self, cx: &mut Context, round: Duration) {
        self.pen.iter_mut().for_each(|pen| pen.note_read());
        self.told = self.written;
        let round_us = round.as_micros().try_into().unwrap_or(u32::MAX);
        cx.send(self.member, ToLogServer::Collect { round_us });
    }
}
