//! How busy hubs keep in step with no common clock. Each asks the root for its time now and then, and believes the
//! answers that came back soonest. The root also tells them all when the tick's length changes.
//!
//! Nothing here affects safety, and nobody waits for an answer.

use crate::context::Context;
use crate::types::messages::Beat;
use crate::types::view::View;
use crate::types::{NodeId, Time};
use std::sync::Arc;
use std::time::Duration;

/// The first questions follow each other closely, and the gap doubles up to this.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Clocks drift. So an answer counts as slower by one part in so many of its age.
const DRIFT: u32 = 5000;

pub(super) struct Metronome {
    view: Arc<View>,
    /// When the question that is under way was asked.
    asked_at: Option<Time>,
    next_question: Time,
    gap: Duration,
    /// When the answer that is believed came, and how long it took.
    best: Option<(Time, Duration)>,
}

impl Metronome {
    pub fn new(cx: &mut Context, view: &Arc<View>) -> Metronome {
        let tick = cx.settings.timing.tick;
        // The root tells its first length as it does any change.
        if cx.me != view.root {
            cx.outbox.pace.steps.tick = tick;
        }
        Metronome { view: view.clone(), asked_at: None, next_question: Time(0), gap: tick, best: None }
    }

    /// An answer that lay in a socket would look slow.
    pub fn awaits_answer(&self) -> bool {
        self.asked_at.is_some()
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, beat: Beat) {
        match beat {
            Beat::Question => cx.send_now(from, Beat::Answer { now_us: cx.now.0 }),
            Beat::Answer { now_us } => {
                let Some(took) = self.asked_at.take().map(|asked_at| cx.now - asked_at) else { return };
                if self.best.is_none_or(|(at, best)| took <= best + (cx.now - at) / DRIFT) {
                    self.best = Some((cx.now, took));
                    cx.outbox.pace.steps.offset_us = (Time(now_us) + took / 2).0.wrapping_sub(cx.now.0);
                }
                self.gap = (self.gap * 2).min(LONGEST_GAP);
                self.next_question = cx.now + self.gap;
            }
            Beat::Length { tick_us } => cx.outbox.pace.steps.tick = Duration::from_micros(tick_us.into()),
        }
    }

    /// It sets no timer: a busy hub is polled at each step.
    pub fn tick(&mut self, cx: &mut Context) {
        if cx.me == self.view.root {
            let tick = cx.settings.timing.tick;
            if std::mem::replace(&mut cx.outbox.pace.steps.tick, tick) != tick {
                let tick_us = tick.as_micros().try_into().unwrap_or(u32::MAX);
                let others = self.view.hubs().filter(|&hub| hub != self.view.root);
                others.for_each(|hub| cx.send(hub, Beat::Length { tick_us }));
            }
        } else if cx.outbox.pace.is_in_step() && self.asked_at.is_none() && cx.now >= self.next_question {
            self.asked_at = Some(cx.now);
            cx.send_now(self.view.root, Beat::Question);
        }
    }
}
