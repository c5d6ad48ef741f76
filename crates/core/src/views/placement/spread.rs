//! Where large data lies. `journal/spreading.md` has the reasons.
//!
//! Its shards' homes and then their standbys are dealt out in order, and evenly, to a *ring* of the members in tree order. That
//! gives each table its *place*. So half of the members are homes, and each one's standby is the member opposite: in
//! another rack and site, unless one has most of them. The ring ignores who is down, so a failure moves no other table.
//!
//! Invariants: a shard that has a table left gets a home that has one. And no node is given a standby's table beyond its
//! [`TableRoom`]. So a shard reaches its places in three views at most, or in a few more if the memory limit is near.

use super::{Assigner, Duty, PlacementInput};
use crate::types::NodeId;
use crate::types::settings::Settings;
use crate::types::shards::{SPREAD_SHARDS, holders_of_spread_data, is_large, most_tables, room_if_spread};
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

    /// Whether tables should move as soon as they are warm: they are spread, or a home has more than it takes writes with.
    pub fn must_move_soon(&self, placement: &Placement) -> bool {
        let homes = tables_by_node(placement.shards.iter().map(|shard| Some(shard.home)));
        let fullest =
            homes.into_values().max().unwrap_or(0) as u64 * self.bytes / placement.shards.len() as u64;
        placement.is_spread() || self.memory_limit.is_some_and(|limit| fullest > limit)
    }
}

/// With about a shard for each group, the groups' hubs have them, and that is as even.
pub(super) fn is_spread(shards: usize, groups: usize) -> bool {
    shards >= SPREAD_SHARDS && shards >= 2 * groups
}

/// Whether the data is large, and spreading its shards would give it more room than a home in each group does. Who is down
/// does not matter, since spreading is never undone.
pub(super) fn is_due(input: &PlacementInput, shards: usize, groups: usize) -> bool {
    is_large(input.data.bytes, input.data.spread_from, input.members.len())
        && room_if_spread(shards, ring(input, shards).len()) > shards.min(groups) as f64
}

/// A member that may be preferred keeps its place while it is down. If those cannot hold the data, all members do.
fn ring(input: &PlacementInput, shards: usize) -> Vec<NodeId> {
    let mut ring =
        Vec::from_iter(input.members.iter().filter(|member| !input.unpreferred.contains(&member.id)));
    let fits = |limit| input.data.bytes as f64 <= limit as f64 * room_if_spread(shards, ring.len());
    if ring.is_empty() || !input.data.memory_limit.is_none_or(fits) {
        ring = Vec::from_iter(input.members);
    }
    ring.sort_by_key(|member| (member.site, member.rack, member.id));
    ring.iter().map(|member| member.id).collect()
}

fn places(ring: &[NodeId], shards: usize) -> Vec<Shard> {
    let holders = holders_of_spread_data(ring.len());
    let holder = |table: usize| ring[table * holders / (2 * shards) * ring.len() / holders];
    let place = |shard| Shard { home: holder(shard), standby: (holders > 1).then(|| holder(shards + shard)) };
    (0..shards).map(place).collect()
}

/// A shard's home and its standby, as far as it has them.
type Pair = [Option<NodeId>; 2];

/// Who could stand by for a shard, given its number and its home.
type StandbyChoice<'a> = dyn Fn(usize, Option<NodeId>, &Tables) -> Option<NodeId> + 'a;
/// How many each node has.
type Tables = BTreeMap<NodeId, usize>;

/// How many tables a node may have, once it has been given a standby's.
struct TableRoom {
    /// If that one is in its place. The ring's fullest has no more.
    in_place: usize,
    /// One that is not must leave room for new data, or a failure would have writes refused.
    kept: usize,
    /// Less still, so that it is not dropped as soon as it is copied.
    taken: usize,
}

impl TableRoom {
    fn new(DataSize { bytes, memory_limit, .. }: DataSize, shards: usize, ring: usize) -> TableRoom {
        let fitting = |eighths: u64| {
            let tables =
                memory_limit.and_then(|limit| (limit / 8 * eighths).checked_div(bytes / shards as u64));
            tables.map_or(usize::MAX, |tables| tables as usize)
        };
        TableRoom { in_place: most_tables(shards, ring).max(fitting(6)), kept: fitting(6), taken: fitting(5) }
    }
}

fn pair(shard: &Shard) -> Pair {
    [Some(shard.home), shard.standby]
}

fn tables_by_node(holders: impl Iterator<Item = Option<NodeId>>) -> Tables {
    let mut tables = Tables::new();
    holders.flatten().for_each(|node| *tables.entry(node).or_default() += 1);
    tables
}

impl Assigner<'_> {
    /// The shards that follow on `last`, and whether any has yet to move to its place.
    pub(super) fn spread(&mut self, count: usize, last: Option<&[Shard]>) -> (Vec<Shard>, bool) {
        let ring = ring(self.table, count);
        let (places, room) = (places(&ring, count), TableRoom::new(self.table.data, count, ring.len()));
        let warm = (0..count).map(|shard| last.map_or([None; 2], |last| self.survivors(&last[shard])));
        let pairs = self.step(&places, &room, &Vec::from_iter(warm), self.table.rebalance);
        let gains_a_place = |((now, next), place): ((&Pair, Pair), &Shard)| {
            now[0] != next[0] || now[1] != next[1] && next[1].is_some() && pair(place).contains(&next[1])
        };
        let will_move =
            pairs.iter().zip(self.step(&places, &room, &pairs, true)).zip(&places).any(gains_a_place);
        let tables = tables_by_node(pairs.iter().copied().flatten());
        let shard = |[home, standby]: Pair| Shard { home: home.expect("some member is eligible"), standby };
        let shards = Vec::from_iter(pairs.into_iter().map(shard));
        for node in tables.into_keys() {
            self.give(node, Duty::Standby);
            if shards.iter().any(|shard| shard.home == node) {
                self.give(node, Duty::Busy);
            }
        }
        (shards, will_move)
    }

    /// From the shards' surviving tables to their next. Unless tables may `move`, a shard that has both keeps them.
    ///
    /// The standby's place is filled first: the members on that side of the ring then drop old tables as they take new
    /// ones, and so do those on the other side one view later.
    fn step(&self, places: &[Shard], room: &TableRoom, warm: &[Pair], moves: bool) -> Vec<Pair> {
        let places_of = |shard: usize| {
            pair(&places[shard]).into_iter().flatten().filter(|node| self.players.contains_key(node))
        };
        let mut held = tables_by_node(warm.iter().copied().flatten());
        let mut pairs = Vec::from_iter(warm.iter().enumerate().map(|(shard, warm)| {
            let in_place = places_of(shard).find(|&node| moves && warm.contains(&Some(node)));
            let home = in_place.or(warm[0]).or_else(|| {
                let place = places_of(shard).find(|node| held.get(node).unwrap_or(&0) < &room.in_place);
                let home = place.or_else(|| self.lightest(&held, None, room.kept));
                home.inspect(|&home| *held.entry(home).or_default() += 1)
            });
            [home, None]
        }));

        // Homes cannot be refused. Standbys share what room is left, the more lasting first.
        let mut tables = tables_by_node(pairs.iter().map(|pair| pair[0]));
        let mut offer = |most: usize, candidate: &StandbyChoice| {
            for (shard, [home, standby]) in pairs.iter_mut().enumerate().filter(|(_, pair)| pair[1].is_none())
            {
                *standby =
                    candidate(shard, *home, &tables).filter(|node| tables.get(node).unwrap_or(&0) < &most);
                standby.iter().for_each(|&standby| *tables.entry(standby).or_default() += 1);
            }
        };
        let other = |shard: usize, home| warm[shard].into_iter().flatten().find(|&node| Some(node) != home);
        offer(room.in_place, &|shard, home, _| {
            other(shard, home).filter(|&node| places_of(shard).any(|it| it == node))
        });
        if !moves {
            offer(room.kept, &|shard, home, _| other(shard, home));
        }
        offer(room.in_place, &|shard, home, _| places_of(shard).rfind(|&node| Some(node) != home));
        offer(room.kept, &|shard, home, _| other(shard, home));
        offer(room.taken, &|_, home, tables| self.lightest(tables, home, room.taken));
        pairs
    }

    /// Who takes a table whose place is down or full. One that has `full` tables comes last. A standby is in another rack
    /// than its `home`, if there is one.
    fn lightest(&self, tables: &Tables, home: Option<NodeId>, full: usize) -> Option<NodeId> {
        let homes_domain = home.map(|home| self.players[&home].domain);
        let others = self.players.values().filter(|player| Some(player.id) != home);
        let best = others.min_by_key(|player| {
            let held = tables.get(&player.id).copied().unwrap_or(0);
            (Some(player.domain) == homes_domain, (held >= full).then_some(held), !player.is_preferred, held)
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
