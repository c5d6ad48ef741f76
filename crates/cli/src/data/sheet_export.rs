//! Lines of an export as a CSV file. It reads each row back as an import would, and adds `$exact` unless that gives the line.

use super::cells;
use super::columns::{Keys, fields_of, for_each_line, is_open};
use super::sheet::{EXACT, KEY, Sheet, VALUE, alike};
use anyhow::Result;
use csv::StringRecord;
use harbor::records::{FileLine, Json, TableTypes, Value, ValueType, to_text};
use std::collections::HashSet;
use std::io::Write;

/// A map whose keys differ from row to row would make a column of each.
const MOST_COLUMNS: usize = 1000;
static NO_TYPE: ValueType = ValueType::Any;

/// `types` give the header. `type_of` has the type of each key's value.
pub fn write<'a>(
    out: &mut dyn Write,
    delimiter: u8,
    lines: &[FileLine],
    types: &TableTypes,
    type_of: impl Fn(&Value) -> &'a ValueType,
) -> Result<()> {
    let fields = fields(lines, &types.rows);
    let names = fields.clone().unwrap_or(vec![VALUE]);
    let key = KEY[usize::from(names.iter().any(|name| alike(name, KEY[0])))];
    let header = [key].into_iter().chain(names).chain([EXACT]);

    let exact = |line: &FileLine| serde_json::to_string(&FileLine { table: None, ..line.clone() });
    let mut rows = Vec::new();
    for (nth, line) in lines.iter().enumerate() {
        let values = cells_of(line, fields.as_deref());
        // Whether such a text stays one would depend on the other rows, which its user may delete.
        let is_open_to_doubt =
            values.iter().flatten().filter_map(|it| it.as_text()).any(cells::is_like_no_text);
        let mut row =
            StringRecord::from_iter(values.iter().map(|it| it.map(cells::write).unwrap_or_default()));
        let is_unusual = is_open_to_doubt || line.stored.is_some() || line.expires.is_some();
        row.push_field(&if is_unusual { exact(line)? } else { String::new() });
        rows.push((nth, Ok(row)));
    }
    let sheet =
        Sheet { header: header.map(|it| Some(it.into())).collect(), rows, delimiter, is_like_export: true };

    // The cluster that takes it may have the types, or not.
    let mut is_lost = vec![false; lines.len()];
    let mut compare = |nth: usize, again: Result<FileLine, String>| {
        let text =
            |it: &FileLine| [&it.key, &it.value].map(|it| it.as_ref().map(|Json(value)| to_text(value)));
        is_lost[nth] |= again.ok().is_none_or(|again| text(&again) != text(&lines[nth]));
        Ok(())
    };
    let untyped_keys = if types.keys == ValueType::Text { &types.keys } else { &NO_TYPE };
    let is_read = Keys::new(&sheet, &[], &types.keys, &types.rows)
        .and_then(|keys| for_each_line(&keys, &type_of, &mut compare))
        .and_then(|_| Keys::new(&sheet, &[], untyped_keys, &NO_TYPE))
        .and_then(|keys| for_each_line(&keys, |_| &NO_TYPE, &mut compare))
        .is_ok();

    let last = sheet.header.len() - 1;
    let needs_exact = |(nth, row): (usize, &StringRecord)| !is_read || is_lost[nth] || !row[last].is_empty();
    let width = last + usize::from(sheet.good_rows().any(needs_exact));
    write_row(out, delimiter, sheet.names().into_iter().take(width))?;
    for (nth, row) in sheet.good_rows() {
        let exact = if needs_exact((nth, row)) { exact(&lines[nth])? } else { String::new() };
        write_row(out, delimiter, row.iter().take(last).chain([&exact[..]]).take(width))?;
    }
    Ok(())
}

/// `None` unless each value is a record, and each of their fields can be a heading.
fn fields<'a>(lines: &'a [FileLine], rows: &'a ValueType) -> Option<Vec<&'a str>> {
    let mut names = Vec::from_iter(fields_of(rows).into_iter().flatten().map(|it| &it.name[..]));
    let mut named = HashSet::<&str>::from_iter(names.clone());
    for line in lines {
        for (name, _) in line.value.as_ref()?.0.as_map()? {
            let name = name.as_text()?;
            names.extend(named.insert(name).then_some(name));
        }
    }
    let is_tidy = |name: &&str| {
        name.trim() == *name && !name.is_empty() && !name.starts_with('$') && !cells::is_formula(name)
    };
    let has_fields =
        fields_of(rows).is_some() || is_open(rows) && !matches!(names[..], [only] if alike(only, VALUE));
    Some(names)
        .filter(|names| has_fields && (1..=MOST_COLUMNS).contains(&names.len()) && names.iter().all(is_tidy))
}

/// What its key and each of its cells hold.
fn cells_of<'a>(line: &'a FileLine, fields: Option<&[&str]>) -> Vec<Option<&'a Value>> {
    let [key, value] = [&line.key, &line.value].map(|it| it.as_ref().map(|Json(value)| value));
    let field = |name: &&str| Some(&value?.as_map()?.iter().find(|(it, _)| it.as_text() == Some(name))?.1);
    match fields {
        Some(fields) => [key].into_iter().chain(fields.iter().map(field)).collect(),
        None => vec![key, value],
    }
}

/// A spreadsheet may split at any of the usual delimiters, so a cell with one has quotes, whichever this file has.
fn write_row<'a>(out: &mut dyn Write, delimiter: u8, cells: impl Iterator<Item = &'a str>) -> Result<()> {
    let quoted = |cell: &str| match cell.contains([',', ';', '\t', '"', '\r', '\n']) {
        true => format!("\"{}\"", cell.replace('"', "\"\"")),
        false => cell.into(),
    };
    Ok(writeln!(out, "{}", Vec::from_iter(cells.map(quoted)).join(&char::from(delimiter).to_string()))?)
}
