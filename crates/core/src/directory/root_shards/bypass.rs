//! Which requests a site puts into batches. A tour needs every request for its object, so those must go to
//! the root one by one.
//!
//! A wrong guess costs only time. Reservations do not rely on it: while any stands, the root opens every
//! batch.

use crate::context::Context;
use crate::table::Set;
use crate::types::Rare;
use crate::types::messages::{DecisionBatch, Down, Request, RootShardMessage, ToVertex};
use crate::types::{NodeId, ObjectId, Time};
use std::time::Duration;

/// The root finds wait queues by counting some requests, so it gets one at least this often. A quiet cluster has no
/// batches.
const SAMPLE_EVERY: Duration = Duration::from_millis(1);
/// An object is taken to be hot for once to twice this long after an order said so. That is several laps.
const MEMORY: Duration = Duration::from_millis(500);

pub(in crate::directory) struct Bypass {
    root: NodeId,
    open: DecisionBatch,
    next_sample: Time,
    hot: Set<ObjectId>,
    were_hot: Set<ObjectId>,
    next_forgetting: Time,
}

impl Bypass {
    pub fn new(root: NodeId, root_shards: usize) -> Bypass {
        Bypass {
            root,
            open: DecisionBatch::new(root_shards),
            next_sample: Time(0),
            hot: Set::default(),
            were_hot: Set::default(),
            next_forgetting: Time(0),
        }
    }

    /// Returns the request if the root should see it, as it should any that the site's scheduler finds
    /// remarkable.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        request: Box<Request>,
        is_remarkable: bool,
    ) -> Option<Box<Request>> {
        self.forget(cx.now);
        let is_hot = |object| self.hot.contains(&object) || self.were_hot.contains(&object);
        if is_remarkable
            || request.wants_reservations()
            || request.claims.iter().any(|claim| is_hot(claim.object))
        {
            return Some(request);
        }
        if cx.now >= self.next_sample {
            self.next_sample = cx.now + SAMPLE_EVERY;
            return Some(request);
        }
        cx.counters.batched += 1;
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

    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(batch) = self.open.take() {
            cx.reached(Rare::SiteSendsBatch);
            cx.send(self.root, RootShardMessage::Vertex(ToVertex::Batch(batch)));
        }
    }

    fn forget(&mut self, now: Time) {
        if now >= self.next_forgetting {
            self.were_hot = std::mem::take(&mut self.hot);
            self.next_forgetting = now + MEMORY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::scheduler::TourScheduler;
    use crate::types::Incarnation;
    use crate::types::client::{Mode, TxnId};
    use crate::types::membership::Member;
    use crate::types::messages::{Admission, Claim, Level, Ticket};
    use crate::types::settings::Settings;

    const TICKET: Ticket = Ticket { cell: 0, number: 0 };

    struct Site(Bypass, TourScheduler, Context);

    impl Site {
        /// It has just sent a sample.
        fn new() -> Site {
            let me = Member { id: NodeId(0), site: 0, rack: 0, address: String::new() };
            let cx = Context::new(Time(0), Settings::new(me.id, vec![me]), Incarnation(1), 0);
            let mut site =
                Site(Bypass::new(NodeId(1), 2), TourScheduler::new(&cx.settings, 1, Level::Site), cx);
            site.pass(Duration::ZERO);
            site
        }

        fn pass(&mut self, span: Duration) {
            self.2.now = self.2.now + span;
            assert!(self.shows_root(request(self.2.now.0 + 100)), "a sample is due");
        }

        fn shows_root(&mut self, request: Request) -> bool {
            let is_remarkable = self.1.finds_remarkable(self.2.now, &request);
            self.0.offer(&mut self.2, Box::new(request), is_remarkable).is_some()
        }
    }

    fn request(object: u64) -> Request {
        Request {
            ticket: TICKET,
            member: NodeId(0),
            claims: vec![Claim { object: ObjectId(object), mode: Mode::Write, hot: false }],
            priority: 0,
            age_us: 0,
            lag_us: 0,
            token_id: None,
            reserved: None,
        }
    }

    #[test]
    fn the_root_sees_reservers_slow_members_and_busy_objects() {
        let mut site = Site::new();
        assert!(site.shows_root(Request { reserved: Some(TxnId(1)), ..request(1) }));
        assert!(site.shows_root(Request { token_id: Some(TICKET), ..request(2) }));
        assert!(site.shows_root(Request { lag_us: 1_000_000, ..request(3) }));
        assert_eq!((0..12).position(|_| site.shows_root(request(4))), Some(8));
    }

    #[test]
    fn the_root_sees_what_is_on_tour_until_that_is_forgotten() {
        let mut site = Site::new();
        let claims = [1, 2, 3].map(|id| Claim { object: ObjectId(id), mode: Mode::Write, hot: true }).into();
        let admission = Admission { ticket: TICKET, claims, counted_by: None, reserved: false, taker: None };
        site.0.note(Time(0), &Down::Admit(admission));
        assert!(site.shows_root(request(1)));
        site.pass(MEMORY);
        assert!(site.shows_root(request(2)));
        site.pass(MEMORY);
        assert!(!site.shows_root(request(3)));
    }
}
