//! Stories of one stream, to which two jobs are added in turn.

use super::*;
use crate::history::streams::StreamOp::{self, Acknowledge, Add, Census, Claim, Deliver, Follow};
use crate::history::streams::{EntryId, StreamCall, StreamEntry};

const FIRST: StreamEntry = ((5, 0), (0, 0));
const SECOND: StreamEntry = ((5, 1), (1, 0));

fn verdict(ops: &[StreamOp], entries: &[StreamEntry], pending: &[EntryId]) -> Vec<Promise> {
    let delivered = ops.iter().filter_map(|op| if let Deliver(entries) = op { entries.last() } else { None });
    let last_delivered = delivered.map(|entry| entry.0).max().unwrap_or_default();
    let adds = [FIRST, SECOND].map(|(id, job)| Add(job, Some(id)));
    let census = Census { entries: entries.into(), last_delivered, pending: pending.into() };
    let mut story = Story::default();
    for (second, op) in (0..).step_by(2).zip(adds.iter().chain(ops).chain([&census])) {
        story.0.stream_calls.push(StreamCall {
            call: story.call([second, second + 1]),
            stream: 0,
            op: op.clone(),
        });
    }
    story.ending_with(&[], &[])
}

#[test]
fn a_stream_has_each_job_once_and_in_order() {
    assert_eq!(verdict(&[], &[FIRST, SECOND], &[]), []);
    for entries in [&[SECOND][..], &[SECOND, FIRST], &[FIRST, SECOND, ((6, 0), FIRST.1)]] {
        assert_eq!(verdict(&[], entries, &[]), [StreamIsWhole]);
    }
}

#[test]
fn a_follower_misses_nothing() {
    let following = |limit, entry| {
        verdict(&[Follow { after: (0, 0), limit, entries: vec![entry] }], &[FIRST, SECOND], &[])
    };
    assert_eq!(following(1, FIRST), []);
    assert_eq!([following(1, SECOND), following(2, FIRST)], [[StreamIsWhole]; 2]);
}

#[test]
fn an_entry_is_pending_from_its_delivery_until_it_is_acknowledged() {
    let (both, finish) = (Deliver(vec![FIRST, SECOND]), Acknowledge(FIRST.0, true));
    assert_eq!(verdict(&[both.clone(), finish.clone()], &[FIRST, SECOND], &[SECOND.0]), []);
    for ops in [
        &[both.clone(), Acknowledge(FIRST.0, false)][..],
        &[both.clone(), finish.clone(), finish.clone()],
        &[both.clone(), finish.clone(), Claim(vec![FIRST])],
        &[both.clone(), finish.clone(), Deliver(vec![SECOND])],
        &[Deliver(vec![SECOND])],
    ] {
        assert_eq!(verdict(ops, &[FIRST, SECOND], &[SECOND.0]), [EntryIsPendingUntilAcknowledged]);
    }
}
