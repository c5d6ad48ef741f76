//! A run beside the restore of one prefix.

use crate::encoding::keys::Key;
use crate::encoding::marker::Wall;
use crate::error::{Error, Result};

pub(crate) struct Walled {
    pub wall: Wall,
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
        self.check()
    }

    pub fn check(&self) -> Result<()> {
        if self.has_run_into_it { Err(Error::Restoring) } else { Ok(()) }
    }
}
