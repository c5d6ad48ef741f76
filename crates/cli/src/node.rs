//! `harbor node`: the library's node, with ports for guests, for Redis and for HTTP.
//!
//! A thousand of these may share a machine. Beyond the library's threads, an idle one has one for each port, and one
//! for its log.

use anyhow::{Context, Result, ensure};
use harbor::{Config, Harbor, NodeConfig, NodeId, QueuedStderr};
use harbor_admin::cluster::{self, CONFIG_FILE, addresses};
use harbor_admin::server::Endpoint;
use harbor_redis::Server;
use rustix::process::{Pid, Signal};
use std::io::IsTerminal;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::{fs, thread};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;

const DEFAULT_RESP: &str = "127.0.0.1:6379";
const DEFAULT_GUEST: &str = "127.0.0.1:8379";
const DEFAULT_METRICS: &str = "127.0.0.1:9379";

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The cluster file, as `harbor init` writes it. Without one: a durable one-node cluster on loopback
    #[arg(long, value_name = "FILE", requires = "id")]
    config: Option<PathBuf>,
    /// Which of the file's nodes this is
    #[arg(long, requires = "config")]
    id: Option<u16>,
    /// Where the one-node cluster keeps its file and its data
    #[arg(long, default_value = cluster::DEFAULT_DIR, conflicts_with = "config")]
    dir: PathBuf,
    /// Where the one-node cluster serves the Redis protocol [at first: 127.0.0.1:6379]
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "config")]
    resp: Option<String>,
    /// Where the one-node cluster takes guests [at first: 127.0.0.1:8379, or with --resp any free port]
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "config")]
    guest: Option<String>,
    /// Where the one-node cluster serves metrics and its web page [at first: 127.0.0.1:9379]
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "config")]
    metrics: Option<String>,
    /// Give this node roles before those that do not say so, as `prefer_roles` in the cluster file does
    // For the larger of unequal machines. `NodeConfig::prefer_roles` has the gain, and why it is off; so has
    // journal/preferred-nodes.md.
    #[arg(long, requires = "config")]
    prefer_roles: bool,
    /// Listen beyond loopback even without TLS and passwords
    // Only for a trusted network. `Config::insecure` has the gain, and why it is off; so has journal/tls.md.
    #[arg(long)]
    insecure: bool,
    /// Logs go to stderr: as text on a terminal, and otherwise as one JSON object a line
    #[arg(long, value_name = "LEVEL", default_value = "info", env = "HARBOR_LOG")]
    log: LevelFilter,
    /// Die when this process, the node's parent, does.
    #[arg(long, value_name = "PID", hide = true)]
    die_with: Option<i32>,
}

pub fn run(args: NodeArgs) -> Result<()> {
    if let Some(parent) = args.die_with {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            rustix::process::getppid() == Pid::from_raw(parent),
            "the process that started this node is gone"
        );
    }
    start_logging(args.log);
    cluster::raise_file_limit();

    let (file, folder_lock) = match &args.config {
        Some(file) => (std::path::absolute(file)?, None),
        None => prepare_one_node(&args).map(|(file, lock)| (file, Some(lock)))?,
    };
    let mut config = Config::load(&file)?;
    take_addresses(&args, &mut config.nodes[0]);
    config.insecure |= args.insecure;
    let me = config.node(NodeId(args.id.unwrap_or(0)))?.clone();
    if args.prefer_roles {
        config.prefer_roles_on(&[me.id])?;
    }

    #[cfg(feature = "bench")]
    if config.test_guests.contains(&me.id) {
        let guest = harbor_bench::start_test_guest(&config, me.id)?;
        start_admin_thread(&guest, listen(&me.metrics, "metrics")?, &file, None)?;
        return Ok(guest.wait()?);
    }

    // First the library, which decides whether these addresses may be opened at all.
    let harbor = Harbor::start_without_http(config, me.id)?;
    crate::profile::follow_roles(&harbor);
    let (resp, metrics) = (listen(&me.resp, "resp")?, listen(&me.metrics, "metrics")?);
    if let Some(_lock) = folder_lock {
        save_addresses(&args, &file)?;
    }
    let redis = resp.map(|listener| harbor_redis::serve_on(&harbor, listener)).transpose()?;
    harbor.serve_guests(Some(file.clone()))?;
    start_admin_thread(&harbor, metrics, &file, redis.as_ref())?;
    announce(&harbor, &me);

    harbor.wait()?;
    drop(redis);
    tracing::info!("stopped");
    Ok(())
}

fn start_logging(level: LevelFilter) {
    QueuedStderr::take_panics();
    // The subscriber would report its own errors straight to stderr.
    let logs = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(|| QueuedStderr)
        .log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        logs.with_target(false).init();
    } else {
        logs.json().flatten_event(true).init();
    }
}

/// Makes the one-node cluster if there is none. Returns its file, and the lock on its folder.
fn prepare_one_node(args: &NodeArgs) -> Result<(PathBuf, fs::File)> {
    // A first start that cannot listen should leave nothing behind.
    if !args.dir.exists() {
        try_ports(&with_first_addresses(args, NodeConfig::new(NodeId(0), "")))?;
    }
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
    let dir = args.dir.canonicalize()?;
    let (lock, file) = (cluster::lock(&dir)?, dir.join(CONFIG_FILE));
    if !cluster::has_file(&dir)? {
        // It gets a `peer` address too, so that the cluster can grow.
        let node = with_first_addresses(args, addresses::on_free_ports(&dir, &[NodeId(0)])?.remove(0));
        let mut config = Config::new(vec![node.clone()]);
        config.validate()?;
        let mut placed = config.clone();
        (placed.nodes[0].data_dir, placed.insecure) = (dir.join(&node.data_dir), args.insecure);
        placed.check_exposure(&node)?;
        try_ports(&node)?;
        config.make_operator_key(&dir)?;
        // Before the file is saved: whenever that exists, the cluster may have grown.
        Harbor::found(&placed, NodeId(0))?;
        config.save(&file)?;
    }
    Ok((file, lock))
}

fn with_first_addresses(args: &NodeArgs, mut node: NodeConfig) -> NodeConfig {
    (node.resp, node.metrics) = (Some(DEFAULT_RESP.into()), Some(DEFAULT_METRICS.into()));
    // Whoever moves the Redis port may have another node on the usual ones.
    if args.resp.is_none() {
        node.guest = Some(DEFAULT_GUEST.into());
    }
    take_addresses(args, &mut node);
    node
}

fn take_addresses(args: &NodeArgs, node: &mut NodeConfig) {
    node.resp = args.resp.clone().or(node.resp.take());
    node.guest = args.guest.clone().or(node.guest.take());
    node.metrics = args.metrics.clone().or(node.metrics.take());
}

/// Other commands find the node through the file, so it must show the addresses of the process that has the data directory.
fn save_addresses(args: &NodeArgs, file: &Path) -> Result<()> {
    let mut config: Config = fs::read_to_string(file)?.parse()?;
    let saved = config.nodes[0].clone();
    take_addresses(args, &mut config.nodes[0]);
    if config.nodes[0] != saved {
        listen(&args.guest, "guest")?;
        config.save(file)?;
    }
    Ok(())
}

fn try_ports(node: &NodeConfig) -> Result<[Option<TcpListener>; 3]> {
    Ok([listen(&node.resp, "resp")?, listen(&node.guest, "guest")?, listen(&node.metrics, "metrics")?])
}

fn listen(address: &Option<String>, key: &str) -> Result<Option<TcpListener>> {
    let bind = |address: &String| {
        harbor::listen(address).with_context(|| {
            format!(
                "cannot listen on {address}; free it, or choose another with --{key} or in the cluster file"
            )
        })
    };
    address.as_ref().map(bind).transpose()
}

/// One thread for the HTTP port and for signals. Both are in place when this returns.
fn start_admin_thread(
    harbor: &Harbor,
    listener: Option<TcpListener>,
    config_file: &Path,
    redis: Option<&Server>,
) -> Result<()> {
    let endpoint = Endpoint::new(harbor.clone(), Some(config_file.to_owned()))?.with_build(crate::BUILD);
    #[cfg(feature = "bench")]
    let endpoint = if harbor.config().test_cluster {
        harbor_bench::add_test_hooks(endpoint, harbor, config_file)?
    } else {
        endpoint
    };
    let runtime = harbor_admin::runtime()?;
    if let Some(listener) = listener {
        runtime.spawn(async {
            let Err(error) = endpoint.serve(listener).await;
            tracing::error!(%error, "the HTTP port has failed");
        });
    }
    let _inside = runtime.enter();
    let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    let stopper = stop_on_signal(harbor.clone(), redis.map(Server::hurrier), signals);
    thread::Builder::new().name("admin".into()).spawn(move || runtime.block_on(stopper))?;
    Ok(())
}

/// The first signal asks for a graceful end. A second does not wait for that, which is safe too.
async fn stop_on_signal(
    harbor: Harbor,
    hurry_redis: Option<impl Fn()>,
    [mut terminate, mut interrupt]: [tokio::signal::unix::Signal; 2],
) {
    let mut next_signal = async || {
        futures_util::future::select(Box::pin(terminate.recv()), Box::pin(interrupt.recv())).await;
    };
    next_signal().await;
    tracing::info!("shutting down: finishing open transactions, and handing over roles");
    let leaving = harbor.clone();
    let leave = move || leaving.shutdown().inspect_err(|error| tracing::warn!("{error}"));
    if let Err(error) = thread::Builder::new().spawn(leave) {
        tracing::warn!(%error, "there is no thread for that, so the node stops at once");
        return harbor.halt();
    }
    next_signal().await;
    hurry_redis.inspect(|hurry| hurry());
    harbor.halt();
}

fn announce(harbor: &Harbor, me: &NodeConfig) {
    tracing::info!(
        version = crate::BUILD,
        cluster = %harbor.config().cluster,
        node = me.id.0,
        data_dir = %me.data_dir.display(),
        redis = me.resp,
        guests = me.guest,
        page = cluster::page_address(harbor.config(), me),
        "started"
    );
}
