//! Raft's messages in Harbor's own encoding.
//!
//! The library's protobuf parser never sees a byte from outside, and the library, which panics on what no
//! honest peer would send, sees only messages that have been checked here.

use super::log::LARGEST;
use crate::types::messages::{RaftKind, RaftMessage, RaftRecord, VoterId};
use raft::eraftpb::{Entry, EntryType, Message, MessageType};

const KINDS: [(RaftKind, MessageType); 6] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::Appended, MessageType::MsgAppendResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoted, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::Voted, MessageType::MsgRequestVoteResponse),
];

impl RaftMessage {
    /// `None` for the library's answers to heartbeats, which Harbor replaces with its own.
    pub(super) fn from_library(message: &Message) -> Option<RaftMessage> {
        Some(RaftMessage {
            from: VoterId(message.from),
            to: VoterId(message.to),
            kind: KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type)?.0,
            reject: message.reject,
            term: message.term,
            index: message.index,
            log_term: message.log_term,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject_hint,
            records: message.entries.iter().map(RaftRecord::from_library).collect(),
        })
    }

    /// `None` if it is malformed. `last_index` is where the receiver's log ends.
    pub(super) fn into_library(self, last_index: u64) -> Option<Message> {
        let terms = || std::iter::once(self.log_term).chain(self.records.iter().map(|record| record.term));
        let sound = match self.kind {
            RaftKind::Append => self.log_term > 0 && terms().chain([self.term]).is_sorted(),
            RaftKind::Appended => self.index <= last_index && self.reject_hint <= last_index,
            _ => true,
        };
        if !sound || !(1..LARGEST).contains(&self.term) || self.index >= LARGEST || self.from.0 == 0 {
            return None;
        }
        let entries = self.records.iter().zip(self.index + 1..).map(|(record, at)| record.to_library(at));
        Some(Message {
            msg_type: KINDS.iter().find(|(ours, _)| *ours == self.kind)?.1,
            from: self.from.0,
            to: self.to.0,
            reject: self.reject,
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit: self.commit,
            commit_term: self.commit_term,
            reject_hint: self.reject_hint,
            entries: entries.collect(),
            ..Message::default()
        })
    }
}

impl RaftRecord {
    pub(super) fn from_library(entry: &Entry) -> RaftRecord {
        let changes_voters = entry.entry_type != EntryType::EntryNormal;
        RaftRecord { term: entry.term, changes_voters, data: entry.data[..].into() }
    }

    pub(super) fn to_library(&self, index: u64) -> Entry {
        let entry_type =
            if self.changes_voters { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        Entry { entry_type, term: self.term, index, data: self.data.to_vec().into(), ..Entry::default() }
    }
}
