//! When the next round may open: once the oldest of the latest few has finished, or has been waited for in vain. The legs
//! of the tour are paced in the same way, and apart.
//!
//! A round is finished when its *awaited* turns are. Those are the ones that met another, so most turns cost no report.

use super::scales::Scales;
use super::tour::LAP;
use super::wait_queues::{LEAST_TURN, QueueEstimates};
use crate::context::Context;
use crate::table::Map;
use crate::types::messages::Ticket;
use crate::types::{Rare, Time};
use std::collections::VecDeque;

/// A round is waited for as long as the work of so many would take.
const PATIENCE: u32 = 10;
/// A round awaits all its hot turns, and others that have met one only while it awaits fewer than this.
const FEW: u32 = 64;

#[derive(Default)]
pub(super) struct Pacing {
    /// How many may be unfinished. Legs may not add up to more than a lap either, or a request would wait for several.
    most: usize,
    /// From the oldest unfinished one on.
    rounds: VecDeque<Round>,
    /// The number of the first of those, and of the open round.
    first: u64,
    open: u64,
    /// The open round's, until it awaits somebody.
    toured: u64,
    /// Each with the number of its round.
    awaited: Map<Ticket, u64>,
    /// Since when the next round has waited, and for how many turns at first.
    waiting: Option<(Time, u32)>,
    /// Of an awaited turn.
    last_end: Time,
}

struct Round {
    awaited: u32,
    /// The length of its leg.
    toured: u64,
}

impl Pacing {
    pub fn new(most: usize) -> Pacing {
        Pacing { most, ..Pacing::default() }
    }

    pub fn must_wait(&self) -> bool {
        self.rounds.len() >= self.most || self.rounds.iter().map(|round| round.toured).sum::<u64>() >= LAP
    }

    /// Until when the next round must wait, if it must. Once its patience is over, all that it awaits is late.
    pub fn wait(
        &mut self,
        cx: &mut Context,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Option<Time> {
        if !self.must_wait() {
            return None;
        }
        // Much work under way explains a long wait. So does the work that the round has done meanwhile.
        let (since, at_first) = *self.waiting.get_or_insert((cx.now, self.rounds[0].awaited));
        let done = LEAST_TURN * at_first.saturating_sub(self.rounds[0].awaited);
        let deadline =
            since + scales.patience + wait_queues.least_work().max(done) * PATIENCE / self.most as u32;
        // Turns that end leave less work, but a round is not late while they still do.
        let deadline = deadline.max(self.last_end + scales.work / 4);
        if cx.now < deadline {
            return Some(deadline);
        }
        cx.reached(Rare::LateTurnLeftBehind);
        // It has waited as long for the later rounds. To wait again for each would add those waits up.
        self.awaited.drain().for_each(|(ticket, _)| wait_queues.make_late(ticket));
        self.rounds.clear();
        None
    }

    pub fn stop_waiting(&mut self) {
        self.waiting = None;
    }

    /// A round that awaits nobody takes no place among the unfinished.
    pub fn open_round(&mut self) {
        self.stop_waiting();
        (self.open, self.toured) = (self.first + self.rounds.len() as u64, 0);
    }

    /// How far the tour goes in the open round.
    pub fn note_leg(&mut self, length: u64) {
        self.toured = length;
    }

    pub fn awaits_few(&self) -> bool {
        let open = self.open.checked_sub(self.first).and_then(|place| self.rounds.get(place as usize));
        open.is_none_or(|round| round.awaited < FEW)
    }

    pub fn await_turn(&mut self, ticket: Ticket) {
        self.open = self.open.clamp(self.first, self.first + self.rounds.len() as u64);
        match self.rounds.get_mut((self.open - self.first) as usize) {
            Some(round) => round.awaited += 1,
            None => self.rounds.push_back(Round { awaited: 1, toured: std::mem::take(&mut self.toured) }),
        }
        self.awaited.insert(ticket, self.open);
    }

    pub fn await_only(&mut self, is_awaited: impl Fn(Ticket) -> bool) {
        let others = Vec::from_iter(self.awaited.keys().copied().filter(|&ticket| !is_awaited(ticket)));
        others.into_iter().for_each(|ticket| self.turn_ended(self.last_end, ticket));
    }

    pub fn turn_ended(&mut self, now: Time, ticket: Ticket) {
        let Some(round) = self.awaited.remove(&ticket) else { return };
        self.last_end = now;
        self.rounds[(round - self.first) as usize].awaited -= 1;
        while self.rounds.pop_front_if(|round| round.awaited == 0).is_some() {
            self.first += 1;
        }
    }
}
