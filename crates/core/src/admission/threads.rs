//! A bound on the threads that a member's bodies keep while they wait for objects.
//!
//! A Rust body that discovers an object keeps its thread until that has come. So it needs a *permit*, which lasts until its
//! record is made. One that has declared nothing waits here for that before it begins, unless the queue is slow. Any other
//! asks as it pauses. If there is none, it gives up its run, and begins again once it has what it has found.
//! After a few such retries it waits here too.
//!
//! The bodies on one busy object could come to have all permits. So once the queue is slow, an object has only a
//! [share](super::shares) of them. A run beyond that is given up, and its transaction waits for the share.
//!
//! Invariant: whoever waits here holds nothing that others can wait for. So the priority token's holder never does.

use super::deadline_queue::{DeadlineQueue, TimeBounds};
use super::shares::{Pass, Shares};
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::{TxnId, Want};
use std::collections::BTreeSet;

/// An object's share is one permit in so many.
const SHARE_PART: usize = 3;
/// Bodies that may not give up their threads take permits out of turn, and may come to have them all for good. So once the
/// queue is slow, the others have one permit in so many.
const QUEUED_PART: usize = 8;
/// Of one transaction's objects.
const MOST_COUNTED: usize = 16;

#[derive(Default)]
pub(crate) struct Threads {
    /// All that have a permit, or wait for one.
    claims: Map<TxnId, Claimant>,
    permits: BTreeSet<TxnId>,
    /// Those of them that were taken though none was free, or others waited.
    out_of_turn: BTreeSet<TxnId>,
    /// It counts those that have a permit, or wait only for that.
    shares: Shares<()>,
    for_permit: DeadlineQueue<()>,
}

struct Claimant {
    stage: PermitStage,
    /// The first objects that it is known to want.
    wants: Vec<Want>,
    pass: Pass,
}

#[derive(Clone, Copy)]
enum PermitStage {
    ForShare(Want, TimeBounds, u64),
    ForPermit(TimeBounds, u64),
    Permitted,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ThreadShortage {
    OfPermits,
    OfShare,
}

impl Threads {
    /// Whether it may go on. If not, it waits for [`Threads::next`].
    pub fn ask(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds, wants: &[Want]) -> bool {
        if let Some(claim) = self.claims.get(&id) {
            return matches!(claim.stage, PermitStage::Permitted);
        }
        if wants.is_empty() && self.is_slow(cx) {
            return true;
        }
        let wants = wants[..wants.len().min(MOST_COUNTED)].to_vec();
        let stage = if let Some(want) = self.shares.obstacle(&wants, share(cx)) {
            PermitStage::ForShare(want, bounds, self.shares.wait(want, id, bounds, ()))
        } else {
            self.shares.count(&wants, Pass::Unopposed);
            match self.has_room(cx) && self.for_permit.is_empty() {
                true => PermitStage::Permitted,
                false => PermitStage::ForPermit(bounds, self.for_permit.push(id, bounds, ())),
            }
        };
        self.claims.insert(id, Claimant { stage, wants, pass: Pass::Unopposed });
        match stage {
            PermitStage::Permitted => _ = self.permits.insert(id),
            _ => cx.reached(Rare::BodyWaitsForThreadPermit),
        }
        matches!(stage, PermitStage::Permitted)
    }

    /// For a body that has a thread already.
    pub fn take(&mut self, id: TxnId) {
        self.claims.entry(id).or_insert_with(|| {
            self.permits.insert(id);
            Claimant { stage: PermitStage::Permitted, wants: Vec::new(), pass: Pass::Unopposed }
        });
    }

    /// Its body has paused for the objects that it has `found`. Returns why its run should give its thread up, if it should.
    pub fn discover(&mut self, cx: &Context, id: TxnId, found: &[Want]) -> Option<ThreadShortage> {
        let has_room = self.has_room(cx) && self.for_permit.is_empty();
        let is_out_of_turn = !has_room && !self.claims.contains_key(&id);
        self.out_of_turn.extend(is_out_of_turn.then_some(id));
        self.take(id);
        let claim = self.claims.get_mut(&id).expect("it has just taken one");
        let found = &found[..found.len().min(MOST_COUNTED - claim.wants.len())];
        let meets_backlog = self.shares.obstacle(found, share(cx)).is_some();
        self.shares.count(found, claim.pass);
        claim.wants.extend_from_slice(found);
        if meets_backlog && (self.shares.has_waiters() || self.is_slow(cx)) {
            return Some(ThreadShortage::OfShare);
        }
        is_out_of_turn.then_some(ThreadShortage::OfPermits)
    }

    /// The holders of permits that might be beyond an object's share, if the queue is slow. Youngest first.
    pub fn suspects(&self, cx: &Context) -> Vec<TxnId> {
        let holders = self.permits.iter().copied().filter(|&id| self.is_beyond_share(cx, id));
        if self.is_slow(cx) { holders.rev().collect() } else { Vec::new() }
    }

    pub fn is_beyond_share(&self, cx: &Context, id: TxnId) -> bool {
        let is_over = |&want| self.shares.user_count(want) > share(cx);
        self.claims.get(&id).is_some_and(|claim| claim.wants.iter().any(is_over))
    }

    fn is_slow(&self, cx: &Context) -> bool {
        cx.now - self.for_permit.oldest().min(cx.now) > cx.settings.timing.turn_deadline
    }

    /// The next transaction that has got its permit.
    pub fn next(&mut self, cx: &Context) -> Option<TxnId> {
        while let Some((want, (id, bounds, ()))) = self.shares.next(cx.now, share(cx)) {
            let claim = self.claims.get_mut(&id).expect("it waits");
            claim.pass = Pass::WaitedFor(want);
            self.shares.count(&claim.wants, claim.pass);
            claim.stage = PermitStage::ForPermit(bounds, self.for_permit.push(id, bounds, ()));
        }
        let (id, ..) = self.has_room_for_queue(cx).then(|| self.for_permit.pop(cx.now))??;
        self.claims.get_mut(&id).expect("it waits").stage = PermitStage::Permitted;
        self.permits.insert(id);
        Some(id)
    }

    /// Whether [`Threads::next`] has nothing to do.
    #[inline]
    pub fn is_idle(&self, cx: &Context) -> bool {
        self.claims.is_empty()
            || !self.shares.may_have_room() && (self.for_permit.is_empty() || !self.has_room_for_queue(cx))
    }

    /// Gives up its permit, or its place in the queue.
    #[inline]
    pub fn release(&mut self, id: TxnId) {
        if !self.claims.is_empty() {
            self.remove(id);
        }
    }

    #[inline(never)]
    fn remove(&mut self, id: TxnId) {
        let Some(Claimant { stage, wants, pass }) = self.claims.remove(&id) else { return };
        match stage {
            PermitStage::ForShare(want, bounds, number) => return self.shares.remove(want, bounds, number),
            PermitStage::ForPermit(bounds, number) => _ = self.for_permit.remove(bounds, number),
            PermitStage::Permitted => {
                self.permits.remove(&id);
                self.out_of_turn.remove(&id);
            }
        }
        self.shares.discount(&wants, pass);
    }

    /// Each with whether it has its permit.
    pub fn claimants(&self) -> impl Iterator<Item = (TxnId, bool)> {
        self.claims.iter().map(|(&id, claim)| (id, matches!(claim.stage, PermitStage::Permitted)))
    }

    fn has_room_for_queue(&self, cx: &Context) -> bool {
        let in_turn = self.permits.len() - self.out_of_turn.len();
        self.has_room(cx)
            || in_turn < cx.settings.limits.paused_bodies.div_ceil(QUEUED_PART) && self.is_slow(cx)
    }

    fn has_room(&self, cx: &Context) -> bool {
        self.permits.len() < cx.settings.limits.paused_bodies
    }
}

fn share(cx: &Context) -> usize {
    cx.settings.limits.paused_bodies.div_ceil(SHARE_PART)
}
