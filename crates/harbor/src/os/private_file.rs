//! Writing a small file that only its owner may read.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// After a crash the file is either as it was or complete.
pub(crate) fn write_private(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let mut draft = path.clone().into_os_string();
    draft.push(".new");
    let mut file =
        std::fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    std::fs::rename(&draft, &path)?;
    std::fs::File::open(path.parent().unwrap_or(&path))?.sync_all()
}
