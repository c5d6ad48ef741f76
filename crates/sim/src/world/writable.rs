//! Watches the third promise: among the hubs of one view, at most one can accept a write to an object.
//!
//! A hub left behind in an older view may still think that it can. Nothing that it accepts becomes durable,
//! and the history's checker would show it if that were wrong.

use harbor_core::{Node, NodeId, ObjectId, ViewId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Writable {
    by_node: FxHashMap<NodeId, (ViewId, Vec<ObjectId>)>,
    by_object: FxHashMap<(ViewId, ObjectId), NodeId>,
}

impl Writable {
    /// Call whenever the node may have changed.
    pub fn observe(&mut self, id: NodeId, node: &Node) {
        let Some(view) = node.view() else { return };
        let claim = (view.id, node.writable_objects());
        if self.by_node.get(&id).map_or(claim.1.is_empty(), |known| *known == claim) {
            return;
        }
        self.forget(id);
        for &object in &claim.1 {
            if let Some(other) = self.by_object.insert((view.id, object), id) {
                panic!("{object:?} is writable on both node {other} and node {id} in {:?}", view.id);
            }
        }
        self.by_node.insert(id, claim);
    }

    pub fn forget(&mut self, id: NodeId) {
        if let Some((view, objects)) = self.by_node.remove(&id) {
            objects.into_iter().for_each(|object| _ = self.by_object.remove(&(view, object)));
        }
    }
}
