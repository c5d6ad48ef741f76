//! A role holder reads its messages a little ahead, and has their objects fetched into the cache side by
//! side.

use super::Roles;
use crate::directory::Vertex;
use crate::types::messages::{DirectoryMessage, Down, Level, Message, Up};
use crate::types::prefetch::READ_AHEAD;

impl Roles {
    /// Moves the next few messages to `ahead`, if prefetching for them would be of any use.
    pub fn read_ahead(&self, messages: &mut impl Iterator<Item = Message>, ahead: &mut Vec<Message>) {
        if !self.is_empty() {
            ahead.extend(messages.take(READ_AHEAD).inspect(|message| self.prefetch(message)));
            ahead.iter().for_each(|message| self.prefetch_further(message));
        }
    }

    /// Starts to fetch what a message will need. The tables are far larger than the cache.
    fn prefetch(&self, message: &Message) {
        match (message, &self.hub) {
            (Message::Directory(DirectoryMessage::Down(Level::Hub, order)), Some(hub)) => {
                hub.prefetch_order(order)
            }
            (Message::Directory(message), _) => {
                self.vertex(message.level()).iter().for_each(|v| v.prefetch(message))
            }
            (Message::Hub(message), Some(hub)) => hub.prefetch(message),
            _ => {}
        }
    }

    /// The second step: prefetches what can be found only once the first step's data is in the cache.
    fn prefetch_further(&self, message: &Message) {
        match (message, &self.hub) {
            (Message::Directory(DirectoryMessage::Down(Level::Hub, Down::Give(object, _))), Some(hub)) => {
                hub.prefetch_value(*object)
            }
            (Message::Directory(DirectoryMessage::Up(level, Up::Done { ticket, .. })), _) => {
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
