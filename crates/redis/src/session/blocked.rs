//! A blocking pop outside `MULTI`: a transaction of its own, whose body retries while there is nothing to take.
//!
//! The connection's task sleeps meanwhile, and the transaction holds no thread and no key. The commit that takes an item
//! is an ordinary one, and so is the last look before a timeout's nil.

use super::batch::{Job, Wait};
use super::host::Output;
use super::{Service, Session};
use futures_lite::future::or;
use harbor::Cancel;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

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
        self.pipeline.push_waiting(job, Wait { until, hung_up: hung_up.clone() });
        // The transaction is awaited even so. It may have taken an item already, and a client may close only its own half.
        let listen = async {
            out.has_hung_up().await;
            hung_up.cancel();
            std::future::pending().await
        };
        let mut reply = Vec::new();
        or(listen, self.flush(&mut reply)).await?;
        out.write_all(&reply)?;
        Ok(if hung_up.is_cancelled() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        self.hung_up.cancel();
        self.service.sessions_blocked.fetch_sub(1, Relaxed);
    }
}
