//! The part of the node's context that the links use. That context holds the [`Outbox`], and so lies above
//! this module.

use super::outbox::Outbox;
use crate::types::Rare;
use crate::types::inspect::Counters;
use crate::types::messages::PathWord;
use crate::types::packet::{Body, Lane};
use crate::types::settings::Settings;
use crate::types::{Effect, NodeId, Time};

pub(crate) struct LinkContext<'a> {
    pub now: Time,
    pub me: NodeId,
    pub settings: &'a Settings,
    pub rng: &'a mut fastrand::Rng,
    pub counters: &'a mut Counters,
    pub effects: &'a mut Vec<Effect>,
    pub outbox: &'a mut Outbox,
}

impl LinkContext<'_> {
    pub(super) fn reached(&mut self, rare: Rare) {
        self.counters.count(rare);
    }

    pub(super) fn send_on_path(&mut self, to: NodeId, lane: Lane, word: PathWord) {
        self.effects.push(Effect::Send(to, self.outbox.packet(Body::Path { lane, word: word.into() })));
    }
}
