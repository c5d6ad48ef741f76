//! The life of one connection: opened, greeted, read and written, closed.

use super::frame::BadFrame;
use super::greeting::{Challenge, Greeting, Hello, MAX_ADDRESS, filed_at};
use super::link::{LinkId, Outbox, Route, Token};
use super::outlet::{Loan, Outlet};
use super::pipe::{BELL, PipeReader};
use super::sender::Sender;
use super::socket::{Passed, Socket};
use super::{FIRST_CONNECTION, HANDSHAKES, LISTENER, Net, NetTimer, SENDER};
use crate::config::random_bytes;
use crate::os::{READABLE, Readiness, WRITABLE};
use harbor_core::{Lane, LinkPath, Time};
use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::time::Duration;

const GREETING_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct Connection {
    pub socket: Socket,
    /// Known from the start if we dialled, and otherwise from the greeting.
    pub link: Option<LinkId>,
    pub greeted: bool,
    /// What the other end's hello must answer, unless TLS or the kernel has authenticated it.
    our_challenge: Option<Challenge>,
    their_challenge: Option<Challenge>,
    /// What is left to write of our own greeting.
    preamble: Vec<u8>,
    /// The start of a frame whose end has not come.
    pub backlog: Vec<u8>,
    pub blocked: bool,
    outlet: Option<Outlet>,
    /// The one by which the other end sends.
    pub pipe: Option<PipeReader>,
}

impl Connection {
    /// `None` if the loop must write for itself.
    pub fn lend(&self, outbox: &mut Outbox) -> Option<Loan> {
        self.outlet.as_ref().filter(|_| !self.blocked)?.lend(outbox)
    }

    pub fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        lines.add(self);
        self.pipe.iter().for_each(|pipe| pipe.note_usual(lines));
        self.outlet.iter().for_each(|outlet| outlet.note_usual(lines));
    }

    /// Once the other end has said hello.
    pub fn greeted_link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.greeted)
    }

    /// Until that comes we cannot say hello, and so can send no packet.
    fn awaits_challenge(&self) -> bool {
        self.our_challenge.is_some() && self.their_challenge.is_none()
    }
}

/// Why a connection ends.
pub(super) enum Hangup {
    /// In the ordinary way of a peer that stops.
    Quietly,
    Because(String),
}

impl From<BadFrame> for Hangup {
    fn from(error: BadFrame) -> Hangup {
        Hangup::Because(error.to_string())
    }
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
        if token & BELL != 0 {
            return self.hear_bell(now, token ^ BELL);
        }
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
            outlet: None,
            pipe: None,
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
    pub(super) fn note_error(&mut self, now: Time, token: Token, error: &io::Error) {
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
        let link = connection.link.and_then(|id| Some((self.links.get_mut(&id)?, id)));
        if let Some((link, (peer, lane))) = link.filter(|(link, _)| link.route.connection() == Some(token))
            && connection.preamble.is_empty()
            && !connection.awaits_challenge()
        {
            let (socket, outlet) = (&mut connection.socket, &mut connection.outlet);
            if outlet.is_none() && connection.greeted && (self.holds_role || self.hubs.contains(&peer)) {
                *outlet = socket
                    .plain_writer()
                    .map(|writer| Outlet::new(writer, lane == Lane::Data && socket.is_local()));
            }
            let needs_small_segments = link.path.needs_small_segments(now, lane);
            socket.segment_bytes = needs_small_segments.then_some(LinkPath::SMALL_SEGMENT);
            match outlet {
                // A Unix socket has no segments, and its pipe must know of every byte.
                Some(outlet) if needs_small_segments && !socket.is_local() => {
                    outlet.take_back(&mut link.outbox)?
                }
                Some(outlet) => blocked = outlet.write(&mut link.outbox)?,
                None => {}
            }
            while !blocked && link.outbox.has_ready() {
                let taken;
                (taken, blocked) = connection.socket.write_pieces(&mut link.outbox.ready())?;
                if taken == 0 {
                    break;
                }
                link.outbox.consume(taken);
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

    #[cold]
    pub(super) fn take_greeting(&mut self, now: Time, token: Token, payload: &[u8]) -> Result<(), Hangup> {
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
        if id.1 == Lane::Data && connection.socket.is_plain() && connection.socket.is_local() {
            connection.socket.passed = Passed::Awaited;
        }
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
    pub(super) fn close(&mut self, now: Time, token: Token, hangup: Hangup) {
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
