//! The operator's commands. Each needs only a directory with the cluster's file, on any machine that can
//! reach the nodes' HTTP ports.

pub mod backup;
pub mod init;
pub mod slow;
pub mod status;
pub mod top;
pub mod why;

use crate::cluster::Cluster;
use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use harbor::{Config, NodeConfig};
use std::io::Write;
use std::path::PathBuf;

/// Where `harbor node` keeps a one-node cluster, and so where every other command looks unless told.
pub const DEFAULT_DIR: &str = "harbor-data";

#[derive(clap::Args)]
pub struct Dir {
    /// The cluster's directory: the one that holds its cluster.toml
    #[arg(long = "dir", value_name = "DIR", default_value = DEFAULT_DIR, env = "HARBOR_DIR")]
    pub path: PathBuf,
}

impl Dir {
    pub fn open(&self) -> Result<Cluster> {
        Cluster::open(&self.path)
    }
}

pub fn page_address(config: &Config, node: &NodeConfig) -> String {
    let scheme = if config.tls.as_ref().is_some_and(|tls| tls.clients) { "https" } else { "http" };
    node.metrics.as_ref().map_or("none".to_owned(), |address| format!("{scheme}://{address}/"))
}

/// Aligned columns. A heading that starts with `>` has its column set to the right.
fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(headings.map(|heading| heading.trim_start_matches('>')));
    table.add_rows(rows);
    for (column, _) in table.column_iter_mut().zip(headings).filter(|(_, heading)| heading.starts_with('>')) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    table.trim_fmt()
}

/// Like `println!`, except that a reader who has had enough, such as `head`, is no cause for panic.
fn show(text: impl std::fmt::Display) -> Result<()> {
    match writeln!(std::io::stdout().lock(), "{text}") {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => std::process::exit(0),
        written => Ok(written?),
    }
}

fn show_json(value: &impl serde::Serialize) -> Result<()> {
    show(serde_json::to_string_pretty(value)?)
}
