//! What this node wants of the leader. Each request is repeated, to whoever leads, until it has had its
//! effect.

use super::context::ControlContext;
use crate::types::membership::Command;
use crate::types::messages::{ClusterState, Complaint, ControlMessage, Order};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Format, NodeId, Time, ViewId};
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
    /// When the newest order to force a start came.
    forced_at: Time,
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

    pub fn propose_recovery_point(&mut self, view: ViewId, mut recovery_point: RecoveryPoint) {
        if view == self.view {
            recovery_point.members = Vec::new();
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
            if forces(&order) {
                self.forced_at = cx.now;
            }
            self.commands.push_back((order, cx.node.now + 4 * cx.timeouts.calm));
            self.sent_to = None;
        }
    }

    /// The members that a forced start must have, by the newest order for one, and when that came.
    pub fn wants_force(&self) -> Option<(Vec<NodeId>, Time)> {
        self.commands.iter().rev().find_map(|(order, _)| match &order.command {
            Command::ForceStart => Some((Vec::new(), self.forced_at)),
            Command::ForceStartWith(nodes) => Some((nodes.clone(), self.forced_at)),
            _ => None,
        })
    }

    /// An order founds one group. Another would leave out those that have fallen silent since.
    pub fn note_forced_founding(&mut self) {
        self.commands.retain(|(order, _)| !forces(order));
        self.command_sent = false;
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
                || state.overrules(&for_leader(order, state))
                || self.command_sent && state.heeds(&for_leader(order, state).command))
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
                cx.send(leader, ControlMessage::Order(for_leader(order, state)));
            }
        }
        self.resend_at
    }
}

fn forces(order: &Order) -> bool {
    matches!(order.command, Command::ForceStart | Command::ForceStartWith(_))
}

/// A leader gets an order to force a start in two steps. The second writes off those that it does without: all that it
/// does not name, or if it names none, those that have taken no part. Before both, it takes back the write-offs of
/// those that it names, if the format allows.
fn for_leader(order: &Order, state: &ClusterState) -> Order {
    let all_but = |is_kept: &dyn Fn(NodeId) -> bool| {
        let members = state.members().iter().map(|member| member.id);
        Command::WriteOff(
            members.filter(|&node| !is_kept(node) && !state.written_off.contains(&node)).collect(),
        )
    };
    let command = match &order.command {
        Command::ForceStartWith(named) if state.format >= Format::FIXES && !state.heeds(&order.command) => {
            Command::ForceStartWith(
                named.iter().copied().filter(|id| state.written_off.contains(id)).collect(),
            )
        }
        Command::ForceStart | Command::ForceStartWith(_) if !state.forced => Command::ForceStart,
        Command::ForceStart => all_but(&|node| state.has_taken_part(node)),
        Command::ForceStartWith(named) => all_but(&|node| named.contains(&node)),
        command => command.clone(),
    };
    Order { command, after: order.after }
}
