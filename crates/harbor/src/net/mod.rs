//! Links between nodes: one for each peer and lane, dialled when first used.
//!
//! Invariant: a link's packets arrive in order and once, and whenever some may be lost, the sender is told.
//! So each end sends over one connection only, and when any connection of a link closes, the whole link
//! *breaks*: its queue is dropped, and the next packet dials afresh. Nothing is resent; the core numbers
//! its packets and deals with gaps.
//!
//! A node sends over the first connection that it has, dialled or accepted. If both ends dial at once, each
//! keeps its own for sending, which needs no tie-break. But then no TCP acknowledgement can ride with data, and the
//! packets double. Role holders all dial each other as a view begins, so the higher id of each pair gives way for a moment.

mod conditions;
mod connection;
mod frame;
mod greeting;
mod link;
mod socket;
#[cfg(test)]
mod tests;
mod transport;

pub use conditions::Fault;
pub use greeting::WIRE_VERSION;

use crate::config::{Config, NodeConfig, host_of};
use crate::error::{Error, Result};
use crate::os::{BlockingPool, Clock, Epoll, READABLE};
use crate::tls;
use conditions::{Conditions, Place};
use connection::Connection;
use greeting::Identity;
use harbor_core::views::Member;
use harbor_core::{Incarnation, Lane, NodeId, Packet, Time};
use link::{Link, LinkId, Route, Token};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

/// This token and all higher ones are the network's.
pub(crate) const LISTENER: u64 = 16;
const FIRST_CONNECTION: Token = LISTENER + 2;
const GIVE_WAY: Duration = Duration::from_millis(25);
const READ_AT_ONCE: usize = 256 << 10;

pub(crate) struct Net {
    me: Identity,
    config: Arc<Config>,
    epoll: Arc<Epoll>,
    clock: Clock,
    /// For TCP first, and then for neighbours.
    listeners: Vec<socket2::Socket>,
    tls: Option<tls::Mutual>,
    conditions: Conditions,
    resolver: BlockingPool,
    on_resolved: Arc<dyn Fn(Resolved) + Send + Sync>,
    links: FxHashMap<LinkId, Link>,
    connections: FxHashMap<Token, Connection>,
    last_token: Token,
    /// Accepted connections that have not yet said who they are, oldest first.
    strangers: BTreeSet<Token>,
    most_strangers: usize,
    callers_refused: u64,
    /// Never cancelled: each checks, when it fires, whether there is still anything to do.
    reminders: BinaryHeap<Reverse<(Time, Reminder)>>,
    unflushed: Vec<LinkId>,
    scratch: Vec<u8>,
    /// Whether this node holds a role. Such a node is awake anyway, so it serves the injected delay of both
    /// directions, and spares its members a wake-up for each packet.
    pub busy: bool,
    /// The holders of roles. Packets to them leave at once, so that a busy sender adds nothing to the delay.
    pub busy_peers: FxHashSet<NodeId>,
    pub events: Vec<Event>,
    pub traffic: Traffic,
    /// Why a peer last refused us or we it, until that peer greets us.
    pub refusal: Option<(NodeId, String)>,
}

#[derive(Debug)]
pub(crate) enum Event {
    Packet(NodeId, Packet),
    Broken(NodeId, Lane),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub links_broken: u64,
}

/// The answer to a look-up of a host name, on its way back to [`Net::resolved`].
pub(crate) struct Resolved(LinkId, io::Result<Vec<SocketAddr>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reminder {
    Send(LinkId),
    Deliver(LinkId),
    Dial(LinkId),
    GreetingOverdue(Token),
    Listen,
}

impl Net {
    pub fn new(
        config: Arc<Config>,
        node: &NodeConfig,
        incarnation: Incarnation,
        epoll: Arc<Epoll>,
        clock: Clock,
        on_resolved: impl Fn(Resolved) + Send + Sync + 'static,
    ) -> Result<Net> {
        let place = Place { site: node.site, rack: node.rack };
        let listen = |address| {
            listen_for_peers(address, config.settings.local_sockets(), &epoll)
                .map_err(Error::io(format!("cannot listen on {address}")))
        };
        Ok(Net {
            me: Identity { cluster: config.cluster, id: node.id, incarnation, place },
            tls: config.tls.as_ref().map(|tls| tls::Mutual::load(tls, node.id)).transpose()?,
            listeners: node.peer.as_deref().map(listen).transpose()?.unwrap_or_default(),
            conditions: Conditions::new(place, config.network),
            resolver: BlockingPool::new("harbor-dns", 4),
            on_resolved: Arc::new(on_resolved),
            links: FxHashMap::default(),
            connections: FxHashMap::default(),
            last_token: FIRST_CONNECTION,
            strangers: BTreeSet::new(),
            most_strangers: config.connection_limits().peer,
            callers_refused: 0,
            reminders: BinaryHeap::new(),
            unflushed: Vec::new(),
            scratch: vec![0; READ_AT_ONCE],
            busy: false,
            busy_peers: FxHashSet::default(),
            events: Vec::new(),
            traffic: Traffic::default(),
            refusal: None,
            config,
            epoll,
            clock,
        })
    }

    /// Queues a packet for the next [`Net::flush`]. `member` is asked only if the link must be dialled.
    pub fn send<'a>(
        &mut self,
        now: Time,
        to: NodeId,
        packet: &Packet,
        member: impl FnOnce() -> Option<&'a Member>,
    ) {
        let id = (to, packet.lane());
        let link = self.links.entry(id).or_default();
        if !self.conditions.reaches(to) {
            link.lossy = true;
            return;
        }
        if link.route == Route::None {
            // Either may be out of date, so failed dials take turns between the membership and the file.
            let (listed, filed) = (member().cloned(), self.config.node(to).ok().map(NodeConfig::member));
            let member = if link.failures.is_multiple_of(2) { listed.or(filed) } else { filed.or(listed) };
            link.place =
                member.as_ref().map_or(link.place, |member| Place { site: member.site, rack: member.rack });
            link.address = member.map(|member| member.address);
            link.route = Route::Waiting;
            self.reminders.push(Reverse((link.no_dial_before, Reminder::Dial(id))));
        }
        // On the control lane the busy end is the leader, which dialled everyone when it stood for election.
        let delay_here = match id.1 {
            Lane::Data => self.busy && !self.busy_peers.contains(&to) && !packet.is_awaited(),
            Lane::Control => !matches!(link.route, Route::Accepted(_)),
        };
        let due = now + self.conditions.delay(link.place, delay_here);
        match link.outbox.push(packet, self.conditions.owed(delay_here), due) {
            Err(error) => self.break_link(now, id, Some(&error.to_string())),
            Ok(()) if link.outbox.overflows() => self.break_link(now, id, Some("its queue overflowed")),
            Ok(()) if due > now => self.reminders.push(Reverse((due, Reminder::Send(id)))),
            Ok(()) => {
                self.flush_later(id);
                // A relay leaves before its report: whoever is woken may take this node's core.
                if !self.busy && packet.is_awaited() {
                    self.unflushed.sort_by_key(|&other| other != id);
                }
            }
        }
    }

    /// Does all that is due, apart from writing.
    pub fn tick(&mut self, now: Time) {
        while self.next_tick() <= now {
            let Some(Reverse((_, reminder))) = self.reminders.pop() else { return };
            match reminder {
                Reminder::Send(id) => self.flush_later(id),
                Reminder::Deliver(id) => self.deliver(now, id),
                Reminder::Dial(id) => self.dial(now, id),
                Reminder::GreetingOverdue(token) => self.close_if_silent(now, token),
                Reminder::Listen => self.set_listening(true),
            }
        }
    }

    pub fn next_tick(&self) -> Time {
        self.reminders.peek().map_or(Time::NEVER, |Reverse((due, _))| *due)
    }

    /// One write for each link that has something to say.
    pub fn flush(&mut self, now: Time) {
        self.tick(now);
        let mut unflushed = std::mem::take(&mut self.unflushed);
        for id in unflushed.drain(..) {
            let link = self.links.entry(id).or_default();
            link.unflushed = false;
            // A full socket will say when it has room.
            let token = link.route.connection().filter(|token| !self.connections[token].blocked);
            token.into_iter().for_each(|token| self.write(now, token));
        }
        unflushed.append(&mut self.unflushed);
        self.unflushed = unflushed;
    }

    pub fn resolved(&mut self, now: Time, Resolved(id, addresses): Resolved) {
        let link = self.links.entry(id).or_default();
        if link.route != Route::Resolving {
            return;
        }
        let turn = link.failures as usize / 2;
        match addresses {
            Ok(addresses) if !addresses.is_empty() => {
                self.dial_tcp(now, id, addresses[turn % addresses.len()])
            }
            _ => self.break_link(now, id, Some("its host name does not resolve")),
        }
    }

    pub fn inject(&mut self, now: Time, fault: Fault) {
        self.conditions.inject(self.me.id, fault);
        let healed = self.links.iter().filter(|(id, link)| link.lossy && self.conditions.reaches(id.0));
        for id in healed.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.break_link(now, id, None);
        }
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    fn flush_later(&mut self, id: LinkId) {
        if !std::mem::replace(&mut self.links.entry(id).or_default().unflushed, true) {
            self.unflushed.push(id);
        }
    }

    fn deliver(&mut self, now: Time, id: LinkId) {
        let arrivals = &mut self.links.entry(id).or_default().arrivals;
        self.events
            .extend(std::iter::from_fn(|| arrivals.pop(now)).map(|packet| Event::Packet(id.0, packet)));
    }

    fn dial(&mut self, now: Time, id: LinkId) {
        let link = self.links.entry(id).or_default();
        if link.route != Route::Waiting || now < link.no_dial_before {
            return;
        }
        let Some(address) = link.address.take() else {
            return self.break_link(now, id, Some("its address is not known"));
        };
        if self.config.settings.local_sockets()
            && let Some(stream) = transport::dial_neighbour(&address)
            && self.connect(now, id, stream).is_ok()
        {
            return;
        }
        let link = self.links.entry(id).or_default();
        if self.busy
            && id.1 == Lane::Data
            && id.0 < self.me.id
            && !std::mem::replace(&mut link.gave_way, true)
        {
            (link.address, link.no_dial_before) = (Some(address), now + GIVE_WAY);
            return self.reminders.push(Reverse((link.no_dial_before, Reminder::Dial(id))));
        }
        if let Ok(address) = address.parse() {
            return self.dial_tcp(now, id, address);
        }
        link.route = Route::Resolving;
        let on_resolved = self.on_resolved.clone();
        self.resolver
            .run(move || on_resolved(Resolved(id, address.to_socket_addrs().map(Iterator::collect))));
    }

    fn connect(&mut self, now: Time, id: LinkId, stream: socket2::Socket) -> io::Result<()> {
        let token = self.open(now, stream, Some(id))?;
        self.links.entry(id).or_default().route = Route::Dialled(token);
        self.flush_later(id);
        Ok(())
    }

    fn dial_tcp(&mut self, now: Time, id: LinkId, address: SocketAddr) {
        match transport::dial(address).and_then(|stream| self.connect(now, id, stream)) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => self.break_link(now, id, None),
            Err(error) => self.break_link(now, id, Some(&format!("cannot dial {address}: {error}"))),
        }
    }

    /// `trouble` is for the operator. A peer that is simply down is no trouble of the network's.
    fn break_link(&mut self, now: Time, id: LinkId, trouble: Option<&str>) {
        self.deliver(Time::NEVER, id);
        let link = self.links.entry(id).or_default();
        for token in link.route.connection().into_iter().chain(link.receiving.take()) {
            self.connections.remove(&token);
        }
        if let Some(trouble) = trouble.filter(|_| link.failures == 0 || link.failures.is_power_of_two()) {
            tracing::warn!(peer = id.0.0, lane = ?id.1, "a link broke: {trouble}");
        }
        (link.route, link.outbox) = Default::default();
        link.lossy &= !self.conditions.reaches(id.0);
        link.no_dial_before = now + link.redial_pause();
        link.failures = link.failures.wrapping_add(1);
        self.traffic.links_broken += 1;
        self.events.push(Event::Broken(id.0, id.1));
    }
}

/// Binds one of a node's addresses. A host name other than `localhost` stands for every interface, because on
/// the machine itself such a name often resolves to loopback.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let is_name = host_of(address).is_some_and(|host| host != "localhost" && host.parse::<IpAddr>().is_err());
    let listener = match address.rsplit_once(':') {
        Some((_, port)) if is_name => TcpListener::bind(format!("0.0.0.0:{port}"))?,
        _ => TcpListener::bind(address)?,
    };
    socket2::SockRef::from(&listener).listen(transport::BACKLOG)?;
    Ok(listener)
}

fn listen_for_peers(address: &str, local_sockets: bool, epoll: &Epoll) -> io::Result<Vec<socket2::Socket>> {
    let mut listeners = vec![listen(address)?.into()];
    // Without it, neighbours come by TCP like everyone else.
    listeners.extend(local_sockets.then(|| transport::listen_for_neighbours(address).ok()).flatten());
    for (token, listener) in (LISTENER..).zip(&listeners) {
        listener.set_nonblocking(true)?;
        epoll.add(listener, token, READABLE)?;
    }
    Ok(listeners)
}
