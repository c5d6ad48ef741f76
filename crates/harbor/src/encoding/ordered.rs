//! The keys of maps and tables, as bytes that sort as the keys do.
//!
//! Each value is a tag and then its bytes, much as in FoundationDB's tuples. The tag makes a key readable without its
//! type, so every width of integer, and every language, has the same form.

use super::json;
use super::value_type::ValueType;
use ciborium::Value;

pub(super) const END: u8 = 0;
const FALSE: u8 = 2;
const TRUE: u8 = 3;
/// An integer's tag is so much more or less as it has bytes.
const ZERO: u8 = 0x20;
const FLOAT: u8 = 0x40;
pub(super) const BYTES: u8 = 0x50;
pub(super) const TEXT: u8 = 0x51;
pub(super) const TUPLE: u8 = 0x60;
/// Follows a zero within a string, which would otherwise end it. It is more than any tag.
const ESCAPE: u8 = 0xff;
/// After some values, this sorts above whatever value may follow them, and below any that is greater than the last.
pub(crate) const ABOVE_TAGS: u8 = 0xf0;
pub(super) const DEEPEST: usize = 32;

/// A type that can be the key of a [`Map`](crate::Map), which is sorted by its [`AnyKey`].
///
/// ```
/// use harbor::collections::{AnyKey, OrderedKey};
///
/// #[derive(PartialEq)]
/// struct Slot { day: u32, berth: String }
///
/// impl OrderedKey for Slot {
///     fn to_key(&self) -> AnyKey {
///         (self.day, self.berth.clone()).to_key()
///     }
///     fn from_key(key: AnyKey) -> Option<Slot> {
///         OrderedKey::from_key(key).map(|(day, berth)| Slot { day, berth })
///     }
/// }
/// ```
pub trait OrderedKey: Sized + PartialEq {
    /// Keys that are equal must give the same.
    fn to_key(&self) -> AnyKey;
    /// `None` if it does not fit this type. A map refuses a key for which this and `to_key` do not undo each other.
    fn from_key(key: AnyKey) -> Option<Self>;
    /// Which keys fit it.
    #[doc(hidden)]
    fn key_type() -> ValueType {
        ValueType::unknown()
    }
}

/// A key whose type is known only at run time. Keys of different variants sort as the variants do.
#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub enum AnyKey {
    /// `false` is first.
    Bool(bool),
    /// Of any width.
    Int(i128),
    /// The two zeros are one key, and NaN is none.
    Float(f64),
    /// In the order of a dictionary.
    Bytes(Vec<u8>),
    /// In the order of its code points.
    Text(String),
    /// In the order of a dictionary, so one that begins another comes before it.
    Tuple(Vec<AnyKey>),
}

impl AnyKey {
    /// Its form in a [raw](crate::collections::raw) map. `None` if it holds a NaN, or is nested more than 32 deep.
    pub fn to_stored(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(24);
        self.append(&mut bytes, DEEPEST).map(|()| bytes)
    }

    /// Whether it is a float, or has one within it.
    pub(crate) fn has_float(&self) -> bool {
        matches!(self, AnyKey::Float(_))
            || matches!(self, AnyKey::Tuple(fields) if fields.iter().any(AnyKey::has_float))
    }

    /// The key that has this stored form.
    pub fn parse(mut stored: &[u8]) -> Option<AnyKey> {
        AnyKey::take(&mut stored, DEEPEST).filter(|_| stored.is_empty())
    }

    pub(super) fn append(&self, bytes: &mut Vec<u8>, depth: usize) -> Option<()> {
        match self {
            AnyKey::Bool(flag) => bytes.push(if *flag { TRUE } else { FALSE }),
            &AnyKey::Int(number) => {
                // Without the leading bytes that only repeat the sign.
                let length = 16 - (if number < 0 { !number } else { number }).leading_zeros() as u8 / 8;
                bytes.push(if number < 0 { ZERO - 1 - length } else { ZERO + length });
                bytes.extend_from_slice(&number.to_be_bytes()[usize::from(16 - length)..]);
            }
            AnyKey::Float(number) => {
                let bits = Some(number + 0.0).filter(|number| !number.is_nan())?.to_bits();
                bytes.push(FLOAT);
                bytes.extend((if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }).to_be_bytes());
            }
            AnyKey::Bytes(string) => append_string(bytes, BYTES, string),
            AnyKey::Text(text) => append_string(bytes, TEXT, text.as_bytes()),
            AnyKey::Tuple(fields) => {
                let depth = depth.checked_sub(1)?;
                bytes.push(TUPLE);
                fields.iter().try_for_each(|field| field.append(bytes, depth))?;
                bytes.push(END);
            }
        }
        Some(())
    }

    pub(super) fn take(bytes: &mut &[u8], depth: usize) -> Option<AnyKey> {
        Some(match *bytes.split_off_first()? {
            tag @ (FALSE | TRUE) => AnyKey::Bool(tag == TRUE),
            tag if (ZERO - 17..=ZERO + 16).contains(&tag) => {
                let (sign, length) = if tag < ZERO { (-1, ZERO - 1 - tag) } else { (0, tag - ZERO) };
                let digits = bytes.split_off(..usize::from(length))?;
                AnyKey::Int(digits.iter().fold(sign, |number, &digit| number << 8 | i128::from(digit)))
            }
            FLOAT => {
                let bits = u64::from_be_bytes(bytes.split_off(..8)?.try_into().ok()?);
                AnyKey::Float(f64::from_bits(if bits >> 63 == 0 { !bits } else { bits ^ 1 << 63 }))
            }
            BYTES => AnyKey::Bytes(take_string(bytes)?),
            TEXT => AnyKey::Text(take_string(bytes)?.try_into().ok()?),
            TUPLE => {
                let (depth, mut fields) = (depth.checked_sub(1)?, Vec::new());
                while *bytes.first()? != END {
                    fields.push(AnyKey::take(bytes, depth)?);
                }
                bytes.split_off_first();
                AnyKey::Tuple(fields)
            }
            _ => return None,
        })
    }
}

#[doc(hidden)]
impl AnyKey {
    /// `None` if no key can hold that.
    pub fn from_value(value: Value) -> Option<AnyKey> {
        Some(match value {
            Value::Bool(truth) => AnyKey::Bool(truth),
            Value::Float(float) => AnyKey::Float(float),
            Value::Bytes(bytes) => AnyKey::Bytes(bytes),
            Value::Text(text) => AnyKey::Text(text),
            Value::Array(fields) => {
                AnyKey::Tuple(fields.into_iter().map(AnyKey::from_value).collect::<Option<_>>()?)
            }
            other => AnyKey::Int(json::integer(&other)?),
        })
    }

    pub fn into_value(self) -> Value {
        match self {
            AnyKey::Bool(truth) => truth.into(),
            AnyKey::Int(integer) => integer.into(),
            AnyKey::Float(float) => float.into(),
            AnyKey::Bytes(bytes) => bytes.into(),
            AnyKey::Text(text) => text.into(),
            AnyKey::Tuple(fields) => Value::Array(fields.into_iter().map(AnyKey::into_value).collect()),
        }
    }
}

pub(super) fn append_string(bytes: &mut Vec<u8>, tag: u8, string: &[u8]) {
    bytes.push(tag);
    for &byte in string {
        bytes.push(byte);
        bytes.extend((byte == END).then_some(ESCAPE));
    }
    bytes.push(END);
}

pub(super) fn take_string(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let mut string = Vec::new();
    loop {
        let byte = *bytes.split_off_first()?;
        if byte == END {
            let Some(rest) = bytes.strip_prefix(&[ESCAPE]) else { return Some(string) };
            *bytes = rest;
        }
        string.push(byte);
    }
}

/// The stored forms of all that begins with a stored string or tuple: from the first, and below the second.
pub(crate) fn all_beginning_with(stored: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let open @ [tag @ (BYTES | TEXT | TUPLE), ..] = stored.strip_suffix(&[END])? else { return None };
    if *tag == TUPLE {
        return Some((open.to_vec(), [open, &[ABOVE_TAGS]].concat()));
    }
    let mut above = open.to_vec();
    while above.pop_if(|last| *last == u8::MAX).is_some() {}
    above.last_mut().into_iter().for_each(|last| *last += 1);
    Some((open.to_vec(), above))
}

/// As a message shows it.
impl std::fmt::Display for AnyKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            AnyKey::Bool(flag) => write!(f, "{flag}"),
            AnyKey::Int(number) => write!(f, "{number}"),
            AnyKey::Float(number) => write!(f, "{number:?}"),
            AnyKey::Bytes(bytes) => write!(f, "b\"{}\"", bytes.escape_ascii()),
            AnyKey::Text(text) => write!(f, "{text:?}"),
            AnyKey::Tuple(fields) => {
                write!(f, "({})", Vec::from_iter(fields.iter().map(AnyKey::to_string)).join(", "))
            }
        }
    }
}

impl OrderedKey for AnyKey {
    fn to_key(&self) -> AnyKey {
        self.clone()
    }

    fn from_key(key: AnyKey) -> Option<AnyKey> {
        Some(key)
    }

    fn key_type() -> ValueType {
        ValueType::Any
    }
}

macro_rules! plain_keys {
    ($($variant:ident: $($type:ty)*;)*) => {$($(
        impl OrderedKey for $type {
            fn to_key(&self) -> AnyKey {
                AnyKey::$variant(self.clone().try_into().expect("the variant holds all of this type"))
            }

            fn from_key(key: AnyKey) -> Option<$type> {
                if let AnyKey::$variant(value) = key { value.try_into().ok() } else { None }
            }

            fn key_type() -> ValueType {
                match ValueType::of::<$type>() {
                    ValueType::List(_) => ValueType::Bytes,
                    scalar => scalar,
                }
            }
        }
    )*)*};
}

plain_keys! {
    Bool: bool;
    Int: u8 u16 u32 u64 usize i8 i16 i32 i64 i128 isize;
    Float: f64;
    Bytes: Vec<u8>;
    Text: String;
}

macro_rules! tuple_keys {
    ($(($($field:ident $at:tt),*))*) => {$(
        impl<$($field: OrderedKey),*> OrderedKey for ($($field,)*) {
            fn to_key(&self) -> AnyKey {
                AnyKey::Tuple(vec![$(self.$at.to_key()),*])
            }

            fn from_key(key: AnyKey) -> Option<Self> {
                let AnyKey::Tuple(fields) = key else { return None };
                let mut fields = fields.into_iter();
                Some(($($field::from_key(fields.next()?)?,)*)).filter(|_| fields.next().is_none())
            }

            fn key_type() -> ValueType {
                ValueType::Tuple(vec![$($field::key_type()),*])
            }
        }
    )*};
}

tuple_keys! { (A 0) (A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4) }

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(rng: &mut fastrand::Rng, depth: usize) -> AnyKey {
        let string = |rng: &mut fastrand::Rng| {
            Vec::from_iter((0..rng.usize(..4)).map(|_| [0, 1, 97, 255][rng.usize(..4)]))
        };
        match rng.u8(..if depth == 0 { 5 } else { 8 }) {
            0 => AnyKey::Bool(rng.bool()),
            1 => AnyKey::Int(rng.i128(..) >> rng.u32(..128)),
            2 => AnyKey::Float(
                [0.0, 1e-310, 1.5, f64::MAX, f64::INFINITY][rng.usize(..5)] * [1.0, -1.0][rng.usize(..2)],
            ),
            3 => AnyKey::Bytes(string(rng)),
            4 => AnyKey::Text(string(rng).into_iter().map(char::from).collect()),
            _ => AnyKey::Tuple((0..rng.usize(..4)).map(|_| draw(rng, depth - 1)).collect()),
        }
    }

    #[test]
    fn stored_keys_sort_as_the_keys_do_and_read_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..200_000 {
            let (a, b) = (draw(&mut rng, 2), draw(&mut rng, 2));
            let (stored_a, stored_b) = (a.to_stored().unwrap(), b.to_stored().unwrap());
            assert_eq!(stored_a.partial_cmp(&stored_b), a.partial_cmp(&b), "{a:?} {b:?}");
            assert_eq!(AnyKey::parse(&stored_a), Some(a));
        }
    }

    #[test]
    fn a_key_that_does_not_fit_is_refused() {
        assert_eq!(f64::NAN.to_key().to_stored(), None);
        assert_eq!((0..33).fold(AnyKey::Int(0), |key, _| AnyKey::Tuple(vec![key])).to_stored(), None);
        assert_eq!(u8::from_key(256.to_key()), None);
        assert_eq!(<(u8,)>::from_key((1, 2).to_key()), None);
    }
}
