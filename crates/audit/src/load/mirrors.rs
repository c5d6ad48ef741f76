//! Readers of the feed. Each goes on from its position on any node, and records what every commit says of the lists.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use serde::Deserialize;

use super::Load;
use super::codec::command;
use super::resp::{Connection, Reply};
use crate::history::{FedAppend, FedCommit, FedStretch};

/// A node that is paused holds a reader up for no longer than this.
const SILENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct Line {
    changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    key: String,
    #[serde(default)]
    value: serde_json::Value,
}

struct Mirror<'a> {
    load: &'a Load,
    rng: Rng,
    connection: Option<Connection>,
    /// `$` is the present.
    position: String,
    read: Vec<FedStretch>,
}

impl Load {
    /// Has so many follow the feed, and so many subscribe, while `work` goes on, and then read to its end. The prefix `audit:` must be watched.
    pub fn with_mirrors<T>(&self, count: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if count == 0 {
            return work();
        }
        let (start, end) = (self.present_position()?, OnceLock::new());
        thread::scope(|scope| {
            let follow = || Mirror::new(self, &start).follow(&end);
            self.codec.publishes.store(true, Relaxed);
            let mirrors = Vec::from_iter(
                (0..count).flat_map(|_| [scope.spawn(follow), scope.spawn(|| self.listen(&end))]),
            );
            let worked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            let position = self.present_position();
            end.get_or_init(|| position.as_ref().cloned().unwrap_or_default());
            let done = worked.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            position?;
            mirrors.into_iter().try_for_each(|mirror| mirror.join().expect("no mirror panics")).map(|()| done)
        })
    }

    pub fn present_position(&self) -> Result<String> {
        let (mut mirror, deadline) = (Mirror::new(self, "$"), self.now() + self.timeout);
        while !mirror.read_page()? {
            ensure!(self.now() < deadline, "no node tells the feed's position");
        }
        Ok(mirror.position)
    }
}

impl Mirror<'_> {
    fn new<'a>(load: &'a Load, position: &str) -> Mirror<'a> {
        Mirror {
            load,
            rng: Rng::new(),
            connection: None,
            position: position.into(),
            read: vec![FedStretch::new()],
        }
    }

    fn follow(mut self, end: &OnceLock<String>) -> Result<()> {
        let mut moved_at = self.load.now();
        while end.get().is_none_or(|end| self.position < *end) {
            let before = self.position.clone();
            self.read_page()?;
            if end.get().is_none() || self.position != before {
                moved_at = self.load.now();
            }
            ensure!(self.load.now() < moved_at + self.load.timeout, "a mirror is stuck at {before}");
        }
        self.load.history().mirrors.push(self.read);
        Ok(())
    }

    /// Returns whether it got one.
    fn read_page(&mut self) -> Result<bool> {
        let count = 1 << self.rng.u32(..12);
        let arguments =
            [&self.load.codec.prefix, &self.position, "COUNT", &count.to_string()].map(String::from);
        let kept = self.connection.take().filter(|_| self.rng.u32(..50) > 0);
        let server = self.load.any_server(&mut self.rng);
        let connection =
            kept.map_or_else(|| Connection::open(&server.address, &self.load.login, SILENCE), Ok);
        let reply = connection.and_then(|mut it| Ok((it.call(&[command("CHANGES", arguments)])?, it)));
        match reply {
            Ok((Reply::Array(reply), connection)) => {
                let [Reply::Text(position), Reply::Array(lines)] = &reply[..] else {
                    bail!("CHANGES answers {reply:?}")
                };
                let commits = lines.iter().map(|line| self.commit_in(line)).collect::<Result<Vec<_>>>()?;
                self.read.last_mut().expect("there is a stretch").extend(commits);
                (self.position, self.connection) = (position.clone(), Some(connection));
                return Ok(true);
            }
            Ok((Reply::Error(why), _)) if why.starts_with("FEEDGAP") => {
                self.position = "$".into();
                self.read.push(FedStretch::new());
            }
            Ok((Reply::Error(why), _)) if why.starts_with("TRYAGAIN") => {}
            Ok((reply, _)) => bail!("CHANGES answers {reply:?}"),
            Err(_) => {}
        }
        sleep(Duration::from_millis(20));
        Ok(false)
    }

    fn commit_in(&self, line: &Reply) -> Result<FedCommit> {
        let Reply::Text(line) = line else { bail!("CHANGES has {line:?} for a commit") };
        let mut commit = FedCommit::default();
        for Change { key, value } in serde_json::from_str::<Line>(line)?.changes {
            let text = value.as_str().map_or_else(|| value.to_string(), String::from);
            match key[self.load.codec.prefix.len()..].rsplit_once(':') {
                Some((":list", key)) => {
                    let ids = text.split_terminator(',');
                    let last = ids.clone().next_back().context("a list is empty")?.parse()?;
                    commit.appends.push(FedAppend { key: key.parse()?, length: ids.count(), last });
                }
                Some((":account", number)) => {
                    commit.balances.push((number.parse()?, if value.is_null() { 0 } else { text.parse()? }))
                }
                _ => {}
            }
        }
        Ok(commit)
    }
}
