//! The `harbor` program. Each subcommand is a module with its own `Args` and `run`.

mod bench;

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
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Bench(args) => bench::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("harbor: {error:#}");
            ExitCode::FAILURE
        }
    }
}
