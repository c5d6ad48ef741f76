//! Injected delay and injected faults. `journal/injected-delay.md` has the reasons.

use crate::config::Network;
use crate::os;
use harbor_core::NodeId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A fault of the network, for [`Internal::inject`](crate::internal::Internal::inject).
///
/// Each of the `nodes` enforces it in both directions, so only they need be told; others ignore it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// These nodes reach each other and nobody else. Packets vanish with no warning, as in a real partition.
    Isolate { nodes: Vec<NodeId> },
    /// These nodes do not reach those, nor those these. All other links are spared.
    Sever { nodes: Vec<NodeId>, from: Vec<NodeId> },
    /// All that these nodes send or receive takes this much longer.
    Slow { nodes: Vec<NodeId>, delay: Duration },
    /// Ends all faults on the node that is told.
    Heal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub site: u16,
    pub rack: u16,
}

/// Goes with a packet whose sender leaves the injected delay to the receiver.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Owed {
    /// On the clock of the sender's machine.
    sent: Duration,
}

impl Owed {
    /// How much of the delay has passed already, in a socket's buffer. It is known only on the same machine.
    pub fn elapsed(self) -> Duration {
        os::uptime().saturating_sub(self.sent)
    }
}

pub(super) struct Conditions {
    here: Place,
    network: Option<Network>,
    rng: fastrand::Rng,
    /// If this node is isolated, those that it still reaches.
    island: Option<Vec<NodeId>>,
    severed: Vec<NodeId>,
    slowness: Duration,
}

impl Conditions {
    pub fn new(here: Place, network: Option<Network>) -> Conditions {
        let rng = fastrand::Rng::new();
        Conditions { here, network, rng, island: None, severed: Vec::new(), slowness: Duration::ZERO }
    }

    pub fn inject(&mut self, me: NodeId, fault: Fault) {
        match fault {
            Fault::Isolate { nodes } if nodes.contains(&me) => self.island = Some(nodes),
            Fault::Slow { nodes, delay } if nodes.contains(&me) => self.slowness = delay,
            Fault::Sever { nodes, from } if nodes.contains(&me) => self.severed.extend(from),
            Fault::Heal => *self = Conditions::new(self.here, self.network),
            Fault::Isolate { .. } | Fault::Sever { .. } | Fault::Slow { .. } => {}
        }
    }

    pub fn reaches(&self, peer: NodeId) -> bool {
        self.island.as_ref().is_none_or(|island| island.contains(&peer)) && !self.severed.contains(&peer)
    }

    pub fn owed(&self, served_here: bool) -> Option<Owed> {
        (self.network.is_some() && !served_here).then(|| Owed { sent: os::uptime() })
    }

    /// How long this end holds one packet. Only one of the two ends adds the time for the `distance`.
    pub fn delay(&mut self, there: Place, distance: bool) -> Duration {
        let Some(Network { rtt_ms, jitter }) = self.network.filter(|_| distance) else {
            return self.slowness;
        };
        let round_trip = match (there.site == self.here.site, there.rack == self.here.rack) {
            (true, true) => rtt_ms.rack,
            (true, false) => rtt_ms.site,
            (false, _) => rtt_ms.wide,
        };
        let micros = round_trip * 500.0 * (1.0 + jitter * self.rng.f64());
        self.slowness.saturating_add(Duration::from_micros(micros as u64))
    }
}
