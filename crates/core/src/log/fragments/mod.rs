//! From members' fragment batches back to the blocks that they were made of.
//!
//! Invariant: a block that was sealed is handed on only if its seal holds. If it does not, other members' fragments are
//! tried. Once some rebuild that epoch, coding it again shows whose were wrong.

mod unsealed;

pub(super) use unsealed::witnesses;

use super::block;
use super::code::{self, Row};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Epoch, NodeId};
use std::ops::Range;

/// How many choices of members are drawn, for when several are wrong.
const DRAWS: usize = 256;

/// What some members hold of the same epochs.
pub(super) struct Fragments {
    first: Epoch,
    epochs: usize,
    /// Their code: any k of so many members.
    k: usize,
    coded_for: usize,
    are_sealed: bool,
    shares: Vec<Share>,
    /// The place of an epoch that the first k shares do not rebuild, and how many other choices have failed.
    search: Option<(usize, usize)>,
    /// For [`unsealed`] blocks: how many shares there can be, and how many there were at the last attempt.
    pub holders: usize,
    heard: usize,
}

/// One member's batch of each epoch.
struct Share {
    member: NodeId,
    index: usize,
    batches: Vec<Vec<u8>>,
}

pub(super) type Blocks = Vec<Vec<u8>>;

pub(super) enum Decoding {
    /// The blocks of each epoch.
    Done(Vec<Blocks>),
    /// With the batches that this attempt has proved wrong.
    Failed(Vec<(NodeId, Epoch)>),
}

#[derive(PartialEq)]
enum Block<'a> {
    Replicated(&'a [u8]),
    Coded { len: usize },
}

impl Fragments {
    /// One member's batch of each epoch from `first` on, all in one view span of `point`.
    pub fn of(
        point: &RecoveryPoint,
        member: NodeId,
        first: Epoch,
        batches: Vec<Vec<u8>>,
    ) -> Option<Fragments> {
        Some(Fragments {
            first,
            epochs: batches.len(),
            k: point.history.view_span_of(first)?.k,
            coded_for: point.coded_for(first),
            are_sealed: point.history.format >= block::SEALED_FROM,
            shares: vec![Share { member, index: point.place_of(member, first)?, batches }],
            search: None,
            holders: usize::MAX,
            heard: 0,
        })
    }

    /// Takes other members' fragments of the same epochs.
    pub fn add(&mut self, other: Fragments) {
        for share in other.shares {
            let is_new = self.shares.iter().all(|known| known.index != share.index);
            if is_new && (self.first, self.epochs) == (other.first, other.epochs) {
                self.shares.push(share);
                self.search = self.search.map(|(place, _)| (place, 0));
            }
        }
    }

    /// Whether there is a choice of members that [`Fragments::decode`] has yet to try.
    pub fn may_decode(&self) -> bool {
        match self.search {
            _ if self.shares.is_empty() => false,
            _ if self.needs_witnesses() => self.has_witnesses(),
            None => self.shares.len() >= self.k || !self.is_coded(),
            Some((_, tried)) => tried < self.choices(),
        }
    }

    /// No other member has these epochs.
    pub fn close(&mut self) {
        (self.holders, self.heard) = (self.shares.len(), 0);
    }

    fn is_coded(&self) -> bool {
        self.shares[0].batches.iter().any(|batch| block::coded_lens(batch, self.k).next().is_some())
    }

    fn needs_witnesses(&self) -> bool {
        !self.are_sealed && self.is_coded()
    }

    /// About how much the next attempt decodes.
    pub fn bytes(&self) -> usize {
        let batches = self.shares.first().map_or(&[][..], |share| &share.batches[self.places()]);
        let coded = batches.iter().flat_map(|batch| block::coded_lens(batch, self.k));
        coded.sum::<usize>().max(batches.iter().map(Vec::len).sum())
    }

    /// One attempt, of no more than one decoding. Call it only if it [may](Fragments::may_decode).
    pub fn decode(&mut self) -> Decoding {
        if self.needs_witnesses() {
            return self.decode_unsealed();
        }
        match (self.rebuild(&self.choose(self.search.map(|(_, tried)| tried)), self.places()), self.search) {
            (Ok(mut epochs), None) => {
                epochs.iter_mut().flatten().filter(|_| self.are_sealed).for_each(block::unseal);
                return Decoding::Done(epochs);
            }
            (Ok(epochs), Some((place, _))) => return Decoding::Failed(self.drop_wrong(place, &epochs[0])),
            (Err(place), None) => self.search = Some((place, 0)),
            (Err(place), Some((_, tried))) => self.search = Some((place, tried + 1)),
        }
        Decoding::Failed(Vec::new())
    }

    /// Those of the epochs that the next attempt is for.
    fn places(&self) -> Range<usize> {
        self.search.map_or(0..self.epochs, |(place, _)| place..place + 1)
    }

    fn epoch_at(&self, place: usize) -> Epoch {
        Epoch(self.first.0 + place as u64)
    }

    fn spares(&self) -> usize {
        self.shares.len().saturating_sub(self.k)
    }

    /// So many choices leave out each member once, which is enough if only one is wrong.
    fn turns(&self) -> usize {
        self.shares.len().div_ceil(self.spares().max(1))
    }

    fn choices(&self) -> usize {
        self.turns() + if self.spares() > 1 { DRAWS } else { 0 }
    }

    fn choose(&self, tried: Option<usize>) -> Vec<&Share> {
        let mut shares = Vec::from_iter(&self.shares);
        match tried {
            None => {}
            Some(tried) if tried < self.turns() => {
                shares.rotate_left((tried + 1) * self.spares().max(1) % self.shares.len())
            }
            Some(tried) => fastrand::Rng::with_seed(tried as u64).shuffle(&mut shares),
        }
        shares.truncate(self.k);
        shares
    }

    /// The blocks, with their seals. Or else the place of an epoch that these shares do not rebuild.
    fn rebuild(&self, shares: &[&Share], places: Range<usize>) -> Result<Vec<Blocks>, usize> {
        let mut rows =
            Vec::from_iter(shares.iter().map(|share| Row { index: share.index, bytes: Vec::new() }));
        let (mut epochs, mut lens) = (Vec::new(), Vec::new());
        for place in places.clone() {
            let mut unpacked = shares
                .iter()
                .zip(&mut rows)
                .map(|(it, row)| unpack(&it.batches[place], self.k, &mut row.bytes));
            let blocks = unpacked.next().flatten();
            lens.extend(block::coded_lens(&shares[0].batches[place], self.k));
            let agree = unpacked.all(|other| other == blocks) && (lens.is_empty() || shares.len() == self.k);
            epochs.push(blocks.filter(|_| agree).ok_or(place)?);
        }
        let decoded =
            if lens.is_empty() { Ok(Vec::new()) } else { code::decode(rows, &lens, self.coded_for) };
        let mut decoded = decoded.unwrap_or_default().into_iter();
        let checked = places.zip(epochs).map(|(place, blocks)| {
            let blocks = blocks.into_iter().map(|block| {
                let bytes =
                    if let Block::Replicated(it) = block { Some(it.to_vec()) } else { decoded.next() };
                bytes.filter(|bytes| !self.are_sealed || block::seal_holds(bytes, self.epoch_at(place)))
            });
            blocks.collect::<Option<_>>().ok_or(place)
        });
        checked.collect()
    }

    /// Each member's.
    fn batches_of(&self, blocks: &Blocks) -> Vec<Vec<u8>> {
        let mut batches = vec![Vec::new(); self.coded_for];
        for block in blocks {
            for (batch, fragment) in batches.iter_mut().zip(code::encode(block, self.k, self.coded_for)) {
                block::pack(batch, block.len(), &fragment);
            }
        }
        batches
    }

    /// Drops each share whose batch is not what these blocks make. Without a seal, nothing proves which side is wrong.
    fn drop_wrong(&mut self, place: usize, blocks: &Blocks) -> Vec<(NodeId, Epoch)> {
        let batches = self.batches_of(blocks);
        self.search = None;
        let (epoch, is_proof) =
            (self.epoch_at(place), self.are_sealed && blocks.iter().any(|it| !it.is_empty()));
        let wrong = self.shares.extract_if(.., |share| share.batches[place] != batches[share.index]);
        wrong.filter(|_| is_proof).map(|share| (share.member, epoch)).collect()
    }
}

/// The blocks in a fragment batch. The fragments of those that are coded go on the end of `row`.
fn unpack<'a>(mut batch: &'a [u8], k: usize, row: &mut Vec<u8>) -> Option<Vec<Block<'a>>> {
    let mut blocks = Vec::new();
    while !batch.is_empty() {
        let (len, fragment) = block::unpack(&mut batch, k)?;
        if code::is_replicated(len, k) {
            blocks.push(Block::Replicated(fragment));
        } else {
            row.extend_from_slice(fragment);
            blocks.push(Block::Coded { len });
        }
    }
    Some(blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_fragments_are_passed_over_and_only_their_members_are_named() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, n, wrong) in [(1, 3, 1), (2, 7, 1), (2, 7, 3), (4, 15, 7), (40, 160, 2)] {
            let epochs = [[0, 30, 1000], [9000, 0, 5]]
                .map(|lens| lens.map(|len| Vec::from_iter((0..len).map(|_| rng.u8(..)))).to_vec());
            let mut members = (0..n).map(|index| {
                let mut batches = vec![Vec::new(); 2];
                for (place, mut block) in
                    (0..2).flat_map(|it| epochs[it].iter().map(move |b| (it, b.clone())))
                {
                    block::seal(&mut block, Epoch(7 + place as u64));
                    block::pack(&mut batches[place], block.len(), &code::encode(&block, k, n)[index]);
                }
                batches[1][10 + index] ^= u8::from(index < wrong);
                let shares = vec![Share { member: NodeId(index as u16), index, batches }];
                Fragments {
                    first: Epoch(7),
                    epochs: 2,
                    k,
                    coded_for: n,
                    are_sealed: true,
                    shares,
                    search: None,
                    holders: n,
                    heard: 0,
                }
            });
            let (mut fragments, mut named) = (members.next().unwrap(), Vec::new());
            let decoded = loop {
                match fragments.may_decode().then(|| fragments.decode()) {
                    None => fragments.add(members.next().expect("enough are right")),
                    Some(Decoding::Failed(more)) => named.extend(more),
                    Some(Decoding::Done(decoded)) => break decoded,
                }
            };
            assert!(decoded == epochs, "{k} of {n}");
            assert_eq!(named, Vec::from_iter((0..wrong).map(|index| (NodeId(index as u16), Epoch(8)))));
        }
    }
}
