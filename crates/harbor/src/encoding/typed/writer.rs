//! Writes a value as CBOR, byte for byte as the `ciborium` library does.
//!
//! Unlike that, it stops at a depth that would overflow the stack, and notes what CBOR cannot say: which lists are tuples,
//! and which keys are not the names of fields.

use super::Checked;
use super::cbor::{BREAK, MAX_DEPTH, TAG, TAGGED, TOO_DEEP, UNTAGGED};
use ciborium_ll::{Encoder, Header, simple, tag};
use serde::de::value::Error;
use serde::ser::{self, Error as _, Serialize, SerializeSeq};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Written {
    pub cbor: Vec<u8>,
    /// Where each tuple begins, in order.
    tuples: Vec<usize>,
    /// Only from [`write_closely`].
    keys: Option<Box<MapKeys>>,
    /// Whether the whole is a `Vec<u8>` or a `[u8]`, which serde passes on as any other list.
    pub is_list_of_bytes: bool,
    depth: usize,
}

/// A list, a map or a tag that is being written.
pub struct Compound<'a> {
    written: &'a mut Written,
    needs_break: bool,
    /// Where the number of a tag is.
    tag: Option<usize>,
}

type Done<T = ()> = Result<T, Error>;

pub fn write(value: &impl Serialize) -> Checked<Written> {
    let mut written = Written { cbor: Vec::with_capacity(128), ..Written::default() };
    value.serialize(&mut written).map_err(|error| error.to_string())?;
    Ok(written)
}

/// The keys in a value that are not the names of fields.
#[derive(Default)]
pub struct MapKeys {
    pub count: usize,
    /// Those that are flattened into a struct, as CBOR.
    pub carried: BTreeSet<Vec<u8>>,
    /// Whether any is in [`OtherFields`](crate::OtherFields).
    pub has_other_fields: bool,
}

pub fn map_keys(value: &impl Serialize) -> Checked<MapKeys> {
    write_closely(value).map(|written| *written.keys.expect("they were asked for"))
}

/// Also notes the keys of maps, and takes every list but a set for a tuple.
pub fn write_closely(value: &impl Serialize) -> Checked<Written> {
    let mut written = Written { keys: Some(Box::default()), ..Written::default() };
    value.serialize(&mut written).map_err(|error| error.to_string())?;
    Ok(written)
}

impl Written {
    /// Of an item within this.
    pub fn is_tuple(&self, item: &[u8]) -> bool {
        self.tuples.binary_search(&(item.as_ptr().addr() - self.cbor.as_ptr().addr())).is_ok()
    }

    #[inline(always)]
    fn head(&mut self, header: Header) -> &mut Written {
        Encoder::from(&mut self.cbor).push(header).expect("a `Vec` takes any write");
        self
    }

    #[inline]
    fn string(&mut self, header: fn(Option<usize>) -> Header, bytes: &[u8]) -> &mut Written {
        self.head(header(Some(bytes.len()))).cbor.extend_from_slice(bytes);
        self
    }

    /// A negative one is `-1 - number`.
    #[inline]
    fn integer(&mut self, is_negative: bool, number: u128) -> &mut Written {
        match u64::try_from(number) {
            Ok(small) if is_negative => self.head(Header::Negative(small)),
            Ok(small) => self.head(Header::Positive(small)),
            Err(_) => self
                .head(Header::Tag(if is_negative { tag::BIGNEG } else { tag::BIGPOS }))
                .string(Header::Bytes, &number.to_be_bytes()[number.leading_zeros() as usize / 8..]),
        }
    }

    fn variant(&mut self, name: &str) -> &mut Written {
        self.head(Header::Map(Some(1))).string(Header::Text, name.as_bytes())
    }

    #[inline]
    fn open(&mut self, header: fn(Option<usize>) -> Header, length: Option<usize>) -> Done<Compound<'_>> {
        Ok(Compound { written: self.head(header(length)), needs_break: length.is_none(), tag: None })
    }

    #[inline]
    fn inner(&mut self, part: &(impl Serialize + ?Sized)) -> Done {
        if self.depth == MAX_DEPTH {
            return Err(Error::custom(TOO_DEEP));
        }
        self.depth += 1;
        let done = part.serialize(&mut *self);
        self.depth -= 1;
        done
    }
}

macro_rules! leaves {
    ($($($method:ident($($argument:tt: $type:ty),*))+ => |$written:ident| $write:expr;)*) => {$($(
        #[inline]
        fn $method(self, $($argument: $type),*) -> Done {
            let $written = self;
            $write;
            Ok(())
        }
    )+)*};
}

impl<'a> ser::Serializer for &'a mut Written {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Compound<'a>;
    type SerializeTuple = Compound<'a>;
    type SerializeTupleStruct = Compound<'a>;
    type SerializeTupleVariant = Compound<'a>;
    type SerializeMap = Compound<'a>;
    type SerializeStruct = Compound<'a>;
    type SerializeStructVariant = Compound<'a>;

    leaves! {
        serialize_u8(n: u8) serialize_u16(n: u16) serialize_u32(n: u32) serialize_u64(n: u64) serialize_u128(n: u128)
            => |to| to.integer(false, n as _);
        serialize_i8(n: i8) serialize_i16(n: i16) serialize_i32(n: i32) serialize_i64(n: i64) serialize_i128(n: i128)
            => |to| to.integer(n < 0, n.max(!n) as u128);
        serialize_f32(n: f32) serialize_f64(n: f64) => |to| to.head(Header::Float(n as _));
        serialize_bool(truth: bool) => |to| to.head(Header::Simple(simple::FALSE + u8::from(truth)));
        serialize_char(letter: char) => |to| to.string(Header::Text, letter.encode_utf8(&mut [0; 4]).as_bytes());
        serialize_str(text: &str) serialize_unit_variant(_: &str, _: u32, text: &str)
            => |to| to.string(Header::Text, text.as_bytes());
        serialize_bytes(bytes: &[u8]) => |to| to.string(Header::Bytes, bytes);
        serialize_none() serialize_unit() serialize_unit_struct(_: &str) => |to| to.head(Header::Simple(simple::NULL));
    }

    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Done {
        self.inner(inner)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, inner: &T) -> Done {
        self.inner(inner)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        of: &str,
        _: u32,
        name: &str,
        inner: &T,
    ) -> Done {
        if (of, name) == (TAG, UNTAGGED) { self } else { self.variant(name) }.inner(inner)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Done<Compound<'a>> {
        self.open(Header::Array, length)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Done {
        let of_bytes = [typeid::of::<&Vec<u8>>(), typeid::of::<&[u8]>()].contains(&typeid::of::<I>());
        self.is_list_of_bytes |= of_bytes && self.cbor.is_empty();
        let is_set =
            || std::any::type_name::<I>().split('<').next().is_some_and(|name| name.ends_with("Set"));
        if self.keys.is_some() && !is_set() {
            self.tuples.push(self.cbor.len());
        }
        let mut items = items.into_iter();
        let (least, most) = items.size_hint();
        let mut list = self.serialize_seq(most.filter(|&most| most == least))?;
        items.try_for_each(|item| list.serialize_element(&item))?;
        list.end()
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Done<Compound<'a>> {
        self.tuples.push(self.cbor.len());
        self.serialize_seq(Some(length))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Done<Compound<'a>> {
        self.serialize_tuple(length)
    }

    fn serialize_tuple_variant(self, of: &str, _: u32, name: &str, length: usize) -> Done<Compound<'a>> {
        match (of, name) {
            (TAG, TAGGED) => Ok(Compound { tag: Some(self.cbor.len()), written: self, needs_break: false }),
            _ => self.variant(name).serialize_tuple(length),
        }
    }

    fn serialize_map(self, length: Option<usize>) -> Done<Compound<'a>> {
        self.open(Header::Map, length)
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Done<Compound<'a>> {
        self.open(Header::Map, Some(length))
    }

    fn serialize_struct_variant(self, _: &str, _: u32, name: &str, length: usize) -> Done<Compound<'a>> {
        self.variant(name).open(Header::Map, Some(length))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! compounds {
    ($($trait:ident: $($method:ident($($name:ident)?))*;)*) => {$(
        impl ser::$trait for Compound<'_> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &str,)? part: &T) -> Done {
                self.written$(.string(Header::Text, $name.as_bytes()))?.inner(part)
            })*

            #[inline]
            fn end(self) -> Done {
                self.written.cbor.extend(self.needs_break.then_some(BREAK));
                // A tag differs from an integer in the first two bits.
                self.tag.into_iter().for_each(|tag| self.written.cbor[tag] |= 0xc0);
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(name);
    SerializeStructVariant: serialize_field(name);
}

impl ser::SerializeMap for Compound<'_> {
    type Ok = ();
    type Error = Error;

    /// A struct with a flattened field is written as a map of no stated length. It gives its names as bare `str`s, which no map can hold.
    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        let start = self.written.cbor.len();
        self.written.inner(key)?;
        if let Some(keys) = self.written.keys.as_mut().filter(|_| typeid::of::<T>() != typeid::of::<str>()) {
            keys.count += 1;
            keys.carried.extend(self.needs_break.then(|| self.written.cbor[start..].to_vec()));
        }
        Ok(())
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        if let Some(keys) = &mut self.written.keys {
            keys.has_other_fields |=
                self.needs_break && typeid::of::<T>() == typeid::of::<&ciborium::Value>();
        }
        self.written.inner(value)
    }

    #[inline]
    fn end(self) -> Done {
        SerializeSeq::end(self)
    }
}
