//! The cells that a cluster would have if every member were up.
//!
//! Placement calls each a *group*, to tell it from the real cells of a view, which follow who is up. There is about one
//! shard for each group. It has nothing to do with Raft's group.

use crate::types::membership::Member;
use crate::types::shards::grains;
use std::time::Duration;

/// A cluster this small is one group, unless its sites are [`FAR`] apart: more hubs would only add hops.
const TINY: usize = 8;
/// One hub serves this many members with ease, so no rack is split into much smaller groups.
pub(super) const USUAL_RACK: usize = 25;
/// Every epoch costs packets between all pairs of hubs, so beyond this many groups each has just one.
const FEW_GROUPS: usize = 3;
/// Each turn keeps its objects for a round trip to its hub. Between sites this far apart that is too long for
/// any group: an object could take only 200 writes a second from there.
pub(super) const FAR: Duration = Duration::from_millis(5);

/// In tree order. It depends on the membership and the settings alone.
pub(super) fn groups(
    members: &[Member],
    cell_size: Option<usize>,
    widest_rtt: Duration,
) -> Vec<Vec<&Member>> {
    let mut members: Vec<&Member> = members.iter().collect();
    members.sort_by_key(|member| (member.site, member.rack, member.id));
    let size = cell_size.map_or(members.len().isqrt().max(TINY), |size| size.max(1));
    if members.len() <= size && (cell_size.is_some() || widest_rtt < FAR) {
        return vec![members];
    }
    let mut groups: Vec<Vec<&Member>> = Vec::new();
    for rack in members.chunk_by(|a, b| (a.site, a.rack) == (b.site, b.rack)) {
        match groups.last_mut() {
            Some(last) if last[0].site == rack[0].site && last.len() + rack.len() <= size => {
                last.extend(rack)
            }
            _ => {
                let usual = size.max(USUAL_RACK);
                let nearest = ((rack.len() + usual / 2) / usual).max(1);
                let parts = if cell_size.is_some() { rack.len().div_ceil(size) } else { nearest };
                groups.extend(split_evenly(rack, parts).map(<[_]>::to_vec));
            }
        }
    }
    groups
}

/// About one for each group. A cluster that has grown splits the shards that it `has`, if they are far too few. No other
/// change is worth a pause, since the homes would first have to copy their tables.
pub(super) fn shard_count(groups: usize, has: usize) -> usize {
    let splits =
        (has..2 * groups).filter(|&count| count.is_multiple_of(has) && grains(has).is_multiple_of(count));
    let are_enough = |shards: &usize| 2 * groups <= 3 * shards;
    let nearest = splits.filter(are_enough).min_by_key(|count| count.abs_diff(groups));
    Some(has).filter(are_enough).or(nearest).unwrap_or(groups)
}

/// Whether a hub for each group would leave most of the cluster's cores idle: a hub is one thread, and a few
/// of them are full long before their members are. `journal/small-clusters.md` has the layouts that we tried.
pub(super) fn lacks_hubs(groups: &[Vec<&Member>]) -> bool {
    let members: usize = groups.iter().map(Vec::len).sum();
    groups.len() <= FEW_GROUPS && members > TINY && members <= USUAL_RACK
}

pub(super) fn split_evenly<T>(items: &[T], parts: usize) -> impl Iterator<Item = &[T]> {
    (0..parts).map(move |part| &items[items.len() * part / parts..items.len() * (part + 1) / parts])
}
