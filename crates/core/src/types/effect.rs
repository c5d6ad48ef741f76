//! What a node asks of its driver.

use super::client::Call;
use super::disk::{File, Op, OpId};
use super::ids::NodeId;
use super::line::{LineId, LineOp};
use super::packet::Packet;
use super::scan::{Page, ScanFailure, ScanId};
use super::trouble::Halt;

#[derive(Debug)]
pub enum Effect {
    /// Packets on one lane must not be reordered or duplicated. Whenever some may have been lost, or the
    /// peer cannot be reached, call [`Node::link_broken`](crate::Node::link_broken).
    Send(NodeId, Packet),
    /// Close that peer's [lanes for trials](crate::Lane::FOR_TRIALS), and act on what has been found.
    EndTrial(NodeId, crate::TrialEnd),
    /// For a line between a guest and a member.
    Line(LineId, LineOp),
    Disk(OpId, File, Op),
    Client(Call),
    /// The answer to [`Node::scan`](crate::Node::scan).
    Page(ScanId, Result<Page, ScanFailure>),
    /// What that member's driver has [sent](crate::Node::send_letter) to this one.
    Letter(NodeId, crate::types::Value),
    /// Memory that would take long to free. Drop it on another thread.
    Discard(Box<dyn std::any::Any + Send>),
    /// The node cannot safely go on. Stop it, and tell the operator why.
    Stop(Halt),
}
