//! Requests that wait to be let into the directory.
//!
//! A cluster that is handed more than it can do does less. Each request holds some objects while it queues for
//! the rest, wait queues form on objects that are not hot at all, and the scheduler takes them for hot. So a hub has only
//! a *window* of requests under way. The rest wait here, where they claim nothing and cost nobody else anything.
//!
//! The window is for work, not for waiting. A request gives up its place once it has its objects, or a scheduler
//! parks it, or it has taken so long that something other than load must be holding it up.
//! `journal/overload.md` has the measurements.

use super::deadline_queue::{DeadlineQueue, Term};
use crate::context::Context;
use crate::types::messages::TurnRequest;
use crate::types::settings::Timing;
use crate::types::{MemberIndex, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Where a request takes longer than this to get its objects, the window grows in proportion.
const USUAL_TRIP: Duration = Duration::from_millis(25);
/// That suits a cluster of so many cells. In a smaller one each hub has more of the root to itself, and can do up to
/// so many times as much.
const USUAL_CELLS: f32 = 24.0;
const MOST_SHARE: f32 = 4.0;
/// A new view begins with the backlog of its stall, and with every object at its home. A whole window of that at once
/// would hold the oldest transactions up behind the younger, so it opens from this part, over so many trips.
const FIRST_PART: f32 = 0.125;
const OPENING_TRIPS: u32 = 16;

pub(crate) struct AdmissionQueue {
    /// Members with requests that wait, in the order in which they may each send one. So none can crowd out the
    /// others. Each has its oldest transaction first, and bounds its own queue by how many it has open.
    queues: VecDeque<(MemberIndex, DeadlineQueue<Waiting>)>,
    /// For the latest turns, by number: when each was let in, if it still has its place in the window.
    places: VecDeque<Option<Time>>,
    first_number: u64,
    taken: usize,
    share: f32,
    opened: Time,
}

struct Waiting {
    since: Time,
    request: TurnRequest,
}

impl AdmissionQueue {
    pub fn new(now: Time, cells: usize) -> AdmissionQueue {
        let share = (USUAL_CELLS / cells as f32).clamp(1.0, MOST_SHARE);
        AdmissionQueue {
            queues: VecDeque::new(),
            places: VecDeque::new(),
            first_number: 1,
            taken: 0,
            share,
            opened: now,
        }
    }

    pub fn has_nobody_ahead(&self, cx: &Context) -> bool {
        self.queues.is_empty() && self.has_room(cx)
    }

    pub fn wait(&mut self, now: Time, member_index: MemberIndex, request: TurnRequest) {
        let place =
            self.queues.iter().position(|(waiting, _)| *waiting == member_index).unwrap_or_else(|| {
                self.queues.push_back((member_index, DeadlineQueue::default()));
                self.queues.len() - 1
            });
        let submitted = Time(now.0.saturating_sub(request.age_us));
        let left =
            |ms: u32| Duration::from_millis(ms.into()).saturating_sub(Duration::from_micros(request.age_us));
        let term = Term { submitted, deadline: request.deadline_ms.map_or(Time::NEVER, |ms| now + left(ms)) };
        self.queues[place].1.push(request.ask.txn, term, Waiting { since: now, request });
    }

    pub fn holds_any(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn holds_any_of(&self, member_index: MemberIndex) -> bool {
        self.queues.iter().any(|(waiting, _)| *waiting == member_index)
    }

    /// A request that has missed its deadline here.
    pub fn next_expired(&mut self, now: Time) -> Option<(MemberIndex, TurnRequest)> {
        let mut queues = self.queues.iter_mut();
        let expired = queues
            .find_map(|(member_index, queue)| Some((*member_index, queue.pop_expired(now)?.request)))?;
        self.queues.retain(|(_, queue)| !queue.is_empty());
        Some(expired)
    }

    /// The next request for which the window has room, of a member that is not barred.
    pub fn next(
        &mut self,
        cx: &Context,
        is_barred: impl Fn(MemberIndex) -> bool,
    ) -> Option<(MemberIndex, TurnRequest)> {
        if self.queues.is_empty() || !self.has_room(cx) {
            return None;
        }
        let first = self.queues.iter().position(|&(member_index, _)| !is_barred(member_index))?;
        let (member_index, mut queue) = self.queues.remove(first)?;
        let (.., Waiting { since, mut request }) = queue.pop(cx.now).expect("an empty queue is dropped");
        if !queue.is_empty() {
            self.queues.push_back((member_index, queue));
        }
        request.age_us = request.age_us.saturating_add(cx.now.0.saturating_sub(since.0));
        Some((member_index, request))
    }

    /// Takes a place in the window, and returns the number of the new turn.
    pub fn enter(&mut self, now: Time) -> u64 {
        self.places.push_back(Some(now));
        self.taken += 1;
        self.first_number + self.places.len() as u64 - 1
    }

    /// Frees that turn's place, if it still has one.
    pub fn leave(&mut self, number: u64) {
        let place =
            number.checked_sub(self.first_number).and_then(|index| self.places.get_mut(index as usize));
        self.taken -= usize::from(place.and_then(Option::take).is_some());
    }

    pub fn drop_all_of(&mut self, member_index: MemberIndex) {
        self.queues.retain(|(waiting, _)| *waiting != member_index);
    }

    /// Frees the places that have been held for too long.
    pub fn expire(&mut self, cx: &Context) {
        let stay = longest_stay(&cx.settings.timing);
        let is_over = |place: &mut Option<Time>| place.is_none_or(|since| cx.now - since >= stay);
        while let Some(place) = self.places.pop_front_if(is_over) {
            self.first_number += 1;
            self.taken -= usize::from(place.is_some());
        }
    }

    /// When the next place expires, if anybody waits for it.
    pub fn next_expiry(&self, cx: &Context) -> Time {
        if self.queues.is_empty() {
            return Time::NEVER;
        }
        let oldest = self.places.iter().flatten().next();
        oldest.map_or(Time::NEVER, |&since| since + longest_stay(&cx.settings.timing))
    }

    fn has_room(&self, cx: &Context) -> bool {
        let stretch = (trip(&cx.settings.timing).div_duration_f32(USUAL_TRIP) * self.share).max(1.0);
        let opening = (cx.now - self.opened).div_duration_f32(trip(&cx.settings.timing) * OPENING_TRIPS);
        let part = (FIRST_PART + opening).min(1.0);
        self.taken < (cx.settings.limits.window as f32 * stretch * part).ceil() as usize
    }
}

/// Up to the root and down, and then the objects from another site.
fn trip(timing: &Timing) -> Duration {
    timing.widest_rtt * 3 / 2 + timing.link_interval * 3
}

fn longest_stay(timing: &Timing) -> Duration {
    timing.turn_deadline.max(trip(timing) * 4)
}
