//! Which requests a site puts into convoys. A tour needs every request for its object, so those must go to the root one by one.
//!
//! A wrong guess costs only time. Guards do not rely on it: while any stands, the root opens every convoy.

use super::convoy::Convoy;
use super::{Message, ToVertex};
use crate::directory::{Down, Request};
use crate::io::Io;
use crate::scheduler::Scheduler;
use crate::table::Set;
use crate::views::View;
use crate::{NodeId, ObjectId, Time};
use std::time::Duration;

/// The root times requests to size its windows, so it gets one at least this often. A quiet cluster has no convoys.
const SAMPLE_EVERY: Duration = Duration::from_millis(1);
/// An object is taken to be hot for once to twice this long after an order said so. That is several laps.
const MEMORY: Duration = Duration::from_millis(500);

pub(in crate::directory) struct Bypass {
    root: NodeId,
    open: Convoy,
    next_sample: Time,
    hot: Set<ObjectId>,
    were_hot: Set<ObjectId>,
    next_forgetting: Time,
}

impl Bypass {
    pub fn new(view: &View) -> Bypass {
        Bypass {
            root: view.root,
            open: Convoy::new(view.slices.len()),
            next_sample: Time(0),
            hot: Set::default(),
            were_hot: Set::default(),
            next_forgetting: Time(0),
        }
    }

    /// Returns the request if the root should see it.
    pub fn offer(
        &mut self,
        io: &mut Io,
        scheduler: &mut Scheduler,
        request: Box<Request>,
    ) -> Option<Box<Request>> {
        self.forget(io.now);
        let is_hot = |object| self.hot.contains(&object) || self.were_hot.contains(&object);
        if scheduler.finds_remarkable(io, &request)
            || request.wants_guards()
            || request.claims.iter().any(|claim| is_hot(claim.object))
        {
            return Some(request);
        }
        if io.now >= self.next_sample {
            self.next_sample = io.now + SAMPLE_EVERY;
            return Some(request);
        }
        io.counters.convoyed += 1;
        self.open.admit_uncounted(request);
        None
    }

    /// Learns from the root's orders what is on tour.
    pub fn note(&mut self, now: Time, order: &Down) {
        self.forget(now);
        if let Down::Admit(admission) = order {
            self.hot.extend(admission.claims.iter().filter(|claim| claim.hot).map(|claim| claim.object));
        }
    }

    pub fn flush(&mut self, io: &mut Io) {
        if let Some(convoy) = self.open.take() {
            io.reached("slices: a site sends a convoy");
            io.send(self.root, Message::Vertex(ToVertex::Convoy(convoy)));
        }
    }

    fn forget(&mut self, now: Time) {
        if now >= self.next_forgetting {
            self.were_hot = std::mem::take(&mut self.hot);
            self.next_forgetting = now + MEMORY;
        }
    }
}
