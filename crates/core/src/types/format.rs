//! One number for the layout of all that nodes send and store.
//!
//! A build speaks a range of formats. A cluster uses one, which Raft records, and which rises only on the operator's
//! word, once every member speaks it. A view has the same format on all its nodes from beginning to end.
//! `journal/upgrades.md` says how to add one.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The layout of messages, data directories, stored values and backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// What was stored in this format or any later one stays readable for ever. Lower numbers were never released.
    pub const FIRST: Format = Format(26);

    /// The oldest that a cluster may use, if this build is to be one of its nodes.
    pub const OLDEST: Format = Format(26);
    /// The newest that this build speaks. A new cluster begins with it.
    pub const NEWEST: Format = Format(29);

    /// For a build that speaks formats up to `newest`: why it cannot be part of a cluster in this one.
    pub fn objection(self, newest: Format) -> Option<String> {
        if self > newest {
            Some(format!("format {self}, and this release speaks none after {newest}; run a newer release"))
        } else if self < Format::OLDEST {
            Some(format!(
                "format {self}, and this release speaks none before {}; run the release in between on all nodes \
                 first, and then `harbor cluster upgrade`",
                Format::OLDEST
            ))
        } else {
            None
        }
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::OLDEST
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
