//! What a value would store, and what CBOR does not say of it.
//!
//! Both come of one pass, since a value may be written in another order each time.

use super::Checked;
use super::fingerprint::hash;
use super::pairing::{Content, blank, surface};
use ciborium::Value;
use ciborium::value::Error;
use serde::ser::{self, Serialize};
use std::any::{TypeId, type_name};
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::from_ref;
use std::slice::Iter;

/// The name of the enum that the CBOR library writes as a tag.
const CBOR_TAG: &str = "@@TAG@@";

pub struct Outline {
    pub tree: Value,
    /// One for each list and each key of the tree, in the order of their beginnings.
    pub forms: Vec<Form>,
    /// One for each map, likewise.
    origins: Vec<Origin>,
}

/// What has written a map.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// A hash of its type, and of its variant if that has a tag.
    pub class: u64,
    /// A hash of its name and type, which tell most variants of an untagged enum apart.
    pub first_field: u64,
    /// Whether it is a `HashMap` or the like, and so has no fields.
    pub is_collection: bool,
    /// Whether it was written entry by entry, as a struct with a flattened field is.
    pub may_flatten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Form {
    /// Its items keep their places.
    Tuple,
    /// It keeps every item, as a `Vec` does.
    List,
    Set,
    /// A list that may be a set.
    Collection,
    /// A key that is plain text or an integer, as a field's is. It is read as it was stored.
    Name,
    /// The one key of the map that holds an enum's variant.
    Variant,
    /// A key of any other type.
    Key,
}

impl Outline {
    pub fn of(value: &impl Serialize) -> Checked<Outline> {
        let mut outline = Outline { tree: Value::Null, forms: Vec::new(), origins: Vec::new() };
        outline.tree = outline.write(value).map_err(|Error::Custom(problem)| problem)?;
        Ok(outline)
    }

    fn write<T: Serialize + ?Sized>(&mut self, part: &T) -> Written {
        part.serialize(Writer { outline: self, of: typeid::of::<T>() })
    }

    fn begin_variant(&mut self) {
        self.forms.push(Form::Variant);
        self.origins.push(Origin::default());
    }

    /// How many of its maps may be structs with a flattened field.
    pub fn flat_structs(&self) -> usize {
        self.origins.iter().filter(|origin| origin.may_flatten).count()
    }

    pub fn forms_by_part(&self) -> Forms {
        let (mut found, mut rest) = (Forms::default(), (self.forms.iter(), self.origins.iter()));
        found.add(&self.tree, 0, &mut rest);
        found
    }
}

/// Those of one outline, by the addresses of its parts.
#[derive(Default)]
pub struct Forms {
    lists: BTreeMap<*const Value, Form>,
    keys: BTreeMap<*const Value, Form>,
    /// Each with a hash of the fields on the way to it.
    maps: BTreeMap<*const Value, (Origin, u64)>,
    /// By that path, a hash of the keys that every map there has. `None` if they differ.
    keys_at: BTreeMap<u64, Option<u64>>,
    /// Each class, with a hash of each name that it has written, and the blank that was under it.
    written: BTreeSet<(u64, u64, Option<Content>)>,
}

impl Forms {
    pub fn of_list(&self, list: &Value) -> Form {
        self.lists.get(&from_ref(list)).copied().unwrap_or(Form::Collection)
    }

    pub fn of_key(&self, key: &Value) -> Form {
        self.keys.get(&from_ref(key)).copied().unwrap_or(Form::Key)
    }

    pub fn of_map(&self, map: &Value) -> Origin {
        self.maps.get(&from_ref(map)).map(|(origin, _)| *origin).unwrap_or_default()
    }

    /// Whether some map of this class has an entry like this one.
    pub fn writes(&self, origin: Origin, (key, value): &(Value, Value)) -> bool {
        self.written.contains(&(origin.class, surface(key), blank(value)))
    }

    /// Whether the other items have the same keys in this place.
    pub fn is_uniform(&self, map: &Value) -> bool {
        self.maps.get(&from_ref(map)).is_some_and(|(_, path)| self.keys_at[path].is_some())
    }

    fn add(&mut self, part: &Value, path: u64, rest: &mut (Iter<Form>, Iter<Origin>)) {
        match part {
            Value::Tag(_, tagged) => self.add(tagged, path, rest),
            Value::Array(items) => {
                self.lists.extend(rest.0.next().map(|form| (from_ref(part), *form)));
                items.iter().for_each(|item| self.add(item, path, rest));
            }
            Value::Map(entries) => {
                let origin = rest.1.next().copied().unwrap_or_default();
                self.maps.insert(from_ref(part), (origin, path));
                let keys = Some(entries.iter().map(|(key, _)| surface(key)).fold(0, u64::wrapping_add));
                self.keys_at.entry(path).or_insert(keys).take_if(|known| Some(*known) != keys);
                for (key, value) in entries {
                    let form = rest.0.next().copied();
                    self.keys.extend(form.map(|form| (from_ref(key), form)));
                    let field = key.as_text().filter(|_| form == Some(Form::Name) && !origin.is_collection);
                    self.written.extend(
                        (key.is_text() && !origin.is_collection)
                            .then(|| (origin.class, surface(key), blank(value))),
                    );
                    self.add(key, hash(path), rest);
                    self.add(value, hash((path, field)), rest);
                }
            }
            _ => {}
        }
    }
}

/// The tree itself and all within it, in the order of their beginnings.
pub fn parts(tree: &Value) -> Vec<&Value> {
    let (mut all, mut pending) = (Vec::new(), vec![tree]);
    while let Some(part) = pending.pop() {
        all.push(part);
        match part {
            Value::Tag(_, tagged) => pending.push(tagged),
            Value::Array(items) => pending.extend(items.iter().rev()),
            Value::Map(entries) => pending.extend(entries.iter().rev().flat_map(|(key, value)| [value, key])),
            _ => {}
        }
    }
    all
}

/// Such as `BTreeSet`, for `&alloc::collections::BTreeSet<u8>`.
fn short_name<T: ?Sized>() -> &'static str {
    let path = type_name::<T>().split('<').next().unwrap_or_default();
    path.rsplit([':', '&']).next().unwrap_or_default()
}

type Written<T = Value> = Result<T, Error>;

struct Writer<'a> {
    outline: &'a mut Outline,
    /// The type of the part.
    of: TypeId,
}

/// The items of a list, or the keys and values of a map in turn.
struct Container<'a> {
    outline: &'a mut Outline,
    /// The index of its origin, if it is a map.
    origin: Option<usize>,
    /// A hash of the name of the field whose value comes next.
    field: Option<u64>,
    /// The enum and the variant that hold them.
    variant: Option<(&'static str, &'static str)>,
    parts: Vec<Value>,
}

impl<'a> Writer<'a> {
    /// A map has no form.
    fn begin(
        self,
        variant: Option<(&'static str, &'static str)>,
        form: Option<Form>,
    ) -> Written<Container<'a>> {
        if !matches!(variant, Some((CBOR_TAG, _))) {
            if variant.is_some() {
                self.outline.begin_variant();
            }
            self.outline.forms.extend(form);
        }
        let origin = form.is_none().then(|| {
            self.outline.origins.push(Origin { class: hash((self.of, variant)), ..Origin::default() });
            self.outline.origins.len() - 1
        });
        Ok(Container { outline: self.outline, origin, field: None, variant, parts: Vec::new() })
    }
}

impl Container<'_> {
    fn add<T: Serialize + ?Sized>(&mut self, part: &T) -> Written<()> {
        let part = self.outline.write(part)?;
        if let Some(name) = self.field.take() {
            // No field of a stored type is a bare `str`, but the tag of a variant is.
            if typeid::of::<T>() == TypeId::of::<str>() {
                self.add_to_class(part.as_text());
            }
            if let (1, Some(index)) = (self.parts.len(), self.origin) {
                self.outline.origins[index].first_field = hash((name, typeid::of::<T>()));
            }
        }
        self.parts.push(part);
        Ok(())
    }

    fn add_to_class(&mut self, name: Option<&str>) {
        if let Some(origin) = self.origin.map(|index| &mut self.outline.origins[index]) {
            origin.class = hash((origin.class, name));
        }
    }

    fn add_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Written<()> {
        self.outline.forms.push(match short_name::<T>() {
            "str" | "String" | "u8" | "u16" | "u32" | "u64" | "usize" | "i8" | "i16" | "i32" | "i64" => {
                Form::Name
            }
            _ => Form::Key,
        });
        self.add(key)?;
        self.field = self.parts.last().filter(|_| typeid::of::<T>() == TypeId::of::<str>()).map(surface);
        Ok(())
    }

    fn finish(self) -> Written {
        let mut parts = self.parts.into_iter();
        let mut pair = || parts.next().zip(parts.next());
        let whole = match self.variant {
            Some((CBOR_TAG, _)) => {
                let (tag, tagged) = pair().ok_or_else(|| Error::Custom("a tag has no value".into()))?;
                return Ok(Value::Tag(tag.deserialized()?, Box::new(tagged)));
            }
            _ if self.origin.is_some() => Value::Map(std::iter::from_fn(pair).collect()),
            _ => Value::Array(parts.collect()),
        };
        Ok(match self.variant {
            Some((_, variant)) => Value::Map(vec![(variant.into(), whole)]),
            None => whole,
        })
    }
}

macro_rules! scalars {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Written {
            Ok(value.into())
        }
    )*};
}

impl<'a> ser::Serializer for Writer<'a> {
    type Ok = Value;
    type Error = Error;
    type SerializeSeq = Container<'a>;
    type SerializeTuple = Container<'a>;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeMap = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    scalars!(
        serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64, serialize_i128 i128,
        serialize_u8 u8, serialize_u16 u16, serialize_u32 u32, serialize_u64 u64, serialize_u128 u128,
        serialize_f32 f32, serialize_f64 f64,
        serialize_bool bool, serialize_char char, serialize_str &str, serialize_bytes &[u8]
    );

    fn serialize_none(self) -> Written {
        Ok(Value::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        value.serialize(self)
    }

    fn serialize_unit(self) -> Written {
        Ok(Value::Null)
    }

    fn serialize_unit_struct(self, _: &str) -> Written {
        Ok(Value::Null)
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Written {
        Ok(variant.into())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Written {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Written {
        if name == CBOR_TAG {
            return value.serialize(self);
        }
        self.outline.begin_variant();
        Ok(Value::Map(vec![(variant.into(), self.outline.write(value)?)]))
    }

    /// Only the name of a collection's type tells a set from a list.
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Written {
        let form = match short_name::<I>() {
            "Vec" | "VecDeque" => Form::List,
            name if name.ends_with("Set") => Form::Set,
            _ => Form::Collection,
        };
        let mut list = self.begin(None, Some(form))?;
        items.into_iter().try_for_each(|item| list.add(&item))?;
        list.finish()
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Written {
        let index = self.outline.origins.len();
        let mut map = self.begin(None, None)?;
        map.outline.origins[index].is_collection = short_name::<I>().ends_with("Map");
        entries.into_iter().try_for_each(|(key, value)| map.add_key(&key).and_then(|()| map.add(&value)))?;
        map.finish()
    }

    fn serialize_seq(self, _: Option<usize>) -> Written<Container<'a>> {
        self.begin(None, Some(Form::Collection))
    }

    fn serialize_tuple(self, _: usize) -> Written<Container<'a>> {
        self.begin(None, Some(Form::Tuple))
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Written<Container<'a>> {
        self.begin(None, Some(Form::Tuple))
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Written<Container<'a>> {
        self.begin(Some((name, variant)), Some(Form::Tuple))
    }

    fn serialize_map(self, _: Option<usize>) -> Written<Container<'a>> {
        let index = self.outline.origins.len();
        let map = self.begin(None, None)?;
        map.outline.origins[index].may_flatten = true;
        Ok(map)
    }

    fn serialize_struct(self, name: &str, _: usize) -> Written<Container<'a>> {
        let mut fields = self.begin(None, None)?;
        fields.add_to_class(Some(name));
        Ok(fields)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Written<Container<'a>> {
        self.begin(Some((name, variant)), None)
    }

    /// As the CBOR library says.
    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! items {
    ($($trait:ident $method:ident $($field:ident)?),*) => {$(
        impl ser::$trait for Container<'_> {
            type Ok = Value;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($field: &str,)? item: &T) -> Written<()> {
                $(self.add_key($field)?;)?
                self.add(item)
            }

            fn end(self) -> Written {
                self.finish()
            }
        }
    )*};
}

items!(
    SerializeSeq serialize_element, SerializeTuple serialize_element,
    SerializeTupleStruct serialize_field, SerializeTupleVariant serialize_field,
    SerializeStruct serialize_field name, SerializeStructVariant serialize_field name
);

impl ser::SerializeMap for Container<'_> {
    type Ok = Value;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Written<()> {
        self.add_key(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Written<()> {
        self.add(value)
    }

    fn end(self) -> Written {
        self.finish()
    }
}
