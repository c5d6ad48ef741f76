//! The root's one priority token: the last resort of a body that discovers its objects.
//!
//! Its holder is a reservation holder that outranks everyone, and whose reservations last until it gives the
//! token back. So nobody can write what it has read, and it cannot lose.
//!
//! Invariant: whoever has waited for one holder is admitted before there is another.

use super::Seniority;
use crate::table::Set;
use crate::types::Time;
use crate::types::messages::{Request, Ticket};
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
        if self.holder == request.token_id {
            return Some(request);
        }
        self.queue.insert(request.seniority(now), request);
        None
    }

    /// Returns whether `token_id` held the token.
    pub fn release(&mut self, token_id: Ticket) -> bool {
        self.holder.take_if(|holder| *holder == token_id).is_some()
    }

    /// Takes a transaction that gave up out of the queue.
    pub fn withdraw(&mut self, token_id: Ticket) -> Option<Box<Request>> {
        let key = *self.queue.iter().find(|(_, request)| request.token_id == Some(token_id))?.0;
        self.queue.remove(&key)
    }

    /// Hands the token on, if it is free.
    pub fn next_holder(&mut self) -> Option<Box<Request>> {
        if self.holder.is_some() || !self.delayed.is_empty() {
            return None;
        }
        let (_, request) = self.queue.pop_first()?;
        assert!(request.token_id.is_some(), "a request that did not ask for the token is given it");
        self.holder = request.token_id;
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
