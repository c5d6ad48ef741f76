//! Disks that have an end. A store lies on one *volume* with the directories of its members, and any other directory has its own.

use super::{Body, World};
use harbor_core::disk::Gauge;
use harbor_core::{NodeId, Rare};

impl<B: Body> World<B> {
    /// What this node adds to its volume. That has an end once all its nodes have one.
    pub fn set_disk_capacity(&mut self, id: NodeId, bytes: Option<u64>) {
        self.note(id, format_args!("!! disk capacity: {bytes:?}"));
        self.machine_mut(id).disk.capacity = bytes;
        self.set_free_bytes(id, u64::MAX);
        self.measure_volume(id);
    }

    /// Its own files, and its part of its store.
    pub fn bytes_on_volume(&self, id: NodeId) -> u64 {
        let in_store = self.disk_of_store(id).map_or(0, |store| store.files().bytes());
        self.disk_bytes(id) + in_store / self.on_volume_of(id).len() as u64
    }

    /// Whether it runs, and has always had the room to store.
    pub fn has_had_room(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| node.counters().times(Rare::DiskFills) == 0)
    }

    pub(super) fn gauge_of(&self, id: NodeId) -> Gauge {
        self.measure_volume(id);
        self.machine(id).disk.gauge(self.on_volume_of(id).len() as u64)
    }

    /// Call it when files may have changed.
    pub(super) fn measure_volume(&self, id: NodeId) {
        if self.machine(id).disk.capacity.is_none() {
            return;
        }
        let disks = self.on_volume_of(id).into_iter().map(|node| &self.machine(node).disk);
        if let Some(capacity) = disks.clone().map(|disk| disk.capacity).sum::<Option<u64>>() {
            let used = disks.chain(self.disk_of_store(id)).map(|disk| disk.files().bytes()).sum();
            self.set_free_bytes(id, capacity.saturating_sub(used));
        }
    }

    fn set_free_bytes(&self, id: NodeId, bytes: u64) {
        let disks = self.on_volume_of(id).into_iter().map(|node| &self.machine(node).disk);
        disks.chain(self.disk_of_store(id)).for_each(|disk| disk.set_free_bytes(bytes));
    }

    fn on_volume_of(&self, id: NodeId) -> Vec<NodeId> {
        if self.store_of(id).is_some() { self.sharers(id) } else { vec![id] }
    }
}
