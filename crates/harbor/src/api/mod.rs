//! What a program calls: [`Harbor`], and all that it hands out.
//!
//! A transaction is described in [`transaction`], passes [`restore_check`], and is posted to the
//! runtime's inbox. Its result comes back through a callback, or [`pending`].

pub(crate) mod ageing;
pub(crate) mod alone;
pub(crate) mod bad_objects;
pub(crate) mod batches;
mod collector;
mod connect;
pub(crate) mod flush;
mod follow;
mod handle;
mod hush;
mod indexes;
pub mod inspect;
pub(crate) mod load;
mod local_node;
mod lull;
pub(crate) mod once;
pub(crate) mod own_keys;
mod pending;
mod procedure;
pub(crate) mod receipts;
pub(crate) mod restore_check;
pub(crate) mod scan;
pub(crate) mod shutting_out;
pub(crate) mod sighting;
pub(crate) mod stamp;
mod survey;
mod sweeper;
mod tally;
mod token;
mod transaction;
mod user_file;

pub(crate) use batches::in_batches;
pub use follow::Follow;
pub use handle::Harbor;
pub use pending::Pending;
pub use procedure::{Portable, Procedure};
pub use scan::{Entry, Page, Snapshot};
pub use token::Idempotent;
pub use transaction::Transaction;
