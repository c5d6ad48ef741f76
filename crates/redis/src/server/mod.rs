//! Listening, and a thread for each connection.
//!
//! A thread each keeps a connection's code straight: it blocks for a commit, for its turn, or for a slow
//! client, and blocks nobody else. A node without clients has one thread here, asleep.

mod allowance;
mod janitor;
mod socket;

use crate::limits;
use crate::session::{Service, Session};
use allowance::Pool;
use futures_lite::future::block_on;
use harbor::tls::rustls::ServerConfig;
use harbor::{Error, Harbor};
use janitor::Janitor;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags};
use socket::Socket;
use std::collections::HashMap;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How long a stopping server lets connections send the replies that they owe.
const FAREWELL: Duration = Duration::from_secs(1);

/// Dropping it stops listening, and closes every connection.
pub struct Server {
    address: SocketAddr,
    shared: Arc<Shared>,
    /// Closing this wakes the listening thread.
    listening: Option<(UnixStream, JoinHandle<()>)>,
}

struct Shared {
    service: Arc<Service>,
    tls: Option<Arc<ServerConfig>>,
    buffers: Arc<Pool>,
    most_connections: usize,
    connections: Mutex<HashMap<RawFd, Arc<TcpStream>>>,
    connection_ended: Condvar,
}

/// Serves at the node's configured `resp` address, with its users and its TLS settings.
pub fn serve(harbor: &Harbor) -> harbor::Result<Server> {
    let id = harbor.id();
    let address = harbor.config().node(id)?.resp.as_deref();
    let address = address.ok_or_else(|| Error::Config(format!("node {id} has no `resp` address")))?;
    let cannot = |cause| Error::Io { action: format!("cannot listen for Redis clients at {address}"), cause };
    serve_on(harbor, harbor::listen(address).map_err(cannot)?)
}

/// The same on any listener. Beyond loopback, the configuration must have users, or say `insecure`.
pub fn serve_on(harbor: &Harbor, listener: TcpListener) -> harbor::Result<Server> {
    let cannot = |cause| Error::Io { action: "cannot serve Redis clients".into(), cause };
    let (config, address) = (harbor.config(), listener.local_addr().map_err(cannot)?);
    if !address.ip().is_loopback() && config.users.is_empty() && !config.insecure {
        return Err(Error::Config(format!(
            "{address} is not loopback, and anyone could connect. \
             Add a [[user]] with a password, or set `insecure = true` if the network is trusted"
        )));
    }
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let shared = Arc::new(Shared {
        service: Service::new(harbor),
        tls: harbor::tls::acceptor(config, harbor.id())?,
        buffers: Pool::new(limits::SHARED_BUFFER_BYTES),
        most_connections: files.map_or(usize::MAX, |files| files as usize / 2).min(limits::CONNECTIONS),
        connections: Mutex::default(),
        connection_ended: Condvar::new(),
    });
    // The standard library's backlog of 128 would drop some of a pool's connections, for a second each.
    rustix::net::listen(&listener, 1024).map_err(|errno| cannot(errno.into()))?;
    listener.set_nonblocking(true).map_err(cannot)?;
    let (stop, stopped) = UnixStream::pair().map_err(cannot)?;
    let (for_thread, janitor) = (shared.clone(), Janitor::new(harbor));
    let thread = thread::Builder::new().name("redis-listen".into());
    let thread = thread.spawn(move || for_thread.listen(&listener, &stopped, janitor)).map_err(cannot)?;
    Ok(Server { address, shared, listening: Some((stop, thread)) })
}

impl Server {
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.listening.take() {
            drop(stop);
            let _ = thread.join();
        }
        let mut connections = self.shared.connections.lock();
        connections.values().for_each(|stream| drop(stream.shutdown(Shutdown::Read)));
        self.shared.connection_ended.wait_while_for(&mut connections, |open| !open.is_empty(), FAREWELL);
        connections.values().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}

impl Shared {
    fn listen(self: Arc<Self>, listener: &TcpListener, stopped: &UnixStream, mut janitor: Janitor) {
        loop {
            let mut waiting = [PollFd::new(listener, PollFlags::IN), PollFd::new(stopped, PollFlags::IN)];
            let _ = socket::poll(&mut waiting, Some(janitor.tend()));
            if !waiting[1].revents().is_empty() {
                return;
            }
            match listener.accept() {
                Ok((stream, _)) => self.admit(Arc::new(stream)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a Redis client");
                    thread::sleep(Duration::from_millis(100));
                }
            }
        }
    }

    fn admit(self: &Arc<Self>, stream: Arc<TcpStream>) {
        let mut connections = self.connections.lock();
        if connections.len() >= self.most_connections {
            let _ = (&*stream).write_all(b"-ERR max number of clients reached\r\n");
            return;
        }
        connections.insert(stream.as_raw_fd(), stream.clone());
        drop(connections);
        let place = Place(self.clone(), stream);
        let spawned = thread::Builder::new().name("redis-client".into()).spawn(move || {
            if let Err(error) = place.converse() {
                tracing::debug!(%error, "a Redis connection ended");
            }
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "cannot start a thread for a Redis client");
        }
    }
}

/// A connection's place among those that are allowed. It is given up however the thread ends.
struct Place(Arc<Shared>, Arc<TcpStream>);

impl Place {
    fn converse(&self) -> io::Result<()> {
        let Place(shared, stream) = self;
        let mut socket = Socket::new(stream, shared.tls.clone(), shared.buffers.allowance())?;
        let (mut session, mut input) = (Session::new(&shared.service), Vec::new());
        let mut held = shared.buffers.allowance();
        let mut log_in_by = None;
        loop {
            log_in_by =
                (!session.is_logged_in()).then(|| log_in_by.unwrap_or(Instant::now() + limits::LOGIN_TIME));
            socket.receive(&mut input, log_in_by)?;
            if input.is_empty() || block_on(session.receive(&input, &mut socket))?.is_break() {
                break;
            }
            if held.resize(session.buffered()).is_err() {
                socket.write_all(b"-OOM this node's clients together have too much unfinished input\r\n")?;
                break;
            }
        }
        drop(session);
        socket.close()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.connections.lock().remove(&self.1.as_raw_fd());
        self.0.connection_ended.notify_all();
    }
}
