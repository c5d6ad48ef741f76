//! The `harbor` program. Each subcommand is a module with its own `Args` and `run`.

mod bench;
mod changes;
mod cluster;
mod demo;
mod html;
mod node;
mod operate;
mod progress;
mod sim;
mod temper;

use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// A distributed transactional memory: transactions stay put, and objects travel.
#[derive(Parser)]
#[command(name = "harbor", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// See it work: a local cluster, a shift change, a storm on one berth and a killed node, all verified
    Demo(demo::Args),
    /// Run one node in the foreground. With no flags: a durable one-node cluster on loopback
    Node(node::Args),
    /// Start, stop, change or break a cluster
    Cluster(cluster::Args),
    /// Make the certificates, passwords and cluster file for nodes on real machines
    Init(operate::init::Args),
    /// Say how the cluster is, how many more failures it can take, and what to do
    Status(operate::status::Args),
    /// Say where an object is, and who waits for it
    Why(operate::why::Args),
    /// Show the hottest objects and the longest waits, live
    Top(operate::top::Args),
    /// List the latest slow transactions, and where their time went
    Slow(operate::slow::Args),
    /// Save one consistent state of a running cluster to a file
    Backup(operate::backup::BackupArgs),
    /// Load a backup into an empty cluster, of any size
    Restore(operate::backup::RestoreArgs),
    /// Start a cluster, run a workload file on it, verify every answer, and stop it
    Bench(bench::Args),
    /// Run a workload file, or random workloads and faults, in the deterministic simulator
    Sim(sim::Args),
    /// Show saved runs side by side, in one HTML file
    Report(html::Args),
}

fn main() -> ExitCode {
    // Before anything is allocated, for a huge page cannot be taken back.
    temper::set(temper::Temper::Thrifty);
    let command = Cli::parse().command;
    if !matches!(command, Command::Node(_)) {
        temper::set(temper::Temper::Fast);
    }
    let result = match command {
        Command::Demo(args) => demo::run(args),
        Command::Node(args) => node::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Init(args) => operate::init::run(args),
        Command::Status(args) => operate::status::run(args),
        Command::Why(args) => operate::why::run(args),
        Command::Top(args) => operate::top::run(args),
        Command::Slow(args) => operate::slow::run(args),
        Command::Backup(args) => operate::backup::save(args),
        Command::Restore(args) => operate::backup::restore(args),
        Command::Bench(args) => bench::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Report(args) => html::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("harbor: {error:#}");
            // A service manager must not restart it unasked, or two machines would replace each other for ever.
            if error.downcast_ref().is_some_and(harbor::Error::is_replaced) {
                3.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}
