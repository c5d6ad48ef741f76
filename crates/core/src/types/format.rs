//! One number for the layout of all that nodes send and store.
//!
//! A build speaks one format, and reads the disks and backups of the earlier ones. `formats/README.md` says how to
//! change it.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The layout of messages, data directories, stored values and backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// What was stored in this format or any later one stays readable for ever. Lower numbers were never released.
    pub const FIRST: Format = Format(26);
    /// The only one that this build speaks.
    pub const NEWEST: Format = Format(32);
    /// The last to change the layout of the log.
    const LOG: Format = Format(31);

    /// Whether a log in this format must be written afresh, before this build can add to it. That takes room for a whole copy.
    pub fn has_older_log(self) -> bool {
        self < Format::LOG
    }

    /// Whether this build reads what is stored in this format. The error says what to do.
    pub fn check_readable(self) -> Result<(), String> {
        let (first, newest) = (Format::FIRST, Format::NEWEST);
        let advice = match self {
            _ if self < first => "run the release that wrote it",
            _ if self > newest => "run a newer release, or run the release that wrote it",
            _ => return Ok(()),
        };
        Err(format!("it is in format {self}, and this release reads {first} to {newest}; {advice}"))
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::NEWEST
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
