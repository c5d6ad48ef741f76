//! Letters between the drivers of two members. They are in no log, and any may be lost.
//!
//! They go by way of the two members' hubs, since those are the links that the cluster keeps working.

use super::Node;
use crate::types::messages::Letter;
use crate::types::{Effect, NodeId, Time, Value};

impl Node {
    /// If it arrives, that member gets an [`Effect::Letter`].
    pub fn send_letter(&mut self, now: Time, to: NodeId, body: Value) {
        self.rouse(now);
        self.pass_letter_on(Letter { from: self.client.cx.me, to, body });
    }

    #[cold]
    pub(super) fn pass_letter_on(&mut self, letter: Letter) {
        let cx = &mut self.client.cx;
        if letter.to == cx.me {
            return cx.effects.push(Effect::Letter(letter.from, letter.body));
        }
        let Some(view) = self.view.as_ref().filter(|_| !self.halted) else { return };
        let hub_of = |member| view.cell_of(member).map(|cell| view.cells[cell].hub);
        let Some((own_hub, its_hub)) = hub_of(cx.me).zip(hub_of(letter.to)) else { return };
        let next = [own_hub, its_hub].into_iter().find(|&hub| hub != cx.me).unwrap_or(letter.to);
        // It must not queue in front of the epochs.
        if cx.outbox.backlog_bytes(next) <= cx.settings.limits.window_bytes / 4 {
            cx.send_now(next, Box::new(letter));
        }
    }
}
