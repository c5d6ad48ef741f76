//! Backups: one consistent state of a running cluster, in one file that fits a cluster of any size.
//!
//! ```
//! # let dir = tempfile::tempdir().unwrap();
//! # let (old, new) = (harbor::Harbor::open(dir.path().join("old"))?, harbor::Harbor::open(dir.path().join("new"))?);
//! # let file = dir.path().join("monday.backup");
//! old.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
//! assert_eq!(old.admin().save_backup(&file)?.keys, 1);
//!
//! new.admin().restore_backup(&file, false)?;
//! assert!(new.atomically(|tx| tx.get_raw("berth/1"))?.is_some());
//! # Ok::<(), harbor::Error>(())
//! ```
//!
//! The files are those of `harbor backup` and `harbor restore`. A program that carries a backup between machines
//! itself, as those commands do, uses the parts: [`Admin::write_backup`](crate::Admin::write_backup) and a [`Draft`]
//! to save one, and a [`Reader`] and the steps of a [`Restore`] to load it.
//!
//! One that [follows the feed](crate::Admin::follow_backup) keeps an [`Archive`], from which any moment can be restored. An
//! [`Excerpt`] of either may have only one prefix.
//!
//! A cluster that cannot start gives a backup too, by a [`salvage`](crate::salvage).

pub(crate) mod archive;
pub(crate) mod attempt;
mod draft;
mod excerpt;
mod existing;
mod file;
mod format;
mod format_31;
mod held_back;
mod marker;
pub(crate) mod order;
mod orphans;
pub(crate) mod restore;
pub(crate) mod salvage;
pub(crate) mod save;
mod selection;
pub(crate) mod subject;
pub(crate) mod tables;
mod taken;

pub use archive::{Archive, Following, FollowingNews, RestorePoint};
pub use attempt::Obstacle;
pub use draft::Draft;
pub use excerpt::Excerpt;
pub use existing::RestoreMode;
pub(crate) use file::{CheckedFile, check_rereadable};
pub use file::{Contents, Reader, verify};
pub use format::Milestone;
pub use harbor_core::salvage::{Doubt, Findings, Gap, SourcePosition};
pub use restore::{Restore, Restored};
pub use salvage::{Salvage, Unplaced};
pub use save::MAX_ATTEMPTS;
