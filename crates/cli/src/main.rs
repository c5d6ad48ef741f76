//! The `harbor` program. Each subcommand is a module with its own `Args` and `run`.

mod bench;
mod sim;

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
    /// Start a cluster, run a workload file on it, verify every answer, and stop it
    Bench(bench::Args),
    /// Run a workload file, or random workloads and faults, in the deterministic simulator
    Sim(sim::Args),
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Bench(args) => bench::run(args),
        Command::Sim(args) => sim::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("harbor: {error:#}");
            ExitCode::FAILURE
        }
    }
}
