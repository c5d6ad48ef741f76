//! Random runs: a seed decides the cluster, its limits, the traffic and the faults, and every promise is
//! checked.
//!
//! | Promise | Where it is checked |
//! |---|---|
//! | Acknowledged writes survive; a refused transaction changed nothing | the history, with its final census |
//! | They would survive any minority that is yet to fail | each time that all are caught up, in `redundancy.rs` |
//! | Strict serializability, and consistent snapshots | the history |
//! | No body sees an inconsistent state | shadows, in `clients/job.rs` |
//! | At most one writable version | every step, in `world/writable.rs` |
//! | No doubt and no refusal on a node that stays with the majority | each answer, in `judge.rs` |
//! | A sound majority commits | `standstill.rs` |
//! | No node calls itself ready or caught up when it is not, or answers before that | `claims.rs`, and `world/legacy.rs` |
//! | The log stays within its budget | `space.rs` |
//! | On disks of two to four shares no node stops, and deletions bring writes back | `room.rs`, in runs of its own |
//! | A node that is cut off gives up in time | `isolated.rs` |
//! | Once faults stop, all commits within `MAX_RETRIES` | a last wave of traffic, in `trial.rs` |
//! | That holds while clients keep coming too: nobody starves | `arrivals/`, with [`Skew::Arrivals`] |
//! | No frame, queue or epoch is over its limit | every step, in `world/bytes.rs` |
//! | `OutOfMemory` at the memory limit, and only there | `memory.rs` |
//! | Redis clients: all of the above as they see it, `WATCH`, and tokens | their own history, in `redis/` |
//! | A call of a procedure takes effect once, wherever it runs | the history, in three runs of eleven |
//! | No wake-up is lost, and each item is taken once; what a waiter reads is current and durable | `waiting.rs`, with [`Skew::Waiting`] |
//! | The same promises for guests that come, freeze and vanish | `guests.rs`, with [`Skew::Guests`] |
//! | The feed has every commit once, in an order that explains them, or refuses its reader | `mirrors.rs`, with [`Skew::Feed`] |
//! | A message is sent if and only if its transaction commits, and in such an order | `subscribers.rs`, with the same |
//! | With too many disks lost, no wrong answer | [`Severity::Beyond`] |

mod arrivals;
mod chaos;
mod claims;
pub(crate) mod dice;
#[cfg(test)]
mod expiry;
mod guests;
mod isolated;
mod judge;
mod membership;
mod memory;
mod mirrors;
mod plan;
mod redis;
mod redundancy;
mod room;
mod salvage;
mod snapshots;
mod space;
mod standstill;
mod stranded;
mod subscribers;
mod traffic;
mod trial;
mod twins;
mod waiting;

pub use chaos::Kind;
pub use plan::has_long_reads;
pub use plan::{Severity, Skew};
pub use redis::{has_redis_clients, has_redis_collections};
pub use room::crowd_disks;
pub use space::wear;
pub use traffic::has_procedures;

use crate::Setup;
use arrivals::Arrivals;
use guests::GuestRun;
use rayon::prelude::*;
use serde::Serialize;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};
use std::time::Duration;
use trial::Trial;

/// What one good run did.
#[derive(Clone, Debug, PartialEq)]
pub struct Passed {
    pub nodes: usize,
    pub simulated: Duration,
    pub transactions: u64,
    pub views: u64,
    pub fingerprint: u64,
    pub faults: BTreeMap<Kind, u64>,
    pub rare: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Failed {
    pub seed: u64,
    pub skew: Skew,
    /// The place in the source that noticed.
    pub place: String,
    pub message: String,
    /// The time, the cluster and the faults so far.
    pub circumstances: String,
}

/// The sum of many runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Campaign {
    pub passed: u64,
    /// In order of seed.
    pub failed: Vec<Failed>,
    pub simulated: Duration,
    pub transactions: u64,
    pub views: u64,
    pub largest_cluster: usize,
    pub faults: BTreeMap<Kind, u64>,
    /// For each rare path, how many runs reached it.
    pub rare: BTreeMap<&'static str, u64>,
}

/// Runs one seed. `adjust` may change what was drawn, to plant a bug or to ask for a trace.
pub fn run(seed: u64, skew: Skew, adjust: impl FnOnce(&mut Setup)) -> Result<Passed, Failed> {
    let adjust = |setup: &mut Setup| {
        adjust(setup);
        // A trace ends with the panic's backtrace.
        QUIET.set(!setup.trace);
    };
    let (mut trial, mut arrivals, mut guests) = (None, None, None);
    let run = || match skew {
        Skew::Arrivals => arrivals.insert(Arrivals::new(seed, adjust)).run(),
        Skew::Guests => guests.insert(GuestRun::new(seed, adjust)).run(),
        _ => trial.insert(Trial::new(seed, skew, adjust)).run(),
    };
    catch_panic(run).map_err(|(place, message)| {
        let circumstances =
            trial.map(|trial| trial.describe()).or(arrivals.map(|arrivals| arrivals.describe()));
        let circumstances =
            circumstances.or(guests.map(|guests| guests.describe())).unwrap_or("at the start".to_owned());
        Failed { seed, skew, place, message, circumstances }
    })
}

impl Campaign {
    /// Runs these seeds on all of rayon's threads, and shows each result to `watch` as it comes.
    pub fn run(
        seeds: Range<u64>,
        skew: Skew,
        adjust: impl Fn(&mut Setup) + Sync,
        watch: impl Fn(&Result<Passed, Failed>) + Sync,
    ) -> Campaign {
        let campaign = Mutex::new(Campaign::default());
        seeds.par_bridge().for_each(|seed| {
            let result = run(seed, skew, &adjust);
            watch(&result);
            campaign.lock().expect("adding never panics").add(result);
        });
        let mut campaign = campaign.into_inner().expect("adding never panics");
        campaign.failed.sort_by_key(|failed| failed.seed);
        campaign
    }

    fn add(&mut self, result: Result<Passed, Failed>) {
        let passed = match result {
            Ok(passed) => passed,
            Err(failed) => return self.failed.push(failed),
        };
        self.passed += 1;
        self.simulated += passed.simulated;
        self.transactions += passed.transactions;
        self.views += passed.views;
        self.largest_cluster = self.largest_cluster.max(passed.nodes);
        passed.faults.into_iter().for_each(|(kind, count)| *self.faults.entry(kind).or_default() += count);
        passed.rare.into_keys().for_each(|path| *self.rare.entry(path).or_default() += 1);
    }

    /// Failures that were noticed in one place with the same first words, the smallest seed first.
    fn alike_failures(&self) -> impl Iterator<Item = Vec<&Failed>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for failed in &self.failed {
            let first_words = failed.message.split(|c: char| c.is_ascii_digit() || c == '\n').next();
            groups.entry((&failed.place, first_words)).or_default().push(failed);
        }
        groups.into_values()
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Campaign { passed, transactions, views, largest_cluster, .. } = self;
        writeln!(f, "{passed} seeds passed, and {} failed", self.failed.len())?;
        write!(
            f,
            "{transactions} transactions and {views} views in {:.0?} of simulated time, ",
            self.simulated
        )?;
        writeln!(f, "on up to {largest_cluster} nodes\nfaults: {:?}", self.faults)?;
        writeln!(f, "rare paths, and how many runs reached each:")?;
        for (path, runs) in &self.rare {
            writeln!(f, "{runs:>9}  {path}")?;
        }
        for group in self.alike_failures() {
            let seeds: Vec<_> = group.iter().take(12).map(|failed| failed.seed).collect();
            writeln!(f, "\n{} failed like this, among them {seeds:?}:\n{}", group.len(), group[0])?;
        }
        Ok(())
    }
}

impl fmt::Display for Failed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Failed { seed, skew, place, message, circumstances } = self;
        writeln!(f, "seed {seed} failed {circumstances}\n{place}: {}", message.trim_end())?;
        let flag = match skew {
            Skew::None => "",
            Skew::Partitions => " --long-partitions",
            Skew::StandIns => " --stand-ins",
            Skew::Disks => " --hung-disks",
            Skew::Waiting => " --waiting",
            Skew::Arrivals => " --arrivals",
            Skew::Resizing => " --resizing",
            Skew::Feed => " --feed",
            Skew::Handovers => " --handovers",
            Skew::Guests => " --guests",
            Skew::Collections => " --collections",
        };
        write!(f, "To see every step: harbor sim --seeds {seed}..{}{flag} --trace", seed + 1)
    }
}

thread_local! {
    static QUIET: Cell<bool> = const { Cell::new(false) };
    static CAUGHT: RefCell<(String, String)> = RefCell::default();
}

/// Returns a panic's place and message. It is printed only if `work` clears `QUIET`.
fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, (String, String)> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let payload = info.payload();
            let message =
                payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            let place = info.location().map(|place| format!("{}:{}", place.file(), place.line()));
            CAUGHT.set((place.unwrap_or_default(), message.unwrap_or("a panic").to_owned()));
            if !QUIET.get() {
                usual(info);
            }
        }));
    });
    let outer = QUIET.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    QUIET.set(outer);
    result.map_err(|_| CAUGHT.take())
}
