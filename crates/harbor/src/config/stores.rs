//! Which nodes share a [store](NodeConfig::store).

use super::{Config, NodeConfig};
use std::path::{Path, PathBuf};

/// With so many nodes, a machine's disk is short of writes.
const CROWDED: usize = 32;

impl Config {
    /// Where a machine has 32 nodes or more, gives those of each rack a [store](NodeConfig::store) beside their data directories.
    pub fn name_stores(&mut self) {
        let are_crowded = Vec::from_iter(self.nodes.iter().map(|node| self.neighbours(node) >= CROWDED));
        for (node, _) in self.nodes.iter_mut().zip(are_crowded).filter(|&(_, is_crowded)| is_crowded) {
            node.store = node.store.take().or_else(|| Some(node.usual_store()));
        }
    }

    /// Gives every node such a store, however few share its machine, or takes every node's away.
    #[doc(hidden)]
    pub fn use_stores(&mut self, wanted: bool) {
        self.nodes.iter_mut().for_each(|node| node.store = wanted.then(|| node.usual_store()));
    }

    /// The store for a node that is to join: that of its rack on its machine. A new rack gets one if all others there have.
    #[doc(hidden)]
    pub fn store_for(&self, newcomer: &NodeConfig) -> Option<PathBuf> {
        let neighbours = Vec::from_iter(self.nodes.iter().filter(|node| node.host() == newcomer.host()));
        let of_rack = Vec::from_iter(neighbours.iter().filter(|node| node.place() == newcomer.place()));
        if of_rack.is_empty() {
            let all_have_one = !neighbours.is_empty() && neighbours.iter().all(|node| node.store.is_some());
            return all_have_one.then(|| newcomer.usual_store());
        }
        // A data directory elsewhere may be on another disk.
        let beside = of_rack.into_iter().filter(|node| node.data_dir.parent() == newcomer.data_dir.parent());
        let stores = Vec::from_iter(beside.filter_map(|node| node.store.as_ref()));
        stores
            .iter()
            .min_by_key(|&store| stores.iter().filter(|&other| other == store).count())
            .copied()
            .cloned()
    }

    /// By the paths as they are written. A node that opens its store also checks whose it is.
    pub(super) fn problem_with_stores(&self) -> Result<(), String> {
        let mut stores = std::collections::BTreeMap::new();
        for (node, store) in self.nodes.iter().filter_map(|node| Some((node, node.store.as_ref()?))) {
            if store.as_os_str().is_empty() {
                return Err(format!(
                    "node {}: `store` is empty; name a directory, or leave the line out",
                    node.id
                ));
            }
            let first = *stores.entry((node.host(), store)).or_insert(node);
            if first.place() != node.place() {
                return Err(format!(
                    "nodes {} and {} are in different racks, but both name the `store` {}; give each rack one of its own",
                    first.id,
                    node.id,
                    store.display()
                ));
            }
        }
        let mut overlaps = stores
            .iter()
            .filter_map(|(&(_, store), first)| self.overlap_with_store(first, store, Path::to_owned));
        overlaps.next().map_or(Ok(()), Err)
    }

    /// An error, if a data directory or another store of that machine is in this store, or around it.
    pub(crate) fn overlap_with_store(
        &self,
        owner: &NodeConfig,
        store: &Path,
        resolve: fn(&Path) -> PathBuf,
    ) -> Option<String> {
        let neighbours = self.nodes.iter().filter(|node| node.host() == owner.host());
        let data_dirs = neighbours.clone().map(|node| ("data_dir", node, &node.data_dir));
        let others = neighbours.filter_map(|node| Some(("store", node, node.store.as_ref()?)));
        let own = resolve(store);
        let (key, node, folder) =
            data_dirs.chain(others.filter(|(.., other)| *other != store)).find(|&(key, _, folder)| {
                let folder = resolve(folder);
                // The nodes of a rack may know their store by different names. Whose it is, the store says itself.
                let is_same = key == "store" && folder == own;
                !is_same && (folder.starts_with(&own) || own.starts_with(&folder))
            })?;
        Some(format!(
            "the `store` of node {}, {}, and the `{key}` of node {}, {}, must lie apart: neither may be inside the other",
            owner.id,
            store.display(),
            node.id,
            folder.display()
        ))
    }
}

impl NodeConfig {
    fn usual_store(&self) -> PathBuf {
        self.data_dir.with_file_name(format!("store-{}-{}", self.site, self.rack))
    }

    fn place(&self) -> (u16, u16) {
        (self.site, self.rack)
    }
}
