//! A role holder reads its messages a little ahead, and has their objects fetched into the cache side by
//! side.

use super::Roles;
use crate::directory::Vertex;
use crate::types::messages::{DirectoryMessage, Level, Message, Up};
use crate::types::prefetch::{Burst, Depth, READ_AHEAD};

impl Roles {
    /// Moves the next few messages to `ahead`, if prefetching for them would be of any use.
    pub fn read_ahead(&self, messages: &mut impl Iterator<Item = Message>, ahead: &mut Vec<Message>) {
        if self.is_empty() {
            return;
        }
        ahead.extend(messages.take(READ_AHEAD));
        if ahead.is_empty() {
            return;
        }
        let mut burst = Burst::new();
        for depth in [Depth::First, Depth::Second, Depth::Third] {
            self.hub.iter().for_each(|hub| hub.prefetch(ahead, depth, &mut burst));
            burst.issue();
            if self.site.is_some() || self.root.is_some() {
                ahead.iter().for_each(|message| self.prefetch_for_vertex(message, depth));
            }
        }
    }

    fn prefetch_for_vertex(&self, message: &Message, depth: Depth) {
        match (message, depth) {
            (Message::Directory(message), Depth::First) => {
                self.vertex(message.level()).iter().for_each(|v| v.prefetch(message))
            }
            (Message::Directory(DirectoryMessage::Up(level, Up::Done { ticket, .. })), Depth::Second) => {
                self.vertex(*level).iter().for_each(|vertex| vertex.gate().prefetch_in_flight(*ticket))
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
}
