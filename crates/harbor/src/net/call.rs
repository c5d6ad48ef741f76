//! Connecting to a host name. Members, guests and commands all do it this way.
//!
//! A name may have several addresses, of which some drop every packet. So each has only a head start on the next.

use super::transport;
use crate::os::Resolver;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

const HEAD_START: Duration = Duration::from_millis(100);
/// For callers that have no limit of their own, or do not wait on the thread that connects.
pub(super) const CONNECT_LIMIT: Duration = Duration::from_secs(4);

/// Blocks until one of the addresses answers, or the last has had `timeout`. The stream does not block.
pub(crate) fn connect_any(addresses: &[SocketAddr], timeout: Duration) -> io::Result<TcpStream> {
    let mut failure = io::Error::new(ErrorKind::NotFound, "its host name does not resolve");
    let (mut untried, mut calls, mut until) = (addresses.iter(), Vec::new(), Instant::now());
    loop {
        if (calls.is_empty() || Instant::now() >= until)
            && let Some(&next) = untried.next()
        {
            calls.extend(transport::dial(next).map_err(|error| failure = error));
            until = Instant::now() + if untried.len() == 0 { timeout } else { HEAD_START };
            continue;
        }
        if calls.is_empty() {
            return Err(failure);
        }
        let left = Timespec::try_from(until.saturating_duration_since(Instant::now())).ok();
        let mut polled = Vec::from_iter(calls.iter().map(|call| PollFd::new(call, PollFlags::OUT)));
        match poll(&mut polled, left.as_ref()) {
            Ok(0) if untried.len() == 0 => return Err(ErrorKind::TimedOut.into()),
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if let Some(ended) = polled.iter().position(|call| !call.revents().is_empty()) {
            let call = calls.remove(ended);
            match call.take_error()? {
                None => return Ok(call.into()),
                Some(error) => failure = error,
            }
        }
    }
}

/// Not on the runtime's few blocking threads: calls into the node need those, and its end waits for them.
pub(crate) async fn connect(resolver: &Resolver, address: &str) -> io::Result<tokio::net::TcpStream> {
    let (answer, found) = tokio::sync::oneshot::channel();
    resolver.look_up(address.to_owned(), move |found| _ = answer.send(found));
    let found = found.await.map_err(io::Error::other)?;
    if let [only] = found[..] {
        return tokio::net::TcpStream::connect(only).await;
    }
    let (answer, connected) = tokio::sync::oneshot::channel();
    resolver.run(move || _ = answer.send(connect_any(&found, CONNECT_LIMIT)));
    tokio::net::TcpStream::from_std(connected.await.map_err(io::Error::other)??)
}

#[cfg(test)]
mod tests {
    use super::*;
    use socket2::{Domain, Socket, Type};
    use std::net::TcpListener;

    #[test]
    fn addresses_that_refuse_or_stay_silent_are_passed_over() {
        let [silent, sound] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        rustix::net::listen(&silent, 0).unwrap();
        let [silent_at, sound_at] = [&silent, &sound].map(|port| port.local_addr().unwrap());
        let _fills_its_queue = TcpStream::connect(silent_at).unwrap();
        let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        closed.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let closed_at = closed.local_addr().unwrap().as_socket().unwrap();

        let stream = connect_any(&[silent_at, closed_at, sound_at], Duration::from_secs(3600)).unwrap();
        assert_eq!(stream.peer_addr().unwrap(), sound_at);
        let failure = |addresses: &[SocketAddr], timeout| connect_any(addresses, timeout).unwrap_err().kind();
        assert_eq!(failure(&[silent_at, closed_at], HEAD_START), ErrorKind::TimedOut);
        assert_eq!(failure(&[closed_at], CONNECT_LIMIT), ErrorKind::ConnectionRefused);
        assert_eq!(failure(&[], CONNECT_LIMIT), ErrorKind::NotFound);
    }
}
