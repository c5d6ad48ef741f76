//! A hub's part: it chooses each page's epoch, and keeps its cell's snapshots. What is over a limit waits
//! here.

use crate::context::Context;
use crate::types::feed::FeedPage;
use crate::types::line::UserId;
use crate::types::messages::{Answer, Question, Read, Scanning, Sought};
use crate::types::planted::Bug;
use crate::types::scan::{Page, Scan, Summary, snapshot_cursor, snapshot_of};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most snapshots that one cell may have open, and the most pages that it may have in flight.
const MAX_SNAPSHOTS: usize = 16;
const MAX_READS: usize = 16;
/// The homes are told only so much of a prefix.
const PREFIX_BYTES: usize = 256;
/// A snapshot that is left alone for this long is dropped.
const SNAPSHOT_IDLE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(in crate::log) struct Walks {
    snapshots: BTreeMap<u32, OpenSnapshot>,
    /// Questions that would begin a snapshot, by user and oldest first. The members' have no user.
    starts: BTreeMap<Option<UserId>, VecDeque<(NodeId, Question)>>,
    /// All others, each with the epoch that was open when it came.
    pages: VecDeque<(NodeId, Question, Epoch, Sought)>,
    reads: usize,
    /// The last epoch that a page waits for.
    pub wanted: Epoch,
}

pub(in crate::log) struct OpenSnapshot {
    pub asker: NodeId,
    user: Option<UserId>,
    epoch: Epoch,
    next: ObjectId,
    pages: u32,
    expires: Time,
}

impl Walks {
    pub(super) fn enqueue(&mut self, asker: NodeId, question: Question, closed: Epoch) {
        let sought = match question.scan {
            Scan::Snapshot | Scan::SnapshotOfRest { .. } | Scan::Count | Scan::Survey => {
                return self.starts.entry(question.user).or_default().push_back((asker, question));
            }
            Scan::Ended { from, before } => Sought::Ended { from, before },
            Scan::Live { .. } | Scan::SnapshotFrom { .. } | Scan::ByPrefix { .. } => Sought::All,
            Scan::Changes { .. } => unreachable!("the feed has readers of its own"),
        };
        self.pages.push_back((asker, question, closed.next(), sought));
    }

    pub(super) fn tick(&mut self, cx: &mut Context, view: &View, closed: Epoch) -> Time {
        let now = cx.now;
        self.end(cx, view, |_, snapshot| snapshot.expires <= now);
        while let Some((asker, question)) = self.next_start() {
            let cursor = self.begin(cx, view, asker, &question, closed.next());
            let sought = match question.scan {
                Scan::Snapshot | Scan::SnapshotOfRest { .. } => Sought::All,
                _ => Sought::Summary {
                    earlier: Summary::default(),
                    keeps_snapshot: question.scan == Scan::Survey,
                },
            };
            let question = Question { scan: Scan::SnapshotFrom { cursor }, ..question };
            self.pages.push_back((asker, question, closed.next(), sought));
        }
        while self.reads < MAX_READS
            && let Some((asker, question, open, sought)) = self.pages.pop_front()
        {
            self.read(cx, view, asker, question, open, sought);
        }
        self.snapshots.values().map(|snapshot| snapshot.expires).min().unwrap_or(Time::NEVER)
    }

    /// Whoever has fewest goes first. A user's guests get half of what the others leave.
    fn next_start(&mut self) -> Option<(NodeId, Question)> {
        let free = MAX_SNAPSHOTS - self.snapshots.len();
        let open = |user| self.snapshots.values().filter(|snapshot| snapshot.user == user).count();
        let has_room = |user: Option<UserId>| free > user.map_or(0, |_| open(user));
        let ready = self.starts.iter_mut().filter(|(user, queue)| !queue.is_empty() && has_room(**user));
        ready.min_by_key(|(user, _)| open(**user))?.1.pop_front()
    }

    /// Returns the new snapshot's first cursor.
    fn begin(
        &mut self,
        cx: &mut Context,
        view: &View,
        asker: NodeId,
        question: &Question,
        epoch: Epoch,
    ) -> u64 {
        // Random, so that a cursor from another view finds nothing.
        let mut ids = std::iter::repeat_with(|| cx.rng.u32(..));
        let snapshot_id =
            ids.find(|snapshot_id| !self.snapshots.contains_key(snapshot_id)).expect("the draws have no end");
        let (user, expires) = (question.user, cx.now + SNAPSHOT_IDLE);
        let next = if let Scan::SnapshotOfRest { first } = question.scan { first } else { ObjectId(0) };
        self.snapshots.insert(snapshot_id, OpenSnapshot { asker, user, epoch, next, pages: 0, expires });
        view.hubs().for_each(|hub| cx.send(hub, Scanning::BeginSnapshot(snapshot_id, epoch)));
        snapshot_cursor(snapshot_id, 0)
    }

    fn read(
        &mut self,
        cx: &mut Context,
        view: &View,
        asker: NodeId,
        question: Question,
        open: Epoch,
        sought: Sought,
    ) {
        let Question { id, scan, max_objects, .. } = question;
        let prefix = match &scan {
            Scan::ByPrefix { prefix, .. } => prefix[..prefix.len().min(PREFIX_BYTES)].to_vec(),
            _ => Vec::new(),
        };
        let place = match scan {
            Scan::Live { cursor } if cx.planted(Bug::ScanWithoutEpoch) => {
                Some((ObjectId(cursor), Epoch(0), None))
            }
            Scan::Live { cursor } | Scan::ByPrefix { cursor, of_snapshot: false, .. } => {
                Some((ObjectId(cursor), open, None))
            }
            Scan::SnapshotFrom { cursor } | Scan::ByPrefix { cursor, of_snapshot: true, .. } => {
                (self.snapshots.get(&snapshot_of(cursor)))
                    .filter(|snapshot| question.user.is_none() || snapshot.user == question.user)
                    .filter(|snapshot| cursor == snapshot_cursor(snapshot_of(cursor), snapshot.pages))
                    .map(|snapshot| (snapshot.next, snapshot.epoch, Some(snapshot_of(cursor))))
            }
            Scan::Ended { .. } => Some((ObjectId(0), open, None)),
            Scan::Snapshot
            | Scan::SnapshotOfRest { .. }
            | Scan::Count
            | Scan::Survey
            | Scan::Changes { .. } => {
                unreachable!("a snapshot is begun before it is read")
            }
        };
        let Some((from, after, snapshot_id)) = place else {
            return cx.send_now(asker, Answer { id, snapshot_id: None, page: None });
        };
        (self.reads, self.wanted) = (self.reads + 1, self.wanted.max(after));
        let read = Read {
            asker,
            id,
            hub: cx.me,
            start: from,
            from,
            max_objects: max_objects.max(1),
            after,
            snapshot_id,
            sought,
            prefix,
            found: Vec::new(),
        };
        cx.send_now(view.home_of(from), Scanning::Read(Box::new(read)));
    }

    pub(super) fn answer(&mut self, cx: &mut Context, view: &View, read: &Read, page: Option<Box<Page>>) {
        self.reads = self.reads.saturating_sub(1);
        let page = page.and_then(|page| self.turn_page(cx, view, read, *page));
        cx.send_now(read.asker, Answer { id: read.id, snapshot_id: read.snapshot_id, page });
    }

    /// Gives a snapshot's page the snapshot's cursor, in place of the next id.
    fn turn_page(&mut self, cx: &mut Context, view: &View, read: &Read, mut page: Page) -> Option<Page> {
        let Some(snapshot_id) = read.snapshot_id else { return Some(page) };
        let snapshot = self.snapshots.get_mut(&snapshot_id).filter(|snapshot| snapshot.next == read.start)?;
        let (next, date) = (view.feed.end_of(snapshot.epoch, snapshot.epoch), (cx.settings.appraiser.date)());
        page.feed = Some(Box::new(FeedPage::Commits { commits: Vec::new(), next, date, stops: Vec::new() }));
        match &mut page.cursor {
            Some(cursor) => {
                (snapshot.next, snapshot.pages) = (ObjectId(*cursor), snapshot.pages.wrapping_add(1));
                snapshot.expires = cx.now + SNAPSHOT_IDLE;
                *cursor = snapshot_cursor(snapshot_id, snapshot.pages);
            }
            None => self.end(cx, view, |number, _| number == snapshot_id),
        }
        Some(page)
    }

    /// If the asker is still there, it asks again in its next session.
    pub fn drop_all_of(&mut self, cx: &mut Context, view: &View, asker: NodeId) {
        self.starts.values_mut().for_each(|queue| queue.retain(|&(of, _)| of != asker));
        self.pages.retain(|&(of, ..)| of != asker);
        self.end(cx, view, |_, snapshot| snapshot.asker == asker);
    }

    pub fn end(&mut self, cx: &mut Context, view: &View, is_over: impl Fn(u32, &OpenSnapshot) -> bool) {
        for (snapshot_id, _) in
            self.snapshots.extract_if(.., |&snapshot_id, snapshot| is_over(snapshot_id, snapshot))
        {
            view.hubs().for_each(|hub| cx.send(hub, Scanning::EndSnapshot(snapshot_id)));
        }
    }
}
