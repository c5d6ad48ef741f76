//! What each column of a [`Sheet`] is, and so the line of JSON for each row.

use super::cells::{self, Habits};
use super::sheet::{EXACT, KEY, Sheet, USUAL_KEYS, VALUE, alike};
use super::spelling::{Moment, Number, Order};
use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use harbor::records::{FileLine, Json, Presence, RecordField, Trust, Value, ValueType, shows};

/// The columns of a sheet's keys.
pub struct Keys<'a> {
    sheet: &'a Sheet,
    columns: Vec<Column>,
}

/// Its other columns, as they are for the values of one type.
struct Values<'a> {
    keys: &'a Keys<'a>,
    /// If the values are no records, there is one.
    columns: Vec<Column>,
    is_record: bool,
    /// They are no fields, but an export's older rows may have had them.
    strays: Vec<usize>,
    exact: Option<usize>,
    habits: Habits,
}

struct Column {
    at: usize,
    field: RecordField,
    /// Whether its cells have told its type.
    is_inferred: bool,
}

impl<'a> Keys<'a> {
    /// With no `names`, the key is `key` or `id`, or else the first column that is no field.
    pub fn new(sheet: &'a Sheet, names: &[String], of: &ValueType, rows: &ValueType) -> Result<Keys<'a>> {
        if let Some((_, name)) =
            sheet.columns().find(|&(at, _)| sheet.header[..at].contains(&sheet.header[at]))
        {
            bail!("the header has the column {name:?} twice");
        }
        ensure!(
            sheet.header[0].as_deref() != Some("") || names.iter().any(String::is_empty),
            r#"its first column has no name. Leave that out with --skip "", or make it the key with --key """#
        );
        let find = |name: &String| {
            sheet
                .find(name)
                .with_context(|| format!("--key: there is no column {name:?}, only {:?}", sheet.names()))
        };
        let mut places = names.iter().map(find).collect::<Result<Vec<_>>>()?;
        if places.is_empty() {
            let fields = fields_of(rows).into_iter().flatten().map(|it| &it.name[..]).chain([VALUE, EXACT]);
            let no_field = sheet.columns().find(|(_, name)| !fields.clone().any(|it| alike(it, name)));
            let key = USUAL_KEYS.into_iter().find_map(|it| sheet.find(it)).or(no_field.map(|(at, _)| at));
            places.push(
                key.context("each column is a field, and none is `key` or `id`. Name the key's with --key")?,
            );
        }
        let type_of = |nth: usize| match of.alternatives()[..] {
            _ if places.len() == 1 => of,
            [ValueType::Tuple(parts)] => parts.get(nth).unwrap_or(&ValueType::Any),
            _ => &ValueType::Any,
        };
        let column = |(nth, &at)| {
            let mut column = Column::new(sheet, at, (sheet.name(at), type_of(nth), Presence::Needed))?;
            // A row's key holds no float.
            if column.is_inferred && column.field.of.alternatives().contains(&&ValueType::Float) {
                column.field.of = ValueType::Text;
            }
            Ok(column)
        };
        Ok(Keys { sheet, columns: places.iter().enumerate().map(column).collect::<Result<_>>()? })
    }

    /// The key of a row, which is all that it takes to find the type of its value.
    fn of(&self, row: &StringRecord) -> Result<Value, String> {
        self.read(row, exported(self.sheet.exact(), row)?.as_ref(), Habits::default())
    }

    fn read(&self, row: &StringRecord, exported: Option<&FileLine>, habits: Habits) -> Result<Value, String> {
        let exported = exported.and_then(|it| it.key.as_ref()).filter(|_| self.columns.len() == 1);
        let read = |it: &Column| match exported {
            Some(Json(key)) if it.is_unchanged(row, key, habits) => Ok(key.clone()),
            _ if row[it.at].is_empty() => {
                Err(format!("its key, in the column {:?}, is empty", it.field.name))
            }
            _ => it.read(row, exported.map(|it| &it.0), habits),
        };
        let mut parts = self.columns.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { Value::Array(parts) })
    }

    fn has(&self, at: usize) -> bool {
        self.columns.iter().any(|it| it.at == at)
    }
}

impl<'a> Values<'a> {
    /// For these rows, which are of this type.
    fn new(
        keys: &'a Keys,
        of: &ValueType,
        rows: impl Iterator<Item = &'a StringRecord>,
    ) -> Result<Values<'a>> {
        let (sheet, exact) = (keys.sheet, keys.sheet.exact());
        let others = Vec::from_iter(sheet.columns().filter(|&(at, _)| !keys.has(at) && Some(at) != exact));
        let is_one_value = matches!(others[..], [(_, name)] if name.eq_ignore_ascii_case(VALUE));
        let (is_record, found) = match fields_of(of) {
            Some(fields) if !is_one_value || fields.iter().any(|it| alike(&it.name, VALUE)) => {
                // Two fields may be alike, and the column is that of the one with its very name.
                let is_own = |at, name| {
                    let heading = sheet.name(at);
                    !(keys.has(at) && heading == KEY[1])
                        && (heading == name || fields.iter().all(|it| it.name != heading))
                };
                let place = |it: &RecordField| sheet.find(&it.name).filter(|&at| is_own(at, it.name.clone()));
                (
                    true,
                    Vec::from_iter(
                        fields
                            .iter()
                            .filter_map(|it| Some((place(it)?, (&it.name[..], &it.of, it.presence)))),
                    ),
                )
            }
            _ if is_open(of) && !is_one_value => (
                true,
                others.iter().map(|&(at, name)| (at, (name, &ValueType::Any, Presence::Needed))).collect(),
            ),
            _ => {
                ensure!(others.len() == 1, "each value is {of}, so it must have one column beside the key's");
                (false, vec![(others[0].0, (others[0].1, of, Presence::Needed))])
            }
        };
        let strays =
            Vec::from_iter(others.iter().map(|it| it.0).filter(|&at| found.iter().all(|it| it.0 != at)));
        if let Some(fields) = fields_of(of).filter(|_| is_record && exact.is_none()) {
            if let Some(&at) = strays.first() {
                bail!(
                    "the column {:?} is none of the fields {:?}. The file needs a header; --key names the key's column, and --skip leaves one out",
                    sheet.name(at),
                    Vec::from_iter(fields.iter().map(|it| &it.name))
                );
            }
            let is_lacking = |it: &&RecordField| {
                it.presence == Presence::Needed && found.iter().all(|(_, (name, ..))| *name != it.name)
            };
            if let Some(lacking) = fields.iter().find(is_lacking) {
                bail!("it has no column for the field {:?}, only {:?}", lacking.name, sheet.names());
            }
        }
        let columns =
            found.into_iter().map(|(at, field)| Column::new(sheet, at, field)).collect::<Result<Vec<_>>>()?;
        let habits = habits(sheet, &Vec::from_iter(keys.columns.iter().chain(&columns)), rows);
        Ok(Values { keys, columns, is_record, strays, exact, habits })
    }

    /// A row's key and value. If it has the line that was exported, each cell that nobody has edited stays as that has it.
    fn line(&self, row: &StringRecord) -> Result<FileLine, String> {
        let exported = exported(self.exact, row)?;
        if exported.is_none() {
            self.keys.sheet.check_is_data(row)?;
        }
        let key = self.keys.read(row, exported.as_ref(), self.habits)?;
        let line = FileLine { key: Some(Json(key)), ..exported.unwrap_or_default() };
        let old = line.value.as_ref().map(|it| &it.0);
        let is_whole = |old: &&Value| matches!(&self.columns[..], [one] if self.strays.is_empty() && one.is_unchanged(row, old, self.habits));
        let value = match old.filter(|old| !self.is_record || old.is_map()).filter(is_whole) {
            Some(_) => return Ok(line),
            // Its value is too deep for JSON.
            None if old.is_none()
                && line.stored.is_some()
                && self.columns.iter().all(|it| row[it.at].is_empty()) =>
            {
                return Ok(line);
            }
            None if self.is_record => self.record(row, old.and_then(Value::as_map).map(Vec::as_slice))?,
            None => self.columns[0].read(row, old, self.habits)?,
        };
        Ok(FileLine { value: Some(Json(value)), ..line })
    }

    fn record(&self, row: &StringRecord, exported: Option<&[(Value, Value)]>) -> Result<Value, String> {
        let place = |name: &str| exported?.iter().position(|(it, _)| it.as_text() == Some(name));
        let old = |name: &str| Some(&exported?[place(name)?].1);
        let mut fields = Vec::new();
        for it in &self.columns {
            let name = &it.field.name[..];
            let value = match old(name) {
                Some(old) if it.is_unchanged(row, old, self.habits) => old.clone(),
                None if row[it.at].is_empty() && (exported.is_some() || it.has_default_for_empty()) => {
                    continue;
                }
                old => it.read(row, old, self.habits)?,
            };
            fields.push((name, value));
        }
        for (name, cell) in self.strays.iter().map(|&at| (self.keys.sheet.name(at), &row[at])) {
            match old(name) {
                Some(old) if cells::stands_for(cell, old) => fields.push((name, old.clone())),
                _ if cell.is_empty() => {}
                _ => {
                    return Err(format!(
                        "its cell {cell:.80?} is in the column {name:?}, which is no field. --skip leaves one out"
                    ));
                }
            }
        }
        fields.sort_by_cached_key(|(name, _)| place(name).unwrap_or(usize::MAX));
        Ok(Value::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect()))
    }

    /// How it reads the columns that no type has told it of.
    fn inferred(&self) -> Vec<String> {
        let key = self.keys.columns.iter().map(|it| ("the key ", it));
        let inferred = key.chain(self.columns.iter().map(|it| ("", it))).filter(|(_, it)| it.is_inferred);
        inferred
            .map(|(role, it)| format!("{role}`{}` as {}", it.field.name.escape_debug(), it.field.of))
            .collect()
    }
}

impl Column {
    fn new(sheet: &Sheet, at: usize, (name, of, presence): (&str, &ValueType, Presence)) -> Result<Column> {
        let is_inferred = is_open(of);
        let of = if is_inferred { infer(sheet, at)? } else { of.clone() };
        Ok(Column { at, field: RecordField { name: name.into(), of, presence }, is_inferred })
    }

    /// `old` is what was exported, if the cell has been edited.
    fn read(&self, row: &StringRecord, old: Option<&Value>, habits: Habits) -> Result<Value, String> {
        let cell = &row[self.at];
        let cell = cell
            .strip_prefix('\'')
            .filter(|rest| old.is_some() && cells::is_formula(rest) && !rest.starts_with('\''))
            .unwrap_or(cell);
        match old.filter(|_| self.is_inferred) {
            Some(Value::Text(_)) => return cells::read(&ValueType::Text, cell, habits),
            Some(_) if self.field.of == ValueType::Text => {
                return Ok(cells::plain(cell).unwrap_or_else(|| cell.into()));
            }
            _ => {}
        }
        cells::read(&self.field.of, cell, habits).map_err(|cure| {
            format!(
                "{:?}, in the column {:?}, can be read in two ways. Write {cure}",
                cell.trim(),
                self.field.name
            )
        })
    }

    fn is_unchanged(&self, row: &StringRecord, old: &Value, habits: Habits) -> bool {
        let stored = || {
            let value =
                cells::read(&self.field.of, &row[self.at], habits).ok().filter(|_| !self.is_inferred)?;
            self.field.of.conform(&value, None, Trust::All).ok()
        };
        cells::stands_for(&row[self.at], old) || stored().is_some_and(|it| shows(&it, old))
    }

    fn has_default_for_empty(&self) -> bool {
        let takes_empty =
            self.field.of.alternatives().iter().any(|it| matches!(it, ValueType::Text | ValueType::Null));
        matches!(self.field.presence, Presence::Defaulted | Presence::OmittedIfEmpty) && !takes_empty
    }
}

impl Sheet {
    fn exact(&self) -> Option<usize> {
        self.columns().find(|(_, name)| *name == EXACT).map(|(at, _)| at)
    }

    /// The expiry that its rows were exported with. A table has one for all.
    pub fn expiry(&self) -> Option<i64> {
        let exact = self.exact()?;
        self.good_rows().find_map(|(_, row)| exported(Some(exact), row).ok()??.expires)
    }
}

fn exported(exact: Option<usize>, row: &StringRecord) -> Result<Option<FileLine>, String> {
    let cell = exact.map(|at| &row[at]).filter(|it| !it.trim().is_empty());
    cell.map(serde_json::from_str).transpose().map_err(|error| format!("its {EXACT} is damaged: {error}"))
}

/// The type of a column that has none. A number is one only if no digit of its cell is lost.
fn infer(sheet: &Sheet, at: usize) -> Result<ValueType> {
    let has_decimal_commas = sheet.delimiter != b',' && !sheet.is_like_export;
    let of = cells::infer(sheet.good_rows().map(|(_, row)| &row[at]), has_decimal_commas);
    let exact = sheet.exact();
    let typed = sheet.good_rows().filter(|(_, row)| exact.is_none_or(|exact| row[exact].is_empty()));
    let mut typed = typed.map(|(line, row)| (line, &row[at])).filter(|(_, cell)| !cell.is_empty());
    // The berth 7.10 is not 7.1. Where 1.400 may be 1400, it is refused instead.
    let has_last_zero = |cell: &str| {
        let is_refused = sheet.delimiter == b';' && Number::parse(cell).is_some_and(|it| it.is_doubtful);
        cell.ends_with('0')
            && !cell.ends_with(".0")
            && cell.contains('.')
            && !cell.contains(['e', 'E'])
            && !is_refused
    };
    if of.alternatives().contains(&&ValueType::Float) && typed.clone().any(|(_, cell)| has_last_zero(cell)) {
        return Ok(ValueType::Text);
    }
    let number = |cell: &str| Number::parse(cell.trim());
    let is_odd = |cell: &str| {
        cell.trim() != cell
            || number(cell).is_some_and(|it| it.is_dressed || it.is_doubtful && it.mark == Some(','))
    };
    // Groups of digits alone may be telephone numbers.
    let is_surely_one =
        |cell: &str| cells::is_like_no_text(cell) || number(cell).is_some_and(|it| it.mark.is_some());
    let are_numbers = of == ValueType::Text
        && !sheet.is_like_export
        && typed.clone().all(|(_, cell)| number(cell).is_some())
        && typed.clone().any(|(_, cell)| is_surely_one(cell.trim()));
    if let Some((line, cell)) = typed.find(|(_, cell)| are_numbers && is_odd(cell)) {
        bail!(
            "line {line}: {cell:?}, in the column {:?}, may be a number or a text, and no program has given that a type. Write it as in -1234.5, or have a program give the type first",
            sheet.name(at)
        );
    }
    Ok(of)
}

/// As far as the cells show them that can be read in only one way.
fn habits<'a>(sheet: &Sheet, columns: &[&Column], rows: impl Iterator<Item = &'a StringRecord>) -> Habits {
    let having = |is_one: fn(&ValueType) -> bool| {
        let has =
            |types: Vec<&ValueType>| types.iter().any(|it| is_one(it)) && !types.contains(&&ValueType::Text);
        Vec::from_iter(columns.iter().filter(|it| has(it.field.of.alternatives())).map(|it| it.at))
    };
    let (numbers, dates) =
        (having(cells::is_numeric), having(|it| matches!(it, ValueType::Time(_) | ValueType::Date)));
    let (mut has_point, mut has_comma, mut day_first, mut month_first) = (false, false, false, false);
    for row in rows {
        for number in
            numbers.iter().filter_map(|&at| Number::parse(row[at].trim())).filter(|it| !it.is_doubtful)
        {
            has_point |= number.mark == Some('.');
            has_comma |= number.mark == Some(',');
        }
        for order in dates.iter().filter_map(|&at| Moment::parse(row[at].trim())?.shown_order()) {
            day_first |= order == Order::DayFirst;
            month_first |= order == Order::MonthFirst;
        }
    }
    let is_usual = sheet.delimiter == b',' || sheet.is_like_export || has_point && sheet.delimiter != b';';
    let order =
        (day_first != month_first).then_some(if day_first { Order::DayFirst } else { Order::MonthFirst });
    Habits { has_decimal_points: is_usual && !has_comma, order }
}

pub fn fields_of(rows: &ValueType) -> Option<&[RecordField]> {
    if let [ValueType::Record(fields)] = rows.alternatives()[..] { Some(fields) } else { None }
}

/// Whether it says nothing of how a cell is to be read.
pub fn is_open(of: &ValueType) -> bool {
    matches!(of.alternatives()[..], [ValueType::Any | ValueType::Json])
}

/// Reads each row by the type that `type_of` has for its key.
pub fn for_each_line<'a>(
    keys: &Keys,
    type_of: impl Fn(&Value) -> &'a ValueType,
    mut take: impl FnMut(usize, Result<FileLine, String>) -> Result<()>,
) -> Result<Vec<String>> {
    let type_of = |row: &StringRecord| type_of(&keys.of(row).unwrap_or(Value::Null));
    let rows =
        keys.sheet.rows.iter().map(|(number, row)| (*number, row.as_ref().map(|row| (row, type_of(row)))));
    let (rows, mut known) = (Vec::from_iter(rows), Vec::<(&ValueType, Values)>::new());
    for &(number, row) in &rows {
        let (row, of) = match row {
            Ok(typed) => typed,
            Err(problem) => {
                take(number, Err(problem.clone()))?;
                continue;
            }
        };
        let nth = known.iter().position(|(it, _)| std::ptr::eq(*it, of)).unwrap_or(known.len());
        if nth == known.len() {
            let alike = rows.iter().filter_map(|(_, row)| row.ok()).filter(|it| std::ptr::eq(it.1, of));
            known.push((of, Values::new(keys, of, alike.map(|(row, _)| row))?));
        }
        take(number, known[nth].1.line(row))?;
    }
    Ok(known.iter().find(|(of, _)| is_open(of)).map(|(_, values)| values.inferred()).unwrap_or_default())
}
