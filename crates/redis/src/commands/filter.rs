//! Which keys, fields or members the scans and `KEYS` return.

use super::args::{Options, integer};
use super::glob::Glob;
use crate::error::{Outcome, SYNTAX};
use crate::resp::{Arg, Reply};

pub struct Filter<'a> {
    pub pattern: Glob,
    pub count: usize,
    pub kind: Option<&'a [u8]>,
}

impl<'a> Filter<'a> {
    pub fn parse(options: &'a [Arg]) -> Outcome<Filter<'a>> {
        let mut filter = Filter { pattern: Glob::new(b"*")?, count: 10, kind: None };
        let mut options = Options(options);
        while let Some(word) = options.word() {
            match &word[..] {
                b"match" => filter.pattern = Glob::new(options.value()?)?,
                b"type" => filter.kind = Some(options.value()?),
                b"count" => match integer(options.value()?)? {
                    count @ 1.. => filter.count = count as usize,
                    _ => return Err(SYNTAX.into()),
                },
                _ => return Err(SYNTAX.into()),
            }
        }
        Ok(filter)
    }

    /// For a scan of one key. Redis does not look at the options if that is missing.
    pub fn of_members(options: &'a [Arg], is_missing: bool) -> Outcome<Filter<'a>> {
        let filter = Filter::parse(if is_missing { &[] } else { options })?;
        if filter.kind.is_none() { Ok(filter) } else { Err(SYNTAX.into()) }
    }
}

pub fn parse_cursor(arg: &[u8]) -> Outcome<u64> {
    Ok(str::from_utf8(arg).ok().and_then(|text| text.parse().ok()).ok_or("ERR invalid cursor")?)
}

pub fn page(cursor: u64, items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Reply {
    Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::bulks(items)])
}
