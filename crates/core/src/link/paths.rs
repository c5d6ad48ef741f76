//! What the path to each peer carries, found by *trials* that no work waits behind.
//!
//! A path that loses large packets breaks its connections though the peer is alive. After such a break this node sends a
//! small call and then a large one, on a connection of their own. If only the large one is lost, it tries the same in small
//! segments, and if that is lost too the link [trickles](super::trickle). The trial is repeated until a large call passes.
//! A proxy may hide the break, so a long silence brings a trial too, at both ends.
//!
//! So work never finds out a second time what a path loses, and no verdict outlasts its fault by long.

use crate::table::Map;
use crate::types::packet::Lane;
use crate::types::settings::Timing;
use crate::types::{Incarnation, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// So many of the longest round trips pass between the trials of a bad path.
pub(super) const PAUSE: u32 = 10;
/// A link *flaps* if it has worked and broken so many times within the longest round trip.
const FLAPS: usize = 3;

#[derive(Default)]
pub(super) struct Paths {
    /// Only those that have given cause for doubt.
    pub by_peer: Map<NodeId, Path>,
    /// Those of them whose peers have not been heard since, or since a trial that showed nothing.
    pub unheard: Map<NodeId, Outage>,
    pub due: BTreeSet<(Time, NodeId)>,
    pub trials: BTreeMap<NodeId, Trial>,
    pub calls: u64,
    /// How many paths are known to lose large packets.
    pub bad: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Carries {
    #[default]
    All,
    SmallSegments,
    Pieces,
}

#[derive(Default)]
pub(super) struct Path {
    pub carries: Carries,
    pub is_tried: bool,
    /// The process that was heard after the last break.
    pub process: Option<Incarnation>,
    /// Which of the two lanes have broken before, since the last trial or that process's start.
    pub has_broken: [bool; 2],
    /// When the data lane last broke, newest first.
    pub flaps: [Option<Time>; FLAPS],
    pub next_trial: Option<Time>,
    /// When a silence last brought a trial.
    pub silent_at: Option<Time>,
    /// That trial has yet to end.
    pub may_be_stuck: bool,
}

pub(super) struct Outage {
    pub since: Time,
    pub broken: [bool; 2],
    pub is_trial_owed: bool,
}

pub(super) struct Trial {
    /// One of the two lanes for trials.
    pub lane: Lane,
    pub step: TrialStep,
    pub call: u64,
    pub overdue_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TrialStep {
    /// The small call shows that the connection is open.
    Small,
    Large {
        is_resent: bool,
    },
    /// That is overdue. A call on the control lane shows that the peer still answers.
    Check {
        large_call: u64,
    },
}

impl Paths {
    pub(super) fn must_trickle(&self, peer: NodeId) -> bool {
        self.by_peer.get(&peer).is_some_and(|path| path.carries == Carries::Pieces)
    }

    pub(super) fn flaps(&self, peer: NodeId, is_recent: impl Fn(Time) -> bool) -> bool {
        self.by_peer.get(&peer).is_some_and(|path| path.flaps[FLAPS - 1].is_some_and(is_recent))
    }

    #[inline]
    pub(super) fn hear(&mut self, now: Time, timing: &Timing, peer: NodeId, process: Incarnation) {
        if !self.unheard.is_empty()
            && let Some(silence) = self.unheard.remove(&peer)
        {
            self.end_silence(now, timing.longest_round_trip(), peer, process, &silence);
        }
        // The fault may lie at this end, so the other paths are tried before they get work.
        if self.bad > 0 && self.by_peer.get(&peer).is_none_or(|path| !path.is_tried) {
            self.plan(peer, now);
        }
    }

    /// A restart explains a break, and so does one long partition. Those get no trial, since they break many links at once.
    #[cold]
    fn end_silence(
        &mut self,
        now: Time,
        soon: Duration,
        peer: NodeId,
        process: Incarnation,
        silence: &Outage,
    ) {
        let path = self.by_peer.entry(peer).or_default();
        let is_same = path.process.replace(process) == Some(process);
        if !is_same {
            (path.has_broken, path.flaps) = Default::default();
        } else if silence.broken[1] {
            path.flaps.rotate_right(1);
            path.flaps[0] = Some(silence.since);
        }
        let recurs = (0..2).any(|lane| silence.broken[lane] && path.has_broken[lane]);
        path.has_broken = [0, 1].map(|lane| silence.broken[lane] || path.has_broken[lane]);
        if silence.is_trial_owed || is_same && (recurs || now - silence.since < soon) {
            self.plan(peer, now);
        }
    }

    /// The data link is silent, as this node or the peer has found.
    #[cold]
    pub(super) fn note_silence(&mut self, now: Time, timing: &Timing, peer: NodeId) {
        let path = self.by_peer.entry(peer).or_default();
        if path.silent_at.is_none_or(|at| now - at >= PAUSE * timing.longest_round_trip()) {
            (path.silent_at, path.may_be_stuck) = (Some(now), true);
            self.plan(peer, now);
        }
    }

    pub fn plan(&mut self, peer: NodeId, at: Time) {
        let path = self.by_peer.entry(peer).or_default();
        if path.next_trial.is_none_or(|planned| at < planned) && !self.trials.contains_key(&peer) {
            if let Some(planned) = path.next_trial.replace(at) {
                self.due.remove(&(planned, peer));
            }
            self.due.insert((at, peer));
        }
    }

    pub fn silence(&mut self, now: Time, peer: NodeId) -> &mut Outage {
        self.unheard.entry(peer).or_insert(Outage { since: now, broken: [false; 2], is_trial_owed: false })
    }
}
