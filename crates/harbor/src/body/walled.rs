//! A run beside the restore of one prefix.

use super::Tx;
use crate::encoding::keys::Key;
use crate::encoding::marker::{Marker, Wall};
use crate::error::{Error, Result};

pub(crate) struct Walled {
    wall: Wall,
    /// A body may catch the error. It then still commits nothing.
    has_run_into_it: bool,
}

impl Walled {
    pub fn new(wall: Wall) -> Box<Walled> {
        Box::new(Walled { wall, has_run_into_it: false })
    }

    #[cold]
    pub(super) fn let_through(&mut self, key: Key) -> Result<()> {
        self.has_run_into_it |= self.wall.encloses(key);
        if self.has_run_into_it { Err(Error::Restoring) } else { Ok(()) }
    }
}

impl Tx {
    /// Whether the run has kept to this marker, or to the lack of one.
    pub(crate) fn has_heeded(&self, marker: Option<Marker>) -> bool {
        marker.filter(Marker::is_flush) == self.flush
            && marker.and_then(|it| it.wall) == self.walled.as_ref().map(|it| it.wall)
    }

    pub(crate) fn check_wall(&self) -> Result<()> {
        if self.walled.as_ref().is_some_and(|it| it.has_run_into_it) { Err(Error::Restoring) } else { Ok(()) }
    }
}
