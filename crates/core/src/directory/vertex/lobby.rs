//! The *lobby:* requests that a vertex has not looked at yet, since its scheduler's line is long enough already.
//!
//! A longer line would only make larger rounds, and fewer. Each object moves once in a round, so ever more objects would have
//! a backlog, and each request would be looked at in ever more rounds. Here a request costs nothing, and keeps its place in
//! its hub's window. So the rest of a backlog waits at the hubs. `journal/peak-backlog.md` has the measurements.

use crate::table::Set;
use crate::types::messages::{Claim, Request, Ticket};
use crate::types::{Time, prefetch};
use std::collections::VecDeque;

/// Oldest first.
#[derive(Default)]
pub(super) struct RequestLobby(VecDeque<Visitor>);

struct Visitor {
    /// Its request's, which is seldom in the cache.
    ticket: Ticket,
    since: Time,
    request: Box<Request>,
}

impl RequestLobby {
    /// Others wait for any other, or it must keep its order with the news of its last turn.
    pub fn may_hold(request: &Request) -> bool {
        !request.is_urgent && request.reserved.is_none() && request.token_id.is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, now: Time, request: Box<Request>) {
        self.0.push_back(Visitor { ticket: request.ticket, since: now, request });
    }

    pub fn pop(&mut self, now: Time) -> Option<Box<Request>> {
        let Visitor { since, mut request, .. } = self.0.pop_front()?;
        self.0.get(16).inspect(|next| prefetch::whole(&*next.request));
        self.0.get(8).inspect(|next| prefetch::element(&next.request.claims, 0));
        request.age_us = request.age_us.saturating_add(now.0.saturating_sub(since.0));
        Some(request)
    }

    /// The objects of a request that will soon leave.
    pub fn upcoming(&self) -> &[Claim] {
        self.0.get(3).map_or(&[], |next| &next.request.claims)
    }

    /// Returns those that were here, and leaves the others in `tickets`.
    pub fn withdraw(&mut self, tickets: &mut Vec<Ticket>) -> Vec<Ticket> {
        let mut elsewhere = Set::from_iter(tickets.iter().copied());
        self.0.retain(|visitor| !elsewhere.remove(&visitor.ticket));
        tickets.extract_if(.., |ticket| !elsewhere.contains(ticket)).collect()
    }
}
