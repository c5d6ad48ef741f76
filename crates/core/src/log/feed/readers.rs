//! A hub's part: it fetches each stretch of the feed once for all its readers, and gives each what concerns it.
//!
//! A reader that has caught up waits here, and its fetch at the homes, for an epoch that others cause.

use crate::context::Context;
use crate::log::chunks::{commits_in, is_ancient};
use crate::types::charge::Charge;
use crate::types::feed::{FeedPage, FeedPosition, FeedRefusal, FeedTopic, NotedCommit, Notes};
use crate::types::messages::{Answer, Chunks, Scanning};
use crate::types::planted::Bug;
use crate::types::scan::{Page, ScanId};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Rare, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Stretches that follow each other are joined up to this size, and any page may have it.
const JOINED_BYTES: usize = 1 << 20;
/// Beyond that, a page has so much room for each commit that its reader has asked for.
const ASKED_BYTES: usize = 256;
/// What a commit takes beside its notes, roughly.
const COMMIT_BYTES: usize = 64;
const MOST_STRETCHES: usize = 64;
/// So many fetches of the past may be under way. Those of the last few epochs wait for none of them.
const MOST_FETCHES: usize = 4;
const RECENT_EPOCHS: u64 = 16;
/// A reader is answered so often in the time after which its node would give up, even if nothing has changed.
const ANSWERS_IN_PATIENCE: u32 = 16;
/// How soon a reader whose link was full is looked at again.
const FULL_LINK_PAUSE: Duration = Duration::from_millis(5);
/// The lag is the greatest of this span and the one before.
const LAG_SPAN: Duration = Duration::from_secs(5);

/// One question of one reader.
pub(in crate::log) struct FeedReader {
    pub asker: NodeId,
    pub id: ScanId,
    pub topic: FeedTopic,
    pub most_commits: usize,
    pub _charge: Charge,
}

/// How far the hub has come.
#[derive(Clone, Copy)]
pub(in crate::log) struct Horizon {
    /// The view's first epoch.
    pub opening: Epoch,
    pub closed: Epoch,
    pub durable: Epoch,
}

#[derive(Default)]
pub(in crate::log) struct Readers {
    /// By the epoch that they need next.
    waiting: BTreeMap<Epoch, Vec<(FeedReader, FeedPosition)>>,
    /// The epochs that readers need next, or soon will, and for which no fetch has begun. Oldest first.
    unfetched: VecDeque<Epoch>,
    /// By their first epochs.
    fetches: BTreeMap<Epoch, ChunkFetch>,
    /// Oldest first.
    stretches: VecDeque<FeedStretch>,
    /// Those whose links had no room.
    put_off: Vec<(FeedReader, FeedPosition)>,
    /// Answers that are true only if the view still stands. Each waits for an epoch that was open when it was made.
    verdicts: VecDeque<(Epoch, FeedReader, FeedPage)>,
    /// The present that each asker was last told. Its subscribers hear of each step up to there, since one that leaves waits for that.
    presents: BTreeMap<NodeId, FeedPosition>,
    /// When all who wait are next answered.
    next_round: Option<Time>,
    lags: [(Time, u64); 2],
}

struct ChunkFetch {
    unanswered: usize,
    found: Option<Chunks>,
}

/// All the commits of some epochs.
struct FeedStretch {
    first: Epoch,
    last: Epoch,
    end: FeedPosition,
    commits: Vec<NotedCommit>,
    bytes: usize,
}

impl Readers {
    /// Without a position, the answer is only the present one.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        view: &View,
        at: Horizon,
        reader: FeedReader,
        after: Option<FeedPosition>,
    ) {
        let open = at.closed.next();
        let has_been_at = after.and_then(|after| view.feed.starts.has_been_at(after, at.opening));
        let verdict = match (view.feed.start_of(&reader.topic, at.opening), after) {
            (_, None) => {
                let present = view.feed.end_of(open, at.opening);
                self.presents.insert(reader.asker, present);
                page(cx, Vec::new(), present)
            }
            (_, Some(after))
                if after.era != view.feed.era || after.epoch > open || has_been_at == Some(false) =>
            {
                FeedPage::Refused(FeedRefusal::Foreign)
            }
            (None, _) => FeedPage::Refused(FeedRefusal::NotWatched),
            (Some(start), Some(after))
                if after.epoch < start || is_ancient(after.epoch, open) || has_been_at.is_none() =>
            {
                FeedPage::Refused(FeedRefusal::TooOld)
            }
            (Some(_), Some(after)) => return self.serve(cx, reader, after),
        };
        self.verdicts.push_back((open, reader, verdict));
    }

    pub fn wants_epoch(&self, closed: Epoch) -> bool {
        self.verdicts.back().is_some_and(|&(epoch, ..)| epoch > closed)
    }

    pub fn take_chunks(&mut self, cx: &mut Context, view: &View, opening: Epoch, mut chunks: Chunks) {
        let first = chunks.first;
        let Some(fetch) = self.fetches.get_mut(&first).filter(|_| chunks.through >= first) else {
            return cx.protocol_violation("a home has sent chunks that nobody asked for");
        };
        if let Some(earlier) = fetch.found.take() {
            let agree = if cx.planted(Bug::YieldBeforeEveryHome) { Epoch::max } else { Epoch::min };
            chunks.through = agree(chunks.through, earlier.through);
            chunks.has_dropped |= earlier.has_dropped;
            chunks.pieces.extend(earlier.pieces);
        }
        fetch.unanswered -= 1;
        if fetch.unanswered > 0 {
            fetch.found = Some(chunks);
            return;
        }
        self.fetches.remove(&first);
        let readers = self.waiting.remove(&first).unwrap_or_default();
        if chunks.has_dropped {
            cx.reached(Rare::ReaderOfChangesIsTooLate);
            let refusal = FeedPage::Refused(FeedRefusal::TooOld);
            return readers.into_iter().for_each(|(reader, _)| reader.answer(cx, refusal.clone()));
        }
        let commits = commits_in(&view.feed, opening, &chunks.pieces, chunks.through);
        let bytes = commits.iter().map(weight).sum();
        let end = view.feed.end_of(chunks.through, opening);
        self.keep(cx, FeedStretch { first, last: chunks.through, end, commits, bytes });
        readers.into_iter().for_each(|(reader, next)| self.serve(cx, reader, next));
    }

    #[inline]
    pub fn tick(&mut self, cx: &mut Context, view: &View, at: Horizon) -> Time {
        if self.next_round.is_none() && self.verdicts.is_empty() {
            Time::NEVER
        } else {
            self.tend(cx, view, at)
        }
    }

    /// How many wait, and the age of the oldest commit that it has lately handed out.
    pub fn status(&self, now: Time) -> (usize, u64) {
        let lags = self.lags.iter().filter(|(since, _)| now - *since < 2 * LAG_SPAN).map(|&(_, lag)| lag);
        (self.waiting.values().map(Vec::len).sum::<usize>() + self.put_off.len(), lags.max().unwrap_or(0))
    }

    fn tend(&mut self, cx: &mut Context, view: &View, at: Horizon) -> Time {
        while let Some((_, reader, verdict)) = self.verdicts.pop_front_if(|(epoch, ..)| *epoch <= at.durable)
        {
            reader.answer(cx, verdict);
        }
        std::mem::take(&mut self.put_off).into_iter().for_each(|(reader, next)| self.serve(cx, reader, next));
        if self.next_round.take_if(|round| *round <= cx.now).is_some() {
            let all = std::mem::take(&mut self.waiting).into_values().flatten().chain(self.put_off.drain(..));
            for (reader, next) in all {
                let nothing = page(cx, Vec::new(), next);
                reader.answer(cx, nothing);
            }
            self.unfetched.clear();
        }
        self.begin_fetches(cx, view, at.durable);
        let again = if self.put_off.is_empty() { Time::NEVER } else { cx.now + FULL_LINK_PAUSE };
        self.next_round.map_or(again, |round| round.min(again))
    }

    fn begin_fetches(&mut self, cx: &mut Context, view: &View, durable: Epoch) {
        let is_past = |first: Epoch| first.0 + RECENT_EPOCHS < durable.0;
        for first in std::mem::take(&mut self.unfetched) {
            if self.fetches.contains_key(&first) {
                continue;
            }
            if is_past(first) && self.fetches.keys().filter(|&&other| is_past(other)).count() >= MOST_FETCHES
            {
                self.unfetched.push_back(first);
                continue;
            }
            let homes = BTreeSet::from_iter(view.shards.iter().map(|shard| shard.home));
            homes.iter().for_each(|&home| cx.send_now(home, Scanning::WantChunks(first)));
            self.fetches.insert(first, ChunkFetch { unanswered: homes.len(), found: None });
        }
    }

    /// Answers it from the stretches that are here, or has it wait for the first epoch that is not.
    fn serve(&mut self, cx: &mut Context, reader: FeedReader, mut next: FeedPosition) {
        self.next_round.get_or_insert(cx.now + cx.settings.timing.give_up_after / ANSWERS_IN_PATIENCE);
        if cx.outbox.backlog_bytes(reader.asker) > cx.settings.limits.window_bytes {
            return self.put_off.push((reader, next));
        }
        let (mut commits, mut bytes, after) = (Vec::new(), 0, next);
        let most_bytes =
            reader.most_commits.saturating_mul(ASKED_BYTES).max(JOINED_BYTES).min(super::stretch_bytes(cx));
        'page: while let Some(stretch) =
            self.stretches.iter().rfind(|it| (it.first..=it.last).contains(&next.epoch))
        {
            for commit in
                &stretch.commits[stretch.commits.partition_point(|commit| commit.position <= next)..]
            {
                if commits.len() >= reader.most_commits.max(1) || bytes >= most_bytes {
                    break 'page;
                }
                next = commit.position;
                let notes = Notes::for_reader(&commit.notes, &reader.topic);
                if !notes.is_empty() {
                    bytes += notes.len() + COMMIT_BYTES;
                    commits.push(NotedCommit { notes, ..*commit });
                }
            }
            next = stretch.end;
        }
        // The homes are asked for what follows while the answer is on its way.
        if !self.stretches.iter().any(|it| (it.first..=it.last).contains(&next.epoch))
            && !self.fetches.contains_key(&next.epoch)
            && !self.waiting.contains_key(&next.epoch)
            && self.unfetched.back() != Some(&next.epoch)
        {
            self.unfetched.push_back(next.epoch);
        }
        if let Some(oldest) = commits.first() {
            self.note_lag(cx.now, (cx.settings.appraiser.date)().saturating_sub(oldest.date).max(0) as u64);
            let found = page(cx, commits, next);
            return reader.answer(cx, found);
        }
        let is_awaited = self.presents.get(&reader.asker).is_some_and(|&present| after < present.min(next));
        if is_awaited && matches!(reader.topic, FeedTopic::Channels(_)) {
            let nothing = page(cx, commits, next);
            return reader.answer(cx, nothing);
        }
        self.waiting.entry(next.epoch).or_default().push((reader, next));
    }

    /// The newest is kept, however large it is.
    fn keep(&mut self, cx: &Context, mut new: FeedStretch) {
        if let Some(mut last) =
            self.stretches.pop_back_if(|it| it.last.next() == new.first && it.bytes < JOINED_BYTES)
        {
            last.commits.append(&mut new.commits);
            new = FeedStretch { last: new.last, end: new.end, bytes: last.bytes + new.bytes, ..last };
        }
        let mut bytes = new.bytes + self.stretches.iter().map(|stretch| stretch.bytes).sum::<usize>();
        while (bytes > 2 * cx.settings.limits.window_bytes || self.stretches.len() >= MOST_STRETCHES)
            && let Some(oldest) = self.stretches.pop_front()
        {
            bytes -= oldest.bytes;
        }
        self.stretches.push_back(new);
    }

    fn note_lag(&mut self, now: Time, lag: u64) {
        if now - self.lags[1].0 >= LAG_SPAN {
            self.lags = [self.lags[1], (now, 0)];
        }
        self.lags[1].1 = self.lags[1].1.max(lag);
    }
}

impl FeedReader {
    fn answer(self, cx: &mut Context, page: FeedPage) {
        let page = Page { feed: Some(Box::new(page)), ..Page::default() };
        cx.send_now(self.asker, Answer { id: self.id, snapshot_id: None, page: Some(page) });
    }
}

fn page(cx: &Context, commits: Vec<NotedCommit>, next: FeedPosition) -> FeedPage {
    FeedPage::Commits { commits, next, date: (cx.settings.appraiser.date)() }
}

fn weight(commit: &NotedCommit) -> usize {
    commit.notes.len() + COMMIT_BYTES
}
