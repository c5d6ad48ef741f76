//! The watermark. Every hub tells every hub how many of its cell have synced each round, and each adds up.
//!
//! A hub counts its own cell only as it has told the others, so what one hub finds durable all will.

use crate::Round;
use crate::ledger::message::CellState;
use std::collections::BTreeMap;

pub(super) struct Tally {
    /// k + f.
    pub need: usize,
    /// Every round through this one has that many acknowledgements.
    pub durable: Round,
    /// For later rounds, by cell.
    counts: BTreeMap<Round, Vec<u16>>,
    cells: Vec<CellState>,
    /// All cells as one.
    pub cluster: CellState,
}

impl Tally {
    pub fn new(cells: usize, need: usize) -> Tally {
        let (cells, cluster) = (vec![CellState::default(); cells], CellState::default());
        Tally { need, durable: Round(0), counts: BTreeMap::new(), cells, cluster }
    }

    pub fn add(&mut self, cell: usize, counts: &[(Round, u16)], state: CellState) {
        if std::mem::replace(&mut self.cells[cell], state) != state {
            self.cluster = self.cells.iter().fold(CellState::default(), |all, cell| CellState {
                answering: all.answering.saturating_add(cell.answering),
                needy: all.needy.saturating_add(cell.needy),
                needs: all.needs.max(cell.needs),
                full: all.full || cell.full,
            });
        }
        for &(round, count) in counts.iter().filter(|&&(round, _)| round > self.durable) {
            self.counts.entry(round).or_insert_with(|| vec![0; self.cells.len()])[cell] = count;
        }
        while let Some(entry) = self.counts.first_entry()
            && *entry.key() == self.durable.next()
            && entry.get().iter().map(|&count| usize::from(count)).sum::<usize>() >= self.need
        {
            self.durable = entry.remove_entry().0;
        }
    }

    /// A cell's share of the acknowledgements: if every cell reaches its own, the round is durable.
    pub fn quota(&self, answering: u16) -> u16 {
        let everywhere = usize::from(self.cluster.answering).max(self.need).max(1);
        (self.need * usize::from(answering)).div_ceil(everywhere) as u16
    }
}
