//! Blocking pops: every item is delivered once and in order, a nil is true, and nobody sleeps beside an item.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::service::{wait_of, was_paused};
use super::{Promise, Violation};
use crate::history::{Call, History, QueueCall, QueueOp, Request, State, TxnId, Way};

/// An item that is delivered sooner than this can have kept nobody waiting for long.
const PROMPT: Duration = Duration::from_millis(250);

/// By number.
type Items = BTreeMap<u32, Item>;

struct Item {
    push: Call,
    pop: Option<Call>,
}

pub fn check(history: &History, answer_within: Duration, found: &mut Vec<Violation>) {
    for calls in by_queue(history).values() {
        let items = trace_items(calls, found);
        check_looks(calls, &items, found);
        check_losses(calls, &items, found);
    }
    if let Some((late, request)) = longest_waking(history).filter(|&(late, _)| late > answer_within) {
        found.push(Promise::NoWakeUpIsLost.broken(format!("{late:?} late: {request:?}")));
    }
}

fn by_queue(history: &History) -> BTreeMap<usize, Vec<&QueueCall>> {
    let mut queues = BTreeMap::<_, Vec<_>>::new();
    history.queue_calls.iter().for_each(|call| queues.entry(call.queue).or_default().push(call));
    queues
}

fn trace_items(calls: &[&QueueCall], found: &mut Vec<Violation>) -> Items {
    let mut items = Items::new();
    for QueueCall { call, op, .. } in calls {
        if let QueueOp::Push(numbers) = op {
            items.extend(numbers.clone().map(|number| (number, Item { push: *call, pop: None })));
        }
    }
    for pop in calls {
        let QueueOp::Pop { item: Some(number), .. } = pop.op else { continue };
        match items.get_mut(&number).filter(|item| item.push.sent < pop.call.answered) {
            Some(Item { pop: taker @ None, .. }) => *taker = Some(pop.call),
            Some(Item { pop: Some(first), .. }) => {
                found.push(Promise::ItemIsDeliveredOnce.broken(format!("{pop:?}, and also {first:?}")));
            }
            None => found.push(Promise::ItemIsDeliveredOnce.broken(format!("nobody had pushed {pop:?}"))),
        }
    }
    items
}

/// A call that got an item, or found none, passed over some. The pop of each of those must have been sent by then.
fn check_looks(calls: &[&QueueCall], items: &Items, found: &mut Vec<Violation>) {
    // For each item: its number, when it was certainly pushed, and the last pop to be sent for it or any before it.
    let mut last_sent = Duration::ZERO;
    let acknowledged = items.iter().filter(|(_, item)| !item.push.in_doubt);
    let line = Vec::from_iter(acknowledged.map(|(&number, item)| {
        last_sent = last_sent.max(item.pop.map_or(Duration::ZERO, |pop| pop.sent));
        (number, item.push.answered, last_sent)
    }));
    for look in calls.iter().filter(|look| !look.call.in_doubt) {
        let (not_before, passed) = match look.op {
            QueueOp::Push(_) => continue,
            QueueOp::Pop { item: Some(got), .. } => {
                (look.call.sent, line.partition_point(|&(n, ..)| n < got))
            }
            _ => {
                let from = due(look).unwrap_or(Duration::MAX);
                (from, line.partition_point(|&(_, pushed, _)| pushed < from))
            }
        };
        let overlooked = line[..passed].last().is_some_and(|&(.., taken)| taken > look.call.answered);
        if overlooked || look.call.answered < not_before {
            found.push(Promise::PopSeesTheQueue.broken(format!("{look:?}")));
        }
    }
}

/// From when it may say that the queue is empty.
fn due(look: &QueueCall) -> Option<Duration> {
    match look.op {
        QueueOp::Pop { timeout, .. } => Some(look.call.sent + timeout?),
        _ => Some(look.call.sent),
    }
}

/// Each item that nobody got needs a pop of its own, which ended in doubt and was open while the item was there.
fn check_losses(calls: &[&QueueCall], items: &Items, found: &mut Vec<Violation>) {
    let doubts = calls.iter().filter(|c| c.call.in_doubt && matches!(c.op, QueueOp::Pop { .. }));
    let mut doubts = Vec::from_iter(doubts.map(|pop| pop.call));
    doubts.sort_by_key(|pop| pop.answered);
    for (number, item) in items.iter().filter(|(_, item)| item.pop.is_none() && !item.push.in_doubt) {
        let empty = calls.iter().filter(|c| !c.call.in_doubt && c.call.sent > item.push.answered);
        let empty = empty.filter(|c| matches!(c.op, QueueOp::FindEmpty | QueueOp::Pop { item: None, .. }));
        let gone = empty.map(|look| look.call.answered).min().unwrap_or(Duration::MAX);
        match doubts.iter().position(|pop| item.push.sent < pop.answered && pop.sent < gone) {
            Some(place) => _ = doubts.remove(place),
            None => {
                found.push(Promise::ItemIsDeliveredOnce.broken(format!("{number} is lost: {:?}", item.push)))
            }
        }
    }
}

/// The longest that a pop stayed open while its queue certainly had an item, or after its timeout.
pub fn longest_waking(history: &History) -> Option<(Duration, &Request)> {
    let mut requests = HashMap::<TxnId, Vec<&Request>>::new();
    for request in history.requests.iter().filter(|request| request.txn.way == Way::BlockingPop) {
        requests.entry(request.txn.id).or_default().push(request);
    }
    let mut waits = Vec::new();
    for calls in by_queue(history).values() {
        let items = trace_items(calls, &mut Vec::new());
        let taken = items.values().filter_map(|item| Some((item.push.answered, item.pop?)));
        let slow = Vec::from_iter(taken.filter(|(pushed, pop)| pop.answered > *pushed + PROMPT));
        for pop in calls {
            let QueueOp::Pop { timeout, .. } = pop.op else { continue };
            for &request in requests.get(&pop.call.id).into_iter().flatten() {
                // Another's item is there until that other's pop is sent, at least.
                let until = |taker: &Call| if taker.id == pop.call.id { Duration::MAX } else { taker.sent };
                let spans = slow.iter().map(|(pushed, taker)| (*pushed, until(taker)));
                let spans = spans.chain(timeout.map(|timeout| (request.sent + timeout, Duration::MAX)));
                let late = spans.filter_map(|(from, to)| lateness(request, from, to, history)).max();
                waits.push((late.unwrap_or_default(), request));
            }
        }
    }
    waits.into_iter().max_by_key(|&(late, _)| late)
}

/// How long it was open between two times, with the excuses of any request. And a node in a partial partition need
/// not notice that it is cut off, so its waiters count from the mending.
fn lateness(request: &Request, from: Duration, to: Duration, history: &History) -> Option<Duration> {
    let (mut sent, answered) = (from.max(request.sent), to.min(request.answered));
    if answered <= sent {
        return None;
    }
    let is_severed = |state: &State| matches!(state, State::Severed(nodes) if nodes.contains(&request.node));
    if let Some(period) = history.periods.iter().find(|p| p.overlaps(sent, answered) && is_severed(&p.state))
    {
        sent = period.to.clamp(sent, answered);
    }
    let open = Request { sent, answered, ..request.clone() };
    (!was_paused(&open, history)).then(|| wait_of(&open, history))
}
