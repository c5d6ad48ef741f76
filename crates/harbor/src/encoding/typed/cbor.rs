//! The heads of CBOR's items (RFC 8949), and where an item ends.

use ciborium_ll::{Decoder, Header, simple, tag};
use smallvec::SmallVec;

/// Of lists and maps. Options and newtypes, which take no byte, may be as many.
pub const MAX_DEPTH: usize = 256;
pub const TOO_DEEP: &str = "it is nested too deeply";

/// By these names, the `ciborium` library's types pass a tag through serde: an enum, and its two variants.
pub const TAG: &str = "@@TAG@@";
pub const TAGGED: &str = "@@TAGGED@@";
pub const UNTAGGED: &str = "@@UNTAGGED@@";

/// Ends a list or a map whose length was not known at its start.
pub const BREAK: u8 = 0xff;

/// The start of an item, which is all of it unless it has parts.
#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Head<'a> {
    Null,
    Bool(bool),
    Positive(u128),
    /// It is so much less than -1.
    Negative(u128),
    /// The bits of an `f64`.
    Float(u64),
    Text(&'a [u8]),
    Bytes(&'a [u8]),
    List(Option<usize>),
    Map(Option<usize>),
    Tag(u64),
}

impl<'a> Head<'a> {
    /// `None` if the data is malformed, or has a form that no writer of ours makes.
    #[inline(always)]
    pub fn take(rest: &mut &'a [u8]) -> Option<Head<'a>> {
        // Most heads are one byte: RFC 8949, appendix B.
        let (&first, mut after) = rest.split_first()?;
        let small = usize::from(first & 0x1f);
        let head = match first {
            0x00..0x18 => Head::Positive(first.into()),
            0x60..0x78 => Head::Text(after.split_off(..small)?),
            0x80..0x98 => Head::List(Some(small)),
            0xa0..0xb8 => Head::Map(Some(small)),
            0xf4 | 0xf5 => Head::Bool(first == 0xf5),
            _ => return Head::take_any(rest),
        };
        *rest = after;
        Some(head)
    }

    fn take_any(rest: &mut &'a [u8]) -> Option<Head<'a>> {
        Some(match Decoder::from(&mut *rest).pull().ok()? {
            Header::Positive(number) => Head::Positive(number.into()),
            Header::Negative(number) => Head::Negative(number.into()),
            Header::Float(number) => Head::Float(number.to_bits()),
            Header::Simple(simple::NULL | simple::UNDEFINED) => Head::Null,
            Header::Text(length) => Head::Text(rest.split_off(..length?)?),
            Header::Bytes(length) => Head::Bytes(rest.split_off(..length?)?),
            Header::Array(length) => Head::List(length),
            Header::Map(length) => Head::Map(length),
            Header::Tag(tag) => Head::big_integer(tag, rest).unwrap_or(Head::Tag(tag)),
            Header::Simple(_) | Header::Break => return None,
        })
    }

    fn big_integer(tag: u64, rest: &mut &'a [u8]) -> Option<Head<'a>> {
        // The head of a string of up to 16 bytes.
        let (tag::BIGPOS | tag::BIGNEG, Some(head @ 0x40..=0x50)) = (tag, rest.first()) else { return None };
        let digits = &rest.split_off(..usize::from(head - 0x40) + 1)?[1..];
        let number = digits.iter().fold(0, |number, &digit| number << 8 | u128::from(digit));
        Some(if tag == tag::BIGPOS { Head::Positive(number) } else { Head::Negative(number) })
    }

    /// With one form for each number: a float with no fraction is an integer, and all NaNs are one.
    pub fn by_value(self) -> Head<'a> {
        let Head::Float(bits) = self else { return self };
        match f64::from_bits(bits) {
            float if float.is_nan() => Head::Float(f64::NAN.to_bits()),
            float if float.fract() != 0.0 || float.abs() >= u128::MAX as f64 => self,
            float if float < 0.0 => Head::Negative(-float as u128 - 1),
            float => Head::Positive(float as u128),
        }
    }

    #[inline]
    pub fn integer<N: TryFrom<u128> + TryFrom<i128>>(self) -> Option<N> {
        match self {
            Head::Positive(number) => N::try_from(number).ok(),
            Head::Negative(number) => N::try_from(!i128::try_from(number).ok()?).ok(),
            _ => None,
        }
    }

    /// How many parts follow, with a map's keys and values counted apart. `None` if a break ends them.
    #[inline]
    pub fn parts(self) -> Option<usize> {
        match self {
            Head::List(length) => length,
            Head::Map(length) => length.map(|entries| entries.saturating_mul(2)),
            Head::Tag(_) => Some(1),
            _ => Some(0),
        }
    }
}

/// Whether another part follows. It counts that one off, or else takes the break.
#[inline]
pub fn has_next(left: &mut Option<usize>, rest: &mut &[u8]) -> bool {
    if left.is_none() && rest.first() == Some(&BREAK) {
        (*left, *rest) = (Some(0), &rest[1..]);
    }
    let has_next = *left != Some(0);
    *left = left.map(|left| left.saturating_sub(1));
    has_next
}

pub type Slices<'a> = SmallVec<[&'a [u8]; 16]>;

/// An item's head, and the bytes of each of its parts. `None` unless it is well formed throughout.
pub fn split(mut item: &[u8]) -> Option<(Head<'_>, Slices<'_>)> {
    let head = Head::take(&mut item)?;
    let (mut left, mut parts) = (head.parts(), Slices::new());
    while has_next(&mut left, &mut item) {
        let start = item;
        skip(&mut item, MAX_DEPTH)?;
        parts.push(&start[..start.len() - item.len()]);
    }
    let lacks_a_value = matches!(head, Head::Map(_)) && parts.len() % 2 == 1;
    (item.is_empty() && !lacks_a_value).then_some((head, parts))
}

#[inline(always)]
fn skip(rest: &mut &[u8], depth: usize) -> Option<()> {
    match Head::take(rest)?.parts() {
        Some(0) => Some(()),
        left => skip_parts(left, rest, depth.checked_sub(1)?),
    }
}

fn skip_parts(mut left: Option<usize>, rest: &mut &[u8], depth: usize) -> Option<()> {
    while has_next(&mut left, rest) {
        skip(rest, depth)?;
    }
    Some(())
}

/// How an error names the entry whose key begins here.
pub fn step_to(mut key: &[u8]) -> String {
    match Head::take(&mut key) {
        Some(Head::Text(name)) => format!(".{:.80}", String::from_utf8_lossy(name)),
        Some(Head::Positive(number)) => format!("[{number}]"),
        Some(Head::Negative(number)) => format!("[-{}]", number.saturating_add(1)),
        _ => "[a key]".into(),
    }
}
