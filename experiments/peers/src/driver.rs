//! Drives any store the same way: a number of clients, each of which begins its next task as its last one ends.

use crate::body::{self, Count, Object};
use anyhow::Result;
use harbor_workload::{Arrival, Generator, Workload};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Objects that one task loads or counts.
const PAGE: u64 = 500;

/// Microseconds on a clock that all of this machine's processes share.
pub type Micros = u64;

pub trait Client: Send + 'static {
    /// Commits the transaction, however many tries that takes.
    fn transact(&mut self, objects: &[Object]) -> impl Future<Output = Result<Answer>> + Send;
    fn load(&mut self, entries: Vec<(Object, String)>) -> impl Future<Output = Result<()>> + Send;
    fn count(&mut self, objects: Range<Object>) -> impl Future<Output = Result<Vec<Count>>> + Send;
}

pub struct Answer {
    /// In the order in which the objects were given.
    pub counts: Vec<Count>,
    pub retries: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Job {
    pub work: Work,
    pub clients: usize,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Work {
    Load,
    /// The workload's first stream, as fast as the clients can go.
    Mix(Duration),
    /// This many of its second stream, all due at the start.
    Storm(u64),
    Census,
}

/// A finished transaction, or a page of the census.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Done {
    pub read: Vec<(Object, Count)>,
    pub due: Micros,
    pub sent: Micros,
    pub answered: Micros,
    pub retries: u32,
}

/// Of every `of` tasks, one process does the one numbered `own`.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub own: u64,
    pub of: u64,
}

impl Share {
    pub const ALL: Share = Share { own: 0, of: 1 };
}

struct Tasks {
    work: Work,
    generator: Generator,
    objects: Object,
    start: Micros,
    share: Share,
    taken: AtomicU64,
}

pub fn now() -> Micros {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

pub async fn drive(
    clients: Vec<impl Client>,
    workload: &Workload,
    job: Job,
    share: Share,
) -> Result<Vec<Done>> {
    let tasks = Arc::new(Tasks {
        work: job.work,
        generator: Generator::new(workload, job.seed, 0),
        objects: workload.objects,
        start: now(),
        share,
        taken: AtomicU64::new(0),
    });
    let mut running = tokio::task::JoinSet::new();
    for client in clients {
        running.spawn(tasks.clone().work_through(client));
    }
    let mut done = Vec::new();
    while let Some(finished) = running.join_next().await {
        done.append(&mut finished??);
    }
    Ok(done)
}

impl Tasks {
    async fn work_through(self: Arc<Self>, mut client: impl Client) -> Result<Vec<Done>> {
        let mut done = Vec::new();
        loop {
            let number = self.taken.fetch_add(1, Ordering::Relaxed) * self.share.of + self.share.own;
            let edge = |page: u64| (page * PAGE).min(self.objects.into()) as Object;
            let (page, sent) = (edge(number)..edge(number + 1), now());
            match self.work {
                Work::Mix(span) if sent < self.start + span.as_micros() as Micros => {
                    done.push(self.transact(&mut client, 0, number, sent).await?)
                }
                Work::Storm(size) if number < size => {
                    done.push(self.transact(&mut client, 1, number, self.start).await?)
                }
                Work::Load if !page.is_empty() => {
                    let entry =
                        |object| (object, body::first_value(self.generator.initial_value(object).len()));
                    client.load(page.map(entry).collect()).await?;
                }
                Work::Census if !page.is_empty() => {
                    let read = page.clone().zip(client.count(page).await?).collect();
                    done.push(Done { read, due: sent, sent, answered: now(), retries: 0 });
                }
                _ => return Ok(done),
            }
        }
    }

    async fn transact(
        &self,
        client: &mut impl Client,
        stream: u16,
        number: u64,
        due: Micros,
    ) -> Result<Done> {
        let transaction = self.generator.transaction(Arrival { number, stream, due: 0 });
        let mut objects: Vec<Object> = transaction.declared().map(|access| access.object).collect();
        objects.sort_unstable();
        let sent = now();
        let Answer { counts, retries } = client.transact(&objects).await?;
        anyhow::ensure!(counts.len() == objects.len(), "an object of {objects:?} is missing");
        Ok(Done { read: objects.into_iter().zip(counts).collect(), due, sent, answered: now(), retries })
    }
}

/// Waits before a retry: a random part of half a millisecond, doubled for each failure so far, a second at most.
pub async fn back_off(retries: u32) {
    let limit = Duration::from_micros(500) * 2u32.pow(retries.min(11));
    tokio::time::sleep(limit.mul_f64(rand::random())).await;
}
