//! A node's HTTP port. `routes.rs` lists all that it serves.
//!
//! It runs on the caller's single-threaded runtime, and wakes only for a request. Calls into the node block,
//! so they run on threads that end when they have been idle for a moment.

mod page;
mod routes;

use crate::Harbor;
use crate::http::access::{Access, access_of};
use crate::http::monitor::Sampler;
use crate::net::Strangers;
use crate::tls::Acceptor;
use anyhow::Result;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// How long a connection may take over its handshake, or sit between requests.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Endpoint {
    harbor: Harbor,
    build: &'static str,
    tls: Option<Acceptor>,
    sampler: Sampler,
    hooks: BTreeMap<&'static str, Hook>,
    /// Held by the one request that may be searching for the names of objects.
    searching: Arc<tokio::sync::Mutex<()>>,
    /// Each call that may wait for the cluster holds a permit.
    long_calls: Arc<tokio::sync::Semaphore>,
}

/// Answers `POST /api/test/NAME`. It may block.
pub type Hook = Arc<dyn Fn(&[u8]) -> Result<Vec<u8>, String> + Send + Sync>;

struct OpenConnection {
    task: JoinHandle<Result<()>>,
    from: SocketAddr,
    auth: Arc<Mutex<AuthState>>,
}

/// The access of a connection's last request, and the challenge that it may sign next.
struct AuthState {
    access: Access,
    challenge: Option<String>,
    challenged_at: Instant,
}

impl Endpoint {
    /// `config_file` is read again when it changes, to learn the addresses of nodes that joined later.
    pub fn new(harbor: Harbor, config_file: Option<PathBuf>) -> Result<Endpoint> {
        let tls = crate::tls::acceptor(harbor.config(), harbor.id())?.map(Acceptor::new);
        let build = concat!(env!("CARGO_PKG_VERSION"), " embedded");
        let (hooks, searching) = Default::default();
        let long_calls = Arc::new(tokio::sync::Semaphore::new(super::runtime::LONG_CALLS));
        Ok(Endpoint { sampler: Sampler::new(config_file), tls, hooks, searching, long_calls, build, harbor })
    }

    /// Names the program that runs the node, for `harbor status`.
    pub fn with_build(self, build: &'static str) -> Endpoint {
        Endpoint { build, ..self }
    }

    /// Only the nodes of a test cluster run hooks.
    pub fn with_hook(mut self, name: &'static str, hook: Hook) -> Endpoint {
        self.hooks.insert(name, hook);
        self
    }

    pub async fn serve(self, listener: std::net::TcpListener) -> Result<Infallible> {
        listener.set_nonblocking(true)?;
        let (listener, endpoint) = (TcpListener::from_std(listener)?, Arc::new(self));
        let (mut open, room) =
            (Vec::<OpenConnection>::new(), endpoint.harbor.config().connection_limits().http);
        loop {
            let accepted = crate::os::accept(&listener).await;
            let Ok((stream, from)) =
                accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept HTTP"))
            else {
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            };
            // A new connection always gets in, or idle connections could make a healthy node look dead.
            open.retain(|connection| !connection.task.is_finished());
            if open.len() == room {
                open.remove(to_evict(&open)).task.abort();
            }
            let auth = Arc::new(Mutex::new(AuthState {
                access: Access::Stranger,
                challenge: None,
                challenged_at: Instant::now(),
            }));
            open.push(OpenConnection {
                task: tokio::spawn(endpoint.clone().serve_connection(stream, auth.clone())),
                from,
                auth,
            });
            tokio::task::yield_now().await;
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream, auth: Arc<Mutex<AuthState>>) -> Result<()> {
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                self.serve_requests(tokio::time::timeout(TIMEOUT, tls.accept(stream)).await??, &auth).await
            }
            None => self.serve_requests(stream, &auth).await,
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        auth: &Mutex<AuthState>,
    ) -> Result<()> {
        let service = service_fn(|request| async {
            let challenge = auth.lock().challenge.take();
            let (config, roster) = (self.harbor.config(), &self.harbor.runtime().roster);
            let access = access_of(&request, config, roster, self.harbor.id(), challenge);
            auth.lock().access = access;
            Ok::<_, Infallible>(self.answer(request, auth).await)
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(TIMEOUT)
            .max_buf_size(64 << 10)
            // A node that was paused must still run the hooks that were called meanwhile, though the client has gone.
            .half_close(true)
            .serve_connection(TokioIo::new(stream), service)
            .await?;
        Ok(())
    }
}

/// One of the least trusted. But every newcomer is a stranger at first, so readers may keep only half the places.
fn to_evict(open: &[OpenConnection]) -> usize {
    let access = Vec::from_iter(open.iter().map(|connection| connection.auth.lock().access));
    let readers = access.iter().filter(|&&access| access == Access::Reader).count();
    let least = if 2 * readers > open.len() { Some(&Access::Reader) } else { access.iter().min() };
    let places = (0..open.len()).filter(|&at| Some(&access[at]) == least);
    Strangers::choose(places.map(|at| (at, open[at].from))).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::Client;
    use crate::http::access::{CHALLENGE_PATH, FORMAT_HEADER, signature_for, token_for};
    use crate::{Config, Format, NodeConfig, NodeId};
    use std::io::{Read, Write};

    #[test]
    fn a_request_that_the_node_reads_long_after_its_challenge_is_refused() {
        let answer =
            command(&format!("{FORMAT_HEADER}: {}", Format::NEWEST), TIMEOUT + Duration::from_millis(100));
        assert!(answer.contains("too long on its way"), "{answer}");
    }

    #[test]
    fn only_a_command_of_the_nodes_format_is_obeyed() {
        let in_format = |number| command(&format!("{FORMAT_HEADER}: {number}"), Duration::ZERO);
        assert!(in_format(Format::NEWEST.0).starts_with("HTTP/1.1 200"));
        for answer in [in_format(Format::NEWEST.0 + 1), command("Accept: */*", Duration::ZERO)] {
            assert!(answer.contains("use the `harbor` command of the node's release"), "{answer}");
        }
    }

    /// Such a node would misread it.
    #[test]
    fn no_command_is_sent_to_a_node_that_names_no_format() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let metrics = Some(listener.local_addr().unwrap().to_string());
        let config = Config::new(vec![NodeConfig { metrics, ..NodeConfig::new(NodeId(0), "") }]);
        let old_node = std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            skip_head(&stream);
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab").unwrap();
            std::io::read_to_string(stream).unwrap()
        });
        let client = Client::new(config).unwrap();
        let posted = crate::http::runtime().unwrap().block_on(client.post(
            NodeId(0),
            "/api/restore",
            "".into(),
            TIMEOUT,
        ));
        assert!(posted.unwrap_err().to_string().contains("use the `harbor` command of the node's release"));
        assert_eq!(old_node.join().unwrap(), "");
    }

    fn skip_head(stream: &std::net::TcpStream) {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            assert_eq!(stream.take(1).read_to_end(&mut head).unwrap(), 1);
        }
    }

    /// A new node's answer to a signed command that has this `header` too, and whose body comes so late.
    fn command(header: &str, delay: Duration) -> String {
        let header = header.to_owned();
        let dir = tempfile::tempdir().unwrap();
        let harbor = Harbor::open(dir.path()).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (config, node) = (harbor.config().clone(), harbor.id());
        let operator = move || {
            let token = token_for(&config, node);
            write!(stream, "GET {CHALLENGE_PATH} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
            skip_head(&stream);
            let mut challenge = [0; 32];
            stream.read_exact(&mut challenge).unwrap();
            let (path, body) = ("/api/command", b"\"StepDown\"");
            let signature =
                signature_for(&config, node, str::from_utf8(&challenge).unwrap(), path, body).unwrap();
            let head = format!("Authorization: {signature}\r\nContent-Length: {}", body.len());
            write!(stream, "POST {path} HTTP/1.1\r\n{head}\r\n{header}\r\nConnection: close\r\n\r\n")
                .unwrap();
            std::thread::sleep(delay);
            stream.write_all(body).unwrap();
            std::io::read_to_string(stream).unwrap()
        };
        crate::http::runtime().unwrap().block_on(async {
            tokio::spawn(Endpoint::new(harbor, None).unwrap().serve(listener));
            tokio::task::spawn_blocking(operator).await.unwrap()
        })
    }
}
