//! Proof of who wrote what a third node brings.

use super::ids::NodeId;

/// A driver that makes each peer prove who it is gives the node one of these. A third node then cannot speak for another.
pub trait Signer: Send {
    /// Proof, for any other node, that this one wrote these bytes.
    fn sign(&self, bytes: &[u8]) -> Vec<u8>;

    fn is_signed_by(&mut self, node: NodeId, bytes: &[u8], proof: &[u8]) -> bool;
}
