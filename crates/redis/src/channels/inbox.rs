//! The messages that one connection has yet to be sent.
//!
//! The connection itself tries its patterns on them. So if those are slow, it alone falls behind.

use super::OVERHEAD;
use super::patterns::{Found, Patterns, Search};
use crate::commands::publishing::SHARD;
use crate::output::Output;
use crate::resp::Protocol;
use harbor::feed::Position;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::Notify;

/// In place of an inbox's bytes.
const CLOSED: usize = usize::MAX;

#[derive(Default)]
pub struct Inbox {
    /// With their bytes.
    mail: Mutex<(VecDeque<Mail>, usize)>,
    /// The one that is being sent, and how far its patterns have been tried.
    in_hand: Mutex<Option<(Arc<Push>, Search)>>,
    pub(super) patterns: Mutex<Patterns>,
    has_mail: Notify,
    pub has_missed: Notify,
}

struct Mail {
    push: Arc<Push>,
    /// Whether the connection has subscribed to its channel by name.
    is_named: bool,
}

/// A message, which all inboxes share.
pub struct Push {
    channel: Vec<u8>,
    payload: Vec<u8>,
    position: Position,
    held: Arc<AtomicUsize>,
}

impl Inbox {
    /// After an overflow it takes nothing more, so what its client gets has no hole.
    pub(super) fn add(&self, push: &Arc<Push>, is_named: bool, most_bytes: usize) {
        let mut mail = self.mail.lock();
        if mail.1 > most_bytes {
            drop(mail);
            return self.close();
        }
        mail.1 += push.weight();
        mail.0.push_back(Mail { push: push.clone(), is_named });
        if mail.0.len() == 1 {
            self.has_mail.notify_one();
        }
    }

    /// It has missed a message.
    pub(super) fn close(&self) {
        *self.mail.lock() = (VecDeque::new(), CLOSED);
        self.has_missed.notify_one();
    }

    pub async fn until_mail(&self) {
        while self.mail.lock().0.is_empty() && self.in_hand.lock().is_none() {
            self.has_mail.notified().await;
        }
    }

    /// Writes the messages that have come. None is lost if this is dropped.
    pub async fn deliver(&self, protocol: Protocol, out: &mut impl Output) -> io::Result<()> {
        self.finish_one(protocol, out).await?;
        let count = self.mail.lock().0.len();
        for _ in 0..count {
            let Some(Mail { push, is_named }) = self.take() else { break };
            if is_named {
                push.write(None, protocol, out)?;
            }
            *self.in_hand.lock() = Some((push, Search::default()));
            self.finish_one(protocol, out).await?;
            out.has_room().await?;
        }
        // No confirmation of an `UNSUBSCRIBE` may follow a hole.
        match self.mail.lock().1 {
            CLOSED => Err(io::Error::other("it has missed messages")),
            _ => Ok(()),
        }
    }

    pub fn clear(&self) {
        while self.take().is_some() {}
        *self.in_hand.lock() = None;
    }

    fn take(&self) -> Option<Mail> {
        let (mail, bytes) = &mut *self.mail.lock();
        mail.pop_front().inspect(|mail| *bytes -= mail.push.weight())
    }

    /// Writes the message in hand once for each pattern that it has yet to match.
    async fn finish_one(&self, protocol: Protocol, out: &mut impl Output) -> io::Result<()> {
        loop {
            match self.try_patterns(protocol, out)? {
                Found::Match(..) => out.has_room().await?,
                Found::NoneYet => tokio::task::yield_now().await,
                Found::NoMore => return Ok(()),
            }
        }
    }

    fn try_patterns(&self, protocol: Protocol, out: &mut impl Write) -> io::Result<Found> {
        let in_hand = &mut *self.in_hand.lock();
        let Some((push, search)) = in_hand else { return Ok(Found::NoMore) };
        let found = self.patterns.lock().search(&push.channel, search);
        match &found {
            Found::Match(pattern, since) if *since < push.position => {
                push.write(Some(pattern), protocol, out)?
            }
            Found::NoMore => *in_hand = None,
            _ => {}
        }
        Ok(found)
    }
}

impl Push {
    /// It counts in `held` for as long as any inbox has it.
    pub(super) fn new(
        channel: Vec<u8>,
        payload: Vec<u8>,
        position: Position,
        held: &Arc<AtomicUsize>,
    ) -> Push {
        let push = Push { channel, payload, position, held: held.clone() };
        held.fetch_add(push.weight(), Relaxed);
        push
    }

    pub(super) fn weight(&self) -> usize {
        self.channel.len() + self.payload.len() + OVERHEAD
    }

    fn write(&self, pattern: Option<&[u8]>, protocol: Protocol, out: &mut impl Write) -> io::Result<()> {
        let Push { channel, payload, .. } = self;
        let words: &[&[u8]] = match (pattern, channel.strip_prefix(SHARD)) {
            (Some(pattern), _) => &[b"pmessage", pattern, channel, payload],
            (None, Some(channel)) => &[b"smessage", channel, payload],
            (None, None) => &[b"message", channel, payload],
        };
        protocol.begin_push(words.len(), out)?;
        words.iter().try_for_each(|word| crate::resp::write_bulk(word, out))
    }
}

impl Drop for Push {
    fn drop(&mut self) {
        self.held.fetch_sub(self.weight(), Relaxed);
    }
}
