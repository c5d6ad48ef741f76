//! Where each shard of a new view can be copied from. Any table of the log will do, whatever number of shards it was made for.

use crate::log::objects::overlapping;
use crate::types::messages::{RecoveryReport, TableId};
use crate::types::view::View;
use crate::types::{Epoch, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// Of each table that was reported: how far the best has come, and who has that.
pub(super) struct BestTables(BTreeMap<TableId, (Epoch, NodeId)>);

impl BestTables {
    pub fn among(view: &View, reports: &BTreeMap<NodeId, RecoveryReport>) -> BestTables {
        let mut tables = BTreeMap::new();
        // Among equals, prefer a role holder: its link cannot fail without the view ending.
        let rank = |(through, member)| (through, view.needs(member));
        for (&member, report) in reports {
            for &(table, through) in report.tables.iter().filter(|((shard, shards), _)| shard < shards) {
                let best = tables.entry(table).or_insert((through, member));
                if rank(*best) < rank((through, member)) {
                    *best = (through, member);
                }
            }
        }
        BestTables(tables)
    }

    /// A table is as of an epoch that is durable.
    pub fn durable(&self) -> Epoch {
        self.0.values().map(|&(through, _)| through).max().unwrap_or_default()
    }

    /// As [`Plan::sources`](crate::types::messages::Plan::sources).
    pub fn sources(&self, view: &View, log_start: Epoch) -> Vec<Option<Vec<(TableId, NodeId)>>> {
        let shards = view.shards.len();
        let counts = BTreeSet::from_iter(self.0.keys().map(|&(_, count)| (count != shards, count)));
        let source = |table| {
            let &(through, member) = self.0.get(&table)?;
            (through.next() >= log_start).then_some((table, member))
        };
        let of_count =
            |shard, count| overlapping(shard, shards, count).map(|old| source((old, count))).collect();
        (0..shards).map(|shard| counts.iter().find_map(|&(_, count)| of_count(shard, count))).collect()
    }
}
