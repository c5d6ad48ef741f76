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
            DirectoryMessage::Down(_, Down::Admit(admission)) => self.fork.prefetch(&admission.claims),
            DirectoryMessage::Down(_, Down::Give(object, _)) => self.fork.arrows.prefetch(*object),
            _ => {}
        }
    }
}
