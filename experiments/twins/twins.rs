//! An attempt to refuse a value if a second variant of an untagged enum could have written it.
//!
//! Serde tries the variants in turn, and each that fails makes an error of the reader's type. So spoil one leaf of the
//! data, and see what the variants had expected there. Two that expect the same at every leaf are taken for twins.
//!
//! To run it, copy it to `crates/harbor/examples/`, and `cargo run -p harbor-stm --example twins`.

#![allow(dead_code)]

use ciborium::Value;
use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{self, DeserializeOwned, Expected, IntoDeserializer, Unexpected, Visitor};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;

thread_local!(static EXPECTED: RefCell<Vec<String>> = RefCell::default());

#[derive(Debug, thiserror::Error)]
#[error("it does not fit")]
struct Noted;

impl de::Error for Noted {
    fn custom<T>(_: T) -> Noted {
        Noted
    }

    fn invalid_type(found: Unexpected, expected: &dyn Expected) -> Noted {
        if matches!(found, Unexpected::Bytes([0xff])) {
            EXPECTED.with_borrow_mut(|all| all.push(expected.to_string()));
        }
        Noted
    }

    fn invalid_value(found: Unexpected, expected: &dyn Expected) -> Noted {
        Noted::invalid_type(found, expected)
    }
}

struct Reader(Value);

impl<'de> de::Deserializer<'de> for Reader {
    type Error = Noted;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Noted> {
        match self.0 {
            Value::Integer(number) => visitor.visit_i64(number.try_into().unwrap()),
            Value::Text(text) => visitor.visit_string(text),
            Value::Bytes(bytes) => visitor.visit_byte_buf(bytes),
            Value::Array(items) => visitor.visit_seq(SeqDeserializer::new(items.into_iter().map(Reader))),
            Value::Map(entries) => {
                let entries = entries.into_iter().map(|(key, value)| (Reader(key), Reader(value)));
                visitor.visit_map(MapDeserializer::new(entries))
            }
            _ => visitor.visit_unit(),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Noted> {
        visitor.visit_some(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl IntoDeserializer<'_, Noted> for Reader {
    type Deserializer = Reader;

    fn into_deserializer(self) -> Reader {
        self
    }
}

fn leaves(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Array(items) => items.iter_mut().flat_map(leaves).collect(),
        Value::Map(entries) => entries.iter_mut().flat_map(|(_, value)| leaves(value)).collect(),
        leaf => vec![leaf],
    }
}

fn has_twin<T: Serialize + DeserializeOwned>(value: &T) -> bool {
    let mut data = Value::serialized(value).unwrap();
    (0..leaves(&mut data).len()).all(|place| {
        let mut spoilt = data.clone();
        *leaves(&mut spoilt)[place] = Value::Bytes(vec![0xff]);
        drop(T::deserialize(Reader(spoilt)));
        let mut expected = EXPECTED.take();
        expected.sort();
        expected.windows(2).any(|pair| pair[0] == pair[1])
    })
}

macro_rules! untagged {
    ($($type:item)*) => {$(#[derive(Debug, PartialEq, Serialize, Deserialize)] #[serde(untagged)] $type)*};
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Dry {
    Coal,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Wet {
    Oil,
}

untagged! {
    enum Booking { Credit(u32), Debit(u32) }
    enum Move { In { tons: u32 }, Out { tons: u32 } }
    enum Berth { Number(u32), Name(String) }
    enum Point { Flat(i32, i32), Solid(i32, i32, i32) }
    enum Cargo { Dry(Dry), Wet(Wet) }
    enum Reply { Known(String), Other(serde_json::Value) }
    enum Port { Code(std::num::NonZeroU32), Count(u32) }
}

fn report<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: T) {
    let value = Some(value);
    let is_sound = Value::serialized(&value).unwrap().deserialized::<Option<T>>().unwrap() == value;
    let verdict = match (is_sound, has_twin(&value)) {
        (true, false) => "stored, rightly",
        (false, true) => "refused, rightly",
        (true, true) => "REFUSED, though it reads back",
        (false, false) => "STORED, though it reads back as another",
    };
    println!("{value:?}: {verdict}");
}

fn main() {
    report(Booking::Debit(5));
    report(Move::Out { tons: 5 });
    report(Berth::Number(5));
    report(Booking::Credit(5));
    report(Point::Flat(1, 2));
    report(Cargo::Dry(Dry::Coal));
    report(Reply::Other("late".into()));
    report(Port::Count(5));
}
