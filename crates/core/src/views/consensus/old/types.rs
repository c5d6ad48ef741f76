//! The Raft file's contents, as formats 26 to 28 wrote them. Postcard knows fields and variants by their places, so
//! nothing here may change, and nothing here may use a type from elsewhere.

use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

pub type OldNodeId = u16;
/// Little-endian, as is the next.
pub type OldIncarnation = [u8; 8];
pub type OldVoterId = [u8; 8];

/// One more byte may follow it, for the disk's standing.
#[derive(Deserialize)]
pub struct OldRaftFile {
    pub owner: OldNodeId,
    pub sequence: u64,
    pub promised: u64,
    pub log: OldRaftLog,
}

#[derive(Deserialize)]
pub struct OldRaftLog {
    pub group_number: u64,
    pub base_term: u64,
    pub base_index: u64,
    pub records: Vec<OldRaftRecord>,
    pub applied: u64,
    pub state: OldClusterState,
}

#[derive(Deserialize)]
pub struct OldRaftRecord {
    pub term: u64,
    pub changes_voters: bool,
    /// A [`OldClusterEntry`], or nothing.
    pub data: Vec<u8>,
}

#[derive(Deserialize)]
pub struct OldClusterState {
    pub cluster_id: Option<OldIncarnation>,
    pub format: u32,
    pub voter_config: OldVoterConfig,
    pub generations: BTreeMap<OldNodeId, (u64, OldIncarnation)>,
    pub resizing: bool,
    pub members_before: Vec<OldMember>,
    pub recovery_point_before: Option<OldRecoveryPoint>,
    pub newest: Option<OldNewest>,
    pub last_view: u64,
    pub former: Vec<OldMember>,
    pub orders: BTreeMap<OldNodeId, u64>,
    pub joining: Vec<OldMember>,
    pub leaving: BTreeSet<OldNodeId>,
    pub written_off: BTreeSet<OldNodeId>,
    /// A forced start is under way. The next recovery point ends it.
    pub forced: bool,
}

#[derive(Deserialize)]
pub struct OldVoterConfig {
    pub voters: Vec<OldVoterId>,
    pub learners: Vec<OldVoterId>,
    pub outgoing: Vec<OldVoterId>,
}

#[derive(Deserialize)]
pub struct OldMember {
    pub id: OldNodeId,
    pub site: u16,
    pub rack: u16,
    pub address: String,
}

#[derive(Deserialize)]
pub struct OldNewest {
    pub placement: OldPlacement,
    pub _format: u32,
    pub members: Option<Vec<OldMember>>,
    pub recovery_point: Option<OldRecoveryPoint>,
    pub void: bool,
}

#[derive(Deserialize)]
pub struct OldPlacement {
    pub id: u64,
    pub cells: Vec<OldCell>,
    pub sites: Vec<OldNodeId>,
    pub root: OldNodeId,
    pub shards: Vec<OldShard>,
    pub holders: BTreeMap<OldNodeId, OldIncarnation>,
    pub k: usize,
    pub written_off: BTreeSet<OldNodeId>,
    pub _forced: bool,
    pub reason: OldReason,
    pub lopsided: bool,
}

#[derive(Deserialize)]
pub struct OldCell {
    pub hub: OldNodeId,
    pub site: usize,
    pub members: Vec<OldNodeId>,
}

#[derive(Deserialize)]
pub struct OldShard {
    pub home: OldNodeId,
    pub standby: Option<OldNodeId>,
}

#[derive(Deserialize)]
pub enum OldReason {
    ColdStart,
    HolderLost,
    TooFewForK,
    Complaints,
    Membership,
    Forced,
    Improvement,
    HolderSlow,
    DeadLinks,
    Upgrade,
    Restore,
}

#[derive(Deserialize)]
pub struct OldRecoveryPoint {
    pub members: Vec<OldMember>,
    pub first_epoch: u64,
    pub history: OldHistory,
}

#[derive(Deserialize)]
pub struct OldHistory {
    pub log_id: OldViewTag,
    pub shards: usize,
    pub log_start: u64,
    pub view_spans: Vec<OldViewSpan>,
    pub unheard: Vec<OldNodeId>,
}

#[derive(Deserialize)]
pub struct OldViewSpan {
    pub tag: OldViewTag,
    pub first: u64,
    pub k: usize,
}

#[derive(Deserialize)]
pub struct OldViewTag {
    pub view: u64,
    pub root: OldIncarnation,
}

#[derive(Deserialize)]
pub enum OldClusterEntry {
    View { placement: OldPlacement, members: Option<Vec<OldMember>>, assigner: OldIncarnation },
    RecoveryPoint(u64, OldRecoveryPoint),
    ChangeVoters(OldVoterChange, Vec<(OldNodeId, OldIncarnation)>),
    Settle,
    Proceed,
    Command(OldCommand),
}

#[derive(Deserialize)]
pub struct OldVoterChange {
    pub voters: Vec<OldVoterId>,
    pub learners: Vec<OldVoterId>,
    pub removed: Vec<OldVoterId>,
}

#[derive(Deserialize)]
pub enum OldCommand {
    Add(Vec<OldMember>),
    Remove(Vec<OldNodeId>),
    WriteOff(Vec<OldNodeId>),
    ForceStart,
    StepDown,
    Upgrade { _format: u32 },
    ForceStartWith { _nodes: Vec<OldNodeId> },
}
