//! The result of a poll, with its diagnosis.

use super::{ClusterPoll, Diagnosis, NodeRole, NodeStatus};
use crate::encoding::envelope::unix_millis;
use crate::{Config, Format};
use harbor_core::feed::FeedStatus;
use serde::{Deserialize, Serialize};

/// The output of `harbor status --json`. Scripts rely on these names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub view: u64,
    /// That of the newest view.
    pub format: Option<Format>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    pub objects: u64,
    pub object_bytes: u64,
    pub guests: usize,
    /// `None` while no prefix is watched.
    pub feed: Option<FeedSummary>,
    /// The members, and any running node that is about to become one.
    pub nodes: Vec<NodeStatus>,
}

/// What the feed keeps, and how far behind its readers are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedSummary {
    pub kept_bytes: u64,
    /// The age of the oldest change.
    pub kept_ms: u64,
    pub waiting_readers: usize,
    /// The age of the oldest change that a reader has been given in the last few seconds.
    pub lag_ms: u64,
}

impl FeedSummary {
    pub(crate) fn of<'a>(nodes: impl IntoIterator<Item = &'a FeedStatus>) -> FeedSummary {
        let mut sum = FeedSummary { kept_bytes: 0, kept_ms: 0, waiting_readers: 0, lag_ms: 0 };
        for node in nodes {
            let age = node.oldest.map_or(0, |oldest| unix_millis().saturating_sub(oldest).max(0) as u64);
            (sum.kept_bytes, sum.kept_ms) = (sum.kept_bytes + node.kept_bytes, sum.kept_ms.max(age));
            (sum.waiting_readers, sum.lag_ms) =
                (sum.waiting_readers + node.readers, sum.lag_ms.max(node.lag_ms));
        }
        sum
    }
}

impl ClusterPoll {
    pub fn status(&self, config: &Config) -> ClusterStatus {
        let nodes = self.nodes(config);
        let homes = nodes.iter().filter(|node| node.roles.contains(&NodeRole::Home));
        let logs = homes.filter_map(|home| Some(&self.reports.get(&home.id)?.status.log));
        let is_watched = self.view.as_ref().is_some_and(|view| !view.feed.policy.prefixes.is_empty());
        ClusterStatus {
            feed: is_watched.then(|| FeedSummary::of(self.in_newest_view().map(|it| &it.status.log.feed))),
            view: self.in_newest_view().next().map_or(0, |report| report.status.views.view.0),
            format: self.view.as_ref().and(Some(Format::NEWEST)),
            diagnosis: Diagnosis::new(self, config, &nodes),
            objects: logs.clone().map(|log| log.objects).sum(),
            object_bytes: logs.map(|log| log.object_bytes).sum(),
            guests: nodes.iter().map(|node| node.guests).sum(),
            nodes,
        }
    }
}
