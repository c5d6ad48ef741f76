//! The objects that most transactions wait for, by name.
//!
//! Role holders know who waits, but only for which hash. The name is known to the nodes whose transactions
//! wait, so we ask some of those, and remember the answer.

use super::why::{TIMEOUT, sighting_path};
use crate::Client;
use crate::words::{self, in_ms};
use futures_util::future::join_all;
use harbor::{HotObject, NodeId, ObjectId, Sighting, View};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MOST_SHOWN: usize = 10;
const MOST_NAMES: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hot {
    /// `None` if every waiter had finished by the time that we asked.
    pub key: Option<String>,
    /// The hash, in hexadecimal.
    pub object: String,
    pub waiting: usize,
    pub longest_wait_ms: f64,
}

#[derive(Default)]
pub(super) struct HotList {
    names: BTreeMap<ObjectId, String>,
}

impl HotList {
    pub async fn ask(&mut self, client: &Client, view: &View) -> Vec<Hot> {
        let mut hottest = Vec::from_iter(sum_over_holders(client, view).await.into_values());
        hottest.sort_by_key(|(hot, _)| std::cmp::Reverse((hot.waiting, hot.longest_wait)));
        hottest.truncate(MOST_SHOWN);

        if self.names.len() > MOST_NAMES {
            self.names.clear();
        }
        let unnamed = hottest.iter().filter(|(hot, _)| !self.names.contains_key(&hot.object));
        let found = join_all(unnamed.map(|(hot, at)| find_name(client, hot, *at))).await;
        self.names.extend(found.into_iter().flatten());

        let show = |(hot, _): (HotObject, NodeId)| Hot {
            key: self.names.get(&hot.object).cloned(),
            object: format!("{:016x}", hot.object.0),
            waiting: hot.waiting,
            longest_wait_ms: in_ms(hot.longest_wait),
        };
        hottest.into_iter().map(show).collect()
    }
}

/// Each object comes with the role holder at which it has been awaited longest.
async fn sum_over_holders(client: &Client, view: &View) -> BTreeMap<ObjectId, (HotObject, NodeId)> {
    let mut sums = BTreeMap::new();
    for (at, list) in
        client.get_each::<Vec<HotObject>>(view.holders.keys().copied(), "/api/hot", TIMEOUT).await
    {
        for hot in list.unwrap_or_default().into_iter().filter(|hot| !hot.object.is_internal()) {
            let (sum, longest_at) =
                sums.entry(hot.object).or_insert((HotObject { waiting: 0, ..hot.clone() }, at));
            sum.waiting += hot.waiting;
            sum.key = sum.key.take().or(hot.key);
            if hot.longest_wait > sum.longest_wait {
                (sum.longest_wait, *longest_at) = (hot.longest_wait, at);
            }
        }
    }
    sums
}

async fn find_name(client: &Client, hot: &HotObject, at: NodeId) -> Option<(ObjectId, String)> {
    let mut key = hot.key.clone();
    if key.is_none() {
        let sighting: Sighting = client.get(at, &sighting_path(hot.object), TIMEOUT).await.ok()?;
        // The last to be served are the likeliest to be waiting still when our question arrives.
        let last = sighting.line.iter().chain(&sighting.parked).rev().take(3).map(|waiter| waiter.node);
        let path = format!("/api/key?object={}", hot.object.0);
        let answers = client.get_each(BTreeSet::from_iter(last.chain(sighting.member)), &path, TIMEOUT).await;
        key = answers.into_iter().find_map(|(_, key)| key.ok()?);
    }
    Some((hot.object, words::key(&key?)))
}
