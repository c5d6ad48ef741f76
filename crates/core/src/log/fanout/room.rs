//! What a hub knows of its members' disk space.
//!
//! Invariant: no member is sent any of a rewrite before it has reported the room for all of it.

use super::Fanout;
use super::member_stream::MemberStream;
use crate::context::Context;
use crate::log::space::{Needs, is_cramped};
use crate::types::disk::FileSystemId;
use crate::types::messages::{DiskRoom, LogMessage, Shortage};
use crate::types::recovery_point::History;
use crate::types::view::View;
use crate::types::{Epoch, NodeId};
use std::collections::BTreeMap;

pub(super) struct Rooms {
    /// What the rewrite that is under way takes of each member.
    for_rewrite: Option<u64>,
    /// The size of all shards' tables together, once an epoch has reported it. With whether some were being rebuilt, and so
    /// were taken to be as large as the others.
    tables: Option<(u64, bool)>,
    /// The size of the tables by which the members were last judged.
    judged_by: u64,
    members: usize,
    k: usize,
    /// Where the epochs of each earlier view with a greater k end, and that k.
    earlier_codes: Vec<(Epoch, usize)>,
    file_systems: BTreeMap<NodeId, FileSystemId>,
    /// Whether the members have yet to be told those.
    has_news: bool,
}

impl Rooms {
    pub fn new(view: &View) -> Rooms {
        Rooms {
            for_rewrite: None,
            tables: None,
            judged_by: 0,
            members: view.members.len(),
            k: view.k,
            earlier_codes: Vec::new(),
            file_systems: BTreeMap::new(),
            has_news: false,
        }
    }

    pub fn leaves_out(&self, stream: &MemberStream) -> bool {
        self.for_rewrite.is_some_and(|needed| stream.room_for_rewrite < needed)
    }

    /// From each hub's word with an epoch. Returns whether the members must be judged again.
    pub fn note_tables(&mut self, sizes: impl Iterator<Item = (u64, u16)>, shards: usize) -> bool {
        let (bytes, rebuilding) = sizes
            .fold((0u64, 0), |all, (bytes, more)| (all.0.saturating_add(bytes), all.1 + usize::from(more)));
        let whole = shards.saturating_sub(rebuilding).max(1);
        let bytes = bytes.saturating_add((bytes / whole as u64).saturating_mul(rebuilding as u64));
        self.tables = Some((bytes, rebuilding > 0));
        let has_changed = bytes.abs_diff(self.judged_by) > self.judged_by / 64;
        self.judged_by = if has_changed { bytes } else { self.judged_by };
        has_changed
    }

    fn shortage_of(&self, cx: &Context, needs: Needs, stream: &MemberStream) -> Option<Shortage> {
        match stream.room.filter(|_| stream.is_answering())? {
            DiskRoom::Left(left) => needs.shortage(left, is_cramped(cx, left.free, self.members, self.k)),
            DiskRoom::Spent => Some(Shortage::OF_SPENT_DISK),
        }
    }
}

impl Fanout {
    /// What each member needs for tables of this size.
    pub fn needs(&self, cx: &Context, table_bytes: u64) -> Needs {
        let codes = self.rooms.earlier_codes.iter().filter(|&&(end, _)| end > self.log_start());
        Needs::new(cx, table_bytes, self.rooms.k, codes.map(|&(_, k)| k).max().unwrap_or(0))
    }

    /// After a change of members all is due to be coded again.
    pub fn note_earlier_codes(&mut self, history: &History) {
        let spans = history.view_spans.windows(2).filter(|_| history.rosters.is_empty());
        let spans = spans.filter(|pair| pair[0].k > self.rooms.k && pair[0].first < pair[1].first);
        self.rooms.earlier_codes = spans.map(|pair| (pair[1].first, pair[0].k)).collect();
    }

    /// `None` once the view is live, or if it does not rewrite.
    pub fn ask_room_for_rewrite(&mut self, needed: Option<u64>) {
        self.rooms.for_rewrite = needed;
    }

    /// A later report counts the rewrite's own beginning as taken.
    pub fn note_room_for_rewrite(&mut self, cx: &mut Context, view: &View, member: NodeId, room: u64) {
        let Ok(member) = self.streams.binary_search_by_key(&member, |stream| stream.member) else { return };
        self.streams[member].room_for_rewrite = self.streams[member].room_for_rewrite.max(room);
        self.send_batches(cx, view, member);
    }

    pub fn note_file_system(&mut self, cx: &Context, member: NodeId, id: FileSystemId) {
        if self.streams.iter().any(|stream| stream.member == member) {
            self.rooms.file_systems.insert(member, id);
            self.rooms.has_news = true;
            self.plan_check(cx);
        }
    }

    /// Not at each member's word, since all speak up as a view begins.
    pub(super) fn tell_file_systems(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.rooms.has_news) {
            let found = Vec::from_iter(self.rooms.file_systems.clone());
            let answering = self.streams.iter().filter(|stream| stream.is_answering());
            answering.for_each(|stream| cx.send(stream.member, LogMessage::FileSystems(found.clone())));
        }
    }

    /// It may be a guess.
    pub fn table_bytes(&self) -> Option<u64> {
        self.rooms.tables.map(|(bytes, _)| bytes)
    }

    /// Not while a table is being rebuilt, when no checkpoint could end either.
    pub fn known_table_bytes(&self) -> Option<u64> {
        self.table_bytes().filter(|_| !self.guesses_table_bytes())
    }

    pub fn guesses_table_bytes(&self) -> bool {
        self.rooms.tables.is_some_and(|(_, is_guess)| is_guess)
    }

    /// Those of this cell that have no room for more data.
    pub fn tight_members(&self) -> Vec<NodeId> {
        self.streams.iter().filter(|stream| stream.is_tight).map(|stream| stream.member).collect()
    }

    pub(super) fn review_rooms(&mut self, cx: &Context) -> Option<Shortage> {
        let needs = self.needs(cx, self.rooms.judged_by);
        let shortages = self.streams.iter_mut().filter_map(|stream| {
            let shortage = self.rooms.shortage_of(cx, needs, stream);
            stream.is_tight = shortage.is_some_and(|it| it.tight > 0);
            shortage
        });
        shortages.reduce(Shortage::and)
    }
}
