//! Rust values as bytes, and back.
//!
//! A string, an integer or a byte string is stored as Redis stores it ([`string`]). Anything else is [CBOR](cbor).
//! Neither keeps every value intact, so each direction is checked by going the other way:
//! - [`decode`] succeeds only if writing its value back would [keep](keeping) all that is stored;
//! - [`encode`] succeeds only if `decode` would then return an [equal](equality) value.
//!
//! Any other change of type is [declared](upgrades). Code of the user's own is never given data that is not stored, or about to be.

pub(crate) mod cbor;
mod choice;
mod equality;
mod keeping;
mod misfit;
mod reader;
mod string;
#[cfg(test)]
mod tests;
mod upgrades;
mod writer;

use crate::encoding::envelope::Kind;
use serde::{Serialize, de::DeserializeOwned};
use std::fmt::Debug;

pub use choice::{AMBIGUOUS, TypeReading};
pub use keeping::Fit;
pub use upgrades::{OtherFields, Upgraded, Upgrades};
pub use writer::MapKeys;
pub(crate) use writer::map_keys;

/// What an [`Object`](crate::Object) can hold: any type that derives `Serialize`, `Deserialize`, `PartialEq` and `Debug`.
///
/// A value is stored only if it would read back equal. One that is not equal even to itself, as with a NaN, must
/// instead read back with the same `Debug` form.
pub trait Storable: Serialize + DeserializeOwned + PartialEq + Debug {}

impl<T: Serialize + DeserializeOwned + PartialEq + Debug> Storable for T {}

/// An error says what is wrong, for a person to read.
type Checked<T> = std::result::Result<T, String>;

pub(crate) fn encode<T: Storable>(value: &T) -> Checked<(Kind, Vec<u8>)> {
    // This comes first, for it stops at a depth that would overflow the stack.
    let written = writer::write(value)?;
    let is_equal = |back: Checked<(T, Fit)>| {
        let (back, fit) = back.map_err(|problem| format!("it could not be read back: {problem}"))?;
        equality::check(value, &back)?;
        // Or else a declared upgrade could take it for an older value.
        (fit == Fit::Exact).then_some(()).ok_or_else(|| "it would read back in another form".to_owned())
    };
    match string::of(&written) {
        Some((kind, bytes)) if is_equal(string::decode(kind, &bytes)).is_ok() => Ok((kind, bytes)),
        _ => is_equal(from_cbor(&written.cbor)).map(|()| (Kind::Typed, written.cbor)),
    }
}

/// As it would be stored within another value.
pub(crate) fn to_cbor(value: &impl Serialize) -> Checked<Vec<u8>> {
    writer::write(value).map(|written| written.cbor)
}

/// Whatever serde makes of it.
pub(crate) fn read_cbor<T: DeserializeOwned>(cbor: &[u8]) -> Checked<T> {
    reader::read(cbor)
}

/// What `T` writes for the value that it makes of this one.
pub(crate) fn rewritten<T: Serialize + DeserializeOwned>(value: &ciborium::Value) -> Option<ciborium::Value> {
    read_cbor(&to_cbor(&read_cbor::<T>(&to_cbor(value).ok()?).ok()?).ok()?).ok()
}

pub(crate) fn are_written_alike<T: Serialize>(one: &T, other: &T) -> bool {
    matches!([one, other].map(writer::write), [Ok(one), Ok(other)] if one.cbor == other.cbor)
}

pub(crate) fn decode<T: Serialize + DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    decode_with_fit(kind, bytes).map(|(value, _)| value)
}

/// Whether writing `again` would keep all of `stored`. An error is a phrase: "would drop the stored `value.row`".
pub fn keeps(stored: &impl Serialize, again: &impl Serialize) -> Checked<Fit> {
    let write_failed = |problem| format!("could not be written: {problem}");
    let stored = writer::write(stored).map_err(write_failed)?;
    keeping::keeps(&stored.cbor, &writer::write(again).map_err(write_failed)?)
        .map_err(|loss| loss.to_string())
}

/// Whether two values would be stored alike, but for the order within maps and sets.
fn are_alike<T: Serialize>(one: &T, other: &T) -> Checked<bool> {
    Ok(matches!(keeping::keeps(&writer::write(one)?.cbor, &writer::write_closely(other)?), Ok(Fit::Exact)))
}

pub(crate) fn decode_with_fit<T: Serialize + DeserializeOwned>(
    kind: Kind,
    bytes: &[u8],
) -> Checked<(T, Fit)> {
    in_each_form(kind, bytes, string::decode, from_cbor)
}

/// Whatever serde makes of it.
fn decode_unchecked<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    in_each_form(kind, bytes, string::read, reader::read)
}

fn in_each_form<T>(
    kind: Kind,
    bytes: &[u8],
    as_string: impl Fn(Kind, &[u8]) -> Checked<T>,
    as_cbor: impl Fn(&[u8]) -> Checked<T>,
) -> Checked<T> {
    match kind {
        Kind::Typed => as_cbor(bytes),
        Kind::String | Kind::Integer => as_string(kind, bytes),
        // It was a list, so it is also one of any other numbers.
        Kind::Bytes => as_string(kind, bytes)
            .or_else(|problem| as_cbor(&writer::write(&bytes)?.cbor).map_err(|_| problem)),
        _ => Err(format!("it is of the kind {kind:?}, which no Rust type can read")),
    }
}

fn from_cbor<T: Serialize + DeserializeOwned>(stored: &[u8]) -> Checked<(T, Fit)> {
    if_kept(reader::read(stored)?, |again| keeping::keeps(stored, again))
}

/// Writes a value that has been read, and returns it if `keeps` finds nothing lost.
fn if_kept<T: Serialize>(
    value: T,
    keeps: impl FnOnce(&writer::Written) -> Result<Fit, keeping::Loss>,
) -> Checked<(T, Fit)> {
    let name = std::any::type_name::<T>;
    let again =
        writer::write(&value).map_err(|why| format!("`{}` could not be written back: {why}", name()))?;
    let fit = keeps(&again).map_err(|loss| format!("`{}` {loss}", name()))?;
    Ok((value, fit))
}
