//! Listening for peers, and limiting the callers that have not yet said who they are.

use super::{LISTENER, Net, NetTimer, transport};
use crate::config::host_of;
use crate::os::{Epoll, READABLE, Readiness};
use harbor_core::Time;
use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpListener};
use std::time::{Duration, Instant};

const ACCEPT_AT_ONCE: usize = 64;
/// How long callers are left in the kernel's queue when the process has no descriptor for them.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A port that was just closed stays taken while a child of its process has a copy, between `fork` and `exec`.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);

impl Net {
    pub(super) fn accept(&mut self, now: Time, listener: usize) {
        crate::os::fill_standard_streams();
        for _ in 0..ACCEPT_AT_ONCE {
            let Some(listener) = self.listeners.get(listener) else { return };
            match listener.accept().map(|(stream, _)| self.open(now, stream, None)) {
                Ok(opened) => self.unidentified.extend(opened),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    tracing::warn!("cannot accept a peer: {error}");
                    self.timers.push(Reverse((now + ACCEPT_PAUSE, NetTimer::Listen)));
                    return self.set_listening(false);
                }
            }
            // A newcomer always gets in, or idle connections could keep every peer out.
            if self.unidentified.len() > self.most_unidentified
                && let Some(&oldest) = self.unidentified.first()
            {
                self.close_if_silent(now, oldest);
            }
        }
    }

    pub(super) fn set_listening(&self, on: bool) {
        for (token, listener) in (LISTENER..).zip(&self.listeners) {
            self.epoll
                .modify(listener, token, if on { READABLE } else { Readiness::empty() })
                .expect("it is registered");
        }
    }
}

/// Binds one of a node's addresses. A host name other than `localhost` stands for every interface, because on
/// the machine itself such a name often resolves to loopback.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let is_name = host_of(address).is_some_and(|host| host != "localhost" && host.parse::<IpAddr>().is_err());
    let address = match address.rsplit_once(':') {
        Some((_, port)) if is_name => &format!("0.0.0.0:{port}"),
        _ => address,
    };
    let start = Instant::now();
    let listener = loop {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && start.elapsed() < BIND_TIMEOUT => {
                std::thread::sleep(BIND_TIMEOUT / 100)
            }
            bound => break bound?,
        }
    };
    socket2::SockRef::from(&listener).listen(transport::BACKLOG)?;
    Ok(listener)
}

pub(super) fn listen_for_peers(
    address: &str,
    local_sockets: bool,
    epoll: &Epoll,
) -> io::Result<Vec<socket2::Socket>> {
    let mut listeners = vec![listen(address)?.into()];
    // Without it, peers on this machine come by TCP like everyone else.
    listeners.extend(local_sockets.then(|| transport::listen_local(address).ok()).flatten());
    for (token, listener) in (LISTENER..).zip(&listeners) {
        listener.set_nonblocking(true)?;
        epoll.add(listener, token, READABLE)?;
    }
    Ok(listeners)
}
