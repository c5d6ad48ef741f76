//! One seat in the Raft group, on TiKV's `raft` library.
//!
//! The library elects, replicates and commits. It is never ticked: when to campaign and whom to send
//! heartbeats is decided outside, so its one random number, the election timeout, is never used.

mod generations;
mod log;
pub(super) mod seats;
mod shelf;
mod state;
mod store;
mod wire;

pub use generations::Generation;
pub(crate) use log::{LARGEST, Log, Position};
pub(crate) use seats::{Seat, Seating};
pub(crate) use state::{Entry, State};
pub(crate) use store::Store;
pub(crate) use wire::{Kind, RaftMessage};

use super::Message;
use super::context::Context;
use log::Record;
use raft::eraftpb::{self, ConfChangeTransition, ConfChangeType, ConfChangeV2, HardState, MessageType};
use raft::{RawNode, StateRole};
use shelf::Shelf;
use std::collections::VecDeque;

/// Answers that wait for one save, at most. Raft makes up for any that are dropped.
const HELD_MESSAGES: usize = 1 << 16;

pub(super) struct Group {
    node: RawNode<Shelf>,
    /// Answers that vouch for entries, and so must not leave before those are durable.
    held: VecDeque<Held>,
}

struct Held {
    save: u64,
    ready: u64,
    messages: Vec<eraftpb::Message>,
}

impl Group {
    /// `log` must be valid and list `seat`, and the caller must have asked for it to be saved.
    pub fn new(seat: Seat, term: u64, log: Log) -> Group {
        Group::with_vote(seat, term, raft::INVALID_ID, log)
    }

    fn with_vote(seat: Seat, term: u64, vote: u64, log: Log) -> Group {
        let config = raft::Config {
            id: seat.0,
            applied: log.applied,
            pre_vote: true,
            max_size_per_msg: u64::MAX,
            max_inflight_msgs: 16,
            ..raft::Config::default()
        };
        // The library restores a configuration voter by voter, copying it each time. Starting from one
        // voter and changing to all the others at once avoids a cost that is quadratic in their number.
        let seating = log.state.seating.clone();
        let before = if seating.is_joint() { &seating.outgoing } else { &seating.voters };
        let (first, before) = (Seating::of_voters(vec![before[0]]), Seating::of_voters(before.clone()));
        let hard_state = HardState { term, vote, commit: log.applied, ..HardState::default() };
        let shelf = Shelf { log, start: (hard_state, ([first.voters[0].0], []).into()) };
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, shelf, &silence).expect("the configuration is valid");
        let mut group = Group { node, held: VecDeque::new() };
        group.reconfigure(&first, &before);
        group.reconfigure(&before, &seating);
        group
    }

    /// Replaces the log by a leader's, which the caller has found to be no less advanced.
    pub fn skip_ahead(&mut self, term: u64, log: Log) {
        let vote = if term == self.term() { self.node.raft.vote } else { raft::INVALID_ID };
        *self = Group::with_vote(self.seat(), term, vote, log);
    }

    /// Tells the leader, once it is saved, that this node has the whole log that it was welcomed with.
    pub fn acknowledge_log(&mut self, leader: Seat) {
        let mut appended = self.message(MessageType::MsgAppendResponse, self.seat(), self.term());
        (appended.to, appended.index) = (leader.0, self.log().end().index);
        self.node.raft.msgs.push(appended);
    }

    pub fn seat(&self) -> Seat {
        Seat(self.node.raft.id)
    }

    pub fn log(&self) -> &Log {
        &self.node.store().log
    }

    pub fn state(&self) -> &State {
        &self.log().state
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn commit(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// This node's era and term, and the last entry that it has applied.
    pub fn at(&self) -> Position {
        Position { era: self.log().era, term: self.term(), index: self.log().applied }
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

    fn message(&self, msg_type: MessageType, from: Seat, term: u64) -> eraftpb::Message {
        eraftpb::Message { msg_type, from: from.0, to: self.seat().0, term, ..eraftpb::Message::default() }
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
    pub fn hear_beat(&mut self, from: Seat, term: u64, commit: u64) -> bool {
        if (1..LARGEST).contains(&term) && from != self.seat() {
            let mut beat = self.message(MessageType::MsgHeartbeat, from, term);
            beat.commit = commit.min(self.last_index());
            self.feed(beat);
        }
        self.term() == term && self.node.raft.leader_id == from.0
    }

    /// The library insists that a candidate's log be saved. A `handover` skips asking who would vote.
    pub fn campaign(&mut self, store: &Store, handover: bool) -> bool {
        let log = &self.node.raft.raft_log;
        let saved = store.is_saved() && self.held.is_empty() && log.persisted == log.last_index();
        if !saved || !self.state().seating.votes(self.seat()) {
            return false;
        }
        let kind = if handover { MessageType::MsgTimeoutNow } else { MessageType::MsgHup };
        self.node.raft.step(self.message(kind, self.seat(), 0)).is_ok()
    }

    /// Saves, sends and applies whatever is due. Returns whether the state changed.
    pub fn pump(&mut self, cx: &mut Context, store: &mut Store) -> bool {
        let applied = self.log().applied;
        while self.state().seating.contains(self.seat()) {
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

    fn handle_ready(&mut self, cx: &mut Context, store: &mut Store) {
        let mut ready = self.node.ready();
        for entry in ready.entries() {
            self.node.mut_store().log.put(entry.index, Record::from_library(entry));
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
            let before = self.state().seating.clone();
            assert!(self.node.mut_store().log.apply_next() && self.log().applied == entry.index);
            self.reconfigure(&before, &self.state().seating.clone());
            store.save_later(cx.now);
        }
        self.node.advance_apply();
    }

    /// Takes the library's configuration from one seating to the next.
    fn reconfigure(&mut self, from: &Seating, to: &Seating) {
        if from == to {
            return;
        }
        let mut apply = |change| self.node.apply_conf_change(&change).expect("the seating is valid");
        if !from.is_joint() {
            let difference = from.difference_to(to);
            let changes = [
                (ConfChangeType::AddNode, difference.voters),
                (ConfChangeType::AddLearnerNode, difference.learners),
                (ConfChangeType::RemoveNode, difference.removed),
            ];
            let changes = changes.into_iter().flat_map(|(change_type, seats)| {
                let change = move |seat: Seat| eraftpb::ConfChangeSingle {
                    change_type,
                    node_id: seat.0,
                    ..Default::default()
                };
                seats.into_iter().map(change)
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
    pub fn propose(&mut self, entry: &Entry) {
        assert!(self.is_leader() && self.is_idle(), "only an idle leader proposes");
        let reseats = matches!(entry, Entry::Reseat(..) | Entry::Settle);
        let data = postcard::to_stdvec(entry).expect("an entry can be encoded")[..].into();
        // The library fills in the term and the index.
        assert!(self.node.raft.append_entry(&mut [Record { term: 0, reseats, data }.to_library(0)]));
        self.node.raft.bcast_append();
    }

    /// The commit index that a heartbeat may tell this follower.
    pub fn commit_for(&self, seat: Seat) -> u64 {
        self.node.raft.prs().get(seat.0).map_or(0, |progress| progress.matched.min(self.commit()))
    }

    pub fn has_caught_up(&self, seat: Seat) -> bool {
        self.node.raft.prs().get(seat.0).is_some_and(|progress| progress.matched == self.last_index())
    }

    /// Sends again what a follower lacks. Returns false if that has been compacted away.
    pub fn hear_ack(&mut self, seat: Seat) -> bool {
        let Some(progress) = self.node.raft.prs().get(seat.0) else { return true };
        let reachable = progress.next_idx > self.log().base_index;
        if reachable && progress.matched < self.last_index() {
            self.feed(self.message(MessageType::MsgHeartbeatResponse, seat, self.term()));
        }
        reachable
    }

    pub fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
    }
}

fn send(cx: &mut Context, messages: &[eraftpb::Message]) {
    for message in messages.iter().filter_map(RaftMessage::from_library) {
        let address = matches!(message.kind, Kind::PreVote | Kind::Vote).then(|| cx.me());
        cx.send(message.to.node(), Message::Raft(message, address));
    }
}
