//! A store: the directory in which one of the members that share a disk writes the log for all. It belongs to no node.
//!
//! ```text
//! store.toml     whose it is
//! segments/      VIEW-TENURE-NUMBER
//! marks/         VIEW-TENURE
//! seals/         an empty file, named for the view before which all are sealed
//! ```
//!
//! Every operation goes by the path, so a keeper counts only what the next start would find there.
//!
//! Invariant: whoever may write a segment holds a shared lock on it, and has seen it under its name since. A segment goes to
//! another tenure only under the exclusive lock. So a frozen keeper's late write lands in no other keeper's file.

use super::directory::{SyncedLayout, sync_parents};
use super::file::{Aligned, Handle, open_direct, read_pages, with_descriptor};
use super::owner;
use super::room::{answer_refusal, as_refusal, with_room};
use crate::config::{Config, NodeConfig};
use crate::error::{Error, Result};
use crate::os::{
    Mounts, Syncs, count_system_call, is_file_or_draft, kernel_name, may_be_on_ext4, sync_all, write_private,
};
use harbor_core::ViewId;
use harbor_core::disk::{
    ALIGN, Op, SharedBytes, StoreContents, StoreFile, StoreId, StoreReaders, Tenure, YES,
};
use parking_lot::Mutex;
use rustix::fs::{Advice, FlockOperation, Mode, OFlags, fadvise, flock};
use siphasher::sip::SipHasher13;
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const IDENTITY: &str = "store.toml";
const SEGMENTS: &str = "segments";
const MARKS: &str = "marks";
const SEALS: &str = "seals";
/// Each separate page of a write takes a place in the disk's queue.
const HUGE_PAGE: usize = 2 << 20;
/// The kernel may read no more than this ahead for one request.
const READ_AHEAD: u64 = 128 << 10;

pub(crate) struct Store {
    pub path: PathBuf,
    pub id: StoreId,
    identity: String,
    syncs: Syncs,
    synced_layouts: Mutex<BTreeMap<StoreFile, SyncedLayout>>,
    writer: Mutex<Writer>,
}

/// What one of a keeper's writes leaves for the next.
#[derive(Default)]
struct Writer {
    pages: Aligned,
    marks: Option<(Tenure, Handle)>,
    /// The date that its last write gave them. An old copy that is poured over the store leaves the files their inodes.
    marked_at: Option<SystemTime>,
}

/// The cluster file has been checked only by the paths as they are written. Links may lead anywhere.
fn check_place(path: &Path, config: &Config, node: &NodeConfig) -> Result<(), String> {
    if let Some(file) = path.ancestors().find(|it| it.exists()).filter(|it| !it.is_dir()) {
        return Err(format!("{} is a file; name a directory", file.display()));
    }
    config.overlap_with_store(node, path, resolve).map_or(Ok(()), Err)
}

/// With the links followed, as far as it exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let resolved =
        path.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)));
    resolved.unwrap_or(path)
}

impl Store {
    /// Creates it if need be, as all its members may at once.
    pub fn open(path: &Path, config: &Config, node: &NodeConfig) -> Result<Store> {
        check_place(path, config, node).map_err(|why| problem(path, why))?;
        let store = Store::create(path, &node.data_dir, owner::of_store(config, node))
            .map_err(|error| problem(path, error))?;
        store.claim(config, node).map_err(|why| problem(path, why))?;
        Ok(store)
    }

    fn create(path: &Path, data_dir: &Path, identity: String) -> io::Result<Store> {
        crate::os::fill_standard_streams();
        let path = std::path::absolute(path)?;
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let mounts = Mounts::read();
        if mounts.volume_of(&path)? != mounts.volume_of(data_dir)? {
            return Err(io::Error::other("it must be on the same file system as the node's `data_dir`"));
        }
        let folder = fs::File::open(&path)?;
        // Not its inode: members that run go on with a folder that is made again in its place.
        let place = mounts.path_in_file_system(&path.canonicalize()?).into_os_string().into_encoded_bytes();
        let device = folder.metadata()?.dev().to_le_bytes().into();
        Ok(Store {
            id: SipHasher13::new().hash(&[kernel_name().unwrap_or_default(), device, place].concat()),
            path,
            identity,
            syncs: Syncs::of(&folder),
            synced_layouts: Mutex::default(),
            writer: Mutex::default(),
        })
    }

    fn claim(&self, config: &Config, node: &NodeConfig) -> Result<(), String> {
        let (file, text) = (self.path.join(IDENTITY), |error: io::Error| error.to_string());
        let names = names_in(&self.path).map_err(text)?;
        if !names.iter().any(|name| name == IDENTITY) {
            let ours = [IDENTITY, SEGMENTS, MARKS, SEALS, "lost+found"];
            if let Some(name) =
                names.iter().find(|name| !ours.iter().any(|ours| is_file_or_draft(name, ours)))
            {
                return Err(format!(
                    "it holds {name:?} but no {IDENTITY}, so it is not Harbor's; name an empty one"
                ));
            }
            write_private(&file, self.identity.as_bytes()).map_err(text)?;
        }
        owner::check_store(&fs::read(&file).map_err(text)?, config, Some(node))?;
        let mut folders = DirBuilder::new();
        folders.recursive(true).mode(0o700);
        [SEGMENTS, MARKS, SEALS]
            .into_iter()
            .try_for_each(|name| folders.create(self.path.join(name)))
            .map_err(text)?;
        self.sync_everything().and_then(|()| self.forget_cached_packs()).map_err(text)
    }

    /// A start checks that the disk has them.
    fn forget_cached_packs(&self) -> io::Result<()> {
        files_in(&self.path, &[SEGMENTS])?.into_iter().try_for_each(|file| {
            let opened = fs::File::open(self.path_of(file));
            or_default_if_gone(opened.and_then(|opened| Ok(fadvise(opened, 0, None, Advice::DontNeed)?)))
        })
    }

    /// A fresh copy may be only in the page cache. The node is about to trust it, and that it will be found again.
    fn sync_everything(&self) -> io::Result<()> {
        let root = fs::File::open(&self.path)?;
        // On ext4 the last sync is of the whole file system, which spares each member a call for each file.
        if !may_be_on_ext4(&root) {
            let files = files_in(&self.path, &[MARKS, SEGMENTS])?.into_iter().map(|file| self.path_of(file));
            for path in files.chain([IDENTITY, MARKS, SEGMENTS].map(|name| self.path.join(name))) {
                or_default_if_gone(fs::File::open(path).and_then(|file| file.sync_all()))?;
            }
        }
        sync_all(&root).and_then(|()| sync_parents(&self.path, root.metadata()?.dev()))
    }

    /// Writes that file afresh. Only a start reads it, so nobody would see it rot. The bytes are the same, so neither a torn
    /// write nor another member's does any harm.
    pub(super) fn refresh_identity(&self) -> io::Result<()> {
        let file = crate::os::open_apart(|| fs::File::options().write(true).open(self.path.join(IDENTITY)))?;
        file.write_all_at(self.identity.as_bytes(), 0)?;
        file.set_len(self.identity.len() as u64).and_then(|()| file.sync_all())
    }

    /// The files of a store that a salvage is given, or `None` if that is no store. It writes nothing.
    pub fn look(path: &Path, config: &Config) -> Result<Option<Vec<(StoreFile, PathBuf)>>> {
        match fs::read(path.join(IDENTITY)) {
            Ok(identity) => owner::check_store(&identity, config, None).map_err(|why| problem(path, why))?,
            // Another cluster's packs would fail their checksums.
            Err(_) if [MARKS, SEGMENTS].iter().all(|name| path.join(name).is_dir()) => {}
            Err(_) => return Ok(None),
        }
        let files = files_in(path, &[MARKS, SEGMENTS]).map_err(|error| problem(path, error))?;
        Ok(Some(files.into_iter().map(|file| (file, path_in(path, file))).collect()))
    }

    pub fn path_of(&self, file: StoreFile) -> PathBuf {
        path_in(&self.path, file)
    }

    /// `handle` is that of the operation's file, if it has one. It stays open unless the file is removed.
    pub(super) fn perform(
        &self,
        file: Option<StoreFile>,
        handle: &mut Option<Handle>,
        op: Op,
    ) -> io::Result<Vec<u8>> {
        let done = match (op, file) {
            (Op::Survey { seals_before, lists_segments }, _) => {
                return Ok(self.survey(seals_before, lists_segments)?.encode());
            }
            (Op::ReadStore { file, ranges, readers }, _) => return self.read(file, &ranges, readers),
            (Op::Keep { offset, parts, mark }, Some(file)) => self
                .keep(file, handle, offset, &parts, &mark)
                .map(|counts| Vec::from_iter(counts.then_some(YES))),
            (Op::Allocate { len }, Some(file)) => self.allocate(file, handle, len).map(|()| Vec::new()),
            (Op::Adopt(old), Some(file)) => self.adopt(old, file, handle),
            (Op::Remove, Some(file)) => {
                *handle = None;
                self.remove(file)
            }
            (op, _) => unreachable!("{op:?} is not for a store"),
        };
        or_default_if_gone(answer_refusal(done))
    }

    fn allocate(&self, file: StoreFile, handle: &mut Option<Handle>, len: u64) -> io::Result<()> {
        let handle = handle.insert(self.create_file(file)?);
        handle.take_room(len)?;
        handle.allocate(len)?;
        self.sync(file, handle)
    }

    fn remove(&self, file: StoreFile) -> io::Result<Vec<u8>> {
        self.synced_layouts.lock().remove(&file);
        fs::remove_file(self.path_of(file)).map(|()| Vec::new())
    }

    fn adopt(&self, old: StoreFile, file: StoreFile, handle: &mut Option<Handle>) -> io::Result<Vec<u8>> {
        let opened = with_descriptor(|| self.open_with(old, OFlags::RDWR))?;
        if !self.lock(old, &opened, FlockOperation::NonBlockingLockExclusive)? {
            return self.remove(old);
        }
        fs::rename(self.path_of(old), self.path_of(file))?;
        drop(opened);
        self.sync_names_beside(file)?;
        if matches!(file, StoreFile::Marks(_)) {
            self.sync_names_beside(old)?;
        }
        // A new name moves no block, so a file that this process has synced in full needs that no more.
        let layout = self.synced_layouts.lock().remove(&old);
        self.synced_layouts.lock().extend(layout.map(|layout| (file, layout)));
        let handle = handle.insert(self.open_file(file, OFlags::empty())?);
        self.sync(file, handle).map(|()| handle.len.to_le_bytes().into())
    }

    /// Returns whether it has the lock, and the file still has that name.
    fn lock(&self, file: StoreFile, opened: &fs::File, how: FlockOperation) -> io::Result<bool> {
        match flock(opened, how) {
            Err(rustix::io::Errno::WOULDBLOCK) => Ok(false),
            Err(error) => Err(error.into()),
            Ok(()) => Ok(fs::metadata(self.path_of(file))?.ino() == opened.metadata()?.ino()),
        }
    }

    /// Returns whether the write counts.
    fn keep(
        &self,
        file: StoreFile,
        segment: &mut Option<Handle>,
        offset: u64,
        parts: &[SharedBytes],
        mark: &[u8],
    ) -> io::Result<bool> {
        let (tenure, writer) = (file.tenure(), &mut *self.writer.lock());
        let marks_file = StoreFile::Marks(tenure);
        let segment = match segment {
            Some(segment) => segment,
            None => segment.insert(self.open_file(file, OFlags::empty())?),
        };
        let opens = parts.is_empty() && writer.marks.as_ref().is_none_or(|(of, _)| *of != tenure);
        if opens {
            self.synced_layouts
                .lock()
                .retain(|&file, _| file.tenure() == tenure || self.path_of(file).exists());
            let marks = self.create_file(marks_file)?;
            marks.take_room(mark.len() as u64)?;
            writer.marks = Some((tenure, marks));
        } else if !parts.is_empty() {
            let pages = writer.pages.refill(parts.iter().map(|part| &part[..]), HUGE_PAGE);
            segment.take_room(offset + pages.len() as u64)?;
            segment.write_aligned(offset, pages)?;
            self.sync(file, segment)?;
        }
        let Some((_, marks)) = writer.marks.as_mut().filter(|(of, _)| *of == tenure) else {
            return Ok(false);
        };
        if !opens && writer.marked_at != Some(date_of(marks)?) {
            return Ok(false);
        }
        marks.write_aligned(0, writer.pages.refill([mark].into_iter(), HUGE_PAGE))?;
        self.sync(marks_file, marks)?;
        // A sync may touch the file too.
        writer.marked_at = Some(date_of(marks)?);
        writer.pages.release_beyond(2 * HUGE_PAGE);
        let has_name = |file, handle: &Handle| {
            count_system_call();
            fs::metadata(self.path_of(file)).map(|found| found.ino() == handle.inode)
        };
        Ok(has_name(file, segment)?
            && has_name(marks_file, marks)?
            && self.seals()?.last() <= Some(&tenure.view))
    }

    fn create_file(&self, file: StoreFile) -> io::Result<Handle> {
        let handle = self.open_file(file, OFlags::CREATE)?;
        self.sync_names_beside(file).map(|()| handle)
    }

    fn open_file(&self, file: StoreFile, flags: OFlags) -> io::Result<Handle> {
        let open = |direct| self.open_with(file, flags | OFlags::RDWR | direct);
        let layout = self.synced_layouts.lock().entry(file).or_default().clone();
        let handle = Handle::new(open_direct(true, open)?, layout, self.syncs)?;
        let is_ours = self.lock(file, &handle.file, FlockOperation::NonBlockingLockShared)?;
        is_ours.then_some(handle).ok_or(ErrorKind::NotFound.into())
    }

    fn open_with(&self, file: StoreFile, flags: OFlags) -> io::Result<fs::File> {
        let (path, mode) = (self.path_of(file), Mode::RUSR | Mode::WUSR);
        let open = || Ok(rustix::fs::open(path, flags | OFlags::CLOEXEC, mode)?.into());
        crate::os::open_apart(open).map_err(as_refusal)
    }

    fn sync(&self, file: StoreFile, handle: &mut Handle) -> io::Result<()> {
        handle.sync(true, || self.sync_names_beside(file))
    }

    fn sync_names_beside(&self, file: StoreFile) -> io::Result<()> {
        let folder = if matches!(file, StoreFile::Marks(_)) { MARKS } else { SEGMENTS };
        self.syncs.names(&with_descriptor(|| fs::File::open(self.path.join(folder)))?)
    }

    /// In order. So few names are read in one call, so no seal hides while another replaces it.
    fn seals(&self) -> io::Result<Vec<ViewId>> {
        let mut seals =
            Vec::from_iter(names_in(&self.path.join(SEALS))?.iter().flat_map(|it| it.parse().map(ViewId)));
        seals.sort();
        Ok(seals)
    }

    /// A seal need not be durable: a power cut ends every keeper.
    fn seal(&self, view: ViewId) -> io::Result<ViewId> {
        let (seals, path_of) = (self.seals()?, |view: ViewId| self.path.join(SEALS).join(view.0.to_string()));
        let highest = seals.last().copied().unwrap_or_default();
        if highest < view {
            with_room(|| with_descriptor(|| fs::File::create(path_of(view)).map_err(as_refusal)))?;
            seals.into_iter().try_for_each(|older| or_default_if_gone(fs::remove_file(path_of(older))))?;
        }
        Ok(highest.max(view))
    }

    /// A store that is gone has nothing, and no keeper can count what it writes to it.
    fn survey(&self, seals_before: ViewId, lists_segments: bool) -> io::Result<StoreContents> {
        let sealed_before = or_default_if_gone(self.seal(seals_before))?;
        let mut contents = StoreContents { sealed_before, ..StoreContents::default() };
        for file in files_in(&self.path, &[MARKS, SEGMENTS][..1 + usize::from(lists_segments)])? {
            match file {
                StoreFile::Marks(tenure) => {
                    let marks = self.read(file, &[(0, 2 * ALIGN as u32)], StoreReaders::One)?;
                    contents.marks.push((tenure, marks.into()));
                    let found = or_default_if_gone(fs::metadata(self.path_of(file)).map(Some))?;
                    contents.originals.extend(found.map(|found| (tenure, number_of(&found))));
                }
                StoreFile::Segment(tenure, segment) => contents.segments.push((tenure, segment)),
            }
        }
        Ok(contents)
    }

    fn read(&self, file: StoreFile, ranges: &[(u64, u32)], readers: StoreReaders) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; ranges.iter().map(|&(_, len)| len as usize).sum()];
        let is_alone = readers == StoreReaders::One;
        let opened = open_direct(is_alone, |direct| self.open_with(file, OFlags::RDONLY | direct));
        let Some((opened, is_direct)) = or_default_if_gone(opened.map(Some))? else { return Ok(bytes) };
        let (file_len, mut rest) = (opened.metadata()?.len(), &mut bytes[..]);
        // It is the disk that must have them. Dropping pages that a neighbour has just read takes a call on every core.
        if is_alone && !is_direct {
            fadvise(&opened, 0, None, Advice::DontNeed)?;
        }
        if let (false, Some(&(first, _)), Some(&(last, _))) = (is_alone, ranges.first(), ranges.last()) {
            // And no further, where the keeper may be writing.
            fadvise(&opened, 0, None, Advice::Random)?;
            for start in (first..last.min(file_len)).step_by(READ_AHEAD as usize) {
                fadvise(&opened, start, NonZero::new(READ_AHEAD.min(last - start)), Advice::WillNeed)?;
            }
        }
        for &(offset, len) in ranges {
            let range = rest.split_off_mut(..len as usize).expect("the lengths were added up");
            let (skip, end) = (offset % ALIGN as u64, file_len.min(offset + u64::from(len)));
            let pages = read_pages(&opened, offset - skip, end.saturating_sub(offset - skip) as usize)?;
            let found = pages.get(skip as usize..).unwrap_or_default();
            range[..found.len()].copy_from_slice(found);
        }
        Ok(bytes)
    }
}

/// A new file may get the inode of one that was just removed.
fn number_of(file: &fs::Metadata) -> u128 {
    let born = file.created().ok().and_then(|date| date.duration_since(SystemTime::UNIX_EPOCH).ok());
    born.unwrap_or_default().as_nanos() << 64 | u128::from(file.ino())
}

fn date_of(handle: &Handle) -> io::Result<SystemTime> {
    count_system_call();
    handle.file.metadata()?.modified()
}

fn problem(store: &Path, why: impl std::fmt::Display) -> Error {
    Error::DataDir(format!("cannot use the store {}: {why}", store.display()))
}

fn path_in(store: &Path, file: StoreFile) -> PathBuf {
    let Tenure { view, id } = file.tenure();
    store.join(match file {
        StoreFile::Marks(_) => format!("{MARKS}/{}-{id:016x}", view.0),
        StoreFile::Segment(_, segment) => format!("{SEGMENTS}/{}-{id:016x}-{segment}", view.0),
    })
}

fn files_in(store: &Path, folders: &[&str]) -> io::Result<Vec<StoreFile>> {
    let mut files = Vec::new();
    for folder in folders.iter().map(|folder| store.join(folder)) {
        let names = or_default_if_gone(names_in(&folder))?;
        files.extend(names.iter().filter_map(|name| {
            let mut parts = name.split('-');
            let view = ViewId(parts.next()?.parse().ok()?);
            let tenure = Tenure { view, id: u64::from_str_radix(parts.next()?, 16).ok()? };
            let file = match parts.next() {
                Some(segment) => StoreFile::Segment(tenure, segment.parse().ok()?),
                None => StoreFile::Marks(tenure),
            };
            (path_in(store, file) == folder.join(name)).then_some(file)
        }));
    }
    files.sort();
    Ok(files)
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    count_system_call();
    with_descriptor(|| fs::read_dir(folder))?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect()
}

fn or_default_if_gone<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}
