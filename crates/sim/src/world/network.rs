//! The network, as a process sees it through TCP.
//!
//! A link never reorders or duplicates. A partition is silent: packets wait, and arrive late if it heals in
//! time. Otherwise the connection times out, they are lost, and the sender is told. A killed process resets
//! its connections; a machine without power says nothing until it is back.

use super::agenda::Agenda;
use fastrand::Rng;
use harbor_core::{Lane, LinkPath, NodeId, Time, TrialEnd};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::fmt::Debug;
use std::time::Duration;

/// How often a process reads more of a packet that crosses a narrow line.
const READ_PERIOD: Duration = Duration::from_millis(30);

pub(crate) struct Network<P> {
    model: NetworkModel,
    rng: Rng,
    hosts: Vec<Host>,
    links: Vec<Link<P>>,
    link_index: FxHashMap<Ends, usize>,
    /// When to look at each link again. An entry counts only while it matches the link's `due`.
    agenda: Agenda<usize>,
    cuts: Vec<Cut>,
    cuts_made: u64,
    /// How much longer each new connection takes to open.
    pub handshake: Duration,
}

#[derive(Clone, Debug)]
pub struct NetworkModel {
    pub rack_rtt: Duration,
    pub site_rtt: Duration,
    pub wide_rtt: Duration,
    /// Each one-way delay grows by up to this fraction.
    pub jitter: f64,
    /// Added to every packet, for the two kernels and the wake-up.
    pub per_packet: Duration,
    /// How long a connection may get nothing through before it breaks.
    pub timeout: Duration,
    /// When a partition heals, each link waits up to this long to send again.
    pub retransmit: Duration,
}

impl Default for NetworkModel {
    fn default() -> NetworkModel {
        NetworkModel {
            rack_rtt: Duration::from_micros(200),
            site_rtt: Duration::from_micros(500),
            wide_rtt: Duration::from_millis(4),
            jitter: 0.1,
            per_packet: Duration::from_micros(60),
            timeout: Duration::from_secs(5),
            retransmit: Duration::from_millis(200),
        }
    }
}

/// Counts the starts of one machine, to tell its processes apart.
pub(crate) type Life = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ends {
    pub from: NodeId,
    pub to: NodeId,
    pub lane: Lane,
}

/// For the process now running at `to`.
#[derive(Debug, PartialEq)]
pub(crate) enum Arrival<P> {
    Packet(Ends, P),
    /// More of the first packet in flight has crossed a narrow line.
    Unfinished(Ends),
    Broken(Ends),
}

/// Names one partition, so that it can heal while others last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutId(u64);

struct Cut {
    id: CutId,
    from: Vec<bool>,
    to: Vec<bool>,
}

struct Host {
    site: u16,
    rack: u16,
    state: HostState,
    slowness: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum HostState {
    Running(Life),
    Refusing,
    Dark,
}

/// One direction of one lane.
struct Link<P> {
    ends: Ends,
    in_flight: VecDeque<(Time, Item<P>)>,
    due: Time,
    connection: Connection,
    blocked_since: Option<Time>,
    hold: Hold<P>,
    /// Such a packet never gets through, and blocks the connection as a cut does.
    sticks_at: Option<Trigger<P>>,
    /// A proxy has acknowledged that packet, so the connection does not time out.
    sticks_unseen: bool,
    /// The same as `sticks_at`, unless its sender uses small segments.
    exceeds_mtu: Option<Trigger<P>>,
    /// What the sending process has made of its timeouts.
    path: LinkPath,
    /// The chance that a packet is lost, each time that it is sent.
    loss: f64,
    lost_since: Option<Time>,
    /// When a packet last got through. Those that waited behind it went in the same segment.
    passed_at: Time,
    /// How long a narrow line takes for a packet.
    takes: Option<Cost<P>>,
}

enum Item<P> {
    Packet(P),
    /// Word, for that life of the receiver, that its connection with the sender is gone.
    Reset(Life),
}

#[derive(Clone, Copy, PartialEq)]
enum Connection {
    Closed,
    Opening,
    To(Life),
}

enum Hold<P> {
    No,
    /// Becomes `Yes` at the first packet for which this is true.
    From(Trigger<P>),
    Yes,
}

type Cost<P> = Box<dyn Fn(&P) -> Duration + Send>;
type Trigger<P> = Box<dyn Fn(&P) -> bool + Send>;

impl Ends {
    pub fn reversed(self) -> Ends {
        Ends { from: self.to, to: self.from, lane: self.lane }
    }

    pub fn all_lanes(from: NodeId, to: NodeId) -> impl Iterator<Item = Ends> {
        Lane::FOR_WORK.into_iter().chain(Lane::FOR_TRIALS).map(move |lane| Ends { from, to, lane })
    }
}

impl<P: Debug> Network<P> {
    pub fn new(model: NetworkModel, rng: Rng) -> Network<P> {
        Network {
            model,
            rng,
            hosts: Vec::new(),
            links: Vec::new(),
            link_index: FxHashMap::default(),
            agenda: Agenda::default(),
            cuts: Vec::new(),
            cuts_made: 0,
            handshake: Duration::ZERO,
        }
    }

    pub fn add_host(&mut self, site: u16, rack: u16) {
        self.hosts.push(Host { site, rack, state: HostState::Refusing, slowness: Duration::ZERO });
    }

    pub fn send(&mut self, now: Time, ends: Ends, packet: P) {
        let link = self.link(ends);
        let mut delay = self.delay(ends);
        if self.links[link].connection == Connection::Closed {
            // The handshake goes there and back first.
            delay = 3 * delay + self.slow_handshake(ends).unwrap_or_default();
            self.links[link].connection = Connection::Opening;
        }
        let (mut at, Link { takes, in_flight, .. }) = (now + delay, &self.links[link]);
        if let Some(takes) = takes {
            at = in_flight.back().map_or(at, |&(ahead, _)| at.max(ahead)) + takes(&packet);
        }
        self.enqueue(link, at, Item::Packet(packet));
        if self.links[link].in_flight.len() == 1 {
            self.look_at(link, self.links[link].next_read(now + delay, at));
        }
    }

    /// How long the next packet would wait for a slow handshake that the other machine has taken.
    pub fn slow_handshake(&self, ends: Ends) -> Option<Duration> {
        let is_slow = !self.handshake.is_zero() && self.is_running(ends.to) && !self.is_blocked(ends);
        let connection = |ends| self.link_index.get(&ends).map(|&link| self.links[link].connection);
        let is_new = || {
            connection(ends).is_none_or(|it| it == Connection::Closed)
                && !matches!(connection(ends.reversed()), Some(Connection::To(_)))
        };
        (is_slow && is_new()).then_some(self.handshake)
    }

    pub fn end_trial(&mut self, now: Time, from: NodeId, to: NodeId, end: TrialEnd) {
        Lane::FOR_TRIALS.into_iter().for_each(|lane| self.reset(now, Ends { from, to, lane }));
        for (lane, is_needed) in
            Lane::FOR_WORK.into_iter().filter_map(|lane| Some((lane, end.needs_small_segments?)))
        {
            let link = self.link(Ends { from, to, lane });
            self.links[link].path.note_trial(is_needed);
        }
        if end.is_stuck {
            self.reset(now, Ends { from, to, lane: Lane::Data });
        }
    }

    /// Draws the fate of the next packet on a lossy link. It needs its acknowledgement too. TCP doubles its wait after each loss, and gives up in the end.
    fn is_lost(&mut self, now: Time, index: usize) -> bool {
        let link = &mut self.links[index];
        let is_due = matches!(link.in_flight.front(), Some((at, Item::Packet(_))) if link.passed_at < *at && *at <= now);
        if link.loss == 0.0 || !is_due {
            return false;
        }
        let (at, _) = link.in_flight.front_mut().expect("a packet is due");
        let since = *link.lost_since.get_or_insert(now);
        if now - since >= self.model.timeout {
            let ends = link.ends;
            link.lost_since = None;
            self.reset(now, ends);
        } else if self.rng.f64() >= (1.0 - link.loss).powi(2) {
            *at = (now + (now - since) + self.model.retransmit).min(since + self.model.timeout);
        } else {
            (link.lost_since, link.passed_at) = (None, now);
            return false;
        }
        true
    }

    pub fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// Does what is due at [`Network::next_at`].
    pub fn step(&mut self) -> Option<Arrival<P>> {
        let (now, link) = self.agenda.pop()?;
        if self.links[link].due != now {
            return None;
        }
        self.links[link].due = Time::NEVER;
        if self.links[link].is_held() {
            return None;
        }
        let arrival = match self.is_blocked(self.links[link].ends) || self.links[link].is_stuck(now) {
            true => self.wait_or_time_out(now, link),
            false if self.is_lost(now, link) => None,
            false => self.deliver_head(now, link),
        };
        if let (None, Some(&(at, _))) = (self.links[link].blocked_since, self.links[link].in_flight.front()) {
            self.look_at(link, self.links[link].next_read(now, at).max(now));
        }
        arrival
    }

    fn deliver_head(&mut self, now: Time, index: usize) -> Option<Arrival<P>> {
        let link = &mut self.links[index];
        let ends = link.ends;
        link.blocked_since = None;
        let (at, item) = link.in_flight.front()?;
        if *at > now {
            let is_read = matches!(self.hosts[usize::from(ends.to.0)].state, HostState::Running(life) if link.leads_to(life));
            let is_moving =
                link.takes.is_some() && link.lost_since.is_none() && matches!(item, Item::Packet(_));
            return (is_read && is_moving && ends.lane == Lane::Data).then_some(Arrival::Unfinished(ends));
        }
        let (_, item) = link.in_flight.pop_front()?;
        match (item, self.hosts[usize::from(ends.to.0)].state) {
            (Item::Reset(life), state) => {
                (state == HostState::Running(life)).then_some(Arrival::Broken(ends))
            }
            (Item::Packet(packet), HostState::Running(life)) if link.leads_to(life) => {
                link.connection = Connection::To(life);
                Some(Arrival::Packet(ends, packet))
            }
            (Item::Packet(_), _) => {
                link.close();
                self.send_reset(now, ends.reversed());
                None
            }
        }
    }

    fn wait_or_time_out(&mut self, now: Time, index: usize) -> Option<Arrival<P>> {
        let ends = self.links[index].ends;
        let (can_open, link) = (!self.is_blocked(ends), &mut self.links[index]);
        if link.in_flight.is_empty() {
            link.blocked_since = None;
            return None;
        }
        let deadline = *link.blocked_since.get_or_insert(now) + self.model.timeout;
        if can_open && link.sticks_unseen {
            return None;
        }
        if now < deadline {
            self.look_at(index, deadline);
            return None;
        }
        link.path.note_timeout(now, can_open || matches!(link.connection, Connection::To(_)));
        // Whoever waited for a packet to get through, or for word of a reset, gives up by itself.
        if link.close() {
            link.blocked_since = link.blocked_since.filter(|_| !link.in_flight.is_empty());
            self.look_at(index, now);
            return self.is_running(ends.from).then_some(Arrival::Broken(ends.reversed()));
        }
        self.deliver_head(now, index)
    }

    fn link(&mut self, ends: Ends) -> usize {
        *self.link_index.entry(ends).or_insert_with(|| {
            self.links.push(Link {
                ends,
                in_flight: VecDeque::new(),
                due: Time::NEVER,
                connection: Connection::Closed,
                blocked_since: None,
                hold: Hold::No,
                sticks_at: None,
                sticks_unseen: false,
                exceeds_mtu: None,
                path: LinkPath::default(),
                loss: 0.0,
                lost_since: None,
                passed_at: Time(0),
                takes: None,
            });
            self.links.len() - 1
        })
    }

    fn delay(&mut self, ends: Ends) -> Duration {
        let [from, to] = [ends.from, ends.to].map(|node| &self.hosts[usize::from(node.0)]);
        let rtt = match (from.site == to.site, from.rack == to.rack) {
            (true, true) => self.model.rack_rtt,
            (true, false) => self.model.site_rtt,
            (false, _) => self.model.wide_rtt,
        };
        let micros = rtt.as_secs_f64() * 0.5e6 * (1.0 + self.model.jitter * self.rng.f64());
        Duration::from_micros(micros.round() as u64) + self.model.per_packet + from.slowness + to.slowness
    }

    fn enqueue(&mut self, link: usize, at: Time, item: Item<P>) {
        self.links[link].in_flight.push_back((at, item));
        if self.links[link].in_flight.len() == 1 {
            self.look_at(link, at);
        }
    }

    fn look_at(&mut self, link: usize, at: Time) {
        if at < self.links[link].due {
            self.links[link].due = at;
            self.agenda.add(at, link);
        }
    }

    fn send_reset(&mut self, now: Time, ends: Ends) {
        if let HostState::Running(life) = self.hosts[usize::from(ends.to.0)].state {
            let (link, delay) = (self.link(ends), self.delay(ends));
            self.enqueue(link, now + delay, Item::Reset(life));
        }
    }

    fn is_running(&self, node: NodeId) -> bool {
        matches!(self.hosts[usize::from(node.0)].state, HostState::Running(_))
    }

    fn is_blocked(&self, ends: Ends) -> bool {
        self.hosts[usize::from(ends.to.0)].state == HostState::Dark || self.is_cut(ends.from, ends.to)
    }

    pub fn has_cuts(&self) -> bool {
        !self.cuts.is_empty()
    }

    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        let has = |side: &[bool], node: NodeId| side.get(usize::from(node.0)) == Some(&true);
        self.cuts.iter().any(|cut| has(&cut.from, from) && has(&cut.to, to))
    }
}

/// Faults.
impl<P: Debug> Network<P> {
    pub fn process_started(&mut self, now: Time, node: NodeId, life: Life) {
        let was = std::mem::replace(&mut self.hosts[usize::from(node.0)].state, HostState::Running(life));
        if was == HostState::Dark {
            self.retransmit(now);
        }
    }

    /// A frozen process is back on the network. It soon learns that the `connections` that it had are gone.
    pub fn process_thawed(&mut self, now: Time, node: NodeId, life: Life, connections: Vec<Ends>) {
        self.process_started(now, node, life);
        connections.into_iter().for_each(|ends| self.send_reset(now, ends.reversed()));
    }

    /// What it had sent may or may not have left the machine. With power, its kernel resets its connections.
    pub fn process_died(&mut self, now: Time, node: NodeId, has_power: bool) {
        self.hosts[usize::from(node.0)].state = if has_power { HostState::Refusing } else { HostState::Dark };
        self.links
            .iter_mut()
            .filter(|link| link.ends.from == node)
            .for_each(|link| link.path = LinkPath::default());
        let mut resets = Vec::new();
        for link in self.links.iter_mut().filter(|link| link.connection != Connection::Closed) {
            if link.ends.from == node {
                let stuck = link.blocked_since.is_some() || matches!(link.hold, Hold::Yes);
                link.in_flight.truncate(if stuck { 0 } else { self.rng.usize(..=link.in_flight.len()) });
                link.connection = Connection::Closed;
                resets.extend(has_power.then_some(link.ends));
            } else if link.ends.to == node && has_power {
                link.close();
                resets.push(link.ends.reversed());
            }
        }
        resets.sort_by_key(|ends| (ends.to, ends.lane));
        resets.dedup();
        resets.into_iter().for_each(|ends| self.send_reset(now, ends));
    }

    /// Loses what is in flight either way, and tells both ends, if they have a connection.
    pub fn reset(&mut self, now: Time, ends: Ends) {
        let links = [ends, ends.reversed()].map(|ends| self.link(ends));
        let open = links.iter().any(|&link| self.links[link].connection != Connection::Closed);
        for link in links.into_iter().filter(|_| open) {
            self.links[link].close();
            self.send_reset(now, self.links[link].ends);
        }
    }

    pub fn connections(&self) -> impl Iterator<Item = Ends> {
        self.links.iter().filter(|link| link.connection != Connection::Closed).map(|link| link.ends)
    }

    pub fn cut(&mut self, from: &[NodeId], to: &[NodeId], both_ways: bool) -> CutId {
        let [from, to] = [from, to].map(|nodes| {
            let mut side = vec![false; self.hosts.len()];
            nodes.iter().for_each(|node| side[usize::from(node.0)] = true);
            side
        });
        self.cuts_made += 1;
        let id = CutId(self.cuts_made);
        self.cuts.extend(both_ways.then(|| Cut { id, from: to.clone(), to: from.clone() }));
        self.cuts.push(Cut { id, from, to });
        id
    }

    pub fn mend(&mut self, now: Time, mended: impl Fn(CutId) -> bool) {
        self.cuts.retain(|cut| !mended(cut.id));
        self.retransmit(now);
    }

    fn retransmit(&mut self, now: Time) {
        for link in 0..self.links.len() {
            if self.links[link].blocked_since.is_some() && !self.is_blocked(self.links[link].ends) {
                let wait = self.model.retransmit.mul_f64(self.rng.f64());
                self.look_at(link, now + wait);
            }
        }
    }

    pub fn slowness(&self, node: NodeId) -> Duration {
        self.hosts[usize::from(node.0)].slowness
    }

    pub fn set_slowness(&mut self, node: NodeId, slowness: Duration) {
        self.hosts[usize::from(node.0)].slowness = slowness;
    }

    pub fn hold(&mut self, ends: Ends, from: Option<Trigger<P>>) {
        let link = self.link(ends);
        self.links[link].hold = from.map_or(Hold::Yes, Hold::From);
    }

    pub fn stick_at(&mut self, ends: Ends, trigger: Trigger<P>) {
        let link = self.link(ends);
        self.links[link].sticks_at = Some(trigger);
    }

    pub fn hide_timeouts(&mut self, ends: Ends) {
        let link = self.link(ends);
        self.links[link].sticks_unseen = true;
    }

    pub fn limit_mtu(&mut self, ends: Ends, exceeds: Trigger<P>) {
        let link = self.link(ends);
        self.links[link].exceeds_mtu = Some(exceeds);
    }

    pub fn unstick(&mut self, now: Time) {
        self.links.iter_mut().for_each(|link| link.sticks_at = None);
        self.retransmit(now);
    }

    pub fn narrow(&mut self, ends: Ends, takes: Cost<P>) {
        let link = self.link(ends);
        self.links[link].takes = Some(takes);
    }

    pub fn set_loss(&mut self, ends: Ends, loss: f64) {
        let link = self.link(ends);
        self.links[link].loss = loss;
    }

    pub fn holds_packets(&self, ends: Ends) -> bool {
        let link = self.link_index.get(&ends).map(|&link| &self.links[link]);
        link.is_some_and(|link| matches!(link.hold, Hold::Yes) && !link.in_flight.is_empty())
    }

    pub fn first_in_flight(&self, ends: Ends) -> Option<&P> {
        match self.links[*self.link_index.get(&ends)?].in_flight.front()? {
            (_, Item::Packet(packet)) => Some(packet),
            (_, Item::Reset(_)) => None,
        }
    }

    pub fn lose_first(&mut self, ends: Ends) {
        let link = self.link(ends);
        self.links[link].in_flight.pop_front().expect("a packet is on its way");
    }

    pub fn release(&mut self, now: Time, released: impl Fn(Ends) -> bool) {
        for link in 0..self.links.len() {
            if !matches!(self.links[link].hold, Hold::No) && released(self.links[link].ends) {
                self.links[link].hold = Hold::No;
                self.look_at(link, now);
            }
        }
    }
}

impl<P: Debug> Link<P> {
    fn leads_to(&self, life: Life) -> bool {
        !matches!(self.connection, Connection::To(other) if other != life)
    }

    fn next_read(&self, now: Time, whole_at: Time) -> Time {
        if self.takes.is_some() { whole_at.min(now + READ_PERIOD) } else { whole_at }
    }

    /// Returns whether any packets were lost.
    fn close(&mut self) -> bool {
        let before = self.in_flight.len();
        self.connection = Connection::Closed;
        self.in_flight.retain(|(_, item)| matches!(item, Item::Reset(_)));
        self.in_flight.len() < before
    }

    fn is_stuck(&self, now: Time) -> bool {
        let Some((_, Item::Packet(packet))) = self.in_flight.front() else { return false };
        let holds = |trigger: &Option<Trigger<P>>| trigger.as_ref().is_some_and(|holds| holds(packet));
        holds(&self.sticks_at)
            || holds(&self.exceeds_mtu) && !self.path.needs_small_segments(now, self.ends.lane)
    }

    fn is_held(&mut self) -> bool {
        if let (Hold::From(triggers), Some((_, Item::Packet(packet)))) = (&self.hold, self.in_flight.front())
            && triggers(packet)
        {
            self.hold = Hold::Yes;
        }
        matches!(self.hold, Hold::Yes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(0);
    const B: NodeId = NodeId(1);
    const A_TO_B: Ends = Ends { from: A, to: B, lane: Lane::Data };
    const SECOND: u64 = 1_000_000;

    fn two_hosts() -> Network<u32> {
        let mut network = Network::new(NetworkModel { jitter: 5.0, ..Default::default() }, Rng::with_seed(1));
        for node in [A, B] {
            network.add_host(node.0, 0);
            network.process_started(Time(0), node, 1);
        }
        network
    }

    fn arrivals(network: &mut Network<u32>, until: u64) -> Vec<Arrival<u32>> {
        std::iter::from_fn(|| (network.next_at() <= Time(until)).then(|| network.step())).flatten().collect()
    }

    #[test]
    fn jitter_never_reorders_a_link() {
        let mut network = two_hosts();
        (0..100).for_each(|packet| network.send(Time(0), A_TO_B, packet));
        let sent: Vec<_> = (0..100).map(|packet| Arrival::Packet(A_TO_B, packet)).collect();
        assert_eq!(arrivals(&mut network, SECOND), sent);
    }

    #[test]
    fn a_short_partition_only_delays() {
        let mut network = two_hosts();
        network.cut(&[A], &[B], false);
        network.send(Time(0), A_TO_B, 7);
        assert_eq!(arrivals(&mut network, SECOND), []);
        network.mend(Time(SECOND), |_| true);
        assert_eq!(arrivals(&mut network, 2 * SECOND), [Arrival::Packet(A_TO_B, 7)]);
    }

    #[test]
    fn a_long_partition_loses_packets_and_tells_the_sender() {
        let mut network = two_hosts();
        network.cut(&[A], &[B], false);
        network.send(Time(0), A_TO_B, 7);
        assert_eq!(arrivals(&mut network, 9 * SECOND), [Arrival::Broken(A_TO_B.reversed())]);
        network.mend(Time(9 * SECOND), |_| true);
        network.send(Time(9 * SECOND), A_TO_B, 8);
        assert_eq!(arrivals(&mut network, 10 * SECOND), [Arrival::Packet(A_TO_B, 8)]);
    }

    #[test]
    fn a_kill_is_noticed_at_once_and_a_power_cut_only_later() {
        for has_power in [true, false] {
            let mut network = two_hosts();
            network.send(Time(0), A_TO_B, 7);
            arrivals(&mut network, SECOND);
            network.process_died(Time(SECOND), B, has_power);
            assert_eq!(arrivals(&mut network, 2 * SECOND).len(), usize::from(has_power));
            network.process_started(Time(2 * SECOND), B, 2);
            network.send(Time(2 * SECOND), A_TO_B, 8);
            let expected =
                if has_power { Arrival::Packet(A_TO_B, 8) } else { Arrival::Broken(A_TO_B.reversed()) };
            assert_eq!(arrivals(&mut network, 3 * SECOND), [expected]);
        }
    }
}
