//! What this node wants of the leader. Each request is repeated, to whoever leads, until it has had its
//! effect.

use super::context::ControlContext;
use crate::types::membership::Command;
use crate::types::messages::{ClusterState, Complaint, ControlMessage, Order};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{NodeId, Time, ViewId};
use std::collections::VecDeque;

const COMPLAINTS: usize = 8;
const COMMANDS: usize = 4096;

#[derive(Default)]
pub(super) struct LeaderRequests {
    view: ViewId,
    recovery_point: Option<RecoveryPoint>,
    complaints: Vec<Complaint>,
    /// One at a time, so that they take effect in order. Each lapses if no leader takes it on. That goes by the
    /// driver's time, which a pause does not stop: the operator may have done something else since.
    commands: VecDeque<(Order, Time)>,
    command_sent: bool,
    sent_to: Option<NodeId>,
    resend_at: Time,
}

impl LeaderRequests {
    pub fn enter(&mut self, view: ViewId) {
        (self.view, self.recovery_point) = (view, None);
        self.complaints.clear();
    }

    pub fn go_live(&mut self) {
        self.recovery_point = None;
        self.complaints.retain(Complaint::outlasts_recovery);
    }

    pub fn propose_recovery_point(&mut self, view: ViewId, recovery_point: RecoveryPoint) {
        if view == self.view {
            (self.recovery_point, self.sent_to) = (Some(recovery_point), None);
        }
    }

    pub fn complain(&mut self, view: ViewId, complaint: Complaint) {
        if view == self.view && !self.complaints.contains(&complaint) && self.complaints.len() < COMPLAINTS {
            self.complaints.push(complaint);
            self.sent_to = None;
        }
    }

    pub fn command(&mut self, cx: &ControlContext, order: Order) {
        if self.commands.len() < COMMANDS {
            self.commands.push_back((order, cx.node.now + 4 * cx.timeouts.calm));
            self.sent_to = None;
        }
    }

    pub fn commands(&self) -> impl Iterator<Item = &Command> {
        self.commands.iter().map(|(order, _)| &order.command)
    }

    /// A write-off does, even of nobody.
    pub fn wants_census(&self) -> bool {
        self.commands.iter().any(|(order, _)| matches!(order.command, Command::WriteOff(_)))
    }

    pub fn wants_written_off(&self) -> Vec<NodeId> {
        let lists = self.commands.iter().filter_map(|(order, _)| match &order.command {
            Command::WriteOff(nodes) => Some(nodes),
            _ => None,
        });
        lists.flatten().copied().collect()
    }

    pub fn tick(&mut self, cx: &mut ControlContext, state: &ClusterState, leader: Option<NodeId>) -> Time {
        // This node's state may be behind, so a command is sent once even if it seems to ask for nothing.
        while let Some((order, lapses)) = self.commands.front()
            && (cx.node.now >= *lapses
                || state.overrules(order)
                || self.command_sent && state.heeds(&order.command))
        {
            self.commands.pop_front();
            (self.command_sent, self.sent_to) = (false, None);
        }
        let idle = self.recovery_point.is_none() && self.complaints.is_empty() && self.commands.is_empty();
        let (Some(leader), false) = (leader, idle) else { return Time::NEVER };
        if self.sent_to != Some(leader) || cx.now >= self.resend_at {
            (self.sent_to, self.resend_at) = (Some(leader), cx.now + cx.timeouts.grace);
            if let Some(recovery_point) = &self.recovery_point {
                cx.send(leader, ControlMessage::RecoveryPoint(self.view, recovery_point.clone()));
            }
            for &complaint in &self.complaints {
                cx.send(leader, ControlMessage::Complaint(self.view, complaint));
            }
            if let Some((order, _)) = self.commands.front() {
                self.command_sent = true;
                cx.send(leader, ControlMessage::Order(order.clone()));
            }
        }
        self.resend_at
    }
}
