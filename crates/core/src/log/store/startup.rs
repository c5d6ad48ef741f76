//! Learning at a start what the disk holds, without reading all of it.
//!
//! Each segment opens with a list of what the one before it holds. So it is enough to read the first pages of
//! each, and the whole of those that nothing lists: usually the newest and a spare. What is only listed may be
//! corrupt, so it counts toward being caught up only once it has been read back: the *audit*.
//!
//! A batch that was repaired is there twice, and no listing tells which copy is intact, or newer: a repair may have its
//! own segment open beside the main one. So both segments are read whole, and the newest intact record counts.

use super::Reading;
use super::record::{DiskRecord, Key, Label, Listing, OtherVersion};
use crate::context::Context;
use crate::types::disk::{ALIGN, OpId};
use crate::types::planted::Bug;
use std::collections::{BTreeMap, BTreeSet};

/// An opening record that is longer than this only costs two segments their shortcut.
const OPENING_BYTES: u64 = 8 * ALIGN as u64;

#[derive(Default)]
pub(super) struct StartupScan {
    reading: Option<(Reading, StartupStep)>,
    /// Segments and their lengths: those not looked at yet, and those that may have to be read whole.
    unopened: Vec<(u32, u64)>,
    opened: Vec<(u32, u64)>,
    /// The serial number of each segment's opening record.
    pub serials: BTreeMap<u32, u64>,
    /// By segment and serial number, since a listing may be of a segment's earlier use.
    listings: BTreeMap<(u32, u64), Listing>,
    /// The lengths of the segments that are only listed.
    listed: BTreeMap<u32, u64>,
    /// The serial numbers of the records that have been read, by segment and offset.
    record_serials: BTreeMap<(u32, u64), u64>,
    /// The batches that are in several segments, once all are listed.
    doubles: Option<BTreeSet<Key>>,
    pub findings: StartupFindings,
}

#[derive(Default)]
pub(super) struct StartupFindings {
    pub listings: Vec<Listing>,
    /// The segments whose listings were taken on trust.
    pub unaudited: BTreeSet<u32>,
    /// The newest label, and its segment.
    pub label: Option<(Label, u32)>,
    /// The newest batch that a hub of format 30 has marked. One in a listed segment would say no more than the listing.
    pub lent_mark: Option<Key>,
}

enum StartupStep {
    Opening(u32, u64),
    Whole(u32),
}

impl StartupScan {
    pub fn new(cx: &mut Context, segments: Vec<(u32, u64)>) -> StartupScan {
        let mut startup = StartupScan { unopened: segments, ..StartupScan::default() };
        startup.read_next(cx);
        startup
    }

    pub fn is_done(&self) -> bool {
        self.reading.is_none()
    }

    pub fn next_piece(&self) -> Option<OpId> {
        self.reading.as_ref()?.0.next_piece()
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, pages: &[u8]) -> Result<(), OtherVersion> {
        let Some((reading, step)) = self.reading.take_if(|(reading, _)| reading.ends_with(op, pages)) else {
            return Ok(());
        };
        let records = reading.records(cx)?;
        match step {
            // Zeros here do not prove that the segment was never used: they may be damage.
            StartupStep::Opening(segment, len) => {
                self.opened.push((segment, len));
                if let Some(opening) = records.into_iter().next().filter(|record| record.offset == 0) {
                    self.serials.insert(segment, opening.label.serial);
                    self.listings.extend(opening.previous.map(|list| ((list.segment, list.serial), list)));
                }
            }
            StartupStep::Whole(segment) => {
                self.findings.lent_mark = self.findings.lent_mark.max(reading.lent_mark(cx));
                let newest = records.iter().map(|record| (record.label, segment)).chain(self.findings.label);
                self.findings.label = newest.max_by_key(|(label, _)| label.serial);
                // What is older than its opening record is left over from an earlier use.
                let serial = self.serials.get(&segment).copied().unwrap_or(0);
                let current = records.iter().filter(|record| record.label.serial >= serial);
                let serials = current.clone().map(|it| ((segment, it.offset as u64), it.label.serial));
                self.record_serials.extend(serials);
                let records = current.map(DiskRecord::entry).collect();
                self.findings.listings.push(Listing { segment, serial, records });
            }
        }
        self.read_next(cx);
        Ok(())
    }

    fn read_next(&mut self, cx: &mut Context) {
        let mut read = |segment, len| Reading::begin(cx, segment, 0, len, Vec::new());
        if let Some((segment, len)) = self.unopened.pop() {
            self.reading = Some((read(segment, OPENING_BYTES), StartupStep::Opening(segment, len)));
            return;
        }
        while let Some((segment, len)) = self.opened.pop() {
            let listing =
                self.serials.get(&segment).and_then(|&serial| self.listings.remove(&(segment, serial)));
            let Some(listing) = listing else {
                self.reading =
                    Some((read(segment, len.next_multiple_of(ALIGN as u64)), StartupStep::Whole(segment)));
                return;
            };
            self.findings.listings.push(listing);
            self.findings.unaudited.insert(segment);
            self.listed.insert(segment, len);
        }
        if self.doubles.is_some() {
            self.drop_older_copies();
        } else if !cx.planted(Bug::TrustLaterSegment) {
            self.distrust_listings_of_doubles();
            self.read_next(cx);
        }
    }

    fn distrust_listings_of_doubles(&mut self) {
        let StartupFindings { listings, unaudited, .. } = &mut self.findings;
        let mut copies =
            Vec::from_iter(listings.iter().flat_map(|it| it.keys().map(|key| (key, it.segment))));
        copies.sort_unstable();
        copies.dedup();
        let doubles = copies.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0);
        let doubles = self.doubles.insert(doubles.collect());
        let is_in_doubt =
            |it: &mut Listing| it.keys().any(|key| doubles.contains(&key)) && unaudited.remove(&it.segment);
        self.opened
            .extend(listings.extract_if(.., is_in_doubt).map(|it| (it.segment, self.listed[&it.segment])));
    }

    fn drop_older_copies(&mut self) {
        let mut records = Vec::from_iter(self.findings.listings.iter_mut().flat_map(|listing| {
            let (segment, serials) = (listing.segment, &self.record_serials);
            listing.records.iter_mut().filter_map(move |it| Some((*serials.get(&(segment, it.offset))?, it)))
        }));
        records.sort_unstable_by_key(|&(serial, _)| std::cmp::Reverse(serial));
        let (doubles, mut seen) = (self.doubles.take().unwrap_or_default(), BTreeSet::new());
        for (_, record) in records {
            record.keys.retain(|key| !doubles.contains(key) || seen.insert(*key));
        }
    }
}
