//! A root whose work is split among several nodes. It is off unless `slices` is set: `journal/slices.md` says when it pays.
//!
//! The root's arrows go to *slices*, each with a range of objects. The root keeps its gate, and decides the order, but
//! mostly of *convoys* that it does not open:
//!
//! ```text
//! site --convoy--> root --one part each--> slices --numbered orders--> sites, which merge them by number
//! ```
//!
//! | part | at | does |
//! |---|---|---|
//! | [`convoy`] | site, root | packs decisions into one part for each slice |
//! | [`bypass`] | site | puts into convoys the requests that the root's scheduler would not count |
//! | [`Dispatcher`] | root | hands the parts on, all in one order |
//! | [`slice`] | slice | turns arrows |
//! | [`merger`] | site | puts the slices' orders back into the root's order |
//!
//! Invariant: every slice gets a part of every convoy, so all count the same *places*. A site carries out an order only
//! when every slice has gone past its place. So it sees just what a whole root would have sent it.

mod bypass;
mod convoy;
mod merger;
mod slice;

pub(super) use bypass::Bypass;
pub(super) use merger::Merger;
pub(crate) use slice::Slice;

use super::Down;
use crate::NodeId;
use crate::io::Io;
use crate::views::View;
use convoy::{Convoy, Part};
use serde::{Deserialize, Serialize};

/// Numbers the root's decisions within a view.
type Place = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Vertex(ToVertex),
    /// A part of a convoy that has so many places.
    Slice(u32, Part),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToVertex {
    /// From a site to the root.
    Convoy(Convoy),
    /// From a slice to a site.
    Order(Place, Down),
    /// The slice has sent all its orders before this place.
    Before(Place),
}

pub(super) struct Dispatcher {
    slices: Vec<NodeId>,
    /// The root's own decisions since the last flush.
    pub own: Convoy,
}

impl Dispatcher {
    pub fn new(view: &View) -> Dispatcher {
        Dispatcher { slices: view.slices.clone(), own: Convoy::new(view.slices.len()) }
    }

    pub fn flush(&mut self, io: &mut Io) {
        if let Some(convoy) = self.own.take() {
            self.forward(io, convoy);
        }
    }

    pub fn forward(&self, io: &mut Io, Convoy { places, parts }: Convoy) {
        if parts.len() != self.slices.len() {
            return io.nonsense("a convoy does not fit the slices");
        }
        self.slices.iter().zip(parts).for_each(|(&slice, part)| io.send(slice, Message::Slice(places, part)));
    }
}
