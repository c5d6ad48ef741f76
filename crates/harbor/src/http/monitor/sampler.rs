//! A node that polls the cluster on behalf of the web page or `harbor top`, for as long as they keep asking.

use super::hot::HotList;
use super::{ClusterPoll, ClusterStatus, Hot, NodeReport, Slow, Why};
use crate::http::Client;
use crate::http::runtime::with_node;
use crate::http::words::in_ms;
use crate::inspect::{Latencies, Second};
use crate::internal::View;
use crate::{Config, Harbor, NodeId};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

const SLOWEST_SHOWN: usize = 8;
/// The mean time between two samples at the hot objects.
const HOT_SAMPLE_GAP: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// Asking again sooner returns the same.
    pub period_ms: f64,
    pub status: ClusterStatus,
    /// Oldest first. The nodes remember it, so a node that is down or has restarted is missing from what nobody saw.
    pub history: VecDeque<Sample>,
    /// Commits a second on each node, over the last sample.
    pub rates: BTreeMap<NodeId, f64>,
    pub hot: Vec<Hot>,
    /// The slowest of the last minute, at most one from each node.
    pub slow: Vec<Slow>,
}

/// The whole cluster, in one second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// Seconds since 1970.
    pub at: f64,
    pub commits_per_s: f64,
    pub failures_per_s: f64,
    /// Estimated from histogram buckets.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

pub(crate) struct Sampler {
    config_file: Option<PathBuf>,
    /// With the time at which the file that it came from was changed.
    client: Mutex<Option<(Option<SystemTime>, Client)>>,
    /// Held throughout a poll, so that any number of viewers cost the cluster no more than one.
    past: Mutex<Past>,
    /// Held throughout a `why`, which takes a connection to every role holder.
    asking_why: Mutex<()>,
    hot: Arc<Mutex<HotList>>,
}

#[derive(Default)]
struct Past {
    last: Option<(Instant, Arc<Overview>)>,
    /// Goes on for one period after each poll.
    glancing: Option<JoinHandle<()>>,
}

impl Sampler {
    pub fn new(config_file: Option<PathBuf>) -> Sampler {
        Sampler {
            config_file,
            client: Mutex::default(),
            past: Mutex::default(),
            asking_why: Mutex::default(),
            hot: Arc::default(),
        }
    }

    pub async fn why(&self, harbor: &Harbor, key: Vec<u8>) -> Result<Why> {
        let _turn = self.asking_why.lock().await;
        let view = with_node(harbor, |harbor| harbor.internal().view())
            .await?
            .context("this node is in no view yet")?;
        Ok(Why::ask(&self.client(harbor).await?, &view, &key, harbor.internal().object_id(&key)).await)
    }

    pub async fn overview(&self, harbor: &Harbor) -> Result<Arc<Overview>> {
        let client = self.client(harbor).await?;
        // However large the cluster, about 300 requests a second.
        let period =
            Duration::from_millis(3 * client.config().nodes.len() as u64).max(Duration::from_secs(1));
        let mut past = self.past.lock().await;
        if let Some((_, overview)) = past.last.as_ref().filter(|(at, _)| at.elapsed() < period.mul_f64(0.9)) {
            return Ok(overview.clone());
        }

        let now = Instant::now();
        let mut history = past.last.as_ref().map(|(_, last)| last.history.clone()).unwrap_or_default();
        let second = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        // The clock may have been put back.
        history.retain(|sample| sample.at as u64 <= second);
        let missed = second.saturating_sub(history.back().map_or(0, |sample| sample.at as u64));
        let poll = ClusterPoll::take_with_history(&client, missed.max(1)).await;
        past.glancing.take().inspect(JoinHandle::abort);
        let mut hot = Vec::new();
        if let Some(view) = &poll.view {
            hot = self.hot.lock().await.ask(&client, view).await;
            past.glancing =
                Some(tokio::spawn(sample_hot(self.hot.clone(), client.clone(), view.clone(), period)));
        }
        let mut slow =
            Vec::from_iter(poll.reports.values().filter_map(|report| report.slowest_lately.clone()));
        slow.sort_by(|a, b| b.total_ms.total_cmp(&a.total_ms));
        slow.truncate(SLOWEST_SHOWN);

        let ages = (0..missed.min(Second::KEPT as u64)).rev();
        history.extend(ages.filter_map(|age| Sample::sum(&poll.reports, age as usize, second - age)));
        history.retain(|sample| sample.at as u64 + Second::KEPT as u64 > second);
        let commits = |report: &NodeReport| Some(report.seconds.first()?.counts.iter().sum::<u32>().into());
        let rates =
            poll.reports.iter().filter_map(|(&node, report)| Some((node, commits(report)?))).collect();
        let status = poll.status(client.config());
        let overview = Arc::new(Overview { period_ms: in_ms(period), status, history, rates, hot, slow });
        past.last = Some((now, overview.clone()));
        Ok(overview)
    }

    async fn client(&self, harbor: &Harbor) -> Result<Client> {
        let changed = self.config_file.as_ref().and_then(|file| file.metadata().ok()?.modified().ok());
        let mut cached = self.client.lock().await;
        if let Some((_, client)) = cached.as_ref().filter(|(as_of, _)| *as_of == changed) {
            return Ok(client.clone());
        }
        let on_disk = self.config_file.as_ref().and_then(|file| Config::load(file).ok());
        let client = Client::new(on_disk.unwrap_or_else(|| harbor.config().clone()))?.keeping_connections();
        Ok(cached.insert((changed, client)).1.clone())
    }
}

/// At random moments: polls are seconds apart and regular, so storms that are regular too could slip between them all.
async fn sample_hot(hot: Arc<Mutex<HotList>>, client: Client, view: View, span: Duration) {
    let start = Instant::now();
    while start.elapsed() < span {
        tokio::time::sleep(HOT_SAMPLE_GAP.mul_f64(0.5 + fastrand::f64())).await;
        hot.lock().await.sample_hot(&client, &view).await;
    }
}

impl Sample {
    /// Nodes count back from the moment that they are asked, so their clocks need not agree. `None` if none was running.
    fn sum(reports: &BTreeMap<NodeId, NodeReport>, age: usize, at: u64) -> Option<Sample> {
        let seconds = Vec::from_iter(reports.values().filter_map(|report| report.seconds.get(age)));
        let count = |bucket: usize| seconds.iter().map(|second| u64::from(second.counts[bucket])).sum();
        let counts: Vec<u64> = (0..seconds.first()?.counts.len()).map(count).collect();
        let bounds = Latencies::BOUNDS.map(in_ms);
        Some(Sample {
            at: at as f64,
            commits_per_s: counts.iter().sum::<u64>() as f64,
            failures_per_s: seconds.iter().map(|second| f64::from(second.failed)).sum(),
            p50_ms: quantile(&bounds, &counts, 0.5),
            p99_ms: quantile(&bounds, &counts, 0.99),
        })
    }
}

/// As Prometheus does it: evenly spread within a bucket, and the highest bound for anything beyond that.
fn quantile(bounds: &[f64], counts: &[u64], fraction: f64) -> Option<f64> {
    let mut rank = fraction * counts.iter().sum::<u64>() as f64;
    let mut low = 0.0;
    for (&high, &count) in bounds.iter().zip(counts) {
        if count > 0 && rank <= count as f64 {
            return Some(low + (high - low) * rank / count as f64);
        }
        (rank, low) = (rank - count as f64, high);
    }
    (rank > 0.0).then_some(low)
}

#[cfg(test)]
mod tests {
    use super::quantile;

    #[test]
    fn quantiles_fall_within_their_bucket() {
        let bounds = [10.0, 20.0];
        assert_eq!(quantile(&bounds, &[0, 0, 0], 0.5), None);
        assert_eq!(quantile(&bounds, &[2, 4, 2], 0.5), Some(15.0));
        assert_eq!(quantile(&bounds, &[2, 4, 2], 0.99), Some(20.0));
    }
}
