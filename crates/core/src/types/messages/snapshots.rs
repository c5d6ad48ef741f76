//! Snapshots: what passes between a hub that has readers, and the homes.

use crate::types::client::Objects;
use crate::types::ids::{Epoch, ObjectId};
use serde::{Deserialize, Serialize};

/// What did these objects hold at the end of that epoch?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HomeQuestion {
    pub as_of: Epoch,
    /// Each with the epoch as of which the hub knows its value, or else with epoch 0.
    pub objects: Vec<(ObjectId, Epoch)>,
}

/// Any object that it does not name still had the value that the hub knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HomeAnswer {
    pub as_of: Epoch,
    pub changed: Objects,
    /// There was no room for these.
    pub left_out: Vec<ObjectId>,
}
