//! Rust values as bytes, and back.
//!
//! A string, an integer or a byte string is stored as Redis stores it ([`string`]). Anything else is CBOR.
//! Neither CBOR nor serde keeps every value intact, so each direction is checked by going the other way:
//! - [`encode`] reads its bytes back, and refuses a value that returns with another [`fingerprint()`];
//! - [`decode`] writes its value out again, and refuses one that was changed to fit the type ([`coercion`]).

mod coercion;
mod doubts;
mod duplicates;
mod fingerprint;
mod floats;
mod outline;
mod pairing;
mod reader;
mod reordering;
mod rereading;
mod runaway;
mod string;
#[cfg(test)]
mod tests;
mod variants;

use crate::encoding::envelope::Kind;
use fingerprint::fingerprint;
use outline::Outline;
use reader::{Manner, Notes};
use serde::{Serialize, de::DeserializeOwned};
use variants::{Probes, variant};

/// An error says what is wrong, for a person to read.
type Checked<T> = std::result::Result<T, String>;

pub(crate) fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Checked<(Kind, Vec<u8>)> {
    // This comes first, for it stops at a depth that would overflow the stack.
    let plain = fingerprint(value, &Probes::default())?;
    let cbor = to_cbor(value)?;
    let string = string::from_cbor(&cbor, value);
    let (from_cbor, probes) = match reader::read::<T>(&cbor, Manner::AsStored) {
        Ok((back, notes)) => (Ok(back), notes.into_probes::<T>(&cbor)),
        Err(problem) => (Err(problem), Probes::default()),
    };
    let expected = if probes.is_empty() { plain } else { fingerprint(value, &probes)? };
    let is_same = |back: T| Ok(fingerprint(&back, &probes)? == expected && variant(&back) == variant(value));
    if let Some((kind, bytes)) = string
        && string::read(kind, &bytes).and_then(is_same) == Ok(true)
    {
        return Ok((kind, bytes));
    }
    match from_cbor.and_then(is_same) {
        Ok(true) => Ok((Kind::Typed, cbor)),
        Ok(false) => Err("it would read back as another value, as `Some(None)` does as `None`".to_owned()),
        Err(problem) => Err(format!("it could not be read back: {problem}")),
    }
}

pub(crate) fn decode<T: Serialize + DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    let outline = |cbor: &[u8]| Outline::of(&read::<T>(cbor).ok()?.0).ok();
    match kind {
        Kind::Typed => {
            let (value, errors) = runaway::with_errors(|| read(bytes));
            let (value, notes) = value?;
            coercion::check(bytes, &value, errors.count() > 0, &notes, outline)?;
            coercion::check_rounded(bytes, &value, &notes)?;
            Ok(value)
        }
        Kind::Integer => {
            let value = string::read(kind, bytes)?;
            // It may have become its digits as text, or a float.
            if string::from_cbor(&to_cbor(&value)?, &value).is_none_or(|(_, again)| again != bytes) {
                let stored = to_cbor(&string::read::<ciborium::Value>(kind, bytes)?)?;
                coercion::check(&stored, &value, false, &Notes::default(), outline)
                    .map_err(|_| "it is an integer, which the type would turn into something else")?;
            }
            Ok(value)
        }
        Kind::String => string::read_whole(bytes),
        // It was a list, so it is also one of any other numbers.
        Kind::Bytes => string::read_whole(bytes)
            .or_else(|problem| decode(Kind::Typed, &to_cbor(&bytes)?).map_err(|_| problem)),
        _ => Err(format!("it is of the kind {kind:?}, which no Rust type can read")),
    }
}

fn read<T: DeserializeOwned>(cbor: &[u8]) -> Checked<(T, Notes)> {
    reader::read(cbor, Manner::AsStored).or_else(|problem| floats::read_as_integers(cbor).ok_or(problem)?)
}

fn to_cbor(value: &impl Serialize) -> Checked<Vec<u8>> {
    let mut bytes = Vec::with_capacity(128);
    match ciborium::into_writer(value, &mut bytes) {
        Ok(()) => Ok(bytes),
        Err(ciborium::ser::Error::Value(problem)) => Err(problem),
        Err(ciborium::ser::Error::Io(error)) => Err(error.to_string()),
    }
}

fn from_cbor<T: DeserializeOwned>(bytes: &[u8]) -> Checked<T> {
    reader::read(bytes, Manner::AsStored).map(|(value, _)| value)
}
