//! A stand-in for the certificates of TLS.

use harbor_core::{NodeId, Signer};
use std::hash::BuildHasher;

/// The key of that node.
pub(super) struct NodeKey(pub NodeId);

impl Signer for NodeKey {
    fn sign(&self, bytes: &[u8]) -> Vec<u8> {
        rustc_hash::FxBuildHasher.hash_one((self.0, bytes)).to_le_bytes().into()
    }

    fn is_signed_by(&mut self, node: NodeId, bytes: &[u8], proof: &[u8]) -> bool {
        NodeKey(node).sign(bytes) == proof
    }
}
