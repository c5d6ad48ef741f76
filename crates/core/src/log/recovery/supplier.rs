//! A member reads fragments back for the decoders, one fetch at a time.

use crate::context::Context;
use crate::log::store::FragmentStore;
use crate::types::disk::OpId;
use crate::types::messages::{Fetch, Fetched, ToFanout};
use crate::types::recovery_point::{History, Span, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::VecDeque;

/// Far more fetches than a root has on their way at once. It asks again for whatever is dropped.
const LONGEST_QUEUE: usize = 4096;

#[derive(Default)]
pub(in crate::log) struct Supplier {
    queue: VecDeque<Fetch>,
    /// With the fragment batches that have been read so far.
    current: Option<Fetched>,
    reading: Option<OpId>,
}

impl Supplier {
    /// A spare that has fallen behind skips what others have supplied, since the next fetch may need it.
    pub fn push(&mut self, fetch: Fetch) {
        self.queue.retain(|queued| queued.epochs.last >= fetch.slowest);
        if self.queue.len() < LONGEST_QUEUE {
            self.queue.push_back(fetch);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, hub: NodeId, history: &History, store: &FragmentStore) {
        while self.reading.is_none() {
            let Some(fetched) = self.current.take().or_else(|| self.begin_next()) else { return };
            let rest = unread(&fetched);
            if rest.first > rest.last {
                cx.send_now(hub, ToFanout::Fetched(Box::new(fetched)));
            } else {
                // If it lacks an epoch, it gives no answer.
                self.reading =
                    history.view_span_of(rest.first).and_then(|span| store.read(cx, span.tag, rest));
                self.current = self.reading.map(|_| fetched);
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
        let fetched = self.current.as_mut()?;
        let (rest, found) = (unread(fetched), FragmentStore::batches_in(cx, pages));
        let tag = history.view_span_of(rest.first)?.tag;
        let epochs = (rest.first.0..=rest.last.0).map(Epoch);
        let batches = epochs.map_while(|epoch| found.get(&(history.view_span_of(epoch)?.tag, epoch)));
        fetched.batches.extend(batches.map(|batch| batch.to_vec().into()));
        (unread(fetched) == rest).then_some((tag, rest.first))
    }

    fn begin_next(&mut self) -> Option<Fetched> {
        self.queue.pop_front().map(|fetch| Fetched { fetch, batches: Vec::new() })
    }
}

fn unread(Fetched { fetch, batches }: &Fetched) -> Span {
    Span { first: Epoch(fetch.epochs.first.0 + batches.len() as u64), ..fetch.epochs }
}
