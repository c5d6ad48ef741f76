//! The core's disk operations, carried out off the loop: in order within each file, side by side across files.

mod aio;
mod directory;
mod extents;
mod file;
mod outer_marks;
mod owner;
mod remnant;
mod room;
mod space;
mod store;
#[cfg(test)]
mod tests;

pub(crate) use directory::Directory;
pub(crate) use remnant::Remnant;
pub(crate) use space::Space;
pub(crate) use store::Store;

use crate::os::{BlockingPool, EACH_SIGNAL, Epoll, Syncs};
use aio::Aio;
use file::Handle;
use harbor_core::disk::{File, Op, OpId, OpResult, SECTOR};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

/// The `epoll` token on which to call [`Disk::reap`].
pub(crate) const COMPLETIONS: u64 = 1;
const MAX_OPEN_FILES: usize = 16;
/// One is left for the log, though the reads of an audit, a recovery and a repair all hang.
const THREADS: usize = 7;

pub(crate) type DiskTask = Box<dyn FnOnce() + Send>;

pub(crate) struct Disk {
    pub directory: Arc<Directory>,
    /// `None` where the kernel refuses it, and on a role holder. Threads then do everything.
    aio: Option<Arc<Aio>>,
    wants_aio: bool,
    epoll: Arc<Epoll>,
    store: Option<Arc<Store>>,
    pool: BlockingPool,
    /// For a keeper's packs, which must not wait behind reads. A lone node has none, and syncs its spare marks here.
    writer: BlockingPool,
    on_finished: Arc<dyn Fn(Finished) + Send + Sync>,
    /// Files that are open, or have work.
    files: FxHashMap<File, DiskQueue>,
    startable: Vec<File>,
    /// Asynchronous writes that have ended, and wait for [`Handle::settle`].
    unsettled: Vec<Batch>,
    /// How each of the last two writes of the marks began, the newer first.
    last_marks: [Option<[u8; SECTOR]>; 2],
    pub done: Vec<(OpId, File, OpResult)>,
    pub syncs: u64,
    pub bytes_written: u64,
    pub bytes_read: u64,
}

#[derive(Default)]
struct DiskQueue {
    waiting: VecDeque<(OpId, Op)>,
    /// A batch is under way, and has the handle.
    busy: bool,
    handle: Option<Handle>,
}

/// One operation, or several writes that were merged into one.
struct Batch {
    file: File,
    ids: SmallVec<[OpId; 2]>,
    handle: Option<Handle>,
}

/// A batch on its way back from a thread to [`Disk::finish`].
pub(crate) struct Finished(Batch, io::Result<Vec<u8>>);

impl Disk {
    pub fn new(
        directory: Arc<Directory>,
        store: Option<Store>,
        epoll: &Arc<Epoll>,
        on_finished: impl Fn(Finished) + Send + Sync + 'static,
    ) -> Disk {
        if directory.syncs == Syncs::SkipFlushes {
            tracing::warn!(
                "the data may be on ext4 without a journal, where this kernel skips flushes, so each commit syncs the \
                 whole file system; for speed, use a volume with a journal, or Linux 6.5 or later"
            );
        }
        Disk {
            store: store.map(Arc::new),
            writer: BlockingPool::new("harbor-keeper", 1),
            aio: open_aio(&directory, epoll),
            wants_aio: true,
            epoll: epoll.clone(),
            directory,
            pool: BlockingPool::new("harbor-disk", THREADS),
            on_finished: Arc::new(on_finished),
            files: FxHashMap::default(),
            startable: Vec::new(),
            unsettled: Vec::new(),
            last_marks: [None; 2],
            done: Vec::new(),
            syncs: 0,
            bytes_written: 0,
            bytes_read: 0,
        }
    }

    /// Queues an operation for the next [`Disk::start`].
    pub fn push(&mut self, id: OpId, file: File, op: Op) {
        if let (File::Marks, Op::Write { data, .. }) = (file, &op) {
            self.last_marks = [data.first_chunk().copied(), self.last_marks[0]];
            self.directory.outer_marks.note_own(data);
        }
        // Another keeper will remove this one's files, and their space is not free while they are open.
        if let Op::Survey { seals_before, .. } = op {
            let is_sealed = |file| matches!(file, File::Kept(kept) if kept.tenure().view < seals_before);
            self.files.retain(|&file, queue| !is_sealed(file) || queue.has_work());
        }
        let queue = self.files.entry(file).or_default();
        if !queue.has_work() {
            self.startable.push(file);
        }
        queue.waiting.push_back((id, op));
    }

    /// A role holder's own writes do without asynchronous I/O. It could not risk submitting on its loop, so it would save little.
    /// And when a process that uses it dies, the kernel takes some 60 ms more to close its sockets, and so tell its peers.
    pub fn set_holds_role(&mut self, holds_role: bool) {
        self.wants_aio = !holds_role;
        if self.wants_aio && self.aio.is_none() {
            self.aio = open_aio(&self.directory, &self.epoll);
        }
    }

    /// Starts what can be started. Handing a write to the kernel is quick unless the disk's queue is full, so
    /// such tasks go to `brief`, which may run them without waking a thread.
    pub fn start(&mut self, mut brief: impl FnMut(DiskTask)) {
        // Only an idle context has no write to report, and no task that may yet submit one. Closing it blocks.
        let is_idle = |aio: &mut Arc<Aio>| Arc::get_mut(aio).is_some_and(Aio::is_idle);
        if let Some(aio) = self.aio.take_if(|aio| !self.wants_aio && is_idle(aio)) {
            self.pool.run(|| drop(aio));
        }
        for mut batch in self.unsettled.drain(..) {
            let (directory, on_finished) = (self.directory.clone(), self.on_finished.clone());
            brief(Box::new(move || {
                let result = batch.handle.as_mut().map_or(Ok(()), |handle| handle.settle(&directory, false));
                on_finished(Finished(batch, result.map(|()| Vec::new())));
            }));
        }
        while let Some(file) = self.startable.pop() {
            let queue = self.files.get_mut(&file).expect("it has work");
            let (ids, op) = queue.next_batch();
            let is_overwrite = queue.handle.as_ref().is_some_and(|handle| is_overwrite(handle, &op));
            let aio = self.aio.clone().filter(|_| self.wants_aio && is_overwrite);
            let batch = Batch { file, ids, handle: queue.handle.take() };
            if !matches!(op, Op::Allocate { .. } | Op::Reserve { .. }) {
                let (syncs, bytes) = op.cost();
                (self.syncs, self.bytes_written) = (self.syncs + syncs, self.bytes_written + bytes);
            }
            if matches!(file, File::Kept(_) | File::Store | File::StoreReads) {
                self.start_in_store(batch, op);
                continue;
            }
            let is_brief = aio.is_some();
            let (directory, on_finished) = (self.directory.clone(), self.on_finished.clone());
            let task: DiskTask = Box::new(move || {
                // `perform` reports a file that has lost its name.
                let is_named = |handle: &Handle| directory.inode_of(file).ok() == Some(Some(handle.inode));
                let batch = match (aio.filter(|_| batch.handle.as_ref().is_some_and(is_named)), &op) {
                    (Some(aio), Op::Write { offset, data, .. }) => aio.write(batch, *offset, data),
                    _ => Some(batch),
                };
                if let Some(mut batch) = batch {
                    let result = file::perform(&directory, file, &mut batch.handle, op);
                    on_finished(Finished(batch, result));
                }
            });
            if is_brief { brief(task) } else { self.pool.run(task) }
        }
    }

    fn start_in_store(&mut self, mut batch: Batch, op: Op) {
        let store = self.store.clone().expect("only a node that has a store is asked to use it");
        let (is_pack, on_finished) = (matches!(op, Op::Keep { .. }), self.on_finished.clone());
        let task = move || {
            let file = if let File::Kept(file) = batch.file { Some(file) } else { None };
            let result = store.perform(file, &mut batch.handle, op);
            on_finished(Finished(batch, result));
        };
        if is_pack { self.writer.run(task) } else { self.pool.run(task) }
    }

    fn path_of(&self, file: File) -> PathBuf {
        match (file, &self.store) {
            (File::Kept(file), Some(store)) => store.path_of(file),
            (File::Store | File::StoreReads, Some(store)) => store.path.clone(),
            _ => self.directory.path_of(file),
        }
    }

    /// The scrub's share of work that the protocol knows nothing of.
    pub fn scrub_directory(&mut self) {
        let (directory, store) = (self.directory.clone(), self.store.clone());
        self.pool.run(move || {
            if let Some(Err(error)) = store.map(|store| store.refresh_identity()) {
                tracing::warn!("cannot write the store's identity afresh: {error}");
            }
            if let Err(error) = directory.refresh_identity() {
                tracing::warn!("cannot write the directory's identity afresh: {error}");
            }
        });
    }

    /// The node acknowledges nothing more. Its outer marks stay, unless it stops `in_order` and its path leads to the same.
    pub fn close(&self, in_order: bool) {
        self.directory.check_path();
        let is_writing = self.files.get(&File::Marks).is_some_and(DiskQueue::has_work);
        let mut ours = self.last_marks[..=usize::from(is_writing)].iter().flatten();
        if in_order && self.directory.must_be_in_place().is_ok() {
            self.directory.outer_marks.close(|| {
                std::fs::read(self.directory.path_of(File::Marks))
                    .is_ok_and(|found| ours.any(|slot| found.starts_with(slot)))
            });
        }
    }

    pub fn reap(&mut self) {
        if let Some(aio) = self.aio.clone() {
            aio.reap(|batch, result| {
                if result.is_ok() {
                    self.unsettled.push(batch);
                } else {
                    self.finish(Finished(batch, result));
                }
            });
        }
    }

    pub fn finish(&mut self, Finished(Batch { file, ids, handle }, result): Finished) {
        let result = result.map_err(|error| format!("{}: {error}", self.path_of(file).display()));
        self.bytes_read += result.as_ref().map_or(0, |data| data.len() as u64);
        if file == File::OuterMarks
            && let Some(sync) = self.directory.outer_marks.sync_spare()
        {
            self.writer.run(sync);
        }
        let results = std::iter::repeat_n(result, ids.len());
        self.done.extend(ids.into_iter().zip(results).map(|(id, result)| (id, file, result)));
        let queue = self.files.get_mut(&file).expect("it was busy");
        (queue.busy, queue.handle) = (false, handle);
        if !queue.waiting.is_empty() {
            self.startable.push(file);
        }
        if self.files.len() > MAX_OPEN_FILES {
            // A failed write-back is sure to be reported only through a handle that was open when it failed.
            let unsynced = |queue: &DiskQueue| queue.handle.as_ref().is_some_and(|handle| handle.unsynced);
            self.files.retain(|&other, queue| other == file || queue.has_work() || unsynced(queue));
        }
    }
}

impl DiskQueue {
    fn has_work(&self) -> bool {
        self.busy || !self.waiting.is_empty()
    }

    /// Writes that follow each other in the file go as one, so a disk that falls behind syncs less often.
    fn next_batch(&mut self) -> (SmallVec<[OpId; 2]>, Op) {
        let (id, mut op) = self.waiting.pop_front().expect("it has work");
        let mut ids = smallvec![id];
        while let Op::Write { offset, data, sync } = &mut op
            && let Some((id, Op::Write { offset: next, data: more, sync: sync_too })) = self.waiting.front()
            && *next == *offset + data.len() as u64
        {
            ids.push(*id);
            data.extend_from_slice(more);
            *sync |= sync_too;
            self.waiting.pop_front();
        }
        self.busy = true;
        (ids, op)
    }
}

fn open_aio(directory: &Arc<Directory>, epoll: &Epoll) -> Option<Arc<Aio>> {
    let aio = Aio::new(directory.clone())
        .and_then(|aio| epoll.add(&aio.completed, COMPLETIONS, EACH_SIGNAL).map(|()| Arc::new(aio)));
    aio.inspect_err(|error| tracing::info!("no asynchronous I/O ({error}); syncing on threads")).ok()
}

/// Whether the operation asks no more than to write over some bytes, and to sync just those.
fn is_overwrite(handle: &Handle, op: &Op) -> bool {
    let Op::Write { offset, data, sync: true } = op else { return false };
    let needs_full_sync = handle.unsynced
        || handle.syncs == Syncs::SkipFlushes
        || handle.is_movable && handle.extents.is_none();
    handle.direct && !needs_full_sync && !data.is_empty() && offset + data.len() as u64 <= handle.len
}
