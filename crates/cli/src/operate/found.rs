//! `harbor found`: the one time that an empty disk stands for a new cluster, and not for a lost disk.

use anyhow::Result;
use harbor::{Config, Harbor, NodeId};
use harbor_admin::words;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct FoundArgs {
    /// The cluster file, as `harbor init` writes it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file's node that runs on this machine, or several with commas
    #[arg(long, required = true, value_delimiter = ',')]
    id: Vec<u16>,
}

pub fn run(args: FoundArgs) -> Result<()> {
    let (config, nodes) = (Config::load(&args.config)?, Vec::from_iter(args.id.into_iter().map(NodeId)));
    nodes.iter().try_for_each(|&node| Harbor::found(&config, node))?;
    println!("Ready to found a new cluster: {}.", words::nodes(nodes));
    println!(
        "Never run this again for this cluster. A node that has lost its disk needs only to be started."
    );
    Ok(())
}
