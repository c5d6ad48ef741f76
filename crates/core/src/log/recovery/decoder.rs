//! A hub's share of reading the log back. The root deals it batches of epochs. It decodes all their blocks, merges
//! them as the homes did, and sends each home the updates of its shard.

use super::fetcher::window;
use crate::context::Context;
use crate::log::block;
use crate::log::fragments::{Blocks, Decoding, Fragments};
use crate::log::hub_of;
use crate::types::messages::{Complaint, Fetch, Fetched, ShardUpdate, ToFanout, ToLoader, ToRoot};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, wire};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(in crate::log) struct Decoder {
    /// By the fetch's number. `None` once they are decoded.
    answers: BTreeMap<u32, Option<Answers>>,
    /// The numbers of those that may be decoded now.
    ready: VecDeque<u32>,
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
        let batches = batches.into_iter().map(|batch| batch.into_vec()).collect();
        let Some(mut fragments) = Fragments::of(previous, member, fetch.epochs.first, batches) else {
            return;
        };
        fragments.holders = fetch.readers;
        // The root has since given up on these.
        self.answers.retain(|&number, _| fetch.number.saturating_sub(number) as usize <= 4 * window(view));
        let (number, place) = (fetch.number, self.answers.entry(fetch.number).or_default());
        match place {
            None => *place = Some(Answers { fetch, fragments }),
            Some(answers) => answers.fragments.add(fragments),
        }
        if place.as_ref().is_some_and(|answers| answers.fragments.may_decode())
            && !self.ready.contains(&number)
        {
            self.ready.push_back(number);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View) {
        while let Some(number) = self.ready.pop_front_if(|_| cx.may_copy()) {
            let Some(Some(Answers { fetch, fragments })) = self.answers.get_mut(&number) else { continue };
            cx.note_copied(fragments.bytes());
            match fragments.decode() {
                Decoding::Done(epochs) => {
                    match split(view, fetch, epochs) {
                        Some(by_shard) => by_shard.into_iter().for_each(|(shard, updates)| {
                            send_updates(cx, view, shard, fetch.epochs.first, updates)
                        }),
                        None => cx.complain(Complaint::Stalled),
                    }
                    self.answers.insert(number, None);
                }
                Decoding::Failed(wrong) => {
                    for (member, epoch) in wrong {
                        cx.send_now(hub_of(view, member), ToFanout::Refute(member, epoch));
                    }
                    match fragments.may_decode() {
                        true => self.ready.push_back(number),
                        false => cx.send_now(view.root, ToRoot::Undecodable(number)),
                    }
                }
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

/// For each shard that the fetch is for, the update of each epoch.
fn split(view: &View, fetch: &Fetch, epochs: Vec<Blocks>) -> Option<BTreeMap<usize, Vec<ShardUpdate>>> {
    let mut updates = BTreeMap::<_, Vec<_>>::new();
    for blocks in epochs {
        let wanted = |shard| fetch.shards.contains(&shard).then(ShardUpdate::default);
        let mut by_shard: Vec<_> = (0..view.shards.len()).map(wanted).collect();
        block::merge(blocks, view.previous.as_ref()?.history.format, &mut by_shard)?;
        for (shard, update) in by_shard.into_iter().enumerate() {
            let Some(update) = update else { continue };
            updates.entry(shard).or_default().push(update);
        }
    }
    Some(updates)
}
