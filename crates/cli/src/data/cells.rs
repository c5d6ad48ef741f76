//! The cells of a CSV file as JSON, and back. A cell has no kind of its own, so its column's type says how to read it.

use harbor::records::{Value, ValueType, check_integers, to_text};

/// A spreadsheet would run a cell that begins so, unless an apostrophe comes first.
fn is_formula(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    let is_number = |rest: &str| rest.chars().all(|it| it.is_ascii_digit() || " .,-()".contains(it));
    text.starts_with(['=', '@']) || text.strip_prefix(['+', '-']).is_some_and(|rest| !is_number(rest))
}

pub fn write(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::Text(text) if is_formula(text) => format!("'{text}"),
        Value::Text(text) => text.clone(),
        _ => to_text(value),
    }
}

/// What fits none of its type's forms is text, which the type then refuses.
pub fn read(of: &ValueType, cell: &str, has_decimal_comma: bool) -> Value {
    let (types, word) = (of.alternatives(), cell.trim());
    let takes_text = types.contains(&&ValueType::Text);
    let as_other = |of: &&ValueType| match of {
        ValueType::Null => (cell.is_empty() || !takes_text && is_blank(word)).then_some(Value::Null),
        ValueType::Bool => match &word.to_lowercase()[..] {
            "true" | "yes" | "1" => Some(true.into()),
            "false" | "no" | "0" => Some(false.into()),
            _ => None,
        },
        ValueType::Integer { .. } => {
            // Three zeros may be a thousand.
            let whole = word.strip_suffix(".0").or(word.strip_suffix(".00")).unwrap_or(word);
            whole.parse::<i128>().ok().map(Value::from).or_else(|| compound(word))
        }
        ValueType::F32 | ValueType::Float => {
            number(word, has_decimal_comma).map(Value::Float).or_else(|| compound(word))
        }
        ValueType::Any | ValueType::Json => json(word),
        ValueType::Text | ValueType::Names(_) | ValueType::Time(_) | ValueType::Date => None,
        ValueType::Uuid | ValueType::Decimal | ValueType::Duration => None,
        _ => compound(word),
    };
    let text = if takes_text { cell } else { word };
    let text = || text.strip_prefix('\'').filter(|rest| is_formula(rest)).unwrap_or(text).into();
    types.iter().find_map(as_other).unwrap_or_else(text)
}

fn is_blank(word: &str) -> bool {
    word.is_empty() || word.eq_ignore_ascii_case("null")
}

fn compound(word: &str) -> Option<Value> {
    word.starts_with(['[', '{']).then(|| json(word)).flatten()
}

fn json(word: &str) -> Option<Value> {
    serde_json::from_str(word).ok().filter(|_| check_integers(word.as_bytes()).is_ok())
}

/// Whether it is a number such as 1,234 or 1.234, whose mark may part either thousands or decimals.
pub fn may_have_thousands(word: &str) -> bool {
    let are_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
    word.trim_start_matches(['-', '+']).split_once([',', '.']).is_some_and(|(whole, rest)| {
        let is_group = (1..=3).contains(&whole.len()) && !whole.starts_with('0');
        is_group && rest.len() == 3 && are_digits(whole) && are_digits(rest)
    })
}

fn with_point(word: &str, has_decimal_comma: bool) -> String {
    if has_decimal_comma { word.replace(',', ".") } else { word.into() }
}

fn number(word: &str, has_decimal_comma: bool) -> Option<f64> {
    with_point(word, has_decimal_comma).parse().ok().filter(|it: &f64| it.is_finite())
}

/// The type of a column that no program has given one. It is text unless all its cells are plainly something else.
pub fn infer<'a>(cells: impl Iterator<Item = &'a str> + Clone, has_decimal_comma: bool) -> ValueType {
    let filled = cells.clone().filter(|cell| !cell.is_empty());
    // "007", "+47" and "1E5" are text, and so is what a float would round. A spreadsheet writes "1.5E+05".
    let is_number = |cell: &str| {
        let is_code = cell.contains(['e', 'E']) && !cell.contains('.');
        cell.len() <= 15
            && !is_code
            && cell.parse::<serde_json::Number>().is_ok_and(|it| it.as_f64().is_some())
    };
    let is_exact = |cell: &str| cell.parse::<serde_json::Number>().is_ok_and(|it| it.to_string() == cell);
    let is_float = |cell: &str| is_number(cell) || cell.contains('.') && is_exact(cell);
    let of = match () {
        () if filled.clone().next().is_none() => return ValueType::Text,
        () if filled.clone().all(|cell| cell.parse::<i64>().is_ok() && is_exact(cell)) => {
            ValueType::Integer { min: None, max: None }
        }
        () if filled.clone().all(|cell| is_float(&with_point(cell, has_decimal_comma))) => ValueType::Float,
        () if filled.clone().all(|cell| ["true", "false"].contains(&&cell.to_lowercase()[..])) => {
            ValueType::Bool
        }
        () if filled.clone().all(|cell| compound(cell).is_some()) => ValueType::Any,
        () => return ValueType::Text,
    };
    if cells.clone().any(str::is_empty) { ValueType::Either(vec![ValueType::Null, of]) } else { of }
}
