//! Python's plain data as serde values, and back. The library stores them as it does any Rust value.

use crate::stored::Stored;
use ciborium::Value;
use harbor::collections::AnyKey;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use serde::de::DeserializeOwned;
use std::time::Duration;

pyo3::import_exception!(harbor._errors, EncodingError);

/// The library refuses not much more. This also ends a list that contains itself.
const MAX_DEPTH: usize = 100;
/// CBOR's tags for integers of more than 64 bits: RFC 8949, section 3.4.3.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;

/// Takes a [`Stored`], or data of the built-in classes themselves, so it runs no Python. Anything else is a `TypeError`.
pub fn from_python(object: &Bound<PyAny>) -> PyResult<Value> {
    match object.cast_exact::<Stored>() {
        Ok(stored) => Ok(stored.get().0.clone()),
        Err(_) => nested(object, 0),
    }
}

fn nested(object: &Bound<PyAny>, depth: usize) -> PyResult<Value> {
    let inner = |item: Bound<PyAny>| nested(&item, depth + 1);
    Ok(if depth > MAX_DEPTH {
        return Err(EncodingError::new_err("the value is nested too deeply"));
    } else if let Ok(text) = object.cast_exact::<PyString>() {
        Value::Text(text.to_str().map_err(|error| EncodingError::new_err(error.to_string()))?.into())
    } else if object.is_exact_instance_of::<PyInt>() {
        let value = object.extract::<i64>().map(Value::from);
        let value = value.or_else(|_| object.extract::<u128>().map(Value::from));
        let value = value.or_else(|_| object.extract::<i128>().map(Value::from));
        value.map_err(|_| EncodingError::new_err("an integer must fit in 128 bits"))?
    } else if let Ok(float) = object.cast_exact::<PyFloat>() {
        Value::Float(float.value())
    } else if object.is_none() {
        Value::Null
    } else if let Ok(truth) = object.cast_exact::<PyBool>() {
        Value::Bool(truth.is_true())
    } else if let Ok(entries) = object.cast_exact::<PyDict>() {
        let entry = |(key, item)| Ok((inner(key)?, inner(item)?));
        Value::Map(entries.iter().map(entry).collect::<PyResult<_>>()?)
    } else if let Ok(items) = object.cast_exact::<PyList>() {
        Value::Array(items.iter().map(inner).collect::<PyResult<_>>()?)
    } else if let Ok(fields) = object.cast_exact::<PyTuple>() {
        Value::Array(fields.iter().map(inner).collect::<PyResult<_>>()?)
    } else if let Ok(bytes) = object.cast_exact::<PyBytes>() {
        Value::Bytes(bytes.as_bytes().into())
    } else if let Ok(bytes) = object.cast_exact::<PyByteArray>() {
        Value::Bytes(bytes.to_vec())
    } else {
        return Err(PyTypeError::new_err(format!("a {} is not plain data", object.get_type().name()?)));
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

pub fn to_key(value: Value) -> PyResult<AnyKey> {
    AnyKey::from_value(value).ok_or_else(|| {
        EncodingError::new_err("a map's key is an int, float, bool, str or bytes, or a tuple of those")
    })
}

pub fn key_to_python(py: Python<'_>, key: AnyKey) -> PyResult<Bound<'_, PyAny>> {
    convert(py, &key.into_value(), true)
}

/// A description from `harbor/_types.py`.
pub fn described<T: DeserializeOwned>(plain: &Bound<PyAny>) -> PyResult<T> {
    from_python(plain)?.deserialized().map_err(|error| PyTypeError::new_err(error.to_string()))
}

fn foreign() -> PyErr {
    EncodingError::new_err("the stored value has a part that Python has no form for")
}

/// A time that has passed is now, and a century is as good as for ever.
pub fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds.clamp(0.0, 3e9))
        .map_err(|_| PyValueError::new_err("a number of seconds cannot be NaN"))
}
