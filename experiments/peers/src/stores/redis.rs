//! Redis: one server that syncs its log before each answer. It has no replica, because Redis cannot make one part
//! of a commit; so it survives a crash, and not a lost disk. Harbor's Redis protocol meets the same clients.

use super::{Contender, Server, Setup, Store, free_addresses, patiently};
use crate::body::{self, Count, Object};
use crate::driver::{self, Answer, Done, Job, Share};
use anyhow::Result;
use harbor_workload::Workload;
use redis::aio::MultiplexedConnection;
use redis::{AsyncCommands, AsyncConnectionConfig, RedisError, Script};
use rustix::process::Signal;
use std::net::SocketAddr;
use std::ops::Range;
use std::process::{Command, Stdio};

/// No snapshot and no rewriting of the log falls inside a run. Threads for the sockets gain up to a fifth.
const SETTINGS: &str = "
    bind 127.0.0.1
    appendonly yes
    appendfsync always
    save \"\"
    auto-aof-rewrite-percentage 0
    tcp-backlog 4096
    io-threads 4
    io-threads-do-reads yes
";

pub struct Redis {
    _server: Server,
    address: SocketAddr,
    workload: Workload,
}

#[derive(Clone, Copy)]
pub enum Way {
    /// The body runs on the client, between two pipelined round trips, and again if `EXEC` fails.
    Watch { back_off: bool },
    /// The body runs on the server. Scripts need no connection of their own, so they are pipelined over this many.
    Lua { connections: usize },
}

impl Store for Redis {
    type Way = Way;
    const CONTENDERS: &[Contender<Way>] = &[
        Contender {
            name: "Redis WATCH",
            way: Way::Watch { back_off: true },
            mix_clients: &[1, 16, 64, 256, 1024],
            storm_clients: &[9, 64, 3000],
        },
        Contender {
            name: "Redis Lua",
            way: Way::Lua { connections: 36 },
            mix_clients: &[1, 16, 64, 256, 1024, 4096],
            storm_clients: &[3000],
        },
        Contender {
            name: "Redis Lua over 1024 connections",
            way: Way::Lua { connections: 1024 },
            mix_clients: &[256, 1024, 4096],
            storm_clients: &[3000],
        },
    ];

    async fn start(Setup { dir, workload, .. }: Setup<'_>) -> Result<Redis> {
        let address = free_addresses(1)?[0];
        std::fs::write(dir.join("redis.conf"), format!("{SETTINGS}port {}\n", address.port()))?;
        let mut command = Command::new("redis-server");
        let server =
            Server::spawn(command.arg("redis.conf").current_dir(dir).stdout(Stdio::null()), Signal::KILL)?;
        patiently(async || Ok(connect(address).await?.ping::<()>().await?)).await?;
        Ok(Redis { _server: server, address, workload: workload.clone() })
    }

    async fn perform(&mut self, way: Way, job: Job) -> Result<Vec<Done>> {
        perform(&[self.address], &self.workload, way, job).await
    }
}

/// Deals the job's clients evenly to these servers.
pub async fn perform(servers: &[SocketAddr], workload: &Workload, way: Way, job: Job) -> Result<Vec<Done>> {
    let script = Script::new(body::LUA);
    let mut clients: Vec<Client> = Vec::new();
    for index in 0..job.clients {
        let connection = match way {
            Way::Lua { connections } if index >= connections => {
                clients[index - connections].connection.clone()
            }
            _ => connect(servers[index % servers.len()]).await?,
        };
        clients.push(Client { connection, way, script: script.clone() });
    }
    driver::drive(clients, workload, job, Share::ALL).await
}

async fn connect(address: SocketAddr) -> Result<MultiplexedConnection> {
    let patient = AsyncConnectionConfig::new().set_response_timeout(None).set_connection_timeout(None);
    let nodelay = redis::io::tcp::TcpSettings::default().set_nodelay(true);
    let info = redis::IntoConnectionInfo::into_connection_info(format!("redis://{address}"))?
        .set_tcp_settings(nodelay);
    Ok(redis::Client::open(info)?.get_multiplexed_async_connection_with_config(&patient).await?)
}

struct Client {
    connection: MultiplexedConnection,
    way: Way,
    script: Script,
}

impl Client {
    /// `None` if a watched object changed.
    async fn watch(&mut self, objects: &[Object]) -> Result<Option<Vec<Count>>> {
        let mut read = redis::pipe();
        read.cmd("WATCH").arg(objects).ignore().cmd("MGET").arg(objects);
        let (values,): (Vec<Vec<u8>>,) = read.query_async(&mut self.connection).await?;
        let (counts, values): (Vec<Count>, Vec<Vec<u8>>) =
            values.iter().map(|value| body::raise(value)).collect::<Result<_>>()?;
        let writes: Vec<_> = objects.iter().zip(values).collect();
        let written: Option<()> =
            redis::pipe().atomic().mset(&writes).query_async(&mut self.connection).await?;
        Ok(written.map(|()| counts))
    }

    async fn lua(&mut self, objects: &[Object]) -> Result<Option<Vec<Count>>> {
        Ok(Some(self.script.key(objects).invoke_async(&mut self.connection).await?))
    }
}

impl driver::Client for Client {
    async fn transact(&mut self, objects: &[Object]) -> Result<Answer> {
        let mut retries = 0;
        loop {
            let (attempt, back_off) = match self.way {
                Way::Watch { back_off } => (self.watch(objects).await, back_off),
                Way::Lua { .. } => (self.lua(objects).await, false),
            };
            match attempt {
                Ok(Some(counts)) => return Ok(Answer { counts, retries }),
                Ok(None) if !back_off => {}
                Ok(None) => driver::back_off(retries).await,
                Err(error) if error.downcast_ref().and_then(RedisError::code) == Some("TRYAGAIN") => {
                    driver::back_off(retries).await
                }
                Err(error) => return Err(error),
            }
            retries += 1;
        }
    }

    async fn load(&mut self, entries: Vec<(Object, String)>) -> Result<()> {
        Ok(self.connection.mset(&entries).await?)
    }

    async fn count(&mut self, objects: Range<Object>) -> Result<Vec<Count>> {
        let keys: Vec<Object> = objects.collect();
        let values: Vec<Vec<u8>> = redis::cmd("MGET").arg(keys).query_async(&mut self.connection).await?;
        values.iter().map(|value| body::count(value)).collect()
    }
}
