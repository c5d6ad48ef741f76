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
mod variants;

use crate::encoding::envelope::Kind;
use fingerprint::fingerprint;
use reader::Relayed;
use serde::{Serialize, de::DeserializeOwned};
use variants::{Probes, variant};

/// An error says what is wrong, for a person to read.
type Checked<T> = std::result::Result<T, String>;

pub(crate) fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Checked<(Kind, Vec<u8>)> {
    // This comes first, for it stops at a depth that would overflow the stack.
    let plain = fingerprint(value, &Probes::default())?;
    let is_same = |Relayed(back, probes): Relayed<T>| {
        let expected = if probes.is_empty() { plain } else { fingerprint(value, &probes)? };
        Ok(fingerprint(&back, &probes)? == expected && variant(&back) == variant(value))
    };
    let reads_back = |kind, bytes: &[u8]| match read(kind, bytes).and_then(is_same) {
        Ok(true) => Ok(()),
        Ok(false) => Err("it would read back as another value, as `Some(None)` does as `None`".to_owned()),
        Err(problem) => Err(format!("it could not be read back: {problem}")),
    };
    let cbor = to_cbor(value)?;
    match string::from_cbor::<T>(&cbor) {
        Some((kind, bytes)) if reads_back(kind, &bytes).is_ok() => Ok((kind, bytes)),
        _ => reads_back(Kind::Typed, &cbor).map(|()| (Kind::Typed, cbor)),
    }
}

pub(crate) fn decode<T: Serialize + DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    let Relayed(value, _) = read(kind, bytes)?;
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

fn read<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<Relayed<T>> {
    match kind {
        Kind::String | Kind::Integer => Ok(Relayed(string::read(kind, bytes)?, Probes::default())),
        Kind::Typed => relay_cbor(bytes),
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

fn from_cbor<T: DeserializeOwned>(bytes: &[u8]) -> Checked<T> {
    relay_cbor(bytes).map(|Relayed(value, _)| value)
}

fn relay_cbor<T: DeserializeOwned>(mut bytes: &[u8]) -> Checked<Relayed<T>> {
    use ciborium::de::Error;
    match ciborium::from_reader(&mut bytes) {
        Ok(value) if bytes.is_empty() => Ok(value),
        Ok(_) => Err("it holds more than the type has room for".into()),
        Err(Error::Semantic(_, problem)) => Err(problem),
        Err(Error::RecursionLimitExceeded) => Err(fingerprint::TOO_DEEP.into()),
        Err(Error::Io(_) | Error::Syntax(_)) => Err("it is not well-formed CBOR".into()),
    }
}
