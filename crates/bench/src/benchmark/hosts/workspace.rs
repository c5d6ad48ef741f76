//! The folder of a run's cluster, and clearing it away however the run ends.
//!
//! Only a cluster's own files are ever removed, and only from a folder that had none before a run marked it.

use crate::launcher::LocalCluster;
use anyhow::{Context, Result};
use futures_util::future::select_all;
use harbor_admin::cluster::{CONFIG_FILE, ports};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::signal::unix::{SignalKind, signal};

/// A run holds a lock on this file.
const MARK: &str = "made-by-harbor-bench";
const LOGS: &str = "logs";
pub const TLS_DIR: &str = "tls";
/// All that a run puts in its folder, beside the nodes' data and their stores.
const NAMES: [&str; 7] = [MARK, LOGS, TLS_DIR, CONFIG_FILE, "faults.json", "run", "saved"];

/// Where the user wants the data.
#[derive(Clone, Debug, Default)]
pub struct Place {
    pub dir: Option<PathBuf>,
    /// Whether to leave everything there afterwards.
    pub keep: bool,
}

pub struct Workspace {
    folder: Folder,
    /// Unknown until the run has gone well, or a node has died.
    logs_wanted: Option<bool>,
    _lock: File,
}

#[derive(Clone)]
struct Folder {
    dir: PathBuf,
    existed: bool,
    keep: bool,
}

impl Workspace {
    /// The given folder itself if possible, so that `harbor status --dir` works there. Else a new one inside.
    pub fn claim(place: &Place, host: Option<usize>) -> Result<Workspace> {
        let given =
            place.dir.as_ref().map(|dir| host.map_or(dir.clone(), |index| dir.join(format!("host-{index}"))));
        let inside = place.dir.clone().unwrap_or_else(std::env::temp_dir);
        for dir in given.into_iter().chain([inside.join(format!("harbor-bench-{}", std::process::id()))]) {
            let claimed = Workspace::try_claim(&dir, place.keep)
                .with_context(|| format!("cannot use {}", dir.display()));
            if let Some(workspace) = claimed? {
                return Ok(workspace);
            }
        }
        anyhow::bail!("found no room in {}; give --dir an empty folder", inside.display())
    }

    fn try_claim(dir: &Path, keep: bool) -> Result<Option<Workspace>> {
        let existed = dir.exists();
        fs::create_dir_all(dir)?;
        if !clusters_files(dir)?.is_empty() && !dir.join(MARK).exists() {
            return Ok(None);
        }
        let lock = File::create(dir.join(MARK))?;
        if lock.try_lock().is_err() {
            return Ok(None);
        }
        let folder = Folder { dir: dir.canonicalize()?, existed, keep };
        folder.clear_except(&[MARK])?;
        Ok(Some(Workspace { folder, logs_wanted: None, _lock: lock }))
    }

    pub fn dir(&self) -> &Path {
        &self.folder.dir
    }

    /// Cleans up after Ctrl-C or SIGTERM. After SIGKILL the folder stays, but the nodes die all the same.
    pub fn guard(&self, cluster: Arc<LocalCluster>) -> Result<()> {
        let (folder, runtime) = (self.folder.clone(), harbor_admin::runtime()?);
        let _inside = runtime.enter();
        let mut signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        std::thread::spawn(move || {
            runtime.block_on(select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))));
            eprintln!("\nInterrupted: stopping the nodes.");
            // Whatever the main thread makes of its nodes' death is not worth printing.
            let _silence = io::stderr().lock();
            let _ = cluster.down();
            folder.remove(false);
            std::process::exit(130);
        });
        Ok(())
    }

    pub fn keep_logs(&mut self) {
        self.logs_wanted = Some(true);
    }

    pub fn forget_logs(&mut self) {
        self.logs_wanted.get_or_insert(false);
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let logs = self.dir().join(LOGS);
        let spare_logs = self.logs_wanted != Some(false) && logs.exists();
        if self.folder.keep {
            eprintln!("The nodes' data and logs are in {}", self.dir().display());
        } else if spare_logs {
            eprintln!("The nodes' logs are in {}", logs.display());
        }
        self.folder.remove(spare_logs);
    }
}

impl Folder {
    /// As far as it can: there is nobody left to tell of a failure.
    fn remove(&self, spare_logs: bool) {
        if !self.keep {
            ports::release(&self.dir);
            let _ = self.clear_except(if spare_logs { &[MARK, LOGS] } else { &[] });
            if !self.existed {
                let _ = fs::remove_dir(&self.dir);
            }
        }
    }

    fn clear_except(&self, spared: &[&str]) -> io::Result<()> {
        let files = clusters_files(&self.dir)?;
        let mut doomed = files.iter().filter(|file| !spared.iter().any(|name| file.ends_with(name)));
        doomed
            .try_for_each(|file| if file.is_dir() { fs::remove_dir_all(file) } else { fs::remove_file(file) })
    }
}

/// The mark comes last, so that a folder is never left half cleared and unmarked.
fn clusters_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let is_data = |name: &str| {
        name.strip_prefix("node-").is_some_and(|id| id.trim_end_matches(".kept-marks").parse::<u16>().is_ok())
    };
    let is_store = |name: &str| {
        let place = name.strip_prefix("store-").and_then(|place| place.split_once('-'));
        place.is_some_and(|(site, rack)| [site, rack].iter().all(|number| number.parse::<u16>().is_ok()))
    };
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| NAMES.contains(&name) || is_data(name) || is_store(name)) {
            files.push(dir.join(name));
        }
    }
    files.sort_by_key(|file| file.ends_with(MARK));
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_removes_its_stores_and_nothing_of_the_users() {
        let dir = tempfile::tempdir().unwrap();
        let place = Place { dir: Some(dir.path().into()), keep: false };
        let workspace = Workspace::claim(&place, None).unwrap();
        for name in ["node-7", "store-2-15", "store-of-mine"] {
            fs::create_dir(workspace.dir().join(name)).unwrap();
        }
        drop(workspace);
        let left = Vec::from_iter(fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().file_name()));
        assert_eq!(left, ["store-of-mine"]);
    }
}
