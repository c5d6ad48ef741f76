//! Rust values as bytes.

use crate::Kind;
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn encode<T: Serialize + DeserializeOwned>(value: &T) -> Result<(Kind, Vec<u8>), String> {
    Ok((Kind::Typed, postcard::to_stdvec(value).map_err(|error| error.to_string())?))
}

pub(crate) fn decode<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Result<T, String> {
    match (kind, postcard::take_from_bytes(bytes)) {
        (Kind::Typed, Ok((value, []))) => Ok(value),
        _ => Err("it holds a value of another type".into()),
    }
}
