//! A hash of all that a value tells serde, for comparing values whose type has no `PartialEq`.
//!
//! It tells apart what CBOR does not, such as `None` and `Some(None)`, or `5u32` and `5u64`. It ignores the order of
//! items, which CBOR keeps anyway, but a `HashSet` or a `HashMap` does not.

use super::variants::Probes;
use serde::Serialize;
use serde::de::value::Error;
use serde::ser::{self, Error as _};
use std::hash::{BuildHasher, Hash};

/// Of options, structs, lists and the like. The CBOR library has the same limit, but only when it reads.
pub const MAX_DEPTH: usize = 256;
pub const TOO_DEEP: &str = "it is nested too deeply";

pub fn fingerprint(value: &impl Serialize, probes: &Probes) -> super::Checked<u64> {
    value.serialize(Part { depth: 0, sum: 0, key: 0, probes }).map_err(|error| error.to_string())
}

pub fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

/// One part of a value. Its hash is that of the sum of its name's and its items'.
struct Part<'a> {
    probes: &'a Probes,
    depth: usize,
    sum: u64,
    /// In a map, the hash of the key whose value comes next.
    key: u64,
}

type Hashed<T = u64> = std::result::Result<T, Error>;

impl Part<'_> {
    fn named(self, name: impl Hash) -> Hashed<Self> {
        Ok(Part { sum: hash(name), ..self })
    }

    fn inner(&self, item: &(impl Serialize + ?Sized)) -> Hashed {
        match self.depth < MAX_DEPTH {
            true => {
                let calls = item.serialize(Part { depth: self.depth + 1, sum: 0, key: 0, ..*self })?;
                Ok(self.probes.variant(item).map_or(calls, |variant| hash((variant, calls))))
            }
            false => Err(Error::custom(TOO_DEEP)),
        }
    }

    fn add(&mut self, label: impl Hash, item: &(impl Serialize + ?Sized)) -> Hashed<()> {
        self.sum = self.sum.wrapping_add(hash((label, self.inner(item)?)));
        Ok(())
    }
}

macro_rules! scalars {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Hashed {
            Ok(hash((stringify!($type), value)))
        }
    )*};
}

impl ser::Serializer for Part<'_> {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    scalars!(
        serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64, serialize_i128 i128,
        serialize_u8 u8, serialize_u16 u16, serialize_u32 u32, serialize_u64 u64, serialize_u128 u128,
        serialize_bool bool, serialize_char char, serialize_str &str, serialize_bytes &[u8]
    );

    fn serialize_f32(self, value: f32) -> Hashed {
        Ok(hash(("f32", self.serialize_f64(value.into())?)))
    }

    fn serialize_f64(self, value: f64) -> Hashed {
        Ok(hash(("f64", (!value.is_nan()).then_some(value.to_bits()))))
    }

    fn serialize_none(self) -> Hashed {
        Ok(hash("none"))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Hashed {
        Ok(hash(("some", self.inner(value)?)))
    }

    fn serialize_unit(self) -> Hashed {
        Ok(hash("unit"))
    }

    fn serialize_unit_struct(self, name: &str) -> Hashed {
        Ok(hash(name))
    }

    fn serialize_unit_variant(self, name: &str, _: u32, variant: &str) -> Hashed {
        Ok(hash((name, variant)))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Hashed {
        Ok(hash((name, self.inner(value)?)))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Hashed {
        Ok(hash((name, variant, self.inner(value)?)))
    }

    fn serialize_seq(self, _: Option<usize>) -> Hashed<Self> {
        self.named("seq")
    }

    fn serialize_tuple(self, _: usize) -> Hashed<Self> {
        self.named("tuple")
    }

    fn serialize_tuple_struct(self, name: &str, _: usize) -> Hashed<Self> {
        self.named(name)
    }

    fn serialize_tuple_variant(self, name: &str, _: u32, variant: &str, _: usize) -> Hashed<Self> {
        self.named((name, variant))
    }

    fn serialize_map(self, _: Option<usize>) -> Hashed<Self> {
        self.named("map")
    }

    fn serialize_struct(self, name: &str, _: usize) -> Hashed<Self> {
        self.named(name)
    }

    fn serialize_struct_variant(self, name: &str, _: u32, variant: &str, _: usize) -> Hashed<Self> {
        self.named((name, variant))
    }

    /// As the CBOR library says.
    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! items {
    ($($trait:ident $method:ident $($field:ident)?),*) => {$(
        impl ser::$trait for Part<'_> {
            type Ok = u64;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($field: &str,)? item: &T) -> Hashed<()> {
                self.add(($($field,)?), item)
            }

            fn end(self) -> Hashed {
                Ok(hash(self.sum))
            }
        }
    )*};
}

items!(
    SerializeSeq serialize_element, SerializeTuple serialize_element,
    SerializeTupleStruct serialize_field, SerializeTupleVariant serialize_field,
    SerializeStruct serialize_field name, SerializeStructVariant serialize_field name
);

impl ser::SerializeMap for Part<'_> {
    type Ok = u64;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Hashed<()> {
        self.inner(key).map(|key| self.key = key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Hashed<()> {
        self.add(self.key, value)
    }

    fn end(self) -> Hashed {
        Ok(hash(self.sum))
    }
}
