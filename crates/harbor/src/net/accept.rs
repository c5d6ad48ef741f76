//! Listening for peers, and limiting the callers that have not yet said who they are.

use super::{LISTENER, Net, NetTimer, transport};
use crate::config::host_of;
use crate::os::{Epoll, READABLE, Readiness};
use harbor_core::Time;
use socket2::{Domain, Socket, Type};
use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::time::{Duration, Instant};

const ACCEPT_AT_ONCE: usize = 64;
/// How long callers are left in the kernel's queue when the process has no descriptor for them.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A port that was just closed stays taken while a child of its process has a copy, between `fork` and `exec`.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);

impl Net {
    #[cold]
    pub(super) fn accept(&mut self, now: Time, listener: usize) {
        crate::os::fill_standard_streams();
        for _ in 0..ACCEPT_AT_ONCE {
            let Some(listener) = self.listeners.get(listener) else { return };
            match listener.accept().map(|(stream, from)| (self.open(now, stream, None), from)) {
                Ok((Ok(token), from)) => self.unidentified.insert(token, from.as_socket()),
                Ok((Err(_), _)) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    tracing::warn!("cannot accept a peer: {error}");
                    self.timers.push(Reverse((now + ACCEPT_PAUSE, NetTimer::Listen)));
                    return self.set_listening(false);
                }
            }
            // A newcomer always gets in, or idle connections could keep every peer out.
            if self.unidentified.count() > self.most_unidentified
                && let Some(token) = self.unidentified.next_to_go()
            {
                self.close_if_silent(now, token);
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

/// Binds one of a node's addresses. A host name other than `localhost` stands for every interface, in IPv4 and IPv6,
/// because on the machine itself such a name often resolves to loopback.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let is_name = host_of(address).is_some_and(|host| host != "localhost" && host.parse::<IpAddr>().is_err());
    let bind = || match address.rsplit_once(':').and_then(|(_, port)| port.parse().ok()) {
        Some(port) if is_name => bind_everywhere(port),
        _ => TcpListener::bind(address).map(Socket::from),
    };
    let start = Instant::now();
    let listener = loop {
        match bind() {
            Err(error) if error.kind() == ErrorKind::AddrInUse && start.elapsed() < BIND_TIMEOUT => {
                std::thread::sleep(BIND_TIMEOUT / 100)
            }
            bound => break bound?,
        }
    };
    listener.listen(transport::BACKLOG)?;
    Ok(listener.into())
}

fn bind_everywhere(port: u16) -> io::Result<Socket> {
    let (socket, everywhere) = match Socket::new(Domain::IPV6, Type::STREAM, None) {
        Ok(socket) => socket.set_only_v6(false).map(|()| (socket, IpAddr::from(Ipv6Addr::UNSPECIFIED)))?,
        // A kernel may be booted without IPv6.
        Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {
            (Socket::new(Domain::IPV4, Type::STREAM, None)?, Ipv4Addr::UNSPECIFIED.into())
        }
        Err(error) => return Err(error),
    };
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::new(everywhere, port).into())?;
    Ok(socket)
}

pub(super) fn listen_for_peers(address: &str, local_sockets: bool, epoll: &Epoll) -> io::Result<Vec<Socket>> {
    let mut listeners = vec![listen(address)?.into()];
    // Without it, peers on this machine come by TCP like everyone else.
    listeners.extend(local_sockets.then(|| transport::listen_local(address).ok()).flatten());
    for (token, listener) in (LISTENER..).zip(&listeners) {
        listener.set_nonblocking(true)?;
        epoll.add(listener, token, READABLE)?;
    }
    Ok(listeners)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::socket::Socket;
    use std::net::TcpStream;

    #[test]
    fn a_host_name_is_served_in_each_family_that_the_machine_has() {
        let listener = listen("quay-0:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for loopback in ["127.0.0.2", "::1"].into_iter().filter(|&ip| TcpListener::bind((ip, 0)).is_ok()) {
            let caller = TcpStream::connect((loopback, port)).unwrap();
            let called = Socket::new(listener.accept().unwrap().0.into(), None, None).unwrap();
            assert_eq!(called.remote(), caller.local_addr().ok());
            assert!(called.is_within_this_machine(), "{loopback}");
        }
    }
}
