//! The table that is timed.

use harbor::{Index, Table};
use serde::{Deserialize, Serialize};

/// Each owner has so many rows.
pub const PER_OWNER: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub owner: u64,
    pub due: u64,
    pub cents: u64,
}

pub fn orders(name: &str) -> Table<u64, Order> {
    Table::new(name).with_index(Index::new("by owner", ["owner"])).with_index(Index::new("by due", ["due"]))
}

/// The row that is loaded under this key.
pub fn order(key: u64) -> Order {
    Order { owner: key / PER_OWNER, due: key * 7919 % 10_007, cents: key }
}

pub fn rows(keys: impl IntoIterator<Item = u64>) -> Vec<(u64, Order)> {
    keys.into_iter().map(|key| (key, order(key))).collect()
}

pub fn rows_of(owner: u64) -> Vec<(u64, Order)> {
    rows(owner * PER_OWNER..(owner + 1) * PER_OWNER)
}
