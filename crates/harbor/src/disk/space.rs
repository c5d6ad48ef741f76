//! How much a node's data directory may grow.

use super::Directory;
use crate::config::Config;
use crate::error::Result;
use crate::os::{Mounts, kernel_name};
use harbor_core::Format;
use harbor_core::disk::{File, FileSystemId, Gauge, room_for_copy};
use siphasher::sip::SipHasher13;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Counting the sharers takes a few system calls for each node of the cluster.
const RECOUNT_FOR_EACH_NODE: Duration = Duration::from_secs(1);

pub(crate) struct Space {
    pub directory: Arc<Directory>,
    pub config: Arc<Config>,
}

impl Space {
    /// The first start on an older log writes all data afresh. Ask before the directory is marked, so that there is a way back.
    pub fn check_upgrade(&self, format: Format, files: &[(File, u64)], segment_bytes: u64) -> Result<()> {
        if files.is_empty() {
            return self.check_first_segments(segment_bytes);
        }
        if !format.has_older_log() {
            return Ok(());
        }
        let needed = room_for_copy(files.iter().map(|(_, len)| len).sum(), segment_bytes);
        // All nodes on the file system write their copies at once. Those that see each other divide the room, and so all refuse alike.
        let problem = |error| self.directory.problem(error);
        let sharers = sharers(&self.config, &self.directory);
        let free = || self.directory.free_bytes().map(|bytes| bytes / sharers).map_err(problem);
        if free()? >= needed
            && (sharers > 1 || self.directory.hold_room_for_upgrade(needed).map_err(problem)?)
        {
            return Ok(());
        }
        Err(self.directory.problem(format!(
            "its upgrade from format {format} needs {} MiB of free disk space, and this node has {} MiB. Nothing in it was \
             changed; make room, or go back to the release that wrote it",
            needed.div_ceil(1 << 20),
            free()? >> 20
        )))
    }

    /// What else an empty node needs, it hears from the cluster. But it must mark its disk before it can ask.
    fn check_first_segments(&self, segment_bytes: u64) -> Result<()> {
        let free = self.directory.free_bytes().map_err(|error| self.directory.problem(error))?;
        if free >= 2 * segment_bytes {
            return Ok(());
        }
        let needed = (2 * segment_bytes).div_ceil(1 << 20);
        Err(self
            .directory
            .problem(format!("a node needs {needed} MiB of free disk space to begin with; make room")))
    }

    pub fn file_system(&self) -> Option<FileSystemId> {
        let volume = Mounts::read().volume_of(&self.directory.path).ok()?;
        Some(SipHasher13::new().hash(&[&kernel_name()?, volume.as_bytes()].concat()))
    }

    /// It does not keep the directory locked. Space that cannot be measured is not known to exist.
    pub fn into_gauge(self) -> Gauge {
        let (directory, config) = (Arc::downgrade(&self.directory), self.config);
        let counted = Cell::new(None::<(Instant, u64)>);
        Box::new(move |known_sharers| {
            let Some(directory) = directory.upgrade() else { return 0 };
            let Ok(free) = directory.free_bytes() else { return 0 };
            let recent = counted
                .get()
                .filter(|(at, _)| at.elapsed() < RECOUNT_FOR_EACH_NODE * config.nodes.len() as u32);
            let (at, sharers) = recent.unwrap_or_else(|| (Instant::now(), sharers(&config, &directory)));
            counted.set(Some((at, sharers)));
            free / sharers.max(known_sharers) + directory.for_upgrade.bytes()
        })
    }
}

/// Those whose directories this node can see.
fn sharers(config: &Config, own: &Directory) -> u64 {
    let mounts = Mounts::read();
    let Ok(volume) = mounts.volume_of(&own.path) else { return 1 };
    let members = config.nodes.iter().filter(|node| !config.test_guests.contains(&node.id));
    let paths = members.map(|node| &node.data_dir);
    let sharing = paths.filter(|path| mounts.volume_of(path).is_ok_and(|it| it == volume));
    let directories = sharing.filter_map(|path| fs::metadata(path).ok());
    BTreeSet::from_iter(directories.map(|it| (it.dev(), it.ino()))).len().max(1) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::NodeConfig;
    use harbor_core::NodeId;

    #[test]
    fn a_test_clusters_guests_take_no_share_of_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let nodes = (0..5).map(|id| NodeConfig::new(NodeId(id), dir.path().join(id.to_string())));
        let mut config = Config::new(nodes.collect());
        config.nodes.iter().for_each(|node| fs::create_dir(&node.data_dir).unwrap());
        config.test_guests = [3, 4].map(NodeId).into();
        assert_eq!(sharers(&config, &Directory::lock(&config.nodes[0].data_dir).unwrap()), 3);
    }
}
