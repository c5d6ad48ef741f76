//! Runs that wait to start, oldest transaction first.
//!
//! They mostly come in that order and leave at once, and then touch one cache line. The rest go in a tree.

use super::Demand;
use harbor_core::client::RunId;
use std::collections::{BTreeMap, VecDeque};

/// So many are cheap to shift.
const MOST_IN_FRONT: usize = 32;

#[derive(Default)]
pub(super) struct StartQueue {
    /// Sorted.
    front: VecDeque<(RunId, Demand)>,
    /// Those that came while the front was full.
    rest: BTreeMap<RunId, Demand>,
}

impl StartQueue {
    pub fn insert(&mut self, run: RunId, demand: Demand) {
        if self.front.len() < MOST_IN_FRONT && self.front.back().is_none_or(|last| last.0 < run) {
            self.front.push_back((run, demand));
        } else {
            self.insert_anywhere(run, demand);
        }
    }

    #[inline(never)]
    fn insert_anywhere(&mut self, run: RunId, demand: Demand) {
        match self.front.len() < MOST_IN_FRONT {
            true => self.front.insert(self.front.partition_point(|other| other.0 < run), (run, demand)),
            false => _ = self.rest.insert(run, demand),
        }
    }

    #[inline]
    pub fn first(&self) -> Option<(RunId, Demand)> {
        if self.rest.is_empty() { self.front.front().copied() } else { self.first_of_both() }
    }

    #[inline(never)]
    fn first_of_both(&self) -> Option<(RunId, Demand)> {
        let rest = self.rest.first_key_value().map(|(&run, &demand)| (run, demand));
        self.front.front().copied().into_iter().chain(rest).min_by_key(|&(run, _)| run)
    }

    /// Returns whether it was here.
    pub fn remove(&mut self, run: RunId) -> bool {
        self.front.pop_front_if(|first| first.0 == run).is_some() || self.remove_anywhere(run)
    }

    #[inline(never)]
    fn remove_anywhere(&mut self, run: RunId) -> bool {
        match self.front.binary_search_by_key(&run, |other| other.0) {
            Ok(place) => self.front.remove(place).is_some(),
            Err(_) => self.rest.remove(&run).is_some(),
        }
    }

    pub fn len(&self) -> usize {
        self.front.len() + self.rest.len()
    }
}
