//! Coded blocks of formats 26 to 29. They have no seal, and their records no address, so a member may supply a
//! neighbour's fragment for its own. Only other members' fragments can show that.
//!
//! At most f members are wrong. So blocks with which k + f agree are right. If fewer hold them, all of those are heard,
//! and just one reading must account for what each has supplied.

use super::{Blocks, Decoding, Fragments};
use crate::types::quorum::largest_minority;

enum Support {
    Proven,
    /// No more than f shares differ, and each is what another member should hold.
    Possible,
    Refuted,
}

impl Fragments {
    pub(super) fn has_witnesses(&self) -> bool {
        self.shares.len() >= witnesses(self.k, self.coded_for, self.holders) && self.shares.len() > self.heard
    }

    pub(super) fn decode_unsealed(&mut self) -> Decoding {
        self.heard = self.shares.len();
        let mut likely = self.rebuild(&self.choose(None), 0..self.epochs).unwrap_or_default().into_iter();
        let epochs = (0..self.epochs).map(|place| self.settle(place, likely.next()));
        epochs.collect::<Option<_>>().map_or(Decoding::Failed(Vec::new()), Decoding::Done)
    }

    fn settle(&self, place: usize, likely: Option<Blocks>) -> Option<Blocks> {
        let others = (0..self.choices())
            .filter_map(|it| self.rebuild(&self.choose(Some(it)), place..place + 1).ok()?.pop());
        let mut possible = Vec::new();
        for blocks in likely.into_iter().chain(others) {
            match self.support(place, &blocks) {
                Support::Proven => return Some(blocks),
                Support::Possible if self.shares.len() < self.holders => return None,
                Support::Possible if !possible.contains(&blocks) => possible.push(blocks),
                Support::Possible | Support::Refuted => {}
            }
        }
        possible.pop().filter(|_| possible.is_empty())
    }

    fn support(&self, place: usize, blocks: &Blocks) -> Support {
        let batches = self.batches_of(blocks);
        let mut wrong = self.shares.iter().filter(|share| share.batches[place] != batches[share.index]);
        let count = wrong.clone().count();
        if self.shares.len() - count >= witnesses(self.k, self.coded_for, self.holders) {
            Support::Proven
        } else if count <= largest_minority(self.coded_for)
            && wrong.all(|it| batches.contains(&it.batches[place]))
        {
            Support::Possible
        } else {
            Support::Refuted
        }
    }
}

/// How many members prove a block by agreeing, if so many `holders` have its epoch.
pub(in crate::log) fn witnesses(k: usize, coded_for: usize, holders: usize) -> usize {
    (k + largest_minority(coded_for)).min(holders).max(k)
}

#[cfg(test)]
mod tests {
    use super::super::Share;
    use super::*;
    use crate::types::{Epoch, NodeId};

    /// Each pair is a member that answers, and the member whose fragment it has.
    fn decoded(k: usize, n: usize, block: &[u8], answers: &[(usize, usize)]) -> Option<Vec<Blocks>> {
        let with = |shares| Fragments {
            first: Epoch(1),
            epochs: 1,
            k,
            coded_for: n,
            are_sealed: false,
            shares,
            search: None,
            holders: answers.len(),
            heard: 0,
        };
        let mut fragments = with(Vec::new());
        let batches = fragments.batches_of(&vec![block.to_vec()]);
        answers.iter().find_map(|&(index, owner)| {
            let (member, batches) = (NodeId(index as u16), vec![batches[owner].clone()]);
            fragments.add(with(vec![Share { member, index, batches }]));
            match fragments.may_decode().then(|| fragments.decode())? {
                Decoding::Done(epochs) => Some(epochs),
                Decoding::Failed(_) => None,
            }
        })
    }

    #[test]
    fn a_neighbours_fragment_changes_no_unsealed_block() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, n) in [(2, 4), (2, 5), (2, 7), (3, 7), (4, 15)].repeat(12) {
            let block = Vec::from_iter((0..rng.usize(65..1500)).map(|_| rng.u8(..)));
            let mut answers = Vec::from_iter((0..n).map(|member| (member, member)));
            rng.shuffle(&mut answers);
            let wrong = rng.usize(..=largest_minority(n));
            let emptied = rng.usize(..=largest_minority(n) - wrong);
            answers.truncate(rng.usize(k + n / 2..=n) - emptied);
            answers[..wrong].iter_mut().for_each(|(_, owner)| *owner = rng.usize(..n));
            rng.shuffle(&mut answers);
            match decoded(k, n, &block, &answers) {
                Some(epochs) => assert!(epochs == [[block]], "{k} of {n}: {answers:?}"),
                None => assert!(wrong > 0 && answers.len() - wrong < k + largest_minority(n), "{answers:?}"),
            }
        }
    }
}
