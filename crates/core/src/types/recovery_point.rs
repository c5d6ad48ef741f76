//! Which fragments count: the log as a series of view spans, one for each view that went live.
//!
//! An epoch is coded for the members of its view, and keeps that code when they change. `journal/resizing.md` has the rules.

use super::format::Format;
use super::ids::{Epoch, Incarnation, LARGEST_COUNT, NodeId, ViewId};
use super::membership::Member;
use super::quorum::outlasts_a_minority;
use super::shards::most_shards;
use serde::{Deserialize, Serialize};

/// Which epochs of earlier views count, once and for all. `views` stores it and does not look inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// Those of the view that it opens.
    pub members: Vec<Member>,
    /// The first epoch that hubs fill in the view that this recovery point opens.
    pub first_epoch: Epoch,
    pub history: History,
}

/// Every epoch belongs to one view span. A fragment of that epoch under any other tag is dead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The view that last wrote the whole state afresh. Tables and progress of another log id mean nothing.
    pub(crate) log_id: ViewTag,
    /// That of the log. If it is an older one, the next recovery writes the whole state afresh.
    pub(crate) format: Format,
    /// Those of the newest view. Blocks name no shards, so the next may have any other number.
    pub(crate) shards: usize,
    /// Replaying the log from this epoch rebuilds every shard.
    pub(crate) log_start: Epoch,
    /// Each ends where the next begins. The last is that of the view that the recovery point opens, and has
    /// no end yet. Up to [`BYGONE_VIEWS`] have no epochs left. By those a salvage tells an old disk from one of another branch.
    #[serde(with = "with_openings")]
    pub(crate) view_spans: Vec<ViewSpan>,
    /// Oldest first. All later epochs are coded for the recovery point's own members.
    pub(crate) rosters: Vec<Roster>,
    /// Members that have not reported in this log id, and so may never have begun a log.
    pub(crate) unheard: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ViewSpan {
    pub tag: ViewTag,
    pub first: Epoch,
    pub k: usize,
    /// The first epoch after those that its recovery carried over. The last span's is the recovery point's `first_epoch`,
    /// and formats before 30 kept no other.
    #[serde(skip)]
    pub opening: Option<Epoch>,
}

/// A span's opening is written after it, as a further span whose `k` is 0. No real one has that.
mod with_openings {
    use super::ViewSpan;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(spans: &[ViewSpan], serializer: S) -> Result<S::Ok, S::Error> {
        let written =
            |&span: &ViewSpan| [Some(span), span.opening.map(|first| ViewSpan { first, k: 0, ..span })];
        Vec::from_iter(spans.iter().flat_map(written).flatten()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ViewSpan>, D::Error> {
        let mut spans = Vec::<ViewSpan>::new();
        for read in Vec::<ViewSpan>::deserialize(deserializer)? {
            match spans.last_mut() {
                Some(span) if read.k == 0 && read.tag == span.tag => span.opening = Some(read.first),
                _ => spans.push(read),
            }
        }
        Ok(spans)
    }
}

/// An earlier membership. The view spans from the end of the roster before it, through epoch `last`, are coded for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// Sorted. A member's place here is the index of its fragments.
    pub members: Vec<NodeId>,
    pub last: Epoch,
}

/// Names a view on disk. With its root's process, it names no view of another history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ViewTag {
    pub view: ViewId,
    pub root: Incarnation,
}

/// Consecutive epochs, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: Epoch,
    pub last: Epoch,
}

/// Facts about the log, learned in a live view. They stay true for as long as the log id lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub view: ViewId,
    pub log_id: ViewTag,
    pub durable: Epoch,
    pub log_start: Epoch,
}

/// A point in the log's past: all view spans before `view`, and that view's own epochs through `epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub view: ViewId,
    pub epoch: Epoch,
}

/// Whether a disk holds every needed epoch that it may have acknowledged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Coverage {
    Complete,
    /// The newest epoch that it lacks.
    Lacks(Epoch),
    /// The acknowledgement bound takes in a view span whose end is not known yet.
    Unknown,
}

const BYGONE_VIEWS: usize = 32;
const NAMES_ALL_VIEWS_FROM: Format = Format(30);

pub(crate) const ENDLESS: Epoch = Epoch(LARGEST_COUNT);

pub(crate) fn before(epoch: Epoch) -> Epoch {
    Epoch(epoch.0.saturating_sub(1))
}

impl RecoveryPoint {
    /// Whether a recovery point from a peer or a disk is safe to work with, as that of this many members.
    pub(crate) fn fits(&self, members: usize) -> bool {
        let History { shards, log_start, view_spans, rosters, .. } = &self.history;
        let coded_for = |epoch| self.history.roster_of(epoch).map_or(members, |roster| roster.members.len());
        (1..=most_shards(members)).contains(shards)
            && *log_start <= self.first_epoch
            && !view_spans.is_empty()
            && view_spans.iter().all(|view_span| (1..=coded_for(view_span.first)).contains(&view_span.k))
            && rosters.is_sorted_by(|a, b| a.last < b.last)
            && rosters.iter().all(|it| it.last < self.first_epoch && it.members.is_sorted_by(|a, b| a < b))
    }

    /// For how many members that epoch is coded.
    pub(crate) fn coded_for(&self, epoch: Epoch) -> usize {
        self.history.roster_of(epoch).map_or(self.members.len(), |roster| roster.members.len())
    }

    /// The node's place among those, which is the index of its fragments.
    pub(crate) fn place_of(&self, node: NodeId, epoch: Epoch) -> Option<usize> {
        match self.history.roster_of(epoch) {
            Some(roster) => roster.members.binary_search(&node).ok(),
            None => self.members.binary_search_by_key(&node, |member| member.id).ok(),
        }
    }

    /// If the node took a dead member's place: the last epoch from `log_start` on that is a disk short for it.
    pub(crate) fn owed_by(&self, node: NodeId, log_start: Epoch) -> Option<Epoch> {
        let is_owed = |Roster { members, .. }: &&Roster| {
            let gone = members.iter().filter(|&&id| !self.has_member(id));
            members.binary_search(&node).is_err()
                && !outlasts_a_minority(members.len(), gone.count(), self.members.len(), 0)
        };
        self.history.rosters_from(log_start).iter().rfind(is_owed).map(|roster| roster.last)
    }

    /// Its history, [continued](History::continued) by a view of these members.
    pub(crate) fn continued(&self, log_start: Epoch, view_span: ViewSpan, members: &[Member]) -> History {
        let ids = |members: &[Member]| Vec::from_iter(members.iter().map(|member| member.id));
        let (old, new, last) = (ids(&self.members), ids(members), before(view_span.first));
        let mut history = self.opened_history().continued(log_start, view_span);
        if old != new && log_start <= last && history.roster_of(last).is_none() {
            history.rosters.push(Roster { members: old.clone(), last });
        }
        history.unheard.retain(|node| new.binary_search(node).is_ok());
        history.unheard.extend(new.iter().filter(|node| old.binary_search(node).is_err()));
        history
    }

    /// The view spans of a log that this one begins afresh.
    pub(crate) fn spans_after_rewrite(&self, view_span: ViewSpan) -> Vec<ViewSpan> {
        let mut history = self.opened_history();
        if history.format < NAMES_ALL_VIEWS_FROM {
            history.view_spans.drain(..history.view_spans.len().saturating_sub(1));
        }
        history.continued(view_span.first, view_span).view_spans
    }

    fn opened_history(&self) -> History {
        let mut history = self.history.clone();
        history.view_spans.last_mut().into_iter().for_each(|own| own.opening = Some(self.first_epoch));
        history
    }

    /// The first epoch that was not carried over from that view. Where an older format has not kept that, the start of the
    /// next view but one is a bound.
    pub(crate) fn opening_after(&self, view: ViewId) -> Epoch {
        let mut later = self.history.view_spans.iter().filter(|span| span.tag.view > view);
        let opening = later.next().and_then(|next| next.opening).or(later.next().map(|span| span.first));
        opening.unwrap_or(self.first_epoch)
    }

    /// Whether a disk has `seen` an epoch become durable that the next recovery did not carry over. Each carries over all.
    pub(crate) fn has_left_behind(&self, seen: Progress) -> bool {
        seen.view < self.history.tag().view && seen.durable >= self.opening_after(seen.view)
    }

    pub(crate) fn has_member(&self, node: NodeId) -> bool {
        Member::find(&self.members, node).is_some()
    }

    /// Whether that node is a member, and has reported in this log id.
    pub(crate) fn has_heard(&self, node: NodeId) -> bool {
        self.has_member(node) && !self.history.unheard.contains(&node)
    }

    /// How many views have followed the one that it opened, up to and including `view`.
    pub(crate) fn views_since(&self, view: ViewId) -> u64 {
        view.0.saturating_sub(self.history.tag().view.0)
    }

    pub(crate) fn progress(&self) -> Progress {
        let History { log_id, log_start, .. } = self.history;
        Progress { view: self.history.tag().view, log_id, durable: before(self.first_epoch), log_start }
    }
}

impl History {
    #[cfg(test)]
    pub(crate) fn begun_by(tag: ViewTag, shards: usize, k: usize) -> History {
        let view_span = ViewSpan { tag, first: Epoch(1), k, opening: None };
        History {
            log_id: view_span.tag,
            format: Format::NEWEST,
            shards,
            log_start: view_span.first,
            view_spans: vec![view_span],
            ..History::default()
        }
    }

    /// The view that the recovery point opens.
    pub(crate) fn tag(&self) -> ViewTag {
        self.view_spans.last().map_or(ViewTag::default(), |view_span| view_span.tag)
    }

    /// The view spans that have epochs at or after `from`, oldest first, each with those epochs.
    pub(crate) fn spans(&self, from: Epoch) -> impl DoubleEndedIterator<Item = (ViewSpan, Span)> + '_ {
        self.view_spans.iter().enumerate().filter_map(move |(index, &view_span)| {
            let last = self.view_spans.get(index + 1).map_or(ENDLESS, |next| before(next.first));
            let first = view_span.first.max(from);
            (first <= last).then_some((view_span, Span { first, last }))
        })
    }

    pub(crate) fn view_span_of(&self, epoch: Epoch) -> Option<ViewSpan> {
        self.view_spans.iter().rev().find(|view_span| view_span.first <= epoch).copied()
    }

    /// Whether that fragment is part of the log.
    pub(crate) fn needs(&self, tag: ViewTag, epoch: Epoch) -> bool {
        epoch >= self.log_start && self.view_span_of(epoch).is_some_and(|view_span| view_span.tag == tag)
    }

    /// The epochs at which [`History::needs`] may change its answer for a tag, in order.
    pub(crate) fn cuts(&self) -> Vec<Epoch> {
        let mut cuts = Vec::from_iter(self.view_spans.iter().map(|span| span.first).chain([self.log_start]));
        cuts.sort_unstable();
        cuts
    }

    /// The earlier memberships that have epochs at or after `from`.
    pub(crate) fn rosters_from(&self, from: Epoch) -> &[Roster] {
        &self.rosters[self.rosters.partition_point(|roster| roster.last < from)..]
    }

    fn roster_of(&self, epoch: Epoch) -> Option<&Roster> {
        self.rosters_from(epoch).first()
    }

    /// This history, trimmed to `log_start`, with everything from `view_span.first` on replaced by
    /// `view_span`.
    pub(crate) fn continued(&self, log_start: Epoch, view_span: ViewSpan) -> History {
        let mut kept =
            self.spans(log_start).rev().filter(|(_, span)| span.first < view_span.first).peekable();
        let (mut view_spans, mut first, mut bygone) = (vec![view_span], view_span.first, 0);
        for &span in self.view_spans.iter().rev() {
            if kept.next_if(|(kept, _)| *kept == span).is_some() {
                first = span.first;
                view_spans.push(span);
            } else if bygone < BYGONE_VIEWS {
                bygone += 1;
                view_spans.push(ViewSpan { first, k: 1, ..span });
            }
        }
        view_spans.reverse();
        History { log_start, view_spans, rosters: self.rosters_from(log_start).to_vec(), ..self.clone() }
    }

    /// Whether it names every view that has opened from that one on, each with its opening.
    pub(crate) fn names_all_since(&self, view: ViewId) -> bool {
        let mut bygone = self.view_spans.windows(2).filter(|pair| pair[0].first == pair[1].first);
        let oldest = bygone.nth_back(BYGONE_VIEWS - 1).unwrap_or(&self.view_spans).first();
        self.format >= NAMES_ALL_VIEWS_FROM && oldest.is_some_and(|span| span.tag.view <= view)
    }

    /// Whether it has had too many views since that one to name them all.
    pub(crate) fn has_forgotten(&self, view: ViewId) -> bool {
        let bygone = self.view_spans.windows(2).filter(|pair| pair[0].first == pair[1].first);
        bygone.count() >= BYGONE_VIEWS && !self.names_all_since(view)
    }

    /// Whether it has certainly come to that view's id, or beyond, without that view, which a disk has marked.
    pub(crate) fn has_passed_by(&self, tag: ViewTag) -> bool {
        match self.view_spans.iter().find(|span| span.tag.view == tag.view) {
            Some(namesake) => namesake.tag != tag,
            // A history of an older format forgets views, but has had none that was marked.
            None if self.format < NAMES_ALL_VIEWS_FROM => tag.view < self.tag().view,
            None => tag.view < self.tag().view && self.names_all_since(tag.view),
        }
    }

    pub(crate) fn coverage(
        &self,
        node: NodeId,
        log_start: Epoch,
        to: LogPosition,
        holds: impl Fn(ViewTag, Epoch) -> bool,
    ) -> Coverage {
        for (view_span, span) in
            self.spans(log_start).rev().filter(|(view_span, _)| view_span.tag.view <= to.view)
        {
            let last = if view_span.tag.view == to.view { span.last.min(to.epoch) } else { span.last };
            if last == ENDLESS {
                return Coverage::Unknown;
            }
            // It was sent nothing before it joined.
            if self.roster_of(span.first).is_some_and(|roster| roster.members.binary_search(&node).is_err()) {
                continue;
            }
            if let Some(epoch) = (span.first.0..=last.0).rev().map(Epoch).find(|&r| !holds(view_span.tag, r))
            {
                return Coverage::Lacks(epoch);
            }
        }
        Coverage::Complete
    }
}

impl Span {
    pub fn contains(self, epoch: Epoch) -> bool {
        self.first <= epoch && epoch <= self.last
    }

    /// What is left of it. `epochs` rise, and lie within it.
    pub fn without(self, epochs: impl Iterator<Item = Epoch>) -> impl Iterator<Item = Span> {
        let mut next = self.first;
        epochs.chain([self.last.next()]).filter_map(move |epoch| {
            let first = std::mem::replace(&mut next, epoch.next());
            (first < epoch).then(|| Span { first, last: before(epoch) })
        })
    }
}

impl Progress {
    pub fn merge(&mut self, other: Progress) {
        if self.log_id == other.log_id {
            self.view = self.view.max(other.view);
            self.durable = self.durable.max(other.durable);
            self.log_start = self.log_start.max(other.log_start);
        } else if other.view > self.view {
            *self = other;
        }
    }
}
