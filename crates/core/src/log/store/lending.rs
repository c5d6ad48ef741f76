//! A member's side of a loan: its hub writes the rest of its open segment, and then the next. See `journal/lending.md`.
//!
//! Invariant: the hub counts a record only once its receipt is with the member's driver. So a member that has ended its
//! loans and read their receipts lists all that was ever counted.
//!
//! Invariant: nothing is written to a segment that a hub may still write to under an earlier loan.
//!
//! Invariant: no hub writes over a record that a start would list. Its write may land after that start. So no page is
//! lent that may hold a batch which the log still needs, whether or not the index knows of it.

use super::FragmentStore;
use super::pen::{Pen, READINGS_IN_A_SEGMENT, Receipt};
use super::record::{Key, Listing};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, LoanId, Op, OpId, YES};
use crate::types::messages::ToFanout;
use crate::types::planted::Bug;
use crate::types::{Epoch, Incarnation, Rare, Time};

#[derive(Default)]
pub(super) struct Lending {
    /// That of the open segment, and perhaps that of the next.
    loans: Vec<Loan>,
    count: u64,
    /// The operations that read receipts, and the one that also ends the loans.
    collecting: Vec<OpId>,
    recalling: Option<OpId>,
    /// Loans that were recalled while being made, by that operation. The driver may not have known them yet.
    unwanted: Vec<(OpId, LoanId)>,
    /// Whether the hub has been told of the present loans.
    is_announced: bool,
    /// Segments that a hub may still have, each with the operation that asks. None is free meanwhile.
    doubtful: Vec<(u32, Option<OpId>)>,
    /// After a loan that came to nothing, the member writes for itself until then.
    not_before: Time,
}

struct Loan {
    id: LoanId,
    segment: u32,
    /// The hub is told once this is done.
    making: Option<OpId>,
    /// The hub has been told, and has not said that it will write no more.
    is_in_use: bool,
}

impl FragmentStore {
    /// Whether the hub is to write all that this member has not acknowledged, even what it has sent already.
    pub fn is_lent(&self) -> bool {
        !self.is_recalling() && self.lending.loans.first().is_some_and(|loan| loan.is_in_use)
    }

    /// Whether the hub may have counted batches that the index does not list yet, under loans that are ending.
    pub fn is_recalling(&self) -> bool {
        self.lending.recalling.is_some()
    }

    /// Lends the open segment, or the next one, if it is time.
    pub fn lend(&mut self, cx: &mut Context, hub: Incarnation) {
        let segment = match &self.lending.loans[..] {
            [] if self.writing.is_none() && cx.now >= self.lending.not_before => {
                self.label_is_due |= self.segments.shun_strays(cx);
                // A record that has no receipt may lie where the next will go. The member itself writes over that.
                let may_have_late = self.synced.is_some_and(|(synced, _)| synced.serial < self.label.serial);
                self.label_is_due |= may_have_late && !cx.planted(Bug::LendOverLateRecord);
                if self.label_is_due || !self.owns_its_segments(cx) || !self.marks.make_whole(cx) {
                    return;
                }
                self.segments.prepare(cx);
                let room = (cx.settings.limits.segment_bytes / READINGS_IN_A_SEGMENT).max(ALIGN as u64);
                self.segments.end().map(|(segment, _)| segment).filter(|_| self.segments.has_room(cx, room))
            }
            [_] if self.is_lent() => self.segments.next_to_lend(cx),
            _ => None,
        };
        let Some(segment) = segment else { return };
        let from = self.segments.end().filter(|&(open, _)| open == segment).map_or(0, |(_, offset)| offset);
        debug_assert!(
            self.index.values().all(|place| place.segment != segment || place.end() <= from),
            "a page is lent that holds a listed batch"
        );
        self.segments.retain(segment);
        self.lending.count += 1;
        let (id, len) = (LoanId(cx.incarnation, self.lending.count), cx.settings.limits.segment_bytes);
        let making = Some(cx.disk(File::Segment(segment), Op::Lend { loan: id, hub, len }));
        self.lending.loans.push(Loan { id, segment, making, is_in_use: false });
    }

    /// Reads what receipts there are.
    pub fn collect(&mut self, cx: &mut Context) {
        if self.is_lent() {
            self.lending.collecting.push(self.lending.collect(cx, false));
        }
    }

    /// Ends all loans. This is a lender's seal.
    pub fn recall(&mut self, cx: &mut Context) {
        if !self.lending.loans.is_empty() && !self.is_recalling() {
            let unmade =
                self.lending.loans.iter_mut().filter_map(|loan| Some((loan.making.take()?, loan.id)));
            self.lending.unwanted.extend(unmade);
            self.lending.recalling = Some(self.lending.collect(cx, !cx.planted(Bug::LeaveLoanOpen)));
        }
    }

    /// The hub has no write under way, and will make no more under that loan or the next.
    pub fn take_back(&mut self, cx: &mut Context, id: LoanId) {
        if self.lending.loans.iter().any(|loan| loan.id == id) {
            cx.reached(Rare::HubReturnsLoan);
            self.lending.loans.iter_mut().for_each(|loan| loan.is_in_use = false);
            self.lending.not_before = cx.now + cx.settings.timing.suspect_after;
            self.recall(cx);
        }
    }

    /// The batches that these receipts are for.
    pub fn receipted(receipts: &[u8]) -> impl Iterator<Item = Key> {
        Receipt::read_all(receipts).into_iter().flat_map(|receipt| receipt.entry.keys)
    }

    /// Returns what to tell the hub, which has yet to hear that these epochs are `synced`.
    pub fn lending_done(
        &mut self,
        cx: &mut Context,
        op: OpId,
        answer: &[u8],
        synced: &[Epoch],
    ) -> Option<ToFanout> {
        let lending = &mut self.lending;
        if lending.collecting.extract_if(.., |collect| *collect == op).next().is_some() {
            self.take_receipts(cx, answer);
        } else if lending.recalling == Some(op) {
            self.take_receipts(cx, answer);
            self.finish_recall(cx);
        } else if let Some(place) = lending.unwanted.iter().position(|&(making, _)| making == op) {
            let (_, loan) = lending.unwanted.remove(place);
            cx.disk(File::Lent, Op::Collect { loans: vec![loan], ends: true });
        } else if let Some(place) = lending.doubtful.iter().position(|&(_, asking)| asking == Some(op)) {
            let (segment, _) = lending.doubtful.remove(place);
            if answer == [YES] && !cx.planted(Bug::ReuseBorrowedSegment) {
                cx.reached(Rare::HubKeepsSegment);
                self.segments.give_up(segment);
            }
            self.segments.release(segment);
            self.segments.shed(cx);
        } else if let Some(place) = lending.loans.iter().position(|loan| loan.making == Some(op)) {
            if answer == [YES] {
                return Some(self.announce(cx, place, synced));
            }
            cx.reached(Rare::SegmentCannotBeLent);
            lending.not_before = cx.now + cx.settings.timing.suspect_after;
            self.recall(cx);
        }
        None
    }

    /// An operation on a segment that holds up the next record.
    pub(super) fn awaited_by_lending(&self) -> Option<OpId> {
        let asking = self.lending.doubtful.iter().filter_map(|&(_, asking)| asking);
        asking.chain(self.lending.loans.iter().filter_map(|loan| loan.making)).next()
    }

    /// Whether no hub can write to a segment that is open or free. It finds out as late as it can, since a hub that lives
    /// soon lets go.
    pub(super) fn owns_its_segments(&mut self, cx: &mut Context) -> bool {
        for (segment, asking) in &mut self.lending.doubtful {
            asking.get_or_insert_with(|| cx.disk(File::Segment(*segment), Op::IsBorrowed));
        }
        self.lending.loans.is_empty() && self.lending.doubtful.is_empty()
    }

    /// A hub that has had these segments may have written one more record than is known of, or may yet.
    pub(super) fn allow_for_late_record(&mut self, cx: &Context, segments: &[u32]) {
        self.label = self.label.next();
        segments.iter().for_each(|&segment| self.segments.suspect_strays(segment));
        // That record may open the next segment, with a listing that leaves out whatever is added to this one.
        let is_outrun = |(open, _)| segments.iter().any(|&segment| segment != open);
        if self.segments.end().is_some_and(is_outrun) && !cx.planted(Bug::WriteBehindLateListing) {
            self.segments.close();
        }
    }

    pub(super) fn doubt(&mut self, segment: u32) {
        self.segments.retain(segment);
        self.lending.doubtful.push((segment, None));
    }

    fn announce(&mut self, cx: &mut Context, place: usize, synced: &[Epoch]) -> ToFanout {
        self.lending.is_announced = true;
        let loan = &mut self.lending.loans[place];
        (loan.making, loan.is_in_use) = (None, true);
        let (loan, segment) = (loan.id, loan.segment);
        if place > 0 {
            return ToFanout::LendNext { after: self.lending.loans[0].id, loan, segment };
        }
        self.queue.clear();
        let len = cx.settings.limits.segment_bytes - ALIGN as u64;
        let (_, offset) = self.segments.end().expect("the open segment is lent");
        assert!(offset <= len, "a mark would be written over a record");
        let pen = Pen {
            loan,
            owner: cx.me,
            label: self.label,
            listing: self.listing.clone().expect("a segment is open"),
            offset: offset as u32,
            len: len as u32,
            next: None,
            synced: synced.to_vec(),
            // Members fill their segments in step, and must not all make their next at one moment.
            unread: (0, cx.rng.u64(..=len / READINGS_IN_A_SEGMENT)),
        };
        ToFanout::Lend(postcard::to_stdvec(&pen).expect("it is plain data").into())
    }

    fn take_receipts(&mut self, cx: &mut Context, receipts: &[u8]) {
        let log_start = self.synced_progress().log_start;
        for Receipt { label, segment, entry } in Receipt::read_all(receipts) {
            if segment != self.lending.loans[0].segment {
                let full = self.lending.loans.remove(0);
                cx.disk(File::Lent, Op::Collect { loans: vec![full.id], ends: true });
                self.segments.release(full.segment);
                let listing = self.listing.insert(Listing::opened_by(label, segment));
                self.segments.open_at(cx, segment, listing.serial);
            }
            let (_, offset) = self.segments.end().expect("the open segment is lent");
            self.segments.append(entry.offset + u64::from(entry.len) - offset);
            self.label.serial = label.serial;
            self.label.progress.merge(label.progress);
            self.note_written(label, segment, entry);
        }
        self.trim_beyond(cx, log_start);
    }

    fn finish_recall(&mut self, cx: &Context) {
        self.lending.recalling = None;
        let loans = std::mem::take(&mut self.lending.loans);
        if std::mem::take(&mut self.lending.is_announced) {
            self.allow_for_late_record(cx, &Vec::from_iter(loans.iter().map(|loan| loan.segment)));
        }
        for loan in loans {
            if loan.is_in_use {
                self.doubt(loan.segment);
            }
            self.segments.release(loan.segment);
        }
    }
}

impl Lending {
    /// The later loan goes first. Else a receipt of it might be read, and the last of the earlier one missed.
    fn collect(&self, cx: &mut Context, ends: bool) -> OpId {
        let loans = self.loans.iter().rev().map(|loan| loan.id).collect();
        cx.disk(File::Lent, Op::Collect { loans, ends })
    }
}
