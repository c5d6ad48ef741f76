//! JSON as the value that a type would store for it.

use super::{Presence, RecordField, ValueType};
use crate::encoding::json::{self, marked, shows};
use ciborium::Value;
use std::collections::{HashMap, HashSet};

/// Of a value that has no type. Python reads none that is much deeper.
const DEEPEST: usize = 64;
const ONLY_ITS_PROGRAM: &str =
    "can be changed only by a program, since its type has code of its own that may refuse it";

/// Whether to take a value that only its program could check.
#[derive(Clone, Copy, PartialEq)]
pub enum Trust {
    /// Only if it is stored at that place already.
    Stored,
    /// For a value that is only looked up, or that the user vouches for.
    All,
}

/// Why a part of a value does not conform.
struct Flaw {
    /// From the innermost step.
    place: Vec<String>,
    /// `None` if it is just not of its type.
    problem: Option<String>,
}

type Conformed<T = Value> = Result<T, Flaw>;

impl ValueType {
    /// What to store for this JSON, in the place of `old`. An error says which part is wrong, and what it must be.
    pub fn conform(&self, new: &Value, old: Option<&Value>, trust: Trust) -> Result<Value, String> {
        self.within(None, new, old, trust).or_else(|Flaw { place, problem }| {
            // It may be of an older type.
            old.filter(|old| shows(new, old)).cloned().ok_or_else(|| {
                format!(
                    "`${:.200}` {}",
                    String::from_iter(place.into_iter().rev()),
                    problem.unwrap_or_default()
                )
            })
        })
    }

    fn within(
        &self,
        step: Option<&dyn Fn() -> String>,
        new: &Value,
        old: Option<&Value>,
        trust: Trust,
    ) -> Conformed {
        self.take(new, old, trust).map_err(|mut flaw| {
            flaw.problem.get_or_insert_with(|| format!("must be {self}, and not {:.80}", json::to_text(new)));
            flaw.place.extend(step.map(|step| step()));
            flaw
        })
    }

    fn take(&self, new: &Value, old: Option<&Value>, trust: Trust) -> Conformed {
        let unchanged = || old.filter(|old| shows(new, old)).cloned();
        let mark = marked(new);
        let taken = match (self, mark.as_ref().unwrap_or(new)) {
            (ValueType::Any | ValueType::Json, _) => {
                return untyped(new, old, *self == ValueType::Any, DEEPEST);
            }
            (ValueType::Checked(inner), _) => {
                let taken = unchanged().ok_or(()).or_else(|()| inner.take(new, old, trust))?;
                let is_trusted = trust == Trust::All || old == Some(&taken) || unchanged().is_some();
                return if is_trusted { Ok(taken) } else { Err(flaw(ONLY_ITS_PROGRAM)) };
            }
            (ValueType::Either(types), _) => {
                let mut telling = None;
                for flaw in types.iter().map(|it| it.take(new, old, trust)) {
                    match flaw {
                        Ok(taken) => return Ok(taken),
                        Err(flaw) if flaw.problem.is_none() => {}
                        Err(flaw) => {
                            let best = telling.filter(|best: &Flaw| best.place.len() >= flaw.place.len());
                            telling = best.or(Some(flaw));
                        }
                    }
                }
                return Err(telling.unwrap_or(NOT_OF_ITS_TYPE));
            }
            (ValueType::Record(fields), _) => {
                return record(fields, new.as_map().ok_or(NOT_OF_ITS_TYPE)?, old, trust);
            }
            (ValueType::Map(keys, values), _) => return map(keys, values, new, old, trust),
            (ValueType::List(of), Value::Bytes(bytes)) => {
                let numbers = Vec::from_iter(bytes.iter().map(|&byte| byte.into()));
                return items(std::iter::repeat(&**of), &numbers, None, trust).map(Value::Array);
            }
            (ValueType::List(of), Value::Array(all)) => {
                Some(Value::Array(items(std::iter::repeat(&**of), all, old, trust)?))
            }
            (ValueType::Set(of), Value::Array(all)) => {
                let all = items(std::iter::repeat(&**of), all, old, trust)?;
                match of.are_distinct(all.iter(), trust) {
                    Ok(()) => Some(Value::Array(all)),
                    Err(flaw) => return unchanged().ok_or(flaw),
                }
            }
            (ValueType::Tuple(types), Value::Array(all)) if types.len() == all.len() => {
                Some(Value::Array(items(types.iter(), all, old, trust)?))
            }
            (&ValueType::Integer { min, max }, number) => {
                let bounds = min.unwrap_or(i128::MIN)..=max.unwrap_or(i128::MAX);
                json::integer(number).filter(|it| bounds.contains(it)).map(Value::from)
            }
            (ValueType::F32 | ValueType::Float, number) => {
                number.as_float().or_else(|| Some(json::integer(number)? as f64)).and_then(|number| {
                    let stored = if *self == ValueType::F32 { number as f32 as f64 } else { number };
                    (stored.is_finite() == number.is_finite()).then_some(Value::Float(stored))
                })
            }
            (ValueType::Names(names), Value::Text(text)) => names.contains(text).then(|| new.clone()),
            (ValueType::Null, same @ Value::Null)
            | (ValueType::Bool, same @ Value::Bool(_))
            | (ValueType::Bytes, same @ Value::Bytes(_))
            | (ValueType::Text | ValueType::Duration, same @ Value::Text(_)) => Some(same.clone()),
            (_, Value::Text(text)) => self.spelled(text).map(Value::Text),
            _ => None,
        };
        taken.ok_or(NOT_OF_ITS_TYPE)
    }

    fn takes_null(&self) -> bool {
        self.take(&Value::Null, None, Trust::All).is_ok()
    }

    /// For a set's items, or a map's keys.
    fn are_distinct<'a>(
        &self,
        mut all: impl ExactSizeIterator<Item = &'a Value> + Clone,
        trust: Trust,
    ) -> Conformed<()> {
        // Python cannot hash a list or a dict.
        let has_compounds =
            self.forms().contains(&&ValueType::Any) && all.clone().any(|it| it.is_array() || it.is_map());
        if (has_compounds || all.len() > 1 && !self.has_one_spelling()) && trust == Trust::Stored {
            return Err(flaw(ONLY_ITS_PROGRAM));
        }
        let mut seen = HashSet::new();
        all.all(|it| seen.insert(json::to_text(it))).then_some(()).ok_or(NOT_OF_ITS_TYPE)
    }

    /// Whether values that its program takes for equal are stored alike. To Python, `1`, `1.0` and `True` are equal.
    fn has_one_spelling(&self) -> bool {
        use ValueType::*;
        match self {
            Null | Bool | Integer { .. } | Bytes | Text | Names(_) | Date | Uuid => true,
            List(of) => of.has_one_spelling(),
            Tuple(types) => types.iter().all(ValueType::has_one_spelling),
            Either(types) => types.iter().all(|it| *it != Bool && it.has_one_spelling()),
            Record(fields) => {
                fields.iter().all(|it| it.presence != Presence::Defaulted && it.of.has_one_spelling())
            }
            _ => false,
        }
    }
}

const NOT_OF_ITS_TYPE: Flaw = Flaw { place: Vec::new(), problem: None };

fn flaw(problem: impl Into<String>) -> Flaw {
    Flaw { place: Vec::new(), problem: Some(problem.into()) }
}

fn items<'a>(
    types: impl Iterator<Item = &'a ValueType>,
    all: &[Value],
    old: Option<&Value>,
    trust: Trust,
) -> Conformed<Vec<Value>> {
    let old = |at: usize| old?.as_array()?.get(at);
    let items = types.zip(all).enumerate();
    items.map(|(at, (of, item))| of.within(Some(&|| format!("[{at}]")), item, old(at), trust)).collect()
}

/// The fields of an object, or of a stored map, by name.
fn by_name(entries: &[(Value, Value)]) -> HashMap<&str, &Value> {
    entries.iter().filter_map(|(name, value)| Some((name.as_text()?, value))).collect()
}

fn old_fields(old: Option<&Value>) -> HashMap<&str, &Value> {
    old.and_then(Value::as_map).map(|entries| by_name(entries)).unwrap_or_default()
}

fn record(fields: &[RecordField], given: &[(Value, Value)], old: Option<&Value>, trust: Trust) -> Conformed {
    let (mut news, olds, mut stored) = (by_name(given), old_fields(old), Vec::with_capacity(fields.len()));
    if news.len() < given.len() {
        return Err(flaw("has a field twice"));
    }
    let mut lacking = None;
    for RecordField { name, of, presence } in fields {
        let (step, old_value) = (|| format!(".{name}"), olds.get(&name[..]).copied());
        let value = match (news.remove(&name[..]), presence) {
            (Some(new), _) => of.within(Some(&step), new, old_value, trust)?,
            (None, Presence::NullByDefault) if of.takes_null() => Value::Null,
            (None, Presence::Defaulted | Presence::OmittedIfEmpty) => continue,
            (None, Presence::Uncertain) if old.is_some() && old_value.is_none() => continue,
            (None, Presence::Needed | Presence::NullByDefault | Presence::Uncertain) => {
                lacking.get_or_insert(name);
                continue;
            }
        };
        let is_empty = || of.empty().as_ref() == Some(&value);
        match presence {
            Presence::OmittedIfEmpty if is_empty() => continue,
            Presence::Uncertain if trust == Trust::Stored && is_empty() && old_value != Some(&value) => {
                let problem = "can be emptied only by a program, since its type may leave an empty field out";
                return Err(Flaw { place: vec![step()], ..flaw(problem) });
            }
            _ => stored.push((name[..].into(), value)),
        }
    }
    let known = || format!("{:?}", Vec::from_iter(fields.iter().map(|it| &it.name)));
    match (news.keys().min(), lacking) {
        (Some(name), _) => {
            Err(flaw(format!("has the field {name:.80?}, which is not among {:.500}", known())))
        }
        (None, Some(name)) => Err(flaw(format!("lacks the field {name:?}"))),
        (None, None) => Ok(Value::Map(stored)),
    }
}

/// It is an object, or a list of pairs.
fn map(keys: &ValueType, values: &ValueType, new: &Value, old: Option<&Value>, trust: Trust) -> Conformed {
    let pairs: Option<Vec<_>> = match new {
        Value::Map(entries) => Some(entries.iter().map(|(key, value)| (key, value)).collect()),
        Value::Array(pairs) => pairs
            .iter()
            .map(|it| <&[_; 2]>::try_from(&it.as_array()?[..]).ok().map(|[a, b]| (a, b)))
            .collect(),
        _ => None,
    };
    let olds = old.and_then(Value::as_map).into_iter().flatten();
    let olds = HashMap::<_, _>::from_iter(olds.map(|entry| (json::to_text(&entry.0), entry)));
    let mut entries = Vec::new();
    for (key, value) in pairs.ok_or(NOT_OF_ITS_TYPE)? {
        let name = json::to_text(key);
        let (step, (old_key, old_value)) =
            (|| format!("[{name:.80}]"), olds.get(&name).map(|(a, b)| (a, b)).unzip());
        entries.push((
            keys.within(Some(&step), key, old_key, trust)?,
            values.within(Some(&step), value, old_value, trust)?,
        ));
    }
    // To JSON every key is text, and those are distinct.
    let are_known = entries.iter().all(|(key, _)| olds.contains_key(&json::to_text(key)));
    let is_text = *keys == ValueType::Any && new.is_map();
    keys.are_distinct(
        entries.iter().map(|(key, _)| key),
        if are_known || is_text { Trust::All } else { trust },
    )?;
    Ok(Value::Map(entries))
}

/// What is unchanged stays as it was stored, since JSON has fewer kinds.
fn untyped(new: &Value, old: Option<&Value>, has_marks: bool, depth: usize) -> Conformed {
    let inner = |new, old| {
        untyped(new, old, has_marks, depth.checked_sub(1).ok_or_else(|| flaw("is nested too deeply"))?)
    };
    if let Some(old) = old.filter(|old| !new.is_map() && shows(new, old)) {
        return Ok(old.clone());
    }
    match (marked(new).filter(|_| has_marks && !old.is_some_and(Value::is_map)), new) {
        (Some(value), _) => Ok(value),
        (None, Value::Array(all)) => {
            let items = all
                .iter()
                .enumerate()
                .map(|(at, item)| inner(item, old.and_then(|it| it.as_array()?.get(at))));
            items.collect::<Conformed<_>>().map(Value::Array)
        }
        (None, Value::Map(fields)) if by_name(fields).len() < fields.len() => Err(flaw("has a field twice")),
        (None, Value::Map(fields)) => {
            let olds = old_fields(old);
            let old = |name: &Value| olds.get(name.as_text()?).copied();
            let fields = fields.iter().map(|(name, value)| Ok((name.clone(), inner(value, old(name))?)));
            fields.collect::<Conformed<_>>().map(Value::Map)
        }
        (None, scalar) => Ok(scalar.clone()),
    }
}
