//! The channels that one connection listens to, and the commands that change them.

use super::Session;
use super::host::Output;
use crate::census::{self, Sought};
use crate::channels::{Channels, Inbox, OVERHEAD};
use crate::commands::filter::Glob;
use crate::commands::publishing::{ChannelKind, check_channel};
use crate::commands::{Control, Handler, Listening, Request};
use crate::error::{Error, Outcome, is_interruption};
use crate::limits;
use crate::resp::{Arg, Protocol, Reply};
use harbor::feed::Position;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const NO_CHANNELS: &str = "ERR this node has no channels";

#[derive(Default)]
pub(super) struct Subscriptions {
    /// By their kind, as the client names them.
    names: [BTreeSet<Vec<u8>>; 3],
    bytes: usize,
    inbox: Arc<Inbox>,
    /// The present as of after the request in hand had come, if the connection has done nothing since but subscribe.
    pub present: Option<Position>,
}

impl Subscriptions {
    pub fn weight(&self) -> usize {
        self.bytes
    }

    pub fn clear(&mut self, channels: &Channels, id: usize) {
        for kind in [ChannelKind::Plain, ChannelKind::Pattern, ChannelKind::Shard] {
            let names = std::mem::take(&mut self.names[kind as usize]);
            names.iter().for_each(|name| channels.leave(kind, &kind.published_name(name), id));
        }
        self.bytes = 0;
        while self.inbox.take().is_some() {}
    }

    /// As a confirmation gives it.
    fn count(&self, kind: ChannelKind) -> usize {
        let [plain, patterns, shards] = self.names.each_ref().map(BTreeSet::len);
        if kind == ChannelKind::Shard { shards } else { plain + patterns }
    }
}

impl Session {
    /// Waits until it has messages for [`Session::deliver`].
    pub async fn has_mail(&self) {
        let Subscriptions { bytes, inbox, .. } = &self.subscriptions;
        if *bytes == 0 {
            return std::future::pending().await;
        }
        while inbox.len() == 0 {
            inbox.has_mail.notified().await;
        }
    }

    /// Writes the messages that have come. It is for between two calls of [`Session::receive`].
    pub async fn deliver(&mut self, out: &mut impl Output) -> io::Result<()> {
        let inbox = &self.subscriptions.inbox;
        for push in std::iter::from_fn(|| inbox.take()).take(inbox.len()) {
            push.write(self.protocol, out)?;
            drop(push);
            out.has_room().await?;
        }
        Ok(())
    }

    /// Waits until it has missed a message. The connection must then be closed.
    pub fn has_missed_mail(&self) -> impl Future<Output = ()> + use<> {
        let inbox = self.subscriptions.inbox.clone();
        async move { inbox.has_missed.notified().await }
    }

    /// In RESP2 a subscriber could not tell a reply from a message. So it gets these in place of most commands' own.
    pub(super) fn reply_while_subscribed(&self, Request { command, args, .. }: &Request) -> Option<Reply> {
        if self.subscriptions.bytes == 0 || self.protocol == Protocol::Resp3 {
            return None;
        }
        match (command.handler, command.name, &args[1..]) {
            (Handler::Listening(Listening::Join(_) | Listening::Leave(_)), ..) => None,
            (Handler::Control(Control::Quit | Control::Reset), ..) => None,
            (_, "ping", [] | [_]) => {
                Some(Reply::bulks([&b"pong"[..], args.get(1).map_or(&[][..], |text| text)]))
            }
            (_, "ping", _) => Some(Error::arity("ping").reply()),
            (_, name, _) => Some(Reply::Error(format!(
                "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
            ))),
        }
    }

    /// Answers a command on subscriptions, which nothing may precede.
    pub(super) async fn listen(
        &mut self,
        listening: Listening,
        request: Request,
        out: &mut impl Output,
    ) -> io::Result<()> {
        let Request { command, mut args, .. } = request;
        let (kind, confirmed) = match listening {
            Listening::Join(kind) => (kind, self.join(kind, args.split_off(1)).await),
            Listening::Leave(kind) => (kind, Ok(self.leave(kind, args.split_off(1)))),
            Listening::Count => {
                let reply = self.take_census(command.name, &args).await;
                self.pipeline.push_reply(reply.unwrap_or_else(|error| error.reply()));
                return Ok(());
            }
        };
        if matches!(listening, Listening::Leave(_)) {
            self.deliver(out).await?;
        }
        let confirmed = match confirmed {
            Ok(none) if none.is_empty() => vec![(Reply::Nil, self.subscriptions.count(kind))],
            Ok(confirmed) => confirmed,
            Err(error) => return error.reply().write(self.protocol, out),
        };
        for (name, count) in confirmed {
            out.write_all(if self.protocol == Protocol::Resp3 { b">3\r\n" } else { b"*3\r\n" })?;
            [Reply::bulk(command.name), name, Reply::count(count)]
                .iter()
                .try_for_each(|it| it.write(self.protocol, out))?;
            out.has_room().await?;
        }
        Ok(())
    }

    /// Returns each name with the count after it. If it fails, it has joined none.
    async fn join(&mut self, kind: ChannelKind, names: Vec<Arg>) -> Outcome<Vec<(Reply, usize)>> {
        let new = names.iter().filter(|name| !self.subscriptions.names[kind as usize].contains(&name[..]));
        if self.subscriptions.bytes + new.map(|name| weight(kind, name)).sum::<usize>()
            > limits::SUBSCRIPTION_BYTES
        {
            return Err("ERR this connection's subscriptions would be over the limit of 32 MiB".into());
        }
        let glob = |name: &Arg| (kind == ChannelKind::Pattern).then(|| Glob::new(name)).transpose();
        let globs = names
            .iter()
            .map(|name| check_channel(name).and_then(|()| glob(name)))
            .collect::<Outcome<Vec<_>>>()?;
        let present = match self.subscriptions.present {
            Some(present) => present,
            None => self.present().await?,
        };
        let (own, channels) = (&mut self.subscriptions, &self.service.channels);
        own.present = Some(present);
        let join = |(name, glob): (Arg, _)| {
            if own.names[kind as usize].insert(name.to_vec()) {
                own.bytes += weight(kind, &name);
                channels.join(kind.published_name(&name), glob, self.id, (own.inbox.clone(), present));
            }
            (Reply::bulk(name), own.count(kind))
        };
        let confirmed = names.into_iter().zip(globs).map(join).collect();
        channels.until_listed().await;
        Ok(confirmed)
    }

    async fn take_census(&mut self, command: &str, args: &[Arg]) -> Outcome {
        let sought = Sought::of(command, args)?;
        self.refusal.reply().map_or(Ok(()), Err)?;
        let harbor = self.service.host.library().ok_or(NO_CHANNELS)?;
        let own = match sought {
            Sought::Clients => self.service.lines(false),
            _ => self.service.channels.count(&sought),
        };
        let counted = census::take(harbor, sought, own).await;
        counted.inspect_err(|error| {
            if matches!(error, Error::Harbor(error) if is_interruption(error)) {
                self.refusal.begin()
            }
        })
    }

    async fn present(&mut self) -> Outcome<Position> {
        self.refusal.reply().map_or(Ok(()), Err)?;
        let harbor = self.service.host.library().filter(|_| self.service.channels.has_relay.load(Relaxed));
        let harbor = harbor.ok_or(NO_CHANNELS)?;
        Ok(harbor.feed_position_async().await.inspect_err(|_| self.refusal.begin())?)
    }

    /// With no names, it leaves all of that kind.
    fn leave(&mut self, kind: ChannelKind, mut names: Vec<Arg>) -> Vec<(Reply, usize)> {
        let (own, channels) = (&mut self.subscriptions, &self.service.channels);
        if names.is_empty() {
            names.extend(own.names[kind as usize].iter().cloned());
        }
        let leave = |name: Arg| {
            if own.names[kind as usize].remove(&name[..]) {
                own.bytes -= weight(kind, &name);
                channels.leave(kind, &kind.published_name(&name), self.id);
            }
            (Reply::bulk(name), own.count(kind))
        };
        names.into_iter().map(leave).collect()
    }
}

/// A name is held twice. Each byte of a pattern may become a set of bytes.
fn weight(kind: ChannelKind, name: &[u8]) -> usize {
    2 * OVERHEAD + name.len() * if kind == ChannelKind::Pattern { 50 } else { 2 }
}
