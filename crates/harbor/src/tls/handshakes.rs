//! The threads on which a port works out its callers' handshakes. A step costs far more than it costs to ask for.
//!
//! No port spends itself on callers who have left. Handshakes that are under way go first, and then the newest hello, whose
//! caller has most of its patience left. Oldest first, a storm would have each hello answered just as its caller gives up.

use crate::os::{BlockingPool, SpareTask};
use futures_util::future::{Either, select};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::{CommonState, ServerConfig, ServerConnection};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

pub struct HandshakeThreads(BlockingPool);

/// TLS for a port that runs on Tokio.
pub(crate) struct Acceptor {
    config: Arc<ServerConfig>,
    handshakes: HandshakeThreads,
}

impl HandshakeThreads {
    pub fn new(threads: usize) -> HandshakeThreads {
        HandshakeThreads(BlockingPool::new("harbor-tls", threads))
    }

    /// A hello's `step` is forgotten as soon as what this returns is dropped.
    pub(crate) fn run(&self, is_hello: bool, step: impl FnOnce() + Send + 'static) -> Option<SpareTask> {
        if is_hello {
            return Some(self.0.run_when_spare(step));
        }
        self.0.run(step);
        None
    }

    /// Works out what the session has read. The session remembers a failure, and gives it again.
    /// `leaves` ends when the caller has closed its end.
    pub async fn step(
        &self,
        mut session: Box<ServerConnection>,
        leaves: impl Future<Output = ()>,
    ) -> io::Result<Box<ServerConnection>> {
        let ((done, outcome), is_hello) = (futures_channel::oneshot::channel(), awaits_hello(&session));
        // A caller may send its last step, its requests and its close together.
        let mut leaves = pin!(async { if is_hello { leaves.await } else { std::future::pending().await } });
        if futures_util::FutureExt::now_or_never(&mut leaves).is_none() {
            let _task = self.run(is_hello, move || {
                _ = session.process_new_packets();
                _ = done.send(session);
            });
            if let Either::Left((Ok(session), _)) = select(outcome, leaves).await {
                return Ok(session);
            }
        }
        Err(ErrorKind::ConnectionAborted.into())
    }
}

impl Acceptor {
    pub fn new(config: Arc<ServerConfig>) -> Acceptor {
        Acceptor { config, handshakes: HandshakeThreads::new(1) }
    }

    /// What follows the hello costs little, since these ports' callers show no certificates.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let mut session = Box::new(ServerConnection::new(self.config.clone()).map_err(io::Error::other)?);
        let socket = socket2::SockRef::from(&stream);
        while awaits_hello(&session) {
            if stream.async_io(Interest::READABLE, || session.read_tls(&mut &*socket)).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let leaves = async {
                if stream.peek(&mut [0]).await.is_ok_and(|count| count > 0) && !has_left(&stream) {
                    std::future::pending().await
                }
            };
            session = self.handshakes.step(session, leaves).await?;
            if let Err(error) = session.process_new_packets() {
                // The alert that says why.
                _ = session.write_tls(&mut &*socket);
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
        }
        TlsAcceptor::from(self.config.clone()).accept_with(stream, |fresh| *fresh = *session).await
    }
}

/// For a caller's session.
pub(crate) fn awaits_hello(session: &CommonState) -> bool {
    session.protocol_version().is_none()
}

/// Whether the other end has closed, or reset the connection. The kernel knows that before the input has been read.
pub fn has_left(stream: &impl AsFd) -> bool {
    poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{Config, NodeConfig};
    use crate::os::Mutex;
    use crate::tls;
    use harbor_core::NodeId;
    use rustls::server::{ClientHello, ResolvesServerCert};
    use std::net::TcpListener;

    /// Notes the names that the hellos ask for, as they are worked out.
    struct Names(Mutex<Vec<String>>, Arc<dyn ResolvesServerCert>);

    impl std::fmt::Debug for Names {
        fn fmt(&self, _: &mut std::fmt::Formatter) -> std::fmt::Result {
            Ok(())
        }
    }

    impl ResolvesServerCert for Names {
        fn resolve(&self, hello: ClientHello) -> Option<Arc<rustls::sign::CertifiedKey>> {
            self.0.lock().extend(hello.server_name().map(String::from));
            self.1.resolve(hello)
        }
    }

    #[test]
    fn the_newest_hello_is_answered_first_and_none_whose_caller_has_left() {
        let (dir, mut config) =
            (tempfile::tempdir().unwrap(), Config::new(vec![NodeConfig::new(NodeId(0), "")]));
        config.tls = Some(tls::generate(&config, dir.path()).unwrap());
        let mut server = tls::acceptor(&config, NodeId(0)).unwrap().unwrap();
        let names = Arc::new(Names(Mutex::default(), server.cert_resolver.clone()));
        Arc::make_mut(&mut server).cert_resolver = names.clone();
        let (acceptor, listener) =
            (Arc::new(Acceptor::new(server)), TcpListener::bind("127.0.0.1:0").unwrap());
        let (go, held) = std::sync::mpsc::channel::<()>();
        acceptor.handshakes.run(false, move || _ = held.recv());
        crate::http::runtime().unwrap().block_on(async {
            let mut calls = Vec::new();
            for name in ["first", "leaves", "last"] {
                let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                let client = tls::connector(&config).unwrap().unwrap();
                let mut session = rustls::ClientConnection::new(client, name.try_into().unwrap()).unwrap();
                session.write_tls(&mut caller).unwrap();
                let (called, port) = (listener.accept().unwrap().0, acceptor.clone());
                called.set_nonblocking(true).unwrap();
                let task = tokio::spawn(async move { port.accept(TcpStream::from_std(called)?).await });
                calls.push((caller, task));
                while acceptor.handshakes.0.spare_tasks() < calls.len() {
                    tokio::task::yield_now().await;
                }
            }
            let (caller, task) = calls.remove(1);
            drop(caller);
            assert_eq!(task.await.unwrap().unwrap_err().kind(), ErrorKind::ConnectionAborted);
            drop(go);
            while names.0.lock().last().is_none_or(|name| name != "first") {
                tokio::task::yield_now().await;
            }
        });
        assert_eq!(*names.0.lock(), ["last", "first"]);
    }
}
