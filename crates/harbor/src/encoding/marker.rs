//! What a cluster stores while a restore or a [flush](crate::api::flush) is unfinished.

use super::database::Database;
use super::envelope::Kind;
use super::keys::{self, FlushTime, Key, REDIS_SCRIPTS};

/// Its value is a [`Marker`]. Any other value stands for no restore.
pub(crate) const MARKER: Key = Key { name: b"unfinished restore", hidden: true };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Marker {
    /// The [id](crate::backup::Contents::id) of the backup.
    pub backup: u64,
    /// Tells this attempt from every other, and [renames](crate::tree::garbage::salted) its collections.
    pub salt: u64,
    pub phase: Phase,
    /// In Unix milliseconds. For this attempt an expiry before this has passed, whatever a node's clock says.
    /// That of a flush is its [`FlushTime`].
    pub time: i64,
    /// For a restore of one prefix. It goes before any search for orphans, beside which nobody may write.
    pub wall: Option<Wall>,
}

/// A prefix of database 0, outside which clients are served during a restore. A longer one is cut, and so shuts more out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Wall {
    bytes: [u8; Wall::LONGEST],
    len: u8,
}

impl Wall {
    const LONGEST: usize = 64;

    pub fn around(prefix: &[u8]) -> Wall {
        let (mut bytes, len) = ([0; Wall::LONGEST], prefix.len().min(Wall::LONGEST));
        bytes[..len].copy_from_slice(&prefix[..len]);
        Wall { bytes, len: len as u8 }
    }

    pub fn prefix(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    pub fn encloses(&self, key: Key) -> bool {
        key.is_in(Database::SHARED) && key.name.starts_with(self.prefix())
    }
}

/// An attempt never returns to a phase that it has left.
// Stored as its place here. A marker from before format 28 has none, and is `Loading`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Clients may still be served, and nothing has been written.
    Closing,
    /// It has taken the place of another attempt, whose orphans must be deleted.
    Replacing,
    Loading,
    /// It writes no more, and its orphans must be deleted.
    Aborting,
    /// Clients may still be served, and the flush may yet be given up.
    ClosingToFlush,
    /// All of the user's keys count as deleted, but for those that it [spares](Marker::spares).
    Flushing,
    /// All Redis scripts do.
    FlushingScripts,
    /// The keys of this database do.
    FlushingDatabase(Database),
    /// As `Closing`, for an exact restore.
    ClosingToClear,
    /// An exact restore deletes what the cluster held, and any orphans.
    Clearing,
}

impl Phase {
    /// Whether this key counts as deleted, unless it is written again.
    pub fn dooms(self, key: Key) -> bool {
        match self {
            Phase::Flushing => key.is_users(),
            Phase::FlushingDatabase(database) => key.is_in(database),
            Phase::FlushingScripts => !key.hidden && key.name.starts_with(REDIS_SCRIPTS),
            _ => false,
        }
    }
}

impl Marker {
    /// Whether it is that of a flush which has committed.
    pub fn is_deleting(&self) -> bool {
        self.is_flush() && self.phase != Phase::ClosingToFlush
    }

    /// Whether the bucket holds this key, which is gone and only waits to be removed.
    pub fn has_deleted(&self, key: Key, bucket: &[u8]) -> bool {
        self.phase.dooms(key)
            && matches!(keys::find(bucket, key), Ok(Some((envelope, _))) if envelope.kind != Kind::Placeholder)
            && !self.spares(keys::flush_of(bucket, key))
    }

    /// Whether a key that was written in that flush, or in none, was written since this one committed.
    pub fn spares(&self, written_in: Option<FlushTime>) -> bool {
        written_in == Some(self.time)
    }

    pub fn is_flush(&self) -> bool {
        match self.phase {
            Phase::ClosingToFlush | Phase::Flushing | Phase::FlushingScripts | Phase::FlushingDatabase(_) => {
                true
            }
            Phase::Closing
            | Phase::ClosingToClear
            | Phase::Replacing
            | Phase::Clearing
            | Phase::Loading
            | Phase::Aborting => false,
        }
    }

    /// `None` if no restore wrote these bytes.
    pub fn decode(bytes: &[u8]) -> Option<Marker> {
        let (backup, rest) = bytes.split_first_chunk()?;
        let (salt, rest) = rest.split_first_chunk()?;
        // A marker from before format 30 has no time.
        let (rest, time) = rest.split_last_chunk().unwrap_or((rest, &[0; 8]));
        let (rest, wall) = match rest {
            [22, phase, prefix @ ..] => (std::slice::from_ref(phase), Some(Wall::around(prefix))),
            _ => (rest, None),
        };
        let phase = match rest {
            [0] => Phase::Closing,
            [1] => Phase::Replacing,
            [2] | [] => Phase::Loading,
            [3] => Phase::Aborting,
            [4] => Phase::ClosingToFlush,
            [5] => Phase::Flushing,
            [6] => Phase::FlushingScripts,
            [7, number] => Phase::FlushingDatabase(Database::new(*number)?),
            [20] => Phase::ClosingToClear,
            [21] => Phase::Clearing,
            _ => return None,
        };
        Some(Marker {
            backup: u64::from_le_bytes(*backup),
            salt: u64::from_le_bytes(*salt),
            phase,
            time: i64::from_le_bytes(*time),
            wall,
        })
    }

    pub fn encode(self) -> Vec<u8> {
        let phase: &[u8] = match self.phase {
            Phase::Closing => &[0],
            Phase::Replacing => &[1],
            Phase::Loading => &[2],
            Phase::Aborting => &[3],
            Phase::ClosingToFlush => &[4],
            Phase::Flushing => &[5],
            Phase::FlushingScripts => &[6],
            Phase::ClosingToClear => &[20],
            Phase::Clearing => &[21],
            Phase::FlushingDatabase(database) => &[7, database.number()],
        };
        let phase = self.wall.map_or(phase.into(), |wall| [&[22], phase, wall.prefix()].concat());
        [&self.backup.to_le_bytes()[..], &self.salt.to_le_bytes(), &phase, &self.time.to_le_bytes()].concat()
    }
}
