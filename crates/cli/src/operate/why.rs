//! `harbor why`

use super::{Dir, show, show_json, table};
use anyhow::Result;
use harbor_admin::monitor::{Waiting, Why};
use harbor_admin::words::milliseconds;

const MOST_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct WhyArgs {
    /// The object's name, which is its Redis key. Write \xNN for any byte
    key: String,
    #[command(flatten)]
    dir: Dir,
    #[arg(long)]
    json: bool,
}

pub fn run(args: WhyArgs) -> Result<()> {
    let why: Why = super::open(&args.dir)?.ask_any(&Why::path(&args.key))?;
    if args.json {
        return show_json(&why);
    }
    show(why.story.join("\n"))?;
    if !why.waiting.is_empty() {
        let rows = why.waiting.iter().take(MOST_LISTED).map(row);
        show(format_args!("\n{}", table([">NODE", "WANTS TO", "IS", ">AT NODE", ">FOR"], rows)))?;
    }
    if why.waiting.len() > MOST_LISTED {
        show(" and more (--json lists them)")?;
    }
    Ok(())
}

fn row(waiter: &Waiting) -> [String; 5] {
    let state = match waiter {
        Waiting { running: true, .. } => "having its turn",
        Waiting { parked: true, .. } => "parked",
        _ => "queued",
    };
    let wish = if waiter.writes { "write" } else { "read" };
    [
        waiter.node.to_string(),
        wish.into(),
        state.into(),
        waiter.at.to_string(),
        milliseconds(waiter.waited_ms),
    ]
}
