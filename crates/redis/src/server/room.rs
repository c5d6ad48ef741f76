//! A connection's part of the node's buffers, and how it waits for more.
//!
//! Connections that each have a part of what they need could wait for each other for ever. One may hold half a request,
//! or the replies to half a pipeline, which its client will read only when it has sent the rest. So there is one *pass*,
//! whose holder may go beyond the bound both ways. It waits for nobody but its own client.
//!
//! If that client is slow and others wait, the pool's reserve covers what the holder has, and it goes to the end of
//! the line. Only a client that stalls while others need its room is closed.

use crate::allowance::{Allowance, Pool};
use crate::limits;
use futures_lite::future::or;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// While others starve, a client must move this fraction of what it holds in each [`limits::STALL_TIME`].
const LEAST_PACE: usize = limits::UNSENT_BYTES / limits::STALL_BYTES;

pub struct Buffers {
    pub pool: Arc<Pool>,
    pass: Arc<Semaphore>,
    /// How many wait for room, and how many of those have for [`limits::STALL_TIME`].
    waiting: AtomicUsize,
    starving: AtomicUsize,
}

#[derive(Clone, Copy)]
pub enum Side {
    Input,
    Output,
}

pub struct Room {
    buffers: Arc<Buffers>,
    /// For each side, with the bytes that it holds or is about to.
    sides: [(Allowance, usize); 2],
    pass: Option<Pass>,
    /// For how long the client has lately been waited for, and how much it has sent or read meanwhile.
    stalled: Duration,
    moved: usize,
}

struct Pass {
    _permit: OwnedSemaphorePermit,
    since: Instant,
    /// It also stands for memory that is not in these buffers.
    is_kept: bool,
}

/// A place in the line for the pass.
pub struct Place {
    buffers: Arc<Buffers>,
    pass: Pin<Box<dyn Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + Send>>,
    since: Instant,
    is_starving: bool,
}

impl Buffers {
    pub fn new(own: usize, shared: usize) -> Arc<Buffers> {
        let (pool, pass) = (Pool::new(own, shared), Semaphore::new(1).into());
        Arc::new(Buffers { pool, pass, waiting: 0.into(), starving: 0.into() })
    }

    pub fn room(self: &Arc<Self>) -> Room {
        let sides = [(); 2].map(|()| (self.pool.allowance(), 0));
        Room { buffers: self.clone(), sides, pass: None, stalled: Duration::ZERO, moved: 0 }
    }

    fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }
}

impl Room {
    /// Notes what one side holds, and returns whether the pool covers that. It gives the pass back if it can.
    pub fn hold(&mut self, side: Side, bytes: usize) -> bool {
        self.sides[side as usize].1 = bytes;
        if let Some(Pass { since, is_kept: false, .. }) = self.pass {
            let yields = self.buffers.is_awaited() && since.elapsed() >= limits::PASS_TIME;
            let covers = |(allowance, bytes): &mut (Allowance, usize)| {
                allowance.resize(*bytes).is_ok() || yields && allowance.stretch(*bytes).is_ok()
            };
            if self.sides.iter_mut().all(covers) {
                self.pass = None;
            }
        }
        self.sides[side as usize].0.resize(bytes).is_ok()
    }

    /// The same, or whether it has the pass.
    pub fn may_hold(&mut self, side: Side, bytes: usize) -> bool {
        self.hold(side, bytes) || self.has_pass()
    }

    /// Whether it holds more than any connection may.
    pub fn is_large(&self) -> bool {
        self.sides.iter().any(|(allowance, bytes)| !allowance.is_own(*bytes))
    }

    pub fn has_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// Whether it has long had the pass, and others wait.
    pub fn is_in_the_way(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.since.elapsed() >= limits::STALL_TIME)
            && self.buffers.is_awaited()
    }

    /// While this is set, it does not give the pass back.
    pub fn keep_pass(&mut self, is_kept: bool) {
        self.pass.iter_mut().for_each(|pass| pass.is_kept = is_kept);
    }

    pub fn join_line(&self) -> Place {
        let (buffers, pass) = (self.buffers.clone(), Box::pin(self.buffers.pass.clone().acquire_owned()));
        buffers.waiting.fetch_add(1, Relaxed);
        Place { buffers, pass, since: Instant::now(), is_starving: false }
    }

    /// Waits until the pool covers what that side holds, or it has the pass.
    pub async fn wait(&mut self, side: Side, place: &mut Place) {
        if !place.is_starving && place.since.elapsed() >= limits::STALL_TIME {
            place.is_starving = true;
            self.buffers.starving.fetch_add(1, Relaxed);
        }
        let (allowance, bytes) = &mut self.sides[side as usize];
        let room = async {
            allowance.wait(*bytes).await;
            None
        };
        if let Some(permit) = or(room, async { (&mut place.pass).await.ok() }).await {
            self.pass = Some(Pass { _permit: permit, since: Instant::now(), is_kept: false });
            (self.stalled, self.moved) = Default::default();
        }
    }

    /// The client has sent or read so many bytes.
    pub fn note_moved(&mut self, bytes: usize) {
        self.moved += bytes;
        if self.moved >= limits::STALL_BYTES {
            (self.stalled, self.moved) = Default::default();
        }
    }

    /// The client has been waited for. Fails if it is too slow for what it holds.
    pub fn note_wait(&mut self, span: Duration, is_at_its_limit: bool) -> io::Result<()> {
        self.stalled += span;
        if self.stalled < limits::STALL_TIME {
            return Ok(());
        }
        self.stalled = Duration::ZERO;
        let (moved, held) = (std::mem::take(&mut self.moved), self.sides[0].1 + self.sides[1].1);
        let keeps_pass = self.has_pass() && (moved == 0 || self.buffers.is_awaited());
        let keeps_room = moved < held / LEAST_PACE && self.buffers.starving.load(Relaxed) > 0;
        if is_at_its_limit || keeps_pass || keeps_room { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.buffers.waiting.fetch_sub(1, Relaxed);
        self.buffers.starving.fetch_sub(self.is_starving.into(), Relaxed);
    }
}
