//! Clients of one stream and its group, through the library's own handles, with the spills that they put off among them.
//!
//! A plain key says what the stream should hold. Each body changes both, and compares what it is told with that key.

use super::Large;
use crate::random::dice::Dice;
use fastrand::Rng;
use harbor::collections::raw::{Parts, Split};
use harbor::internal::simulation::begin_table_work;
use harbor::{Error, Object, Result, Stream, StreamId, Tx};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

const KEY: &str = "moves";
const EXPECTED: &str = "moves expected";
const MOST_ENTRIES: usize = 200;
/// What a failed check says.
const WRONG_STREAM: &str = "a stream is wrong";

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct StreamModel {
    entries: Vec<(u64, u64)>,
    delivered: (u64, u64),
    pending: BTreeSet<(u64, u64)>,
}

fn pair(id: StreamId) -> (u64, u64) {
    (id.millis, id.sequence)
}

fn ids<T>(entries: Vec<(StreamId, T)>) -> Vec<(u64, u64)> {
    entries.into_iter().map(|(id, _)| pair(id)).collect()
}

fn step(tx: &mut Tx, stream: &Stream<String>, expected: &mut StreamModel, mut rng: Rng) -> Result<()> {
    // With such a name, a few dozen pending entries are too many for the root.
    let (group, consumer, count) =
        (stream.group("cranes"), format!("{:-<800}", rng.u8(..4)), rng.usize(1..30));
    let StreamModel { entries, delivered, pending } = expected;
    match rng.u8(..10) {
        0..3 => {
            let added = stream.extend(tx, vec!["x".repeat(rng.usize(..600)); count])?;
            assert!(Some(pair(added[0])) > entries.last().copied(), "{WRONG_STREAM}: its ids do not rise");
            entries.extend(added.into_iter().map(pair));
            entries.drain(..stream.trim_to(tx, MOST_ENTRIES)?);
        }
        3..6 => {
            let given = ids(group.read(tx, consumer, count)?);
            let due = entries.iter().filter(|id| *id > delivered).take(count);
            assert!(given.iter().eq(due), "{WRONG_STREAM}: of what it delivers");
            *delivered = given.last().copied().unwrap_or(*delivered);
            pending.extend(given);
        }
        6 | 7 => {
            let done = rng.choose_multiple(pending.iter().copied(), count);
            let acknowledged =
                group.acknowledge(tx, done.iter().map(|&(millis, sequence)| StreamId { millis, sequence }));
            assert_eq!(acknowledged?, done.len(), "{WRONG_STREAM}: of what was pending");
            pending.retain(|id| !done.contains(id));
        }
        8 => {
            let claimed = ids(group.claim(tx, consumer, Duration::ZERO, usize::MAX)?);
            pending.retain(|id| entries.contains(id));
            assert!(claimed.iter().eq(&*pending), "{WRONG_STREAM}: of what can be claimed");
        }
        _ => compare(tx, stream, expected)?,
    }
    Ok(())
}

fn compare(tx: &mut Tx, stream: &Stream<String>, expected: &StreamModel) -> Result<()> {
    let (entries, pending) =
        (stream.range(tx, .., usize::MAX)?, stream.group("cranes").pending(tx, .., usize::MAX)?);
    assert_eq!(ids(entries), expected.entries, "{WRONG_STREAM}: of its entries");
    assert!(
        pending.iter().map(|it| pair(it.id)).eq(expected.pending.clone()),
        "{WRONG_STREAM}: of what is pending"
    );
    Ok(())
}

fn spill(tx: &mut Tx, split: &Split) -> Result<()> {
    let Some((envelope, root)) = tx.get_stored(KEY)? else { return Ok(()) };
    split.spill(tx, root)?.map_or(Ok(()), |root| tx.set_stored(KEY, Some((envelope, &root))))
}

/// A few, each with hints of its own.
pub(super) fn handles() -> Vec<Stream<String>> {
    (0..3).map(|_| Stream::new(KEY)).collect()
}

impl Large {
    pub(super) async fn act_on_stream(self: &Rc<Large>, rng: &mut Rng) {
        let (stream, seed) = (rng.choice(&self.streams).expect("it has some").clone(), rng.u64(..));
        let body = move |tx: &mut Tx| {
            let mut expected = tx.get_for_update(&Object::new(EXPECTED))?.unwrap_or_default();
            step(tx, &stream, &mut expected, Rng::with_seed(seed))?;
            tx.set(&Object::new(EXPECTED), &expected)
        };
        self.on_stream(rng, body).await;
    }

    pub(super) async fn take_census_of_stream(self: &Rc<Large>, rng: &mut Rng) {
        let body = |tx: &mut Tx| {
            let expected = tx.get(&Object::new(EXPECTED))?.unwrap_or_default();
            compare(tx, &Stream::new(KEY), &expected)?;
            tx.delete_raw(KEY).and(tx.delete_raw(EXPECTED)).map(drop)
        };
        while !self.on_stream(rng, body).await {}
    }

    /// Whether it is known to have committed.
    async fn on_stream(
        self: &Rc<Large>,
        rng: &mut Rng,
        body: impl Fn(&mut Tx) -> Result<()> + Send + Sync + 'static,
    ) -> bool {
        let planted = self.runtime.planted;
        let with_spills = move |tx: &mut Tx| {
            begin_table_work(tx, planted);
            body(tx).map(|()| tx.later_splits().map(std::mem::take).unwrap_or_default())
        };
        let spills = match self.runtime.run(rng, &[], with_spills).await {
            None | Some(Err(Error::Failed(_))) => return false,
            Some(result) => result.unwrap_or_else(|error| panic!("{WRONG_STREAM}: {error}")),
        };
        for split in spills.into_iter().filter(|_| !rng.one_in(4)) {
            self.spawn(async move |large, mut rng| {
                let wanted = split.wanted().to_vec();
                match large.runtime.run(&mut rng, &wanted, move |tx| spill(tx, &split)).await {
                    None | Some(Ok(()) | Err(Error::Failed(_))) => {}
                    Some(Err(error)) => panic!("{WRONG_STREAM}: {error}"),
                }
            });
        }
        true
    }
}
