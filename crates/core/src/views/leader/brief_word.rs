//! Ends the operator's word that old copies are destroyed, once the command that gave it has fallen silent.
//!
//! Safety does not rest on this, but on [`Command::Confirm`]. It keeps an order that can no longer be carried out from
//! holding up cold starts, and a change from beginning long after its command has ended.

use crate::types::membership::{Command, Growth, Word};
use crate::types::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A command repeats its order three times in this.
const LASTS: Duration = Duration::from_secs(10);

/// All times are the driver's, which a pause does not stop.
#[derive(Default)]
pub(super) struct BriefWord {
    leads_since: Time,
    heard_at: BTreeMap<NodeId, Time>,
}

impl BriefWord {
    pub fn new(now: Time) -> BriefWord {
        BriefWord { leads_since: now, heard_at: BTreeMap::new() }
    }

    pub fn hear(&mut self, now: Time, command: &Command) {
        if command.word() == Word::Brief {
            self.heard_at.extend(command.nodes().into_iter().map(|node| (node, now)));
        }
    }

    /// Those for whom it is stored, and has not been heard lately.
    pub fn unconfirmed(&self, now: Time, growth: &Growth) -> Vec<NodeId> {
        let is_old = |node: &NodeId| self.heard_at.get(node).is_none_or(|&heard| now >= heard + LASTS);
        growth.briefly.iter().copied().filter(is_old).collect()
    }

    /// Whether a command that still runs has had the time to find this leader.
    pub fn has_waited(&self, now: Time) -> bool {
        now >= self.leads_since + LASTS
    }
}
