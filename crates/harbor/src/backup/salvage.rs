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
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::{self, Hasher};
use crate::encoding::marker::{Marker, Phase};
use crate::error::{Error, Result};
use crate::tree::memory::MemoryParts;
use crate::tree::{OldParts, PartId, Remains, id_of};
use harbor_core::disk::File;
use harbor_core::salvage::{Doubt, Findings, Moment, SalvageError, Salvaged, Wreck};
use harbor_core::{NodeId, ObjectId, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// How the keys of [`Unplaced`] items begin.
const LOST_AND_FOUND: &str = "lost+found/";

/// What [`salvage`] has found. Nothing is written until it is [saved](Salvage::save).
#[non_exhaustive]
pub struct Salvage {
    /// How far each source had got, and what is lost or may be.
    pub findings: Findings,
    /// The data directories, each with its node, as [`Findings::disks`] has them.
    pub directories: Vec<(PathBuf, NodeId)>,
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
    /// The keys that may have been those, if their parts do not tell, as an earlier release's do not. Each is saved with
    /// its older value, which may have items that were removed after the gap.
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
    /// Where they are: `lost+found/` and a number.
    pub key: Vec<u8>,
    /// How many they are.
    pub items: usize,
}

/// Reads what is left of a cluster that cannot start, to make a [backup](crate::backup) for a new one.
///
/// `config` is the old cluster's. Each source is the data directory of a stopped node, a copy of one, or a file from
/// [`Admin::save_tables`](crate::Admin::save_tables). They are locked meanwhile, and only read. All the data is held in
/// memory.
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
    let mut stores = Vec::new();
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
            stores.push(BTreeMap::from_iter(files));
        } else if let Some(remnant) = Remnant::open(&path, config)? {
            wreck.disks.push((remnant.node, remnant.files.clone()));
            directories.push((path, remnant.node));
            remnants.push(remnant);
        } else {
            empty.push(path);
        }
    }
    let salvaged = wreck.salvage(|source, file| match file {
        File::Kept(file) => {
            let path = &stores[source][&file];
            let advice = "copy what can be read, or leave it out";
            std::fs::read(path).map_err(|error| format!("cannot read {}: {error}; {advice}", path.display()))
        }
        _ => remnants[source].read(file),
    });
    let Salvaged { findings, objects, moments } = salvaged.map_err(|error| match error {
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
        mend_collections(&mut entries, findings.gaps.last().map(|gap| gap.first))
    };
    Ok(Salvage {
        findings,
        directories,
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
        save::encode(pages, |bytes| draft.append(&bytes))?;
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
    let (mut entries, mut of_bucket, mut phase) = (Vec::new(), Vec::new(), None);
    let mut marked_until = Moment::default();
    let markers_object = hasher.id(MARKER);
    for ((object, mut bucket), moment) in objects {
        if object == markers_object
            && let Ok(Some((_, place))) = keys::find(&bucket, MARKER)
        {
            phase = Marker::decode(&bucket[place]).map(|marker| marker.phase);
            (bucket, marked_until) = (hasher.replace(&bucket, MARKER, None)?, moment);
        }
        Listing::Backup.add_entries(hasher, object, &bucket, &mut of_bucket)?;
        entries.extend(of_bucket.drain(..).map(|entry| (entry, moment)));
    }
    // A flush that has committed has deleted them all. But it may have ended in a gap, and not touched what came after.
    let flushed = entries.extract_if(.., |(entry, moment)| {
        phase.is_some_and(|phase| phase.dooms(entry.as_key())) && (!has_gaps || *moment <= marked_until)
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
    entries.iter().all(|(Entry { envelope, value, .. }, _)| {
        old.take_by_root(envelope.kind, value).is_none_or(|remains| !remains.is_damaged)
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
fn mend_collections(entries: &mut Vec<(Entry, Moment)>, last_gap: Option<u64>) -> Mended {
    let mut old = parts_of(entries, last_gap);
    entries.retain(|(entry, _)| PartId::of(entry.as_key()).is_none());
    drop_moved_roots(entries);
    old.note_roots(
        &entries.iter().filter_map(|(entry, _)| id_of(entry.envelope.kind, &entry.value)).collect(),
    );
    let doubtful = entries.iter().filter(|(it, moment)| old.may_have_outlived(it.envelope.kind, *moment));
    let doubtful = BTreeSet::from_iter(doubtful.map(|(entry, _)| entry.key.clone()));
    let keys = entries.iter().map(|(entry, _)| &entry.key);
    let taken = BTreeSet::from_iter(keys.filter(|key| key.starts_with(LOST_AND_FOUND.as_bytes())).cloned());
    let mut free =
        (1..).map(|n| format!("{LOST_AND_FOUND}{n}").into_bytes()).filter(|it| !taken.contains(it));
    let (mut new, mut damaged, mut unplaced) = (MemoryParts::default(), Vec::new(), Vec::new());
    for (mut entry, moment) in std::mem::take(entries) {
        if let Some(remains) = old.take_key(&entry.key, entry.envelope.kind, &entry.value, moment) {
            if let Some((aside, items)) = remains.unplaced()
                && let Some(key) = free.next()
                && let Ok(Some(value)) = rebuild(&aside, &mut new, &key)
            {
                unplaced.push(Unplaced { list: entry.key.clone(), key: key.clone(), items });
                let envelope = Envelope { mark: None, ..entry.envelope };
                entries.push((Entry { key, value, envelope, hidden: false }, moment));
            }
            let rebuilt = rebuild(&remains, &mut new, &entry.key);
            damaged.extend((remains.is_damaged || rebuilt.is_err()).then(|| entry.key.clone()));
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
    damaged.sort();
    Mended { damaged, keyless: old.untaken(), doubtful: doubtful.into_iter().collect(), unplaced }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;
    use crate::encoding::keys::Key;
    use crate::tree::{End, RawMap, RawQueue, Root};
    use harbor_core::client::MAX_OBJECT_BYTES;

    #[test]
    fn a_collection_that_cannot_be_rebuilt_is_named_and_costs_no_other_key() {
        let entry = |key: &[u8], kind, value: &[u8], hidden| Entry {
            key: key.into(),
            value: value.into(),
            envelope: Envelope::of(kind),
            hidden,
        };
        let (mut parts, long_key, lawful) =
            (MemoryParts::default(), [7; 5000], vec![1; MAX_OBJECT_BYTES - 400]);
        let mut entries = vec![
            entry(b"forged", Kind::Map, &parts.forge_map(&vec![1; MAX_OBJECT_BYTES - 100]), false),
            entry(&long_key, Kind::Map, &parts.forge_map(&lawful), false),
        ];
        entries.extend(parts.parts.iter().map(|(id, part)| entry(id.as_ref(), Kind::String, part, true)));
        let mut entries = Vec::from_iter(entries.into_iter().map(|entry| (entry, Moment::default())));
        assert_eq!(mend_collections(&mut entries, None).damaged, [b"forged"]);

        let ((root, _), rest) = entries.split_first().unwrap();
        parts.parts =
            rest.iter().map(|(it, _)| (PartId::of(it.as_key()).unwrap(), it.value[..].into())).collect();
        let map = RawMap::new(Root::open(&root.key, Kind::Map, Some(root.value[..].into()), None).unwrap());
        assert!(root.key == long_key && !map.is_small() && map.len(&mut parts).unwrap() == 1);
        assert!(map.get(&mut parts, b"ship").unwrap().as_deref() == Some(&lawful[..]));
    }

    #[test]
    fn a_restore_that_has_only_shut_clients_out_leaves_a_whole_state() {
        for phase in [Phase::Closing, Phase::Replacing, Phase::Loading, Phase::Aborting] {
            let dir = tempfile::tempdir().unwrap();
            let node = crate::Harbor::open(dir.path()).unwrap();
            node.atomically(move |tx| Marker { backup: 1, salt: 1, phase, time: 0 }.write(tx)).unwrap();
            let config = node.config().clone();
            node.shutdown().unwrap();
            assert_eq!(salvage(&config, [dir.path()]).unwrap().is_complete(), phase == Phase::Closing);
        }
    }

    /// The marker of a flush, as of epoch 5, and these entries, each as of its own.
    fn left_by_a_flush(entries: &[(Key, Kind, &[u8], u64)], has_gaps: bool) -> Vec<Vec<u8>> {
        let hasher = Hasher::new(&Config::new(Vec::new()).secret);
        let marker = Marker { backup: 0, salt: 1, phase: Phase::Flushing, time: 0 }.encode();
        let all = entries.iter().copied().chain([(MARKER, Kind::String, &marker[..], 5)]);
        let objects = all.map(|(key, kind, value, epoch)| {
            let bucket = hasher.replace(&[], key, Some((Envelope::of(kind), value))).unwrap();
            ((hasher.id(key), bucket), Moment { log: 1, epoch })
        });
        entries_of(&hasher, objects, has_gaps).unwrap().0.into_iter().map(|(entry, _)| entry.key).collect()
    }

    #[test]
    fn a_flush_whose_end_is_lost_costs_no_key_from_beyond_the_gap() {
        let keys = [
            (Key::plain(&"before"), Kind::String, &b"1"[..], 5),
            (Key::plain(&"after"), Kind::String, b"2", 9),
        ];
        assert_eq!(left_by_a_flush(&keys, true), [b"after"]);
        assert!(left_by_a_flush(&keys, false).is_empty());
    }

    #[test]
    fn a_flush_takes_the_parts_of_its_collections_too() {
        let mut parts = MemoryParts::default();
        let root = parts.forge_map(b"cargo");
        let parts = parts.parts.iter().map(|(id, part)| (id.key(), Kind::String, &part[..], 5));
        let entries = Vec::from_iter(parts.chain([(Key::plain(&"ships"), Kind::Map, &root[..], 5)]));
        assert!(entries.len() > 1 && left_by_a_flush(&entries, false).is_empty());
    }

    /// The write that made it large is lost, and a later pop is not.
    #[test]
    fn a_small_list_is_set_aside_if_its_key_has_since_held_a_large_one() {
        let (mut parts, envelope) = (MemoryParts::default(), Envelope::of(Kind::List));
        let mut queue = RawQueue::new(Root::open(b"jobs", Kind::List, None, None).unwrap());
        queue.push(&mut parts, End::Back, &["first", "second"]).unwrap();
        let small = queue.root().bytes().unwrap().to_vec();
        queue.push(&mut parts, End::Back, &[[7; 1000]; 10]).unwrap();
        parts.begin();
        queue.pop(&mut parts, End::Front, 1).unwrap();

        let mut entries = Vec::from_iter(["jobs", "others"].map(|key| {
            (
                Entry { key: key.into(), value: small.clone(), envelope, hidden: false },
                Moment { log: 1, epoch: 2 },
            )
        }));
        entries.extend(parts.written.iter().map(|id| {
            let (key, value) = (id.as_ref().into(), parts.parts[id].to_vec());
            (Entry { key, value, envelope: Envelope::default(), hidden: true }, Moment { log: 1, epoch: 4 })
        }));
        let Mended { damaged, doubtful, unplaced, .. } = mend_collections(&mut entries, Some(2));
        assert!(doubtful.is_empty(), "its parts name their key");
        assert_eq!(damaged, [b"jobs"]);
        assert_eq!(unplaced, [Unplaced { list: "jobs".into(), key: "lost+found/1".into(), items: 2 }]);
        let left = Vec::from_iter(entries.iter().map(|(entry, _)| (&entry.key[..], &entry.value)));
        assert_eq!(left, [(&b"lost+found/1"[..], &small), (b"others", &small)]);
    }

    /// The parts of the empty key do not name it, just as those of an older format do not.
    #[test]
    fn the_keys_that_nameless_parts_may_have_outlived_are_named() {
        let mut parts = MemoryParts::default();
        let mut queue = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
        queue.push(&mut parts, End::Back, &[[7; 1000]; 10]).unwrap();
        let dated = |key: &[u8], kind, value: &[u8], hidden, epoch| {
            let entry = Entry { key: key.into(), value: value.into(), envelope: Envelope::of(kind), hidden };
            (entry, Moment { log: 1, epoch })
        };
        let keys = [("jobs", Kind::List, 2), ("newer", Kind::List, 4), ("ships", Kind::Map, 2)];
        let mut entries = Vec::from(keys.map(|(key, kind, at)| dated(key.as_bytes(), kind, b"", false, at)));
        entries.extend(parts.parts.iter().map(|(id, part)| dated(id.as_ref(), Kind::String, part, true, 4)));
        assert_eq!(mend_collections(&mut entries, Some(2)).doubtful, [b"jobs"]);
    }

    #[test]
    fn a_collection_of_which_only_parts_are_left_is_reported() {
        let (mut parts, envelope) = (MemoryParts::default(), Envelope::default());
        parts.forge_map(b"cargo");
        let entries = parts.parts.iter().map(|(id, part)| Entry {
            key: id.as_ref().into(),
            value: part.to_vec(),
            envelope,
            hidden: true,
        });
        let Mended { damaged, keyless, .. } =
            mend_collections(&mut entries.map(|part| (part, Moment::default())).collect(), None);
        assert_eq!((damaged, keyless), (vec![], vec![1]), "it is dropped in silence");
    }
}
