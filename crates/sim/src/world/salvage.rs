//! Salvaging a world's cluster, as an operator would. It changes nothing.

use super::{Body, Files, World};
use harbor_core::NodeId;
use harbor_core::disk::File;
use harbor_core::salvage::{SalvageError, Salvaged, SavedTables, Wreck};
use std::collections::BTreeMap;
use std::sync::Arc;

impl<B: Body> World<B> {
    /// These nodes' disks, as they are now, with their stores.
    pub fn save_disks(&self, nodes: &[NodeId]) -> Vec<(NodeId, Files)> {
        let mut stores = BTreeMap::new();
        let with_store = |&id| {
            let (mut files, save) = (self.save_disk(id), || Arc::new(self.save_store(id)));
            files.1 = self.store_of(id).map(|store| stores.entry(store).or_insert_with(save).clone());
            (id, files)
        };
        nodes.iter().map(with_store).collect()
    }

    /// The tables of those of these nodes that run, as they are read back from files.
    pub fn save_tables(&self, nodes: &[NodeId]) -> Vec<SavedTables> {
        let saved = nodes.iter().filter_map(|&id| self.node(id)?.save_tables());
        let files = saved.map(|tables| postcard::to_stdvec(&tables).expect("tables can be written"));
        files.map(|file| postcard::from_bytes(&file).expect("tables can be read")).collect()
    }

    /// The cluster file lists every machine. `None` if nothing that is given knows of a cluster that has served.
    pub fn salvage(&self, disks: &[(NodeId, Files)], tables: Vec<SavedTables>) -> Option<Salvaged> {
        let mut stores = Vec::from_iter(disks.iter().filter_map(|(_, files)| files.1.as_deref()));
        stores.dedup_by(|one, other| std::ptr::eq(*one, *other));
        self.salvage_from(disks, &stores, tables)
    }

    /// The same, with these stores in place of the disks' own.
    pub fn salvage_from(
        &self,
        disks: &[(NodeId, Files)],
        stores: &[&Files],
        tables: Vec<SavedTables>,
    ) -> Option<Salvaged> {
        let kept = |file| if let File::Kept(file) = file { Some(file) } else { None };
        let wreck = Wreck {
            disk_salt: self.setup.settings.disk_salt,
            listed: self.nodes(),
            disks: disks.iter().map(|(id, files)| (*id, files.list())).collect(),
            stores: stores.iter().map(|store| store.list().into_iter().filter_map(kept).collect()).collect(),
            tables,
        };
        match wreck.salvage(|source, file| {
            Ok(if kept(file).is_some() { stores[source] } else { &disks[source].1 }.read(file))
        }) {
            Ok(salvaged) => Some(salvaged),
            Err(SalvageError::NoHistory) => None,
            Err(SalvageError::Unreadable(disk, why)) => panic!("the disk of node {}: {why}", disks[disk].0),
            Err(SalvageError::UnreadableStore(why)) => panic!("{why}"),
        }
    }
}
