//! Python's plain data as serde values, and back. The library stores them as it does any Rust value.

use ciborium::Value;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyOverflowError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyList, PySet, PyString, PyTuple};
use std::time::Duration;

pyo3::import_exception!(harbor._errors, EncodingError);

/// The library refuses not much more. This also ends a list that contains itself.
const MAX_DEPTH: usize = 100;
/// CBOR's tags for integers of more than 64 bits: RFC 8949, section 3.4.3.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;

pub fn from_python(object: &Bound<PyAny>) -> PyResult<Value> {
    nested(object, 0)
}

fn nested(object: &Bound<PyAny>, depth: usize) -> PyResult<Value> {
    let inner = |item: Bound<PyAny>| nested(&item, depth + 1);
    Ok(if depth > MAX_DEPTH {
        return Err(EncodingError::new_err("the value is nested too deeply"));
    } else if object.is_none() {
        Value::Null
    } else if let Ok(truth) = object.cast::<PyBool>() {
        Value::Bool(truth.is_true())
    } else if let Ok(text) = object.cast::<PyString>() {
        Value::Text(text.to_str().map_err(|error| EncodingError::new_err(error.to_string()))?.into())
    } else if let Ok(float) = object.cast::<PyFloat>() {
        Value::Float(float.value())
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Value::Bytes(bytes.as_bytes().into())
    } else if let Ok(bytes) = object.cast::<PyByteArray>() {
        Value::Bytes(bytes.to_vec())
    } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
        Value::Array(object.try_iter()?.map(|item| inner(item?)).collect::<PyResult<_>>()?)
    } else if object.is_instance_of::<PyDict>() {
        // Not by `PyDict::iter`, which would lose the order of an `OrderedDict`.
        let entry = |key: Bound<PyAny>| Ok((inner(key.clone())?, inner(object.get_item(key)?)?));
        let entries = object.try_iter()?.map(|key| entry(key?)).collect::<PyResult<Vec<_>>>()?;
        check_keys(object.py(), &entries)?;
        Value::Map(entries)
    } else {
        integer(object)?
    })
}

/// Refuses keys that could not be read back: those that hold a dictionary, and two that would be one.
fn check_keys(py: Python, entries: &[(Value, Value)]) -> PyResult<()> {
    let keys = PySet::empty(py)?;
    for (key, _) in entries {
        keys.add(
            convert(py, key, true).map_err(|_| EncodingError::new_err("a dict cannot be another's key"))?,
        )?;
    }
    match keys.len() == entries.len() {
        true => Ok(()),
        false => Err(EncodingError::new_err("two keys of a dict would read back as one")),
    }
}

/// Anything with `__index__` will do, such as one of NumPy's.
fn integer(object: &Bound<PyAny>) -> PyResult<Value> {
    let value = object.extract::<i64>().map(Value::from);
    let value = value.or_else(|_| object.extract::<u128>().map(Value::from));
    value.or_else(|_| object.extract::<i128>().map(Value::from)).or_else(|error| {
        Err(EncodingError::new_err(match error.is_instance_of::<PyOverflowError>(object.py()) {
            true => "an integer must fit in 128 bits".into(),
            false => format!(
                "a {} is not plain data; name its type, as in Object(key, type)",
                object.get_type().name()?
            ),
        }))
    })
}

pub fn to_python<'py>(py: Python<'py>, value: &Value) -> PyResult<Bound<'py, PyAny>> {
    convert(py, value, false)
}

/// Within a dictionary's key, a list becomes a tuple, which can be hashed.
fn convert<'py>(py: Python<'py>, value: &Value, is_key: bool) -> PyResult<Bound<'py, PyAny>> {
    match value {
        Value::Null => py.None().into_bound_py_any(py),
        Value::Bool(truth) => truth.into_bound_py_any(py),
        Value::Integer(integer) => match i64::try_from(*integer) {
            Ok(small) => small.into_bound_py_any(py),
            Err(_) => i128::from(*integer).into_bound_py_any(py),
        },
        Value::Float(float) => float.into_bound_py_any(py),
        Value::Text(text) => text.into_bound_py_any(py),
        Value::Bytes(bytes) => PyBytes::new(py, bytes).into_bound_py_any(py),
        Value::Array(items) => {
            let items = items.iter().map(|item| convert(py, item, is_key)).collect::<PyResult<Vec<_>>>()?;
            if is_key { PyTuple::new(py, items)?.into_bound_py_any(py) } else { items.into_bound_py_any(py) }
        }
        Value::Map(entries) if !is_key => {
            let dict = PyDict::new(py);
            for (key, value) in entries {
                dict.set_item(convert(py, key, true)?, convert(py, value, false)?)?;
            }
            match dict.len() == entries.len() {
                true => dict.into_bound_py_any(py),
                false => Err(EncodingError::new_err("the stored map has keys that Python cannot tell apart")),
            }
        }
        Value::Tag(BIG_POSITIVE, _) => {
            value.deserialized::<u128>().map_err(|_| foreign())?.into_bound_py_any(py)
        }
        Value::Tag(BIG_NEGATIVE, _) => {
            value.deserialized::<i128>().map_err(|_| foreign())?.into_bound_py_any(py)
        }
        _ => Err(foreign()),
    }
}

fn foreign() -> PyErr {
    EncodingError::new_err("the stored value has a part that Python has no form for")
}

/// A time that has passed is now, and a century is as good as for ever.
pub fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds.clamp(0.0, 3e9))
        .map_err(|_| PyValueError::new_err("a number of seconds cannot be NaN"))
}
