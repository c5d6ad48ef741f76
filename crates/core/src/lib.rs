//! Harbor's protocol: one [`Node`] is a state machine with no sockets, threads, clock or unseeded
//! randomness. Real processes and the simulator are two drivers of this same code.
//!
//! `ARCHITECTURE.md` is the map. Each part of the design has a folder here, and owns its state.

pub mod client;
mod custody;
mod detours;
mod directory;
pub mod disk;
pub mod ids;
pub mod inspect;
mod io;
pub mod ledger;
mod node;
pub mod pacer;
pub mod planted;
mod post;
mod probes;
mod roles;
mod scheduler;
pub mod settings;
mod table;
pub mod views;
pub mod wire;

pub use ids::{Incarnation, NodeId, ObjectId, Round, Time, Value, ViewId};
pub use node::{Boot, Effect, Node};
pub use post::{Lane, Packet};
pub use settings::Settings;
