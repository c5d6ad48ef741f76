//! What all handles to one node share.

use super::restore_check::RestoreCheck;
use super::retention::Retention;
use crate::runtime::{Capacity, Runtime};
use std::sync::Arc;

pub(crate) struct LocalNode {
    pub runtime: Arc<Runtime>,
    pub capacity: Arc<Capacity>,
    pub restore_check: Arc<RestoreCheck>,
    pub retention: Retention,
}

impl LocalNode {
    pub fn new(runtime: Arc<Runtime>) -> LocalNode {
        let restore_check = Arc::new(RestoreCheck::new(runtime.driver.lock().restore_alerts.clone()));
        let (capacity, retention) = (Arc::default(), Retention::new(&runtime.config, runtime.id));
        LocalNode { runtime, capacity, restore_check, retention }
    }
}
