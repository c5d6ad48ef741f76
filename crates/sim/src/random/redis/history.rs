//! What the clients saw, and the search for one order of it that a single Redis server could have answered.
//!
//! The search is Wing and Gong's, with Lowe's cache of dead ends. It uses nothing that Harbor knows. So that
//! it stays small, every value is unique, and every write in doubt is settled beforehand:
//!
//! | A job that got | Is |
//! |---|---|
//! | `TRYAGAIN`, or a failed `EXEC` | Left out. If it was applied, its values come from nowhere |
//! | `UNKNOWN`, with a token | Sent again until it is answered, and entered once |
//! | `UNKNOWN`, without | Entered once if anyone saw a value of it. Otherwise it made no difference, for it removes no key |
//!
//! Two wrong steps would show only much later, and so are refused at once: an `APPEND` after something else than it was
//! seen to follow, and a write between a `WATCH` and the `EXEC` that succeeded.

use super::connection::Reply;
use super::model::{Command, Key, Number, Store};
use crate::ms;
use harbor_core::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// A search that goes on longer fails the run, with under 1 GiB of memory. About one run in 30,000 needs a sixteenth of this.
const MOST_STATES: usize = 1 << 24;

pub(super) struct History {
    /// How far any clock may be from the world's.
    skew: Duration,
    trace: bool,
    operations: Vec<Operation>,
    last_number: Number,
    pub rare: BTreeMap<&'static str, u64>,
}

/// For each value that was seen, a reply that had it.
type Sightings<'a> = FxHashMap<Number, &'a str>;

/// Two events at one time still have an order, which the number gives.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(Time, Number);

/// Commands that must appear to run at one moment, between being sent and being answered.
#[derive(Clone)]
pub(super) struct Operation {
    pub commands: Vec<Command>,
    /// For an `EXEC`: the keys that must be untouched since this attempt watched them.
    pub guard: Option<(Number, Vec<Key>)>,
    pub sent: Moment,
    pub answered: Moment,
    /// One for each command, or `None` if it is in doubt.
    pub replies: Option<Vec<Reply>>,
    /// The one before it in its pipeline.
    pub after: Option<usize>,
}

impl History {
    pub fn new(skew: Duration, trace: bool) -> History {
        History { skew, trace, operations: Vec::new(), last_number: 0, rare: BTreeMap::new() }
    }

    pub fn fresh_number(&mut self) -> Number {
        self.last_number += 1;
        self.last_number
    }

    pub fn moment(&mut self, now: Time) -> Moment {
        Moment(now, self.fresh_number())
    }

    /// Returns its index.
    pub fn add(&mut self, operation: Operation) -> usize {
        self.operations.push(operation);
        self.operations.len() - 1
    }

    pub fn reached(&mut self, case: &'static str) {
        *self.rare.entry(case).or_default() += 1;
    }

    /// Adds a line to the world's trace, if there is one.
    pub fn say(&self, now: Time, what: fmt::Arguments) {
        if self.trace {
            eprintln!("{:11.6} redis: {what}", now.0 as f64 / 1e6);
        }
    }

    /// Panics if there is no such order.
    pub fn check(&self) {
        let (operations, skew) = (self.settled(), self.skew + ms(1));
        let sightings = Sightings::from_iter(operations.values().flat_map(Operation::values_seen));
        let mut open: Vec<usize> = operations.keys().copied().collect();
        open.sort_by_key(|index| operations[index].sent);
        // Each state is the operations that are left, by when they were sent, and the store.
        let (mut stack, mut seen) = (vec![(open.clone(), Store::default())], FxHashSet::default());
        let mut fewest = open;
        while let Some((left, store)) = stack.pop() {
            let Some(due) = left.iter().map(|index| operations[index].answered).min() else { return };
            assert!(seen.len() < MOST_STATES, "the search for an order of the Redis history is too long");
            let mut ready: Vec<usize> =
                left.iter().copied().take_while(|index| operations[index].sent < due).collect();
            let underway = ready.clone();
            ready.retain(|index| operations[index].after.is_none_or(|earlier| !underway.contains(&earlier)));
            // The first to be answered is the likeliest, and is tried first.
            ready.sort_by_key(|index| std::cmp::Reverse(operations[index].answered));
            // A read that fits now loses nothing by going first.
            if let Some(&read) = ready.iter().find(|index| operations[index].only_reads(&store, skew)) {
                ready = vec![read];
            }
            for index in ready {
                for next in operations[&index].outcomes(&store, skew, &sightings) {
                    let rest: Vec<usize> = underway.iter().copied().filter(|&other| other != index).collect();
                    if seen.insert(fingerprint(&(left.len(), rest, &next))) {
                        stack.push((left.iter().copied().filter(|&other| other != index).collect(), next));
                    }
                }
            }
            if left.len() < fewest.len() {
                fewest = left;
            }
        }
        let stuck = fewest.iter().map(|index| operations[index].answered).min().expect("some are left");
        let mut near: Vec<_> = operations.iter().filter(|(_, operation)| operation.sent < stuck).collect();
        near.sort_by_key(|(_, operation)| operation.answered);
        let lines = near[near.len().saturating_sub(24)..].iter().map(|(index, operation)| {
            format!("{} {operation}\n", if fewest.contains(index) { "??" } else { "  " })
        });
        panic!(
            "no order explains what the Redis clients saw; the longest ends at ??\n{}",
            String::from_iter(lines)
        );
    }

    /// The operations that took effect and that matter, by index.
    fn settled(&self) -> BTreeMap<usize, Operation> {
        let mut first_seen: FxHashMap<Number, Moment> = FxHashMap::default();
        for operation in &self.operations {
            for (value, _) in operation.values_seen() {
                first_seen
                    .entry(value)
                    .and_modify(|at| *at = operation.answered.min(*at))
                    .or_insert(operation.answered);
            }
        }
        let mut settled: BTreeMap<_, _> = self.operations.iter().cloned().enumerate().collect();
        settled.retain(|_, operation| {
            let values = operation.commands.iter().filter_map(|command| command.value());
            match (&operation.replies, values.filter_map(|value| first_seen.get(&value)).min()) {
                (None, Some(&seen)) => operation.answered = seen,
                (None, None) => return false,
                (Some(_), _) => {}
            }
            true
        });
        let succeeded: FxHashSet<Number> =
            settled.values().filter_map(|exec| Some(exec.guard.as_ref()?.0)).collect();
        settled.retain(|_, operation| match operation.commands.first() {
            Some(Command::Watch(_, attempt)) => succeeded.contains(attempt),
            _ => true,
        });
        settled
    }
}

/// Whole states would take gigabytes. If two had one fingerprint, a run could fail, but none could pass unexplained.
fn fingerprint(state: &impl Hash) -> u128 {
    let mut hasher = DefaultHasher::new();
    state.hash(&mut hasher);
    let low = hasher.finish();
    hasher.write_u8(0);
    u128::from(hasher.finish()) << 64 | u128::from(low)
}

impl Operation {
    /// The states in which it can leave `store`, given what it answered.
    fn outcomes(&self, store: &Store, skew: Duration, sightings: &Sightings) -> Vec<Store> {
        // All shifted by the skew, so that none is before time began.
        let clock = self.sent.0..=self.answered.0 + 2 * skew;
        let guarded =
            self.guard.iter().flat_map(|(attempt, keys)| keys.iter().map(move |&key| (key, *attempt)));
        let mut keys: Vec<Key> = self.commands.iter().map(|command| command.key()).collect();
        keys.extend(guarded.clone().map(|(key, _)| key));
        keys.sort_unstable();
        keys.dedup();
        let mut stores = vec![store.clone()];
        for key in keys {
            stores = stores.into_iter().flat_map(|store| store.after_expiry(key, &clock)).collect();
        }
        let begun = self.commands.iter().filter(|command| matches!(command, Command::Watch(..))).count();
        let watches = store.watches() + begun;
        stores.retain_mut(|store| {
            guarded.clone().all(|(key, attempt)| store.unwatch(key, attempt))
                && self.commands.iter().enumerate().all(|(index, &command)| {
                    let reply = self.replies.as_ref().map(|replies| &replies[index]);
                    let expected = store.apply(command, reply, &clock);
                    match command {
                        Command::Append(key, value) => {
                            sightings.get(&value).is_none_or(|seen| seen.starts_with(store.text(key)))
                        }
                        Command::Watch(..) => true,
                        _ => reply.is_none_or(|reply| *reply == expected),
                    }
                })
                && store.watches() + guarded.clone().count() == watches
        });
        stores
    }

    fn only_reads(&self, store: &Store, skew: Duration) -> bool {
        let reads =
            self.guard.is_none() && self.commands.iter().all(|command| matches!(command, Command::Get(_)));
        reads && self.outcomes(store, skew, &Sightings::default()).contains(store)
    }

    /// Each with the reply that had it.
    fn values_seen(&self) -> impl Iterator<Item = (Number, &str)> {
        let shown = self.replies.iter().flatten().filter_map(|reply| match reply {
            Reply::Text(text) if text.contains(',') => Some(text),
            _ => None,
        });
        shown.flat_map(|text| text.split(',').filter_map(|value| Some((value.parse().ok()?, &text[..]))))
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seconds = |moment: Moment| moment.0.0 as f64 / 1e6;
        write!(f, "{:.6} to {:.6}:", seconds(self.sent), seconds(self.answered))?;
        if let Some((_, keys)) = &self.guard {
            write!(f, " watching {keys:?},")?;
        }
        self.commands.iter().try_for_each(|command| write!(f, " {command};"))?;
        write!(f, " -> {:?}", self.replies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Command::*;

    /// Each operation is sent and answered at these milliseconds, and finds this, `-` if nothing, or is in
    /// doubt: `?`. One that begins with `!` is guarded by attempt 0 on key 0.
    fn is_explained(operations: &[(u64, u64, Command, &str)]) -> bool {
        let mut history = History::new(Duration::ZERO, false);
        for &(sent, answered, command, found) in operations {
            let guard = found.starts_with('!').then(|| (0, vec![0]));
            let replies = match found.trim_start_matches('!') {
                "?" => None,
                "-" => Some(vec![Reply::Nil]),
                text => Some(vec![Reply::Text(text.into())]),
            };
            let [sent, answered] = [sent, answered].map(|millis| Moment(Time(0) + ms(millis), 0));
            history.add(Operation { commands: vec![command], guard, sent, answered, replies, after: None });
        }
        std::panic::catch_unwind(|| history.check()).is_ok()
    }

    #[test]
    fn a_read_may_be_old_only_while_the_write_is_under_way() {
        assert!(is_explained(&[(0, 5, Set(0, 1), "-"), (3, 4, Get(0), "-")]));
        assert!(!is_explained(&[(0, 2, Set(0, 1), "-"), (3, 4, Get(0), "-")]));
    }

    #[test]
    fn a_write_in_doubt_happens_once_at_most_and_a_refused_one_never() {
        let seen =
            |found| is_explained(&[(0, 1, Append(0, 1), "?"), (2, 3, Get(0), "-"), (4, 5, Get(0), found)]);
        assert!(seen("-") && seen("1,") && !seen("1,1,") && !seen("2,"));
    }

    #[test]
    fn an_exec_must_not_miss_a_key_that_comes_and_goes() {
        let watched_at = |at| {
            let flicker = [(2, 3, Set(0, 1), "-"), (4, 5, Delete(0), "1,"), (8, 9, Set(1, 2), "!-")];
            is_explained(&[&[(at, at + 1, Watch(0, 0), "OK")], &flicker[..]].concat())
        };
        assert!(watched_at(6) && !watched_at(0));
    }

    /// Only one order of these appends is right, and nothing tells which until all are over.
    #[test]
    fn many_appends_at_once_do_not_make_the_search_too_long() {
        let all = String::from_iter((1..=14).rev().map(|value| format!("{value},")));
        let appends = (1..=14).map(|value| (0, value.into(), Append(0, value), "1"));
        assert!(is_explained(&Vec::from_iter(appends.chain([(20, 21, Get(0), &all[..])]))));
    }

    #[test]
    fn an_item_is_popped_once_in_order_and_a_pop_gives_up_only_on_an_empty_list() {
        let popped = |first, second| {
            let pushes = [(0, 1, Push(15, 1), "1"), (2, 3, Push(15, 2), "2")];
            let pops = [(0, 9, Pop(15, Some(ms(8))), first), (4, 9, Pop(15, Some(ms(4))), second)];
            is_explained(&[pushes, pops].concat())
        };
        assert!(popped("1,", "2,") && popped("2,", "1,") && popped("-", "1,"));
        assert!(!popped("1,", "1,") && !popped("-", "2,") && !popped("1,", "-"));
    }

    #[test]
    fn a_key_expires_on_time_and_stays_gone() {
        let seen = |at, first, second| {
            let set = (0, 10, SetExpiring(0, 1, ms(100)), "-");
            is_explained(&[set, (at, at + 1, Get(0), first), (at + 2, at + 3, Get(0), second)])
        };
        assert!(seen(50, "1,", "1,") && seen(102, "1,", "-") && seen(200, "-", "-"));
        assert!(!seen(50, "1,", "-") && !seen(102, "-", "1,") && !seen(200, "1,", "-"));
    }
}
