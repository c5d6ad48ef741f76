//! A client's connection to a session. It has no delay of its own: clients think instead.

use super::runtime::{Handle, Server};
use futures_channel::oneshot;
use futures_lite::future::or;
use harbor_redis::Session;
use harbor_redis::host::Output;
use std::io::{self, Write};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// Each `_` is sent this many times, and none is read back. So a few items make a collection split into parts.
const PADDING: usize = 5000;

pub(super) struct RedisConnection {
    pub server: Rc<Server>,
    session: Session,
    is_closed: Arc<AtomicBool>,
    /// The session has hung up, after a refusal.
    pub has_ended: bool,
    was_refused: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Reply {
    /// A status, an integer or a string.
    Text(String),
    Nil,
    Array(Vec<Reply>),
    TryAgain,
    /// Also stands for the replies that a broken connection never gave.
    Unknown,
}

/// The session's end.
struct Socket {
    replies: Vec<u8>,
    client: oneshot::Sender<(RedisConnection, Vec<u8>)>,
}

impl RedisConnection {
    pub fn new(server: Rc<Server>) -> RedisConnection {
        let is_closed = Arc::<AtomicBool>::default();
        let seen = is_closed.clone();
        RedisConnection {
            session: Session::over(&server.service, move || seen.load(SeqCst)),
            server,
            is_closed,
            has_ended: false,
            was_refused: false,
        }
    }

    #[cfg(test)]
    pub fn upkeep(&self) -> impl Future<Output = ()> + use<> {
        self.session.upkeep()
    }

    /// Sends these lines in one piece. `None` if the node dies or the time is up first: the session then goes
    /// on alone with what it has been sent, unless its node is out of service.
    pub async fn ask(
        mut self,
        runtime: &Handle,
        lines: &[String],
        timeout: Option<Duration>,
    ) -> Option<(RedisConnection, Vec<Reply>)> {
        let (bytes, (client, answered)) =
            ((lines.join("\r\n") + "\r\n").replace('_', &"_".repeat(PADDING)), oneshot::channel());
        let is_closed = self.is_closed.clone();
        runtime.spawn(async move {
            let mut socket = Socket { replies: Vec::new(), client };
            let flow = self.session.receive(bytes.as_bytes(), &mut socket).await;
            self.has_ended = flow.expect("this socket never fails").is_break();
            _ = socket.client.send((self, socket.replies));
        });
        let timed_out = async {
            match timeout {
                Some(timeout) => runtime.sleep(timeout).await,
                None => std::future::pending().await,
            }
            is_closed.store(true, SeqCst);
            None
        };
        let (mut connection, bytes) = or(async { answered.await.ok() }, timed_out).await?;
        let mut text = str::from_utf8(&bytes).expect("all that is stored is text").split("\r\n");
        let replies = Vec::from_iter(lines.iter().map(|_| Reply::parse(&mut text)));
        connection.was_refused |= replies.iter().any(Reply::is_refusal);
        assert!(!connection.has_ended || connection.was_refused, "it hung up on {lines:?}");
        (!connection.server.is_closed.get()).then_some((connection, replies))
    }
}

impl Reply {
    fn parse<'a>(lines: &mut impl Iterator<Item = &'a str>) -> Reply {
        let line = lines.next().expect("each request has its reply");
        match line.split_at(1) {
            ("$" | "*", "-1") => Reply::Nil,
            ("$", _) => {
                Reply::Text(lines.next().expect("a string follows its length").trim_end_matches('_').into())
            }
            ("+" | ":", text) => Reply::Text(text.into()),
            ("*", count) => Reply::Array(
                (0..count.parse().expect("it is a count")).map(|_| Reply::parse(lines)).collect(),
            ),
            ("-", error) if error.starts_with("TRYAGAIN ") => Reply::TryAgain,
            ("-", error) if error.ends_with("begin again from WATCH") => Reply::TryAgain,
            ("-", error) if error.starts_with("UNKNOWN ") => Reply::Unknown,
            ("-", error) if error.starts_with("ERR a watched key was written") => Reply::Text(error.into()),
            ("-", error) if error.starts_with("ERR the script needs keys by the time") => {
                Reply::Text(error.into())
            }
            _ => panic!("a Redis client got {line}"),
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self, Reply::TryAgain | Reply::Unknown)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.replies.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Output for Socket {
    async fn has_hung_up(&mut self) {
        self.client.cancellation().await;
    }
}
