//! A node's HTTP port. `routes.rs` lists all that it serves.
//!
//! It runs on the caller's single-threaded runtime, and wakes only for a request. Calls into the node block,
//! so they run on threads that end when they have been idle for a moment.

mod access;
mod page;
mod routes;

pub(crate) use access::{CHALLENGE_PATH, HOOKS_PATH, signature_for, token_for};

use crate::survey::Watch;
use access::{Access, access_of};
use anyhow::Result;
use harbor::Harbor;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

/// How long a connection may take over its handshake, or sit between requests.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Endpoint {
    harbor: Harbor,
    tls: Option<TlsAcceptor>,
    watch: Watch,
    hooks: BTreeMap<&'static str, Hook>,
}

/// Answers `POST /api/test/NAME`. It may block.
pub type Hook = Arc<dyn Fn(&[u8]) -> Result<Vec<u8>, String> + Send + Sync>;

/// One open connection.
struct Guest {
    task: JoinHandle<Result<()>>,
    standing: Arc<Mutex<Standing>>,
}

/// What a connection's last request has left behind.
struct Standing {
    access: Access,
    challenge: Option<String>,
}

impl Endpoint {
    /// `config_file` is read again when it changes, to learn the addresses of nodes that joined later.
    pub fn new(harbor: Harbor, config_file: Option<PathBuf>) -> Result<Endpoint> {
        let tls = harbor::tls::acceptor(harbor.config(), harbor.id())?.map(TlsAcceptor::from);
        Ok(Endpoint { watch: Watch::new(config_file), tls, hooks: BTreeMap::new(), harbor })
    }

    /// Only the nodes of a test cluster run hooks.
    pub fn with_hook(mut self, name: &'static str, hook: Hook) -> Endpoint {
        self.hooks.insert(name, hook);
        self
    }

    pub async fn serve(self, listener: std::net::TcpListener) -> Result<Infallible> {
        listener.set_nonblocking(true)?;
        let (listener, endpoint) = (TcpListener::from_std(listener)?, Arc::new(self));
        let (mut guests, room) = (Vec::<Guest>::new(), endpoint.harbor.config().connection_limits().http);
        loop {
            let accepted = listener.accept().await;
            let Ok((stream, _)) = accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept HTTP"))
            else {
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            };
            // A newcomer always gets in, or idle connections could make a healthy node look dead.
            guests.retain(|guest| !guest.task.is_finished());
            if guests.len() == room {
                let oldest_of_the_lowliest = (0..room).min_by_key(|&at| guests[at].standing.lock().access);
                guests.remove(oldest_of_the_lowliest.unwrap_or(0)).task.abort();
            }
            let standing = Arc::new(Mutex::new(Standing { access: Access::Stranger, challenge: None }));
            guests.push(Guest {
                task: tokio::spawn(endpoint.clone().greet(stream, standing.clone())),
                standing,
            });
            tokio::task::yield_now().await;
        }
    }

    async fn greet(self: Arc<Self>, stream: TcpStream, standing: Arc<Mutex<Standing>>) -> Result<()> {
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                self.converse(tokio::time::timeout(PATIENCE, tls.accept(stream)).await??, &standing).await
            }
            None => self.converse(stream, &standing).await,
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        standing: &Mutex<Standing>,
    ) -> Result<()> {
        let service = service_fn(|request| async {
            let challenge = standing.lock().challenge.take();
            let access = access_of(&request, self.harbor.config(), self.harbor.id(), challenge);
            standing.lock().access = access;
            Ok::<_, Infallible>(self.answer(request, standing).await)
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(PATIENCE)
            .max_buf_size(64 << 10)
            // A node that was paused must still act on what it was told meanwhile, though the teller has left.
            .half_close(true)
            .serve_connection(TokioIo::new(stream), service)
            .await?;
        Ok(())
    }
}

/// A runtime for an [`Endpoint`] or a [`Client`](crate::Client). It keeps no thread of its own.
pub fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(16)
        .thread_keep_alive(Duration::from_secs(3))
        .thread_name("admin-call")
        .build()
}

/// Calls into the node without holding up other requests.
pub(crate) async fn with_node<T: Send + 'static>(
    harbor: &Harbor,
    call: impl FnOnce(&Harbor) -> T + Send + 'static,
) -> Result<T> {
    let harbor = harbor.clone();
    Ok(tokio::task::spawn_blocking(move || call(&harbor)).await?)
}
