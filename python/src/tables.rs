//! [Requests](crate::requests) of a table: `("collection", handle, name, arguments...)`.

use crate::collections::{at_most, count, pairs};
use crate::requests::{Reply, Request, list, none, unknown, with};
use crate::values::{described, from_python, to_key};
use ciborium::Value;
use harbor::collections::{AnyKey, Select};
use harbor::{Index, Table};
use pyo3::prelude::*;
use std::ops::Bound::{Excluded, Included, Unbounded};

type Rows = Table<AnyKey, Value>;

#[pyclass(frozen, module = "harbor._native")]
pub struct TableHandle(pub Rows);

/// A `harbor.Index`.
#[derive(FromPyObject)]
struct Declared {
    name: String,
    fields: Vec<String>,
    unique: bool,
    rising: bool,
    optional: bool,
    times: Vec<String>,
}

/// A `harbor.Select`. Its values are keys unless it has an index. One that may be missing is a list of one or none.
struct Query {
    index: Option<String>,
    equal: Vec<Value>,
    start: Option<Value>,
    end: Option<Value>,
    prefix: Option<Value>,
    after: Option<(AnyKey, Value)>,
    limit: usize,
    is_reversed: bool,
}

#[pymethods]
impl TableHandle {
    #[new]
    fn new(
        key: &[u8],
        indexes: Vec<Declared>,
        rising_keys: bool,
        types: &Bound<PyAny>,
    ) -> PyResult<TableHandle> {
        let table = indexes
            .into_iter()
            .map(Declared::index)
            .fold(Table::new(key).with_types(described(types)?), Table::with_index);
        Ok(TableHandle(if rising_keys { table.with_rising_keys() } else { table }))
    }
}

impl Declared {
    fn index(self) -> Index {
        let index =
            self.times.iter().fold(Index::new(self.name, self.fields), |index, field| index.time(field));
        let index = if self.unique { index.unique() } else { index };
        let index = if self.rising { index.rising() } else { index };
        if self.optional { index.optional() } else { index }
    }
}

pub fn parse<'py>(
    table: Rows,
    name: &str,
    argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Request> {
    let to_key = |key: &Bound<PyAny>| to_key(from_python(key)?);
    let keys =
        || argument(0)?.extract::<Vec<Bound<PyAny>>>()?.iter().map(to_key).collect::<PyResult<Vec<_>>>();
    match name {
        "get" => with(to_key(&argument(0)?)?, move |tx, key| table.get(tx, &key).map(list)),
        "get_for_update" => {
            with(to_key(&argument(0)?)?, move |tx, key| table.get_for_update(tx, &key).map(list))
        }
        "get_all" => with(keys()?, move |tx, keys| Ok(list(table.get_all(tx, keys)?.into_iter().map(list)))),
        "contains" => {
            with(to_key(&argument(0)?)?, move |tx, key| table.contains_key(tx, &key).map(Value::Bool))
        }
        "extend" => with(pairs(&argument(0)?)?, move |tx, rows| table.extend(tx, rows).map(count)),
        "remove_all" => with(keys()?, move |tx, keys| table.remove_all(tx, keys).map(count)),
        "rows" => {
            with(Query::parse(argument)?, move |tx, it| it.select(&table)?.rows(tx).map(Reply::Entries))
        }
        "keys" => with(Query::parse(argument)?, move |tx, it| it.select(&table)?.keys(tx).map(Reply::Keys)),
        "count" => with(Query::parse(argument)?, move |tx, it| it.select(&table)?.count(tx).map(count)),
        "indexes" => with((), move |tx, ()| Ok(list(table.indexes(tx)?.iter().map(|it| it.name().into())))),
        "clear" => with((), move |tx, ()| table.clear(tx).map(none)),
        _ => unknown(name),
    }
}

impl Query {
    fn parse<'py>(argument: impl Fn(usize) -> PyResult<Bound<'py, PyAny>>) -> PyResult<Query> {
        let values = |at| {
            argument(at)?
                .extract::<Vec<Bound<PyAny>>>()?
                .iter()
                .map(from_python)
                .collect::<PyResult<Vec<_>>>()
        };
        Ok(Query {
            index: argument(0)?.extract()?,
            equal: values(1)?,
            start: values(2)?.pop(),
            end: values(3)?.pop(),
            prefix: values(4)?.pop(),
            after: pairs(&argument(5)?)?.pop(),
            limit: at_most(argument(6)?)?,
            is_reversed: argument(7)?.extract()?,
        })
    }

    fn select(self, table: &Rows) -> harbor::Result<Select<'_, AnyKey, Value>> {
        let key =
            |value| AnyKey::from_value(value).ok_or_else(|| harbor::Error::abort("that is not a row's key"));
        let mut select = match (&self.index, self.prefix) {
            (None, Some(prefix)) => table.prefix(&key(prefix)?),
            (None, None) => {
                let (start, end) = (self.start.map(key).transpose()?, self.end.map(key).transpose()?);
                table.range((start.map_or(Unbounded, Included), end.map_or(Unbounded, Excluded)))
            }
            (Some(index), prefix) => {
                let select = self.equal.iter().fold(table.by(index), Select::equal);
                match prefix {
                    Some(prefix) => select.prefix(prefix),
                    None => select.range((
                        self.start.map_or(Unbounded, Included),
                        self.end.map_or(Unbounded, Excluded),
                    )),
                }
            }
        };
        if let Some((key, row)) = &self.after {
            select = select.after(key, row);
        }
        Ok(if self.is_reversed { select.rev() } else { select }.limit(self.limit))
    }
}
