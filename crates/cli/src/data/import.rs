//! `harbor import`

use super::columns::{Keys, fields_of, for_each_line, is_open};
use super::sheet::Sheet;
use super::{Connection, FileFormat, without_controls};
use anyhow::{Context, Result, anyhow, bail, ensure};
use harbor::collections::{AnyKey, Item};
use harbor::records::{
    Definition, Existing, FileLine, Import, Json, LoadFindings, SharedTypes, TableTypes, Trust, Unfit, Value,
    ValueType, check_integers, to_text,
};
use harbor::{Harbor, Table};
use harbor_admin::progress;
use harbor_admin::words::{self, count, thousands};
use std::io::Write;
use std::path::PathBuf;

/// So many bad lines are named.
const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// An export, a CSV file with a header, or JSON lines of records. - is standard input
    file: PathBuf,
    /// Store the rows in this table. If there is none, it is made
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// Put this before each plain key
    #[arg(long, conflicts_with = "table")]
    prefix: Option<String>,
    /// The column or field that has the key; several make a tuple. With JSON lines it says that each is a bare record
    /// [default for CSV: `key` or `id`, or else the first that is no field]
    #[arg(long, value_name = "COLUMN", value_delimiter = ',')]
    key: Vec<String>,
    /// Leave out this column or field
    #[arg(long, value_name = "COLUMN")]
    skip: Vec<String>,
    /// [default: jsonl if the file begins as JSON does, unless its name ends in .csv or .tsv]
    #[arg(long)]
    format: Option<FileFormat>,
    /// Replace the values that the cluster has for the same keys
    // It updates from a file; no gain was measured. It is off because it destroys what is newer. Give it when the file
    // is what counts. See journal/records.md.
    #[arg(long)]
    overwrite: bool,
    /// Take values that only a program's own code could check, as with a validator
    // It lets such tables be loaded; no gain was measured. It is off because the program may then be unable to read a
    // row. Give it for data that is known to be valid. See journal/records.md.
    #[arg(long)]
    unchecked: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A file's lines, as they are checked.
struct Checking<'a> {
    args: &'a ImportArgs,
    import: Import,
    table: Option<Vec<u8>>,
    /// By which the cells of that table are read.
    types: Option<TableTypes>,
    named: Vec<String>,
    bad: usize,
}

pub fn run(args: ImportArgs) -> Result<()> {
    // A message may quote the file, or the cluster's values.
    import(&args).map_err(|error| anyhow!(without_controls(&format!("{error:#}"))))
}

fn import(args: &ImportArgs) -> Result<()> {
    let text = read(args)?;
    let harbor = args.connection.open()?;
    let unwritten = || format!("nothing of {} was imported", args.file.display());
    let (import, inferred) = check(args, &harbor, &text).with_context(unwritten)?;
    drop(text);

    let load = import.into_load(if args.overwrite { Existing::Replaced } else { Existing::Kept });
    let values = load.value_count() as u64;
    let bar = progress::bar("comparing", values);
    let load = load.compare(|done| bar.inc(done as u64)).with_context(unwritten)?;
    drop(bar);
    let bar = progress::bar("importing", values);
    load.store(|done| bar.inc(done as u64)).map_err(|error| {
        let (done, all) = (thousands(bar.position()), count(values, "value"));
        let cure = match error {
            harbor::Error::Aborted(_) => "",
            _ if args.overwrite => ", and another run with --overwrite begins anew",
            _ => ", and it is safe to run it again",
        };
        anyhow!(error).context(format!("the import stopped after {done} of {all}. Those stay{cure}"))
    })?;
    drop(bar);
    // Whatever fails from here on, the import has not, and must not be taken for one that was cut short.
    let said = [format!("Imported {}.", count(values, "value"))]
        .into_iter()
        .chain(inferred)
        .chain(remarks(&load.findings));
    _ = writeln!(std::io::stdout(), "{}", without_controls(&Vec::from_iter(said).join("\n")));
    if let Err(error) = load.forget_places() {
        _ = writeln!(
            std::io::stderr(),
            "Its keys harbor:import:... may be left, and can be deleted: {error}"
        );
    }
    Ok(())
}

/// Also returns how it has read the columns, if no type has told it.
fn check(args: &ImportArgs, harbor: &Harbor, text: &str) -> Result<(Import, Option<String>)> {
    let is_json = text.trim_start().chars().next().is_none_or(|first| "{[".contains(first));
    let is_named_json = args.file.extension().is_some_and(|it| it.to_string_lossy().contains("json"));
    let format = args.format.unwrap_or(if is_json || is_named_json {
        FileFormat::of(&args.file)
    } else {
        FileFormat::Csv
    });
    let trust = if args.unchecked { Trust::All } else { Trust::Stored };
    let mut checking = Checking::new(args, harbor, Import::new(harbor, trust, SharedTypes::read(harbor)?))?;
    let mut inferred = checking.add_all(format, text);
    if let Some(types) = checking.import.other_shared_types() {
        checking = Checking::new(args, harbor, Import::with_files_types(harbor, trust, types))?;
        inferred = checking.add_all(format, text);
    }
    let inferred = inferred?;
    checking.verdict().map(|()| (checking.import, inferred))
}

fn remarks(LoadFindings { keep_expiry, resumed, .. }: &LoadFindings) -> impl Iterator<Item = String> {
    let expiry = keep_expiry.iter().min().map(|first| {
        let (keys, first) = (count(keep_expiry.len(), "key"), words::key(first));
        format!("The file's expiry was not given to {keys} that the cluster had already, such as {first:?}.")
    });
    let queues = (!resumed.is_empty()).then(|| {
        let queues = count(resumed.len(), "queue");
        format!("An earlier run had begun {queues}. The items that it had added were not added again.")
    });
    expiry.into_iter().chain(queues)
}

fn read(args: &ImportArgs) -> Result<String> {
    let path = if args.file.as_os_str() == "-" { "/dev/stdin".as_ref() } else { args.file.as_path() };
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", args.file.display()))?;
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if let Some(at) = text.find(char::REPLACEMENT_CHARACTER).filter(|_| has_errors) {
        let line = text[..at].matches('\n').count() + 1;
        bail!("line {line} of {} is not UTF-8 text. Save the file as UTF-8", args.file.display());
    }
    Ok(text.into_owned())
}

impl<'a> Checking<'a> {
    fn new(args: &'a ImportArgs, harbor: &Harbor, import: Import) -> Result<Checking<'a>> {
        let (table, mut types) = (args.table.as_deref().map(words::parse_key), None);
        if let Some(name) = &table {
            types = Definition::read(harbor, name)?.map(|it| it.types);
            if let Some(types) = types.as_mut().filter(|it| is_open(&it.keys)) {
                types.keys = type_of_stored_keys(harbor, name)?;
            }
        }
        Ok(Checking { args, import, table, types, named: Vec::new(), bad: 0 })
    }

    fn add_all(&mut self, format: FileFormat, text: &str) -> Result<Option<String>> {
        match format {
            FileFormat::Csv => self.add_sheet(text),
            FileFormat::Jsonl => self.add_json_lines(text).map(|()| None),
        }
    }

    fn add_sheet(&mut self, text: &str) -> Result<Option<String>> {
        let (shared, none) = (self.import.shared_types().clone(), ValueType::Any);
        let prefix = self.args.prefix.as_deref().map(words::parse_key).unwrap_or_default();
        let (is_table, names) = (self.table.is_some(), &self.args.key);
        ensure!(is_table || names.len() <= 1, "only a table's key can have several columns; give --table");
        let types = match is_table {
            true => self.types.clone().unwrap_or_default(),
            false => {
                TableTypes { keys: ValueType::Text, rows: shared.of(&prefix).cloned().unwrap_or_default() }
            }
        };
        let fields = Vec::from_iter(fields_of(&types.rows).into_iter().flatten().map(|it| &it.name[..]));
        let mut sheet = Sheet::parse(text, names, &fields)?;
        self.args.skip.iter().try_for_each(|name| sheet.skip(name))?;
        let keys = Keys::new(&sheet, names, &types.keys, &types.rows)?;
        self.add_table()?;

        let shared_type =
            |key: &Value| shared.of(&[&prefix[..], &Json(key.clone()).to_name().ok()?].concat());
        let type_of = |key: &Value| if is_table { &types.rows } else { shared_type(key).unwrap_or(&none) };
        let (bar, expiry) =
            (progress::bar("checking", sheet.rows.len() as u64), sheet.expiry().filter(|_| is_table));
        let inferred = for_each_line(&keys, type_of, |number, line| {
            bar.inc(1);
            self.add(number, line.map(|line| FileLine { expires: line.expires.or(expiry), ..line }))
        })?;
        let note = format!("No program has given these a type. So it has read {}.", inferred.join("; "));
        Ok(Some(note).filter(|_| !inferred.is_empty()))
    }

    fn add_json_lines(&mut self, text: &str) -> Result<()> {
        ensure!(
            !text.trim_start().starts_with('['),
            "it is a JSON list. Give one object on each line, as `jq -c '.[]'` writes them"
        );
        if !self.args.key.is_empty() {
            self.add_table()?;
        }
        let mut source = None;
        for (number, text) in
            (1..).zip(progress::bar("checking", text.lines().count() as u64).wrap_iter(text.lines()))
        {
            if text.trim().is_empty() {
                continue;
            }
            let line = if self.args.key.is_empty() { exported_line(text) } else { self.bare_record(text) };
            let line = line.and_then(|line| {
                let name = line.table.as_ref().map(|it| to_text(&it.0));
                let is_of_one_table = name.is_some() && *source.get_or_insert(name.clone()) == name;
                match self.table.is_none() || !self.args.key.is_empty() || is_of_one_table {
                    true => Ok(line),
                    false => Err("with --table, all lines must be of one table".into()),
                }
            });
            self.add(number, line)?;
        }
        Ok(())
    }

    fn add_table(&mut self) -> Result<()> {
        let added = self.table.as_ref().map_or(Ok(()), |name| self.import.add_table(name));
        self.note(1, added)
    }

    /// Its key's fields stay in it, unless its type lacks them.
    fn bare_record(&self, text: &str) -> Result<FileLine, String> {
        let mut fields = parse::<Value>(text)?.into_map().map_err(|_| "it is not a JSON object")?;
        check_integers(text.as_bytes())?;
        fields.retain(|(name, _)| !self.args.skip.iter().any(|it| name.as_text() == Some(it)));
        let field = |name: &String| {
            let found = fields.iter().find(|(field, _)| field.as_text() == Some(name));
            found
                .map(|(_, value)| value.clone())
                .ok_or_else(|| format!("it lacks the field {name:?}, which is its key"))
        };
        let mut keys = self.args.key.iter().map(field).collect::<Result<Vec<_>, _>>()?;
        let key = match keys.len() {
            1 if self.table.is_none() && keys[0].is_integer() => to_text(&keys[0]).into(),
            1 => keys.remove(0),
            _ => Value::Array(keys),
        };
        let line = FileLine { key: Some(Json(key)), ..FileLine::default() };
        let name =
            self.placed(line.clone())?.key.and_then(|it| it.to_name().ok()).filter(|_| self.table.is_none());
        let rows = name
            .and_then(|name| self.import.shared_types().of(&name))
            .or(self.types.as_ref().map(|it| &it.rows));
        if let [ValueType::Record(known)] = rows.map(ValueType::alternatives).unwrap_or_default()[..] {
            let is_only_key = |name: &str| {
                self.args.key.iter().any(|it| it == name) && known.iter().all(|it| it.name != name)
            };
            fields.retain(|(name, _)| !name.as_text().is_some_and(is_only_key));
        }
        Ok(FileLine { value: Some(Json(Value::Map(fields))), ..line })
    }

    /// With `--table` and `--prefix`.
    fn placed(&self, mut line: FileLine) -> Result<FileLine, String> {
        if let Some(table) = &self.table {
            line.table = Some(Json::of_name(table));
        }
        match &self.args.prefix {
            Some(prefix) => line.with_prefix(&words::parse_key(prefix)),
            None => Ok(line),
        }
    }

    fn add(&mut self, number: usize, line: Result<FileLine, String>) -> Result<()> {
        let line = line.and_then(|line| self.placed(line)).map_err(Unfit::Bad);
        let added = line.and_then(|line| self.import.add(number, &line));
        self.note(number, added)
    }

    fn note(&mut self, number: usize, outcome: Result<(), Unfit>) -> Result<()> {
        match outcome {
            Ok(()) => {}
            Err(Unfit::Cluster(error)) => return Err(error).context(format!("line {number}")),
            Err(Unfit::Bad(problem)) => {
                self.bad += 1;
                self.named.extend(
                    (self.bad <= MOST_NAMED)
                        .then(|| format!("\n  line {number}: {}", problem.replace('\n', "\\n"))),
                );
            }
        }
        Ok(())
    }

    fn verdict(&self) -> Result<()> {
        let named = self.named.concat();
        let more = if self.bad > MOST_NAMED { "\n  ..." } else { "" };
        let cure = if named.contains("only by a program") {
            "\nIf you know such values to be valid, give --unchecked."
        } else {
            ""
        };
        ensure!(self.bad == 0, "it has {}:{named}{more}{cure}", count(self.bad, "bad line"));
        Ok(())
    }
}

/// For a table with no type. One key must be one row, whatever other keys each file has.
fn type_of_stored_keys(harbor: &Harbor, name: &[u8]) -> Result<ValueType> {
    fn like(first: &AnyKey, last: &AnyKey) -> ValueType {
        match (first, last) {
            (AnyKey::Text(_), AnyKey::Text(_)) => ValueType::Text,
            (AnyKey::Int(_), _) | (_, AnyKey::Int(_)) => {
                ValueType::Either(vec![ValueType::Integer { min: None, max: None }, ValueType::Text])
            }
            (AnyKey::Tuple(first), AnyKey::Tuple(last)) => {
                ValueType::Tuple(std::iter::zip(first, last).map(|(first, last)| like(first, last)).collect())
            }
            _ => ValueType::Any,
        }
    }
    let table = Table::<AnyKey, Item>::new(name);
    Ok(harbor.transaction().reads([name]).run(move |tx| {
        let (first, last) = (table.range(..).limit(1).keys(tx)?, table.range(..).rev().limit(1).keys(tx)?);
        Ok(first.first().zip(last.first()).map_or(ValueType::Any, |(first, last)| like(first, last)))
    })?)
}

fn exported_line(text: &str) -> Result<FileLine, String> {
    let line = parse::<FileLine>(text).map_err(|problem| match parse::<Value>(text) {
        Ok(Value::Map(_)) => {
            format!("{problem}. If each line is a bare record, name its key's field with --key")
        }
        Ok(_) => "it is not a JSON object".into(),
        Err(problem) => problem,
    })?;
    // A type's bounds are read with all their digits.
    if line.key.is_some() || line.value.is_some() {
        check_integers(text.as_bytes())?;
    }
    Ok(line)
}

fn parse<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        let problem = format!("{:.500}", error.to_string().replace(" at line 1 column ", " at column "));
        if error.is_data() { problem } else { format!("it is not one whole JSON object: {problem}") }
    })
}
