//! `WATCH`: what a connection watches, and when its loop deserves a turn.
//!
//! A first attempt is optimistic, and costs others nothing. Once it has failed, trying the same again
//! could fail for ever, so the next attempt runs inside a [`WatchTransaction`] on all the keys that the last one used.
//! A loop that has lost for want of time gets a long turn. One that no turn can help gets an error, and so ends too.

mod losses;
mod timing;

use super::Service;
use super::batch::{Answer, Batch, Job, Marks};
use super::contention::Claim;
use super::lateness::Lateness;
use super::renewal::Renewal;
use super::turn_receipt::Receipt;
use super::watch_transaction::{Grip, WatchTransaction};
use crate::commands::{Handler, Request};
use crate::error::{Outcome, WATCH_REFUSED};
use crate::keyspace::KeySet;
use crate::limits;
use crate::resp::{Arg, Reply, sent_bytes, weight};
use futures_lite::future::or;
use harbor::Mode;
use losses::Losses;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The blocking pops of one attempt that have found nothing at first.
#[derive(Clone, Copy, Default)]
struct Pops {
    longest: Duration,
    in_all: Duration,
    has_timed_out: bool,
}

pub struct Watch {
    service: Arc<Service>,
    /// The session's.
    id: usize,
    marks: Marks,
    /// Those of its first `WATCH`, by which a node knows a retry.
    first_keys: BTreeSet<Arg>,
    pub renewal: Arc<Renewal>,
    /// What the `EXEC` gets, if a `WATCH` has failed or the attempt was refused.
    pub missed: Option<Answer>,
    /// The keys that this attempt has used, and what they weighed when they were added.
    used: KeySet,
    weight: usize,
    /// Of the keys that it watches.
    sent_bytes: usize,
    read_only: bool,
    /// Whether it has written before its `MULTI`.
    has_written: bool,
    /// Whether it has run a script, which may use keys that it does not name.
    has_script: bool,
    waited: Option<Pops>,
    /// The keys that its turn may hold, if commands on any others [run beside it](Watch::runs_beside).
    held: Option<KeySet>,
    /// Whether it began in a turn.
    had_turn: bool,
    /// As in its [`Claim`].
    lateness: Lateness,
    reads_beside: bool,
    /// From the last attempt, if that failed.
    claim: Option<Claim>,
    /// The keys under which its node remembers that failure.
    noted: Vec<Arg>,
    turn: Option<WatchTransaction>,
    /// A turn that is to be taken before the next batch runs.
    deferred: Option<(KeySet, Grip)>,
    /// Whether the last block wrote every key that it watched.
    rewrites: bool,
    losses: Losses,
    /// When this attempt began, when its first `WATCH` was answered, and when its `EXEC` came.
    began: Duration,
    watched_at: Duration,
    exec_at: Duration,
}

impl Watch {
    pub fn new(service: Arc<Service>, id: usize) -> Watch {
        Watch {
            service,
            id,
            marks: Marks::new(),
            first_keys: BTreeSet::new(),
            renewal: Arc::default(),
            missed: None,
            used: KeySet::default(),
            weight: 0,
            sent_bytes: 0,
            read_only: false,
            has_written: false,
            has_script: false,
            waited: None,
            held: None,
            had_turn: false,
            lateness: Lateness::default(),
            reads_beside: false,
            claim: None,
            noted: Vec::new(),
            turn: None,
            deferred: None,
            rewrites: false,
            losses: Losses::default(),
            began: Duration::ZERO,
            watched_at: Duration::ZERO,
            exec_at: Duration::ZERO,
        }
    }

    /// Called before the job for a `WATCH` runs.
    pub fn begin(&mut self, keys: &[Arg], read_only: bool) -> Outcome<()> {
        if self.sent_bytes + sent_bytes(keys) > limits::WATCH_BYTES {
            return Err("ERR too many keys are watched: the limit is 1 MiB".into());
        }
        let first = self.marks.is_empty();
        self.weight += weight(keys);
        self.sent_bytes += sent_bytes(keys);
        keys.iter().for_each(|key| self.used.add(key, Mode::Read));
        self.read_only = read_only;
        // Only the next attempt is a retry, and only of the keys that it watches. A pool lends the connection to others.
        if first && self.claim.is_none() {
            self.noted.clear();
        }
        let retried = Vec::from_iter(self.noted.extract_if(.., |key| keys.contains(key)));
        self.service.contention.note_retry(read_only, &retried);
        if first && self.missed.is_none() {
            self.began = self.service.clock.now();
            self.first_keys.extend(keys.iter().cloned());
            self.claim_turn(keys);
            self.had_turn = self.uses_turn();
        }
        Ok(())
    }

    /// At the start of an attempt that watches these keys.
    fn claim_turn(&mut self, keys: &[Arg]) {
        let (own, contention, now) = (self.claim.take(), &self.service.contention, self.service.clock.now());
        let recent = contention.claim_for(now, self.read_only, keys);
        self.lateness = own.iter().chain(&recent).map(|claim| claim.lateness).max().unwrap_or_default();
        let is_long = self.has_long_turns();
        self.reads_beside = own.iter().chain(&recent).any(|claim| claim.reads_beside);
        self.turn.take_if(|turn| turn.has_ended() || is_long);
        if self.turn.is_some() || self.losses.is_barred(now, false) {
            return;
        }
        if own.is_none() && !self.read_only {
            self.turn = contention.adopt(keys, is_long);
        }
        let grip = own.iter().chain(&recent).map(|claim| claim.grip).max();
        let (Some(claim), Some(grip), None) = (own.or(recent), grip, &self.turn) else { return };
        if self.losses.is_barred(now, claim.has_waited) {
            return;
        }
        // It must discover the keys that the node could not remember.
        let grip = if claim.keys.len() == 0 { grip.max(Grip::PinnedBriefly) } else { grip };
        let mut whole = self.used.clone();
        whole.add_all(&claim.keys);
        // Writing a key that it holds only for reading would cost the loop its turn.
        let mode = if claim.has_waited { Mode::Read } else { self.strongest_mode() };
        keys.iter().filter(|key| !claim.keys.contains(key)).for_each(|key| whole.add(key, mode));
        if claim.has_written {
            whole.add(self.receipt().key(), Mode::Write);
        }
        self.held = claim.has_waited.then(|| whole.clone());
        self.deferred = Some((whole, grip));
    }

    /// Whether this job runs as a transaction of its own, while the turn goes on. A pop must, for a push to get in.
    ///
    /// That takes a pinned turn. Beside any other, two connections could each wait for the other's, and the library would not
    /// see that. But writers that wait for the priority token's holder claim nothing. Readers would, so it has its keys only for reading.
    fn runs_beside(&self, job: &Job) -> bool {
        let (Some(held), Some(_), Job::Command(..)) = (&self.held, &self.turn, job) else {
            return false;
        };
        let mut keys = KeySet::default();
        job.declare(&mut keys, Mode::Write, None);
        let only_looks =
            self.reads_beside && !job.may_write() && keys.iter().any(|(key, _)| !held.contains(key));
        !has_script(job) && (only_looks || !keys.overlaps(held))
    }

    /// How many of its first jobs may share a transaction.
    pub fn most_jobs(&self, batch: &Batch) -> usize {
        let is_beside = self.runs_beside(&batch.jobs()[0]);
        batch.jobs().iter().take_while(|job| self.runs_beside(job) == is_beside).count()
    }

    /// For a pop that has found nothing. A turn that holds its list keeps the push out, and so ends. But if the pop times out
    /// before any turn would, this returns true: it is to sleep until then, and look once more.
    pub fn keeps_list(&mut self, pop: &Job, until: Option<Duration>) -> bool {
        if self.runs_beside(pop) {
            return false;
        }
        let (now, is_active) = (self.service.clock.now(), self.is_active());
        let is_outlasted = |turn: &mut WatchTransaction| {
            until.is_none_or(|until| until >= now + turn.wait_left().min(limits::TURN_WAIT))
        };
        let has_ended = self.turn.take_if(|turn| !is_active || is_outlasted(turn)).is_some();
        self.reads_beside |= has_ended && self.held.is_some();
        self.turn.is_some()
    }

    /// Has a batch run in this connection's turn, or else `alone`. `None` if it begins with a `WATCH` that has left its
    /// place in line to others, since the conversation `has_ended` and no block can follow.
    pub async fn run(
        &mut self,
        batch: &Batch,
        keys: &KeySet,
        alone: impl Future<Output = harbor::Result<Vec<Answer>>>,
        has_ended: impl Future<Output = ()>,
    ) -> harbor::Result<Option<Vec<Answer>>> {
        let (mut has_ended, alone) = (std::pin::pin!(has_ended), async { alone.await.map(Some) });
        loop {
            if let Some((keys, grip)) = self.deferred.take() {
                self.turn = Some(self.take_turn(keys, grip).await?);
            }
            let Some(turn) = &self.turn else { return alone.await };
            if self.runs_beside(&batch.jobs()[0]) {
                // A wait for an item is the client's own time.
                let may_sleep = batch.wait.as_ref().is_some_and(|wait| !wait.only_looks);
                return if may_sleep { alone.await } else { turn.wait_aside(alone).await };
            }
            self.held.take_if(|_| batch.jobs().iter().any(has_script));
            self.held.iter_mut().for_each(|held| held.add_all(keys));
            let is_elsewhere = !turn.keys.overlaps(keys);
            if is_elsewhere && !self.is_in_attempt() {
                self.turn = None;
                continue;
            }
            // Only a `WATCH` and its reads can be taken back: they change nothing that a client could notice.
            let gives_up = async {
                match batch.jobs() {
                    [Job::Watch(..), ..] => has_ended.as_mut().await,
                    _ => std::future::pending().await,
                }
                None
            };
            let is_aside = is_elsewhere || self.writes_aside(batch);
            match or(async { Some(turn.run(&self.service, batch, is_aside).await) }, gives_up).await {
                Some(Some(answers)) => return answers.map(Some),
                Some(None) => match turn.successor() {
                    Some(successor) => self.deferred = Some(successor),
                    None => return alone.await?.map(|answers| turn.explain(answers)).transpose(),
                },
                None => {
                    self.turn.take().into_iter().for_each(|turn| self.service.contention.leave(turn));
                    return Ok(None);
                }
            }
        }
    }

    /// It first waits for a slow client's penalty to end, and a read-only user until [its time](super::Contention::read_only_from) has come.
    async fn take_turn(&self, keys: KeySet, grip: Grip) -> harbor::Result<WatchTransaction> {
        let Service { contention, clock, host, .. } = &*self.service;
        let its_time = async {
            if clock.now() < self.losses.penalty.until {
                clock.sleep(self.losses.penalty.until.saturating_sub(clock.now())).await;
            }
            if !self.read_only {
                return None;
            }
            let from = contention.read_only_from.clone().lock_owned().await;
            clock.sleep(from.saturating_sub(clock.now())).await;
            Some(from)
        };
        let next_from = host.unless_cut_off(its_time).await?;
        let is_long = self.has_long_turns();
        Ok(WatchTransaction::take(&self.service, keys, grip, is_long, self.receipt(), next_from))
    }

    /// Whether it only reads keys that this attempt has already, and so can share the `WATCH`'s transaction.
    pub fn covers(&self, request: &Request) -> bool {
        matches!(request.command.handler, Handler::Data(_))
            && request.mode() == Mode::Read
            && request.keys().all(|key| self.used.contains(key))
    }

    /// Notes a `WATCH` that succeeded. A key that is watched twice keeps its first mark.
    pub fn watched(&mut self, marks: Marks) {
        if !self.is_active() {
            self.watched_at = self.service.clock.now();
        }
        for (key, mark) in marks {
            self.renewal.add(&key, self.read_only);
            self.marks.entry(key).or_insert(mark);
        }
    }

    /// The attempt goes on, but can only fail: with the `fault` of its `WATCH`, or else with a refusal.
    pub fn miss(&mut self, fault: Option<&str>) {
        let aborted = |fault| format!("EXECABORT Transaction discarded because its WATCH failed: {fault}");
        let missed = self.missed.take().unwrap_or_else(|| match fault {
            Some(fault) => Answer::Reply(Reply::Error(aborted(fault))),
            None => Answer::Interrupted(Reply::Error(WATCH_REFUSED.into())),
        });
        self.end_attempt();
        (self.missed, self.turn, self.deferred) = (Some(missed), None, None);
    }

    /// Notes a command between `WATCH` and `MULTI`.
    pub fn saw(&mut self, job: &Job) {
        if !matches!(job, Job::Command(..)) || self.marks.is_empty() {
            return;
        }
        let (mut keys, most) = (KeySet::default(), self.strongest_mode());
        job.declare(&mut keys, most, None);
        self.has_script |= has_script(job);
        self.has_written |= most == Mode::Write && job.unguarded_writes().next().is_some();
        for (key, mode) in keys.iter().map(|(key, mode)| (key, mode.min(most))) {
            if self.used.contains(key) {
                self.used.add(key, mode);
            } else if self.weight + key.len() < limits::WATCH_BYTES / 2 {
                self.weight += key.len() + 32;
                self.used.add(key, mode);
            }
        }
    }

    /// Notes a blocking pop that has found nothing.
    pub fn saw_no_item(&mut self, waited: Duration, has_timed_out: bool) {
        if self.is_active() {
            let pops = self.waited.get_or_insert_default();
            (pops.longest, pops.in_all) = (pops.longest.max(waited), pops.in_all + waited);
            pops.has_timed_out |= has_timed_out;
        }
    }

    /// How to fetch watched keys. A copy of one that is then written would cost a second trip. But taking the
    /// exclusive copy of one that many only watch would make them take turns.
    pub fn likely_mode(&self) -> Mode {
        if (self.rewrites || self.had_turn) && self.held.is_none() {
            self.strongest_mode()
        } else {
            Mode::Read
        }
    }

    /// What the `EXEC` of this block must check.
    pub fn marks_for(&mut self, block: &[Request]) -> Marks {
        if self.is_active() {
            self.exec_at = self.service.clock.now();
            let writers = block.iter().filter(|request| request.mode() == Mode::Write);
            let written: BTreeSet<&[u8]> = writers.flat_map(Request::keys).collect();
            self.rewrites = self.marks.keys().all(|key| written.contains(&key[..]));
        }
        self.marks.clone()
    }

    /// Ends an attempt whose `EXEC` found a key changed. A turn that lacked nothing is kept, for the next attempt.
    /// Fails if the loop could otherwise lose for ever.
    pub fn failed(&mut self, block: &Job, has_parts: bool) -> Outcome<()> {
        self.losses.begin_row_unless(|key| self.marks.contains_key(key));
        let (lateness, is_idle) = self.judge_time().inspect_err(|_| {
            self.clear();
            self.losses.in_a_row = 0;
        })?;
        let (is_slow, pops) = (lateness.is_slow(), self.waited.unwrap_or_default());
        let was_overrun = self.turn.as_ref().is_some_and(WatchTransaction::was_overrun);
        let mut keys = std::mem::take(&mut self.used);
        block.declare(&mut keys, self.strongest_mode(), None);
        // No turn would outlast a longer wait.
        let has_waited = self.waited.is_some() && (pops.longest < limits::TURN_WAIT || is_slow);
        if has_waited {
            // The turn must not hold the list. It is pinned, and so loses nothing by discovering what it needs.
            keys = self.marks.keys().map(|key| (&key[..], Mode::Read)).collect();
        }
        self.losses.note_failure(self.began, is_idle);
        let was_barred = !self.had_turn && self.began < self.losses.barred_until(has_waited);
        let discovers = self.has_script
            || has_script(block)
            || has_parts
            || has_waited
            || matches!(block, Job::Block { requests, .. } if is_bulky(requests))
            || keys.iter().any(|(key, _)| self.service.hints.large_kind(key).is_some());
        let has_all = |turn: &WatchTransaction| {
            turn.keys.covers(&keys) && (!self.has_written || turn.keys.contains(self.receipt().key()))
        };
        let keeps_turn =
            !discovers && (self.read_only || !is_slow) && self.turn.as_ref().is_some_and(has_all);
        // If it has lost only for want of time, no stronger grip would have helped.
        let grip = if was_barred && !is_idle && (self.read_only || !is_slow)
            || self.had_turn && !was_overrun && (self.read_only || is_slow == self.lateness.is_slow())
            || is_slow && self.needs_a_whole_short_turn()
        {
            Grip::Pinned
        } else if discovers {
            Grip::PinnedBriefly
        } else {
            Grip::Locked
        };
        // A turn discovers keys that are too many to remember.
        let keys = if keys.weight() <= 4 * limits::WATCH_BYTES { keys } else { KeySet::default() };
        let (has_written, reads_beside) = (self.has_written, self.reads_beside);
        let claim = Claim { keys: keys.into(), grip, has_written, has_waited, lateness, reads_beside };
        let later = self.marks.keys().filter(|key| !self.first_keys.contains(*key));
        let (now, watched) = (self.service.clock.now(), self.first_keys.iter().chain(later));
        self.noted = self.service.contention.note(now, self.read_only, watched, &claim);
        self.losses.keys.clone_from(&self.noted);
        self.claim = Some(claim);
        self.end_attempt();
        self.turn.take_if(|_| !keeps_turn);
        Ok(())
    }

    /// Ends an attempt in any other way. Between attempts it does nothing: some clients say `UNWATCH` there.
    pub fn clear(&mut self) {
        if self.is_in_attempt() {
            self.losses.note_end(self.began, |key| self.marks.contains_key(key));
            self.end_attempt();
            self.turn = None;
        }
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// Whether it has a turn, or will take one for its next batch.
    pub fn uses_turn(&self) -> bool {
        self.turn.is_some() || self.deferred.is_some()
    }

    pub fn is_active(&self) -> bool {
        !self.marks.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.weight + self.claim.as_ref().map_or(0, |claim| claim.keys.weight())
    }

    /// Whether a `WATCH` has come, though it may not have run.
    pub fn is_in_attempt(&self) -> bool {
        self.weight > 0 || self.missed.is_some()
    }

    /// Whether it writes within an attempt, and only to keys that are not watched. Those commits may take longer.
    fn writes_aside(&self, batch: &Batch) -> bool {
        let mut written =
            batch.jobs().iter().flat_map(Job::unguarded_writes).flat_map(Request::keys).peekable();
        self.is_active() && written.peek().is_some() && written.all(|key| !self.marks.contains_key(key))
    }

    fn has_long_turns(&self) -> bool {
        self.lateness.is_slow() && !self.read_only
    }

    fn strongest_mode(&self) -> Mode {
        if self.read_only { Mode::Read } else { Mode::Write }
    }

    fn receipt(&self) -> Receipt {
        Receipt::of(self.service.host.id(), self.id)
    }

    fn end_attempt(&mut self) {
        if self.turn.take_if(|turn| turn.was_overrun()).is_some() {
            let was_beside_pop = self.held.is_some() && self.waited.is_some();
            let penalty =
                if was_beside_pop { &mut self.losses.pop_penalty } else { &mut self.losses.penalty };
            penalty.impose(self.service.clock.now());
        }
        (self.marks, self.missed, self.used, self.weight, self.sent_bytes) = Default::default();
        (self.has_written, self.has_script, self.waited, self.held, self.had_turn) = Default::default();
        self.first_keys.clear();
        self.renewal.clear();
    }
}

fn has_script(job: &Job) -> bool {
    let is_script = |request: &Request| matches!(request.command.handler, Handler::Script(_));
    match job {
        Job::Command(request, _) => is_script(request),
        Job::Block { requests, .. } => requests.iter().any(is_script),
        Job::Watch(..) | Job::Refused { .. } => false,
    }
}

/// Whether such a block may add more to a small collection than its root can take until the turn is over.
fn is_bulky(requests: &[Request]) -> bool {
    let args = || requests.iter().flat_map(|request| &request.args);
    args().count() > limits::BULKY_BLOCK_ARGS
        || args().map(|arg| arg.len()).sum::<usize>() > limits::BULKY_BLOCK_BYTES
}
