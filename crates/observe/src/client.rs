//! The asking end of the admin channel.

use crate::server::token_for;
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures_util::future::{join_all, select_ok};
use harbor::{Config, NodeId};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request, Response, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// Reaches any node of one cluster, with the authority of whoever can read that cluster's file.
///
/// Each request has a connection of its own: a thousand idle ones would cost the nodes more than they save.
#[derive(Clone)]
pub struct Client {
    config: Arc<Config>,
    tls: Option<TlsConnector>,
}

impl Client {
    pub fn new(config: Config) -> Result<Client> {
        let tls = if config.tls.is_some() { harbor::tls::connector(&config)? } else { None };
        Ok(Client { config: Arc::new(config), tls: tls.map(TlsConnector::from) })
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.config.nodes.iter().map(|node| node.id).collect()
    }

    pub async fn get<T: DeserializeOwned>(&self, node: NodeId, path: &str, timeout: Duration) -> Result<T> {
        let body = self.exchange(node, Method::GET, path, Bytes::new(), timeout).await?;
        serde_json::from_slice(&body)
            .context("its answer is not understood; is it another version of Harbor?")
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
        self.exchange(node, Method::POST, path, body, timeout).await
    }

    /// Any node that can run transactions now. Tries one more each millisecond, so usually only one is asked.
    pub async fn serving_node(&self) -> Result<NodeId> {
        let mut nodes = self.nodes();
        fastrand::shuffle(&mut nodes);
        let attempts = nodes.into_iter().zip(0..).map(|(node, place)| {
            Box::pin(async move {
                tokio::time::sleep(Duration::from_millis(place)).await;
                match self.get(node, "/api/serving", Duration::from_secs(1)).await {
                    Ok(true) => Ok(node),
                    _ => Err(anyhow!("no node is serving; `harbor status` says why")),
                }
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    async fn exchange(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Bytes> {
        let exchange = async { Ok(self.open(node, method, path, body).await?.collect().await?.to_bytes()) };
        tokio::time::timeout(timeout, exchange).await.map_err(|_| anyhow!("no answer in {timeout:?}"))?
    }

    /// Sends a request, and returns the body of a successful answer as it arrives.
    pub(crate) async fn open(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Incoming> {
        let address = self.config.node(node)?.metrics.as_deref().context("it has no `metrics` address")?;
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, address)
            .header(header::CONNECTION, "close")
            .header(header::AUTHORIZATION, format!("Bearer {}", token_for(&self.config, node)))
            .body(Full::new(body))?;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let response = match &self.tls {
            Some(tls) => send(tls.connect(harbor::tls::server_name(node), stream).await?, request).await?,
            None => send(stream, request).await?,
        };
        if !response.status().is_success() {
            bail!("{}", String::from_utf8_lossy(&response.collect().await?.to_bytes()).trim_end());
        }
        Ok(response.into_body())
    }
}

async fn send(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    request: Request<Full<Bytes>>,
) -> Result<Response<Incoming>> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender.send_request(request).await?)
}
