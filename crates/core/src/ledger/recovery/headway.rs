//! Whether a recovery is getting anywhere.
//!
//! One of much data may take any time, and neither clients nor the root should give up on it. One that is stuck must not
//! keep them waiting. No hub sees all the work, so each tells the others when it has seen some.

use crate::io::Io;
use crate::ledger::message::{ToLoader, ToMember, ToRoot};
use crate::views::View;
use crate::{NodeId, Time};

/// One hub's, from the plan until the view is live.
#[derive(Default)]
pub(in crate::ledger) struct Headway {
    /// When this hub last saw work done, and when it last said so.
    made_at: Time,
    told_at: Time,
    /// When any hub last said so.
    heard_at: Time,
}

impl Headway {
    /// Most recoveries are over before there is anything to tell.
    pub fn begin(now: Time) -> Headway {
        Headway { made_at: now, told_at: now, heard_at: now }
    }

    pub fn make(&mut self, now: Time) {
        self.made_at = now;
    }

    pub fn hear(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// Answers a member that has reported again, unless the recovery has stood still lately.
    pub fn reassure(&self, io: &mut Io, member: NodeId) {
        if io.now - self.heard_at < io.settings.timing.suspect_after * 2 {
            io.send_now(member, ToMember::Recovering);
        }
    }

    /// A busy link counts too: a large round may take long to cross it.
    pub fn tell(&mut self, io: &mut Io, view: &View) {
        let is_news = self.made_at.max(io.post.flow.any_busy_at()) > self.told_at;
        if is_news && io.now - self.told_at >= io.settings.timing.suspect_after / 2 {
            self.told_at = io.now;
            io.send(view.root, ToRoot::Headway);
            super::tell_hubs(io, view, ToLoader::Headway);
        }
    }
}
