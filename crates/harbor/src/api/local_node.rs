//! What all handles to one node share.

use super::receipts::CleanupQueue;
use super::restore_check::RestoreCheck;
use crate::runtime::{Capacity, Runtime};
use parking_lot::Mutex;
use std::sync::Arc;

pub(crate) struct LocalNode {
    pub runtime: Arc<Runtime>,
    pub capacity: Arc<Capacity>,
    pub restore_check: Arc<RestoreCheck>,
    pub(super) cleanup: Mutex<CleanupQueue>,
}

impl LocalNode {
    pub fn new(runtime: Arc<Runtime>) -> LocalNode {
        let restore_check = Arc::new(RestoreCheck::new(runtime.driver.lock().restore_alerts.clone()));
        let (capacity, cleanup) = Default::default();
        LocalNode { runtime, capacity, restore_check, cleanup }
    }
}
