//! The stores, each with its servers' set-up and its clients. All are reached over loopback TCP.

pub mod harbor;
pub mod postgres;
pub mod redis;

use crate::driver::{Done, Job};
use anyhow::{Context, Result};
use harbor_workload::Workload;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

/// Running servers. Dropping this stops them.
pub trait Store: Sized {
    /// A way to run the transaction on this store.
    type Way: Copy + 'static;
    const CONTENDERS: &[Contender<Self::Way>];

    async fn start(setup: Setup) -> Result<Self>;
    /// Whatever an expert would do between loading and measuring.
    async fn settle(&mut self) -> Result<()> {
        Ok(())
    }
    async fn perform(&mut self, way: Self::Way, job: Job) -> Result<Vec<Done>>;
}

#[derive(Clone, Copy)]
pub struct Setup<'a> {
    pub dir: &'a Path,
    pub workload: &'a Workload,
    /// Lines for the `[settings]` of Harbor's cluster file.
    pub harbor_settings: &'a [String],
}

pub struct Contender<Way> {
    pub name: &'static str,
    pub way: Way,
    /// How many transactions to keep open at once. Each list brackets the best number.
    pub mix_clients: &'static [usize],
    pub storm_clients: &'static [usize],
}

/// A process that ends when this is dropped, or when we die.
struct Server {
    child: Child,
    stop: Signal,
}

impl Server {
    fn spawn(command: &mut Command, stop: Signal) -> Result<Server> {
        // SAFETY: between fork and exec this makes one system call, and allocates nothing.
        unsafe { command.pre_exec(move || Ok(process::set_parent_process_death_signal(Some(stop))?)) };
        let child = command.process_group(0).spawn();
        Ok(Server {
            child: child
                .with_context(|| format!("starting {:?}; is it installed?", command.get_program()))?,
            stop,
        })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // It may be gone already.
        let _ = process::kill_process(Pid::from_child(&self.child), self.stop);
        let _ = self.child.wait();
    }
}

/// Distinct, and free a moment ago.
fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<_, _>>()?;
    Ok(listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?)
}

/// Tries until a server is ready.
async fn patiently<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(50)).await,
            result => return result,
        }
    }
}

/// A storm opens thousands of connections. The servers inherit the limit.
pub fn raise_file_limit() -> Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    Ok(process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
