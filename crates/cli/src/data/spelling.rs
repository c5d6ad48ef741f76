//! Numbers and dates as people and spreadsheets write them. What has two readings is never settled by one cell alone.

const GROUP_MARKS: [char; 7] = [',', '.', ' ', '\u{a0}', '\u{202f}', '\'', '’'];
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

pub struct Number {
    /// As a program writes it, with all its digits.
    pub plain: String,
    /// What stands before its decimals.
    pub mark: Option<char>,
    /// As in 1,234 and 1.234, that mark may part thousands instead.
    pub is_doubtful: bool,
    /// Whether it has marks between thousands, or a sign that no program writes.
    pub is_dressed: bool,
}

/// Of a date that has its year last.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    DayFirst,
    MonthFirst,
}

/// A date, perhaps with a time. Its type says whether there is such a day.
pub struct Moment {
    year: u32,
    /// The month and the day, unless they are in the other order.
    pair: [u32; 2],
    has_year_last: bool,
    /// What its form says of the order, whatever its numbers are.
    order: Option<Order>,
    /// From the `T` on, as in RFC 3339.
    pub time: String,
}

pub const MIDNIGHT: &str = "T00:00:00";

fn are_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

impl Number {
    pub fn parse(word: &str) -> Option<Number> {
        let in_brackets = || word.strip_prefix('(')?.strip_suffix(')');
        let odd_minus = word.strip_prefix('−').or_else(|| word.strip_suffix('-')).or_else(in_brackets);
        let negative = odd_minus.or_else(|| word.strip_prefix('-'));
        let rest = negative.or_else(|| word.strip_prefix('+')).unwrap_or(word);
        let (rest, exponent) = rest.split_at(rest.find(['e', 'E']).unwrap_or(rest.len()));
        if !exponent.is_empty() {
            exponent[1..].parse::<i32>().ok()?;
        }
        let mark = rest.chars().rfind(|it| ",.".contains(*it)).filter(|&it| rest.matches(it).count() == 1);
        let (whole, decimals) = mark.and_then(|mark| rest.split_once(mark)).unwrap_or((rest, ""));
        let between = whole.chars().find(|it| GROUP_MARKS.contains(it));
        let groups = Vec::from_iter(whole.split(|it| Some(it) == between));
        let may_lead = (1..=3).contains(&groups[0].len()) && !whole.starts_with('0');
        let is_grouped = groups.len() == 1 || may_lead && groups[1..].iter().all(|it| it.len() == 3);
        let whole = groups.concat();
        if !is_grouped || !are_digits(&whole) || !are_digits(decimals) || whole.len() + decimals.len() == 0 {
            return None;
        }
        let (sign, zero) =
            (if negative.is_some() { "-" } else { "" }, if whole.is_empty() { "0" } else { "" });
        let point = if decimals.is_empty() { "" } else { "." };
        Some(Number {
            plain: format!("{sign}{zero}{whole}{point}{decimals}{exponent}"),
            mark,
            is_doubtful: groups.len() == 1 && may_lead && decimals.len() == 3 && exponent.is_empty(),
            is_dressed: groups.len() > 1 || odd_minus.is_some(),
        })
    }

    /// A spreadsheet gives an integer an exponent when it has dropped its last digits, so such a number is none.
    pub fn integer(&self) -> Option<i128> {
        let (whole, decimals) = self.plain.split_once('.').unwrap_or((&self.plain, ""));
        whole.parse().ok().filter(|_| decimals.bytes().all(|it| it == b'0'))
    }
}

impl Moment {
    pub fn parse(word: &str) -> Option<Moment> {
        let (date, time) = match word.find(':') {
            Some(colon) => word.split_at(word[..colon].rfind([' ', 'T', 't'])?),
            None => (word, ""),
        };
        let time = if time.is_empty() { MIDNIGHT.into() } else { time_of_day(&time[1..])? };
        let parts = date.split(['-', '/', '.', ' ', ',']).filter(|it| !it.is_empty());
        let [first, second, third] = Vec::from_iter(parts)[..] else { return None };
        let number =
            |text: &str, most: usize| text.parse().ok().filter(|_| are_digits(text) && text.len() <= most);
        let month = |name: &str| {
            let is_it = |it: &&str| name.len() >= 3 && it.starts_with(&name.to_lowercase());
            MONTHS.iter().position(is_it).map(|at| at as u32 + 1)
        };
        let has_year_last = number(first, 4).is_none() || first.len() < 4;
        let (year, pair) = if has_year_last { (third, [first, second]) } else { (first, [second, third]) };
        let order = match pair.map(month) {
            [None, Some(_)] => Some(Order::DayFirst),
            [Some(_), _] => Some(Order::MonthFirst),
            _ if !has_year_last => Some(Order::MonthFirst),
            _ => date.contains('.').then_some(Order::DayFirst),
        };
        let [one, other] = pair.map(|it| number(it, 2).or_else(|| month(it)));
        let year = number(year, 4).filter(|_| year.len() == 4)?;
        Some(Moment { year, pair: [one?, other?], has_year_last, order, time })
    }

    /// What it shows of the order of its file's other dates.
    pub fn shown_order(&self) -> Option<Order> {
        match self.pair {
            _ if self.order.is_some() || !self.has_year_last => None,
            [13..=31, 1..=12] => Some(Order::DayFirst),
            [1..=12, 13..=31] => Some(Order::MonthFirst),
            _ => None,
        }
    }

    /// As in RFC 3339. `usual` is the order that its file has shown. An error has the two readings.
    pub fn date(&self, usual: Option<Order>) -> Result<String, [String; 2]> {
        let ([one, other], year) = (self.pair, self.year);
        let [month_first, day_first] =
            [(one, other), (other, one)].map(|(month, day)| format!("{year:04}-{month:02}-{day:02}"));
        match self.order.or(self.shown_order()).or(usual) {
            Some(Order::DayFirst) => Ok(day_first),
            None if one != other && one <= 12 => Err([day_first, month_first]),
            _ => Ok(month_first),
        }
    }
}

fn time_of_day(text: &str) -> Option<String> {
    let (clock, rest) = text
        .split_at(text.find(|it: char| !it.is_ascii_digit() && !":.,".contains(it)).unwrap_or(text.len()));
    let (clock, rest) = (clock.replace(',', "."), rest.trim().to_uppercase());
    let (hour, minute, second) = match Vec::from_iter(clock.split(':'))[..] {
        [hour, minute] => (hour, minute, "00"),
        [hour, minute, second] => (hour, minute, second),
        _ => return None,
    };
    let hour = hour.parse::<u8>().ok()?;
    let (hour, zone) = match rest.split_at_checked(2) {
        Some((half @ ("AM" | "PM"), zone)) => {
            ((1..=12).contains(&hour).then_some(hour % 12 + 12 * u8::from(half == "PM"))?, zone.trim())
        }
        _ => (hour, &rest[..]),
    };
    let zone = match zone.split_at_checked(3) {
        Some(("UTC", "")) => "Z".into(),
        Some((hours, "")) => format!("{hours}:00"),
        Some((hours, minutes)) if are_digits(minutes) => format!("{hours}:{minutes}"),
        _ => zone.into(),
    };
    Some(format!("T{hour:02}:{minute}:{second}{zone}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_has_its_digits_in_every_spelling_and_nothing_else_is_one() {
        let read = |word| Number::parse(word).map(|it| (it.plain, it.is_doubtful));
        for word in ["-1234.5", "-1234,5", "-1,234.5", "−1.234,5", "(1 234,5)", "1'234.5-"] {
            assert_eq!(read(word), Some(("-1234.5".into(), false)), "{word}");
        }
        assert_eq!(read("1.234.567"), Some(("1234567".into(), false)));
        assert_eq!(["1,234", "0,234", "1234.567"].map(|it| read(it).unwrap().1), [true, false, false]);
        for word in ["", "-", ".", "1,23,4", "1.2.3", "1,234 567.5", "12 34", "e5", "1e", "--1", "inf", "5%"]
        {
            assert_eq!(read(word), None, "{word}");
        }
    }

    #[test]
    fn a_date_is_read_only_if_it_or_its_file_shows_the_order() {
        let read = |word, usual| Moment::parse(word).map(|it| it.date(usual).map(|date| date + &it.time));
        for word in [
            "1/31/2030 1:05 PM",
            "31.01.2030 13:05",
            "2030/1/31T13:05:00",
            "31 Jan 2030 13:05",
            "January 31, 2030 13:05",
        ] {
            assert_eq!(read(word, None), Some(Ok("2030-01-31T13:05:00".into())), "{word}");
        }
        assert_eq!(read("2030-01-31 12:05 AM +0530", None), Some(Ok("2030-01-31T00:05:00+05:30".into())));
        assert_eq!(read("01/02/2030", None), Some(Err(["2030-02-01".into(), "2030-01-02".into()])));
        assert_eq!(read("01/02/2030", Some(Order::DayFirst)), Some(Ok("2030-02-01T00:00:00".into())));
        for word in ["01/02/30", "47514", "2030-01", "13:05", "2030-01-31 13:05 PM"] {
            assert_eq!(read(word, None), None, "{word}");
        }
    }
}
