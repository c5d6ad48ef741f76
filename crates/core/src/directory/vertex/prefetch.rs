//! What a vertex prefetches for a message that it is about to get.

use super::Vertex;
use crate::types::messages::{DirectoryMessage, Down, Level, Up};

impl Vertex {
    pub fn prefetch(&self, message: &DirectoryMessage) {
        match message {
            DirectoryMessage::Up(Level::Root, Up::Request(request)) => {
                self.fork.prefetch(&request.claims);
                self.gate.prefetch(&request.claims);
            }
            // A site looks no further than a request's first object that it lacks.
            DirectoryMessage::Up(_, Up::Request(request)) => {
                self.fork.prefetch(&request.claims[..request.claims.len().min(2)])
            }
            DirectoryMessage::Up(..) => {}
            DirectoryMessage::Down(_, order) => self.prefetch_order(order),
        }
    }

    pub(super) fn prefetch_order(&self, order: &Down) {
        match order {
            Down::Admit(admission) => self.fork.prefetch(&admission.claims),
            Down::Give(object, _) => self.fork.arrows.prefetch(*object),
            _ => {}
        }
    }
}
