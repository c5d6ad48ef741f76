//! The two ways to order contended requests, and what each makes of a newcomer.

use super::Ruling;
use super::leaving::Leaving;
use super::parked::Parked;
use super::ring::Ring;
use super::rounds::Rounds;
use super::scales::Scales;
use super::wait_queues::{QueueEstimate, QueueEstimates, StopId};
use crate::context::Context;
use crate::table::Set;
use crate::types::messages::{Claim, Request, Ticket};
use crate::types::{ObjectId, Time};

pub(super) enum Policy {
    Ring(Ring),
    Rounds(Rounds),
}

/// A reason to park. A request is parked under the object with the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Obstacle {
    is_full: bool,
    is_hot: bool,
    demand: u32,
    object: ObjectId,
}

impl Policy {
    /// Also marks its hot claims. One that `is_exempt` is not to be parked.
    pub fn judge(
        &mut self,
        cx: &Context,
        request: &mut Request,
        is_exempt: bool,
        wait_queues: &QueueEstimates,
        scales: &Scales,
    ) -> Ruling {
        match self {
            Policy::Ring(ring) => judge_for_ring(ring, cx.now, request, is_exempt, wait_queues, scales),
            Policy::Rounds(rounds) => judge_for_rounds(rounds, cx, request, is_exempt, wait_queues, scales),
        }
    }

    /// Also notes the claim. Only the ring measures that.
    pub fn is_written_often(&mut self, now: Time, claim: &Claim) -> bool {
        if let Policy::Ring(ring) = self { ring.heat.note(now, claim) } else { false }
    }

    /// Whether that claim is a reason for a parked request to wait.
    pub fn holds_for(
        &self,
        request: &Request,
        claim: &Claim,
        wait_queues: &QueueEstimates,
        scales: &Scales,
    ) -> bool {
        let queue = wait_queues.get(claim.object);
        match self {
            Policy::Ring(_) => obstacle_on_ring(claim, queue, wait_queues, scales).is_some(),
            Policy::Rounds(rounds) => {
                !rounds.fits(request, claim) || queue.is_some_and(|queue| queue.parked > 0)
            }
        }
    }

    pub fn prefetch(&self, claims: &[Claim]) {
        if let Policy::Ring(ring) = self {
            claims.iter().for_each(|claim| ring.heat.prefetch(claim.object));
        }
    }

    pub fn park(&mut self, stop: StopId, parked: Parked) {
        match self {
            Policy::Ring(ring) => ring.park(stop, parked),
            Policy::Rounds(rounds) => rounds.park(stop, parked),
        }
    }

    pub fn withdraw(
        &mut self,
        now: Time,
        stop: StopId,
        tickets: &Set<Ticket>,
        wait_queues: &mut QueueEstimates,
    ) -> Vec<Ticket> {
        match self {
            Policy::Ring(ring) => ring.withdraw(now, stop, tickets, wait_queues),
            Policy::Rounds(rounds) => rounds.withdraw(tickets, wait_queues),
        }
    }

    pub fn turn_ended(&mut self, now: Time, ticket: Ticket) {
        match self {
            Policy::Ring(ring) => ring.turn_ended(now, ticket),
            Policy::Rounds(rounds) => rounds.turn_ended(now, ticket),
        }
    }

    /// When [`Policy::go_on`] next needs a call, if nothing else happens.
    pub fn next_look(&self) -> Time {
        match self {
            Policy::Ring(ring) => ring.next_look(),
            Policy::Rounds(rounds) => rounds.next_look(),
        }
    }

    /// Those that it adds to `leaving` are in `wait_queues` already, if they are counted.
    pub fn go_on(
        &mut self,
        cx: &mut Context,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
        leaving: &mut Leaving,
    ) {
        match self {
            Policy::Ring(ring) => ring.go_on(cx, wait_queues, scales, leaving),
            Policy::Rounds(rounds) => rounds.go_on(cx, wait_queues, scales, leaving),
        }
    }

    pub fn parked(&self) -> Box<dyn Iterator<Item = &Parked> + '_> {
        match self {
            Policy::Ring(ring) => Box::new(ring.parked()),
            Policy::Rounds(rounds) => Box::new(rounds.parked()),
        }
    }
}

fn judge_for_rounds(
    rounds: &mut Rounds,
    cx: &Context,
    request: &mut Request,
    is_exempt: bool,
    wait_queues: &QueueEstimates,
    scales: &Scales,
) -> Ruling {
    let (mut busiest, mut fits, mut meets_a_cold_writer) = (None, true, false);
    let (mut has_long_bodies, most_work) = (false, wait_queues.most_work(scales));
    for place in 0..request.claims.len() {
        let claim_fits = rounds.fits(request, &request.claims[place]);
        let claim = &mut request.claims[place];
        let queue = wait_queues.get(claim.object);
        fits &= claim_fits;
        claim.hot = queue.is_some_and(QueueEstimate::is_busy);
        meets_a_cold_writer |= queue.is_some_and(QueueEstimate::has_cold_writer);
        has_long_bodies |= claim.hot && queue.is_some_and(|queue| queue.has_bodies_of(scales.bundled_body));
        let is_full = queue.is_some_and(|queue| queue.keeps_out(claim.mode, most_work));
        if is_full || claim.hot || !claim_fits {
            let demand = queue.map_or(0, QueueEstimate::demand);
            busiest =
                busiest.max(Some(Obstacle { is_full, is_hot: claim.hot, demand, object: claim.object }));
        }
    }
    // Others wait for an urgent one, so only a hot object keeps it back.
    let may_park = !is_exempt && (!request.is_urgent || request.wants_hot_object());
    if let Some(Obstacle { is_full, object, .. }) = busiest.as_ref().filter(|_| may_park)
        // Long bodies gain nothing by going at once, and may belong in a bundle.
        && (*is_full || has_long_bodies || !fits && !rounds.open_at_once(cx))
    {
        return Ruling::Under(*object);
    }
    let shared = rounds.enter(cx.now, request);
    let is_awaited = request.wants_hot_object() || rounds.awaits_few();
    match busiest.map(|obstacle| obstacle.object).or(shared).filter(|_| is_awaited) {
        Some(object) => {
            if wait_queues.get(object).is_none_or(|queue| queue.sets_pace(scales)) {
                rounds.await_turn(request.ticket);
            }
            // One that passes a full queue must count as having overtaken.
            Ruling::Counted(may_park.then_some(object))
        }
        None if meets_a_cold_writer || wait_queues.samples(request) => Ruling::Counted(None),
        None => Ruling::Uncounted,
    }
}

fn judge_for_ring(
    ring: &mut Ring,
    now: Time,
    request: &mut Request,
    is_exempt: bool,
    wait_queues: &QueueEstimates,
    scales: &Scales,
) -> Ruling {
    let (mut obstacle, mut meets_a_cold_writer, mut would_break_a_tour) = (None, false, false);
    for claim in &mut request.claims {
        let queue = wait_queues.get(claim.object);
        let is_written_often = ring.heat.note(now, claim);
        would_break_a_tour |= is_written_often;
        claim.hot = is_written_often || queue.is_some_and(|queue| queue.is_long(scales));
        meets_a_cold_writer |= queue.is_some_and(QueueEstimate::has_cold_writer);
        obstacle = obstacle.max(obstacle_on_ring(claim, queue, wait_queues, scales));
    }
    let may_park = !is_exempt && (!request.is_urgent || would_break_a_tour);
    let is_counted = meets_a_cold_writer || wait_queues.samples(request);
    match obstacle {
        Some(Obstacle { is_full: false, is_hot: false, .. }) if may_park => Ruling::Follower { is_counted },
        Some(Obstacle { object, .. }) if may_park => Ruling::Under(object),
        None if !is_counted => Ruling::Uncounted,
        _ => Ruling::Counted(None),
    }
}

fn obstacle_on_ring(
    claim: &Claim,
    queue: Option<&QueueEstimate>,
    wait_queues: &QueueEstimates,
    scales: &Scales,
) -> Option<Obstacle> {
    // Those that the ring has passed over go first, when there is room again.
    let is_full = queue.is_some_and(|queue| {
        queue.is_full(claim.mode, wait_queues.most_work(scales)) || queue.resume_at.is_some()
    });
    (is_full || claim.hot || queue.is_some_and(|queue| queue.is_on_tour(claim.mode))).then(|| Obstacle {
        is_full,
        is_hot: claim.hot,
        demand: queue.map_or(0, QueueEstimate::demand),
        object: claim.object,
    })
}
