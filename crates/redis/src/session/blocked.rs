//! A blocking pop outside `MULTI`: a transaction of its own, whose body retries while there is nothing to take.
//!
//! The connection's task sleeps meanwhile, and the transaction holds no thread and no key. The commit that takes an item
//! is an ordinary one, and so is the last look before a timeout's nil.

use super::batch::{Job, Wait};
use super::host::{Ahead, Output};
use super::{Service, Session};
use futures_lite::future::or;
use harbor::Cancel;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::Notify;

/// A pop under way. Dropping it ends the wait, for a server that stops drops its connections' tasks wherever they are.
struct Blocked {
    service: Arc<Service>,
    hung_up: Cancel,
}

impl Session {
    /// Runs the job, which nothing may precede in the pipeline. `Break` means that the client has hung up.
    pub(super) async fn pop_blocking(
        &mut self,
        job: Job,
        timeout: Option<Duration>,
        out: &mut impl Output,
    ) -> io::Result<ControlFlow<()>> {
        // Its own turn could keep out the push that it waits for.
        self.watch.end_turn();
        self.service.sessions_blocked.fetch_add(1, Relaxed);
        let Blocked { hung_up, .. } = &Blocked { service: self.service.clone(), hung_up: Cancel::new() };
        let until = timeout.map(|timeout| self.service.clock.now() + timeout);
        let (began, held) = (Arc::<Notify>::default(), self.buffered());
        let batch =
            self.batch(vec![job], Some(Wait { until, began: began.clone(), hung_up: hung_up.clone() }));
        // The transaction is awaited even so. It may have taken an item already, and a client may close only its own half.
        let listen = async {
            // A pop may not wait for a client that might be gone unnoticed.
            if out.read_ahead(held).await == Ahead::Full {
                or(out.has_hung_up(), began.notified()).await;
            }
            hung_up.cancel();
            std::future::pending().await
        };
        let answer = or(listen, self.run_some(&batch, &mut 1, &mut Vec::new())).await.remove(0);
        batch.budget.shrink_to(answer.weight());
        self.conclude(&batch.jobs[0], answer).write(self.protocol, out)?;
        out.has_room().await?;
        Ok(if hung_up.is_cancelled() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        self.hung_up.cancel();
        self.service.sessions_blocked.fetch_sub(1, Relaxed);
    }
}
