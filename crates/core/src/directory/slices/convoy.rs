//! Decisions in order, packed so that the root can hand each slice its share without reading it.

use crate::directory::{Admission, Claim, Down, Request, Ticket};
use crate::io::Io;
use crate::{NodeId, ObjectId, wire};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Convoy {
    /// How many decisions it holds.
    pub(super) places: u32,
    /// One for each slice.
    pub(super) parts: Vec<Part>,
}

/// Steps, each with the place in the convoy of the decision that it belongs to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Part(ByteBuf);

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// To the object's slice.
    Turn(Claim, Ticket, Option<NodeId>),
    SendHome(ObjectId, u64),
    /// These have no object, and are spread over all slices.
    Tell(Ticket, Down),
    /// A site's request stays whole, in case the root must look at it after all.
    Admit(Box<Request>),
}

impl Convoy {
    pub(super) fn new(slices: usize) -> Convoy {
        Convoy { places: 0, parts: vec![Part::default(); slices] }
    }

    /// `None` if it is empty.
    pub(super) fn take(&mut self) -> Option<Convoy> {
        (self.places > 0).then(|| std::mem::replace(self, Convoy::new(self.parts.len())))
    }

    pub(super) fn admit_uncounted(&mut self, mut request: Box<Request>) {
        request.claims.iter_mut().for_each(|claim| claim.hot = false);
        self.turn(&request.claims, request.ticket, None);
        self.end_with(self.slice_for(request.ticket), &Step::Admit(request));
    }

    pub fn admit(&mut self, admission: Admission) {
        self.turn(&admission.claims, admission.ticket, admission.taker);
        self.tell(admission.ticket, Down::Admit(admission));
    }

    pub fn tell(&mut self, ticket: Ticket, order: Down) {
        self.end_with(self.slice_for(ticket), &Step::Tell(ticket, order));
    }

    pub fn send_home(&mut self, object: ObjectId, number: u64) {
        self.end_with(object.shard(self.parts.len()), &Step::SendHome(object, number));
    }

    /// The requests in a site's convoy.
    #[expect(clippy::vec_box, reason = "requests come and go in boxes")]
    pub fn into_requests(self, io: &mut Io) -> Vec<Box<Request>> {
        let steps = self.parts.iter().flat_map(|part| part.unpack(io));
        let mut requests = Vec::from_iter(steps.filter_map(|(place, step)| match step {
            Step::Admit(request) => Some((place, request)),
            _ => None,
        }));
        requests.sort_by_key(|&(place, _)| place);
        requests.into_iter().map(|(_, request)| request).collect()
    }

    fn turn(&mut self, claims: &[Claim], ticket: Ticket, taker: Option<NodeId>) {
        for &claim in claims {
            self.push(claim.object.shard(self.parts.len()), &Step::Turn(claim, ticket, taker));
        }
    }

    fn slice_for(&self, ticket: Ticket) -> usize {
        ticket.number as usize % self.parts.len()
    }

    fn push(&mut self, slice: usize, step: &Step) {
        wire::append(&mut self.parts[slice].0, &(self.places, step));
    }

    /// The last step of a decision.
    fn end_with(&mut self, slice: usize, step: &Step) {
        self.push(slice, step);
        self.places += 1;
    }
}

impl Part {
    pub(super) fn unpack(&self, io: &mut Io) -> Vec<(u32, Step)> {
        let (mut rest, mut steps) = (&self.0[..], Vec::new());
        while !rest.is_empty() {
            let Ok((step, after)) = postcard::take_from_bytes(rest) else {
                io.nonsense("a convoy is garbled");
                return Vec::new();
            };
            steps.push(step);
            rest = after;
        }
        steps
    }
}
