//! Finding out how a Rust type writes what it has read, which no [probe](super::probe) of its `Deserialize` shows.
//!
//! It is given a few values that fit its description, and only if no part of those is checked.

use super::{Presence, RecordField, ValueType};
use ciborium::Value;

/// What the type writes for a value at one place, while all its other parts are empty.
type Again<'a> = &'a dyn Fn(Value) -> Option<Value>;

impl ValueType {
    /// Notes which fields are left out when they are empty. A part that is written otherwise than it was read is checked.
    pub(super) fn try_writing(&mut self, again: Again) {
        let empty = self.empty();
        match self {
            ValueType::Either(types) => types.iter_mut().for_each(|it| it.try_writing(again)),
            ValueType::List(of) | ValueType::Set(of) => {
                of.try_writing(&|item| again(Value::Array(vec![item]))?.into_array().ok()?.pop())
            }
            ValueType::Map(keys, values) => {
                keys.try_writing(&|_| None);
                let entry = |value| again(Value::Map(vec![(keys.empty()?, value)]))?.into_map().ok()?.pop();
                values.try_writing(&|value| Some(entry(value)?.1));
            }
            ValueType::Tuple(types) => {
                for (at, of) in types.iter_mut().enumerate() {
                    of.try_writing(&|item| {
                        let mut items = empty.clone()?.into_array().ok()?;
                        items[at] = item;
                        again(Value::Array(items))?.into_array().ok()?.into_iter().nth(at)
                    })
                }
            }
            ValueType::Record(fields) => {
                let empty = empty.and_then(|it| it.into_map().ok());
                for (at, field) in fields.iter_mut().enumerate() {
                    let name = field.name.clone();
                    field.try_writing(&|value| {
                        let mut entries = empty.clone()?;
                        entries.splice(at..=at, value.map(|value| (name[..].into(), value)));
                        let written = again(Value::Map(entries))?.into_map().ok()?;
                        Some(written.into_iter().find(|it| it.0.as_text() == Some(&name)).map(|it| it.1))
                    });
                }
            }
            scalar => {
                if scalar
                    .samples()
                    .into_iter()
                    .any(|it| again(it.clone()).is_some_and(|written| written != it))
                {
                    *scalar = scalar.clone().checked();
                }
            }
        }
    }

    /// Values that the usual ways of tidying one would change: its case, its spaces, its length, its digits, its bounds.
    fn samples(&self) -> Vec<Value> {
        match *self {
            ValueType::Bool => vec![false.into(), true.into()],
            ValueType::Integer { min, max } => {
                [min, Some(0), Some(1), max].into_iter().flatten().map(Value::from).collect()
            }
            ValueType::F32 | ValueType::Float => vec![(-1.0 / 1024.0).into(), 65_536.5.into()],
            ValueType::Text => vec![" Ab-1 é ".repeat(40).into()],
            _ => Vec::new(),
        }
    }
}

impl RecordField {
    /// `again` takes and gives `None` for a field that is left out. It gives nothing if the type does not read the record.
    fn try_writing(&mut self, again: &dyn Fn(Option<Value>) -> Option<Option<Value>>) {
        let empty = self.of.empty();
        let is_omitted = |value: Option<Value>| again(value).map(|written| written.is_none());
        let Some(omits_empty) = empty.clone().and_then(|empty| is_omitted(Some(empty))) else {
            self.of.try_writing(&|_| None);
            return self.presence = Presence::Uncertain;
        };
        let samples = self.of.forms().into_iter().flat_map(ValueType::samples);
        // It leaves out a default that is not empty, or more than one value.
        let omits_others = !omits_empty && is_omitted(None) == Some(true)
            || samples.filter(|it| Some(it) != empty.as_ref()).any(|it| is_omitted(Some(it)) == Some(true));
        self.of.try_writing(&|value| again(Some(value))?);
        if omits_others {
            self.of = self.of.clone().checked();
            self.presence = if is_omitted(None).is_some() { Presence::Defaulted } else { Presence::Needed };
        } else if omits_empty {
            self.presence = Presence::OmittedIfEmpty;
        }
    }
}
