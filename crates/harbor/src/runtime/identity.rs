//! Keeps what the data directory says of itself true, as the node's life goes on.

use super::driver::{Driver, Resources};
use harbor_core::disk::Op;
use harbor_core::{Effect, Format, Node};

impl Driver {
    /// Shuts older releases out of the data directory, before anything in it is changed. Until then they may have it back.
    pub(super) fn mark_directory(&mut self, effects: &[Effect]) {
        let is_change =
            |effect: &Effect| matches!(effect, Effect::Disk(.., op) if !matches!(op, Op::Read { .. }));
        if self.disk_format < Format::NEWEST && effects.iter().any(is_change) {
            self.upgrade_directory();
        }
    }

    #[cold]
    fn upgrade_directory(&mut self) {
        if let Ok(Resources { disk: Some(disk), .. }) = &self.resources {
            match disk.directory.set_format(&self.config, self.node.status().id) {
                Ok(()) => self.disk_format = Format::NEWEST,
                Err(error) => self.stop(Err(error.to_string())),
            }
        }
    }

    /// The copy is written, so the room that it did not need is given back.
    pub(super) fn end_upgrade(&mut self) {
        if self.holds_room
            && self.node.as_member().is_some_and(Node::is_serving)
            && let Ok(Resources { disk: Some(disk), .. }) = &self.resources
        {
            self.holds_room = false;
            disk.directory.for_upgrade.release();
        }
    }

    /// The cluster's log is on the disk now. If that is ever lost, the node must not found another.
    pub(super) fn end_founding(&mut self) {
        if let Ok(Resources { disk: Some(disk), .. }) = &self.resources
            && disk.directory.is_founder()
            && let Err(error) = disk.directory.set_founder(false)
        {
            self.stop(Err(error.to_string()));
        }
    }
}
