//! Subscribers. Each block and script that appends publishes its id, and they record what they hear on each connection.

use std::io::ErrorKind::{TimedOut, WouldBlock};
use std::sync::OnceLock;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;

use super::Load;
use super::codec::command;
use super::resp::{Connection, Reply};
use crate::history::Hearing;

/// How often a listener that hears nothing looks whether the run is over.
const LOOK: Duration = Duration::from_secs(1);
const LAST: &str = "last";

impl Load {
    /// Until it has heard a message that was published after `end` was set.
    pub(super) fn listen(&self, end: &OnceLock<String>) -> Result<()> {
        let (mut rng, mut ended_at) = (Rng::new(), None);
        loop {
            let mut is_in_time =
                || end.get().is_none() || self.now() < *ended_at.get_or_insert(self.now()) + self.timeout;
            ensure!(is_in_time(), "no subscriber hears the last message");
            let Some(mut connection) = self.ask_any(&mut rng, "SUBSCRIBE", None) else {
                sleep(Duration::from_millis(20));
                continue;
            };
            let mut hearing = Hearing { since: self.now(), ids: Vec::new(), reached_end: false };
            // Some leave of their own accord, so that subscribing is tried under load.
            let most = if rng.bool() { rng.usize(..2000) } else { usize::MAX };
            while !hearing.reached_end && hearing.ids.len() < most && is_in_time() {
                match connection.read() {
                    Ok(Reply::Array(words)) => match &words[..] {
                        [_, _, Reply::Text(text)] if text == LAST => hearing.reached_end = true,
                        [_, _, Reply::Text(id)] => hearing.ids.push(id.parse()?),
                        _ => bail!("a subscriber gets {words:?}"),
                    },
                    Ok(reply) => bail!("a subscriber gets {reply:?}"),
                    Err(error) if matches!(error.kind(), WouldBlock | TimedOut) => {
                        end.get().inspect(|_| _ = self.ask_any(&mut rng, "PUBLISH", Some(LAST)));
                    }
                    Err(_) => break,
                }
            }
            let is_over = hearing.reached_end;
            self.history().hearings.push(hearing);
            if is_over {
                return Ok(());
            }
        }
    }

    /// Returns the connection, if the command has succeeded.
    fn ask_any(&self, rng: &mut Rng, name: &str, message: Option<&str>) -> Option<Connection> {
        let mut connection = Connection::open(&self.any_server(rng).address, &self.login, LOOK).ok()?;
        let reply = connection
            .call(&[command(name, [self.codec.channel()].into_iter().chain(message.map(String::from)))]);
        (!matches!(reply.ok()?, Reply::Error(_))).then_some(connection)
    }
}
