//! Replies, and how each version of the protocol spells them.

use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::io::{self, Write};

/// Receipts of `ONCE` store these, so add variants only at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Status(Cow<'static, str>),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Nil,
    /// Differs from `Nil` only in RESP2.
    NilArray,
    Array(Vec<Reply>),
    /// Keys and values, alternately.
    Map(Vec<Reply>),
    /// Alternating too, but keys may repeat: RESP3 nests each pair in an array.
    Pairs(Vec<Reply>),
    Set(Vec<Reply>),
    Boolean(bool),
    Double(String),
    /// Prose for people to read.
    Text(String),
    /// From format 28 on, as are the next two.
    BigNumber(Vec<u8>),
    /// Text, with three letters for its kind.
    Verbatim([u8; 3], Vec<u8>),
    /// A script's status or error that is not UTF-8.
    RawLine {
        is_error: bool,
        bytes: Vec<u8>,
    },
    /// Keys and values, alternately: a map in RESP3, while RESP2 nests each pair in an array. From format 31 on.
    Keyed(Vec<Reply>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

impl Protocol {
    /// Begins a message to a subscriber, or a confirmation, that has so many items.
    pub fn begin_push(self, items: usize, out: &mut impl Write) -> io::Result<()> {
        write!(out, "{}{items}\r\n", if self == Protocol::Resp3 { '>' } else { '*' })
    }
}

impl Reply {
    pub const OK: Reply = Reply::Status(Cow::Borrowed("OK"));
    /// What any reply costs in memory, beyond its bytes.
    pub const OVERHEAD: usize = size_of::<Reply>();
    /// And about what it costs on the wire.
    pub const FRAMING: usize = 8;

    pub fn bulk(bytes: impl AsRef<[u8]>) -> Reply {
        Reply::Bulk(bytes.as_ref().to_vec())
    }

    /// A status, or an error.
    pub fn line(is_error: bool, bytes: Vec<u8>) -> Reply {
        match String::from_utf8(bytes) {
            Ok(text) if is_error => Reply::Error(text),
            Ok(text) => Reply::Status(text.into()),
            Err(error) => Reply::RawLine { is_error, bytes: error.into_bytes() },
        }
    }

    pub fn bulk_or_nil(bytes: Option<impl AsRef<[u8]>>) -> Reply {
        bytes.map_or(Reply::Nil, Reply::bulk)
    }

    pub fn bulks(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Reply {
        Reply::Array(items.into_iter().map(Reply::bulk).collect())
    }

    pub fn count(count: usize) -> Reply {
        Reply::Integer(count as i64)
    }

    /// Redis says yes and no with 1 and 0.
    pub fn flag(yes: bool) -> Reply {
        Reply::Integer(yes.into())
    }

    pub fn fields<const N: usize>(fields: [(&str, Reply); N]) -> Reply {
        Reply::Map(fields.into_iter().flat_map(|(name, value)| [Reply::bulk(name), value]).collect())
    }

    /// The memory that it takes, roughly.
    pub fn weight(&self) -> usize {
        self.measure(Reply::OVERHEAD)
    }

    /// What it counts for against the limit on a reply.
    pub fn size(&self) -> usize {
        self.measure(Reply::FRAMING)
    }

    fn measure(&self, overhead: usize) -> usize {
        overhead
            + match self {
                Reply::Status(text) => text.len(),
                Reply::Error(text) | Reply::Double(text) | Reply::Text(text) => text.len(),
                Reply::Bulk(bytes)
                | Reply::BigNumber(bytes)
                | Reply::Verbatim(_, bytes)
                | Reply::RawLine { bytes, .. } => bytes.len(),
                Reply::Array(items)
                | Reply::Map(items)
                | Reply::Pairs(items)
                | Reply::Set(items)
                | Reply::Keyed(items) => items.iter().map(|item| item.measure(overhead)).sum(),
                Reply::Integer(_) | Reply::Nil | Reply::NilArray | Reply::Boolean(_) => 0,
            }
    }

    pub fn write(&self, protocol: Protocol, out: &mut impl Write) -> io::Result<()> {
        use Protocol::{Resp2, Resp3};
        let mut aggregate = |kind: char, count: usize, items: &[Reply]| {
            write!(out, "{kind}{count}\r\n")?;
            items.iter().try_for_each(|item| item.write(protocol, out))
        };
        match (self, protocol) {
            (Reply::Map(items) | Reply::Keyed(items), Resp3) => aggregate('%', items.len() / 2, items),
            (Reply::Set(items), Resp3) => aggregate('~', items.len(), items),
            (Reply::Pairs(items), Resp3) | (Reply::Keyed(items), Resp2) => {
                aggregate('*', items.len() / 2, &[])?;
                items.chunks(2).try_for_each(|pair| aggregate('*', 2, pair))
            }
            (Reply::Array(items) | Reply::Map(items) | Reply::Pairs(items) | Reply::Set(items), _) => {
                aggregate('*', items.len(), items)
            }
            (Reply::Status(text), _) => write_line('+', text.as_bytes(), out),
            (Reply::Error(text), _) => write_line('-', text.as_bytes(), out),
            (Reply::RawLine { is_error, bytes }, _) => {
                write_line(if *is_error { '-' } else { '+' }, bytes, out)
            }
            (Reply::Integer(number), _) => write!(out, ":{number}\r\n"),
            (Reply::BigNumber(digits), Resp3) => out.write_all(&[b"(", &digits[..], b"\r\n"].concat()),
            (Reply::Verbatim(kind, text), Resp3) => {
                write!(out, "={}\r\n", text.len() + 4)?;
                [&kind[..], b":", text, b"\r\n"].into_iter().try_for_each(|bytes| out.write_all(bytes))
            }
            (Reply::Bulk(bytes) | Reply::BigNumber(bytes) | Reply::Verbatim(_, bytes), _) => {
                write_bulk(bytes, out)
            }
            (Reply::Nil | Reply::NilArray, Resp3) => out.write_all(b"_\r\n"),
            (Reply::Nil, Resp2) => out.write_all(b"$-1\r\n"),
            (Reply::NilArray, Resp2) => out.write_all(b"*-1\r\n"),
            (Reply::Boolean(yes), Resp3) => write_line('#', if *yes { b"t" } else { b"f" }, out),
            (Reply::Boolean(yes), Resp2) => Reply::flag(*yes).write(protocol, out),
            (Reply::Double(text), Resp3) => write_line(',', text.as_bytes(), out),
            (Reply::Text(text), Resp3) => write!(out, "={}\r\ntxt:{text}\r\n", text.len() + 4),
            (Reply::Double(text) | Reply::Text(text), Resp2) => write_bulk(text.as_bytes(), out),
        }
    }
}

/// A line break inside would let whoever chose the text forge a further reply.
fn write_line(kind: char, bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
    let blanked = bytes.iter().map(|&byte| if b"\r\n".contains(&byte) { b' ' } else { byte });
    out.write_all(&Vec::from_iter([kind as u8].into_iter().chain(blanked).chain(*b"\r\n")))
}

pub fn write_bulk(bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
    write!(out, "${}\r\n", bytes.len())?;
    out.write_all(bytes)?;
    out.write_all(b"\r\n")
}
