//! An application that embeds the library, for the audit's `--library` clients (`journal/audit.md`).
//!
//! It takes the place of the `harbor` program. Its nodes serve Redis as usual, and at a second address take
//! transactions as JSON, which they run as Rust bodies with typed values, or as calls of a procedure.
//! As one of the `--guests`, it takes only those.

use anyhow::{Context, Result};
use clap::Parser;
use harbor::{Config, Error, Failure, Harbor, Index, NodeId, Object, Procedure, Table, Tx};
use harbor_admin::server::Endpoint;
use harbor_bench::launcher;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, io, process, thread};

const RUN: Procedure<Request, Outcome> = Procedure::new("run");

#[derive(Parser)]
enum Command {
    Node {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        id: u16,
        #[arg(long)]
        die_with: Option<i32>,
    },
    /// Connects to `url`, and takes transactions at `address` until its input closes.
    Guest { url: String, address: String },
    /// The launcher starts nodes from the program that it is part of.
    #[command(subcommand)]
    Cluster(launcher::Command),
}

fn main() -> Result<()> {
    match Command::try_parse() {
        Ok(Command::Node { config, id, die_with }) => {
            if die_with.is_some() {
                rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
            }
            node(&config, NodeId(id))
        }
        Ok(Command::Guest { url, address }) => guest(&url, &address),
        Ok(Command::Cluster(command)) => launcher::run(command),
        Err(_) => {
            let harbor = env::current_exe()?.with_file_name("../harbor");
            Err(process::Command::new(harbor).args(env::args().skip(1)).exec().into())
        }
    }
}

fn node(file: &Path, id: NodeId) -> Result<()> {
    tracing_subscriber::fmt().with_writer(|| harbor::QueuedStderr).json().flatten_event(true).init();
    harbor_admin::cluster::raise_file_limit();
    let harbor = Harbor::start_without_http(Config::load(file)?, id)?;
    harbor.register(RUN, |tx, request| body(tx, &request))?;
    harbor.serve_guests(Some(file.into()))?;
    let me = harbor.config().node(id)?;
    let (resp, metrics) = me.resp.as_ref().zip(me.metrics.as_ref()).context("the node lacks an address")?;
    let _redis = harbor_redis::serve_on(&harbor, harbor::listen(resp)?)?;
    let endpoint =
        harbor_bench::add_test_hooks(Endpoint::new(harbor.clone(), Some(file.into()))?, &harbor, file)?;
    let (runtime, http) = (harbor_admin::runtime()?, harbor::listen(metrics)?);
    thread::spawn(move || runtime.block_on(endpoint.serve(http)));

    let (listener, shared) = (harbor::listen(&resp.replacen("127.0.", "127.1.", 1))?, harbor.clone());
    thread::spawn(move || serve_all(&shared, &listener));
    match harbor.wait() {
        Err(error) if error.is_replaced() => process::exit(3),
        stopped => Ok(stopped?),
    }
}

fn guest(url: &str, address: &str) -> Result<()> {
    tracing_subscriber::fmt().with_writer(|| harbor::QueuedStderr).json().flatten_event(true).init();
    thread::spawn(|| process::exit(io::copy(&mut io::stdin(), &mut io::sink()).is_err().into()));
    // All members may be down just now.
    let harbor = loop {
        match Harbor::connect(url) {
            Ok(harbor) => break harbor,
            Err(error) => eprintln!("{error}"),
        }
        thread::sleep(Duration::from_millis(200));
    };
    harbor.register(RUN, |tx, request| body(tx, &request))?;
    serve_all(&harbor, &harbor::listen(address)?);
    Ok(())
}

fn serve_all(harbor: &Harbor, listener: &TcpListener) {
    for client in listener.incoming().flatten() {
        let harbor = harbor.clone();
        thread::spawn(move || serve(&harbor, &client));
    }
}

/// Requests and replies are framed as in RESP. The JSON has a line to itself.
fn serve(harbor: &Harbor, mut client: &TcpStream) -> Result<()> {
    client.set_nodelay(true)?;
    for line in BufReader::new(client).lines().map_while(Result::ok).filter(|line| line.starts_with('{')) {
        if let Ok(Bulk { bulk }) = serde_json::from_str(&line) {
            let reply = load_and_read(harbor, &bulk)
                .map_or_else(|error| format!("-ERR {error}\r\n"), |()| "+OK\r\n".into());
            client.write_all(reply.as_bytes())?;
            continue;
        }
        let request: Request = serde_json::from_str(&line)?;
        // A token may bring back what another node's run returned.
        let is_fresh = request.token.is_none();
        let reply = match run(harbor, request) {
            (Ok(Outcome { lists, ran_in }), retries) => {
                let moved = u8::from(is_fresh && ran_in != process::id());
                let items = String::from_iter(lists.iter().map(|list| format!("+{list}\r\n")));
                format!("*{}\r\n{items}:{retries}\r\n:{moved}\r\n", lists.len() + 2)
            }
            (Err(Error::Failed(Failure::DeadlineMissed)), _) => "-DEADLINE\r\n".into(),
            (Err(error), _) if error.is_unknown() => format!("-UNKNOWN {error}\r\n"),
            (Err(error), _) if error.is_transient() => format!("-TRYAGAIN {error}\r\n"),
            (Err(Error::Failed(Failure::TimeLimit)), _) => "-ERR past its time limit\r\n".into(),
            (Err(error), _) => format!("-ERR {error}\r\n"),
        };
        client.write_all(reply.as_bytes())?;
    }
    Ok(())
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Request {
    reads: Vec<String>,
    appends: Vec<String>,
    /// An account, and what to add to it.
    changes: Vec<(String, String)>,
    element: String,
    declares: Declares,
    is_call: bool,
    dawdle_ms: u64,
    deadline_ms: Option<u64>,
    token: Option<String>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Declares {
    Nothing,
    Reads,
    All,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Outcome {
    lists: Vec<String>,
    /// The id of a process.
    ran_in: u32,
}

/// A list, as the library last left it. Redis clients may have added to it since.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct LastSeen {
    list: String,
}

fn run(harbor: &Harbor, request: Request) -> (harbor::Result<Outcome>, u8) {
    let mut transaction = harbor.transaction();
    if request.declares != Declares::Nothing {
        transaction = transaction.reads(&request.reads);
    }
    if request.declares == Declares::All {
        let copies = request.appends.iter().map(|key| copy_of(key));
        let accounts = request.changes.iter().map(|(key, _)| key);
        transaction = transaction.writes(&request.appends).writes(copies).writes(accounts);
    }
    if let Some(ms) = request.deadline_ms {
        transaction = transaction.deadline(Instant::now() + Duration::from_millis(ms));
    }
    let pending = match (request.token.clone(), request.is_call) {
        (Some(token), true) => transaction.token(token).call_async(RUN, &request),
        (Some(token), false) => transaction.token(token).run_async(move |tx| body(tx, &request)),
        (None, true) => transaction.call_async(RUN, &request),
        (None, false) => transaction.run_async(move |tx| body(tx, &request)),
    };
    let (result, trace) = pending.wait_traced();
    (result, trace.retries)
}

fn body(tx: &mut Tx, request: &Request) -> harbor::Result<Outcome> {
    let read = |tx: &mut Tx, key| tx.get(&Object::<String>::new(key)).map(Option::unwrap_or_default);
    let lists = request.reads.iter().map(|key| read(tx, key)).collect::<harbor::Result<_>>()?;
    thread::sleep(Duration::from_millis(request.dawdle_ms));
    for key in &request.appends {
        let before = read(tx, key)?;
        // No run may see this, not even one that is thrown away. The audit finds the panic in the log.
        assert!(tx.get(&copy_of(key))?.is_none_or(|copy| before.starts_with(&copy.list)), "{key} has shrunk");
        let list = before + &request.element;
        tx.set(&Object::new(key), &list)?;
        if request.declares == Declares::Nothing {
            add_row(tx, key, &request.element)?;
        }
        tx.set(&copy_of(key), &LastSeen { list })?;
    }
    for (key, change) in &request.changes {
        let account = Object::<i64>::new(key);
        let balance = tx.get(&account)?.unwrap_or(0) + change.parse::<i64>().map_err(Error::abort)?;
        tx.set(&account, &balance)?;
    }
    Ok(Outcome { lists, ran_in: process::id() })
}

/// One of the elements that bodies which declare nothing have added to a list.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    element: String,
    is_last: bool,
}

/// Each list has a table of those, and a plain key that counts them. No run may see the table, either index or the list
/// disagree with that count.
fn add_row(tx: &mut Tx, key: &str, element: &str) -> harbor::Result<()> {
    static TABLES: Mutex<BTreeMap<String, Table<u64, Row>>> = Mutex::new(BTreeMap::new());
    let table = TABLES
        .lock()
        .expect("nobody panics with it")
        .entry(key.into())
        .or_insert_with(|| {
            Table::new(format!("{key}:table"))
                .with_rising_keys()
                .with_index(Index::new("is last", ["is_last"]))
                .with_index(Index::new("element", ["element"]).unique().rising())
        })
        .clone();
    let counter = Object::<u64>::new(format!("{key}:rows"));
    let (count, mut rows) = (tx.get(&counter)?.unwrap_or(0), table.by("is last").equal(true).rows(tx)?);
    let last = Vec::from_iter(count.checked_sub(1));
    assert!(
        rows.iter().map(|(number, _)| number).eq(&last),
        "{key} has {count} rows, and these last: {rows:?}"
    );
    assert_eq!(table.range(..).rev().limit(1).keys(tx)?, last, "the keys of the table of {key}");
    for (_, row) in &mut rows {
        assert_eq!(
            table.by("element").equal(&row.element).keys(tx)?,
            last,
            "the elements of the table of {key}"
        );
        let list = tx.get(&Object::<String>::new(key))?.unwrap_or_default();
        assert!(list.contains(&row.element), "{key} lacks {row:?}");
        row.is_last = false;
    }
    rows.push((count, Row { element: element.into(), is_last: true }));
    table.extend(tx, &rows)?;
    tx.set(&counter, &(count + 1))
}

#[derive(Deserialize)]
struct Bulk {
    bulk: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Account {
    branch: u32,
    cents: i64,
}

/// Loads more rows than a turn can hold, and reads them all while cents move between them. Once a key says that the load has
/// ended, no run may miss a row, or a cent.
fn load_and_read(harbor: &Harbor, name: &str) -> harbor::Result<()> {
    const ROWS: u32 = 60_000;
    let table = Table::<u32, Account>::new(name).with_index(Index::new("branch", ["branch"]));
    let (has_ended, moving) = (Object::<bool>::new(format!("{name}:loaded")), table.clone());
    let move_a_cent = move |tx: &mut Tx, first: u32| {
        for (key, cents) in [(first, 1), (ROWS - 1 - first, -1)] {
            let Some(account) = moving.get_for_update(tx, &key)? else {
                return Err(Error::abort("it is gone"));
            };
            moving.insert(tx, &key, &Account { cents: account.cents + cents, ..account })?;
        }
        Ok(())
    };
    let (read, witness, ended) = (table.clone(), has_ended.clone(), has_ended.clone());
    let read_all = move |tx: &mut Tx| {
        if tx.get(&witness)?.is_some() {
            let rows = read.by("branch").rows(tx)?;
            let cents: i64 = rows.iter().map(|(_, account)| account.cents).sum();
            assert_eq!((rows.len(), cents), (ROWS as usize, 0), "the rows of a load, and their cents");
        }
        Ok(())
    };
    let loaded = harbor.load(&table, (0..ROWS).map(|key| (key, Account { branch: key % 97, cents: 0 })));
    let outcome = loaded.and_then(|_| harbor.atomically(move |tx| tx.set(&ended, &true))).and_then(|()| {
        thread::scope(|threads| {
            let reading = threads.spawn(|| harbor.transaction().reads([&table]).run(read_all));
            for first in (0..ROWS / 2).step_by(7).take_while(|_| !reading.is_finished()) {
                let move_a_cent = move_a_cent.clone();
                _ = harbor.atomically(move |tx| move_a_cent(tx, first));
            }
            reading.join().expect("a body's panic is in the log")
        })
    });
    let name = name.to_owned();
    harbor.atomically(move |tx| tx.delete(&has_ended).and(tx.delete_raw(&name))).and(outcome)
}

fn copy_of(key: &str) -> Object<LastSeen> {
    Object::new(format!("{key}:copy"))
}
