//! Assigning the roles of a view: a pure function of who is up and who had them before.
//!
//! Homes and standbys hold shards in memory, which take long to rebuild, so they are assigned first and move
//! only when they must. Every home is a hub: when a standby takes over, its group is split between it and the
//! hub that was there. The other roles hold nothing, and go to whoever has the least to do. In a small
//! cluster every holder of a role is a hub as well. An operator may state a [`preference`]. Large data is [`spread`] over all members.

mod layout;
mod loads;
mod preference;
mod spread;

pub(super) use spread::DataSize;

use crate::types::feed::Feed;
use crate::types::membership::Member;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::shards::{grains, most_shards};
use crate::types::view::{Cell, Placement, Reason, Shard, View};
use crate::types::{Incarnation, NodeId, ViewId};
use layout::{FAR, groups, lacks_hubs, shard_count, split_evenly};
use loads::Loads;
use preference::homes_after;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// All that a placement depends on.
pub(super) struct PlacementInput<'a> {
    pub id: ViewId,
    pub members: &'a [Member],
    /// The members who may be given roles: at least one.
    pub eligible: &'a BTreeMap<NodeId, Incarnation>,
    /// Those of them that the operator would like to hold the roles.
    pub preferred: &'a BTreeSet<NodeId>,
    /// The members that are known not to be preferred, whether they are up or not. None, if no other is known to be.
    pub unpreferred: &'a BTreeSet<NodeId>,
    /// How many members can be counted on to store fragments.
    pub up: usize,
    pub leader: NodeId,
    pub last: Option<&'a Placement>,
    pub data: DataSize,
    pub cell_size: Option<usize>,
    pub widest_rtt: Duration,
    pub max_k: Option<usize>,
    pub ample_slack: Option<usize>,
    /// The last view has lasted a while, and its standbys are warm, so shards may move to even the load.
    pub rebalance: bool,
    pub written_off: &'a BTreeSet<NodeId>,
    pub reason: Reason,
}

pub(super) fn assign(table: &PlacementInput) -> Placement {
    let mut groups = groups(table.members, table.cell_size, table.widest_rtt);
    preference::share_out(&mut groups, table.preferred);
    let mut assigner = Assigner::new(table, &groups);
    let count = count_shards(table, groups.len());
    // The children of a shard that splits have its home and its standby.
    let parents = table.last.map(|last| &last.shards).filter(|last| count.is_multiple_of(last.len()));
    let last =
        parents.map(|last| Vec::from_iter((0..count).map(|shard| last[shard * last.len() / count].clone())));
    let spread = spread::is_spread(count, groups.len()).then(|| assigner.spread(count, last.as_deref()));
    let (homes, standbys) = match &spread {
        Some((shards, _)) => shards.iter().map(|shard| (Some(shard.home), shard.standby)).unzip(),
        None => assigner.inherit_shards(count, last.as_deref()),
    };
    let spares = assigner.inherit_vertices();
    let hubs = assigner.choose_hubs(&homes);
    let homes = house_the_homeless(homes, &hubs);
    let heirs = match spread {
        Some(_) => Vec::new(),
        None => assigner.heirs_among(&homes, &standbys, &hubs.concat(), true),
    };
    heirs.iter().flatten().for_each(|&heir| _ = assigner.give(heir, Duty::Busy));
    let cells = form_cells(&groups, &hubs);
    let (sites, root) = assigner.choose_vertices(&cells, &spares);
    let (shards, lopsided) = spread.unwrap_or_else(|| {
        let hubs = hubs.concat();
        let loads = Loads::new(&assigner.players, &hubs, &homes_after(&homes, &heirs, &hubs));
        let lopsided = loads.are_lopsided() || heirs.iter().any(Option::is_some);
        (assigner.choose_standbys(&homes, standbys, &heirs, loads), lopsided)
    });
    let mut placement = Placement {
        id: table.id,
        cells: cells.into_iter().map(|(_, cell)| cell).collect(),
        sites,
        root,
        shards,
        holders: BTreeMap::new(),
        k: choose_k(table),
        written_off: table.written_off.clone(),
        reason: table.reason,
        lopsided,
    };
    placement.holders = placement.roles().map(|node| (node, table.eligible[&node])).collect();
    if assigner.holders_are_hubs {
        assigner.make_holders_hubs(&mut placement, &groups);
    }
    placement
}

fn count_shards(table: &PlacementInput, groups: usize) -> usize {
    let Some(last) = table.last.filter(|last| last.shards.len() <= most_shards(table.members.len())) else {
        return groups;
    };
    let has = last.shards.len();
    match table.reason {
        reason
            if reason.may_move_tables()
                && spread::is_spread(grains(has), groups)
                && spread::is_due(table, has, groups) =>
        {
            grains(has)
        }
        Reason::ColdStart if !spread::is_spread(has, groups) => groups,
        _ => shard_count(groups, has),
    }
}

/// Part of the margin over f goes to coding, and the rest is slack for members that fail or lag: a third of
/// it, but in a small cluster half. Every byte is written N / k times, so k is worth much.
fn choose_k(table: &PlacementInput) -> usize {
    const AMPLE_SLACK: usize = 64;
    let margin = table.up.saturating_sub((table.members.len() - 1) / 2);
    let ideal = margin.saturating_sub(AMPLE_SLACK).clamp(margin / 2, margin * 2 / 3);
    // A few members down are no reason to change it.
    let last = table.last.map_or(0, |last| last.k);
    let k = match table.ample_slack {
        Some(slack) => ideal.max(table.up.saturating_sub(table.members.len() / 2 + slack)),
        None if last <= ideal + margin / 8 => last.max(ideal),
        None => ideal,
    };
    k.min(table.max_k.unwrap_or(k)).max(1)
}

struct Assigner<'a> {
    table: &'a PlacementInput<'a>,
    players: BTreeMap<NodeId, Player>,
    /// How many roles each group has. A group is often one machine, so roles are spread over them.
    group_roles: Vec<usize>,
    /// A small cluster needs more hubs than it has groups. Then even a standby's loss ends the view.
    holders_are_hubs: bool,
}

#[derive(Clone, Copy)]
struct Player {
    id: NodeId,
    site: u16,
    group: usize,
    /// A home and its standby must differ in this: their rack or, if all players share one, their id.
    domain: (u16, u16),
    is_preferred: bool,
    /// The leadership counts too.
    roles: usize,
    /// By [`Duty`].
    duties: [usize; 2],
}

/// What a role costs its node.
#[derive(Clone, Copy)]
enum Duty {
    /// Most of a thread.
    Busy,
    /// Little but memory.
    Standby,
}

impl<'a> Assigner<'a> {
    fn new(table: &'a PlacementInput, groups: &[Vec<&Member>]) -> Assigner<'a> {
        let eligible = table.members.iter().filter(|member| table.eligible.contains_key(&member.id));
        let has_one_rack = BTreeSet::from_iter(eligible.map(|member| (member.site, member.rack))).len() == 1;
        let domain =
            move |member: &Member| (member.site, if has_one_rack { member.id.0 } else { member.rack });
        let players = groups.iter().enumerate().flat_map(|(group, members)| {
            let eligible = members.iter().filter(|member| table.eligible.contains_key(&member.id));
            eligible.map(move |member| {
                let (id, site, is_preferred) = (member.id, member.site, table.preferred.contains(&member.id));
                let (domain, roles, duties) = (domain(member), 0, [0; 2]);
                (id, Player { id, site, group, domain, is_preferred, roles, duties })
            })
        });
        let mut assigner = Assigner {
            table,
            players: players.collect(),
            group_roles: vec![0; groups.len()],
            holders_are_hubs: table.cell_size.is_none() && lacks_hubs(groups),
        };
        assert!(!assigner.players.is_empty(), "some member must be eligible");
        assigner.count_role(table.leader);
        assigner
    }

    fn give(&mut self, node: NodeId, duty: Duty) -> NodeId {
        self.count_role(node);
        self.players.entry(node).and_modify(|player| player.duties[duty as usize] += 1);
        node
    }

    fn count_role(&mut self, node: NodeId) {
        if let Some(player) = self.players.get_mut(&node) {
            player.roles += 1;
            self.group_roles[player.group] += 1;
        }
    }

    fn pick(&mut self, duty: Duty, suits: impl Fn(&Player) -> bool) -> Option<NodeId> {
        let suitable = self.players.values().filter(|player| suits(player));
        let best = suitable.min_by_key(|player| {
            (!self.favours(player, duty), player.roles, self.group_roles[player.group], player.id)
        })?;
        Some(self.give(best.id, duty))
    }

    /// A site's vertex goes with its last cell, which is its largest: so plain members have no extra hop to
    /// it. Spread data has hubs enough without its standbys, which would make every member one.
    fn make_holders_hubs(&self, placement: &mut Placement, groups: &[Vec<&Member>]) {
        let mut hubs = vec![Vec::new(); groups.len()];
        let needed = BTreeSet::from_iter(placement.needed());
        let holders = placement.holders.keys().filter(|it| !placement.is_spread() || needed.contains(it));
        holders.for_each(|&holder| hubs[self.players[&holder].group].push(holder));
        hubs.iter_mut().for_each(|of_group| of_group.sort_by_key(|&hub| hub != placement.root));
        placement.cells = form_cells(groups, &hubs).into_iter().map(|(_, cell)| cell).collect();
        if !placement.sites.is_empty() {
            placement.cells.iter().for_each(|cell| placement.sites[cell.site] = cell.hub);
        }
    }

    /// Whether a holder of the last view is eligible, and has not restarted since.
    fn survives(&self, node: NodeId) -> bool {
        let held_as = self.table.last.and_then(|last| last.holders.get(&node));
        self.players.contains_key(&node) && held_as == self.table.eligible.get(&node)
    }

    /// Those of its home and its standby that survive. A standby whose home is gone takes its place.
    fn survivors(&self, shard: &Shard) -> [Option<NodeId>; 2] {
        // A standby that restarts while its home serves soon has the table again.
        let is_warm = |&standby: &NodeId| {
            self.survives(standby)
                || self.players.contains_key(&standby) && self.table.reason != Reason::ColdStart
        };
        let home = Some(shard.home).filter(|&home| self.survives(home));
        let mut survivors = home.into_iter().chain(shard.standby.filter(is_warm));
        [survivors.next(), survivors.next()]
    }

    /// Each shard's home and standby, as far as they survive.
    fn inherit_shards(
        &mut self,
        count: usize,
        shards: Option<&[Shard]>,
    ) -> (Vec<Option<NodeId>>, Vec<Option<NodeId>>) {
        let Some((last, shards)) = self.table.last.zip(shards) else {
            return (vec![None; count], vec![None; count]);
        };
        let hubs: Vec<NodeId> = last.cells.iter().map(|cell| cell.hub).collect();
        let homes: Vec<NodeId> = shards.iter().map(|shard| shard.home).collect();
        let standing_by = Vec::from_iter(shards.iter().map(|shard| shard.standby));
        let heirs = self.heirs_among(&homes, &standing_by, &hubs, false);
        let mut loads = Loads::new(&self.players, &hubs, &homes_after(&homes, &heirs, &hubs));
        let mut inherit = |(shard, heir): (&Shard, Option<NodeId>)| match self.survivors(shard).into() {
            (Some(home), Some(standby)) if heir.is_some() => {
                if self.table.rebalance && self.survives(standby) { (heir, None) } else { (Some(home), heir) }
            }
            (Some(home), Some(standby)) if self.table.rebalance && loads.shift(home, standby) => {
                (Some(standby), Some(home))
            }
            (Some(home), Some(standby)) if self.players[&home].domain == self.players[&standby].domain => {
                (Some(home), None)
            }
            pair => pair,
        };
        let (homes, standbys): (Vec<_>, Vec<_>) = shards.iter().zip(heirs).map(&mut inherit).unzip();
        homes.iter().flatten().for_each(|&node| _ = self.give(node, Duty::Busy));
        standbys.iter().flatten().for_each(|&node| _ = self.give(node, Duty::Standby));
        (homes, standbys)
    }

    /// The last view's root and site holders, if they are still free for it. The root comes first. With a preference
    /// they are chosen afresh, after the hubs.
    fn inherit_vertices(&mut self) -> Vec<Option<NodeId>> {
        let Some(last) = self.table.last.filter(|_| self.table.preferred.is_empty()) else {
            return vec![None];
        };
        let keep = |&node: &NodeId| {
            let free = self.survives(node) && self.players[&node].roles == 0;
            (free && (self.holders_are_hubs || last.cells.iter().all(|cell| cell.hub != node)))
                .then(|| self.give(node, Duty::Busy))
        };
        std::iter::once(&last.root).chain(&last.sites).map(keep).collect()
    }

    /// For each group: the homes in it, or else one node: its first preferred one, or its last hub. None if it has
    /// no eligible member.
    fn choose_hubs(&mut self, homes: &[Option<NodeId>]) -> Vec<Vec<NodeId>> {
        let mut hubs = vec![Vec::new(); self.group_roles.len()];
        for home in homes.iter().flatten() {
            let of_group = &mut hubs[self.players[home].group];
            if !of_group.contains(home) {
                of_group.push(*home);
            }
        }
        let last_hubs = self.table.last.iter().flat_map(|last| &last.cells).map(|cell| cell.hub);
        let last_hubs = Vec::from_iter(last_hubs.filter(|&hub| self.survives(hub)));
        for &hub in self.table.preferred.iter().chain(&last_hubs) {
            if hubs[self.players[&hub].group].is_empty() {
                hubs[self.players[&hub].group].push(self.give(hub, Duty::Busy));
            }
        }
        for (group, of_group) in hubs.iter_mut().enumerate() {
            if of_group.is_empty() {
                of_group.extend(self.pick(Duty::Busy, |player| player.group == group));
            }
            of_group.sort_unstable();
        }
        hubs
    }

    /// A vertex above a single cell has no work to take off that cell's hub, and would only add a hop. Nor does a
    /// near site of several cells get one: the two hops cost most requests more than the short way saves a few.
    fn choose_vertices(&mut self, cells: &[(u16, Cell)], spares: &[Option<NodeId>]) -> (Vec<NodeId>, NodeId) {
        let has_vertices =
            self.table.widest_rtt >= FAR || cells.windows(2).all(|pair| pair[0].0 != pair[1].0);
        let mut sites = Vec::new();
        let root = spares[0].or_else(|| self.pick_preferred_root());
        for of_site in cells.chunk_by(|a, b| a.0 == b.0).filter(|_| has_vertices) {
            let (site, hub) = (of_site[0].0, of_site[0].1.hub);
            let suits = |player: &Player| player.site == site;
            let spare = spares[1..].iter().flatten().find(|node| suits(&self.players[node])).copied();
            let holder =
                if of_site.len() == 1 { None } else { spare.or_else(|| self.pick(Duty::Busy, suits)) };
            sites.push(holder.unwrap_or(hub));
        }
        let one_cell = cells.len() == 1 && !self.holders_are_hubs;
        let root = if one_cell { None } else { root.or_else(|| self.pick(Duty::Busy, |_| true)) };
        (sites, root.unwrap_or(cells[0].1.hub))
    }

    /// A standby is as far from its home as can be, and never in its rack if there is another. But a shard in a group with too many gets the hub of a
    /// group with too few, so that a later view can hand the shard over warm.
    fn choose_standbys(
        &mut self,
        homes: &[NodeId],
        standbys: Vec<Option<NodeId>>,
        heirs: &[Option<NodeId>],
        mut loads: Loads,
    ) -> Vec<Shard> {
        let mut shards: Vec<Shard> =
            homes.iter().zip(standbys).map(|(&home, standby)| Shard { home, standby }).collect();
        let mut unpromised: Vec<&mut Shard> = Vec::new();
        for (shard, &heir) in shards.iter_mut().zip(heirs) {
            match heir {
                Some(_) => shard.standby = heir,
                None => unpromised.push(shard),
            }
        }
        unpromised.retain(|shard| !shard.standby.is_some_and(|standby| loads.shift(shard.home, standby)));
        for shard in unpromised {
            let home = self.players[&shard.home];
            let is_apart = |player: &Player| player.domain != home.domain;
            let standby = shard.standby.map(|standby| self.players[&standby]);
            let may_move = standby.is_none() || self.table.rebalance;
            if let Some(lightest) =
                loads.lightest_hub_for(home.id).filter(|&hub| may_move && loads.shift(home.id, hub))
            {
                shard.standby = Some(self.give(lightest, Duty::Standby));
            } else if standby.is_some_and(|standby| standby.is_preferred) {
                continue;
            } else if let Some(favourite) =
                self.favourite_standby(&home).filter(|_| may_move || self.table.reason == Reason::Improvement)
            {
                shard.standby = Some(self.give(favourite, Duty::Standby));
            } else if may_move && standby.is_none_or(|standby| standby.site == home.site) {
                shard.standby = (self
                    .pick(Duty::Standby, |player| player.site != home.site)
                    .or(shard.standby))
                .or_else(|| self.pick(Duty::Standby, |player| is_apart(player) && player.group != home.group))
                .or_else(|| self.pick(Duty::Standby, is_apart));
            }
        }
        shards
    }
}

/// A shard that lost both home and standby goes to a hub with the fewest, its own group's if possible.
fn house_the_homeless(homes: Vec<Option<NodeId>>, hubs: &[Vec<NodeId>]) -> Vec<NodeId> {
    let mut loads: BTreeMap<NodeId, usize> = hubs.iter().flatten().map(|&hub| (hub, 0)).collect();
    homes.iter().flatten().for_each(|&home| *loads.entry(home).or_default() += 1);
    let mut house = |shard: usize| {
        let best =
            loads.iter_mut().min_by_key(|(hub, load)| (**load, !hubs[shard % hubs.len()].contains(hub)));
        let (&hub, load) = best.expect("there is a hub");
        *load += 1;
        hub
    };
    homes.iter().enumerate().map(|(shard, home)| home.unwrap_or_else(|| house(shard))).collect()
}

/// Each cell with its site. A group is split among its hubs; one with none joins a small cell nearby.
fn form_cells(groups: &[Vec<&Member>], hubs: &[Vec<NodeId>]) -> Vec<(u16, Cell)> {
    let mut cells: Vec<(u16, Cell)> = Vec::new();
    for (group, hubs) in groups.iter().zip(hubs) {
        let plain: Vec<NodeId> =
            group.iter().map(|member| member.id).filter(|id| !hubs.contains(id)).collect();
        for (&hub, share) in hubs.iter().zip(split_evenly(&plain, hubs.len())) {
            let site = cells.last().map_or(0, |(site, cell)| cell.site + usize::from(*site != group[0].site));
            cells.push((group[0].site, Cell { hub, site, members: [&[hub], share].concat() }));
        }
    }
    for (group, _) in groups.iter().zip(hubs).filter(|(_, hubs)| hubs.is_empty()) {
        let nearest =
            cells.iter_mut().min_by_key(|(site, cell)| (*site != group[0].site, cell.members.len()));
        nearest.expect("there is a hub").1.members.extend(group.iter().map(|member| member.id));
    }
    cells.iter_mut().for_each(|(_, cell)| cell.members.sort_unstable());
    cells
}

impl Placement {
    fn roles(&self) -> impl Iterator<Item = NodeId> {
        let of_shards = self.shards.iter().flat_map(|shard| [Some(shard.home), shard.standby]).flatten();
        self.needed().chain(of_shards)
    }

    /// Whether it gains enough over `old` to be worth the stall of a view change.
    pub fn improves_on(&self, old: &Placement, members: &[Member], preferred: &BTreeSet<NodeId>) -> bool {
        let rack = |node| Member::find(members, node).map(|member| (member.site, member.rack));
        // One in another rack counts twice, and so does an heir.
        let worth = |&Shard { home, standby }: &Shard| {
            let is_heir = preferred.contains(&standby?) && !preferred.contains(&home);
            Some(1 + usize::from(rack(standby?) != rack(home) || is_heir))
        };
        let standbys = |placement: &Placement| placement.shards.iter().filter_map(worth).sum::<usize>();
        self.k >= 2 * old.k
            || self.spreads_better(old)
            || self.cells.len() > old.cells.len()
            || standbys(self) > standbys(old)
            || self.suits_better(old, preferred)
    }

    /// Whether it keeps all that [`View`] promises, for these members.
    pub fn fits(&self, members: &[Member]) -> bool {
        let mut in_cells: Vec<NodeId> = self.cells.iter().flat_map(|cell| cell.members.clone()).collect();
        in_cells.sort_unstable();
        let hubs: BTreeSet<NodeId> = self.cells.iter().map(|cell| cell.hub).collect();
        let sound = |cell: &Cell| {
            let has_vertex = self.sites.is_empty() || cell.site < self.sites.len();
            cell.members.is_sorted() && cell.members.contains(&cell.hub) && has_vertex
        };
        members.is_sorted_by(|a, b| a.id < b.id)
            && in_cells.iter().eq(members.iter().map(|member| &member.id))
            && self.cells.iter().all(sound)
            && BTreeSet::from_iter(&self.sites).len() == self.sites.len()
            && !self.shards.is_empty()
            && self.shards.iter().all(|shard| hubs.contains(&shard.home))
            && self.shards.iter().all(|shard| shard.standby != Some(shard.home))
            && self
                .roles()
                .all(|node| self.holders.contains_key(&node) && in_cells.binary_search(&node).is_ok())
            && (1..=members.len() / 2 + 1).contains(&self.k)
    }

    pub fn into_view(self, members: Vec<Member>, previous: Option<RecoveryPoint>, feed: Feed) -> View {
        let Placement { id, cells, sites, root, shards, holders, k, written_off, reason, lopsided: _ } = self;
        View { id, members, cells, sites, root, shards, holders, k, previous, written_off, reason, feed }
    }
}
