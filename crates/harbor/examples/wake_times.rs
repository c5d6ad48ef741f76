//! Measures waiting, on a cluster of real processes: how soon a waiter wakes, how many bodies one item runs, and what idle
//! waiters send. `journal/waiting.md` has the results.
//!
//! `cargo run --release -p harbor-stm --example wake_times -- [NODES] [CELL SIZE] [PUSHES]`
//!
//! It starts one copy of itself for each node, and gives them orders, a line each, which they answer with numbers.

use harbor::{Config, Harbor, NodeConfig, NodeId, Queue, Tx};
use std::error::Error;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, UNIX_EPOCH};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const PAUSE: Duration = Duration::from_millis(20);
static RUNS: AtomicU64 = AtomicU64::new(0);

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    if let [mode, file, id] = &args[..]
        && mode == "node"
    {
        return obey(&Harbor::start(Config::load(file)?, NodeId(id.parse()?))?);
    }
    let number = |place: usize, default| args.get(place).map_or(Ok(default), |arg| arg.parse());
    let (size, cell_size, pushes) = (number(0, 9)?, number(1, 3)?, number(2, 200)?);
    let (dir, network) =
        (tempfile::tempdir_in(".")?, format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..)));
    let describe = |id: usize| NodeConfig {
        peer: Some(format!("{network}.1:{}", 7100 + id)),
        ..NodeConfig::new(NodeId(id as u16), dir.path().join(format!("node-{id}")))
    };
    let (mut config, file) =
        (Config::new((0..size).map(describe).collect()), dir.path().join("cluster.toml"));
    config.settings.cell_size = Some(cell_size);
    config.nodes.iter().try_for_each(|node| Harbor::found(&config, node.id))?;
    config.save(&file)?;
    let mut nodes = (0..size).map(|id| Node::start(&file, id)).collect::<Result<Vec<_>>>()?;
    total(&mut nodes, "serve")?;
    std::thread::sleep(Duration::from_secs(2));
    measure_one_waiter(&mut nodes, pushes)?;
    measure_idle(&mut nodes, 0)?;
    measure_herd(&mut nodes, pushes)?;
    measure_idle(&mut nodes, 10_000)
}

/// Each time, the waiter and the pusher are on any two nodes.
fn measure_one_waiter(nodes: &mut [Node], pushes: usize) -> Result<()> {
    let mut times = Vec::new();
    for item in 0..pushes as u64 {
        let (waiter, pusher) = (fastrand::usize(..nodes.len()), fastrand::usize(..nodes.len()));
        nodes[waiter].ask("pop 1 one")?;
        std::thread::sleep(PAUSE);
        times.push(push_and_collect(nodes, pusher, "one", item)?);
    }
    report("one waiter", times);
    Ok(())
}

fn measure_herd(nodes: &mut [Node], pushes: usize) -> Result<()> {
    let each = 1000_usize.div_ceil(nodes.len());
    total(nodes, &format!("pop {each} herd"))?;
    let (before, mut times) = (total(nodes, "count")?, Vec::new());
    for item in 0..pushes.min(500) as u64 {
        std::thread::sleep(PAUSE);
        times.push(push_and_collect(nodes, fastrand::usize(..nodes.len()), "herd", item)?);
    }
    let (after, pushes) = (total(nodes, "count")?, times.len());
    report(&format!("{} waiters on one queue", each * nodes.len()), times);
    println!("  {pushes} pushes ran {} of their bodies", after[0] - before[0]);
    Ok(())
}

/// Even with no waiter, the root looks for dropped collections every few seconds.
fn measure_idle(nodes: &mut [Node], more: usize) -> Result<()> {
    total(nodes, &format!("idle {}", more.div_ceil(nodes.len())))?;
    std::thread::sleep(Duration::from_secs(3));
    let before = total(nodes, "count")?;
    std::thread::sleep(Duration::from_secs(10));
    let after = total(nodes, "count")?;
    let (runs, messages) = (after[0] - before[0], after[1] - before[1]);
    println!("{} idle waiters, for 10 s: {runs} runs, {messages} messages beside heartbeats", after[2]);
    Ok(())
}

/// In microseconds: the push's commit; and from its submission, until the waiter's body ran, and until that was durable.
fn push_and_collect(nodes: &mut [Node], pusher: usize, queue: &str, item: u64) -> Result<[u64; 3]> {
    let push = nodes[pusher].ask(&format!("push {item} {queue}"))?;
    for _ in 0..500 {
        std::thread::sleep(PAUSE);
        if let [taken, ran, committed] = total(nodes, "collect")?[..] {
            assert_eq!(taken, item, "the wrong item was taken, or it was taken twice");
            return Ok([push[1], ran, committed].map(|time| time - push[0]));
        }
    }
    Err("a wake-up was lost".into())
}

fn report(title: &str, times: Vec<[u64; 3]>) {
    println!("{title}: ms from submitting the push (median, p99)");
    for (column, name) in
        ["the push is durable", "the waiter's body runs", "the pop is durable"].iter().enumerate()
    {
        let mut sorted = Vec::from_iter(times.iter().map(|row| row[column] as f64 / 1000.0));
        sorted.sort_by(f64::total_cmp);
        println!("  {name:24}{:7.2}{:7.2}", sorted[sorted.len() / 2], sorted[sorted.len() * 99 / 100]);
    }
}

/// Gives all the same order, and adds up their answers.
fn total(nodes: &mut [Node], order: &str) -> Result<Vec<u64>> {
    let mut sums = Vec::new();
    for node in nodes {
        let answer = node.ask(order)?;
        sums.resize(sums.len().max(answer.len()), 0);
        sums.iter_mut().zip(answer).for_each(|(sum, number)| *sum += number);
    }
    Ok(sums)
}

struct Node(Child, BufReader<ChildStdout>);

impl Node {
    fn start(file: &std::path::Path, id: usize) -> Result<Node> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg(file).arg(id.to_string());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(child.stdout.take().ok_or("no pipe")?);
        Ok(Node(child, answers))
    }

    fn ask(&mut self, order: &str) -> Result<Vec<u64>> {
        writeln!(self.0.stdin.as_ref().ok_or("no pipe")?, "{order}")?;
        let line = (&mut self.1).lines().next().ok_or("a node has ended")??;
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

fn obey(harbor: &Harbor) -> Result<()> {
    let (popped, collected): (_, Receiver<[u64; 3]>) = channel();
    for line in std::io::stdin().lines() {
        let answer = match line?.split(' ').collect::<Vec<_>>()[..] {
            ["serve"] => harbor.wait_until_serving(Duration::from_secs(60)).map(|()| vec![])?,
            ["pop", count, key] => start_pops(harbor, (0..count.parse()?).map(|_| key.to_owned()), &popped),
            ["idle", count] => {
                let keys = (0..count.parse()?).map(|number| format!("idle/{}/{number}", harbor.id()));
                start_pops(harbor, keys, &popped)
            }
            ["push", item, key] => {
                let (queue, item, began) = (Queue::<u64>::new(key), item.parse()?, micros());
                harbor.transaction().writes([key]).run(move |tx| queue.push_back(tx, &item))?;
                vec![began, micros()]
            }
            ["collect"] => collected.try_iter().flatten().collect(),
            ["count"] => {
                let (node, runs) = (harbor.internal(), RUNS.load(Relaxed));
                vec![runs, node.counters().messages_sent, node.status().waiting_txns as u64]
            }
            _ => return Err("no such order".into()),
        };
        println!("{answer:?}");
    }
    Ok(())
}

/// Returns once they all wait.
fn start_pops(harbor: &Harbor, keys: impl Iterator<Item = String>, popped: &Sender<[u64; 3]>) -> Vec<u64> {
    let waiting = || harbor.internal().status().waiting_txns;
    let mut expected = waiting();
    for key in keys {
        let (queue, popped) = (Queue::<u64>::new(&key), popped.clone());
        let pop = move |tx: &mut Tx| {
            RUNS.fetch_add(1, Relaxed);
            queue.pop_front(tx)?.map_or_else(|| tx.retry(), |item| Ok((item, micros())))
        };
        harbor.transaction().writes([key]).submit(pop, move |result, _| {
            result.into_iter().for_each(|(item, ran)| _ = popped.send([item, ran, micros()]));
        });
        expected += 1;
    }
    while waiting() < expected {
        std::thread::sleep(PAUSE / 4);
    }
    vec![]
}

fn micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
