//! The right to found a cluster, for the process that has made up its id.

use super::ClusterId;
use harbor_core::NodeId;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Only [`Config::new`](super::Config::new) gives one. Clones share it, and no file holds it.
#[derive(Clone, Debug, Default)]
pub struct Novelty {
    cluster: Option<ClusterId>,
    started: Arc<Mutex<BTreeSet<NodeId>>>,
}

impl Novelty {
    pub(super) fn of(cluster: ClusterId) -> Novelty {
        Novelty { cluster: Some(cluster), started: Arc::default() }
    }

    /// True once for each node.
    pub(crate) fn take(&self, cluster: ClusterId, node: NodeId) -> bool {
        self.cluster == Some(cluster) && self.started.lock().insert(node)
    }
}

/// It is no part of a cluster's description.
impl PartialEq for Novelty {
    fn eq(&self, _: &Novelty) -> bool {
        true
    }
}
