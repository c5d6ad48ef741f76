//! The one judge of expiry. One state and one [moment](super::moment) explain all that a run sees, whatever becomes of it.
//!
//! **A key is alive** if it has yet to expire at the run's moment, which then cannot pass that expiry. Objects that come
//! later than that may show a later write, so the run starts over before its body sees them.
//!
//! **A key is gone** only once that is *verified*, since a value may be of any age, and a renewal may be under way. The
//! run holds the key for writing, and is confirmed after the expiry. Then it deletes the key, or has its hub do that if
//! it may not write. It has the expired keys that it declared for writing before the body is called, so none makes it stray.
//! A Redis job shows nothing before its writes are committed, so there the commit of the deletion verifies it.
//!
//! Invariant: no key is verified or deleted here before the clock has passed its expiry, whatever moment a body brings.
//!
//! Under the priority token a body must not go on starting over. So it then waits for the keys that are about to expire. If it
//! still loses, its node stops all other writers for its next run, to which no object is news.

use super::appraisal::without_expired;
use super::moment::Moment;
use super::tx::{Intent, Tx};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::{self, Key};
use crate::error::Result;
use harbor_core::client::{Mode, Step, Want, Wants};
use harbor_core::memory::LONG_PAST;
use harbor_core::planted::Bug;
use harbor_core::{ObjectId, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A run may wait for so many milliseconds in all, which count against its time limit.
const LEAD: i64 = 1000;
/// A transaction gets a snapshot with no expired key once it has lost so many runs to them, having discovered so many objects.
const LOSSES_BEFORE_LULL: usize = 2;
const DISCOVERIES_BEFORE_LULL: usize = 32;

/// What expiry has cost a transaction's runs so far.
#[derive(Default)]
pub(crate) struct Losses {
    was_behind: AtomicBool,
    runs: AtomicUsize,
    discoveries: AtomicUsize,
}

impl Losses {
    /// If so, it counts afresh.
    pub fn call_for_lull(&self, tx: &Tx) -> bool {
        let calls = self.runs.load(Relaxed) >= LOSSES_BEFORE_LULL
            && self.discoveries.load(Relaxed) >= DISCOVERIES_BEFORE_LULL
            && !tx.handle.has_token();
        if calls {
            self.runs.store(0, Relaxed);
        }
        calls
    }
}

impl Tx {
    /// Runs a whole body.
    pub(crate) fn at_one_moment<T>(
        &mut self,
        losses: &Losses,
        body: impl FnOnce(&mut Tx) -> Result<T>,
    ) -> Result<T> {
        let outwaits = losses.was_behind.load(Relaxed) && self.handle.has_token();
        if outwaits || !self.was_given_only_plain_buckets() {
            self.prepare_for_expiries(outwaits)?;
        }
        let (given, result) = (self.object_count(), body(self));
        if self.is_abandoned() {
            let is_behind = self.expiry.moment.is_behind(self.discovered_at);
            losses.was_behind.fetch_or(is_behind, Relaxed);
            losses.runs.fetch_add((is_behind || self.expiry.has_suspected).into(), Relaxed);
            losses.discoveries.fetch_add(self.object_count().saturating_sub(given), Relaxed);
        }
        result
    }

    #[inline(never)]
    fn prepare_for_expiries(&mut self, outwaits: bool) -> Result<()> {
        if outwaits {
            self.upgrade(i64::MAX)?;
            self.expiry.horizon = self.time() + LEAD;
            return Ok(());
        }
        let first = self.upgrade(self.time())?;
        // More may expire during each trip, so the second is for all that can.
        if !first.is_empty() && self.expiring_before(self.time()).any(|object| !first.contains(&object)) {
            self.upgrade(i64::MAX)?;
        }
        Ok(())
    }

    /// Before the body: gives up what it holds, and after `pause` takes a snapshot in which it can read on.
    pub(crate) fn take_snapshot(&mut self, pause: Duration) -> Result<()> {
        self.pause(|_| Step::Snapshot { pause }, iter::empty())
    }

    /// Before the body: that snapshot is known to have no write later than `time`.
    pub(crate) fn date_snapshot(&mut self, time: i64) {
        // It may have been granted a turn instead.
        if let Some(snapshot_at) = &mut self.snapshot_at {
            (*snapshot_at, self.discovered_at) = (time, time);
            self.expiry.moment = Moment::new(time, Duration::ZERO);
        }
    }

    /// Like [`Tx::get_stored`], but a key that has expired at `moment` is deleted, and missing. For a body that keeps
    /// its own moments, repeats its work when one is behind, and shows nothing before it has committed or confirmed.
    ///
    /// That deletion outlasts a rollback. So if `moment` is ahead of the clock, a key that expires in between is returned.
    #[doc(hidden)]
    pub fn get_unexpired(&mut self, key: &[u8], moment: &mut Moment) -> Result<Option<(Envelope, Bytes)>> {
        let stored = self.unexpired(Key::plain(&key), Intent::Known(Mode::Read), Some(moment));
        self.expiry.brought_until = moment.stands_until();
        stored
    }

    /// The same, at the run's moment unless it is given another.
    #[inline(always)]
    pub(super) fn unexpired(
        &mut self,
        key: Key,
        intent: Intent,
        mut moment: Option<&mut Moment>,
    ) -> Result<Option<(Envelope, Bytes)>> {
        loop {
            let first_reads = self.first_reads;
            let stored = self.read_for(key, intent)?;
            let Some((Envelope { expires: Some(expires), kind, .. }, _)) = stored else { return Ok(stored) };
            // To the library a placeholder is missing at any time.
            if kind == Kind::Placeholder && moment.is_none() {
                return Ok(stored);
            }
            let (has_expired, now) = match &mut moment {
                Some(moment) => {
                    (moment.is_past(self.discovered_at, Some(expires)), moment.roughly(self.discovered_at))
                }
                None => (self.has_expired(key, expires)?, self.time()),
            };
            if !has_expired || !self.has_clock_passed(expires) {
                return Ok(stored);
            }
            let commit_verifies = moment.is_some() && !self.only_reads;
            if commit_verifies || self.is_gone(key, expires)? {
                return self.delete_expired(key, expires).map(|()| None);
            }
            // The body has not seen it, so the run stands though it has been renewed or deleted.
            if self.first_reads != first_reads {
                self.unread(key);
            }
            let error = self.verify(key, now)?;
            moment.iter_mut().for_each(|moment| moment.set_back(error));
        }
    }

    /// Deletes a key or a placeholder that is past its time. It tells the body nothing, so the commit is proof enough.
    pub(crate) fn expire(&mut self, key: Key) -> Result<()> {
        match self.read(key, Mode::Write)? {
            Some((envelope, _)) if envelope.has_expired(self.time()) => self.write(key, None),
            _ => Ok(()),
        }
    }

    /// The same for keys that were declared for writing, in any run. Returns the time that it has gone by.
    pub(crate) fn expire_all(&mut self, keys: &[Vec<u8>]) -> Result<i64> {
        match self.only_reads {
            true => self.confirm_expiries(Wants::new(), self.time()).map(drop)?,
            false => keys.iter().try_for_each(|key| self.expire(Key::plain(key)))?,
        }
        Ok(self.time())
    }

    /// Call it whenever the run has been handed objects, before its body goes on.
    pub(super) fn check_moment(&mut self) -> Result<()> {
        let is_behind = self.expiry.moment.is_behind(self.discovered_at);
        if is_behind && !Bug::RunOnBehindTheTime.is(self.expiry.planted) { self.start_over() } else { Ok(()) }
    }

    /// The node may yet have to get the run's objects again, and the body would not know.
    pub(super) fn limit_standing(&self) {
        self.handle.limit_standing(self.expiry.moment.stands_until());
    }

    /// What it asks for may be found too large only later.
    pub(super) fn limit_need(&self) {
        self.handle
            .needs_until
            .store(self.expiry.moment.stands_until().min(self.expiry.brought_until), Relaxed);
    }

    /// Where the run's moment is now.
    pub(super) fn time(&self) -> i64 {
        self.expiry.moment.roughly(self.discovered_at)
    }

    /// A rollback that leaves even the keys that it has found expired.
    pub(super) fn write_nothing(&mut self) {
        self.expiry.met.clear();
        self.rollback();
    }

    /// For after a rollback: a body that fails may still tell its caller that a key was gone.
    pub(super) fn delete_expired_again(&mut self) {
        let met = std::mem::take(&mut self.expiry.met);
        for (name, expires) in &met {
            let key = Key::plain(name);
            let is_met =
                |envelope: Envelope| envelope.expires.is_some_and(|at| at == *expires || at == LONG_PAST);
            // These fail only if the run is abandoned.
            if matches!(self.read(key, Mode::Write), Ok(Some((envelope, _))) if is_met(envelope)) {
                _ = self.delete_met(key);
            }
        }
        // Even one that has been written since: the next rollback may undo that.
        self.expiry.met = met;
    }

    /// The writes that end the keys that it has found expired, whatever the clocks say, and change nothing else.
    pub(super) fn expiries_to_commit(&self) -> Result<Vec<(ObjectId, Value)>> {
        let mut writes = BTreeMap::new();
        for (name, expires) in &self.expiry.met {
            let key = Key::plain(name);
            let (id, given) = self.given(key);
            let bucket: &Value = writes.get(&id).unwrap_or(&given);
            if expiry_in(bucket, key)? == Some(*expires) {
                writes.extend(without_expired(bucket, key)?.map(|rest| (id, self.hasher.mended(id, &rest))));
            }
        }
        Ok(writes.into_iter().collect())
    }

    /// Before the body: takes the objects that expire before `time` for writing, and returns them.
    fn upgrade(&mut self, time: i64) -> Result<BTreeSet<ObjectId>> {
        let objects = BTreeSet::from_iter(self.expiring_before(time));
        if !objects.is_empty() {
            self.pause(|_| Step::Upgrade(for_writing(&objects)), iter::empty())?;
        }
        Ok(objects)
    }

    fn expiring_before(&self, time: i64) -> impl Iterator<Item = ObjectId> {
        self.expiries().filter_map(move |(object, at, is_value)| (is_value && at < time).then_some(object))
    }

    /// By the run's moment, if the value that it has is current.
    fn has_expired(&mut self, key: Key, expires: i64) -> Result<bool> {
        if !self.expiry.granted.is_empty() && self.expiry.granted.contains(&(self.given(key).0, expires)) {
            return Ok(false);
        }
        if (self.time()..self.expiry.horizon.min(self.expiry.moment.stands_until())).contains(&expires) {
            self.outwait(expires)?;
        }
        let has_expired = self.expiry.moment.is_past(self.discovered_at, Some(expires));
        self.expiry.has_suspected |= has_expired;
        if !has_expired {
            // A key's expiry is a change that nobody need write.
            let left = expires.saturating_sub(self.unix_millis()).max(0);
            self.wake_after(Duration::from_millis(left.unsigned_abs() + 1));
        }
        Ok(has_expired)
    }

    /// Waits for the keys at hand that expire within `lead`.
    pub(crate) fn outwait_expiries(&mut self, lead: Duration) -> Result<()> {
        let soon = self.time()..self.time() + lead.as_millis() as i64;
        let last = self.expiries().map(|(_, at, _)| at).filter(|at| soon.contains(at)).max();
        last.map_or(Ok(()), |expires| self.outwait(expires))
    }

    fn outwait(&mut self, expires: i64) -> Result<()> {
        while self.unix_millis() <= expires {
            self.check()?;
            std::thread::sleep(Duration::from_millis(1));
        }
        self.expiry.moment.advance(self.unix_millis());
        Ok(())
    }

    /// The run's own moment is an earlier reading of the clock.
    fn has_clock_passed(&self, time: i64) -> bool {
        time < self.time() || time < self.unix_millis()
    }

    /// For a key that is past its time.
    fn is_gone(&self, key: Key, expires: i64) -> Result<bool> {
        let (id, given) = self.given(key);
        let is_its_own_write = expiry_in(&given, key)? != Some(expires);
        Ok(expires <= LONG_PAST
            || is_its_own_write
            || self.expiry.verified.contains(&(id, expires))
            || Bug::TrustOldExpiry.is(self.expiry.planted))
    }

    fn delete_expired(&mut self, key: Key, expires: i64) -> Result<()> {
        if self.only_reads {
            return Ok(());
        }
        self.expiry.met.push((key.name.into(), expires));
        self.delete_met(key)
    }

    /// That is no write of the body's.
    fn delete_met(&mut self, key: Key) -> Result<()> {
        let may_read_more_keys = self.may_read_more_keys;
        self.write(key, None).map(|()| self.may_read_more_keys = may_read_more_keys)
    }

    /// Verifies this key, and all others at hand that have expired by `now`. Returns how far it has set the clock back.
    #[cold]
    fn verify(&mut self, key: Key, now: i64) -> Result<i64> {
        // As before the body, the second trip is for all that can expire.
        let before = if self.expiry.verified.is_empty() { now } else { i64::MAX };
        let objects = BTreeSet::from_iter(self.expiring_before(before).chain([self.given(key).0]));
        let error = self.confirm_expiries(for_writing(&objects), now)?;
        let ended = self.expiries().filter(|(object, at, _)| *at < now - error && objects.contains(object));
        let ended = Vec::from_iter(ended.map(|(object, at, _)| (object, at)));
        self.expiry.verified.extend(ended);
        Ok(error)
    }

    fn confirm_expiries(&mut self, wants: Wants, now: i64) -> Result<i64> {
        let confirm = |tx: &mut Tx, expire_before| {
            let step = |tx: &Tx| Step::Verify { read: tx.read_so_far(), wants: wants.clone(), expire_before };
            tx.pause(step, iter::empty())
        };
        confirm(self, None)?;
        if !self.only_reads {
            return Ok(0);
        }
        // Only now, or a hub that has been replaced would show other runs the deletion of a key that was renewed.
        confirm(self, Some(now))?;
        let error = now - self.handle.expired_before().min(now);
        self.expiry.clock_error += error;
        self.expiry.moment.set_back(error);
        self.discovered_at = self.discovered_at.saturating_sub(error);
        self.expiry.horizon = self.expiry.horizon.saturating_sub(error);
        Ok(error)
    }
}

fn expiry_in(bucket: &[u8], key: Key) -> Result<Option<i64>> {
    Ok(keys::find(bucket, key)?.and_then(|(envelope, _)| envelope.expires))
}

fn for_writing(objects: &BTreeSet<ObjectId>) -> Wants {
    objects.iter().map(|&object| Want { object, mode: Mode::Write }).collect()
}
