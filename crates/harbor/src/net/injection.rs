//! Injected delay and injected faults, for benchmarks and tests. `journal/injected-delay.md` has the reasons.
//!
//! This is built only with the `faults` feature. Even then, packets pass through here only on a node that has a
//! `[network]` section, or has been given a fault.

use super::greeting::Place;
use super::link::{Held, Link, LinkId, MAX_QUEUE, Route, SentAt};
use super::{Event, Net, NetTimer};
use crate::config::Network;
use crate::os::{self, Clock};
use harbor_core::views::Member;
use harbor_core::{Lane, NodeId, Packet, Time};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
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

pub(super) struct Injector {
    /// Once set it stays so, or a packet could overtake one that is held.
    active: bool,
    clock: Clock,
    conditions: Conditions,
    pub role_holders: FxHashSet<NodeId>,
}

struct Conditions {
    here: Place,
    network: Option<Network>,
    rng: fastrand::Rng,
    /// If this node is isolated, those that it still reaches.
    island: Option<Vec<NodeId>>,
    severed: Vec<NodeId>,
    slowness: Duration,
}

impl Injector {
    pub fn new(here: Place, network: Option<Network>, clock: Clock) -> Injector {
        let (conditions, role_holders) = (Conditions::new(here, network), Default::default());
        Injector { active: network.is_some(), clock, conditions, role_holders }
    }

    pub fn is_active(&self) -> bool {
        self.active
    }

    pub fn reaches(&self, peer: NodeId) -> bool {
        self.conditions.reaches(peer)
    }
}

impl Net {
    /// Whether a fault loses the link's next packet.
    fn swallows(&mut self, id: LinkId) -> bool {
        let is_lost = !self.injector.conditions.reaches(id.0);
        if is_lost {
            self.links.entry(id).or_default().held.lossy = true;
        }
        is_lost
    }

    pub fn inject(&mut self, now: Time, fault: Fault) {
        let Injector { active, conditions, .. } = &mut self.injector;
        *active = true;
        conditions.inject(self.me.id, fault);
        let healed = self.links.iter().filter(|(id, link)| link.held.lossy && conditions.reaches(id.0));
        for id in healed.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.break_link(now, id, None);
        }
    }

    pub(super) fn send_with_injection<'a>(
        &mut self,
        now: Time,
        id: LinkId,
        packet: Packet,
        member: impl Fn(NodeId) -> Option<&'a Member>,
    ) {
        if self.swallows(id) {
            return;
        }
        self.ensure_route(id, member);
        let (link, Injector { conditions, role_holders, .. }) = (&self.links[&id], &mut self.injector);
        let is_awaited = packet.is_awaited();
        // One end adds the delay of both directions: the one that is awake anyway, to spare the other a wake-up.
        let delay_here = match id.1 {
            // A role holder, but not towards another, nor for a packet that is waited for: it might be late.
            Lane::Data => self.holds_role && !role_holders.contains(&id.0) && !is_awaited,
            // The leader, which dialled everyone when it stood for election.
            Lane::Control | Lane::Trial | Lane::TrialInSegments => !matches!(link.route, Route::Accepted(_)),
        };
        let due = now + conditions.delay(link.place, delay_here);
        let sent_at = (conditions.network.is_some() && !delay_here).then(os::uptime);
        let Some(length) = self.enqueue(now, id, packet, sent_at) else { return };
        let Link { outbox, held, .. } = self.links.entry(id).or_default();
        if due > now || outbox.held > 0 {
            outbox.held += length;
            held.outgoing.push_back((due, length));
            self.timers.push(Reverse((due, NetTimer::Release(id))));
        } else {
            self.flush_packet_later(id, is_awaited);
        }
    }

    pub(super) fn receive_with_injection(
        &mut self,
        now: Time,
        id: LinkId,
        packet: Packet,
        length: usize,
        sent_at: SentAt,
    ) -> Result<(), &'static str> {
        if self.swallows(id) {
            return Ok(());
        }
        let (link, Injector { clock, conditions, .. }) =
            (self.links.entry(id).or_default(), &mut self.injector);
        // Some of the delay has passed already, in a socket's buffer. How much is known only on the same machine.
        let elapsed = sent_at.filter(|_| link.same_machine).map(|sent| os::uptime().saturating_sub(sent));
        // `now` is from the start of a batch, and would make the packet due too soon.
        let now = if sent_at.is_some() { clock.now() } else { now };
        let due =
            now + conditions.delay(link.place, sent_at.is_some()).saturating_sub(elapsed.unwrap_or_default());
        let held = &mut link.held;
        if due <= now && held.incoming.is_empty() {
            self.events.push(Event::Packet(id.0, packet));
            return Ok(());
        }
        held.incoming.push_back((due, packet.detached(), length));
        held.incoming_bytes += length;
        if held.incoming_bytes > MAX_QUEUE {
            return Err("its queue overflowed");
        }
        if due > now {
            self.timers.push(Reverse((due, NetTimer::Release(id))));
        } else {
            held.deliver(now, id.0, &mut self.events);
        }
        Ok(())
    }

    /// Lets all that is due on the link go on, in both directions.
    pub(super) fn release(&mut self, now: Time, id: LinkId) {
        let Link { outbox, held, .. } = self.links.entry(id).or_default();
        held.deliver(now, id.0, &mut self.events);
        let mut released = 0;
        while let Some((_, length)) = held.outgoing.pop_front_if(|(due, _)| *due <= now) {
            released += length;
        }
        if released > 0 {
            outbox.held -= released;
            self.flush_later(id);
        }
    }

    /// For a link that breaks: what has arrived is delivered, and what has not left is lost.
    pub(super) fn end_injected_delays(&mut self, id: LinkId) {
        if let Some(Link { held, .. }) = self.links.get_mut(&id) {
            held.deliver(Time::NEVER, id.0, &mut self.events);
            held.outgoing.clear();
            held.lossy &= !self.injector.conditions.reaches(id.0);
        }
    }
}

impl Held {
    fn deliver(&mut self, now: Time, from: NodeId, events: &mut Vec<Event>) {
        while let Some((_, packet, length)) = self.incoming.pop_front_if(|(due, ..)| *due <= now) {
            self.incoming_bytes -= length;
            events.push(Event::Packet(from, packet));
        }
    }
}

impl Conditions {
    fn new(here: Place, network: Option<Network>) -> Conditions {
        let rng = fastrand::Rng::new();
        Conditions { here, network, rng, island: None, severed: Vec::new(), slowness: Duration::ZERO }
    }

    fn inject(&mut self, me: NodeId, fault: Fault) {
        match fault {
            Fault::Isolate { nodes } if nodes.contains(&me) => self.island = Some(nodes),
            Fault::Slow { nodes, delay } if nodes.contains(&me) => self.slowness = delay,
            Fault::Sever { nodes, from } if nodes.contains(&me) => self.severed.extend(from),
            Fault::Heal => *self = Conditions::new(self.here, self.network),
            Fault::Isolate { .. } | Fault::Sever { .. } | Fault::Slow { .. } => {}
        }
    }

    fn reaches(&self, peer: NodeId) -> bool {
        self.island.as_ref().is_none_or(|island| island.contains(&peer)) && !self.severed.contains(&peer)
    }

    /// How long this end holds one packet. Only one of the two ends adds the time for the `distance`.
    fn delay(&mut self, there: Place, distance: bool) -> Duration {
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
