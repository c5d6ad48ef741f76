//! The traffic that a workload describes. All of it follows from the seed, so whoever has the file and the
//! seed can tell what a node should have submitted, even one that never lived to say.

mod arrivals;
mod generator;
mod run;
mod value;

pub use arrivals::{Arrival, Arrivals};
pub use generator::{Access, Generator, Transaction};
pub use run::Run;
pub use value::{Seen, Tag};
