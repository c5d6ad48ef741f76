//! What a salvage tells the operator.

use crate::types::NodeId;

/// What a salvage found, and what it could not.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Findings {
    /// How many the cluster had.
    pub members: usize,
    /// For each data directory, in the order given.
    pub disks: Vec<SourcePosition>,
    /// For each store, in the order given.
    pub stores: Vec<SourcePosition>,
    /// For each file of tables, in the order given.
    pub tables: Vec<SourcePosition>,
    /// The newest that was used. An epoch is a batch of whole transactions.
    pub last_epoch: u64,
    /// What is known to be lost, oldest first.
    pub gaps: Vec<Gap>,
    /// Why more may be.
    pub doubts: Vec<Doubt>,
}

/// How far one data directory, store or file of tables had got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SourcePosition {
    /// The newest view that it knows to have opened.
    pub view: u64,
    /// The first and the last epoch that it has, of the history that was salvaged.
    pub epochs: Option<(u64, u64)>,
    /// It was emptied, and had not caught up since. Or it has lost its record of the cluster.
    pub was_emptied: bool,
    /// Some of its log is in a store, which was not given, or no longer has that.
    pub lacks_store: bool,
    /// It may hold writes of another history: see [`Doubt::OtherBranch`].
    pub is_apart: bool,
    /// The history does not reach back far enough to show whether it is apart.
    pub is_too_old: bool,
}

/// Consecutive epochs whose writes are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Gap {
    pub first: u64,
    pub last: u64,
    /// For how many shards, and of how many. The keys of the others come from tables.
    pub shards: (usize, usize),
}

/// A reason why acknowledged writes may be missing, though no gap shows them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// These nodes' disks were not given, or had been emptied. If they are a minority, a write can be missing only if
    /// one of the others is an older copy, or damaged.
    MissingDisks { nodes: Vec<NodeId>, is_minority: bool },
    /// Half the disks or more lack an epoch that was acknowledged, or their marks, so they may have lost later ones too.
    OldDisks,
    /// Some source is [apart](SourcePosition::is_apart): it has gone another way than the history that was salvaged, or
    /// further than the cluster's own record shows. Or it is [too old](SourcePosition::is_too_old) to tell.
    OtherBranch,
    /// An older release forced this cluster to start, which may have lost writes from the midst of its history, or left
    /// them on another side.
    Forced,
}

impl Findings {
    /// Whether every acknowledged write was found. That takes the disk of every member, and the trust that fewer than
    /// half of them are older copies, or damaged. What the cluster itself lost earlier, by a start from old copies or an
    /// older release's forced start, may not show.
    pub fn is_complete(&self) -> bool {
        self.gaps.is_empty() && self.doubts.is_empty()
    }
}
