//! Rust values as bytes, and back.
//!
//! A string, an integer or a byte string is stored as Redis stores it ([`string`]). Anything else is CBOR.
//! Neither CBOR nor serde keeps every value intact, so each direction is checked by going the other way:
//! - [`encode`] reads its bytes back, and refuses a value that returns with another [`fingerprint()`];
//! - [`decode`] writes its value out again, and refuses one that was changed to fit the type ([`coercion`]).

mod coercion;
mod fingerprint;
mod reader;
mod string;
#[cfg(test)]
mod tests;

use crate::encoding::envelope::Kind;
use fingerprint::fingerprint;
use reader::Relayed;
use serde::{Serialize, de::DeserializeOwned};
use std::mem::discriminant;

/// An error says what is wrong, for a person to read.
type Checked<T> = std::result::Result<T, String>;

pub(crate) fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Checked<(Kind, Vec<u8>)> {
    // This comes first, for it stops at a depth that would overflow the stack.
    let expected = identity(value)?;
    let reads_back = |kind, bytes: &[u8]| match read::<T>(kind, bytes).and_then(|back| identity(&back)) {
        Ok(found) if found == expected => Ok(()),
        Ok(_) => Err("it would read back as another value, as `Some(None)` does as `None`".to_owned()),
        Err(problem) => Err(format!("it could not be read back: {problem}")),
    };
    let cbor = to_cbor(value)?;
    match string::from_cbor::<T>(&cbor) {
        Some((kind, bytes)) if reads_back(kind, &bytes).is_ok() => Ok((kind, bytes)),
        _ => reads_back(Kind::Typed, &cbor).map(|()| (Kind::Typed, cbor)),
    }
}

/// An untagged enum does not tell serde its variant. Only that of the whole value can be seen without serde.
fn identity<T: Serialize>(value: &T) -> Checked<impl PartialEq + use<T>> {
    Ok((fingerprint(value)?, discriminant(value)))
}

pub(crate) fn decode<T: Serialize + DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    let value = read(kind, bytes)?;
    match kind {
        Kind::Typed => coercion::check(bytes, &to_cbor(&value)?)?,
        Kind::Integer => {
            let again = to_cbor(&value)?;
            // It may have become its digits as text, or a float.
            if string::from_cbor::<T>(&again).is_none_or(|(_, again)| again != bytes) {
                let stored = to_cbor(&string::read::<ciborium::Value>(kind, bytes)?)?;
                coercion::check(&stored, &again)
                    .map_err(|_| "it is an integer, which the type would turn into something else")?;
            }
        }
        _ => {}
    }
    Ok(value)
}

fn read<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    match kind {
        Kind::String | Kind::Integer => string::read(kind, bytes),
        Kind::Typed => from_cbor(bytes),
        _ => Err(format!("it is of the kind {kind:?}, which no Rust type can read")),
    }
}

fn to_cbor(value: &impl Serialize) -> Checked<Vec<u8>> {
    let mut bytes = Vec::with_capacity(128);
    match ciborium::into_writer(value, &mut bytes) {
        Ok(()) => Ok(bytes),
        Err(ciborium::ser::Error::Value(problem)) => Err(problem),
        Err(ciborium::ser::Error::Io(error)) => Err(error.to_string()),
    }
}

fn from_cbor<T: DeserializeOwned>(mut bytes: &[u8]) -> Checked<T> {
    use ciborium::de::Error;
    match ciborium::from_reader(&mut bytes) {
        Ok(Relayed(value)) if bytes.is_empty() => Ok(value),
        Ok(_) => Err("it holds more than the type has room for".into()),
        Err(Error::Semantic(_, problem)) => Err(problem),
        Err(Error::RecursionLimitExceeded) => Err(fingerprint::TOO_DEEP.into()),
        Err(Error::Io(_) | Error::Syntax(_)) => Err("it is not well-formed CBOR".into()),
    }
}
