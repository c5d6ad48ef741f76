//! Making a link's connection: finding the peer's address, and choosing between a Unix socket and TCP.

use super::call::{CONNECT_LIMIT, connect_any};
use super::greeting::Place;
use super::link::{LinkId, Route};
use super::{Net, NetTimer, transport};
use crate::config::NodeConfig;
use harbor_core::views::Member;
use harbor_core::{Lane, NodeId, Time};
use std::cmp::Reverse;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// How long a hub waits for one with a lower id to dial first.
const GIVE_WAY: Duration = Duration::from_millis(25);

/// The answer to a look-up of a host name, on its way back to [`Net::resolved`].
pub(crate) enum Resolved {
    Addresses(LinkId, Vec<SocketAddr>),
    /// To the first of several addresses that answered.
    Connected(LinkId, io::Result<TcpStream>),
}

impl Net {
    /// Has the link dialled, unless it has a connection or is about to.
    pub(super) fn ensure_route<'a>(&mut self, id: LinkId, member: impl Fn(NodeId) -> Option<&'a Member>) {
        if self.links.get(&id).is_none_or(|link| link.route == Route::None) {
            self.plan_dial(id, member);
        }
    }

    #[cold]
    fn plan_dial<'a>(&mut self, id: LinkId, member: impl Fn(NodeId) -> Option<&'a Member>) {
        let link = self.links.entry(id).or_default();
        let (listed, filed) = (member(id.0).cloned(), self.config.node(id.0).ok().map(NodeConfig::member));
        let has_moved = |node| {
            let both = member(node).zip(self.config.node(node).ok());
            both.is_some_and(|(listed, filed)| filed.peer.as_ref() != Some(&listed.address))
        };
        let (we_moved, it_moved) = (has_moved(self.me.id), has_moved(id.0));
        // Either may be out of date, so failed dials take turns between the membership and the file.
        let goes_by_file = filed.is_some() && (we_moved && it_moved || !link.failures.is_multiple_of(2));
        link.may_lead_to_the_original = !goes_by_file && (it_moved || we_moved && filed.is_none());
        let member = if goes_by_file { filed } else { listed.or(filed) };
        link.place =
            member.as_ref().map_or(link.place, |member| Place { site: member.site, rack: member.rack });
        link.address = member.map(|member| member.address);
        link.route = Route::Waiting;
        self.timers.push(Reverse((link.no_dial_before, NetTimer::Dial(id))));
    }

    #[cold]
    pub(super) fn dial(&mut self, now: Time, id: LinkId) {
        let link = self.links.entry(id).or_default();
        if link.route != Route::Waiting || now < link.no_dial_before {
            return;
        }
        let Some(address) = link.address.take() else {
            return self.break_link(now, id, Some("its address is not known"));
        };
        if self.config.settings.local_sockets()
            && let Some(stream) = transport::dial_local(&address)
            && self.connect(now, id, stream).is_ok()
        {
            return;
        }
        let link = self.links.entry(id).or_default();
        if [self.me.id, id.0].iter().all(|node| self.hubs.contains(node))
            && id.1 == Lane::Data
            && id.0 < self.me.id
            && !std::mem::replace(&mut link.gave_way, true)
        {
            (link.address, link.no_dial_before) = (Some(address), now + GIVE_WAY);
            return self.timers.push(Reverse((link.no_dial_before, NetTimer::Dial(id))));
        }
        if let Ok(address) = address.parse() {
            return self.dialled(now, id, transport::dial(address));
        }
        link.route = Route::Resolving;
        let on_resolved = self.on_resolved.clone();
        self.resolver.look_up(address, move |found| on_resolved(Resolved::Addresses(id, found)));
    }

    fn connect(&mut self, now: Time, id: LinkId, stream: socket2::Socket) -> io::Result<()> {
        let token = self.open(now, stream, Some(id))?;
        self.links.entry(id).or_default().route = Route::Dialled(token);
        self.flush_later(id);
        Ok(())
    }

    fn dialled(&mut self, now: Time, id: LinkId, stream: io::Result<socket2::Socket>) {
        match stream.and_then(|stream| self.connect(now, id, stream)) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => self.break_link(now, id, None),
            Err(error) => self.break_link(now, id, Some(&format!("cannot dial it: {error}"))),
        }
    }

    pub fn resolved(&mut self, now: Time, answer: Resolved) {
        let (Resolved::Addresses(id, _) | Resolved::Connected(id, _)) = answer;
        if self.links.entry(id).or_default().route != Route::Resolving {
            return;
        }
        match answer {
            Resolved::Connected(_, stream) => self.dialled(now, id, stream.map(Into::into)),
            Resolved::Addresses(_, found) if found.len() == 1 => {
                self.dialled(now, id, transport::dial(found[0]))
            }
            Resolved::Addresses(_, found) => {
                let on_resolved = self.on_resolved.clone();
                self.resolver
                    .run(move || on_resolved(Resolved::Connected(id, connect_any(&found, CONNECT_LIMIT))));
            }
        }
    }
}
