//! Reading the changes under a prefix.

use super::cursor::{FeedCursor, wait};
use super::json::JsonLines;
use super::{Commit, Position};
use crate::api::Harbor;
use crate::error::Result;
use harbor_core::feed::{FeedTopic, NotedCommit};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// Of one batch.
const MOST_COMMITS: usize = 4096;

/// The commits under a prefix, from [`Harbor::changes`].
///
/// It is a blocking [`Iterator`], and an async [`Stream`](futures_core::Stream). It gives each commit once, and only when
/// that is durable, in an order in which the transactions could have run one by one. It delays no writer, however slow it is.
///
/// It waits out a change of view. After an error it is where it was, so the next call goes on with no gap, or fails again.
/// It ends once its node stops.
#[must_use = "nothing happens until it is asked for a commit"]
pub struct Commits(FeedCursor);

impl Harbor {
    /// The commits after a position that change keys with this prefix. The prefix, or a shorter one, must have been
    /// [watched](crate::Admin::watch) ever since. See [`feed`](crate::feed).
    pub fn changes(&self, prefix: impl AsRef<[u8]>, after: Position) -> Commits {
        Commits(FeedCursor::new(self, FeedTopic::Names(prefix.as_ref().into()), after))
    }
}

impl Commits {
    /// Where it has come to. While only other keys change, this moves on all the same. So a reader of a quiet prefix should
    /// store it now and then, or its last commit's position may grow too old.
    pub fn position(&self) -> Position {
        self.0.position
    }

    /// The next commit, for any executor. None is lost if the future is dropped.
    pub async fn next_async(&mut self) -> Option<Result<Commit>> {
        std::future::poll_fn(|context| self.poll(context)).await
    }

    /// Blocks for the next commit, but fails with [`Error::TimedOut`](crate::Error::TimedOut) if none has come after `timeout`.
    pub fn next_within(&mut self, timeout: Duration) -> Option<Result<Commit>> {
        wait(timeout, |context| self.poll(context))
    }

    /// The next commit, if it has come with the last. That lets a reader store many at once.
    pub fn next_at_hand(&mut self) -> Option<Commit> {
        self.take(Commit::read)?.ok()
    }

    /// Up to `most` commits, for any executor. If it has caught up, and none comes for about a second, the batch is
    /// empty, and only the [position](Commits::position) may have moved.
    pub async fn next_batch(&mut self, most: usize) -> Result<Vec<Commit>> {
        self.await_batch(most).await?;
        self.batch_at_hand(most, Commit::read)
    }

    /// The first half of [`Commits::next_batch`]. Returns how many bytes the commits have that are then at hand.
    #[doc(hidden)]
    pub async fn await_batch(&mut self, most: usize) -> Result<usize> {
        std::future::poll_fn(|context| self.0.poll_page(context, most.min(MOST_COMMITS))).await?;
        Ok(self.0.at_hand().map(|commit| commit.notes.len()).sum())
    }

    /// The second half, with each commit as [`Commit::to_json`] would give it.
    #[doc(hidden)]
    pub fn json_at_hand(&mut self, most: usize) -> Result<Vec<Vec<u8>>> {
        self.batch_at_hand(most, |commit| {
            let mut line = JsonLines::default();
            line.commit(commit).map(|()| line.0)
        })
    }

    /// A gap ends the batch, and is an error only if it comes first.
    fn batch_at_hand<T>(&mut self, most: usize, read: impl Fn(&NotedCommit) -> Result<T>) -> Result<Vec<T>> {
        let mut all = std::iter::from_fn(|| self.take(&read)).take(most);
        let first = all.next().transpose()?;
        Ok(first.into_iter().chain(all.map_while(Result::ok)).collect())
    }

    fn take<T>(&mut self, read: impl Fn(&NotedCommit) -> Result<T>) -> Option<Result<T>> {
        Some(read(self.0.front()?).inspect(|_| self.0.advance()))
    }

    fn poll(&mut self, context: &mut Context) -> Poll<Option<Result<Commit>>> {
        let front = ready!(self.0.poll_front(context));
        Poll::Ready(front.map(|front| front.and_then(|()| self.take(Commit::read).expect("one is at hand"))))
    }
}

impl Iterator for Commits {
    type Item = Result<Commit>;

    fn next(&mut self) -> Option<Result<Commit>> {
        self.next_within(Duration::MAX)
    }
}

impl futures_core::Stream for Commits {
    type Item = Result<Commit>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Commit>>> {
        self.poll(context)
    }
}

impl std::fmt::Debug for Commits {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Commits(\"{}\" after {})", self.0.topic.prefix().escape_ascii(), self.0.position)
    }
}
