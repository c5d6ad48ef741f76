//! What a hub prefetches for messages that it is about to get.

use super::Hub;
use crate::types::messages::{Destination, DirectoryMessage, Down, Level, Message, ToHub};
use crate::types::prefetch::{Burst, Depth};

impl Hub {
    /// One pass over the messages, of which some may be for others.
    pub fn prefetch(&self, messages: &[Message], depth: Depth, burst: &mut Burst) {
        let mut new_objects = 0;
        for message in messages {
            match message {
                Message::Hub(message) => self.prefetch_for(message, depth, burst),
                Message::Directory(DirectoryMessage::Down(Level::Hub, Down::Admit(admission))) => {
                    if depth != Depth::Third {
                        let claims = admission.claims.iter();
                        new_objects +=
                            claims.filter(|claim| self.table.prefetch(claim.object, depth, burst)).count();
                    }
                    self.turns.prefetch(admission.ticket.number, depth, &self.table, burst);
                }
                Message::Directory(DirectoryMessage::Down(
                    Level::Hub,
                    Down::Give(object, _) | Down::Lend { object, .. },
                )) => {
                    self.table.prefetch(*object, depth, burst);
                }
                _ => {}
            }
        }
        self.table.prefetch_free_slots(new_objects, burst);
    }

    #[inline]
    fn prefetch_for(&self, message: &ToHub, depth: Depth, burst: &mut Burst) {
        match message {
            ToHub::Move { object, to: Destination::Turn(ticket), .. } if depth != Depth::Third => {
                self.table.prefetch(*object, depth, burst);
                self.turns.prefetch_for_arrival(ticket.number, depth, burst);
            }
            ToHub::Request(request) if depth == Depth::First => request
                .wants
                .iter()
                .take(1)
                .for_each(|want| _ = self.table.prefetch(want.object, depth, burst)),
            ToHub::Report(report) => match report.grant {
                Some(grant) => self.turns.prefetch(grant.turn, depth, &self.table, burst),
                None => report.written().for_each(|object| _ = self.table.prefetch(object, depth, burst)),
            },
            _ => {}
        }
    }
}
