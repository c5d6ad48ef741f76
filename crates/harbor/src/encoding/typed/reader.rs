//! What stands between the CBOR library and the type that reads.
//!
//! - The library limits the depth of lists and maps, but not of options and newtypes, which take no byte. A type that
//!   wraps only itself would go on asking for ever. So these are counted here.
//! - It keeps integers and floats apart. Here one may stand for the other, and [`coercion`](super::coercion) then
//!   refuses any that was rounded.
//! - Only a reader can learn the types within a value, which [`variants`](super::variants) needs.

use super::fingerprint::{MAX_DEPTH, TOO_DEEP};
use super::variants::{Probe, Probes};
use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};
use std::fmt;

/// A value that is read through a [`Relay`].
pub struct Relayed<T>(pub T, pub Probes);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Relayed<T> {
    fn deserialize<D: Deserializer<'de>>(reader: D) -> Result<Relayed<T>, D::Error> {
        let probes = Probes::default();
        let reader = Relay { inner: reader, wrappers: 0, wants_integer: false, probes: &probes, part: None };
        Ok(Relayed(T::deserialize(reader)?, probes))
    }
}

/// Stands for any of serde's readers, visitors and seeds, and wraps each that passes through it.
struct Relay<'a, X> {
    inner: X,
    /// The options and newtypes round this place.
    wrappers: usize,
    /// Of a visitor.
    wants_integer: bool,
    probes: &'a Probes,
    /// Of a reader: the type of the field or item that it is to give.
    part: Option<fn() -> [Probe; 2]>,
}

impl<'a, X> Relay<'a, X> {
    fn wrap<Y>(&self, inner: Y) -> Relay<'a, Y> {
        Relay { inner, wrappers: self.wrappers, wants_integer: false, probes: self.probes, part: None }
    }

    fn wrap_deeper<Y, E: de::Error>(&self, inner: Y) -> Result<Relay<'a, Y>, E> {
        match self.wrappers < MAX_DEPTH {
            true => Ok(Relay { wrappers: self.wrappers + 1, ..self.wrap(inner) }),
            false => Err(E::custom(TOO_DEEP)),
        }
    }
}

/// Methods that take a visitor last.
macro_rules! requests {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor);
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

macro_rules! numbers {
    ($wants_integer:literal: $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = Relay { wants_integer: $wants_integer, ..self.wrap(visitor) };
            self.inner.deserialize_any(visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Relay<'_, D> {
    type Error = D::Error;

    numbers!(true: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);
    numbers!(true: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128);
    numbers!(false: deserialize_f32 deserialize_f64);

    requests! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_map() deserialize_identifier() deserialize_ignored_any()
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    /// This is what an untagged enum asks.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        if let Some(pair) = self.part {
            self.probes.add(pair());
        }
        let visitor = self.wrap(visitor);
        self.inner.deserialize_any(visitor)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! scalars {
    ($($method:ident $type:ty),*) => {$(
        fn $method<E: de::Error>(self, value: $type) -> Result<V::Value, E> {
            self.inner.$method(value)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Relay<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(f)
    }

    scalars!(
        visit_bool bool, visit_i64 i64, visit_i128 i128, visit_u64 u64, visit_u128 u128, visit_char char,
        visit_str &str, visit_string String, visit_bytes &[u8], visit_byte_buf Vec<u8>
    );

    fn visit_f64<E: de::Error>(self, float: f64) -> Result<V::Value, E> {
        let whole = (self.wants_integer && float.fract() == 0.0).then_some(float as i128);
        match whole.map(|whole| (u64::try_from(whole), i64::try_from(whole))) {
            Some((Ok(whole), _)) => self.inner.visit_u64(whole),
            Some((_, Ok(whole))) => self.inner.visit_i64(whole),
            _ => self.inner.visit_f64(float),
        }
    }

    fn visit_none<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_unit<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }

    fn visit_some<D: Deserializer<'de>>(self, reader: D) -> Result<V::Value, D::Error> {
        let reader = self.wrap_deeper(reader)?;
        self.inner.visit_some(reader)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, reader: D) -> Result<V::Value, D::Error> {
        let reader = self.wrap_deeper(reader)?;
        self.inner.visit_newtype_struct(reader)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        let items = self.wrap(items);
        self.inner.visit_seq(items)
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        let entries = self.wrap(entries);
        self.inner.visit_map(entries)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        let variant = self.wrap(variant);
        self.inner.visit_enum(variant)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Relay<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<S::Value, D::Error> {
        let reader = Relay { part: Some(Probe::pair::<S::Value>), ..self.wrap(reader) };
        self.inner.deserialize(reader)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Relay<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Relay<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(self.wrap(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Relay<'a, A> {
    type Error = A::Error;
    type Variant = Relay<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (seed, here) = (self.wrap(seed), self.wrap(()));
        self.inner.variant_seed(seed).map(|(name, variant)| (name, here.wrap(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Relay<'_, A> {
    type Error = A::Error;

    requests!(tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]));

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed)
    }
}
