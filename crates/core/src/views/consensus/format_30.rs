//! Reads the Raft files of format 30, which had no feed.

use super::log::RaftFile;
use crate::types::feed::FeedOrders;
use crate::types::membership::{Growth, Member};
use crate::types::messages::{ClusterState, Generations, Lineage, Newest, RaftLog, RaftRecord, VoterConfig};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{NodeId, ViewId};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// In the file's header.
pub const VERSION: u32 = 6;

#[derive(Deserialize)]
pub(super) struct RaftLog30 {
    group_number: u64,
    base_term: u64,
    base_index: u64,
    records: VecDeque<RaftRecord>,
    applied: u64,
    state: ClusterState30,
}

#[derive(Deserialize)]
struct ClusterState30 {
    lineage: Lineage,
    voter_config: VoterConfig,
    generations: Generations,
    resizing: bool,
    growth: Growth,
    members_before: Vec<Member>,
    recovery_point_before: Option<RecoveryPoint>,
    newest: Option<Newest>,
    last_view: ViewId,
    former: Vec<Member>,
    orders: BTreeMap<NodeId, u64>,
    joining: Vec<Member>,
    leaving: BTreeSet<NodeId>,
    written_off: BTreeSet<NodeId>,
}

/// `None` if these are not the contents of such a file.
pub fn parse(body: &[u8]) -> Option<RaftFile> {
    let (RaftFile { owner, sequence, promised, log, standing }, rest) =
        postcard::take_from_bytes(body).ok()?;
    let log = RaftLog30::with(log, FeedOrders::default());
    rest.is_empty().then_some(RaftFile { owner, sequence, promised, log, standing })
}

impl RaftLog30 {
    pub fn with(self, feed: FeedOrders) -> RaftLog {
        let RaftLog30 { group_number, base_term, base_index, records, applied, state: old } = self;
        let state = ClusterState {
            lineage: old.lineage,
            voter_config: old.voter_config,
            generations: old.generations,
            resizing: old.resizing,
            growth: old.growth,
            members_before: old.members_before,
            recovery_point_before: old.recovery_point_before,
            newest: old.newest,
            last_view: old.last_view,
            former: old.former,
            orders: old.orders,
            joining: old.joining,
            leaving: old.leaving,
            written_off: old.written_off,
            feed,
        };
        RaftLog { group_number, base_term, base_index, records, applied, state }
    }
}
