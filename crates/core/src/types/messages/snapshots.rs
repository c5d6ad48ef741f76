//! Snapshots: what passes between a hub that has readers, and the homes.

use crate::types::client::Objects;
use crate::types::ids::{Epoch, ObjectId};
use crate::types::recovery_point::before;
use serde::{Deserialize, Serialize};

/// A point at which a hub seeks to acknowledge all that it has taken so far: a roll call, or the closing of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cutoff {
    /// The epoch that was open.
    pub epoch: Epoch,
    /// Counts the hub's roll calls within that epoch, from 1.
    pub call: u64,
}

impl Cutoff {
    pub fn closing(epoch: Epoch) -> Cutoff {
        Cutoff { epoch, call: u64::MAX }
    }

    /// The last epoch that was closed by then.
    pub fn as_of(self) -> Epoch {
        before(self.epoch)
    }
}

/// What did these objects hold as of that cutoff?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HomeQuestion {
    pub cutoff: Cutoff,
    /// Each with the epoch as of which the hub knows its value, or else with epoch 0.
    pub objects: Vec<(ObjectId, Epoch)>,
    /// It is about a kept snapshot, which the home may be past. The cutoff's `call` only numbers it.
    pub is_follow_up: bool,
    /// The oldest epoch about which this hub may put follow-ups.
    pub keep_from: Option<Epoch>,
}

/// Any object that it does not name still had the value that the hub knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HomeAnswer {
    pub cutoff: Cutoff,
    pub is_follow_up: bool,
    pub changed: Objects,
    /// There was no room for these, which have so many bytes each.
    pub withheld: Vec<(ObjectId, u32)>,
    /// The home does not have these as of then.
    pub left_out: Vec<ObjectId>,
}
