//! Strings, integers and byte strings, as Redis stores them: bare bytes, and decimal digits for an integer.

use super::cbor::{Head, MAX_DEPTH, TOO_DEEP};
use super::keeping::{self, Fit, Loss};
use super::misfit::{self, Misfit};
use super::writer::{self, Written};
use super::{Checked, if_kept, reader};
use crate::encoding::envelope::Kind;
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeOwned, Error as _, IntoDeserializer, Visitor};
use serde::{Serialize, forward_to_deserialize_any};
use std::str::FromStr;

/// The value as a string, if it is written like one. Only reading it back can tell whether it is one.
///
/// A tuple, an array or a set of bytes is none: as a string, `(52, 50)` would be the integer 42 too.
pub fn of(written: &Written) -> Option<(Kind, Vec<u8>)> {
    match Head::take(&mut &written.cbor[..])? {
        Head::Text(bytes) | Head::Bytes(bytes) => Some((Kind::String, bytes.into())),
        _ if written.is_list_of_bytes => Some((Kind::Bytes, reader::read(&written.cbor).ok()?)),
        other => Some((Kind::Integer, digits(other)?.into())),
    }
}

/// The string is kept if the type would write the same bytes, in whichever form. It fits exactly only in the stored form.
pub fn decode<T: Serialize + DeserializeOwned>(kind: Kind, stored: &[u8]) -> Checked<(T, Fit)> {
    let value = read(kind, stored)?;
    let fit_as = |written| if written == kind { Fit::Exact } else { Fit::ChangesKind };
    for (known, written) in [(typeid::of::<Vec<u8>>(), Kind::Bytes), (typeid::of::<String>(), Kind::String)] {
        if known == typeid::of::<T>() {
            return Ok((value, fit_as(written)));
        }
    }
    if_kept(value, |again| match Head::take(&mut &again.cbor[..]) {
        Some(Head::Text(bytes) | Head::Bytes(bytes)) if bytes == stored => Ok(fit_as(Kind::String)),
        Some(Head::List(_)) => {
            let list = writer::write(&stored).map_err(|_| Loss::CHANGE)?;
            Ok(keeping::keeps(&list.cbor, again)?.max(fit_as(Kind::Bytes)))
        }
        Some(other) if digits(other.by_value()).is_some_and(|digits| digits.as_bytes() == stored) => {
            Ok(Fit::of_heads(other.by_value(), other).max(fit_as(Kind::Integer)))
        }
        _ => Err(Loss::CHANGE),
    })
}

pub fn read<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> Checked<T> {
    misfit::watch(|| T::deserialize(StringReader { kind, bytes, wrappers: 0 }))
}

fn digits(integer: Head) -> Option<String> {
    let unsigned = integer.integer::<u128>().map(|number| number.to_string());
    unsigned.or_else(|| Some(integer.integer::<i128>()?.to_string()))
}

/// Gives the bytes as text, as a number or one by one, whichever the type asks for.
struct StringReader<'a> {
    kind: Kind,
    bytes: &'a [u8],
    /// Options and newtypes so far. A type that wraps only itself would go on asking for ever.
    wrappers: usize,
}

impl<'a> StringReader<'a> {
    /// As for `INCR`, a number has one spelling: no `+`, no space and no leading zero.
    fn number<N: FromStr + ToString>(&self) -> Option<N> {
        let number: N = str::from_utf8(self.bytes).ok()?.parse().ok()?;
        (number.to_string().as_bytes() == self.bytes).then_some(number)
    }

    fn text(&self) -> Result<&'a str, Misfit> {
        str::from_utf8(self.bytes).map_err(|_| Misfit::custom("it is not UTF-8 text"))
    }

    fn unwrapped(self) -> Result<Self, Misfit> {
        match self.wrappers < MAX_DEPTH {
            true => Ok(StringReader { wrappers: self.wrappers + 1, ..self }),
            false => Err(Misfit::custom(TOO_DEEP)),
        }
    }
}

macro_rules! integers {
    ($($method:ident $visit:ident $type:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
            let problem = concat!("it is not an integer that fits in ", stringify!($type));
            visitor.$visit(self.number::<$type>().ok_or_else(|| Misfit::custom(problem))?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for StringReader<'_> {
    type Error = Misfit;

    integers!(
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_i128 visit_i128 i128,
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128
    );

    forward_to_deserialize_any!(bool f32 f64 char unit unit_struct tuple_struct map struct identifier ignored_any);

    /// For a type that takes what comes, such as `serde_json::Value`, the kind tells 42 from "42".
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        match self.kind {
            Kind::Integer if self.number::<u64>().is_some() => self.deserialize_u64(visitor),
            Kind::Integer if self.number::<i64>().is_some() => self.deserialize_i64(visitor),
            Kind::Integer if self.number::<u128>().is_some() => self.deserialize_u128(visitor),
            Kind::Integer => self.deserialize_i128(visitor),
            _ => match str::from_utf8(self.bytes) {
                Ok(text) => visitor.visit_str(text),
                Err(_) => visitor.visit_bytes(self.bytes),
            },
        }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_str(self.text()?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_bytes(self.bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_bytes(visitor)
    }

    /// Serde takes a `Vec<u8>` for a list like any other. One that was a `u8` must not be given its digits.
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        match self.kind {
            Kind::Integer => self.deserialize_any(visitor),
            _ => SeqDeserializer::new(self.bytes.iter().copied().map(Byte)).deserialize_any(visitor),
        }
    }

    /// Earlier builds stored tuples and arrays of bytes as strings.
    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_some(self.unwrapped()?)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_newtype_struct(self.unwrapped()?)
    }

    /// A variant with no fields is stored as its name.
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_enum(self.text()?.into_deserializer())
    }

    /// As the CBOR library says.
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// One byte of a string. Only a `u8` can take it, so that text is never read as a list of numbers.
struct Byte(u8);

impl<'de> de::Deserializer<'de> for Byte {
    type Error = Misfit;

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_u8(self.0)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Misfit> {
        Err(Misfit::custom("it is a string of bytes, and not a list of anything else"))
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl IntoDeserializer<'_, Misfit> for Byte {
    type Deserializer = Byte;

    fn into_deserializer(self) -> Byte {
        self
    }
}
