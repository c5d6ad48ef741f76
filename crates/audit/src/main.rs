//! The audit's command line. `scripts/audit.sh` builds and runs the long one.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{env, io, process};

use anyhow::Result;
use clap::{Args, Parser, ValueEnum};
use harbor_audit::{Clients, Episode, Login, Plan, Server, audit, observe};

/// Checks Harbor's promises from outside. Exits with an error if one is broken.
#[derive(Parser)]
enum Cli {
    /// Start local clusters, one after another, and harm each under load
    Local(Local),
    /// Load a running cluster while you harm it; mend it, and close the input (Ctrl-D) for the verdict
    Remote(Remote),
}

#[derive(Args)]
struct Local {
    /// A cluster for each of these sizes
    #[arg(long, value_delimiter = ',', default_value = "3,4,5,9,24,60", value_parser = clap::value_parser!(u16).range(3..))]
    nodes: Vec<u16>,
    /// By default a fresh one, which is printed
    #[arg(long)]
    seed: Option<u64>,
    /// What to do to each cluster; by default, every kind once and the short ones thrice, in random order
    /// but for the partial partitions, which come last, and `crawl`, `stand-in`, `lull`, `rolling` and the hard ones, which are left out
    #[arg(long, value_delimiter = ',')]
    episodes: Vec<Episode>,
    /// Instead, each of the hard episodes once, in random order: the faults behind the known bugs
    #[arg(long, conflicts_with = "episodes")]
    hard: bool,
    #[command(flatten)]
    clients: Clients,
    /// A running node must answer within this: the published 8 s, and some slack
    #[arg(long, default_value_t = 12)]
    answer_within_s: u64,
    /// Give busy cells a tick of this length, as on a crowded machine. It takes some 5 clients for each node
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    tick_ms: Option<u16>,
    /// Give the nodes of each rack a store, as on a crowded machine. The default episodes then end with `lost-stores`
    #[arg(long)]
    stores: bool,
    /// So many members to a hub. With few, a small cluster has several cells
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cell_size: Option<u16>,
    /// Guests, each a process with four further clients. Half of them are killed and frozen at random
    #[arg(long, default_value_t = 0)]
    guests: u8,
    /// Their programs, in turn; by default, the `examples/library_node` beside this one
    #[arg(long, value_delimiter = ',')]
    guest_programs: Vec<PathBuf>,
    /// The program to audit; by default, the `harbor` beside this one
    #[arg(long)]
    harbor: Option<PathBuf>,
    /// Where clusters keep their data, and failed ones their logs and history
    #[arg(long, default_value_os_t = env::temp_dir())]
    dir: PathBuf,
}

#[derive(Args)]
struct Remote {
    /// The nodes' Redis addresses. The audit leaves keys that begin with `audit:` behind
    #[arg(required = true, value_name = "HOST:PORT")]
    addresses: Vec<String>,
    /// Use TLS, and trust this certificate
    #[arg(long)]
    cacert: Option<PathBuf>,
    #[arg(long, default_value = "app")]
    user: String,
    #[arg(long, env = "REDISCLI_AUTH", hide_env_values = true)]
    password: Option<String>,
    /// The database in which it leaves its keys
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..16))]
    database: u8,
    #[command(flatten)]
    clients: Clients,
    /// Save the history here
    #[arg(long)]
    json: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let kept = match Cli::parse() {
        Cli::Local(local) => local.run()?,
        Cli::Remote(remote) => remote.run()?,
    };
    println!("{}", if kept { "Every promise was kept." } else { "A promise was BROKEN." });
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Local {
    fn run(&self) -> Result<bool> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
        let mut kept = true;
        for &nodes in &self.nodes {
            let plan = self.plan(nodes, seed)?;
            eprintln!("=== --nodes {nodes} --seed {seed}, in {}", plan.dir.display());
            let verdict = audit(&plan)?;
            println!("--nodes {nodes} --seed {seed}: {verdict}");
            kept &= verdict.violations.is_empty();
        }
        Ok(kept)
    }

    fn plan(&self, nodes: u16, seed: u64) -> Result<Plan> {
        let seed = seed.wrapping_mul(1000).wrapping_add(nodes.into());
        let mut episodes = self.episodes.clone();
        if self.hard {
            episodes.extend(Episode::value_variants().iter().filter(|episode| episode.is_hard()));
            fastrand::Rng::with_seed(seed).shuffle(&mut episodes);
        } else if episodes.is_empty() {
            let short = [Episode::Minority, Episode::Flurry, Episode::Blackout, Episode::Membership];
            let partial = [Episode::Halves, Episode::Bridge, Episode::DeadLink];
            episodes = [Episode::value_variants(), &short, &short].concat();
            episodes.retain(|episode| {
                !partial.contains(episode)
                    && !episode.is_hard()
                    && ![
                        Episode::Crawl,
                        Episode::StandIn,
                        Episode::Lull,
                        Episode::Rolling,
                        Episode::LostStores,
                    ]
                    .contains(episode)
            });
            fastrand::Rng::with_seed(seed).shuffle(&mut episodes);
            episodes.extend(partial);
            episodes.extend([Episode::LostStores; 6].iter().filter(|_| self.stores));
        }
        let mut programs = self.guest_programs.clone();
        if programs.is_empty() {
            programs.push(env::current_exe()?.with_file_name("examples/library_node"));
        }
        Ok(Plan {
            program: self.harbor.clone().unwrap_or(env::current_exe()?.with_file_name("harbor")),
            dir: self.dir.join(format!("harbor-audit-{}-{nodes}", process::id())),
            nodes: nodes.into(),
            clients: self.clients,
            seed,
            episodes,
            answer_within: Duration::from_secs(self.answer_within_s),
            tick_ms: self.tick_ms,
            stores: self.stores,
            cell_size: self.cell_size,
            guests: programs.into_iter().cycle().take(self.guests.into()).collect(),
        })
    }
}

impl Remote {
    fn run(self) -> Result<bool> {
        let mut login = Login::default().with_database(self.database);
        if let Some(ca) = &self.cacert {
            login = login.with_tls(ca)?;
        }
        if let Some(password) = &self.password {
            login = login.with_password(&self.user, password);
        }
        let servers = (0..).zip(self.addresses).map(|(id, address)| Server { id, address }).collect();
        let verdict = observe(servers, login, self.clients, || {
            eprintln!("Loading. Do your worst, mend the cluster, and then press Ctrl-D.");
            io::stdin().lines().map_while(Result::ok).for_each(drop);
        })?;
        println!("{verdict}");
        if let Some(path) = &self.json {
            verdict.save_history(path)?;
        }
        Ok(verdict.violations.is_empty())
    }
}
