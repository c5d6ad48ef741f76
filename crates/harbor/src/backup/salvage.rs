//! Making a backup from what is left of a cluster. `harbor_core::salvage` finds the objects.

use super::draft::Draft;
use super::file::Contents;
use super::{save, tables};
use crate::api::Entry;
use crate::api::bad_objects::mended;
use crate::api::restore_check::MARKER;
use crate::api::scan::Listing;
use crate::config::Config;
use crate::disk::{Remnant, Store};
use crate::encoding::database::Database;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::{self, Hasher};
use crate::encoding::marker::{Marker, Phase};
use crate::error::{Error, Result};
use crate::tree::memory::MemoryParts;
use crate::tree::{LoggedLives, OldParts, Outlived, PartId, Remains, Rootless, id_of};
use harbor_core::disk::File;
use harbor_core::salvage::{Doubt, Findings, LoggedValue, Moment, SalvageError, Salvaged, Wreck};
use harbor_core::{NodeId, ObjectId, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// How the keys of [`Unplaced`] items begin.
const LOST_AND_FOUND: &str = "lost+found/";
/// How those of [doubtful collections](Salvage::doubtful_collections) do.
const DOUBTFUL: &[u8] = b"lost+found/doubtful/";

/// What [`salvage`] has found. Nothing is written until it is [saved](Salvage::save).
#[non_exhaustive]
pub struct Salvage {
    /// How far each source had got, and what is lost or may be.
    pub findings: Findings,
    /// The data directories, each with its node, as [`Findings::disks`] has them.
    pub directories: Vec<(PathBuf, NodeId)>,
    /// The stores, as [`Findings::stores`] has them.
    pub stores: Vec<PathBuf>,
    /// The files of tables, as [`Findings::tables`] has them.
    pub table_files: Vec<PathBuf>,
    /// The directories that held nothing.
    pub empty: Vec<PathBuf>,
    /// The keys of the large collections whose parts did not fit together. Each is built anew, of the items that were left.
    /// One that cannot be is left out.
    pub damaged_collections: Vec<Vec<u8>>,
    /// The items that are not proved to belong in those collections.
    pub unplaced: Vec<Unplaced>,
    /// For each large collection of which parts are left, but not the key: how many entries those hold. It is left out.
    /// It may have been deleted, by a write that is lost.
    pub keyless_collections: Vec<usize>,
    /// The keys of which any may have grown into a large collection in a gap, and lost items since. That collection's
    /// parts do not tell which, if an earlier release or a full cluster wrote them. Each value is saved in its own
    /// database, under `lost+found/doubtful/` and its key. To put one back, rename it.
    pub doubtful_collections: Vec<Vec<u8>>,
    /// The cluster was in the middle of a restore, so this has only part of that backup.
    pub was_restoring: bool,
    /// That is known only of a time before a gap, in which the restore may have ended.
    pub restore_may_have_ended: bool,
    /// How many objects held something that Harbor did not write. No client could read that, and it is left out.
    pub bad_objects: usize,
    entries: Vec<Entry>,
}

/// Items that were found of a damaged collection, and are saved as a new one of the same kind. Some may have been
/// removed from the damaged one. A list's may also be in it, or be here twice.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Unplaced {
    /// The key of the damaged collection, of whichever kind.
    pub list: Vec<u8>,
    /// Where they are: `lost+found/` and a number, or as [`Salvage::doubtful_collections`] says.
    pub key: Vec<u8>,
    /// How many they are.
    pub items: usize,
}

/// Reads what is left of a cluster that cannot start, to make a [backup](crate::backup) for a new one.
///
/// `config` is the old cluster's. Each source is the data directory of a stopped node, a [store](crate::NodeConfig::store),
/// a copy of either, or a file from [`Admin::save_tables`](crate::Admin::save_tables). The data directories are locked
/// meanwhile, and all are only read. All the data is held in memory.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let (old, file) = (dir.path().join("old"), dir.path().join("salvaged.backup"));
/// let harbor = harbor::Harbor::open(&old)?;
/// harbor.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
/// let config = harbor.config().clone();
/// harbor.shutdown()?;
///
/// let salvage = harbor::salvage(&config, [&old])?;
/// assert!(salvage.is_complete());
/// salvage.save(&file, false)?;
///
/// let new = harbor::Harbor::open(dir.path().join("new"))?;
/// assert_eq!(new.admin().restore_backup(&file, false)?.keys, 1);
/// # Ok::<(), harbor::Error>(())
/// ```
pub fn salvage(config: &Config, sources: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<Salvage> {
    config.validate()?;
    let mut wreck = Wreck {
        disk_salt: config.settings_for(config.nodes[0].id)?.disk_salt,
        listed: config.nodes.iter().map(|node| node.id).collect(),
        disks: Vec::new(),
        stores: Vec::new(),
        tables: Vec::new(),
    };
    let (mut stores, mut store_files) = (Vec::new(), Vec::new());
    let (mut remnants, mut directories, mut table_files, mut empty) = (vec![], vec![], vec![], vec![]);
    let mut seen = BTreeSet::new();
    for source in sources {
        let path = source.as_ref().to_owned();
        if !seen.insert(path.canonicalize().map_err(Error::io(format!("cannot use {}", path.display())))?) {
            continue;
        }
        if !path.is_dir() {
            wreck.tables.push(tables::read(&path, config)?);
            table_files.push(path);
        } else if let Some(files) = Store::look(&path, config)? {
            wreck.stores.push(files.iter().map(|&(file, _)| file).collect());
            store_files.push(BTreeMap::from_iter(files));
            stores.push(path);
        } else if let Some(remnant) = Remnant::open(&path, config)? {
            wreck.disks.push((remnant.node, remnant.files.clone()));
            directories.push((path, remnant.node));
            remnants.push(remnant);
        } else {
            empty.push(path);
        }
    }
    let mut lives = LoggedLives::default();
    let mut watch = |LoggedValue { value, since }: LoggedValue| {
        for (key, envelope, place) in keys::entries(value).flatten() {
            lives.note(key, envelope.kind, &value[place], since);
        }
    };
    let salvaged = wreck.salvage_and_watch(&mut watch, |source, file| match file {
        File::Kept(file) => {
            let path = &store_files[source][&file];
            let advice = "copy what can be read, or leave it out";
            std::fs::read(path).map_err(|error| format!("cannot read {}: {error}; {advice}", path.display()))
        }
        _ => remnants[source].read(file),
    });
    let Salvaged { findings, objects, moments, whole_shards } = salvaged.map_err(|error| match error {
        SalvageError::Unreadable(disk, why) => remnants[disk].problem(why),
        SalvageError::UnreadableStore(why) => Error::DataDir(why),
        SalvageError::NoHistory => Error::DataDir(
            "none of these holds the record of a cluster that has served; give other directories, or restore a backup".into(),
        ),
    })?;
    let hasher = Hasher::new(&config.secret);
    let bad_objects = objects.iter().filter_map(|(id, bucket)| mended(&hasher, *id, bucket)).count();
    let (mut entries, restoring_until) =
        entries_of(&hasher, objects.into_iter().zip(moments), !findings.gaps.is_empty())?;
    let was_restoring = restoring_until.is_some();
    let restore_may_have_ended = !findings.gaps.is_empty()
        && restoring_until.is_some_and(|until| entries.iter().any(|(_, moment)| *moment > until));
    // A forced start went on over its gaps, and mended nothing. Some left no other trace.
    let parts_fit = findings.gaps.is_empty()
        && !was_restoring
        && !findings.doubts.contains(&Doubt::Forced)
        && are_collections_sound(&entries);
    let Mended { damaged, keyless, doubtful, unplaced } = if parts_fit {
        Mended::default()
    } else {
        let is_current = |entry: &Entry| whole_shards[hasher.id(entry.as_key()).shard(whole_shards.len())];
        let rootless = if findings.gaps.is_empty() { Rootless::default() } else { lives.rootless() };
        mend_collections(&mut entries, findings.gaps.last().map(|gap| gap.first), &rootless, is_current)
    };
    Ok(Salvage {
        findings,
        directories,
        stores,
        table_files,
        empty,
        damaged_collections: damaged,
        unplaced,
        keyless_collections: keyless,
        doubtful_collections: doubtful,
        was_restoring,
        restore_may_have_ended,
        bad_objects,
        entries: entries.into_iter().map(|(entry, _)| entry).collect(),
    })
}

impl Salvage {
    /// Whether it has every acknowledged write. See [`Findings::is_complete`].
    pub fn is_complete(&self) -> bool {
        self.findings.is_complete() && self.is_one_state()
    }

    /// Whether nothing is known to be missing from the midst of it. Later writes may be.
    pub fn is_one_state(&self) -> bool {
        self.findings.gaps.is_empty() && !self.was_restoring && self.damaged_collections.is_empty()
    }

    /// Writes the backup, to a file that does not exist yet. Unless it [is complete](Salvage::is_complete), that takes
    /// `accept_data_loss`.
    pub fn save(&self, file: impl AsRef<Path>, accept_data_loss: bool) -> Result<Contents> {
        if !self.is_complete() && !accept_data_loss {
            return Err(Error::Backup(
                "acknowledged writes may be missing, and that loss was not accepted".into(),
            ));
        }
        let file = file.as_ref();
        let folder = std::path::absolute(file).ok().and_then(|file| file.parent()?.canonicalize().ok());
        let is_within = |dir: &&PathBuf| {
            dir.canonicalize().ok().zip(folder.as_ref()).is_some_and(|(dir, it)| it.starts_with(dir))
        };
        if let Some(dir) = self.directories.iter().map(|(dir, _)| dir).find(is_within) {
            return Err(Error::Backup(format!(
                "nothing is written to {}; save the backup elsewhere",
                dir.display()
            )));
        }
        let mut draft = Draft::create_new(file)?;
        let pages = self.entries.iter().map(|entry| Ok([entry.clone()]));
        save::encode(None, pages, |bytes| draft.append(&bytes))?;
        draft.commit()
    }
}

type DatedEntry = (Entry, Moment);

/// As a backup lists them, and until when a restore is known to have been writing.
fn entries_of(
    hasher: &Hasher,
    objects: impl Iterator<Item = ((ObjectId, Value), Moment)>,
    has_gaps: bool,
) -> Result<(Vec<DatedEntry>, Option<Moment>)> {
    let (mut entries, mut of_bucket, mut marker, mut flushes) = (Vec::new(), Vec::new(), None, Vec::new());
    let mut marked_until = Moment::default();
    let markers_object = hasher.id(MARKER);
    for ((object, mut bucket), moment) in objects {
        if object == markers_object
            && let Ok(Some((_, place))) = keys::find(&bucket, MARKER)
        {
            marker = Marker::decode(&bucket[place]);
            (bucket, marked_until) = (hasher.replace(&bucket, MARKER, None)?, moment);
        }
        Listing::Backup.add_entries(hasher, object, &bucket, &mut of_bucket)?;
        flushes.extend(of_bucket.iter().map(|entry| keys::flush_of(&bucket, entry.as_key())));
        entries.extend(of_bucket.drain(..).map(|entry| (entry, moment)));
    }
    // A flush that has committed has deleted them all. But it may have ended in a gap, and not touched what came after.
    let (phase, mut flushes) = (marker.map(|marker| marker.phase), flushes.into_iter());
    let flushed = entries.extract_if(.., |(entry, moment)| {
        let written_in = flushes.next().flatten();
        marker.is_some_and(|marker| marker.phase.dooms(entry.as_key()) && !marker.spares(written_in))
            && (!has_gaps || *moment <= marked_until)
    });
    let collections =
        BTreeSet::from_iter(flushed.filter_map(|(entry, _)| id_of(entry.envelope.kind, &entry.value)));
    entries.retain(|(entry, _)| {
        PartId::of(entry.as_key()).is_none_or(|part| !collections.contains(&part.collection()))
    });
    let is_writing =
        matches!(phase, Some(Phase::Replacing | Phase::Clearing | Phase::Loading | Phase::Aborting));
    Ok((entries, is_writing.then_some(marked_until)))
}

fn parts_of(entries: &[(Entry, Moment)], last_gap: Option<u64>) -> OldParts {
    let parts = entries
        .iter()
        .filter_map(|(part, moment)| Some((PartId::of(part.as_key())?, *moment, part.value[..].into())));
    OldParts::new(parts, last_gap)
}

fn are_collections_sound(entries: &[(Entry, Moment)]) -> bool {
    let mut old = parts_of(entries, None);
    entries.iter().all(|(Entry { envelope, value, .. }, moment)| {
        old.take_by_root(envelope.kind, value, *moment).is_none_or(|remains| !remains.is_damaged)
    })
}

/// A collection has one key at a time. So an older root with the same id is of a key that it has since been moved from.
fn drop_moved_roots(entries: &mut Vec<(Entry, Moment)>) {
    let id = |entry: &Entry| id_of(entry.envelope.kind, &entry.value);
    let roots = BTreeSet::from_iter(entries.iter().filter_map(|(entry, moment)| Some((id(entry)?, *moment))));
    let newest = BTreeMap::from_iter(roots);
    entries.retain(|(entry, moment)| id(entry).is_none_or(|id| newest[&id] == *moment));
}

/// Returns the root, unless nothing is left. If it fails, it leaves no part behind.
fn rebuild(remains: &Remains, new: &mut MemoryParts, key: &[u8]) -> Result<Option<Vec<u8>>> {
    let last = new.parts.last_key_value().map(|(&part, _)| part);
    let rebuilt = remains.rebuild(new, key);
    if !matches!(rebuilt, Ok(Some(_))) {
        // Ids are drawn in order, so these are its parts.
        while let Some(part) = new.parts.last_entry().filter(|part| Some(*part.key()) > last) {
            part.remove();
        }
    }
    new.begin();
    Ok(rebuilt?.map(|root| root.to_vec()))
}

/// What a [`Salvage`] says of its collections.
#[derive(Default)]
struct Mended {
    damaged: Vec<Vec<u8>>,
    keyless: Vec<usize>,
    doubtful: Vec<Vec<u8>>,
    unplaced: Vec<Unplaced>,
}

/// Builds every large collection anew, and drops all other parts.
fn mend_collections(
    entries: &mut Vec<(Entry, Moment)>,
    last_gap: Option<u64>,
    rootless: &Rootless,
    is_current: impl Fn(&Entry) -> bool,
) -> Mended {
    let mut old = parts_of(entries, last_gap).knowing(rootless);
    entries.retain(|(entry, _)| PartId::of(entry.as_key()).is_none());
    drop_moved_roots(entries);
    let keys = entries.iter().map(|(entry, _)| &entry.key);
    let is_found = |key: &&Vec<u8>| located(key).1.starts_with(LOST_AND_FOUND.as_bytes());
    let taken = BTreeSet::from_iter(keys.filter(is_found).cloned());
    let mut free =
        (1..).map(|n| format!("{LOST_AND_FOUND}{n}").into_bytes()).filter(|it| !taken.contains(it));
    let (mut new, mut mended) = (MemoryParts::default(), Mended::default());
    for (mut entry, moment) in std::mem::take(entries) {
        let kind = entry.envelope.kind;
        let verdict =
            rootless.verdict(&entry.key, kind, &entry.value, moment).filter(|_| !is_current(&entry));
        let remains = match verdict {
            Some(_) => old.take_outlived(kind, &entry.value),
            None => old.take_by_root(kind, &entry.value, moment),
        };
        if let Some(remains) = remains {
            let (is_doubtful, (database, name)) = (verdict == Some(Outlived::Perhaps), located(&entry.key));
            let own = is_doubtful.then(|| database.stored_name([DOUBTFUL, name].concat()));
            if let Some((aside, items)) = remains.unplaced()
                && let Some(key) = own.filter(|it| !taken.contains(it)).or_else(|| free.next())
                && let Ok(Some(value)) = rebuild(&aside, &mut new, &key)
            {
                mended.unplaced.push(Unplaced { list: entry.key.clone(), key: key.clone(), items });
                let envelope = Envelope { mark: None, ..entry.envelope };
                entries.push((Entry { key, value, envelope, hidden: false }, moment));
            }
            let rebuilt = rebuild(&remains, &mut new, &entry.key);
            let named = if is_doubtful { &mut mended.doubtful } else { &mut mended.damaged };
            named.extend((remains.is_damaged || rebuilt.is_err()).then(|| entry.key.clone()));
            let Ok(Some(root)) = rebuilt else { continue };
            entry.value = root;
        }
        entries.push((entry, moment));
    }
    let envelope = Envelope::default();
    let parts = new.parts.into_iter();
    let parts = parts.map(|(id, part)| Entry {
        key: id.as_ref().into(),
        value: part.to_vec(),
        envelope,
        hidden: true,
    });
    entries.extend(parts.map(|part| (part, Moment::default())));
    mended.damaged.sort();
    mended.doubtful.sort();
    Mended { keyless: old.untaken(), ..mended }
}

fn located(key: &[u8]) -> (Database, &[u8]) {
    Database::locate(key).unwrap_or((Database::SHARED, key))
}

#[cfg(test)]
mod tests;
