//! Which requests a site puts into convoys. A tour needs every request for its object, so those must go to the root one by one.
//!
//! A wrong guess costs only time. Guards do not rely on it: while any stands, the root opens every convoy.

use super::convoy::Convoy;
use super::{Message, ToVertex};
use crate::directory::{Down, Request};
use crate::io::Io;
use crate::scheduler::Scheduler;
use crate::table::Set;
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
    pub fn new(root: NodeId, slices: usize) -> Bypass {
        Bypass {
            root,
            open: Convoy::new(slices),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::{Mode, TxnId};
    use crate::directory::{Admission, Claim, Level, Ticket};
    use crate::views::Member;
    use crate::{Incarnation, Settings};

    const TICKET: Ticket = Ticket { cell: 0, number: 0 };

    struct Site(Bypass, Scheduler, Io);

    impl Site {
        /// It has just sent a sample.
        fn new() -> Site {
            let me = Member { id: NodeId(0), site: 0, rack: 0, address: String::new() };
            let io = Io::new(Time(0), Settings::new(me.id, vec![me]), Incarnation(1), 0);
            let mut site = Site(Bypass::new(NodeId(1), 2), Scheduler::new(&io, Level::Site, vec![0]), io);
            site.pass(Duration::ZERO);
            site
        }

        fn pass(&mut self, span: Duration) {
            self.2.now = self.2.now + span;
            assert!(self.shows_root(request(self.2.now.0 + 100)), "a sample is due");
        }

        fn shows_root(&mut self, request: Request) -> bool {
            self.0.offer(&mut self.2, &mut self.1, Box::new(request)).is_some()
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
            pin: None,
            guarded: None,
        }
    }

    #[test]
    fn the_root_sees_wards_laggards_and_repeats() {
        let mut site = Site::new();
        assert!(site.shows_root(Request { guarded: Some(TxnId(1)), ..request(1) }));
        assert!(site.shows_root(Request { pin: Some(TICKET), ..request(2) }));
        assert!(site.shows_root(Request { lag_us: 1_000_000, ..request(3) }));
        assert_eq!([4; 3].map(|object| site.shows_root(request(object))), [false, false, true]);
    }

    #[test]
    fn the_root_sees_what_is_on_tour_until_that_is_forgotten() {
        let mut site = Site::new();
        let claims = [1, 2, 3].map(|id| Claim { object: ObjectId(id), mode: Mode::Write, hot: true }).into();
        let admission = Admission { ticket: TICKET, claims, counted_by: None, guarded: false, taker: None };
        site.0.note(Time(0), &Down::Admit(admission));
        assert!(site.shows_root(request(1)));
        site.pass(MEMORY);
        assert!(site.shows_root(request(2)));
        site.pass(MEMORY);
        assert!(!site.shows_root(request(3)));
    }
}
