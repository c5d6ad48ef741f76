//! Partial partitions: views that keep failing though the leader reaches every role holder.
//!
//! The leader cannot see the links between other nodes, so it retreats step by step toward those that it can
//! see. The last step, every role on the leader, uses no link but those that have just carried its heartbeats.

use crate::NodeId;
use crate::views::{Complaint, Member};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After this many failures in a row, each costs the most blamed node its roles. One may be a passing fault.
const SHUN: u32 = 2;
const LEADERS_SITE: u32 = 4;
const LEADER_ALONE: u32 = 5;

#[derive(Default)]
pub(super) struct Retreat {
    failures: u32,
    stalls: u32,
    blame: BTreeMap<NodeId, u32>,
    shunned: BTreeSet<NodeId>,
    /// How often a retreat has been called off. The fault may still be there, so each try waits longer.
    returns: u32,
}

impl Retreat {
    /// Notes a view that ended on these complaints alone.
    pub fn fail(&mut self, complaints: &BTreeMap<NodeId, Vec<Complaint>>) {
        self.failures += 1;
        let mut stalled = false;
        for (&from, complaint) in complaints.iter().flat_map(|(from, all)| all.iter().map(move |c| (from, c)))
        {
            match *complaint {
                Complaint::Link(peer) => {
                    *self.blame.entry(from).or_default() += 2;
                    *self.blame.entry(peer).or_default() += 3;
                }
                Complaint::Stalled => stalled = true,
            }
        }
        self.stalls += u32::from(stalled);
        if self.failures >= SHUN
            && let Some((&worst, _)) = self.blame.iter().max_by_key(|&(_, blame)| blame)
        {
            self.shunned.insert(worst);
            self.blame.clear();
            // Links that fail all over are not mended one node at a time.
            let mut others = complaints.iter().filter(|&(&from, _)| from != worst).flat_map(|(_, all)| all);
            if others.any(|&complaint| matches!(complaint, Complaint::Link(peer) if peer != worst)) {
                self.failures = self.failures.max(LEADERS_SITE);
            }
        }
    }

    pub fn is_on(&self) -> bool {
        self.failures >= SHUN
    }

    pub fn allows(&self, member: &Member, leader: &Member) -> bool {
        match self.failures {
            LEADER_ALONE.. => member.id == leader.id,
            LEADERS_SITE => member.site == leader.site && !self.shunned.contains(&member.id),
            _ => !self.shunned.contains(&member.id),
        }
    }

    /// Hubs that keep stalling may reach fewer members than the leader does.
    pub fn max_k(&self, up: usize) -> Option<usize> {
        (self.stalls >= SHUN).then(|| up >> (2 * self.stalls).min(16))
    }

    /// How long a view gets to find its feet before a complaint of a stall ends it.
    pub fn time_to_recover(&self, patience: Duration) -> Duration {
        patience * (1 << self.failures.min(3))
    }

    /// Forgets, once a view has served for long enough.
    pub fn note_calm(&mut self, served: Duration, calm: Duration) {
        if !self.is_on() && served >= calm {
            *self = Retreat { returns: self.returns, ..Retreat::default() };
        } else if self.is_on() && served >= calm * (2 << self.returns.min(6)) {
            *self = Retreat { returns: self.returns + 1, ..Retreat::default() };
        }
    }
}
