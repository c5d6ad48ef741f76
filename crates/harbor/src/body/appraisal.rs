//! What a home is told of each bucket that it holds: how many keys of database 0 it has, and when it is mere waste.

use super::describe::describe;
use crate::encoding::database::Database;
use crate::encoding::envelope::{Envelope, Kind, unix_millis};
use crate::encoding::keys::{self, Hasher, Key};
use crate::encoding::marker::MARKER;
use crate::error::Result;
use crate::tree::{PartId, garbage, is_large};
use harbor_core::memory::{Appraisal, Appraiser, IdKeys, LONG_PAST};
use harbor_core::{ObjectId, Value};

/// For a cluster that can hold no bad objects.
pub const APPRAISER: Appraiser = Appraiser {
    appraise,
    are_alike,
    sift: |_, _, _| None,
    id_keys: IdKeys::NONE,
    date: unix_millis,
    expire,
    is_named,
    describe,
    steady_bytes,
};

/// It counts only what a read would find.
pub(crate) fn appraiser(hasher: &Hasher) -> Appraiser {
    Appraiser { sift, id_keys: IdKeys(hasher.keys()), ..APPRAISER }
}

/// A restore's marker goes with any prefix, for a walk must fail if it meets one.
fn is_named(_: ObjectId, bucket: &[u8], prefix: &[u8]) -> bool {
    keys::entries(bucket)
        .flatten()
        .any(|(key, ..)| if key.hidden { key == MARKER } else { key.name.starts_with(prefix) })
}

/// The value of a user's key or of a part, if that is alone in its bucket. A backup leaves out marks and dates.
fn steady_bytes(bucket: &[u8]) -> usize {
    let first = keys::entries(bucket).flatten().next().filter(|(.., place)| place.end == bucket.len());
    let is_saved =
        |key: Key, kind| kind != Kind::Placeholder && (key.is_users() || PartId::of(key).is_some());
    first.filter(|(key, envelope, _)| is_saved(*key, envelope.kind)).map_or(0, |(.., place)| place.len())
}

fn sift(keys: &IdKeys, object: ObjectId, bucket: &[u8]) -> Option<Value> {
    let hasher = Hasher::with_keys(keys.0);
    (!hasher.is_sound(object, bucket)).then(|| hasher.mended(object, bucket))
}

/// A home and its standby each call this for most overwrites.
fn are_alike(old: &[u8], new: &[u8]) -> bool {
    keys::lone_plain_key(old).is_some_and(|key| keys::lone_plain_key(new) == Some(key))
}

fn appraise(bucket: &[u8]) -> Appraisal {
    if let Some(key) = keys::lone_plain_key(bucket) {
        return Appraisal { count: key.is_in(Database::SHARED).into(), ..Appraisal::default() };
    }
    let mut sum = Appraisal::default();
    for (key, envelope, place) in keys::entries(bucket).flatten() {
        if key.hidden {
            sum.lists_garbage |= key == garbage::LIST.key();
            continue;
        }
        sum.count += u32::from(is_listed(Database::SHARED, key, envelope));
        if let Some(expires) = envelope.unix_expiry() {
            sum.ends = Some(sum.ends.map_or(expires, |other| other.min(expires)));
            sum.has_parts |= is_large(envelope.kind, &bucket[place]);
        }
    }
    sum
}

/// Whether it is a key of this database, with a value that nobody has found expired.
pub(crate) fn is_listed(database: Database, key: Key, envelope: Envelope) -> bool {
    key.is_in(database) && envelope.has_value()
}

fn expire(bucket: &[u8], before: i64) -> Option<Value> {
    let ended = keys::entries(bucket)
        .flatten()
        .filter(|(key, envelope, _)| !key.hidden && envelope.has_expired(before));
    ended.fold(None, |rest: Option<Value>, (key, ..)| {
        without_expired(rest.as_deref().unwrap_or(bucket), key).ok().flatten().or(rest)
    })
}

/// The bucket in which this key is gone, whatever the clocks say. `None` if it is already.
///
/// A large collection keeps its root, with an expiry that is long past. To delete that takes a write to the garbage list.
pub(super) fn without_expired(bucket: &[u8], key: Key) -> Result<Option<Value>> {
    let Some((envelope, place)) = keys::find(bucket, key)? else { return Ok(None) };
    let (value, long_past) = (&bucket[place], Envelope { expires: Some(LONG_PAST), ..envelope });
    let root = is_large(envelope.kind, value).then_some((long_past, value));
    if envelope == long_past { Ok(None) } else { keys::replace(bucket, key, root).map(Some) }
}
