//! `harbor bench`: runs a workload file on real processes, and verifies every answer.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The workload file
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    anyhow::bail!("cannot run {} yet", args.file.display())
}
