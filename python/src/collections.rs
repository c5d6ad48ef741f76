//! [Requests](crate::requests) of a queue or a map: `("collection", handle, name, arguments...)`.

use crate::requests::{Reply, Request, list, none, unknown, with};
use crate::streams::{self, StreamHandle};
use crate::tables::{self, TableHandle};
use crate::values::{from_python, to_key};
use ciborium::Value;
use harbor::collections::AnyKey;
use harbor::{Map, Queue};
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};
use std::ops::Bound::{Excluded, Included, Unbounded};

#[pyclass(frozen, module = "harbor._native")]
pub struct QueueHandle(Queue<Value>);

#[pyclass(frozen, module = "harbor._native")]
pub struct MapHandle(Map<AnyKey, Value>);

#[pymethods]
impl QueueHandle {
    #[new]
    fn new(key: &[u8]) -> QueueHandle {
        QueueHandle(Queue::new(key))
    }
}

#[pymethods]
impl MapHandle {
    #[new]
    fn new(key: &[u8]) -> MapHandle {
        MapHandle(Map::new(key))
    }
}

pub fn parse(words: &Bound<PyTuple>) -> PyResult<Request> {
    let (handle, name) = (words.get_item(1)?, words.get_item(2)?);
    let (name, argument) = (name.cast::<PyString>()?.to_str()?, |index| words.get_item(3 + index));
    if let Ok(table) = handle.cast::<TableHandle>() {
        return tables::parse(table.get().0.clone(), name, argument);
    }
    if let Ok(stream) = handle.cast::<StreamHandle>() {
        return streams::parse(stream.get(), name, argument);
    }
    match handle.cast::<QueueHandle>() {
        Ok(queue) => of_queue(queue.get().0.clone(), name, argument),
        Err(_) => of_map(handle.cast::<MapHandle>()?.get().0.clone(), name, argument),
    }
}

fn of_queue<'py>(
    queue: Queue<Value>,
    name: &str,
    argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Request> {
    let item = || from_python(&argument(0)?);
    match name {
        "push_back" => with(item()?, move |tx, item| queue.push_back(tx, &item).map(none)),
        "push_front" => with(item()?, move |tx, item| queue.push_front(tx, &item).map(none)),
        "pop_front" => with((), move |tx, ()| queue.pop_front(tx).map(list)),
        "pop_back" => with((), move |tx, ()| queue.pop_back(tx).map(list)),
        "front" => with((), move |tx, ()| queue.front(tx).map(list)),
        "back" => with((), move |tx, ()| queue.back(tx).map(list)),
        "range" => with(argument(0)?.extract()?..at_most(argument(1)?)?, move |tx, indexes| {
            queue.range(tx, indexes).map(list)
        }),
        "len" => with((), move |tx, ()| queue.len(tx).map(count)),
        "is_empty" => with((), move |tx, ()| queue.is_empty(tx).map(Value::Bool)),
        "clear" => with((), move |tx, ()| queue.clear(tx).map(none)),
        _ => unknown(name),
    }
}

fn of_map<'py>(
    map: Map<AnyKey, Value>,
    name: &str,
    argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Request> {
    let key = |index| to_key(from_python(&argument(index)?)?);
    let bound = |index| if argument(index)?.is_none() { Ok(None) } else { key(index).map(Some) };
    let range = || PyResult::Ok((bounds(bound(0)?, bound(1)?), at_most(argument(2)?)?));
    match name {
        "get" => with(key(0)?, move |tx, key| map.get(tx, &key).map(list)),
        "get_for_update" => with(key(0)?, move |tx, key| map.get_for_update(tx, &key).map(list)),
        "contains" => with(key(0)?, move |tx, key| map.contains_key(tx, &key).map(Value::Bool)),
        "insert" => with((key(0)?, from_python(&argument(1)?)?), move |tx, (key, value)| {
            map.insert(tx, &key, &value).map(Value::Bool)
        }),
        "extend" => with(pairs(&argument(0)?)?, move |tx, entries| map.extend(tx, entries).map(count)),
        "remove" => with(key(0)?, move |tx, key| map.remove(tx, &key).map(list)),
        "range" => with(range()?, move |tx, (bounds, limit)| map.range(tx, bounds, limit).map(entries)),
        "range_rev" => {
            with(range()?, move |tx, (bounds, limit)| map.range_rev(tx, bounds, limit).map(entries))
        }
        "pop_first" => with((), move |tx, ()| map.pop_first(tx).map(entries)),
        "pop_last" => with((), move |tx, ()| map.pop_last(tx).map(entries)),
        "len" => with((), move |tx, ()| map.len(tx).map(count)),
        "is_empty" => with((), move |tx, ()| map.is_empty(tx).map(Value::Bool)),
        "clear" => with((), move |tx, ()| map.clear(tx).map(none)),
        _ => unknown(name),
    }
}

/// A list of keys, each with its value.
pub fn pairs(pairs: &Bound<PyAny>) -> PyResult<Vec<(AnyKey, Value)>> {
    let pair =
        |(key, value): (Bound<PyAny>, Bound<PyAny>)| Ok((to_key(from_python(&key)?)?, from_python(&value)?));
    pairs.extract::<Vec<_>>()?.into_iter().map(pair).collect()
}

/// From the first, and below the second.
pub fn bounds<T>(start: Option<T>, end: Option<T>) -> (std::ops::Bound<T>, std::ops::Bound<T>) {
    (start.map_or(Unbounded, Included), end.map_or(Unbounded, Excluded))
}

pub fn at_most(limit: Bound<PyAny>) -> PyResult<usize> {
    Ok(limit.extract::<Option<usize>>()?.unwrap_or(usize::MAX))
}

pub fn count(count: usize) -> Value {
    Value::from(count as u64)
}

fn entries(entries: impl IntoIterator<Item = (AnyKey, Value)>) -> Reply {
    Reply::Entries(entries.into_iter().collect())
}
