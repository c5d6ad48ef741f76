//! Every read of a collection shows whole steps, and all calls on collections have one strictly serial order.

use std::collections::HashMap;

use super::{Promise, Violation, check_lists};
use crate::history::collections::{ADDED, Collection, CollectionCall, Member, Sight, Step};
use crate::history::{Answer, History, Key, Request, Txn, TxnId};

pub fn check(history: &History, found: &mut Vec<Violation>) {
    let calls = &history.collection_calls;
    let mut steps = Steps::default();
    steps.ids.extend(calls.iter().filter_map(|c| Some((c.step?, c.call.id))));
    let requests = calls.iter().map(|call| steps.as_request(call, found)).collect();
    check_lists(&History { requests, ..History::default() }, found);

    for listing in &history.listings {
        let miscounted = listing.counts.is_some_and(|[listed, size]| listed != size);
        if miscounted || !listing.strangers.is_empty() || !listing.missing.is_empty() {
            found.push(Promise::OnlyKeysAreListed.broken(format!("{listing:?}")));
        }
    }
}

/// Lets the checker of lists judge collections: each step appends to a list of its own. Whoever sees a writer's
/// members has read its last step's list, and found its next step's empty. So a phantom makes a cycle.
#[derive(Default)]
struct Steps {
    ids: HashMap<Step, TxnId>,
    keys: HashMap<Step, Key>,
}

impl Steps {
    fn as_request(&mut self, of: &CollectionCall, found: &mut Vec<Violation>) -> Request {
        let (mut reads, mut lists) = (Vec::new(), Vec::new());
        for sight in &of.sights {
            let Some(next_steps) = next_steps(sight) else {
                found.push(Promise::CollectionIsWhole.broken(format!("{:?} saw {sight:?}", of.call)));
                continue;
            };
            for next in next_steps {
                reads.push(self.key(next));
                lists.push(Vec::new());
                if let Some(index) = next.index.checked_sub(1) {
                    let last = Step { index, ..next };
                    reads.push(self.key(last));
                    lists.push(vec![self.ids.get(&last).copied().unwrap_or(TxnId::MAX)]);
                }
            }
        }
        let appends = Vec::from_iter(of.step.map(|step| self.key(step)));
        Request {
            txn: Txn { id: of.call.id, reads, appends, ..Txn::default() },
            // The real requests, under the same id, say which nodes it went to.
            node: 0,
            connected: of.call.sent,
            sent: of.call.sent,
            answered: of.call.answered,
            answer: if of.call.in_doubt { Answer::Broken } else { Answer::Lists(lists) },
            retries: 0,
            moved: false,
        }
    }

    fn key(&mut self, step: Step) -> Key {
        let fresh = self.keys.len() as Key;
        *self.keys.entry(step).or_insert(fresh)
    }
}

/// For each writer, the first step that `sight` lacks. `None` if no steps would leave what it shows.
fn next_steps(sight: &Sight) -> Option<Vec<Step>> {
    let mut members = sight.members.clone().ok()?;
    let next_step = |writer| {
        let newest = members.iter().filter(|member| member.writer == writer).map(|m| m.number / ADDED).max();
        Step { collection: sight.collection, writer, index: newest.map_or(0, |index| index + 1) }
    };
    let steps = Vec::from_iter(sight.writers.clone().map(next_step));
    let mut expected = Vec::<Member>::new();
    for step in &steps {
        match sight.collection {
            Collection::List(_) if step.writer.is_multiple_of(2) => {
                expected.extend(step.before().iter().rev())
            }
            _ => expected.extend(step.before()),
        }
    }
    match sight.collection {
        Collection::Hash | Collection::Set => members.sort_unstable(),
        Collection::SortedSet => expected.sort_unstable_by_key(|member| member.score()),
        Collection::List(_) => {}
    }
    (members == expected && sight.length == expected.len()).then_some(steps)
}
