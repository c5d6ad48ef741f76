//! What members and hubs say of the room on the disks.

use crate::types::ids::Epoch;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum DiskRoom {
    Left(RoomLeft),
    /// It stores nothing until a trim or its operator makes room.
    Spent,
}

/// In bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoomLeft {
    /// What it can still store; and what it can for a checkpoint, with the segments that it keeps for that.
    pub free: u64,
    pub for_step: u64,
    /// What its log takes of its part of the disk.
    pub log: u64,
}

/// The next checkpoint, where the disks have no room for all the data. A home offers one, and all go by the least.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrimStep {
    pub end: Epoch,
    /// What it would take of each disk to trim just one epoch.
    pub least_pages: u32,
}

/// Of the members that answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shortage {
    /// The fewest pages that one can still store, and the fewest that its log can have in all.
    pub least_free: u32,
    pub least_capacity: u32,
    /// As `least_free`, among those that are not `full`.
    pub least_free_unless_full: u32,
    /// How many could not take all that the members' budgets allow, and the most pages that one of those can store.
    pub cramped: u16,
    pub most_free: u32,
    /// How many could hold no more data even after a checkpoint, how many have no room for any write now, and how many are either.
    pub outgrown: u16,
    pub full: u16,
    pub tight: u16,
    /// How many are so short that the feed should give way, and the most pages of tables that one of those could hold at ease.
    pub crowded: u16,
    pub most_at_ease: u32,
}
