//! Strict serializability: "must come before", by data and by real time, has no cycle.

use std::collections::HashMap;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};

use super::effects::Effects;
use super::{Promise, Violation};
use crate::history::TxnId;

/// A vertex is a transaction, or else an instant.
struct Precedence {
    graph: DiGraph<Option<TxnId>, ()>,
    vertices: HashMap<TxnId, NodeIndex>,
}

pub fn find_cycle(effects: &Effects) -> Option<Violation> {
    let mut graph = DiGraph::new();
    let applied = effects.txns.iter().filter(|(_, fate)| fate.took_effect());
    let vertices = applied.map(|(&id, _)| (id, graph.add_node(Some(id)))).collect();
    let mut precedence = Precedence { graph, vertices };
    precedence.add_writes(effects);
    precedence.add_reads(effects);
    precedence.add_real_time(effects);

    let describe = |id: &TxnId| match effects.txns[id].acknowledged {
        Some(request) => format!("\n  {request:?}"),
        None => format!("\n  in doubt: {:?}", effects.txns[id].txn),
    };
    let cycle: String = precedence.cycle()?.iter().map(describe).collect();
    Some(Promise::StrictlySerializable.broken(format!("each must precede the next, in a circle:{cycle}")))
}

impl Precedence {
    fn add(&mut self, earlier: TxnId, later: TxnId) {
        self.graph.add_edge(self.vertices[&earlier], self.vertices[&later], ());
    }

    fn add_writes(&mut self, effects: &Effects) {
        for list in effects.lists.values() {
            list.order.windows(2).for_each(|pair| self.add(pair[0], pair[1]));
            if let Some(&last) = list.order.last() {
                list.unread.iter().for_each(|&later| self.add(last, later));
            }
        }
    }

    /// A read comes after the last append that it saw, and before those that it did not.
    fn add_reads(&mut self, effects: &Effects) {
        for (&reader, fate) in &effects.txns {
            for (key, read) in fate.reads() {
                if let Some(&writer) = read.last() {
                    self.add(writer, reader);
                }
                let list = &effects.lists[&key];
                let missed = list.order.get(read.len()).map_or(&list.unread[..], std::slice::from_ref);
                missed
                    .iter()
                    .filter(|&&writer| writer != reader)
                    .for_each(|&writer| self.add(reader, writer));
            }
        }
    }

    /// A chain of instants, one for each acknowledgement, keeps the edges linear in number.
    fn add_real_time(&mut self, effects: &Effects) {
        let acknowledged = effects.txns.values().filter_map(|fate| fate.acknowledged);
        let mut instants: Vec<_> = acknowledged
            .map(|request| {
                let instant = self.graph.add_node(None);
                self.graph.add_edge(self.vertices[&request.txn.id], instant, ());
                (request.answered, instant)
            })
            .collect();
        instants.sort_unstable();
        for pair in instants.windows(2) {
            self.graph.add_edge(pair[0].1, pair[1].1, ());
        }
        for (id, &vertex) in &self.vertices {
            let before = instants.partition_point(|&(at, _)| Some(at) < effects.txns[id].sent);
            if let Some(&(_, instant)) = instants[..before].last() {
                self.graph.add_edge(instant, vertex, ());
            }
        }
    }

    /// The transactions of a short cycle, if there is any cycle.
    fn cycle(&self) -> Option<Vec<TxnId>> {
        let graph = &self.graph;
        let is_knot = |part: &Vec<NodeIndex>| part.len() > 1 || graph.contains_edge(part[0], part[0]);
        let knot = kosaraju_scc(graph).into_iter().find(is_knot)?;
        let start =
            knot.into_iter().find(|&vertex| graph[vertex].is_some()).expect("time alone has no cycle");
        let closes = |vertex| graph.contains_edge(vertex, start);
        let (_, path) = astar(graph, start, closes, |_| 1, |_| 0).expect("a knot's vertex is on a cycle");
        Some(path.into_iter().filter_map(|vertex| graph[vertex]).collect())
    }
}
