//! How a transaction ended.

use harbor_core::client::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    /// Only [`Failure::Unknown`] may have been applied.
    Failed(Failure),
    /// Its node died first, or was down already. It may have been applied.
    Lost,
}
