//! A cluster as its operator sees it: a directory with the cluster file, and the nodes' HTTP ports.

pub mod addresses;
mod coordinator;
mod growth;
mod joiners;
mod listener;
mod membership;
pub mod ports;
mod word;

pub use growth::Addition;
pub use membership::Absentees;
pub use word::end_word_at_suspension;

use crate::monitor::{ClusterPoll, ClusterStatus, NodeReport};
use crate::{Client, words};
use anyhow::{Result, bail, ensure};
use harbor::{Config, NodeConfig, NodeId};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::de::DeserializeOwned;
use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

pub const CONFIG_FILE: &str = "cluster.toml";
/// Where `harbor node` keeps a one-node cluster, and so where every other command looks unless told.
pub const DEFAULT_DIR: &str = "harbor-data";
const LOCK_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Dir {
    /// The cluster's directory: the one that holds its cluster.toml
    #[arg(long = "dir", value_name = "DIR", default_value = DEFAULT_DIR, env = "HARBOR_DIR")]
    pub path: PathBuf,
}

#[derive(clap::Args, Clone, Copy, Debug, Default)]
pub struct StoreFlags {
    /// Give the nodes of each rack on a machine one store, however few they are. By default, only from 32 nodes on
    #[arg(long)]
    stores: bool,
    /// Have every node write files of its own, however many share a machine
    #[arg(long, conflicts_with = "stores")]
    no_stores: bool,
}

impl StoreFlags {
    pub fn wanted(self) -> Option<bool> {
        (self.stores || self.no_stores).then_some(self.stores)
    }

    pub fn apply(self, config: &mut Config) {
        self.wanted().into_iter().for_each(|wanted| config.use_stores(wanted));
    }
}

pub struct Cluster {
    dir: PathBuf,
    client: Client,
    runtime: Runtime,
}

impl Cluster {
    /// Any directory with a cluster file. The nodes may be on other machines.
    pub fn open(dir: &Path) -> Result<Cluster> {
        ensure!(
            dir.join(CONFIG_FILE).exists(),
            "{} has no {CONFIG_FILE}; give --dir the directory of `harbor cluster up` or `harbor init`",
            dir.display()
        );
        let dir = dir.canonicalize()?;
        let config = Config::load(dir.join(CONFIG_FILE))?;
        raise_file_limit();
        Ok(Cluster { client: Client::new(config)?, runtime: crate::runtime()?, dir })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn config(&self) -> &Config {
        self.client.config()
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn block_on<T>(&self, asking: impl Future<Output = T>) -> T {
        self.runtime.block_on(asking)
    }

    /// Returns within two seconds, whatever state the nodes are in.
    pub fn status(&self) -> ClusterStatus {
        self.block_on(ClusterPoll::take(&self.client)).status(self.config())
    }

    /// Puts a question about the whole cluster to any node that serves.
    pub fn ask_any<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.block_on(async {
            self.client.get(self.client.serving_node().await?, path, Duration::from_secs(5)).await
        })
    }

    /// Waits until each of `nodes` has given a report that is `good`. After each poll, `on_poll` gets the nodes
    /// that are still awaited. It may give some up, or end the wait with an error.
    pub fn wait_for(
        &self,
        nodes: &[NodeId],
        good: impl Fn(&NodeReport) -> bool,
        timeout: Duration,
        mut on_poll: impl FnMut(&mut Vec<NodeId>) -> Result<()>,
    ) -> Result<()> {
        let (start, mut awaited) = (Instant::now(), nodes.to_vec());
        loop {
            let asked = Instant::now();
            let reports = self.block_on(self.client.get_each(awaited, "/api/node", Duration::from_secs(2)));
            let pending = reports.into_iter().filter(|(_, report)| !report.as_ref().is_ok_and(&good));
            awaited = pending.map(|(node, _)| node).collect();
            on_poll(&mut awaited)?;
            if awaited.is_empty() {
                return Ok(());
            }
            if start.elapsed() > timeout {
                bail!(
                    "after {timeout:?}, still waiting for {}.\n{}",
                    words::nodes(awaited),
                    self.status().diagnosis
                );
            }
            // Asking a thousand nodes is work, on a machine that is busy starting them.
            std::thread::sleep(
                (3 * asked.elapsed()).clamp(Duration::from_millis(10), Duration::from_secs(1)),
            );
        }
    }

    /// Keeps two commands from changing the directory at once, until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        lock(&self.dir)
    }

    /// Changes the file as it is written, with its relative paths, and takes up the result.
    fn edit_file(&mut self, edit: impl FnOnce(&mut Config) -> Result<()>) -> Result<()> {
        let (_lock, file) = (self.lock()?, self.dir.join(CONFIG_FILE));
        let mut config = self.file_as_written()?;
        edit(&mut config)?;
        config.validate()?;
        save_over(&config, &file)?;
        *self = Cluster::open(&self.dir)?;
        Ok(())
    }

    /// Its relative paths are not resolved.
    fn file_as_written(&self) -> Result<Config> {
        Ok(fs::read_to_string(self.dir.join(CONFIG_FILE))?.parse()?)
    }
}

/// [`Cluster::lock`], for a directory that may have no cluster yet. Whoever makes one holds this from its look for the
/// cluster file until it has saved it, so that no new secret replaces one that a node has taken up.
pub fn lock(dir: &Path) -> Result<File> {
    let (handle, start) = (File::open(dir)?, Instant::now());
    loop {
        match handle.try_lock() {
            Ok(()) => return Ok(handle),
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", dir.display()),
            // It may be a node's data directory, which stays locked.
            Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_TIMEOUT => {
                bail!("{} is in use by another command, or by a node", dir.display())
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(5)),
        }
    }
}

/// Follows a link, and keeps the file's owner and group: the nodes may run as another user than this command.
fn save_over(config: &Config, file: &Path) -> Result<()> {
    let file = fs::canonicalize(file)?;
    let old = fs::metadata(&file)?;
    config.save(&file)?;
    let hand_back = || {
        let new = File::from(rustix::fs::open(&file, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?);
        fchown(&new, Some(old.uid()), Some(old.gid()))?;
        new.set_permissions(Permissions::from_mode(old.mode() & 0o660))?;
        new.sync_all()
    };
    if let Err(error) = hand_back() {
        eprintln!(
            "Check that the nodes can read {}: it cannot keep its owner and group: {error}",
            file.display()
        );
    }
    Ok(())
}

/// A link counts even if it leads nowhere for now.
pub fn has_file(dir: &Path) -> Result<bool> {
    let file = dir.join(CONFIG_FILE);
    Ok(file.is_symlink() || file.try_exists()?)
}

pub fn page_address(config: &Config, node: &NodeConfig) -> String {
    let scheme = if config.tls.as_ref().is_some_and(|tls| tls.clients) { "https" } else { "http" };
    node.metrics.as_ref().map_or("none".to_owned(), |address| format!("{scheme}://{address}/"))
}

/// Lets this process open as many files as its hard limit allows, and returns how many that is.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
