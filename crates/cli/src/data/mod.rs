//! `harbor get`, `export` and `import`. They connect as a guest, so the work and the memory are this process's.

mod cells;
mod columns;
pub mod export;
pub mod get;
pub mod import;
mod sheet;
mod sheet_export;
mod spelling;

use anyhow::{Result, ensure};
use harbor::Harbor;
use harbor_admin::cluster::{Cluster, DEFAULT_DIR};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Connection {
    /// The cluster's directory: the one that holds its cluster.toml [env: HARBOR_DIR] [default: harbor-data]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// A guest's URL, harbor://[user:password@]host:port. A cluster that has users needs it [env: HARBOR_URL]
    #[arg(long)]
    url: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum FileFormat {
    Jsonl,
    Csv,
}

impl Connection {
    /// What is typed comes before the environment. Where both a directory and a URL count, they must be of one cluster.
    fn open(&self) -> Result<Harbor> {
        let variable = |name| std::env::var_os(name).filter(|it| !it.is_empty());
        let url = self.url.clone().or_else(|| Some(variable("HARBOR_URL")?.to_string_lossy().into()));
        let dir = self
            .dir
            .clone()
            .or_else(|| variable("HARBOR_DIR").filter(|_| self.url.is_none()).map(PathBuf::from));
        if let (Some(url), None) = (&url, &dir) {
            return Ok(Harbor::connect(url)?);
        }
        let dir = dir.unwrap_or(DEFAULT_DIR.into());
        let cluster = Cluster::open(&dir)?;
        let config = cluster.config();
        let is_enough = self.dir.is_some() && self.url.is_none() && config.users.is_empty();
        if let Some(url) = url.filter(|_| !is_enough) {
            let (harbor, given) =
                (Harbor::connect(&url)?, if self.url.is_some() { "--url" } else { "HARBOR_URL" });
            ensure!(
                harbor.config().cluster == config.cluster,
                "{given} leads to another cluster than that in {}. Give the URL of the one that you mean with --url, and no --dir",
                dir.display()
            );
            return Ok(harbor);
        }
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

/// A terminal would obey these. Within JSON each stands in a string, which so stays the same.
fn without_controls(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && character != '\n' {
            true => safe += &format!("\\u{:04x}", u32::from(character)),
            false => safe.push(character),
        }
    }
    safe
}
