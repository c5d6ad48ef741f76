//! What this node wants of the leader. Each wish is repeated, to whoever leads, until it has had its effect.

use super::consensus::State;
use super::context::Context;
use super::message::Order;
use super::{Command, Complaint, Message};
use crate::ledger::Cut;
use crate::{NodeId, Time, ViewId};
use std::collections::VecDeque;

const COMPLAINTS: usize = 8;
const COMMANDS: usize = 4096;

#[derive(Default)]
pub(super) struct Errands {
    view: ViewId,
    cut: Option<Cut>,
    complaints: Vec<Complaint>,
    /// One at a time, so that they take effect in order. Each lapses if no leader takes it on.
    commands: VecDeque<(Order, Time)>,
    command_sent: bool,
    sent_to: Option<NodeId>,
    resend_at: Time,
}

impl Errands {
    pub fn enter(&mut self, view: ViewId) {
        (self.view, self.cut) = (view, None);
        self.complaints.clear();
    }

    pub fn go_live(&mut self) {
        self.cut = None;
        self.complaints.retain(Complaint::outlasts_recovery);
    }

    pub fn propose_cut(&mut self, view: ViewId, mut cut: Cut) {
        if view == self.view {
            cut.members = Vec::new();
            (self.cut, self.sent_to) = (Some(cut), None);
        }
    }

    pub fn complain(&mut self, view: ViewId, complaint: Complaint) {
        if view == self.view && !self.complaints.contains(&complaint) && self.complaints.len() < COMPLAINTS {
            self.complaints.push(complaint);
            self.sent_to = None;
        }
    }

    pub fn command(&mut self, order: Order, lapses: Time) {
        if self.commands.len() < COMMANDS {
            self.commands.push_back((order, lapses));
            self.sent_to = None;
        }
    }

    pub fn wants_force(&self) -> bool {
        self.commands.iter().any(|(order, _)| order.command == Command::ForceStart)
    }

    pub fn tick(&mut self, cx: &mut Context, state: &State, leader: Option<NodeId>) -> Time {
        // This node's state may be behind, so a command is sent once even if it seems to ask for nothing.
        while let Some((order, lapses)) = self.commands.front()
            && (cx.now >= *lapses
                || state.overrules(order)
                || self.command_sent && state.heeds(&order.command))
        {
            self.commands.pop_front();
            (self.command_sent, self.sent_to) = (false, None);
        }
        let idle = self.cut.is_none() && self.complaints.is_empty() && self.commands.is_empty();
        let (Some(leader), false) = (leader, idle) else { return Time::NEVER };
        if self.sent_to != Some(leader) || cx.now >= self.resend_at {
            (self.sent_to, self.resend_at) = (Some(leader), cx.now + cx.pace.grace);
            if let Some(cut) = &self.cut {
                cx.send(leader, Message::Cut(self.view, cut.clone()));
            }
            for &complaint in &self.complaints {
                cx.send(leader, Message::Complaint(self.view, complaint));
            }
            if let Some((order, _)) = self.commands.front() {
                self.command_sent = true;
                cx.send(leader, Message::Order(order.clone()));
            }
        }
        self.resend_at
    }
}
