//! How an operator names a state.

use crate::backup::format::Milestone;
use crate::feed::Position;
use std::fmt;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// Unix times in seconds are less than this, and those in milliseconds have been more since 1973.
const LEAST_MILLIS: i64 = 100_000_000_000;

/// Which state of an [`Archive`](super::Archive) is wanted.
///
/// As text it is `latest`, a position, a time with its zone such as `2027-01-10T08:30:00Z`, or Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestorePoint {
    Latest,
    /// That just before the first commit which was logged after this time, by the clock of the node that logged it.
    UnixMillis(i64),
    /// That with every commit up to this position in the [feed](crate::feed), and none after.
    Position(Position),
}

impl RestorePoint {
    pub(super) fn is_passed_at(self, state: Milestone) -> bool {
        match self {
            RestorePoint::Latest => false,
            RestorePoint::UnixMillis(time) => state.unix_millis > time,
            RestorePoint::Position(position) => state.position > position,
        }
    }

    pub(super) fn is_reached_at(self, state: Milestone) -> bool {
        match self {
            RestorePoint::Latest => false,
            RestorePoint::UnixMillis(time) => state.unix_millis >= time,
            RestorePoint::Position(position) => state.position >= position,
        }
    }
}

impl std::str::FromStr for RestorePoint {
    type Err = String;

    fn from_str(text: &str) -> Result<RestorePoint, String> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let time = |text: &str| OffsetDateTime::parse(text, &Rfc3339).ok();
        let shown = format!("{:?}", String::from_iter(text.chars().take(60)));
        if let Some(time) = time(text) {
            return Ok(RestorePoint::UnixMillis(time.unix_timestamp_nanos().div_euclid(1_000_000) as i64));
        }
        match (text.parse(), text.parse()) {
            _ if text.eq_ignore_ascii_case("latest") => Ok(RestorePoint::Latest),
            (Ok(position), _) => Ok(RestorePoint::Position(position)),
            (_, Ok(millis @ LEAST_MILLIS..)) => Ok(RestorePoint::UnixMillis(millis)),
            (_, Ok(_)) => Err(format!("{shown} is too small for a Unix time in milliseconds")),
            _ if time(&format!("{text}Z")).is_some() => {
                Err(format!("{shown} has no time zone; add Z for UTC, or an offset such as +01:00"))
            }
            _ => Err(format!(
                "{shown} is neither a time such as 2027-01-10T08:30:00Z, nor Unix milliseconds, nor a position in the feed"
            )),
        }
    }
}

impl fmt::Display for Milestone {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match OffsetDateTime::from_unix_timestamp_nanos(i128::from(self.unix_millis) * 1_000_000) {
            Ok(time) => {
                let (hour, minute, second, milli) = time.to_hms_milli();
                write!(out, "{}T{hour:02}:{minute:02}:{second:02}.{milli:03}Z", time.date())?
            }
            Err(_) => write!(out, "{}", self.unix_millis)?,
        }
        write!(out, " (position {})", self.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_people_write_it_or_the_error_says_what_is_wrong() {
        let position = "5f0c3a9e7b21d486-00000001a2b3-000000".parse().unwrap();
        let shown = Milestone { position, unix_millis: 1_799_569_800_250 }.to_string();
        for text in [&shown[..24], "2027-01-10 09:30:00.25+01:00", "\u{feff}1799569800250\r\n"] {
            assert_eq!(text.parse(), Ok(RestorePoint::UnixMillis(1_799_569_800_250)), "{text}");
        }
        assert_eq!(position.to_string().parse(), Ok(RestorePoint::Position(position)));
        for (text, cause) in
            [("2027-01-10 08:30:00", "zone"), ("1799569800", "milliseconds"), ("noon", "such as")]
        {
            assert!(text.parse::<RestorePoint>().unwrap_err().contains(cause), "{text}");
        }
    }
}
