//! A program's type, as data. By it the cluster checks what comes from a client that has no such program, and a query's values.
//!
//! Invariant: whatever [conforms](conform) to a description can be read by the type that it describes. So a part of which
//! that cannot be said is [`ValueType::Checked`]. `journal/records.md` has the reasons.

mod conform;
mod probe;
mod spelling;
#[cfg(test)]
mod tests;
mod writing;

pub use conform::Trust;
pub use spelling::TimeSpelling;

use super::json;
use ciborium::Value;
use serde::{Deserialize, Serialize};
use std::fmt;

/// It is stored as CBOR, and exported as JSON, so its names must stay. Python builds it by them too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValueType {
    #[default]
    Any,
    /// Any JSON, in which nothing stands for bytes.
    Json,
    /// It is stored as this, but its program has code of its own that may refuse or change it.
    Checked(Box<ValueType>),
    Null,
    Bool,
    /// Within an `i128`, and these bounds.
    Integer {
        min: Option<i128>,
        max: Option<i128>,
    },
    F32,
    Float,
    Bytes,
    Text,
    /// Text that is one of these.
    Names(Vec<String>),
    /// These four are text, of which their types write only one spelling.
    Time(TimeSpelling),
    Date,
    Uuid,
    Decimal,
    /// Text too. It is always checked.
    Duration,
    List(Box<ValueType>),
    Set(Box<ValueType>),
    Tuple(Vec<ValueType>),
    Map(Box<ValueType>, Box<ValueType>),
    Record(Vec<RecordField>),
    /// The first that fits.
    Either(Vec<ValueType>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordField {
    pub name: String,
    #[serde(rename = "type")]
    pub of: ValueType,
    pub presence: Presence,
}

/// When a record has a field.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    Needed,
    /// It may be left out, and then reads as its default.
    Defaulted,
    /// If it is left out, `null` is stored.
    NullByDefault,
    /// Its program leaves out its [empty](ValueType::empty) value, and so could not read one that is stored.
    OmittedIfEmpty,
    /// It is not known whether it does.
    Uncertain,
}

/// What a query does with a value.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sought {
    Equal,
    Bound,
    Prefix,
}

/// Of a table's keys and rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableTypes {
    pub keys: ValueType,
    pub rows: ValueType,
}

impl TableTypes {
    /// With each of `newer`, unless that names no type.
    pub(crate) fn updated(&self, newer: &TableTypes) -> TableTypes {
        let choose =
            |old: &ValueType, new: &ValueType| if *new == ValueType::Any { old } else { new }.clone();
        TableTypes { keys: choose(&self.keys, &newer.keys), rows: choose(&self.rows, &newer.rows) }
    }
}

impl ValueType {
    /// Of a type that nothing can be said of.
    pub(crate) fn unknown() -> ValueType {
        ValueType::Any.checked()
    }

    pub(crate) fn integer(min: impl TryInto<i128>, max: impl TryInto<i128>) -> ValueType {
        ValueType::Integer { min: min.try_into().ok(), max: max.try_into().ok() }
    }

    pub(crate) fn checked(self) -> ValueType {
        ValueType::Checked(Box::new(self))
    }

    /// What a value of it may be stored as.
    pub fn alternatives(&self) -> Vec<&ValueType> {
        match self {
            ValueType::Checked(inner) => inner.alternatives(),
            ValueType::Either(types) => types.iter().flat_map(ValueType::alternatives).collect(),
            _ => vec![self],
        }
    }

    /// Its alternatives, but an [unknown](ValueType::unknown) one stays so.
    pub(crate) fn forms(&self) -> Vec<&ValueType> {
        match self {
            ValueType::Checked(inner) if !self.is_unknown() => inner.forms(),
            ValueType::Either(types) => types.iter().flat_map(ValueType::forms).collect(),
            _ => vec![self],
        }
    }

    /// The forms of the field with this path.
    pub(crate) fn forms_at(&self, path: &str) -> Vec<&ValueType> {
        let mut found = self.forms();
        for name in path.split('.') {
            let mut next = Vec::new();
            for outer in found {
                match outer {
                    ValueType::Record(fields) => {
                        next.extend(fields.iter().filter(|it| it.name == name).flat_map(|it| it.of.forms()))
                    }
                    ValueType::Map(_, values) => next.extend(values.forms()),
                    ValueType::Any | ValueType::Json | ValueType::Null | ValueType::Checked(_) => {
                        next.push(outer)
                    }
                    _ => {}
                }
            }
            found = next;
        }
        found
    }

    pub(crate) fn is_unknown(&self) -> bool {
        matches!(self, ValueType::Checked(inner) if **inner == ValueType::Any)
    }

    /// Whether its program takes the data as it is stored.
    pub(crate) fn is_untyped(&self) -> bool {
        matches!(self, ValueType::Any | ValueType::Json)
    }

    /// Whether any text in it may be a time or a date.
    pub(crate) fn may_hold_moments(&self) -> bool {
        self.forms().into_iter().any(|it| match it {
            ValueType::Time(_) | ValueType::Date | ValueType::Checked(_) => true,
            ValueType::List(of) | ValueType::Set(of) => of.may_hold_moments(),
            ValueType::Tuple(types) => types.iter().any(ValueType::may_hold_moments),
            _ => false,
        })
    }

    /// Whether an index can have its values in their order.
    pub(crate) fn is_sortable(&self) -> bool {
        self.alternatives().into_iter().all(|it| match it {
            ValueType::Decimal | ValueType::Duration | ValueType::Set(_) => false,
            ValueType::List(of) => of.is_sortable(),
            ValueType::Tuple(types) => types.iter().all(ValueType::is_sortable),
            _ => true,
        })
    }

    /// A query's value as this type would store it. `None` if no value of the type could be compared with it.
    pub(crate) fn sought(&self, value: &Value, how: Sought) -> Option<Value> {
        let items = |pairs: &mut dyn Iterator<Item = (&ValueType, &Value)>| {
            let how = if how == Sought::Prefix { Sought::Equal } else { how };
            pairs.map(|(of, item)| of.sought(item, how)).collect::<Option<_>>().map(Value::Array)
        };
        let fits = match (self, value) {
            (ValueType::Checked(inner), _) => return inner.sought(value, how),
            (ValueType::Either(types), _) => return types.iter().find_map(|it| it.sought(value, how)),
            (ValueType::F32, Value::Float(number)) => return Some(Value::Float(*number as f32 as f64)),
            (ValueType::List(of) | ValueType::Set(of), Value::Array(all)) => {
                return items(&mut all.iter().map(|item| (&**of, item)));
            }
            (ValueType::Tuple(types), Value::Array(all))
                if all.len() == types.len() || all.len() < types.len() && how != Sought::Equal =>
            {
                return items(&mut types.iter().zip(all));
            }
            (
                ValueType::Time(_) | ValueType::Date | ValueType::Uuid | ValueType::Decimal,
                Value::Text(text),
            ) => {
                return if how == Sought::Prefix {
                    Some(value.clone())
                } else {
                    self.spelled(text).map(Value::Text)
                };
            }
            (ValueType::Names(names), Value::Text(text)) => how != Sought::Equal || names.contains(text),
            (ValueType::Integer { .. } | ValueType::F32 | ValueType::Float, _) => {
                value.is_float() || json::integer(value).is_some()
            }
            (ValueType::Any | ValueType::Json, _)
            | (ValueType::Null, Value::Null)
            | (ValueType::Bool, Value::Bool(_))
            | (ValueType::Bytes, Value::Bytes(_))
            | (ValueType::Text | ValueType::Duration, Value::Text(_)) => true,
            _ => false,
        };
        fits.then(|| value.clone())
    }

    /// Its value that is nearest to nothing, such as `null`, 0 or the first variant. `None` if its program may refuse that.
    fn empty(&self) -> Option<Value> {
        Some(match self {
            ValueType::Checked(_) | ValueType::Uuid | ValueType::Decimal | ValueType::Duration => {
                return None;
            }
            ValueType::Any | ValueType::Json | ValueType::Null => Value::Null,
            ValueType::Bool => false.into(),
            ValueType::Integer { .. } => 0.into(),
            ValueType::F32 | ValueType::Float => 0.0.into(),
            ValueType::Bytes => Value::Bytes(Vec::new()),
            ValueType::Text => "".into(),
            ValueType::Names(names) => names.first()?[..].into(),
            ValueType::Time(_) => {
                self.spelled("1970-01-01T00:00:00Z").or_else(|| self.spelled("1970-01-01T00:00:00"))?.into()
            }
            ValueType::Date => "1970-01-01".into(),
            ValueType::List(_) | ValueType::Set(_) => Value::Array(Vec::new()),
            ValueType::Map(..) => Value::Map(Vec::new()),
            ValueType::Tuple(types) => {
                Value::Array(types.iter().map(ValueType::empty).collect::<Option<_>>()?)
            }
            ValueType::Record(fields) => {
                let stored = fields.iter().filter(|it| it.presence != Presence::OmittedIfEmpty);
                Value::Map(
                    stored.map(|it| Some((it.name[..].into(), it.of.empty()?))).collect::<Option<_>>()?,
                )
            }
            ValueType::Either(types) => types.iter().find_map(ValueType::empty)?,
        })
    }
}

/// As in "it must be ...".
impl fmt::Display for ValueType {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            ValueType::Any | ValueType::Json => write!(f, "any value"),
            ValueType::Checked(inner) => inner.fmt(f),
            ValueType::Null => write!(f, "null"),
            ValueType::Bool => write!(f, "true or false"),
            ValueType::Integer { min: Some(min), max: Some(max) } if min == max => write!(f, "{min}"),
            ValueType::Integer { min, max } => {
                write!(f, "an integer")?;
                min.iter().try_for_each(|min| write!(f, " from {min}"))?;
                max.iter().try_for_each(|max| write!(f, " up to {max}"))
            }
            ValueType::F32 | ValueType::Float => write!(f, "a number"),
            ValueType::Bytes => write!(f, r#"bytes, as in {{"base64": "AAE="}}"#),
            ValueType::Text => write!(f, "a string"),
            ValueType::Names(names) => write!(f, "one of {:.500}", format!("{names:?}")),
            ValueType::Time(spelling) => spelling.fmt(f),
            ValueType::Date => write!(f, r#"a date such as "2030-01-31""#),
            ValueType::Duration => write!(f, r#"a duration such as "PT90S""#),
            ValueType::Uuid => write!(f, "a UUID"),
            ValueType::Decimal => write!(f, r#"a decimal number as a string, such as "12.50""#),
            ValueType::List(_) => write!(f, "a list"),
            ValueType::Set(_) => write!(f, "a list with no item twice"),
            ValueType::Tuple(types) => write!(f, "a list of {} items", types.len()),
            ValueType::Map(..) => write!(f, "an object with no key twice"),
            ValueType::Record(fields) => {
                let names = Vec::from_iter(fields.iter().map(|it| &it.name));
                write!(f, "an object with the fields {:.500}", format!("{names:?}"))
            }
            ValueType::Either(types) => {
                write!(f, "{:.1000}", Vec::from_iter(types.iter().map(ValueType::to_string)).join(", or "))
            }
        }
    }
}
