//! Backups: one consistent state of a running cluster.

mod restore;

pub use restore::Restore;
pub(crate) use restore::unfinished_restore;
