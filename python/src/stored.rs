//! A value in the form in which it is stored, and whether some other data keeps all of it.

use crate::values::{EncodingError, from_python, to_python};
use ciborium::Value;
use harbor::internal::{Fit, MapKeys, TypeReading, keeps};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet, PyTuple};
use serde::ser::{Error, Serialize, SerializeTuple, Serializer};

/// A copy of some plain data, which no class's code can change. Two are equal if they would be stored alike.
#[pyclass(frozen, eq, module = "harbor._native")]
#[derive(PartialEq)]
pub struct Stored(pub Value);

#[pymethods]
impl Stored {
    #[new]
    fn new(plain: &Bound<PyAny>) -> PyResult<Stored> {
        from_python(plain).map(Stored)
    }

    /// What a read would give.
    fn plain<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        to_python(py, &self.0)
    }

    /// Of a list.
    fn items(&self) -> Vec<Stored> {
        self.0.as_array().into_iter().flatten().cloned().map(Stored).collect()
    }

    /// How well `again` fits this, with 0 for exactly. It raises if `again` would not keep all of this.
    ///
    /// `sets` are those of its tuples that stand for sets.
    fn fit<'py>(&self, again: Bound<'py, PyAny>, sets: &Bound<'py, PySet>) -> PyResult<u8> {
        let fit = keeps(&self.0, &WithTuples(again, sets));
        Ok(fit.map_err(|loss| EncodingError::new_err(format!("it {loss}")))? as u8)
    }
}

/// For each type that keeps a value, whether it may have stored it. It is given as whether it is the present one, its
/// [fit](Stored::fit), and how many keys it has no name for.
#[pyfunction]
pub fn may_have_stored(readings: Vec<(bool, usize, usize)>) -> Vec<bool> {
    let fits = [Fit::Exact, Fit::AddsFields, Fit::ChangesKind];
    let reading = |(is_of_present_type, fit, count): (_, usize, _)| TypeReading {
        is_of_present_type,
        fit: fits[fit],
        keys: MapKeys { count, ..MapKeys::default() },
    };
    let readings = Vec::from_iter(readings.into_iter().map(reading));
    readings.iter().map(|reading| reading.is_left_among(&readings)).collect()
}

/// A `Value` would not tell a tuple, which must keep its order, from a list, which may have been a set.
struct WithTuples<'a, 'py>(Bound<'py, PyAny>, &'a Bound<'py, PySet>);

impl Serialize for WithTuples<'_, '_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let inner = |part| WithTuples(part, self.1);
        if let Ok(fields) = self.0.cast::<PyTuple>() {
            // One that cannot be hashed is in no key.
            if !self.1.is_empty() && self.1.contains(fields).unwrap_or(false) {
                return serializer.collect_seq(fields.iter().map(inner));
            }
            let mut tuple = serializer.serialize_tuple(fields.len())?;
            fields.iter().try_for_each(|field| tuple.serialize_element(&inner(field)))?;
            tuple.end()
        } else if let Ok(items) = self.0.cast::<PyList>() {
            serializer.collect_seq(items.iter().map(inner))
        } else if let Ok(entries) = self.0.cast::<PyDict>() {
            serializer.collect_map(entries.iter().map(|(key, item)| (inner(key), inner(item))))
        } else {
            from_python(&self.0).map_err(S::Error::custom)?.serialize(serializer)
        }
    }
}
