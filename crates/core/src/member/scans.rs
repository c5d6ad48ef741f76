//! Asking for pages of scans. Questions wait as transactions do: they outlast views, are sent again in each
//! new session with a hub, and fail only when the node concludes that it is cut off.

use crate::context::Context;
use crate::types::messages::{Answer, Question, Scanning};
use crate::types::scan::{Scan, ScanFailure, ScanId, Summary, snapshot_of};
use crate::types::{Effect, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Asker {
    begun: u64,
    /// With when each was first asked.
    open: BTreeMap<ScanId, (Time, Question)>,
    /// Those of them that are the member's own.
    own: BTreeSet<ScanId>,
    /// The hub that has the open questions, and the number of the member's session with it.
    session: Option<(NodeId, u32)>,
}

impl Asker {
    /// For a guest, whose incarnation is next to that of its seat's last tenant.
    pub fn count_from(&mut self, random: u64) {
        self.begun = random >> 2;
    }

    pub fn ask(&mut self, cx: &mut Context, scan: Scan, max_objects: usize) -> ScanId {
        // Counted from the incarnation, so that an answer meant for an earlier one matches nothing.
        self.begun += 1;
        let id = ScanId((cx.incarnation.0 >> 1) + self.begun);
        let question =
            Question { id, scan: scan.bounded(), max_objects, charge: Default::default(), user: None };
        self.send(cx, Scanning::Ask(question.clone()));
        self.open.insert(id, (cx.now, question));
        id
    }

    /// [`Asker::receive`] returns the answer. It is never given up.
    pub fn ask_for_summary(&mut self, cx: &mut Context) -> ScanId {
        let id = self.ask(cx, Scan::Count, 1);
        self.own.insert(id);
        id
    }

    pub fn end_snapshot(&self, cx: &mut Context, cursor: u64) {
        self.send(cx, Scanning::Release(snapshot_of(cursor)));
    }

    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty()
    }

    /// When each open question was first asked.
    pub fn asked_at(&self) -> impl Iterator<Item = Time> {
        self.open.values().map(|&(at, _)| at)
    }

    /// Any lost message ends the session, so this is the only resending that is needed.
    pub fn follow(&mut self, cx: &mut Context, session: Option<(NodeId, u32)>) {
        if std::mem::replace(&mut self.session, session) != session {
            self.open.values().for_each(|(_, question)| self.send(cx, Scanning::Ask(question.clone())));
        }
    }

    pub fn follows(&self, session: Option<(NodeId, u32)>) -> bool {
        self.session == session
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        Answer { id, snapshot_id, page }: Answer,
    ) -> Option<(ScanId, Option<Summary>)> {
        if self.open.remove(&id).is_some() {
            if self.own.remove(&id) {
                return Some((id, page.map(|page| page.summary)));
            }
            cx.effects.push(Effect::Page(id, page.ok_or(ScanFailure::SnapshotLost)));
        } else if let Some(snapshot_id) = snapshot_id.filter(|_| page.is_some()) {
            // The question was given up, or was sent twice and began two snapshots.
            self.send(cx, Scanning::Release(snapshot_id));
        }
        None
    }

    /// Fails the questions that have waited the whole time.
    pub fn give_up(&mut self, cx: &mut Context) {
        let (now, limit) = (cx.now, cx.settings.timing.give_up_after);
        let old = self.open.extract_if(.., |id, (asked, _)| now - *asked >= limit && !self.own.contains(id));
        cx.effects.extend(old.map(|(id, _)| Effect::Page(id, Err(ScanFailure::Unavailable))));
    }

    fn send(&self, cx: &mut Context, message: Scanning) {
        if let Some((hub, _)) = self.session {
            cx.send_now(hub, message);
        }
    }
}
