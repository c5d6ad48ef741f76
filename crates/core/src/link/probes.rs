//! Noticing links that have gone silent without breaking.
//!
//! The leader's heartbeats test only its own links. So a node follows what it sends on a link that the view
//! depends on with a probe, now and then, and expects an echo. Both ride in packets that leave anyway while
//! the link is busy, and an idle link carries neither.

use super::context::LinkContext;
use crate::types::messages::ProbeMessage;
use crate::types::view::View;
use crate::types::{NodeId, Time};
use std::collections::BTreeMap;

/// Probes queue behind data, so a link gets far longer than a heartbeat does, and one that is busy starts
/// afresh. Counting probes, not time, means that a pause of this node's own counts for one at most.
const UNANSWERED: u32 = 6;

#[derive(Default)]
pub(super) struct Probes {
    /// Probes since each peer's last echo.
    unanswered: BTreeMap<NodeId, u32>,
    last_sent: Option<Time>,
    silent: Option<NodeId>,
}

impl Probes {
    pub fn receive(&mut self, cx: &mut LinkContext, from: NodeId, message: ProbeMessage) {
        match message {
            ProbeMessage::Probe => {
                let is_busy = cx.now - cx.outbox.any_busy_at() < cx.settings.timing.suspect_after;
                cx.send(from, ProbeMessage::Echo { is_busy });
            }
            ProbeMessage::Echo { .. } => _ = self.unanswered.remove(&from),
        }
    }

    /// A role holder that has left too many probes unanswered.
    pub fn take_silent(&mut self) -> Option<NodeId> {
        self.silent.take()
    }

    /// A view depends on every link between role holders, and its recovery on those of plain members too.
    pub fn tick(&mut self, cx: &mut LinkContext, view: &View, live: bool, is_needed: bool) -> Time {
        if self.unanswered.is_empty() && !cx.outbox.has_used() || live && !is_needed {
            *self = Probes::default();
            return Time::NEVER;
        }
        let period = cx.settings.timing.suspect_after + cx.settings.timing.widest_rtt;
        let last_sent = self.last_sent.map_or(cx.now, |time| time.min(cx.now));
        self.last_sent = Some(last_sent);
        if cx.now < last_sent + period {
            return last_sent + period;
        }
        for peer in cx.outbox.take_used().into_iter().filter(|&peer| view.needs(peer)) {
            self.unanswered.entry(peer).or_default();
        }
        for (&peer, probes) in &mut self.unanswered {
            *probes = if cx.outbox.busy_at(peer) > last_sent { 1 } else { *probes + 1 };
            if *probes > UNANSWERED {
                self.silent = Some(peer);
            }
            cx.send(peer, ProbeMessage::Probe);
        }
        self.last_sent = Some(cx.now);
        cx.now + period
    }
}
