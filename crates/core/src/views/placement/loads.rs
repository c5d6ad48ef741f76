//! How many shards have their home in each group.
//!
//! Failures leave some groups with several homes, and so several hubs, and others with a hub and no shard.
//! Every hub sends to every other in each epoch, so the surplus costs even where no hub has two shards.

use super::Player;
use crate::types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Loads {
    group_of_hub: BTreeMap<NodeId, usize>,
    /// Only groups that have a hub.
    shards: BTreeMap<usize, usize>,
    some_hub_has_two: bool,
}

impl Loads {
    /// Hubs and homes that are not among the `players` do not count.
    pub fn new(players: &BTreeMap<NodeId, Player>, hubs: &[NodeId], homes: &[NodeId]) -> Loads {
        let group_of_hub: BTreeMap<NodeId, usize> =
            hubs.iter().filter_map(|hub| Some((*hub, players.get(hub)?.group))).collect();
        let mut shards: BTreeMap<usize, usize> = group_of_hub.values().map(|&group| (group, 0)).collect();
        for group in homes.iter().filter_map(|home| group_of_hub.get(home)) {
            *shards.entry(*group).or_default() += 1;
        }
        let some_hub_has_two = BTreeSet::from_iter(homes).len() < homes.len();
        Loads { group_of_hub, shards, some_hub_has_two }
    }

    pub fn lightest_hub(&self) -> NodeId {
        let hubs = self.group_of_hub.iter();
        *hubs.min_by_key(|(_, group)| self.shards[group]).expect("there is a hub").0
    }

    /// Counts a shard as moved from one hub to another, if that makes their groups more even.
    pub fn shift(&mut self, from: NodeId, to: NodeId) -> bool {
        let (Some(&from), Some(&to)) = (self.group_of_hub.get(&from), self.group_of_hub.get(&to)) else {
            return false;
        };
        let (more, fewer) = (self.shards[&from], self.shards[&to]);
        if more >= fewer + 2 {
            self.shards.extend([(from, more - 1), (to, fewer + 1)]);
        }
        more >= fewer + 2
    }

    /// A surplus hub or two is not worth a stall.
    pub fn are_lopsided(&self) -> bool {
        let loads = || self.shards.values().copied();
        let surplus_hubs = loads().filter(|&load| load == 0).count();
        let can_improve = loads().max() > loads().min().map(|fewest| fewest + 1);
        can_improve && (self.some_hub_has_two || surplus_hubs >= (self.shards.len() / 8).max(2))
    }
}
