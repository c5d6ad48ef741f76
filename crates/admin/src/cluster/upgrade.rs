//! The last step of an upgrade, and the only one that cannot be undone.

use super::Cluster;
use crate::monitor::State;
use crate::words;
use anyhow::{Context, Result, ensure};
use harbor::Format;
use harbor::internal::Command;

impl Cluster {
    /// Raises the cluster's format to the newest that its nodes speak, and returns that. The leader checks too, but
    /// cannot say why it does nothing.
    pub fn upgrade(&self) -> Result<Format> {
        let status = self.status();
        let down =
            Vec::from_iter(status.nodes.iter().filter(|node| node.state == State::Down).map(|node| node.id));
        ensure!(down.is_empty(), "nothing was changed: first start or remove {}", words::nodes(down));
        let known = status.nodes.iter().filter_map(|node| Some((node.id, node.newest_format?)));
        let newest = known.clone().map(|(_, format)| format).max().context("no node answers")?;
        let behind = Vec::from_iter(known.filter(|&(_, format)| format < newest).map(|(id, _)| id));
        ensure!(
            behind.is_empty(),
            "nothing was changed: first give {} a release that speaks format {newest}",
            words::nodes(behind)
        );
        self.repeat_until(&Command::Upgrade(newest), |status| status.format >= Some(newest))?;
        Ok(newest)
    }
}
