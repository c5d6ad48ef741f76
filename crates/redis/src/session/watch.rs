//! `WATCH`: what a connection watches, and when its loop deserves a turn.
//!
//! A first attempt is optimistic, and costs others nothing. Once it has failed, trying the same again
//! could fail for ever, so the next attempt runs inside a [`Turn`] on all the keys that the last one used.

use super::batch::{Answer, Batch, Job, Marks};
use super::host::{Clock, Host};
use super::turn::Turn;
use crate::commands::{Handler, Request};
use crate::error::Outcome;
use crate::keyspace::KeySet;
use crate::limits;
use crate::resp::{Arg, weight};
use harbor::Mode;
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

/// A connection that overruns a turn gets none for this long, and twice as long each further time.
const FIRST_PENALTY: Duration = Duration::from_secs(1);
const LONGEST_PENALTY: Duration = Duration::from_secs(64);

pub struct Watch {
    clock: Arc<dyn Clock>,
    marks: Marks,
    /// Keys whose `WATCH` was refused. A client that pipelines has sent its `EXEC` before it learns that.
    missed: BTreeSet<Arg>,
    /// The keys that this attempt has watched or read, and what they weighed when they were added.
    used: KeySet,
    weight: usize,
    /// The keys of the last attempt, if it failed.
    claim: Option<Arc<KeySet>>,
    turn: Option<Turn>,
    /// Whether the last block wrote every key that it watched.
    rewrites: bool,
    penalty: Duration,
    barred_until: Duration,
}

impl Watch {
    pub fn new(clock: Arc<dyn Clock>) -> Watch {
        Watch {
            clock,
            marks: Marks::new(),
            missed: BTreeSet::new(),
            used: KeySet::default(),
            weight: 0,
            claim: None,
            turn: None,
            rewrites: false,
            penalty: Duration::ZERO,
            barred_until: Duration::ZERO,
        }
    }

    /// Called before the job for a `WATCH` runs. `contention` is `None` if the user may not hold keys.
    pub fn begin(
        &mut self,
        host: &(dyn Host + 'static),
        contention: Option<&Contention>,
        keys: &[Arg],
    ) -> Outcome<()> {
        if self.weight + weight(keys) > limits::WATCH_BYTES {
            // Nothing but the end of the attempt takes this one away.
            self.missed.insert(crate::keyspace::reserved_key("too many", b""));
            return Err("ERR too many keys are watched: the limit is 1 MiB".into());
        }
        let first = self.marks.is_empty();
        self.weight += weight(keys);
        self.missed.extend(keys.iter().cloned());
        keys.iter().for_each(|key| self.used.add(key, Mode::Read));
        let Some(contention) = contention.filter(|_| first) else { return Ok(()) };

        let claim = self.claim.take().or_else(|| contention.claim_for(self.clock.now(), keys));
        if self
            .turn
            .as_ref()
            .is_some_and(|turn| !turn.has_ended() && keys.iter().all(|key| turn.keys.contains(key)))
        {
            return Ok(());
        }
        self.turn = None;
        if let Some(claim) = claim.filter(|_| self.barred_until <= self.clock.now()) {
            let mut whole = self.used.clone();
            whole.add_all(&claim);
            // Writing a key that it holds only for reading would cost the loop its turn.
            keys.iter().filter(|key| !claim.contains(key)).for_each(|key| whole.add(key, Mode::Write));
            self.turn = Some(Turn::take(host, self.clock.clone(), whole));
        }
        Ok(())
    }

    /// Has a batch run `alone`, unless that would have to wait for this connection's turn.
    pub async fn run(
        &self,
        batch: &Batch,
        keys: &KeySet,
        alone: impl Future<Output = harbor::Result<Vec<Answer>>>,
    ) -> harbor::Result<Vec<Answer>> {
        match &self.turn {
            Some(turn) if turn.keys.overlaps(keys) => match turn.run(batch).await {
                Some(answers) => answers,
                None => alone.await,
            },
            Some(turn) => turn.aside(alone).await,
            None => alone.await,
        }
    }

    /// Whether it only reads keys that this attempt has already, and so can share the `WATCH`'s transaction.
    pub fn covers(&self, request: &Request) -> bool {
        matches!(request.command.handler, Handler::Data(_))
            && request.mode() == Mode::Read
            && request.keys().all(|key| self.used.contains(key))
    }

    /// Notes a `WATCH` that succeeded. A key that is watched twice keeps its first mark.
    pub fn watched(&mut self, marks: Marks) {
        for (key, mark) in marks {
            self.missed.remove(&key);
            self.marks.entry(key).or_insert(mark);
        }
    }

    /// Notes a command between `WATCH` and `MULTI`. What it writes must stay out of a turn, since a write
    /// can be answered only after a commit, and a commit ends the turn.
    pub fn saw(&mut self, job: &Job) {
        let Job::Command(request, _) = job else { return };
        if self.marks.is_empty() {
            return;
        }
        for key in request.keys() {
            if request.mode() == Mode::Write {
                self.used.remove(key);
            } else if self.weight + key.len() < limits::WATCH_BYTES / 2 && !self.used.contains(key) {
                self.weight += key.len() + 32;
                self.used.add(key, Mode::Read);
            }
        }
    }

    /// How to fetch watched keys. A copy of one that is then written would cost a second trip. But taking the
    /// original of one that many only watch would make them take turns.
    pub fn likely_mode(&self) -> Mode {
        if self.rewrites { Mode::Write } else { Mode::Read }
    }

    pub fn note_block(&mut self, requests: &[Request]) {
        if self.is_active() {
            let writers = requests.iter().filter(|request| request.mode() == Mode::Write);
            let written: BTreeSet<&[u8]> = writers.flat_map(Request::keys).collect();
            self.rewrites = self.marks.keys().all(|key| written.contains(&key[..]));
        }
    }

    /// What an `EXEC` must check.
    pub fn marks(&self) -> Outcome<Marks> {
        match self.missed.is_empty() {
            true => Ok(self.marks.clone()),
            false => {
                Err("TRYAGAIN the transaction was not run, because a WATCH before it was refused".into())
            }
        }
    }

    /// Ends an attempt whose `EXEC` found a key changed. A turn is kept, for the next attempt.
    pub fn failed(&mut self, block: &Job, contention: &Contention) {
        let mut claim = std::mem::take(&mut self.used);
        block.declare(&mut claim, Mode::Write);
        self.claim = (claim.weight() <= 4 * limits::WATCH_BYTES).then(|| Arc::new(claim));
        if let Some(claim) = &self.claim {
            contention.note(self.clock.now(), self.marks.keys(), claim);
        }
        self.end_attempt();
    }

    /// Ends an attempt in any other way. Between attempts it does nothing: some clients say `UNWATCH` there.
    pub fn clear(&mut self) {
        if self.weight > 0 || !self.missed.is_empty() {
            self.end_attempt();
            self.turn = None;
        }
    }

    pub fn is_active(&self) -> bool {
        !self.marks.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    fn end_attempt(&mut self) {
        if self.turn.take_if(|turn| turn.was_overrun()).is_some() {
            self.penalty = (2 * self.penalty).clamp(FIRST_PENALTY, LONGEST_PENALTY);
            self.barred_until = self.clock.now() + self.penalty;
        }
        (self.marks, self.missed, self.used, self.weight) = Default::default();
    }
}

/// The keys on which an `EXEC` failed lately, on any connection to this node. A client with a pool may
/// retry on another connection than the one that failed, and is owed its turn there.
#[derive(Default)]
pub struct Contention(Mutex<HashMap<Arg, (Duration, Arc<KeySet>)>>);

impl Contention {
    const MEMORY: Duration = Duration::from_secs(1);
    const MOST_KEYS: usize = 1024;
    const LARGEST_CLAIM: usize = 8 << 10;

    fn note<'a>(&self, now: Duration, watched: impl Iterator<Item = &'a Arg>, claim: &Arc<KeySet>) {
        let mut recent = self.0.lock();
        recent.retain(|_, (failed_at, _)| now.saturating_sub(*failed_at) < Self::MEMORY);
        if claim.weight() <= Self::LARGEST_CLAIM && recent.len() < Self::MOST_KEYS {
            recent.extend(watched.map(|key| (key.clone(), (now, claim.clone()))));
        }
    }

    fn claim_for(&self, now: Duration, keys: &[Arg]) -> Option<Arc<KeySet>> {
        let recent = self.0.lock();
        let mut known = keys.iter().filter_map(|key| recent.get(key));
        known
            .find(|(failed_at, _)| now.saturating_sub(*failed_at) < Self::MEMORY)
            .map(|(_, claim)| claim.clone())
    }
}
