//! A stopped node's data directory, or a copy of one, which is locked and only read.

use super::directory::Directory;
use crate::config::Config;
use crate::error::{Error, Result};
use harbor_core::NodeId;
use harbor_core::disk::File;
use rustix::fs::OFlags;
use std::io::Read;
use std::path::Path;

pub(crate) struct Remnant {
    directory: Directory,
    pub node: NodeId,
    pub files: Vec<File>,
}

impl Remnant {
    /// It must be of that cluster. `None` if no node has used it.
    pub fn open(path: &Path, config: &Config) -> Result<Option<Remnant>> {
        let directory =
            Directory::lock_existing(path, "save its tables with `harbor save-tables`, and then stop it")?;
        let Some((node, mut files)) = directory.look(config)? else { return Ok(None) };
        files.push(File::OuterMarks);
        Ok(Some(Remnant { directory, node, files }))
    }

    pub fn read(&self, file: File) -> Result<Vec<u8>, String> {
        let mut bytes = Vec::new();
        let read = match file {
            File::OuterMarks => return self.directory.outer_marks.read().map_err(|error| error.to_string()),
            _ => self.directory.open(file, OFlags::RDONLY).and_then(|mut it| it.read_to_end(&mut bytes)),
        };
        read.map(|_| bytes).map_err(|error| {
            format!(
                "{}: {error}; copy what can be read, or leave it out",
                self.directory.path_of(file).display()
            )
        })
    }

    pub fn problem(&self, why: String) -> Error {
        self.directory.problem(why)
    }
}
