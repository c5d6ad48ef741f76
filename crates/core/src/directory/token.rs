//! The root's one pin token: the last resort of a body that discovers its objects.
//!
//! Nobody is admitted for an object that the holder has touched, so the holder cannot meet a conflict; and
//! nobody is in line behind it, so it may hold objects while it waits for more, and still not deadlock.

use super::{Request, Ticket};
use crate::Time;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Token {
    holder: Option<Ticket>,
    /// Oldest transaction first.
    queue: BTreeMap<(i64, Ticket), Box<Request>>,
}

impl Token {
    /// Returns the request if its transaction now holds the token, and queues it otherwise.
    pub fn ask(&mut self, now: Time, pin: Ticket, request: Box<Request>) -> Option<Box<Request>> {
        if *self.holder.get_or_insert(pin) == pin {
            return Some(request);
        }
        self.queue.insert((request.born(now), request.ticket), request);
        None
    }

    /// Returns whether `pin` held the token.
    pub fn release(&mut self, pin: Ticket) -> bool {
        self.holder.take_if(|holder| *holder == pin).is_some()
    }

    /// Takes a transaction that gave up out of the queue.
    pub fn withdraw(&mut self, pin: Ticket) -> Option<Box<Request>> {
        let key = *self.queue.iter().find(|(_, request)| request.pin == Some(pin))?.0;
        self.queue.remove(&key)
    }

    /// Hands the free token on.
    pub fn next_holder(&mut self) -> Option<Box<Request>> {
        let (_, request) = self.queue.pop_first()?;
        self.holder = request.pin;
        Some(request)
    }
}
