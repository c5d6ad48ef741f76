//! Reads the Raft files of format 29, which kept a number in place of the earlier memberships.

use super::log::RaftFile;
use crate::types::membership::{Growth, Member};
use crate::types::messages::{ClusterState, Generations, Lineage, Newest, RaftLog, RaftRecord, VoterConfig};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{NodeId, ViewId};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// In the file's header.
pub const VERSION: u32 = 5;

#[derive(Deserialize)]
struct RaftLog29 {
    group_number: u64,
    base_term: u64,
    base_index: u64,
    records: VecDeque<RaftRecord>,
    applied: u64,
    state: ClusterState29,
}

#[derive(Deserialize)]
struct ClusterState29 {
    lineage: Lineage,
    voter_config: VoterConfig,
    generations: Generations,
    resizing: bool,
    growth: Growth29,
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

#[derive(Deserialize)]
struct Growth29 {
    fewest: usize,
    unaware: BTreeSet<NodeId>,
    vouched_for: BTreeSet<NodeId>,
}

/// `None` if these are not the contents of such a file.
pub fn parse(body: &[u8]) -> Option<RaftFile> {
    let (RaftFile { owner, sequence, promised, log, standing }, rest) =
        postcard::take_from_bytes(body).ok()?;
    let RaftLog29 { group_number, base_term, base_index, records, applied, state: old } = log;
    let Growth29 { fewest, unaware, vouched_for } = old.growth;
    let mut state = ClusterState {
        lineage: old.lineage,
        voter_config: old.voter_config,
        generations: old.generations,
        resizing: old.resizing,
        growth: Growth { unaware, vouched_for, ..Growth::default() },
        members_before: old.members_before,
        recovery_point_before: old.recovery_point_before,
        newest: old.newest,
        last_view: old.last_view,
        former: old.former,
        orders: old.orders,
        joining: old.joining,
        leaving: old.leaving,
        written_off: old.written_off,
        feed: Default::default(),
    };
    state.reckon_veterans(fewest);
    let log = RaftLog { group_number, base_term, base_index, records, applied, state };
    rest.is_empty().then_some(RaftFile { owner, sequence, promised, log, standing })
}
