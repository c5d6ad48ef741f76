//! From a connection's bytes to its frames, and from those to packets.

use super::connection::{Connection, Hangup};
use super::frame;
use super::greeting::MAX_GREETING;
use super::link::{LinkId, MAX_FRAME, PacketFrame, Token, resting_capacity};
use super::pipe::{BELL, PipeReader};
use super::socket::Passed;
use super::{Event, Net, READ_AT_ONCE};
use crate::os::{Events, READABLE};
use harbor_core::{Lane, Time};
use std::ops::Range;
use std::sync::Arc;

/// How a TLS server's answer to plain text begins. It is too short to be parsed as a frame.
const TLS_ALERT: [u8; 2] = [21, 3];

impl Net {
    pub(super) fn read(&mut self, now: Time, token: Token) {
        if let Err(hangup) = self.try_read(now, token) {
            self.close(now, token, hangup);
        }
    }

    /// Call it before each wait. If that will be short, peers need not ring for what can wait until then. Returns false if
    /// there must be no wait, since some may not have rung.
    pub fn promise_to_look(&mut self, is_soon: bool) -> bool {
        self.lookout.promise(is_soon)
    }

    /// Call it before a round of events. It adds the pipes whose bells have not rung, and fetches all side by side.
    pub fn expect(&mut self, events: &mut Events) {
        self.lookout.look(|bell| events.add(bell));
        let rung = events.iter().filter(|(token, _)| token & BELL != 0);
        let pipes = rung.filter_map(|(token, _)| self.connections.get(&(token ^ BELL))?.pipe.as_ref());
        pipes.for_each(PipeReader::prefetch);
    }

    pub(super) fn hear_bell(&mut self, now: Time, token: Token) {
        if let Err(hangup) = self.read_pipe(now, token) {
            self.close(now, token, hangup);
        }
    }

    /// Serves the frames that come before the socket's next.
    fn read_pipe(&mut self, now: Time, token: Token) -> Result<(), Hangup> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        let (Some(id), Some(pipe)) = (connection.greeted_link(), &mut connection.pipe) else { return Ok(()) };
        let frames = unshared(&mut self.piped, 0);
        frames.clear();
        pipe.read(frames)?;
        let (frames, mut used) = (self.piped.clone(), 0);
        while used < frames.len() {
            let payload = frame::decode_unchecked(&frames[used..], MAX_FRAME)?;
            let length =
                payload.ok_or_else(|| Hangup::Because("a frame in its pipe is not whole".into()))?.len();
            used += frame::HEADER + length;
            self.take_packet(now, token, id, &frames, used - length..used)?;
        }
        self.traffic.bytes_received += used as u64;
        Ok(())
    }

    /// One that cannot be taken up is never used.
    #[cold]
    fn take_offer(&mut self, token: Token) {
        if let Some(connection) = self.connections.get_mut(&token)
            && let Passed::Files(files) = std::mem::replace(&mut connection.socket.passed, Passed::Unwanted)
        {
            connection.pipe = PipeReader::accept(files, &self.epoll, token).ok();
            connection.pipe.iter().for_each(|pipe| self.lookout.add(token, pipe));
        }
    }

    /// One read only: `epoll` will tell of the rest, after other connections have had their turn.
    fn try_read(&mut self, now: Time, token: Token) -> Result<(), Hangup> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        let scratch = unshared(&mut self.scratch, READ_AT_ONCE);
        if connection.socket.is_handshaking() {
            let is_hello = connection.socket.awaits_hello();
            if let Some(step) = connection.socket.lend(scratch)? {
                connection.blocked = false;
                self.epoll.remove(&connection.socket)?;
                connection.socket.queued =
                    self.handshakes.run(token, connection.link.is_some(), is_hello, step);
            }
            return Ok(());
        }
        let mut backlog = std::mem::take(&mut connection.backlog);
        let read = connection.socket.read(scratch, &mut backlog);
        if read.is_err() && !connection.greeted && backlog.starts_with(&TLS_ALERT) {
            return Err(Hangup::Because("it expects TLS, and this node has no [tls] section".into()));
        }
        let (link, parsed) = (connection.greeted_link(), self.traffic.bytes_received);
        if read.is_err() {
            self.read_pipe(now, token)?;
        }
        let fresh = read.inspect_err(|error| self.note_error(now, token, error))?;
        self.take_input(now, token, fresh, backlog)?;
        #[cfg(feature = "faults")]
        let link = link.filter(|&(peer, _)| self.injector.reaches(peer));
        if let Some((peer, Lane::Data)) = link.filter(|_| self.traffic.bytes_received == parsed) {
            self.events.push(Event::Unfinished(peer));
        }
        Ok(())
    }

    #[cold]
    pub(super) fn end_handshake_step(&mut self, now: Time, token: Token) -> Result<(), Hangup> {
        let connection = self.connections.get_mut(&token).ok_or(Hangup::Quietly)?;
        let mut backlog = std::mem::take(&mut connection.backlog);
        connection.socket.take_back(&mut backlog)?;
        self.epoll.add(&connection.socket, token, READABLE)?;
        self.take_input(now, token, None, backlog)
    }

    /// Parses so many `fresh` bytes of the scratch buffer, or else the `backlog`, and keeps the rest.
    fn take_input(
        &mut self,
        now: Time,
        token: Token,
        fresh: Option<usize>,
        mut backlog: Vec<u8>,
    ) -> Result<(), Hangup> {
        if let Some(fresh) = fresh {
            let scratch = self.scratch.clone();
            let used = self.parse(now, token, &scratch, fresh)?;
            backlog.extend_from_slice(&scratch[used..fresh]);
        } else {
            self.parse_backlog(now, token, &mut backlog)?;
        }
        let connection = self.connections.get_mut(&token).ok_or(Hangup::Quietly)?;
        if !connection.greeted && connection.socket.handshake_is_too_long() {
            return Err(Hangup::Because("its TLS handshake is too long".into()));
        }
        connection.backlog = backlog;
        Ok(())
    }

    fn parse_backlog(&mut self, now: Time, token: Token, backlog: &mut Vec<u8>) -> Result<(), Hangup> {
        std::mem::swap(unshared(&mut self.joined, 0), backlog);
        let used = self.parse(now, token, &self.joined.clone(), self.joined.len())?;
        match Arc::get_mut(&mut self.joined) {
            // No packet needs it, so a caller that has not said who it is never gets another's buffer.
            Some(joined) => {
                std::mem::swap(joined, backlog);
                backlog.drain(..used);
            }
            None => self.joined[used..].clone_into(backlog),
        }
        if backlog.is_empty() {
            backlog.shrink_to(resting_capacity(self.connections.len()));
        }
        Ok(())
    }

    /// Serves all whole frames before `end`, and returns how many bytes they took.
    fn parse(&mut self, now: Time, token: Token, buffer: &Arc<Vec<u8>>, end: usize) -> Result<usize, Hangup> {
        let (bytes, mut used) = (&buffer[..end], 0);
        while let Some(connection) = self.connections.get(&token) {
            let (link, has_pipe) = (connection.greeted_link(), connection.pipe.is_some());
            // Only now, after these bytes were read, is all there that was sent before them.
            if has_pipe {
                self.read_pipe(now, token)?;
            }
            let frame = frame::decode(&bytes[used..], if link.is_some() { MAX_FRAME } else { MAX_GREETING });
            let Some(payload) = frame? else { break };
            used += frame::HEADER + payload.len();
            if has_pipe && let Some(Connection { pipe: Some(pipe), .. }) = self.connections.get_mut(&token) {
                pipe.by_socket += (frame::HEADER + payload.len()) as u64;
            }
            match link {
                Some(_) if payload.is_empty() => self.take_offer(token),
                Some(id) => self.take_packet(now, token, id, buffer, used - payload.len()..used)?,
                None => self.take_greeting(now, token, payload)?,
            }
        }
        self.traffic.bytes_received += used as u64;
        Ok(used)
    }

    #[cfg_attr(not(feature = "faults"), expect(unused_variables))]
    fn take_packet(
        &mut self,
        now: Time,
        token: Token,
        id: LinkId,
        buffer: &Arc<Vec<u8>>,
        payload: Range<usize>,
    ) -> Result<(), Hangup> {
        let link = self.links.entry(id).or_default();
        let packet = PacketFrame::read(buffer, payload.clone());
        let Some((sent_at, packet)) =
            packet.filter(|(_, packet)| packet.lane() == id.1 && link.receiving == Some(token))
        else {
            return Err(Hangup::Because("a packet is malformed".into()));
        };
        #[cfg(feature = "faults")]
        if self.injector.is_active() {
            let received = self.receive_with_injection(now, id, packet, payload.len(), sent_at);
            return received.map_err(|trouble| Hangup::Because(trouble.into()));
        }
        self.events.push(Event::Packet(id.0, packet));
        Ok(())
    }
}

/// If packets that have not been handled yet still share the buffer, a new one of that length takes its place.
fn unshared(buffer: &mut Arc<Vec<u8>>, length: usize) -> &mut Vec<u8> {
    if Arc::strong_count(buffer) > 1 {
        *buffer = Arc::new(vec![0; length]);
    }
    Arc::get_mut(buffer).expect("nobody else has it")
}
