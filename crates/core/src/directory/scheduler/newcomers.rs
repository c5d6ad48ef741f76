//! What the scheduler makes of a request that has just come.

use super::TourScheduler;
use super::wait_queues::QueueEstimate;
use crate::context::Context;
use crate::types::ObjectId;
use crate::types::messages::Request;

pub(super) enum Ruling {
    /// It goes at once. With the object for which it is counted, if that may be keeping others out.
    Counted(Option<ObjectId>),
    Uncounted,
    /// It waits for the tour, under that hot object.
    Tour(ObjectId),
    /// It waits in the line: under that object, or else only for a round that it fits.
    Line(Option<ObjectId>),
}

/// A reason to park. A request is parked under the object with the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Obstacle {
    is_full: bool,
    is_hot: bool,
    demand: u32,
    object: ObjectId,
}

impl TourScheduler {
    /// Also marks its hot claims. One that `is_exempt` is not to be parked.
    pub(super) fn judge(&mut self, cx: &Context, request: &mut Request, is_exempt: bool) -> Ruling {
        let TourScheduler { heat, rounds, wait_queues, scales, .. } = self;
        let (mut greatest, mut hottest, mut fits) = (None, None, true);
        let (mut meets_a_cold_writer, mut has_long_bodies) = (false, false);
        for place in 0..request.claims.len() {
            let claim_fits = rounds.fits(request, &request.claims[place]);
            let claim = &mut request.claims[place];
            let (queue, is_written_often) = (wait_queues.get(claim.object), heat.note(cx.now, claim));
            claim.hot = is_written_often || queue.is_some_and(QueueEstimate::is_busy);
            let is_full =
                queue.is_some_and(|queue| queue.keeps_out(claim.mode, wait_queues.most_work(scales)));
            if is_full || claim.hot || !claim_fits {
                let demand = queue.map_or(0, QueueEstimate::demand);
                greatest =
                    greatest.max(Some(Obstacle { is_full, is_hot: claim.hot, demand, object: claim.object }));
                hottest = hottest.max(is_written_often.then_some((demand, claim.object)));
            }
            fits &= claim_fits;
            meets_a_cold_writer |= queue.is_some_and(QueueEstimate::has_cold_writer);
            has_long_bodies |=
                claim.hot && queue.is_some_and(|queue| queue.has_bodies_of(scales.bundled_body));
        }
        let sets_pace = |object| wait_queues.get(object).is_none_or(|queue| queue.sets_pace(scales));
        // Others wait for an urgent one, so only a hot object keeps it back.
        let may_park = !is_exempt && (!request.is_urgent || request.wants_hot_object());
        if let Some(Obstacle { is_full, is_hot, demand, object }) = greatest.filter(|_| may_park) {
            let touring = hottest.map(|(_, object)| object).filter(|&it| !has_long_bodies && sets_pace(it));
            // Long bodies gain nothing by going at once, and may belong in a bundle. And nobody takes an object off its tour.
            let must_wait = is_full || has_long_bodies || touring.is_some();
            if must_wait || !fits && !rounds.open_at_once(cx) {
                return touring.map_or(Ruling::Line((is_hot || demand > 0).then_some(object)), Ruling::Tour);
            }
        }
        let shared = rounds.enter(cx.now, request);
        let is_awaited = request.wants_hot_object() || rounds.awaits_few();
        match greatest.map(|obstacle| obstacle.object).or(shared).filter(|_| is_awaited) {
            Some(object) => {
                if sets_pace(object) {
                    rounds.await_turn(request.ticket);
                }
                // One that passes a full queue must count as having overtaken.
                Ruling::Counted(may_park.then_some(object))
            }
            None if meets_a_cold_writer || wait_queues.samples(request) => Ruling::Counted(None),
            None => Ruling::Uncounted,
        }
    }
}
