//! The promises that can be judged an answer at a time: who may answer what, and how soon.

use std::time::Duration;

use super::{Promise, Violation};
use crate::history::{Answer, History, Request, State, Way};

/// From `docs/redis.md`.
const MOST_CONFLICTS: u32 = 8;
/// From `docs/promises.md`.
const MOST_RETRIES: u32 = 8;
/// The published "about 8 seconds", less some slack.
const LEAST_HOLD: Duration = Duration::from_secs(7);

pub fn check(history: &History, answer_within: Duration, found: &mut Vec<Violation>) {
    for request in &history.requests {
        let broken = broken_by(request, history).or_else(|| given_up_unduly(request, history));
        found.extend(broken.map(|promise| promise.broken(format!("{request:?}"))));
    }
    if let Some((_, request)) = longest_wait(history).filter(|&(wait, _)| wait > answer_within) {
        found.push(Promise::AnswersInTime.broken(format!("{request:?}")));
    }
    if let Some(conflicts) = most_conflicts(history).filter(|&most| most > MOST_CONFLICTS) {
        found.push(Promise::RetriesAreBounded.broken(format!("a WATCH loop failed {conflicts} times")));
    }
}

fn broken_by(request: &Request, history: &History) -> Option<Promise> {
    let periods = history.periods.iter().filter(|period| period.covers(request.sent, request.answered));
    let mut states = periods.map(|period| &period.state);
    let cuts_off = |state: &State| matches!(state, State::CutOff(nodes) if nodes.contains(&request.node));
    let spares = |state: &State| matches!(state, State::Spared(nodes) if nodes.contains(&request.node));
    let wait = request.answered - request.sent;
    match &request.answer {
        Answer::Strange(_) => Some(Promise::OnlyDocumentedAnswers),
        Answer::Balances(balances) if balances.iter().sum::<i64>() != 0 => Some(Promise::MoneyIsConserved),
        Answer::Lists(_) | Answer::Balances(_) => states.any(cuts_off).then_some(Promise::CutOffNodesRefuse),
        Answer::Conflict | Answer::Overran | Answer::HungUp { .. } => None,
        Answer::DeadlineMissed => {
            let has_passed = request.txn.deadline_ms.is_some_and(|ms| Duration::from_millis(ms) <= wait);
            (!has_passed).then_some(Promise::DeadlineIsTheCallers)
        }
        Answer::TryAgain(_) | Answer::Unknown(_) if wait < LEAST_HOLD && states.clone().any(cuts_off) => {
            Some(Promise::CutOffNodesHoldRequests)
        }
        Answer::Unknown(_) if states.clone().any(spares) => Some(Promise::MajorityHasNoDoubt),
        Answer::TryAgain(_) | Answer::Unknown(_) | Answer::Broken => {
            states.any(|state| *state == State::Calm).then_some(Promise::CommitsOnceFaultsStop)
        }
    }
}

/// The fifth promise. A request may fail only if a fault struck its own node while it was open.
fn given_up_unduly(request: &Request, history: &History) -> Option<Promise> {
    history
        .periods
        .iter()
        .find(|p| p.state == State::Supervised && p.covers(request.sent, request.answered))?;
    // A connection may be to a node's earlier life.
    let from = if request.answer == Answer::Broken { request.connected } else { request.sent };
    let periods = history.periods.iter().filter(|period| period.overlaps(from, request.answered));
    let mut faults = periods.filter_map(|period| match &period.state {
        State::Faulty(struck) => Some(struck),
        _ => None,
    });
    match request.answer {
        Answer::TryAgain(_) | Answer::Unknown(_) | Answer::Broken | Answer::Overran => {
            (!faults.any(|struck| struck.contains(&request.node))).then_some(Promise::MajorityRefusesNobody)
        }
        _ => {
            (request.retries > MOST_RETRIES && faults.next().is_none()).then_some(Promise::RetriesAreBounded)
        }
    }
}

/// A request to a crawling node may wait for its links to recover. The rest of its wait has the usual limit.
pub fn wait_of(request: &Request, history: &History) -> Duration {
    let periods = history.periods.iter().filter(|period| period.overlaps(request.sent, request.answered));
    // Only the first counts, or a request could starve from one crawl to the next.
    match periods
        .filter(|period| period.state == State::Crawling(request.node))
        .min_by_key(|period| period.from)
    {
        Some(crawl) => crawl.from.saturating_sub(request.sent) + request.answered.saturating_sub(crawl.to),
        None => request.answered - request.sent,
    }
}

pub fn was_paused(request: &Request, history: &History) -> bool {
    history.periods.iter().any(|period| {
        period.overlaps(request.sent, request.answered)
            && matches!(&period.state, State::Paused(nodes) if nodes.contains(&request.node))
    })
}

/// The slowest request to a node that was not paused meanwhile, and its wait. `waiting.rs` times blocking pops.
pub fn longest_wait(history: &History) -> Option<(Duration, &Request)> {
    let is_timed =
        |r: &&Request| !matches!(r.txn.way, Way::BlockingPop | Way::Backup) && !was_paused(r, history);
    let requests = history.requests.iter().filter(is_timed);
    requests.map(|request| (wait_of(request, history), request)).max_by_key(|&(wait, _)| wait)
}

/// The most failures of any `WATCH` loop that the bound applies to.
pub fn most_conflicts(history: &History) -> Option<u32> {
    let calm = || history.periods.iter().filter(|period| period.state == State::Calm);
    let bound = history.watch_loops.iter().filter(|l| l.prompt && calm().any(|p| p.covers(l.began, l.ended)));
    bound.map(|watch_loop| watch_loop.conflicts).max()
}
