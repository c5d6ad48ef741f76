//! The roles that a live view assigns to this node. They hold nothing that outlasts the view.

mod metronome;
mod prefetch;

use crate::context::Context;
use crate::directory::{Gate, Vertex};
use crate::hub::Hub;
use crate::log::Log;
use crate::table::Map;
use crate::types::inspect::{HotObject, Sighting};
use crate::types::messages::{DirectoryMessage, Level, LogMessage, Message};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time};
use metronome::Metronome;
use std::cmp::Reverse;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Roles {
    hub: Option<Box<Hub>>,
    site: Option<Box<Vertex>>,
    root: Option<Box<Vertex>>,
    metronome: Option<Box<Metronome>>,
}

impl Roles {
    pub fn new(cx: &mut Context, view: &Arc<View>, first_epoch: Epoch) -> Roles {
        Roles {
            hub: Hub::new(cx, view, first_epoch).map(Box::new),
            site: Vertex::new(cx, view, Level::Site).map(Box::new),
            root: Vertex::new(cx, view, Level::Root).map(Box::new),
            metronome: view.needs(cx.me).then(|| Box::new(Metronome::new(cx, view))),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.hub.is_none() && self.site.is_none() && self.root.is_none()
    }

    pub fn receive(&mut self, cx: &mut Context, log: &mut Log, from: NodeId, message: Message) {
        match (message, &mut self.hub) {
            (Message::Directory(message), _) => self.receive_directory(cx, message),
            (Message::Beat(beat), _) => {
                if let Some(metronome) = &mut self.metronome {
                    metronome.receive(cx, from, beat);
                }
            }
            (Message::Hub(message), Some(hub)) => hub.receive(cx, from, message),
            (Message::Log(message @ LogMessage::Closed { epoch, .. }), Some(hub)) => {
                hub.note_peer_closed(cx, from, epoch);
                log.receive(cx, from, message);
            }
            _ => cx.protocol_violation("a message came for a hub that is not here"),
        }
    }

    fn receive_directory(&mut self, cx: &mut Context, message: DirectoryMessage) {
        match (message.level(), &mut self.hub, &mut self.site, &mut self.root, message) {
            (Level::Hub, Some(hub), _, _, DirectoryMessage::Down(_, message)) => hub.going_down(cx, message),
            (Level::Site, _, Some(vertex), _, message) | (Level::Root, _, _, Some(vertex), message) => {
                vertex.receive(cx, message);
            }
            _ => cx.protocol_violation("a message came for a vertex that is not here"),
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context, log: &Log, view_is_ending: bool) -> Time {
        self.metronome.iter_mut().for_each(|metronome| metronome.tick(cx));
        let vertices = self.root.iter_mut().chain(&mut self.site).map(|vertex| vertex.tick(cx));
        vertices
            .fold(Time::NEVER, Time::min)
            .min(self.hub.as_mut().map_or(Time::NEVER, |hub| hub.tick(cx, log, view_is_ending)))
    }

    /// Whether a packet must wake this node at once. A vertex is on the path of every request, and has few links.
    pub fn listens(&self) -> bool {
        let awaits_answer = self.metronome.as_ref().is_some_and(|metronome| metronome.awaits_answer());
        awaits_answer || self.hub().is_none_or(Hub::has_hot_turns)
    }

    pub fn has_backlog(&self) -> bool {
        self.root.as_ref().is_some_and(|root| root.gate().has_backlog())
    }

    pub fn hub(&self) -> Option<&Hub> {
        self.hub.as_deref()
    }

    pub fn hub_mut(&mut self) -> Option<&mut Hub> {
        self.hub.as_deref_mut()
    }

    pub fn sighting(&self, now: Time, object: ObjectId) -> Sighting {
        Sighting {
            parked: self.gates().flat_map(|gate| gate.parked_for(now, object)).collect(),
            held_by_token: self.gates().any(|gate| gate.is_held_by_token(object)),
            ..self.hub.as_ref().map(|hub| hub.sighting(now, object)).unwrap_or_default()
        }
    }

    pub fn hot_objects(&self, now: Time, most: usize) -> Vec<HotObject> {
        let parked = self.gates().flat_map(|gate| gate.waits(now));
        let mut totals = Map::<ObjectId, HotObject>::default();
        for wait in parked.chain(self.hub.iter().flat_map(|hub| hub.waits(now))) {
            totals.entry(wait.object).and_modify(|total| total.add(&wait)).or_insert(wait);
        }
        let mut hottest: Vec<_> = totals.into_values().filter(|hot| !hot.object.is_internal()).collect();
        hottest.sort_unstable_by_key(|hot| (Reverse(hot.heat()), hot.object));
        hottest.truncate(most);
        hottest
    }

    fn gates(&self) -> impl Iterator<Item = &Gate> {
        let vertices = self.root.iter().chain(&self.site).map(|vertex| vertex.gate());
        vertices.chain(self.hub.iter().map(|hub| hub.gate()))
    }
}
