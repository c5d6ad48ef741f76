//! How many shards have their home in each group.
//!
//! Failures leave some groups with several homes, and so several hubs, and others with a hub and no shard.
//! Every hub sends to every other in each epoch, so the surplus costs even where no hub has two shards.

use super::Player;
use crate::types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Loads {
    hubs: BTreeMap<NodeId, Player>,
    /// Only groups that have a hub.
    shards: BTreeMap<usize, usize>,
    some_hub_has_two: bool,
}

impl Loads {
    /// Hubs and homes that are not among the `players` do not count.
    pub fn new(players: &BTreeMap<NodeId, Player>, hubs: &[NodeId], homes: &[NodeId]) -> Loads {
        let hubs: BTreeMap<NodeId, Player> =
            hubs.iter().filter_map(|hub| Some((*hub, *players.get(hub)?))).collect();
        let mut shards: BTreeMap<usize, usize> = hubs.values().map(|hub| (hub.group, 0)).collect();
        for hub in homes.iter().filter_map(|home| hubs.get(home)) {
            *shards.entry(hub.group).or_default() += 1;
        }
        let some_hub_has_two = BTreeSet::from_iter(homes).len() < homes.len();
        Loads { hubs, shards, some_hub_has_two }
    }

    /// Of those that may be that home's standby.
    pub fn lightest_hub_for(&self, home: NodeId) -> Option<NodeId> {
        let home = self.hubs.get(&home)?;
        let apart = self.hubs.values().filter(|hub| hub.domain != home.domain);
        apart.min_by_key(|hub| self.shards[&hub.group]).map(|hub| hub.id)
    }

    /// Counts a shard as moved from one hub to another, if that makes their groups more even.
    pub fn shift(&mut self, from: NodeId, to: NodeId) -> bool {
        let Some((from, to)) = self.groups_to_even(from, to) else { return false };
        self.shards.extend([(from, self.shards[&from] - 1), (to, self.shards[&to] + 1)]);
        true
    }

    /// A surplus hub or two is not worth a stall.
    pub fn are_lopsided(&self) -> bool {
        let surplus_hubs = self.shards.values().filter(|&&load| load == 0).count();
        let can_shed = |&hub: &NodeId| self.groups_to_even(hub, self.lightest_hub_for(hub)?);
        (self.some_hub_has_two || surplus_hubs >= (self.shards.len() / 8).max(2))
            && self.hubs.keys().any(|hub| can_shed(hub).is_some())
    }

    fn groups_to_even(&self, from: NodeId, to: NodeId) -> Option<(usize, usize)> {
        let (from, to) = (self.hubs.get(&from)?, self.hubs.get(&to)?);
        let evens = from.domain != to.domain && self.shards[&from.group] >= self.shards[&to.group] + 2;
        evens.then_some((from.group, to.group))
    }
}
