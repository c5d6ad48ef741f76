//! Parked requests that are to be admitted, in this order. To hand them all out may take several polls.

use super::parked::Parked;
use crate::types::Time;
use crate::types::messages::{Claim, Request};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Leaving(VecDeque<Parked>);

pub(crate) struct Released {
    pub request: Box<Request>,
    /// If so, the scheduler must be told when its turn is over.
    pub is_counted: bool,
}

impl Leaving {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, parked: Parked) {
        self.0.push_back(parked);
    }

    pub fn pop(&mut self, now: Time) -> Option<Released> {
        let Parked { mut request, since, is_counted, .. } = self.0.pop_front()?;
        // If it seemed any younger than when it came, it could wait behind its own precedence.
        request.age_us = request.age_us.saturating_add(now.0.saturating_sub(since.0));
        Some(Released { request, is_counted })
    }

    pub fn upcoming(&self) -> &[Claim] {
        self.0.get(3).map_or(&[], |next| &next.request.claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::NodeId;
    use crate::types::messages::Ticket;

    /// Precedence knows a request by when it began to wait, and makes it wait behind all that began earlier.
    #[test]
    fn a_request_keeps_its_seniority_though_its_batch_leaves_over_several_polls() {
        let (mut leaving, parked_at) = (Leaving::default(), Time(1000));
        let requests = [1, 2].map(|number| Request {
            age_us: 500,
            ..Request::plain(Ticket { cell: 0, number }, NodeId(0), Vec::new())
        });
        let seniorities = requests.each_ref().map(|request| request.seniority(parked_at));
        requests.into_iter().for_each(|request| leaving.push(Parked::new(parked_at, request.into())));
        for (seniority, now) in seniorities.into_iter().zip([Time(2000), Time(3000)]) {
            let Released { request, .. } = leaving.pop(now).unwrap();
            assert!(request.seniority(now) == seniority, "it has become younger");
        }
    }
}
