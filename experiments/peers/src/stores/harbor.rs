//! Harbor: a process for each node, in the workload's sites but, like its peers here, with no injected delay.
//!
//! Each process is this program again. It embeds a node, serves the Redis protocol as `harbor node` does, and runs
//! its share of the library's clients when its standard input tells it to.

use super::{Contender, Server, Setup, Store, free_addresses, redis};
use crate::body::{self, Count, Object};
use crate::driver::{self, Answer, Done, Job, Share, Work};
use anyhow::{Context, Result};
use harbor::{Config, Harbor, NodeConfig, NodeId, Tx};
use harbor_workload::Workload;
use rustix::process::Signal;
use serde::{Serialize, de::DeserializeOwned};
use smallvec::SmallVec;
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Clients are dealt from the last node backwards, since the first is apt to be a hub, and would flatter a lone one.
pub struct Cluster {
    nodes: Vec<Server>,
    resp: Vec<SocketAddr>,
    workload: Workload,
}

#[derive(Clone, Copy)]
pub enum Way {
    /// The body runs in the client's process, which embeds a node.
    Library,
    Resp(redis::Way),
}

impl Store for Cluster {
    type Way = Way;
    const CONTENDERS: &[Contender<Way>] = &[
        Contender {
            name: "Harbor library",
            way: Way::Library,
            mix_clients: &[1, 16, 64, 256, 1024, 2048, 4096],
            storm_clients: &[3000],
        },
        Contender {
            name: "Harbor Lua",
            way: Way::Resp(redis::Way::Lua { connections: 36 }),
            mix_clients: &[1, 16, 64, 256, 1024, 4096],
            storm_clients: &[3000],
        },
        Contender {
            name: "Harbor Lua over 1024 connections",
            way: Way::Resp(redis::Way::Lua { connections: 1024 }),
            mix_clients: &[256, 1024, 4096],
            storm_clients: &[3000],
        },
        // A failed EXEC earns the connection a real turn, so backing off would only waste time.
        Contender {
            name: "Harbor WATCH",
            way: Way::Resp(redis::Way::Watch { back_off: false }),
            mix_clients: &[1, 16, 64, 256, 1024],
            storm_clients: &[9, 64],
        },
    ];

    async fn start(Setup { dir, workload, harbor_settings }: Setup<'_>) -> Result<Cluster> {
        let mut peers = free_addresses(2 * workload.nodes)?;
        let resp = peers.split_off(workload.nodes);
        let node = |id: usize| NodeConfig {
            site: workload.topology().site_of(id) as u16,
            peer: Some(peers[id].to_string()),
            resp: Some(resp[id].to_string()),
            ..NodeConfig::new(NodeId(id as u16), format!("node-{id}"))
        };
        let mut config = Config::new((0..workload.nodes).map(node).collect());
        config.settings = toml::from_str(&harbor_settings.join("\n")).context("in --set")?;
        config.save(dir.join("harbor.toml"))?;
        let config = Config::load(dir.join("harbor.toml"))?;
        config.nodes.iter().try_for_each(|node| Harbor::found(&config, node.id))?;
        std::fs::write(dir.join("workload.toml"), workload.to_toml())?;
        let spawn = |id: usize| {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["--node", &id.to_string(), "--dir"]).arg(dir);
            Server::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()), Signal::KILL)
        };
        let nodes = (0..workload.nodes).map(spawn).collect::<Result<_>>()?;
        let mut cluster =
            Cluster { nodes, resp: resp.into_iter().rev().collect(), workload: workload.clone() };
        // A node takes its first job once it serves.
        cluster.perform(Way::Library, Job { work: Work::Census, clients: 0, seed: 0 }).await?;
        Ok(cluster)
    }

    async fn perform(&mut self, way: Way, job: Job) -> Result<Vec<Done>> {
        if let Way::Resp(way) = way {
            return redis::perform(&self.resp, &self.workload, way, job).await;
        }
        for node in &mut self.nodes {
            send(node.child.stdin.as_mut().expect("piped"), &job)?;
        }
        let answers = self
            .nodes
            .iter_mut()
            .map(|node| receive::<Vec<Done>>(node.child.stdout.as_mut().expect("piped")));
        Ok(answers.collect::<Result<Vec<_>>>().context("a node has stopped")?.into_iter().flatten().collect())
    }
}

pub fn be_node(dir: &Path, id: u16) -> Result<()> {
    let config = Config::load(dir.join("harbor.toml"))?;
    let workload = Workload::parse(&std::fs::read_to_string(dir.join("workload.toml"))?)?;
    let harbor = Harbor::start(config, NodeId(id))?;
    let _server = harbor_redis::serve(&harbor)?;
    harbor.wait_until_serving(Duration::from_secs(60))?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let share = Share { own: id.into(), of: workload.nodes as u64 };
    while let Ok(job) = receive::<Job>(&mut std::io::stdin()) {
        let own = (workload.nodes - 1 - usize::from(id)..job.clients).step_by(workload.nodes);
        let clients = own.map(|_| Client(harbor.clone())).collect();
        send(&mut std::io::stdout(), &runtime.block_on(driver::drive(clients, &workload, job, share))?)?;
    }
    Ok(())
}

fn send(pipe: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    pipe.write_all(&bytes.len().to_le_bytes())?;
    pipe.write_all(&bytes)?;
    Ok(pipe.flush()?)
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> Result<T> {
    let mut length = 0usize.to_le_bytes();
    pipe.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    pipe.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

struct Client(Harbor);

type Key = SmallVec<[u8; 16]>;

/// The names that a Redis client gives the objects.
fn keys(objects: impl Iterator<Item = Object>) -> Arc<[Key]> {
    let key = |object| {
        let mut key = Key::new();
        write!(key, "{object}").expect("it grows as needed");
        key
    };
    objects.map(key).collect()
}

fn raise(tx: &mut Tx, key: &Key) -> harbor::Result<Count> {
    let value = tx.get_raw(key)?;
    let (count, raised) = body::raise(value.as_deref().unwrap_or_default()).map_err(harbor::Error::abort)?;
    tx.set_raw(key, raised)?;
    Ok(count)
}

impl driver::Client for Client {
    async fn transact(&mut self, objects: &[Object]) -> Result<Answer> {
        let (keys, runs) = (keys(objects.iter().copied()), Arc::new(AtomicU32::new(0)));
        let mut refusals = 0;
        loop {
            let (own_keys, own_runs) = (keys.clone(), runs.clone());
            let pending = self.0.transaction().writes(keys.iter()).run_async(move |tx| {
                own_runs.fetch_add(1, Ordering::Relaxed);
                let mut counts = Vec::with_capacity(own_keys.len());
                for key in own_keys.iter() {
                    counts.push(raise(tx, key)?);
                }
                Ok(counts)
            });
            match pending.await {
                Err(error) if error.is_transient() => driver::back_off(refusals).await,
                result => {
                    return Ok(Answer {
                        counts: result?,
                        retries: refusals + runs.load(Ordering::Relaxed) - 1,
                    });
                }
            }
            refusals += 1;
        }
    }

    async fn load(&mut self, entries: Vec<(Object, String)>) -> Result<()> {
        let keys = keys(entries.iter().map(|(object, _)| *object));
        let write = move |tx: &mut Tx| {
            entries.iter().try_for_each(|(object, value)| tx.set_raw(object.to_string(), value))
        };
        let pending = self.0.transaction().writes(keys.iter()).run_async(write);
        Ok(pending.await?)
    }

    async fn count(&mut self, objects: Range<Object>) -> Result<Vec<Count>> {
        let keys = keys(objects);
        let read = self.0.transaction().reads(keys.iter());
        let pending = read
            .run_async(move |tx| keys.iter().map(|key| tx.get_raw(key)).collect::<harbor::Result<Vec<_>>>());
        pending.await?.iter().map(|value| body::count(value.as_deref().unwrap_or_default())).collect()
    }
}
