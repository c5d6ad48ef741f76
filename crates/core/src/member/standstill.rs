//! A *standstill*: no other transaction writes while one run lasts. It is the last resort of the priority token's holder.
//!
//! The token keeps writers from what a run has read, but a key that it has found alive may expire, and its next object may
//! have been written after that. So a transaction that has lost a run so, under the token, asks for a [hush](super::hush) of all
//! writes. If the homes say that nothing has been written since before its run, its objects are no news, however late they come.
//!
//! No answer rests on the hush, only the bound on retries.
//!
//! Invariant: a run is handed objects as [`Handing::Held`](crate::types::client::Handing::Held) only by a scan that was asked
//! for after they came. Between two standstills writers have as long as the first took, up to [`longest_rest`].

use super::LocalMember;
use super::rare::{NewsCheck, Purpose};
use super::run::{Run, RunState};
use crate::context::Context;
use crate::types::Time;
use crate::types::client::{Hushing, TxnId};
use crate::types::scan::{ScanId, Summary};
use std::time::Duration;

/// Records that are under way get so many looks to come to rest.
const LOOKS: u8 = 16;

pub(super) struct Standstill {
    pub txn: TxnId,
    renew_at: Time,
    /// The homes' last word before the run.
    before: Option<Summary>,
    /// The look that the run waits for, and how many may follow it.
    settling: Option<(ScanId, u8)>,
    /// The objects that the run has committed early.
    own_writes: u64,
}

fn longest_rest(cx: &Context) -> Duration {
    cx.settings.timing.longest_hush() / 2
}

impl LocalMember {
    /// For a transaction that needs one, and has its objects. Returns whether it must wait.
    #[cold]
    pub(super) fn waits_for_standstill(&mut self, cx: &mut Context, id: TxnId) -> bool {
        match (&mut self.txns[id].run, self.standstill.as_ref().filter(|it| it.txn == id)) {
            (None, None) => {
                self.begin_standstill(cx, id);
                true
            }
            (None, Some(standstill)) => standstill.settling.is_some(),
            (Some(_), None) => false,
            (Some(run), Some(_)) => {
                if run.rare.look == NewsCheck::Due && run.may_be_behind(cx) {
                    run.rare.edit().look = NewsCheck::Asked(self.scans.ask_for_summary(cx));
                }
                matches!(run.rare.look, NewsCheck::Asked(_))
            }
        }
    }

    fn begin_standstill(&mut self, cx: &mut Context, txn: TxnId) {
        let (began, ends) = self.hushes.last_standstill;
        if cx.now < ends + (ends - began).min(longest_rest(cx)) {
            return self.sleep(cx, txn, cx.settings.timing.turn_deadline / 4);
        }
        let settling = Some((self.scans.ask_for_summary(cx), LOOKS));
        self.standstill = Some(Standstill { txn, renew_at: cx.now, before: None, settling, own_writes: 0 });
        self.renew_standstill(cx);
    }

    /// Returns when it next needs a call.
    pub(super) fn renew_standstill(&mut self, cx: &mut Context) -> Time {
        let Some(standstill) = &mut self.standstill else { return Time::NEVER };
        if standstill.renew_at > cx.now {
            return standstill.renew_at;
        }
        let span = cx.settings.timing.longest_hush();
        standstill.renew_at = cx.now + span / 8;
        self.hush(cx, Hushing::Writes, 0, span);
        cx.now + span / 8
    }

    /// Before it gives the token back, or its run up.
    pub(super) fn end_standstill(&mut self, cx: &mut Context, id: TxnId) {
        if self.standstill.take_if(|it| it.txn == id).is_some() {
            self.hush(cx, Hushing::Writes, 0, Duration::ZERO);
        }
    }

    /// The token has gone with the session, and another view counts its writes afresh.
    pub(super) fn drop_standstill(&mut self) {
        let run = self.standstill.take().and_then(|it| self.txns[it.txn].run.as_mut());
        run.into_iter().for_each(|run| run.rare.edit().look = NewsCheck::Over);
    }

    pub(super) fn note_early_writes(&mut self, id: TxnId, objects: usize) {
        self.standstill.iter_mut().filter(|it| it.txn == id).for_each(|it| it.own_writes += objects as u64);
    }

    #[cold]
    pub(super) fn take_summary(&mut self, cx: &mut Context, scan: ScanId, summary: Option<Summary>) {
        let Some(standstill) = &mut self.standstill else { return };
        let is_quiet = |(now, before): (Summary, Summary)| now.has_only(standstill.own_writes, &before);
        let (id, is_quiet) = (standstill.txn, summary.zip(standstill.before).is_some_and(is_quiet));
        if let Some((_, left)) = standstill.settling.take_if(|(asked, _)| *asked == scan) {
            standstill.before = summary;
            standstill.settling = (!is_quiet && left > 0).then(|| (self.scans.ask_for_summary(cx), left - 1));
        } else if let Some(run) =
            self.txns[id].run.as_mut().filter(|run| run.rare.look == NewsCheck::Asked(scan))
        {
            run.rare.edit().look = NewsCheck::Over;
            run.rare.edit().has_news &= !is_quiet;
        } else {
            return;
        }
        self.proceed(cx, id);
    }
}

impl Run {
    /// Whether news might end it by the time that its body goes on.
    fn may_be_behind(&self, cx: &Context) -> bool {
        let is_late = self.rare.times.stands_until < cx.now + cx.settings.timing.body_limit;
        let goes_on = matches!(
            self.state,
            RunState::NeedsObjects | RunState::NeedsTooMuch | RunState::NeedsConfirmation(_)
        );
        self.rare.has_news && goes_on && (is_late || self.rare.purpose != Purpose::Reveal)
    }
}
