//! The life of one connection: opened, greeted, read and written, closed.

use super::frame;
use super::greeting::{Challenge, Greeting, Hello, MAX_ADDRESS, MAX_GREETING, filed_at};
use super::link::{LinkId, MAX_FRAME, Outbox, PacketFrame, Route, Token, resting_capacity};
use super::sender::{Loan, Loans, Sender};
use super::socket::Socket;
use super::{Event, FIRST_CONNECTION, HANDSHAKES, LISTENER, Net, NetTimer, READ_AT_ONCE, SENDER};
use crate::config::random_bytes;
use crate::os::{READABLE, Readiness, WRITABLE};
use harbor_core::{Lane, LinkPath, Time};
use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// How a TLS server's answer to plain text begins. It is too short to be parsed as a frame.
const TLS_ALERT: [u8; 2] = [21, 3];

pub(super) struct Connection {
    pub socket: Socket,
    /// Known from the start if we dialled, and otherwise from the greeting.
    link: Option<LinkId>,
    greeted: bool,
    /// What the other end's hello must answer, unless TLS or the kernel has authenticated it.
    our_challenge: Option<Challenge>,
    their_challenge: Option<Challenge>,
    /// What is left to write of our own greeting.
    preamble: Vec<u8>,
    /// The start of a frame whose end has not come.
    backlog: Vec<u8>,
    pub blocked: bool,
    loan: Option<Loan>,
}

impl Connection {
    /// Returns how many bytes it has lent, or `None` if the loop must write for itself.
    pub fn lend(&mut self, token: Token, outbox: &mut Outbox, loans: &mut Loans) -> Option<usize> {
        if self.blocked || !self.greeted || !self.preamble.is_empty() {
            return None;
        }
        if self.loan.is_none() {
            self.loan = self.socket.plain_writer().map(Loan::new);
        }
        self.loan.as_ref()?.lend(token, outbox, loans)
    }

    /// Until that comes we cannot say hello, and so can send no packet.
    fn awaits_challenge(&self) -> bool {
        self.our_challenge.is_some() && self.their_challenge.is_none()
    }
}

/// Why a connection ends.
enum Hangup {
    /// In the ordinary way of a peer that stops.
    Quietly,
    Because(String),
}

impl From<io::Error> for Hangup {
    fn from(error: io::Error) -> Hangup {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        match error.kind() {
            BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof => Hangup::Quietly,
            _ => Hangup::Because(error.to_string()),
        }
    }
}

impl Net {
    /// Serves an event from `epoll`.
    pub fn ready(&mut self, now: Time, token: Token, readiness: Readiness) {
        if token == HANDSHAKES {
            for token in self.handshakes.take_done() {
                match self.end_handshake_step(now, token) {
                    Ok(()) => self.write(now, token),
                    Err(hangup) => self.close(now, token, hangup),
                }
            }
            return;
        }
        if token == SENDER {
            let unfinished = self.sender.as_ref().map(Sender::take_unfinished);
            return unfinished.into_iter().flatten().for_each(|token| self.write(now, token));
        }
        if token < FIRST_CONNECTION {
            return self.accept(now, (token - LISTENER) as usize);
        }
        if readiness != WRITABLE {
            self.read(now, token);
        }
        // A greeting, or a step of the TLS handshake, may have left something to say.
        let has_output = |connection: &Connection| !connection.greeted || !connection.preamble.is_empty();
        if readiness.contains(WRITABLE) || self.connections.get(&token).is_some_and(has_output) {
            self.write(now, token);
        }
    }

    pub(super) fn open(
        &mut self,
        now: Time,
        stream: socket2::Socket,
        dialled: Option<LinkId>,
    ) -> io::Result<Token> {
        let socket = Socket::new(stream, self.tls.as_ref(), dialled.map(|(peer, _)| peer))?;
        self.last_token += 1;
        let token = self.last_token;
        self.epoll.add(&socket, token, READABLE)?;
        let our_challenge = (!socket.is_authenticated()).then(random_bytes);
        let preamble = match (dialled, our_challenge) {
            (Some(_), Some(challenge)) => Greeting::Challenge(challenge).encode(),
            (Some(id), None) => self.hello(id, true, None),
            (None, _) => Vec::new(),
        };
        let connection = Connection {
            socket,
            link: dialled,
            greeted: false,
            our_challenge,
            their_challenge: None,
            preamble,
            backlog: Vec::new(),
            blocked: false,
            loan: None,
        };
        self.connections.insert(token, connection);
        self.timers.push(Reverse((now + GREETING_LIMIT, NetTimer::GreetingOverdue(token))));
        Ok(token)
    }

    fn hello(&mut self, (to, lane): LinkId, sending: bool, challenge: Option<Challenge>) -> Vec<u8> {
        self.last_token += 1;
        let guest = self.config.node(self.me.id).ok().and_then(|me| me.address_for_guests());
        let may_be_a_copy = self.links.get(&(to, lane)).is_some_and(|link| link.may_lead_to_the_original);
        let hello = Hello {
            speaker: self.me,
            to,
            lane,
            stream: sending.then_some(self.last_token),
            guest: guest.filter(|address| address.len() <= MAX_ADDRESS),
            only_if_filed_at: filed_at(&self.config, self.me.id).filter(|_| may_be_a_copy),
        };
        Greeting::signed(hello, &self.config.secret, challenge).encode()
    }

    pub(super) fn write(&mut self, now: Time, token: Token) {
        if let Err(error) = self.try_write(now, token) {
            self.note_error(now, token, &error);
            // The peer may have said why it hung up.
            self.read(now, token);
            self.close(now, token, error.into());
        }
    }

    #[cold]
    fn note_error(&mut self, now: Time, token: Token, error: &io::Error) {
        if let Some(&Connection { link: Some(id), greeted, .. }) = self.connections.get(&token)
            && error.kind() == ErrorKind::TimedOut
        {
            self.links.entry(id).or_default().path.note_timeout(now, greeted);
        }
    }

    fn try_write(&mut self, now: Time, token: Token) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        let (taken, mut blocked) = connection.socket.write(&connection.preamble)?;
        connection.preamble.drain(..taken);
        let link = connection.link.and_then(|id| Some((self.links.get_mut(&id)?, id.1)));
        if let Some((link, lane)) = link.filter(|(link, _)| link.route.connection() == Some(token))
            && connection.preamble.is_empty()
            && !connection.awaits_challenge()
        {
            if let Some(loan) = &connection.loan {
                self.traffic.bytes_sent -= loan.take_back(&mut link.outbox)? as u64;
            }
            connection.socket.segment_bytes =
                link.path.needs_small_segments(now, lane).then_some(LinkPath::SMALL_SEGMENT);
            while !blocked && link.outbox.has_ready() {
                let taken;
                (taken, blocked) = connection.socket.write_pieces(&mut link.outbox.ready())?;
                if taken == 0 {
                    break;
                }
                link.outbox.consume(taken);
                self.traffic.bytes_sent += taken as u64;
            }
        }
        if std::mem::replace(&mut connection.blocked, blocked) != blocked {
            self.epoll.modify(
                &connection.socket,
                token,
                if blocked { READABLE | WRITABLE } else { READABLE },
            )?;
        }
        if let Some(id) = connection.link.filter(|_| !connection.greeted)
            && connection.socket.is_handshaking()
            && connection.socket.is_connected()
        {
            self.note_handshake(id, true);
        }
        Ok(())
    }

    fn read(&mut self, now: Time, token: Token) {
        if let Err(hangup) = self.try_read(now, token) {
            self.close(now, token, hangup);
        }
    }

    /// One read only: `epoll` will tell of the rest, after other connections have had their turn.
    fn try_read(&mut self, now: Time, token: Token) -> Result<(), Hangup> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        let scratch = unshared(&mut self.scratch, READ_AT_ONCE);
        if connection.socket.is_handshaking() {
            if let Some(step) = connection.socket.lend(scratch)? {
                connection.blocked = false;
                self.epoll.remove(&connection.socket)?;
                self.handshakes.run(token, connection.link.is_some(), step);
            }
            return Ok(());
        }
        let mut backlog = std::mem::take(&mut connection.backlog);
        let read = connection.socket.read(scratch, &mut backlog);
        if read.is_err() && !connection.greeted && backlog.starts_with(&TLS_ALERT) {
            return Err(Hangup::Because("it expects TLS, and this node has no [tls] section".into()));
        }
        let (link, parsed) = (connection.link.filter(|_| connection.greeted), self.traffic.bytes_received);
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
    fn end_handshake_step(&mut self, now: Time, token: Token) -> Result<(), Hangup> {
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
            let link = connection.link.filter(|_| connection.greeted);
            let frame = frame::decode(&bytes[used..], if link.is_some() { MAX_FRAME } else { MAX_GREETING });
            let Some(payload) = frame.map_err(|error| Hangup::Because(error.to_string()))? else { break };
            used += frame::HEADER + payload.len();
            match link {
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

    #[cold]
    fn take_greeting(&mut self, now: Time, token: Token, payload: &[u8]) -> Result<(), Hangup> {
        let connection = self.connections.get_mut(&token).ok_or(Hangup::Quietly)?;
        let greeting = Greeting::decode(payload, &self.me, &self.config.secret, connection.our_challenge);
        let mut reason = match greeting {
            Ok(Greeting::Challenge(theirs)) if connection.awaits_challenge() => {
                return self.take_challenge(token, theirs);
            }
            Ok(Greeting::Challenge(_)) => "a greeting is out of turn".into(),
            Ok(Greeting::Hello(hello, _)) => match hello.speaker.id {
                peer if !connection.socket.may_be(peer) => {
                    format!("node {peer} showed another node's certificate")
                }
                peer if connection.link.is_some_and(|id| id != (peer, hello.lane)) => {
                    "the wrong node answered".into()
                }
                _ if connection.link.is_none() && hello.is_of_a_copy(&self.config) => format!(
                    "the files of nodes {} and {} lack each other's `peer` address; is one a copy of the cluster?",
                    self.me.id, hello.speaker.id
                ),
                _ => return self.take_hello(now, token, &hello),
            },
            Ok(Greeting::Refusal(reason)) | Err(reason) => reason,
        };
        // The reason may be a stranger's words, and is bound for a log.
        reason.retain(|letter| letter == ' ' || letter.is_ascii_graphic());
        reason.truncate(400);
        if connection.link.is_none() {
            let _ = connection.socket.write(&Greeting::Refusal(reason.clone()).encode());
        }
        Err(Hangup::Because(reason))
    }

    fn take_challenge(&mut self, token: Token, theirs: Challenge) -> Result<(), Hangup> {
        let connection = self.connections.get(&token).ok_or(Hangup::Quietly)?;
        let answer = match connection.link {
            Some(dialled) => self.hello(dialled, true, Some(theirs)),
            None => Greeting::Challenge(connection.our_challenge.ok_or(Hangup::Quietly)?).encode(),
        };
        let connection = self.connections.get_mut(&token).ok_or(Hangup::Quietly)?;
        connection.their_challenge = Some(theirs);
        connection.preamble.extend(answer);
        Ok(())
    }

    fn take_hello(&mut self, now: Time, token: Token, hello: &Hello) -> Result<(), Hangup> {
        let connection = self.connections.get(&token).ok_or(Hangup::Quietly)?;
        let challenge = connection.their_challenge;
        let id = (hello.speaker.id, hello.lane);
        let (dialled, same_machine) = (connection.link.is_some(), connection.socket.is_within_this_machine());
        self.note_stream(now, token, id, hello)?;
        if dialled {
            self.note_handshake(id, false);
        }
        let link = self.links.entry(id).or_default();
        link.missed_greeting = false;
        (link.place, link.same_machine, link.failures) = (hello.speaker.place, same_machine, 0);
        self.guest_addresses.extend(hello.guest.clone().map(|address| (id.0, address)));
        self.refusal.take_if(|(peer, _)| *peer == id.0);
        let adopted = !dialled && link.route.connection().is_none();
        if adopted {
            link.route = Route::Accepted(token);
        }
        let reply = if dialled { Vec::new() } else { self.hello(id, adopted, challenge) };
        let connection = self.connections.get_mut(&token).ok_or(Hangup::Quietly)?;
        (connection.link, connection.greeted) = (Some(id), true);
        connection.preamble.extend(reply);
        self.unidentified.remove(token);
        Ok(())
    }

    /// Makes sure that only the peer's latest choice of connection is listened to.
    fn note_stream(&mut self, now: Time, token: Token, id: LinkId, hello: &Hello) -> Result<(), Hangup> {
        let link = self.links.entry(id).or_default();
        let ours = link.route == Route::Dialled(token);
        let Some(stream) = hello.stream else { return if ours { Ok(()) } else { Err(Hangup::Quietly) } };
        let incarnation = hello.speaker.incarnation;
        if link.newest_stream.is_some_and(|(of, newest)| of == incarnation && stream <= newest) {
            return Err(Hangup::Quietly);
        }
        link.newest_stream = Some((incarnation, stream));
        if link.receiving.is_some() {
            // The peer has broken the link or restarted, and we had not heard.
            self.break_link(now, id, None);
            if ours {
                return Err(Hangup::Quietly);
            }
        }
        self.links.entry(id).or_default().receiving = Some(token);
        Ok(())
    }

    #[cold]
    pub(super) fn close_if_silent(&mut self, now: Time, token: Token) {
        // Perhaps it was this node that stood still.
        if self.connections.get(&token).is_some_and(|connection| !connection.greeted) {
            self.ready(now, token, READABLE);
        }
        if let Some(connection) = self.connections.get(&token).filter(|connection| !connection.greeted) {
            connection
                .link
                .into_iter()
                .for_each(|id| self.links.entry(id).or_default().missed_greeting = true);
            self.close(now, token, Hangup::Quietly);
        }
    }

    #[cold]
    fn close(&mut self, now: Time, token: Token, hangup: Hangup) {
        let Some(connection) = self.connections.remove(&token) else { return };
        let trouble = match hangup {
            Hangup::Quietly => None,
            Hangup::Because(trouble) => Some(trouble),
        };
        let Some(id) = connection.link else {
            self.unidentified.remove(token);
            if let Some(trouble) = trouble {
                self.callers_refused += 1;
                if self.callers_refused.is_power_of_two() {
                    tracing::warn!(from = ?connection.socket.remote(), so_far = self.callers_refused, "refused a caller: {trouble}");
                }
            }
            return;
        };
        self.break_link(now, id, trouble.as_deref());
        if let Some(trouble) = trouble.filter(|_| !connection.greeted) {
            self.refusal = Some((id.0, trouble));
        }
    }
}

/// If packets that have not been handled yet still share the buffer, a new one of that length takes its place.
fn unshared(buffer: &mut Arc<Vec<u8>>, length: usize) -> &mut Vec<u8> {
    if Arc::strong_count(buffer) > 1 {
        *buffer = Arc::new(vec![0; length]);
    }
    Arc::get_mut(buffer).expect("nobody else has it")
}
