//! A client's socket, with or without TLS.
//!
//! Many clients write a whole pipeline before they read any reply. If we blocked on writing, and so
//! stopped reading, both sides would wait for ever. So replies are buffered, up to a limit, and sent
//! while we wait for more input.

use crate::allowance::Allowance;
use crate::host::Output;
use crate::limits;
use harbor::tls::rustls::{ServerConfig, ServerConnection};
use rustix::net::sockopt;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// One read, at most.
pub const CHUNK: usize = 16 << 10;

/// Writing to it buffers a reply.
pub struct Socket<'a> {
    stream: &'a TcpStream,
    /// Tells of each change once. So we read and write until the socket says no more, and only then wait.
    events: AsyncFd<BorrowedFd<'a>>,
    may_have_input: bool,
    tls: Option<Box<ServerConnection>>,
    unsent: VecDeque<u8>,
    allowance: Allowance,
    traffic: usize,
}

impl<'a> Socket<'a> {
    pub fn new(
        stream: &'a TcpStream,
        tls: Option<Arc<ServerConfig>>,
        allowance: Allowance,
    ) -> io::Result<Socket<'a>> {
        stream.set_nodelay(true)?;
        // A client whose machine died must not keep its slot, or wait for an item that would then be lost.
        sockopt::set_socket_keepalive(stream, true)?;
        sockopt::set_tcp_keepidle(stream, limits::SILENCE)?;
        sockopt::set_tcp_keepintvl(stream, limits::SILENCE / 3)?;
        sockopt::set_tcp_keepcnt(stream, 3)?;
        let tls = tls.map(ServerConnection::new).transpose().map_err(io::Error::other)?.map(Box::new);
        // SAFETY: a borrowed descriptor stays open for as long as the borrow.
        let events = unsafe { AsyncFd::register(stream.as_fd()) }?;
        Ok(Socket {
            stream,
            events,
            may_have_input: false,
            tls,
            unsent: VecDeque::new(),
            allowance,
            traffic: 0,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// The bytes that have come off the wire, and those of all replies.
    pub fn traffic(&self) -> usize {
        self.traffic
    }

    pub fn has_more(&self) -> bool {
        self.may_have_input
    }

    /// Waits for input, sending replies meanwhile, and then does as [`Socket::read_some`].
    pub async fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        // A client that never stops sending must not keep the thread.
        tokio::task::coop::consume_budget().await;
        loop {
            self.send_some()?;
            if self.may_have_input {
                return self.read_some(input);
            }
            self.wait(self.interest()).await?;
        }
    }

    /// Appends what one read yields, which may be nothing. False if the client has finished.
    pub fn read_some(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        let before = input.len();
        match self.read_once(input) {
            Ok(count) => {
                self.traffic += count;
                // A short read has emptied the socket, but TLS does not say how much it asked for.
                self.may_have_input = self.tls.is_some() || count == 0 || count >= CHUNK;
                Ok(count > 0 || input.len() > before)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.may_have_input = false;
                Ok(true)
            }
            Err(error) => Err(error),
        }
    }

    pub async fn close(mut self) -> io::Result<()> {
        self.send_until(|socket| !socket.owes()).await?;
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.send_until(|socket| !socket.owes()).await
    }

    /// Returns how many bytes came off the wire.
    fn read_once(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            let mut chunk = [MaybeUninit::uninit(); CHUNK];
            let (bytes, _) = rustix::io::read(self.stream, &mut chunk)?;
            input.extend_from_slice(bytes);
            return Ok(bytes.len());
        };
        let count = tls.read_tls(&mut self.stream)?;
        let state = tls.process_new_packets().map_err(|error| {
            // The alert that says why.
            let _ = tls.write_tls(&mut self.stream);
            io::Error::other(error)
        })?;
        tls.reader().take(state.plaintext_bytes_to_read() as u64).read_to_end(input)?;
        Ok(if state.peer_has_closed() { 0 } else { count })
    }

    fn owes(&self) -> bool {
        !self.unsent.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    fn interest(&self) -> Interest {
        if self.owes() { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE }
    }

    /// Sends what the socket will take now.
    fn send_some(&mut self) -> io::Result<()> {
        while self.owes() {
            let sent = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.stream).map(|_| 0),
                Some(tls) => tls.writer().write(self.unsent.as_slices().0),
                None => self.stream.write(self.unsent.as_slices().0),
            };
            match sent {
                Ok(count) => drop(self.unsent.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        if self.unsent.is_empty() {
            self.unsent.clear();
            self.unsent.shrink_to(CHUNK);
        }
        self.allowance.resize(self.unsent.len())
    }

    async fn send_until(&mut self, done: impl Fn(&Self) -> bool) -> io::Result<()> {
        let deadline = tokio::time::Instant::now() + limits::UNSENT_TIME;
        loop {
            self.send_some()?;
            if done(self) {
                return Ok(());
            }
            tokio::time::timeout_at(deadline, self.wait(Interest::WRITABLE)).await??;
        }
    }

    /// Waits for a change, and returns whether the client has closed its end.
    async fn wait(&mut self, interest: Interest) -> io::Result<bool> {
        let mut change = self.events.ready(interest).await?;
        let ready = change.ready();
        change.clear_ready();
        self.may_have_input |= ready.is_readable();
        Ok(ready.is_read_closed())
    }
}

impl Output for Socket<'_> {
    async fn has_room(&mut self) -> io::Result<()> {
        tokio::task::coop::consume_budget().await;
        if self.unsent.len() < limits::UNSENT_BYTES {
            return Ok(());
        }
        self.send_until(|socket| socket.unsent.len() < limits::UNSENT_BYTES).await
    }

    async fn has_hung_up(&mut self) {
        while self.send_some().is_ok() && matches!(self.wait(self.interest()).await, Ok(false)) {}
    }
}

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let before = self.unsent.len();
        self.unsent.extend(bytes);
        self.traffic += bytes.len();
        if self.unsent.len() / (4 * CHUNK) > before / (4 * CHUNK) {
            self.send_some()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.send_some()
    }
}
