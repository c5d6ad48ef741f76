//! The root's one pin token: the last resort of a body that discovers its objects.
//!
//! Its holder is a ward that outranks everyone, and whose guards last until it gives the token back. So nobody
//! can write what it has read, and it cannot lose.
//!
//! Invariant: whoever has waited for one holder is admitted before there is another.

use super::{Request, Seniority, Ticket};
use crate::Time;
use crate::table::Set;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Token {
    holder: Option<Ticket>,
    queue: BTreeMap<Seniority, Box<Request>>,
    /// Requests that the last holder has held up.
    delayed: Set<Ticket>,
}

impl Token {
    /// Returns the request if its transaction holds the token, and queues it otherwise.
    pub fn ask(&mut self, now: Time, request: Box<Request>) -> Option<Box<Request>> {
        if self.holder == request.pin {
            return Some(request);
        }
        self.queue.insert(request.seniority(now), request);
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

    /// Hands the token on, if it is free.
    pub fn next_holder(&mut self) -> Option<Box<Request>> {
        if self.holder.is_some() || !self.delayed.is_empty() {
            return None;
        }
        let (_, request) = self.queue.pop_first()?;
        self.holder = request.pin;
        Some(request)
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn note_delayed(&mut self, ticket: Ticket) {
        self.delayed.insert(ticket);
    }

    pub fn note_decided(&mut self, ticket: Ticket) {
        if !self.delayed.is_empty() {
            self.delayed.remove(&ticket);
        }
    }
}
