//! `harbor export`

use super::{Connection, FileFormat, sheet_export, without_controls};
use anyhow::{Context, Result, bail};
use harbor::Kind;
use harbor::records::{Export, FileLine, Json, Scope, SharedTypes, TableTypes, Value, ValueType};
use harbor_admin::progress;
use harbor_admin::words::{self, count};
use std::io::{BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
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
    let scope = if is_csv { Scope::TableOrPrefix } else { Scope::Prefix };
    let spinner = progress::spinner("taking a snapshot");
    let export = Export::take(&harbor, &prefix, scope, || spinner.tick())?;
    drop(spinner);

    let bar = progress::bar("exporting", export.line_count() as u64);
    let mut values = 0;
    let lines = bar.wrap_iter(export.lines()).inspect(|line| values += usize::from(line.has_item()));
    let write = |out: &mut dyn Write| {
        let mut out = BufWriter::new(out);
        if is_csv {
            let is_tabbed = args
                .out
                .as_ref()
                .and_then(|file| file.extension())
                .is_some_and(|it| it.eq_ignore_ascii_case("tsv"));
            write_sheet(
                &mut out,
                if is_tabbed { b'\t' } else { b',' },
                &prefix,
                export.shared_types(),
                lines,
            )?;
        } else {
            for line in lines {
                writeln!(out, "{}", without_controls(&serde_json::to_string(&line)?))?;
            }
        }
        Ok(out.flush()?)
    };
    match args.out.as_ref().filter(|file| !is_standard_output(file)) {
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

/// The rows of one table, or plain keys.
fn write_sheet(
    out: &mut dyn Write,
    delimiter: u8,
    prefix: &[u8],
    shared: &SharedTypes,
    lines: impl Iterator<Item = FileLine>,
) -> Result<()> {
    let (mut kept, mut table) = (Vec::new(), None);
    for mut line in lines {
        let mut names = line.collections().map(|(kind, name)| (kind, name.to_name().unwrap_or_default()));
        if let Some((_, name)) = names.find(|(kind, name)| *kind != Kind::Table || name != prefix) {
            bail!(
                "a CSV file holds one table or plain keys, and {:?} is another collection. Export JSON lines",
                words::key(&name)
            );
        }
        drop(names);
        match line.definition.take() {
            Some(definition) => table = Some(definition.types),
            None => kept.push(line),
        }
    }
    if let Some(types) = &table {
        return sheet_export::write(out, delimiter, &kept, types, |_| &types.rows);
    }
    let types = TableTypes { keys: ValueType::Text, rows: shared.of(prefix).cloned().unwrap_or_default() };
    let none = ValueType::Any;
    let type_of =
        |key: &Value| Json(key.clone()).to_name().ok().and_then(|it| shared.of(&it)).unwrap_or(&none);
    sheet_export::write(out, delimiter, &kept, &types, type_of)
}

/// As with `--out /dev/stdout >> log`. Its file is then added to, and not replaced.
fn is_standard_output(file: &Path) -> bool {
    let own =
        std::io::stdout().as_fd().try_clone_to_owned().and_then(|it| std::fs::File::from(it).metadata());
    own.ok().zip(file.metadata().ok()).is_some_and(|(own, it)| (own.dev(), own.ino()) == (it.dev(), it.ino()))
}

/// A device or a pipe is written to as it is. A new file is closed to other users, as a backup is.
fn replace(file: &Path, write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let (old, real) = (file.metadata().ok(), file.canonicalize().unwrap_or(file.into()));
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        return write(&mut std::fs::OpenOptions::new().write(true).open(file)?);
    }
    let folder = real.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut draft = tempfile::Builder::new().prefix(".harbor-export-").tempfile_in(folder)?;
    write(&mut draft)?;
    old.map_or(Ok(()), |old| draft.as_file().set_permissions(old.permissions()))?;
    draft.as_file().sync_all()?;
    draft.persist(&real)?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}
