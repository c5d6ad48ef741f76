//! The nodes that an operator would like to hold the roles.
//!
//! It is only a preference. A node must still be eligible; a hub stays in its members' site; and in a large cluster a
//! preferred node takes one role that keeps its thread busy, and two standbys, before others are asked.
//!
//! Most roles hold nothing, and move at once. A home moves in two views: a preferred *heir* first becomes its standby,
//! and takes over once it is warm.

use super::layout::USUAL_RACK;
use super::{Assigner, Duty, Player};
use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::view::{Placement, Shard};
use std::collections::{BTreeMap, BTreeSet};

/// Gives each group that has no preferred node one that another group of its site can spare. It must not depend on the
/// last view, or one view's hubs would change the next one's groups, without end.
pub(super) fn share_out(groups: &mut [Vec<&Member>], preferred: &BTreeSet<NodeId>) {
    let (mut needy, mut spare) = (Vec::new(), Vec::new());
    for (group, members) in groups.iter().enumerate() {
        let mut own = members.iter().filter(|member| preferred.contains(&member.id));
        needy.extend(own.next().is_none().then_some(group));
        spare.extend(own.map(|&member| (member, group)));
    }
    for group in needy {
        if let Some(place) = spare.iter().position(|(member, _)| member.site == groups[group][0].site) {
            let (member, lender) = spare.remove(place);
            groups[lender].retain(|other| other.id != member.id);
            groups[group].push(member);
        }
    }
}

/// The homes to reckon the groups' loads by. An heir that is no hub is in its home's group, and changes none.
pub(super) fn homes_after(homes: &[NodeId], heirs: &[Option<NodeId>], hubs: &[NodeId]) -> Vec<NodeId> {
    homes
        .iter()
        .zip(heirs)
        .map(|(&home, heir)| heir.filter(|heir| hubs.contains(heir)).unwrap_or(home))
        .collect()
}

impl Assigner<'_> {
    /// Whether it goes before all others for one more duty of this kind.
    pub(super) fn favours(&self, player: &Player, duty: Duty) -> bool {
        let most = match duty {
            Duty::Busy => 1,
            Duty::Standby => 2,
        };
        player.is_preferred && (self.is_small() || player.duties[duty as usize] < most)
    }

    /// By shard, for those whose home is not preferred: its standby if that will do, or else, if `looks_further`, another.
    pub(super) fn heirs_among(
        &self,
        homes: &[NodeId],
        standbys: &[Option<NodeId>],
        hubs: &[NodeId],
        looks_further: bool,
    ) -> Vec<Option<NodeId>> {
        let (mut heirs, mut taken) = (vec![None; homes.len()], homes.to_vec());
        let all = Vec::from_iter(self.table.preferred.iter().copied().filter(|_| looks_further));
        for is_first_pass in [true, false] {
            for (shard, &home) in homes.iter().enumerate() {
                let candidates = if is_first_pass { standbys[shard].as_slice() } else { &all };
                if heirs[shard].is_none() {
                    heirs[shard] =
                        candidates.iter().copied().find(|&heir| self.may_inherit(home, heir, &taken, hubs));
                    taken.extend(heirs[shard]);
                }
            }
        }
        heirs
    }

    /// An heir is in the home's own group, or is the hub of a group that has no shard.
    fn may_inherit(&self, home: NodeId, heir: NodeId, homes: &[NodeId], hubs: &[NodeId]) -> bool {
        let (Some(home), Some(heir)) = (self.players.get(&home), self.players.get(&heir)) else {
            return false;
        };
        let groups_with_shards = || homes.iter().filter_map(|id| Some(self.players.get(id)?.group));
        let is_free = || match heir.group == home.group {
            true => self.is_small() || !homes.contains(&heir.id),
            false => hubs.contains(&heir.id) && groups_with_shards().all(|group| group != heir.group),
        };
        heir.is_preferred && !home.is_preferred && is_free()
    }

    /// The root has the most to do, so it is served before the sites are, from the one that can best spare a node.
    pub(super) fn pick_preferred_root(&mut self) -> Option<NodeId> {
        let mut spare = BTreeMap::<u16, usize>::new();
        for player in self.players.values().filter(|player| self.favours(player, Duty::Busy)) {
            *spare.entry(player.site).or_default() += 1;
        }
        let (site, _) = spare.into_iter().max_by_key(|&(_, count)| count)?;
        self.pick(Duty::Busy, |player| player.site == site)
    }

    pub(super) fn favourite_standby(&self, home: &Player) -> Option<NodeId> {
        let suits = |player: &&Player| self.favours(player, Duty::Standby) && player.domain != home.domain;
        let best =
            self.players.values().filter(suits).min_by_key(|player| (player.site == home.site, player.roles));
        best.map(|player| player.id)
    }

    /// One thread could do all the roles of such a cluster.
    fn is_small(&self) -> bool {
        self.table.members.len() <= USUAL_RACK
    }
}

impl Placement {
    /// Whether it leaves fewer roles to others than `old` does, or prepares to.
    pub(super) fn suits_better(&self, old: &Placement, preferred: &BTreeSet<NodeId>) -> bool {
        let misplaced =
            |placement: &Placement| placement.roles().filter(|node| !preferred.contains(node)).count();
        let is_new_heir = |(shard, before): (&Shard, &Shard)| {
            let heir = if shard.home == before.home { shard.standby } else { Some(shard.home) };
            let was_there = |heir| shard == before && self.holders.get(&heir) == old.holders.get(&heir);
            !preferred.contains(&before.home)
                && heir.is_some_and(|heir| preferred.contains(&heir) && !was_there(heir))
        };
        self.shards.iter().zip(&old.shards).any(is_new_heir)
            || !preferred.is_empty() && misplaced(self) < misplaced(old)
    }
}
