//! From keys to objects.
//!
//! The protocol knows only 64-bit ids. A key's id is its keyed hash, and the object's value is a *bucket*:
//! all the keys that have this id, with their values. Nearly every bucket holds one.

use super::database::Database;
use super::envelope::Envelope;
use crate::config::Secret;
use crate::error::{Error, Result};
use harbor_core::{ObjectId, Value};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use std::ops::Range;

/// How the key of a script begins. Its digest follows.
pub(crate) const REDIS_SCRIPTS: &[u8] = b"\xffharbor:script:";
/// How the key of a receipt of Redis begins. If it expires at a Unix time, it is from an older format, and has no stamp.
pub const REDIS_RECEIPTS: &[u8] = b"\xffharbor:receipt:";

/// Tells a flush from all others of its cluster: each has a later one than the last, whatever the clocks say.
/// One that began before format 31 has 0.
pub(crate) type FlushTime = i64;

/// Hidden keys are the library's own. They never clash with a user's, and only backups list them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Key<'a> {
    pub name: &'a [u8],
    pub hidden: bool,
}

impl<'a> Key<'a> {
    pub fn plain(name: &'a (impl AsRef<[u8]> + ?Sized)) -> Key<'a> {
        Key { name: name.as_ref(), hidden: false }
    }

    /// As the library's user names it, who has database 0 alone.
    #[inline]
    pub fn named(name: &'a (impl AsRef<[u8]> + ?Sized)) -> Result<Key<'a>> {
        match Database::locate(name.as_ref()) {
            Some((database, _)) if database != Database::SHARED => Err(reserved()),
            _ => Ok(Key::plain(name)),
        }
    }

    /// Whether it is neither the library's own, nor the Redis layer's. It may be of any database.
    pub fn is_users(self) -> bool {
        !self.hidden && Database::locate(self.name).is_some()
    }

    #[inline]
    pub fn is_in(self, database: Database) -> bool {
        !self.hidden && Database::locate(self.name).is_some_and(|(own, _)| own == database)
    }

    pub fn encoding_error(self, problem: impl ToString) -> Error {
        Error::Encoding { key: String::from_utf8_lossy(self.name).into(), problem: problem.to_string() }
    }
}

#[derive(Clone, Copy)]
pub struct Hasher {
    plain: SipHasher13,
    hidden: SipHasher13,
}

impl Hasher {
    pub fn new(secret: &Secret) -> Hasher {
        let keyed =
            |purpose| SipHasher13::new_with_key(secret.derive(purpose).first_chunk().expect("16 of 32"));
        Hasher { plain: keyed("object ids"), hidden: keyed("hidden object ids") }
    }

    /// For a guest, which is told these and not the secret.
    pub(crate) fn with_keys([plain, hidden]: [[u8; 16]; 2]) -> Hasher {
        Hasher { plain: SipHasher13::new_with_key(&plain), hidden: SipHasher13::new_with_key(&hidden) }
    }

    pub(crate) fn keys(&self) -> [[u8; 16]; 2] {
        [self.plain.key(), self.hidden.key()]
    }

    #[cfg(feature = "simulation")]
    pub fn seeded(seed: u64) -> Hasher {
        Hasher { plain: SipHasher13::new_with_keys(seed, 0), hidden: SipHasher13::new_with_keys(seed, 1) }
    }

    #[cfg(feature = "simulation")]
    pub fn id_of(&self, key: &[u8]) -> ObjectId {
        self.id(Key::plain(key))
    }

    #[cfg(feature = "simulation")]
    pub fn id_of_hidden(&self, key: impl AsRef<[u8]>) -> ObjectId {
        self.id(Key { name: key.as_ref(), hidden: true })
    }

    pub(crate) fn id(&self, key: Key) -> ObjectId {
        ObjectId::from_hash(if key.hidden { self.hidden } else { self.plain }.hash(key.name))
    }

    /// Those of an object's [`entries`] that a read of their keys finds.
    pub(crate) fn sound_entries<'a>(
        &self,
        object: ObjectId,
        bucket: &'a [u8],
    ) -> impl Iterator<Item = (Key<'a>, Envelope, Range<usize>)> {
        self.sift(object, bucket).flatten()
    }

    /// Whether the bucket holds nothing but [sound entries](Hasher::sound_entries).
    pub(crate) fn is_sound(&self, object: ObjectId, bucket: &[u8]) -> bool {
        self.sift(object, bucket).all(|entry| entry.is_some())
    }

    /// The bucket of just its [sound entries](Hasher::sound_entries).
    pub(crate) fn mended(&self, object: ObjectId, bucket: &[u8]) -> Value {
        let mut bytes = Buffer::new();
        for (key, envelope, place) in self.sound_entries(object, bucket) {
            append(&mut bytes, key, flush_of(bucket, key), envelope, &bucket[place]);
        }
        Value::from(&*bytes)
    }

    /// Like [`replace`], and the result is sound even if `bucket` was not. A hub takes no other from a guest.
    pub(crate) fn replace(
        &self,
        bucket: &[u8],
        changed: Key,
        stored: Option<(Envelope, &[u8])>,
    ) -> Result<Value> {
        let is_alone = bucket.is_empty() || plain_entry(bucket).is_some_and(|(key, _)| key == changed);
        let plain = stored.filter(|(envelope, _)| is_alone && *envelope == Envelope::default());
        match plain.and_then(|(_, value)| plain_bucket(changed, value)) {
            Some(bucket) => Ok(bucket),
            None => self.replace_any(bucket, changed, stored),
        }
    }

    #[inline(never)]
    fn replace_any(&self, bucket: &[u8], changed: Key, stored: Option<(Envelope, &[u8])>) -> Result<Value> {
        match entries(bucket).all(|entry| entry.is_ok_and(|(key, ..)| key == changed)) {
            true => replace(&[], changed, stored),
            false => replace(&self.mended(self.id(changed), bucket), changed, stored),
        }
    }

    /// Like [`Hasher::replace`], for a key that this flush is to spare.
    #[cold]
    pub(crate) fn replace_in_flush(
        &self,
        bucket: &[u8],
        changed: Key,
        (envelope, value): (Envelope, &[u8]),
        flush: FlushTime,
    ) -> Result<Value> {
        let mut bytes = Buffer::from_slice(&self.replace(bucket, changed, None)?);
        append(&mut bytes, changed, Some(flush), envelope, value);
        Ok(Value::from(&*bytes))
    }

    /// Has `None` for bytes that are no entry, for a key of another object, and for a key's second entry.
    fn sift<'a>(
        &self,
        object: ObjectId,
        bucket: &'a [u8],
    ) -> impl Iterator<Item = Option<(Key<'a>, Envelope, Range<usize>)>> {
        let mut seen = SmallVec::<[Key; 2]>::new();
        entries(bucket).map(move |entry| {
            let sound = entry.ok().filter(|(key, ..)| self.id(*key) == object && !seen.contains(key));
            sound.inspect(|(key, ..)| seen.push(*key))
        })
    }
}

/// The keys of a bucket, each with its envelope and the place of its value.
///
/// ```text
/// entry = varint (twice the key's length, plus one if there is a header) | key | flush | header | varint | value
/// flush = nothing, or 2 | varint
/// ```
/// The header says whether the key is hidden, and holds the envelope. Plain bytes under a plain key have none.
/// A key that was last written during a flush has one, and before it [that flush's time](flush_of).
pub(crate) fn entries(bucket: &[u8]) -> impl Iterator<Item = Result<(Key<'_>, Envelope, Range<usize>)>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let entry = (start < bucket.len()).then(|| entry_at(bucket, start))?;
        start = entry.as_ref().map_or(bucket.len(), |(.., place)| place.end);
        Some(entry.ok_or_else(malformed))
    })
}

/// The key of a bucket that has one entry, with no header. Most are such, and need no walk of [`entries`].
#[inline(always)]
pub(crate) fn lone_plain_key(bucket: &[u8]) -> Option<Key<'_>> {
    bucket.first().filter(|&head| head % 2 == 0)?;
    entry_at(bucket, 0).filter(|(.., place)| place.end == bucket.len()).map(|(key, ..)| key)
}

/// Whether the key is hidden, and the envelope.
type Header = (bool, Envelope);

/// Precedes a [`FlushTime`]. No header begins so.
const IN_FLUSH: u8 = 2;

/// The flush during which this key was last written, if that would have deleted it. No backup has this.
pub(crate) fn flush_of(bucket: &[u8], wanted: Key) -> Option<FlushTime> {
    let before = entries(bucket).flatten().take_while(|(key, ..)| *key != wanted);
    let start = before.last().map_or(0, |(.., place)| place.end);
    let (head, rest) = postcard::take_from_bytes::<usize>(&bucket[start..]).ok()?;
    take_flush(rest.get(head / 2..).filter(|_| head % 2 == 1)?)?.0
}

#[inline(always)]
fn take_flush(bytes: &[u8]) -> Option<(Option<FlushTime>, &[u8])> {
    match bytes {
        [IN_FLUSH, rest @ ..] => postcard::take_from_bytes(rest).ok().map(|(time, rest)| (Some(time), rest)),
        _ => Some((None, bytes)),
    }
}

/// The key and the place of its value, if the bucket is *plain*: it has one short key, with a small value and no header.
/// Most are, and a run that has only those skips all that looks for expiries and collections.
pub(crate) fn plain_entry(bucket: &[u8]) -> Option<(Key<'_>, Range<usize>)> {
    let (&head, rest) = bucket.split_first().filter(|(head, _)| *head & 0x81 == 0)?;
    let (name, rest) = rest.split_at_checked(usize::from(head / 2))?;
    let (length, value) = match *rest {
        [low @ ..0x80, ref value @ ..] => (usize::from(low), value),
        [low, high @ ..0x80, ref value @ ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, value),
        _ => return None,
    };
    (value.len() == length).then(|| (Key { name, hidden: false }, bucket.len() - length..bucket.len()))
}

pub(crate) fn is_plain_or_empty(bucket: &[u8]) -> bool {
    bucket.is_empty() || plain_entry(bucket).is_some()
}

/// `None` if it would not be plain, or not fit on the stack.
fn plain_bucket(key: Key, value: &[u8]) -> Option<Value> {
    let (mut bytes, named) = ([0; 256], 1 + key.name.len());
    let start = named + if value.len() < 0x80 { 1 } else { 2 };
    if key.hidden || key.name.len() >= 0x40 || start + value.len() > bytes.len() {
        return None;
    }
    bytes[0] = 2 * key.name.len() as u8;
    bytes[1..named].copy_from_slice(key.name);
    // The length's seventh bit says that another byte follows, and it is below 256.
    (bytes[named], bytes[named + 1]) = (value.len() as u8, 1);
    bytes[start..][..value.len()].copy_from_slice(value);
    Some(Value::from(&bytes[..start + value.len()]))
}

#[inline(always)]
fn entry_at(bucket: &[u8], start: usize) -> Option<(Key<'_>, Envelope, Range<usize>)> {
    let (head, rest) = postcard::take_from_bytes::<usize>(&bucket[start..]).ok()?;
    let (name, rest) = rest.split_at_checked(head / 2)?;
    let ((hidden, envelope), rest) = if head % 2 == 1 {
        postcard::take_from_bytes(take_flush(rest)?.1).ok()?
    } else {
        (Header::default(), rest)
    };
    let (value, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
    let end = bucket.len() - rest.len();
    Some((Key { name, hidden }, envelope, end - value.len()..end))
}

#[cold]
pub(crate) fn reserved() -> Error {
    Error::Config(r"keys that begin with \xffharbor: are reserved".into())
}

fn malformed() -> Error {
    Key::plain("?").encoding_error("its stored form is not one that this library wrote")
}

/// For the cluster's own work, which no bad object may stop: what cannot be read counts as missing.
pub(crate) fn unless_spoiled<T>(read: Result<Option<T>>) -> Result<Option<T>> {
    if matches!(read, Err(Error::Encoding { .. })) { Ok(None) } else { read }
}

// Inlined all the way into `get_raw`: passing the envelope up through each call doubled the cost of a read.
#[inline(always)]
pub(crate) fn find(bucket: &[u8], wanted: Key) -> Result<Option<(Envelope, Range<usize>)>> {
    match plain_entry(bucket) {
        Some((key, place)) => Ok((key == wanted).then_some((Envelope::default(), place))),
        None => find_in_any(bucket, wanted),
    }
}

#[inline(always)]
fn find_in_any(bucket: &[u8], wanted: Key) -> Result<Option<(Envelope, Range<usize>)>> {
    let mut start = 0;
    while start < bucket.len() {
        let Some((key, envelope, place)) = entry_at(bucket, start) else { return Err(malformed()) };
        if key == wanted {
            return Ok(Some((envelope, place)));
        }
        start = place.end;
    }
    Ok(None)
}

/// The bucket with one key set or removed. An emptied bucket is an absent object, and leaves nothing behind.
pub(crate) fn replace(bucket: &[u8], changed: Key, stored: Option<(Envelope, &[u8])>) -> Result<Value> {
    let (mut bytes, mut start) = (Buffer::new(), 0);
    for entry in entries(bucket) {
        let (key, _, place) = entry?;
        if key != changed {
            bytes.extend_from_slice(&bucket[start..place.end]);
        }
        start = place.end;
    }
    if let Some((envelope, value)) = stored {
        append(&mut bytes, changed, None, envelope, value);
    }
    Ok(Value::from(&*bytes))
}

type Buffer = SmallVec<[u8; 256]>;

fn append(bytes: &mut Buffer, key: Key, flush: Option<FlushTime>, envelope: Envelope, value: &[u8]) {
    let header =
        Some((key.hidden, envelope)).filter(|header| flush.is_some() || *header != Header::default());
    append_field(bytes, &(key.name.len() * 2 + usize::from(header.is_some())));
    bytes.extend_from_slice(key.name);
    if let Some(time) = flush {
        append_field(bytes, &(IN_FLUSH, time));
    }
    if let Some(header) = header {
        append_field(bytes, &header);
    }
    append_field(bytes, &value.len());
    bytes.extend_from_slice(value);
}

fn append_field(bytes: &mut Buffer, field: &impl serde::Serialize) {
    bytes.extend_from_slice(postcard::to_slice(field, &mut [0; 32]).expect("a varint or a header fits"));
}

/// The keys that a transaction has named, kept so that an operator can be shown more than hashes.
#[derive(Default)]
pub struct Names(SmallVec<[u8; 96]>);

impl Names {
    /// Any user may be shown these, so a token is left out.
    pub fn push(&mut self, name: &[u8]) {
        let name = if name.starts_with(REDIS_RECEIPTS) { REDIS_RECEIPTS } else { name };
        match u8::try_from(name.len()) {
            Ok(length @ ..0x80) => self.0.push(length),
            _ => self.0.extend_from_slice(postcard::to_slice(&name.len(), &mut [0; 10]).expect("it fits")),
        }
        self.0.extend_from_slice(name);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let name;
            (name, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(name)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::envelope::Kind;

    const FULLEST: Envelope = Envelope { kind: Kind::Hash, expires: Some(i64::MIN), mark: Some([255; 8]) };

    fn plain(value: &[u8]) -> Option<(Envelope, &[u8])> {
        Some((Envelope::default(), value))
    }

    fn stored<'a>(bucket: &'a [u8], key: Key) -> Option<(Envelope, &'a [u8])> {
        find(bucket, key).unwrap().map(|(envelope, place)| (envelope, &bucket[place]))
    }

    #[test]
    fn a_hidden_key_and_a_plain_one_of_the_same_name_stay_apart() {
        let (open, hidden) = (Key::plain("k"), Key { name: b"k", hidden: true });
        let bucket =
            replace(&replace(&[], open, Some((FULLEST, b""))).unwrap(), hidden, plain(b"secret")).unwrap();
        assert_eq!(stored(&bucket, open), Some((FULLEST, &b""[..])));
        assert_eq!(stored(&bucket, hidden), plain(b"secret"));
        let emptied = replace(&replace(&bucket, open, None).unwrap(), hidden, None).unwrap();
        assert_eq!(emptied, Value::ABSENT);
    }

    #[test]
    fn a_key_keeps_its_flush_until_it_is_written_itself() {
        let (hasher, key, other) = (Hasher::new(&Secret::random()), Key::plain("k"), Key::plain("other"));
        let spared = hasher.replace_in_flush(&[], key, (Envelope::default(), b"value"), 3).unwrap();
        assert_eq!(&*spared, b"\x03k\x02\x06\0\0\0\0\x05value");
        let stray = replace(&[], other, plain(b"\x02\x06")).unwrap();
        for bucket in [replace(&spared, other, plain(b"")).unwrap().to_vec(), [&stray[..], &spared].concat()]
        {
            assert_eq!(
                [key, other, Key::plain("none")].map(|it| flush_of(&bucket, it)),
                [Some(3), None, None]
            );
            assert_eq!(stored(&bucket, key), plain(b"value"));
            assert_eq!(hasher.mended(hasher.id(key), &bucket), spared);
        }
        assert_eq!(&*hasher.replace(&spared, key, plain(b"value")).unwrap(), b"\x02k\x05value");
    }

    #[test]
    fn plain_bytes_pay_for_no_envelope() {
        assert_eq!(&*replace(&[], Key::plain("k"), plain(b"value")).unwrap(), b"\x02k\x05value");
    }

    #[test]
    fn a_plain_bucket_is_written_and_read_like_any_other() {
        let hasher = Hasher::new(&Secret::random());
        for (name, length) in
            (0..70).flat_map(|name| (0..300).chain([16_383, 16_384]).map(move |it| (name, it)))
        {
            let (name, value) = (vec![b'k'; name], vec![7; length]);
            let (key, stored) = (Key::plain(&name), plain(&value));
            let bucket = replace(&[], key, stored).unwrap();
            assert_eq!(hasher.replace(&bucket, key, stored).unwrap(), bucket);
            let entry = entry_at(&bucket, 0).map(|(key, _, place)| (key, place));
            assert_eq!(plain_entry(&bucket), entry.filter(|_| name.len() < 64 && length < 16_384));
            assert_eq!(plain_entry(&[&bucket[..], b"\0\0"].concat()), None);
        }
    }

    #[test]
    fn a_cut_off_bucket_is_an_error() {
        for envelope in [Envelope::default(), FULLEST] {
            let bucket = replace(&[], Key::plain("berth"), Some((envelope, &[7; 300]))).unwrap();
            for length in 1..bucket.len() {
                assert!(find(&bucket[..length], Key::plain("berth")).is_err());
            }
        }
    }
}
