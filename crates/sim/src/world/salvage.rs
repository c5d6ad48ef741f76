//! Salvaging a world's cluster, as an operator would. It changes nothing.

use super::{Body, Files, World};
use harbor_core::NodeId;
use harbor_core::salvage::{SalvageError, Salvaged, SavedTables, Wreck};

impl<B: Body> World<B> {
    /// These nodes' disks, as they are now.
    pub fn save_disks(&self, nodes: &[NodeId]) -> Vec<(NodeId, Files)> {
        nodes.iter().map(|&id| (id, self.save_disk(id))).collect()
    }

    /// The tables of those of these nodes that run, as they are read back from files.
    pub fn save_tables(&self, nodes: &[NodeId]) -> Vec<SavedTables> {
        let saved = nodes.iter().filter_map(|&id| self.node(id)?.save_tables());
        let files = saved.map(|tables| postcard::to_stdvec(&tables).expect("tables can be written"));
        files.map(|file| postcard::from_bytes(&file).expect("tables can be read")).collect()
    }

    /// The cluster file lists every machine. `None` if nothing that is given knows of a cluster that has served.
    pub fn salvage(&self, disks: &[(NodeId, Files)], tables: Vec<SavedTables>) -> Option<Salvaged> {
        let wreck = Wreck {
            disk_salt: self.setup.settings.disk_salt,
            listed: self.nodes(),
            disks: disks.iter().map(|(id, files)| (*id, files.list())).collect(),
            tables,
        };
        match wreck.salvage(|disk, file| Ok(disks[disk].1.read(file))) {
            Ok(salvaged) => Some(salvaged),
            Err(SalvageError::NoHistory) => None,
            Err(SalvageError::Unreadable(disk, why)) => panic!("the disk of node {}: {why}", disks[disk].0),
        }
    }
}
