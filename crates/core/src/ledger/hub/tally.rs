//! The watermark. Every hub says how many of its cell have synced each round, and *tellers* add up.
//!
//! Among a few hubs each is its own teller. Among many that would take a packet from each to each, so a site has one,
//! which passes the sum on.
//!
//! A hub counts its own cell only as it has told the tellers, and tells them all alike, so what one finds durable all will.

use crate::io::Io;
use crate::ledger::message::{CellState, ToHub};
use crate::views::{Cell, View};
use crate::{NodeId, Round};
use std::collections::BTreeMap;

const FEW_HUBS: usize = 9;

pub(super) struct Tally {
    /// k + f.
    pub need: usize,
    /// Every round through this one has that many acknowledgements.
    pub durable: Round,
    /// For later rounds, by cell. Only a teller has these, and the cells' states.
    counts: BTreeMap<Round, Vec<u16>>,
    cells: Vec<CellState>,
    /// All cells as one.
    pub cluster: CellState,
    tellers: Vec<NodeId>,
    own_teller: NodeId,
    /// The other hubs whose teller this one is.
    listeners: Vec<NodeId>,
}

impl Tally {
    pub fn new(view: &View, own: &Cell, need: usize) -> Tally {
        let teller_of = |cell: &Cell| {
            let first_in_site = view.cells.iter().find(|other| other.site == cell.site);
            first_in_site.filter(|_| view.cells.len() > FEW_HUBS).unwrap_or(cell).hub
        };
        let hubs = |chosen: &dyn Fn(&Cell) -> bool| {
            view.cells.iter().filter(|cell| chosen(cell)).map(|cell| cell.hub).collect()
        };
        Tally {
            need,
            durable: Round(0),
            counts: BTreeMap::new(),
            cells: vec![CellState::default(); view.cells.len()],
            cluster: CellState::default(),
            tellers: hubs(&|cell| teller_of(cell) == cell.hub),
            own_teller: teller_of(own),
            listeners: hubs(&|cell| teller_of(cell) == own.hub && cell.hub != own.hub),
        }
    }

    pub fn tell(&self, io: &mut Io, counts: &[(Round, u16)], state: CellState) {
        for &teller in &self.tellers {
            io.send_now(teller, ToHub::Counts(counts.to_vec(), state));
        }
    }

    /// As a teller.
    pub fn take_counts(
        &mut self,
        io: &mut Io,
        view: &View,
        from: NodeId,
        counts: &[(Round, u16)],
        state: CellState,
    ) {
        let Some(cell) = view.cells.iter().position(|cell| cell.hub == from) else { return };
        let before = (self.durable, self.cluster);
        self.add(cell, counts, state);
        if (self.durable, self.cluster) == before {
            return;
        }
        for &hub in &self.listeners {
            io.send_now(hub, ToHub::Sum(self.durable, self.cluster));
        }
    }

    /// A teller may not yet know where this view's log begins, and so be behind.
    pub fn take_sum(&mut self, from: NodeId, durable: Round, cluster: CellState) {
        if from == self.own_teller {
            (self.durable, self.cluster) = (self.durable.max(durable), cluster);
        }
    }

    fn add(&mut self, cell: usize, counts: &[(Round, u16)], state: CellState) {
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
