//! What a hub has sent to the keeper of one store, and whether that keeper keeps up.

use crate::context::Context;
use crate::log::shared::layout::LONGEST_ROSTER;
use crate::log::store::QUEUE_BYTES;
use crate::types::disk::{StoreId, Tenure};
use crate::types::messages::{Pack, ToKeeper};
use crate::types::recovery_point::Progress;
use crate::types::{Epoch, NodeId, Rare, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// In timeouts. A keeper that takes longer is replaced, unless this node's own disk is as slow.
const LONGEST_WRITE: u32 = 3;
const LONGEST_OPENING: u32 = 30;
/// After so many doublings, the pause before the next keeper grows no more.
const MOST_FAILURES: u32 = 8;

pub(super) struct StoreStream {
    pub id: StoreId,
    pub keeping: Option<Keeping>,
    /// Each with an epoch beyond all that it was sent.
    dismissed: Vec<(Tenure, Epoch)>,
    /// Of keepers in a row, and the last one.
    failures: u32,
    pub last_keeper: Option<NodeId>,
    /// The members write for themselves until both have come.
    pub appoint_at: Time,
    pub seat_at: Time,
}

/// One tenure.
pub(super) struct Keeping {
    pub tenure: Tenure,
    pub keeper: NodeId,
    pub is_ready: bool,
    /// Members by their places in the cell, each with the last epoch that its bookmark is known to have come to. It only
    /// grows: a member that restarts finds that it has missed nothing.
    pub roster: Vec<(usize, Epoch)>,
    /// The next epoch to send, and whether that waits only for the next poll.
    pub next: Epoch,
    pub is_put_off: bool,
    /// Oldest first.
    unconfirmed: VecDeque<SentPack>,
    /// The last epoch that is marked, how long that took, and the log start that went with it.
    pub confirmed: Epoch,
    pub took: Duration,
    pub confirmed_start: Epoch,
    pub confirmed_at_check: Epoch,
    /// The log start that went with the last pack.
    pub sent_start: Epoch,
    owes_since: Time,
}

struct SentPack {
    epoch: Epoch,
    log_start: Epoch,
    at: Time,
    bytes: usize,
}

impl StoreStream {
    pub fn new(id: StoreId) -> StoreStream {
        StoreStream {
            id,
            keeping: None,
            dismissed: Vec::new(),
            failures: 0,
            last_keeper: None,
            appoint_at: Time(0),
            seat_at: Time(0),
        }
    }

    pub fn appoint(&mut self, cx: &mut Context, tenure: Tenure, keeper: NodeId, has_takers: bool) {
        let (dismissed, expects_packs) = (self.dismissed.clone(), has_takers && cx.now >= self.seat_at);
        cx.send_now(keeper, ToKeeper::Appoint { tenure, dismissed, expects_packs });
        self.keeping = Some(Keeping {
            tenure,
            keeper,
            is_ready: false,
            roster: Vec::new(),
            next: Epoch(0),
            is_put_off: false,
            unconfirmed: VecDeque::new(),
            confirmed: Epoch(0),
            took: Duration::ZERO,
            confirmed_start: Epoch(0),
            confirmed_at_check: Epoch(0),
            sent_start: Epoch(0),
            owes_since: cx.now,
        });
    }

    /// The first that fails is replaced at once. So is one that `lacks_room` for a pack, since only a keeper can make room.
    pub fn dismiss(&mut self, cx: &mut Context, log_start: Epoch, lacks_room: bool) {
        let Some(Keeping { tenure, keeper, next, is_ready, .. }) = self.keeping.take() else { return };
        cx.reached(Rare::KeeperDismissed);
        cx.send(keeper, ToKeeper::Dismiss(tenure));
        // The keeper that was told of those has had the time to remove them. Else the next view's does.
        self.dismissed.retain(|&(_, end)| end > log_start || self.failures > 0);
        self.dismissed.push((tenure, next));
        let pause = cx.settings.timing.suspect_after * ((1 << self.failures) - 1);
        self.appoint_at = if lacks_room && is_ready { cx.now } else { cx.now + pause };
        if lacks_room {
            self.seat_at = self.appoint_at + pause + cx.settings.timing.suspect_after;
        }
        (self.failures, self.last_keeper) = (MOST_FAILURES.min(self.failures + 1), Some(keeper));
    }

    /// Its keeper has long been sound.
    pub fn forgive(&mut self) {
        self.failures = 0;
    }
}

impl Keeping {
    /// That member's place in the roster, which it is given if need be.
    pub fn seat_of(&mut self, member: usize) -> Option<u16> {
        let known = self.roster.iter().position(|&(other, _)| other == member);
        let seat = known.or((self.roster.len() < LONGEST_ROSTER).then_some(self.roster.len()))?;
        self.roster.extend(known.is_none().then_some((member, Epoch(0))));
        Some(seat as u16)
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        !self.roster.is_empty()
            && (self.unconfirmed.len() as u64) < cx.settings.limits.epochs_in_flight.max(1)
            && self.unconfirmed.iter().map(|sent| sent.bytes).sum::<usize>() < QUEUE_BYTES
    }

    pub fn send(&mut self, cx: &mut Context, pack: Pack) {
        if self.unconfirmed.is_empty() {
            self.owes_since = cx.now;
        }
        let (epoch, log_start) = (pack.epoch, pack.progress.log_start);
        self.unconfirmed.push_back(SentPack { epoch, log_start, at: cx.now, bytes: pack.slices.len() });
        (self.next, self.sent_start) = (epoch.next(), log_start);
        cx.send_now(self.keeper, ToKeeper::Pack(self.tenure, pack));
    }

    /// `is_idle` if no epoch is under way, whose pack would tell it.
    pub fn tell_of_trim(
        &mut self,
        cx: &mut Context,
        progress: Progress,
        is_idle: bool,
        is_short_of_room: bool,
    ) {
        if !self.owes() && (is_idle || self.roster.is_empty()) && self.sent_start < progress.log_start {
            self.sent_start = progress.log_start;
            cx.send_now(self.keeper, ToKeeper::Trim { tenure: self.tenure, progress, is_short_of_room });
        }
    }

    pub fn confirm(&mut self, now: Time, epoch: Option<Epoch>) {
        (self.is_ready, self.owes_since) = (true, now);
        while let Some(sent) = self.unconfirmed.pop_front_if(|sent| Some(sent.epoch) <= epoch) {
            (self.confirmed, self.confirmed_start, self.took) = (sent.epoch, sent.log_start, now - sent.at);
        }
    }

    pub fn owes(&self) -> bool {
        !self.is_ready || !self.unconfirmed.is_empty()
    }

    /// How long the last pack took, or the one under way if that is longer.
    pub fn latest(&self, now: Time) -> Duration {
        self.took.max(now - self.unconfirmed.front().map_or(now, |sent| sent.at))
    }

    pub fn has_failed(&self, cx: &mut Context) -> bool {
        let (timeout, waited) = (cx.settings.timing.suspect_after, cx.now - self.owes_since);
        if !self.owes() || waited < timeout / 2 {
            return false;
        }
        let longest = timeout * if self.is_ready { LONGEST_WRITE } else { LONGEST_OPENING };
        let is_silent = self.keeper != cx.me && cx.watch(self.keeper, timeout / 2) >= timeout;
        is_silent || waited >= longest.max(5 * self.took).max(5 * cx.sync_timer.latest(cx.now))
    }
}
