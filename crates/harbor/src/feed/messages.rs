//! Publishing messages in transactions, and subscribing to them. They are notes in the feed, which need no watch.

use super::Position;
use super::cursor::{FeedCursor, wait};
use crate::api::Harbor;
use crate::body::{Tx, nesting};
use crate::collections::Item;
use crate::encoding::database::REDIS_RESERVED;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::encoding::typed::{self, Storable};
use crate::error::{Error, Result};
use harbor_core::feed::{FeedTopic, NoteSubject, Notes};
use std::collections::{BTreeSet, VecDeque};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// What a transaction has published.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Message {
    pub channel: Vec<u8>,
    pub value: Item,
    /// That of its transaction's commit in the [feed](crate::feed).
    pub position: Position,
}

/// The messages to some channels, from [`Harbor::subscribe`].
///
/// It is a blocking [`Iterator`], and an async [`Stream`](futures_core::Stream). It gives each message once, and only when its
/// transaction is durable. All subscribers on all nodes get them in one order, in which the transactions could have run.
///
/// It waits out a change of view, and delays no publisher. If it falls so far behind that the cluster has dropped messages, to
/// whichever channel, it gives [`Error::MissedMessages`] and goes on from the present. It ends once its node stops.
#[must_use = "nothing happens until it is asked for a message"]
pub struct Subscriber {
    cursor: FeedCursor,
    channels: Heard,
    /// What is left of the last commit.
    at_hand: VecDeque<Message>,
    /// After a gap: the present, from which it is to go on.
    present: Option<Pin<Box<dyn Future<Output = Result<Position>> + Send + Sync>>>,
}

/// Which channels a subscriber hears, of those that have its topic's prefix.
enum Heard {
    All,
    /// All but the Redis port's own.
    Unreserved,
    Named(BTreeSet<Vec<u8>>),
}

impl Heard {
    fn has(&self, channel: &[u8]) -> bool {
        match self {
            Heard::All => true,
            Heard::Unreserved => check_name(channel).is_ok(),
            Heard::Named(channels) => channels.contains(channel),
        }
    }
}

fn check_name(channel: &[u8]) -> Result<&[u8]> {
    match channel.starts_with(REDIS_RESERVED) {
        true => Err(Error::Config(r"channels that begin with \xffharbor: are reserved".into())),
        false => Ok(channel),
    }
}

impl Tx {
    /// Sends a value to the [subscribers](crate::Harbor::subscribe) of a channel, on all nodes, if and only if this transaction
    /// commits. A channel needs no set-up, and is no key: publishers do not wait for each other.
    ///
    /// A message with its channel must fit in [`MAX_OBJECT_BYTES`](crate::MAX_OBJECT_BYTES), and messages count as writes for
    /// [`MAX_WRITE_BYTES`](crate::MAX_WRITE_BYTES). A Redis client gets a string as it is, and any other value as JSON.
    pub fn publish<T: Storable>(&mut self, channel: impl AsRef<[u8]>, value: &T) -> Result<()> {
        let (kind, bytes) =
            typed::encode(value).map_err(|problem| Key::plain(&channel).encoding_error(problem))?;
        self.publish_item(check_name(channel.as_ref())?, kind, &bytes)
    }

    /// The same for any bytes.
    pub fn publish_raw(&mut self, channel: impl AsRef<[u8]>, bytes: impl AsRef<[u8]>) -> Result<()> {
        self.publish_to_any(check_name(channel.as_ref())?, bytes.as_ref())
    }

    /// For a layer that has reserved channels.
    #[doc(hidden)]
    pub fn publish_to_any(&mut self, channel: &[u8], bytes: &[u8]) -> Result<()> {
        self.publish_item(channel, Kind::String, bytes)
    }

    fn publish_item(&mut self, channel: &[u8], kind: Kind, bytes: &[u8]) -> Result<()> {
        self.check()?;
        if self.only_reads {
            Err(Error::ReadOnly)
        } else {
            self.published.add(channel, &Item::stored(kind, bytes))
        }
    }
}

impl Harbor {
    /// The messages to these channels, from any node. It gets those of every transaction that is submitted after the call, and of
    /// none that was acknowledged before. The call blocks for as long as a commit.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// let mut arrivals = harbor.subscribe(["arrivals"])?;
    /// harbor.atomically(|tx| {
    ///     tx.set_raw("berth:1", "Aurora")?;
    ///     tx.publish("arrivals", &(1, "Aurora".to_owned()))
    /// })?;
    /// let message = arrivals.next().unwrap()?;
    /// assert_eq!(message.value.decode::<(u32, String)>()?, (1, "Aurora".into()));
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn subscribe<C: AsRef<[u8]>>(&self, channels: impl IntoIterator<Item = C>) -> Result<Subscriber> {
        nesting::may_block()?;
        pollster::block_on(self.subscribe_async(channels))
    }

    /// The same, for any executor.
    pub async fn subscribe_async<C: AsRef<[u8]>>(
        &self,
        channels: impl IntoIterator<Item = C>,
    ) -> Result<Subscriber> {
        let channels = BTreeSet::from_iter(channels.into_iter().map(|channel| channel.as_ref().to_vec()));
        channels.iter().try_for_each(|channel| check_name(channel).map(drop))?;
        let (first, last) = channels
            .first()
            .zip(channels.last())
            .ok_or_else(|| Error::Config("name a channel to subscribe to".into()))?;
        let prefix = &first[..std::iter::zip(first, last).take_while(|(a, b)| a == b).count()];
        let all = self.subscribe_by_prefix_async(prefix).await?;
        Ok(Subscriber { channels: Heard::Named(channels), ..all })
    }

    /// As [`Harbor::subscribe`], to all channels that begin with `prefix`.
    pub fn subscribe_by_prefix(&self, prefix: impl AsRef<[u8]>) -> Result<Subscriber> {
        nesting::may_block()?;
        pollster::block_on(self.subscribe_by_prefix_async(prefix))
    }

    /// The same, for any executor.
    pub async fn subscribe_by_prefix_async(&self, prefix: impl AsRef<[u8]>) -> Result<Subscriber> {
        let all = Subscriber::after(self, prefix.as_ref(), self.feed_position_async().await?);
        Ok(Subscriber { channels: Heard::Unreserved, ..all })
    }
}

impl Subscriber {
    /// For a layer that serves another protocol, and has a position already.
    #[doc(hidden)]
    pub fn after(harbor: &Harbor, prefix: &[u8], position: Position) -> Subscriber {
        let cursor = FeedCursor::new(harbor, FeedTopic::Channels(prefix.into()), position);
        Subscriber { cursor, channels: Heard::All, at_hand: VecDeque::new(), present: None }
    }

    /// While it waits: it has given every message before this.
    #[doc(hidden)]
    pub fn reached(&self) -> Position {
        self.cursor.position
    }

    /// The next message, for any executor. None is lost if the future is dropped.
    pub async fn next_async(&mut self) -> Option<Result<Message>> {
        std::future::poll_fn(|context| self.poll(context)).await
    }

    /// Blocks for the next message, but fails with [`Error::TimedOut`] if none has come after `timeout`.
    pub fn next_within(&mut self, timeout: Duration) -> Option<Result<Message>> {
        wait(timeout, |context| self.poll(context))
    }

    /// The next message, if it has come with the last.
    pub fn next_at_hand(&mut self) -> Option<Message> {
        while self.at_hand.is_empty() {
            let commit = self.cursor.front()?;
            self.at_hand.extend(Notes::read(&commit.notes).filter_map(|(subject, body)| {
                let NoteSubject::Channel(channel) = subject else { return None };
                let (kind, bytes) = Item::parse(body).filter(|_| self.channels.has(channel))?;
                Some(Message {
                    channel: channel.into(),
                    value: Item { kind, bytes: bytes.into() },
                    position: commit.position,
                })
            }));
            self.cursor.advance();
        }
        self.at_hand.pop_front()
    }

    fn poll(&mut self, context: &mut Context) -> Poll<Option<Result<Message>>> {
        loop {
            // The gap is told only now, so that whatever the caller then does is ahead of it.
            if let Some(present) = &mut self.present {
                let position = ready!(present.as_mut().poll(context));
                self.present = None;
                self.cursor = FeedCursor::new(&self.cursor.harbor, self.cursor.topic.clone(), position?);
                return Poll::Ready(Some(Err(Error::MissedMessages)));
            }
            if self.at_hand.is_empty() {
                match ready!(self.cursor.poll_front(context)) {
                    Some(Ok(())) => {}
                    Some(Err(Error::FeedGap(_))) => {
                        let harbor = self.cursor.harbor.clone();
                        self.present = Some(Box::pin(async move { harbor.feed_position_async().await }));
                    }
                    Some(Err(error)) => return Poll::Ready(Some(Err(error))),
                    None => return Poll::Ready(None),
                }
            }
            if let Some(message) = self.next_at_hand() {
                return Poll::Ready(Some(Ok(message)));
            }
        }
    }
}

impl Iterator for Subscriber {
    type Item = Result<Message>;

    fn next(&mut self) -> Option<Result<Message>> {
        self.next_within(Duration::MAX)
    }
}

impl futures_core::Stream for Subscriber {
    type Item = Result<Message>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Message>>> {
        self.poll(context)
    }
}

impl std::fmt::Debug for Subscriber {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "Subscriber(\"{}\" after {})",
            self.cursor.topic.prefix().escape_ascii(),
            self.cursor.position
        )
    }
}
