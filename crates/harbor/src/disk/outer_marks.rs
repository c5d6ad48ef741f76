//! Marks that stay when an older copy takes the place of a data directory. See `journal/marks.md`.
//!
//! A lone node *keeps* them up to date while it runs. Any node that finds its files gone *hands* them on as well, under a
//! name that no copy of a running node has, so whatever is still copying does not write over them.
//!
//! A copy of the folder above takes what lies beside the directory too. So the kept marks have a *spare* in the user's own
//! folder. No commit waits for that disk's sync: the page cache outlasts a kill, and [`OuterMarks::sync_spare`] follows.

use crate::os::{Syncs, open_apart, sync_all, write_private};
use harbor_core::disk::{ALIGN, Op, SECTOR};
use parking_lot::Mutex;
use rustix::process::geteuid;
use siphasher::sip::SipHasher;
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub(super) const HANDED_MARKS: &str = "handed-marks";
const KEPT_MARKS: &str = "kept-marks";
const SPARE_MARKS: &str = "spare-marks";
/// The spare's disk may be the system's, which is not to be kept busy.
const SPARE_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct OuterMarks {
    directory: PathBuf,
    /// The user's own folder: for the spare, and for when nothing can be written beside the directory.
    refuge: PathBuf,
    kept: Mutex<KeptMarks>,
    /// What was last kept.
    last: Mutex<Vec<u8>>,
    spare: Mutex<Spare>,
    is_syncing_spare: AtomicBool,
    /// The core has then read no notes, and so removes none.
    began_empty: AtomicBool,
    /// It began empty, and has since marked a write in the directory.
    has_outrun_notes: AtomicBool,
}

#[derive(Default)]
struct Spare {
    file: Option<Arc<fs::File>>,
    is_unsynced: bool,
    is_new: bool,
    has_warned: bool,
}

enum KeptMarks {
    NotYet,
    In(PathBuf, fs::File, Syncs),
    Nowhere,
    Closed,
}

impl OuterMarks {
    pub fn of(directory: &Path) -> OuterMarks {
        // systemd sets that for a service, whose /var/tmp may go with each process.
        let cache = std::env::var_os("CACHE_DIRECTORY").and_then(|all| std::env::split_paths(&all).next());
        let folder = cache.filter(|it| it.is_absolute()).unwrap_or_else(|| "/var/tmp".into());
        let refuge = folder.join(format!("harbor-{}", geteuid().as_raw()));
        OuterMarks {
            directory: directory.components().collect(),
            refuge,
            kept: Mutex::new(KeptMarks::NotYet),
            last: Mutex::default(),
            spare: Mutex::default(),
            is_syncing_spare: AtomicBool::new(false),
            began_empty: AtomicBool::new(false),
            has_outrun_notes: AtomicBool::new(false),
        }
    }

    pub fn perform(&self, op: Op) -> io::Result<Vec<u8>> {
        match op {
            Op::Write { data, .. } => self.keep(&data),
            // The directory's own marks say as much.
            Op::Remove => _ = self.discard(),
            _ => {
                tracing::info!("an earlier process has noted how far the log went, in {}", self.names());
                return self.read();
            }
        }
        Ok(Vec::new())
    }

    /// The order to found has discarded the notes, so any of this node's that a founder has are from after that.
    pub fn begin_empty(&self, is_founder: bool, is_ours: impl Fn(&[u8]) -> bool) -> io::Result<()> {
        self.began_empty.store(true, Ordering::SeqCst);
        if is_founder && is_ours(&self.read()?) {
            return Err(io::Error::other(format!(
                "it is a copy from before the node's first start, and lacks acknowledged writes. Put the node's own \
                 directory back, or to begin with no data, delete {}",
                self.names()
            )));
        }
        if is_founder { self.discard() } else { Ok(()) }
    }

    /// These are being written inside the directory.
    pub fn note_own(&self, marks: &[u8]) {
        if self.began_empty.load(Ordering::SeqCst) && !self.has_outrun_notes.load(Ordering::SeqCst) {
            self.has_outrun_notes.store(harbor_core::marks_a_write(marks), Ordering::SeqCst);
        }
    }

    fn names(&self) -> String {
        Vec::from_iter(self.found().map(|place| place.display().to_string())).join(" and ")
    }

    /// These marks may be a copy's own, and say less than the notes that they are to replace. Each slot stands alone.
    fn with_earlier(&self, marks: &[u8]) -> Vec<u8> {
        let earlier = self.read().unwrap_or_default();
        let slots = BTreeSet::from_iter(earlier.chunks_exact(SECTOR).chain(marks.chunks_exact(SECTOR)));
        Vec::from_iter(slots).concat()
    }

    /// All that there are, end to end.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut marks = Vec::new();
        for place in self.found() {
            marks.extend(fs::read(&place).map_err(at(&place))?);
            marks.resize(marks.len().next_multiple_of(ALIGN), 0);
        }
        Ok(marks)
    }

    /// Inside the directory they go if it `is_copy`, or if it `is_ours` and has no place beside it.
    /// Anything else is a stranger's, or is being deleted.
    pub fn hand_on(&self, mut ours: &fs::File, is_copy: bool, is_ours: bool) {
        let mut marks = Vec::new();
        if let Err(error) = ours.read_to_end(&mut marks) {
            return tracing::error!("cannot read how far the log went: {error}");
        }
        let marks = self.with_earlier(&marks);
        let outside = self.put(HANDED_MARKS, &marks);
        let is_beside = outside.as_ref().is_ok_and(|place| !place.starts_with(&self.refuge));
        let inside = (is_copy || is_ours && !is_beside).then(|| self.directory.join(HANDED_MARKS));
        let inside = inside.and_then(|place| write_private(&place, &marks).map_err(at(&place)).err());
        for error in outside.err().into_iter().chain(inside) {
            tracing::warn!("cannot note how far the log went: {error}");
        }
    }

    /// The node has stopped. If its directory `has_all` that it acknowledged, a copy may now be put back on purpose.
    pub fn close(&self, has_all: impl FnOnce() -> bool) {
        // A stop does not wait for a disk that hangs.
        let Some(mut kept) = self.kept.try_lock_for(Duration::from_secs(1)) else { return };
        let were_kept = matches!(
            std::mem::replace(&mut *kept, KeptMarks::Closed),
            KeptMarks::In(..) | KeptMarks::Nowhere
        );
        if (were_kept || self.has_outrun_notes.load(Ordering::SeqCst)) && has_all() {
            self.found().for_each(|place| _ = fs::remove_file(place));
        } else if were_kept && let Err(error) = self.put(HANDED_MARKS, &self.with_earlier(&self.last.lock()))
        {
            tracing::warn!("cannot note how far the log went: {error}");
        }
    }

    /// Call it after each write. Returns the work of syncing the spare, which blocks, unless that is under way.
    pub fn sync_spare(self: &Arc<Self>) -> Option<impl FnOnce() + use<>> {
        let marks = (!self.is_syncing_spare.swap(true, Ordering::SeqCst)).then(|| self.clone())?;
        Some(move || {
            while let Some((file, is_new)) = marks.take_unsynced_spare() {
                _ = file.sync_data();
                for folder in marks.refuge.ancestors().take(if is_new { 2 } else { 0 }) {
                    _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
                }
                std::thread::sleep(SPARE_PAUSE);
            }
        })
    }

    fn take_unsynced_spare(&self) -> Option<(Arc<fs::File>, bool)> {
        let mut spare = self.spare.lock();
        let file = spare.file.clone().filter(|_| std::mem::take(&mut spare.is_unsynced));
        self.is_syncing_spare.store(file.is_some(), Ordering::SeqCst);
        Some((file?, std::mem::take(&mut spare.is_new)))
    }

    fn keep_spare(&self, marks: &[u8]) {
        let ([_, place], mut spare) = (self.places(SPARE_MARKS), self.spare.lock());
        let named = spare.file.take().filter(|file| file.metadata().is_ok_and(|it| it.nlink() > 0));
        spare.is_new |= named.is_none();
        let create = || {
            _ = DirBuilder::new().mode(0o700).create(&self.refuge);
            if !self.has_refuge() {
                return Err(io::Error::other("its folder cannot be made, or is another user's"));
            }
            tracing::info!("a note of how far the log has gone is kept in {}", place.display());
            open_apart(|| {
                fs::File::options().write(true).create(true).truncate(false).mode(0o600).open(&place)
            })
            .map(Arc::new)
        };
        match named.map_or_else(create, Ok).and_then(|file| file.write_all_at(marks, 0).map(|()| file)) {
            Ok(file) => (spare.file, spare.is_unsynced) = (Some(file), true),
            Err(_) if std::mem::replace(&mut spare.has_warned, true) => {}
            Err(error) => tracing::warn!(
                "a copy that is put in the place of the folder above the data may go unnoticed: {}",
                at(&place)(error)
            ),
        }
    }

    /// Durably.
    pub fn discard(&self) -> io::Result<()> {
        for place in self.found() {
            fs::remove_file(&place).map_err(at(&place))?;
            place.parent().into_iter().try_for_each(|folder| sync_all(&fs::File::open(folder)?))?;
        }
        Ok(())
    }

    fn keep(&self, marks: &[u8]) {
        let mut kept = self.kept.lock();
        if matches!(*kept, KeptMarks::Closed) {
            return;
        }
        marks.clone_into(&mut self.last.lock());
        self.keep_spare(marks);
        let overwrite = |place: &Path, file: &fs::File, syncs: Syncs| {
            file.write_all_at(marks, 0).and_then(|()| syncs.overwrites(file))?;
            io::Result::Ok(fs::metadata(place)?.ino() == file.metadata()?.ino())
        };
        if matches!(&*kept, KeptMarks::In(place, file, syncs) if overwrite(place, file, *syncs).unwrap_or(false))
        {
            return;
        }
        let open = |place| Ok((open_apart(|| fs::File::options().write(true).open(&place))?, place));
        match self.put(KEPT_MARKS, marks).and_then(open) {
            Ok((file, place)) => {
                let syncs = Syncs::of(&file);
                *kept = KeptMarks::In(place, file, syncs);
            }
            Err(_) if matches!(*kept, KeptMarks::Nowhere) => {}
            Err(error) => {
                tracing::warn!(
                    "cannot write outside the data directory, so a copy that is put in its place may go unnoticed: {error}"
                );
                *kept = KeptMarks::Nowhere;
            }
        }
    }

    /// Makes a file in the first place that takes it.
    fn put(&self, kind: &str, marks: &[u8]) -> io::Result<PathBuf> {
        let [beside, in_refuge] = self.places(kind);
        let Err(error) = write_private(&beside, marks) else { return Ok(beside) };
        if DirBuilder::new().mode(0o700).create(&self.refuge).is_ok() {
            sync_all(&fs::File::open(self.refuge.join(".."))?)?;
        }
        let is_written = self.has_refuge() && write_private(&in_refuge, marks).is_ok();
        if is_written { Ok(in_refuge) } else { Err(at(&beside)(error)) }
    }

    fn places(&self, kind: &str) -> [PathBuf; 2] {
        let digest = SipHasher::new().hash(self.directory.as_os_str().as_encoded_bytes());
        [self.directory.with_added_extension(kind), self.refuge.join(format!("{digest:016x}.{kind}"))]
    }

    /// Another user may have taken that name.
    fn has_refuge(&self) -> bool {
        fs::symlink_metadata(&self.refuge).is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw())
    }

    fn found(&self) -> impl Iterator<Item = PathBuf> {
        let [_, spare] = self.places(SPARE_MARKS);
        let outside = [KEPT_MARKS, HANDED_MARKS].into_iter().flat_map(|kind| self.places(kind));
        let places = outside.chain([spare, self.directory.join(HANDED_MARKS)]);
        places.filter(|place| place.is_file() && (!place.starts_with(&self.refuge) || self.has_refuge()))
    }
}

fn at(place: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::other(format!("{}: {error}", place.display()))
}
