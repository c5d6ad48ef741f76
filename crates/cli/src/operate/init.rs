//! `harbor init`: all that a cluster on real machines needs before its first start.

use anyhow::{Context, Result, ensure};
use harbor::config::{OPERATOR_KEY_FILE, Role, Tls, User};
use harbor::{Config, NodeConfig, NodeId};
use harbor_admin::cluster::addresses::{check_addresses, node_on};
use harbor_admin::cluster::{self, CONFIG_FILE, StoreFlags};
use harbor_admin::words::count;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

const USERS: [(&str, Role); 3] =
    [("admin", Role::Admin), ("app", Role::ReadWrite), ("viewer", Role::ReadOnly)];

#[derive(clap::Args)]
pub struct InitArgs {
    /// A new directory for the cluster file, the certificates and the passwords
    #[arg(long)]
    dir: PathBuf,
    /// A name or address for each node, in order. A node uses the ports 6379 (Redis), 7379 (other nodes), 8379 (guests)
    /// and 9379 (HTTP); or, given as HOST:PORT, that port and the next two, and none for guests
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// The hosts are divided evenly, in order, among sites and then among racks
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    racks_per_site: u16,
    /// The nodes that should hold the roles, such as hub and root, while they are up
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    prefer_roles: Vec<u16>,
    /// On each host, the directory under which its node keeps its data
    #[arg(long, default_value = "/var/lib/harbor")]
    data_dir: PathBuf,
    #[command(flatten)]
    stores: StoreFlags,
}

pub fn run(args: InitArgs) -> Result<()> {
    let mut config = Config::new(place_nodes(&args)?);
    config.prefer_roles_on(&Vec::from_iter(args.prefer_roles.iter().copied().map(NodeId)))?;
    config.name_stores();
    args.stores.apply(&mut config);
    config.validate()?;
    DirBuilder::new().recursive(true).mode(0o700).create(&args.dir).context("cannot create the directory")?;
    let (_lock, file) = (cluster::lock(&args.dir)?, args.dir.join(CONFIG_FILE));
    ensure!(
        !cluster::has_file(&args.dir)?,
        "{} exists, and new secrets would lock its nodes out; use a new directory",
        file.display()
    );
    let old_keys = args.dir.join("tls");
    ensure!(
        !old_keys.exists() || old_keys.read_dir().is_ok_and(|mut files| files.next().is_none()),
        "{} exists, and a new cluster must not have another's keys; use a new directory",
        old_keys.display()
    );

    let passwords = args.dir.join("passwords");
    let mut list = File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&passwords)
        .with_context(|| format!("cannot create {}", passwords.display()))?;
    for (name, role) in USERS {
        let password = User::random_password();
        writeln!(list, "{name} {password}")?;
        config.users.push(User::new(name, &password, role));
    }
    list.sync_all()?;

    // Relative paths, so that the directory can be copied to any place on any host.
    let dir = args.dir.canonicalize()?;
    let tls = harbor::tls::generate(&config, &dir.join("tls"))?;
    let [ca, cert, key] =
        [tls.ca, tls.cert, tls.key].map(|path| path.strip_prefix(&dir).unwrap_or(&path).to_owned());
    config.tls = Some(Tls { ca, cert, key, clients: true });
    config.make_operator_key(&dir)?;
    config.save(&file)?;

    println!("Made a cluster of {} in {}:", count(config.nodes.len(), "node"), args.dir.display());
    println!("  {CONFIG_FILE}  for every host. It is secret");
    println!("  {OPERATOR_KEY_FILE}  for no host. Commands that change or back up the cluster need it");
    println!(
        "  tls/          ca.pem for every host and client; node-I.* for host I alone; ca.key for nobody"
    );
    println!("  passwords     of the users admin, app and viewer. No host needs it");
    println!("On host I, run once: harbor found --config {CONFIG_FILE} --id I");
    println!("Then, at each start: harbor node --config {CONFIG_FILE} --id I");
    Ok(())
}

fn place_nodes(args: &InitArgs) -> Result<Vec<NodeConfig>> {
    let (sites, racks_per_site) = (usize::from(args.sites), usize::from(args.racks_per_site));
    let share_of = |index: usize, shares: usize| index * shares / args.hosts.len();
    let place = |(index, host): (usize, &String)| {
        let node = node_on(host, NodeId(index.try_into()?), &args.data_dir.join("node"))?;
        let (site, rack) = (
            share_of(index, sites) as u16,
            (share_of(index, sites * racks_per_site) % racks_per_site) as u16,
        );
        Ok(NodeConfig { site, rack, ..node })
    };
    let nodes: Vec<NodeConfig> = args.hosts.iter().enumerate().map(place).collect::<Result<_>>()?;
    check_addresses(&nodes)?;
    Ok(nodes)
}
