//! The operator's commands. Each needs only a directory with the cluster's file, on any machine that can
//! reach the nodes' HTTP ports.

pub mod backup;
pub mod cluster;
pub mod feed;
pub mod found;
pub mod guests;
pub mod init;
pub mod mend;
pub mod salvage;
pub mod slow;
pub mod status;
pub mod top;
pub mod why;

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use harbor_admin::cluster::Dir;
use std::io::Write;

// With the launcher built in, the commands also look after the nodes that it has started on this machine.
#[cfg(not(feature = "bench"))]
use harbor_admin::cluster::Cluster;
#[cfg(feature = "bench")]
use harbor_bench::launcher::LocalCluster as Cluster;

fn open(dir: &Dir) -> Result<Cluster> {
    Cluster::open(&dir.path)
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
pub fn show(text: impl std::fmt::Display) -> Result<()> {
    show_part(format!("{text}\n").as_bytes())
}

/// The same, with no end of line added.
fn show_part(text: &[u8]) -> Result<()> {
    match std::io::stdout().lock().write_all(text) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => std::process::exit(0),
        written => Ok(written?),
    }
}

fn show_json(value: &impl serde::Serialize) -> Result<()> {
    show(serde_json::to_string_pretty(value)?)
}
