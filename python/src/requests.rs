//! What a Python body can ask of its [`Tx`].
//!
//! A request is read with the GIL, on the thread's stack. It is carried out on the run's stack, where it may be
//! suspended, and so holds no Python object.

use crate::values::{duration, from_python, key_to_python, to_python};
use ciborium::Value;
use harbor::collections::AnyKey;
use harbor::{Mode, Object, Result, Savepoint, Tx};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

pub type Request = Box<dyn FnOnce(&mut Tx, &mut RunState) -> Result<Reply> + Send>;

pub enum Reply {
    Plain(Value),
    /// Of a map or a table. They become the pairs that the caller gets, with tuples in their keys.
    Entries(Vec<(AnyKey, Value)>),
    Keys(Vec<AnyKey>),
}

impl From<Value> for Reply {
    fn from(value: Value) -> Reply {
        Reply::Plain(value)
    }
}

impl Reply {
    pub fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        match self {
            Reply::Plain(value) => to_python(py, &value),
            Reply::Keys(keys) => keys
                .into_iter()
                .map(|key| key_to_python(py, key))
                .collect::<PyResult<Vec<_>>>()?
                .into_pyobject(py),
            Reply::Entries(entries) => {
                let pair = |(key, value)| (key_to_python(py, key)?, to_python(py, &value)?).into_pyobject(py);
                entries.into_iter().map(pair).collect::<PyResult<Vec<_>>>()?.into_pyobject(py)
            }
        }
    }
}

/// What one run keeps between requests.
#[derive(Default)]
pub struct RunState {
    /// One for each pop, and each alternative of `or_else`, that is under way, the innermost last. Each is named by its
    /// place, since a retry leaves the inner ones behind.
    savepoints: Vec<Savepoint>,
}

/// `words` is the name, and then its arguments.
pub fn parse(name: &str, words: &Bound<PyTuple>) -> PyResult<Request> {
    let word = |index| words.get_item(index);
    let object = || PyResult::Ok(Object::<Value>::new(word(1)?.cast::<PyBytes>()?.as_bytes()));
    match name {
        "get" => {
            with((object()?, word(2)?.extract()?), |tx, (object, call)| tx.get_at(call, &object).map(list))
        }
        "get_for_update" => with(object()?, |tx, object| tx.get_for_update(&object).map(list)),
        "set" => with((object()?, from_python(&word(2)?)?), |tx, (object, value)| {
            tx.set(&object, &value).map(none)
        }),
        "set_expiring" => {
            let lifetime = duration(word(3)?.extract()?)?;
            with((object()?, from_python(&word(2)?)?), move |tx, (object, value)| {
                tx.set_expiring(&object, &value, lifetime).map(none)
            })
        }
        "set_keeping_expiry" => with((object()?, from_python(&word(2)?)?), |tx, (object, value)| {
            tx.set_keeping_expiry(&object, &value).map(none)
        }),
        "expire" => with((object()?, duration(word(2)?.extract()?)?), |tx, (object, lifetime)| {
            tx.expire_after(&object, lifetime).map(Value::Bool)
        }),
        "persist" => with(object()?, |tx, object| tx.persist(&object).map(Value::Bool)),
        "ttl" => with(object()?, |tx, object| {
            Ok(tx.time_to_live(&object)?.map_or(Value::Null, |left| left.as_secs_f64().into()))
        }),
        "publish" => {
            with((word(1)?.extract::<Vec<u8>>()?, from_python(&word(2)?)?), |tx, (channel, value)| {
                tx.publish(channel, &value).map(none)
            })
        }
        "delete" => with(object()?, |tx, object| tx.delete(&object).map(Value::Bool)),
        "prefetch" => {
            with((word(1)?.extract()?, word(2)?.extract()?), |tx, (reads, writes): (Keys, Keys)| {
                let reads = reads.into_iter().map(|key| (key, Mode::Read));
                tx.prefetch_each(writes.into_iter().map(|key| (key, Mode::Write)).chain(reads)).map(none)
            })
        }
        "check" => with((), |tx, ()| tx.check().map(none)),
        "wake_after" => with(duration(word(1)?.extract()?)?, |tx, span| {
            tx.wake_after(span);
            Ok(Value::Null)
        }),
        "savepoint" => Ok(Box::new(|tx, state| {
            state.savepoints.push(tx.savepoint());
            Ok(Value::from(state.savepoints.len() as u64 - 1).into())
        })),
        "release" | "roll_back" => {
            let (rolls_back, place) = (name == "roll_back", word(1)?.extract::<usize>()?);
            Ok(Box::new(move |tx, state| {
                if let Some(savepoint) = state.savepoints.drain(place..).next().filter(|_| rolls_back) {
                    tx.rollback_to(savepoint);
                }
                Ok(Value::Null.into())
            }))
        }
        _ => unknown(name),
    }
}

type Keys = Vec<Vec<u8>>;

pub fn with<A: Send + 'static, R: Into<Reply>>(
    arguments: A,
    work: impl FnOnce(&mut Tx, A) -> Result<R> + Send + 'static,
) -> PyResult<Request> {
    Ok(Box::new(move |tx, _| work(tx, arguments).map(Into::into)))
}

pub fn unknown(name: &str) -> PyResult<Request> {
    Err(PyValueError::new_err(format!("no such request: {name}")))
}

/// A value that may be missing is a list of one or none, since `None` is a value too.
pub fn list(values: impl IntoIterator<Item = Value>) -> Value {
    Value::Array(values.into_iter().collect())
}

pub fn none((): ()) -> Value {
    Value::Null
}
