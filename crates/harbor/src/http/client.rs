//! The asking end of the admin channel.

use crate::http::access::{
    CHALLENGE_PATH, FORMAT_HEADER, HOOKS_PATH, NoAuthority, OtherFormat, check_format, signature_for,
    token_for,
};
use crate::os::Resolver;
use crate::{Config, Format, NodeId};
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::SendRequest;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

/// Reaches any node of one cluster, with the authority of that cluster's file, and of the operator's key beside it.
#[derive(Clone)]
pub struct Client {
    config: Arc<Config>,
    tls: Option<TlsConnector>,
    resolver: Arc<Resolver>,
    /// At most one idle connection to each node, if it keeps any. The node closes one that stays idle for long.
    idle: Option<Arc<Mutex<BTreeMap<NodeId, HttpConnection>>>>,
}

type HttpConnection = SendRequest<Full<Bytes>>;

impl Client {
    pub fn new(config: Config) -> Result<Client> {
        let tls = if config.tls.is_some() { crate::tls::connector(&config)? } else { None };
        let resolver = Arc::new(Resolver::new());
        Ok(Client { config: Arc::new(config), tls: tls.map(TlsConnector::from), resolver, idle: None })
    }

    /// For one that asks the same nodes again and again: a connection costs both ends more than a question.
    pub(crate) fn keeping_connections(self) -> Client {
        Client { idle: Some(Arc::default()), ..self }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.config.nodes.iter().map(|node| node.id).collect()
    }

    pub async fn get<T: DeserializeOwned>(&self, node: NodeId, path: &str, timeout: Duration) -> Result<T> {
        let body = within(timeout, self.get_bytes(node, path)).await?;
        serde_json::from_slice(&body).map_err(|error| anyhow!("is it another version of Harbor? {error}"))
    }

    /// Asks all of `nodes` at once, so that any number of silent ones cost one `timeout`.
    pub async fn get_each<T: DeserializeOwned>(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        path: &str,
        timeout: Duration,
    ) -> Vec<(NodeId, Result<T>)> {
        join_all(nodes.into_iter().map(|node| async move { (node, self.get(node, path, timeout).await) }))
            .await
    }

    pub async fn post(&self, node: NodeId, path: &str, body: Bytes, timeout: Duration) -> Result<Bytes> {
        within(timeout, async { read_all(self.open(node, path, body).await?).await }).await
    }

    /// Any node that can run transactions now. Tries one more each millisecond, so usually only one is asked.
    pub async fn serving_node(&self) -> Result<NodeId> {
        let mut nodes = self.nodes();
        fastrand::shuffle(&mut nodes);
        let attempts = nodes.into_iter().zip(0..).map(|(node, place)| async move {
            tokio::time::sleep(Duration::from_millis(place)).await;
            (node, self.get(node, "/api/serving", Duration::from_secs(1)).await)
        });
        let mut attempts = FuturesUnordered::from_iter(attempts);
        let mut problem = anyhow!("no node is serving; `harbor status` says why");
        while let Some((node, answer)) = attempts.next().await {
            match answer {
                Ok(true) => return Ok(node),
                Err(error) if error.is::<OtherFormat>() => problem = error.context(format!("node {node}")),
                _ => {}
            }
        }
        Err(problem)
    }

    /// For a command that would change something before its first post.
    pub fn check_key(&self) -> Result<(), NoAuthority> {
        self.config.sign_as_operator(&[]).map(drop).map_err(unsigned)
    }

    /// Posts, and returns the body of a successful answer as it arrives.
    pub(crate) async fn open(&self, node: NodeId, path: &str, body: Bytes) -> Result<Incoming> {
        let mut connection = self.connect(node).await?;
        let mut request = self.request(node, Method::POST, path, body.clone())?;
        if path.starts_with(HOOKS_PATH) {
            return send(&mut connection, request).await;
        }
        let mut ask = self.request(node, Method::GET, CHALLENGE_PATH, Bytes::new())?;
        ask.headers_mut().remove(header::CONNECTION);
        let challenge = read_all(send(&mut connection, ask).await?).await?;
        let signature = signature_for(&self.config, node, str::from_utf8(&challenge)?, path, &body);
        request.headers_mut().insert(header::AUTHORIZATION, signature.map_err(unsigned)?.try_into()?);
        connection.ready().await?;
        let response = connection.send_request(request).await?;
        // It gave the challenge, so the secret is right.
        if response.status() == StatusCode::UNAUTHORIZED {
            bail!(NoAuthority(format!(
                "node {node} obeys another operator's key. Its cluster file must have the same `operator` as this one, \
                 and if it has no users it must be restarted"
            )));
        }
        body_of(response).await
    }

    /// A GET is safe to repeat, so if a kept connection turns out dead, a new one is tried.
    async fn get_bytes(&self, node: NodeId, path: &str) -> Result<Bytes> {
        let kept = self.idle.as_ref().and_then(|idle| idle.lock().remove(&node));
        if let Some(connection) = kept
            && let Ok(body) = self.get_over(connection, node, path).await
        {
            return Ok(body);
        }
        self.get_over(self.connect(node).await?, node, path).await
    }

    async fn get_over(&self, mut connection: HttpConnection, node: NodeId, path: &str) -> Result<Bytes> {
        let request = self.request(node, Method::GET, path, Bytes::new())?;
        let body = read_all(send(&mut connection, request).await?).await?;
        if let Some(idle) = &self.idle {
            idle.lock().insert(node, connection);
        }
        Ok(body)
    }

    async fn connect(&self, node: NodeId) -> Result<HttpConnection> {
        let stream = crate::net::connect(&self.resolver, self.address_of(node)?).await?;
        crate::os::withhold_socket(&stream);
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => start_http(tls.connect(crate::tls::server_name(node), stream).await?).await,
            None => start_http(stream).await,
        }
    }

    fn request(&self, node: NodeId, method: Method, path: &str, body: Bytes) -> Result<Request<Full<Bytes>>> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, self.address_of(node)?)
            .header(header::CONNECTION, if self.idle.is_some() { "keep-alive" } else { "close" })
            .header(FORMAT_HEADER, Format::NEWEST.0)
            .header(header::AUTHORIZATION, format!("Bearer {}", token_for(&self.config, node)));
        Ok(request.body(Full::new(body))?)
    }

    fn address_of(&self, node: NodeId) -> Result<&str> {
        self.config.node(node)?.metrics.as_deref().context("it has no `metrics` address")
    }
}

async fn start_http(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<HttpConnection> {
    let (connection, pump) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(pump);
    Ok(connection)
}

async fn send(connection: &mut HttpConnection, request: Request<Full<Bytes>>) -> Result<Incoming> {
    connection.ready().await?;
    body_of(connection.send_request(request).await?).await
}

fn unsigned(error: crate::Error) -> NoAuthority {
    NoAuthority(error.to_string())
}

async fn body_of(response: Response<Incoming>) -> Result<Incoming> {
    if !response.status().is_success() {
        bail!("{}", String::from_utf8_lossy(&read_all(response.into_body()).await?).trim_end());
    }
    check_format(response.headers())?;
    Ok(response.into_body())
}

async fn read_all(body: Incoming) -> Result<Bytes> {
    Ok(body.collect().await?.to_bytes())
}

async fn within<T>(timeout: Duration, asking: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(timeout, asking).await.map_err(|_| anyhow!("no answer in {timeout:?}"))?
}
