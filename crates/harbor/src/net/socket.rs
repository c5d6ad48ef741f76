//! One TCP connection that never blocks, with or without TLS.

use crate::tls;
use harbor_core::NodeId;
use socket2::{Domain, SockRef, TcpKeepalive, Type};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

/// TCP doubles its wait after each loss, and so would sleep on long after a partition has healed.
/// A connection whose bytes stay unacknowledged for this long is given up, and dialled afresh.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(4);
/// Finds the connections of a machine that lost power while they were idle.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub(super) struct Socket {
    tcp: TcpStream,
    tls: Option<Box<rustls::Connection>>,
}

impl Socket {
    /// Starts to connect. The stream becomes writable once that has succeeded or failed.
    pub fn dial(address: SocketAddr) -> io::Result<TcpStream> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        // Our end's port may be the very one on which a stopped node will want to listen again.
        socket.set_reuse_address(true)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Ok(socket.into()),
        }
    }

    pub fn new(tcp: TcpStream, tls: Option<&tls::Mutual>, calling: Option<NodeId>) -> io::Result<Socket> {
        tcp.set_nonblocking(true)?;
        tcp.set_nodelay(true)?;
        // Our links carry bursts far below their capacity. BBR, a common default, spreads each burst out to the
        // rate that it has seen, and all but stops every ten seconds. Reno is the one that every user may pick.
        SockRef::from(&tcp).set_tcp_congestion(b"reno").ok();
        SockRef::from(&tcp).set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        let tls = tls.map(|tls| tls.session(calling)).transpose().map_err(io::Error::other)?;
        Ok(Socket { tcp, tls: tls.map(Box::new) })
    }

    /// Whether the other end may call itself node `id`.
    pub fn may_be(&self, id: NodeId) -> bool {
        self.tls
            .as_ref()
            .is_none_or(|session| tls::belongs_to(session.peer_certificates().unwrap_or_default(), id))
    }

    /// Reads once, and returns what is to be parsed. With no `backlog` and no TLS it stays in `scratch`,
    /// uncopied; otherwise it is added to `backlog`, and `None` is returned.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8], backlog: &mut Vec<u8>) -> io::Result<Option<&'a [u8]>> {
        let mut bytes: &[u8] = match unless_blocked(self.tcp.read(scratch))? {
            Some(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end")),
            count => &scratch[..count.unwrap_or(0)],
        };
        let Some(session) = &mut self.tls else {
            if backlog.is_empty() {
                return Ok(Some(bytes));
            }
            backlog.extend_from_slice(bytes);
            return Ok(None);
        };
        while !bytes.is_empty() {
            if session.read_tls(&mut bytes)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let state = session.process_new_packets().map_err(|error| {
                let _ = session.write_tls(&mut self.tcp); // The alert tells the other end why.
                io::Error::new(ErrorKind::InvalidData, format!("TLS: {error}"))
            })?;
            let start = backlog.len();
            backlog.resize(start + state.plaintext_bytes_to_read(), 0);
            session.reader().read_exact(&mut backlog[start..])?;
        }
        Ok(None)
    }

    /// Returns how many bytes it took, and whether it waits for the socket to become writable.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<(usize, bool)> {
        let Some(session) = &mut self.tls else {
            let taken =
                if bytes.is_empty() { 0 } else { unless_blocked(self.tcp.write(bytes))?.unwrap_or(0) };
            return Ok((taken, taken < bytes.len()));
        };
        let mut taken = 0;
        loop {
            if !session.is_handshaking() {
                taken += session.writer().write(&bytes[taken..])?;
            }
            if !session.wants_write() {
                return Ok((taken, false));
            }
            if unless_blocked(session.write_tls(&mut self.tcp))?.is_none() {
                return Ok((taken, true));
            }
        }
    }

    pub fn is_within_this_machine(&self) -> bool {
        let here = self.tcp.local_addr().map(|address| address.ip());
        self.remote()
            .is_some_and(|there| there.ip().is_loopback() || here.is_ok_and(|here| here == there.ip()))
    }

    pub fn remote(&self) -> Option<SocketAddr> {
        self.tcp.peer_addr().ok()
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.tcp.as_raw_fd()
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        result => result.map(Some),
    }
}
