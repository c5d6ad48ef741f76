//! The watermark. Every epoch through it is durable. Every hub says how many of its cell have synced each
//! epoch, and *aggregators* add up.
//!
//! A hub tells all aggregators the same, and itself counts only what it has told them. So whatever one finds
//! durable, all will.

use super::aggregators::Aggregators;
use crate::context::Context;
use crate::types::messages::{CellState, Shortage, ToFanout, TrimStep};
use crate::types::view::{Cell, View};
use crate::types::{Epoch, NodeId};
use std::collections::BTreeMap;

pub(super) struct Quorum {
    /// The write quorum.
    pub need: usize,
    /// Whether an epoch waits for one more, if that answers.
    wants_spare_disk: bool,
    majority: usize,
    /// Every epoch through this one has that many acknowledgements.
    pub durable: Epoch,
    /// For later epochs, by cell. Only an aggregator has these, and the cells' states.
    counts: BTreeMap<Epoch, Vec<u16>>,
    cells: Vec<CellState>,
    /// The sum of all cells' states.
    pub cluster: CellState,
    aggregators: Aggregators,
}

impl Quorum {
    pub fn new(view: &View, own: &Cell, need: usize) -> Quorum {
        Quorum {
            need,
            wants_spare_disk: false,
            majority: view.members.len() / 2 + 1,
            durable: Epoch(0),
            counts: BTreeMap::new(),
            cells: vec![CellState::default(); view.cells.len()],
            cluster: CellState::default(),
            aggregators: Aggregators::new(view, own),
        }
    }

    pub fn tell(&self, cx: &mut Context, counts: &[(Epoch, u16)], state: CellState) {
        for &aggregator in &self.aggregators.all {
            cx.send_now(aggregator, ToFanout::Counts(counts.to_vec(), state));
        }
    }

    /// Takes one cell's counts. Only an aggregator is sent them.
    pub fn take_counts(
        &mut self,
        cx: &mut Context,
        view: &View,
        from: NodeId,
        counts: &[(Epoch, u16)],
        state: CellState,
    ) {
        let Some(cell) = view.cell_of_hub(from) else { return };
        let before = (self.durable, self.cluster);
        self.add(cell, counts, state);
        self.advance(cx, before);
    }

    pub fn ask_spare_disk(&mut self, cx: &mut Context, is_wanted: bool) {
        self.wants_spare_disk = is_wanted;
        self.advance(cx, (self.durable, self.cluster));
    }

    /// Tells the other hubs if anything is not as `before`.
    fn advance(&mut self, cx: &mut Context, before: (Epoch, CellState)) {
        let need =
            self.need + usize::from(self.wants_spare_disk && usize::from(self.cluster.answering) > self.need);
        while let Some(entry) = self.counts.first_entry()
            && *entry.key() == self.durable.next()
            && entry.get().iter().map(|&count| usize::from(count)).sum::<usize>() >= need
        {
            self.durable = entry.remove_entry().0;
        }
        if (self.durable, self.cluster) == before {
            return;
        }
        for &hub in &self.aggregators.listeners {
            cx.send_now(hub, ToFanout::Sum(self.durable, self.cluster));
        }
    }

    /// An aggregator may not yet know where this view's log begins, and so be behind.
    pub fn take_sum(&mut self, from: NodeId, durable: Epoch, cluster: CellState) {
        if from == self.aggregators.own {
            (self.durable, self.cluster) = (self.durable.max(durable), cluster);
        }
    }

    fn add(&mut self, cell: usize, counts: &[(Epoch, u16)], state: CellState) {
        if std::mem::replace(&mut self.cells[cell], state) != state {
            self.cluster = self.cells.iter().fold(CellState::default(), |all, cell| CellState {
                answering: all.answering.saturating_add(cell.answering),
                in_stores: all.in_stores.saturating_add(cell.in_stores),
                needy: all.needy.saturating_add(cell.needy),
                needs: all.needs.max(cell.needs),
                trims_to: all.trims_to.max(cell.trims_to),
                step: all.step.into_iter().chain(cell.step).reduce(TrimStep::and),
                shortage: all.shortage.into_iter().chain(cell.shortage).reduce(Shortage::and),
                memory: all.memory.and(cell.memory),
            });
        }
        for &(epoch, count) in counts.iter().filter(|&&(epoch, _)| epoch > self.durable) {
            self.counts.entry(epoch).or_insert_with(|| vec![0; self.cells.len()])[cell] = count;
        }
    }

    /// What a cell counts for, if so many of its members have an epoch. Those that have been `heard` speak for some that
    /// have not, but only for so many that any quorum has a majority that was heard.
    pub fn count_for(&self, heard: u16, unheard: u16) -> u16 {
        let most = usize::from(heard) * self.need.max(self.majority) / self.majority;
        most.min(usize::from(heard + unheard)) as u16
    }

    /// A cell's share of the acknowledgements: if every cell reaches its own, the epoch is durable.
    pub fn quota(&self, answering: u16) -> u16 {
        let everywhere = usize::from(self.cluster.answering).max(self.need).max(1);
        (self.need * usize::from(answering)).div_ceil(everywhere) as u16
    }
}
