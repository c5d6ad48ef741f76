//! Which fragments count: the log as a series of epochs, one for each view that went live.

use crate::views::{Member, View};
use crate::{Incarnation, NodeId, Round, ViewId};
use serde::{Deserialize, Serialize};

/// Which rounds of earlier views count, once and for all. `views` stores it and does not look inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The membership under which everything through this cut is durable.
    pub members: Vec<Member>,
    /// The first round that hubs stamp in the view that this cut opens.
    pub first_round: Round,
    pub history: History,
}

/// Every round belongs to one epoch. A fragment of that round under any other tag is dead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The view that last wrote the whole state afresh. Tables and progress of another lineage mean nothing.
    pub(super) lineage: Tag,
    pub(super) shards: usize,
    /// Replaying the log from this round rebuilds every shard.
    pub(super) base: Round,
    /// Each ends where the next begins. The last is that of the view that the cut opens, and has no end yet.
    pub(super) epochs: Vec<Epoch>,
    /// Members that have not reported in this lineage, and so may never have begun a log.
    pub(super) unheard: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Epoch {
    pub tag: Tag,
    pub first: Round,
    pub k: usize,
}

/// Names a view on disk. The id alone would not do: a forced start can deal the same id twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub view: ViewId,
    root: Incarnation,
}

/// Consecutive rounds, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: Round,
    pub last: Round,
}

/// Facts about the log, learned in a live view. They stay true for as long as the lineage lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub view: ViewId,
    pub lineage: Tag,
    pub durable: Round,
    pub base: Round,
}

/// A point in the log's past: all epochs before `view`, and that view's own rounds through `round`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Horizon {
    pub view: ViewId,
    pub round: Round,
}

/// Whether a disk holds every needed round up to some horizon.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Coverage {
    Complete,
    /// The newest round that it lacks.
    Lacks(Round),
    /// The horizon takes in an epoch whose end is not known yet.
    Unknown,
}

pub(super) const ENDLESS: Round = Round(crate::ids::LARGEST_COUNT);

pub(super) fn before(round: Round) -> Round {
    Round(round.0.saturating_sub(1))
}

impl Cut {
    /// Whether a cut from a peer or a disk is safe to work with, as that of this many members.
    pub(crate) fn fits(&self, members: usize) -> bool {
        let History { shards, epochs, .. } = &self.history;
        (1..=members).contains(shards)
            && !epochs.is_empty()
            && epochs.iter().all(|epoch| (1..=members).contains(&epoch.k))
    }

    pub(super) fn progress(&self) -> Progress {
        let History { lineage, base, .. } = self.history;
        Progress { view: self.history.tag().view, lineage, durable: before(self.first_round), base }
    }
}

impl History {
    #[cfg(test)]
    pub(crate) fn begun_by(view: &View) -> History {
        let epoch = Epoch { tag: Tag::of(view), first: Round(1), k: view.k };
        History {
            lineage: epoch.tag,
            shards: view.shards.len(),
            base: epoch.first,
            epochs: vec![epoch],
            ..History::default()
        }
    }

    /// The view that the cut opens.
    pub(super) fn tag(&self) -> Tag {
        self.epochs.last().map_or(Tag::default(), |epoch| epoch.tag)
    }

    /// The epochs that have rounds at or after `from`, oldest first, each with those rounds.
    pub(super) fn spans(&self, from: Round) -> impl DoubleEndedIterator<Item = (Epoch, Span)> + '_ {
        self.epochs.iter().enumerate().filter_map(move |(index, &epoch)| {
            let last = self.epochs.get(index + 1).map_or(ENDLESS, |next| before(next.first));
            let first = epoch.first.max(from);
            (first <= last).then_some((epoch, Span { first, last }))
        })
    }

    pub(super) fn epoch_of(&self, round: Round) -> Option<Epoch> {
        self.epochs.iter().rev().find(|epoch| epoch.first <= round).copied()
    }

    /// This history, trimmed to `base`, with everything from `epoch.first` on replaced by `epoch`.
    pub(super) fn continued(&self, base: Round, epoch: Epoch) -> History {
        let kept = self.spans(base).filter(|(_, span)| span.first < epoch.first).map(|(kept, _)| kept);
        History { base, epochs: kept.chain([epoch]).collect(), ..self.clone() }
    }

    pub(super) fn coverage(&self, base: Round, to: Horizon, holds: impl Fn(Tag, Round) -> bool) -> Coverage {
        for (epoch, span) in self.spans(base).rev().filter(|(epoch, _)| epoch.tag.view <= to.view) {
            let last = if epoch.tag.view == to.view { span.last.min(to.round) } else { span.last };
            if last == ENDLESS {
                return Coverage::Unknown;
            }
            if let Some(round) = (span.first.0..=last.0).rev().map(Round).find(|&r| !holds(epoch.tag, r)) {
                return Coverage::Lacks(round);
            }
        }
        Coverage::Complete
    }
}

impl Tag {
    pub fn of(view: &View) -> Tag {
        Tag { view: view.id, root: view.holders.get(&view.root).copied().unwrap_or_default() }
    }
}

impl Span {
    pub fn contains(self, round: Round) -> bool {
        self.first <= round && round <= self.last
    }
}

impl Progress {
    pub fn merge(&mut self, other: Progress) {
        if self.lineage == other.lineage {
            self.view = self.view.max(other.view);
            self.durable = self.durable.max(other.durable);
            self.base = self.base.max(other.base);
        } else if other.view > self.view {
            *self = other;
        }
    }
}
