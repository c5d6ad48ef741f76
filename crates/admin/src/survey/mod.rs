//! The whole cluster, put together from what each node says of itself.
//!
//! Nodes are asked at once but answer at slightly different moments, so a survey is a photograph with a
//! little blur. Nothing in the protocol depends on one.

mod diagnosis;
mod hot;
mod report;
mod status;
mod watch;
mod why;

pub use diagnosis::{Diagnosis, Health, Problem};
pub use hot::Hot;
pub use report::{NodeReport, Slow};
pub use status::{ClusterStatus, NodeStatus, Role, State, Survey};
pub(crate) use watch::Watch;
pub use watch::{Overview, Sample};
pub use why::{Place, Waiting, Why};
