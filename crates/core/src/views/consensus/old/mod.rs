//! Reads the Raft files of formats 26 to 28.
//!
//! No process of those formats runs beside this one, so their groups are dead: such a log only ever serves as the
//! beginning of a cold start. Those formats could force a start, which forks a log. Its lineage keeps the sides apart.

mod convert;
mod types;

use super::log::{DiskStanding, FIRST_GROUP, LARGEST, RaftFile};
use super::state::ClusterEntry;
use crate::types::messages::{ClusterState, RaftLog, RaftRecord};
use crate::types::recovery_point::ViewTag;
use crate::types::{NodeId, Value, ViewId};
use convert::Convert;
use std::collections::BTreeSet;
use types::{OldClusterEntry, OldCommand, OldRaftFile, OldRaftLog, OldRaftRecord};

/// In the file's header.
pub const VERSION: u32 = 4;
/// A forced start that founded a group began its view ids at a new multiple of this.
const ERA: u64 = 1_000_000;

/// `None` if these are not the contents of such a file.
pub fn parse(body: &[u8]) -> Option<RaftFile> {
    let (OldRaftFile { owner, sequence, promised, log }, rest) = postcard::take_from_bytes(body).ok()?;
    let standing = match rest {
        [] => DiskStanding::Sound,
        [1] => DiskStanding::Behind,
        [2] => DiskStanding::New,
        _ => return None,
    };
    let log = convert_log(log).filter(|log| log.group_number.max(promised) < FIRST_GROUP)?;
    Some(RaftFile { owner: NodeId(owner), sequence, promised, log, standing })
}

fn convert_log(old: OldRaftLog) -> Option<RaftLog> {
    let OldRaftLog { group_number, base_term, base_index, records, applied, state } = old;
    let (format, mut is_forcing) = (state.format, state.forced);
    let state: ClusterState = state.convert(format)?;
    let mut log = RaftLog { group_number, base_term, base_index, records: [].into(), applied, state };
    let mut last = (log.state.is_valid() && base_index < LARGEST).then(|| log.state.clone())?;
    for (OldRaftRecord { term, changes_voters, data }, index) in records.into_iter().zip(base_index + 1..) {
        let mut record = RaftRecord { term, changes_voters, data: Value::ABSENT };
        if !data.is_empty() {
            let entry: OldClusterEntry = postcard::from_bytes(&data).ok()?;
            let is_order_to_force = is_order_to_force(&entry);
            let entry: ClusterEntry = entry.convert(format)?;
            record.data = entry.encode();
            // A cold start commits every record, so the last of them decides.
            if index > applied {
                let had_recovery_point = last.has_recovery_point();
                last.apply(entry);
                let has_recovered = last.has_recovery_point() && !had_recovery_point;
                is_forcing = is_forcing && !has_recovered || is_order_to_force && !last.is_live();
            }
        }
        log.records.push_back(record);
    }
    log.state.lineage.forced_views = match is_forcing {
        true => Some(BTreeSet::new()),
        false => views_since_forced_start(&log.state, &last),
    };
    Some(log)
}

fn is_order_to_force(entry: &OldClusterEntry) -> bool {
    use OldCommand::{ForceStart, ForceStartWith};
    matches!(entry, OldClusterEntry::Command(ForceStart | ForceStartWith { .. }))
}

/// For the lineage's `forced_views`. The `last` state has all records applied, of which some may never be committed.
fn views_since_forced_start(committed: &ClusterState, last: &ClusterState) -> Option<BTreeSet<ViewTag>> {
    let began = ViewId(last.last_view.0 / ERA * ERA);
    let points = [committed, last].into_iter().flat_map(|state| {
        let newest = state.newest.iter().flat_map(|newest| &newest.recovery_point);
        newest.chain(&state.recovery_point_before)
    });
    let tags = points.flat_map(|point| match &point.history {
        // Any two histories that share a view share their log id.
        history if history.log_id.view > began => vec![history.log_id],
        history => history.view_spans.iter().map(|span| span.tag).collect(),
    });
    (began > ViewId(0)).then(|| tags.filter(|tag| tag.view > began).collect())
}
