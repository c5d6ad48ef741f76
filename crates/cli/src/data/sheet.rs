//! A CSV file as a header and rows of cells. The names that the header must have decide which line it is, and the delimiter.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use std::borrow::Cow;

/// The column with the row's line of JSON, for a row that its other cells would not give again.
pub const EXACT: &str = "$exact";
/// The key's column has the second name if a field has the first.
pub const KEY: [&str; 2] = ["key", "$key"];
/// Without `--key`, the first of these that the header has is the key's column.
pub const USUAL_KEYS: [&str; 3] = [KEY[1], KEY[0], "id"];
/// The column of values that are no records.
pub const VALUE: &str = "value";
const DELIMITERS: [u8; 4] = *b",;\t|";
/// A title and notes may come before the header.
const HEADER_WITHIN: usize = 20;
const NAME_THE_KEY: &str = "Name the key's column with --key, which shows the header";

pub struct Sheet {
    /// `None` for a column that is left out.
    pub header: Vec<Option<String>>,
    /// Each with the number of its line, or why it is no row.
    pub rows: Vec<(usize, Result<StringRecord, String>)>,
    pub delimiter: u8,
    /// Whether its first line begins as an export's does.
    pub is_like_export: bool,
}

/// A row near the top that may be the header, if the file has this delimiter.
#[derive(Clone)]
struct Candidate {
    delimiter: u8,
    row: StringRecord,
    /// The most cells that a row above it has filled.
    widest_above: usize,
    /// Whether the next rows have a cell for each of its own, and no more.
    fits_rows: bool,
}

impl Sheet {
    /// `keys` are the names of the key's columns, if they were given, and `fields` those that the type has.
    pub fn parse(text: &str, keys: &[String], fields: &[&str]) -> Result<Sheet> {
        let Candidate { delimiter, row, .. } = find_header(text, keys, fields)?;
        let (mut line, top) = (line_of(text, &row), place(&row));
        let is_padded = row.iter().skip(1).all(|name| name.starts_with(' '));
        let text = text[top..].trim_start_matches(['\r', '\n']);
        let text = if is_padded { without_padding(text, delimiter.into()).into() } else { Cow::from(text) };

        let mut records = records(&text, delimiter).peekable();
        let names = records.next().unwrap_or_default();
        let is_like_export = line == 1 && b",\t".contains(&delimiter) && KEY.contains(&&names[0]);
        let named = |name: &str| Some(name.trim().to_owned()).filter(|it| !it.is_empty());
        let mut header = Vec::from_iter(names.iter().map(named));
        let width = header.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        let (mut rows, mut counted) = (Vec::new(), 0);
        while let Some(record) = records.next() {
            let raw = &text[place(&record)..records.peek().map_or(text.len(), place)];
            let start = place(&record) + raw.len() - raw.trim_start_matches(['\r', '\n']).len();
            line += line_ends(&text[counted..start]);
            counted = start;
            let is_stray = |&(at, cell): &(usize, &str)| {
                at > 0 && header.get(at).is_none_or(Option::is_none) && !cell.trim().is_empty()
            };
            let runs_to_the_end =
                records.peek().is_none() && self::records(&format!("{raw}\n."), delimiter).count() < 2;
            let row = if runs_to_the_end
                || raw.trim().contains(['\n', '\r']) && raw.matches('"').count() % 2 == 1
            {
                Err("a quote is not closed".into())
            } else if filled(&record) == 0
                && !(is_like_export && record.len() >= width && !record[0].is_empty())
            {
                // But an export of format 31 has a row whose key is a space just so.
                continue;
            } else if record.len() < width {
                Err(format!("it has {} cells, and the header {width}", record.len()))
            } else if let Some((_, cell)) = record.iter().enumerate().find(is_stray) {
                Err(format!(
                    "its cell {cell:.80?} is in no column of the header. A cell that has the delimiter needs quotes"
                ))
            } else {
                Ok(record)
            };
            rows.push((line, row));
        }
        // pandas gives its index no name. One that only counts the rows says nothing, unless it is the key.
        let firsts = || rows.iter().filter_map(|(_, row)| row.as_ref().ok()).map(|row| row[0].trim());
        let has_key = keys.iter().any(|it| !it.is_empty())
            || keys.is_empty() && header.iter().flatten().any(|name| is_among(name, &USUAL_KEYS));
        let says_nothing = firsts().all(str::is_empty)
            || has_key && firsts().zip(0..).all(|(cell, nth)| cell.parse() == Ok(nth));
        if header[0].is_none() && !says_nothing {
            header[0] = Some(String::new());
        }
        Ok(Sheet { header, rows, delimiter, is_like_export })
    }

    /// Leaves out the column of this name.
    pub fn skip(&mut self, name: &str) -> Result<()> {
        let at = self.find(name).or(self.header.iter().position(|it| name.is_empty() && it.is_none()));
        let at =
            at.with_context(|| format!("--skip: there is no column {name:?}, only {:?}", self.names()))?;
        self.header[at] = None;
        Ok(())
    }

    /// With their places.
    pub fn columns(&self) -> impl Iterator<Item = (usize, &str)> + Clone {
        self.header.iter().enumerate().filter_map(|(at, name)| Some((at, name.as_deref()?)))
    }

    pub fn names(&self) -> Vec<&str> {
        self.columns().map(|(_, name)| name).collect()
    }

    pub fn name(&self, at: usize) -> &str {
        self.header[at].as_deref().unwrap_or_default()
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        let alike = || self.columns().find(|it| alike(it.1, name));
        self.columns().find(|it| it.1 == name).or_else(alike).map(|(at, _)| at)
    }

    /// With the numbers of their lines.
    pub fn good_rows(&self) -> impl Iterator<Item = (usize, &StringRecord)> + Clone {
        self.rows.iter().filter_map(|(line, row)| Some((*line, row.as_ref().ok()?)))
    }

    /// Fails if the row looks like a part of the sheet's layout, and not like data.
    pub fn check_is_data(&self, row: &StringRecord) -> Result<(), String> {
        if self.columns().all(|(at, name)| row[at].trim() == name) {
            return Err("it repeats the header".into());
        }
        let mut cells = row.iter().map(str::trim).filter(|it| !it.is_empty());
        let Some(first) = cells.next() else { return Ok(()) };
        let is_last =
            self.rows.len() > 2 && self.rows.last().is_some_and(|(_, last)| last.as_ref() == Ok(row));
        let is_number = |cell| super::spelling::Number::parse(cell).is_some();
        if is_last
            && !self.is_like_export
            && is_among(first, &["total", "totals", "grand total", "sum"])
            && cells.all(is_number)
        {
            return Err(
                "it may be the total of the rows above. Delete it, or move it up if it is a row like those"
                    .into(),
            );
        }
        Ok(())
    }
}

fn find_header(text: &str, keys: &[String], fields: &[&str]) -> Result<Candidate> {
    // Excel takes the delimiter from such a first line.
    let told =
        text.strip_prefix("sep=").and_then(|rest| rest.bytes().next()).filter(|it| DELIMITERS.contains(it));
    let mut candidates = Vec::new();
    for delimiter in DELIMITERS.into_iter().filter(|&it| told.is_none_or(|told| told == it)) {
        let top = records(text, delimiter).skip(told.iter().len()).filter(|it| filled(it) > 0);
        let top = Vec::from_iter(top.take(HEADER_WITHIN));
        // An index with no name may be the key.
        let is_wide =
            |row: &StringRecord| filled(row) >= 2 || row.len() >= 2 && row[0].is_empty() && keys == [""];
        candidates.extend(top.iter().enumerate().filter(|(_, row)| is_wide(row)).map(|(at, row)| {
            Candidate {
                delimiter,
                row: row.clone(),
                widest_above: top[..at].iter().map(filled).max().unwrap_or(0),
                fits_rows: top[at..].iter().all(|it| it.len() == row.len()),
            }
        }));
    }
    candidates.sort_by_key(|it| line_of(text, &it.row));
    let first =
        candidates.first().context("it has no header that names a column of keys and at least one other")?;
    let count = |it: &Candidate, names: &[&str]| {
        let has = |name: &&&str| {
            !name.is_empty() && it.row.iter().any(|cell| alike(cell.trim().trim_matches('"'), name))
        };
        names.iter().filter(has).count()
    };
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    let is_export =
        |it: &&Candidate| place(&it.row) == 0 && KEY.contains(&&it.row[0]) && count(it, &keys) == keys.len();
    if let Some(export) = candidates.iter().find(is_export) {
        return Ok(export.clone());
    }
    let known = |it: &Candidate| (count(it, &keys) + count(it, fields), count(it, &USUAL_KEYS));
    let best = candidates.iter().rev().max_by_key(|it| known(it)).unwrap_or(first);
    let (top, line) = (line_of(text, &first.row), line_of(text, &best.row));
    // A cell of the data may be like a name. So an earlier row that fits all others, and is as full, may still be the header.
    let mut rivals = candidates.iter().filter(|it| {
        let is_as_full = it.delimiter != best.delimiter || filled(&it.row) >= filled(&best.row);
        line_of(text, &it.row) < line && it.fits_rows && is_as_full
    });
    if known(best).0 > 0 {
        return Ok(rivals.find(|it| known(it).0 > 0).unwrap_or(best).clone());
    }
    let has_number = best.row.iter().any(|cell| super::spelling::Number::parse(cell.trim()).is_some());
    let is_data = rivals.any(|it| it.delimiter != best.delimiter || has_number);
    if known(best).1 > 0 && !is_data {
        let is_clear = best.widest_above < filled(&best.row);
        ensure!(
            is_clear,
            "line {top} may be the header, or a title above the header in line {line}. {NAME_THE_KEY}"
        );
        return Ok(best.clone());
    }
    let next = text.get(place(&first.row)..).unwrap_or_default().trim_start().lines().nth(1);
    let is_set_apart =
        next.is_some_and(|it| it.chars().all(|it| it == first.delimiter.into() || it.is_whitespace()));
    ensure!(
        !is_set_apart,
        "line {top} has an empty row below it, and so may be a title or the header. {NAME_THE_KEY}"
    );
    match Vec::from_iter(candidates.iter().filter(|it| it.fits_rows && line_of(text, &it.row) == top))[..] {
        [] => Ok(first.clone()),
        [only] => Ok(only.clone()),
        [one, other, ..] => {
            let [one, other] = [one, other].map(|it| char::from(it.delimiter));
            bail!("its delimiter may be {one:?} or {other:?}. {NAME_THE_KEY}")
        }
    }
}

fn records(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
        .into_records()
        .flatten()
}

/// A quote counts only as the first character of its cell, so the spaces before it must go first.
fn without_padding(text: &str, delimiter: char) -> String {
    let (mut is_at_start, mut has_quotes, mut is_quoted) = (true, false, false);
    let is_kept = |&it: &char| {
        if is_at_start && it == ' ' {
            return false;
        }
        has_quotes = if is_at_start { it == '"' } else { has_quotes };
        is_quoted ^= has_quotes && it == '"';
        is_at_start = !is_quoted && [delimiter, '\n', '\r'].contains(&it);
        true
    };
    text.chars().filter(is_kept).collect()
}

/// People write `Due At` for `due_at`.
pub fn alike(one: &str, other: &str) -> bool {
    let letters =
        |name: &str| String::from_iter(name.to_lowercase().chars().filter(|it| !" _-".contains(*it)));
    letters(one) == letters(other)
}

fn is_among(name: &str, names: &[&str]) -> bool {
    names.iter().any(|it| alike(name, it))
}

fn filled(record: &StringRecord) -> usize {
    record.iter().filter(|cell| !cell.trim().is_empty()).count()
}

/// Empty lines before it count as its own.
fn place(record: &StringRecord) -> usize {
    record.position().map_or(0, |position| position.byte() as usize)
}

fn line_of(text: &str, record: &StringRecord) -> usize {
    1 + line_ends(&text[..text.len() - text[place(record)..].trim_start_matches(['\r', '\n']).len()])
}

fn line_ends(text: &str) -> usize {
    text.matches(['\n', '\r']).count() - text.matches("\r\n").count()
}
