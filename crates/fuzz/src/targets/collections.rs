//! An input is a collection with one mangled object, its root or a part; or a mangled key of a map. Any operation on it
//! may fail, but none may panic or run on. A key that can be read must read the same once it is stored again.

use super::Counts;
use crate::mangle::mangle;
use fastrand::Rng;
use harbor::collections::raw::{self, Direction, End, Hints, MemoryParts, RawMap, RawQueue, Root};
use harbor::collections::{AnyKey, OrderedKey};
use harbor::{Bytes, Kind, Mode, Result};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

const INPUTS: usize = 300;

pub fn episode(rng: &mut Rng, counts: &mut Counts) {
    let (kind, hints) = ([Kind::List, Kind::Map, Kind::SortedSet][rng.usize(..3)], Arc::default());
    let (mut sound, mut root) = (MemoryParts::default(), None);
    let (steps, bytes) = ([3, 100, 1000][rng.usize(..3)], [4, 400][rng.usize(..2)]);
    for _ in 0..steps {
        root = operate(rng, (kind, bytes, true), root, &hints, &mut sound).expect("nothing is mangled yet");
    }
    for _ in 0..INPUTS {
        let (mut parts, mut root) = (sound.clone(), root.clone());
        let other = rng.choice(sound.parts.values()).cloned().unwrap_or_default();
        // The fixed parts come first, and matter most.
        let at = rng.usize(..=parts.parts.len()).min([3, usize::MAX][rng.usize(..2)]);
        if let Some(victim) = root.iter_mut().chain(parts.parts.values_mut()).nth(at) {
            let (mut bytes, head) = (victim.to_vec(), [12, 80, usize::MAX][rng.usize(..3)]);
            let tail = bytes.split_off(bytes.len().min(head));
            mangle(rng, &mut bytes, &other);
            *victim =
                Bytes::from(&if rng.u8(..8) == 0 { other.to_vec() } else { [bytes, tail].concat() }[..]);
        }
        let ended =
            (0..20).try_fold(root, |root, _| operate(rng, (kind, bytes, false), root, &hints, &mut parts));
        _ = parts.collect_garbage();
        counts.inputs += 1;
        counts.accepted += u64::from(ended.is_ok());
        mangle_a_key(rng);
    }
}

fn operate(
    rng: &mut Rng,
    (kind, bytes, grows): (Kind, usize, bool),
    stored: Option<Bytes>,
    hints: &Arc<Hints>,
    parts: &mut MemoryParts,
) -> Result<Option<Bytes>> {
    let root = Root::open(b"key", kind, stored.clone(), rng.bool().then(|| hints.clone()))?;
    let (choice, count, at) = (if grows { 0 } else { rng.u8(..7) }, rng.usize(..100), rng.usize(..2000));
    // Keys differ late, so that the tree is deep.
    let key = |number: usize| [&vec![7; bytes][..], &number.to_be_bytes()].concat();
    if choice == 6 && !root.is_small() && rng.u8(..10) == 0 {
        return raw::copy(parts, &stored.unwrap_or_default()).map(Some);
    }
    if kind == Kind::List {
        let (mut queue, end) = (RawQueue::new(root), if rng.bool() { End::Front } else { End::Back });
        match choice {
            0 | 1 => queue.push(parts, end, &vec![key(at); count / 10])?,
            2 => drop(queue.pop(parts, end, count)?),
            3 => queue.splice(parts, at..at + count * count, rng.bool().then_some(b"new"))?,
            4 => drop(queue.range(parts, at..at + count)?),
            _ => drop((queue.len(parts)?, queue.peek(parts, end, Mode::Read)?)),
        }
        return Ok(queue.root().bytes());
    }
    let (mut map, direction) =
        (RawMap::new(root), if rng.bool() { Direction::Forward } else { Direction::Backward });
    match choice {
        0 | 1 => drop(map.insert(parts, &key(at), b"value")?),
        2 => (at..at + count).try_for_each(|number| map.remove(parts, &key(number)).map(drop))?,
        3 => drop(map.range(parts, (Excluded(&key(at)), Unbounded), direction, count)?),
        4 if kind == Kind::SortedSet => drop((map.rank(parts, &key(at))?, map.slice(parts, at..at + count)?)),
        _ => drop((
            map.prefetch(parts, &[key(at), key(count)], Mode::Read)?,
            map.get(parts, &key(at))?,
            map.len(parts)?,
        )),
    }
    Ok(map.root().bytes())
}

fn mangle_a_key(rng: &mut Rng) {
    let key = (rng.i64(..), "Ærø\0".to_owned(), (rng.f64(), vec![0u8, 255], rng.bool())).to_key();
    let sound = key.to_stored().expect("it is a key");
    let mut bytes = sound.clone();
    mangle(rng, &mut bytes, &sound);
    if let Some((key, stored)) = AnyKey::parse(&bytes).and_then(|key| Some((key.clone(), key.to_stored()?))) {
        assert_eq!(AnyKey::parse(&stored), Some(key));
    }
}
