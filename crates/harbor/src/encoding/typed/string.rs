//! Strings, integers and byte strings, as Redis stores them: bare bytes, and decimal digits for an integer.

use super::outline::{Form, Outline};
use super::runaway::{self, Watched};
use crate::encoding::envelope::Kind;
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeOwned, Error as _, IntoDeserializer, Visitor};
use serde::{Serialize, forward_to_deserialize_any};
use std::cell::Cell;
use std::str::FromStr;

type Misfit = Watched<de::value::Error>;

/// The value as a string, if its CBOR looks like one. Only reading it back can tell whether it is one.
pub fn from_cbor<T: Serialize + DeserializeOwned>(cbor: &[u8], value: &T) -> Option<(Kind, Vec<u8>)> {
    let integer = |digits: String| (Kind::Integer, digits.into_bytes());
    let string = |bytes: Vec<u8>| (Kind::String, bytes);
    // The first byte gives the type: RFC 8949, appendix B.
    match cbor.first()? {
        0x00..0x20 | 0xc2 => super::from_cbor::<u128>(cbor).ok().map(|n| integer(n.to_string())),
        0x20..0x40 | 0xc3 => super::from_cbor::<i128>(cbor).ok().map(|n| integer(n.to_string())),
        0x60..0x80 => super::from_cbor::<String>(cbor).ok().map(|text| string(text.into_bytes())),
        0x40..0x60 => super::from_cbor(cbor).ok().map(string),
        // An empty list, of something other than bytes.
        0x80 if read::<T>(Kind::String, &[0]).is_err() => None,
        0x80..0xa0 => {
            super::from_cbor(cbor).ok().filter(|_| may_be_a_string(value)).map(|list| (Kind::Bytes, list))
        }
        _ => None,
    }
}

/// Whether a list of small numbers is no tuple, array or set. As a string, `(52, 50)` would be the integer 42 too.
fn may_be_a_string<T: Serialize>(list: &T) -> bool {
    is_vec_of_bytes::<T>()
        || Outline::of(list).is_ok_and(|list| matches!(list.forms[..], [Form::List | Form::Collection]))
}

/// It needs no looking into.
fn is_vec_of_bytes<T>() -> bool {
    typeid::of::<T>() == typeid::of::<Vec<u8>>()
}

pub fn read<T: DeserializeOwned>(kind: Kind, bytes: &[u8]) -> super::Checked<T> {
    read_noting(kind, bytes, &Cell::default())
}

/// Refuses a type that would drop some of the bytes, as a set does.
pub fn read_whole<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> super::Checked<T> {
    let as_list = Cell::default();
    let value = read_noting(Kind::String, bytes, &as_list)?;
    if as_list.get()
        && !is_vec_of_bytes::<T>()
        && super::from_cbor::<Vec<u8>>(&super::to_cbor(&value)?).is_ok_and(|kept| kept.len() < bytes.len())
    {
        return Err("it would be changed to fit the type".into());
    }
    Ok(value)
}

fn read_noting<T: DeserializeOwned>(kind: Kind, bytes: &[u8], as_list: &Cell<bool>) -> super::Checked<T> {
    let reader = StringReader { kind, bytes, wrappers: 0, as_list };
    runaway::watch(|| T::deserialize(reader))?.map_err(|error| error.to_string())
}

/// Gives the bytes as text, as a number or one by one, whichever the type asks for.
struct StringReader<'a> {
    kind: Kind,
    bytes: &'a [u8],
    /// Options and newtypes so far. A type that wraps only itself would go on asking for ever.
    wrappers: usize,
    /// Whether the type has asked for the bytes one by one.
    as_list: &'a Cell<bool>,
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
        match self.wrappers < super::fingerprint::MAX_DEPTH {
            true => Ok(StringReader { wrappers: self.wrappers + 1, ..self }),
            false => Err(Misfit::custom(super::fingerprint::TOO_DEEP)),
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
        self.as_list.set(true);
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
