//! Reading one topic of the feed, page by page. The cluster keeps nothing for a reader: its position is all that there is.

use super::Position;
use crate::api::Harbor;
use crate::body::nesting;
use crate::error::{Error, Result};
use harbor_core::client::Failure;
use harbor_core::feed::{FeedPage, FeedRefusal, FeedTopic, NotedCommit};
use harbor_core::scan::Scan;
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, ready};
use std::time::{Duration, Instant};

/// The cursors of a process share the first of these for their pages, down to the second each.
const PAGE_COMMITS: [usize; 2] = [1 << 16, 1 << 11];
static CURSORS: AtomicUsize = AtomicUsize::new(0);

pub(super) struct FeedCursor {
    pub harbor: Harbor,
    pub topic: FeedTopic,
    /// All before this has been taken.
    pub position: Position,
    /// What is left of the last page, and where that ends.
    page: (VecDeque<NotedCommit>, Position),
    /// For the page after that.
    asked: Option<AskedPage>,
    has_ended: bool,
}

type AskedPage = Pin<Box<dyn Future<Output = Result<FeedPage>> + Send + Sync>>;

impl Harbor {
    /// Blocks for the present position. All that was acknowledged before the call is behind it, and all that is submitted
    /// after the call is ahead.
    pub fn feed_position(&self) -> Result<Position> {
        nesting::may_block()?;
        pollster::block_on(self.feed_position_async())
    }

    /// The same, for any executor.
    pub async fn feed_position_async(&self) -> Result<Position> {
        Ok(commits_in(self.ask_feed(FeedTopic::Patches, None, 0)?.await?, &[])?.1)
    }

    /// Asks at once. The answer comes after about a second, if no commit does. Without a position it has only the present one.
    pub(crate) fn ask_feed(
        &self,
        topic: FeedTopic,
        after: Option<Position>,
        most: usize,
    ) -> Result<AskedPage> {
        self.node().check_process()?;
        let (answer, answered) = futures_channel::oneshot::channel();
        self.runtime().with_driver(|driver, now| {
            let id = driver.client_mut().scan(now, Scan::Changes { topic, after }, most);
            driver.scans.awaited.insert(id, answer);
        });
        let harbor = Harbor::unowned(self.node().clone());
        Ok(Box::pin(async move {
            let page = answered.await.ok().and_then(|page| page.ok()?.feed).ok_or(Failure::Unavailable)?;
            // A hub that is cut off goes on saying that nothing has changed.
            let stands_still = matches!(*page, FeedPage::Commits { next, .. } if Some(next) == after);
            if stands_still && harbor.runtime().driver.lock().node.is_cut_off() {
                return Err(Failure::Unavailable.into());
            }
            Ok(*page)
        }))
    }
}

/// With where they end.
pub(crate) fn commits_in(page: FeedPage, prefix: &[u8]) -> Result<(Vec<NotedCommit>, Position)> {
    match page {
        FeedPage::Commits { commits, next, .. } => Ok((commits, next)),
        FeedPage::Refused(FeedRefusal::NotWatched) => {
            Err(Error::NotWatched(format!("{:.200}", prefix.escape_ascii().to_string())))
        }
        FeedPage::Refused(FeedRefusal::TooOld) => {
            Err(Error::FeedGap("some are no longer kept, or the prefix was not yet watched"))
        }
        FeedPage::Refused(FeedRefusal::Foreign) => Err(Error::FeedGap(
            "it is of another cluster, or this one's disks have been put back to before it",
        )),
    }
}

impl FeedCursor {
    pub fn new(harbor: &Harbor, topic: FeedTopic, position: Position) -> FeedCursor {
        let (harbor, page) = (Harbor::unowned(harbor.node().clone()), (VecDeque::new(), position));
        CURSORS.fetch_add(1, Relaxed);
        FeedCursor { harbor, topic, position, page, asked: None, has_ended: false }
    }

    /// The next commit, if it is at hand.
    pub fn front(&self) -> Option<&NotedCommit> {
        self.page.0.front()
    }

    pub fn at_hand(&self) -> impl Iterator<Item = &NotedCommit> {
        self.page.0.iter()
    }

    /// Moves past the next commit.
    pub fn advance(&mut self) {
        let (commits, end) = &mut self.page;
        let taken = commits.pop_front().filter(|_| !commits.is_empty());
        self.position = taken.map_or(*end, |commit| commit.position);
    }

    /// Waits until a commit is at hand, and meanwhile has the next page fetched. `None` once its node has stopped.
    pub fn poll_front(&mut self, context: &mut Context) -> Poll<Option<Result<()>>> {
        while !self.has_ended {
            if self.front().is_some() {
                if self.asked.is_none() {
                    self.asked = self.harbor.ask_feed(self.topic.clone(), Some(self.page.1), share()).ok();
                }
                return Poll::Ready(Some(Ok(())));
            }
            if let Err(error) = ready!(self.poll_page(context, share())) {
                self.has_ended = self.harbor.runtime().inbox.is_draining();
                return Poll::Ready(Some(Err(error)));
            }
        }
        Poll::Ready(None)
    }

    /// Unless a commit is at hand, waits for one page of at most so many, which may be empty.
    pub fn poll_page(&mut self, context: &mut Context, most: usize) -> Poll<Result<()>> {
        if self.front().is_some() {
            return Poll::Ready(Ok(()));
        }
        let asked = match self.asked.take() {
            Some(asked) => asked,
            None => self.harbor.ask_feed(self.topic.clone(), Some(self.position), most)?,
        };
        let answer = ready!(self.asked.insert(asked).as_mut().poll(context));
        self.asked = None;
        let (commits, next) = commits_in(answer?, self.topic.prefix())?;
        self.page = (commits.into(), next);
        if self.page.0.is_empty() {
            self.position = next;
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for FeedCursor {
    fn drop(&mut self) {
        CURSORS.fetch_sub(1, Relaxed);
    }
}

fn share() -> usize {
    (PAGE_COMMITS[0] / CURSORS.load(Relaxed).max(1)).max(PAGE_COMMITS[1])
}

/// Blocks until `poll` is ready, but fails with [`Error::TimedOut`] after `timeout`.
pub(super) fn wait<T>(
    timeout: Duration,
    mut poll: impl FnMut(&mut Context) -> Poll<Option<Result<T>>>,
) -> Option<Result<T>> {
    struct Unparker(std::thread::Thread);
    impl Wake for Unparker {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    if let Err(error) = nesting::may_block() {
        return Some(Err(error));
    }
    // Mostly the next is at hand.
    if let Poll::Ready(next) = poll(&mut Context::from_waker(std::task::Waker::noop())) {
        return next;
    }
    let (waker, until) =
        (Arc::new(Unparker(std::thread::current())).into(), Instant::now().checked_add(timeout));
    loop {
        match (poll(&mut Context::from_waker(&waker)), until.map(|it| it - Instant::now())) {
            (Poll::Ready(next), _) => return next,
            (Poll::Pending, Some(Duration::ZERO)) => return Some(Err(Error::TimedOut)),
            (Poll::Pending, Some(left)) => std::thread::park_timeout(left),
            (Poll::Pending, None) => std::thread::park(),
        }
    }
}
