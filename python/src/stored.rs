//! A value in the form in which it is stored, and whether some other data keeps all of it.

use crate::values::{EncodingError, from_python, to_python};
use ciborium::Value;
use harbor::internal::{Fit, keeps};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyTuple};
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

    /// Whether `again` has more than this. It raises if `again` would not keep all of this.
    fn is_added_to_by(&self, again: Bound<PyAny>) -> PyResult<bool> {
        // The usual case. It also limits the depth.
        if from_python(&again)? == self.0 {
            return Ok(false);
        }
        let fit = keeps(&self.0, &WithTuples(again));
        Ok(fit.map_err(|loss| EncodingError::new_err(format!("it {loss}")))? == Fit::AddsFields)
    }
}

/// A `Value` would not tell a tuple, which must keep its order, from a list, which may have been a set.
struct WithTuples<'py>(Bound<'py, PyAny>);

impl Serialize for WithTuples<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Ok(fields) = self.0.cast::<PyTuple>() {
            let mut tuple = serializer.serialize_tuple(fields.len())?;
            fields.iter().try_for_each(|field| tuple.serialize_element(&WithTuples(field)))?;
            tuple.end()
        } else if let Ok(items) = self.0.cast::<PyList>() {
            serializer.collect_seq(items.iter().map(WithTuples))
        } else if let Ok(entries) = self.0.cast::<PyDict>() {
            serializer.collect_map(entries.iter().map(|(key, item)| (WithTuples(key), WithTuples(item))))
        } else {
            from_python(&self.0).map_err(S::Error::custom)?.serialize(serializer)
        }
    }
}
