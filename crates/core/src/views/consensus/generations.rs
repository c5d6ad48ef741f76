//! Generations: the order in which processes have held each node's id.
//!
//! Incarnations are random, so of two processes under one id, neither can tell which is the later. The log
//! can.
//!
//! Invariant: a process acts in one generation only. What it remembers, such as being caught up, is true only
//! while no other process has acknowledged anything in its name. `journal/generations.md` has the argument.

use crate::types::membership::Generation;
use crate::types::messages::Generations;
use crate::types::{Incarnation, NodeId};

impl Generations {
    pub fn newest(&self, node: NodeId) -> Generation {
        self.0.get(&node).map_or(Generation(0), |&(generation, _)| generation)
    }

    /// `None` unless that is the last process of the node to be given a voter id.
    pub fn of(&self, node: NodeId, process: Incarnation) -> Option<Generation> {
        self.0.get(&node).filter(|&&(_, newest)| newest == process).map(|&(generation, _)| generation)
    }

    /// A process that only changes its voter id keeps its generation.
    pub fn note_joined(&mut self, node: NodeId, process: Incarnation) {
        if self.of(node, process).is_none() {
            self.0.insert(node, (Generation(self.newest(node).0.saturating_add(1)), process));
        }
    }
}
