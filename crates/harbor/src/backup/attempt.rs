//! One attempt to load a backup. Its steps keep nothing in memory, so each may be taken on any node, and repeated.
//!
//! A restore is far too large for one transaction. So it first writes a hidden key, the [`Marker`], and removes it
//! last. The marker is as durable as the data, and while it is there
//! [no node lets a client in](crate::api::restore_check), or none within its [`Wall`]. Every step checks it, in the same transaction.
//!
//! So a restore that has begun must be able to finish: its transactions are split to fit, and pass the memory limit.
//! Full disks refuse its data, but not its end.

use super::existing::{RestoreMode, clear, clear_prefix, count_live, pages_within, stored_pages};
use super::file::Contents;
use super::held_back;
use super::order::RestoreOrder;
use super::orphans::delete_orphans;
use super::subject::RestoreSubject;
use super::taken;
use crate::api::ageing::undated;
use crate::api::own_keys::{FINISHED, FIRST_SIGHTING, OWN_KEYS, RESTORED, TAKEN};
use crate::api::receipts::{Restoring, holds_receipts, withhold};
use crate::api::restore_check::{MARKER, read_marker};
use crate::api::shutting_out::announce;
use crate::api::sighting::first_sighting;
use crate::api::stamp::Stamp;
use crate::api::{Entry, Harbor, in_batches};
use crate::body::Tx;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::{REDIS_SCRIPTS, unless_spoiled};
use crate::encoding::marker::{Marker, Phase};
use crate::error::{Error, Result};
use crate::tree::{garbage, id_of};
use harbor_core::client::{Failure, Mode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// That of its marker.
    salt: u64,
    /// Whether the cluster is known to have held no key when the loading began, or none with the backup's prefix.
    pub began_empty: bool,
}

/// Why a backup should not be restored into a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// It holds keys already. One that has expired counts until it is swept.
    #[error("the cluster already holds keys, and a mixture would be no state that ever existed")]
    Keys,
    /// The restore of another backup is unfinished, or has ended and may have left tokens.
    #[error(
        "the cluster already holds part of another backup, and a mixture would be no state that ever existed"
    )]
    AnotherRestore,
    /// The backup is larger than `memory_limit_mb` on all homes together.
    #[error(
        "the backup holds {needed_mb} MiB, and memory_limit_mb leaves room for {} ({limit_mb} on each home)",
        limit_mb * homes
    )]
    MemoryLimit { needed_mb: u64, limit_mb: u64, homes: u64 },
}

/// A restore must ask for a view.
fn refuse_in_guest(harbor: &Harbor) -> Result<()> {
    if harbor.node().guest.is_some() {
        return Err(Error::Config(
            "a guest cannot restore a backup, or abort that; use `harbor restore`, or a member".into(),
        ));
    }
    Ok(())
}

/// What stands in the way of a backup. Only in one `mode` does data that the cluster already holds.
pub(crate) fn obstacle(harbor: &Harbor, contents: Contents, mode: RestoreMode) -> Result<Option<Obstacle>> {
    refuse_in_guest(harbor)?;
    harbor.runtime().view().ok_or(Failure::Unavailable)?;
    let lack = match lack_of_memory(harbor, contents.bytes.saturating_add(contents.overhead)) {
        // It did fit when it began, and clients are shut out until it ends.
        Some(_) if unfinished(harbor)? == Some(contents.id) => None,
        lack => lack,
    };
    match lack {
        None if mode == RestoreMode::IntoEmpty => match unfinished(harbor)? {
            Some(backup) => Ok((backup != contents.id).then_some(Obstacle::AnotherRestore)),
            None => stored_obstacle(harbor, contents.id),
        },
        obstacle => Ok(obstacle),
    }
}

/// The id of the backup whose restore has begun and not ended.
pub(crate) fn unfinished(harbor: &Harbor) -> Result<Option<u64>> {
    Ok(Marker::transaction(harbor, Mode::Read).run(read_marker)?.map(|marker| marker.backup))
}

/// Lets clients in to what an unfinished restore has written. Returns whether there was one.
pub(crate) fn abort(harbor: &Harbor, order: RestoreOrder) -> Result<bool> {
    refuse_in_guest(harbor)?;
    let stopped = Marker::transaction(harbor, Mode::Write).run(move |tx| {
        let found = read_marker(tx)?;
        let met_a_restore = order.take(tx, found.is_some())?.met_a_restore;
        let Some(marker) = found else { return Ok((met_a_restore, None)) };
        marker.end_loading(tx)?;
        let aborting = match marker.phase {
            Phase::Closing | Phase::ClosingToClear => tx.write(MARKER, None).map(|()| None),
            _ => Marker { phase: Phase::Aborting, wall: None, ..marker }.write(tx).map(Some),
        };
        Ok((true, aborting?))
    });
    let (met_a_restore, aborting) = stopped?;
    if let Some(marker) = aborting {
        delete_orphans(harbor, marker)?;
        if marker.advance(harbor, None)?.is_some() {
            return Err(Error::RestoreEnded);
        }
    }
    Ok(met_a_restore)
}

/// Takes out the roots of large collections. They are to be written after all other keys, so that however the restore ends,
/// no root lacks a part.
pub(crate) fn take_roots(entries: &mut Vec<Entry>) -> Vec<Entry> {
    entries.extract_if(.., |entry| id_of(entry.envelope.kind, &entry.value).is_some()).collect()
}

/// Takes out the receipts. They are to be written [`withheld`] before all else, and as they
/// are after the roots.
pub(crate) fn take_receipts(entries: &mut Vec<Entry>) -> Vec<Entry> {
    entries.extract_if(.., |entry| holds_receipts(entry.as_key())).collect()
}

pub(crate) fn withheld(entry: &Entry) -> Entry {
    match withhold(entry.as_key(), entry.envelope, &entry.value) {
        Some((envelope, value)) => Entry { key: entry.key.clone(), hidden: entry.hidden, envelope, value },
        None => entry.clone(),
    }
}

impl Attempt {
    /// Shuts clients out, of all keys or of the prefix. An unfinished attempt at the same backup goes on, unless only one of the two deletes keys.
    ///
    /// A backup of one prefix takes the place of none with other keys, which it would leave half written.
    pub fn begin(
        harbor: &Harbor,
        (backup, subject): (u64, &RestoreSubject),
        mode: RestoreMode,
        order: RestoreOrder,
    ) -> Result<Result<Attempt, Obstacle>> {
        refuse_in_guest(harbor)?;
        let (prefix, subject) = (subject.prefix.as_deref(), subject.clone());
        let claim = move |tx: &mut Tx| claim(tx, (backup, &subject), mode, order);
        let salt = match Marker::transaction(harbor, Mode::Write).bringing_data().run(claim)? {
            Ok(salt) => salt,
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        announce(harbor)?;
        // Once this has committed, the views before the announcement are over.
        let mut marker = Marker::transaction(harbor, Mode::Write).run(read_marker)?;
        let closing = marker.filter(|it| (it.salt, it.phase) == (salt, Phase::ClosingToClear));
        if let Some(closing) = closing {
            marker = closing.advance(harbor, Some(Phase::Clearing))?;
        }
        let marker = marker.filter(|marker| marker.salt == salt).ok_or(Error::RestoreEnded)?;
        let (mut obstacle, mut began_empty) = (None, mode == RestoreMode::Exact);
        match marker.phase {
            // A client, or a whole restore, may have written since `obstacle` looked.
            Phase::Closing if mode == RestoreMode::IntoEmpty => {
                (obstacle, began_empty) = (stored_obstacle(harbor, backup)?, true)
            }
            Phase::Closing | Phase::Loading => {}
            Phase::Replacing => delete_orphans(harbor, marker)?,
            Phase::Clearing => match prefix {
                None => clear(harbor, marker)?,
                // Only an attempt that has taken another's place can meet orphans.
                Some(prefix) if marker.wall.is_some() => clear_prefix(harbor, marker, prefix)?,
                Some(prefix) => {
                    clear_prefix(harbor, marker, prefix).and_then(|()| delete_orphans(harbor, marker))?
                }
            },
            _ => return Err(Error::RestoreEnded),
        }
        match marker.advance(harbor, obstacle.is_none().then_some(Phase::Loading))? {
            Some(now) if (now.salt, now.phase) == (salt, Phase::Loading) => {
                Ok(Ok(Attempt { salt, began_empty }))
            }
            None => obstacle.map(Err).ok_or(Error::RestoreEnded),
            _ => Err(Error::RestoreEnded),
        }
    }

    /// It fails once the attempt is over, so that a late repeat cannot undo a client's write.
    pub fn write(self, harbor: &Harbor, mut entries: Vec<Entry>) -> Result<()> {
        let salt = self.salt;
        // A backup of format 26 or 27 may hold the last order.
        entries.retain(|entry| !OWN_KEYS.contains(&entry.as_key()));
        for entry in &mut entries {
            if let Some((part, value)) =
                garbage::salted(entry.as_key(), entry.envelope.kind, &entry.value, salt)
            {
                part.into_iter().for_each(|part| entry.key = part.key().name.into());
                entry.value = value.to_vec();
            }
        }
        let written = in_batches(&entries, |batch| {
            let mut transaction = Marker::transaction(harbor, Mode::Read).bringing_data();
            batch.iter().for_each(|entry| transaction.declare(entry.as_key(), Mode::Write));
            let has_receipts = batch.iter().any(|entry| holds_receipts(entry.as_key()));
            if has_receipts {
                transaction.declare(TAKEN, Mode::Read);
            }
            let sighter = harbor.node().sighter().filter(|_| has_receipts);
            sighter.inspect(|_| transaction.declare(FIRST_SIGHTING, Mode::Read));
            transaction.run(move |tx| {
                let backup = Marker::loading(tx, salt)?.backup;
                let is_of_this_cluster = has_receipts && taken::is_listed(tx, backup)?;
                sighter.map(|stamper| first_sighting(tx, stamper)).transpose()?;
                let restoring = Restoring { stamp: Stamp::of_restore(salt), is_of_this_cluster, sighter };
                batch.iter().map(|entry| self.write_entry(tx, entry, restoring)).collect()
            })
        });
        written.map(drop)
    }

    /// An entry that has expired replaces no key that outlasts it, and nor does a script.
    fn write_entry(self, tx: &mut Tx, entry: &Entry, restoring: Restoring) -> Result<()> {
        // A backup of format 29 may have marks.
        let key = entry.as_key();
        let (envelope, ref value) = undated(key, Envelope { mark: None, ..entry.envelope }, &entry.value);
        let kept = match tx.read(key, Mode::Write) {
            Err(Error::Encoding { .. }) => tx.write(key, None).map(|()| None)?,
            read => {
                read?.map(|(kept, _)| undated(key, kept, &[]).0).filter(|kept| kept.kind != Kind::Placeholder)
            }
        };
        let end = |envelope: Envelope| envelope.expires.unwrap_or(i64::MAX);
        let is_script = !key.hidden && key.name.starts_with(REDIS_SCRIPTS);
        if kept.is_some_and(|kept| end(kept) > end(envelope))
            && (is_script || self.drop_if_expired(tx, entry)?)
        {
            return Ok(());
        }
        restoring.write(tx, key, envelope, value)
    }

    /// A large collection's parts become garbage. So the marker keeps the verdict, or a repeat of this step on a slower
    /// clock would write their root.
    fn drop_if_expired(self, tx: &mut Tx, Entry { envelope, value, .. }: &Entry) -> Result<bool> {
        let marker = Marker::loading(tx, self.salt)?;
        let time = marker.time.max(tx.unix_millis());
        if let Some(id) = id_of(envelope.kind, value).filter(|_| envelope.has_expired(time)) {
            garbage::add_collection(tx, id)?;
            if !envelope.has_expired(marker.time) {
                Marker { time, ..marker }.write(tx)?;
            }
        }
        Ok(envelope.has_expired(time))
    }

    /// Changes the list of keys that are [held back](held_back), and returns it. It too fails once the attempt is over.
    pub fn list_held_back(
        self,
        harbor: &Harbor,
        add: BTreeSet<u64>,
        written: BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>> {
        Marker::transaction(harbor, Mode::Read).run(move |tx| {
            Marker::loading(tx, self.salt)?;
            let listed = &(&held_back::listed(tx)? | &add) - &written;
            held_back::list(tx, &listed).map(|()| listed)
        })
    }

    /// How many of the user's keys the cluster holds, with the backup's prefix, that have not expired at that Unix time.
    pub fn count_live(self, harbor: &Harbor, time: i64) -> Result<u64> {
        let count = match RestoreSubject::unfinished(harbor)?.and_then(|subject| subject.prefix) {
            Some(prefix) => count_live(pages_within(harbor, &prefix), time)?,
            None => count_live(stored_pages(harbor), time)?,
        };
        Marker::transaction(harbor, Mode::Read).run(move |tx| Marker::loading(tx, self.salt).map(|_| count))
    }

    /// Lets clients in. For whoever has written all of the backup. If `may_repeat`, a repeat succeeds too.
    pub fn finish(self, harbor: &Harbor, may_repeat: bool) -> Result<()> {
        let salt = self.salt;
        Marker::transaction(harbor, Mode::Write).run(move |tx| {
            // A token would outlast a flush, and stand in the way of the next backup.
            if may_repeat {
                let last = unless_spoiled(tx.read(FINISHED, Mode::Write))?;
                if last.is_some_and(|(_, last)| last[..] == salt.to_le_bytes()) {
                    return Ok(());
                }
                tx.write(FINISHED, Some((Envelope::default(), &salt.to_le_bytes())))?;
            }
            Marker::loading(tx, salt)?.end_loading(tx)?;
            tx.write(MARKER, None)
        })
    }
}

/// Writes the marker of a new attempt, unless the unfinished one is to go on. Returns the salt of either.
fn claim(
    tx: &mut Tx,
    (backup, subject): (u64, &RestoreSubject),
    mode: RestoreMode,
    order: RestoreOrder,
) -> Result<Result<u64, Obstacle>> {
    let (found, is_exact) = (read_marker(tx)?, mode == RestoreMode::Exact);
    let clears = |marker: Marker| matches!(marker.phase, Phase::ClosingToClear | Phase::Clearing);
    let earlier = found.map(|marker| RestoreSubject::of(tx, marker)).transpose()?;
    let has_same_keys = earlier.is_none_or(|earlier| earlier.prefix == subject.prefix);
    let is_same = |it: Marker| it.backup == backup && has_same_keys;
    match found.filter(|_| mode == RestoreMode::IntoEmpty) {
        _ if subject.prefix.is_some() && !has_same_keys => return Ok(Err(Obstacle::AnotherRestore)),
        Some(other) if !is_same(other) => return Ok(Err(Obstacle::AnotherRestore)),
        Some(same) if clears(same) => return Ok(Err(Obstacle::Keys)),
        _ => {}
    }
    let is_new = order.take(tx, found.is_some())?.is_new;
    // A marker that is loading does not say whether the cluster was cleared first. So an exact restore begins anew,
    // unless its own order wrote that marker, and this is a copy of that order.
    let goes_on =
        |it: Marker| is_same(it) && it.phase != Phase::Aborting && (clears(it) == is_exact || !is_new);
    let (closing, replacing) =
        if is_exact { (Phase::ClosingToClear, Phase::Clearing) } else { (Phase::Closing, Phase::Replacing) };
    let phase = match found {
        None if is_new => closing,
        None => return Err(Error::RestoreEnded),
        Some(same) if goes_on(same) => return Ok(Ok(same.salt)),
        Some(other) if matches!(other.phase, Phase::Closing | Phase::ClosingToClear) => closing,
        Some(other) => other.end_loading(tx).map(|()| replacing)?,
    };
    let wall = subject.wall().filter(|_| phase == closing);
    let marker = Marker { backup, salt: tx.random().max(1), phase, time: 0, wall }.write(tx)?;
    subject.write(tx, marker).map(|()| Ok(marker.salt))
}

/// Only the backup counts. How much of the present data it would replace is not known until it has.
fn lack_of_memory(harbor: &Harbor, bytes: u64) -> Option<Obstacle> {
    let (needed_mb, limit_mb) = (bytes.div_ceil(1 << 20), harbor.config().settings.memory_limit_mb?);
    let view = harbor.runtime().view()?;
    let homes = view.homes_for(bytes, harbor.config().settings.spread_from());
    let lack = Obstacle::MemoryLimit { needed_mb, limit_mb, homes: homes as u64 };
    (needed_mb as f64 > limit_mb as f64 * homes).then_some(lack)
}

/// A key counts until it is deleted, for this node's clock may be alone in taking it for expired.
/// Tokens count only after a restore of another backup, which may have left some whose writes never happened here.
fn stored_obstacle(harbor: &Harbor, backup: u64) -> Result<Option<Obstacle>> {
    let (mut had_another, mut has_tokens) = (false, false);
    let is_key = |entry: &Entry| entry.is_users() && entry.envelope.kind != Kind::Placeholder;
    for page in stored_pages(harbor) {
        let page = page?;
        if page.iter().any(is_key) {
            return Ok(Some(Obstacle::Keys));
        }
        had_another |=
            page.iter().any(|entry| entry.as_key() == RESTORED && entry.value != backup.to_le_bytes());
        has_tokens |= page.iter().any(|entry| holds_receipts(entry.as_key()));
    }
    Ok((had_another && has_tokens).then_some(Obstacle::AnotherRestore))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_seems_to_have_expired_is_an_obstacle_for_as_long_as_it_is_stored() {
        let dir = tempfile::tempdir().unwrap();
        let node = Harbor::open(dir.path()).unwrap();
        // Nothing is swept during a restore.
        let attempt =
            Attempt::begin(&node, (1, &Default::default()), RestoreMode::IntoEmpty, RestoreOrder::new(None))
                .unwrap()
                .unwrap();
        let envelope = Envelope { expires: Some(1), ..Envelope::default() };
        let lease = Entry { key: "lease".into(), value: Vec::new(), envelope, hidden: false };
        attempt.write(&node, vec![lease]).unwrap();
        assert_eq!(stored_obstacle(&node, 1).unwrap(), Some(Obstacle::Keys));
    }

    #[cfg(feature = "simulation")]
    #[test]
    fn a_repeat_on_a_slower_clock_writes_no_root_whose_parts_are_garbage() {
        let dir = tempfile::tempdir().unwrap();
        let node = Harbor::open(dir.path()).unwrap();
        node.atomically(|tx| (0..5000).try_for_each(|n| crate::Queue::<u32>::new("ships").push_back(tx, &n)))
            .unwrap();
        let mut root = take_roots(&mut node.admin().backup().flat_map(Result::unwrap).collect()).remove(0);
        root.envelope.expires = Some(1 << 50);
        node.atomically(|tx| tx.set_raw("ships", "new")).unwrap();
        let attempt =
            Attempt::begin(&node, (1, &Default::default()), RestoreMode::Overwrite, RestoreOrder::new(None))
                .unwrap()
                .unwrap();
        for now in [1 << 51, 1 << 49] {
            let root = root.clone();
            let written = Marker::transaction(&node, Mode::Read).run(move |tx| {
                tx.simulate(move || now, fastrand::Rng::new());
                let restoring = Restoring {
                    stamp: Stamp::of_restore(attempt.salt),
                    is_of_this_cluster: false,
                    sighter: None,
                };
                attempt.write_entry(tx, &root, restoring)
            });
            written.unwrap();
        }
        attempt.finish(&node, false).unwrap();
        assert_eq!(node.atomically(|tx| tx.get_raw("ships")).unwrap().as_deref(), Some(&b"new"[..]));
    }
}
