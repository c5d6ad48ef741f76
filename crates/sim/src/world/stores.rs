//! The stores that the nodes of a rack share, and the steps of a keeper's write.

use super::disk::Disk;
use super::{Body, DiskTrouble, Event, Files, World};
use harbor_core::disk::{File, NO_ROOM, Op, OpResult, StoreContents, StoreFile, StoreId, Tenure, YES};
use harbor_core::inspect::{DiskAtRest, Holdings};
use harbor_core::planted::Bug;
use harbor_core::{NodeId, ViewId};
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a paused keeper's write looks whether it may go on.
const PAUSE_STEP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Stores(BTreeMap<StoreId, SimStore>);

#[derive(Default)]
struct SimStore {
    disk: Disk,
    sealed_before: ViewId,
    /// Their files were put back while their keepers ran.
    replaced: Vec<Tenure>,
    /// How often all files were replaced by others of the same names.
    copies: u128,
}

/// Each is the work of the keeper's own thread, so it stands still with the keeper.
#[derive(Clone, Copy)]
pub(super) struct KeepStep {
    pub file: File,
    /// So many were taken before.
    taken: u8,
    /// What each of the two syncs takes.
    sync: Duration,
    counts: bool,
}

impl<B: Body> World<B> {
    pub(super) fn store_of(&self, id: NodeId) -> Option<StoreId> {
        let place = u64::from(self.member(id).site) << 16 | u64::from(self.member(id).rack);
        (self.setup.stores && !self.is_guest(id) && !self.machine(id).shuns_store).then_some(place)
    }

    /// The nodes in this node's store, itself included.
    pub fn sharers(&self, id: NodeId) -> Vec<NodeId> {
        let store = self.store_of(id);
        self.nodes().into_iter().filter(|&other| store.is_some() && self.store_of(other) == store).collect()
    }

    /// From its next start on.
    pub fn name_store(&mut self, id: NodeId, is_named: bool) {
        self.machine_mut(id).shuns_store = !is_named;
    }

    /// Every node in this one's store loses power, and nothing in the device's cache is saved by luck.
    pub fn cut_power_and_cache_of_device(&mut self, id: NodeId) {
        self.store_mut(id).disk.lose_cache();
        for sharer in self.sharers(id) {
            self.machine_mut(sharer).disk.lose_cache();
            self.cut_power(sharer);
        }
    }

    /// A copy of that node's store as it is now, for [`World::rewind_store`].
    pub fn save_store(&self, id: NodeId) -> Files {
        let store = self.store_of(id).and_then(|store| self.stores.0.get(&store));
        store.map(|store| store.disk.files().clone()).unwrap_or_default()
    }

    /// Kills all nodes in that one's store, and puts back an older store. Their directories stay as they are.
    pub fn rewind_store(&mut self, id: NodeId, files: Files) {
        for sharer in self.sharers(id) {
            self.kill(sharer);
            self.machine_mut(sharer).was_spoiled = true;
        }
        self.note(id, format_args!("!! its store is put back, with {} bytes", files.bytes()));
        let store = self.store_mut(id);
        *store = SimStore::default();
        store.disk.replace(files);
    }

    /// The same behind the back of nodes that may be running.
    pub fn swap_store(&mut self, id: NodeId, files: Files) {
        self.pour_over_store(id, files);
        self.store_mut(id).copies += 1;
    }

    /// The same, but within the files that are there. Only their keeper can tell that they are not as it left them.
    pub fn pour_over_store(&mut self, id: NodeId, files: Files) {
        self.note(id, format_args!("!! its store is put back, with {} bytes", files.bytes()));
        let kept = |file| if let File::Kept(StoreFile::Marks(tenure)) = file { Some(tenure) } else { None };
        let tenures = Vec::from_iter(self.save_store(id).list().into_iter().filter_map(kept));
        self.spoil_store(id).replace(files);
        self.store_mut(id).replaced.extend(tenures);
    }

    /// Turns these bytes of a file in that node's store to zeros, behind the back of nodes that may be running.
    pub fn blank_in_store(&mut self, id: NodeId, file: File, bytes: std::ops::Range<u64>) {
        self.note(id, format_args!("!! {bytes:?} of {file:?} are blanked"));
        self.spoil_store(id).overwrite(file, bytes.start, vec![0; (bytes.end - bytes.start) as usize]);
    }

    pub fn wipe_store(&mut self, id: NodeId) {
        self.rewind_store(id, Files::default());
    }

    /// Spoils one spot in that node's store, behind the back of nodes that may be running.
    pub fn rot_store(&mut self, id: NodeId) {
        self.note(id, format_args!("!! a spot rots in its store"));
        let mut rng = self.rng.fork();
        self.spoil_store(id).spoil(&mut rng, |_| true);
    }

    /// Spoils every slice that has these bytes in it.
    pub fn rot_copies_in_store(&mut self, id: NodeId, bytes: &[u8]) {
        assert!(self.spoil_store(id).spoil_copies_of(bytes), "the store of node {id} has no such bytes");
    }

    /// Has every member read what is new in its store.
    pub fn follow_stores(&mut self) {
        for id in Vec::from_iter(self.nodes().into_iter().filter(|&id| self.store_of(id).is_some())) {
            if let Some(node) = self.process_mut(id).and_then(|process| process.node.as_member_mut()) {
                node.follow_store();
                self.poll_soon(id);
            }
        }
    }

    /// Whether that node has a write to its store under way.
    pub fn is_keeping(&self, id: NodeId) -> bool {
        self.machine(id).disk.is_keeping()
    }

    fn spoil_store(&mut self, id: NodeId) -> &mut Disk {
        self.sharers(id).into_iter().for_each(|sharer| self.machine_mut(sharer).was_spoiled = true);
        &mut self.store_mut(id).disk
    }

    pub(super) fn disk_of_store(&self, id: NodeId) -> Option<&Disk> {
        self.stores.0.get(&self.store_of(id)?).map(|store| &store.disk)
    }

    fn store_mut(&mut self, id: NodeId) -> &mut SimStore {
        let place = u64::from(self.member(id).site) << 16 | u64::from(self.member(id).rack);
        self.stores.0.entry(place).or_default()
    }

    /// The device has lost power only if nothing runs on it.
    pub(super) fn cut_power_of_store(&mut self, id: NodeId) {
        let sharers = self.sharers(id);
        if !sharers.is_empty()
            && !sharers.into_iter().any(|node| self.is_up(node) || self.twin_is_alive(node))
        {
            let mut rng = self.rng.fork();
            let store = self.store_mut(id);
            store.disk.lose_power(&mut rng);
            store.sealed_before = if rng.bool() { store.sealed_before } else { ViewId(0) };
        }
    }

    /// The write reaches the device's cache at that time. Both syncs together then take so long.
    pub(super) fn begin_keeping(&mut self, id: NodeId, file: File, at: harbor_core::Time, syncs: Duration) {
        self.schedule(id, at, Event::Keep(KeepStep { file, taken: 0, sync: syncs / 2, counts: true }));
    }

    pub(super) fn go_on_keeping(&mut self, id: NodeId, mut step: KeepStep) {
        if self.is_paused(id) {
            return self.schedule(id, self.now + PAUSE_STEP, Event::Keep(step));
        }
        let disk = &self.machine(id).disk;
        let (File::Kept(file), Some(Op::Keep { offset, parts, mark })) =
            (step.file, disk.under_way(step.file))
        else {
            unreachable!("its write is under way");
        };
        let data = if step.taken == 0 {
            parts.iter().flat_map(|part| part.iter().copied()).collect()
        } else {
            mark.clone()
        };
        let (offset, opens, trouble, marks_len) =
            (*offset, parts.is_empty(), disk.trouble, mark.len() as u64);
        let fails = trouble == Some(DiskTrouble::FailedSyncs);
        let [marks_first, looks_first] =
            [Bug::MarkBeforeSync, Bug::LookForSealFirst].map(|bug| self.setup.settings.has_planted(bug));
        let (marks, store) = (File::Kept(StoreFile::Marks(file.tenure())), self.store_mut(id));
        let is_unsealed = store.sealed_before <= file.tenure().view;
        step.counts &= !store.replaced.contains(&file.tenure());
        store.disk.trouble = trouble;
        let (grown, len) = if opens { (marks, marks_len) } else { (step.file, offset + data.len() as u64) };
        match step.taken {
            0 if !store.disk.has_room(grown, len) => {
                return self.end_disk_op(id, step.file, |_, _| Ok(vec![NO_ROOM]));
            }
            0 => {
                step.counts = step.counts
                    && store.disk.write_if_there(step.file, offset, data)
                    && (is_unsealed || !looks_first)
            }
            1 if step.counts && !fails => {
                if opens {
                    store.disk.create(marks);
                }
                step.counts =
                    (marks_first || store.disk.sync(step.file)) && store.disk.write_if_there(marks, 0, data);
                step.counts &= !marks_first || store.disk.sync(marks);
            }
            _ => {
                let counts = step.counts && !fails && store.disk.sync(step.file) && store.disk.sync(marks);
                let answer = Vec::from_iter((counts && (is_unsealed || looks_first)).then_some(YES));
                return self.end_disk_op(id, step.file, |_, _| {
                    if fails { Err("input/output error".into()) } else { Ok(answer) }
                });
            }
        }
        self.measure_volume(id);
        self.schedule(id, self.now + step.sync, Event::Keep(KeepStep { taken: step.taken + 1, ..step }));
    }

    /// Carries out an operation that has had its time.
    pub(super) fn apply_disk_op(&mut self, id: NodeId, file: File, op: Op) -> OpResult {
        if !matches!(file, File::Kept(_) | File::Store | File::StoreReads) {
            return self.machines[usize::from(id.0)].disk.apply(file, op, &mut self.rng);
        }
        let (trouble, mut rng) = (self.machine(id).disk.trouble, self.rng.fork());
        let store = self.store_mut(id);
        if let Op::Survey { seals_before, .. } = op {
            store.sealed_before = seals_before.max(store.sealed_before);
        }
        if matches!(op, Op::Survey { .. } | Op::ReadStore { .. }) {
            return Ok(store.read(op));
        }
        store.disk.trouble = trouble;
        store.disk.apply(file, op, &mut rng)
    }

    /// What a new process would find intact on that member's disk and in its store. It changes nothing.
    pub fn holdings_after_start(&self, id: NodeId) -> Option<Holdings> {
        let (files, none) = (self.machine(id).disk.files(), SimStore::default());
        let store = self.store_of(id).and_then(|store| self.stores.0.get(&store)).unwrap_or(&none);
        let read = |file, op| match op {
            Op::Read { offset, len } => files.read_at(file, offset, len),
            op => store.read(op),
        };
        Some(self.node(id)?.holdings_after_start(DiskAtRest { files: files.lengths(), read: &read }))
    }
}

impl SimStore {
    fn read(&self, op: Op) -> Vec<u8> {
        let files = self.disk.files();
        match op {
            Op::Survey { lists_segments, .. } => {
                let mut contents =
                    StoreContents { sealed_before: self.sealed_before, ..StoreContents::default() };
                for file in files.list() {
                    match file {
                        File::Kept(StoreFile::Marks(of)) => {
                            contents.marks.push((of, files.read(file).into()));
                            contents.originals.insert(of, self.copies);
                        }
                        File::Kept(StoreFile::Segment(of, segment)) if lists_segments => {
                            contents.segments.push((of, segment))
                        }
                        _ => {}
                    }
                }
                contents.encode()
            }
            Op::ReadStore { file, ranges, .. } => {
                let mut bytes = Vec::new();
                for (offset, len) in ranges {
                    let end = bytes.len() + len as usize;
                    bytes.extend(files.read_at(File::Kept(file), offset, len as usize));
                    bytes.resize(end, 0);
                }
                bytes
            }
            op => unreachable!("{op:?} is no read"),
        }
    }
}
