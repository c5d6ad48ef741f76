//! `harbor import`

use super::sheet::Sheet;
use super::{Connection, FileFormat};
use crate::operate::show;
use anyhow::{Context, Result, bail, ensure};
use harbor::Harbor;
use harbor::records::{
    Definition, FileLine, Import, Json, Pass, SharedTypes, TableTypes, Trust, Unfit, Value, ValueType,
    check_integers, to_text,
};
use harbor_admin::progress;
use harbor_admin::words::{self, count, thousands};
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
    /// [default: csv if FILE ends so, and otherwise jsonl]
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
    /// What the cluster has for that table, or for the prefix.
    types: Option<TableTypes>,
    named: Vec<String>,
    bad: usize,
}

pub fn run(args: ImportArgs) -> Result<()> {
    let text = read(&args)?;
    let harbor = args.connection.open()?;
    let mut checking = Checking::new(&args, &harbor)?;
    let checked = match args.format.unwrap_or(FileFormat::of(&args.file)) {
        FileFormat::Csv => checking.add_sheet(&text),
        FileFormat::Jsonl => checking.add_json_lines(&text).map(|()| None),
    };
    drop(text);
    let unwritten = || format!("nothing of {} was imported", args.file.display());
    let inferred =
        checked.and_then(|inferred| checking.verdict().map(|()| inferred)).with_context(unwritten)?;

    let load = checking.import.into_load();
    let values = load.value_count() as u64;
    if !args.overwrite {
        let bar = progress::bar("comparing", values);
        load.run(Pass::Compare, |done| bar.inc(done as u64)).with_context(unwritten)?;
    }
    let (bar, pass) =
        (progress::bar("importing", values), if args.overwrite { Pass::Overwrite } else { Pass::Add });
    load.run(pass, |done| bar.inc(done as u64)).with_context(|| {
        let (done, all) = (thousands(bar.position()), count(values, "value"));
        format!("the import stopped after {done} of {all}. Those stay, and it is safe to run it again")
    })?;
    drop(bar);
    show(format_args!("Imported {}.", count(values, "value")))?;
    inferred.map_or(Ok(()), show)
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
    fn new(args: &'a ImportArgs, harbor: &Harbor) -> Result<Checking<'a>> {
        let table = args.table.as_deref().map(words::parse_key);
        let types = match &table {
            Some(name) => Definition::read(harbor, name)?.map(|it| it.types),
            None => None,
        };
        let import = Import::new(harbor, if args.unchecked { Trust::All } else { Trust::Stored })?;
        Ok(Checking { args, import, table, types, named: Vec::new(), bad: 0 })
    }

    /// Returns how it has read the columns, if no type has told it.
    fn add_sheet(&mut self, text: &str) -> Result<Option<String>> {
        let mut sheet = Sheet::parse(text)?;
        self.args.skip.iter().try_for_each(|name| sheet.skip(name))?;
        let mut types = self.types.clone().unwrap_or_default();
        if self.table.is_none() {
            ensure!(self.args.key.len() <= 1, "only a table's key can have several columns; give --table");
            types.keys = ValueType::Text;
            let columns = sheet.columns(&types, &self.args.key)?;
            let first = sheet
                .rows
                .iter()
                .find_map(|(_, row)| self.placed(sheet.line(&columns, row.as_ref().ok()?).ok()?).ok()?.key);
            let (shared, first): (&SharedTypes, _) =
                (self.import.shared_types(), first.and_then(|it| it.to_name().ok()));
            types.rows = first.and_then(|key| shared.of(&key)).cloned().unwrap_or_default();
        }
        let columns = sheet.columns(&types, &self.args.key)?;
        // A table that is made here has no type yet. The first program that writes to it gives it one.
        self.define(1)?;
        for (number, row) in progress::bar("checking", sheet.rows.len() as u64).wrap_iter(sheet.rows.iter()) {
            self.add(*number, row.as_ref().map_err(String::clone).and_then(|row| sheet.line(&columns, row)))?;
        }
        let TableTypes { keys, rows } = columns.types();
        let read_as = match rows {
            ValueType::Record(fields) => {
                Vec::from_iter(fields.iter().map(|it| format!("`{}` as {}", it.name, it.of))).join("; ")
            }
            whole => format!("each value as {whole}"),
        };
        let inferred =
            format!("No program has given these a type. So each key was read as {keys}; {read_as}.");
        Ok(Some(inferred).filter(|_| types.rows == ValueType::Any && !sheet.rows.is_empty()))
    }

    fn add_json_lines(&mut self, text: &str) -> Result<()> {
        ensure!(
            !text.trim_start().starts_with('['),
            "it is a JSON list. Give one object on each line, as `jq -c '.[]'` writes them"
        );
        if !self.args.key.is_empty() {
            self.define(1)?;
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

    fn define(&mut self, number: usize) -> Result<()> {
        match self.table {
            Some(_) => {
                self.add(number, Ok(FileLine { definition: Some(Box::default()), ..FileLine::default() }))
            }
            None => Ok(()),
        }
    }

    /// Its key's fields stay in it, unless its type lacks them.
    fn bare_record(&self, text: &str) -> Result<FileLine, String> {
        let mut fields = parse::<Value>(text)?.into_map().map_err(|_| "it is not a JSON object")?;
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
        let name =
            [&mut line.table, &mut line.map, &mut line.queue, &mut line.key].into_iter().flatten().next();
        if let Some((prefix, name)) = self.args.prefix.as_ref().zip(name) {
            *name = Json::of_name(&[words::parse_key(prefix), name.to_name()?].concat());
        }
        Ok(line)
    }

    fn add(&mut self, number: usize, line: Result<FileLine, String>) -> Result<()> {
        match line
            .and_then(|line| self.placed(line))
            .map_err(Unfit::Bad)
            .and_then(|line| self.import.add(number, &line))
        {
            Ok(()) => {}
            Err(Unfit::Cluster(error)) => return Err(error).context(format!("line {number}")),
            Err(Unfit::Bad(problem)) => {
                self.bad += 1;
                self.named.extend((self.bad <= MOST_NAMED).then(|| format!("\n  line {number}: {problem}")));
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

fn exported_line(text: &str) -> Result<FileLine, String> {
    parse(text).map_err(|problem| match parse::<Value>(text) {
        Ok(Value::Map(_)) => {
            format!("{problem}. If each line is a bare record, name its key's field with --key")
        }
        Ok(_) => "it is not a JSON object".into(),
        Err(problem) => problem,
    })
}

fn parse<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, String> {
    let parsed = serde_json::from_str(text).map_err(|error| {
        let problem = format!("{:.500}", error.to_string().replace(" at line 1 column ", " at column "));
        if error.is_data() { problem } else { format!("it is not one whole JSON object: {problem}") }
    })?;
    check_integers(text.as_bytes()).map(|()| parsed)
}
