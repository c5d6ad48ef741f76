//! How a guest opens a line. All of it blocks, so it has a thread of its own.
//!
//! A guest that reaches one member at that member's own address dials the hubs at theirs. Any other is behind a load
//! balancer or NAT. It keeps to the addresses of its URL, and whoever answers there pipes its line to the hub.

use super::hello::{self, GuestHello, MAX_WELCOME, Rebuff, Reply, Welcome};
use super::url::Url;
use super::{FarEnd, Opened};
use crate::config::{ClusterId, host_of};
use crate::error::{Error, Result};
use crate::net::{Socket, connect_any};
use crate::os::Resolver;
use crate::tls;
use harbor_core::NodeId;
use harbor_core::line::Rights;
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// For each step. It doubles with each round of the addresses in vain, so that a slow network will do in the end.
const FIRST_TIMEOUT: Duration = Duration::from_millis(750);
const MOST_DOUBLINGS: usize = 2;
/// One address may stand for several members, of which one is frozen.
const LEAST_ROUND: usize = 3;
/// A member that is cut off welcomes guests too. So a try has succeeded only if its line lasts this long.
const LASTING: Duration = Duration::from_secs(60);

pub(crate) struct Dialer {
    url: Url,
    tls: Option<Arc<ClientConfig>>,
    /// Counts the tries of the URL's addresses.
    turn: usize,
    /// In a row.
    timeouts: usize,
    /// Tries for any member that have failed in a row.
    misses: usize,
    /// Unless it has dialled since.
    welcomed_at: Option<Instant>,
    /// Whether it has ever reached a member at that member's own address.
    is_direct: bool,
    hubs: FxHashMap<NodeId, String>,
    /// Members that the URL lacks.
    others: Vec<(NodeId, String)>,
    /// A hub whose own address has just failed.
    out_of_reach: Option<NodeId>,
    /// The address that gave the last welcome, and the name in its certificate.
    last_welcome: Option<(String, String)>,
    resolver: Resolver,
    /// Whether a look-up may take as long as it likes. `None` until one has been too slow.
    waits_for_names: Option<bool>,
    /// As the last welcome said.
    pub may_write: Arc<AtomicBool>,
    /// That of the first welcome, with its hash keys. The same name may be founded again, with another secret.
    cluster: Option<(ClusterId, [[u8; 16]; 2])>,
}

impl Dialer {
    /// It tries the address in place `first` first, counted round and round.
    pub fn new(url: Url, first: usize) -> Result<Dialer> {
        let tls = url.tls.as_ref().map(|options| tls::connector_trusting(&options.ca)).transpose()?;
        let turn = first + url.addresses.len() - 1;
        Ok(Dialer {
            url,
            tls,
            turn,
            timeouts: 0,
            misses: 0,
            welcomed_at: None,
            is_direct: false,
            hubs: FxHashMap::default(),
            others: Vec::new(),
            out_of_reach: None,
            last_welcome: None,
            resolver: Resolver::new(),
            waits_for_names: None,
            may_write: Arc::default(),
            cluster: None,
        })
    }

    /// Tries every address, until one welcomes this guest or refuses its password.
    pub fn dial_first(&mut self) -> Result<(Opened, Welcome)> {
        let mut left = self.round();
        loop {
            match self.dial(None) {
                Err(Error::Io { .. }) if left > 1 => left -= 1,
                // No address is quick, so a slow name is better than none.
                Err(Error::Io { .. }) if self.waits_for_names == Some(false) => {
                    (self.waits_for_names, left) = (Some(true), self.url.addresses.len())
                }
                result => {
                    (self.waits_for_names, self.misses) = (None, 0);
                    return result;
                }
            }
        }
    }

    /// A member has named these, in answer to a knock. Any of them may be a hub.
    pub fn hear_of(&mut self, members: Vec<(NodeId, String)>) {
        if self.is_direct {
            self.note_others(&members);
            self.hubs.extend(members);
        }
    }

    fn note_others(&mut self, members: &[(NodeId, String)]) {
        // A member that has no view yet knows of none.
        if !members.is_empty() {
            self.others = members.into();
            self.others.retain(|(_, address)| !self.url.addresses.contains(address));
        }
    }

    /// The next address to try, and the name in its certificate.
    fn choose(&mut self, wants: Option<NodeId>) -> (String, String) {
        let own = |(member, address)| (address, tls::server_name(member).to_str().into_owned());
        if let Some(hub) = wants {
            if self.out_of_reach.take() == Some(hub)
                && let Some(pipe) = self.last_welcome.clone()
            {
                return pipe;
            }
            if let Some(direct) = self.hubs.remove_entry(&hub) {
                self.out_of_reach = Some(hub);
                return own(direct);
            }
        } else if let Some(beyond) = self.misses.checked_sub(self.url.addresses.len())
            // The URL keeps every other try, since a firewall may admit the guest nowhere else.
            && beyond.is_multiple_of(2)
            && !self.others.is_empty()
        {
            return own(self.others[beyond / 2 % self.others.len()].clone());
        }
        self.turn += 1;
        let address = self.url.addresses[self.turn % self.url.addresses.len()].clone();
        let given = self.url.tls.as_ref().and_then(|options| options.server_name.as_deref());
        let name = given.or(host_of(&address)).unwrap_or_default().to_owned();
        (address, name)
    }

    /// One try, for that member or for any.
    pub fn dial(&mut self, wants: Option<NodeId>) -> Result<(Opened, Welcome)> {
        if self.welcomed_at.take().is_some_and(|then| then.elapsed() >= LASTING) {
            self.misses = 0;
        }
        let (address, name) = self.choose(wants);
        self.misses += usize::from(wants.is_none());
        let result = self.open(&address, name.clone(), wants).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => {
                self.timeouts += 1;
                io::Error::new(ErrorKind::TimedOut, "it does not answer")
            }
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => io::Error::new(
                error.kind(),
                "it hung up (is it a guest port, and do both ends use TLS or neither?)",
            ),
            _ => error,
        });
        let cannot = Error::io(format!("cannot connect to {address}"));
        match result {
            Ok((socket, Ok(welcome))) => {
                self.out_of_reach.take_if(|hub| *hub == welcome.member);
                (self.welcomed_at, self.last_welcome) = (Some(Instant::now()), Some((address, name)));
                self.may_write.store(welcome.rights == Rights::ReadWrite, Relaxed);
                Ok((Opened { socket, far_end: FarEnd::Member(welcome.member) }, welcome))
            }
            Ok((_, Err(rebuff @ Rebuff::WrongPassword))) => {
                Err(Error::Config(format!("{address}: {rebuff}")))
            }
            Ok((_, Err(rebuff))) => Err(cannot(io::Error::other(rebuff))),
            Err(error) => Err(cannot(error)),
        }
    }

    fn round(&self) -> usize {
        self.url.addresses.len().max(LEAST_ROUND)
    }

    fn open(&mut self, address: &str, name: String, wants: Option<NodeId>) -> io::Result<(Socket, Reply)> {
        let timeout = FIRST_TIMEOUT * (1 << (self.timeouts / self.round()).min(MOST_DOUBLINGS));
        let (stream, reached) = self.connect(address, timeout)?;
        stream.set_nodelay(true)?;
        let mut timed = Timed { stream: &stream, timeout };
        let (user, password) = (self.url.user.clone(), self.url.password.clone());
        let hello = hello::encode(&GuestHello { user, password, wants, is_piped: false })?;
        let mut session = None;
        let reply = match &self.tls {
            Some(tls) => {
                let name = ServerName::try_from(name).map_err(io::Error::other)?;
                let session =
                    session.insert(ClientConnection::new(tls.clone(), name).map_err(io::Error::other)?);
                exchange(rustls::Stream::new(session, &mut timed), &hello)?
            }
            None => exchange(timed, &hello)?,
        };
        self.timeouts = 0;
        if let Ok(welcome) = &reply {
            let cluster = (welcome.cluster, welcome.hash_keys);
            if *self.cluster.get_or_insert(cluster) != cluster {
                return Err(io::Error::other(
                    "it is of another cluster than the one that this guest began with",
                ));
            }
            if welcome.address == address || welcome.address.parse() == Ok(reached) {
                (self.is_direct, self.hubs) = (true, welcome.hubs.iter().cloned().collect());
                self.note_others(&welcome.others);
            }
        }
        Ok((Socket::adopt(stream.into(), session.map(Into::into))?, reply))
    }

    /// A name may stand for several members, or for one by IPv4 and IPv6.
    fn connect(&mut self, address: &str, timeout: Duration) -> io::Result<(TcpStream, SocketAddr)> {
        let patience = if self.waits_for_names == Some(true) { Duration::MAX } else { timeout };
        let Some(mut all) = self.resolver.look_up_within(address, patience) else {
            self.waits_for_names = Some(false);
            return Err(io::Error::other("the look-up of its host name gets no answer"));
        };
        let first = self.turn / self.url.addresses.len() % all.len().max(1);
        all.rotate_left(first);
        let stream = connect_any(&all, timeout)?;
        stream.set_nonblocking(false)?;
        stream.peer_addr().map(|reached| (stream, reached))
    }
}

/// Each read or write has this long. The socket's own timeout would begin anew at every signal.
struct Timed<'a> {
    stream: &'a TcpStream,
    timeout: Duration,
}

impl Timed<'_> {
    fn step(&self, mut call: impl FnMut(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        let began = Instant::now();
        loop {
            let left = self.timeout.saturating_sub(began.elapsed());
            // A last look takes what came while this process was stopped.
            let wait = Some(left.max(Duration::from_micros(1)));
            self.stream.set_read_timeout(wait)?;
            self.stream.set_write_timeout(wait)?;
            match call(self.stream) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
            if left.is_zero() {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }
}

impl Read for Timed<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.step(|mut stream| stream.read(bytes))
    }
}

impl Write for Timed<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.step(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn exchange(mut stream: impl Read + Write, hello: &[u8]) -> io::Result<Reply> {
    stream.write_all(hello)?;
    let mut bytes = Vec::new();
    while let (had, more @ 1..) = (bytes.len(), hello::missing(&bytes, MAX_WELCOME)?) {
        bytes.resize(had + more, 0);
        stream.read_exact(&mut bytes[had..])?;
    }
    hello::decode(&bytes)
}
