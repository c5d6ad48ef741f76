//! Views that keep failing for no reason that a connectivity probe shows: a link that carries calls and no
//! data, say.
//!
//! The leader then falls back step by step to simpler placements. The last step, every role on itself, leaves
//! no link between roles. With k = 1 that is the *last resort*: it needs only the leader's links to a majority. If even that
//! keeps failing, those links are the likely cause, and the leader gives way to another.

use crate::types::messages::Complaint;
use crate::types::view::{Cell, Placement};
use crate::types::{NodeId, ViewId};
use crate::views::context::Timeouts;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After this many failures in a row, each costs the most blamed node its roles. One may be a passing fault.
const SHUN: u32 = 2;
const LEADER_ALONE: u32 = 5;
/// So many views of the last resort must have failed before one more failure makes the leader give way.
const LAST_RESORTS: u64 = 1;
/// The cause may also lie with all nodes, as overload does, and a new leader begins all over. So each spends at least
/// one in so many of all the recoveries that have failed in a row on its own last resort.
const SHARE_OF_LAST_RESORTS: u64 = 4;
/// But no more than so many, or a sick leader would go on long after such a cause had passed.
const MOST_LAST_RESORTS: u64 = 4;
/// With its reads, and those that it waits behind.
const WRITES_OF_A_RECOVERY: u32 = 16;

#[derive(Default)]
pub(super) struct Fallback {
    failures: u32,
    stalls: u32,
    last_failed: Option<ViewId>,
    /// It adds up, so a node that accuses one peer after another is soon the most blamed itself.
    blame: BTreeMap<NodeId, u32>,
    shunned: BTreeSet<NodeId>,
    /// How often a fallback has been called off. The fault may still be there, so each try waits longer.
    returns: u32,
    /// How many views of the last resort have failed in a row.
    last_resorts: u64,
}

impl Fallback {
    /// For a new leader whose first failure is its predecessor's last resort: that was no passing fault.
    pub fn resume(&mut self, view: &Placement, leader: NodeId) {
        if self.failures == 0 && is_bare(view) && !view.holders.contains_key(&leader) {
            (self.failures, self.stalls) = (SHUN - 1, SHUN - 1);
        }
    }

    /// Notes a view that ended on these complaints alone. Nobody is blamed if they are `explained` by dead
    /// links.
    pub fn fail(&mut self, view: &Placement, complaints: &BTreeMap<NodeId, Vec<Complaint>>, explained: bool) {
        self.last_resorts =
            if self.failures >= LEADER_ALONE && is_bare(view) { self.last_resorts + 1 } else { 0 };
        self.failures += 1;
        self.stalls += u32::from(complaints.values().flatten().any(|&c| c == Complaint::Stalled));
        self.last_failed = Some(view.id);
        if explained {
            return;
        }
        let mut suspects = BTreeSet::new();
        let mut blame = |node: NodeId, weight: u32| {
            suspects.insert(node);
            *self.blame.entry(node).or_default() += weight;
        };
        for (&from, complaint) in complaints.iter().flat_map(|(from, all)| all.iter().map(move |c| (from, c)))
        {
            if let Complaint::Link(peer) = *complaint {
                blame(from, 2);
                blame(peer, 3);
            } else if *complaint == Complaint::Stalled {
                // A role holder's own links may be what stalls the log. Any other member waits for its hub.
                let is_served =
                    |cell: &&Cell| !view.holders.contains_key(&from) && cell.members.contains(&from);
                blame(view.cells.iter().find(is_served).map_or(from, |cell| cell.hub), 1);
            }
        }
        if self.is_on() {
            suspects.retain(|node| !self.shunned.contains(node));
            self.shunned.extend(suspects.into_iter().max_by_key(|node| self.blame[node]));
        }
    }

    /// It stands until Raft has committed the next, but is no sign of calm.
    pub fn has_failed(&self, view: &Placement) -> bool {
        self.last_failed == Some(view.id)
    }

    pub fn is_on(&self) -> bool {
        self.failures >= SHUN
    }

    pub fn allows(&self, node: NodeId, leader: NodeId) -> bool {
        if self.failures >= LEADER_ALONE { node == leader } else { !self.shunned.contains(&node) }
    }

    pub fn shuns(&self, node: NodeId) -> bool {
        self.shunned.contains(&node)
    }

    /// Whether nothing is left to try but another leader, if the current view fails too. A sick leader gets no role, so it
    /// has no last resort.
    pub fn is_spent(&self, recoveries_in_a_row: u64, leader_is_sick: bool) -> bool {
        let due = (recoveries_in_a_row / SHARE_OF_LAST_RESORTS).clamp(LAST_RESORTS, MOST_LAST_RESORTS);
        self.last_resorts >= due || leader_is_sick && self.failures >= LEADER_ALONE
    }

    /// Hubs that keep stalling may reach fewer members than the leader does.
    pub fn max_k(&self, up: usize) -> Option<usize> {
        (self.stalls >= SHUN).then(|| up >> (2 * self.stalls).min(16))
    }

    /// How long a view gets to recover before a complaint of a stall ends it.
    pub fn time_to_recover(&self, timeouts: Timeouts) -> Duration {
        timeouts.timeout * (1 << self.failures.min(3)) + WRITES_OF_A_RECOVERY * timeouts.write
    }

    /// Forgets past failures, once a view has served for long enough.
    pub fn note_calm(&mut self, served: Duration, calm: Duration) {
        if served >= 2 * calm {
            self.last_resorts = 0;
        }
        if !self.is_on() && served >= calm {
            *self = Fallback { returns: self.returns, ..Fallback::default() };
        } else if self.is_on() && served >= calm * (2 << self.returns.min(6)) {
            *self = Fallback { returns: self.returns + 1, ..Fallback::default() };
        }
    }
}

/// Whether one node has every role, and every member stores everything.
fn is_bare(view: &Placement) -> bool {
    view.holders.len() == 1 && view.k == 1
}
