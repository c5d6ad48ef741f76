//! What a value would store, and what CBOR does not say of it.
//!
//! Both come of one pass, since a value may be written in another order each time.

use super::Checked;
use ciborium::Value;
use ciborium::value::Error;
use serde::ser::{self, Serialize};
use std::any::type_name;
use std::collections::BTreeMap;
use std::ptr::from_ref;

/// The name of the enum that the CBOR library writes as a tag.
const CBOR_TAG: &str = "@@TAG@@";

pub struct Outline {
    pub tree: Value,
    /// One for each list and each key of the tree, in the order of their beginnings.
    pub forms: Vec<Form>,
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
        let mut forms = Vec::new();
        let tree = value.serialize(Writer(&mut forms)).map_err(|Error::Custom(problem)| problem)?;
        Ok(Outline { tree, forms })
    }

    pub fn forms_by_part(&self) -> Forms {
        let mut found = Forms::default();
        found.add(&self.tree, &mut self.forms.iter().copied());
        found
    }
}

/// Those of one outline, by the addresses of its parts.
#[derive(Default)]
pub struct Forms {
    lists: BTreeMap<*const Value, Form>,
    keys: BTreeMap<*const Value, Form>,
}

impl Forms {
    pub fn of_list(&self, list: &Value) -> Form {
        self.lists.get(&from_ref(list)).copied().unwrap_or(Form::Collection)
    }

    pub fn of_key(&self, key: &Value) -> Form {
        self.keys.get(&from_ref(key)).copied().unwrap_or(Form::Key)
    }

    fn add(&mut self, part: &Value, forms: &mut impl Iterator<Item = Form>) {
        match part {
            Value::Tag(_, tagged) => self.add(tagged, forms),
            Value::Array(items) => {
                self.lists.extend(forms.next().map(|form| (from_ref(part), form)));
                items.iter().for_each(|item| self.add(item, forms));
            }
            Value::Map(entries) => entries.iter().for_each(|(key, value)| {
                self.keys.extend(forms.next().map(|form| (from_ref(key), form)));
                self.add(key, forms);
                self.add(value, forms);
            }),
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

struct Writer<'a>(&'a mut Vec<Form>);

/// The items of a list, or the keys and values of a map in turn.
struct Container<'a> {
    forms: &'a mut Vec<Form>,
    is_map: bool,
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
            self.0.extend(variant.map(|_| Form::Variant).into_iter().chain(form));
        }
        Ok(Container { forms: self.0, is_map: form.is_none(), variant, parts: Vec::new() })
    }
}

impl Container<'_> {
    fn add(&mut self, part: &(impl Serialize + ?Sized)) -> Written<()> {
        part.serialize(Writer(self.forms)).map(|part| self.parts.push(part))
    }

    fn add_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Written<()> {
        self.forms.push(match short_name::<T>() {
            "str" | "String" | "u8" | "u16" | "u32" | "u64" | "usize" | "i8" | "i16" | "i32" | "i64" => {
                Form::Name
            }
            _ => Form::Key,
        });
        self.add(key)
    }

    fn finish(self) -> Written {
        let mut parts = self.parts.into_iter();
        let mut pair = || parts.next().zip(parts.next());
        let whole = match self.variant {
            Some((CBOR_TAG, _)) => {
                let (tag, tagged) = pair().ok_or_else(|| Error::Custom("a tag has no value".into()))?;
                return Ok(Value::Tag(tag.deserialized()?, Box::new(tagged)));
            }
            _ if self.is_map => Value::Map(std::iter::from_fn(pair).collect()),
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
        self.0.push(Form::Variant);
        Ok(Value::Map(vec![(variant.into(), value.serialize(self)?)]))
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
        self.begin(None, None)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Written<Container<'a>> {
        self.begin(None, None)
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
