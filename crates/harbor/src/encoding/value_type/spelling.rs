//! Values that are stored as text. A library reads only the spelling that it would write, so any other is turned into that.

use super::ValueType;
use serde::{Deserialize, Serialize};
use std::fmt;
use time::format_description::well_known::Rfc3339;
use time::{OffsetDateTime, UtcOffset};

/// How a type writes a time, within RFC 3339.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeSpelling {
    /// How many digits may follow the second. It takes the first of these that is enough.
    pub digits: Vec<u8>,
    /// `None` if it takes times with a zone, and without.
    pub has_zone: Option<bool>,
    /// A time with a zone is moved to UTC.
    pub in_utc: bool,
}

impl ValueType {
    /// `None` if the text is no value of this type.
    pub(super) fn spelled(&self, text: &str) -> Option<String> {
        match self {
            ValueType::Time(spelling) => spelling.spelled(text),
            ValueType::Date => parse_time(&format!("{text}T00:00:00Z")).map(|_| text.into()),
            ValueType::Uuid => {
                let groups = text.split('-');
                let is_uuid = groups.clone().map(str::len).eq([8, 4, 4, 4, 12])
                    && groups.flat_map(str::chars).all(|it| it.is_ascii_hexdigit());
                is_uuid.then(|| text.to_ascii_lowercase())
            }
            ValueType::Decimal => {
                let number = text.strip_prefix('-').unwrap_or(text);
                let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
                let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
                // Python gives a number that is so small an exponent.
                let is_tiny = number.starts_with("0.000000") && fraction.len() > 6;
                let is_padded = whole.len() > 1 && whole.starts_with('0');
                (is_digits(whole) && is_digits(fraction) && !is_padded && !is_tiny).then(|| text.into())
            }
            _ => None,
        }
    }
}

impl TimeSpelling {
    fn spelled(&self, text: &str) -> Option<String> {
        // A spreadsheet leaves out the seconds.
        let without_zone = || parse_time(&format!("{text}Z")).or_else(|| parse_time(&format!("{text}:00Z")));
        let (time, has_zone) =
            parse_time(text).map(|it| (it, true)).or_else(|| Some((without_zone()?, false)))?;
        let time = if self.in_utc { time.checked_to_offset(UtcOffset::UTC)? } else { time };
        if self.has_zone.is_some_and(|wanted| wanted != has_zone) || !(1..=9999).contains(&time.year()) {
            return None;
        }
        let nanos = format!("{:09}", time.nanosecond());
        let mut fractions = self.digits.iter().filter_map(|&digits| nanos.get(..digits.into()));
        let fraction = fractions.find(|it| it.len() >= nanos.trim_end_matches('0').len())?;
        let (offset, (hour, minute, second)) = (time.offset().whole_minutes(), time.to_hms());
        let zone = match offset {
            _ if !has_zone => String::new(),
            0 => "Z".into(),
            _ => format!(
                "{}{:02}:{:02}",
                if offset < 0 { '-' } else { '+' },
                offset.abs() / 60,
                offset.abs() % 60
            ),
        };
        let point = if fraction.is_empty() { "" } else { "." };
        Some(format!("{}T{hour:02}:{minute:02}:{second:02}{point}{fraction}{zone}", time.date()))
    }
}

impl fmt::Display for TimeSpelling {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (zone, digits) =
            (if self.has_zone == Some(false) { "" } else { "Z" }, self.digits.last().unwrap_or(&0));
        write!(
            f,
            r#"a time such as "2030-01-31T12:00:00{zone}", with at most {digits} digits after the second"#
        )
    }
}

fn parse_time(text: &str) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(text, &Rfc3339).ok().filter(|time| time.year() > 0)
}
