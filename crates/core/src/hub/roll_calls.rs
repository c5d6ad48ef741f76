//! Roll calls: acknowledging reads without an epoch, and so without a sync.
//!
//! A read waits for its epoch to learn two things: that what it saw is durable, and that no newer view was live when it
//! began. If the hub's open epoch has no writes, it leaves that open, and calls the roll instead. Each hub answers if
//! it has no writes in that epoch either, and if enough of its cell then say that they are still in the view. Once all
//! have, the reads saw only earlier epochs, and are acknowledged as soon as those are durable.
//!
//! A roll call has no number in the log, so it leaves no hole there, and recovery knows nothing of it.
//!
//! Invariant: a hub that does not answer closes the epoch. That acknowledges the same reads, by way of the disks.

use super::Hub;
use super::sessions::SessionTable;
use crate::context::Context;
use crate::log::{Epochs, Log};
use crate::types::messages::{Cutoff, ToHub, ToMember};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{CellId, Epoch, MemberIndex, NodeId, Rare, Time};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

impl Hub {
    /// Closes the epoch or calls the roll. Returns when it next needs a call. Both send this hub messages, which bring one.
    pub(super) fn cut_off_if_due(&mut self, cx: &mut Context, log: &Log, view_is_ending: bool) -> Time {
        // A view that serves ahead may never go live.
        if !log.is_live() && !cx.planted(Bug::AcknowledgeBeforeRecoveryPoint) {
            return Time::NEVER;
        }
        // A refusal stands only once it is acknowledged. The epoch brings the news of room first, if there is any.
        if let Some(until) = log.fullness_is_open_until(cx.now) {
            self.epochs.want();
            return until;
        }
        let must_close = self.epochs.must_close(log);
        let due = match must_close {
            true => self.epochs.due(cx, log, view_is_ending),
            false if self.epochs.has_records() || self.snapshots.is_wanted() => {
                self.roll_calls.due(cx, self.epochs.open())
            }
            false => Time::NEVER,
        };
        if cx.now < due {
            return due;
        }
        if must_close {
            self.snapshots.take(cx, Cutoff::closing(self.epochs.open()), &self.table);
            self.epochs.close(cx);
        } else {
            let cutoff = self.epochs.cut_off();
            self.snapshots.take(cx, cutoff, &self.table);
            self.roll_calls.call(cx, cutoff);
        }
        Time::NEVER
    }
}

/// The calls that this hub has made.
pub(super) struct RollCalls {
    view: Arc<View>,
    last: Cutoff,
    last_at: Time,
    /// By cell: the last call in the epoch of `last` that its hub has answered.
    answered: Vec<u64>,
}

impl RollCalls {
    pub fn new(view: Arc<View>) -> RollCalls {
        RollCalls { last: Cutoff::default(), last_at: Time(0), answered: vec![0; view.cells.len()], view }
    }

    pub fn due(&self, cx: &Context, open: Epoch) -> Time {
        let in_flight = self.last.call - self.answered_by_all().call;
        if self.last.epoch == open
            && in_flight >= self.view.epochs_in_flight(cx.settings.limits.epochs_in_flight)
        {
            return Time::NEVER;
        }
        self.last_at + interval(cx, &self.view)
    }

    pub fn call(&mut self, cx: &mut Context, cutoff: Cutoff) {
        // An answer says nothing of another epoch's writes.
        if cutoff.epoch != self.last.epoch {
            self.answered.fill(0);
        }
        (self.last, self.last_at) = (cutoff, cx.now);
        cx.counters.roll_calls += 1;
        self.view.hubs().for_each(|hub| cx.send_now(hub, ToHub::RollCall(cutoff)));
    }

    pub fn take_answer(&mut self, hub: NodeId, cutoff: Cutoff) {
        let cell = self.view.cell_of_hub(hub);
        if let Some(cell) = cell.filter(|_| cutoff.epoch == self.last.epoch && cutoff <= self.last) {
            self.answered[cell] = cutoff.call;
        }
    }

    pub fn answered_by_all(&self) -> Cutoff {
        Cutoff { call: self.answered.iter().copied().min().unwrap_or(0), ..self.last }
    }
}

/// The calls that this hub answers. It makes one count of its cell at a time, for all that came before that began.
pub(super) struct HeadCount {
    view: Arc<View>,
    /// This cell's share of the members that a write needs.
    needed: usize,
    /// Of the latest count.
    number: u64,
    began: Time,
    missing: usize,
    /// A [proof](super::proofs) waits for the next.
    is_wanted: bool,
    members: Vec<Attendance>,
    /// Each hub's last call: those that the latest count is for, and those that came later.
    serving: BTreeMap<NodeId, Cutoff>,
    waiting: BTreeMap<NodeId, Cutoff>,
}

/// A member is asked again only once it has answered, so nothing piles up for one that is frozen.
#[derive(Clone, Copy, Default)]
struct Attendance {
    asked: Option<u64>,
    counted_in: u64,
}

impl HeadCount {
    pub fn new(view: Arc<View>, cell: CellId) -> HeadCount {
        let members = view.cells[usize::from(cell)].members.len();
        HeadCount {
            needed: (view.write_quorum() * members).div_ceil(view.members.len()),
            number: 0,
            began: Time(0),
            missing: 0,
            is_wanted: false,
            members: vec![Attendance::default(); members],
            serving: BTreeMap::new(),
            waiting: BTreeMap::new(),
            view,
        }
    }

    pub fn take_call(&mut self, cx: &mut Context, hub: NodeId, cutoff: Cutoff, epochs: &Epochs) {
        let is_unwritten = !epochs.has_writes() || cx.planted(Bug::AnswerRollCallDespiteWrites);
        if cutoff.epoch == epochs.open() && is_unwritten && self.view.is_hub(hub) {
            self.waiting.insert(hub, cutoff);
        }
    }

    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        number: u64,
        sessions: &SessionTable,
    ) {
        let head = &mut self.members[usize::from(member_index.0)];
        if head.asked.take_if(|asked| *asked == number).is_some() && number == self.number {
            head.counted_in = number;
            self.missing = self.missing.saturating_sub(1);
        }
        self.ask(cx, member_index, sessions);
    }

    /// Makes sure that another count will begin, and returns its number.
    pub fn want(&mut self) -> u64 {
        self.is_wanted = true;
        self.number + 1
    }

    /// The last count at which enough have answered.
    pub fn completed(&self) -> u64 {
        self.number - u64::from(self.missing > 0)
    }

    /// For how long a read waits for a count, before an epoch is closed for it.
    pub fn patience(cx: &Context) -> Duration {
        cx.settings.timing.widest_rtt + cx.settings.timing.turn_deadline / 8
    }

    /// What the member was last asked may have been lost. A guest vouches for no view, and is never asked.
    pub fn note_attached(&mut self, cx: &mut Context, member_index: MemberIndex, sessions: &SessionTable) {
        if let Some(head) = self.members.get_mut(usize::from(member_index.0)) {
            head.asked = None;
            self.ask(cx, member_index, sessions);
        }
    }

    /// Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context, epochs: &mut Epochs, sessions: &SessionTable) -> Time {
        if self.serving.is_empty() && self.waiting.is_empty() && !self.is_wanted {
            return Time::NEVER;
        }
        if self.missing == 0 || cx.planted(Bug::AnswerRollCallAlone) {
            for (hub, cutoff) in std::mem::take(&mut self.serving) {
                cx.send_now(hub, ToHub::RollCallAnswer(cutoff));
            }
            self.waiting.retain(|_, cutoff| cutoff.epoch == epochs.open());
            if self.waiting.is_empty() && !self.is_wanted {
                return Time::NEVER;
            }
            let due = self.began + interval(cx, &self.view);
            if cx.now < due {
                return due;
            }
            self.begin(cx, sessions);
        }
        // The log can do without most of a cell. The count stays open, so later calls are not held up this long.
        let overdue = self.began + HeadCount::patience(cx);
        if cx.now < overdue {
            return overdue;
        }
        let mut calls = std::mem::take(&mut self.serving)
            .into_values()
            .chain(std::mem::take(&mut self.waiting).into_values());
        if calls.any(|cutoff| cutoff.epoch == epochs.open()) {
            cx.reached(Rare::RollCallGivesWayToEpoch);
            epochs.want();
        }
        Time::NEVER
    }

    fn begin(&mut self, cx: &mut Context, sessions: &SessionTable) {
        (self.number, self.began, self.missing) = (self.number + 1, cx.now, self.needed);
        (self.serving, self.is_wanted) = (std::mem::take(&mut self.waiting), false);
        (0..self.members.len()).for_each(|index| self.ask(cx, MemberIndex(index as u16), sessions));
    }

    fn ask(&mut self, cx: &mut Context, member_index: MemberIndex, sessions: &SessionTable) {
        let head = &mut self.members[usize::from(member_index.0)];
        let is_missed = self.missing > 0 && head.counted_in < self.number;
        if is_missed && head.asked.is_none() && sessions.is_attached(member_index) {
            head.asked = Some(self.number);
            cx.send(sessions.id(member_index), ToMember::HeadCount(self.number));
        }
    }
}

/// Among several hubs a call costs as many packets as an epoch. One hub alone is paced by its members' answers.
fn interval(cx: &Context, view: &View) -> Duration {
    if view.cells.len() > 1 { cx.settings.timing.epoch_interval } else { Duration::ZERO }
}
