//! A hub's share of reading the log back. The root deals it batches of epochs. It decodes all their blocks, merges
//! them as the homes did, and sends each home the updates of its shard.

use super::fetcher::window;
use crate::context::Context;
use crate::log::block;
use crate::log::fragments::Fragments;
use crate::types::messages::{Complaint, Fetch, Fetched, ShardUpdate, ToLoader};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, wire};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(in crate::log) struct Decoder {
    /// By the fetch's number. `None` once enough have come.
    answers: BTreeMap<u32, Option<Answers>>,
    ready: VecDeque<Answers>,
}

struct Answers {
    fetch: Fetch,
    fragments: Fragments,
}

impl Decoder {
    pub fn add(&mut self, view: &View, member: NodeId, Fetched { fetch, batches }: Fetched) {
        let Some(previous) = &view.previous else { return };
        if matches!(self.answers.get(&fetch.number), Some(None)) {
            return;
        }
        let batches = batches.iter().map(|batch| &batch[..]);
        let Some(fragments) = Fragments::of(previous, member, fetch.epochs.first, batches) else { return };
        // The root has since given up on these.
        self.answers.retain(|&number, _| fetch.number.saturating_sub(number) as usize <= 4 * window(view));
        let place = self.answers.entry(fetch.number).or_default();
        match place {
            None => *place = Some(Answers { fetch, fragments }),
            Some(answers) => answers.fragments.add(fragments),
        }
        self.ready.extend(place.take_if(|answers| answers.fragments.are_enough()));
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View) {
        while let Some(answers) = self.ready.pop_front_if(|_| cx.may_copy()) {
            cx.note_copied(answers.fragments.bytes());
            let first = answers.fetch.epochs.first;
            match answers.decode(view) {
                Some(by_shard) => by_shard
                    .into_iter()
                    .for_each(|(shard, updates)| send_updates(cx, view, shard, first, updates)),
                // The fragments passed their checksums, and yet do not add up.
                None => cx.complain(Complaint::Stalled),
            }
        }
    }
}

/// A message that is longer than a packet would be copied three times more.
fn send_updates(
    cx: &mut Context,
    view: &View,
    shard: usize,
    mut first: Epoch,
    mut updates: Vec<ShardUpdate>,
) {
    while !updates.is_empty() {
        let mut bytes = 0;
        let fitting = updates.iter().take_while(|update| {
            bytes += wire::size(update);
            bytes < cx.settings.limits.packet_bytes() / 2
        });
        let rest = updates.split_off(fitting.count().max(1));
        let next = Epoch(first.0.saturating_add(updates.len() as u64));
        cx.send_now(view.shards[shard].home, ToLoader::Updates { shard: shard as u16, first, updates });
        (first, updates) = (next, rest);
    }
}

impl Answers {
    /// For each wanted shard, the update of each epoch.
    fn decode(self, view: &View) -> Option<BTreeMap<usize, Vec<ShardUpdate>>> {
        let mut updates = BTreeMap::<_, Vec<_>>::new();
        for blocks in self.fragments.decode()? {
            let wanted = |shard| self.fetch.shards.contains(&shard).then(ShardUpdate::default);
            let mut by_shard: Vec<_> = (0..view.shards.len()).map(wanted).collect();
            block::merge(blocks, &mut by_shard)?;
            for (shard, update) in by_shard.into_iter().enumerate() {
                let Some(update) = update else { continue };
                updates.entry(shard).or_default().push(update);
            }
        }
        Some(updates)
    }
}
