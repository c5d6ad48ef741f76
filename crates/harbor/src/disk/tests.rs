//! The disk's operations and the data directory, on real files.

use super::*;
use crate::config::{Config, NodeConfig, Secret};
use crate::os::Events;
use harbor_core::NodeId;
use harbor_core::disk::{ALIGN, LoanId, YES};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

/// A disk, and the part of a node's loop that drives it.
struct Rig {
    disk: Disk,
    name: Incarnation,
    finished: mpsc::Receiver<Finished>,
}

impl Rig {
    fn new(path: &Path) -> Rig {
        let (epoll, (sender, finished)) = (Arc::new(Epoll::new().unwrap()), mpsc::channel());
        let directory = Arc::new(Directory::lock(path).unwrap());
        let name = Incarnation(fastrand::u64(..));
        Rig {
            disk: Disk::new(directory, Some(name), &epoll, move |batch| drop(sender.send(batch))),
            name,
            finished,
        }
    }

    /// `None` unless it can lend and borrow.
    fn sharing(path: &Path) -> Option<Rig> {
        Directory::lock(path)
            .unwrap()
            .claim(&Config::new(vec![NodeConfig::new(NodeId(0), "")]), NodeId(0))
            .unwrap();
        let rig = Some(Rig::new(path)).filter(|rig| rig.disk.device_id().is_some());
        rig.or_else(|| {
            eprintln!("skipped: it needs ext4");
            None
        })
    }

    fn lend(&mut self, hub: &Rig, number: u64, pages: u64) -> Option<LoanId> {
        let loan = LoanId(self.name, number);
        let lend = Op::Lend { loan, hub: hub.name, len: pages * ALIGN as u64 };
        (self.perform(File::Segment(0), lend).unwrap() == [YES]).then_some(loan)
    }

    /// Fills that page with its number, which is the receipt too. Returns whether that counts.
    fn write_lent(&mut self, loan: LoanId, page: u8) -> bool {
        let offset = u64::from(page) * ALIGN as u64;
        let write = LentWrite { loan, offset, data: vec![page; ALIGN], receipt: vec![page] };
        self.perform(File::Borrowed, Op::WriteLent(vec![write])).unwrap() == [YES]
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
    file::perform(&directory, None, File::Segment(0), &mut handle, write(false), None).unwrap();
    let synced = Handle { unsynced: false, ..handle.unwrap() };
    assert!(!synced.direct && !is_overwrite(&synced, &write(true)));
}

#[test]
fn trap_73_blocks_whose_writing_would_change_metadata_are_not_lent() {
    // As a copy might be: two pages of data, and then a hole, or blocks that are only reserved.
    for is_reserved in [false, true] {
        let Some((_dir, mut member, hub)) = neighbours() else { return };
        let path = member.disk.directory.path_of(File::Segment(0));
        std::fs::write(&path, [1; 2 * ALIGN]).unwrap();
        let copy = std::fs::File::options().write(true).open(path).unwrap();
        match is_reserved {
            true => rustix::fs::fallocate(&copy, rustix::fs::FallocateFlags::empty(), 0, 1 << 20).unwrap(),
            false => copy.set_len(1 << 20).unwrap(),
        }
        copy.sync_all().unwrap();
        let is_lent = |pages| member.lend(&hub, pages, pages).is_some();
        assert_eq!([1, 2, 3, 4, 257].map(is_lent), [true, true, false, false, false]);
    }
}

/// A member and its hub.
fn neighbours() -> Option<(tempfile::TempDir, Rig, Rig)> {
    let dir = tempfile::tempdir().unwrap();
    let (member, hub) = (Rig::sharing(&dir.path().join("member"))?, Rig::sharing(&dir.path().join("hub"))?);
    Some((dir, member, hub))
}

fn lend_four_pages(member: &mut Rig, hub: &Rig) -> LoanId {
    let zeros = Op::Write { offset: 0, data: vec![0; 4 * ALIGN], sync: true };
    member.perform(File::Segment(0), zeros).unwrap();
    member.lend(hub, 1, 4).unwrap()
}

#[test]
fn trap_70_a_lender_gets_the_receipt_of_every_write_that_counts_and_none_after_the_end() {
    let Some((_dir, mut member, mut hub)) = neighbours() else { return };
    let loan = lend_four_pages(&mut member, &hub);
    assert_eq!([1, 2, 4].map(|page| hub.write_lent(loan, page)), [true, true, false]);
    assert_eq!(member.perform(File::Lent, Op::Collect { loans: vec![loan], ends: true }).unwrap(), [1, 2]);
    assert!(!hub.write_lent(loan, 3));
    let read = Op::Read { offset: 2 * ALIGN as u64, len: ALIGN };
    assert_eq!(member.perform(File::Segment(0), read).unwrap(), [2; ALIGN]);
}

#[test]
fn trap_74_a_segment_is_borrowed_until_the_hub_lets_go_of_it() {
    let Some((_dir, mut member, mut hub)) = neighbours() else { return };
    let loan = lend_four_pages(&mut member, &hub);
    member.perform(File::Lent, Op::Collect { loans: vec![loan], ends: true }).unwrap();
    let mut is_borrowed = || member.perform(File::Segment(0), Op::IsBorrowed).unwrap() == [YES];
    assert!(is_borrowed());
    hub.disk.review_loans();
    assert!((0..100_000).any(|_| !is_borrowed()));
    assert!(!hub.write_lent(loan, 1));
    let read = Op::Read { offset: ALIGN as u64, len: ALIGN };
    assert_eq!(member.perform(File::Segment(0), read).unwrap(), [0; ALIGN]);
}

#[test]
fn trap_70_a_loan_ends_with_its_lender_though_a_child_keeps_the_socket() {
    let Some((dir, mut member, mut hub)) = neighbours() else { return };
    let loan = lend_four_pages(&mut member, &hub);
    assert!(hub.write_lent(loan, 1));
    let _inherited = std::mem::take(&mut member.disk.lent);
    drop(member);
    let successor = Directory::lock(&dir.path().join("member")).unwrap();
    assert_eq!(successor.borrowed_segments().unwrap(), [0]);
    assert!(!hub.write_lent(loan, 2));
}

#[test]
fn a_write_to_a_lent_segment_that_was_deleted_or_replaced_does_not_count() {
    for spoil in SPOILERS {
        let Some((_dir, mut member, mut hub)) = neighbours() else { return };
        let loan = lend_four_pages(&mut member, &hub);
        assert!(hub.write_lent(loan, 1));
        spoil(&member.disk.directory.path_of(File::Segment(0)));
        assert!(!hub.write_lent(loan, 2));
    }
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
    if !extents::is_on_ext4(&std::fs::File::open(dir.path()).unwrap()) {
        return eprintln!("skipped: it needs ext4");
    }
    for file in [File::Segment(0), File::Views(0)] {
        let mut handle = None;
        let write = |offset, sync| Op::Write { offset, data: vec![1; ALIGN], sync };
        file::perform(&directory, None, file, &mut handle, write(0, true), None).unwrap();
        // A further extent looks like a move.
        file::perform(&directory, None, file, &mut handle, write(1 << 20, false), None).unwrap();
        let handle = handle.as_mut().unwrap();
        handle.file.set_modified(std::time::UNIX_EPOCH).unwrap();
        handle.settle(&directory, None, true).unwrap();
        assert!(handle.file.metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH, "{file:?}");
    }
}

#[test]
fn a_file_has_its_inode_changed_at_every_write_if_the_kernel_hides_its_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let (directory, mut handle) = (Directory::lock(dir.path()).unwrap(), None);
    let write = || Op::Write { offset: 0, data: vec![1; ALIGN], sync: true };
    file::perform(&directory, None, File::Segment(0), &mut handle, write(), None).unwrap();
    // A file in memory refuses `FIEMAP`.
    let file = rustix::fs::memfd_create("segment", rustix::fs::MemfdFlags::CLOEXEC).unwrap().into();
    let mut handle = Handle { file, direct: true, is_movable: true, ..handle.unwrap() };
    for write_number in 0..3 {
        handle.file.set_modified(std::time::UNIX_EPOCH).unwrap();
        handle.settle(&directory, None, true).unwrap();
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
    let perform =
        |number, op| file::perform(&directory, None, File::Views(number), &mut None, op, None).unwrap();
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
        for (spoil, op) in
            SPOILERS.into_iter().flat_map(|spoil| [write(), Op::IsBorrowed, read()].map(|op| (spoil, op)))
        {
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
    if !extents::is_on_ext4(&std::fs::File::open(dir.path()).unwrap()) {
        return eprintln!("skipped: it needs ext4");
    }
    let directory = Directory::lock(dir.path()).unwrap();
    let perform = |op| file::perform(&directory, None, File::Views(0), &mut None, op, None).unwrap();
    let read_from_disks = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<usize>().ok()).unwrap()
    };
    perform(Op::Write { offset: 0, data: vec![7; 16 * ALIGN], sync: true });
    let before = read_from_disks();
    assert_eq!(perform(Op::Read { offset: 0, len: 16 * ALIGN }), [7; 16 * ALIGN]);
    assert!(read_from_disks() >= before + 16 * ALIGN);
}
