//! One voter id in the Raft group, on TiKV's `raft` library.
//!
//! The library elects, replicates and commits. It is never ticked: when to campaign and whom to send
//! heartbeats is decided outside, so its one random number, the election timeout, is never used.

mod format_29;
mod format_30;
mod format_31;
mod generations;
mod growth;
mod lineage;
mod log;
mod old;
mod state;
mod storage;
mod store;
pub(crate) mod voters;
mod wire;

pub(super) use log::{FIRST_GROUP, LARGEST};
pub(super) use state::ClusterEntry;
pub(super) use store::{RaftStore, decode};
pub(super) use voters::VoterChange;

use super::context::ControlContext;
use crate::types::messages::{
    ClusterState, ControlMessage, Position, RaftKind, RaftLog, RaftMessage, RaftRecord, VoterConfig, VoterId,
};
use raft::eraftpb::{ConfChangeTransition, ConfChangeType, ConfChangeV2, HardState, MessageType};
use raft::{RawNode, StateRole, eraftpb};
use std::collections::VecDeque;
use storage::RaftStorage;

/// Answers that wait for one save, at most. Raft makes up for any that are dropped.
const HELD_MESSAGES: usize = 1 << 16;

pub(super) struct Group {
    node: RawNode<RaftStorage>,
    /// Answers that vouch for entries, and so must not leave before those are durable.
    held: VecDeque<Held>,
}

struct Held {
    save: u64,
    ready: u64,
    messages: Vec<eraftpb::Message>,
}

impl Group {
    /// `log` must be valid and list `voter_id`, and the caller must have asked for it to be saved.
    pub fn new(voter_id: VoterId, term: u64, log: RaftLog) -> Group {
        Group::with_vote(voter_id, term, raft::INVALID_ID, log)
    }

    fn with_vote(voter_id: VoterId, term: u64, vote: u64, log: RaftLog) -> Group {
        assert!(
            log.state.voter_config.contains(voter_id),
            "a voter id is taken only from a log that lists it"
        );
        let config = raft::Config {
            id: voter_id.0,
            applied: log.applied,
            pre_vote: true,
            max_size_per_msg: u64::MAX,
            max_inflight_msgs: 16,
            ..raft::Config::default()
        };
        // The library restores a configuration voter by voter, copying it each time. Starting from one
        // voter and changing to all the others at once avoids a cost that is quadratic in their number.
        let voter_config = log.state.voter_config.clone();
        let before = if voter_config.is_joint() { &voter_config.outgoing } else { &voter_config.voters };
        let (first, before) =
            (VoterConfig::of_voters(vec![before[0]]), VoterConfig::of_voters(before.clone()));
        let hard_state = HardState { term, vote, commit: log.applied, ..HardState::default() };
        let storage = RaftStorage { log, start: (hard_state, ([first.voters[0].0], []).into()) };
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, storage, &silence).expect("the configuration is valid");
        let mut group = Group { node, held: VecDeque::new() };
        group.reconfigure(&first, &before);
        group.reconfigure(&before, &voter_config);
        group
    }

    /// Replaces the log by a leader's, which the caller has found to be no less advanced.
    pub fn skip_ahead(&mut self, term: u64, log: RaftLog) {
        let vote = if term == self.term() { self.node.raft.vote } else { raft::INVALID_ID };
        *self = Group::with_vote(self.voter_id(), term, vote, log);
    }

    /// Tells the leader, once it is saved, that this node has the whole log that it was sent.
    pub fn acknowledge_log(&mut self, leader: VoterId) {
        let mut appended = self.message(MessageType::MsgAppendResponse, self.voter_id(), self.term());
        (appended.to, appended.index) = (leader.0, self.log().end().index);
        self.node.raft.msgs.push(appended);
    }

    pub fn voter_id(&self) -> VoterId {
        VoterId(self.node.raft.id)
    }

    pub fn log(&self) -> &RaftLog {
        &self.node.store().log
    }

    pub fn state(&self) -> &ClusterState {
        &self.log().state
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn commit(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// This node's group number and term, and the last entry that it has applied.
    pub fn at(&self) -> Position {
        Position { group_number: self.log().group_number, term: self.term(), index: self.log().applied }
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn is_canvassing(&self) -> bool {
        self.node.raft.state == StateRole::PreCandidate
    }

    fn last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    fn message(&self, msg_type: MessageType, from: VoterId, term: u64) -> eraftpb::Message {
        eraftpb::Message {
            msg_type,
            from: from.0,
            to: self.voter_id().0,
            term,
            ..eraftpb::Message::default()
        }
    }

    /// The library's only errors are for messages from strangers, which may be dropped.
    fn feed(&mut self, message: eraftpb::Message) {
        let _ = self.node.step(message);
    }

    pub fn step(&mut self, message: RaftMessage) {
        if let Some(message) = message.into_library(self.last_index()) {
            self.feed(message);
        }
    }

    /// Returns whether the sender is this node's leader. If it is out of date, the library tells it so.
    pub fn hear_heartbeat(&mut self, from: VoterId, term: u64, commit: u64) -> bool {
        if (1..LARGEST).contains(&term) && from != self.voter_id() {
            let mut heartbeat = self.message(MessageType::MsgHeartbeat, from, term);
            heartbeat.commit = commit.min(self.last_index());
            self.feed(heartbeat);
        }
        self.term() == term && self.node.raft.leader_id == from.0
    }

    /// The library insists that a candidate's log be saved. A `handover` skips asking who would vote.
    pub fn campaign(&mut self, store: &RaftStore, handover: bool) -> bool {
        let log = &self.node.raft.raft_log;
        let saved = store.is_saved() && self.held.is_empty() && log.persisted == log.last_index();
        if !saved || !self.state().voter_config.votes(self.voter_id()) {
            return false;
        }
        let kind = if handover { MessageType::MsgTimeoutNow } else { MessageType::MsgHup };
        self.node.raft.step(self.message(kind, self.voter_id(), 0)).is_ok()
    }

    /// Saves, sends and applies whatever is due. Returns whether the state changed.
    pub fn pump(&mut self, cx: &mut ControlContext, store: &mut RaftStore) -> bool {
        let applied = self.log().applied;
        while self.state().voter_config.contains(self.voter_id()) {
            if let Some(held) = self.held.front().filter(|held| store.has_saved(held.save)) {
                self.node.on_persist_ready(held.ready);
                send(cx, &held.messages);
                self.held.pop_front();
            } else if self.node.has_ready() {
                self.handle_ready(cx, store);
            } else {
                break;
            }
        }
        self.log().applied != applied
    }

    fn handle_ready(&mut self, cx: &mut ControlContext, store: &mut RaftStore) {
        let mut ready = self.node.ready();
        for entry in ready.entries() {
            self.node.mut_store().log.put(entry.index, RaftRecord::from_library(entry));
            store.save();
        }
        send(cx, ready.messages());
        let mut messages = ready.take_persisted_messages();
        match self.held.back_mut().filter(|held| held.save == store.last_save()) {
            Some(held) => {
                held.ready = ready.number();
                messages.truncate(HELD_MESSAGES.saturating_sub(held.messages.len()));
                held.messages.append(&mut messages);
            }
            None => self.held.push_back(Held { save: store.last_save(), ready: ready.number(), messages }),
        }
        let committed = ready.take_committed_entries();
        self.node.advance_append_async(ready);
        for entry in committed {
            let before = self.state().voter_config.clone();
            assert!(self.node.mut_store().log.apply_next() && self.log().applied == entry.index);
            self.reconfigure(&before, &self.state().voter_config.clone());
            store.save_later(cx.now);
        }
        self.node.advance_apply();
    }

    /// Takes the library's configuration from one voter configuration to the next.
    fn reconfigure(&mut self, from: &VoterConfig, to: &VoterConfig) {
        if from == to {
            return;
        }
        let mut apply =
            |change| self.node.apply_conf_change(&change).expect("the voter configuration is valid");
        if !from.is_joint() {
            let difference = from.difference_to(to);
            let changes = [
                (ConfChangeType::AddNode, difference.voters),
                (ConfChangeType::AddLearnerNode, difference.learners),
                (ConfChangeType::RemoveNode, difference.removed),
            ];
            let changes = changes.into_iter().flat_map(|(change_type, voter_ids)| {
                let change = move |voter_id: VoterId| eraftpb::ConfChangeSingle {
                    change_type,
                    node_id: voter_id.0,
                    ..Default::default()
                };
                voter_ids.into_iter().map(change)
            });
            let transition = ConfChangeTransition::Explicit;
            apply(ConfChangeV2 { transition, changes: changes.collect(), ..ConfChangeV2::default() });
        }
        if !to.is_joint() {
            apply(ConfChangeV2::default());
        }
    }
}

/// As the leader.
impl Group {
    /// Whether all that is in the log has been applied, this leader's own first entry included.
    pub fn is_idle(&self) -> bool {
        self.log().applied == self.last_index()
    }

    /// One entry at a time, so that each meets the very state that it was made for. That also keeps Raft's
    /// rule of one change of configuration at a time.
    pub fn propose(&mut self, entry: &ClusterEntry) {
        assert!(self.is_leader() && self.is_idle(), "only an idle leader proposes");
        let changes_voters = matches!(entry, ClusterEntry::ChangeVoters(..) | ClusterEntry::Settle);
        let data = entry.encode();
        // The library fills in the term and the index.
        assert!(
            self.node.raft.append_entry(&mut [RaftRecord { term: 0, changes_voters, data }.to_library(0)])
        );
        self.node.raft.bcast_append();
    }

    /// The commit index that a heartbeat may tell this follower.
    pub fn commit_for(&self, voter_id: VoterId) -> u64 {
        self.node.raft.prs().get(voter_id.0).map_or(0, |progress| progress.matched.min(self.commit()))
    }

    pub fn has_caught_up(&self, voter_id: VoterId) -> bool {
        self.node.raft.prs().get(voter_id.0).is_some_and(|progress| progress.matched == self.last_index())
    }

    /// Sends again what a follower lacks. Returns false if that has been compacted away.
    pub fn hear_ack(&mut self, voter_id: VoterId) -> bool {
        let Some(progress) = self.node.raft.prs().get(voter_id.0) else { return true };
        let reachable = progress.next_idx > self.log().base_index;
        if reachable && progress.matched < self.last_index() {
            self.feed(self.message(MessageType::MsgHeartbeatResponse, voter_id, self.term()));
        }
        reachable
    }

    pub fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
    }
}

fn send(cx: &mut ControlContext, messages: &[eraftpb::Message]) {
    for message in messages.iter().filter_map(RaftMessage::from_library) {
        let address = matches!(message.kind, RaftKind::PreVote | RaftKind::Vote).then(|| cx.me());
        cx.send(message.to.node(), ControlMessage::Raft(message, address, cx.node.now.0));
    }
}
