//! Changing what the feed watches and keeps.

use super::{MAX_PREFIX_BYTES, MAX_PREFIXES, Policy};
use crate::api::Harbor;
use crate::body::nesting;
use crate::error::{Error, Result};
use harbor_core::client::Failure;
use harbor_core::feed::Feed;
use harbor_core::views::Command;
use std::time::{Duration, Instant};

/// How long the cluster gets to begin the view that has the new policy, and how often the order is given again meanwhile.
const LIMIT: Duration = Duration::from_secs(60);
const REPEAT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(5);
const LEAST_BYTES: u64 = 1 << 20;

/// As of some moment during the call.
fn current(harbor: &Harbor) -> Result<Feed> {
    if harbor.node().guest.is_some() {
        return Err(Error::Config(
            "only a member can see or change what the feed watches; use `harbor feed`".into(),
        ));
    }
    harbor.feed_position()?;
    Ok(harbor.runtime().view().ok_or(Failure::Unavailable)?.feed.clone())
}

/// Returns once `change` has nothing left to do in a view that serves. So it must do nothing the second time.
pub(crate) fn change(harbor: &Harbor, change: impl Fn(&mut Policy)) -> Result<Policy> {
    nesting::may_block()?;
    let start = Instant::now();
    while start.elapsed() < LIMIT {
        let Feed { revision, policy, .. } = current(harbor)?;
        let mut wanted = policy.clone();
        change(&mut wanted);
        if wanted == policy {
            // The view that it has just read may be newer than the one that answered.
            return harbor.feed_position().map(|_| policy);
        }
        check(&wanted)?;
        harbor.runtime().command(Command::Feed(revision + 1, wanted));
        let is_due = || harbor.runtime().view().is_some_and(|view| view.feed.revision == revision);
        let ordered = Instant::now();
        while is_due() && ordered.elapsed() < REPEAT {
            std::thread::sleep(PAUSE);
        }
    }
    Err(Failure::Unknown.into())
}

pub(crate) fn swap_lease(policy: &mut Policy, old: Option<u64>, new: Option<u64>) {
    policy.interrupted_backups.retain(|&lease| Some(lease) != old);
    policy.interrupted_backups.extend(new);
}

fn check(policy: &Policy) -> Result<()> {
    let problem = match policy {
        _ if !policy.is_valid() => {
            format!(
                "the feed can watch {MAX_PREFIXES} prefixes at most, of up to {MAX_PREFIX_BYTES} bytes each"
            )
        }
        Policy { keep_ms: ..1000, .. } => "the feed must keep changes for a second at least".into(),
        Policy { keep_bytes: ..LEAST_BYTES, .. } => "the feed must keep 1 MiB at least".into(),
        _ => return Ok(()),
    };
    Err(Error::Config(problem))
}
