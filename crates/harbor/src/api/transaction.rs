//! Describing a transaction, and the three ways of waiting for it.

use super::local_node::LocalNode;
use super::pending::Pending;
use super::receipts::ReceiptList;
use super::restore_check::{MARKER, read_marker_for_client};
use super::sighting::with_sighting;
use crate::body::Losses;
use crate::body::alert::Alert;
use crate::body::walled::Walled;
use crate::body::{Tx, nesting};
use crate::encoding::keys::{Key, Names};
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use crate::os::Mutex;
use crate::runtime::{Cancel, Input, Outcome, Submission};
use crate::tree::{PartId, Split};
use harbor_core::ObjectId;
use harbor_core::client::{
    Failure, MAX_KEYS, MAX_OBJECTS, Mode, ProcedureCall, Reads, Trace, TxnId, Want, Wants,
};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

/// A transaction in the making, from [`Harbor::transaction`](crate::Harbor::transaction).
///
/// Declaring keys is never required, and a body may use others too. But a body that keeps to declared keys
/// gets them all in one trip, and is not run again however many others want them: it has them for its whole time limit.
///
/// Still, no body can count on running only once. It may be run again if a node pauses or fails, if it
/// [confirms](Tx::confirm) or [waits](Tx::block_on) and then finds its node too busy to go on, or if 64 MiB of its node's writes
/// are waiting for the log. The parts of a large [collection](crate::collections) cannot be declared.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let (tariff, invoice) = (harbor::Object::<u32>::new("tariff"), harbor::Object::<u32>::new("invoice/7"));
/// let due = harbor.transaction().reads([&tariff]).writes([&invoice]).run(move |tx| {
///     let due = 12 * tx.get(&tariff)?.unwrap_or(100);
///     tx.set(&invoice, &due)?;
///     Ok(due)
/// })?;
/// assert_eq!(due, 1200);
/// # Ok::<(), harbor::Error>(())
/// ```
#[must_use = "nothing happens until `run`, `run_async` or `submit`"]
pub struct Transaction<'a> {
    pub(super) node: &'a Arc<LocalNode>,
    declared: Wants,
    reads: Reads,
    names: Names,
    /// How many of those are the library's own.
    hidden: usize,
    excused: usize,
    /// And how many are parts of collections.
    parts: usize,
    deadline: Option<Instant>,
    /// When its timeout is up.
    waits_until: Option<Instant>,
    /// The caller's, and that of its [`Pending`].
    cancels: [Option<Cancel>; 2],
    is_withdrawable: bool,
    /// Only the library's own transactions may enter a half-restored cluster, or pass the memory limit.
    is_exempt: bool,
    heeds_memory_limit: bool,
    ends_flush: bool,
    brings_data: bool,
    is_rationed: bool,
    pub(crate) shares_thread: bool,
    /// What another node would need to run its body.
    pub(super) call: Option<ProcedureCall>,
    /// The digest of its idempotency token.
    pub(super) token: Option<[u8; 32]>,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(node: &'a Arc<LocalNode>) -> Transaction<'a> {
        Transaction {
            node,
            declared: Wants::new(),
            reads: Reads::Snapshot,
            names: Names::default(),
            hidden: 0,
            excused: 0,
            parts: 0,
            deadline: None,
            waits_until: None,
            cancels: [None, None],
            is_withdrawable: false,
            is_exempt: false,
            heeds_memory_limit: false,
            ends_flush: false,
            brings_data: false,
            is_rationed: false,
            shares_thread: false,
            call: None,
            token: None,
        }
    }

    pub(crate) fn exempt(self) -> Self {
        Transaction { is_exempt: true, ..self }
    }

    /// Even a node that is stopping takes it, since its open transactions may be held up.
    pub(super) fn ending_flush(self) -> Self {
        Transaction { ends_flush: true, ..self }
    }

    /// For an exempt one that runs a client's body.
    pub(super) fn within_memory_limit(self) -> Self {
        Transaction { heeds_memory_limit: true, ..self }
    }

    /// For an exempt one that full disks must refuse all the same.
    pub(crate) fn bringing_data(self) -> Self {
        Transaction { brings_data: true, ..self }
    }

    /// For a body that runs a client's script. Such bodies leave some of the node's threads to the others.
    #[doc(hidden)]
    pub fn rationed(self) -> Self {
        Transaction { is_rationed: true, ..self }
    }

    /// For a body that must not lose a run, whatever it discovers. Such bodies go one at a time in the whole cluster,
    /// so one that waits, as for a flush, is no longer pinned when it wakes.
    #[doc(hidden)]
    pub fn pinned(self) -> Self {
        Transaction { reads: Reads::Pinned, ..self }
    }

    /// For a read of no key, which is only to show that the cluster works.
    #[doc(hidden)]
    pub fn for_proof(self) -> Self {
        Transaction { reads: Reads::ForProof, ..self }
    }

    /// For a body that only deletes expired keys.
    pub(super) fn sweeping(self) -> Self {
        Transaction { reads: Reads::Sweeping, ..self }
    }

    /// Declares keys that the body will only read.
    ///
    /// A transaction that declares nothing else runs on a snapshot, which has all that was acknowledged before it was
    /// submitted. It waits for no writer, and delays none. If its body reads another key, it reads on in a snapshot.
    /// If it writes or confirms, it locks them all, and runs again if they have changed meanwhile.
    pub fn reads<K: AsRef<[u8]>>(mut self, keys: impl IntoIterator<Item = K>) -> Self {
        keys.into_iter().for_each(|key| self.declare(Key::plain(&key), Mode::Read));
        self
    }

    /// Declares keys that the body may read and write.
    pub fn writes<K: AsRef<[u8]>>(mut self, keys: impl IntoIterator<Item = K>) -> Self {
        keys.into_iter().for_each(|key| self.declare(Key::plain(&key), Mode::Write));
        self
    }

    /// Locks the keys of [`Transaction::reads`] even if a snapshot would do, so that nobody changes them while the body
    /// runs. That spares a second run to a body that is likely to write or confirm.
    ///
    /// That gain was not measured. It is off because locked reads hold writers up: simulated, the writers of
    /// `boards.toml` had a p99 of about 51 ms beside them, and 26 beside snapshots. See `journal/snapshots.md`.
    pub fn lock_reads(self) -> Self {
        Transaction { reads: Reads::Locked, ..self }
    }

    /// As [`Transaction::lock_reads`], for a body that waits for a client. If that is slow, it lets rivals in, and is run again.
    #[doc(hidden)]
    pub fn revocable(self) -> Self {
        Transaction { reads: Reads::Revocable, ..self }
    }

    /// Gives the transaction up if it still waits for objects, or for a change, by then. It fails with
    /// [`Failure::DeadlineMissed`](crate::Failure::DeadlineMissed), about a tenth of a second later at most, and has
    /// certainly changed nothing. The time that its body runs, or waits for the disks, is not cut short. A call of a
    /// procedure counts as running from when it is sent to a hub, until that hub or the log tells what became of it.
    ///
    /// Without a deadline it waits for as long as it must: overload refuses nobody.
    pub fn deadline(self, deadline: Instant) -> Self {
        Transaction { deadline: Some(deadline), ..self }
    }

    /// Limits how long from now it may [wait for a change](Tx::retry). The body then runs a last time, and if it still
    /// retries, the result is [`Error::TimedOut`]. That is as true as any read: at some moment during the call, the
    /// condition did not hold. With zero, the body is tried once.
    pub fn timeout(self, timeout: Duration) -> Self {
        Transaction { waits_until: Instant::now().checked_add(timeout), ..self }
    }

    /// Lets `cancel` stop it from waiting for a change.
    pub fn cancel_with(mut self, cancel: &Cancel) -> Self {
        self.cancels[0] = Some(cancel.clone());
        self
    }

    /// The same, and also from committing, once it has been let in. For a client that may hang up.
    #[doc(hidden)]
    pub fn withdraw_with(self, cancel: &Cancel) -> Self {
        Transaction { is_withdrawable: true, ..self.cancel_with(cancel) }
    }

    /// Declares a part of a [raw collection](crate::collections::raw), as its hints foresee it.
    pub fn part(mut self, part: PartId, mode: Mode) -> Self {
        self.declared.push(Want { object: self.node.runtime.hasher.id(part.key()), mode });
        self.parts += 1;
        self
    }

    /// For a declared key that is the Redis layer's own, and so does not count towards the limit on objects.
    #[doc(hidden)]
    pub fn excuse_key(self) -> Self {
        Transaction { excused: self.excused + 1, ..self }
    }

    pub(crate) fn declare(&mut self, key: Key, mode: Mode) {
        self.declared.push(Want { object: self.node.runtime.hasher.id(key), mode });
        if key.hidden {
            self.hidden += 1;
        } else {
            self.names.push(key.name);
        }
    }

    /// For [`Tx::rewrite`].
    pub(super) fn declare_object(&mut self, object: ObjectId) {
        self.declared.push(Want { object, mode: Mode::Write });
    }

    /// Blocks until the transaction is durable, or has failed. A body or a callback may not call this.
    pub fn run<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        nesting::may_block()?;
        self.run_async(body).wait()
    }

    /// Submits the transaction at once, and returns a future of its result, for any executor.
    pub fn run_async<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Pending<T> {
        self.run_async_then(body, |result| result)
    }

    /// The result passes through `ended` first.
    pub(crate) fn run_async_then<T: Send + 'static, U: Send + 'static>(
        mut self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        ended: impl FnOnce(Result<T>) -> Result<U> + Send + 'static,
    ) -> Pending<U> {
        let (mut pending, fulfil) = Pending::new();
        self.cancels[1] = Some(pending.cancel.clone());
        let (id, inbox) = (Arc::<OnceLock<TxnId>>::default(), self.node.runtime.inbox.clone());
        let withdrawn = id.clone();
        pending.if_dropped(move || inbox.post(Input::Withdraw(withdrawn)));
        self.send(Some(id), body, move |result, trace| fulfil(ended(result), trace));
        pending
    }

    /// Submits the transaction, and later calls `done` with its result and an account of its time.
    ///
    /// This is the cheapest form, for `done` runs on the node's own thread. Only if the node is stopping is it called
    /// here and now, so it must not submit again for ever.
    ///
    /// While the node holds 65,536 transactions, this blocks, at most until as many have ended. A callback is never blocked, so one that submits more
    /// than it is answered must set its own limit, or deadlines.
    pub fn submit<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) {
        if self.node.capacity.is_full() && !self.ends_flush && nesting::may_block().is_ok() {
            self.node.capacity.wait(self.deadline);
        }
        self.send(None, body, done);
    }

    fn declares_too_many_keys(&self) -> bool {
        let objects =
            || std::collections::HashSet::<_>::from_iter(self.declared.iter().map(|want| want.object)).len();
        self.declared.len() > MAX_KEYS + self.parts && objects() > MAX_KEYS + self.parts
    }

    fn send<T: Send + 'static>(
        mut self,
        id: Option<Arc<OnceLock<TxnId>>>,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) {
        if let Err(error) = nesting::may_submit().and_then(|()| self.node.check_process()) {
            return done(Err(error), Trace::default());
        }
        if self.declares_too_many_keys() {
            return done(Err(Failure::TooLarge.into()), Trace::default());
        }
        let check = &self.node.restore_check;
        let alert = (!self.is_exempt).then(|| check.alert());
        let on_pass = (!self.is_exempt && !check.has_passed()).then(|| check.begin());
        let reads_marker = on_pass.is_some();
        let met_marker = reads_marker.then(Arc::<AtomicBool>::default);
        let on_pass = on_pass.zip(met_marker.clone());
        if reads_marker {
            self.declare(MARKER, Mode::Read);
        }
        let may_write = self.node.guest.as_ref().map(|terms| terms.may_write.clone());
        let most_objects = MAX_OBJECTS + self.hidden + self.excused;
        let may_read_more_keys = self.declared.len() <= most_objects + self.parts;
        // The library's own may wait for the marker alone.
        let hidden = if self.is_exempt { 0 } else { self.hidden };
        let (waits_until, losses) = (self.waits_until, Losses::default());
        let (node, held) = (Arc::downgrade(self.node), Mutex::new(None));
        let submission = Submission {
            restore_alert: self.call.as_ref().and_then(|_| alert.clone()),
            // A hub makes none of the checks below for this node, and does not know its timeout.
            call: self
                .call
                .filter(|_| !reads_marker && waits_until.is_none() && self.declared.len() <= most_objects),
            declared: self.declared,
            reads: self.reads,
            names: self.names,
            since: self.node.runtime.clock.now(),
            deadline: self.deadline.map(|deadline| self.node.runtime.clock.time_of(deadline)),
            id,
            permit: Some(self.node.capacity.take()),
            cancels: self.cancels,
            is_withdrawable: self.is_withdrawable,
            ignores_memory_limit: self.is_exempt && !self.heeds_memory_limit,
            brings_data: self.brings_data,
            is_rationed: self.is_rationed,
            shares_thread: self.shares_thread,
            body_type: std::any::Any::type_id(&body),
            body: Arc::new(move |tx| {
                tx.is_in_guest = may_write.is_some();
                tx.only_reads = may_write.as_ref().is_some_and(|may_write| !may_write.load(Relaxed));
                if losses.call_for_lull(tx)
                    && let Some(node) = node.upgrade()
                {
                    (node.begin_in_lull)(node, tx)?;
                }
                let check_marker = |tx: &mut Tx| {
                    let marker = read_marker_for_client(tx);
                    match marker {
                        Err(Error::Retry) => {
                            *held.lock() = node.upgrade().map(|it| it.restore_check.held.clone())
                        }
                        // It may now wait for keys of its own, which is no outage.
                        Ok(_) => *held.lock() = None,
                        Err(_) => {}
                    }
                    met_marker
                        .iter()
                        .for_each(|met| _ = met.fetch_or(matches!(marker, Ok(Some(_))), Relaxed));
                    if matches!(marker, Ok(Some(_)) | Err(Error::Restoring)) {
                        node.upgrade()
                            .inspect(|it| it.restore_check.has_seen_wall.store(marker.is_ok(), Relaxed));
                    }
                    marker
                };
                tx.at_one_moment(&losses, |tx| {
                    // It may have waited for long, and a restore may have begun since it was submitted.
                    let is_alerted = || alert.as_ref().is_some_and(Alert::is_raised);
                    let late = usize::from(!reads_marker && is_alerted());
                    if reads_marker || late > 0 {
                        let marker = check_marker(tx)?;
                        tx.flush = marker.filter(Marker::is_flush);
                        tx.walled = marker.and_then(|it| it.wall).map(Walled::new);
                    }
                    (tx.most_keys, tx.may_read_more_keys) = (most_objects + late, may_read_more_keys);
                    tx.body_type = std::any::Any::type_id(&body);
                    tx.restore_alert = if reads_marker || late > 0 { None } else { alert.clone() };
                    tx.later_splits = Some(Vec::new());
                    let settled = |tx: &mut Tx| body(tx).and_then(|value| tx.settle_tables().map(|()| value));
                    let result = tx.with_patience(waits_until, hidden + late, settled);
                    tx.restore_alert = None;
                    tx.check_keys(tx.most_keys)?;
                    if is_alerted() && !check_marker(tx).map(|marker| has_heeded(tx, marker))? {
                        return tx.start_over();
                    }
                    tx.walled.as_deref().map_or(Ok(()), Walled::check)?;
                    let value = result?;
                    tx.check_written_bytes()?;
                    if let Some(splits) = tx.later_splits.take().filter(|splits| !splits.is_empty()) {
                        split_soon(&node, splits);
                    }
                    Ok(Box::new(value) as _)
                })
            }),
            done: Box::new(move |outcome: Outcome, trace| {
                let on_pass = on_pass.filter(|(_, met_marker)| outcome.is_ok() && !met_marker.load(Relaxed));
                on_pass.into_iter().for_each(|(pass, _)| pass());
                done(outcome.map(|value| *value.downcast().expect("it came from this body")), trace);
            }),
        };
        if self.ends_flush {
            return self.node.runtime.inbox.submit_sequel(submission);
        }
        self.node.runtime.inbox.submit(match self.token {
            Some(digest) => or_first_result(self.node, with_sighting(self.node, submission, digest), digest),
            None => submission,
        });
    }
}

/// Whether the run has kept to this marker, or to the lack of one.
fn has_heeded(tx: &Tx, marker: Option<Marker>) -> bool {
    marker.filter(Marker::is_flush) == tx.flush
        && marker.and_then(|it| it.wall) == tx.walled.as_ref().map(|it| it.wall)
}

/// For a body that is about to end, and so may not submit. They queue behind it for its leaves, and may fail.
#[cold]
fn split_soon(node: &Weak<LocalNode>, splits: Vec<Split>) {
    let (Some(strong), node) = (node.upgrade(), node.clone()) else { return };
    let submit_all = move || {
        let Some(node) = node.upgrade() else { return };
        for split in splits {
            let wanted = split.wanted().iter();
            let transaction = wanted.fold(Transaction::new(&node), |it, &(part, mode)| it.part(part, mode));
            transaction.writes(split.key()).submit(move |tx| tx.run_split(&split), |_, _| {});
        }
    };
    strong.runtime.inbox.post(Input::Timer(strong.runtime.clock.now(), Box::new(submit_all)));
}

/// What a transaction declares may have grown too large to fetch since its token was used, and then its body never runs. So a second
/// transaction, with nothing declared but the receipt, has the last word on `TooLarge`.
fn or_first_result(node: &LocalNode, first: Submission, digest: [u8; 32]) -> Submission {
    let (list, inbox) = (ReceiptList::of(&digest), node.runtime.inbox.clone());
    let receipt = Want { object: node.runtime.hasher.id(list.key()), mode: Mode::Write };
    let (body, done, deadline, cancels) =
        (first.body.clone(), first.done, first.deadline, first.cancels.clone());
    let (shares_thread, since, body_type) = (first.shares_thread, first.since, first.body_type);
    let look_again = move |outcome: Outcome, trace| {
        if !matches!(outcome, Err(Error::Failed(Failure::TooLarge))) {
            return done(outcome, trace);
        }
        inbox.submit(Submission {
            since,
            call: None,
            restore_alert: None,
            declared: [receipt].into_iter().collect(),
            reads: Reads::Locked,
            names: Names::default(),
            deadline,
            id: None,
            permit: None,
            cancels,
            is_withdrawable: false,
            ignores_memory_limit: false,
            brings_data: false,
            is_rationed: false,
            shares_thread,
            body_type,
            body: Arc::new(move |tx| {
                if list.has(tx, digest)? {
                    return body(tx);
                }
                // A restore may have yet to write the receipt.
                read_marker_for_client(tx).and(Err(Failure::TooLarge.into()))
            }),
            done: Box::new(move |outcome, _| done(outcome, trace)),
        });
    };
    Submission { done: Box::new(look_again), ..first }
}
