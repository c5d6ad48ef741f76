//! `harbor get`, `export` and `import`. They connect as a guest, so the work and the memory are this process's.

mod cells;
pub mod export;
pub mod get;
pub mod import;
mod sheet;

use anyhow::{Result, ensure};
use harbor::Harbor;
use harbor_admin::cluster::{Cluster, Dir};
use std::path::Path;

#[derive(clap::Args)]
pub struct Connection {
    #[command(flatten)]
    dir: Dir,
    /// A guest's URL, harbor://[user:password@]host:port, in place of --dir. A cluster that has users needs it
    #[arg(long, env = "HARBOR_URL", hide_env_values = true)]
    url: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum FileFormat {
    Jsonl,
    Csv,
}

impl Connection {
    fn open(&self) -> Result<Harbor> {
        if let Some(url) = &self.url {
            return Ok(Harbor::connect(url)?);
        }
        let cluster = Cluster::open(&self.dir.path)?;
        let config = cluster.config();
        let addresses =
            Vec::from_iter(config.nodes.iter().filter_map(|node| node.guest.as_deref())).join(",");
        ensure!(
            !addresses.is_empty(),
            "this connects as a guest, and no node in the cluster file has a `guest` address"
        );
        let ca = config.tls.as_ref().filter(|tls| tls.clients).map(|tls| format!("?ca={}", tls.ca.display()));
        let (scheme, ca) = (if ca.is_some() { "harbors" } else { "harbor" }, ca.unwrap_or_default());
        ensure!(
            config.users.is_empty(),
            "this connects as a guest, and the cluster has users. Set HARBOR_URL to {scheme}://USER:PASSWORD@{addresses}{ca}"
        );
        Ok(Harbor::connect(&format!("{scheme}://{addresses}{ca}"))?)
    }
}

impl FileFormat {
    fn of(file: &Path) -> FileFormat {
        let is_csv =
            file.extension().is_some_and(|it| ["csv", "tsv"].iter().any(|end| it.eq_ignore_ascii_case(end)));
        if is_csv { FileFormat::Csv } else { FileFormat::Jsonl }
    }
}
