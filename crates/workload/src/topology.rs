//! Where each node stands.

use std::ops::Range;

/// Nodes are numbered from 0 and divided evenly, in order, among sites and then among racks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    pub nodes: usize,
    pub sites: usize,
    pub racks_per_site: usize,
}

impl Topology {
    /// In all sites together.
    pub fn racks(&self) -> usize {
        self.sites * self.racks_per_site
    }

    pub fn site_of(&self, node: usize) -> usize {
        node * self.sites / self.nodes
    }

    /// Racks are numbered through the whole cluster.
    pub fn rack_of(&self, node: usize) -> usize {
        node * self.racks() / self.nodes
    }

    pub fn nodes_of_site(&self, site: usize) -> Range<usize> {
        self.share(site, self.sites)
    }

    pub fn nodes_of_rack(&self, rack: usize) -> Range<usize> {
        self.share(rack, self.racks())
    }

    /// The nodes of one of `parts` even parts. Empty if there is no such part.
    pub fn share(&self, part: usize, parts: usize) -> Range<usize> {
        let edge = |part: usize| (part.min(parts) * self.nodes).div_ceil(parts);
        edge(part)..edge(part.saturating_add(1))
    }

    /// The size of the largest minority.
    pub fn minority(&self) -> usize {
        (self.nodes - 1) / 2
    }
}
