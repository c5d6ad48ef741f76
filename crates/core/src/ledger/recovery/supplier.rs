//! A member reads fragments back for the homes, one fetch at a time.

use crate::disk::OpId;
use crate::io::Io;
use crate::ledger::block;
use crate::ledger::history::{History, Span, Tag};
use crate::ledger::message::{Fetch, ToHub};
use crate::ledger::store::Store;
use crate::{NodeId, Round};
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::ledger) struct Supplier {
    queue: VecDeque<Job>,
    reading: Option<OpId>,
}

struct Job {
    fetch: Fetch,
    /// The first round that has not been read yet.
    next: Round,
    /// For each shard of the fetch.
    bundles: Vec<Vec<u8>>,
}

impl Supplier {
    /// The root asks again for whatever is dropped here.
    pub fn push(&mut self, fetch: Fetch) {
        if self.queue.len() < 2 * super::fetcher::WINDOW {
            let (next, bundles) = (fetch.rounds.first, vec![Vec::new(); fetch.shards.len()]);
            self.queue.push_back(Job { fetch, next, bundles });
        }
    }

    pub fn tick(&mut self, io: &mut Io, hub: NodeId, history: &History, store: &Store) {
        while self.reading.is_none()
            && let Some(job) = self.queue.front()
        {
            let rest = Span { first: job.next, last: job.fetch.rounds.last };
            let epoch = history.epoch_of(rest.first).filter(|_| rest.first <= rest.last);
            self.reading = epoch.and_then(|epoch| store.read(io, epoch.tag, rest));
            if self.reading.is_none()
                && let Some(Job { fetch, bundles, .. }) = self.queue.pop_front()
            {
                let shards = fetch.shards.into_iter().zip(bundles.into_iter().map(Into::into)).collect();
                io.send_now(hub, ToHub::Fetched { first: fetch.rounds.first, shards });
            }
        }
    }

    /// Returns the bundle that should have been read, if it turned out damaged.
    pub fn disk_done(&mut self, io: &Io, history: &History, op: OpId, pages: &[u8]) -> Option<(Tag, Round)> {
        self.reading.take_if(|reading| *reading == op)?;
        let job = self.queue.front_mut()?;
        let (first, found) = (job.next, Store::bundles_in(io, pages));
        let epoch = history.epoch_of(first)?;
        while job.next <= job.fetch.rounds.last
            && history.epoch_of(job.next) == Some(epoch)
            && let Some(mut bundle) = found.get(&(epoch.tag, job.next)).copied()
        {
            let fragments = std::iter::from_fn(|| block::unpack(&mut bundle, epoch.k));
            for (shard, (block_len, fragment)) in fragments.enumerate() {
                if let Ok(wanted) = job.fetch.shards.binary_search(&shard) {
                    block::pack(&mut job.bundles[wanted], block_len, fragment);
                }
            }
            job.next = job.next.next();
        }
        (job.next == first).then_some((epoch.tag, first))
    }
}
