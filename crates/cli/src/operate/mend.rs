//! `harbor mend`

use super::{Dir, show};
use anyhow::{Context, Result};
use harbor_admin::words::count;
use std::time::Duration;

/// For one page of objects.
const TIMEOUT: Duration = Duration::from_secs(60);
/// For a walk over all of them.
const WALK_TIMEOUT: Duration = Duration::from_hours(1);

#[derive(clap::Args)]
pub struct MendArgs {
    #[command(flatten)]
    dir: Dir,
}

pub fn run(args: MendArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let node = cluster.block_on(cluster.client().serving_node())?;
    let (mut mended, mut next) = (0, Some(0));
    while let Some(cursor) = next {
        let answer =
            cluster.block_on(cluster.client().post(node, "/api/mend", format!("{cursor}").into(), TIMEOUT));
        let (more, cursor): (usize, Option<u64>) =
            serde_json::from_slice(&answer.context("some objects were not looked at; run it again")?)?;
        (mended, next) = (mended + more, cursor);
    }
    let answer =
        cluster.block_on(cluster.client().post(node, "/api/strays", Default::default(), WALK_TIMEOUT));
    mended += serde_json::from_slice::<usize>(&answer.context("stray keys may be left; run it again")?)?;
    show(format_args!("Mended {}.", count(mended, "bad object")))
}
