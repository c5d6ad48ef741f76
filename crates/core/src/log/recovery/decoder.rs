//! A hub's share of reading the log back. The root deals it batches of epochs. It decodes all their blocks, merges
//! them as the homes did, and sends each home the updates of its shard.

use super::fetcher::window;
use crate::context::Context;
use crate::log::code::Row;
use crate::log::{block, code};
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
    k: usize,
    /// From the first answer: the blocks of each epoch.
    epochs: Vec<Vec<Block>>,
    /// From each answer: the fragments of all coded blocks.
    rows: Vec<Row>,
}

#[derive(PartialEq)]
enum Block {
    Replicated(Vec<u8>),
    Coded { len: usize },
}

impl Decoder {
    pub fn add(&mut self, view: &View, member: NodeId, Fetched { fetch, batches }: Fetched) {
        let Some(previous) = &view.previous else { return };
        let Ok(index) = previous.members.binary_search_by_key(&member, |member| member.id) else { return };
        let Some(k) = previous.history.view_span_of(fetch.epochs.first).map(|span| span.k) else { return };
        if matches!(self.answers.get(&fetch.number), Some(None)) {
            return;
        }
        let mut bytes = Vec::new();
        let epochs = batches.iter().map(|batch| unpack(batch, k, &mut bytes));
        let Some(epochs) = epochs.collect::<Option<Vec<_>>>() else { return };
        // The root has since given up on these.
        self.answers.retain(|&number, _| fetch.number.saturating_sub(number) as usize <= 4 * window(view));
        let place = self.answers.entry(fetch.number).or_default();
        match place {
            None => *place = Some(Answers { fetch, k, epochs, rows: vec![Row { index, bytes }] }),
            Some(answers)
                if answers.epochs == epochs && answers.rows.iter().all(|row| row.index != index) =>
            {
                answers.rows.push(Row { index, bytes })
            }
            Some(_) => {}
        }
        self.ready
            .extend(place.take_if(|answers| answers.rows.len() == answers.k || answers.is_replicated()));
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View) {
        while let Some(answers) = self.ready.pop_front_if(|_| cx.may_copy()) {
            cx.note_copied(answers.bytes());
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
    fn is_replicated(&self) -> bool {
        self.rows[0].bytes.is_empty()
    }

    fn bytes(&self) -> usize {
        let len = |block: &Block| match block {
            Block::Replicated(bytes) => bytes.len(),
            Block::Coded { len } => *len,
        };
        self.epochs.iter().flatten().map(len).sum()
    }

    /// For each wanted shard, the update of each epoch.
    fn decode(self, view: &View) -> Option<BTreeMap<usize, Vec<ShardUpdate>>> {
        let len_if_coded = |block: &Block| if let Block::Coded { len } = block { Some(*len) } else { None };
        let lens: Vec<usize> = self.epochs.iter().flatten().filter_map(len_if_coded).collect();
        let members = view.previous.as_ref()?.members.len();
        let decoded =
            if lens.is_empty() { Vec::new() } else { code::decode(self.rows, &lens, members).ok()? };
        let (mut decoded, mut updates) = (decoded.into_iter(), BTreeMap::<_, Vec<_>>::new());
        for blocks in self.epochs {
            let wanted = |shard| self.fetch.shards.contains(&shard).then(ShardUpdate::default);
            let mut by_shard: Vec<_> = (0..view.shards.len()).map(wanted).collect();
            for block in blocks {
                let bytes = if let Block::Replicated(bytes) = block { bytes } else { decoded.next()? };
                block::split(&bytes, &mut by_shard)?;
            }
            for (shard, update) in by_shard.into_iter().enumerate() {
                let Some(mut update) = update else { continue };
                block::keep_last_writes(&mut update.writes);
                updates.entry(shard).or_default().push(update);
            }
        }
        Some(updates)
    }
}

/// The blocks in a fragment batch. The fragments of those that are coded go on the end of `row`.
fn unpack(mut batch: &[u8], k: usize, row: &mut Vec<u8>) -> Option<Vec<Block>> {
    let mut blocks = Vec::new();
    while !batch.is_empty() {
        let (len, fragment) = block::unpack(&mut batch, k)?;
        if code::is_replicated(len, k) {
            blocks.push(Block::Replicated(fragment.to_vec()));
        } else {
            row.extend_from_slice(fragment);
            blocks.push(Block::Coded { len });
        }
    }
    Some(blocks)
}
