//! Loading a backup through one node.

use super::attempt::{self, Attempt, Obstacle, take_receipts, take_roots, withheld};
use super::excerpt::Excerpt;
use super::existing::RestoreMode;
use super::file::{CheckedFile, Contents, check_rereadable};
use super::held_back::{HeldBack, digest};
use super::order::RestoreOrder;
use super::subject::RestoreSubject;
use crate::api::{Entry, Harbor};
use crate::encoding::envelope::unix_millis;
use crate::error::{Error, Result};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::Path;

/// The steps of one restore, from [`Admin::restore`](crate::Admin::restore). Each may be repeated after an error.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let (old, new) = (harbor::Harbor::open(dir.path().join("old"))?, harbor::Harbor::open(dir.path().join("new"))?);
/// # let file = dir.path().join("monday.backup");
/// # old.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
/// # old.admin().save_backup(&file)?;
/// let contents = harbor::backup::verify(&file)?;
/// let restore = new.admin().restore(contents.id);
/// assert_eq!(restore.obstacle(contents, false)?, None);
/// restore.begin()?;
/// restore.load(&file)?;
/// assert!(matches!(new.atomically(|tx| tx.get_raw("berth/1")), Err(harbor::Error::Restoring)));
/// restore.finish()?;
/// assert!(new.atomically(|tx| tx.get_raw("berth/1"))?.is_some());
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Restore<'a> {
    harbor: &'a Harbor,
    id: u64,
    attempt: Mutex<Option<Attempt>>,
    /// The roots of large collections, which wait for the end.
    roots: Mutex<Vec<Entry>>,
    /// So do the results of tokens.
    receipts: Mutex<Vec<Entry>>,
    /// All other keys wait for the last token. `None` once that has come.
    held_back: Mutex<Option<HeldBack>>,
    /// What the cluster then listed as held back, by this `Restore` or by others.
    awaited: Mutex<BTreeSet<u64>>,
}

/// What a finished restore has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restored {
    /// What the file holds.
    pub contents: Contents,
    /// How many of the cluster's keys, or of those with the excerpt's prefix, are not from the backup. Those that have expired are not counted.
    pub kept_keys: u64,
}

pub(crate) fn restore_file(harbor: &Harbor, file: &Path, mode: RestoreMode) -> Result<Restored> {
    check_rereadable(file)?;
    // The whole file first: damage at its end must not leave half of it in the cluster.
    restore_excerpt(harbor, &Excerpt::of_file(file)?, mode)
}

pub(crate) fn restore_excerpt(harbor: &Harbor, excerpt: &Excerpt, mode: RestoreMode) -> Result<Restored> {
    let (file, contents) = (excerpt.path(), excerpt.contents());
    check_rereadable(file)?;
    let restore = Restore::new(harbor, contents.id);
    attempt::obstacle(harbor, contents, mode)?.map_or(Ok(()), |obstacle| Err(refusal(obstacle)))?;
    restore.begin_within(excerpt.subject(), mode)?;
    let backup = CheckedFile::new(file, contents.id)?;
    restore.write_file(&backup)?;
    let (attempt, now) = (restore.write_rest()?, unix_millis());
    let kept_keys = match attempt.began_empty {
        true => 0,
        false => attempt.count_live(harbor, now)?.saturating_sub(backup.count_live(now)?),
    };
    attempt.finish(harbor, false).map(|()| Restored { contents, kept_keys })
}

impl<'a> Restore<'a> {
    pub(crate) fn new(harbor: &'a Harbor, id: u64) -> Restore<'a> {
        Restore {
            harbor,
            id,
            attempt: Mutex::default(),
            roots: Mutex::default(),
            receipts: Mutex::default(),
            held_back: Mutex::new(Some(HeldBack::default())),
            awaited: Mutex::default(),
        }
    }

    /// What stands in the way of a backup. With `overwrite`, data that the cluster already holds does not.
    pub fn obstacle(&self, contents: Contents, overwrite: bool) -> Result<Option<Obstacle>> {
        attempt::obstacle(
            self.harbor,
            Contents { id: self.id, ..contents },
            RestoreMode::overwriting(overwrite),
        )
    }

    /// From now on every node refuses clients. An unfinished restore of the same backup goes on, and one of another
    /// is ended. Once this one has been ended, all its steps fail with [`Error::RestoreEnded`].
    pub fn begin(&self) -> Result<()> {
        self.begin_as(RestoreMode::Overwrite)
    }

    /// As [`Restore::begin`], which [overwrites](RestoreMode::Overwrite), in any mode.
    pub fn begin_as(&self, mode: RestoreMode) -> Result<()> {
        self.begin_within(&RestoreSubject::default(), mode)
    }

    fn begin_within(&self, subject: &RestoreSubject, mode: RestoreMode) -> Result<()> {
        let mut attempt = self.attempt.lock();
        if attempt.is_none() {
            let begun = Attempt::begin(self.harbor, (self.id, subject), mode, RestoreOrder::new(None))?;
            *attempt = Some(begun.map_err(refusal)?);
        }
        Ok(())
    }

    /// [Writes](Restore::write) all of a file, whose [id](Contents::id) must be that of this restore.
    pub fn load(&self, file: impl AsRef<Path>) -> Result<()> {
        self.write_file(&CheckedFile::new(file.as_ref(), self.id)?)
    }

    fn write_file(&self, backup: &CheckedFile) -> Result<()> {
        backup.receipts()?.try_for_each(|receipts| self.write(receipts?))?;
        self.end_tokens()?;
        backup.all_but_receipts()?.try_for_each(|entries| self.write(entries?))
    }

    /// Writes in as few transactions as their limits allow, even past `memory_limit_mb`. It fails once the restore
    /// is over, so that a late repeat cannot undo a client's write.
    ///
    /// A key without its token could be applied again after an abort. So until [`Restore::end_tokens`] or
    /// [`Restore::finish`], keys wait in a file in the node's data directory.
    pub fn write(&self, mut entries: Vec<Entry>) -> Result<()> {
        let attempt = self.attempt()?;
        let (receipts, roots) = (take_receipts(&mut entries), take_roots(&mut entries));
        attempt.write(self.harbor, receipts.iter().map(withheld).collect())?;
        let mut held_back = self.held_back.lock();
        let firsts = [
            entries.first().filter(|_| held_back.as_ref().is_some_and(HeldBack::is_empty)),
            roots.first().filter(|_| self.roots.lock().is_empty()),
            receipts.first().filter(|_| self.receipts.lock().is_empty()),
        ];
        let firsts = BTreeSet::from_iter(firsts.into_iter().flatten().map(digest));
        if held_back.is_some() || !firsts.is_empty() {
            attempt.list_held_back(self.harbor, firsts, BTreeSet::new())?;
        }
        if let Some(held_back) = &mut *held_back {
            held_back.add(self.harbor, entries)?;
        } else {
            drop(held_back);
            self.write_keys(attempt, entries)?;
        }
        self.roots.lock().extend(roots);
        self.receipts.lock().extend(receipts);
        Ok(())
    }

    /// Says that all of the backup's tokens have been [written](Restore::write). It writes the keys that have waited for
    /// that, and later ones go straight to the cluster.
    pub fn end_tokens(&self) -> Result<()> {
        let (attempt, mut held_back) = (self.attempt()?, self.held_back.lock());
        let Some(waiting) = &*held_back else { return Ok(()) };
        *self.awaited.lock() = self.listed(attempt)?;
        waiting.pages().try_for_each(|page| self.write_keys(attempt, page?))?;
        *held_back = None;
        Ok(())
    }

    fn write_keys(&self, attempt: Attempt, entries: Vec<Entry>) -> Result<()> {
        let awaited = self.awaited.lock().clone();
        let written = BTreeSet::from_iter(entries.iter().map(digest).filter(|it| awaited.contains(it)));
        attempt.write(self.harbor, entries)?;
        if !written.is_empty() {
            attempt.list_held_back(self.harbor, BTreeSet::new(), written)?;
        }
        Ok(())
    }

    fn listed(&self, attempt: Attempt) -> Result<BTreeSet<u64>> {
        attempt.list_held_back(self.harbor, BTreeSet::new(), BTreeSet::new())
    }

    /// Lets clients in, on every node. **All of the backup must have been given to this `Restore`.** To give up, call
    /// [`Admin::abort_restore`](crate::Admin::abort_restore).
    pub fn finish(&self) -> Result<()> {
        self.write_rest()?.finish(self.harbor, false)
    }

    /// Writes all that has waited for the end.
    fn write_rest(&self) -> Result<Attempt> {
        self.end_tokens()?;
        let attempt = self.attempt()?;
        let (roots, receipts) = (self.roots.lock().clone(), self.receipts.lock().clone());
        let listed = self.listed(attempt)?;
        let own =
            BTreeSet::from_iter(roots.iter().chain(&receipts).map(digest).filter(|it| listed.contains(it)));
        if own != listed {
            return Err(Error::Backup(
                "another `Restore` has not written its keys; write all of the backup with one".into(),
            ));
        }
        attempt.write(self.harbor, roots)?;
        attempt.write(self.harbor, receipts)?;
        attempt.list_held_back(self.harbor, BTreeSet::new(), own).map(|_| attempt)
    }

    fn attempt(&self) -> Result<Attempt> {
        self.attempt.lock().ok_or_else(|| Error::Backup("this restore has not begun".into()))
    }
}

fn refusal(obstacle: Obstacle) -> Error {
    Error::Backup(obstacle.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Queue, Tx};

    #[test]
    fn the_restore_of_one_prefix_shuts_out_only_those_who_ask_for_its_keys() {
        let dir = tempfile::tempdir().unwrap();
        let (node, file) = (Harbor::open(dir.path().join("node")).unwrap(), dir.path().join("backup"));
        let set = |key: &'static str, value: &'static str| node.atomically(move |tx| tx.set_raw(key, value));
        let get = |key: &'static str| node.atomically(move |tx| Ok(tx.get_raw(key)?.map(|it| it.to_vec())));
        let push = |key: &'static str| {
            node.atomically(move |tx| (0..5000).try_for_each(|n| Queue::<u32>::new(key).push_back(tx, &n)))
        };
        let is_refused = |outcome: Result<()>| matches!(outcome, Err(Error::Restoring));
        node.admin().watch("").unwrap();
        set("yard:1", "old").and(push("yard:queue")).and(node.admin().save_backup(&file)).unwrap();
        set("yard:1", "bad").and(set("yard:2", "bad")).unwrap();
        let start = node.feed_position().unwrap();
        let excerpt = Excerpt::of_file(&file).unwrap().only("yard:").unwrap();
        let begin = || {
            let restore = Restore::new(&node, excerpt.contents().id);
            restore
                .begin_within(excerpt.subject(), RestoreMode::Exact)
                .and(restore.load(excerpt.path()))
                .unwrap();
            restore
        };

        let restore = begin();
        set("gate:1", "open").and(push("gate:queue")).unwrap();
        assert!(is_refused(set("yard:1", "new")) && is_refused(get("yard:3").map(drop)));
        let catches = |tx: &mut Tx| tx.set_raw("gate:1", "shut").map(|()| _ = tx.get_raw("yard:1"));
        assert!(is_refused(node.atomically(catches)));
        assert!(is_refused(node.scan(0, 1).map(drop)) && is_refused(push("yard:queue")));
        restore.finish().unwrap();
        let found = ["yard:1", "yard:2", "gate:1"].map(|key| get(key).unwrap());
        assert_eq!(found, [Some(b"old".into()), None, Some(b"open".into())]);
        for queue in ["yard:queue", "gate:queue"] {
            assert_eq!(node.atomically(move |tx| Queue::<u32>::new(queue).len(tx)).unwrap(), 5000);
        }
        set("gate:2", "open").unwrap();
        assert_eq!(node.changes("gate:", start).take(3).map(Result::unwrap).count(), 3);
        assert!(node.changes("yard:", start).next().unwrap().is_err());

        // One that takes another's place must look for the parts that that has left.
        drop(begin());
        let restore = begin();
        assert!(is_refused(set("gate:1", "shut")));
        restore.finish().and(set("gate:1", "shut")).unwrap();
    }

    /// A node with a key under each of two long prefixes, and a backup that has neither.
    fn after_a_job() -> (Harbor, [String; 2], impl Fn(&str) -> Excerpt, tempfile::TempDir) {
        let dir = tempfile::tempdir().unwrap();
        let (node, file) = (Harbor::open(dir.path().join("node")).unwrap(), dir.path().join("backup"));
        node.admin().save_backup(&file).unwrap();
        let prefixes = ["job", "tmp"].map(|name| format!("{name:->70}"));
        prefixes
            .clone()
            .into_iter()
            .for_each(|key| node.atomically(move |tx| tx.set_raw(&key, "new")).unwrap());
        (node, prefixes, move |prefix: &str| Excerpt::of_file(&file).unwrap().only(prefix).unwrap(), dir)
    }

    #[test]
    fn bug_3063_the_restore_of_a_prefix_takes_the_place_of_any_of_the_same_keys_and_of_no_other() {
        let (node, [job, tmp], only, _dir) = after_a_job();
        let id = only(&job).contents().id;
        for (id, subject) in [(id, RestoreSubject::default()), (id + 1, only(&job).subject().clone())] {
            node.admin().abort_restore().unwrap();
            Restore::new(&node, id).begin_within(&subject, RestoreMode::Overwrite).unwrap();
            assert!(restore_excerpt(&node, &only(&tmp), RestoreMode::Exact).is_err());
        }
        restore_excerpt(&node, &only(&job), RestoreMode::Exact).unwrap();
        Restore::new(&node, id).begin_within(only(&job).subject(), RestoreMode::Overwrite).unwrap();
        assert!(restore_excerpt(&node, &only(&tmp), RestoreMode::Exact).is_err());
    }

    #[test]
    fn bug_4125_scripts_are_flushed_during_the_restore_of_a_prefix() {
        let (node, [job, _], only, _dir) = after_a_job();
        Restore::new(&node, 1).begin_within(only(&job).subject(), RestoreMode::Overwrite).unwrap();
        harbor_known_bugs::expect_failure(4125, "Restoring", || {
            node.internal()
                .flush(crate::api::flush::Flushed::Scripts, &crate::Cancel::new(), || Ok(()))
                .unwrap();
        });
    }

    #[test]
    fn bug_3170_the_restore_of_a_prefix_counts_the_keys_that_it_has_kept_there() {
        let (node, [job, _], only, _dir) = after_a_job();
        assert_eq!(restore_excerpt(&node, &only(&job), RestoreMode::Overwrite).unwrap().kept_keys, 1);
    }

    #[test]
    fn bug_4060_an_excerpt_of_one_prefix_gives_none_of_another() {
        let (_, _, only, _dir) = after_a_job();
        assert!(only("a:").only("b:").is_err());
        for narrowed in [only("a:").only("a:1"), only("a:1").only("a:")] {
            assert_eq!(narrowed.unwrap().subject().prefix.as_deref(), Some(&b"a:1"[..]));
        }
    }
}
