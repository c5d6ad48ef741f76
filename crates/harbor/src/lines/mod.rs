//! Lines: the connections between guests and members, at either end.
//!
//! | part | owns |
//! |---|---|
//! | [`url`] | (no state) where a guest connects, and as whom |
//! | [`hello`] | (no state) a line's first two frames: the password, and what a guest must know of its cluster |
//! | [`dialer`] | which address a guest tries next |
//!
//! A line is opened on another thread, which does the handshakes of TLS and of Harbor. Only then does the event loop
//! adopt it. So a stranger never costs that loop anything.

mod dialer;
pub(crate) mod hello;
pub(crate) mod passes;
mod url;

pub(crate) use dialer::Dialer;
pub(crate) use url::Url;

use crate::net::{Socket, frame};
use crate::os::{Epoll, READABLE, Readiness, WRITABLE};
use crate::users::Login;
use harbor_core::line::{Frame, LineId, Rights};
use harbor_core::settings::Limits;
use harbor_core::{NodeId, wire};
use rustc_hash::FxHashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

/// This token and all higher ones are lines'.
pub(crate) const FIRST_TOKEN: u64 = 1 << 62;
const READ_AT_ONCE: usize = 64 << 10;
const MAX_FRAME: usize = Limits::frame_bytes(Limits::USUAL_WINDOW_BYTES);
/// What one line's buffers may hold. When all together hold more than the second, the fullest line is cut.
const MOST_BUFFERED: usize = Limits::queue_bytes(Limits::USUAL_WINDOW_BYTES);
const MOST_BUFFERED_IN_ALL: usize = 8 * MOST_BUFFERED;
/// An empty buffer keeps no more room than this.
const KEPT_ROOM: usize = 16 << 10;

pub(crate) struct Lines {
    epoll: Arc<Epoll>,
    open: FxHashMap<LineId, Line>,
    last_accepted: u64,
    unflushed: Vec<LineId>,
    buffered: usize,
    scratch: Vec<u8>,
    /// `None`: the line has closed.
    pub events: Vec<(LineId, Option<Frame>)>,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// A connection whose handshakes are done.
pub(crate) struct Opened {
    pub socket: Socket,
    pub far_end: FarEnd,
}

pub(crate) enum FarEnd {
    Member(NodeId),
    Guest(Caller),
}

pub(crate) struct Caller {
    /// `None` in a cluster that has no users.
    pub login: Option<Login>,
    pub rights: Rights,
    pub address: SocketAddr,
    pub since: Instant,
    /// The port counts these, to know how many descriptors its guests have.
    pub _pass: Arc<()>,
}

impl Caller {
    pub fn user(&self) -> &str {
        self.login.as_ref().map_or("", |login| &login.user.name)
    }
}

struct Line {
    socket: Socket,
    far_end: FarEnd,
    /// The start of a frame.
    backlog: Vec<u8>,
    outgoing: Vec<u8>,
    written: usize,
    /// The size of both buffers, as it is counted in [`Lines::buffered`].
    counted: usize,
    is_blocked: bool,
}

impl Lines {
    pub fn new(epoll: Arc<Epoll>) -> Lines {
        let (open, unflushed, scratch, events) = Default::default();
        Lines {
            epoll,
            open,
            last_accepted: 0,
            unflushed,
            buffered: 0,
            scratch,
            events,
            bytes_sent: 0,
            bytes_received: 0,
        }
    }

    /// For a line that a guest has opened to this node.
    pub fn next_id(&mut self) -> LineId {
        self.last_accepted += 1;
        LineId(self.last_accepted)
    }

    pub fn adopt(&mut self, id: LineId, Opened { socket, far_end }: Opened) {
        if self.epoll.add(&socket, FIRST_TOKEN + id.0, READABLE).is_err() {
            return self.events.push((id, None));
        }
        self.scratch.resize(READ_AT_ONCE, 0);
        let (backlog, outgoing) = Default::default();
        self.open.insert(
            id,
            Line { socket, far_end, backlog, outgoing, written: 0, counted: 0, is_blocked: false },
        );
        // The users may have changed since its password was checked.
        self.cut_if_shut_out(id);
    }

    pub fn cut_former_users(&mut self) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|id| self.cut_if_shut_out(id));
    }

    fn cut_if_shut_out(&mut self, id: LineId) {
        if self.caller(id).and_then(|caller| caller.login.as_ref()).is_some_and(|login| !login.holds()) {
            self.cut(id);
        }
    }

    pub fn ready(&mut self, token: u64, readiness: Readiness) {
        let id = LineId(token - FIRST_TOKEN);
        let read = if readiness == WRITABLE { Ok(()) } else { self.read(id) };
        let result = read.and_then(|()| if readiness.contains(WRITABLE) { self.write(id) } else { Ok(()) });
        self.review(id, result);
    }

    /// Queues a frame for the next [`Lines::flush`].
    pub fn send(&mut self, id: LineId, frame: &Frame) {
        let Some(line) = self.open.get_mut(&id) else { return };
        if line.outgoing.is_empty() {
            self.unflushed.push(id);
        }
        let start = line.outgoing.len();
        line.outgoing.extend([0; frame::HEADER]);
        wire::append(&mut line.outgoing, frame);
        let result = frame::seal(&mut line.outgoing[start..], &[], MAX_FRAME).map_err(io::Error::other);
        self.review(id, result);
    }

    /// One write for each line that has something to say.
    #[inline]
    pub fn flush(&mut self) {
        while let Some(id) = self.unflushed.pop() {
            let result = self.write(id);
            self.review(id, result);
        }
    }

    /// What is queued goes first, if the socket has room. It is no event.
    pub fn close(&mut self, id: LineId) {
        _ = self.write(id);
        if let Some(line) = self.open.remove(&id) {
            self.buffered -= line.counted;
            // A forked child may have a copy, and then closing would do neither.
            _ = self.epoll.remove(&line.socket);
            _ = rustix::net::shutdown(&line.socket, rustix::net::Shutdown::Both);
        }
    }

    /// Closes a line as if it had broken.
    pub fn cut(&mut self, id: LineId) {
        self.close(id);
        self.events.push((id, None));
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn caller(&self, id: LineId) -> Option<&Caller> {
        if let FarEnd::Guest(caller) = &self.open.get(&id)?.far_end { Some(caller) } else { None }
    }

    fn read(&mut self, id: LineId) -> io::Result<()> {
        let Some(line) = self.open.get_mut(&id) else { return Ok(()) };
        let fresh =
            line.socket.read(&mut self.scratch, &mut line.backlog)?.map(|count| &self.scratch[..count]);
        let (bytes, mut used) = (fresh.unwrap_or(&line.backlog), 0);
        while let Some(payload) = frame::decode(&bytes[used..], MAX_FRAME).map_err(io::Error::other)? {
            self.events.push((id, Some(wire::read(payload).map_err(io::Error::other)?)));
            used += frame::HEADER + payload.len();
        }
        self.events.extend((used == 0).then(|| (id, Some(Frame::unfinished()))));
        self.bytes_received += used as u64;
        match fresh {
            Some(fresh) => line.backlog.extend_from_slice(&fresh[used..]),
            None => drop_front(&mut line.backlog, used),
        }
        Ok(())
    }

    fn write(&mut self, id: LineId) -> io::Result<()> {
        let Some(line) = self.open.get_mut(&id) else { return Ok(()) };
        let (taken, is_blocked) = line.socket.write(&line.outgoing[line.written..])?;
        self.bytes_sent += taken as u64;
        line.written += taken;
        if line.written >= line.outgoing.len() / 2 {
            drop_front(&mut line.outgoing, std::mem::take(&mut line.written));
        }
        if std::mem::replace(&mut line.is_blocked, is_blocked) != is_blocked {
            let interest = if is_blocked { READABLE | WRITABLE } else { READABLE };
            self.epoll.modify(&line.socket, FIRST_TOKEN + id.0, interest)?;
        }
        Ok(())
    }

    /// Cuts a line that has failed, or that holds too much.
    fn review(&mut self, id: LineId, result: io::Result<()>) {
        let Some(line) = self.open.get_mut(&id) else { return };
        let bytes = line.backlog.len() + line.outgoing.len();
        self.buffered = self.buffered + bytes - std::mem::replace(&mut line.counted, bytes);
        if result.is_err() || bytes > MOST_BUFFERED {
            self.cut(id);
        }
        while self.buffered > MOST_BUFFERED_IN_ALL
            && let Some((&fullest, _)) = self.open.iter().max_by_key(|(_, line)| line.counted)
        {
            self.cut(fullest);
        }
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|id| self.close(id));
    }
}

fn drop_front(buffer: &mut Vec<u8>, bytes: usize) {
    if bytes > 0 {
        buffer.drain(..bytes);
        buffer.shrink_to(KEPT_ROOM.max(buffer.len() * 2));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn buffers_stay_within_their_bounds_though_each_newcomer_takes_only_an_even_share() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut lines = Lines::new(Arc::new(Epoll::new().unwrap()));
        for number in 0..20 {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (id, socket) = (lines.next_id(), Socket::adopt(stream.into(), None).unwrap());
            lines.adopt(id, Opened { socket, far_end: FarEnd::Member(NodeId(0)) });
            let share = MOST_BUFFERED.min(MOST_BUFFERED_IN_ALL / lines.count());
            lines.open.get_mut(&id).unwrap().backlog = vec![0; share + usize::from(number == 0)];
            lines.review(id, Ok(()));
            assert!(lines.buffered <= MOST_BUFFERED_IN_ALL && lines.count() >= number.min(8));
            assert!(lines.count() <= number, "the first holds too much");
        }
    }
}
