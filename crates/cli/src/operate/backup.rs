//! `harbor backup` and `harbor restore`

use super::Dir;
use crate::progress;
use anyhow::{Context, Result, ensure};
use harbor_observe::backup::{self, Contents};
use harbor_observe::words::count;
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
    file: PathBuf,
    #[command(flatten)]
    dir: Dir,
    /// Only check that the file is complete and undamaged; this needs no cluster
    #[arg(long)]
    check: bool,
    /// Write over whatever the cluster holds, as after a restore that was interrupted
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
}

pub fn save(args: BackupArgs) -> Result<()> {
    let cluster = args.dir.open()?;
    let bar = progress::bytes("backing up", None);
    let saved = cluster.block_on(backup::save(cluster.client(), &args.file, move |bytes| bar.inc(bytes)));
    let contents = saved.context("no backup was taken, and nothing was replaced; try again")?;
    println!("Saved {} to {}.", describe(contents), args.file.display());
    Ok(())
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    // The whole file first: damage at its end must not leave half of it in the cluster.
    let contents = backup::verify(&args.file)?;
    if args.check {
        println!("{} is intact, and holds {}.", args.file.display(), describe(contents));
        return Ok(());
    }
    let cluster = args.dir.open()?;
    ensure!(
        args.overwrite || cluster.block_on(backup::cluster_is_empty(cluster.client()))?,
        "the cluster already holds keys, and a mixture would be no state that ever existed. \
         Restore into a new cluster, or add --overwrite"
    );
    let bar = progress::bytes("restoring", Some(contents.bytes));
    let restored =
        cluster.block_on(backup::restore(cluster.client(), &args.file, move |bytes| bar.inc(bytes)));
    restored.context(
        "only part of the backup was restored; keep clients away, and run this again with --overwrite",
    )?;
    println!("Restored {}.", describe(contents));
    Ok(())
}

fn describe(contents: Contents) -> String {
    format!("{} ({})", count(contents.keys, "key"), HumanBytes(contents.bytes))
}
