//! A file with the tables that one node had in memory: a line that names the format, the tables, and a checksum.

use super::draft::Draft;
use crate::api::Harbor;
use crate::config::{ClusterId, Config};
use crate::error::{Error, Result};
use harbor_core::Format;
use harbor_core::salvage::SavedTables;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

const CHUNK_BYTES: usize = 1 << 20;

/// Returns whether the node has any tables. If not, it makes no file.
pub(crate) fn save(harbor: &Harbor, file: &Path) -> Result<bool> {
    let mut draft = Draft::create_new(file)?;
    let has_tables = write(harbor, |bytes| draft.append(&bytes))?;
    if has_tables {
        commit(draft, harbor.config())?;
    }
    Ok(has_tables)
}

/// Only if the draft reads back complete.
pub(crate) fn commit(draft: Draft, config: &Config) -> Result<()> {
    draft.commit_if(|path| read(path, config).map(drop))
}

/// Hands the file's bytes to `sink`, or none if there are no tables. The node's memory may be the only copy, so this
/// takes little more of it.
pub(crate) fn write(harbor: &Harbor, sink: impl FnMut(Vec<u8>) -> Result<()>) -> Result<bool> {
    let Some(tables) = harbor.runtime().driver.lock().node.as_member().and_then(|node| node.save_tables())
    else {
        return Ok(false);
    };
    let mut out =
        BufWriter::with_capacity(CHUNK_BYTES, Summing { sink, sum: crc32fast::Hasher::new(), failure: None });
    let is_written = out.write_all(heading(harbor.config().cluster).as_bytes()).is_ok()
        && postcard::to_io(&tables, &mut out).is_ok()
        && out.flush().is_ok();
    let Summing { mut sink, sum, failure } = out.into_parts().0;
    match failure {
        Some(error) => Err(error),
        None => {
            assert!(is_written, "tables can always be encoded");
            sink(sum.finalize().to_le_bytes().into()).map(|()| true)
        }
    }
}

pub(super) fn read(file: &Path, config: &Config) -> Result<SavedTables> {
    let cannot_use = format!("cannot use {}", file.display());
    let unusable = |why| Error::Backup(format!("{cannot_use}: {why}"));
    let (heading, mut bytes) = (heading(config.cluster), Vec::new());
    let file = File::open(file).map_err(Error::io(&cannot_use))?;
    (&file).take(heading.len() as u64).read_to_end(&mut bytes).map_err(Error::io(&cannot_use))?;
    if bytes != heading.as_bytes() {
        return Err(unusable(
            "it is no data directory, and no file of tables that this release has saved from this cluster",
        ));
    }
    (&file).read_to_end(&mut bytes).map_err(Error::io(&cannot_use))?;
    let intact = bytes.split_last_chunk().filter(|(rest, sum)| crc32fast::hash(rest).to_le_bytes() == **sum);
    let tables = intact.and_then(|(rest, _)| postcard::from_bytes(rest.get(heading.len()..)?).ok());
    tables.ok_or_else(|| unusable("it is damaged, or cut short"))
}

fn heading(cluster: ClusterId) -> String {
    format!("Harbor tables, format {}, cluster {cluster}\n", Format::NEWEST)
}

struct Summing<S> {
    sink: S,
    sum: crc32fast::Hasher,
    /// The encoder would not pass it on.
    failure: Option<Error>,
}

impl<S: FnMut(Vec<u8>) -> Result<()>> Write for Summing<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sum.update(bytes);
        self.failure = self.failure.take().or_else(|| (self.sink)(bytes.into()).err());
        if self.failure.is_some() { Err(io::ErrorKind::Other.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
