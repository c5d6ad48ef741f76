//! Decisions in order, packed so that the root can hand each root shard its share without reading it.

use crate::context::Context;
use crate::types::messages::{Admission, BatchPart, Claim, DecisionBatch, Down, Request, Ticket};
use crate::types::{NodeId, ObjectId, wire};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) enum BatchStep {
    /// To the object's root shard.
    Turn(Claim, Ticket, Option<NodeId>),
    SendHome(ObjectId, u64),
    /// These have no object, and are spread over all root shards.
    Tell(Ticket, Down),
    /// A site's request stays whole, in case the root must look at it after all.
    Admit(Box<Request>),
}

impl DecisionBatch {
    pub(super) fn new(root_shards: usize) -> DecisionBatch {
        DecisionBatch { places: 0, parts: vec![BatchPart::default(); root_shards] }
    }

    /// `None` if it is empty.
    pub(super) fn take(&mut self) -> Option<DecisionBatch> {
        (self.places > 0).then(|| std::mem::replace(self, DecisionBatch::new(self.parts.len())))
    }

    pub(super) fn admit_uncounted(&mut self, mut request: Box<Request>) {
        request.claims.iter_mut().for_each(|claim| claim.hot = false);
        self.turn(&request.claims, request.ticket, None);
        self.end_with(self.root_shard_for(request.ticket), &BatchStep::Admit(request));
    }

    pub fn admit(&mut self, admission: Admission) {
        self.turn(&admission.claims, admission.ticket, admission.taker);
        self.tell(admission.ticket, Down::Admit(admission));
    }

    pub fn tell(&mut self, ticket: Ticket, order: Down) {
        self.end_with(self.root_shard_for(ticket), &BatchStep::Tell(ticket, order));
    }

    pub fn send_home(&mut self, object: ObjectId, number: u64) {
        self.end_with(object.shard(self.parts.len()), &BatchStep::SendHome(object, number));
    }

    /// The requests in a site's batch.
    #[expect(clippy::vec_box, reason = "requests come and go in boxes")]
    pub fn into_requests(self, cx: &mut Context) -> Vec<Box<Request>> {
        let steps = self.parts.iter().flat_map(|part| part.unpack(cx));
        let mut requests = Vec::from_iter(steps.filter_map(|(place, step)| match step {
            BatchStep::Admit(request) => Some((place, request)),
            _ => None,
        }));
        requests.sort_by_key(|&(place, _)| place);
        requests.into_iter().map(|(_, request)| request).collect()
    }

    fn turn(&mut self, claims: &[Claim], ticket: Ticket, taker: Option<NodeId>) {
        for &claim in claims {
            self.push(claim.object.shard(self.parts.len()), &BatchStep::Turn(claim, ticket, taker));
        }
    }

    fn root_shard_for(&self, ticket: Ticket) -> usize {
        ticket.number as usize % self.parts.len()
    }

    fn push(&mut self, root_shard: usize, step: &BatchStep) {
        wire::append(&mut self.parts[root_shard].0, &(self.places, step));
    }

    /// The last step of a decision.
    fn end_with(&mut self, root_shard: usize, step: &BatchStep) {
        self.push(root_shard, step);
        self.places += 1;
    }
}

impl BatchPart {
    pub(super) fn unpack(&self, cx: &mut Context) -> Vec<(u32, BatchStep)> {
        let (mut rest, mut steps) = (&self.0[..], Vec::new());
        while !rest.is_empty() {
            let Ok((step, after)) = postcard::take_from_bytes(rest) else {
                cx.protocol_violation("a batch is garbled");
                return Vec::new();
            };
            steps.push(step);
            rest = after;
        }
        steps
    }
}
