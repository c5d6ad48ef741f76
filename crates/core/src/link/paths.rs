//! What the path to each peer carries, found by *trials* that no work waits behind.
//!
//! A path that loses large packets breaks its connections though the peer is alive. After such a break this node sends a
//! small call and then a large one, on a connection of their own. If only the large one is lost, it tries the same in small
//! segments, and if that is lost too the link [trickles](super::trickle). The trial is repeated until a large call passes.
//! A proxy may hide the break, so a long silence brings a trial too, at both ends.
//!
//! So work never finds out a second time what a path loses, and no verdict outlasts its fault by long.

use super::context::LinkContext;
use crate::table::Map;
use crate::types::messages::PathWord;
use crate::types::packet::Lane;
use crate::types::path::TrialEnd;
use crate::types::settings::Timing;
use crate::types::{Effect, Incarnation, NodeId, Rare, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// More than a jumbo frame holds.
const LARGE_CALL_BYTES: usize = 10_000;
/// Each takes a connection or two.
const TRIALS_AT_ONCE: usize = 16;
/// So many of the longest round trips pass between the trials of a bad path.
const PAUSE: u32 = 10;
/// A link *flaps* if it has worked and broken so many times within the longest round trip.
const FLAPS: usize = 3;

#[derive(Default)]
pub(super) struct Paths {
    /// Only those that have given cause for doubt.
    by_peer: Map<NodeId, Path>,
    /// Those of them whose peers have not been heard since, or since a trial that showed nothing.
    unheard: Map<NodeId, Silence>,
    due: BTreeSet<(Time, NodeId)>,
    trials: BTreeMap<NodeId, Trial>,
    calls: u64,
    /// How many paths are known to lose large packets.
    bad: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Carries {
    #[default]
    All,
    SmallSegments,
    Pieces,
}

#[derive(Default)]
struct Path {
    carries: Carries,
    is_tried: bool,
    /// The process that was heard after the last break.
    process: Option<Incarnation>,
    /// Which of the two lanes have broken before, since the last trial or that process's start.
    has_broken: [bool; 2],
    /// When the data lane last broke, newest first.
    flaps: [Option<Time>; FLAPS],
    next_trial: Option<Time>,
    /// When a silence last brought a trial.
    silent_at: Option<Time>,
    /// That trial has yet to end.
    may_be_stuck: bool,
}

struct Silence {
    since: Time,
    broken: [bool; 2],
    is_trial_owed: bool,
}

struct Trial {
    /// One of the two lanes for trials.
    lane: Lane,
    step: Step,
    call: u64,
    overdue_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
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
        silence: &Silence,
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

    fn plan(&mut self, peer: NodeId, at: Time) {
        let path = self.by_peer.entry(peer).or_default();
        if path.next_trial.is_none_or(|planned| at < planned) && !self.trials.contains_key(&peer) {
            if let Some(planned) = path.next_trial.replace(at) {
                self.due.remove(&(planned, peer));
            }
            self.due.insert((at, peer));
        }
    }

    fn silence(&mut self, now: Time, peer: NodeId) -> &mut Silence {
        self.unheard.entry(peer).or_insert(Silence { since: now, broken: [false; 2], is_trial_owed: false })
    }
}

pub(super) fn link_broken(cx: &mut LinkContext, peer: NodeId, lane: Lane) {
    let last_heard = cx.outbox.peers.process(peer);
    let paths = &mut cx.outbox.paths;
    if let Some(lane) = Lane::FOR_WORK.iter().position(|&other| other == lane) {
        let path = paths.by_peer.entry(peer).or_default();
        path.process = path.process.or(last_heard);
        paths.silence(cx.now, peer).broken[lane] = true;
    } else if paths
        .trials
        .get(&peer)
        .is_some_and(|it| (it.lane, it.step) == (lane, Step::Large { is_resent: false }))
    {
        // The peer may have hung up at the end of a trial of its own.
        call(cx, peer, lane, Step::Large { is_resent: true });
    }
}

pub(super) fn hear_echo(cx: &mut LinkContext, peer: NodeId, number: u64) {
    let Some(&Trial { lane, step, call: awaited, .. }) = cx.outbox.paths.trials.get(&peer) else { return };
    let has_passed = match step {
        Step::Small => false,
        Step::Large { .. } => number == awaited,
        Step::Check { large_call } => number == large_call,
    };
    match (step, lane) {
        (_, Lane::Trial) if has_passed => end_trial(cx, peer, Some(Carries::All)),
        _ if has_passed => end_trial(cx, peer, Some(Carries::SmallSegments)),
        _ if number != awaited => {}
        (Step::Small, _) => call(cx, peer, lane, Step::Large { is_resent: false }),
        (_, Lane::Trial) => call(cx, peer, Lane::TrialInSegments, Step::Small),
        _ => end_trial(cx, peer, Some(Carries::Pieces)),
    }
}

/// Returns when it next needs a call.
#[inline]
pub(super) fn tick(cx: &mut LinkContext) -> Time {
    let Paths { due, trials, .. } = &cx.outbox.paths;
    if due.is_empty() && trials.is_empty() { Time::NEVER } else { run_trials(cx) }
}

#[cold]
fn run_trials(cx: &mut LinkContext) -> Time {
    let overdue = cx.outbox.paths.trials.iter().filter(|(_, trial)| trial.overdue_at <= cx.now);
    for (peer, lane, step, large_call) in
        Vec::from_iter(overdue.map(|(&peer, it)| (peer, it.lane, it.step, it.call)))
    {
        match step {
            Step::Large { .. } => call(cx, peer, lane, Step::Check { large_call }),
            Step::Small | Step::Check { .. } => end_trial(cx, peer, None),
        }
    }
    loop {
        let Paths { by_peer, due, trials, .. } = &mut cx.outbox.paths;
        let next = due.first().copied().filter(|_| trials.len() < TRIALS_AT_ONCE);
        let Some((_, peer)) = next.filter(|&(at, _)| at <= cx.now) else {
            let overdue = trials.values().map(|trial| trial.overdue_at);
            return overdue.chain(next.map(|(at, _)| at)).min().unwrap_or(Time::NEVER);
        };
        due.pop_first();
        by_peer.entry(peer).or_default().next_trial = None;
        cx.reached(Rare::PathTried);
        call(cx, peer, Lane::Trial, Step::Small);
    }
}

fn call(cx: &mut LinkContext, peer: NodeId, lane: Lane, step: Step) {
    let round_trip = cx.settings.timing.longest_round_trip();
    // The answer to a small call may wait for a handshake, or for a connection to time out.
    let (by, bytes, patience) = match step {
        Step::Small => (lane, 0, 5 * round_trip),
        Step::Large { .. } => (lane, LARGE_CALL_BYTES, round_trip),
        Step::Check { .. } => (Lane::Control, 0, 5 * round_trip),
    };
    let paths = &mut cx.outbox.paths;
    paths.calls += 1;
    let number = paths.calls;
    paths.trials.insert(peer, Trial { lane, step, call: number, overdue_at: cx.now + patience });
    let is_silent = paths.by_peer.get(&peer).is_some_and(|path| path.may_be_stuck);
    cx.send_on_path(peer, by, PathWord::Call { number, is_silent, padding: vec![0; bytes].into() });
}

/// A trial that has shown nothing changes nothing. It is repeated once the peer is heard.
fn end_trial(cx: &mut LinkContext, peer: NodeId, found: Option<Carries>) {
    let paths = &mut cx.outbox.paths;
    paths.trials.remove(&peer);
    let path = paths.by_peer.entry(peer).or_default();
    let is_stuck = std::mem::take(&mut path.may_be_stuck) && found.is_some_and(|found| found != Carries::All);
    let carries = found.unwrap_or(path.carries);
    paths.bad = paths.bad + usize::from(carries != Carries::All) - usize::from(path.carries != Carries::All);
    (path.carries, path.is_tried, path.has_broken) = (carries, true, [false; 2]);
    if found.is_none() {
        paths.silence(cx.now, peer).is_trial_owed |= carries != Carries::All;
    } else if carries != Carries::All {
        paths.plan(peer, cx.now + PAUSE * cx.settings.timing.longest_round_trip());
    }
    if carries == Carries::Pieces {
        cx.outbox.trickles.begin(peer);
    }
    let needs_small_segments = found.map(|found| found != Carries::All);
    cx.effects.push(Effect::EndTrial(peer, TrialEnd { needs_small_segments, is_stuck }));
}
