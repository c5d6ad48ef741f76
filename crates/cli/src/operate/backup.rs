//! `harbor backup` and `harbor restore`

use super::Dir;
use anyhow::{Context, Result};
use harbor::backup::{Contents, RestoreMode, verify};
use harbor_admin::backup::{self, SaveProgress};
use harbor_admin::progress;
use harbor_admin::words::count;
use indicatif::HumanBytes;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// Replaced only once the new backup is complete
    file: PathBuf,
    #[command(flatten)]
    dir: Dir,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[arg(required_unless_present = "abort")]
    file: Option<PathBuf>,
    #[command(flatten)]
    dir: Dir,
    /// Only check that the file is complete and undamaged; this needs no cluster
    #[arg(long)]
    check: bool,
    /// Delete every key, script and token first, so that the cluster holds exactly the backup's state
    // It undoes all since the backup with no second cluster. It is off because it destroys every newer write. Give it to
    // go back in time. See journal/backups.md.
    #[arg(long, conflicts_with_all = ["check", "overwrite"])]
    exact: bool,
    /// Write over whatever the cluster holds. Keys that are not in the backup stay, and are counted
    // It spares emptying the cluster first; no gain was measured. It is off because it destroys newer values, and
    // leaves a mix of two states. Give it to put the saved keys back among others. See journal/backups.md.
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
    /// Give up an unfinished restore, and let clients in to whatever it has written so far
    #[arg(long, conflicts_with_all = ["file", "check", "exact", "overwrite"])]
    abort: bool,
}

pub fn save(args: BackupArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let bar = progress::bytes("backing up", None);
    let show = move |progress: SaveProgress| match progress {
        SaveProgress::Received(bytes) => bar.inc(bytes),
        SaveProgress::StartingOver(why) => {
            bar.suspend(|| eprintln!("Starting over: {why}."));
            bar.reset();
        }
    };
    let saved = cluster.block_on(backup::save(cluster.client(), &args.file, show));
    let contents = saved.context("no backup was taken, and nothing was replaced")?;
    println!("Saved {} to {}.", describe(contents), args.file.display());
    Ok(())
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    let Some(file) = &args.file else { return abort(&args.dir) };
    // The whole file first: damage at its end must not leave half of it in the cluster.
    let contents = verify(file)?;
    if args.check {
        println!("{} is intact, and holds {}.", file.display(), describe(contents));
        return Ok(());
    }
    let cluster = super::open(&args.dir)?;
    let bar = progress::bytes("restoring", Some(contents.bytes));
    let show = move |bytes| bar.inc(bytes);
    let mode = match args {
        RestoreArgs { exact: true, .. } => RestoreMode::Exact,
        RestoreArgs { overwrite: true, .. } => RestoreMode::Overwrite,
        _ => RestoreMode::IntoEmpty,
    };
    let restored = cluster.block_on(backup::restore(cluster.client(), file, contents, mode, show))?;
    println!("Restored {}.", describe(contents));
    if restored.kept_keys > 0 {
        println!(
            "Kept {} that the backup lacks, so the cluster now holds a mix of two states: an index may disagree with its \
             records. For exactly the backup's state, restore with --exact, which deletes what was kept.",
            count(restored.kept_keys, "key")
        );
    } else if args.overwrite {
        println!("Kept no other key.");
    }
    Ok(())
}

fn abort(dir: &Dir) -> Result<()> {
    let cluster = super::open(dir)?;
    if cluster.block_on(backup::abort_restore(cluster.client()))? {
        println!(
            "Aborted. Clients now see what was written, which may be only part of the backup, mixed with any older keys that --exact has not deleted. \
             FLUSHALL deletes the keys. Until their time is up, the backup's tokens get an error if their writes may be missing."
        );
    } else {
        println!("No restore is unfinished.");
    }
    Ok(())
}

pub(super) fn describe(contents: Contents) -> String {
    format!("{} ({})", count(contents.keys, "key"), HumanBytes(contents.bytes))
}
