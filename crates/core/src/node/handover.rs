//! A *handover* is a planned change of view, in which the old view ends cleanly. See `journal/handover.md`.
//!
//! 1. The next view is committed. Nodes keep it aside, its role holders open their links, and the old view goes on serving.
//! 2. A little later the hubs stop closing epochs of their own accord, and tell each other. Once all have, the last epoch is known.
//! 3. When that is durable, each hub tells its members and standbys, and they all enter the next view.
//! 4. Its root finds that there is [nothing to recover](crate::log), and the view serves *ahead* of its recovery point:
//!    it runs transactions, and closes no epoch.
//!
//! Safety does not rest on the first three: a node that keeps a view aside is like one that has yet to hear of it. So
//! whoever has waited too long, or has lost a link, simply enters it, and its recovery is then an ordinary one.

use super::Node;
use crate::context::Context;
use crate::log::Log;
use crate::types::messages::{HandoverWord, LogMessage};
use crate::types::view::View;
use crate::types::{NodeId, Rare, Time};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The end of one view. Another node's word may come before the next view does.
#[derive(Default)]
pub(super) struct Handover {
    next: Option<Arc<View>>,
    /// When the hubs stop, or did.
    stop_at: Option<Time>,
    /// The hubs that have said so, and those that have said that they are done. This node may be among them.
    stopped: BTreeSet<NodeId>,
    done: BTreeSet<NodeId>,
    /// Set once the last epoch is durable.
    stragglers_until: Option<Time>,
    /// When this node, as a hub, said the latter.
    done_at: Option<Time>,
    is_broken: bool,
}

impl Handover {
    pub fn begin(&mut self, cx: &mut Context, next: Arc<View>) {
        let timing = &cx.settings.timing;
        self.stop_at.get_or_insert(cx.now + timing.suspect_after / 8 + timing.widest_rtt);
        if next.needs(cx.me) {
            let cell = next.cell_of_hub(cx.me).map_or(&[][..], |cell| &next.cells[cell].members);
            for &peer in next.holders.keys().chain(cell) {
                if !cx.outbox.has_link(peer) {
                    cx.outbox.probe(cx.now, peer);
                }
            }
        }
        self.next = Some(next);
    }

    /// Whether this node, as a hub, closes only the epochs that others have.
    pub fn has_stopped(&self) -> bool {
        !self.stopped.is_empty()
    }

    /// Messages between this node and its hub may have been lost.
    pub fn break_off(&mut self) {
        self.is_broken |= self.stop_at.is_some();
    }

    /// Returns when it next needs a call, or `None` if it is time to enter the next view.
    fn tick(&mut self, cx: &mut Context, view: &View, log: &Log) -> Option<Time> {
        let Some(stop_at) = self.stop_at else { return Some(Time::NEVER) };
        let (me, timing) = (cx.me, &cx.settings.timing);
        let patience = timing.suspect_after / 2 + 2 * timing.widest_rtt;
        // A member gives its hub the time to find that it is late.
        let late_at = stop_at + if view.is_hub(me) { patience } else { patience + patience / 4 };
        let is_late = self.is_broken || cx.now >= late_at;
        if let Some(cell) = view.cell_of_hub(me).filter(|_| self.done_at.is_none()) {
            if cx.now < stop_at && !is_late {
                return Some(stop_at);
            }
            if self.stopped.insert(me) {
                view.hubs().for_each(|hub| cx.send_now(hub, LogMessage::Handover(HandoverWord::Stopped)));
            }
            // The log hears of this hub's last epoch by a message to itself.
            let has_all_epochs = self.stopped.len() == view.cells.len() && !cx.outbox.has_to_self();
            let is_drained = has_all_epochs && log.is_drained();
            if !is_drained && !is_late {
                return Some(late_at);
            }
            // A member that misses the last epoch would have to repair it at its next start.
            let grace = cx.settings.timing.suspect_after / 32;
            let stragglers_until = *self.stragglers_until.get_or_insert(cx.now + grace);
            if log.is_cell_writing() && cx.now < stragglers_until && !is_late {
                return Some(stragglers_until);
            }
            cx.reached(if is_drained { Rare::HubEndsViewCleanly } else { Rare::HandoverIsLate });
            let standbys =
                view.shards.iter().filter(|shard| shard.home == me).flat_map(|shard| shard.standby);
            for node in BTreeSet::from_iter(view.cells[cell].members.iter().copied().chain(standbys)) {
                cx.send_now(node, LogMessage::Handover(HandoverWord::Done));
            }
            self.done_at = Some(cx.now);
        }
        // Entering a view drops what has yet to be sent, and packets leave as a poll ends.
        if self.done_at == Some(cx.now) {
            return Some(cx.now + Duration::from_micros(1));
        }
        let Some(next) = &self.next else { return Some(Time::NEVER) };
        let hub = view.cell_of(me).map(|cell| view.cells[cell].hub);
        // A standby that takes over needs its home's last update.
        let taken_over = view.shards.iter().filter(|shard| shard.standby == Some(me) && next.is_hub(me));
        let has_heard_all = taken_over.map(|shard| shard.home).chain(hub).all(|it| self.done.contains(&it));
        (!has_heard_all && !is_late).then_some(late_at)
    }
}

impl Node {
    #[inline]
    pub(super) fn tick_handover(&mut self) -> Time {
        let Some(view) = self.view.as_ref().filter(|_| self.handover.stop_at.is_some()) else {
            return Time::NEVER;
        };
        self.handover.is_broken |= self.halted;
        self.handover.tick(&mut self.client.cx, view, &self.log).unwrap_or_else(|| {
            self.views.enter_next();
            Time::NEVER
        })
    }

    #[cold]
    pub(super) fn hear_of_handover(&mut self, from: NodeId, word: HandoverWord) {
        let (Some(view), cx) = (self.view.clone(), &mut self.client.cx) else { return };
        let handover = &mut self.handover;
        match word {
            HandoverWord::Stopped if view.is_hub(from) && view.is_hub(cx.me) => {
                handover.stop_at = Some(handover.stop_at.map_or(cx.now, |at| at.min(cx.now)));
                // Its own is noted as it is sent.
                handover.stopped.extend(Some(from).filter(|&hub| hub != cx.me));
            }
            HandoverWord::Done if view.is_hub(from) => _ = handover.done.insert(from),
            HandoverWord::Proposed(mut point) if from == view.root && self.roles.is_none() => {
                point.members = view.members.clone();
                let Some(cell) = view
                    .cell_of_hub(cx.me)
                    .filter(|_| point.fits(view.members.len()) && self.log.serve(cx, &point))
                else {
                    return;
                };
                for &member in &view.cells[cell].members {
                    cx.send_now(member, LogMessage::Handover(HandoverWord::Attach));
                }
                let first_epoch = point.first_epoch;
                self.proposed = Some(point);
                self.take_up_roles(&view, first_epoch);
            }
            HandoverWord::Attach if view.is_hub(from) && !view.is_hub(cx.me) && self.roles.is_none() => {
                self.take_up_roles(&view, Default::default())
            }
            _ => {}
        }
    }
}
