//! Which directories draw on the same free space, and which are one and the same.

use rustix::fs::{AtFlags, CWD, StatVfs, StatxFlags, statvfs, statx};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Where a directory's space comes from. It is the same from all containers of one kernel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Volume(String);

/// This thread's.
pub(crate) struct Mounts {
    by_number: BTreeMap<u64, Mount>,
    /// Where each is mounted, and which folder of its file system is there. A later one covers an earlier one.
    folders: Vec<[PathBuf; 2]>,
}

enum Mount {
    /// The file system's own numbers. On btrfs a file has others, which are those of its subvolume.
    Device(String),
    /// Its datasets each have a device, and a size that changes as the others grow.
    ZfsPool(String),
}

impl Volume {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl Mounts {
    pub fn read() -> Mounts {
        Mounts::parse(&String::from_utf8_lossy(&fs::read("/proc/thread-self/mountinfo").unwrap_or_default()))
    }

    fn parse(table: &str) -> Mounts {
        let parse_line = |line: &str| {
            let (mount, file_system) = line.split_once(" - ")?;
            let (mut mount, mut file_system) = (mount.split(' '), file_system.split([' ', '/']));
            let (number, device) = (mount.next()?.parse().ok()?, mount.nth(1)?);
            Some(match file_system.next()? {
                "zfs" => (number, Mount::ZfsPool(file_system.next()?.into())),
                _ => (number, Mount::Device(device.into())),
            })
        };
        let unescape = |field: &str| {
            let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
            escapes.into_iter().fold(field.to_owned(), |text, (code, plain)| text.replace(code, plain)).into()
        };
        let folders = |line: &str| Some([line.split(' ').nth(4)?, line.split(' ').nth(3)?].map(unescape));
        Mounts {
            by_number: table.lines().filter_map(parse_line).collect(),
            folders: table.lines().filter_map(folders).collect(),
        }
    }

    /// It is the same from all containers, wherever they have mounted it. `path` has no links.
    pub fn path_in_file_system(&self, path: &Path) -> PathBuf {
        let above =
            self.folders.iter().filter_map(|[point, folder]| Some((folder, path.strip_prefix(point).ok()?)));
        let found = above.max_by_key(|(_, rest)| std::cmp::Reverse(rest.components().count()));
        found.map_or(path.into(), |(folder, rest)| folder.components().chain(rest.components()).collect())
    }

    pub fn volume_of(&self, directory: &Path) -> io::Result<Volume> {
        let found = statx(CWD, directory, AtFlags::empty(), StatxFlags::MNT_ID)?;
        // Before Linux 5.8 a file does not name its mount.
        let own = Mount::Device(format!("{}:{}", found.stx_dev_major, found.stx_dev_minor));
        let is_named = found.stx_mask & StatxFlags::MNT_ID.bits() != 0;
        let mount = self.by_number.get(&found.stx_mnt_id).filter(|_| is_named).unwrap_or(&own);
        Ok(mount.volume(statvfs(directory)?.f_blocks))
    }
}

impl Mount {
    fn volume(&self, blocks: u64) -> Volume {
        Volume(match self {
            // A quota makes a part of a file system look like one of its own.
            Mount::Device(numbers) => format!("{numbers} {blocks}"),
            Mount::ZfsPool(name) => name.clone(),
        })
    }
}

/// A file system that states no size, as a tmpfs may, has no limit.
pub fn free_disk_bytes(stats: &StatVfs) -> u64 {
    if stats.f_blocks == 0 { u64::MAX } else { stats.f_bavail.saturating_mul(stats.f_frsize) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_one_path_however_it_is_mounted() {
        let mounts = Mounts::parse(
            "1 9 8:1 / / rw - ext4 /dev/sda rw\n\
             2 1 8:1 /srv/rack\\040one /data rw - ext4 /dev/sda rw\n\
             3 1 8:1 /srv/rack\\040one/store /the\\040store rw - ext4 /dev/sda rw\n",
        );
        for path in ["/srv/rack one/store", "/data/store", "/the store"] {
            assert_eq!(mounts.path_in_file_system(Path::new(path)).as_os_str(), "/srv/rack one/store");
        }
    }

    #[test]
    fn subvolumes_and_datasets_share_their_space_and_other_disks_and_quotas_do_not() {
        let mounts = Mounts::parse(
            "1 9 0:35 /one /a rw shared:1 - btrfs /dev/sda rw,subvol=/one\n\
             2 9 0:35 /two /b rw - btrfs /dev/sda rw,subvol=/two\n\
             3 9 0:41 / /c rw - zfs tank/one rw\n\
             4 9 0:42 / /d rw - zfs tank/guests/two rw\n\
             5 9 0:43 / /e rw - zfs barrel rw\n\
             6 9 8:16 / /f rw - xfs /dev/sdb rw\n",
        );
        let volume = |number, blocks| mounts.by_number[&number].volume(blocks);
        assert_eq!(volume(1, 100), volume(2, 100));
        assert_eq!(volume(3, 100), volume(4, 120));
        assert_ne!(volume(3, 100), volume(5, 100));
        assert_ne!(volume(1, 100), volume(6, 100));
        assert_ne!(volume(6, 100), volume(6, 50));
    }
}
