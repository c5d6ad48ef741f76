//! What a restore does about the data that the cluster already holds: it refuses, keeps and counts it, or deletes it.

use super::orphans::delete_orphans;
use crate::api::own_keys::{OWN_KEYS, RESTORED};
use crate::api::receipts::{holds_receipts, withhold, write_spilling};
use crate::api::restore_check::read_marker;
use crate::api::scan::Listing;
use crate::api::{Entry, Harbor, Page, in_batches};
use crate::body::Tx;
use crate::encoding::database::Database;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::{Key, unless_spoiled};
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use crate::tree::PartId;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

const PAGE: usize = 4000;
/// The homes send only the keys that have the prefix, and its clients are shut out until they have looked at all.
const PREFIX_PAGE: usize = 64_000;

/// What a restore does if the cluster is not empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreMode {
    /// It is refused, and changes nothing.
    IntoEmpty,
    /// The keys that the backup lacks stay, and so do scripts and tokens. The result may be no state that ever existed.
    Overwrite,
    /// It first deletes every key, script and token. The cluster then holds the backup's state, and nothing else.
    /// For an excerpt of [one prefix](super::Excerpt::only), it deletes only the keys with that.
    Exact,
}

impl RestoreMode {
    pub(crate) fn overwriting(overwrite: bool) -> RestoreMode {
        if overwrite { RestoreMode::Overwrite } else { RestoreMode::IntoEmpty }
    }
}

/// How many are the user's, and have not expired at that Unix time. The same count of the file and of the cluster
/// differs by the keys that were kept.
pub(super) fn count_live(pages: impl Iterator<Item = Result<Vec<Entry>>>, time: i64) -> Result<u64> {
    let is_live = |entry: &&Entry| {
        entry.is_users() && entry.envelope.kind != Kind::Placeholder && !entry.envelope.has_expired(time)
    };
    pages.map(|page| Ok(page?.iter().filter(is_live).count() as u64)).sum()
}

/// All that the cluster stores, even if it is half restored. A change of view does not end this walk.
pub(super) fn stored_pages(harbor: &Harbor) -> impl Iterator<Item = Result<Vec<Entry>>> {
    walk(|cursor| harbor.live_page(cursor, PAGE, Listing::Everything))
}

/// The same, for the keys of database 0 with a prefix.
pub(super) fn pages_within(harbor: &Harbor, prefix: &[u8]) -> impl Iterator<Item = Result<Vec<Entry>>> {
    let is_within =
        move |entry: &Entry| entry.as_key().is_in(Database::SHARED) && entry.key.starts_with(prefix);
    let pages = walk(move |cursor| harbor.stored_page(prefix, cursor, PREFIX_PAGE));
    pages.map(move |page| Ok(page?.into_iter().filter(is_within).collect()))
}

fn walk(page_from: impl Fn(u64) -> Result<Page>) -> impl Iterator<Item = Result<Vec<Entry>>> {
    let mut next = Some(0);
    std::iter::from_fn(move || {
        let page = page_from(next.take()?);
        Some(page.inspect(|page| next = page.cursor).map(|page| page.entries))
    })
}

/// Deletes all that a backup could hold. It stops early if the marker changes.
///
/// An abort may come between any two steps. So tokens lose their results before the first key goes, or one would vouch for
/// a write that is gone. They go after the last key, or a write that is still there could be applied again. And parts go after the last root, or a collection would be left broken.
pub(super) fn clear(harbor: &Harbor, clearing: Marker) -> Result<()> {
    let is_key = |key: Key| !OWN_KEYS.contains(&key) && !holds_receipts(key) && PartId::of(key).is_none();
    let cleared = change_among(harbor, clearing, stored_pages(harbor), holds_receipts, withhold_results)
        .and_then(|()| delete_all(harbor, clearing, is_key))
        .and_then(|()| delete_all(harbor, clearing, |key| holds_receipts(key) || key == RESTORED))
        .and_then(|()| delete_orphans(harbor, clearing));
    unless_ended(cleared)
}

/// Deletes the keys of database 0 with a prefix, and leaves their parts to the collector. It too stops early.
pub(super) fn clear_prefix(harbor: &Harbor, clearing: Marker, prefix: &[u8]) -> Result<()> {
    unless_ended(change_among(harbor, clearing, pages_within(harbor, prefix), |_| true, delete))
}

fn delete(tx: &mut Tx, key: Key) -> Result<()> {
    tx.write(key, None)
}

fn withhold_results(tx: &mut Tx, key: Key) -> Result<()> {
    let stored = unless_spoiled(tx.read(key, Mode::Write))?;
    let withheld = stored.and_then(|(envelope, value)| withhold(key, envelope, &value));
    withheld.map_or(Ok(()), |(envelope, value)| write_spilling(tx, key, envelope, &value))
}

fn unless_ended(cleared: Result<()>) -> Result<()> {
    if matches!(cleared, Err(Error::RestoreEnded)) { Ok(()) } else { cleared }
}

fn delete_all(harbor: &Harbor, clearing: Marker, is_doomed: fn(Key) -> bool) -> Result<()> {
    change_among(harbor, clearing, stored_pages(harbor), is_doomed, delete)
}

/// Each transaction checks the marker, so that a node that is late deletes nothing that was written since.
fn change_among(
    harbor: &Harbor,
    clearing: Marker,
    pages: impl Iterator<Item = Result<Vec<Entry>>>,
    is_doomed: impl Fn(Key) -> bool,
    change: fn(&mut Tx, Key) -> Result<()>,
) -> Result<()> {
    let (mut pages, mut doomed) = (pages.peekable(), Vec::new());
    while let Some(page) = pages.next() {
        let found =
            page?.into_iter().filter(|it| it.envelope.kind != Kind::Placeholder && is_doomed(it.as_key()));
        doomed.extend(found.map(|entry| Entry { value: Vec::new(), ..entry }));
        // A page may have only a few.
        if doomed.len() < PAGE / 2 && pages.peek().is_some() {
            continue;
        }
        in_batches(&std::mem::take(&mut doomed), |batch| {
            let mut transaction = Marker::transaction(harbor, Mode::Read);
            batch.iter().for_each(|entry| transaction.declare(entry.as_key(), Mode::Write));
            transaction.run(move |tx| match read_marker(tx)? == Some(clearing) {
                true => batch.iter().map(|entry| change(tx, entry.as_key())).collect(),
                false => Err(Error::RestoreEnded),
            })
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::attempt::{Attempt, Obstacle};
    use super::super::order::RestoreOrder;
    use super::*;
    use crate::api::shutting_out::announce;
    use crate::encoding::marker::Phase;
    use crate::tree::garbage::LIST;
    use crate::{Object, Queue};
    use std::path::PathBuf;

    const SHIPS: u32 = 5000;

    fn pay(node: &Harbor) -> u32 {
        let paid = Object::<u32>::new("paid");
        let pay = move |tx: &mut crate::Tx| {
            let sum = tx.get_for_update(&paid)?.unwrap_or(0) + 1;
            tx.set(&paid, &sum).map(|()| sum)
        };
        node.transaction().token("invoice").run(pay).unwrap()
    }

    fn keys(node: &Harbor) -> Vec<String> {
        let keys = node.snapshot().flat_map(Result::unwrap).map(|it| String::from_utf8(it.key).unwrap());
        Vec::from_iter(std::collections::BTreeSet::from_iter(keys))
    }

    /// The backup has only `berth`. An exact restore of it has stopped in that phase, with `crane` deleted if it could be.
    fn interrupted(phase: Phase) -> (Harbor, Marker, PathBuf, tempfile::TempDir) {
        let dir = tempfile::tempdir().unwrap();
        let (node, file) = (Harbor::open(dir.path().join("node")).unwrap(), dir.path().join("backup"));
        node.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
        let backup = node.admin().save_backup(&file).unwrap().id;
        node.atomically(|tx| tx.set_raw("crane", "idle")).unwrap();
        node.atomically(|tx| (0..SHIPS).try_for_each(|n| Queue::<u32>::new("ships").push_back(tx, &n)))
            .unwrap();
        pay(&node);
        let marker = Marker { backup, salt: 9, phase, time: 0, wall: None };
        Marker::transaction(&node, Mode::Write).run(move |tx| marker.write(tx)).unwrap();
        announce(&node).unwrap();
        if phase == Phase::Clearing {
            delete_all(&node, marker, |key| key.name == b"crane").unwrap();
        }
        (node, marker, file, dir)
    }

    #[test]
    fn an_exact_restore_that_was_interrupted_keeps_clients_out_through_a_crash_and_is_finished_by_another() {
        for phase in [Phase::ClosingToClear, Phase::Clearing, Phase::Closing, Phase::Loading] {
            let (node, marker, file, dir) = interrupted(phase);
            node.halt();
            drop(node);
            let node = Harbor::open(dir.path().join("node")).unwrap();
            assert!(matches!(node.atomically(|tx| tx.get_raw("berth")), Err(Error::Restoring)));
            node.admin().restore_backup_as(&file, RestoreMode::Exact).unwrap();
            assert_eq!(keys(&node), ["berth"], "{phase:?}");
            let is_left =
                |it: &Entry| it.hidden && !OWN_KEYS.contains(&it.as_key()) && it.as_key() != LIST.key();
            assert_eq!(stored_pages(&node).flat_map(Result::unwrap).find(is_left), None, "{phase:?}");
            clear(&node, marker).unwrap();
            assert_eq!(keys(&node), ["berth"], "a late step has deleted it");
        }
    }

    #[test]
    fn an_exact_restore_that_is_aborted_leaves_whole_keys_and_their_tokens() {
        for (phase, left) in [(Phase::ClosingToClear, 4), (Phase::Clearing, 3)] {
            let (node, marker, _, _dir) = interrupted(phase);
            assert!(node.admin().abort_restore().unwrap());
            clear(&node, marker).unwrap();
            assert_eq!((keys(&node).len(), pay(&node)), (left, 1));
            let pop = |tx: &mut crate::Tx| Queue::<u32>::new("ships").pop_front(tx);
            let ships = node.atomically(move |tx| (0..SHIPS).map(|_| pop(tx)).collect::<Result<Vec<_>>>());
            assert_eq!(ships.unwrap(), Vec::from_iter((0..SHIPS).map(Some)));
        }
    }

    #[test]
    fn no_other_mode_goes_on_with_the_deletions_of_an_exact_restore() {
        for (phase, kept) in [(Phase::ClosingToClear, 3), (Phase::Clearing, 2)] {
            let (node, marker, file, _dir) = interrupted(phase);
            let begun = Attempt::begin(
                &node,
                (marker.backup, &Default::default()),
                RestoreMode::IntoEmpty,
                RestoreOrder::new(None),
            );
            assert_eq!(begun.unwrap().unwrap_err(), Obstacle::Keys);
            assert!(node.admin().unfinished_restore().unwrap().is_some());
            assert_eq!(
                node.admin().restore_backup_as(&file, RestoreMode::Overwrite).unwrap().kept_keys,
                kept
            );
        }
    }

    #[test]
    fn a_late_copy_of_an_exact_beginning_deletes_nothing_that_was_loaded() {
        let (node, marker, _, _dir) = interrupted(Phase::Clearing);
        let order = RestoreOrder::new(None);
        let begin = || {
            Attempt::begin(&node, (marker.backup, &Default::default()), RestoreMode::Exact, order)
                .unwrap()
                .unwrap()
        };
        let (attempt, envelope) = (begin(), Default::default());
        let berth = Entry { key: "berth".into(), value: Vec::new(), envelope, hidden: false };
        attempt.write(&node, vec![berth]).unwrap();
        begin();
        attempt.finish(&node, false).unwrap();
        assert_eq!(keys(&node), ["berth"]);
    }
}
