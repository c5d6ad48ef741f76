//! Who on this node listens to which channels, and the messages that they have yet to be sent.
//!
//! While anybody listens, the node is one [subscriber](harbor::Subscriber) to all channels, and relays what it gets.
//!
//! Invariant: a connection misses no message silently. If its node misses one, or its own inbox overflows, it is closed.
//!
//! Invariant: no pattern is tried under the lock of the audiences, so a message costs the relay one step for each receiver.

mod inbox;
mod patterns;

pub use inbox::Inbox;

use crate::census::{Cursor, Page, Roll, Sought};
use crate::commands::glob::Glob;
use crate::commands::publishing::{ChannelKind, SHARD, check_channel};
use crate::keyspace::Receivers;
use crate::limits;
use event_listener::Event;
use futures_lite::future::{or, poll_fn, yield_now};
use futures_timer::Delay;
use harbor::feed::Position;
use harbor::{Harbor, Message, Subscriber};
use inbox::Push;
use parking_lot::Mutex;
use patterns::{Found, Head, HeadLengths, Search};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// What a subscription and a message take beside their bytes, roughly.
pub const OVERHEAD: usize = 128;
/// The relay lets the connections of its thread run after so many bytes.
const RELAYED_AT_ONCE: usize = 256 << 10;
/// It ends once nobody has listened for about so long. Clients of locks and of results subscribe again and again.
const LINGER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Channels {
    audiences: Mutex<Audiences>,
    /// Told when the relay's position changes, and when the node has got into the [census](crate::census)'s list.
    has_changed: Event,
    /// Without one, a subscriber would wait for ever.
    pub has_relay: AtomicBool,
    /// Of all messages that any inbox holds.
    held: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Audiences {
    /// By their names as they are published.
    named: BTreeMap<Arc<[u8]>, Audience>,
    /// The sessions that have a pattern with this head.
    by_head: BTreeMap<(Head, usize), Arc<Inbox>>,
    head_lengths: HeadLengths,
    with_patterns: BTreeMap<usize, Arc<Inbox>>,
    /// The relay has begun on every commit before this, and has finished all but the last.
    position: Option<Position>,
    awaits_listing: bool,
    /// Whether anybody has joined since the relay last looked.
    was_joined: bool,
}

/// By the ids of their sessions. Each gets what comes after its position.
type Audience = BTreeMap<usize, (Arc<Inbox>, Position)>;

impl Channels {
    /// A pattern comes with its `glob`.
    pub fn join(&self, name: &[u8], glob: Option<Glob>, id: usize, inbox: &Arc<Inbox>, present: Position) {
        let mut audiences = self.audiences.lock();
        audiences.was_joined = true;
        audiences.awaits_listing |= audiences.position.is_none();
        let since = present.max(*audiences.position.get_or_insert(present));
        self.has_changed.notify(usize::MAX);
        let Some(glob) = glob else {
            audiences.named.entry(name.into()).or_default().insert(id, (inbox.clone(), since));
            return;
        };
        audiences.head_lengths.add(Head::of(name));
        audiences.by_head.insert((Head::of(name), id), inbox.clone());
        audiences.with_patterns.insert(id, inbox.clone());
        drop(audiences);
        inbox.patterns.lock().insert(name, glob, since);
    }

    pub fn leave(&self, kind: ChannelKind, name: &[u8], id: usize, inbox: &Inbox) {
        if kind == ChannelKind::Pattern {
            let mut patterns = inbox.patterns.lock();
            patterns.remove(name);
            let mut audiences = self.audiences.lock();
            if !patterns.has(Head::of(name)) {
                audiences.by_head.remove(&(Head::of(name), id));
            }
            if patterns.after(None).next().is_none() {
                audiences.with_patterns.remove(&id);
            }
            return;
        }
        let named = &mut self.audiences.lock().named;
        if named.get_mut(name).is_some_and(|it| it.remove(&id).is_some() && it.is_empty()) {
            named.remove(name);
        }
    }

    pub fn count(&self, sought: &Sought, after: Option<Cursor>) -> Page {
        let kind = |are_shards| if are_shards { ChannelKind::Shard } else { ChannelKind::Plain };
        match sought {
            Sought::Named { are_shards, channels } => {
                let named = &self.audiences.lock().named;
                let count = |name: &Vec<u8>| {
                    let audience = named.get(
                        &check_channel(name).map(|()| kind(*are_shards).published_name(name)).ok()?[..],
                    )?;
                    Some((name.clone(), audience.len()))
                };
                Page { counts: channels.iter().filter_map(count).collect(), next: None }
            }
            Sought::Matching { are_shards, pattern } => {
                let from = after.as_ref().map_or(Unbounded, |Cursor(name, _)| Excluded(&name[..]));
                let audiences = self.audiences.lock();
                let names = audiences.named.range::<[u8], _>((from, Unbounded)).map(|(name, _)| name.clone());
                let (names, has_more) = Page::take(names, |name| name.len());
                drop(audiences);
                let Ok(glob) = Glob::new(pattern) else { return Page::default() };
                let of_kind = names.iter().filter(|name| name.starts_with(SHARD) == *are_shards);
                let shown = of_kind.map(|name| name.strip_prefix(SHARD).unwrap_or(name));
                Page {
                    counts: shown.filter(|name| glob.matches(name)).map(|name| (name.into(), 1)).collect(),
                    next: names.last().filter(|_| has_more).map(|name| Cursor(name.to_vec(), 0)),
                }
            }
            Sought::Patterns => self.count_patterns(after),
            Sought::Clients => Page::default(),
        }
    }

    /// Session by session, since each has its own.
    fn count_patterns(&self, after: Option<Cursor>) -> Page {
        let Cursor(last, first_id) = after.unwrap_or(Cursor(Vec::new(), 0));
        let sessions = self
            .audiences
            .lock()
            .with_patterns
            .range(first_id..)
            .map(|(id, it)| (*id, it.clone()))
            .collect::<Vec<_>>();
        let patterns = sessions.iter().flat_map(|(id, inbox)| {
            let patterns = inbox.patterns.lock();
            // If there are more, these alone fill the page.
            let (names, _) =
                Page::take(patterns.after((*id == first_id).then_some(&last)).cloned(), |it| it.len());
            names.into_iter().map(move |name| (*id, name))
        });
        let (patterns, _) = Page::take(patterns, |(_, name)| name.len());
        let hash = |name: &[u8]| sha1_smol::Sha1::from(name).digest().bytes().to_vec();
        Page {
            counts: patterns.iter().map(|(_, name)| (hash(name), 1)).collect(),
            next: patterns.last().map(|(id, name)| Cursor(name.to_vec(), *id)),
        }
    }

    /// For after a join: waits until other nodes will count this one's subscribers, or its relay has failed.
    pub async fn until_listed(&self) {
        self.until(|audiences| (!audiences.awaits_listing).then_some(())).await
    }

    /// Waits until the inboxes have all messages before `present`. False if the relay has failed.
    pub async fn has_relayed(&self, present: Position) -> bool {
        self.until(|audiences| audiences.position.map_or(Some(false), |it| (it >= present).then_some(true)))
            .await
    }

    async fn until<T>(&self, look: impl Fn(&Audiences) -> Option<T>) -> T {
        loop {
            let has_changed = self.has_changed.listen();
            if let Some(found) = look(&self.audiences.lock()) {
                return found;
            }
            has_changed.await;
        }
    }

    /// It never ends. While nobody listens, it asks nothing of the cluster.
    pub async fn relay(&self, harbor: &Harbor) {
        self.has_relay.store(true, Relaxed);
        loop {
            let start = self.until(|audiences| audiences.position).await;
            let all_have_left = async {
                while !self.audiences.lock().end_if_idle() {
                    Delay::new(LINGER).await;
                }
            };
            let listed = Roll::Relays.stay_on(harbor, || {
                self.audiences.lock().awaits_listing = false;
                self.has_changed.notify(usize::MAX);
            });
            let fails = async {
                or(listed, self.relay_from(harbor, start)).await;
                self.close_all();
            };
            or(all_have_left, fails).await;
            Roll::Relays.leave(harbor).await;
        }
    }

    /// Until it fails.
    async fn relay_from(&self, harbor: &Harbor, start: Position) {
        let (mut messages, mut bytes) = (Subscriber::after(harbor, b"", start), 0);
        while let Some(Ok(message)) = self.next_of(&mut messages).await {
            bytes += self.distribute(message);
            if bytes >= RELAYED_AT_ONCE {
                bytes = 0;
                self.has_changed.notify(usize::MAX);
                yield_now().await;
            }
        }
    }

    /// They have missed a message, or a census has left them out.
    fn close_all(&self) {
        let Audiences { named, with_patterns, .. } = std::mem::take(&mut *self.audiences.lock());
        let named = named.values().flat_map(BTreeMap::values).map(|(inbox, _)| inbox);
        named.chain(with_patterns.values()).for_each(|inbox| inbox.close());
        self.has_changed.notify(usize::MAX);
    }

    /// While it waits, the position moves on over the epochs that have no message.
    fn next_of(&self, messages: &mut Subscriber) -> impl Future<Output = Option<harbor::Result<Message>>> {
        poll_fn(|context| {
            let next = pin!(messages.next_async()).poll(context);
            if next.is_pending() {
                self.audiences.lock().position = Some(messages.reached());
                self.has_changed.notify(usize::MAX);
            }
            next
        })
    }

    /// Returns about how many bytes that comes to.
    fn distribute(&self, Message { channel, value, position, .. }: Message) -> usize {
        let mut audiences = self.audiences.lock();
        audiences.position = Some(position);
        if !audiences.named.contains_key(&channel[..]) && audiences.with_patterns_for(&channel).is_empty() {
            return OVERHEAD;
        }
        let payload = match value.kind.is_string() {
            true => value.bytes,
            false => {
                parking_lot::MutexGuard::unlocked(&mut audiences, || harbor::records::to_json(&value).into())
            }
        };
        let (named, mut others) = (audiences.named.get(&channel[..]), audiences.with_patterns_for(&channel));
        let push = Arc::new(Push::new(channel, payload, position, &self.held));
        let is_short_of_room = self.held.load(Relaxed) > limits::SHARED_INBOX_BYTES;
        let most_bytes = if is_short_of_room { limits::OWN_BUFFER_BYTES } else { limits::INBOX_BYTES };
        let receivers = named.map_or(0, BTreeMap::len) + others.len();
        for (id, (inbox, _)) in named.into_iter().flatten().filter(|(_, (_, since))| *since < position) {
            others.remove(id);
            inbox.add(&push, true, most_bytes);
        }
        others.values().for_each(|inbox| inbox.add(&push, false, most_bytes));
        push.weight() + receivers * OVERHEAD
    }
}

impl Receivers for Channels {
    fn of(&self, channel: &[u8], check: &dyn Fn() -> harbor::Result<()>) -> harbor::Result<usize> {
        let audiences = self.audiences.lock();
        let mut count = audiences.named.get(channel).map_or(0, BTreeMap::len);
        let inboxes = Vec::from_iter(audiences.with_patterns_for(channel).into_values().cloned());
        drop(audiences);
        for inbox in inboxes {
            let mut search = Search::default();
            loop {
                check()?;
                match inbox.patterns.lock().search(channel, &mut search) {
                    Found::Match(..) => count += 1,
                    Found::NoneYet => {}
                    Found::NoMore => break,
                }
            }
        }
        Ok(count)
    }
}

impl Audiences {
    /// The sessions that have a pattern which begins as the channel does.
    fn with_patterns_for(&self, channel: &[u8]) -> BTreeMap<usize, &Arc<Inbox>> {
        let heads = self.head_lengths.heads_of(channel);
        let filed = heads.flat_map(|head| self.by_head.range((head, 0)..=(head, usize::MAX)));
        filed.map(|((_, id), inbox)| (*id, inbox)).collect()
    }

    fn end_if_idle(&mut self) -> bool {
        let is_idle =
            !std::mem::take(&mut self.was_joined) && self.named.is_empty() && self.by_head.is_empty();
        if is_idle {
            *self = Audiences::default();
        }
        is_idle
    }
}
