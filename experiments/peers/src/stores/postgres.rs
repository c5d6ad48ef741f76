//! PostgreSQL: a primary and two standbys, one of which must have synced each commit. So it survives the loss of
//! any one of the three.

use super::{Contender, Server, Setup, Store, free_addresses, patiently};
use crate::body::{self, Count, Object};
use crate::driver::{self, Answer, Done, Job, Share};
use anyhow::{Context, Result, ensure};
use harbor_workload::Workload;
use rustix::process::Signal;
use std::ops::Range;
use std::os::unix::{fs::MetadataExt, process::CommandExt};
use std::path::PathBuf;
use std::process::Command;
use tokio_postgres::{NoTls, Statement, types::Type};

/// Durability is left at its defaults. The table fits in memory, and no checkpoint falls inside a run.
const SETTINGS: &str = "
    listen_addresses = '127.0.0.1'
    unix_socket_directories = ''
    max_connections = 300
    shared_buffers = 2GB
    wal_buffers = 64MB
    max_wal_size = 32GB
    checkpoint_timeout = 30min
    plan_cache_mode = force_generic_plan
    random_page_cost = 1.1
    jit = off
    hot_standby = off
";
/// Room on each page keeps updates out of the index.
const SCHEMA: &str = "CREATE TABLE objects (id int PRIMARY KEY, value text NOT NULL) WITH (fillfactor = 80)";
/// One order, so no deadlock. Downwards, so that the hot rows are locked last, and for the shortest time.
const LOCK: &str = "FROM objects WHERE id = ANY($1) ORDER BY id DESC FOR UPDATE";

pub struct Postgres {
    servers: Vec<Server>,
    /// The primary's first.
    ports: Vec<u16>,
    dir: PathBuf,
    workload: Workload,
}

#[derive(Clone, Copy)]
pub enum Way {
    /// The body runs on the client, between two pipelined round trips.
    ForUpdate,
    /// The body runs on the server, in one round trip.
    OneStatement,
}

impl Store for Postgres {
    type Way = Way;
    const CONTENDERS: &[Contender<Way>] = &[
        Contender {
            name: "PostgreSQL FOR UPDATE",
            way: Way::ForUpdate,
            mix_clients: &[1, 16, 64, 128, 256],
            storm_clients: &[9, 64],
        },
        Contender {
            name: "PostgreSQL one statement",
            way: Way::OneStatement,
            mix_clients: &[1, 16, 64, 128, 256],
            storm_clients: &[9, 64],
        },
    ];

    async fn start(Setup { dir, workload, .. }: Setup<'_>) -> Result<Postgres> {
        let ports = free_addresses(3)?.iter().map(|address| address.port()).collect();
        let mut postgres =
            Postgres { servers: Vec::new(), ports, dir: dir.into(), workload: workload.clone() };
        if rustix::process::geteuid().is_root() {
            run(Command::new("chown").arg("postgres:").arg(dir))?;
        }
        run(postgres.command("initdb")?.args([
            "--username=postgres",
            "--auth=trust",
            "--locale=C",
            "server-0",
        ]))?;
        std::fs::write(dir.join("server-0/postgresql.conf"), SETTINGS)?;
        postgres.start_server(0)?;
        patiently(async || connect(postgres.ports[0]).await).await?.batch_execute(SCHEMA).await?;
        Ok(postgres)
    }

    async fn settle(&mut self) -> Result<()> {
        let primary = connect(self.ports[0]).await?;
        primary.batch_execute("VACUUM (FREEZE, ANALYZE) objects").await?;
        for standby in 1..=2 {
            let mut copy = self.command("pg_basebackup")?;
            copy.args([
                "--host=127.0.0.1",
                "--username=postgres",
                "--checkpoint=fast",
                "--write-recovery-conf",
            ]);
            run(copy.args([format!("--port={}", self.ports[0]), format!("--pgdata=server-{standby}")]))?;
            self.start_server(standby)?;
        }
        primary.batch_execute("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'").await?;
        primary.batch_execute("SELECT pg_reload_conf()").await?;
        patiently(async || {
            let query = "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'";
            ensure!(primary.query(query, &[]).await?.len() == 2, "the standbys have not joined the quorum");
            Ok(())
        })
        .await
    }

    async fn perform(&mut self, way: Way, job: Job) -> Result<Vec<Done>> {
        let mut connecting = tokio::task::JoinSet::new();
        for _ in 0..job.clients {
            connecting.spawn(Client::new(self.ports[0], way));
        }
        let clients = connecting.join_all().await.into_iter().collect::<Result<_>>()?;
        driver::drive(clients, &self.workload, job, Share::ALL).await
    }
}

impl Postgres {
    /// One of PostgreSQL's programs, run by the folder's owner, since they refuse to be run by root.
    fn command(&self, program: &str) -> Result<Command> {
        // Debian keeps them off the path, in a folder for each version.
        let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let newest = versions
            .map(|version| version.path().join("bin").join(program))
            .filter(|path| path.exists())
            .max();
        let (mut command, owner) = (Command::new(newest.unwrap_or(program.into())), self.dir.metadata()?);
        command.current_dir(&self.dir).uid(owner.uid()).gid(owner.gid());
        Ok(command)
    }

    fn start_server(&mut self, index: usize) -> Result<()> {
        let mut command = self.command("postgres")?;
        command.args(["-D", &format!("server-{index}"), "-p", &self.ports[index].to_string()]);
        command.stderr(std::fs::File::create(self.dir.join(format!("server-{index}.log")))?);
        self.servers.push(Server::spawn(&mut command, Signal::QUIT)?);
        Ok(())
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output =
        command.output().with_context(|| format!("running {:?}; is it installed?", command.get_program()))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn connect(port: u16) -> Result<tokio_postgres::Client> {
    let (client, connection) =
        tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user=postgres"), NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

struct Client {
    sql: tokio_postgres::Client,
    way: Way,
    lock: Statement,
    write: Statement,
    raise: Statement,
}

impl Client {
    async fn new(port: u16, way: Way) -> Result<Client> {
        let sql = connect(port).await?;
        let lock = sql.prepare(&format!("SELECT value {LOCK}")).await?;
        let write = "UPDATE objects SET value = $2[array_position($1, id)] WHERE id = ANY($1)";
        let write = sql.prepare_typed(write, &[Type::INT4_ARRAY, Type::TEXT_ARRAY]).await?;
        let raise = format!(
            "UPDATE objects SET value = {} WHERE id = ANY(ARRAY(SELECT id {LOCK})) RETURNING id, left(value, 10)::int - 1",
            body::SQL
        );
        let raise = sql.prepare(&raise).await?;
        Ok(Client { sql, way, lock, write, raise })
    }

    async fn for_update(&self, ids: &[i32]) -> Result<Vec<Count>> {
        let (_, rows) = tokio::try_join!(biased; self.sql.batch_execute("BEGIN"), async { self.sql.query(&self.lock, &[&ids]).await })?;
        let raised = rows.iter().rev().map(|row| body::raise(row.get::<_, &str>(0).as_bytes()));
        let (counts, values): (Vec<Count>, Vec<Vec<u8>>) = raised.collect::<Result<_>>()?;
        let values: Vec<String> = values.into_iter().map(String::from_utf8).collect::<Result<_, _>>()?;
        tokio::try_join!(biased; async { self.sql.execute(&self.write, &[&ids, &values]).await }, self.sql.batch_execute("COMMIT"))?;
        Ok(counts)
    }

    async fn one_statement(&self, ids: &[i32]) -> Result<Vec<Count>> {
        let mut rows = self.sql.query(&self.raise, &[&ids]).await?;
        rows.sort_by_key(|row| row.get::<_, i32>(0));
        Ok(rows.iter().map(|row| row.get::<_, i32>(1) as Count).collect())
    }
}

impl driver::Client for Client {
    async fn transact(&mut self, objects: &[Object]) -> Result<Answer> {
        let ids: Vec<i32> = objects.iter().map(|&object| object as i32).collect();
        let counts = match self.way {
            Way::ForUpdate => self.for_update(&ids).await?,
            Way::OneStatement => self.one_statement(&ids).await?,
        };
        Ok(Answer { counts, retries: 0 })
    }

    async fn load(&mut self, entries: Vec<(Object, String)>) -> Result<()> {
        let (ids, values): (Vec<i32>, Vec<String>) =
            entries.into_iter().map(|(id, value)| (id as i32, value)).unzip();
        self.sql
            .execute("INSERT INTO objects SELECT * FROM unnest($1::int[], $2::text[])", &[&ids, &values])
            .await?;
        Ok(())
    }

    async fn count(&mut self, objects: Range<Object>) -> Result<Vec<Count>> {
        let query = "SELECT value FROM objects WHERE id >= $1 AND id < $2 ORDER BY id";
        let rows = self.sql.query(query, &[&(objects.start as i32), &(objects.end as i32)]).await?;
        rows.iter().map(|row| body::count(row.get::<_, &str>(0).as_bytes())).collect()
    }
}
