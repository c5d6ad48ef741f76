//! The `harbor` program. Each subcommand is a module with its own arguments and `run`.

mod cores;
mod data;
mod node;
mod operate;
mod profile;

use clap::{Parser, Subcommand};
use harbor::{Format, QueuedStderr};
#[cfg(feature = "bench")]
use harbor_bench::{benchmark, demo, html, sim};
use profile::MemoryProfile;
use std::io::Write;
use std::process::ExitCode;
use std::sync::LazyLock;

/// The version and the commit, from `build.rs`.
const BUILD: &str = env!("HARBOR_BUILD");
static VERSION: LazyLock<String> = LazyLock::new(|| format!("{BUILD} (format {})", Format::NEWEST));

/// A distributed transactional memory: transactions stay put, and objects travel.
#[derive(Parser)]
#[command(name = "harbor", version = VERSION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// See it work: a local cluster, a shift change, a storm on one berth and a killed node, all verified
    #[cfg(feature = "bench")]
    Demo(demo::DemoArgs),
    /// Run one node in the foreground. With no flags: a durable one-node cluster on loopback
    Node(node::NodeArgs),
    /// Start, stop, change or break a cluster
    Cluster(operate::cluster::ClusterArgs),
    /// Make the certificates, passwords and cluster file for nodes on real machines
    Init(operate::init::InitArgs),
    /// Make a node one of the first members of a new cluster: once, on its machine, before its first start
    Found(operate::found::FoundArgs),
    /// Say how the cluster is, how many more failures it can take, and what to do
    Status(operate::status::StatusArgs),
    /// Say where an object is, and who waits for it
    Why(operate::why::WhyArgs),
    /// Show the hottest objects and the longest waits, live
    Top(operate::top::TopArgs),
    /// List the latest slow transactions, and where their time went
    Slow(operate::slow::SlowArgs),
    /// List the guests that are connected, or drop one
    Guests(operate::guests::GuestsArgs),
    /// Show or change which prefixes the feed of changes watches, and how much it keeps
    Feed(operate::feed::FeedArgs),
    /// Print every commit under a watched prefix, as one line of JSON each
    Changes(operate::feed::ChangesArgs),
    /// Print a key's value, or a table's row, as JSON
    Get(data::get::GetArgs),
    /// Save one consistent state of some keys and tables, as JSON lines or CSV
    Export(data::export::ExportArgs),
    /// Load keys and tables from JSON lines or CSV. If any line is bad, it writes nothing
    Import(data::import::ImportArgs),
    /// Delete the bad objects that `status` reports. Every key that can be read stays
    Mend(operate::mend::MendArgs),
    /// Save one consistent state of a running cluster to a file
    Backup(operate::backup::BackupArgs),
    /// Load a backup into an empty cluster, of any size
    Restore(operate::backup::RestoreArgs),
    /// In a disaster, first: save the tables in the memory of the nodes that still run
    SaveTables(operate::salvage::SaveTablesArgs),
    /// Make a backup from the disks and saved tables of a cluster that cannot start. It only reads them
    Salvage(operate::salvage::SalvageArgs),
    /// Start a cluster, run a workload file on it, verify every answer, and stop it
    #[cfg(feature = "bench")]
    Bench(benchmark::BenchArgs),
    /// Run a workload file, or random workloads and faults, in the deterministic simulator
    #[cfg(feature = "bench")]
    Sim(sim::SimArgs),
    /// Show saved runs side by side, in one HTML file
    #[cfg(feature = "bench")]
    Report(html::ReportArgs),
}

fn main() -> ExitCode {
    // Before anything is allocated, for a huge page cannot be taken back.
    profile::set_memory(MemoryProfile::Small);
    let command = Cli::parse().command;
    let is_node = matches!(command, Command::Node(_));
    if !is_node {
        profile::set_memory(MemoryProfile::Large);
    }
    let result = match command {
        #[cfg(feature = "bench")]
        Command::Demo(args) => demo::run(args),
        Command::Node(args) => node::run(args),
        Command::Cluster(args) => operate::cluster::run(args),
        Command::Init(args) => operate::init::run(args),
        Command::Found(args) => operate::found::run(args),
        Command::Status(args) => operate::status::run(args),
        Command::Why(args) => operate::why::run(args),
        Command::Top(args) => operate::top::run(args),
        Command::Slow(args) => operate::slow::run(args),
        Command::Guests(args) => operate::guests::run(args),
        Command::Feed(args) => operate::feed::order(args),
        Command::Changes(args) => operate::feed::print_changes(args),
        Command::Get(args) => data::get::run(args),
        Command::Export(args) => data::export::run(args),
        Command::Import(args) => data::import::run(args),
        Command::Mend(args) => operate::mend::run(args),
        Command::Backup(args) => operate::backup::save(args),
        Command::Restore(args) => operate::backup::restore(args),
        Command::SaveTables(args) => operate::salvage::save_tables(args),
        Command::Salvage(args) => operate::salvage::run(args),
        #[cfg(feature = "bench")]
        Command::Bench(args) => benchmark::run(args),
        #[cfg(feature = "bench")]
        Command::Sim(args) => sim::run(args),
        #[cfg(feature = "bench")]
        Command::Report(args) => html::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // The exit code must be right even if this cannot be written. A node must exit even if nobody reads it.
            let stderr: &mut dyn Write = if is_node { &mut QueuedStderr } else { &mut std::io::stderr() };
            _ = stderr.write_all(format!("harbor: {error:#}\n").as_bytes());
            // A service manager must not restart it unasked, or two machines would replace each other for ever.
            if error.downcast_ref().is_some_and(harbor::Error::is_replaced) {
                3.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}
