//! A member reads fragments back for the homes, one fetch at a time.

use super::fetcher::WINDOW;
use crate::context::Context;
use crate::log::block;
use crate::log::store::FragmentStore;
use crate::types::disk::OpId;
use crate::types::messages::{Fetch, ToFanout};
use crate::types::recovery_point::{History, Span, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::log) struct Supplier {
    queue: VecDeque<Job>,
    reading: Option<OpId>,
}

struct Job {
    fetch: Fetch,
    /// The first epoch that has not been read yet.
    next: Epoch,
    /// For each shard of the fetch.
    batches: Vec<Vec<u8>>,
}

impl Supplier {
    /// The root asks again for whatever is dropped here.
    pub fn push(&mut self, fetch: Fetch) {
        if self.queue.len() < 2 * WINDOW {
            let (next, batches) = (fetch.epochs.first, vec![Vec::new(); fetch.shards.len()]);
            self.queue.push_back(Job { fetch, next, batches });
        }
    }

    pub fn tick(&mut self, cx: &mut Context, hub: NodeId, history: &History, store: &FragmentStore) {
        while self.reading.is_none()
            && let Some(job) = self.queue.front()
        {
            let rest = Span { first: job.next, last: job.fetch.epochs.last };
            let view_span = history.view_span_of(rest.first).filter(|_| rest.first <= rest.last);
            self.reading = view_span.and_then(|view_span| store.read(cx, view_span.tag, rest));
            if self.reading.is_none()
                && let Some(Job { fetch, batches, .. }) = self.queue.pop_front()
            {
                let shards = fetch.shards.into_iter().zip(batches.into_iter().map(Into::into)).collect();
                cx.send_now(hub, ToFanout::Fetched { first: fetch.epochs.first, shards });
            }
        }
    }

    /// Returns the fragment batch that should have been read, if it turned out damaged.
    pub fn disk_done(
        &mut self,
        cx: &Context,
        history: &History,
        op: OpId,
        pages: &[u8],
    ) -> Option<(ViewTag, Epoch)> {
        self.reading.take_if(|reading| *reading == op)?;
        let job = self.queue.front_mut()?;
        let (first, found) = (job.next, FragmentStore::batches_in(cx, pages));
        let view_span = history.view_span_of(first)?;
        while job.next <= job.fetch.epochs.last
            && history.view_span_of(job.next) == Some(view_span)
            && let Some(mut batch) = found.get(&(view_span.tag, job.next)).copied()
        {
            let fragments = std::iter::from_fn(|| block::unpack(&mut batch, view_span.k));
            for (shard, (block_len, fragment)) in fragments.enumerate() {
                if let Ok(wanted) = job.fetch.shards.binary_search(&shard) {
                    block::pack(&mut job.batches[wanted], block_len, fragment);
                }
            }
            job.next = job.next.next();
        }
        (job.next == first).then_some((view_span.tag, first))
    }
}
