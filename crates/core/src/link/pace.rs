//! When a busy link carries its next packet. A link that has been quiet sends at once. A busy hub
//! has no paces: its packets leave at the steps of the tick (`hub/tick.rs`).
//!
//! What a node pays for is packets in all, so the fewer links of a kind it has, the more often each may be used.
//! `journal/one-tick.md` has the measurements.

use super::peers::Outgoing;
use super::steps::{Steps, TickStep};
use crate::types::Time;
use crate::types::messages::{DirectoryMessage, Level, Message, ToHub};
use crate::types::settings::Timing;
use crate::types::view::View;
use std::time::Duration;

/// A vertex sends one packet to its children per this span, at most, however crowded its machine.
const CHILD_INTERVAL: Duration = Duration::from_micros(250);
/// Beyond this many children, waiting would cost more than the packets.
const MOST_CHILDREN: usize = 16;
/// However long the tick, a hub answers its heartbeats.
const LONGEST_NAP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Pace {
    root_children: u32,
    /// Of the widest vertex that has hubs below it.
    hub_siblings: u32,
    /// On a hub: how often it is closing epochs now.
    pub epoch: Duration,
    pub steps: Steps,
    /// On a busy hub: its next steps. Both are long past on any other node.
    pub planned_look: Time,
    pub next_exchange: Time,
}

impl Pace {
    pub(super) fn new(view: &View) -> Pace {
        let widest = view.cells.chunk_by(|a, b| a.site == b.site).map(<[_]>::len).max().unwrap_or(0);
        let root_children = if view.sites.len() > 1 { view.sites.len() } else { widest };
        let [root_children, hub_siblings] =
            [root_children, widest].map(|count| count.min(MOST_CHILDREN) as u32);
        Pace { root_children, hub_siblings, ..Pace::default() }
    }

    pub fn is_in_step(&self) -> bool {
        self.next_exchange != Time(0)
    }

    /// Until when a busy hub lets packets gather, once it has looked at its sockets. Each wake-up finds the caches
    /// cold, and costs more than the packet that caused it.
    pub fn next_look(&self, last_look: Time) -> Time {
        match self.is_in_step() {
            true => self.steps.after(last_look, TickStep::Look).min(last_look + LONGEST_NAP),
            false => last_look,
        }
    }

    /// The next look that is a whole number of such strides before an exchange.
    fn next_look_of(&self, stride: u32) -> Time {
        let gap = self.steps.between_looks();
        let looks_left = (self.next_exchange - self.planned_look).div_duration_f32(gap).round() as u32;
        self.planned_look + gap * (looks_left % stride)
    }

    /// When the message must leave on that link.
    pub(super) fn due(&self, message: &Message, timing: &Timing, link: &Outgoing) -> Time {
        let Outgoing { last_sent, held_until, .. } = *link;
        let per_child = || (timing.link_interval / 10).min(CHILD_INTERVAL);
        let (in_step, tick) = (self.is_in_step(), self.steps.tick);
        let interval = match message {
            Message::Hub(ToHub::Move { .. } | ToHub::MoveHollow { .. } | ToHub::Answer(_)) => {
                match timing.transfer_interval {
                    Some(interval) if in_step && interval <= tick => return self.next_exchange,
                    Some(interval) => interval,
                    None if in_step && self.epoch < tick * 3 / 2 => return self.next_exchange,
                    // It rides on the packet that closes the next epoch. But that may be waiting for this object.
                    None => return last_sent + self.epoch * 5 / 4,
                }
            }
            Message::Hub(_) if in_step => return self.next_exchange,
            Message::Member(_) if in_step => return held_until.max(self.planned_look),
            Message::Log(_) if in_step => return held_until.max(self.next_exchange),
            Message::Directory(DirectoryMessage::Up(..)) if in_step => {
                return self.next_look_of(timing.directory_looks);
            }
            Message::Directory(DirectoryMessage::Down(..)) if !tick.is_zero() => {
                self.steps.between_looks() * timing.directory_looks
            }
            Message::Directory(
                DirectoryMessage::Up(Level::Site, _) | DirectoryMessage::Down(Level::Hub, _),
            ) => per_child() * self.hub_siblings.max(self.root_children),
            Message::Directory(_) => per_child() * self.root_children,
            // A member speaks only when it is awake anyway. Holding its words back would cost another wake-up.
            Message::Hub(_) | Message::Member(_) => Duration::ZERO,
            _ => timing.link_interval,
        };
        // Busy links share a grid of times, so one wake-up serves all.
        match interval.as_micros() as u64 {
            0 => Time(0),
            interval => Time(((last_sent.0 + interval / 2) / interval + 1) * interval),
        }
    }
}
