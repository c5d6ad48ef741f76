//! How many shards there may be, and when their data is spread. `journal/spreading.md` has the reasons.

/// Large data has so many shards, or a few more.
pub(crate) const SPREAD_SHARDS: usize = 48;

/// The most that so many shards can split into. Each of those is a *grain*. It is the same for every number on the way.
pub(crate) fn grains(shards: usize) -> usize {
    shards * SPREAD_SHARDS.div_ceil(shards)
}

/// How many of so many members share large data. Half of them are homes, and so hubs, which all speak to each other.
pub(crate) fn holders_of_spread_data(members: usize) -> usize {
    members.min(SPREAD_SHARDS)
}

/// The most tables that one of so many members has, as home or as standby, if they share so many spread shards.
pub(crate) fn most_tables(shards: usize, members: usize) -> usize {
    (2 * shards).div_ceil(holders_of_spread_data(members)).min(shards)
}

/// How many times the memory limit so many members would take, if they spread these shards.
pub(crate) fn room_if_spread(shards: usize, members: usize) -> f64 {
    grains(shards) as f64 / most_tables(grains(shards), members) as f64
}

/// Whether so many bytes are large data, in a cluster of so many members.
pub(crate) fn is_large(bytes: u64, spread_from: u64, members: usize) -> bool {
    bytes > spread_from.saturating_mul(members.div_ceil(25) as u64)
}

/// No view of so many members has more.
pub(crate) fn most_shards(members: usize) -> usize {
    2 * members.max(SPREAD_SHARDS)
}
