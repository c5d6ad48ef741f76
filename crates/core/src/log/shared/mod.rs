//! Stores: where members share a disk, their fragments of an epoch go to it in one write. See `journal/stores.md`.
//!
//! The hub appoints one of them as the store's [`keeper`], and sends it each epoch as one *pack*. The keeper syncs that,
//! then a mark, and then looks for a seal. If there is none, the hub counts every member that has a *bookmark* of that
//! tenure. A member that enters a later view seals the store, and only then [reads](reader) the marks, and reports.
//! So either the keeper finds the seal, or the member finds the pack.

mod check;
mod files;
mod keeper;
pub(super) mod layout;
mod reader;
mod walk;

pub(super) use check::Unreachable;
pub(super) use files::SpareFiles;
pub(super) use keeper::Keeper;
pub(super) use reader::{SeatOffer, StoreNews, StoreReader};
