//! Harbor's second driver: whole clusters of [`harbor_core::Node`] on one thread, in simulated time.
//!
//! - [`World`] is the driver, with its models of network, disk, clock and bodies, and every fault.
//! - [`Story`] scripts a world, for tests that set one named trap.
//! - [`random`] draws clusters, traffic and faults from a seed, and checks every promise.
//! - [`experiment`] runs a workload file, at full size if need be.
//! - [`stability`] draws a feasible workload from a seed, disturbs it, and checks that it does not collapse.

mod clients;
pub mod experiment;
pub mod random;
pub mod stability;
mod stopping;
mod story;
mod world;

pub use story::{Story, Txn, named, reader, txn};
pub use world::{
    Body, CutId, DiskModel, DiskTrouble, Ended, Files, MachineCounts, MachineModel, MachineUsage, Missing,
    NetworkModel, Outcome, Setup, Ticket, Tx, World,
};

use harbor_core::ObjectId;
use std::time::Duration;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Stands in for the library's keyed hash of a name. This is SplitMix64, so no two numbers collide.
fn object_id(number: u64) -> ObjectId {
    let mut hash = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    ObjectId::from_hash(hash ^ (hash >> 31))
}
