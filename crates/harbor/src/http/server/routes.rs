//! Everything that the HTTP port serves, and to whom.

use super::{AuthState, Endpoint, TIMEOUT, page};
use crate::backup::archive::followed::PatchPage;
use crate::http::access::{
    Access, CHALLENGE_PATH, FORMAT_HEADER, HOOKS_PATH, check_format, digest_of, new_challenge,
};
use crate::http::monitor::{NodeReport, Slow};
use crate::http::runtime::with_node;
use crate::http::{backup, feed, metrics, words};
use crate::internal::{Command, ObjectId};
use crate::{Format, Harbor};
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use parking_lot::Mutex;
use serde::Serialize;
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;

const MAX_BODY_BYTES: usize = 64 << 20;
/// A large request gets so much longer to arrive.
const TIME_PER_BYTE: Duration = Duration::from_micros(100);
const TEXT: &str = "text/plain; charset=utf-8";
const BINARY: &str = "application/octet-stream";

type Response = hyper::Response<BoxBody<Bytes, crate::Error>>;

impl Endpoint {
    pub(super) async fn answer(&self, request: Request<Incoming>, auth: &Mutex<AuthState>) -> Response {
        let AuthState { access, challenged_at, .. } = *auth.lock();
        let answer = match (request.method(), request.uri().path(), access) {
            (&Method::GET | &Method::HEAD, "/health", _) => self.health().await,
            (&Method::GET | &Method::HEAD, "/ready", _) => self.readiness().await,
            (_, _, Access::Stranger) => Ok(unauthorized()),
            (&Method::GET, CHALLENGE_PATH, _) => {
                let mut auth = auth.lock();
                auth.challenged_at = Instant::now();
                Ok(reply(TEXT, auth.challenge.insert(new_challenge()).clone()))
            }
            (&Method::GET, path, _) => self.look(path, request.uri().query().unwrap_or("")).await,
            (&Method::POST, _, Access::Operator(digest)) => self.act(request, digest, challenged_at).await,
            (&Method::POST, path, Access::TokenHolder) if path.starts_with(HOOKS_PATH) => {
                self.call_hook(request).await
            }
            _ => Ok(plain(StatusCode::FORBIDDEN, "this port is read-only, except to the `harbor` command")),
        };
        answer.unwrap_or_else(|error| plain(StatusCode::SERVICE_UNAVAILABLE, &format!("{error:#}")))
    }

    /// The node's loop turns, and it can run bodies. A node that fails this is worth restarting; one that is only
    /// unready is not.
    async fn health(&self) -> Result<Response> {
        let can_run = with_node(&self.harbor, |harbor| harbor.internal().can_run_bodies()).await?;
        ensure!(
            can_run,
            "every thread is stuck in a callback, or in a body that was given up; restart this node"
        );
        Ok(plain(StatusCode::OK, "alive"))
    }

    /// It runs transactions, and counts toward the majority. And since its start all standbys have been warm, if only once:
    /// the next node of a rolling restart may go. A later copy must not take every node out of its load balancer.
    async fn readiness(&self) -> Result<Response> {
        self.health().await?;
        let status = with_node(&self.harbor, |harbor| harbor.internal().status()).await?;
        ensure!(status.serving, "not serving");
        ensure!(!status.views.disk_hangs, "its disk does not answer");
        ensure!(status.counts(), "catching up");
        ensure!(!status.views.awaits_standbys, "a standby is still copying a home's data");
        ensure!(!status.views.retiring, "stopping");
        let unfinished = with_node(&self.harbor, |harbor| harbor.internal().restore_is_unfinished()).await?;
        ensure!(
            !unfinished.context("starting")? || self.harbor.internal().serves_beside_restore(),
            "a restore has not ended"
        );
        Ok(plain(StatusCode::OK, "ready"))
    }

    async fn look(&self, path: &str, query: &str) -> Result<Response> {
        let (harbor, build) = (&self.harbor, self.build);
        match path {
            "/metrics" => {
                Ok(reply(metrics::CONTENT_TYPE, self.search(|harbor| metrics::render(harbor, build)).await?))
            }

            // This node alone.
            "/api/node" => {
                let seconds = parameter(query, "seconds").map_or(Ok(0), |seconds| seconds.parse())?;
                self.report(move |harbor| NodeReport::of(harbor, build, seconds)).await
            }
            "/api/serving" => self.report(|harbor| harbor.internal().status().serving).await,
            "/api/view" => self.report(|harbor| harbor.internal().view()).await,
            "/api/hot" => json(&self.search(|harbor| harbor.internal().hot_objects(20)).await?),
            "/api/slow" => self.report(Slow::all_of).await,
            "/api/guests" => self.report(|harbor| harbor.inspect().guests()).await,
            "/api/sighting" => {
                let object = ObjectId(parameter(query, "object")?.parse()?);
                self.report(move |harbor| harbor.internal().sighting_of(object)).await
            }
            "/api/key" => {
                let object = ObjectId(parameter(query, "object")?.parse()?);
                json(&self.search(move |harbor| harbor.internal().key_of(object)).await?)
            }

            // The whole cluster, as this node finds it by asking the others.
            "/api/overview" => json(&self.sampler.overview(harbor).await?),
            "/api/why" => json(&self.sampler.why(harbor, words::parse_key(&parameter(query, "key")?)).await?),

            _ => Ok(page::file(path).map_or_else(not_found, |(kind, contents)| reply(kind, contents))),
        }
    }

    async fn act(
        &self,
        request: Request<Incoming>,
        signed_digest: [u8; 32],
        challenged_at: Instant,
    ) -> Result<Response> {
        let (head, body) = request.into_parts();
        let body = read(body).await?;
        ensure!(digest_of(&body) == signed_digest, "the request was changed on its way");
        check_format(&head.headers)?;
        // This node may have been paused, and the operator have done something else since.
        let is_fresh = challenged_at.elapsed() < TIMEOUT + TIME_PER_BYTE * body.len() as u32;
        ensure!(is_fresh, "the request was too long on its way");
        match head.uri.path() {
            "/api/command" => {
                let command: Command = serde_json::from_slice(&body)?;
                tracing::info!(?command, "the operator gave a command");
                let order = move |harbor: &Harbor| {
                    harbor.admin().check_addresses(&command).map(|()| harbor.internal().command(command))
                };
                json(&with_node(&self.harbor, order).await??)
            }
            "/api/drop-guest" => {
                let seat: crate::NodeId = serde_json::from_slice(&body)?;
                tracing::info!(seat = seat.0, "the operator drops a guest");
                self.report(move |harbor| harbor.admin().drop_guest(seat)).await
            }
            "/api/mend" => {
                let cursor = serde_json::from_slice(&body)?;
                json(&self.long_call(move |harbor| harbor.mend_page(cursor)).await??)
            }
            "/api/strays" => json(&self.long_call(Harbor::delete_strays).await??),
            "/api/feed" => {
                let order = serde_json::from_slice(&body)?;
                json(&self.long_call(move |harbor| feed::take_order(harbor, &order)).await??)
            }
            "/api/changes" => Ok(reply(BINARY, feed::page(&self.harbor, &body).await?)),
            "/api/patches" => {
                let page = PatchPage::ask(&self.harbor, serde_json::from_slice(&body)?).await?;
                Ok(reply(BINARY, postcard::to_stdvec(&page)?))
            }
            "/api/snapshot" => Ok(respond(
                BINARY,
                feed::stream_snapshot(self.harbor.clone(), body, self.permit().await?).boxed(),
            )),
            "/api/backup" => {
                let first = if body.is_empty() { ObjectId(0) } else { postcard::from_bytes(&body)? };
                Ok(respond(BINARY, backup::stream(self.harbor.clone(), first, self.permit().await?).boxed()))
            }
            "/api/tables" => {
                Ok(respond(BINARY, backup::stream_tables(self.harbor.clone(), self.permit().await?).boxed()))
            }
            "/api/restore" => {
                Ok(reply(BINARY, self.long_call(move |harbor| backup::take_step(harbor, &body)).await??))
            }
            _ => Ok(not_found()),
        }
    }

    async fn call_hook(&self, request: Request<Incoming>) -> Result<Response> {
        let name = &request.uri().path()[HOOKS_PATH.len()..];
        let Some(hook) = self.hooks.get(name).cloned() else { return Ok(not_found()) };
        ensure!(self.harbor.config().test_cluster, "only a test cluster obeys this");
        let body = read(request.into_body()).await?;
        let answer = tokio::task::spawn_blocking(move || hook(&body)).await?;
        Ok(reply(BINARY, answer.map_err(|problem| anyhow!(problem))?))
    }

    async fn permit(&self) -> Result<OwnedSemaphorePermit> {
        Ok(self.long_calls.clone().acquire_owned().await?)
    }

    /// For a call that may wait for the cluster. It keeps its permit for as long as its thread, even if the caller leaves.
    async fn long_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Harbor) -> T + Send + 'static,
    ) -> Result<T> {
        let permit = self.permit().await?;
        with_node(&self.harbor, move |harbor| {
            let _permit = permit;
            call(harbor)
        })
        .await
    }

    /// For a call that looks for names. Several at once would leave the node no time, and health checks no thread.
    async fn search<T: Send + 'static>(&self, call: impl FnOnce(&Harbor) -> T + Send + 'static) -> Result<T> {
        let searching = self.searching.clone().lock_owned().await;
        with_node(&self.harbor, move |harbor| {
            let _searching = searching;
            call(harbor)
        })
        .await
    }

    async fn report<T: Serialize + Send + 'static>(
        &self,
        call: impl FnOnce(&Harbor) -> T + Send + 'static,
    ) -> Result<Response> {
        json(&with_node(&self.harbor, call).await?)
    }
}

async fn read(body: Incoming) -> Result<Bytes> {
    Ok(Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(|error| anyhow!(error))?.to_bytes())
}

fn parameter(query: &str, name: &str) -> Result<String> {
    let found = form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name);
    Ok(found.with_context(|| format!("the parameter `{name}` is missing"))?.1.into_owned())
}

fn unauthorized() -> Response {
    let mut response = plain(StatusCode::UNAUTHORIZED, "this needs the credentials of this node's cluster");
    response
        .headers_mut()
        .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Harbor\""));
    response
}

fn not_found() -> Response {
    plain(StatusCode::NOT_FOUND, "there is no such page")
}

fn json(value: &impl Serialize) -> Result<Response> {
    Ok(reply("application/json", serde_json::to_vec(value)?))
}

fn plain(status: StatusCode, line: &str) -> Response {
    let mut response = reply(TEXT, format!("{line}\n"));
    *response.status_mut() = status;
    response
}

fn reply(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    respond(content_type, Full::new(body.into()).map_err(|never| match never {}).boxed())
}

fn respond(content_type: &'static str, body: BoxBody<Bytes, crate::Error>) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(FORMAT_HEADER, Format::NEWEST.0.into());
    for (name, value) in [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
