//! Times and dates that are stored as text, of any year that `chrono` writes.

use time::format_description::well_known::Rfc3339;
use time::{OffsetDateTime, UtcOffset};

/// The calendar repeats after so many years, and so many nanoseconds.
const CYCLE: (i32, i128) = (400, 146_097 * 86_400 * 1_000_000_000);

/// A time, moved by whole cycles of the calendar to a year that RFC 3339 has.
struct FoldedTime {
    cycles: i32,
    within: OffsetDateTime,
}

impl FoldedTime {
    /// A time without a zone counts as UTC.
    fn parse(text: &[u8]) -> Option<FoldedTime> {
        let text = str::from_utf8(text).ok()?;
        let is_signed = text.starts_with(['+', '-']);
        let (year, rest) = text.split_at_checked(if is_signed { 1 + text[1..].find('-')? } else { 4 })?;
        let year: i32 =
            year.parse().ok().filter(|_| (4..=7).contains(&year.len()) && rest.starts_with('-'))?;
        let parse = |zone| {
            OffsetDateTime::parse(&format!("{}{rest}{zone}", 2000 + year.rem_euclid(CYCLE.0)), &Rfc3339).ok()
        };
        let within = parse("").or_else(|| parse("Z"))?.to_offset(UtcOffset::UTC);
        Some(FoldedTime { cycles: (year - 2000).div_euclid(CYCLE.0), within })
    }

    /// Of a date whose year has a sign, as those before 0 and after 9999 have.
    fn of_far_date(text: &[u8]) -> Option<FoldedTime> {
        matches!(text, [b'+' | b'-', ..]).then(|| FoldedTime::parse(&[text, b"T00:00:00Z"].concat()))?
    }

    /// A far year begins with the character before or after the digits, and then a byte that no text has.
    fn sorting_date(&self) -> Vec<u8> {
        let (year, month, day) = self.within.to_calendar_date();
        let year = match year + self.cycles * CYCLE.0 {
            year @ 0..=9999 => format!("{year:04}").into_bytes(),
            year @ ..0 => [b"/\xfe", format!("{:08}", 10_000_000 + year).as_bytes()].concat(),
            year => [b":\xfe", format!("{year:08}").as_bytes()].concat(),
        };
        [year, format!("-{:02}-{day:02}", u8::from(month)).into()].concat()
    }
}

/// In nanoseconds from 1970.
pub(super) fn instant(text: &[u8]) -> Option<i128> {
    FoldedTime::parse(text).map(|it| it.within.unix_timestamp_nanos() + i128::from(it.cycles) * CYCLE.1)
}

pub(crate) fn is_far_date(text: &[u8]) -> bool {
    FoldedTime::of_far_date(text).is_some()
}

/// A time or a date, spelled so that it sorts among other text in the order of time. `None` if it needs no other spelling.
pub(super) fn sorting_text(text: &[u8]) -> Option<Vec<u8>> {
    let Some(time) = FoldedTime::parse(text) else {
        return Some(FoldedTime::of_far_date(text)?.sorting_date());
    };
    let (hour, minute, second, nanos) = time.within.to_hms_nano();
    Some([time.sorting_date(), format!("T{hour:02}:{minute:02}:{second:02}.{nanos:09}Z").into()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use chrono::{DateTime, FixedOffset, NaiveDate, Utc};

    #[test]
    fn bug_3057_times_and_dates_of_any_year_sort_as_chrono_has_them() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw = || {
            let seconds = rng.i64(-(1 << 42)..1 << 42) >> rng.u32(..43);
            let zone = FixedOffset::east_opt(rng.i32(-1439..1440) * 60).unwrap();
            let nanos = [0, 500_000_000, rng.u32(..1_000_000_000)][rng.usize(..3)];
            DateTime::from_timestamp(seconds, nanos).unwrap().with_timezone(&zone)
        };
        let text = |value: serde_json::Value| value.as_str().unwrap().as_bytes().to_vec();
        let time = |time: DateTime<FixedOffset>| text(serde_json::json!(time));
        let date = |date: NaiveDate| {
            let text = text(serde_json::json!(date));
            sorting_text(&text).unwrap_or(text)
        };
        let ends = [DateTime::<Utc>::MIN_UTC, DateTime::<Utc>::MAX_UTC].map(|it| it.fixed_offset());
        for nth in 0..20_000 {
            let (a, b) = (ends.get(nth).copied().unwrap_or_else(&mut draw), draw());
            let nanos = i128::from(a.timestamp()) * 1_000_000_000 + i128::from(a.timestamp_subsec_nanos());
            assert_eq!(instant(&time(a)), Some(nanos), "{a}");
            assert_eq!(sorting_text(&time(a)).unwrap().cmp(&sorting_text(&time(b)).unwrap()), a.cmp(&b));
            let (a, b) = (a.date_naive(), b.date_naive());
            assert_eq!(date(a).cmp(&date(b)), a.cmp(&b), "{a} {b}");
        }
        for other in ["", "+", "-", "+31-6-1234", "2030", "2030-01", "2030-01-31", "äöü-01-31T12:00:00Z"] {
            assert_eq!(sorting_text(other.as_bytes()), None, "{other}");
        }
    }
}
