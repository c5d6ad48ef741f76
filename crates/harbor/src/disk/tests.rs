//! The disk's operations and the data directory, on real files.

use super::*;
use crate::config::{Config, NodeConfig, Secret};
use crate::os::Events;
use harbor_core::disk::{ALIGN, StoreContents, StoreFile, StoreReaders, Tenure, YES};
use harbor_core::{NodeId, ViewId};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

const TENURE: Tenure = Tenure { view: ViewId(5), id: 7 };
const SEGMENT: StoreFile = StoreFile::Segment(TENURE, 0);

/// A disk, and the part of a node's loop that drives it.
struct Rig {
    disk: Disk,
    finished: mpsc::Receiver<Finished>,
}

impl Rig {
    fn new(path: &Path) -> Rig {
        Rig::with_store(path, None)
    }

    fn with_store(path: &Path, store: Option<Store>) -> Rig {
        let (epoll, (sender, finished)) = (Arc::new(Epoll::new().unwrap()), mpsc::channel());
        let directory = Arc::new(Directory::lock(path).unwrap());
        Rig { disk: Disk::new(directory, store, &epoll, move |batch| drop(sender.send(batch))), finished }
    }

    /// Fills that page and the mark with its number. Returns whether that counts. Page 0 only opens the tenure.
    fn keep(&mut self, page: u8) -> bool {
        let parts = Vec::from_iter((page > 0).then(|| Arc::new(vec![page; ALIGN].into())));
        let keep = Op::Keep { offset: u64::from(page) * ALIGN as u64, parts, mark: vec![page; 2 * ALIGN] };
        self.perform(File::Kept(SEGMENT), keep).unwrap() == [YES]
    }

    fn survey(&mut self, seals_before: u64) -> StoreContents {
        let survey = Op::Survey { seals_before: ViewId(seals_before), lists_segments: true };
        postcard::from_bytes(&self.perform(File::Store, survey).unwrap()).unwrap()
    }

    fn poll(&mut self) {
        self.disk.start(|task| task());
        self.disk.epoll.wait(&mut Events::with_capacity(1), Some(Duration::from_micros(200)));
        self.disk.reap();
        self.finished.try_iter().for_each(|batch| self.disk.finish(batch));
    }

    fn perform(&mut self, file: File, op: Op) -> OpResult {
        self.disk.push(OpId(0), file, op);
        while self.disk.done.is_empty() {
            self.poll();
        }
        self.disk.done.remove(0).2
    }
}

/// Runs operations, a few at a time, and returns their results in the order given.
fn run(path: &Path, holds_role: fn(usize) -> bool, ops: Vec<(File, Op)>) -> Vec<OpResult> {
    let (mut rig, count) = (Rig::new(path), ops.len());
    let mut ops = (0..).map(OpId).zip(ops);
    while rig.disk.done.len() < count {
        ops.by_ref().take(3).for_each(|(id, (file, op))| rig.disk.push(id, file, op));
        rig.disk.set_holds_role(holds_role(rig.disk.done.len()));
        rig.poll();
    }
    let (mut disk, mut last) = (rig.disk, BTreeMap::new());
    assert!(disk.done.iter().all(|(id, file, _)| last.insert(*file, *id) < Some(*id)), "out of order");
    disk.done.sort_by_key(|(id, ..)| *id);
    disk.done.into_iter().map(|(.., result)| result).collect()
}

#[test]
fn random_operations_match_a_model_with_and_without_asynchronous_io() {
    for holds_role in [|_| false, |_| true, |done| done / 100 % 2 == 1] {
        let (mut rng, mut model) = (fastrand::Rng::with_seed(3), BTreeMap::<File, Vec<u8>>::new());
        let (mut ops, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..1500 {
            let files = if rng.bool() { 2 } else { MAX_OPEN_FILES as u32 };
            let (file, unit) = if rng.u8(..4) == 0 {
                (File::Views(rng.u32(..files)), 7)
            } else {
                (File::Segment(rng.u32(..files)), ALIGN)
            };
            let (bytes, offset, len) =
                (model.entry(file).or_default(), rng.usize(..5) * unit, rng.usize(1..3) * unit);
            let (mut read, end) = (Vec::new(), offset + len);
            let op = match rng.u8(..20) {
                0 => {
                    bytes.clear();
                    Op::Remove
                }
                1 => {
                    bytes.resize(bytes.len().max(end), 0);
                    Op::Allocate { len: end as u64 }
                }
                2..8 => {
                    read = bytes[offset.min(bytes.len())..end.min(bytes.len())].to_vec();
                    Op::Read { offset: offset as u64, len }
                }
                kind => {
                    bytes.resize(bytes.len().max(end), 0);
                    bytes[offset..end].fill(rng.u8(1..));
                    Op::Write { offset: offset as u64, data: bytes[offset..end].to_vec(), sync: kind > 9 }
                }
            };
            ops.push((file, op));
            expected.push(Ok(read));
        }
        assert!(run(tempfile::tempdir().unwrap().path(), holds_role, ops) == expected);
    }
}

#[test]
fn a_segment_that_cannot_bypass_the_cache_is_written_through_it() {
    let dir = tempfile::tempdir().unwrap();
    // Like some file systems, this device refuses `O_DIRECT`.
    std::os::unix::fs::symlink("/dev/null", dir.path().join("segment-0")).unwrap();
    let (directory, mut handle) = (Directory::lock(dir.path()).unwrap(), None);
    let write = |sync| Op::Write { offset: 0, data: vec![1; ALIGN], sync };
    file::perform(&directory, File::Segment(0), &mut handle, write(false)).unwrap();
    let synced = Handle { unsynced: false, ..handle.unwrap() };
    assert!(!synced.direct && !is_overwrite(&synced, &write(true)));
}

/// A member, and a keeper that has opened its tenure.
fn neighbours() -> (tempfile::TempDir, Rig, Rig) {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new(vec![NodeConfig::new(NodeId(0), dir.path().join("member"))]);
    std::fs::create_dir(&config.nodes[0].data_dir).unwrap();
    let [member, mut keeper] = ["member", "keeper"].map(|name| {
        let store = Store::open(&dir.path().join("store"), &config, &config.nodes[0]).unwrap();
        Rig::with_store(&dir.path().join(name), Some(store))
    });
    keeper.perform(File::Kept(SEGMENT), Op::Allocate { len: 4 * ALIGN as u64 }).unwrap();
    assert!(keeper.keep(0));
    (dir, member, keeper)
}

#[test]
fn a_keepers_write_counts_until_a_member_seals_its_view_and_that_member_finds_the_last() {
    let (_dir, mut member, mut keeper) = neighbours();
    member.survey(5);
    assert!(keeper.keep(1) && keeper.keep(2));
    let StoreContents { sealed_before, marks, segments, .. } = member.survey(6);
    assert_eq!((sealed_before, segments), (ViewId(6), vec![(TENURE, 0)]));
    assert!(marks == [(TENURE, vec![2; 2 * ALIGN].into())]);
    assert_eq!(member.survey(4).sealed_before, ViewId(6), "a seal is never lowered");
    assert!(!keeper.keep(3));
}

#[test]
fn a_segment_is_adopted_only_once_its_old_keeper_can_no_longer_write_it() {
    let new = StoreFile::Segment(Tenure { view: ViewId(6), id: 1 }, 7);
    for has_let_go in [false, true] {
        let (_dir, mut member, mut keeper) = neighbours();
        assert!(keeper.keep(1));
        if has_let_go {
            keeper.survey(6);
        }
        let len = member.perform(File::Kept(new), Op::Adopt(SEGMENT)).unwrap();
        assert!(!keeper.keep(2));
        let ranges = vec![(ALIGN as u64, 1), (2 * ALIGN as u64, 1)];
        let read = Op::ReadStore { file: new, ranges, readers: StoreReaders::One };
        assert_eq!(member.perform(File::StoreReads, read).unwrap(), [u8::from(has_let_go), 0]);
        assert_eq!(len, if has_let_go { (4 * ALIGN as u64).to_le_bytes().into() } else { Vec::new() });
        assert_eq!(member.survey(6).segments.len(), usize::from(has_let_go));
    }
}

#[test]
fn a_spare_file_becomes_the_marks_of_a_later_tenure() {
    let (_dir, mut member, mut keeper) = neighbours();
    let (spare, next) = (StoreFile::Segment(TENURE, 9), Tenure { view: ViewId(6), id: 1 });
    keeper.perform(File::Kept(spare), Op::Allocate { len: 2 * ALIGN as u64 }).unwrap();
    keeper.survey(6);
    for (file, old) in [(StoreFile::Marks(next), spare), (StoreFile::Segment(next, 0), SEGMENT)] {
        assert!(!keeper.perform(File::Kept(file), Op::Adopt(old)).unwrap().is_empty());
    }
    let keep = Op::Keep { offset: 0, parts: Vec::new(), mark: vec![7; 2 * ALIGN] };
    assert!(!keeper.perform(File::Kept(StoreFile::Segment(next, 0)), keep).unwrap().is_empty());
    let found = member.survey(6);
    assert!(found.marks.contains(&(next, vec![7; 2 * ALIGN].into())) && found.segments == [(next, 0)]);
}

#[test]
fn what_a_store_lacks_reads_as_zeros() {
    let (dir, mut member, mut keeper) = neighbours();
    assert!(keeper.keep(3));
    let ranges = vec![(3 * ALIGN as u64 - 1, 3), (4 * ALIGN as u64 - 1, 2), (1 << 30, 1)];
    let mut read = || {
        [StoreReaders::One, StoreReaders::All].map(|readers| {
            member
                .perform(File::StoreReads, Op::ReadStore { file: SEGMENT, ranges: ranges.clone(), readers })
                .unwrap()
        })
    };
    assert_eq!(read(), [[0, 3, 3, 3, 0, 0]; 2]);
    std::fs::remove_dir_all(dir.path().join("store")).unwrap();
    assert_eq!(read(), [[0; 6]; 2]);
    assert!(member.survey(6).marks.is_empty() && !keeper.keep(1));
}

#[test]
fn a_pack_is_read_though_its_pages_were_read_for_all_before_it_was_written() {
    let (_dir, mut member, mut keeper) = neighbours();
    let ranges = vec![(ALIGN as u64, 1), (3 * ALIGN as u64, 1)];
    let read = || Op::ReadStore { file: SEGMENT, ranges: ranges.clone(), readers: StoreReaders::All };
    assert!(keeper.keep(1));
    assert_eq!(member.perform(File::StoreReads, read()).unwrap(), [1, 0]);
    assert!(keeper.keep(3));
    assert_eq!(member.perform(File::StoreReads, read()).unwrap(), [1, 3]);
}

#[test]
fn a_write_to_a_store_whose_file_was_deleted_or_replaced_does_not_count() {
    for (spoil, file) in SPOILERS.into_iter().flat_map(|it| [(it, SEGMENT), (it, StoreFile::Marks(TENURE))]) {
        let (_dir, _, mut keeper) = neighbours();
        assert!(keeper.keep(1));
        spoil(&keeper.disk.path_of(File::Kept(file)));
        assert!(!keeper.keep(2));
    }
}

#[test]
fn bug_3010_a_write_does_not_count_once_an_old_copy_is_poured_over_the_marks() {
    let (_dir, _, mut keeper) = neighbours();
    let path = keeper.disk.path_of(File::Kept(StoreFile::Marks(TENURE)));
    let old = std::fs::read(&path).unwrap();
    assert!(keeper.keep(1) && keeper.keep(2));
    let date = || std::fs::metadata(&path).unwrap().modified().unwrap();
    let marked_at = date();
    // The kernel's dates may be coarse.
    while date() == marked_at {
        std::fs::write(&path, &old).unwrap();
    }
    assert!(!keeper.keep(3));
    assert_eq!(std::fs::read(&path).unwrap(), old);
}

#[test]
fn bug_3010_a_copy_of_the_marks_is_told_from_the_original() {
    let (dir, mut member, mut keeper) = neighbours();
    let (path, copy) = (keeper.disk.path_of(File::Kept(StoreFile::Marks(TENURE))), dir.path().join("copy"));
    let original = member.survey(0).originals[&TENURE];
    assert!(keeper.keep(1));
    assert_eq!(member.survey(0).originals[&TENURE], original);
    std::fs::copy(&path, &copy).and_then(|_| std::fs::rename(&copy, &path)).unwrap();
    assert_ne!(member.survey(0).originals[&TENURE], original);
}

#[test]
fn bug_3081_a_store_that_is_made_again_has_the_same_id() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new(vec![NodeConfig::new(NodeId(0), dir.path().join("data"))]);
    std::fs::create_dir(&config.nodes[0].data_dir).unwrap();
    let id = |name| Store::open(&dir.path().join(name), &config, &config.nodes[0]).unwrap().id;
    let first = id("store");
    std::fs::rename(dir.path().join("store"), dir.path().join("old")).unwrap();
    std::os::unix::fs::symlink("store", dir.path().join("link")).unwrap();
    assert_eq!([id("store"), id("link")], [first; 2]);
    assert_ne!(id("old"), first);
}

#[test]
fn a_store_is_refused_to_another_cluster_or_rack_and_so_is_a_folder_of_other_files() {
    let dir = tempfile::tempdir().unwrap();
    let node = NodeConfig::new(NodeId(0), dir.path().join("data"));
    std::fs::create_dir(&node.data_dir).unwrap();
    let (config, path) = (Config::new(vec![node.clone()]), dir.path().join("store"));
    let ids = [(); 2].map(|()| Store::open(&path, &config, &node).unwrap().id);
    assert_eq!(ids[0], ids[1]);
    let refusal = |path: &Path, config, node| Store::open(path, config, node).err().unwrap().to_string();
    let (stranger, far) = (Config::new(vec![node.clone()]), NodeConfig { rack: 1, ..node.clone() });
    assert!(refusal(&path, &stranger, &node).contains("belongs to cluster"));
    assert!(refusal(&path, &config, &far).contains("a store of its own"));
    std::fs::create_dir_all(dir.path().join("papers/old")).unwrap();
    assert!(refusal(&dir.path().join("papers"), &config, &node).contains("not Harbor's"));
}

#[test]
fn a_store_is_refused_if_it_is_a_file_or_a_link_leads_it_into_a_data_directory() {
    let dir = tempfile::tempdir().unwrap();
    let at = |name| dir.path().join(name);
    let config = Config::new(vec![NodeConfig::new(NodeId(0), at("a")), NodeConfig::new(NodeId(1), at("b"))]);
    for (folder, link) in [("a", "to-own"), ("b", "to-neighbours"), ("store", "to-store")] {
        std::fs::create_dir(at(folder)).unwrap();
        std::os::unix::fs::symlink(at(folder), at(link)).unwrap();
    }
    std::fs::write(at("notes"), "").unwrap();
    let open = |name| Store::open(&at(name), &config, &config.nodes[0]).map_err(|error| error.to_string());
    for name in ["to-own", "to-own/new/store", "to-neighbours/store"] {
        assert!(open(name).err().unwrap().contains("must lie apart"), "{name}");
    }
    assert!(!at("a/new").exists());
    for name in ["notes", "notes/store"] {
        assert!(open(name).err().unwrap().contains("notes is a file; name a directory"), "{name}");
    }
    assert!(open("to-store").is_ok());
}

fn is_on_ext4(path: &Path) -> bool {
    rustix::fs::statfs(path).unwrap().f_type == libc::EXT4_SUPER_MAGIC
}

/// They delete a file, replace it, and move it away.
const SPOILERS: [fn(&Path); 3] = [
    |path| std::fs::remove_file(path).unwrap(),
    |path| {
        std::fs::copy(path, path.with_extension("copy")).unwrap();
        std::fs::rename(path.with_extension("copy"), path).unwrap();
    },
    |path| std::fs::rename(path, path.with_extension("old")).unwrap(),
];

/// Only then does `fsync` commit a move that came after the write.
#[test]
fn any_file_whose_blocks_have_moved_has_its_inode_changed_before_it_is_synced() {
    let dir = tempfile::tempdir().unwrap();
    let directory = Directory::lock(dir.path()).unwrap();
    if !is_on_ext4(dir.path()) {
        return eprintln!("skipped: it needs ext4");
    }
    for file in [File::Segment(0), File::Views(0)] {
        let mut handle = None;
        let write = |offset, sync| Op::Write { offset, data: vec![1; ALIGN], sync };
        file::perform(&directory, file, &mut handle, write(0, true)).unwrap();
        // A further extent looks like a move.
        file::perform(&directory, file, &mut handle, write(1 << 20, false)).unwrap();
        let handle = handle.as_mut().unwrap();
        handle.file.set_modified(std::time::UNIX_EPOCH).unwrap();
        handle.settle(&directory, true).unwrap();
        assert!(handle.file.metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH, "{file:?}");
    }
}

#[test]
fn a_file_has_its_inode_changed_at_every_write_if_the_kernel_hides_its_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let (directory, mut handle) = (Directory::lock(dir.path()).unwrap(), None);
    let write = || Op::Write { offset: 0, data: vec![1; ALIGN], sync: true };
    file::perform(&directory, File::Segment(0), &mut handle, write()).unwrap();
    // A file in memory refuses `FIEMAP`.
    let file = rustix::fs::memfd_create("segment", rustix::fs::MemfdFlags::CLOEXEC).unwrap().into();
    let mut handle = Handle { file, direct: true, is_movable: true, ..handle.unwrap() };
    for write_number in 0..3 {
        handle.file.set_modified(std::time::UNIX_EPOCH).unwrap();
        handle.settle(&directory, true).unwrap();
        let modified = handle.file.metadata().unwrap().modified().unwrap();
        assert!(modified > std::time::UNIX_EPOCH, "write {write_number} was not synced in full");
        assert!(!is_overwrite(&handle, &write()), "that sync could hold up the loop");
    }
}

#[test]
fn a_failed_write_is_reported_with_its_file() {
    let dir = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/full", dir.path().join("views-0")).unwrap();
    let results = run(
        dir.path(),
        |_| false,
        vec![(File::Views(0), Op::Write { offset: 0, data: vec![1], sync: true })],
    );
    assert!(results[0].as_ref().is_err_and(|error| error.contains("views-0") && error.contains("No space")));
}

#[test]
fn a_directory_that_is_in_use_foreign_or_damaged_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let (path, config) = (dir.path().join("deep/node"), Config::new(vec![NodeConfig::new(NodeId(0), "")]));
    let claim =
        |config: &Config, id| Directory::lock(&path)?.claim(config, NodeId(id)).map(|(_, files)| files);
    let refusal = |config: &Config, id| claim(config, id).unwrap_err().to_string();
    assert_eq!(claim(&config, 0).unwrap(), []);
    std::fs::write(path.join("segment-3"), "12345").unwrap();

    let held = Directory::lock(&path).unwrap();
    assert!(refusal(&config, 0).contains("in use"));
    drop(held);
    assert!(refusal(&config, 1).contains("belongs to node 0"));
    assert!(
        refusal(&Config::new(config.nodes.clone()), 0).contains(&format!("of cluster {}", config.cluster))
    );
    assert!(refusal(&Config { secret: Secret::random(), ..config.clone() }, 0).contains("another `secret`"));

    let identity = path.join("identity.toml");
    let intact = std::fs::read(&identity).unwrap();
    let (oldest, newest) = (crate::Format::FIRST.0, crate::Format::NEWEST.0);
    for (format, advice) in [(newest + 1, "a newer release"), (oldest - 1, "the release that wrote it")] {
        std::fs::write(&identity, format!("disk_version = {format}\nnovelty = 1")).unwrap();
        assert!(refusal(&config, 0).contains(advice));
    }
    std::fs::write(&identity, [0xff; 40]).unwrap();
    assert!(refusal(&config, 0).contains("damaged"));
    std::fs::remove_file(&identity).unwrap();
    assert!(refusal(&config, 0).contains("no identity.toml"));
    std::fs::write(&identity, intact).unwrap();
    assert_eq!(claim(&config, 0).unwrap(), [(File::Segment(3), 5)]);
}

#[test]
fn files_stay_in_the_locked_directory_when_its_path_leads_elsewhere() {
    let dir = tempfile::tempdir().unwrap();
    let (path, moved) = (dir.path().join("data"), dir.path().join("moved"));
    let (directory, config) =
        (Directory::lock(&path).unwrap(), Config::new(vec![NodeConfig::new(NodeId(0), "")]));
    std::fs::rename(&path, &moved).unwrap();
    std::fs::create_dir(&path).unwrap();
    directory.claim(&config, NodeId(0)).unwrap();
    let perform = |number, op| file::perform(&directory, File::Views(number), &mut None, op).unwrap();
    for number in [0, 1] {
        perform(number, Op::Write { offset: 0, data: vec![7], sync: true });
    }
    perform(1, Op::Remove);
    assert_eq!(perform(0, Op::Read { offset: 0, len: 1 }), [7]);
    assert_eq!(
        std::fs::read_dir(&path).unwrap().count(),
        0,
        "it wrote into a directory that it had not locked"
    );
    assert_eq!(directory.claim(&config, NodeId(0)).unwrap().1, [(File::Views(0), 1)]);
}

#[test]
fn a_file_that_is_deleted_or_replaced_while_it_is_open_is_neither_written_nor_read() {
    let write = || Op::Write { offset: 0, data: vec![1; ALIGN], sync: true };
    let read = || Op::Read { offset: 0, len: ALIGN };
    for (file, holds_role) in [(File::Segment(0), false), (File::Segment(0), true), (File::Views(0), false)] {
        for (spoil, op) in SPOILERS.into_iter().flat_map(|spoil| [write(), read()].map(|op| (spoil, op))) {
            let dir = tempfile::tempdir().unwrap();
            let mut rig = Rig::new(dir.path());
            rig.disk.set_holds_role(holds_role);
            (0..2).for_each(|_| _ = rig.perform(file, write()).unwrap());
            spoil(&rig.disk.directory.path_of(file));
            assert!(rig.perform(file, op).is_err_and(|why| why.contains("deleted or replaced")), "{file:?}");
        }
    }
}

#[test]
fn a_file_whose_whole_directory_was_replaced_is_not_written() {
    let dir = tempfile::tempdir().unwrap();
    let (path, config) = (dir.path().join("data"), Config::new(vec![NodeConfig::new(NodeId(0), "")]));
    let mut rig = Rig::new(&path);
    rig.disk.directory.claim(&config, NodeId(0)).unwrap();
    let mut write =
        || rig.perform(File::Segment(0), Op::Write { offset: 0, data: vec![1; ALIGN], sync: true });
    write().unwrap();
    std::fs::rename(&path, dir.path().join("moved")).unwrap();
    write().unwrap();
    let other = Directory::lock(&path).unwrap();
    write().unwrap();
    other.claim(&config, NodeId(0)).unwrap();
    assert!(write().is_err_and(|why| why.contains("directory was replaced")));
}

/// The cache may have a page whose write has failed.
#[test]
fn a_read_comes_from_the_disk_though_the_cache_has_the_page() {
    let dir = tempfile::tempdir().unwrap();
    if !is_on_ext4(dir.path()) {
        return eprintln!("skipped: it needs ext4");
    }
    let directory = Directory::lock(dir.path()).unwrap();
    let perform = |op| file::perform(&directory, File::Views(0), &mut None, op).unwrap();
    let read_from_disks = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<usize>().ok()).unwrap()
    };
    perform(Op::Write { offset: 0, data: vec![7; 16 * ALIGN], sync: true });
    let before = read_from_disks();
    assert_eq!(perform(Op::Read { offset: 0, len: 16 * ALIGN }), [7; 16 * ALIGN]);
    assert!(read_from_disks() >= before + 16 * ALIGN);
}
