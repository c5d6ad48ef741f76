//! Who on this node listens to which channels, and the messages that they have yet to be sent.
//!
//! While anybody listens, the node is one [subscriber](harbor::Subscriber) to all channels, and relays what it gets.
//!
//! Invariant: a connection misses no message silently. If its node misses one, or its own inbox overflows, it is closed.

use crate::census::{self, Counts, Roll, Sought};
use crate::commands::filter::Glob;
use crate::commands::publishing::{ChannelKind, SHARD};
use crate::keyspace::Receivers;
use crate::limits;
use crate::resp::{Protocol, Reply};
use futures_lite::future::{or, yield_now};
use futures_timer::Delay;
use harbor::feed::Position;
use harbor::{Harbor, Message, Subscriber};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;

/// What a subscription and a message take beside their bytes, roughly.
pub const OVERHEAD: usize = 128;
/// The relay lets the connections of its thread run after so many bytes.
const RELAYED_AT_ONCE: usize = 256 << 10;
/// It ends once nobody has listened for about so long. Clients of locks and of results subscribe again and again.
const LINGER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Channels {
    audiences: Mutex<Audiences>,
    /// Told when the first has come, and when the node is then in the [census](crate::census)'s list.
    has_begun: Notify,
    is_listed: Notify,
    /// Without one, a subscriber would wait for ever.
    pub has_relay: AtomicBool,
    /// Of all messages that any inbox holds.
    held: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Audiences {
    /// By their names as they are published.
    named: HashMap<Vec<u8>, Audience>,
    patterns: BTreeMap<Vec<u8>, (Glob, Audience)>,
    /// Where the relay has begun, or is to.
    start: Option<Position>,
    awaits_listing: bool,
    /// Whether anybody has joined since the relay last looked.
    was_joined: bool,
}

/// By the ids of their sessions. Each gets what comes after its position.
type Audience = BTreeMap<usize, (Arc<Inbox>, Position)>;

#[derive(Default)]
pub struct Inbox {
    /// With their bytes.
    pushes: Mutex<(VecDeque<Arc<Push>>, usize)>,
    pub has_mail: Notify,
    pub has_missed: Notify,
}

/// A message, as it is sent but for its first byte.
pub struct Push {
    bytes: Vec<u8>,
    held: Arc<AtomicUsize>,
}

impl Channels {
    /// A pattern comes with its `glob`.
    pub fn join(&self, name: Vec<u8>, glob: Option<Glob>, id: usize, listener: (Arc<Inbox>, Position)) {
        let audiences = &mut *self.audiences.lock();
        audiences.was_joined = true;
        if audiences.start.is_none() {
            (audiences.start, audiences.awaits_listing) = (Some(listener.1), true);
            self.has_begun.notify_one();
        }
        match glob {
            Some(glob) => {
                audiences.patterns.entry(name).or_insert((glob, Audience::new())).1.insert(id, listener)
            }
            None => audiences.named.entry(name).or_default().insert(id, listener),
        };
    }

    pub fn leave(&self, kind: ChannelKind, name: &[u8], id: usize) {
        let Audiences { named, patterns, .. } = &mut *self.audiences.lock();
        let is_last = |audience: &mut Audience| audience.remove(&id).is_some() && audience.is_empty();
        match kind {
            ChannelKind::Pattern if patterns.get_mut(name).is_some_and(|it| is_last(&mut it.1)) => {
                _ = patterns.remove(name)
            }
            ChannelKind::Pattern => {}
            _ if named.get_mut(name).is_some_and(is_last) => _ = named.remove(name),
            _ => {}
        }
    }

    pub fn count(&self, sought: &Sought) -> Counts {
        let Audiences { named, patterns, .. } = &*self.audiences.lock();
        match sought {
            Sought::Patterns => {
                patterns.iter().map(|(pattern, (_, it))| (pattern.clone(), it.len())).collect()
            }
            _ => sought.among(named.keys(), |name| named.get(name).map_or(0, Audience::len)),
        }
    }

    /// For after a join: waits until other nodes will count this one's subscribers, or its relay has failed.
    pub async fn until_listed(&self) {
        loop {
            let has_changed = self.is_listed.notified();
            if !self.audiences.lock().awaits_listing {
                return;
            }
            has_changed.await;
        }
    }

    /// It never ends. While nobody listens, it asks nothing of the cluster.
    pub async fn relay(&self, harbor: &Harbor) {
        self.has_relay.store(true, Relaxed);
        loop {
            let start = self.audiences.lock().start;
            let Some(start) = start else {
                self.has_begun.notified().await;
                continue;
            };
            let all_have_left = async {
                while !self.audiences.lock().end_if_idle() {
                    Delay::new(LINGER).await;
                }
            };
            let listed = census::stay_listed(harbor, Roll::Relays, || {
                self.audiences.lock().awaits_listing = false;
                self.is_listed.notify_waiters();
            });
            or(or(all_have_left, listed), self.relay_from(harbor, start)).await;
            census::leave_list(harbor, Roll::Relays).await;
        }
    }

    /// Until it fails.
    async fn relay_from(&self, harbor: &Harbor, start: Position) {
        let (mut messages, mut bytes) = (Subscriber::after(harbor, b"", start), 0);
        while let Some(Ok(message)) = messages.next_async().await {
            if message.channel == Roll::Relays.questions() {
                census::answer(harbor, &message.value.bytes, |sought| self.count(sought));
            }
            bytes += self.deliver(&message);
            if bytes >= RELAYED_AT_ONCE {
                bytes = 0;
                yield_now().await;
            }
        }
        let Audiences { named, patterns, .. } = std::mem::take(&mut *self.audiences.lock());
        let all = named.values().chain(patterns.values().map(|(_, audience)| audience));
        all.flat_map(Audience::values).for_each(|(inbox, _)| inbox.has_missed.notify_one());
        self.is_listed.notify_waiters();
    }

    /// Returns about how many bytes that comes to.
    fn deliver(&self, Message { channel, value, position, .. }: &Message) -> usize {
        let mut sent = OVERHEAD;
        for (pattern, audience) in self.audiences.lock().of(channel) {
            let json = (!value.kind.is_string()).then(|| harbor::records::to_json(value));
            let payload = json.as_ref().map_or(&value.bytes[..], String::as_bytes);
            let words = match (pattern, channel.strip_prefix(SHARD)) {
                (Some(pattern), _) => vec![b"pmessage", pattern, channel, payload],
                (None, Some(channel)) => vec![b"smessage", channel, payload],
                (None, None) => vec![&b"message"[..], channel, payload],
            };
            let push = Arc::new(Push::new(&Reply::bulks(words), &self.held));
            let is_short_of_room = self.held.load(Relaxed) > limits::SHARED_INBOX_BYTES;
            for (inbox, _) in audience.values().filter(|(_, since)| since < position) {
                inbox.add(
                    &push,
                    if is_short_of_room { limits::OWN_BUFFER_BYTES } else { limits::INBOX_BYTES },
                );
                sent += OVERHEAD;
            }
            sent += push.bytes.len();
        }
        sent
    }
}

impl Receivers for Channels {
    fn of(&self, channel: &[u8]) -> usize {
        self.audiences.lock().of(channel).map(|(_, audience)| audience.len()).sum()
    }
}

impl Audiences {
    /// Each with its pattern, if it has one.
    fn of(&self, channel: &[u8]) -> impl Iterator<Item = (Option<&[u8]>, &Audience)> {
        let matching = self.patterns.iter().filter(move |(_, (glob, _))| {
            !channel.starts_with(harbor::internal::REDIS_RESERVED) && glob.matches(channel)
        });
        let named = self.named.get(channel).map(|audience| (None, audience));
        named.into_iter().chain(matching.map(|(pattern, (_, audience))| (Some(&pattern[..]), audience)))
    }

    fn end_if_idle(&mut self) -> bool {
        let is_idle =
            !std::mem::take(&mut self.was_joined) && self.named.is_empty() && self.patterns.is_empty();
        self.start = self.start.filter(|_| !is_idle);
        is_idle
    }
}

impl Inbox {
    /// After an overflow it takes nothing more, so what its client gets has no hole.
    fn add(&self, push: &Arc<Push>, most_bytes: usize) {
        let (pushes, bytes) = &mut *self.pushes.lock();
        if *bytes > most_bytes {
            (*pushes, *bytes) = (VecDeque::new(), usize::MAX);
            return self.has_missed.notify_one();
        }
        *bytes += push.bytes.len() + OVERHEAD;
        pushes.push_back(push.clone());
        if pushes.len() == 1 {
            self.has_mail.notify_one();
        }
    }

    pub fn len(&self) -> usize {
        self.pushes.lock().0.len()
    }

    pub fn take(&self) -> Option<Arc<Push>> {
        let (pushes, bytes) = &mut *self.pushes.lock();
        pushes.pop_front().inspect(|push| *bytes -= push.bytes.len() + OVERHEAD)
    }
}

impl Push {
    fn new(array: &Reply, held: &Arc<AtomicUsize>) -> Push {
        let mut bytes = Vec::with_capacity(array.size() + Reply::FRAMING);
        array.write(Protocol::Resp2, &mut bytes).expect("a vector takes any write");
        held.fetch_add(bytes.len() + OVERHEAD, Relaxed);
        Push { bytes, held: held.clone() }
    }

    pub fn write(&self, protocol: Protocol, out: &mut impl Write) -> io::Result<()> {
        out.write_all(if protocol == Protocol::Resp3 { b">" } else { b"*" })?;
        out.write_all(&self.bytes[1..])
    }
}

impl Drop for Push {
    fn drop(&mut self) {
        self.held.fetch_sub(self.bytes.len() + OVERHEAD, Relaxed);
    }
}
