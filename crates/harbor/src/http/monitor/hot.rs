//! The objects that most transactions wait for, by name.
//!
//! Role holders know who waits, but only for which hash. The name is known to the nodes whose transactions
//! wait, so we ask some of those, and remember the answer.

use super::why::{TIMEOUT, sighting_path};
use crate::NodeId;
use crate::http::Client;
use crate::http::words::{self, in_ms};
use crate::internal::{HotObject, ObjectId, Sighting, View};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const MOST_SHOWN: usize = 10;
const LINGER: Duration = Duration::from_secs(10);
/// From this many waiters on, an object is worth naming between two polls.
const CROWD: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hot {
    /// `None` if every waiter had finished by the time that we asked.
    pub key: Option<String>,
    /// The hash, in hexadecimal.
    pub object: String,
    pub waiting: usize,
    pub longest_wait_ms: f64,
}

/// A storm can come and go between two samples, so each object stays listed for a while, as it was at its worst.
#[derive(Default)]
pub(super) struct HotList {
    peaks: Vec<Peak>,
}

struct Peak {
    hot: HotObject,
    key: Option<Vec<u8>>,
    /// The role holder at which it had been awaited longest.
    at: NodeId,
    seen: Instant,
}

impl HotList {
    pub async fn ask(&mut self, client: &Client, view: &View) -> Vec<Hot> {
        self.note(client, sum_over_holders(client, view).await).await;
        let show = |Peak { hot, key, .. }: &Peak| Hot {
            key: key.as_deref().map(words::key),
            object: format!("{:016x}", hot.object.0),
            waiting: hot.waiting,
            longest_wait_ms: in_ms(hot.longest_wait),
        };
        self.peaks.iter().map(show).collect()
    }

    /// A sample between two polls, which notes only objects with many waiters.
    pub async fn sample_hot(&mut self, client: &Client, view: &View) {
        let mut crowded = sum_over_holders(client, view).await;
        crowded.retain(|_, peak| peak.hot.waiting >= CROWD);
        if !crowded.is_empty() {
            self.note(client, crowded).await;
        }
    }

    async fn note(&mut self, client: &Client, latest: BTreeMap<ObjectId, Peak>) {
        self.merge(latest, Instant::now());
        let unnamed = self.peaks.iter_mut().filter(|peak| peak.key.is_none());
        join_all(unnamed.map(async |peak| peak.key = find_key(client, peak.hot.object, peak.at).await)).await;
    }

    fn merge(&mut self, mut latest: BTreeMap<ObjectId, Peak>, now: Instant) {
        for old in self.peaks.drain(..) {
            let key = old.key.clone();
            let object = old.hot.object;
            let is_outdone = latest.get(&object).is_some_and(|new| new.hot.waiting >= old.hot.waiting);
            if now - old.seen < LINGER && !is_outdone {
                latest.insert(object, old);
            }
            latest.entry(object).and_modify(|peak| peak.key = peak.key.take().or(key));
        }
        self.peaks.extend(latest.into_values());
        self.peaks.sort_by_key(|peak| std::cmp::Reverse(peak.hot.heat()));
        self.peaks.truncate(MOST_SHOWN);
    }
}

async fn sum_over_holders(client: &Client, view: &View) -> BTreeMap<ObjectId, Peak> {
    let lists = client
        .get_each::<Vec<(HotObject, Option<Vec<u8>>)>>(view.holders.keys().copied(), "/api/hot", TIMEOUT)
        .await;
    let (mut sums, seen) = (BTreeMap::new(), Instant::now());
    for (at, list) in lists {
        for (hot, key) in list.unwrap_or_default() {
            let none = HotObject { waiting: 0, ..hot };
            let sum = sums.entry(hot.object).or_insert(Peak { hot: none, key: None, at, seen });
            if hot.longest_wait > sum.hot.longest_wait {
                sum.at = at;
            }
            sum.hot.add(&hot);
            sum.key = sum.key.take().or(key);
        }
    }
    sums
}

async fn find_key(client: &Client, object: ObjectId, at: NodeId) -> Option<Vec<u8>> {
    let sighting: Sighting = client.get(at, &sighting_path(object), TIMEOUT).await.ok()?;
    // The last to be served are the likeliest to be waiting still when our question arrives.
    let last = sighting.wait_queue.iter().chain(&sighting.parked).rev().take(3).map(|waiter| waiter.node);
    let path = format!("/api/key?object={}", object.0);
    let answers = client.get_each(BTreeSet::from_iter(last.chain(sighting.member)), &path, TIMEOUT).await;
    answers.into_iter().find_map(|(_, key)| key.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_that_only_readers_want_ranks_below_the_one_that_holds_them_up() {
        let (mut list, seen) = (HotList::default(), Instant::now());
        let peaks = [(1, 7, false), (2, 6, true)].map(|(id, waiting, contended)| {
            let hot = HotObject { object: ObjectId(id), waiting, contended, longest_wait: Duration::ZERO };
            (hot.object, Peak { hot, key: None, at: NodeId(0), seen })
        });
        list.merge(peaks.into(), seen);
        assert_eq!(list.peaks[0].hot.object, ObjectId(2));
    }

    #[test]
    fn a_peak_lingers_and_its_name_outlasts_it() {
        let (mut list, start, object) = (HotList::default(), Instant::now(), ObjectId(7));
        let mut look = |after: Duration, waiting: usize, key: Option<&str>| {
            let hot = HotObject { object, waiting, contended: true, longest_wait: Duration::ZERO };
            let peak = (waiting > 0).then_some((
                object,
                Peak { hot, key: key.map(Vec::from), at: NodeId(0), seen: start + after },
            ));
            list.merge(BTreeMap::from_iter(peak), start + after);
            list.peaks.first().map(|peak| (peak.hot.waiting, peak.key.is_some()))
        };
        assert_eq!(look(Duration::ZERO, 900, Some("berth")), Some((900, true)));
        assert_eq!(look(LINGER / 2, 0, None), Some((900, true)));
        assert_eq!(look(LINGER, 3, None), Some((3, true)));
        assert_eq!(look(LINGER * 2, 0, None), None);
    }
}
