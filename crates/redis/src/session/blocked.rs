//! A blocking pop outside `MULTI`: a transaction of its own, whose body retries while there is nothing to take.
//!
//! The connection's task sleeps meanwhile, and the transaction holds no thread and no key. The commit that takes an item
//! is an ordinary one, and so is the last look before a timeout's nil.

use super::batch::{Answer, Batch, Job};
use super::host::{Ahead, Output};
use super::wait::Wait;
use super::waiting_room::WaitingRoom;
use super::{Service, Session};
use crate::channels::Inbox;
use crate::resp::{Protocol, Reply, weight};
use futures_lite::future::or;
use harbor::Cancel;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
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
        mut job: Job,
        mut timeout: Option<Duration>,
        out: &mut impl Output,
    ) -> io::Result<ControlFlow<()>> {
        if let Job::Command(request, _) = &mut job
            && let Some(finding) = request.finding_starts()
        {
            let batch = self.batch(vec![Job::Command(finding, None)]);
            match self.run_some(&batch, &mut 1, out).await.pop() {
                Some(Answer::Reply(Reply::Array(starts))) => request.set_starts(starts),
                Some(Answer::Interrupted(_)) if self.service.is_stopping() => {
                    return Ok(ControlFlow::Break(()));
                }
                Some(fault @ Answer::Interrupted(_)) => {
                    self.conclude(&job, fault).write(self.protocol, out)?;
                    return out.has_room().await.map(ControlFlow::Continue);
                }
                // It finds its mistake for itself.
                _ => timeout = Some(Duration::ZERO),
            }
        }
        // Its keys are also held by the transaction.
        let own = if let Job::Command(request, _) = &job { 2 * weight(&request.args) } else { 0 };
        let keys = if let Job::Command(request, _) = &job { WaitingRoom::keys_of(request) } else { 0 };
        let (room, mut must_pause) =
            (self.service.waiting_rooms[usize::from(self.is_read_only())].clone(), false);
        let (batch, held) = (self.batch(vec![job]), self.buffered() + own);
        // An item that is there costs a `WATCH` loop no turn, so it first only looks.
        let mut only_looks = self.watch.has_turn();
        self.service.sessions_blocked.fetch_add(1, Relaxed);
        let Blocked { hung_up, .. } = &Blocked { service: self.service.clone(), hung_up: Cancel::new() };
        let (inbox, protocol) = (self.subscriptions.inbox.clone(), self.protocol);
        let began = self.service.clock.now();
        let until = timeout.map(|timeout| began + timeout);
        let answer = loop {
            let looked_at = self.service.clock.now();
            let sleeps_in_turn = !only_looks && self.watch.keeps_list(&batch.jobs[0], until);
            let (stay, has_hung_up) = (room.stay(keys, must_pause), Notify::new());
            let wait = Arc::new(Wait::new(until, only_looks, out.keep_pass(), hung_up.clone(), stay));
            batch.budget.exempt(wait.had_pass);
            // The transaction is awaited even so. It may have taken an item already, and a client may close only its own half.
            let listen = async {
                // Like any command, it keeps the pass for its reply. But not while it sleeps.
                if wait.had_pass {
                    or(out.has_hung_up(), wait.until_asleep()).await;
                    batch.budget.exempt(false);
                }
                // It may take an item that is there, but not wait.
                if read_ahead_and_deliver(out, held, &wait, &inbox, protocol).await == Ahead::Full {
                    or(out.has_hung_up(), wait.until_asleep()).await;
                }
                hung_up.cancel();
                has_hung_up.notify_one();
                std::future::pending().await
            };
            let batch = Batch { wait: Some(wait.clone()), ..batch.clone() };
            let pop = async {
                while let Some(until) = until.filter(|&until| sleeps_in_turn && batch.clock.now() < until) {
                    wait.fall_asleep();
                    batch.clock.sleep(until.saturating_sub(batch.clock.now())).await;
                }
                if must_pause {
                    wait.fall_asleep();
                    let times_out = async {
                        let Some(until) = until else { return std::future::pending().await };
                        batch.clock.sleep(until.saturating_sub(batch.clock.now())).await
                    };
                    or(or(times_out, has_hung_up.notified()), room.pause(keys, &*batch.clock)).await;
                }
                self.run_some(&batch, &mut 1, &mut Vec::new()).await
            };
            let answer = or(listen, pop).await.pop();
            let is_nil = matches!(answer, Some(Answer::Reply(Reply::NilArray)));
            if wait.has_slept() || is_nil {
                self.watch.saw_no_item(self.service.clock.now() - looked_at, is_nil && !only_looks);
            }
            must_pause = wait.stay.was_refused();
            match answer {
                None if must_pause && !wait.is_behind.load(SeqCst) => {}
                Some(Answer::Reply(Reply::NilArray)) if only_looks => only_looks = false,
                Some(answer) => break answer,
                None => {
                    // Whoever has the pass may need the room.
                    batch.budget.shrink_to(0);
                    if !out.catch_up(held).await {
                        hung_up.cancel();
                    }
                }
            }
        };
        // Redis only closes, and workers that would end at an error connect again.
        if matches!(answer, Answer::Interrupted(_)) && self.service.is_stopping() {
            return Ok(ControlFlow::Break(()));
        }
        batch.budget.shrink_to(answer.weight());
        self.conclude(&batch.jobs[0], answer).write(self.protocol, out)?;
        out.has_room().await?;
        Ok(if hung_up.is_cancelled() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}

/// In RESP3 a subscriber may wait in a pop, and gets its messages meanwhile.
async fn read_ahead_and_deliver(
    out: &mut impl Output,
    held: usize,
    wait: &Wait,
    inbox: &Inbox,
    protocol: Protocol,
) -> Ahead {
    loop {
        let has_mail = async {
            inbox.until_mail().await;
            None
        };
        if let Some(end) = or(async { Some(out.read_ahead(held, &wait.is_behind).await) }, has_mail).await {
            return end;
        }
        if inbox.deliver(protocol, out).await.is_err() {
            return Ahead::HungUp;
        }
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        self.hung_up.cancel();
        self.service.sessions_blocked.fetch_sub(1, Relaxed);
    }
}
