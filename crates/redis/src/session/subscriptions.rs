//! The channels that one connection listens to, and the commands that change them.

use super::host::Output;
use super::{Service, Session};
use crate::census::Sought;
use crate::channels::{Channels, Inbox, OVERHEAD};
use crate::commands::glob::Glob;
use crate::commands::publishing::{ChannelKind, check_channel};
use crate::commands::{Control, Handler, Listening, Request};
use crate::error::{Error, Outcome};
use crate::keyspace::check_size;
use crate::limits;
use crate::resp::{Arg, Protocol, Reply};
use futures_lite::future::{or, pending};
use harbor::Harbor;
use harbor::feed::Position;
use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::task::coop::consume_budget;

const NO_CHANNELS: &str = "ERR this node has no channels";
const TOO_MANY: &str = "ERR this connection's subscriptions would be over the limit of 32 MiB";

#[derive(Default)]
pub(super) struct Subscriptions {
    /// By their kind, as the client names them, with what each counts for.
    names: [BTreeMap<Vec<u8>, usize>; 3],
    bytes: usize,
    pub inbox: Arc<Inbox>,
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
            names.keys().for_each(|name| channels.leave(kind, &kind.published_name(name), id, &self.inbox));
        }
        self.bytes = 0;
        self.inbox.clear();
    }

    /// As a confirmation gives it.
    fn count(&self, kind: ChannelKind) -> usize {
        let [plain, patterns, shards] = self.names.each_ref().map(BTreeMap::len);
        if kind == ChannelKind::Shard { shards } else { plain + patterns }
    }
}

impl Service {
    /// Brings the subscribers their messages, and answers other nodes. It never ends. Without it, sessions refuse to subscribe.
    pub async fn relay_messages(&self) {
        let Some(harbor) = self.host.library() else { return pending().await };
        let answer = async {
            let page = |asker, sought: &Sought, after| match sought {
                Sought::Clients => self.lines(asker != harbor.id(), after),
                _ => self.channels.count(sought, after),
            };
            self.census.attend(harbor, page).await;
            pending().await
        };
        or(answer, or(self.channels.relay(harbor), self.stay_listed_for_names(harbor))).await
    }

    pub(super) fn relaying(&self) -> Outcome<&Harbor> {
        Ok(self.host.library().filter(|_| self.channels.has_relay.load(Relaxed)).ok_or(NO_CHANNELS)?)
    }
}

impl Session {
    /// Waits until it has messages for [`Session::deliver`].
    pub async fn has_mail(&self) {
        if self.subscriptions.bytes == 0 {
            return std::future::pending().await;
        }
        self.subscriptions.inbox.until_mail().await
    }

    /// Writes the messages that have come. It is for between two calls of [`Session::receive`].
    pub async fn deliver(&mut self, out: &mut impl Output) -> io::Result<()> {
        if self.subscriptions.bytes == 0 {
            return Ok(());
        }
        self.subscriptions.inbox.deliver(self.protocol, out).await
    }

    /// The same, while a request may come and wait. `arrived` says how much input the kernel has.
    pub(crate) async fn deliver_beside_input(
        &mut self,
        out: &mut impl Output,
        arrived: impl Fn() -> usize,
    ) -> io::Result<()> {
        if self.subscriptions.bytes == 0 {
            return Ok(());
        }
        let wait = self.begin_busy_wait(out);
        let delivered = or(self.deliver(out), wait.watch(&arrived)).await;
        // With no request, the client has not been waiting.
        delivered.inspect(|()| _ = out.has_input().then(|| wait.end(out)))
    }

    /// For before it leaves any channel: writes every message that was acknowledged before the request in hand came.
    /// If those cannot be had, the connection must be closed.
    pub(super) async fn deliver_to_the_present(
        &mut self,
        out: &mut impl Output,
    ) -> io::Result<ControlFlow<()>> {
        if self.subscriptions.bytes == 0 {
            return Ok(Continue(()));
        }
        self.flush(out).await?;
        let wait = self.begin_busy_wait(out);
        let deliver = async {
            match self.present().await {
                Ok(present) if self.service.channels.has_relayed(present).await => {
                    self.deliver(out).await.map(Continue)
                }
                _ => Ok(Break(())),
            }
        };
        or(deliver, wait.watch(|| 0)).await.inspect(|_| wait.end(out))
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
            (Handler::Listening(_), ..) => None,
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
    ) -> io::Result<ControlFlow<()>> {
        let wait = self.begin_busy_wait(out);
        or(self.join_or_leave(listening, request, out), wait.watch(|| 0)).await.inspect(|_| wait.end(out))
    }

    async fn join_or_leave(
        &mut self,
        listening: Listening,
        request: Request,
        out: &mut impl Output,
    ) -> io::Result<ControlFlow<()>> {
        let Request { command, mut args, .. } = request;
        let (kind, confirmed) = match listening {
            Listening::Join(kind) => (kind, self.join(kind, args.split_off(1)).await),
            Listening::Leave(kind) => (kind, Ok(self.leave(kind, args.split_off(1)))),
        };
        if matches!(listening, Listening::Leave(_)) {
            self.subscriptions.inbox.deliver(self.protocol, out).await?;
        }
        let confirmed = match confirmed {
            Ok(none) if none.is_empty() => vec![(Reply::Nil, self.subscriptions.count(kind))],
            Ok(confirmed) => confirmed,
            // Redis refuses no subscription, so clients ask again only if the connection breaks.
            Err(_) if self.refusal.has_begun() => return Ok(Break(())),
            Err(error) => return error.reply().write(self.protocol, out).map(Continue),
        };
        for (name, count) in confirmed {
            self.protocol.begin_push(3, out)?;
            [Reply::bulk(command.name), name, Reply::count(count)]
                .iter()
                .try_for_each(|it| it.write(self.protocol, out))?;
            out.has_room().await?;
        }
        Ok(Continue(()))
    }

    /// Returns each name with the count after it. If it fails, it has joined none.
    async fn join(&mut self, kind: ChannelKind, names: Vec<Arg>) -> Outcome<Vec<(Reply, usize)>> {
        let (mut room, mut new) = (limits::SUBSCRIPTION_BYTES - self.subscriptions.bytes, BTreeMap::new());
        for name in &names {
            check_channel(name)?;
            check_size(name.len()).map_err(|_| "ERR the channel would exceed the size limit of 1 MiB")?;
            if !self.subscriptions.names[kind as usize].contains_key(name) && !new.contains_key(name) {
                let glob = (kind == ChannelKind::Pattern).then(|| Glob::new(name)).transpose()?;
                // A name is held twice.
                let weight = 2 * (OVERHEAD + name.len()) + glob.as_ref().map_or(0, Glob::weight);
                room = room.checked_sub(weight).ok_or(TOO_MANY)?;
                new.insert(name, (glob, weight));
            }
            consume_budget().await;
        }
        let present = self.present().await?;
        let (own, channels) = (&mut self.subscriptions, &self.service.channels);
        let mut confirmed = Vec::new();
        for name in &names {
            if let Some((glob, weight)) = new.remove(name) {
                own.names[kind as usize].insert(name.clone(), weight);
                own.bytes += weight;
                channels.join(&kind.published_name(name), glob, self.id, &own.inbox, present);
            }
            confirmed.push((Reply::bulk(name), own.count(kind)));
            consume_budget().await;
        }
        channels.until_listed().await;
        Ok(confirmed)
    }

    async fn present(&mut self) -> Outcome<Position> {
        if let Some(present) = self.subscriptions.present {
            return Ok(present);
        }
        self.refusal.reply().map_or(Ok(()), Err)?;
        let present = self.service.relaying()?.feed_position_async().await;
        Ok(*self.subscriptions.present.insert(present.inspect_err(|_| self.refusal.begin())?))
    }

    /// With no names, it leaves all of that kind.
    fn leave(&mut self, kind: ChannelKind, mut names: Vec<Arg>) -> Vec<(Reply, usize)> {
        let (own, channels) = (&mut self.subscriptions, &self.service.channels);
        if names.is_empty() {
            names.extend(own.names[kind as usize].keys().cloned());
        }
        let leave = |name: Arg| {
            if let Some(weight) = own.names[kind as usize].remove(&name) {
                own.bytes -= weight;
                channels.leave(kind, &kind.published_name(&name), self.id, &own.inbox);
            }
            (Reply::Bulk(name), own.count(kind))
        };
        names.into_iter().map(leave).collect()
    }
}
