//! Changing the cluster: its members, its backups and its restores.

use crate::api::scan::Listing;
use crate::api::{Harbor, Snapshot};
use crate::backup::Restore;
use crate::config::NodeConfig;
use crate::error::Result;
use harbor_core::NodeId;
use harbor_core::views::Command;

/// An operator's actions, from [`Harbor::admin`]. Any node may take them for the whole cluster.
///
/// A change of members is passed on to the cluster's leader, and may be lost on the way. Watch
/// [`Inspect::members`](crate::Inspect::members) for its effect, and repeat it if it has none.
#[derive(Clone, Copy)]
pub struct Admin<'a>(&'a Harbor);

impl Harbor {
    /// For changing the cluster's members, and for backups.
    pub fn admin(&self) -> Admin<'_> {
        Admin(self)
    }
}

impl<'a> Admin<'a> {
    /// Asks for these nodes to become members. Each must run as a [`joiner`](NodeConfig::joiner).
    pub fn add_nodes(self, nodes: &[NodeConfig]) {
        self.0.runtime().command(Command::Add(nodes.iter().map(NodeConfig::member).collect()));
    }

    /// Asks for these members to be removed.
    pub fn remove_nodes(self, nodes: &[NodeId]) {
        self.0.runtime().command(Command::Remove(nodes.to_vec()));
    }

    /// Starts the cluster with the members that are here, though others are missing.
    /// **Acknowledged writes may be lost.**
    pub fn force_start(self) {
        self.0.runtime().command(Command::ForceStart);
    }

    /// The entries of a backup: a [snapshot](Harbor::snapshot) that includes Harbor's own hidden keys.
    pub fn backup(self) -> Snapshot {
        Snapshot::new(self.0, Listing::Backup)
    }

    /// The steps of a restore. `id` is any number that tells this backup from others.
    pub fn restore(self, id: u64) -> Restore<'a> {
        Restore::new(self.0, id)
    }

    /// The id of the restore that has begun and not finished, if there is one. Blocks for a transaction.
    pub fn unfinished_restore(self) -> Result<Option<u64>> {
        crate::backup::unfinished_restore(self.0)
    }
}
