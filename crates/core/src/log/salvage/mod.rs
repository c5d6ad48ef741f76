//! Getting the data out of a cluster that cannot start: from some of its disks, and from tables that nodes have saved.
//!
//! It changes nothing, and no node takes part, so the old cluster keeps its one history.
//! 1. [`lineage`]: Raft's files say which fragments count. Stores may know of [`unrecorded`] views.
//! 2. [`survey`]: each disk is read once, and of each epoch as many fragments are kept as rebuild it.
//! 3. [`replay`]: each shard is brought from its best table, or from nothing, to the last epoch that all can reach.
//! 4. If there is a gap, 2 and 3 are repeated for the histories of older sources.
//!
//! Invariant: if the [`Findings`] have no gap, the objects are one state that the cluster was in, or could have gone on to.
//! If they have no doubt either, it has every acknowledged write, unless half the disks or more are old or damaged, and do not show it.
//! `journal/salvage.md` has the reasons.

mod findings;
mod lineage;
mod replay;
mod stores;
mod survey;
mod unrecorded;

pub use findings::{Doubt, Findings, Gap, SourcePosition};
pub use replay::{LoggedValue, Moment};

use super::replica::SavedTable;
use super::store::MARKED_FROM;
use crate::types::disk::{File, StoreFile};
use crate::types::messages::Lineage;
use crate::types::quorum::largest_minority;
use crate::types::recovery_point::{Progress, RecoveryPoint};
use crate::types::{Epoch, NodeId, ObjectId, Value};
use crate::views::saved::SavedLog;
use lineage::{Chosen, Lines};
use replay::{Merger, Replayed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use survey::Survey;

/// What is left of a cluster.
pub struct Wreck {
    /// As in its nodes' `Settings`.
    pub disk_salt: u32,
    /// The nodes that its cluster file lists.
    pub listed: Vec<NodeId>,
    /// Each disk's node, and its files. Several may be copies of one.
    pub disks: Vec<(NodeId, Vec<File>)>,
    /// The files of each store. These too may be copies of one.
    pub stores: Vec<Vec<StoreFile>>,
    pub tables: Vec<SavedTables>,
}

/// All the tables that one node had in memory.
#[derive(Serialize, Deserialize)]
pub struct SavedTables {
    /// A committed one, to whose history they belong.
    pub(super) recovery_point: RecoveryPoint,
    pub(super) lineage: Lineage,
    pub(super) tables: Vec<SavedTable>,
}

pub struct Salvaged {
    pub findings: Findings,
    /// In order. None is absent, or the protocol's own.
    pub objects: Vec<(ObjectId, Value)>,
    /// For each of them, when it was last known to hold that value.
    pub moments: Vec<Moment>,
    /// For each shard, whether it lies in no gap, so that its objects are as of the last epoch.
    pub whole_shards: Vec<bool>,
}

#[derive(Debug)]
pub enum SalvageError {
    /// A file on the disk that has this place in the [`Wreck`].
    Unreadable(usize, String),
    UnreadableStore(String),
    /// Nothing says which fragments count, or how they were coded.
    NoHistory,
}

/// What the sources hold of one history, and where in it each of them stands.
struct Followed {
    replayed: Replayed,
    /// The nodes whose disks have lost their marks or their stores, and so may have lost their last writes unnoticed.
    unmarked: BTreeSet<NodeId>,
    /// The most that any source knows of it.
    progress: Progress,
    disks: Vec<SourcePosition>,
    stores: Vec<SourcePosition>,
    tables: Vec<SourcePosition>,
}

/// It is given a disk's place in the [`Wreck`], or a store's, and returns one of its files whole.
type ReadFile<'a> = &'a mut dyn FnMut(usize, File) -> Result<Vec<u8>, String>;

impl Wreck {
    /// `read` is given a disk's place in `disks`, or a store's in `stores`, and returns one of its files whole.
    pub fn salvage(
        self,
        read: impl FnMut(usize, File) -> Result<Vec<u8>, String>,
    ) -> Result<Salvaged, SalvageError> {
        self.salvage_and_watch(&mut |_| (), read)
    }

    /// The same, and shows `watch` every value that is left, even if a later one has replaced it.
    pub fn salvage_and_watch(
        mut self,
        watch: &mut dyn FnMut(LoggedValue),
        mut read: impl FnMut(usize, File) -> Result<Vec<u8>, String>,
    ) -> Result<Salvaged, SalvageError> {
        let (mut lines, mut lineages) = (Lines::default(), vec![None; self.disks.len()]);
        let mut histories = Vec::new();
        for (disk, (node, files)) in self.disks.iter().enumerate() {
            for &file in files.iter().filter(|file| matches!(file, File::Views(_))) {
                let log = read(disk, file).and_then(|bytes| SavedLog::read(*node, &bytes));
                if let Some(log) = log.map_err(on(disk))? {
                    lineages[disk] = Some(log.lineage.clone());
                    let point = log.recovery_point.clone();
                    histories
                        .extend(point.map(|point| (disk, Chosen { point, lineage: log.lineage.clone() })));
                    lines.add(log);
                }
            }
        }
        let from_tables = self.tables.iter().map(|saved| (&saved.recovery_point, &saved.lineage));
        let (recorded, expected) = lines.choose(from_tables, &self.listed).unzip();
        let followed = recorded.as_ref().map(|it| self.follow(it, None, &lineages, watch, &mut read));
        let followed = followed.transpose()?;
        let mut later = match recorded.as_ref().zip(followed.as_ref()) {
            Some((_, followed)) if !followed.stores.iter().any(|store| store.is_apart) => Vec::new(),
            known => self.histories_in_stores(
                known.map(|(history, it)| (history, it.progress.durable)),
                None,
                &mut read,
            )?,
        };
        let is_recorded = later.is_empty();
        let (chosen, followed) = match later.pop() {
            None => recorded.zip(followed).ok_or(SalvageError::NoHistory)?,
            Some(newest) => {
                drop(followed);
                let followed = self.follow(&newest, None, &lineages, watch, &mut read)?;
                (newest, followed)
            }
        };
        let Followed { mut replayed, progress, disks, unmarked, stores, tables } = followed;

        histories.retain(|&(disk, _)| !disks[disk].is_apart);
        self.disks
            .iter_mut()
            .zip(&disks)
            .filter(|(_, it)| it.is_apart)
            .for_each(|((_, files), _)| files.clear());
        self.stores
            .iter_mut()
            .zip(&stores)
            .filter(|(_, it)| it.is_apart)
            .for_each(|(files, _)| files.clear());
        let mut positions = tables.iter();
        self.tables.retain(|_| positions.next().is_some_and(|position| !position.is_apart));
        let of_tables = (self.tables.iter())
            .map(|it| Chosen { point: it.recovery_point.clone(), lineage: it.lineage.clone() });
        if !replayed.gaps.is_empty() {
            // Of two for one view, the last counts.
            let of_stores =
                self.histories_in_stores(None, Some(&chosen), &mut read)?.into_iter().chain(later);
            let older = of_stores.chain(histories.into_iter().map(|(_, history)| history)).chain(of_tables);
            let older = older.filter(|it| it.point.fits(it.point.members.len()));
            let older = BTreeMap::from_iter(older.map(|it| (it.point.history.tag().view, it)));
            let mut newer = vec![&chosen];
            for (_, history) in older.range(..chosen.point.history.tag().view).rev() {
                let parting = newer.iter().filter_map(|it| it.parting_from(&history.point.history)).min();
                replayed.merge(self.follow(history, parting, &lineages, watch, &mut read)?.replayed);
                newer.push(history);
            }
        }

        let (gaps, last) = (replayed.gaps.clone(), replayed.last);
        let expected = expected.unwrap_or_else(|| self.listed.iter().copied().collect());
        // No directory has the last view, however far its store goes.
        let unmarked =
            if is_recorded { unmarked } else { self.disks.iter().map(|&(node, _)| node).collect() };
        let mut doubts = self.doubts(&chosen.point, expected, &unmarked, &disks, &progress);
        doubts.extend(
            disks
                .iter()
                .chain(&stores)
                .chain(&tables)
                .any(|it| it.is_apart || it.is_too_old)
                .then_some(Doubt::OtherBranch),
        );
        let findings = Findings {
            members: chosen.point.members.len(),
            disks,
            stores,
            tables,
            last_epoch: last.0,
            gaps,
            doubts,
        };
        // A forced start has gone over gaps that nothing shows.
        if !findings.gaps.is_empty() && !findings.doubts.contains(&Doubt::Forced) {
            replayed.extend_to_gaps();
        }
        let whole_shards = std::mem::take(&mut replayed.whole_shards);
        let (objects, moments) = replayed.into_objects();
        Ok(Salvaged { findings, objects, moments, whole_shards })
    }

    /// A later view has discarded the epochs from the `parting` on.
    fn follow(
        &self,
        chosen: &Chosen,
        parting: Option<Epoch>,
        lineages: &[Option<Lineage>],
        watch: &mut dyn FnMut(LoggedValue),
        read: ReadFile,
    ) -> Result<Followed, SalvageError> {
        let (mut survey, mut disks) = (Survey::new(chosen, self.disk_salt), Vec::new());
        let mut unmarked = BTreeSet::new();
        self.read_stores(read, |store, file, bytes| survey.read_store(store, file, bytes))?;
        for (disk, (node, files)) in self.disks.iter().enumerate() {
            let (mut is_marked, mut bookmarks) = (chosen.point.history.format < MARKED_FROM, Vec::new());
            for &file in files.iter().filter(|file| matches!(file, File::Marks | File::OuterMarks)) {
                is_marked |= survey.read_marks(*node, &read(disk, file).map_err(on(disk))?, &mut bookmarks);
            }
            let segments = files.iter().filter_map(|&file| match file {
                File::Segment(segment) => Some((segment, read(disk, file))),
                _ => None,
            });
            disks.push(
                survey.read_disk(*node, lineages[disk].clone(), &bookmarks, segments).map_err(on(disk))?,
            );
            unmarked.extend(
                (!is_marked && disks[disk].epochs.is_some() || survey.lacks_store(&bookmarks))
                    .then_some(*node),
            );
        }
        survey.finish();
        let mut replay = Merger::new(chosen, survey.progress, &self.tables);
        let tables = Vec::from_iter(self.tables.iter().map(|saved| replay.offer(saved)));
        let stores = Vec::from_iter((0..self.stores.len()).map(|store| survey.position_of_store(store)));
        let progress = replay.progress;
        Ok(Followed {
            replayed: replay.run(survey.epochs, survey.extents, survey.floor, parting, watch),
            progress,
            disks,
            unmarked,
            stores,
            tables,
        })
    }

    fn read_stores(
        &self,
        read: ReadFile,
        mut take: impl FnMut(usize, StoreFile, &[u8]),
    ) -> Result<(), SalvageError> {
        for (store, files) in self.stores.iter().enumerate() {
            for &file in files {
                take(store, file, &read(store, File::Kept(file)).map_err(SalvageError::UnreadableStore)?);
            }
        }
        Ok(())
    }

    /// A disk cannot show that it is the newest copy of itself. So, as in a cold start, only all of them prove anything.
    fn doubts(
        &self,
        point: &RecoveryPoint,
        mut missing: BTreeSet<NodeId>,
        unmarked: &BTreeSet<NodeId>,
        disks: &[SourcePosition],
        progress: &Progress,
    ) -> Vec<Doubt> {
        let mut up_to_date = BTreeSet::new();
        for ((node, _), disk) in
            self.disks.iter().zip(disks).filter(|(_, it)| !it.is_apart && !it.was_emptied)
        {
            missing.remove(node);
            let has_newest = disk.epochs.is_some_and(|(_, last)| last >= progress.durable.0);
            up_to_date.extend((has_newest || progress.durable < progress.log_start).then_some(*node));
        }
        up_to_date.retain(|node| !unmarked.contains(node));
        let (members, mut doubts) = (point.members.len(), Vec::new());
        if !missing.is_empty() {
            let is_minority = missing.len() <= largest_minority(members) && up_to_date.len() > members / 2;
            doubts.push(Doubt::MissingDisks { nodes: missing.into_iter().collect(), is_minority });
        } else if up_to_date.len() <= members / 2 {
            doubts.push(Doubt::OldDisks);
        }
        doubts.extend(lineage::was_forced(point).then_some(Doubt::Forced));
        doubts
    }
}

fn on(disk: usize) -> impl Fn(String) -> SalvageError {
    move |why| SalvageError::Unreadable(disk, why)
}
