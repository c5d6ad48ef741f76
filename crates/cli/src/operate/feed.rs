//! `harbor feed` and `harbor changes`

use super::{Dir, show, show_part};
use anyhow::Result;
use harbor::feed::{Policy, Position};
use harbor_admin::feed::{self, FeedOrder};
use harbor_admin::words;
use indicatif::{HumanBytes, HumanDuration};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A reader of a quiet prefix is told its position so often.
const POSITION_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct FeedArgs {
    #[command(flatten)]
    dir: Dir,
    /// Keep the changes to keys with this prefix, from now on. "" is every key, and \xNN is a byte
    #[arg(long, value_name = "PREFIX")]
    watch: Vec<String>,
    /// Stop that
    #[arg(long, value_name = "PREFIX")]
    unwatch: Vec<String>,
    /// Keep a change for so many seconds at most [at first: a day]
    #[arg(long, value_name = "SECONDS")]
    keep_s: Option<u32>,
    /// Keep so many MiB of changes at most, in the whole cluster [at first: 256]
    #[arg(long, value_name = "MIB")]
    keep_mb: Option<u32>,
}

#[derive(clap::Args)]
pub struct ChangesArgs {
    #[command(flatten)]
    dir: Dir,
    /// It must be watched: see `harbor feed`. \xNN is a byte
    prefix: String,
    /// Go on from the position of an earlier line [default: from now on]
    #[arg(long, value_name = "POSITION")]
    after: Option<Position>,
    /// First print every key with the prefix, as of one position
    #[arg(long, conflicts_with = "after")]
    snapshot: bool,
    /// End once all that had committed at the start is printed
    #[arg(long)]
    catch_up: bool,
}

pub fn order(args: FeedArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let prefixes = |texts: &[String]| texts.iter().map(|text| words::parse_key(text)).collect();
    let order = FeedOrder {
        watch: prefixes(&args.watch),
        unwatch: prefixes(&args.unwatch),
        keep_ms: args.keep_s.map(|seconds| u64::from(seconds) * 1000),
        keep_bytes: args.keep_mb.map(|mib| u64::from(mib) << 20),
        ..FeedOrder::default()
    };
    show(describe(&cluster.block_on(feed::order(cluster.client(), &order))?))
}

fn describe(policy @ Policy { prefixes, keep_ms, keep_bytes, .. }: &Policy) -> String {
    let prefixes = prefixes.iter().map(|prefix| format!("\"{}\"", words::key(prefix)));
    let prefixes =
        Vec::from_iter(prefixes.chain(policy.has_patches().then(|| "all writes for a backup".into())))
            .join(", ");
    if prefixes.is_empty() {
        return "The feed watches nothing. `harbor feed --watch PREFIX` begins.".into();
    }
    let (span, bytes) = (HumanDuration(Duration::from_millis(*keep_ms)), HumanBytes(*keep_bytes));
    format!("The feed watches {prefixes}, and keeps {span} or {bytes} of changes.")
}

pub fn print_changes(args: ChangesArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let (client, prefix) = (cluster.client(), words::parse_key(&args.prefix));
    let dir = Arc::new(args.dir);
    let connect = move || Ok(super::open(&dir)?.client().clone());
    let mut after = args.after;
    if args.snapshot {
        after = Some(cluster.block_on(feed::snapshot(client, &prefix, show_part))?);
    }
    let mut end = None;
    if args.catch_up {
        let note_end = |_: &[u8], now| Ok(end.replace(now).is_some());
        feed::follow(connect.clone(), &prefix, None, note_end)?;
    }
    // The first line says where it begins.
    let mut told = after.map(|_| Instant::now());
    feed::follow(connect, &prefix, after, |lines, position| {
        let goes_on = end.is_none_or(|end| position < end);
        show_part(lines)?;
        if !lines.is_empty() && goes_on {
            told = Some(Instant::now());
        } else if !goes_on || told.is_none_or(|told| told.elapsed() >= POSITION_INTERVAL) {
            show(format_args!("{{\"position\":\"{position}\",\"changes\":[]}}"))?;
            told = Some(Instant::now());
        }
        Ok(goes_on)
    })
}
