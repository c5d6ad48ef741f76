//! The steps of a trial, which finds out what a [path](super::paths) carries.

use super::context::LinkContext;
use super::paths::{Carries, PAUSE, Paths, Trial, TrialStep};
use crate::types::messages::PathWord;
use crate::types::packet::Lane;
use crate::types::path::TrialEnd;
use crate::types::{Effect, NodeId, Rare, Time};

/// More than a jumbo frame holds.
const LARGE_CALL_BYTES: usize = 10_000;
/// Each takes a connection or two.
const TRIALS_AT_ONCE: usize = 16;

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
        .is_some_and(|it| (it.lane, it.step) == (lane, TrialStep::Large { is_resent: false }))
    {
        // The peer may have hung up at the end of a trial of its own.
        call(cx, peer, lane, TrialStep::Large { is_resent: true });
    }
}

pub(super) fn hear_echo(cx: &mut LinkContext, peer: NodeId, number: u64) {
    let Some(&Trial { lane, step, call: awaited, .. }) = cx.outbox.paths.trials.get(&peer) else { return };
    let has_passed = match step {
        TrialStep::Small => false,
        TrialStep::Large { .. } => number == awaited,
        TrialStep::Check { large_call } => number == large_call,
    };
    match (step, lane) {
        (_, Lane::Trial) if has_passed => end_trial(cx, peer, Some(Carries::All)),
        _ if has_passed => end_trial(cx, peer, Some(Carries::SmallSegments)),
        _ if number != awaited => {}
        (TrialStep::Small, _) => call(cx, peer, lane, TrialStep::Large { is_resent: false }),
        (_, Lane::Trial) => call(cx, peer, Lane::TrialInSegments, TrialStep::Small),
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
            TrialStep::Large { .. } => call(cx, peer, lane, TrialStep::Check { large_call }),
            TrialStep::Small | TrialStep::Check { .. } => end_trial(cx, peer, None),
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
        call(cx, peer, Lane::Trial, TrialStep::Small);
    }
}

fn call(cx: &mut LinkContext, peer: NodeId, lane: Lane, step: TrialStep) {
    let round_trip = cx.settings.timing.longest_round_trip();
    // The answer to a small call may wait for a handshake, or for a connection to time out.
    let (by, bytes, patience) = match step {
        TrialStep::Small => (lane, 0, 5 * round_trip),
        TrialStep::Large { .. } => (lane, LARGE_CALL_BYTES, round_trip),
        TrialStep::Check { .. } => (Lane::Control, 0, 5 * round_trip),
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
