//! The data that the parts share, and all that they say to each other. It depends on no other module.

pub(crate) mod batch;
pub(crate) mod charge;
pub mod client;
pub mod disk;
pub(crate) mod effect;
pub mod feed;
mod format;
pub mod ids;
pub mod inspect;
pub mod line;
pub(crate) mod membership;
pub mod memory;
pub(crate) mod messages;
pub(crate) mod packet;
pub mod patch;
pub(crate) mod path;
pub mod planted;
mod position;
pub(crate) mod prefetch;
pub mod quorum;
mod rare;
pub(crate) mod recovery_point;
pub mod scan;
pub(crate) mod seats;
pub mod settings;
pub(crate) mod shards;
pub(crate) mod signer;
pub mod trouble;
pub(crate) mod veterans;
pub(crate) mod view;
pub mod wire;
pub(crate) mod witness;

pub use effect::Effect;
pub use format::Format;
pub(crate) use ids::*;
pub use rare::Rare;
