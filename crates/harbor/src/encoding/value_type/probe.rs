//! Describing a Rust type by what its `Deserialize` asks for.
//!
//! Each probe leads it down one path, notes its request there, and fails. So no code of the user's is given a value.
//! Only the standard types and derived ones take all that they ask for. Those are told by their names, and any other is
//! [`ValueType::Checked`].

use super::{Presence, RecordField, TimeSpelling, ValueType};
use crate::encoding::typed;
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
/// In place of the name of a type that a probe is not told.
const HIDDEN: &str = "?";

#[derive(Clone, Copy)]
enum Turn<'a> {
    /// A field, or a variant.
    Name(&'a str),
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
    /// A struct with a flattened field, which does not list its names.
    OpenStruct,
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
    path: &'a [Turn<'a>],
    /// The name of the type that is being read here.
    of: &'static str,
    findings: &'a Findings,
    /// How many items of a tuple it has given.
    given: usize,
}

struct Describer<'a> {
    probe: fn(Probe),
    path: Vec<Turn<'a>>,
    /// The types that the end of the path lies within.
    outer: Vec<&'static str>,
    parts: usize,
}

impl ValueType {
    /// Describes `T`.
    pub fn of<T: Serialize + DeserializeOwned>() -> ValueType {
        let (mut described, _) = Describer::of::<T>().describe();
        described.try_writing(&|value| catch_unwind(|| typed::rewritten::<T>(&value)).ok()?);
        described
    }

    /// Describes the field of `T` with this path, even if it lies where [`ValueType::of`] says nothing. `None` if no probe
    /// gets there.
    pub(crate) fn of_field<T: DeserializeOwned>(path: &str) -> Option<ValueType> {
        let (mut describer, mut names) = (Describer::of::<T>(), path.split('.').peekable());
        while names.peek().is_some() && describer.path.len() < DEEPEST {
            let turn = match describer.send().asked.take()?.0 {
                Asked::Option | Asked::Newtype => Turn::Nth(0),
                Asked::Map => names.next().map(|_| Turn::Nth(1))?,
                Asked::Struct(_) | Asked::OpenStruct | Asked::Enum(_) => Turn::Name(names.next()?),
                _ => return None,
            };
            describer.path.push(turn);
        }
        Some(describer.describe().0)
    }
}

impl<'a> Describer<'a> {
    fn of<T: DeserializeOwned>() -> Describer<'a> {
        // Code of the user's may unwrap the probe's error.
        let probe =
            |probe: Probe| _ = catch_unwind(AssertUnwindSafe(|| probe.enter(std::marker::PhantomData::<T>)));
        Describer { probe, path: Vec::new(), outer: Vec::new(), parts: 0 }
    }

    fn send(&self) -> Findings {
        let findings = Findings::default();
        (self.probe)(Probe { path: &self.path, of: "", findings: &findings, given: 0 });
        findings
    }

    /// The type at the end of the path, and the meaning of the last name on that. `None` for a variant with no data.
    fn describe_variant(&mut self) -> (Option<ValueType>, u64) {
        let findings = self.send();
        self.parts += 1;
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

    fn down<T>(&mut self, turn: Turn<'a>, describe: fn(&mut Self) -> T) -> T {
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
            Asked::OpenStruct => return ValueType::Any,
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

fn time(digits: &[u8], has_zone: bool, in_utc: bool) -> ValueType {
    ValueType::Time(TimeSpelling { digits: digits.into(), has_zone: Some(has_zone), in_utc })
}

/// Other libraries' types whose rules are known.
fn known(name: &str) -> Option<ValueType> {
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
        deserialize_char: ValueType::Text, ;
        deserialize_bytes deserialize_byte_buf: ValueType::Bytes, ;
        deserialize_unit: ValueType::Null, "()";
    }

    /// A local time, or a wrapper, is told by what its visitor makes. A field with `with` hides its type.
    fn deserialize_str<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        let is_plain = ["alloc::string::String", "str"].contains(&self.of);
        let is_hidden = self.of == HIDDEN || self.of.contains("__DeserializeWith");
        let described = known(type_name::<V::Value>()).unwrap_or_else(|| match is_hidden {
            true => ValueType::Either(vec![ValueType::Text, time(&[0, 3, 6, 9], true, false)]),
            false => ValueType::Text,
        });
        self.ask(Asked::Scalar(described), is_plain, stop)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, _: V) -> Result<V::Value, Error> {
        self.ask(Asked::Scalar(ValueType::Null), self.is_derived::<V>(), stop)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let inner = inside(self.of, &["Option"]);
        self.ask(Asked::Option, inner.is_some(), || {
            visitor.visit_some(self.onward().naming(inner.unwrap_or(HIDDEN)))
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
            false if self.is_derived::<V>() => self.ask(Asked::OpenStruct, false, || visitor.visit_map(self)),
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
