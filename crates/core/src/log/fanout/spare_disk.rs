//! Before a change to an even number of members, each epoch gets onto one more disk than a write quorum. Otherwise it could not
//! keep its code. New epochs wait for that disk, and members [repair](crate::log::repair) the old ones that they have missed.
//!
//! Invariant: it only delays the watermark.

use super::Fanout;
use crate::context::Context;
use crate::types::messages::ToLogServer;
use crate::types::{Rare, Time};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum SpareDisk {
    #[default]
    NotWanted,
    Since(Time),
    /// All hubs have had time to hear of it, so no epoch after those that the members were told of lacks it.
    HasToldMembers,
    /// Commits have stood still for it.
    GivenUp,
}

impl Fanout {
    pub(super) fn heed_spare_disk(&mut self, cx: &mut Context) {
        let Some(progress) = self
            .progress()
            .filter(|_| cx.now < cx.fills_gaps_until || self.spare_disk != SpareDisk::NotWanted)
        else {
            return;
        };
        let timeout = cx.settings.timing.suspect_after;
        let is_stuck = self.stuck_since.is_some_and(|since| cx.now - since >= timeout / 2);
        self.spare_disk = match self.spare_disk {
            _ if cx.now >= cx.fills_gaps_until => SpareDisk::NotWanted,
            SpareDisk::NotWanted => SpareDisk::Since(cx.now),
            SpareDisk::Since(since) if cx.now - since >= timeout / 8 + cx.settings.timing.widest_rtt => {
                cx.reached(Rare::MembersFillGaps);
                let answering = self.streams.iter().filter(|stream| stream.is_answering());
                answering
                    .for_each(|stream| cx.send_now(stream.member, ToLogServer::FillGaps(Box::new(progress))));
                SpareDisk::HasToldMembers
            }
            SpareDisk::HasToldMembers if is_stuck => SpareDisk::GivenUp,
            same => same,
        };
        self.quorum
            .ask_spare_disk(cx, matches!(self.spare_disk, SpareDisk::Since(_) | SpareDisk::HasToldMembers));
        self.follow_watermark(cx, progress.durable);
    }
}
