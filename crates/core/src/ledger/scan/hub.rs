//! A hub's part: it chooses each page's round, and keeps its cell's snapshots. What is over a limit waits here.

use super::{Page, Scan, pin_of, snapshot_cursor};
use crate::io::Io;
use crate::ledger::message::{Answer, Question, Read, Scanning};
use crate::planted::Bug;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Snapshots of one cell at once, and its pages on their way, at most.
const MAX_SNAPSHOTS: usize = 16;
const MAX_READS: usize = 16;
/// A snapshot that is left alone for this long is dropped.
const SNAPSHOT_IDLE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(in crate::ledger) struct Walks {
    snapshots: BTreeMap<u32, Snapshot>,
    /// Questions that would begin a snapshot, oldest first.
    starts: VecDeque<(NodeId, Question)>,
    /// All others, each with the round that was open when it came.
    pages: VecDeque<(NodeId, Question, Round)>,
    reads: usize,
    /// The last round that a page waits for.
    pub wanted: Round,
}

pub(in crate::ledger) struct Snapshot {
    pub asker: NodeId,
    round: Round,
    next: ObjectId,
    pages: u32,
    expires: Time,
}

impl Walks {
    pub(super) fn enqueue(&mut self, asker: NodeId, question: Question, closed: Round) {
        match question.scan {
            Scan::Snapshot => self.starts.push_back((asker, question)),
            _ => self.pages.push_back((asker, question, closed.next())),
        }
    }

    pub(super) fn tick(&mut self, io: &mut Io, view: &View, closed: Round) -> Time {
        let now = io.now;
        self.end(io, view, |_, snapshot| snapshot.expires <= now);
        while self.snapshots.len() < MAX_SNAPSHOTS
            && let Some((asker, question)) = self.starts.pop_front()
        {
            let cursor = self.begin(io, view, asker, closed.next());
            let question = Question { scan: Scan::SnapshotFrom { cursor }, ..question };
            self.pages.push_back((asker, question, closed.next()));
        }
        while self.reads < MAX_READS
            && let Some((asker, question, open)) = self.pages.pop_front()
        {
            self.read(io, view, asker, question, open);
        }
        self.snapshots.values().map(|snapshot| snapshot.expires).min().unwrap_or(Time::NEVER)
    }

    /// Returns the new snapshot's first cursor.
    fn begin(&mut self, io: &mut Io, view: &View, asker: NodeId, round: Round) -> u64 {
        // Random, so that a cursor from another view finds nothing.
        let mut pins = std::iter::repeat_with(|| io.rng.u32(..));
        let pin = pins.find(|pin| !self.snapshots.contains_key(pin)).expect("the draws have no end");
        let expires = io.now + SNAPSHOT_IDLE;
        self.snapshots.insert(pin, Snapshot { asker, round, next: ObjectId(0), pages: 0, expires });
        view.cells.iter().for_each(|cell| io.send(cell.hub, Scanning::Pin(pin, round)));
        snapshot_cursor(pin, 0)
    }

    fn read(&mut self, io: &mut Io, view: &View, asker: NodeId, question: Question, open: Round) {
        let Question { id, scan, max_objects } = question;
        let place = match scan {
            Scan::Live { cursor } if io.planted(Bug::ScanWithoutRound) => {
                Some((ObjectId(cursor), Round(0), None))
            }
            Scan::Live { cursor } => Some((ObjectId(cursor), open, None)),
            Scan::SnapshotFrom { cursor } => (self.snapshots.get(&pin_of(cursor)))
                .filter(|snapshot| cursor == snapshot_cursor(pin_of(cursor), snapshot.pages))
                .map(|snapshot| (snapshot.next, snapshot.round, Some(pin_of(cursor)))),
            Scan::Snapshot => unreachable!("a snapshot is begun before it is read"),
        };
        let Some((from, after, pin)) = place else {
            return io.send_now(asker, Answer { id, pin: None, page: None });
        };
        (self.reads, self.wanted) = (self.reads + 1, self.wanted.max(after));
        let read =
            Read { asker, id, hub: io.me, start: from, from, max_objects, after, pin, found: Vec::new() };
        io.send_now(view.home_of(from), Scanning::Read(Box::new(read)));
    }

    pub(super) fn answer(&mut self, io: &mut Io, view: &View, read: &Read, page: Option<Box<Page>>) {
        self.reads = self.reads.saturating_sub(1);
        let page = page.and_then(|page| self.turn_page(io, view, read, *page));
        io.send_now(read.asker, Answer { id: read.id, pin: read.pin, page });
    }

    /// Gives a snapshot's page the snapshot's cursor, in place of the next id.
    fn turn_page(&mut self, io: &mut Io, view: &View, read: &Read, mut page: Page) -> Option<Page> {
        let Some(pin) = read.pin else { return Some(page) };
        let snapshot = self.snapshots.get_mut(&pin).filter(|snapshot| snapshot.next == read.start)?;
        match &mut page.cursor {
            Some(cursor) => {
                (snapshot.next, snapshot.pages) = (ObjectId(*cursor), snapshot.pages.wrapping_add(1));
                snapshot.expires = io.now + SNAPSHOT_IDLE;
                *cursor = snapshot_cursor(pin, snapshot.pages);
            }
            None => self.end(io, view, |number, _| number == pin),
        }
        Some(page)
    }

    pub fn end(&mut self, io: &mut Io, view: &View, is_over: impl Fn(u32, &Snapshot) -> bool) {
        for (pin, _) in self.snapshots.extract_if(.., |&pin, snapshot| is_over(pin, snapshot)) {
            view.cells.iter().for_each(|cell| io.send(cell.hub, Scanning::Unpin(pin)));
        }
    }
}
