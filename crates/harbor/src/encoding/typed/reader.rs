//! Gives CBOR to a type, as the `ciborium` library does, except that:
//! - options and newtypes count as depth too, since a type that wraps only itself would go on asking for ever;
//! - an integer and a float with no fraction may stand for each other;
//! - a tuple must take all of its list;
//! - an error has [its path](super::misfit).

use super::Checked;
use super::cbor::{self, Head, MAX_DEPTH, TAG, TAGGED, TOO_DEEP, UNTAGGED};
use super::misfit::{self, Misfit};
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, IntoDeserializer, Unexpected, Visitor};

const MALFORMED: &str = "it is not well-formed CBOR";
const TOO_LONG: &str = "it holds more than the type has room for";

type Read<T> = Result<T, Misfit>;

struct CborReader<'a> {
    rest: &'a [u8],
    /// How many of each [`Level`] are round this place.
    depths: [usize; 2],
}

enum Level {
    /// A list, a map or a variant.
    Stored,
    /// An option or a newtype.
    Wrapper,
}

/// The parts of a list or a map, or what a variant or a tag holds.
struct Within<'r, 'a> {
    reader: &'r mut CborReader<'a>,
    /// Of a map, in entries. `None` until a break is met.
    left: Option<usize>,
    index: usize,
    /// From the start of the latest key.
    key: &'a [u8],
    /// The name of the variant, if it is not stored.
    variant: Option<&'static str>,
    /// It comes before the parts.
    tag: Option<u64>,
}

pub fn read<T: DeserializeOwned>(cbor: &[u8]) -> Checked<T> {
    misfit::watch(|| {
        let mut reader = CborReader { rest: cbor, depths: [0; 2] };
        let value = T::deserialize(&mut reader)?;
        if reader.rest.is_empty() { Ok(value) } else { Err(Misfit::custom(TOO_LONG)) }
    })
}

#[inline]
fn text(bytes: &[u8]) -> Read<&str> {
    str::from_utf8(bytes).map_err(|_| Misfit::custom(MALFORMED))
}

impl<'a> CborReader<'a> {
    #[inline]
    fn take(&mut self) -> Read<Head<'a>> {
        Head::take(&mut self.rest).ok_or_else(|| Misfit::custom(MALFORMED))
    }

    /// A type that asks for a certain form has no use for tags.
    #[inline]
    fn take_untagged(&mut self) -> Read<Head<'a>> {
        loop {
            match self.take()? {
                Head::Tag(_) => {}
                head => return Ok(head),
            }
        }
    }

    #[inline]
    fn deeper<T>(&mut self, level: Level, read: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        let level = level as usize;
        if self.depths[level] == MAX_DEPTH {
            return Err(Misfit::custom(TOO_DEEP));
        }
        self.depths[level] += 1;
        let value = read(self);
        self.depths[level] -= 1;
        value
    }

    #[inline]
    fn parts<T>(&mut self, left: Option<usize>, read: impl FnOnce(&mut Within) -> Read<T>) -> Read<T> {
        self.deeper(Level::Stored, |reader| {
            let mut parts = Within { key: reader.rest, reader, left, index: 0, variant: None, tag: None };
            let value = read(&mut parts)?;
            if parts.has_next() { Err(Misfit::custom(TOO_LONG)) } else { Ok(value) }
        })
    }

    fn tagged<'de, V: Visitor<'de>>(&mut self, tag: Option<u64>, visitor: V) -> Read<V::Value> {
        self.parts(Some(tag.iter().len()), |parts| {
            (parts.variant, parts.tag) = (Some(if tag.is_some() { TAGGED } else { UNTAGGED }), tag);
            visitor.visit_enum(parts)
        })
    }

    #[inline]
    fn visit<'de, V: Visitor<'de>>(&mut self, head: Head, visitor: V) -> Read<V::Value> {
        match head {
            Head::Null => visitor.visit_none(),
            Head::Bool(truth) => visitor.visit_bool(truth),
            Head::Positive(number) => match u64::try_from(number) {
                Ok(small) => visitor.visit_u64(small),
                Err(_) => visitor.visit_u128(number),
            },
            Head::Negative(number) => match (i64::try_from(number), i128::try_from(number)) {
                (Ok(small), _) => visitor.visit_i64(!small),
                (_, Ok(large)) => visitor.visit_i128(!large),
                _ => Err(Misfit::custom("its number is too large")),
            },
            Head::Float(bits) => visitor.visit_f64(f64::from_bits(bits)),
            Head::Text(bytes) => visitor.visit_str(text(bytes)?),
            Head::Bytes(bytes) => visitor.visit_bytes(bytes),
            Head::List(length) => self.parts(length, |items| visitor.visit_seq(items)),
            Head::Map(length) => self.parts(length, |entries| visitor.visit_map(entries)),
            Head::Tag(tag) => self.tagged(Some(tag), visitor),
        }
    }
}

/// Methods that take a head. The visitor gets it as it is, unless an arm says otherwise.
macro_rules! requests {
    ($($($method:ident($($type:ty),*))+ => |$reader:ident, $visitor:ident| $arms:tt)*) => {$($(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $(_: $type,)* $visitor: V) -> Read<V::Value> {
            let $reader = self;
            requests!(@match $reader, $visitor, $arms)
        }
    )+)*};
    (@match $reader:ident, $visitor:ident, { $($arms:tt)* }) => {
        match $reader.take_untagged()? { $($arms)* head => $reader.visit(head, $visitor) }
    };
}

/// Methods that give a whole number in one form, if it fits, since a visitor that is written by hand may take no other.
macro_rules! integers {
    ($($method:ident $visit:ident),*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
            let head = self.take_untagged()?.by_value();
            match head.integer() {
                Some(number) => visitor.$visit(number),
                None => self.visit(head, visitor),
            }
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut CborReader<'_> {
    type Error = Misfit;

    requests! {
        deserialize_bool() deserialize_f32() deserialize_f64() deserialize_str() deserialize_bytes() => |reader, visitor| {}

        // A visitor that is written by hand may take only the form for which it asks.
        deserialize_string() => |reader, visitor| {
            Head::Text(bytes) => visitor.visit_string(text(bytes)?.into()),
        }
        deserialize_byte_buf() => |reader, visitor| {
            Head::Bytes(bytes) => visitor.visit_byte_buf(bytes.into()),
        }
        deserialize_char() => |reader, visitor| {
            Head::Text(bytes) => visitor.visit_char(text(bytes)?.parse().map_err(Misfit::custom)?),
        }
        deserialize_unit() deserialize_unit_struct(&str) => |reader, visitor| {
            Head::Null => visitor.visit_unit(),
        }
        deserialize_seq() deserialize_tuple(usize) deserialize_tuple_struct(&str, usize) => |reader, visitor| {
            Head::Bytes(bytes) => SeqDeserializer::new(bytes.iter().copied()).deserialize_any(visitor),
        }
        // Fields and variants go by name, though serde would take their places too.
        deserialize_map() deserialize_struct(&str, &[&str]) => |reader, visitor| {
            Head::List(_) => Err(Misfit::invalid_type(Unexpected::Seq, &visitor)),
        }
        deserialize_identifier() => |reader, visitor| {
            Head::Positive(_) => Err(Misfit::invalid_type(Unexpected::Other("a number"), &visitor)),
        }
    }

    integers! {
        deserialize_u8 visit_u64, deserialize_u16 visit_u64, deserialize_u32 visit_u64, deserialize_u64 visit_u64,
        deserialize_i8 visit_i64, deserialize_i16 visit_i64, deserialize_i32 visit_i64, deserialize_i64 visit_i64,
        deserialize_i128 visit_i128, deserialize_u128 visit_u128
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        self.take().and_then(|head| self.visit(head, visitor))
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        self.take_untagged().and_then(|head| self.visit(head, visitor))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        let start = self.rest;
        if self.take()? == Head::Null {
            return visitor.visit_none();
        }
        self.rest = start;
        self.deeper(Level::Wrapper, |reader| visitor.visit_some(reader))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Read<V::Value> {
        self.deeper(Level::Wrapper, |reader| visitor.visit_newtype_struct(reader))
    }

    /// A variant with no fields is its name. Any other is a map of one entry.
    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, _: &[&str], visitor: V) -> Read<V::Value> {
        let start = self.rest;
        match if name == TAG { self.take()? } else { self.take_untagged()? } {
            Head::Tag(tag) => self.tagged(Some(tag), visitor),
            _ if name == TAG => {
                self.rest = start;
                self.tagged(None, visitor)
            }
            Head::Map(Some(1)) => self.parts(Some(0), |variant| visitor.visit_enum(variant)),
            Head::Text(name) => visitor.visit_enum(text(name)?.into_deserializer()),
            other => self.visit(other, visitor),
        }
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl Within<'_, '_> {
    #[inline]
    fn has_next(&mut self) -> bool {
        cbor::has_next(&mut self.left, &mut self.reader.rest)
    }

    #[inline]
    fn under_key<T>(&mut self, read: impl FnOnce(&mut CborReader) -> Read<T>) -> Read<T> {
        read(self.reader).map_err(|misfit| misfit.within(cbor::step_to(self.key)))
    }
}

impl<'de> de::SeqAccess<'de> for Within<'_, '_> {
    type Error = Misfit;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        if let Some(tag) = self.tag.take() {
            return seed.deserialize(tag.into_deserializer()).map(Some);
        }
        self.index += 1;
        let item = self.has_next().then(|| seed.deserialize(&mut *self.reader)).transpose();
        item.map_err(|misfit| misfit.within(format!("[{}]", self.index - 1)))
    }

    /// No part is shorter than a byte, so a false length takes no memory.
    fn size_hint(&self) -> Option<usize> {
        self.left.map(|left| left.min(self.reader.rest.len()))
    }
}

impl<'de> de::MapAccess<'de> for Within<'_, '_> {
    type Error = Misfit;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        self.key = self.reader.rest;
        self.has_next().then(|| self.under_key(|reader| seed.deserialize(reader))).transpose()
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<S::Value> {
        self.under_key(|reader| seed.deserialize(reader))
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Within<'_, '_> {
    type Error = Misfit;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<(S::Value, Self)> {
        match self.variant {
            Some(name) => Ok((seed.deserialize(IntoDeserializer::<Misfit>::into_deserializer(name))?, self)),
            None => Ok((seed.deserialize(&mut *self.reader)?, self)),
        }
    }
}

impl<'de> de::VariantAccess<'de> for &mut Within<'_, '_> {
    type Error = Misfit;

    fn unit_variant(self) -> Read<()> {
        self.newtype_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<S::Value> {
        self.under_key(|reader| seed.deserialize(reader))
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Read<V::Value> {
        match self.tag {
            Some(_) => visitor.visit_seq(self),
            None => self.under_key(|reader| de::Deserializer::deserialize_seq(reader, visitor)),
        }
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Read<V::Value> {
        self.under_key(|reader| de::Deserializer::deserialize_map(reader, visitor))
    }
}
