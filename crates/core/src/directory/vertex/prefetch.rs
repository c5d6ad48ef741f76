//! What a vertex prefetches for a message that it is about to get.

use super::Vertex;
use crate::types::messages::{DirectoryMessage, Down, Level, Up};
use crate::types::prefetch::READ_AHEAD;

impl Vertex {
    /// One that must wait behind others is left until its time has come: the cache would not keep its objects.
    pub fn prefetch(&self, message: &DirectoryMessage) {
        if self.put_off.is_empty() && self.lobby.is_empty() {
            self.prefetch_now(message);
        }
    }

    /// For the next few messages that were put off. Returns how many those are.
    pub(super) fn prefetch_put_off(&self) -> usize {
        let next = self.put_off.iter().take(READ_AHEAD);
        next.clone().for_each(|message| self.prefetch_now(message));
        next.len()
    }

    fn prefetch_now(&self, message: &DirectoryMessage) {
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
