//! A hub's part: it fetches each stretch of the feed once for all its readers, and gives each what concerns it.
//!
//! A reader that has caught up waits here, and its fetch at the homes, for an epoch that others cause.
//!
//! Invariant: all that examines notes waits in one queue, and is paid for from one quota.
//!
//! Invariant: a reader of changes gets an empty page only once it has passed all that was acknowledged before it asked.

use super::stretch::{FeedStretch, NotePlace, PageDraft};
use crate::context::Context;
use crate::log::chunks::{commits_in, is_ancient};
use crate::quota::Quota;
use crate::types::charge::Charge;
use crate::types::feed::{FeedPage, FeedPosition, FeedRefusal, FeedTopic, NotedCommit};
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
/// To begin and answer a page costs as much as to look at so many notes.
const PAGE_COST: usize = 16;
/// Notes are sorted once so many readers queue.
const SORTING_READERS: usize = 8;
const MOST_STRETCHES: usize = 64;
/// So many fetches of the past may be under way. Those of the last few epochs wait for none of them.
const MOST_FETCHES: usize = 4;
const RECENT_EPOCHS: u64 = 16;
/// A reader that has caught up is answered so often in the time after which its node would give up, even if nothing has changed.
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
    queue: VecDeque<Job>,
    /// The page of the first in the queue, once that is begun. Meanwhile no stretch comes or goes.
    begun: Option<BegunPage>,
    quota: Quota,
    /// By the epoch that they need next.
    waiting: BTreeMap<Epoch, Vec<OpenQuestion>>,
    /// The epochs that readers need next, or soon will, and for which no fetch has begun. Oldest first.
    unfetched: VecDeque<Epoch>,
    /// By their first epochs.
    fetches: BTreeMap<Epoch, ChunkFetch>,
    /// Oldest first.
    stretches: VecDeque<FeedStretch>,
    /// Those whose links had no room, and when they queue again.
    put_off: Option<(Time, Vec<OpenQuestion>)>,
    /// Answers that are true only if the view still stands. Each waits for an epoch that was open when it was made.
    verdicts: VecDeque<(Epoch, FeedReader, FeedPage)>,
    /// The present that each asker was last told. Its subscribers hear of each step up to there, since one that leaves waits for that.
    presents: BTreeMap<NodeId, FeedPosition>,
    /// When those that have caught up are next answered.
    next_round: Option<Time>,
    lags: [(Time, u64); 2],
}

struct ChunkFetch {
    unanswered: usize,
    found: Option<Chunks>,
}

enum Job {
    Serve(OpenQuestion),
    /// Makes a stretch of the fetch with this first epoch.
    Unpack(Epoch),
}

struct OpenQuestion {
    reader: FeedReader,
    /// Nothing before this concerns it.
    next: FeedPosition,
    /// The last epoch that was closed when it asked. It has caught up once it is past that.
    present: Epoch,
    /// From then on an empty page will do.
    round: Time,
}

struct BegunPage {
    draft: PageDraft,
    /// A place in one of the stretches.
    at: Option<(usize, NotePlace)>,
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
                let stops = matches!(reader.topic, FeedTopic::Patches).then(|| view.feed.stops(at.opening));
                page(cx, Vec::new(), present, stops.unwrap_or_default())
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
            (Some(_), Some(next)) => {
                let round = *self.next_round.get_or_insert(next_round(cx));
                self.queue.push_back(Job::Serve(OpenQuestion { reader, next, present: at.closed, round }));
                return self.work(cx, view, at.opening);
            }
        };
        self.verdicts.push_back((open, reader, verdict));
    }

    pub fn wants_epoch(&self, closed: Epoch) -> bool {
        self.verdicts.back().is_some_and(|&(epoch, ..)| epoch > closed)
    }

    pub fn take_chunks(&mut self, cx: &mut Context, view: &View, opening: Epoch, mut chunks: Chunks) {
        let first = chunks.first;
        let Some(fetch) =
            self.fetches.get_mut(&first).filter(|it| it.unanswered > 0 && chunks.through >= first)
        else {
            return cx.protocol_violation("a home has sent chunks that nobody asked for");
        };
        if let Some(earlier) = fetch.found.take() {
            let agree = if cx.planted(Bug::YieldBeforeEveryHome) { Epoch::max } else { Epoch::min };
            chunks.through = agree(chunks.through, earlier.through);
            chunks.has_dropped |= earlier.has_dropped;
            chunks.pieces.extend(earlier.pieces);
        }
        (fetch.unanswered, fetch.found) = (fetch.unanswered - 1, Some(chunks));
        if fetch.unanswered == 0 {
            self.queue.push_back(Job::Unpack(first));
            self.work(cx, view, opening);
        }
    }

    #[inline]
    pub fn tick(&mut self, cx: &mut Context, view: &View, at: Horizon) -> Time {
        if self.next_round.is_none() && self.verdicts.is_empty() && self.queue.is_empty() {
            Time::NEVER
        } else {
            self.tend(cx, view, at)
        }
    }

    /// How many wait, and the age of the oldest commit that it has lately handed out.
    pub fn status(&self, now: Time) -> (usize, u64) {
        let lags = self.lags.iter().filter(|(since, _)| now - *since < 2 * LAG_SPAN).map(|&(_, lag)| lag);
        let parked = self.waiting.values().chain(self.put_off.iter().map(|(_, readers)| readers));
        let queued = self.queue.iter().filter(|job| matches!(job, Job::Serve(_))).count();
        (parked.map(Vec::len).sum::<usize>() + queued, lags.max().unwrap_or(0))
    }

    fn tend(&mut self, cx: &mut Context, view: &View, at: Horizon) -> Time {
        while let Some((_, reader, verdict)) = self.verdicts.pop_front_if(|(epoch, ..)| *epoch <= at.durable)
        {
            reader.answer(cx, verdict);
        }
        if let Some((_, readers)) = self.put_off.take_if(|(until, _)| *until <= cx.now) {
            self.queue.extend(readers.into_iter().map(Job::Serve));
        }
        self.work(cx, view, at.opening);
        if self.next_round.take_if(|round| *round <= cx.now).is_some() {
            self.waiting.retain(|&epoch, questions| {
                questions.extract_if(.., |it| epoch > it.present).for_each(|it| it.answer(cx, Vec::new()));
                !questions.is_empty()
            });
            self.unfetched.retain(|epoch| self.waiting.contains_key(epoch));
            let is_idle = self.waiting.is_empty() && self.queue.is_empty() && self.put_off.is_none();
            self.next_round = (!is_idle).then(|| next_round(cx));
        }
        self.begin_fetches(cx, view, at.durable);
        let again = self.put_off.as_ref().map_or(Time::NEVER, |&(until, _)| until);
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

    /// Once the quota is spent, the next poll follows at once.
    fn work(&mut self, cx: &mut Context, view: &View, opening: Epoch) {
        while self.quota.has_room_for_any(cx)
            && let Some(job) = self.queue.pop_front()
        {
            let cost = match job {
                Job::Serve(question) => self.serve(cx, question),
                Job::Unpack(first) => self.unpack(cx, view, opening, first),
            };
            self.quota.spend(cx, cost);
        }
    }

    /// Its readers go first, so that they find the stretch. Returns the cost.
    fn unpack(&mut self, cx: &mut Context, view: &View, opening: Epoch, first: Epoch) -> usize {
        let chunks =
            self.fetches.remove(&first).and_then(|fetch| fetch.found).expect("all homes have answered");
        let questions = self.waiting.remove(&first).unwrap_or_default();
        if chunks.has_dropped {
            cx.reached(Rare::ReaderOfChangesIsTooLate);
            questions.into_iter().for_each(|it| it.reader.answer(cx, FeedPage::Refused(FeedRefusal::TooOld)));
            return PAGE_COST;
        }
        let commits = commits_in(&view.feed, opening, &chunks.pieces, chunks.through);
        let stretch = FeedStretch::new(
            first..chunks.through.next(),
            view.feed.end_of(chunks.through, opening),
            commits,
        );
        let cost = stretch.cost();
        self.keep(cx, stretch);
        questions.into_iter().rev().for_each(|question| self.queue.push_front(Job::Serve(question)));
        cost
    }

    /// Takes one step towards its page, and returns the cost.
    fn serve(&mut self, cx: &mut Context, question: OpenQuestion) -> usize {
        let FeedReader { asker, topic, most_commits, .. } = &question.reader;
        if self.begun.is_none() && cx.outbox.backlog_bytes(*asker) > cx.settings.limits.window_bytes {
            self.put_off.get_or_insert((cx.now + FULL_LINK_PAUSE, Vec::new())).1.push(question);
            return 1;
        }
        let BegunPage { mut draft, at } = self.begun.take().unwrap_or_else(|| {
            let room =
                most_commits.saturating_mul(ASKED_BYTES).max(JOINED_BYTES).min(super::stretch_bytes(cx));
            BegunPage { draft: PageDraft::new(question.next, *most_commits, room), at: None }
        });
        let Some((number, place)) = at.or_else(|| self.place_after(draft.next)).filter(|_| !draft.is_full)
        else {
            self.finish(cx, question, draft);
            return PAGE_COST;
        };
        let (stretch, most) = (&mut self.stretches[number], cx.settings.limits.poll_objects());
        let sorted =
            (self.queue.len() >= SORTING_READERS).then(|| stretch.sort_towards(place, most)).flatten();
        let (place, examined) = match sorted {
            Some(examined) => (Some(place), examined),
            None => stretch.read(place, topic, &mut draft, most),
        };
        cx.counters.notes_examined += examined.notes as u64;
        self.begun = Some(BegunPage { draft, at: place.map(|place| (number, place)) });
        self.queue.push_front(Job::Serve(question));
        1 + examined.cost()
    }

    fn place_after(&self, position: FeedPosition) -> Option<(usize, NotePlace)> {
        let number = self.stretches.iter().rposition(|it| it.epochs.contains(&position.epoch))?;
        Some((number, self.stretches[number].place_after(position)))
    }

    /// Answers it, or has it wait for the first epoch that is not here.
    fn finish(
        &mut self,
        cx: &mut Context,
        mut question: OpenQuestion,
        PageDraft { commits, next, .. }: PageDraft,
    ) {
        // The homes are asked for what follows while the answer is on its way.
        if !self.stretches.iter().any(|it| it.epochs.contains(&next.epoch))
            && !self.fetches.contains_key(&next.epoch)
            && !self.waiting.contains_key(&next.epoch)
            && self.unfetched.back() != Some(&next.epoch)
        {
            self.unfetched.push_back(next.epoch);
        }
        let after = std::mem::replace(&mut question.next, next);
        if let Some(oldest) = commits.first() {
            self.note_lag(cx.now, (cx.settings.appraiser.date)().saturating_sub(oldest.date).max(0) as u64);
            return question.answer(cx, commits);
        }
        let FeedReader { asker, topic, .. } = &question.reader;
        let is_awaited = matches!(topic, FeedTopic::Channels(_))
            && self.presents.get(asker).is_some_and(|&present| after < present.min(next));
        if is_awaited || question.round <= cx.now && next.epoch > question.present {
            return question.answer(cx, commits);
        }
        self.waiting.entry(next.epoch).or_default().push(question);
    }

    /// The newest is kept, however large it is.
    fn keep(&mut self, cx: &Context, mut new: FeedStretch) {
        assert!(self.begun.is_none(), "a stretch comes while a page is begun");
        let adjoins = |it: &mut FeedStretch| it.epochs.end == new.epochs.start && it.bytes < JOINED_BYTES;
        if let Some(last) = self.stretches.pop_back_if(adjoins) {
            new = last.joined(new);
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

impl OpenQuestion {
    fn answer(self, cx: &mut Context, commits: Vec<NotedCommit>) {
        let page = page(cx, commits, self.next, Vec::new());
        self.reader.answer(cx, page);
    }
}

impl FeedReader {
    fn answer(self, cx: &mut Context, page: FeedPage) {
        let page = Page { feed: Some(Box::new(page)), ..Page::default() };
        cx.send_now(self.asker, Answer { id: self.id, snapshot_id: None, page: Some(page) });
    }
}

fn page(cx: &Context, commits: Vec<NotedCommit>, next: FeedPosition, stops: Vec<FeedPosition>) -> FeedPage {
    FeedPage::Commits { commits, next, date: (cx.settings.appraiser.date)(), stops }
}

fn next_round(cx: &Context) -> Time {
    cx.now + cx.settings.timing.give_up_after / ANSWERS_IN_PATIENCE
}
