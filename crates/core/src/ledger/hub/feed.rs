//! What a hub has sent to one member of its cell, and whether that member keeps up.
//!
//! A member is sent only a window of bundles beyond its acknowledgements. One that falls further behind
//! misses the rounds that became durable without it, so it holds up nobody and fills no queue.

use crate::io::Io;
use crate::ledger::message::ToMember;
use crate::ledger::store::QUEUE_BYTES;
use crate::{NodeId, Round, Time};

pub(super) struct Feed {
    pub member: NodeId,
    state: State,
    /// The next round to send.
    pub next: Round,
    /// The highest round sent in this view, to any incarnation.
    pub sent: Round,
    /// Rounds, with their sizes.
    unacknowledged: Vec<(Round, usize)>,
    /// Since when it has owed an answer, and its link has not been busy.
    owes_since: Time,
    knocked_at: Time,
    /// The base that would make it whole.
    pub needs: Option<Round>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has not said hello in this view. It will keep trying by itself.
    Absent,
    Answering,
    Silent,
    /// Messages were lost. It must say hello again, and may not know.
    Broken,
}

impl Feed {
    pub fn new(member: NodeId) -> Feed {
        Feed {
            member,
            state: State::Absent,
            next: Round(0),
            sent: Round(0),
            unacknowledged: Vec::new(),
            owes_since: Time(0),
            knocked_at: Time(0),
            needs: None,
        }
    }

    pub fn is_answering(&self) -> bool {
        self.state == State::Answering
    }

    pub fn is_waiting(&self) -> bool {
        self.is_answering() && !self.unacknowledged.is_empty()
    }

    pub fn attach(&mut self) {
        *self = Feed { state: State::Answering, sent: self.sent, ..Feed::new(self.member) };
    }

    /// Returns whether that is news.
    pub fn break_off(&mut self) -> bool {
        let attached = matches!(self.state, State::Answering | State::Silent);
        if attached {
            self.state = State::Broken;
        }
        attached
    }

    pub fn has_room(&self, io: &Io) -> bool {
        self.is_answering()
            && (self.unacknowledged.len() as u64) < io.settings.limits.rounds_in_flight.max(1)
            && self.unacknowledged.iter().map(|(_, bytes)| bytes).sum::<usize>() < QUEUE_BYTES / 2
    }

    pub fn note_sent(&mut self, now: Time, round: Round, bytes: usize) {
        if self.unacknowledged.is_empty() {
            self.owes_since = now;
        }
        self.unacknowledged.push((round, bytes));
        (self.next, self.sent) = (round.next(), self.sent.max(round));
    }

    pub fn note_stored(&mut self, now: Time, rounds: &[Round]) {
        self.unacknowledged.retain(|(round, _)| !rounds.contains(round));
        self.owes_since = now;
        if self.state == State::Silent {
            self.state = State::Answering;
        }
    }

    /// Knocks if the member is overdue. A knock also shows either end any gap in the link.
    pub fn check(&mut self, io: &mut Io) {
        let patience = io.settings.timing.suspect_after;
        self.owes_since = self.owes_since.max(io.post.flow.busy_at(self.member));
        let overdue = match self.state {
            State::Absent => false,
            State::Answering => self.is_waiting() && io.now >= self.owes_since + patience / 2,
            State::Silent | State::Broken => true,
        };
        if !overdue {
            return;
        }
        if self.knocked_at <= self.owes_since || io.now >= self.knocked_at + patience {
            if self.is_answering() && self.knocked_at > self.owes_since {
                io.reached("ledger: a member fell silent");
                self.state = State::Silent;
            }
            self.knocked_at = io.now.max(Time(self.owes_since.0 + 1));
            io.send(self.member, ToMember::Knock { attached: self.state != State::Broken });
        }
    }
}
