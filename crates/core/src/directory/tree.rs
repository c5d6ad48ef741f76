//! The shape of the tree in one view: root, sites, hubs. A site that would not branch is left out, unless it has slices to merge.

use super::{CellId, Down, Message, Up};
use crate::NodeId;
use crate::io::Io;
use crate::views::View;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Level {
    Hub,
    Site,
    Root,
}

/// The address of a vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    pub node: NodeId,
    pub level: Level,
}

impl Link {
    pub fn send_up(self, io: &mut Io, message: Up) {
        io.send(self.node, Message::Up(self.level, message));
    }

    pub fn send_down(self, io: &mut Io, message: Down) {
        io.send(self.node, Message::Down(self.level, message));
    }
}

pub(crate) struct Tree<'a>(pub &'a View);

impl Tree<'_> {
    pub fn root(&self) -> Link {
        Link { node: self.0.root, level: Level::Root }
    }

    pub fn hub(&self, cell: CellId) -> Link {
        Link { node: self.0.cells[usize::from(cell)].hub, level: Level::Hub }
    }

    pub fn parent_of_hub(&self, cell: CellId) -> Link {
        let vertex = self.0.cells[usize::from(cell)].vertex;
        let branches = self.0.cells.iter().filter(|other| other.vertex == vertex).nth(1).is_some();
        if (branches && self.0.sites.len() > 1) || !self.0.slices.is_empty() {
            Link { node: self.0.sites[vertex], level: Level::Site }
        } else {
            self.root()
        }
    }

    /// The child of `vertex` on the way to `cell`, if that lies below it.
    pub fn toward(&self, vertex: Link, cell: CellId) -> Option<Link> {
        let parent = self.parent_of_hub(cell);
        if parent == vertex { Some(self.hub(cell)) } else { (vertex == self.root()).then_some(parent) }
    }
}
