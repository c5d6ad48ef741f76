//! Reads the Raft files of format 31, whose feed named no cold starts.

use super::format_30::RaftLog30;
use super::log::RaftFile;
use crate::types::feed::{Feed, FeedOrders, FeedPolicy};
use crate::types::{Epoch, Incarnation};
use serde::Deserialize;

/// In the file's header.
pub const VERSION: u32 = 7;

/// The feed was added as the last field of the state, which is the log's last.
#[derive(Deserialize)]
struct RaftLog31(RaftLog30, FeedOrders31);

#[derive(Deserialize)]
struct FeedOrders31 {
    revision: u64,
    policy: FeedPolicy,
    in_view: Feed31,
}

#[derive(Deserialize)]
struct Feed31 {
    revision: u64,
    policy: FeedPolicy,
    since: Vec<(Vec<u8>, Epoch)>,
    patches_since: Option<Epoch>,
    off_since: Option<Epoch>,
    era: Incarnation,
}

/// `None` if these are not the contents of such a file.
pub fn parse(body: &[u8]) -> Option<RaftFile> {
    let (RaftFile { owner, sequence, promised, log: RaftLog31(log, orders), standing }, rest) =
        postcard::take_from_bytes(body).ok()?;
    let Feed31 { revision, policy, since, patches_since, off_since, era } = orders.in_view;
    let in_view = Feed { revision, policy, since, patches_since, off_since, era, starts: Default::default() };
    let log = log.with(FeedOrders { revision: orders.revision, policy: orders.policy, in_view });
    rest.is_empty().then_some(RaftFile { owner, sequence, promised, log, standing })
}
