//! Whether a recovery is making progress.
//!
//! Recovering much data may take any time, and neither clients nor the root should give up on that. But a
//! recovery that is stuck must not keep them waiting. No hub sees all the work, so each tells the others when
//! it has seen some.

use super::tell_hubs;
use crate::context::Context;
use crate::types::messages::{ToLoader, ToLogServer, ToRoot};
use crate::types::view::View;
use crate::types::{NodeId, Time};

/// What one hub knows of the recovery's progress, from the plan until the view is live and every shard is rebuilt.
#[derive(Default)]
pub(in crate::log) struct Headway {
    /// When this hub last saw work done, and when it last said so.
    made_at: Time,
    told_at: Time,
    /// When any hub last said so.
    heard_at: Time,
    /// When this hub last told its whole cell.
    reassured_at: Time,
}

impl Headway {
    /// Most recoveries are over before there is anything to tell.
    pub fn begin(now: Time) -> Headway {
        Headway { made_at: now, told_at: now, heard_at: now, reassured_at: now }
    }

    pub fn make(&mut self, now: Time) {
        self.made_at = now;
    }

    pub fn hear(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// Answers a member that has reported again, unless the recovery has stood still lately.
    pub fn reassure(&self, cx: &mut Context, member: NodeId) {
        if cx.now - self.heard_at < cx.settings.timing.suspect_after * 2 {
            cx.send_now(member, ToLogServer::Recovering);
        }
    }

    /// In a live view members no longer report, so they are told unasked.
    pub fn reassure_cell(&mut self, cx: &mut Context, view: &View) {
        if cx.now - self.reassured_at >= cx.settings.timing.suspect_after {
            self.reassured_at = cx.now;
            let me = cx.me;
            let own = view.cells.iter().filter(|cell| cell.hub == me);
            own.flat_map(|cell| &cell.members).for_each(|&member| self.reassure(cx, member));
        }
    }

    /// A busy link counts too: a large epoch may take long to cross it.
    pub fn tell(&mut self, cx: &mut Context, view: &View) {
        let is_news = self.made_at.max(cx.outbox.any_busy_at()) > self.told_at;
        if is_news && cx.now - self.told_at >= cx.settings.timing.suspect_after / 2 {
            self.told_at = cx.now;
            cx.send(view.root, ToRoot::Headway);
            tell_hubs(cx, view, ToLoader::Headway);
        }
    }
}
