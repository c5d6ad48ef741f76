//! `harbor cluster up`, `start`, `down` and `fault`.

use super::{LocalCluster, preflight};
use anyhow::{Context, Result, bail, ensure};
use harbor::NodeId;
use harbor::config::{Network, RoundTrips};
use harbor::internal::Fault;
use harbor_admin::cluster::{CONFIG_FILE, Dir, StoreFlags, page_address, ports};
use harbor_admin::progress;
use harbor_admin::words::{self, count};
use harbor_workload::{Action, Target, Topology};
use std::time::{Duration, Instant};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a test cluster on this machine, or bring a stopped one back with its data
    Up(Up),
    /// Restart one stopped node, at its old addresses, on whatever its data directory holds
    Start {
        #[command(flatten)]
        dir: Dir,
        #[arg(long)]
        node: u16,
    },
    /// Stop all nodes on this machine, and keep their data
    Down {
        #[command(flatten)]
        dir: Dir,
        /// Let other clusters have its ports, as before deleting its directory
        #[arg(long)]
        release_ports: bool,
    },
    /// Do something bad to a test cluster, or heal it
    Fault(FaultArgs),
}

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    dir: Dir,
    /// How many processes. May be left out for a cluster that exists
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    racks_per_site: u16,
    /// Round trips to inject: within a rack, between racks, and between sites
    #[arg(long, value_name = "RACK,SITE,WIDE", value_parser = parse_round_trips)]
    rtt_ms: Option<RoundTrips>,
    /// The nodes that should hold the roles, such as hub and root, while they are up
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    prefer_roles: Vec<u16>,
    #[command(flatten)]
    stores: StoreFlags,
    /// How long to wait for the nodes to serve
    #[arg(long, default_value_t = 60)]
    wait_s: u64,
}

#[derive(clap::Args)]
pub struct FaultArgs {
    #[command(flatten)]
    dir: Dir,
    /// kill, wipe, rewind (to the disk of the cluster's first second), wipe-store (which kills all its members),
    /// stop, pause, isolate or slow; or heal, which ends the last three
    action: String,
    /// nodes:A-B (B left out), rack:N, site:N, random:COUNT, minority, all, holder:OBJECT, busiest:COUNT
    /// or role:NAME
    target: Option<Target>,
    /// Makes `isolate` a partial partition: the targets lose their links to these nodes only
    #[arg(long, value_name = "TARGET")]
    from: Option<Target>,
    /// What `slow` adds to each link
    #[arg(long, default_value = "50", value_parser = |text: &str| parse_span(text, 1e-3))]
    delay_ms: Duration,
    /// Wait this long, and then restart, resume or heal the targets
    #[arg(long, value_parser = |text: &str| parse_span(text, 1.0))]
    for_s: Option<Duration>,
    /// For the targets that are drawn at random
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(args) => up(args),
        Command::Start { dir, node } => start(&LocalCluster::open(&dir.path)?, NodeId(node)),
        Command::Down { dir, release_ports } => down(&LocalCluster::open(&dir.path)?, release_ports),
        Command::Fault(args) => fault(args),
    }
}

fn up(args: Up) -> Result<()> {
    let is_new = !args.dir.path.join(CONFIG_FILE).exists();
    let cluster = if is_new { create(&args)? } else { reopen(&args)? };
    let nodes = cluster.local_nodes();
    let bar = progress::bar("starting nodes", nodes.len() as u64);
    let started = cluster.start(nodes).and_then(|()| {
        cluster.wait_until_serving(Duration::from_secs(args.wait_s), |ready| bar.set_position(ready as u64))
    });
    drop(bar);
    let removed = match started {
        Ok(removed) => removed,
        Err(error) if is_new => return cluster.down().and(Err(error)),
        // They may only be slow, and any remedy needs them.
        Err(error) => bail!("{error:#}\nThe other nodes keep running; `harbor cluster down` stops them."),
    };
    if is_new {
        cluster.save_disks(nodes)?;
    }

    let first = cluster.config().nodes.iter().find(|node| !removed.contains(&node.id));
    let first = first.context("the cluster has removed every node of its file")?;
    println!("Serving: {} in {}", count(nodes.len() - removed.len(), "node"), cluster.dir().display());
    println!(
        "  Redis protocol  {}  (`harbor status --nodes` lists the others)",
        first.resp.as_deref().unwrap_or("-")
    );
    println!("  Web page        {}", page_address(cluster.config(), first));
    if !removed.is_empty() {
        println!("It has removed {}. `harbor cluster remove` mends the file.", words::nodes(removed));
    }
    Ok(())
}

fn create(args: &Up) -> Result<LocalCluster> {
    let nodes = args
        .nodes
        .context("there is no cluster in that directory yet; say how many --nodes it is to have")?;
    let topology = Topology {
        nodes: nodes.into(),
        sites: args.sites.into(),
        racks_per_site: args.racks_per_site.into(),
    };
    ensure!(
        args.prefer_roles.iter().all(|&id| usize::from(id) < topology.nodes),
        "--prefer-roles names a node that there is not"
    );
    LocalCluster::create(&args.dir.path, topology, None, |config| {
        config.nodes.iter_mut().for_each(|node| node.prefer_roles = args.prefer_roles.contains(&node.id.0));
        args.stores.apply(config);
        config.network = args.rtt_ms.map(|rtt_ms| Network { rtt_ms, jitter: 0.0 });
        Ok(config.make_operator_key(&args.dir.path)?)
    })
}

fn reopen(args: &Up) -> Result<LocalCluster> {
    let cluster = LocalCluster::open(&args.dir.path)?;
    let size = cluster.config().nodes.len();
    ensure!(
        args.prefer_roles.is_empty(),
        "--prefer-roles is for a new cluster; set `prefer_roles` in this one's {CONFIG_FILE}"
    );
    ensure!(
        args.stores.wanted().is_none_or(|wanted| cluster
            .config()
            .nodes
            .iter()
            .all(|node| node.store.is_some() == wanted)),
        "--stores and --no-stores are for a new cluster; see \"Moving to stores\" in the runbook for this one"
    );
    ensure!(
        cluster.local_nodes().len() == size,
        "this cluster's nodes are on other machines; start them there"
    );
    ensure!(
        args.nodes.is_none_or(|nodes| usize::from(nodes) == size),
        "{} holds a cluster of {}. Leave out --nodes to bring it back, and then use `harbor cluster add` or `remove`",
        cluster.dir().display(),
        count(size, "node")
    );
    preflight::check(cluster.dir(), size, size)?;
    cluster.heal()?;
    Ok(cluster)
}

fn down(cluster: &LocalCluster, release_ports: bool) -> Result<()> {
    ensure!(!cluster.local_nodes().is_empty(), "this cluster's nodes are on other machines; stop them there");
    cluster.down()?;
    if release_ports {
        ports::release(cluster.dir());
    }
    let left = cluster.started_by_hand(cluster.local_nodes());
    ensure!(
        left.is_empty(),
        "this stops only nodes that `harbor cluster up` or `start` has started; stop {} by hand",
        words::nodes(left)
    );
    Ok(())
}

fn start(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    cluster.config().node(node)?;
    ensure!(cluster.local_nodes().contains(&node), "node {node} is on another machine; start it there");
    // Whoever has just signalled it need not wait for it to go.
    if let Some(old) =
        cluster.process(node).filter(|old| !old.exits_by(Instant::now() + Duration::from_secs(5)))
    {
        bail!(
            "node {node} is still there, as process {}{}",
            old.pid(),
            if old.is_paused() { ", paused" } else { "" }
        );
    }
    cluster.start(&[node])?;
    let pid = cluster.pid(node);
    cluster.wait_for(
        &[node],
        |report| Some(report.pid) == pid,
        Duration::from_secs(30),
        |nodes| cluster.check_running(nodes),
    )
}

fn fault(args: FaultArgs) -> Result<()> {
    let cluster = LocalCluster::open(&args.dir.path)?;
    ensure!(
        cluster.config().test_cluster,
        "only a test cluster, such as `harbor cluster up` makes, obeys faults"
    );
    if args.action == "heal" {
        ensure!(args.target.is_none(), "`heal` takes no target: it ends all faults");
        return cluster.heal();
    }
    let action: Action = args.action.parse().map_err(|problem| anyhow::anyhow!("{problem}, heal"))?;
    let target = args.target.context("say which nodes, such as nodes:0-2 or role:hub")?;
    let seed = args.seed.unwrap_or_else(|| fastrand::u64(..));
    let nodes = cluster.resolve(&target, seed)?;
    let nodes = if action == Action::WipeStore { cluster.with_sharers(&nodes)? } else { nodes };
    cluster.check_launched(&nodes)?;
    if let Some(from) = args.from {
        ensure!(action == Action::Isolate, "only `isolate` takes --from");
        return sever(&cluster, nodes, cluster.resolve(&from, seed.wrapping_add(1))?, args.for_s);
    }
    match action {
        Action::Stop => cluster.stop_and_wait(&nodes)?,
        _ => cluster.apply_fault(action, &nodes, args.delay_ms)?,
    }
    println!("{}: {}", action.name(), words::nodes(nodes.clone()));
    if let Some(span) = args.for_s {
        std::thread::sleep(span);
        match action {
            Action::Stop => cluster.start(&nodes)?,
            _ => cluster.undo(action, &nodes, args.delay_ms)?,
        }
    }
    Ok(())
}

fn sever(
    cluster: &LocalCluster,
    nodes: Vec<NodeId>,
    from: Vec<NodeId>,
    span: Option<Duration>,
) -> Result<()> {
    let done = format!("isolate: {}, from {}", words::nodes(nodes.clone()), words::nodes(from.clone()));
    let fault = Fault::Sever { nodes, from };
    cluster.inject(&fault)?;
    println!("{done}");
    span.map_or(Ok(()), |span| {
        std::thread::sleep(span);
        cluster.lift(&fault)
    })
}

fn parse_round_trips(text: &str) -> Result<RoundTrips, &'static str> {
    match text.split(',').map(|ms| ms.trim().parse().ok()).collect::<Vec<_>>()[..] {
        [Some(rack), Some(site), Some(wide)] => Ok(RoundTrips { rack, site, wide }),
        _ => Err("give three numbers, such as 0.2,0.5,4"),
    }
}

fn parse_span(text: &str, unit_s: f64) -> Result<Duration, &'static str> {
    let span = text.parse().ok().and_then(|units: f64| Duration::try_from_secs_f64(units * unit_s).ok());
    span.ok_or("give a number that is not negative")
}
