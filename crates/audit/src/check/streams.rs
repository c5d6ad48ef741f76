//! A stream has each job that was added, once and in order. Its group gives each to one worker, and keeps it pending until one acknowledges it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Violation};
use crate::history::History;
use crate::history::streams::{EntryId, StreamCall, StreamEntry, StreamOp};

type Checked = Result<(), String>;

pub fn check(history: &History, found: &mut Vec<Violation>) {
    for StreamCall { stream, op, .. } in &history.stream_calls {
        let StreamOp::Census { entries, last_delivered, pending } = op else { continue };
        let calls = Vec::from_iter(history.stream_calls.iter().filter(|call| call.stream == *stream));
        let whole = check_adds(&calls, entries).and_then(|()| check_reads(&calls, entries));
        let shared = check_group(&calls, entries, *last_delivered, pending);
        for (promise, checked) in
            [(Promise::StreamIsWhole, whole), (Promise::EntryIsPendingUntilAcknowledged, shared)]
        {
            found
                .extend(checked.err().map(|evidence| promise.broken(format!("stream {stream}: {evidence}"))));
        }
    }
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(otherwise()) }
}

fn check_adds(calls: &[&StreamCall], entries: &[StreamEntry]) -> Checked {
    let mut adds = BTreeMap::from_iter(calls.iter().filter_map(|it| match it.op {
        StreamOp::Add(job, id) => Some((job, (it.call, id))),
        _ => None,
    }));
    let (mut last_id, mut last_sent) = Default::default();
    for &(id, job) in entries {
        let (call, told) =
            adds.remove(&job).ok_or_else(|| format!("{job:?} at {id:?} was not sent, or is there twice"))?;
        require(id > last_id && told.is_none_or(|told| told == id), || {
            format!("{job:?} is at {id:?}, not {told:?}")
        })?;
        require(call.in_doubt || call.answered >= last_sent, || {
            format!("{job:?} follows one that was sent later")
        })?;
        (last_id, last_sent) = (id, last_sent.max(call.sent));
    }
    let lost = adds.iter().find(|(_, (call, _))| !call.in_doubt);
    require(lost.is_none(), || format!("{lost:?} was acknowledged, and is lost"))
}

fn check_reads(calls: &[&StreamCall], all: &[StreamEntry]) -> Checked {
    let added = BTreeMap::from_iter(calls.iter().filter_map(|it| match it.op {
        StreamOp::Add(_, Some(id)) => Some((id, it.call.answered)),
        _ => None,
    }));
    let from = |first: EntryId| &all[all.partition_point(|&(id, _)| id < first)..];
    for StreamCall { call, op, .. } in calls {
        let is_right = match op {
            StreamOp::Follow { after, limit, entries } => {
                let due = from((after.0, after.1 + 1));
                let next = due
                    .get(entries.len())
                    .and_then(|(id, _)| added.get(id))
                    .filter(|_| entries.len() < *limit);
                due.starts_with(entries) && next.is_none_or(|answered| *answered >= call.sent)
            }
            StreamOp::Deliver(entries) => {
                entries.first().is_none_or(|first| from(first.0).starts_with(entries))
            }
            StreamOp::Claim(entries) => entries.iter().all(|entry| from(entry.0).first() == Some(entry)),
            _ => true,
        };
        require(is_right, || format!("{call:?} skips an entry, or shows one that is not there: {op:?}"))?;
    }
    Ok(())
}

fn check_group(
    calls: &[&StreamCall],
    entries: &[StreamEntry],
    last_delivered: EntryId,
    pending: &[EntryId],
) -> Checked {
    let (mut delivered, mut finished, mut perhaps_finished) =
        (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    for StreamCall { call, op, .. } in calls {
        match op {
            StreamOp::Deliver(entries) => entries.iter().try_for_each(|&(id, _)| {
                require(delivered.insert(id) && id <= last_delivered, || format!("{id:?} is delivered anew"))
            })?,
            StreamOp::Acknowledge(id, _) if call.in_doubt => _ = perhaps_finished.insert(*id),
            StreamOp::Acknowledge(id, true) => {
                require(finished.insert(*id, call.answered).is_none(), || {
                    format!("{id:?} is finished twice")
                })?
            }
            _ => {}
        }
    }
    for StreamCall { call, op, .. } in calls {
        let StreamOp::Claim(entries) = op else { continue };
        let late = entries.iter().find(|(id, _)| finished.get(id).is_some_and(|&at| at < call.sent));
        require(late.is_none(), || format!("{late:?} is claimed after it was finished"))?;
    }
    let pending = BTreeSet::from_iter(pending);
    let is_in_doubt = calls.iter().any(|it| it.call.in_doubt && matches!(it.op, StreamOp::Deliver(_)));
    entries.iter().take_while(|&&(id, _)| id <= last_delivered).try_for_each(|(id, _)| {
        require(delivered.contains(id) || is_in_doubt, || format!("the group has skipped {id:?}"))?;
        let (is_pending, is_finished) = (pending.contains(id), finished.contains_key(id));
        let is_right = is_pending != is_finished || !is_pending && perhaps_finished.contains(id);
        require(is_right, || format!("{id:?} is pending: {is_pending}, and is finished: {is_finished}"))
    })
}
