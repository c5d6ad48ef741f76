//! What may happen to a data directory or a store while its nodes are down.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use fastrand::Rng;

pub fn wipe(dir: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(dir))
}

/// Replaces `to` with a copy of `from`. A running node may delete a file meanwhile, as under any backup tool.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    fs::create_dir_all(to)?;
    unless_missing(fs::read_dir(from).and_then(|mut files| {
        files.try_for_each(|file| {
            let file = file?;
            let (from, to) = (file.path(), to.join(file.file_name()));
            if from.is_dir() { copy(&from, &to) } else { unless_missing(fs::copy(from, to).map(drop)) }
        })
    }))
}

pub fn size(dir: &Path) -> io::Result<u64> {
    fs::read_dir(dir)?.map(|file| Ok(file?.metadata()?.len())).sum()
}

/// Flips a bit, overwrites a stretch, cuts short or deletes, in about half of the files.
pub fn corrupt(dir: &Path, rng: &mut Rng) -> io::Result<()> {
    if !dir.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        // Damage to space that was only set aside would test nothing.
        let Some(last_used) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
        let at = rng.usize(0..=last_used);
        let file = OpenOptions::new().write(true).open(&path)?;
        match rng.u32(0..12) {
            0..3 => file.write_all_at(&[bytes[at] ^ (1 << rng.u32(0..8))], at as u64)?,
            3 => file.write_all_at(&vec![0; 4096.min(bytes.len() - at)], at as u64)?,
            4 => file.set_len(at as u64)?,
            5 => fs::remove_file(&path)?,
            _ => {}
        }
    }
    Ok(())
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
