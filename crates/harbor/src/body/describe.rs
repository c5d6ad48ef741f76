//! The feed's notes on a record, from the objects that its transaction found and those that it leaves.
//!
//! So every writer is described alike: a body, a procedure at a hub, a Redis command, the sweeper. A write that leaves a key
//! as it was, or changes only its mark, is no change.

use crate::encoding::bytes::Bytes;
use crate::encoding::database::Database;
use crate::encoding::envelope::{Envelope, unix_millis};
use crate::encoding::keys::{self, Key};
use crate::encoding::marker::{MARKER, Marker, Phase, Wall};
use crate::encoding::notes::{CLEARED, KeyNote};
use crate::tree::{HeldParts, PartId, id_of};
use harbor_core::client::Objects;
use harbor_core::feed::{NoteSubject, Notes, Prefixes};
use harbor_core::{ObjectId, Value};
use smallvec::SmallVec;
use std::cell::LazyCell;

type Side = Option<(Envelope, Bytes)>;

/// One entry of a bucket, as it was and as it is.
type Sides<'a> = (Key<'a>, [Side; 2]);

pub(crate) fn describe(watched: &Prefixes, held: &Objects, writes: &[(ObjectId, Value)], notes: &mut Notes) {
    let mut written = SmallVec::<[_; 8]>::from_iter(writes);
    written.sort_unstable_by_key(|(object, _)| object);
    let buckets = held.iter().map(|(object, old)| {
        [old, written.binary_search_by_key(object, |write| write.0).map_or(old, |at| &written[at].1)]
    });
    let matters = |key: Key| key == MARKER || key.is_in(Database::SHARED) && watched.cover(key.name);
    let entries = SmallVec::<[_; 4]>::from_iter(buckets.clone().flat_map(|it| entries_of(it, matters)));
    let markers = entries
        .iter()
        .find(|(key, _)| *key == MARKER)
        .map(|(_, sides)| sides.each_ref().map(|side| Marker::decode(&side.as_ref()?.1)));
    let wall = markers.and_then(|markers| describe_marker(markers, notes));
    let is_told = |key: Key| !key.hidden && wall.is_none_or(|wall| !wall.encloses(key));
    let parts = LazyCell::new(|| {
        let mut parts = HeldParts::default();
        for (key, [old, new]) in buckets.flat_map(|it| entries_of(it, |key| PartId::of(key).is_some())) {
            let id = PartId::of(key).expect("it is a part");
            parts.insert(id, old.map(|(_, bytes)| bytes), new.map(|(_, bytes)| bytes));
        }
        parts
    });
    let mut body = Vec::new();
    for (key, sides) in entries.into_iter().filter(|(key, _)| is_told(*key)) {
        let is_flushed = |value: &Bytes| matches!(&markers, Some([Some(marker), _]) if marker.has_deleted(key, &value.bucket));
        let [old, new] =
            sides.map(|it| it.filter(|(envelope, value)| envelope.has_value() && !is_flushed(value)));
        describe_key(
            &old,
            &new,
            || &parts,
            |note| {
                body.clear();
                postcard::to_io(&note, &mut body).expect("a vector takes any write");
                notes.add(NoteSubject::Name(key.name), &body);
            },
        );
    }
}

/// The keys of a bucket that was and is so.
fn entries_of<'a>(buckets: [&'a Value; 2], matters: impl Fn(Key) -> bool) -> SmallVec<[Sides<'a>; 1]> {
    let mut found = SmallVec::<[Sides; 1]>::new();
    for (side, bucket) in buckets.into_iter().enumerate() {
        for (key, envelope, place) in keys::entries(bucket).flatten().filter(|(key, ..)| matters(*key)) {
            let at = found.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
                found.push((key, [None, None]));
                found.len() - 1
            });
            found[at].1[side].get_or_insert((envelope, Bytes { bucket: bucket.clone(), place }));
        }
    }
    found
}

/// A flush and a restore are each many transactions, and one note. Returns the keys that this transaction may be restoring.
fn describe_marker(markers: [Option<Marker>; 2], notes: &mut Notes) -> Option<Wall> {
    let clears = markers.map(|it| it.is_some_and(|marker| marker.phase.dooms(Key::plain(""))));
    let has_begun = |marker: &Marker| !matches!(marker.phase, Phase::Closing | Phase::ClosingToClear);
    let all = Wall::around(&[]);
    let restores =
        markers.map(|it| Some(it.filter(|it| !it.is_flush() && has_begun(it))?.wall.unwrap_or(all)));
    if clears == [false, true] {
        notes.add(NoteSubject::Everything, CLEARED);
    }
    // At its end too, for a reader that began in its midst.
    if restores[0] != restores[1] {
        restores.iter().flatten().for_each(|wall| notes.add(NoteSubject::Unknown, wall.prefix()));
    }
    restores[1].or(restores[0])
}

/// Gives the notes that make `new` of `old`.
pub(crate) fn describe_key<'a>(
    old: &Side,
    new: &Side,
    parts: impl Fn() -> &'a HeldParts,
    mut note: impl FnMut(KeyNote),
) {
    let had_expired =
        old.as_ref().is_some_and(|(old, _)| old.expires.is_some() && old.has_expired(unix_millis()));
    let deleted = || KeyNote::Deleted { had_expired };
    let Some(&(Envelope { kind, expires, .. }, ref value)) = new.as_ref() else {
        return old.iter().for_each(|_| note(deleted()));
    };
    // A key may expire while its transaction runs. It has then gone on if it keeps that expiry, or the same parts.
    let goes_on = |old: &Envelope, root: &Bytes| {
        !had_expired
            || old.expires == expires
            || id_of(kind, root).is_some_and(|id| id_of(kind, value) == Some(id))
    };
    let alike = old.as_ref().filter(|(old, root)| old.kind == kind && goes_on(old, root));
    let has_same_expiry = alike.is_some_and(|(old, _)| old.expires == expires);
    let has_new_parts = || id_of(kind, value).is_some_and(|id| parts().has_changed(id));
    if has_same_expiry && alike.is_some_and(|(_, old)| old == value) && !has_new_parts() {
        return;
    }
    if !kind.is_collection() {
        return note(KeyNote::Set { kind, expires, value: value[..].into() });
    }
    let diff = parts().diff(kind, alike.map(|(_, root)| root), value);
    let Some((diff, edits)) = diff.as_ref().and_then(|diff| Some((diff, diff.edits()?))) else {
        return note(KeyNote::ReadAgain);
    };
    if diff.starts_afresh || old.is_some() && alike.is_none() {
        note(deleted());
    }
    if !edits.is_empty() || !has_same_expiry || diff.starts_afresh {
        note(KeyNote::Edited { kind, expires, edits });
    }
}
