//! The time of one pass of a job. `session/passes.rs` says why there may be several.

use super::{Keyspace, Layer};
use crate::limits;
use harbor::Tx;
use harbor::internal::Moment;
use std::time::{Duration, Instant, SystemTime};

/// How far `TIME` moves at each call in simulated time, so that a script which works or waits by it ends.
const SIMULATED_TICK: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, PartialEq)]
pub enum PassKind {
    /// It goes on though it is behind, to fetch what the second will need.
    First,
    Second,
    /// With this lead.
    Ahead(Duration),
}

/// Ends a pass of which nothing can come.
#[derive(Debug, thiserror::Error)]
#[error("the pass is behind")]
struct Overtaken;

/// What `TIME` shows, since the Unix epoch. Unlike the job's own time it runs on, for a script may work or wait by it.
#[derive(Clone, Copy)]
pub struct RunningTime {
    first: Duration,
    /// When that was, by the wall clock and by one that never steps.
    began: (i64, Option<Instant>),
    latest: Duration,
}

impl RunningTime {
    fn new(first: Duration, clock: i64, machine_time: Option<Instant>) -> RunningTime {
        RunningTime { first, began: (clock, machine_time), latest: first }
    }

    fn read(&mut self, clock: i64) -> Duration {
        let steady = self.began.1.map_or(self.latest - self.first + SIMULATED_TICK, |began| began.elapsed());
        let elapsed = steady.max(millis(clock - self.began.0));
        self.latest = self.latest.max(self.first + elapsed);
        self.latest
    }
}

impl Keyspace<'_> {
    /// Runs a job once. If its [time](Moment) is earlier than a write that it may have seen, nothing comes of that, and
    /// the next pass draws the same numbers.
    pub fn pass<T>(
        &mut self,
        pass: PassKind,
        job: impl FnOnce(&mut Self) -> harbor::Result<T>,
    ) -> harbor::Result<Option<T>> {
        let before = (self.placeholder_bytes, self.script_bytes, self.dice.clone());
        let clock = self.tx.unix_millis();
        self.pass = pass;
        // The first pass may have read on for long.
        let time = self
            .tx
            .snapshot_at()
            .filter(|_| pass == PassKind::Second && !self.last_pass_wrote)
            .unwrap_or(clock);
        self.moment = Moment::new(time, self.lead().unwrap_or_default());
        self.running_time =
            self.lead().is_none().then(|| RunningTime::new(millis(time), clock, self.machine_time()));
        self.layers.push(Layer::default());
        let outcome = job(self).and_then(|outcome| {
            // That trip too must end before its time is over. As a rule one for the whole batch will do.
            if (self.is_replay || self.lead().is_some()) && self.moment.stands_until() < i64::MAX {
                self.fetch_written_parts()?;
            }
            Ok(outcome)
        });
        let layer = self.layers.pop().expect("pushed above");
        let wrote = layer.bytes > 0;
        let outcome = match outcome {
            Err(harbor::Error::Aborted(reason)) if reason.is::<Overtaken>() => None,
            Err(error @ (harbor::Error::Encoding { .. } | harbor::Error::Retry)) => {
                return self.check_presumed_names().and(Err(error));
            }
            outcome => Some(outcome?).filter(|_| !self.is_behind()),
        };
        match outcome {
            Some(_) => {
                self.top().absorb(layer);
                self.stands_until = self.stands_until.min(self.moment.stands_until());
            }
            None => (self.placeholder_bytes, self.script_bytes, self.dice) = before,
        }
        self.last_pass_wrote = wrote;
        Ok(outcome)
    }

    /// Whether an answer of its jobs so far rests on the time.
    pub fn has_used_time(&self) -> bool {
        self.stands_until < i64::MAX
    }

    /// The same, of its last pass alone.
    pub fn has_fixed_time(&self) -> bool {
        self.moment.stands_until() < i64::MAX
    }

    /// Whether a trip has since ended too late for one of them.
    pub fn is_overtaken(&self) -> bool {
        self.stands_until < self.tx.discovered_at()
    }

    pub fn lead(&self) -> Option<Duration> {
        if let PassKind::Ahead(lead) = self.pass { Some(lead) } else { None }
    }

    /// Fails if the pass is a repeat, and is behind.
    pub fn check_time(&self) -> harbor::Result<()> {
        let is_in_vain = self.pass != PassKind::First && self.is_behind();
        if is_in_vain { Err(harbor::Error::abort(Overtaken)) } else { Ok(()) }
    }

    fn is_behind(&self) -> bool {
        // A repeat that cannot end in a snapshot has a turn to come, which is later than its last piece.
        let needs_turn = self.lead().is_some() || self.pass == PassKind::Second && self.last_pass_wrote;
        self.moment.is_behind(if needs_turn { self.tx.last_trip_at() } else { self.tx.discovered_at() })
    }

    /// Waits until every time that the pass has shown has come, though for little more than its lead.
    ///
    /// Through a short wait it keeps its turn, as any slow body does. Otherwise it would lose run after run to those who
    /// write its keys, and end up waiting with the priority token. After a long one it asks for its turn ahead of its
    /// time, since the run would not stand in a later one.
    pub fn wait_for_its_time<F: Future>(&mut self, sleep: impl FnOnce(Duration) -> F) -> harbor::Result<()> {
        let Some(lead) = self.lead() else { return Ok(()) };
        let time = millis(self.now()).max(self.running_time.map_or(Duration::ZERO, |time| time.latest));
        let left = |tx: &Tx| time.saturating_sub(millis(tx.unix_millis()));
        let mut early = left(self.tx).min(lead + millis(1));
        // If it has not, it may be on a snapshot, which would be older than its time.
        let has_discovered = self.tx.discovered_at() > i64::MIN;
        let needs_turn = !early.is_zero() && !has_discovered || self.tx.snapshot_at().is_some();
        if needs_turn || early > limits::SLEEP_IN_TURN {
            self.tx.sleep(early.saturating_sub(limits::SLEEP_IN_TURN))?;
            early = left(self.tx).min(early).min(limits::SLEEP_IN_TURN);
        }
        if early.is_zero() { Ok(()) } else { self.tx.block_on(sleep(early)).map(drop) }
    }

    /// Unix time in milliseconds. It stands still within a job.
    pub fn now(&mut self) -> i64 {
        self.moment.exactly(self.tx.discovered_at())
    }

    /// The node's wall clock, for what no promise rests on: a stream's ids rise whatever it says.
    pub fn clock(&self) -> i64 {
        self.tx.unix_millis()
    }

    /// `None` in simulated time, where nothing may depend on the machine's speed.
    pub fn machine_time(&self) -> Option<Instant> {
        (!self.is_simulated).then(Instant::now)
    }

    /// For `TIME`: the running time, or the machine's wall clock if that is later.
    pub fn show_time(&mut self) -> Duration {
        let time = self.read_running_time();
        if self.is_simulated { time } else { time.max(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) }
    }

    /// It is never behind the job's time, and keeps pace even if the clock steps back. With a lead it runs from
    /// its first use, so that a dry run names the same keys as the real one.
    fn read_running_time(&mut self) -> Duration {
        let (now, clock) = (millis(self.now()), self.tx.unix_millis());
        if let Some(time) = &mut self.running_time {
            return time.read(clock).max(now);
        }
        // Jobs that begin in one millisecond may tell themselves apart by the microseconds.
        let first = now + Duration::from_micros(self.dice.clone().u64(..1000));
        self.running_time.insert(RunningTime::new(first, clock, self.machine_time())).first
    }

    /// For the end of a lease that no client sees.
    pub fn after(&self, span: Duration) -> i64 {
        self.moment.roughly(self.tx.discovered_at()).saturating_add(span.as_millis() as i64)
    }
}

fn millis(count: i64) -> Duration {
    Duration::from_millis(count.max(0) as u64)
}
