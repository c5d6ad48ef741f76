//! `harbor save-tables` and `harbor salvage`

use super::{Dir, show, table};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use harbor::backup::{Doubt, Gap, Salvage, SourcePosition, Unplaced};
use harbor::{Config, NodeId};
use harbor_admin::backup;
use harbor_admin::cluster::raise_file_limit;
use harbor_admin::words::{self, count};
use indicatif::HumanBytes;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

/// Of gaps, and of collections.
const MOST_LISTED: usize = 50;

#[derive(clap::Args)]
pub struct SaveTablesArgs {
    /// A new or empty folder. It gets a file for each node that has tables
    folder: PathBuf,
    #[command(flatten)]
    dir: Dir,
}

#[derive(clap::Args)]
pub struct SalvageArgs {
    /// The data directories of stopped nodes and their stores, or copies of them, and the files of `harbor save-tables`
    #[arg(required = true, value_name = "PATH")]
    sources: Vec<PathBuf>,
    /// The old cluster's file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The backup to write, for `harbor restore` into a new cluster. It must not exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Write it even if acknowledged writes are missing, or may be
    // It gains a backup, which is nothing to measure. It is off so that nobody takes part of the data for all of it.
    // Give it once no more disks can be found. See journal/salvage.md.
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn save_tables(SaveTablesArgs { folder, dir }: SaveTablesArgs) -> Result<()> {
    let cluster = super::open(&dir)?;
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder).and_then(|()| folder.read_dir());
    let is_empty = made.with_context(|| format!("cannot use {}", folder.display()))?.next().is_none();
    ensure!(
        is_empty,
        "{} is not empty, and what it holds may be the only copy; name a new folder",
        folder.display()
    );
    let (client, folder) = (cluster.client(), &folder);
    let save = |node: NodeId| async move {
        (node, backup::save_tables(client, node, &folder.join(format!("node-{node}.tables"))).await)
    };
    let nodes = client.nodes();
    let answers: Vec<_> =
        cluster.block_on(stream::iter(nodes.clone()).map(save).buffered(nodes.len()).collect());

    let (mut saved, mut silent) = (0, Vec::new());
    for (node, answer) in answers {
        match answer {
            Ok(0) => {}
            Ok(bytes) => {
                saved += 1;
                show(format!("Saved the tables of node {node} ({}).", HumanBytes(bytes)))?;
            }
            // A failure of this machine must not pass for a node that is dead.
            Err(error) if error.is::<harbor::Error>() => {
                return Err(error
                    .context(format!("the tables of node {node} were not saved; leave the nodes running")));
            }
            Err(error) => silent.push((node, error)),
        }
    }
    if let Some((_, error)) = silent.first() {
        let nodes = words::nodes(silent.iter().map(|(node, _)| *node));
        show(format!(
            "No answer from {nodes} ({error}). If one of them still runs, its tables are not saved."
        ))?;
    }
    ensure!(
        saved > 0,
        "no node that answers has any tables, so only the disks are left for `harbor salvage`"
    );
    show(format!("Give the files in {} to `harbor salvage`, with every disk that is left.", folder.display()))
}

pub fn run(args: SalvageArgs) -> Result<()> {
    ensure!(!args.out.exists(), "{} exists, and is not replaced; choose another name", args.out.display());
    raise_file_limit();
    let config = Config::load(&args.config)?;
    let salvage = harbor::salvage(&config, &args.sources)?;
    show(sources(&salvage))?;
    let lines = Vec::from_iter(verdict(&salvage).into_iter().chain(missing_stores(&salvage, &config)));
    show(format!("\n{}", lines.join("\n")))?;
    ensure!(
        salvage.is_complete() || args.accept_data_loss,
        "nothing was written. Add any disk, store or file of tables that is left, or run it again with --accept-data-loss"
    );
    let contents = salvage.save(&args.out, args.accept_data_loss)?;
    show(format!(
        "\nSaved {} to {}. Make a new cluster with `harbor init`, and load it with `harbor restore`.",
        super::backup::describe(contents),
        args.out.display()
    ))
}

fn sources(salvage: &Salvage) -> String {
    let row = |path: &Path, node: String, standing: &SourcePosition| {
        let note = match standing {
            SourcePosition { is_apart: true, .. } => "apart",
            SourcePosition { is_too_old: true, .. } => "too old to place",
            SourcePosition { lacks_store: true, .. } => "lacks its store",
            SourcePosition { was_emptied: true, .. } => "was emptied",
            _ => "",
        };
        let epochs = standing.epochs.map_or("none".to_owned(), |(first, last)| format!("{first} to {last}"));
        [path.display().to_string(), node, standing.view.to_string(), epochs, note.to_owned()]
    };
    let disks = salvage.directories.iter().zip(&salvage.findings.disks);
    let disks = disks.map(|((path, node), standing)| row(path, node.to_string(), standing));
    let tables = salvage.table_files.iter().zip(&salvage.findings.tables);
    let tables = tables.map(|(path, standing)| row(path, String::new(), standing));
    let stores = salvage.stores.iter().zip(&salvage.findings.stores);
    let stores = stores.map(|(path, standing)| row(path, "store".into(), standing));
    let empty = salvage.empty.iter();
    let empty = empty.map(|path| [&path.display().to_string(), "", "", "none", "empty"].map(str::to_owned));
    table(["SOURCE", ">NODE", ">VIEW", "EPOCHS", ""], disks.chain(stores).chain(tables).chain(empty))
}

/// A line for each path that the cluster file names.
fn missing_stores(salvage: &Salvage, config: &Config) -> impl Iterator<Item = String> {
    let mut lacking = BTreeMap::<Option<&Path>, BTreeSet<NodeId>>::new();
    let disks = salvage.directories.iter().zip(&salvage.findings.disks);
    for (&(_, node), _) in disks.filter(|(_, position)| position.lacks_store) {
        lacking
            .entry(config.node(node).ok().and_then(|node| node.store.as_deref()))
            .or_default()
            .insert(node);
    }
    listed(lacking.into_iter().map(|(store, nodes)| {
        format!(
            "The log of {} is partly in a store that was not given, or no longer has it. Look for {} on that disk, and \
             give it as a further source.",
            words::nodes(nodes),
            store.map_or("the directory that `store` once named".into(), |path| path.display().to_string())
        )
    }))
}

/// What the operator gets.
fn verdict(salvage: &Salvage) -> Vec<String> {
    let findings = &salvage.findings;
    let last = findings.last_epoch;
    let mut lines = Vec::new();
    if salvage.is_complete() {
        lines.push(format!(
            "Complete: every acknowledged write, through epoch {last}, unless the disks of half the members or more are older copies, or damaged. \
             What the cluster itself lost earlier, by a start from old copies or a forced start, may not show."
        ));
    } else if salvage.is_one_state() {
        lines.push(format!(
            "No gap: this is the whole state as of epoch {last}. But acknowledged writes may be missing:"
        ));
    } else {
        lines.push(format!(
            "Writes are lost. Each key has the newest value that is left of it, through epoch {last}. So a key may be \
             missing, old, or back after its deletion, and keys that were written together may disagree."
        ));
    }
    lines.extend(listed(findings.gaps.iter().map(gap)));
    let lacks = |key: &Vec<u8>| {
        format!(
            "The collection {} was damaged, and is rebuilt from the items that are left.",
            words::key(key)
        )
    };
    lines.extend(listed(salvage.damaged_collections.iter().map(lacks)));
    let unplaced = |Unplaced { list, key, items, .. }: &Unplaced| {
        format!(
            "The new key {} has {} of {} for which there is no sure place. Some may have been removed from it, or be \
             in it as well. Look through them, and then delete that key.",
            words::key(key),
            count(*items, "item"),
            words::key(list)
        )
    };
    lines.extend(listed(salvage.unplaced.iter().map(unplaced)));
    let keyless = |&entries: &usize| {
        let left = count(entries, "stored item");
        format!("A collection whose key is lost, or that was deleted, is left out, with {left}.")
    };
    lines.extend(listed(salvage.keyless_collections.iter().map(keyless)));
    let doubtful = |key: &Vec<u8>| {
        format!(
            "The collection {} may have grown in a gap, and lost items since, so it is set aside. To put it back, \
             take lost+found/doubtful/ off the front of its new key, with RENAMENX.",
            words::key(key)
        )
    };
    lines.extend(listed(salvage.doubtful_collections.iter().map(doubtful)));
    lines.extend(findings.doubts.iter().map(|it| format!("- {}", doubt(it))));
    if salvage.bad_objects > 0 {
        let objects = count(salvage.bad_objects, "object");
        lines.push(format!(
            "- {objects} held what Harbor did not write. No client could read that, and it is left out."
        ));
    }
    if salvage.restore_may_have_ended {
        lines.push("- A restore was under way before a gap. If you know that it did not end, this has only part of its backup.".into());
    } else if salvage.was_restoring {
        lines.push("- A restore had not ended, so this has only part of its backup. Restore that file, if you have it.".into());
    }
    lines
}

fn listed(lines: impl ExactSizeIterator<Item = String>) -> impl Iterator<Item = String> {
    let more = lines.len().saturating_sub(MOST_LISTED);
    let lines = lines.take(MOST_LISTED).chain((more > 0).then(|| format!("And {more} more like that.")));
    lines.map(|line| format!("- {line}"))
}

fn gap(&Gap { first, last, shards: (lost, shards), .. }: &Gap) -> String {
    let keys = if lost == shards {
        "all keys".to_owned()
    } else {
        format!("the keys of {} in {shards}", count(lost, "shard"))
    };
    format!("Gap: epochs {first} to {last} are lost, for {keys}.")
}

fn doubt(doubt: &Doubt) -> String {
    match doubt {
        Doubt::MissingDisks { nodes, is_minority } => {
            let effect = match is_minority {
                true => "That hides a write only if one of the others is an older copy, or damaged.",
                false => "The newest writes may have been only there.",
            };
            format!(
                "The disk is missing, or was emptied, of {}. {effect}",
                words::nodes(nodes.iter().copied())
            )
        }
        Doubt::OldDisks => {
            "Half the disks or more are behind or damaged, so they may have lost the newest writes.".into()
        }
        Doubt::OtherBranch => {
            "The sources marked `apart` or `too old to place` may hold writes that this history lacks, as after old copies were started in \
             their place. To see what they hold, salvage them by themselves."
                .into()
        }
        Doubt::Forced => {
            "An older release forced this cluster to start. What it lost then is not here, so keys that were written together before it may disagree.".into()
        }
    }
}
