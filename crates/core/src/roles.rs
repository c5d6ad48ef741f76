//! The roles that a live view deals to this node. They hold nothing that outlasts the view.

use crate::custody::hub::Hub;
use crate::directory::slices::{self, Slice, ToVertex};
use crate::directory::{self, Down, Gate, Level, Up, Vertex};
use crate::inspect::{HotObject, Sighting};
use crate::io::Io;
use crate::ledger::Ledger;
use crate::post::Message;
use crate::table::Map;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time};
use std::cmp::Reverse;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Roles {
    pub hub: Option<Box<Hub>>,
    site: Option<Box<Vertex>>,
    root: Option<Box<Vertex>>,
    slice: Option<Box<Slice>>,
}

impl Roles {
    pub fn new(io: &Io, view: &Arc<View>, first_round: Round) -> Roles {
        Roles {
            hub: Hub::new(io, view, first_round).map(Box::new),
            site: Vertex::new(io, view, Level::Site).map(Box::new),
            root: Vertex::new(io, view, Level::Root).map(Box::new),
            slice: Slice::new(io, view).map(Box::new),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.hub.is_none() && self.site.is_none() && self.root.is_none() && self.slice.is_none()
    }

    /// Starts to fetch what a message will need. The tables are far larger than the cache.
    pub fn warm(&self, message: &Message) {
        match (message, &self.hub) {
            (Message::Directory(directory::Message::Down(Level::Hub, order)), Some(hub)) => {
                hub.warm_order(order)
            }
            (Message::Directory(message), _) => {
                self.vertex(message.level()).iter().for_each(|v| v.warm(message))
            }
            (Message::Hub(message), Some(hub)) => hub.warm(message),
            _ => {}
        }
    }

    /// The same for what can be found only once that has come.
    pub fn warm_further(&self, message: &Message) {
        match (message, &self.hub) {
            (Message::Directory(directory::Message::Down(Level::Hub, Down::Give(object, _))), Some(hub)) => {
                hub.warm_value(*object)
            }
            (Message::Directory(directory::Message::Up(level, Up::Done { ticket, .. })), _) => {
                self.vertex(*level).iter().for_each(|vertex| vertex.gate.scheduler.warm_flight(*ticket))
            }
            _ => {}
        }
    }

    fn vertex(&self, level: Level) -> Option<&Vertex> {
        match level {
            Level::Hub => None,
            Level::Site => self.site.as_deref(),
            Level::Root => self.root.as_deref(),
        }
    }

    pub fn receive(&mut self, io: &mut Io, message: directory::Message) {
        match (message.level(), &mut self.hub, &mut self.site, &mut self.root, message) {
            (Level::Hub, Some(hub), _, _, directory::Message::Down(_, message)) => {
                hub.going_down(io, message)
            }
            (Level::Site, _, Some(vertex), _, message) | (Level::Root, _, _, Some(vertex), message) => {
                vertex.receive(io, message);
            }
            _ => io.nonsense("a message came for a vertex that is not here"),
        }
    }

    pub fn receive_sliced(&mut self, io: &mut Io, from: NodeId, message: slices::Message) {
        let is_here = match message {
            slices::Message::Slice(places, part) => {
                self.slice.as_mut().map(|slice| slice.receive(io, places, &part))
            }
            slices::Message::Vertex(message) => {
                let vertex = if let ToVertex::Convoy(_) = message { &mut self.root } else { &mut self.site };
                vertex.as_mut().map(|vertex| vertex.receive_sliced(io, from, message))
            }
        };
        if is_here.is_none() {
            io.nonsense("a message came for a vertex that is not here");
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io, ledger: &Ledger) -> Time {
        self.slice.iter_mut().for_each(|slice| slice.tick(io));
        let vertices = self.root.iter_mut().chain(&mut self.site).map(|vertex| vertex.tick(io));
        vertices
            .fold(Time::NEVER, Time::min)
            .min(self.hub.as_mut().map_or(Time::NEVER, |hub| hub.tick(io, ledger)))
    }

    pub fn sighting(&self, now: Time, object: ObjectId) -> Sighting {
        Sighting {
            parked: self.gates().flat_map(|gate| gate.scheduler.parked_for(now, object)).collect(),
            pinned: self.gates().any(|gate| gate.is_pinned(object)),
            ..self.hub.as_ref().map(|hub| hub.sighting(now, object)).unwrap_or_default()
        }
    }

    pub fn hot_objects(&self, now: Time, most: usize) -> Vec<HotObject> {
        let parked = self.gates().flat_map(|gate| gate.scheduler.waits(now));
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
        let vertices = self.root.iter().chain(&self.site).map(|vertex| &vertex.gate);
        vertices.chain(self.hub.iter().map(|hub| &hub.gate))
    }
}
