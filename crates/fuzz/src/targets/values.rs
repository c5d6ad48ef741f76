//! An input is a mangled bucket: a key, its envelope and its value. A body reads it as each of several types.
//! Whatever it gets must be stored again with nothing lost, and read back the same.

use super::Counts;
use crate::mangle::mangle;
use fastrand::Rng;
use harbor::internal::simulation::{Hasher, Pause, Progress, Run, RunHandle, Stack};
use harbor::{Envelope, Error, Kind, Object, Result, Storable, Tx};
use harbor_core::client::{Handing, Step};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

const INPUTS: usize = 2000;
const KEY: &str = "k";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Payload {
    Empty,
    Crate { weight: f32, seals: BTreeSet<u16>, inside: Option<Box<Payload>> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Place {
    Sea,
    Berth(u8, i128),
    Yard { stacks: BTreeMap<i8, Vec<Place>> },
}

const SAMPLES: [fn(&mut Tx) -> Result<()>; 8] = [
    |tx| set(tx, -70i64),
    |tx| set(tx, "Ærø".to_owned()),
    |tx| set(tx, vec![0u8, 255]),
    |tx| set(tx, json!({"a": [1, -1, null, "x", 0.1, {}]})),
    |tx| {
        set(
            tx,
            Payload::Crate { weight: 1.5, seals: [1, 300].into(), inside: Some(Box::new(Payload::Empty)) },
        )
    },
    |tx| set(tx, Place::Yard { stacks: [(-1, vec![Place::Sea, Place::Berth(7, i128::MIN)])].into() }),
    |tx| store(tx, Kind::Integer, b"18446744073709551616"),
    |tx| store(tx, Kind::Placeholder, b""),
];

pub fn episode(rng: &mut Rng, counts: &mut Counts) {
    let samples = SAMPLES.map(|sample| run(&[], sample).0);
    for _ in 0..INPUTS {
        let [mut bucket, other] = [(); 2].map(|()| samples[rng.usize(..samples.len())].clone());
        mangle(rng, &mut bucket, &other);
        counts.inputs += 1;
        counts.accepted += u64::from(run(&bucket, read_as_each_type).1);
    }
}

fn read_as_each_type(tx: &mut Tx) -> Result<bool> {
    let is_raw = tx.get_raw(KEY).is_ok_and(|bytes| bytes.is_some());
    let readers = [
        reads_as::<i64>,
        reads_as::<u128>,
        reads_as::<String>,
        reads_as::<Vec<u8>>,
        reads_as::<Json>,
        reads_as::<Option<Payload>>,
        reads_as::<Place>,
    ];
    Ok(readers.iter().filter(|reads| reads(tx)).count() > 0 || is_raw)
}

fn reads_as<T: Storable>(tx: &mut Tx) -> bool {
    let object = Object::<T>::new(KEY);
    let unchecked = tx.get(&object.clone().or_unchecked());
    let Ok(Some(value)) = tx.get(&object) else { return unchecked.is_ok_and(|value| value.is_some()) };
    let before = leaves(tx);
    if let Err(error) = tx.set(&object, &value) {
        assert!(
            tx.set_raw(KEY, "").is_err(),
            "only a bucket that takes no write may refuse what it gave: {error}"
        );
        return true;
    }
    if let (Some(before), Some(after)) = (before, leaves(tx)) {
        assert!(
            before.iter().all(|(leaf, count)| after.get(leaf) >= Some(count)),
            "{before:?} became {after:?}"
        );
    }
    let again = tx.get(&object).expect("what was stored can be read");
    assert_eq!(format!("{again:?}"), format!("{:?}", Some(value)));
    tx.rollback();
    true
}

/// How often each leaf of the stored CBOR occurs under each path of names, if JSON can hold it.
fn leaves(tx: &mut Tx) -> Option<BTreeMap<String, usize>> {
    fn count(data: &Json, path: &str, counts: &mut BTreeMap<String, usize>) {
        match data {
            Json::Array(items) => items.iter().for_each(|item| count(item, path, counts)),
            Json::Object(fields) => {
                fields.iter().for_each(|(name, it)| count(it, &format!("{path}.{name}"), counts))
            }
            // Numbers go by value, and adding 0 makes the two zeros one.
            leaf => {
                let leaf =
                    leaf.as_f64().map_or_else(|| leaf.to_string(), |number| (number + 0.0).to_string());
                *counts.entry(format!("{path} = {leaf}")).or_default() += 1;
            }
        }
    }
    tx.get_stored(KEY).ok()?.filter(|(envelope, _)| envelope.kind == Kind::Typed)?;
    let mut counts = BTreeMap::new();
    count(&tx.get(&Object::new(KEY)).ok()??, "", &mut counts);
    Some(counts)
}

fn set<T: Storable>(tx: &mut Tx, value: T) -> Result<()> {
    tx.set(&Object::new(KEY), &value)
}

fn store(tx: &mut Tx, kind: Kind, bytes: &[u8]) -> Result<()> {
    tx.set_stored(KEY, Some((Envelope { kind, expires: Some(i64::MAX), mark: Some([7; 8]) }, bytes)))
}

/// Runs a body on the key's bucket. Returns the bucket that it wrote, and its result.
fn run<T: 'static>(bucket: &[u8], body: fn(&mut Tx) -> Result<T>) -> (Vec<u8>, T) {
    let (hasher, handle) = (Hasher::seeded(0), RunHandle::new(|| {}));
    let objects = || [(hasher.id_of(KEY.as_bytes()), bucket.into())].into_iter().collect();
    let mut run = Run::new(Stack::new().expect("there is memory"), hasher, handle.clone(), body);
    let mut progress = run.resume(objects());
    // A key that seems to have expired is verified, and only once. Nobody has renewed it.
    if let Progress::Paused(Pause::Step(Step::Verify { .. }, _)) = progress {
        handle.set_handing(Handing::Held);
        progress = run.resume(objects());
    }
    match progress {
        Progress::Finished(Step::Finished { writes, .. }, Ok(result)) => {
            (writes.first().map_or(Vec::new(), |(_, bucket)| bucket.to_vec()), result)
        }
        Progress::Finished(_, Err(Error::Panicked(message))) => panic!("{message}"),
        _ => panic!("the body did not finish"),
    }
}
