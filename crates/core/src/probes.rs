//! Noticing links that have gone silent without breaking.
//!
//! The leader's heartbeats test only its own links. So a node follows what it sends on a link that the view
//! depends on with a probe, now and then, and expects an echo. Both ride in packets that leave anyway while
//! the link is busy, and an idle link carries neither.

use crate::io::Io;
use crate::views::View;
use crate::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Probes queue behind data, so a link gets far longer than a heartbeat does, and one that is busy starts afresh.
/// Counting probes, not time, means that a pause of this node's own counts for one at most.
const UNANSWERED: u32 = 6;

#[derive(Default)]
pub(crate) struct Probes {
    /// Probes since each peer's last echo.
    unanswered: BTreeMap<NodeId, u32>,
    last_sent: Option<Time>,
    silent: Option<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Probe,
    /// `is_busy`: some link of the sender's is carrying large values.
    Echo {
        is_busy: bool,
    },
}

impl Probes {
    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: Message) {
        match message {
            Message::Probe => {
                let is_busy = io.now - io.post.flow.any_busy_at() < io.settings.timing.suspect_after;
                io.send(from, Message::Echo { is_busy });
            }
            Message::Echo { .. } => _ = self.unanswered.remove(&from),
        }
    }

    /// A role holder that has left too many probes unanswered.
    pub fn take_silent(&mut self) -> Option<NodeId> {
        self.silent.take()
    }

    /// A view depends on every link between role holders, and its recovery on those of plain members too.
    pub fn tick(&mut self, io: &mut Io, view: &View, live: bool) -> Time {
        if live && !view.holders.contains_key(&io.me) || self.unanswered.is_empty() && !io.post.has_used() {
            *self = Probes::default();
            return Time::NEVER;
        }
        let period = io.settings.timing.suspect_after + io.settings.timing.widest_rtt;
        let last_sent = self.last_sent.map_or(io.now, |time| time.min(io.now));
        self.last_sent = Some(last_sent);
        if io.now < last_sent + period {
            return last_sent + period;
        }
        for peer in io.post.take_used().into_iter().filter(|peer| view.holders.contains_key(peer)) {
            self.unanswered.entry(peer).or_default();
        }
        for (&peer, probes) in &mut self.unanswered {
            *probes = if io.post.flow.busy_at(peer) > last_sent { 1 } else { *probes + 1 };
            if *probes > UNANSWERED {
                self.silent = Some(peer);
            }
            io.send(peer, Message::Probe);
        }
        self.last_sent = Some(io.now);
        io.now + period
    }
}
