//! The *tour:* the order in which the hottest objects visit the members, and how far they go at a time.
//!
//! They all go round the members together, so their moves are short, and a request for two of them finds both at once.
//! But only one member at a time can work on such a chain. So it is admitted in short *legs,* whatever the backlog, and a
//! turn holds its other objects only briefly. A backlog only gives each member more to do for its one handoff.
//!
//! Invariant: the tour passes a request over only for a late turn, or for older requests of the same member.

use super::parked::Parked;
use super::scales::Scales;
use super::wait_queues::QueueEstimates;
use crate::table::{Map, Set};
use crate::types::client::Mode;
use crate::types::messages::{Request, Ticket};
use crate::types::{CellId, ObjectId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// What it takes on a busy machine to pass an object to the next member of a cell, and to the next cell.
const HANDOFF: Duration = Duration::from_micros(500);
const MOVE: Duration = Duration::from_micros(2500);

/// A member's place on the tour. Neighbours have neighbouring places, and the numbers wrap after a [`LAP`].
pub(super) type TourPlace = u32;
pub(super) const LAP: u64 = 1 << TourPlace::BITS;

#[derive(Default)]
pub(super) struct Tour {
    /// Oldest first at each place. None is empty.
    waiting: BTreeMap<TourPlace, Vec<Parked>>,
    /// The next leg begins here, or at the first place after it.
    next: TourPlace,
}

#[derive(Default)]
pub(super) struct Leg {
    pub going: Vec<Parked>,
    /// Those that the tour does not suit after all: their object has long bodies, or has been late for too long.
    pub dropped: Vec<Parked>,
    /// From where the last leg ended.
    pub length: u64,
    /// How many it has left waiting at the members that it visited.
    pub passed_over: usize,
    /// For each hot object: where it is last written, and after how long.
    ends: Map<ObjectId, (TourPlace, Duration)>,
    takes: Duration,
}

pub(super) fn place_of(request: &Request) -> TourPlace {
    TourPlace::from(request.ticket.cell) << CellId::BITS | TourPlace::from(request.member.0)
}

fn cell_at(place: TourPlace) -> usize {
    (place >> CellId::BITS) as usize
}

impl Tour {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn next_place(&self) -> TourPlace {
        self.next
    }

    /// It must be parked under a hot object.
    pub fn park(&mut self, parked: Parked) {
        self.waiting.entry(place_of(&parked.request)).or_default().push(parked);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Parked> {
        self.waiting.values().flatten()
    }

    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> Vec<Parked> {
        let mut withdrawn = Vec::new();
        self.waiting.retain(|_, own| {
            withdrawn.extend(own.extract_if(.., |parked| tickets.contains(&parked.request.ticket)));
            !own.is_empty()
        });
        withdrawn
    }

    /// Visits the next members, until some object will be busy for `span`.
    pub fn next_leg(
        &mut self,
        now: Time,
        span: Duration,
        wait_queues: &QueueEstimates,
        scales: &Scales,
    ) -> Leg {
        let (mut leg, first, mut at) = (Leg::default(), self.next, self.next);
        for _ in 0..self.waiting.len() {
            let mut ahead = self.waiting.range(at..).chain(self.waiting.range(..at));
            let (&place, _) = ahead.next().expect("one is left for each visit");
            if leg.takes >= span {
                break;
            }
            let (own, before) = (self.waiting.remove(&place).unwrap_or_default(), leg.going.len());
            let staying = leg.visit(now, place, own, wait_queues, scales);
            self.waiting.extend((!staying.is_empty()).then_some((place, staying)));
            at = place.wrapping_add(1);
            // While all its objects are late, the tour stays where it is.
            if leg.going.len() > before {
                (self.next, leg.length) = (at, u64::from(place.wrapping_sub(first)) + 1);
            }
        }
        leg
    }
}

impl Leg {
    /// Returns those of one member's requests that wait for the next lap.
    fn visit(
        &mut self,
        now: Time,
        place: TourPlace,
        own: Vec<Parked>,
        wait_queues: &QueueEstimates,
        scales: &Scales,
    ) -> Vec<Parked> {
        let mut staying = Vec::new();
        for mut parked in own {
            let queue = parked.under.and_then(|under| wait_queues.get(under.object));
            let queue = queue.expect("an entry lasts while a request is parked under it");
            // Readers do not pass a writer that must wait, or late ones could keep the queue full for it for ever.
            let is_late = queue.is_late(Mode::Write);
            if !queue.sets_pace(scales) || is_late && now - parked.since >= scales.overtaking {
                self.dropped.push(parked);
            } else if is_late
                || parked.steps_aside(wait_queues)
                || !self.add(place, &parked.request, queue.body(), scales.work)
            {
                staying.push(parked);
            } else {
                self.going.push(parked);
            }
        }
        self.passed_over += staying.len();
        staying
    }

    /// Adds a turn to its objects' chains, unless its member has kept one of them until `most`. Returns whether it has.
    fn add(&mut self, place: TourPlace, request: &Request, body: Duration, most: Duration) -> bool {
        let written = || request.claims.iter().filter(|claim| claim.hot && claim.mode == Mode::Write);
        let mut begin = Duration::ZERO;
        for &(from, end) in written().filter_map(|claim| self.ends.get(&claim.object)) {
            begin = begin.max(match from == place {
                true if end > most => return false,
                true => end,
                false if cell_at(from) == cell_at(place) => end + HANDOFF,
                false => end + MOVE,
            });
        }
        self.ends.extend(written().map(|claim| (claim.object, (place, begin + body))));
        self.takes = self.takes.max(begin + body);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::NodeId;
    use crate::types::messages::{Claim, Level};
    use crate::types::settings::Settings;

    const BERTH: ObjectId = ObjectId(1);

    /// Cells have ten members. Each ask is a member and an object.
    struct Port {
        tour: Tour,
        wait_queues: QueueEstimates,
        scales: Scales,
    }

    impl Port {
        fn with(asks: impl IntoIterator<Item = (u16, ObjectId)>) -> Port {
            let (mut tour, mut wait_queues) = (Tour::default(), QueueEstimates::default());
            for (number, (member, object)) in (0..).zip(asks) {
                wait_queues.park(object);
                tour.park(Parked::under(object, Time(0), request(number, member, object).into()));
            }
            Port {
                tour,
                wait_queues,
                scales: Scales::new(&Settings::new(NodeId(0), Vec::new()), Level::Root),
            }
        }

        fn leg(&mut self, now: Time) -> Leg {
            self.tour.next_leg(now, Duration::from_millis(2), &self.wait_queues, &self.scales)
        }

        fn members_of_leg(&mut self) -> Vec<u16> {
            self.leg(Time(0)).going.iter().map(|parked| parked.request.member.0).collect()
        }
    }

    fn request(number: u64, member: u16, object: ObjectId) -> Request {
        let claims = vec![Claim { object, mode: Mode::Write, hot: true }];
        Request::plain(Ticket { cell: member / 10, number }, NodeId(member), claims)
    }

    #[test]
    fn a_leg_ends_after_a_few_handoffs_or_a_move() {
        let mut port = Port::with([25, 15, 11, 10, 7, 6, 5, 4, 3, 2, 1].map(|member| (member, BERTH)));
        let legs = [(); 4].map(|()| port.members_of_leg());
        assert_eq!(legs, [vec![1, 2, 3, 4, 5], vec![6, 7, 10], vec![11, 15, 25], vec![]]);
    }

    #[test]
    fn a_backlog_gives_each_member_more_turns_and_a_leg_no_more_members() {
        let mut port = Port::with((0..400).map(|number| (number % 40, BERTH)));
        assert_eq!(port.members_of_leg(), [[0; 10], [1; 10], [2; 10], [3; 10]].concat());
    }

    #[test]
    fn one_members_backlog_keeps_neither_its_other_objects_nor_other_members_waiting() {
        let backlog = std::iter::repeat_n((0, BERTH), 9000);
        let mut port = Port::with(backlog.chain([(0, ObjectId(2)), (1, BERTH)]));
        let first = port.leg(Time(0)).going;
        assert!(first.len() < 700 && first.iter().any(|parked| parked.request.ticket.number == 9000));
        assert_eq!(port.members_of_leg()[0], 1);
    }

    #[test]
    fn the_tour_waits_in_its_place_for_a_late_object_but_not_for_ever() {
        let mut port = Port::with([1, 2].map(|member| (member, BERTH)));
        port.wait_queues.join(&request(9, 0, BERTH), None, true);
        assert_eq!((port.members_of_leg(), port.tour.next_place()), (vec![], 0));
        assert_eq!(port.leg(Time(0) + port.scales.overtaking).dropped.len(), 2);
    }
}
