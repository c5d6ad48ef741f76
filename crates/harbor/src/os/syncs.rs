//! The two syncs that Harbor makes. `journal/durable-writes.md` has the reasons.
//!
//! `fdatasync` is trusted with one job: to flush the device, for a file of which nothing has changed but bytes that
//! were durable. Anything else gets [`sync_all`], which is the same on every kernel and for all of ext4's options.

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, fstatfs, futimens, major, minor, syncfs};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The first release of each older series whose `fsync` never skips the inode, as with Linux's commit 1308255bbf84.
const WRITES_INODES: [[u32; 3]; 4] = [[6, 6, 131], [6, 12, 80], [6, 18, 21], [6, 19, 11]];

/// How to flush the device of one file system.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Syncs {
    Sound,
    /// Before Linux 6.5, on ext4 without a journal, no call but `syncfs` is sure to. What cannot be found out counts as that.
    SkipFlushes,
}

impl Syncs {
    pub fn of(file: &File) -> Syncs {
        match Syncs::without_journal(&kernel_release()) {
            Syncs::SkipFlushes if may_lack_journal(file) => Syncs::SkipFlushes,
            _ => Syncs::Sound,
        }
    }

    fn without_journal(release: &str) -> Syncs {
        if version(release) >= [6, 5, 0] { Syncs::Sound } else { Syncs::SkipFlushes }
    }

    /// Makes durable what was written over a file's durable bytes.
    pub fn overwrites(self, file: &File) -> io::Result<()> {
        super::count_system_call();
        file.sync_data().and_then(|()| self.flush_if_skipped(file))
    }

    /// Makes a directory's names durable, but for that of a new file which has yet to get [`sync_all`]. On ext4 it
    /// commits the whole journal.
    pub fn names(self, directory: &File) -> io::Result<()> {
        directory.sync_all().and_then(|()| self.flush_if_skipped(directory))
    }

    fn flush_if_skipped(self, file: &File) -> io::Result<()> {
        if self == Syncs::SkipFlushes {
            syncfs(file)?;
        }
        Ok(())
    }
}

/// Makes all of a file or a directory durable. On ext4 it waits for every other program's writes too.
pub(crate) fn sync_all(file: &File) -> io::Result<()> {
    file.sync_all()?;
    if may_be_on_ext4(file) {
        // The first commits the whole journal, or without one writes the inode, but may flush before that has landed.
        sync_file_system(file)?;
        // Without a journal the second always flushes. With one, `fdatasync` now has no commit to leave the flush to.
        sync_file_system(file)?;
        file.sync_data()?;
    }
    Ok(())
}

/// `syncfs` reports any file's failed write, however old. If it was this inode's or the journal's, it fails again.
fn sync_file_system(file: &File) -> io::Result<()> {
    if syncfs(file).is_err() {
        touch(file)?;
        file.sync_all()?;
        // Here `fsync` may have skipped the inode, so its success proves nothing.
        if !always_writes_inodes(&kernel_release()) && may_lack_journal(file) {
            syncfs(file)?;
        }
    }
    Ok(())
}

fn kernel_release() -> String {
    rustix::system::uname().release().to_string_lossy().into_owned()
}

fn version(release: &str) -> [u32; 3] {
    let mut numbers = release.split(|c: char| !c.is_ascii_digit()).map_while(|it| it.parse().ok());
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}

fn always_writes_inodes(release: &str) -> bool {
    let version = version(release);
    version >= [7, 0, 0] || WRITES_INODES.iter().any(|&first| version[..2] == first[..2] && version >= first)
}

/// Changes the file's inode, so that the next sync must write it.
pub(crate) fn touch(file: &File) -> io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    Ok(futimens(file, &Timestamps { last_access: now, last_modification: now })?)
}

/// An overlay, as in a container, may lie on ext4. And a file system that will not say what it is may be either.
pub(crate) fn may_be_on_ext4(file: &File) -> bool {
    fstatfs(file)
        .ok()
        .is_none_or(|status| [libc::EXT4_SUPER_MAGIC, libc::OVERLAYFS_SUPER_MAGIC].contains(&status.f_type))
}

fn may_lack_journal(file: &File) -> bool {
    let has_no_driver = || fs::read_to_string("/proc/filesystems").is_ok_and(|list| !list.contains("ext4"));
    let device = file.metadata().map_or(0, |metadata| metadata.dev());
    may_be_on_ext4(file) && !shows_journal(Path::new("/sys"), device) && !has_no_driver()
}

/// An overlay does not say which device it lies on. So then every ext4 of the machine must have a journal.
fn shows_journal(sysfs: &Path, device: u64) -> bool {
    let mounted = sysfs.join("fs/ext4");
    let has_journal = |folder: &Path| {
        fs::read_to_string(folder.join("journal_task")).is_ok_and(|task| task.trim().parse::<u32>().is_ok())
    };
    match fs::read_link(sysfs.join(format!("dev/block/{}:{}", major(device), minor(device)))) {
        Ok(device) => device.file_name().is_some_and(|name| has_journal(&mounted.join(name))),
        Err(_) => fs::read_dir(&mounted).is_ok_and(|mut all| {
            all.all(|it| it.is_ok_and(|it| it.file_name() == "features" || has_journal(&it.path())))
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::makedev;

    #[test]
    fn without_a_journal_only_linux_6_5_or_later_is_trusted_to_flush() {
        for (syncs, releases) in [
            (Syncs::Sound, ["7.0.0", "10.1.2-arch1", "6.18.21", "6.12.80+deb13-amd64"]),
            (Syncs::Sound, ["6.5.0", "6.18.20", "6.8.0-131-generic", "6.12.0-124.el10"]),
            (Syncs::SkipFlushes, ["6.4.16", "6.1.0-40-amd64", "5.15.0", "unheard-of-7"]),
        ] {
            assert_eq!(releases.map(Syncs::without_journal), [syncs; 4]);
        }
    }

    #[test]
    fn only_a_kernel_that_is_known_to_be_mended_is_trusted_to_write_inodes() {
        assert_eq!(
            ["7.0.0", "10.1.2-arch1", "6.18.21", "6.12.80+deb13-amd64"].map(always_writes_inodes),
            [true; 4]
        );
        assert_eq!(
            ["6.18.20", "6.8.0-131-generic", "6.1.170", "unheard-of-7"].map(always_writes_inodes),
            [false; 4]
        );
    }

    #[test]
    fn a_journal_that_cannot_be_seen_does_not_count() {
        let sysfs = tempfile::tempdir().unwrap();
        let path = |rest: &str| sysfs.path().join(rest);
        let mount = |number: &str, name: &str, task: &str| {
            for folder in ["dev/block", "fs/ext4/features", &format!("fs/ext4/{name}")] {
                fs::create_dir_all(path(folder)).unwrap();
            }
            fs::write(path(&format!("fs/ext4/{name}/journal_task")), task).unwrap();
            std::os::unix::fs::symlink(format!("../../block/{name}"), path("dev/block").join(number))
                .unwrap();
        };
        let [first, second, overlay] = [makedev(8, 1), makedev(8, 2), makedev(0, 40)];
        let shown = || [first, second, overlay].map(|device| shows_journal(sysfs.path(), device));
        assert_eq!(shown(), [false; 3]);
        mount("8:1", "sda1", "0\n");
        assert_eq!(shown(), [true; 3]);
        mount("8:2", "sda2", "<none>\n");
        assert_eq!(shown(), [true, false, false]);
    }
}
