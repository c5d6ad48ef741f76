//! How much a node's data directory may grow.

use super::Directory;
use crate::config::Config;
use crate::error::Result;
use harbor_core::Format;
use harbor_core::disk::{File, Gauge, room_for_copy};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::{fs, io};

pub(crate) struct Space {
    pub directory: Arc<Directory>,
    pub config: Arc<Config>,
}

impl Space {
    /// The first start on an older format logs all data afresh. Ask before the directory is marked, so that there is a way back.
    pub fn check_upgrade(&self, format: Format, files: &[(File, u64)], segment_bytes: u64) -> Result<()> {
        if format == Format::NEWEST {
            return Ok(());
        }
        let needed = room_for_copy(files.iter().map(|(_, len)| len).sum(), segment_bytes);
        let free = self.share().map_err(|error| self.directory.problem(error))?;
        if free >= needed {
            return Ok(());
        }
        Err(self.directory.problem(format!(
            "its upgrade from format {format} needs {} MiB of free disk space, and this node has {} MiB. Nothing in it was \
             changed; make room, or go back to the release that wrote it",
            needed.div_ceil(1 << 20),
            free >> 20
        )))
    }

    /// It does not keep the directory locked. Space that cannot be measured is not known to exist.
    pub fn into_gauge(self) -> Gauge {
        let (directory, config) = (Arc::downgrade(&self.directory), self.config);
        Box::new(move || {
            let space = directory.upgrade().map(|directory| Space { directory, config: config.clone() });
            space.and_then(|space| space.share().ok()).unwrap_or(0)
        })
    }

    /// The file system's free bytes, divided among the cluster's nodes that are on it: they all write their copies at once.
    fn share(&self) -> io::Result<u64> {
        let (free, device) = self.directory.free_bytes_and_device()?;
        let directories = self.config.nodes.iter().filter_map(|node| fs::metadata(&node.data_dir).ok());
        let sharers = BTreeSet::from_iter(directories.filter(|it| it.dev() == device).map(|it| it.ino()));
        Ok(free / sharers.len().max(1) as u64)
    }
}
