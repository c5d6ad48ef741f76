//! Reading the feed, page by page. The cluster keeps nothing for a reader: its position is all that there is.

use super::{Commit, Position};
use crate::api::Harbor;
use crate::body::nesting;
use crate::error::{Error, Result};
use crate::runtime::PageResult;
use futures_channel::oneshot;
use harbor_core::Value;
use harbor_core::client::Failure;
use harbor_core::feed::{FeedPage, FeedRefusal, FeedTopic, NotedCommit};
use harbor_core::scan::Scan;
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, ready};
use std::time::{Duration, Instant};

const PAGE_COMMITS: usize = 4096;
const UNDESCRIBED: Error =
    Error::FeedGap("a restore, or a transaction too large to describe, has followed it");

/// The commits under a prefix, from [`Harbor::changes`].
///
/// It is a blocking [`Iterator`], and an async [`Stream`](futures_core::Stream). It gives each commit once, and only when
/// that is durable, in an order in which the transactions could have run one by one. It delays no writer, however slow it is.
///
/// It waits out a change of view. After an error it is where it was, so the next call goes on with no gap, or fails again.
/// It ends once its node stops.
#[must_use = "nothing happens until it is asked for a commit"]
pub struct Commits {
    harbor: Harbor,
    prefix: Value,
    position: Position,
    /// What is left of the last page, and where that ends.
    page: (VecDeque<NotedCommit>, Position),
    asked: Option<oneshot::Receiver<PageResult>>,
    has_ended: bool,
}

impl Harbor {
    /// The commits after a position that change keys with this prefix. The prefix, or a shorter one, must have been
    /// [watched](crate::Admin::watch) ever since. See [`feed`](crate::feed).
    pub fn changes(&self, prefix: impl AsRef<[u8]>, after: Position) -> Commits {
        Commits {
            harbor: Harbor::unowned(self.node().clone()),
            prefix: prefix.as_ref().into(),
            position: after,
            page: (VecDeque::new(), after),
            asked: None,
            has_ended: false,
        }
    }

    /// Blocks for the present position. All that was acknowledged before the call is behind it, and all that is submitted
    /// after the call is ahead.
    pub fn feed_position(&self) -> Result<Position> {
        nesting::may_block()?;
        pollster::block_on(self.feed_position_async())
    }

    /// The same, for any executor.
    pub async fn feed_position_async(&self) -> Result<Position> {
        let answer = self.ask_feed(FeedTopic::Patches, None, 0)?.await;
        Ok(commits_of(answer, &[])?.1)
    }

    pub(crate) fn ask_feed(
        &self,
        topic: FeedTopic,
        after: Option<Position>,
        most: usize,
    ) -> Result<oneshot::Receiver<PageResult>> {
        self.node().check_process()?;
        let (answer, answered) = oneshot::channel();
        self.runtime().with_driver(|driver, now| {
            let id = driver.client_mut().scan(now, Scan::Changes { topic, after }, most);
            driver.scans.awaited.insert(id, answer);
        });
        Ok(answered)
    }
}

pub(crate) fn page_of(answer: Result<PageResult, oneshot::Canceled>) -> Result<FeedPage> {
    Ok(*answer.ok().and_then(|page| page.ok()?.feed).ok_or(Failure::Unavailable)?)
}

fn commits_of(
    answer: Result<PageResult, oneshot::Canceled>,
    prefix: &[u8],
) -> Result<(Vec<NotedCommit>, Position)> {
    match page_of(answer)? {
        FeedPage::Commits { commits, next } => Ok((commits, next)),
        FeedPage::Refused(FeedRefusal::NotWatched) => {
            Err(Error::NotWatched(format!("{:.200}", prefix.escape_ascii().to_string())))
        }
        FeedPage::Refused(FeedRefusal::TooOld) => {
            Err(Error::FeedGap("some are no longer kept, or the prefix was not yet watched"))
        }
        FeedPage::Refused(FeedRefusal::Foreign) => Err(Error::FeedGap("it is not of this cluster")),
    }
}

impl Commits {
    /// Where it has come to. While only other keys change, this moves on all the same. So a reader of a quiet prefix should
    /// store it now and then, or its last commit's position may grow too old.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The next commit, for any executor. None is lost if the future is dropped.
    pub async fn next_async(&mut self) -> Option<Result<Commit>> {
        std::future::poll_fn(|context| self.poll(context)).await
    }

    /// Blocks for the next commit, but fails with [`Error::TimedOut`] if none has come after `timeout`.
    pub fn next_within(&mut self, timeout: Duration) -> Option<Result<Commit>> {
        self.wait(Instant::now().checked_add(timeout))
    }

    /// The next commit, if it has come with the last. That lets a reader store many at once.
    pub fn next_at_hand(&mut self) -> Option<Commit> {
        let (commits, end) = &mut self.page;
        let commit = Commit::read(commits.front()?)?;
        commits.pop_front();
        self.position = if commits.is_empty() { *end } else { commit.position };
        Some(commit)
    }

    /// Up to `most` commits, for any executor. If there are none for about a second, the batch is empty, and only the
    /// [position](Commits::position) may have moved.
    pub async fn next_batch(&mut self, most: usize) -> Result<Vec<Commit>> {
        if self.page.0.is_empty() {
            std::future::poll_fn(|context| self.poll_page(context, most.min(PAGE_COMMITS))).await?;
        }
        let is_empty = self.page.0.is_empty() || most == 0;
        let batch = Vec::from_iter(std::iter::from_fn(|| self.next_at_hand()).take(most));
        if batch.is_empty() && !is_empty { Err(UNDESCRIBED) } else { Ok(batch) }
    }

    fn wait(&mut self, until: Option<Instant>) -> Option<Result<Commit>> {
        struct Unparker(std::thread::Thread);
        impl Wake for Unparker {
            fn wake(self: Arc<Self>) {
                self.0.unpark();
            }
        }
        if let Err(error) = nesting::may_block() {
            return Some(Err(error));
        }
        let waker = Arc::new(Unparker(std::thread::current())).into();
        loop {
            match (self.poll(&mut Context::from_waker(&waker)), until.map(|it| it - Instant::now())) {
                (Poll::Ready(commit), _) => return commit,
                (Poll::Pending, Some(Duration::ZERO)) => return Some(Err(Error::TimedOut)),
                (Poll::Pending, Some(left)) => std::thread::park_timeout(left),
                (Poll::Pending, None) => std::thread::park(),
            }
        }
    }

    fn poll(&mut self, context: &mut Context) -> Poll<Option<Result<Commit>>> {
        while !self.has_ended {
            if !self.page.0.is_empty() {
                return Poll::Ready(Some(self.next_at_hand().ok_or(UNDESCRIBED)));
            }
            if let Err(error) = ready!(self.poll_page(context, PAGE_COMMITS)) {
                self.has_ended = self.harbor.runtime().inbox.is_draining();
                return Poll::Ready(Some(Err(error)));
            }
        }
        Poll::Ready(None)
    }

    fn poll_page(&mut self, context: &mut Context, most: usize) -> Poll<Result<()>> {
        let asked = match self.asked.take() {
            Some(asked) => asked,
            None => self.harbor.ask_feed(FeedTopic::Names(self.prefix.clone()), Some(self.position), most)?,
        };
        let answer = ready!(Pin::new(self.asked.insert(asked)).poll(context));
        self.asked = None;
        let (commits, next) = commits_of(answer, &self.prefix)?;
        self.page = (commits.into(), next);
        // A hub that is cut off goes on saying that nothing has changed.
        if next == self.position && self.harbor.runtime().driver.lock().node.is_cut_off() {
            return Poll::Ready(Err(Failure::Unavailable.into()));
        }
        if self.page.0.is_empty() {
            self.position = next;
        }
        Poll::Ready(Ok(()))
    }
}

impl Iterator for Commits {
    type Item = Result<Commit>;

    fn next(&mut self) -> Option<Result<Commit>> {
        self.wait(None)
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
        write!(f, "Commits(\"{}\" after {})", self.prefix.escape_ascii(), self.position)
    }
}
