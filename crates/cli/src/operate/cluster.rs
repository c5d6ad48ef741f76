//! `harbor cluster ...`: changes of membership, and the launcher's commands where it is built in.

use super::{Cluster, Dir, open};
use anyhow::Result;
use harbor::NodeId;
use harbor_admin::cluster::{Absentees, Addition, CONFIG_FILE};
use harbor_admin::words;

#[derive(clap::Args)]
pub struct ClusterArgs {
    #[command(subcommand)]
    command: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[cfg(feature = "bench")]
    #[command(flatten)]
    Launcher(harbor_bench::launcher::Command),
    /// Add members while the cluster serves
    Add(Add),
    /// Remove members, running or not, while the cluster serves
    Remove {
        #[command(flatten)]
        dir: Dir,
        /// One id, or several with commas
        #[arg(long, required = true, value_delimiter = ',')]
        node: Vec<u16>,
        #[command(flatten)]
        word: Word,
        /// Take back a removal that still waits. First stop the command that gave it
        #[arg(long, conflicts_with = "old_copies_destroyed")]
        cancel: bool,
    },
    /// Add a member in another's rack, and remove that other, running or not
    Replace {
        #[command(flatten)]
        dir: Dir,
        #[arg(long)]
        node: u16,
        /// The new member's machine, as for `harbor init`; by default, this one
        #[arg(long, required = !cfg!(feature = "bench"))]
        host: Option<String>,
        #[command(flatten)]
        word: Word,
    },
    /// Start a cluster that waits for a minority of its members, by counting their disks as lost
    WriteOff {
        #[command(flatten)]
        dir: Dir,
        /// One id, or several with commas
        #[arg(long, required = true, value_delimiter = ',')]
        node: Vec<u16>,
    },
}

#[derive(clap::Args)]
struct Add {
    #[command(flatten)]
    dir: Dir,
    /// How many processes to add on this machine
    #[cfg(feature = "bench")]
    #[arg(long, conflicts_with = "hosts")]
    nodes: Option<usize>,
    /// Other machines, as for `harbor init`
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// By default, the site and the rack with fewest nodes
    #[arg(long)]
    site: Option<u16>,
    #[arg(long, default_value_t = 0, requires = "site")]
    rack: u16,
    #[command(flatten)]
    word: Word,
}

#[derive(clap::Args)]
struct Word {
    /// Your word that no snapshot or copy of a data directory from before the change ends will ever be started. Resume
    /// copies only once the command says "Added" or "Removed" (for `replace`, both). If it is killed or suspended,
    /// your word ends at once. It is needed if those that remain of some earlier members would be a minority
    // It gains changes of any size. It is off because a minority on such copies could start a second cluster, which no
    // node can detect. Give it once they are destroyed. See journal/founding.md.
    #[arg(long)]
    old_copies_destroyed: bool,
}

pub fn run(args: ClusterArgs) -> Result<()> {
    harbor_admin::cluster::end_word_at_suspension()?;
    match args.command {
        #[cfg(feature = "bench")]
        Action::Launcher(command) => harbor_bench::launcher::run(command),
        Action::Add(args) => change_members(&args.dir, |cluster| {
            let place = args.site.map(|site| (site, args.rack));
            let how =
                Addition { place, old_copies_destroyed: args.word.old_copies_destroyed, replaces: None };
            #[cfg(feature = "bench")]
            if let Some(count) = args.nodes {
                return cluster.add_local(count, how).map(announce_added);
            }
            cluster.add(&args.hosts, how).map(announce_added)
        }),
        Action::Remove { dir, node, cancel: true, .. } => {
            let nodes = Vec::from_iter(node.into_iter().map(NodeId));
            open(&dir)?.cancel_removal(&nodes)?;
            println!("Not to be removed: {}.", words::nodes(nodes));
            Ok(())
        }
        Action::Remove { dir, node, word, .. } => change_members(&dir, |cluster| {
            remove(cluster, &Vec::from_iter(node.into_iter().map(NodeId)), &word)
        }),
        Action::Replace { dir, node, host, word } => change_members(&dir, |cluster| {
            let old = cluster.config().node(NodeId(node))?.clone();
            let how = Addition {
                place: Some((old.site, old.rack)),
                replaces: Some(old.id),
                old_copies_destroyed: word.old_copies_destroyed,
            };
            announce_added(match host {
                #[cfg(feature = "bench")]
                None => cluster.add_local(1, how)?,
                host => cluster.add(host.as_slice(), how)?,
            });
            remove(cluster, &[old.id], &word)
        }),
        Action::WriteOff { dir, node } => {
            open(&dir)?.write_off(&Vec::from_iter(node.into_iter().map(NodeId))).map(announce_start)
        }
    }
}

fn announce_start(Absentees { members, removed }: Absentees) {
    println!("The cluster serves.");
    if !members.is_empty() {
        println!(
            "Start the missing nodes again, or see `harbor status` for how to do without them: {}.",
            words::nodes(members)
        );
    }
    if !removed.is_empty() {
        println!(
            "It has removed {}. Erase their disks, and take them out of the file with `harbor cluster remove`. \
             Their machines can come back as new nodes, by `harbor cluster add`.",
            words::nodes(removed)
        );
    }
}

fn announce_added(nodes: Vec<NodeId>) {
    if !nodes.is_empty() {
        println!("Added {}.", words::nodes(nodes));
    }
}

fn remove(cluster: &mut Cluster, nodes: &[NodeId], word: &Word) -> Result<()> {
    cluster.remove(nodes, word.old_copies_destroyed)?;
    println!(
        "Removed {}. Stop a removed node for good, and then erase its data and its cluster file.",
        words::nodes(nodes.to_vec())
    );
    Ok(())
}

fn change_members(dir: &Dir, change: impl FnOnce(&mut Cluster) -> Result<()>) -> Result<()> {
    let mut cluster = open(dir)?;
    change(&mut cluster)?;
    if !cluster.config().nodes.iter().all(harbor_admin::cluster::addresses::is_local) {
        println!("Now copy {CONFIG_FILE} to every host: a node that loses its disk relies on it.");
    }
    Ok(())
}
