//! What disks' marks prove about a history: that it has gone on apart from writes which were acknowledged.
//!
//! That takes a copy of a disk that was started elsewhere, or disks that were put back together. With only a minority
//! put back to their own past, neither proof can be given. See `journal/branches.md`.

use super::ids::{Epoch, NodeId, ViewId};
use super::recovery_point::{Progress, RecoveryPoint, ViewTag};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The marks of one disk or more. Only a live view is ever marked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witness {
    /// Batches that these members had whole before they sealed the view.
    pub held: Vec<(NodeId, (ViewTag, Epoch))>,
    /// For some of those views: so many marks show that an epoch was durable.
    pub quorums: Vec<(ViewTag, usize)>,
    /// The disk has no marks, as in formats before 30, and its newest batch of a live view stands in for them.
    /// That may have come after the seal, so it says nothing against a history of such a format.
    pub is_unmarked: bool,
    /// In a cold start: the last view that has opened in the Raft log of that disk.
    pub last_view: Option<ViewId>,
    /// The newest pack that the disk has in its store, whether or not that came before its seal.
    pub listed: Option<(ViewTag, Epoch)>,
    /// This very process has had a seat in a store in that view. It lists what its keeper wrote since only as it seals.
    pub seated_in: Option<ViewId>,
    pub durable: Watermark,
}

/// A hub has seen that epoch become durable, in its live view. So a write quorum has marked it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub view: ViewId,
    pub epoch: Epoch,
}

impl Witness {
    pub fn extend(&mut self, other: &Witness) {
        self.held.extend(&other.held);
        self.quorums.extend(&other.quorums);
        self.durable = self.durable.max(other.durable);
    }

    /// The newest epoch of that view that this member's disk may have.
    pub fn reached(&self, member: NodeId, tag: ViewTag) -> Epoch {
        if self.seated_in == Some(tag.view) {
            return Epoch(u64::MAX);
        }
        let own = self.held.iter().filter(|&&(of, _)| of == member).map(|&(_, key)| key);
        own.chain(self.listed).filter(|key| key.0 == tag).map(|key| key.1).max().unwrap_or_default()
    }

    /// The members that have stored for a view that this history has passed by.
    pub fn strangers_to(&self, point: &RecoveryPoint) -> impl Iterator<Item = NodeId> {
        self.held.iter().filter(|(_, (tag, _))| point.history.has_passed_by(*tag)).map(|&(member, _)| member)
    }

    /// The members that have stored for a view which has a higher id than any in this history.
    pub fn later_than(&self, point: &RecoveryPoint) -> impl Iterator<Item = NodeId> {
        let last = point.history.tag().view;
        self.held.iter().filter(move |(_, (tag, _))| tag.view > last).map(|&(member, _)| member)
    }

    /// Whether the disk that has these marks, and has `seen` so much, is of another history. It must not be believed,
    /// or its progress would have the log trimmed of what is still needed.
    pub fn is_apart(&self, seen: Progress, point: &RecoveryPoint, is_live: bool) -> bool {
        // A process that is admitted to a view has been in no later one.
        let is_ahead = is_live && self.later_than(point).next().is_some();
        is_ahead || point.has_left_behind(seen) || self.strangers_to(point).next().is_some()
    }

    /// The members of each write quorum that has stored an epoch which this history did not carry over.
    pub fn overrunning(&self, point: &RecoveryPoint) -> impl Iterator<Item = NodeId> {
        let mut beyond = BTreeMap::<ViewTag, BTreeSet<NodeId>>::new();
        for &(member, (tag, epoch)) in &self.held {
            if tag.view < point.history.tag().view && epoch >= point.opening_after(tag.view) {
                beyond.entry(tag).or_default().insert(member);
            }
        }
        let quorums = BTreeMap::from_iter(self.quorums.iter().copied());
        beyond.retain(|tag, members| quorums.get(tag).is_some_and(|&quorum| members.len() >= quorum));
        beyond.into_values().flatten()
    }
}
