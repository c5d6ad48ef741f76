//! [Requests](crate::requests) of a table: `("collection", handle, name, arguments...)`.

use crate::collections::{bounds, count, pairs};
use crate::requests::{Reply, Request, list, none, unknown, with};
use crate::values::{described, from_python, to_key};
use ciborium::Value;
use harbor::collections::{AnyKey, Select};
use harbor::records::TableTypes;
use harbor::{Index, Table};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;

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

/// A `harbor.Select`: the name of each call, and its arguments. Each of those is a list, of one value or none.
struct Query(Vec<(String, Vec<Vec<Value>>)>);

#[pymethods]
impl TableHandle {
    #[new]
    fn new(
        key: &[u8],
        indexes: Vec<Declared>,
        rising_keys: bool,
        types: &Bound<PyAny>,
    ) -> PyResult<TableHandle> {
        let (types, indexes): (TableTypes, _) =
            (described(types)?, Vec::from_iter(indexes.into_iter().map(Declared::index)));
        if let Some(path) = indexes.iter().find_map(|index| index.unsortable_field(&types.rows)) {
            return Err(PyTypeError::new_err(format!(
                "an index cannot sort `{path}`: a Decimal, a timedelta and a set are stored in no such order. \
                 Index a number, such as the cents or the seconds"
            )));
        }
        let table = indexes.into_iter().fold(Table::new(key).with_types(types), Table::with_index);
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
            with(Query::parse(argument(0)?)?, move |tx, it| it.select(&table)?.rows(tx).map(Reply::Entries))
        }
        "keys" => {
            with(Query::parse(argument(0)?)?, move |tx, it| it.select(&table)?.keys(tx).map(Reply::Keys))
        }
        "count" => with(Query::parse(argument(0)?)?, move |tx, it| it.select(&table)?.count(tx).map(count)),
        "indexes" => with((), move |tx, ()| Ok(list(table.indexes(tx)?.iter().map(|it| it.name().into())))),
        "clear" => with((), move |tx, ()| table.clear(tx).map(none)),
        _ => unknown(name),
    }
}

impl Query {
    fn parse(calls: Bound<PyAny>) -> PyResult<Query> {
        let values =
            |list: &Bound<PyAny>| list.extract::<Vec<Bound<PyAny>>>()?.iter().map(from_python).collect();
        let call = |call: Vec<Bound<PyAny>>| {
            Ok((call[0].extract()?, call[1..].iter().map(values).collect::<PyResult<_>>()?))
        };
        calls.extract::<Vec<_>>()?.into_iter().map(call).collect::<PyResult<_>>().map(Query)
    }

    fn select(self, table: &Rows) -> harbor::Result<Select<'_, AnyKey, Value>> {
        let key =
            |value| AnyKey::from_value(value).ok_or_else(|| harbor::Error::abort("that is not a row's key"));
        self.0.into_iter().try_fold(table.range(..), |select, (name, arguments)| {
            let mut arguments = arguments.into_iter();
            let first = arguments.next().unwrap_or_default();
            let (one, other) = (first.first().cloned(), arguments.next().and_then(|mut it| it.pop()));
            Ok(match (&name[..], one, other) {
                ("key_range", start, end) => {
                    table.range(bounds(start.map(key).transpose()?, end.map(key).transpose()?))
                }
                ("key_prefix", Some(prefix), _) => table.prefix(&key(prefix)?),
                ("by", Some(Value::Text(index)), _) => table.by(&index),
                ("equal", ..) => first.iter().fold(select, Select::equal),
                ("range", start, end) => select.range(bounds(start, end)),
                ("prefix", Some(prefix), _) => select.prefix(prefix),
                ("reverse", ..) => select.rev(),
                ("limit", Some(rows), _) => select.limit(rows.deserialized().unwrap_or(usize::MAX)),
                ("after", Some(last), Some(row)) => select.after(&key(last)?, &row),
                ("rereading", Some(last), Some(row)) => select.rereading(&key(last)?, &row),
                _ => return Err(harbor::Error::abort(format!("a query's `{name}` cannot take that"))),
            })
        })
    }
}
