//! A client's socket, with or without TLS.
//!
//! Many clients write a whole pipeline before they read any reply. If we blocked on writing, and so
//! stopped reading, both sides would wait for ever. So replies are buffered, up to a limit, and sent
//! while we wait for more input.
//!
//! Both ways, a connection that finds no room in the node's buffers [waits for it](super::room).

mod ahead;
mod backlog;
mod ending;
mod pauses;

use super::room::{Buffers, Room, Side};
use crate::host::{Ahead, Output};
use crate::limits;
use backlog::Backlog;
use futures_lite::future::or;
use harbor::tls::rustls::{ServerConfig, ServerConnection};
use harbor::tls::{HandshakeThreads, has_left};
use rustix::net::sockopt;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, timeout};

/// One read, at most.
pub const CHUNK: usize = 16 << 10;
/// How often a connection that holds much, or waits for room, looks whether anything is due.
const TICK: Duration = Duration::from_millis(500);
/// A client that has taken no reply for so long is not reading.
const READING_TIME: Duration = Duration::from_secs(2);

/// Writing to it buffers a reply.
pub struct Socket<'a> {
    stream: &'a TcpStream,
    /// Tells of each change once. So we read and write until the socket says no more, and only then wait.
    events: AsyncFd<BorrowedFd<'a>>,
    may_have_input: bool,
    tls: Option<Box<ServerConnection>>,
    handshakes: Option<&'a HandshakeThreads>,
    backlog: Backlog,
    unsent: VecDeque<u8>,
    /// A write has failed, so replies are thrown away. What the client has sent still runs.
    is_deaf: bool,
    /// When a reply was last sent, while it had the pass.
    sent_at: Option<Instant>,
    /// Read while a command waited, in pieces of one `CHUNK`.
    ahead: VecDeque<Vec<u8>>,
    /// What ended that, to be told after it.
    failure: Option<io::Error>,
    /// The bytes of input that the session holds, and those that were last handed out for it.
    held: usize,
    given: usize,
    /// Since when a pause in the input has been looked for.
    pause_wanted_at: Option<Instant>,
    room: Room,
    traffic: usize,
}

impl<'a> Socket<'a> {
    pub fn new(
        stream: &'a TcpStream,
        tls: Option<&'a (Arc<ServerConfig>, HandshakeThreads)>,
        buffers: &Arc<Buffers>,
    ) -> io::Result<Socket<'a>> {
        stream.set_nodelay(true)?;
        // A client whose machine died must not keep its slot, or wait for an item that would then be lost.
        sockopt::set_socket_keepalive(stream, true)?;
        sockopt::set_tcp_keepidle(stream, limits::SILENCE)?;
        sockopt::set_tcp_keepintvl(stream, limits::SILENCE / 3)?;
        sockopt::set_tcp_keepcnt(stream, 3)?;
        let handshakes = tls.map(|(_, handshakes)| handshakes);
        let tls = tls.map(|(config, _)| ServerConnection::new(config.clone()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Box::new);
        // SAFETY: a borrowed descriptor stays open for as long as the borrow.
        let events = unsafe { AsyncFd::register(stream.as_fd()) }?;
        Ok(Socket {
            stream,
            events,
            may_have_input: false,
            tls,
            handshakes,
            backlog: Backlog::new(),
            unsent: VecDeque::new(),
            is_deaf: false,
            sent_at: None,
            ahead: VecDeque::new(),
            failure: None,
            held: 0,
            given: 0,
            pause_wanted_at: None,
            room: buffers.room(),
            traffic: 0,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// How much TLS may have to read before it yields a byte: a whole record, and the start of the next.
    pub fn tls_read_ahead(&self) -> usize {
        if self.tls.as_ref().is_some_and(|tls| !tls.is_handshaking()) { 21 << 10 } else { 0 }
    }

    /// The bytes that have come off the wire, and those of all replies.
    pub fn traffic(&self) -> usize {
        self.traffic
    }

    /// Notes how much input the session holds.
    pub fn hold(&mut self, bytes: usize) {
        self.held = bytes;
    }

    /// Waits for input and for room, sending replies meanwhile. Then it appends what one read yields, which may be
    /// nothing. False if the client has finished.
    pub async fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        // A client that never stops sending must not keep the thread.
        tokio::task::coop::consume_budget().await;
        self.room.keep_pass(false);
        loop {
            self.send_some();
            if !self.has_more() {
                self.room.hold(Side::Input, self.held);
                self.wait_for_client(self.interest()).await?;
                continue;
            }
            let wanted = self.room_to_read(input);
            self.wait_for_room(Side::Input, |_| wanted).await?;
            return if self.is_handshaking() { self.shake_hands(input).await } else { self.read_some(input) };
        }
    }

    /// Appends what has arrived already, up to `most` in all, as far as there is room.
    pub fn receive_more(&mut self, input: &mut Vec<u8>, most: usize) -> io::Result<()> {
        while input.len() < most
            && self.has_more()
            && self.room.hold(Side::Input, self.room_to_read(input))
            && self.read_some(input)?
        {}
        Ok(())
    }

    fn has_more(&self) -> bool {
        self.may_have_input || !self.ahead.is_empty()
    }

    fn room_to_read(&self, input: &[u8]) -> usize {
        self.room_for(input.len() + CHUNK)
    }

    /// While its commands wait, a byte is held three times: as it was `given`, by the parser, and as part of a request.
    fn room_for(&self, given: usize) -> usize {
        self.held + self.ahead_bytes() + 3 * given
    }

    /// Waits for a change, or less long. Fails if the client stalls with more than it may keep.
    async fn wait_for_client(&mut self, interest: Interest) -> io::Result<()> {
        if !self.room.is_large() && !self.room.has_pass() {
            return self.wait(interest).await.map(drop);
        }
        let began = Instant::now();
        timeout(TICK, self.wait(interest)).await.unwrap_or(Ok(false))?;
        self.note_wait(began)
    }

    /// Waits until it may hold so many bytes, and sends replies meanwhile.
    async fn wait_for_room(&mut self, side: Side, bytes: impl Fn(&Self) -> usize) -> io::Result<()> {
        let mut place = None;
        while !self.room.may_hold(side, bytes(self)) {
            let (began, owes) = (Instant::now(), self.owes());
            let place = place.get_or_insert_with(|| self.room.join_line());
            let woken = room_or_writable(self.room.wait(side, place), &self.events, owes);
            timeout(TICK, woken).await.unwrap_or(Ok(()))?;
            if self.room.has_pass() {
                break;
            }
            self.send_some();
            // A client that is held back may read nothing until it has sent all.
            if self.owes() && self.arrived()? == 0 {
                self.note_wait(began)?;
            }
        }
        Ok(())
    }

    /// A pause of the node's own counts against nobody.
    fn note_wait(&mut self, began: Instant) -> io::Result<()> {
        self.room.note_wait(began.elapsed().min(TICK), self.unsent.len() >= limits::UNSENT_BYTES)
    }

    /// The bytes that wait in the kernel to be read.
    fn arrived(&self) -> io::Result<usize> {
        Ok(rustix::io::ioctl_fionread(self.stream)? as usize)
    }

    /// Reads once, and has another thread work out the step: a stranger's cryptography must not hold up the loop.
    async fn shake_hands(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        let (mut tls, handshakes) = self.tls.take().zip(self.handshakes).expect("only TLS has a handshake");
        let read = tls.read_tls(&mut self.stream);
        if read.is_ok() {
            let leaves = async {
                while !has_left(self.stream) && matches!(self.wait(Interest::READABLE).await, Ok(false)) {}
            };
            tls = handshakes.step(tls, leaves).await?;
        }
        self.tls = Some(tls);
        let before = input.len();
        let read = read.and_then(|count| self.decrypt(count, input));
        self.given = input.len();
        self.note_read(read, input.len() > before)
    }

    fn read_some(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        let is_open = match self.ahead.pop_front() {
            None => self.read_wire(input)?,
            Some(piece) => {
                input.extend(piece);
                trim(&mut self.ahead, 0);
                true
            }
        };
        self.given = input.len();
        Ok(is_open)
    }

    fn read_wire(&mut self, input: &mut Vec<u8>) -> io::Result<bool> {
        let before = input.len();
        let read = self.failure.take().map_or_else(|| self.read_once(input), Err);
        self.note_read(read, input.len() > before)
    }

    fn note_read(&mut self, read: io::Result<usize>, has_input: bool) -> io::Result<bool> {
        match read {
            Ok(count) => {
                self.traffic += count;
                self.room.note_moved(count);
                // A short read has emptied the socket, but TLS does not say how much it asked for.
                self.may_have_input = self.tls.is_some() || count == 0 || count >= CHUNK;
                Ok(count > 0 || has_input)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.may_have_input = false;
                Ok(true)
            }
            // The kernel tells of it only after all that came before.
            Err(error) if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns how many bytes came off the wire.
    fn read_once(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            let mut chunk = [MaybeUninit::uninit(); CHUNK];
            let (bytes, _) = rustix::io::read(self.stream, &mut chunk)?;
            input.extend_from_slice(bytes);
            return Ok(bytes.len());
        };
        let (before, count) =
            (input.len(), tls.read_tls(&mut self.stream.take(self.backlog.most_to_read()))?);
        let decrypted = self.decrypt(count, input);
        self.backlog.note_read(count, input.len() > before);
        decrypted
    }

    /// Returns the `count` of bytes that TLS has just read, or 0 if the client has finished.
    fn decrypt(&mut self, count: usize, input: &mut Vec<u8>) -> io::Result<usize> {
        let tls = self.tls.as_mut().expect("only TLS decrypts");
        let state = tls.process_new_packets().map_err(|error| {
            // The alert that says why.
            let _ = tls.write_tls(&mut self.stream);
            io::Error::other(error)
        })?;
        tls.reader().take(state.plaintext_bytes_to_read() as u64).read_to_end(input)?;
        Ok(if state.peer_has_closed() { 0 } else { count })
    }

    fn owes(&self) -> bool {
        !self.is_deaf && (!self.unsent.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.wants_write()))
    }

    /// Whether its commands must wait for the client to read. A pipeline that never ends would never give the pass back.
    /// So one that is in the way sends all that it has first, unless its client reads nothing until it has sent all.
    fn owes_too_much(&self) -> bool {
        let is_reading = self.sent_at.is_some_and(|at| at.elapsed() < READING_TIME);
        self.unsent.len() >= limits::UNSENT_BYTES
            || is_reading && !self.unsent.is_empty() && self.room.is_in_the_way()
    }

    fn interest(&self) -> Interest {
        if self.owes() { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE }
    }

    /// Sends what the socket will take now.
    fn send_some(&mut self) {
        while self.owes() {
            let sent = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.stream).map(|_| 0),
                Some(tls) => tls.writer().write(self.unsent.as_slices().0),
                None => self.stream.write(self.unsent.as_slices().0),
            };
            match sent {
                Ok(count) => {
                    self.unsent.drain(..count);
                    self.sent_at = self.room.has_pass().then(Instant::now);
                    self.room.note_moved(count);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => self.is_deaf = true,
            }
        }
        if self.is_deaf {
            self.unsent.clear();
        }
        trim(&mut self.unsent, CHUNK);
        // If there is no room, `has_room` waits for it.
        self.room.hold(Side::Output, self.unsent.capacity());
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
        while self.owes_too_much() {
            self.send_some();
            if self.owes_too_much() {
                self.wait_for_client(Interest::WRITABLE).await?;
            }
        }
        self.wait_for_room(Side::Output, |socket| socket.unsent.capacity()).await
    }

    fn keep_pass(&mut self) -> bool {
        self.room.keep_pass(true);
        self.room.has_pass()
    }

    async fn read_ahead(&mut self, held: usize, is_behind: &AtomicBool) -> Ahead {
        self.listen(held, is_behind).await.unwrap_or(Ahead::HungUp)
    }

    async fn catch_up(&mut self, held: usize) -> bool {
        self.read_to_the_present(held).await.unwrap_or(false)
    }

    async fn has_hung_up(&mut self) {
        self.send_some();
        while let Ok(false) = self.wait(self.interest()).await {
            self.send_some();
        }
    }

    fn has_input(&self) -> bool {
        !self.ahead.is_empty() || self.arrived().is_ok_and(|bytes| bytes > 0)
    }

    fn unread_bytes(&mut self) -> usize {
        let arrived = self.arrived().unwrap_or(0);
        let left = if self.tls.is_some() { self.decrypt_ahead(arrived) } else { arrived };
        self.ahead.iter().map(Vec::len).sum::<usize>() + left
    }

    fn last_request_age(&self) -> Option<Duration> {
        self.tls.is_some().then(|| self.backlog.last_request_age())
    }

    async fn has_paused(&mut self, patience: limits::Patience) -> bool {
        self.look_for_pause(patience).await
    }
}

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let before = self.unsent.len();
        self.unsent.extend(bytes);
        self.traffic += bytes.len();
        if self.unsent.len() / (4 * CHUNK) > before / (4 * CHUNK) {
            self.send_some();
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.send_some();
        Ok(())
    }
}

/// What the kernel has measured.
pub fn tcp_info(stream: &TcpStream) -> libc::tcp_info {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is all integers, and the kernel writes `size` bytes at most.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut size,
        );
        info
    }
}

/// A buffer is charged for its capacity, so it gives that back as it drains.
fn trim<T>(buffer: &mut VecDeque<T>, kept: usize) {
    if buffer.is_empty() {
        buffer.clear();
    }
    if buffer.capacity() > kept.max(4 * buffer.len()) {
        buffer.shrink_to(kept);
    }
}

/// Waits for `room`, or until more can be sent of what is owed.
async fn room_or_writable(
    room: impl Future<Output = ()>,
    events: &AsyncFd<BorrowedFd<'_>>,
    owes: bool,
) -> io::Result<()> {
    let writable = async {
        match owes {
            true => events.writable().await.map(|mut change| change.clear_ready()),
            false => std::future::pending().await,
        }
    };
    let room = async {
        room.await;
        Ok(())
    };
    or(room, writable).await
}
