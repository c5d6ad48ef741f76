//! The cells of a CSV file as JSON, and back. A cell has no kind of its own, so its column's type says how to read it.

use super::spelling::{MIDNIGHT, Moment, Number, Order};
use harbor::records::{Trust, Value, ValueType, check_integers, to_text};

/// What a file has shown of how it writes numbers and dates.
#[derive(Clone, Copy, Default)]
pub struct Habits {
    /// So that 1.234 is no thousand.
    pub has_decimal_points: bool,
    pub order: Option<Order>,
}

/// A spreadsheet would run a cell that begins so, unless an apostrophe comes first.
pub fn is_formula(text: &str) -> bool {
    let text = text.trim_start_matches(|it: char| it == '\'' || it.is_whitespace());
    let is_number = |rest: &str| rest.chars().all(|it| it.is_ascii_digit() || it == '.');
    text.starts_with(['=', '@']) || text.strip_prefix(['+', '-']).is_some_and(|rest| !is_number(rest))
}

/// Whether an apostrophe before this is a guard in any file. Format 31 gave none to a formula of digits, or to one after
/// a space, so in its exports that apostrophe is text. Only a row's `$exact` tells such a guard.
fn is_always_guarded(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    let is_digits = |rest: &str| rest.chars().all(|it| it.is_ascii_digit() || " .,-()".contains(it));
    text.starts_with(['=', '@']) || text.strip_prefix(['+', '-']).is_some_and(|rest| !is_digits(rest))
}

pub fn write(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::Text(text) if is_formula(text) => format!("'{text}"),
        Value::Text(text) => text.clone(),
        _ => to_text(value),
    }
}

/// What fits none of its type's forms is text, which the type then refuses. An error says how else to write it.
pub fn read(of: &ValueType, cell: &str, habits: Habits) -> Result<Value, String> {
    let (types, word) = (of.alternatives(), cell.trim());
    if types.contains(&&ValueType::Text) {
        let plainly = plain(cell).filter(|it| of.conform(it, None, Trust::All).is_ok());
        return Ok(plainly.unwrap_or_else(|| unguarded(cell)));
    }
    let number = || {
        let number = Number::parse(word);
        match number
            .as_ref()
            .filter(|it| it.is_doubtful && !(it.mark == Some('.') && habits.has_decimal_points))
        {
            Some(it) => Err(format!("{} or {}0", it.plain.replace('.', ""), it.plain.replace('.', ","))),
            None => Ok(number),
        }
    };
    let date = |moment: &Moment| moment.date(habits.order).map_err(|readings| readings.join(" or "));
    let takes_numbers = types.iter().any(|it| is_numeric(it));
    for one in &types {
        let value = match one {
            ValueType::Null => (word.is_empty() || word.eq_ignore_ascii_case("null")).then_some(Value::Null),
            ValueType::Bool => match &word.to_lowercase()[..] {
                "true" | "yes" => Some(true.into()),
                "false" | "no" => Some(false.into()),
                digit @ ("0" | "1") if !takes_numbers => Some((digit == "1").into()),
                _ => None,
            },
            // Three zeros may be a thousand, whatever the other numbers have.
            ValueType::Integer { .. } => {
                Number::parse(word).filter(|it| !it.is_doubtful).and_then(|it| it.integer()).map(Value::from)
            }
            ValueType::F32 | ValueType::Float => number()?
                .and_then(|it| it.plain.parse().ok())
                .filter(|it: &f64| it.is_finite())
                .map(Value::Float),
            ValueType::Decimal => number()?.map(|it| it.plain.into()),
            ValueType::Time(_) | ValueType::Date if of.conform(&word.into(), None, Trust::All).is_ok() => {
                break;
            }
            ValueType::Time(_) => {
                Moment::parse(word).map(|it| date(&it).map(|date| (date + &it.time).into())).transpose()?
            }
            ValueType::Date => Moment::parse(word)
                .filter(|it| it.time == MIDNIGHT)
                .map(|it| date(&it).map(Value::from))
                .transpose()?,
            ValueType::Any | ValueType::Json => json(word),
            _ => None,
        };
        if let Some(value) = value {
            return Ok(value);
        }
    }
    let takes_only_text = types.iter().all(|it| matches!(it, ValueType::Names(_) | ValueType::Null));
    Ok(compound(word).filter(|_| !takes_only_text).unwrap_or_else(|| unguarded(word)))
}

pub fn is_numeric(of: &ValueType) -> bool {
    matches!(of, ValueType::Integer { .. } | ValueType::F32 | ValueType::Float | ValueType::Decimal)
}

fn unguarded(cell: &str) -> Value {
    cell.strip_prefix('\'').filter(|rest| is_always_guarded(rest)).unwrap_or(cell).into()
}

/// The value other than a text that is written just so.
pub fn plain(cell: &str) -> Option<Value> {
    match cell {
        "" => Some(Value::Null),
        _ if cell.eq_ignore_ascii_case("true") => Some(true.into()),
        _ if cell.eq_ignore_ascii_case("false") => Some(false.into()),
        _ if cell.starts_with(|it: char| it == '-' || it.is_ascii_digit()) => {
            json(cell).filter(|it| to_text(it) == cell)
        }
        _ => compound(cell),
    }
}

fn compound(word: &str) -> Option<Value> {
    word.starts_with(['[', '{']).then(|| json(word)).flatten()
}

pub fn json(word: &str) -> Option<Value> {
    serde_json::from_str(word).ok().filter(|_| check_integers(word.as_bytes()).is_ok())
}

/// Whether a spreadsheet has at most spelled this value's cell in its own way.
pub fn stands_for(cell: &str, value: &Value) -> bool {
    let number = || Number::parse(cell.trim()).filter(|it| !it.is_doubtful);
    cell == write(value)
        || match value {
            // Saving may take a guard off, and turn one line end into another.
            Value::Text(text) => {
                cell.lines().eq(text.lines()) && cell.ends_with('\n') == text.ends_with('\n')
            }
            Value::Bool(_) => plain(cell.trim()).as_ref() == Some(value),
            Value::Integer(exported) => number().and_then(|it| it.integer()) == Some((*exported).into()),
            // It keeps 15 digits.
            Value::Float(exported) => {
                number().and_then(|it| it.plain.parse::<f64>().ok()).is_some_and(|it| {
                    [format!("{exported:e}"), format!("{exported:.14e}")]
                        .iter()
                        .any(|kept| kept.parse() == Ok(it))
                })
            }
            _ => false,
        }
}

/// Whether a column of such cells would be read as something other than text.
pub fn is_like_no_text(cell: &str) -> bool {
    !cell.is_empty() && infer(std::iter::once(cell), false) != ValueType::Text
}

/// The type of a column that no program has given one. It is text unless all its cells are plainly something else.
pub fn infer<'a>(cells: impl Iterator<Item = &'a str> + Clone, has_decimal_commas: bool) -> ValueType {
    let filled = cells.clone().filter(|cell| !cell.is_empty());
    let is_exact = |cell: &str| plain(cell).is_some_and(|it| it.is_float() || it.is_integer());
    // "007", "+47" and "1E5" are text, and so is what a float would round. A spreadsheet writes "1.5E+05".
    let is_float = |cell: &str| {
        let cell = if has_decimal_commas { cell.replace(',', ".") } else { cell.into() };
        let is_code = cell.contains(['e', 'E']) && !cell.contains('.');
        let is_short =
            cell.len() <= 15 && cell.parse::<serde_json::Number>().is_ok_and(|it| it.as_f64().is_some());
        is_short && !is_code || cell.contains('.') && is_exact(&cell)
    };
    let of = match () {
        () if filled.clone().next().is_none() => return ValueType::Text,
        () if filled.clone().all(|cell| cell.parse::<i64>().is_ok() && is_exact(cell)) => {
            ValueType::Integer { min: None, max: None }
        }
        () if filled.clone().all(is_float) => ValueType::Float,
        () if filled.clone().all(|cell| plain(cell).is_some_and(|it| it.is_bool())) => ValueType::Bool,
        () if filled.clone().all(|cell| compound(cell).is_some()) => ValueType::Any,
        () => return ValueType::Text,
    };
    if cells.clone().any(str::is_empty) { ValueType::Either(vec![ValueType::Null, of]) } else { of }
}
