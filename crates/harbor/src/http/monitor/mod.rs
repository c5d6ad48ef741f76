//! The whole cluster, put together from what each node says of itself.
//!
//! Nodes are asked at once but answer at slightly different moments, so their answers to one poll may
//! disagree a little. Nothing in the protocol depends on one.

mod diagnosis;
mod disks;
mod growth;
mod hot;
mod poll;
mod report;
mod sampler;
mod status;
mod stores;
#[cfg(test)]
mod tests;
mod why;

pub use crate::troubles::Problem;
pub use diagnosis::{Diagnosis, Health};
pub use growth::{refusal_to_grow, refusal_to_remove};
pub use hot::Hot;
pub use poll::{ClusterPoll, NodeRole, NodeStatus, State};
pub use report::{NodeReport, Slow};
pub(crate) use sampler::Sampler;
pub use sampler::{Overview, Sample};
pub use status::{ClusterStatus, FeedSummary};
pub use stores::StoreStatus;
pub use why::{Waiting, Whereabouts, Why};
