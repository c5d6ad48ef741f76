//! [Requests](crate::requests) of a stream or of one of its groups: `("collection", handle, name, arguments...)`.

use crate::collections::{at_most, bounds, count};
use crate::requests::{Request, list, none, unknown, with};
use crate::values::{described, duration, from_python, to_python};
use ciborium::Value;
use harbor::collections::{Consumer, Delivery, Group, fields};
use harbor::records::ValueType;
use harbor::{Stream, StreamGroup, StreamId};
use pyo3::prelude::*;
use std::ops::Bound::{Excluded, Unbounded};

#[pyclass(frozen, module = "harbor._native")]
pub struct StreamHandle {
    stream: Stream<Value>,
}

#[pymethods]
impl StreamHandle {
    #[new]
    fn new(key: &[u8]) -> StreamHandle {
        StreamHandle { stream: Stream::new(key) }
    }
}

/// The type by which a stream's entries are read.
#[pyclass(frozen, module = "harbor._native")]
pub struct EntryType(ValueType);

#[pymethods]
impl EntryType {
    #[new]
    fn new(of: &Bound<PyAny>) -> PyResult<EntryType> {
        described(of).map(EntryType)
    }

    /// What a Redis client means by an item of strings, as a list of one. It is empty if that is not of the stream's type.
    fn meant<'py>(&self, plain: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        to_python(plain.py(), &list(fields::meant(&from_python(plain)?, &self.0).and_then(Result::ok)))
    }
}

/// A request of a group has the group's name for its first argument.
pub fn parse<'py>(
    handle: &StreamHandle,
    name: &str,
    argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Request> {
    let stream = handle.stream.clone();
    if let Some(name) = name.strip_prefix("group_") {
        return of_group(stream.group(argument(0)?.extract::<&[u8]>()?), name, |index| argument(1 + index));
    }
    match name {
        "extend" => {
            let items =
                argument(0)?.extract::<Vec<_>>()?.iter().map(from_python).collect::<PyResult<Vec<_>>>()?;
            with(items, move |tx, items| Ok(list(stream.extend(tx, items)?.into_iter().map(of_id))))
        }
        "range" => with(range(argument)?, move |tx, (ids, limit)| stream.range(tx, ids, limit).map(entries)),
        "range_rev" => {
            with(range(argument)?, move |tx, (ids, limit)| stream.range_rev(tx, ids, limit).map(entries))
        }
        "after" => with((id(argument(0)?.extract()?), at_most(argument(1)?)?), move |tx, (id, limit)| {
            stream.range(tx, (Excluded(id), Unbounded), limit).map(entries)
        }),
        "last_id" => with((), move |tx, ()| stream.last_id(tx).map(of_id)),
        "len" => with((), move |tx, ()| stream.len(tx).map(count)),
        "is_empty" => with((), move |tx, ()| stream.is_empty(tx).map(Value::Bool)),
        "remove" => with(ids(argument(0)?)?, move |tx, ids| stream.remove(tx, ids).map(count)),
        "trim_to" => with(argument(0)?.extract()?, move |tx, kept| stream.trim_to(tx, kept).map(count)),
        "trim_before" => {
            with(id(argument(0)?.extract()?), move |tx, id| stream.trim_before(tx, id).map(count))
        }
        "clear" => with((), move |tx, ()| stream.clear(tx).map(none)),
        "groups" => with((), move |tx, ()| {
            let row = |it: Group| {
                list([it.name.into(), of_id(it.last_delivered), it.pending.into(), it.consumers.into()])
            };
            Ok(list(stream.groups(tx)?.into_iter().map(row)))
        }),
        _ => unknown(name),
    }
}

fn of_group<'py>(
    group: StreamGroup<Value>,
    name: &str,
    argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Request> {
    let consumer = || argument(0)?.extract::<Vec<u8>>();
    match name {
        "read" => with((consumer()?, at_most(argument(1)?)?), move |tx, (name, limit)| {
            group.read(tx, name, limit).map(entries)
        }),
        "claim" => {
            let (limit, idle) = (at_most(argument(1)?)?, duration(argument(2)?.extract()?)?);
            with(consumer()?, move |tx, name| group.claim(tx, name, idle, limit).map(entries))
        }
        "acknowledge" => with(ids(argument(0)?)?, move |tx, ids| group.acknowledge(tx, ids).map(count)),
        "pending" => with(range(argument)?, move |tx, (ids, limit)| {
            let row = |it: Delivery| {
                list([of_id(it.id), it.consumer.into(), it.delivered.into(), it.deliveries.into()])
            };
            Ok(list(group.pending(tx, ids, limit)?.into_iter().map(row)))
        }),
        "consumers" => with((), move |tx, ()| {
            let row = |it: Consumer| list([it.name.into(), it.seen.into(), it.pending.into()]);
            Ok(list(group.consumers(tx)?.into_iter().map(row)))
        }),
        "move_to" => with(id(argument(0)?.extract()?), move |tx, id| group.move_to(tx, id).map(none)),
        "remove_consumer" => with(consumer()?, move |tx, name| group.remove_consumer(tx, name).map(count)),
        "remove" => with((), move |tx, ()| group.remove(tx).map(Value::Bool)),
        _ => unknown(name),
    }
}

type Ids = (std::ops::Bound<StreamId>, std::ops::Bound<StreamId>);

/// A start, an end and a limit, each of which may be `None`.
fn range<'py>(argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>) -> PyResult<(Ids, usize)> {
    let bound = |index| PyResult::Ok(argument(index)?.extract::<Option<_>>()?.map(id));
    Ok((bounds(bound(0)?, bound(1)?), at_most(argument(2)?)?))
}

fn id((millis, sequence): (u64, u64)) -> StreamId {
    StreamId { millis, sequence }
}

fn ids(all: Bound<PyAny>) -> PyResult<Vec<StreamId>> {
    Ok(all.extract::<Vec<_>>()?.into_iter().map(id).collect())
}

fn of_id(id: StreamId) -> Value {
    list([id.millis.into(), id.sequence.into()])
}

/// The ids, and then the items.
fn entries(entries: Vec<(StreamId, Value)>) -> Value {
    let (ids, items): (Vec<_>, Vec<_>) = entries.into_iter().map(|(id, item)| (of_id(id), item)).unzip();
    list([Value::Array(ids), Value::Array(items)])
}
