//! Where large data lies. `journal/spreading.md` has the reasons.
//!
//! Its shards' homes and then their standbys are dealt out in order, and evenly, to a *ring* of the members in tree order. That
//! gives each table its *place*. So half of the members are homes, and each one's standby is the member opposite: in
//! another rack and site, unless one has most of them. The ring ignores who is down, so a failure moves no other table.
//!
//! Invariant: a shard that has a table left gets a home that has one. So it reaches its places in three views at most.

use super::{Assigner, Duty, PlacementInput};
use crate::types::NodeId;
use crate::types::settings::Settings;
use crate::types::shards::{SPREAD_SHARDS, grains, holders_of_spread_data, is_large};
use crate::types::view::{Placement, Shard};
use std::collections::BTreeMap;

/// What the leader knows of the data, and has been told of the machines.
#[derive(Clone, Copy, Default)]
pub(in crate::views) struct DataSize {
    pub bytes: u64,
    pub spread_from: u64,
    pub memory_limit: Option<u64>,
}

impl DataSize {
    pub fn new(bytes: u64, settings: &Settings) -> DataSize {
        DataSize { bytes, spread_from: settings.spread_from, memory_limit: settings.memory_limit }
    }
}

/// With about a shard for each group, the groups' hubs have them, and that is as even.
pub(super) fn is_spread(shards: usize, groups: usize) -> bool {
    shards >= SPREAD_SHARDS && shards >= 2 * groups
}

/// Whether the data is large, and spreading would leave its fullest holder less of it.
pub(super) fn is_due(input: &PlacementInput, last: &[Shard]) -> bool {
    let fullest = |shards: &[Shard]| tables_by_node(shards.iter().flat_map(pair)).into_values().max();
    let finest = grains(last.len());
    is_large(input.data.bytes, input.data.spread_from, input.members.len())
        && fullest(&places(input, finest)) < fullest(last).map(|tables| tables * finest / last.len())
}

fn places(input: &PlacementInput, shards: usize) -> Vec<Shard> {
    let may_hold = |id| input.preferred.is_empty() || input.preferred.contains(id);
    let mut ring = Vec::from_iter(input.members.iter().filter(|member| may_hold(&member.id)));
    ring.sort_by_key(|member| (member.site, member.rack, member.id));
    let holders = holders_of_spread_data(ring.len());
    let holder = |table: usize| ring[table * holders / (2 * shards) * ring.len() / holders].id;
    let place = |shard| Shard { home: holder(shard), standby: (holders > 1).then(|| holder(shards + shard)) };
    (0..shards).map(place).collect()
}

fn pair(shard: &Shard) -> [Option<NodeId>; 2] {
    [Some(shard.home), shard.standby]
}

fn tables_by_node(holders: impl Iterator<Item = Option<NodeId>>) -> BTreeMap<NodeId, usize> {
    let mut tables = BTreeMap::new();
    holders.flatten().for_each(|node| *tables.entry(node).or_default() += 1);
    tables
}

impl Assigner<'_> {
    /// The shards that follow on `last`, and whether any has yet to move to its place.
    pub(super) fn spread(&mut self, count: usize, last: Option<&[Shard]>) -> (Vec<Shard>, bool) {
        let places = places(self.table, count);
        let mut pairs = Vec::from_iter(places.iter().enumerate().map(|(shard, place)| {
            let warm = last.map_or([None; 2], |last| self.survivors(&last[shard]));
            if warm[1].is_none() || self.table.rebalance { self.step_toward(place, warm) } else { warm }
        }));
        let mut tables = tables_by_node(pairs.iter().copied().flatten());
        for [home, _] in pairs.iter_mut().filter(|[home, _]| home.is_none()) {
            *home = self.lightest(&tables, None);
            home.iter().for_each(|&home| *tables.entry(home).or_default() += 1);
        }
        // A standby that is not in its place must leave room for new data, or a failure would have writes refused.
        let DataSize { bytes, memory_limit, .. } = self.table.data;
        let fit = |tables: usize, eighths: u64| {
            memory_limit.is_none_or(|limit| bytes / count as u64 * tables as u64 <= limit / 8 * eighths)
        };
        for ([home, standby], place) in pairs.iter_mut().zip(&places) {
            if let Some(node) =
                standby.take_if(|node| !pair(place).contains(&Some(*node)) && !fit(tables[node], 6))
            {
                tables.entry(node).and_modify(|tables| *tables -= 1);
                *standby = self.step_toward(place, [*home, None])[1];
            } else if standby.is_none() {
                *standby =
                    self.lightest(&tables, *home).filter(|node| fit(tables.get(node).unwrap_or(&0) + 1, 5));
            } else {
                continue;
            }
            standby.iter().for_each(|&standby| *tables.entry(standby).or_default() += 1);
        }
        let will_move = pairs.iter().zip(&places).any(|(&pair, place)| self.step_toward(place, pair) != pair);
        let shard = |[home, standby]: [Option<NodeId>; 2]| Shard {
            home: home.expect("some member is eligible"),
            standby,
        };
        let shards = Vec::from_iter(pairs.into_iter().map(shard));
        for node in tables.into_keys() {
            self.give(node, Duty::Standby);
            if shards.iter().any(|shard| shard.home == node) {
                self.give(node, Duty::Busy);
            }
        }
        (shards, will_move)
    }

    /// From a shard's surviving home and standby to its next. The standby's place is filled first: the members on that side
    /// of the ring then drop old tables as they take new ones, and so do those on the other side one view later.
    fn step_toward(&self, place: &Shard, warm: [Option<NodeId>; 2]) -> [Option<NodeId>; 2] {
        let places = pair(place).into_iter().flatten().filter(|node| self.players.contains_key(node));
        let in_place = places.clone().find(|&node| warm.contains(&Some(node)));
        let home = in_place.or(warm[0]).or(places.clone().next());
        let mut standbys = places.rev().chain(warm.into_iter().flatten());
        [home, standbys.find(|&node| Some(node) != home)]
    }

    /// Who takes a table whose place is down. A standby is in another rack than its `home`, if there is one.
    fn lightest(&self, tables: &BTreeMap<NodeId, usize>, home: Option<NodeId>) -> Option<NodeId> {
        let homes_domain = home.map(|home| self.players[&home].domain);
        let others = self.players.values().filter(|player| Some(player.id) != home);
        let best = others.min_by_key(|player| {
            (Some(player.domain) == homes_domain, !player.is_preferred, tables.get(&player.id))
        });
        best.map(|player| player.id)
    }
}

impl Placement {
    pub fn is_spread(&self) -> bool {
        self.shards.len() >= SPREAD_SHARDS
    }

    /// Whether it splits the shards, gives tables to a member that is back, or drops standbys that have no room.
    pub(super) fn spreads_better(&self, old: &Placement) -> bool {
        let tables = |placement: &Placement| tables_by_node(placement.shards.iter().flat_map(pair));
        let changes_standbys = || {
            let (now, before) = (tables(self), tables(old));
            now.keys().any(|node| !before.contains_key(node))
                || now.values().sum::<usize>() < before.values().sum()
        };
        let keeps_homes = self.shards.iter().zip(&old.shards).all(|(now, before)| now.home == before.home);
        self.shards.len() > old.shards.len() || self.is_spread() && keeps_homes && changes_standbys()
    }
}
