//! Describing a Rust type by what its `Deserialize` asks for.
//!
//! Each probe leads it down one path, notes its request there, and fails. So no code of the user's is given a value.
//! Only the standard types and derived ones take all that they ask for. Those are told by their names, and any other is
//! [`ValueType::Checked`].

use super::{Presence, RecordField, TimeSpelling, ValueType};
use crate::encoding::typed;
use ciborium::Value;
use serde::Serialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, IntoDeserializer, Visitor};
use std::any::type_name;
use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Beyond so many parts, and so deep, nothing is said.
const MOST_PARTS: usize = 500;
const DEEPEST: usize = 16;

#[derive(Clone, Copy)]
enum Turn {
    /// A field, or a variant.
    Name(&'static str),
    /// Of a tuple. A map's key is 0, and its value 1. Anything else with one part has 0.
    Nth(usize),
}

enum Asked {
    Scalar(ValueType),
    Option,
    Newtype,
    List,
    Tuple(usize),
    Map,
    Struct(&'static [&'static str]),
    Enum(&'static [&'static str]),
    UnitVariant,
}

/// What a probe has found at the end of its path.
#[derive(Default)]
struct Findings {
    /// With the name of the type that asked, and whether it takes all of that.
    asked: Cell<Option<(Asked, &'static str, bool)>>,
    /// What the last name on the path stood for. An alias stands for the same as another name.
    meaning: Cell<u64>,
}

#[derive(Clone, Copy)]
struct Probe<'a> {
    path: &'a [Turn],
    /// The name of the type that is being read here.
    of: &'static str,
    findings: &'a Findings,
    /// How many items of a tuple it has given.
    given: usize,
}

struct Describer {
    probe: fn(Probe),
    path: Vec<Turn>,
    /// The types that the end of the path lies within.
    outer: Vec<&'static str>,
    parts: usize,
}

impl ValueType {
    /// Describes `T`.
    pub fn of<T: Serialize + DeserializeOwned>() -> ValueType {
        // Code of the user's may unwrap the probe's error.
        let probe =
            |probe: Probe| _ = catch_unwind(AssertUnwindSafe(|| probe.enter(std::marker::PhantomData::<T>)));
        let (mut described, _) =
            Describer { probe, path: Vec::new(), outer: Vec::new(), parts: 0 }.describe();
        described.find_omissions(&|value| typed::rewritten::<T>(&value));
        described
    }

    /// Tries which fields are left out when they are empty. `again` gives what the type writes for a value at this place.
    fn find_omissions(&mut self, again: &dyn Fn(Value) -> Option<Value>) {
        let empty = self.empty();
        let with = |at: usize, value| {
            let mut whole = empty.clone()?;
            match &mut whole {
                Value::Array(items) => items[at] = value,
                Value::Map(fields) => fields[at].1 = value,
                _ => {}
            }
            again(whole)
        };
        match self {
            ValueType::Either(types) => types.iter_mut().for_each(|it| it.find_omissions(again)),
            ValueType::List(of) | ValueType::Set(of) => {
                of.find_omissions(&|item| again(Value::Array(vec![item]))?.into_array().ok()?.pop())
            }
            ValueType::Map(keys, values) => {
                keys.find_omissions(&|_| None);
                let entry = |value| again(Value::Map(vec![(keys.empty()?, value)]))?.into_map().ok()?.pop();
                values.find_omissions(&|value| Some(entry(value)?.1));
            }
            ValueType::Tuple(types) => (types.iter_mut().enumerate()).for_each(|(at, of)| {
                of.find_omissions(&|item| with(at, item)?.into_array().ok()?.into_iter().nth(at))
            }),
            ValueType::Record(fields) => {
                let written = empty.clone().and_then(again);
                for (at, RecordField { name, of, presence }) in fields.iter_mut().enumerate() {
                    let field = |record: Value| {
                        Some(record.into_map().ok()?.into_iter().find(|it| it.0.as_text() == Some(name))?.1)
                    };
                    of.find_omissions(&|value| field(with(at, value)?));
                    match written.clone().map(field) {
                        None => *presence = Presence::Uncertain,
                        Some(None) => *presence = Presence::OmittedIfEmpty,
                        Some(Some(_)) => {}
                    }
                }
            }
            _ => {}
        }
    }
}

impl Describer {
    /// The type at the end of the path, and the meaning of the last name on that. `None` for a variant with no data.
    fn describe_variant(&mut self) -> (Option<ValueType>, u64) {
        let findings = Findings::default();
        self.parts += 1;
        (self.probe)(Probe { path: &self.path, of: "", findings: &findings, given: 0 });
        let described = match findings.asked.take() {
            Some((Asked::UnitVariant, ..)) => {
                self.parts -= 1;
                None
            }
            Some((asked, of, is_plain))
                if self.parts < MOST_PARTS && self.path.len() < DEEPEST && !self.outer.contains(&of) =>
            {
                self.outer.push(of);
                let described = self.with_parts(asked, of);
                self.outer.pop();
                Some(known(of).unwrap_or(if is_plain { described } else { described.checked() }))
            }
            _ => Some(ValueType::unknown()),
        };
        (described, findings.meaning.get())
    }

    fn describe(&mut self) -> (ValueType, u64) {
        let (described, meaning) = self.describe_variant();
        (described.unwrap_or_else(ValueType::unknown), meaning)
    }

    fn down<T>(&mut self, turn: Turn, describe: fn(&mut Describer) -> T) -> T {
        self.path.push(turn);
        let described = describe(self);
        self.path.pop();
        described
    }

    fn with_parts(&mut self, asked: Asked, of: &str) -> ValueType {
        let mut nth = |at| self.down(Turn::Nth(at), Describer::describe).0;
        let (described, mut meanings) = match asked {
            Asked::Scalar(scalar) => return scalar,
            Asked::UnitVariant => return ValueType::Null,
            Asked::Option => return ValueType::Either(vec![ValueType::Null, nth(0)]),
            Asked::Newtype => return nth(0),
            Asked::List if outermost(of).ends_with("Set") => return ValueType::Set(nth(0).into()),
            Asked::List => return ValueType::List(nth(0).into()),
            Asked::Tuple(length) => return ValueType::Tuple((0..length).map(nth).collect()),
            Asked::Map => return ValueType::Map(nth(0).into(), nth(1).into()),
            Asked::Struct(names) => {
                let field = |&name: &&'static str| {
                    let (of, meaning) = self.down(Turn::Name(name), Describer::describe);
                    let is_option =
                        matches!(&of, ValueType::Either(types) if types.first() == Some(&ValueType::Null));
                    let presence = if is_option { Presence::NullByDefault } else { Presence::Needed };
                    (RecordField { name: name.into(), of, presence }, meaning)
                };
                let (fields, meanings): (_, Vec<_>) = names.iter().map(field).unzip();
                (ValueType::Record(fields), meanings)
            }
            Asked::Enum(names) => {
                let (mut units, mut others, mut meanings) = (Vec::new(), Vec::new(), Vec::new());
                for &name in names {
                    let (data, meaning) = self.down(Turn::Name(name), Describer::describe_variant);
                    let (name, presence) = (name.to_owned(), Presence::Needed);
                    match data {
                        Some(of) => others.push(ValueType::Record(vec![RecordField { name, of, presence }])),
                        None => units.push(name),
                    }
                    meanings.push(meaning);
                }
                others.splice(..0, (!units.is_empty()).then_some(ValueType::Names(units)));
                (if others.len() == 1 { others.remove(0) } else { ValueType::Either(others) }, meanings)
            }
        };
        meanings.sort_unstable();
        if meanings.is_sorted_by(|a, b| a < b) { described } else { described.checked() }
    }
}

/// Other libraries' types whose rules are known.
fn known(name: &str) -> Option<ValueType> {
    let time = |digits: &[u8], has_zone, in_utc| {
        ValueType::Time(TimeSpelling { digits: digits.into(), has_zone: Some(has_zone), in_utc })
    };
    Some(match name {
        "chrono::datetime::DateTime<chrono::offset::utc::Utc>" => time(&[0, 3, 6, 9], true, true),
        "chrono::datetime::DateTime<chrono::offset::fixed::FixedOffset>" => time(&[0, 3, 6, 9], true, false),
        "chrono::naive::datetime::NaiveDateTime" => time(&[0, 3, 6, 9], false, false),
        "chrono::naive::date::NaiveDate" => ValueType::Date,
        "serde_bytes::bytebuf::ByteBuf" => ValueType::Bytes,
        "serde_json::value::Value" => ValueType::Json,
        "ciborium::value::Value" => ValueType::Any,
        _ => return None,
    })
}

/// A type's own name, without its path and its parameters.
fn outermost(name: &str) -> &str {
    name.split('<').next().and_then(|path| path.rsplit("::").next()).unwrap_or_default()
}

/// The parameter of a standard type that has one of these names.
fn inside(name: &'static str, wrappers: &[&str]) -> Option<&'static str> {
    name.split_once('<')?.1.strip_suffix('>').filter(|_| is_standard(name, wrappers))
}

fn is_standard(name: &str, among: &[&str]) -> bool {
    ["core::", "alloc::", "std::"].iter().any(|it| name.starts_with(it)) && among.contains(&outermost(name))
}

impl Probe<'_> {
    fn naming(self, of: &'static str) -> Self {
        inside(of, &["Box", "Arc", "Rc"]).map_or(Probe { of, given: 0, ..self }, |inner| self.naming(inner))
    }

    fn enter<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.naming(type_name::<S::Value>()))
    }

    fn onward(self) -> Self {
        Probe { path: &self.path[1..], ..self }
    }

    fn is_derived<'de, V: Visitor<'de>>(self) -> bool {
        type_name::<V::Value>() == self.of && type_name::<V>().contains("::__Visitor")
    }

    /// Notes the request if the path ends here. Otherwise it goes on with `descend`.
    fn ask<T>(
        self,
        asked: Asked,
        is_plain: bool,
        descend: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        if !self.path.is_empty() {
            return descend();
        }
        self.findings.asked.set(Some((asked, self.of, is_plain)));
        stop()
    }

    /// Gives the name that is next on the path.
    fn name<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let [Turn::Name(name), rest @ ..] = self.path else { return stop() };
        let meant = seed.deserialize(IntoDeserializer::<Error>::into_deserializer(*name))?;
        if rest.is_empty() {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            self.findings.meaning.set(hasher.hash_one(std::mem::discriminant(&meant)));
        }
        Ok(meant)
    }
}

fn stop<T>() -> Result<T, Error> {
    Err(Error::custom(""))
}

macro_rules! scalars {
    ($($($method:ident)+: $described:expr, $($name:literal)*;)*) => {$(
        scalars!(@each [$($method)+] $described, [$($name),*]);
    )*};
    (@each [$($method:ident)+] $described:expr, $names:tt) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            let names: &[&str] = &$names;
            self.ask(Asked::Scalar($described), names.contains(&self.of), stop)
        }
    )+};
}

impl<'de> de::Deserializer<'de> for Probe<'_> {
    type Error = Error;

    scalars! {
        deserialize_any deserialize_ignored_any deserialize_identifier: ValueType::Any, ;
        deserialize_bool: ValueType::Bool, "bool";
        deserialize_u8: ValueType::integer(u8::MIN, u8::MAX), "u8";
        deserialize_u16: ValueType::integer(u16::MIN, u16::MAX), "u16";
        deserialize_u32: ValueType::integer(u32::MIN, u32::MAX), "u32";
        deserialize_u64: ValueType::integer(u64::MIN, u64::MAX), "u64" "usize";
        deserialize_u128: ValueType::Integer { min: Some(0), max: None }, "u128";
        deserialize_i8: ValueType::integer(i8::MIN, i8::MAX), "i8";
        deserialize_i16: ValueType::integer(i16::MIN, i16::MAX), "i16";
        deserialize_i32: ValueType::integer(i32::MIN, i32::MAX), "i32";
        deserialize_i64: ValueType::integer(i64::MIN, i64::MAX), "i64" "isize";
        deserialize_i128: ValueType::Integer { min: None, max: None }, "i128";
        deserialize_f32: ValueType::F32, "f32";
        deserialize_f64: ValueType::Float, "f64";
        deserialize_char deserialize_str deserialize_string: ValueType::Text, "alloc::string::String" "str";
        deserialize_bytes deserialize_byte_buf: ValueType::Bytes, ;
        deserialize_unit: ValueType::Null, "()";
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, _: V) -> Result<V::Value, Error> {
        self.ask(Asked::Scalar(ValueType::Null), self.is_derived::<V>(), stop)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let inner = inside(self.of, &["Option"]);
        self.ask(Asked::Option, inner.is_some(), || {
            visitor.visit_some(self.onward().naming(inner.unwrap_or("?")))
        })
    }

    /// As a list, since only that way does it name the type within.
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.ask(Asked::Newtype, self.is_derived::<V>(), || visitor.visit_seq(self))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_plain =
            self.of.starts_with('[') || is_standard(self.of, &["Vec", "VecDeque", "BTreeSet", "HashSet"]);
        self.ask(Asked::List, is_plain, || visitor.visit_seq(self))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        match self.of.starts_with(['(', '[']) || self.is_derived::<V>() {
            true => self.ask(Asked::Tuple(length), true, || visitor.visit_seq(self)),
            // It would have to be given items.
            false => self.deserialize_any(visitor),
        }
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match is_standard(self.of, &["BTreeMap", "HashMap"]) {
            true => self.ask(Asked::Map, true, || visitor.visit_map(self)),
            false => self.deserialize_any(visitor),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.ask(Asked::Struct(names), self.is_derived::<V>(), || visitor.visit_map(self))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.ask(Asked::Enum(names), self.is_derived::<V>(), || visitor.visit_enum(self))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Probe<'_> {
    type Error = Error;

    /// The way to an item is past those before it, which can be made up only if they are numbers, flags or strings.
    /// A type that takes an error for its default does not get the list to go on.
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let [Turn::Nth(wanted), ..] = *self.path else { return stop() };
        self.given += 1;
        let item = match type_name::<S::Value>() {
            _ if self.given == wanted + 1 => self.onward().enter(seed).and(stop()),
            "bool" => seed.deserialize(false.into_deserializer()),
            "alloc::string::String" => seed.deserialize("".into_deserializer()),
            name if name.chars().all(char::is_alphanumeric) => seed.deserialize(0_u8.into_deserializer()),
            _ => stop(),
        };
        item.map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Probe<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        // A visitor that is written by hand may ask again.
        self.given += 1;
        if self.given > 1 { stop() } else { self.name(seed).map(Some) }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.onward().enter(seed).and(stop())
    }

    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Error> {
        match self.path {
            [Turn::Nth(0), ..] => self.onward().enter(key).and(stop()),
            _ => self.onward().enter(value).and(stop()),
        }
    }
}

impl<'de> de::EnumAccess<'de> for Probe<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((self.name(seed)?, self.onward()))
    }
}

/// A variant's data has no name of its own, and is plain if the enum is.
impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.ask(Asked::UnitVariant, true, stop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.enter(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        let data = self.naming(type_name::<V>());
        match self.is_derived::<V>() {
            true => data.ask(Asked::Tuple(length), true, || visitor.visit_seq(data)),
            false => stop(),
        }
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let data = self.naming(type_name::<V>());
        data.ask(Asked::Struct(names), true, || visitor.visit_map(data))
    }
}
