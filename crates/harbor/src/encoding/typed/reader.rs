//! What stands between the CBOR library and the type that reads.
//!
//! - The library limits the depth of lists and maps, but not of options and newtypes, which take no byte. A type that
//!   wraps only itself would go on asking for ever. So these are counted here.
//! - It keeps integers and floats apart. Here one may stand for the other. A float that would be rounded is noted,
//!   since [`coercion`](super::coercion) sees only the fields that are written again.
//! - So is each list that a set reads, since the set may drop a duplicate.
//! - Only a reader can learn the types within a value, which [`variants`](super::variants) needs.

use super::Checked;
use super::fingerprint::{MAX_DEPTH, TOO_DEEP};
use super::pairing::Content;
use super::runaway::{self, Watched};
use super::variants::{Probe, Probes};
use serde::de::{
    self, Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IgnoredAny, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};
use std::any::{TypeId, type_name};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::{fmt, io};

/// How the data is given to the type.
#[derive(Default, PartialEq)]
pub enum Manner {
    #[default]
    AsStored,
    /// Newtypes of this name get a tuple of one field, since only then do they show that field's type.
    Opening(&'static str),
    /// Each float with no fraction is an integer, but for those whose place in this list is `false`.
    Integers(Vec<bool>),
}

/// What a reading has found out.
#[derive(Default)]
pub struct Notes {
    manner: Manner,
    probes: Probes,
    /// The names of those whose field may be an untagged enum.
    newtypes: RefCell<BTreeSet<&'static str>>,
    pub whole_floats: Cell<usize>,
    /// The numbers that were given to a float which cannot hold them.
    pub rounded: RefCell<BTreeSet<Content>>,
    /// How often each number that some float cannot hold was skipped, outside serde's buffer.
    pub skipped: RefCell<BTreeMap<Content, usize>>,
    /// Where the items of each set lie in the data, outside serde's buffer.
    pub sets: RefCell<Vec<Range<usize>>>,
    /// How many structs with a flattened field were read, outside serde's buffer.
    pub flat_structs: Cell<usize>,
}

impl Notes {
    /// Those that this reading of `cbor` has noted, and those that its newtypes hold.
    pub fn into_probes<T: DeserializeOwned>(self, cbor: &[u8]) -> Probes {
        for name in self.newtypes.into_inner() {
            // A newtype that is read by hand may take no tuple.
            if let Ok((_, opened)) = read::<T>(cbor, Manner::Opening(name)) {
                self.probes.merge(opened.probes);
            }
        }
        self.probes
    }
}

thread_local! {
    /// Of the reading that is about to begin. The CBOR library has no other way to pass it on.
    static MANNER: Cell<Manner> = const { Cell::new(Manner::AsStored) };
    /// How many bytes the reading under way has taken. The library does not tell that either.
    static POSITION: Cell<usize> = const { Cell::new(0) };
}

/// The data, which keeps [`POSITION`] up to date.
struct Source<'a> {
    rest: &'a [u8],
    length: usize,
}

impl io::Read for Source<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.rest.read(buffer)?;
        POSITION.set(self.length - self.rest.len());
        Ok(count)
    }
}

pub fn read<T: DeserializeOwned>(bytes: &[u8], manner: Manner) -> Checked<(T, Notes)> {
    use ciborium::de::Error;
    MANNER.set(manner);
    let mut source = Source { rest: bytes, length: bytes.len() };
    match runaway::watch(|| ciborium::from_reader(&mut source))? {
        Ok(Relayed(value, notes)) if source.rest.is_empty() => Ok((value, notes)),
        Ok(_) => Err("it holds more than the type has room for".into()),
        Err(Error::Semantic(_, problem)) => Err(problem),
        Err(Error::RecursionLimitExceeded) => Err(TOO_DEEP.into()),
        Err(Error::Io(_) | Error::Syntax(_)) => Err("it is not well-formed CBOR".into()),
    }
}

/// A value that is read through a [`Relay`].
struct Relayed<T>(T, Notes);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Relayed<T> {
    fn deserialize<D: Deserializer<'de>>(reader: D) -> Result<Relayed<T>, D::Error> {
        let notes = Notes { manner: MANNER.take(), ..Notes::default() };
        let reader = Relay { inner: reader, wrappers: 0, recipient: Recipient::Other, notes: &notes };
        Ok(Relayed(T::deserialize(reader).map_err(Watched::inner)?, notes))
    }
}

/// Stands for any of serde's readers, visitors and seeds, and wraps each that passes through it.
struct Relay<'a, X> {
    inner: X,
    /// The options and newtypes round this place.
    wrappers: usize,
    recipient: Recipient,
    notes: &'a Notes,
}

/// What is known of the type that reads at a place.
#[derive(Clone, Copy)]
enum Recipient {
    Integer,
    Single,
    Double,
    /// It is that of a field or an item.
    Part(fn() -> [Probe; 2]),
    /// It is a newtype of this name, or its field.
    Newtype(&'static str),
    Other,
}

impl<'a, X> Relay<'a, X> {
    fn wrap<Y>(&self, inner: Y) -> Relay<'a, Y> {
        Relay { inner, wrappers: self.wrappers, recipient: Recipient::Other, notes: self.notes }
    }

    fn deeper<E: de::Error>(self) -> Result<Self, E> {
        match self.wrappers < MAX_DEPTH {
            true => Ok(Relay { wrappers: self.wrappers + 1, ..self }),
            false => Err(E::custom(TOO_DEEP)),
        }
    }

    /// What the recipient makes of this number, if it is a float.
    fn as_received(&self, number: f64) -> Option<f64> {
        match self.recipient {
            Recipient::Single => Some((number as f32).into()),
            Recipient::Double => Some(number),
            _ => None,
        }
    }

    fn note_integer(&self, integer: i128) {
        if self.as_received(integer as f64).is_some_and(|float| float as i128 != integer) {
            self.notes.rounded.borrow_mut().insert(Content::Integer(integer));
        }
    }

    /// Of a number that is read as a `T`.
    fn note_if_skipped<T>(&self, number: impl Into<ciborium::Value>) {
        if typeid::of::<T>() == TypeId::of::<IgnoredAny>() {
            let number = Content::of(&number.into());
            if number.roundings().next().is_some() {
                *self.notes.skipped.borrow_mut().entry(number).or_default() += 1;
            }
        }
    }

    /// Whether the next float that has no fraction is to be given as an integer.
    fn takes_integer(&self) -> bool {
        let place = self.notes.whole_floats.replace(self.notes.whole_floats.get() + 1);
        matches!(self.recipient, Recipient::Integer)
            || matches!(&self.notes.manner, Manner::Integers(chosen) if chosen.get(place) != Some(&false))
    }
}

/// Only these are known to keep each item once.
fn is_set<T>() -> bool {
    let sets = ["alloc::collections::btree::set::BTreeSet<", "std::collections::hash::set::HashSet<"];
    sets.iter().any(|set| type_name::<T>().starts_with(set))
}

/// A newtype's field, as a tuple of one.
struct OneField<D>(Option<D>);

impl<'de, D: Deserializer<'de>> SeqAccess<'de> for OneField<D> {
    type Error = D::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, D::Error> {
        self.0.take().map(|reader| seed.deserialize(reader)).transpose()
    }
}

/// Methods that take a visitor last.
macro_rules! requests {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor);
            self.inner.$method($($argument,)* visitor).map_err(Watched)
        }
    )*};
}

macro_rules! numbers {
    ($recipient:ident: $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = Relay { recipient: Recipient::$recipient, ..self.wrap(visitor) };
            self.inner.deserialize_any(visitor).map_err(Watched)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Relay<'_, D> {
    type Error = Watched<D::Error>;

    numbers!(Integer: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);
    numbers!(Integer: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128);
    numbers!(Single: deserialize_f32);
    numbers!(Double: deserialize_f64);

    requests! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_identifier() deserialize_ignored_any()
        deserialize_unit_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        let visitor = Relay { recipient: Recipient::Newtype(name), ..self.wrap(visitor) };
        self.inner.deserialize_newtype_struct(name, visitor).map_err(Watched)
    }

    /// A derived struct asks this if it has a flattened field.
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        if type_name::<V>().contains("::__Visitor") {
            self.notes.flat_structs.update(|count| count + 1);
        }
        let visitor = self.wrap(visitor);
        self.inner.deserialize_map(visitor).map_err(Watched)
    }

    /// This is what an untagged enum asks.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        match self.recipient {
            Recipient::Part(pair) => self.notes.probes.add(pair()),
            Recipient::Newtype(name) => _ = self.notes.newtypes.borrow_mut().insert(name),
            Recipient::Integer | Recipient::Single | Recipient::Double | Recipient::Other => {}
        }
        let visitor = self.wrap(visitor);
        self.inner.deserialize_any(visitor).map_err(Watched)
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
        visit_bool bool, visit_i128 i128, visit_u128 u128, visit_char char,
        visit_str &str, visit_string String, visit_bytes &[u8], visit_byte_buf Vec<u8>
    );

    fn visit_i64<E: de::Error>(self, integer: i64) -> Result<V::Value, E> {
        self.note_integer(integer.into());
        self.note_if_skipped::<V::Value>(integer);
        self.inner.visit_i64(integer)
    }

    fn visit_u64<E: de::Error>(self, integer: u64) -> Result<V::Value, E> {
        self.note_integer(integer.into());
        self.note_if_skipped::<V::Value>(integer);
        self.inner.visit_u64(integer)
    }

    fn visit_f64<E: de::Error>(self, float: f64) -> Result<V::Value, E> {
        if self.as_received(float).is_some_and(|received| received != float && !float.is_nan()) {
            self.notes.rounded.borrow_mut().insert(Content::of(&float.into()));
        }
        self.note_if_skipped::<V::Value>(float);
        let whole = (float.fract() == 0.0 && self.takes_integer()).then_some(float as i128);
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
        let reader = self.wrap(reader).deeper()?;
        self.inner.visit_some(reader).map_err(Watched::inner)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, reader: D) -> Result<V::Value, D::Error> {
        if matches!(self.recipient, Recipient::Newtype(name) if self.notes.manner == Manner::Opening(name)) {
            return self.deeper()?.visit_seq(OneField(Some(reader)));
        }
        let reader = Relay { recipient: self.recipient, ..self.wrap(reader) }.deeper()?;
        self.inner.visit_newtype_struct(reader).map_err(Watched::inner)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        let (items, start) = (self.wrap(items), POSITION.get());
        let list = self.inner.visit_seq(items).map_err(Watched::inner)?;
        if is_set::<V::Value>() {
            self.notes.sets.borrow_mut().push(start..POSITION.get());
        }
        Ok(list)
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        let entries = self.wrap(entries);
        self.inner.visit_map(entries).map_err(Watched::inner)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        let variant = self.wrap(variant);
        self.inner.visit_enum(variant).map_err(Watched::inner)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Relay<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<S::Value, D::Error> {
        let reader = Relay { recipient: Recipient::Part(Probe::pair::<S::Value>), ..self.wrap(reader) };
        self.inner.deserialize(reader).map_err(Watched::inner)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Relay<'_, A> {
    type Error = Watched<A::Error>;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Self::Error> {
        self.inner.next_element_seed(self.wrap(seed)).map_err(Watched)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Relay<'_, A> {
    type Error = Watched<A::Error>;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Self::Error> {
        self.inner.next_key_seed(self.wrap(seed)).map_err(Watched)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Self::Error> {
        self.inner.next_value_seed(self.wrap(seed)).map_err(Watched)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Relay<'a, A> {
    type Error = Watched<A::Error>;
    type Variant = Relay<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Self::Error> {
        let (seed, here) = (self.wrap(seed), self.wrap(()));
        self.inner.variant_seed(seed).map(|(name, variant)| (name, here.wrap(variant))).map_err(Watched)
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Relay<'_, A> {
    type Error = Watched<A::Error>;

    requests!(tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]));

    fn unit_variant(self) -> Result<(), Self::Error> {
        self.inner.unit_variant().map_err(Watched)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Self::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed).map_err(Watched)
    }
}
