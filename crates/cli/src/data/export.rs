//! `harbor export`

use super::sheet::Sheet;
use super::{Connection, FileFormat};
use anyhow::{Context, Result, bail};
use harbor::Harbor;
use harbor::records::{Definition, Export, FileLine, SharedTypes, TableTypes, ValueType};
use harbor_admin::progress;
use harbor_admin::words::{self, count};
use std::io::{BufWriter, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct ExportArgs {
    /// Export the keys that begin so, with their collections. "" is every key. For CSV, a table's name means that table alone
    prefix: String,
    /// Replaced only once the export is complete [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// [default: csv if FILE ends so, and otherwise jsonl]
    #[arg(long)]
    format: Option<FileFormat>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: ExportArgs) -> Result<()> {
    let (harbor, prefix) = (args.connection.open()?, words::parse_key(&args.prefix));
    let is_csv = args.format.or(args.out.as_deref().map(FileFormat::of)) == Some(FileFormat::Csv);
    let is_one_table = is_csv && matches!(Definition::read(&harbor, &prefix), Ok(Some(_)));
    let spinner = progress::spinner("taking a snapshot");
    let export = Export::take(&harbor, &prefix, is_one_table, || spinner.tick())?;
    drop(spinner);

    let bar = progress::bar("exporting", export.line_count() as u64);
    let mut values = 0;
    let lines =
        bar.wrap_iter(export.lines()).inspect(|line| values += usize::from(line.definition.is_none()));
    let write = |out: &mut dyn Write| {
        let mut out = BufWriter::new(out);
        if is_csv {
            let (lines, types) = of_one_sheet(&harbor, &prefix, lines)?;
            let is_tabbed =
                args.out.as_ref().is_some_and(|file| file.extension().is_some_and(|it| it == "tsv"));
            let mut writer = csv::WriterBuilder::new()
                .delimiter(if is_tabbed { b'\t' } else { b',' })
                .from_writer(Vec::new());
            Sheet::records_of(&lines, &types)?.iter().try_for_each(|record| writer.write_record(record))?;
            out.write_all(&writer.into_inner()?)?;
        } else {
            for line in lines {
                writeln!(out, "{}", serde_json::to_string(&line)?)?;
            }
        }
        Ok(out.flush()?)
    };
    match &args.out {
        Some(file) => replace(file, write).with_context(|| format!("{} was not written", file.display()))?,
        None => match write(&mut std::io::stdout().lock()) {
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(|it: &std::io::Error| it.kind() == ErrorKind::BrokenPipe) =>
            {
                return Ok(());
            }
            written => written?,
        },
    }
    drop(bar);
    eprintln!("Exported {}.", count(values, "value"));
    if let Some(first) = export.left_out.first() {
        let (keys, first) = (count(export.left_out.len(), "key"), words::key(first));
        eprintln!(
            "Left out {keys} with Redis's hashes, sets or sorted sets, such as {first:?}. `harbor backup` saves those."
        );
    }
    Ok(())
}

/// The rows of one table, or plain keys, with their types.
fn of_one_sheet(
    harbor: &Harbor,
    prefix: &[u8],
    lines: impl Iterator<Item = FileLine>,
) -> Result<(Vec<FileLine>, TableTypes)> {
    let rows = SharedTypes::read(harbor)?.of(prefix).cloned().unwrap_or_default();
    let (mut kept, mut types) = (Vec::new(), TableTypes { keys: ValueType::Text, rows });
    for mut line in lines {
        let collection = [&line.table, &line.map, &line.queue]
            .into_iter()
            .flatten()
            .next()
            .and_then(|it| it.to_name().ok());
        if let Some(name) = collection.filter(|name| name != prefix || line.table.is_none()) {
            bail!(
                "a CSV file holds one table or plain keys, and {:?} is another collection. Export JSON lines",
                words::key(&name)
            );
        }
        match line.definition.take() {
            Some(definition) => types = definition.types,
            None => kept.push(line),
        }
    }
    Ok((kept, types))
}

/// A device or a pipe is written to as it is.
fn replace(file: &Path, write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let (old, real) = (file.metadata().ok(), file.canonicalize().unwrap_or(file.into()));
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        return write(&mut std::fs::OpenOptions::new().write(true).open(file)?);
    }
    let folder = real.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let permissions = old.map_or(std::fs::Permissions::from_mode(0o666), |old| old.permissions());
    let mut draft =
        tempfile::Builder::new().prefix(".harbor-export-").permissions(permissions).tempfile_in(folder)?;
    write(&mut draft)?;
    draft.as_file().sync_all()?;
    draft.persist(&real)?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}
