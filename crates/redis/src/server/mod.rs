//! Listening, and serving connections on a few event loops.
//!
//! A node with few clients or none has one thread here, which listens and serves them all.

mod connection;
mod loops;
mod room;
mod slots;
mod socket;
#[cfg(test)]
mod tests;

use crate::allowance::Pool;
use crate::limits;
use crate::session::Service;
use connection::Connection;
use futures_lite::FutureExt;
use harbor::tls::HandshakeThreads;
use harbor::tls::rustls::ServerConfig;
use harbor::{Error, Harbor};
use loops::Loops;
use room::Buffers;
use slots::Slots;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

/// How often a stopping server looks whether any client still reads.
const LOOK_EVERY: Duration = Duration::from_millis(100);

const HANDSHAKE_THREADS: usize = 4;

/// Dropping it stops listening, and closes every connection. It blocks until the clients have the replies that they are owed,
/// or none has read anything for 10 seconds.
pub struct Server {
    address: SocketAddr,
    has_no_time: Arc<Notify>,
    /// Dropping the sender stops the thread.
    listening: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// What all connections use.
struct Shared {
    service: Arc<Service>,
    tls: Option<(Arc<ServerConfig>, HandshakeThreads)>,
    buffers: Arc<Buffers>,
    /// Apart, so that those who have not logged in can take nothing from those who have.
    strangers_buffers: Arc<Pool>,
}

struct Listener {
    shared: Arc<Shared>,
    slots: Arc<Slots>,
    most_connections: usize,
    has_no_time: Arc<Notify>,
    loops: Loops,
}

/// Serves at the node's configured `resp` address, with its users and its TLS settings.
pub fn serve(harbor: &Harbor) -> harbor::Result<Server> {
    let id = harbor.id();
    let address = harbor.config().node(id)?.resp.as_deref();
    let address = address.ok_or_else(|| Error::Config(format!("node {id} has no `resp` address")))?;
    let cannot = |cause| Error::Io { action: format!("cannot listen for Redis clients at {address}"), cause };
    serve_on(harbor, harbor::listen(address).map_err(cannot)?)
}

/// The same on any listener. Beyond loopback, the configuration must have users and TLS, or say `insecure`.
pub fn serve_on(harbor: &Harbor, listener: TcpListener) -> harbor::Result<Server> {
    let cannot = |cause| Error::Io { action: "cannot serve Redis clients".into(), cause };
    let (config, address) = (harbor.config(), listener.local_addr().map_err(cannot)?);
    config.check_port(harbor.id(), "resp", &address.to_string())?;
    let shared = Arc::new(Shared {
        service: Service::new(harbor),
        tls: harbor::tls::acceptor(config, harbor.id())?
            .map(|tls| (tls, HandshakeThreads::new(HANDSHAKE_THREADS))),
        buffers: Buffers::new(limits::OWN_BUFFER_BYTES, limits::SHARED_BUFFER_BYTES),
        strangers_buffers: Pool::new(limits::OWN_STRANGER_BYTES, limits::SHARED_STRANGER_BYTES),
    });
    let most_connections = config.connection_limits().resp;
    let (slots, has_no_time) = (Arc::default(), Arc::<Notify>::default());
    let server = Listener {
        shared,
        slots,
        most_connections,
        has_no_time: has_no_time.clone(),
        loops: Loops::default(),
    };
    // The standard library's backlog of 128 would drop some of a pool's connections, for a second each.
    rustix::net::listen(&listener, 1024).map_err(|errno| cannot(errno.into()))?;
    listener.set_nonblocking(true).map_err(cannot)?;
    let listening = server.start(listener).map_err(cannot)?;
    Ok(Server { address, has_no_time, listening: Some(listening) })
}

impl Server {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Once the result has been called, dropping the server waits for no client.
    pub fn hurrier(&self) -> impl Fn() + Send + use<> {
        let has_no_time = self.has_no_time.clone();
        move || has_no_time.notify_one()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.listening.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

impl Listener {
    fn start(self, socket: TcpListener) -> io::Result<(oneshot::Sender<()>, JoinHandle<()>)> {
        let ((stop, stopped), (started, start)) = (oneshot::channel(), sync_channel(1));
        // The runtime lives on its thread alone: the caller may be inside one of its own.
        let thread = thread::Builder::new().name("redis".into()).spawn(move || {
            let served = loops::runtime().and_then(|runtime| {
                runtime.block_on(async {
                    let socket = tokio::net::TcpListener::from_std(socket)?;
                    // The first timer starts their thread, and panics if the system has none to give. Better now than later.
                    futures_timer::Delay::new(Duration::ZERO).await;
                    let _ = started.send(Ok(()));
                    let service = self.shared.service.clone();
                    service.watch_clients().or(service.relay_messages()).or(self.run(socket, stopped)).await;
                    Ok(())
                })
            });
            let _ = started.try_send(served);
        })?;
        start.recv().map_err(io::Error::other)?.map(|()| (stop, thread))
    }

    async fn run(mut self, socket: tokio::net::TcpListener, stopped: oneshot::Receiver<()>) {
        let listen = async {
            self.listen(socket).await;
            std::future::pending().await
        };
        async { _ = stopped.await }.or(listen).await;
        self.shared.service.note_stop();
        self.slots.stop_reading();
        self.has_no_time.notified().or(self.until_replies_are_read()).await;
    }

    /// A reply may hold items that have been popped.
    async fn until_replies_are_read(&self) {
        let began = Instant::now();
        while timeout(LOOK_EVERY, self.slots.fewer_than(1)).await.is_err()
            && self.slots.quiet_time().min(began.elapsed()) < limits::STALL_TIME
        {}
    }

    /// Until its node begins to stop. A worker that connects again must then be turned away, and not get an error.
    async fn listen(&mut self, socket: tokio::net::TcpListener) {
        loop {
            let accepted = std::future::poll_fn(|cx| {
                harbor::internal::fill_standard_streams();
                socket.poll_accept(cx)
            });
            match accepted.await.and_then(|(stream, _)| stream.into_std()) {
                Ok(_) if self.shared.service.is_stopping() => return,
                Ok(stream) => self.admit(stream).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a Redis client");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            // A newcomer's login is read before a flood behind it can push it out.
            tokio::task::yield_now().await;
        }
    }

    async fn admit(&mut self, mut stream: TcpStream) {
        if self.slots.taken() >= self.most_connections {
            if !self.slots.evict_a_stranger() {
                let _ = stream.write_all(b"-ERR max number of clients reached\r\n");
                return;
            }
            self.slots.fewer_than(self.most_connections).await;
        }
        let stream = Arc::new(stream);
        let slot = self.slots.take(stream.clone());
        self.loops.assign(Connection { shared: self.shared.clone(), stream, slot }, self.slots.taken());
    }
}
