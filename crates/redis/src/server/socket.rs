//! A client's socket, with or without TLS.
//!
//! Many clients write a whole pipeline before they read any reply. If we blocked on writing, and so
//! stopped reading, both sides would wait for ever. So replies are buffered, up to a limit, and sent
//! while we wait for more input.

use super::allowance::Allowance;
use crate::limits;
use harbor::tls::rustls::{ServerConfig, ServerConnection};
use rustix::event::{PollFd, PollFlags};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

const CHUNK: usize = 16 << 10;
/// What `receive` returns at most, give or take a chunk.
const GULP: usize = 1 << 20;

/// Writing to it buffers a reply.
pub struct Socket<'a> {
    stream: &'a TcpStream,
    tls: Option<Box<ServerConnection>>,
    unsent: VecDeque<u8>,
    allowance: Allowance,
}

impl<'a> Socket<'a> {
    pub fn new(
        stream: &'a TcpStream,
        tls: Option<Arc<ServerConfig>>,
        allowance: Allowance,
    ) -> io::Result<Socket<'a>> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        // A client whose machine died must not keep its place for ever.
        rustix::net::sockopt::set_socket_keepalive(stream, true)?;
        let tls = tls.map(ServerConnection::new).transpose().map_err(io::Error::other)?;
        Ok(Socket { stream, tls: tls.map(Box::new), unsent: VecDeque::new(), allowance })
    }

    /// Waits for input, sending replies meanwhile. It leaves `input` empty only if the client has finished.
    pub fn receive(&mut self, input: &mut Vec<u8>, deadline: Option<Instant>) -> io::Result<()> {
        input.clear();
        input.shrink_to(CHUNK);
        while input.is_empty() {
            self.send_some()?;
            self.wait(if self.owes() { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN }, deadline)?;
            while input.len() < GULP {
                match self.read_some(input) {
                    Ok(0) => return Ok(()),
                    Ok(CHUNK) => {}
                    Ok(_) if self.tls.is_some() => {}
                    Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                    _ => break,
                }
            }
        }
        Ok(())
    }

    pub fn close(mut self) -> io::Result<()> {
        self.flush()?;
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.flush()
    }

    /// Appends what has arrived, and returns how many bytes came off the wire.
    fn read_some(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            input.reserve(CHUNK);
            return Ok(rustix::io::read(self.stream, rustix::buffer::spare_capacity(input))?.min(CHUNK));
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

    fn send_until(&mut self, done: impl Fn(&Self) -> bool) -> io::Result<()> {
        let deadline = Instant::now() + limits::UNSENT_TIME;
        loop {
            self.send_some()?;
            if done(self) {
                return Ok(());
            }
            self.wait(PollFlags::OUT, Some(deadline))?;
        }
    }

    fn wait(&self, until: PollFlags, deadline: Option<Instant>) -> io::Result<()> {
        let left = deadline
            .map(|deadline| deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut));
        poll(&mut [PollFd::new(self.stream, until)], left.transpose()?)
    }
}

impl crate::host::Output for Socket<'_> {}

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let before = self.unsent.len();
        self.unsent.extend(bytes);
        if self.unsent.len() / (4 * CHUNK) > before / (4 * CHUNK) {
            self.send_until(|socket| socket.unsent.len() < limits::UNSENT_BYTES)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.send_until(|socket| !socket.owes())
    }
}

/// May return early.
pub fn poll(waiting: &mut [PollFd], at_most: Option<Duration>) -> io::Result<()> {
    match rustix::event::poll(waiting, at_most.and_then(|span| span.try_into().ok()).as_ref()) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}
