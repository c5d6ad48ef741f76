//! A CSV file: a header, and a row for each key.

use super::cells;
use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use harbor::records::{FileLine, Json, Presence, RecordField, TableTypes, Value, ValueType, shows};

/// The column with the row's line of JSON, for a row that its other cells would not give again.
const EXACT: &str = "$exact";
/// The key's column has the second name if a field has the first.
const KEY: [&str; 2] = ["key", "$key"];
/// The column of values that are no records.
const VALUE: &str = "value";
const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title and notes may come before the header.
const HEADER_WITHIN: usize = 20;

pub struct Sheet {
    header: Vec<String>,
    /// Each with the number of its line, or why it is no row.
    pub rows: Vec<(usize, Result<StringRecord, String>)>,
    has_decimal_comma: bool,
}

/// What each column of a sheet is.
pub struct Columns {
    keys: Vec<(usize, ValueType)>,
    /// If the values are no records, there is one.
    fields: Vec<(usize, RecordField)>,
    is_record: bool,
    exact: Option<usize>,
    has_decimal_comma: bool,
}

impl Sheet {
    pub fn parse(text: &str) -> Result<Sheet> {
        let records = |delimiter| {
            let mut builder = ReaderBuilder::new();
            builder
                .delimiter(delimiter)
                .has_headers(false)
                .flexible(true)
                .from_reader(text.as_bytes())
                .into_records()
        };
        let filled = |record: &StringRecord| record.iter().filter(|cell| !cell.trim().is_empty()).count();
        let is_filled = |record: &StringRecord| filled(record) > 0;
        // The header is the first row with several cells. A row that no other is as wide as may be a title.
        let header = DELIMITERS.into_iter().rev().filter_map(|delimiter| {
            let top = Vec::from_iter(records(delimiter).flatten().filter(is_filled).take(HEADER_WITHIN));
            let widest = top.iter().map(filled).max()?;
            let header = top.iter().find(|it| filled(it) >= 2.max(widest.div_ceil(2)))?.clone();
            let agreeing = top.iter().filter(|it| it.len() == header.len()).count();
            Some((
                std::cmp::Reverse(header.position()?.byte()),
                (agreeing, filled(&header)),
                delimiter,
                header,
            ))
        });
        let (start, _, delimiter, header) = header
            .max_by_key(|&(start, fit, ..)| (fit.0 > 1, start, fit))
            .context("it has no header that names a column of keys and at least one other")?;

        let is_padded = header.iter().skip(1).all(|name| name.starts_with(' '));
        let header = Vec::from_iter(header.iter().map(|name| name.trim().to_owned()));
        let mut records =
            records(delimiter).flatten().skip_while(|it| place(it) <= start.0 as usize).peekable();
        let (mut rows, mut line, mut counted) = (Vec::new(), 1, 0);
        while let Some(mut record) = records.next() {
            let raw = &text[place(&record)..records.peek().map_or(text.len(), place)];
            let start = place(&record) + raw.len() - raw.trim_start_matches(['\r', '\n']).len();
            line += line_ends(&text[counted..start]);
            counted = start;
            if is_padded {
                record.trim();
            }
            let is_named = |at: usize| header.get(at).is_some_and(|name| !name.is_empty());
            let named = header.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
            let row = if raw.trim().contains(['\n', '\r']) && raw.matches('"').count() % 2 == 1 {
                Err("a quote is not closed".into())
            } else if !is_filled(&record) {
                continue;
            } else if record.len() < named {
                Err(format!("it has {} cells, and the header {named}", record.len()))
            } else if let Some((_, cell)) =
                record.iter().enumerate().find(|(at, it)| !is_named(*at) && !it.trim().is_empty())
            {
                Err(format!(
                    "its cell {cell:.80?} is in no column of the header. A cell that has the delimiter needs quotes"
                ))
            } else {
                Ok(record)
            };
            rows.push((line, row));
        }
        Ok(Sheet { header, rows, has_decimal_comma: delimiter == b';' })
    }

    /// Leaves out the column of this name.
    pub fn skip(&mut self, name: &str) -> Result<()> {
        let at = self.header.iter().position(|it| alike(it, name));
        let at =
            at.with_context(|| format!("--skip: there is no column {name:?}, only {:?}", self.header))?;
        self.header[at].clear();
        Ok(())
    }

    /// The header, and a row for each line.
    pub fn records_of(lines: &[FileLine], types: &TableTypes) -> Result<Vec<StringRecord>> {
        let values = || lines.iter().filter_map(|line| Some(&line.value.as_ref()?.0));
        let is_record =
            |value: &Value| value.as_map().is_some_and(|it| it.iter().all(|(name, _)| name.is_text()));
        let mut header =
            Vec::from_iter(fields_of(&types.rows).into_iter().flatten().map(|it| it.name.clone()));
        let mut named = std::collections::HashSet::<String>::from_iter(header.clone());
        for (name, _) in values().filter(|it| is_record(it)).filter_map(Value::as_map).flatten() {
            header.extend(
                name.as_text()
                    .filter(|it| !named.contains(*it) && named.insert((*it).into()))
                    .map(String::from),
            );
        }
        // A map whose keys differ from row to row would make a column of each.
        let is_tidy = |name: &String| name.trim() == name && !name.is_empty() && !name.starts_with('$');
        let has_fields = !header.is_empty() && header.len() <= 1000 && header.iter().all(is_tidy);
        if !(has_fields
            && values().all(is_record)
            && (fields_of(&types.rows).is_some() || is_open(&types.rows)))
        {
            header = vec![VALUE.into()];
        }
        header.insert(0, KEY[usize::from(header.iter().any(|name| alike(name, KEY[0])))].into());

        let rows = lines.iter().map(|line| (0, Ok(cells_of(line, &header, 0)))).collect();
        let sheet = Sheet { header, rows, has_decimal_comma: false };
        let columns = sheet.columns(types, &[]).ok();
        let mut records = Vec::from_iter(sheet.rows.into_iter().filter_map(|(_, row)| row.ok()));
        let is_same = |a: &Option<Json>, b: &Option<Json>| {
            a.as_ref().zip(b.as_ref()).is_some_and(|(a, b)| shows(&a.0, &b.0))
        };
        let exact = std::iter::zip(lines, &records).map(|(line, record)| {
            let again = columns.as_ref().map(|columns| columns.cells_as_line(record)).unwrap_or_default();
            let comes_back = is_same(&again.key, &line.key) && is_same(&again.value, &line.value);
            let is_usual = comes_back && line.stored.is_none() && line.expires.is_none();
            if is_usual {
                Ok(String::new())
            } else {
                serde_json::to_string(&FileLine { table: None, ..line.clone() })
            }
        });
        let (exact, mut header) = (exact.collect::<Result<Vec<_>, _>>()?, StringRecord::from(sheet.header));
        if exact.iter().any(|it| !it.is_empty()) {
            header.push_field(EXACT);
            std::iter::zip(&mut records, exact).for_each(|(record, exact)| record.push_field(&exact));
        }
        records.insert(0, header);
        Ok(records)
    }

    /// `keys` names the key's columns. With none, it is `key` or `id`, or else the first that is no field.
    pub fn columns(&self, types: &TableTypes, keys: &[String]) -> Result<Columns> {
        let named = || self.header.iter().enumerate().filter(|(_, name)| !name.is_empty());
        if let Some((_, name)) = named().find(|(at, name)| self.header[..*at].contains(name)) {
            bail!("the header has the column {name:?} twice");
        }
        let find = |name: &str| {
            named().find(|it| it.1 == name).or_else(|| named().find(|it| alike(it.1, name))).map(|it| it.0)
        };
        let mut keys = keys
            .iter()
            .map(|name| {
                find(name)
                    .with_context(|| format!("--key: there is no column {name:?}, only {:?}", self.header))
            })
            .collect::<Result<Vec<_>>>()?;
        if keys.is_empty() {
            let is_no_field = |name: &str| {
                fields_of(&types.rows).is_some_and(|all| !all.iter().any(|it| alike(&it.name, name)))
            };
            let usual = [KEY[1], KEY[0], "id"].into_iter().find_map(find);
            keys.extend(usual.or(named().find(|it| is_no_field(it.1)).or(named().next()).map(|it| it.0)));
        }
        let typed = |at: usize, of: &ValueType| match is_open(of) {
            true => cells::infer(
                self.rows.iter().filter_map(|(_, row)| row.as_ref().ok()?.get(at)),
                self.has_decimal_comma,
            ),
            false => of.clone(),
        };
        let key_type = |nth: usize| match &types.keys {
            ValueType::Tuple(fields) if keys.len() > 1 => fields.get(nth).unwrap_or(&ValueType::Any),
            _ if keys.len() > 1 => &ValueType::Any,
            whole => whole,
        };
        let exact = named().find(|it| it.1 == EXACT).map(|it| it.0);
        let others = Vec::from_iter(named().filter(|(at, _)| !keys.contains(at) && Some(*at) != exact));
        let field = |at, name: &str, of, presence| {
            (at, RecordField { name: name.into(), of: typed(at, of), presence })
        };
        let is_one_value = matches!(others[..], [(_, name)] if name == VALUE);
        let (is_record, fields) = match fields_of(&types.rows) {
            Some(fields) if !is_one_value || fields.iter().any(|it| it.name == VALUE) => {
                let is_key_alone = |at: usize| keys.contains(&at) && self.header[at] == KEY[1];
                let found = fields
                    .iter()
                    .filter_map(|it| Some((find(&it.name).filter(|&at| !is_key_alone(at))?, it)));
                let found = Vec::from_iter(found.map(|(at, it)| field(at, &it.name, &it.of, it.presence)));
                let names = Vec::from_iter(fields.iter().map(|it| &it.name));
                // An export's older rows may have fields that the type has lost.
                if let Some((_, name)) =
                    others.iter().find(|(at, _)| exact.is_none() && found.iter().all(|it| it.0 != *at))
                {
                    bail!(
                        "the column {name:?} is none of the fields {names:?}. The first row must be a header; --key names the key's column, and --skip leaves one out"
                    );
                }
                let is_lacking =
                    |it: &&RecordField| it.presence == Presence::Needed && find(&it.name).is_none();
                if let Some(lacking) = fields.iter().find(is_lacking) {
                    bail!("it has no column for the field {:?}, only {:?}", lacking.name, self.header);
                }
                (true, found)
            }
            _ if is_open(&types.rows) && !is_one_value => (
                true,
                others.iter().map(|&(at, name)| field(at, name, &ValueType::Any, Presence::Needed)).collect(),
            ),
            _ => {
                ensure!(
                    others.len() == 1,
                    "each value is {}, so it must have one column beside the key's",
                    types.rows
                );
                (false, vec![field(others[0].0, VALUE, &types.rows, Presence::Needed)])
            }
        };
        let keys = keys.iter().enumerate().map(|(nth, &at)| (at, typed(at, key_type(nth)))).collect();
        Ok(Columns { keys, fields, is_record, exact, has_decimal_comma: self.has_decimal_comma })
    }

    /// A row's key and value.
    pub fn line(&self, columns: &Columns, row: &StringRecord) -> Result<FileLine, String> {
        if let Some(exact) = columns.exact.and_then(|at| row.get(at)).filter(|it| !it.trim().is_empty()) {
            let line: FileLine =
                serde_json::from_str(exact).map_err(|error| format!("its {EXACT} is damaged: {error}"))?;
            let cells = cells_of(&line, &self.header, columns.keys[0].0);
            let mut pairs = std::iter::zip(&cells, row).enumerate();
            let is_unchanged =
                pairs.all(|(at, (exported, cell))| Some(at) == columns.exact || exported == cell);
            return Ok(if is_unchanged {
                line
            } else {
                FileLine { expires: line.expires, ..columns.cells_as_line(row) }
            });
        }
        if let Some(at) = columns
            .with_floats()
            .find(|&at| self.has_decimal_comma && cells::may_have_thousands(row[at].trim()))
        {
            let (cell, name) = (row[at].trim(), &self.header[at]);
            let (whole, decimal) = (cell.replace([',', '.'], ""), cell.replace('.', ","));
            return Err(format!(
                "{cell:?}, in the column {name:?}, can be read in two ways. Write {whole} or {decimal}0"
            ));
        }
        match columns.keys.iter().find(|(at, _)| row[*at].is_empty()) {
            Some((at, _)) => Err(format!("its key, in the column {:?}, is empty", self.header[*at])),
            None => Ok(columns.cells_as_line(row)),
        }
    }
}

impl Columns {
    /// The types by which it reads.
    pub fn types(&self) -> TableTypes {
        let mut keys = Vec::from_iter(self.keys.iter().map(|(_, of)| of.clone()));
        let mut fields = Vec::from_iter(self.fields.iter().map(|(_, field)| field.clone()));
        TableTypes {
            keys: if keys.len() == 1 { keys.remove(0) } else { ValueType::Tuple(keys) },
            rows: if self.is_record { ValueType::Record(fields) } else { fields.remove(0).of },
        }
    }

    /// The columns whose cells may be read as floats.
    fn with_floats(&self) -> impl Iterator<Item = usize> {
        let fields = self.fields.iter().map(|(at, field)| (at, &field.of));
        let all = self.keys.iter().map(|(at, of)| (at, of)).chain(fields);
        let is_float = |of: &&ValueType| matches!(of, ValueType::F32 | ValueType::Float);
        all.filter(move |(_, of)| of.alternatives().iter().any(is_float)).map(|(at, _)| *at)
    }

    /// With no key if that is empty, as an import refuses it then.
    fn cells_as_line(&self, row: &StringRecord) -> FileLine {
        let read = |at: usize, of| cells::read(of, &row[at], self.has_decimal_comma);
        let mut keys = Vec::from_iter(self.keys.iter().map(|(at, of)| read(*at, of)));
        let key = if keys.len() == 1 { keys.remove(0) } else { Value::Array(keys) };
        let is_left_out = |(at, field): &&(usize, RecordField)| {
            let has_default = matches!(field.presence, Presence::Defaulted | Presence::OmittedIfEmpty);
            has_default
                && row[*at].is_empty()
                && !field.of.alternatives().iter().any(|it| matches!(it, ValueType::Text | ValueType::Null))
        };
        let fields = self.fields.iter().filter(|it| !is_left_out(it));
        let mut fields =
            Vec::from_iter(fields.map(|(at, field)| (field.name[..].into(), read(*at, &field.of))));
        let value = if self.is_record { Value::Map(fields) } else { fields.remove(0).1 };
        let key = self.keys.iter().all(|(at, _)| !row[*at].is_empty()).then_some(Json(key));
        FileLine { key, value: Some(Json(value)), ..FileLine::default() }
    }
}

/// As an export writes them under this header.
fn cells_of(line: &FileLine, header: &[String], key: usize) -> StringRecord {
    let value = line.value.as_ref().map(|it| &it.0);
    let is_one_value =
        header.iter().enumerate().all(|(at, name)| at == key || name == VALUE || name == EXACT);
    let cell = |(at, name): (usize, &String)| {
        let field = || Some(&value?.as_map()?.iter().find(|(field, _)| field.as_text() == Some(name))?.1);
        let value = if at == key {
            line.key.as_ref().map(|it| &it.0)
        } else if is_one_value {
            value
        } else {
            field()
        };
        value.map(cells::write).unwrap_or_default()
    };
    header.iter().enumerate().map(cell).collect()
}

fn fields_of(rows: &ValueType) -> Option<&[RecordField]> {
    if let [ValueType::Record(fields)] = rows.alternatives()[..] { Some(fields) } else { None }
}

/// Whether it says nothing of how a cell is to be read.
fn is_open(of: &ValueType) -> bool {
    matches!(of.alternatives()[..], [ValueType::Any | ValueType::Json])
}

/// People write `Due At` for `due_at`.
fn alike(one: &str, other: &str) -> bool {
    let letters =
        |name: &str| String::from_iter(name.to_lowercase().chars().filter(|it| !" _-".contains(*it)));
    letters(one) == letters(other)
}

fn place(record: &StringRecord) -> usize {
    record.position().map_or(0, |position| position.byte() as usize)
}

fn line_ends(text: &str) -> usize {
    text.matches(['\n', '\r']).count() - text.matches("\r\n").count()
}
