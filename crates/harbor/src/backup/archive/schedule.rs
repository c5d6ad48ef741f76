//! When a full backup is due, and which old files may go. Only the follower's own clock counts: it dates each file as it begins it.
//!
//! A gap calls for a full backup too, and a burst of writes brings one gap after another. So a backup is *regular* only if it
//! is a whole period after the last that was. No other takes an old one's place.

use super::{Archive, CHANGES, ENDED, FULL};
use crate::feed::Position;
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};
use std::{fs, io};

/// How a [backup that follows the feed](crate::Admin::follow_backup) keeps its archive.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Following {
    /// How often it takes a full backup: by default, daily. A restore applies all changes since the last.
    pub full_every: Duration,
    /// How many of those it keeps, with all that has come since the oldest. One that a gap calls for does not count. By default it deletes nothing.
    pub keep: Option<NonZeroUsize>,
}

pub(super) struct Schedule {
    how: Following,
    /// Oldest first.
    regular: Vec<(Position, SystemTime)>,
}

impl Default for Following {
    fn default() -> Following {
        Following { full_every: Duration::from_hours(24), keep: None }
    }
}

impl Schedule {
    pub fn of(archive: &Archive, how: Following) -> io::Result<Schedule> {
        let mut schedule = Schedule { how, regular: Vec::new() };
        for &full in &archive.fulls {
            let began = archive.path(full, FULL).metadata()?.modified()?;
            if schedule.is_due(began) {
                schedule.regular.push((full, began));
            }
        }
        Ok(schedule)
    }

    /// A clock that is set far back does not put it off.
    pub fn is_due(&self, now: SystemTime) -> bool {
        self.regular.last().is_none_or(|&(_, last)| between(last, now) >= self.how.full_every)
    }

    /// However it is cut short, the oldest full backup that is left has its changes.
    pub fn delete_old_files(&self, archive: &Archive) -> io::Result<()> {
        let oldest = self.how.keep.and_then(|keep| self.regular.iter().nth_back(keep.get() - 1));
        let Some(&(oldest, _)) = oldest else { return Ok(()) };
        let first = archive.changes.range(..=oldest).next_back().map_or(oldest, |&first| first);
        [(&archive.fulls, oldest, FULL), (&archive.ended, first, ENDED), (&archive.changes, first, CHANGES)]
            .into_iter()
            .flat_map(|(names, kept, extension)| {
                names.range(..kept).map(move |&it| archive.path(it, extension))
            })
            .try_for_each(fs::remove_file)
    }
}

fn between(one: SystemTime, other: SystemTime) -> Duration {
    other.duration_since(one).unwrap_or_else(|earlier| earlier.duration())
}
