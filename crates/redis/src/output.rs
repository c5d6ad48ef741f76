//! Where a session puts its replies.

use crate::limits::Patience;
use std::io::{self, Write};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

/// The client's end of a connection. Writing to it buffers a reply, and must not block.
pub trait Output: Write {
    /// Waits until the node has room for the buffered replies, and the client has read enough for another to follow.
    fn has_room(&mut self) -> impl Future<Output = io::Result<()>> {
        async { Ok(()) }
    }

    /// Waits until the client has closed its end, and sends the buffered replies meanwhile.
    fn has_hung_up(&mut self) -> impl Future<Output = ()> {
        std::future::pending()
    }

    /// Whether the client has sent anything that the session has yet to be given.
    fn has_input(&self) -> bool {
        false
    }

    /// How many bytes of requests that is. What there is no room to decrypt counts in full.
    fn unread_bytes(&mut self) -> usize {
        0
    }

    /// If that count may include a close: how long ago the last request came, of those that it has decrypted.
    fn last_request_age(&self) -> Option<Duration> {
        None
    }

    /// Finds out, before it sends the buffered replies, whether the client has sent all that it will without them.
    fn has_paused(&mut self, _: Patience) -> impl Future<Output = bool> {
        async { true }
    }

    /// Whether it may go beyond the node's bounds, for others wait until it is done. If so, it may until it next reads.
    fn keep_pass(&mut self) -> bool {
        false
    }

    /// Like `has_hung_up`, and also keeps what the client sends, for its close can arrive only after that. The session
    /// itself has `held` bytes of input. It sets `is_behind` if it leaves input unread.
    fn read_ahead(&mut self, _held: usize, _is_behind: &AtomicBool) -> impl Future<Output = Ahead> {
        async {
            self.has_hung_up().await;
            Ahead::HungUp
        }
    }

    /// After reading ahead has fallen behind, finds out whether the client is still there.
    fn catch_up(&mut self, _held: usize) -> impl Future<Output = bool> {
        async { true }
    }
}

/// Why reading ahead has ended.
#[derive(PartialEq, Eq)]
pub enum Ahead {
    HungUp,
    /// It holds so much that others cannot go on.
    Full,
}

impl Output for Vec<u8> {}
